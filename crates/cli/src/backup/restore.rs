//! Fetches the files that a node lacks, and checks each against the backup's index.

use std::{fmt, io::Write, path::Path};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream};
use serde::Serialize;
use tokio::task::spawn_blocking;
use tollway_node::process::{
    backup::Section,
    durable::{self, NewFile, Readers},
};

use super::{FILES_AT_ONCE, Job, Options, Saved, Store};
use crate::output::{note, progress};

#[derive(Default, Serialize)]
pub struct Restored {
    files: usize,
    bytes: u64,
    needs_restart: bool,
}

#[tokio::main(flavor = "current_thread")]
pub async fn restore(options: Options) -> Result<Restored> {
    let job = Job::begin(&options, Store::open)?;
    let index = job.index().await?.filter(|index| !index.sections.is_empty());
    let mut index = index.with_context(|| format!("there is no backup at {}", options.location))?;
    ensure!(
        job.files.install_unless_running()?,
        "restart the node first, to take the last restore"
    );
    if index.node == job.identity {
        job.files.note_key_has_run().context("cannot write in the node's `data`")?;
    } else if !job.files.names(Section::Blocks)?.is_empty() {
        note(
            "note: that is another node's backup and this one has blocks, so it takes only shares",
        );
        index.sections.retain(|section, _| *section == Section::Shares);
    }

    let (mut result, mut damaged) = (Restored::default(), Vec::new());
    for (section, mut files) in index.sections {
        let is_plain = |name: &String| Path::new(name).file_name() == Some(name.as_ref());
        ensure!(files.keys().all(is_plain), "the backup's index is damaged");
        files.retain(|name, _| !job.files.folder(section).join(name).exists());
        let (folder, bar) =
            (job.files.arriving(section), progress(section.name(), files.len() as u64));
        let fetch = async |(name, saved): (&String, &Saved)| {
            let path = folder.join(name);
            let fetched = fetch(&job.store, &path, saved).await;
            let is_sound = fetched.with_context(|| format!("cannot restore {}", path.display()))?;
            anyhow::Ok((format!("{}/{name}", section.name()), saved.bytes, is_sound))
        };
        let mut fetches = stream::iter(&files).map(fetch).buffer_unordered(FILES_AT_ONCE);
        while let Some(fetched) = fetches.next().await {
            let (name, bytes, is_sound) = fetched?;
            if is_sound {
                result.files += 1;
                result.bytes += bytes;
            } else {
                damaged.push(name);
            }
            bar.inc(1);
        }
    }
    result.needs_restart = !job.files.finish_restore()?;
    ensure!(
        damaged.is_empty(),
        "{} file(s) are damaged in the backup, such as {}, and are left to the node's peers. {result}",
        damaged.len(),
        damaged[0]
    );
    Ok(result)
}

/// False if the backup's copy is damaged. A file that an earlier run fetched is kept.
async fn fetch(store: &Store, path: &Path, saved: &Saved) -> Result<bool> {
    if path.metadata().is_ok_and(|fetched| fetched.len() == saved.bytes) {
        return Ok(true);
    }
    durable::create_folder(durable::folder_of(path))?;
    let mut file = NewFile::begin(path, Readers::Anyone)?;
    for &hash in &saved.parts {
        let Some(part) = store.get_part(hash).await? else { return Ok(false) };
        file = spawn_blocking(move || file.write_all(&part).map(|()| file)).await??;
    }
    spawn_blocking(|| file.replace()).await??;
    Ok(true)
}

impl fmt::Display for Restored {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "Restored {} files of {}.",
            self.files,
            indicatif::DecimalBytes(self.bytes)
        )?;
        if self.needs_restart {
            formatter.write_str(" The node is running: restart it to have it take them.")?;
        }
        Ok(())
    }
}
