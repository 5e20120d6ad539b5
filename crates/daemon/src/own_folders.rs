//! The folders that a running node writes to. It stops once any of them is not what it was.

use std::{
    ffi::OsStr,
    fs::File,
    io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use rustix::{
    fs::{Access, access},
    process::geteuid,
};
use tokio::task::spawn_blocking;
use tollway_datadir::{
    Folder, OLD_DATA,
    backup::{NodeFiles, Section},
    share_folder,
};
use tollway_host::{
    closed,
    in_place::{DataFolder, Place},
    owner::User,
    watched_folder::WatchedFolder,
};
use tollway_node::Node;

use super::{Config, progress::Progress};

pub struct OwnFolders {
    pub data: Arc<DataFolder>,
    pub shares: WatchedFolder,
    progress: Progress,
}

/// A node runs as whoever starts it, since root may be needed for a port or a TLS key.
pub fn warn_if_root_among_a_users_files(dir: &Path) {
    if let Some(User { uid, .. }) = User::owning(&dir.join("data")).filter(|_| geteuid().is_root())
    {
        tracing::warn!(
            "running as root, though `data` belongs to user {uid}. Before that user starts this node, \
             run: chown -R {uid} {}",
            dir.display()
        );
    }
}

pub fn ensure_in_reach(folder: &Path) -> Result<()> {
    ensure!(
        !(folder.is_symlink() && folder.try_exists().is_ok_and(|exists| !exists)),
        "{} links to a folder that does not exist: mount its volume, or create the folder",
        folder.display()
    );
    Ok(())
}

/// What a validator needs of its folders beyond what a follower does. A start, `doctor` and `change submit`
/// all go by this. It makes nothing.
pub(super) fn ensure_fit_for_validator(dir: &Path, progress: &Progress) -> Result<()> {
    progress.ensure_in_reach()?;
    ensure!(!progress.is_read_only(), progress.cannot_write());
    let shares = NodeFiles::of(dir).folder(Section::Shares);
    ensure_in_reach(&shares)?;
    ensure!(
        !(shares.is_file()
            || is_forbidden(&shares, Access::READ_OK | Access::WRITE_OK | Access::EXEC_OK)),
        "a validator keeps its shares of the history in {}, and this one cannot write there. Make that a \
         folder that it may write, or a link to one. Under systemd, add it to ReadWritePaths",
        shares.display()
    );
    Ok(())
}

pub(super) fn is_forbidden(path: &Path, wanted: Access) -> bool {
    access(path, wanted).is_err_and(|error| is_refusal(&error.into()))
}

pub(super) fn is_refusal(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::PermissionDenied | io::ErrorKind::ReadOnlyFilesystem)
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
        Ok(Self { data, shares: WatchedFolder::default(), progress: progress.clone() })
    }

    /// A node that commits finds a loss with its next write. This finds it while the chain stands still too, and
    /// in the folders that no commit writes to.
    pub fn watch(&self, dir: &Path, node: &Node) -> Result<()> {
        let mut folders = vec![self.shares.clone(), self.progress.folder.clone()];
        for path in [self.data.path().into(), self.data.path().join(Section::Blocks.name())] {
            let folder = WatchedFolder::default();
            // `rm *` leaves hidden files.
            let is_visible = |name: &OsStr| !name.as_encoded_bytes().starts_with(b".");
            folder
                .watch(&path, is_visible)
                .with_context(|| format!("cannot open {}", path.display()))?;
            folders.push(folder);
        }
        let (host, data) = (node.host.clone(), self.data.clone());
        let pause = node.epoch().rules().block_interval() / 2;
        node.host.spawn(
            "watch_progress",
            report_if_unfit(node.clone(), dir.into(), self.progress.clone(), pause),
        );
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

/// So that `change submit` does not make a validator of a follower that would then stop.
async fn report_if_unfit(node: Node, dir: PathBuf, progress: Progress, pause: Duration) {
    let reported = node.host.cannot_note_votes();
    while node.validator().is_none() {
        let (dir, progress) = (dir.clone(), progress.clone());
        let check = spawn_blocking(move || ensure_fit_for_validator(&dir, &progress).err());
        let flaw = check.await.unwrap_or_default();
        if let Some(flaw) = flaw.as_ref().filter(|_| !reported.get()) {
            tracing::info!("this follower could not be a validator: {flaw}");
        }
        reported.replace(flaw.is_some());
        node.host.sleep(pause).await;
    }
    reported.replace(false);
}
