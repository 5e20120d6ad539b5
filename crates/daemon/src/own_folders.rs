//! The folders that a running node writes to. It stops once any of them is not what it was.

use std::{fs::File, path::Path, sync::Arc};

use anyhow::{Context, Result};
use tokio::task::spawn_blocking;
use tollway_datadir::{Folder, OLD_DATA, backup::Section, share_folder};
use tollway_host::{
    closed,
    in_place::{DataFolder, Place},
    watched_folder::WatchedFolder,
};
use tollway_node::Node;

use super::{Config, progress::Progress};

pub struct OwnFolders {
    pub data: Arc<DataFolder>,
    pub shares: WatchedFolder,
    progress: WatchedFolder,
}

/// For a private node, whose folders may be from a release that left them open, or from a copy.
pub fn close(dir: &Path, config: &Config) {
    let own = ["data", share_folder::FOLDER, OLD_DATA].map(|name| dir.join(name));
    for path in own.into_iter().chain(Folder::new(dir.join(&config.network)).ledger_files()) {
        if let Err(error) = closed::close(&path) {
            tracing::warn!(path = %path.display(), %error, "other users can read this: chmod go= it");
        }
    }
}

impl OwnFolders {
    /// `lock` is `data`, open.
    pub fn new(data: &Path, lock: &File, progress: &Progress) -> Result<Self> {
        let note = progress.clone();
        let data = DataFolder::new(Place::of(data, lock)?, move || note.ensure_writable());
        Ok(Self { data, shares: WatchedFolder::default(), progress: progress.folder.clone() })
    }

    /// A node that commits finds a loss with its next write. This finds it while the chain stands still too, and
    /// in the folders that no commit writes to.
    pub fn watch(&self, node: &Node) -> Result<()> {
        let mut folders = vec![self.shares.clone(), self.progress.clone()];
        for path in [self.data.path().into(), self.data.path().join(Section::Blocks.name())] {
            let folder = WatchedFolder::default();
            folder.watch(&path).with_context(|| format!("cannot open {}", path.display()))?;
            folders.push(folder);
        }
        let (host, data) = (node.host.clone(), self.data.clone());
        let pause = node.epoch().rules().block_interval() / 2;
        node.host.spawn("watch_folders", async move {
            loop {
                let folders = folders.clone();
                let check = move || folders.iter().try_for_each(WatchedFolder::check);
                if let Ok(Err(displaced)) = spawn_blocking(check).await {
                    return data.fail(displaced.into());
                }
                host.sleep(pause).await;
            }
        });
        Ok(())
    }
}
