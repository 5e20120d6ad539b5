//! Brings a backup up to date. A file that is being written is copied as a crash would leave it.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    fs::File,
    io::{self, ErrorKind},
    os::unix::fs::FileExt,
    path::Path,
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream};
use serde::Serialize;
use tokio::task::spawn_blocking;
use tollway_node::process::backup::{Section, is_spent, share_names};
use tollway_protocol::Hash;

use super::{FILES_AT_ONCE, FORMAT, Index, Job, Options, PART_BYTES, Saved, Store};
use crate::output::{note, progress};

#[derive(Default, Serialize)]
pub struct BackedUp {
    files: usize,
    bytes: u64,
    sent_bytes: u64,
}

#[tokio::main(flavor = "current_thread")]
pub async fn save(options: Options) -> Result<BackedUp> {
    let job = Job::begin(&options, Store::create)?;
    let mut index = match job.index().await? {
        Some(index) => index,
        None => {
            let (network, node) = (job.spec.id(), job.identity);
            let index = Index { format: FORMAT, network, node, sections: BTreeMap::new() };
            // So that no other node takes the place meanwhile.
            job.store.put_index(serde_json::to_vec(&index)?).await?;
            index
        }
    };
    ensure!(
        index.node == job.identity,
        "that is the backup of node {}: give each its own",
        index.node
    );
    ensure_not_behind(&job, &index)?;

    let (mut stored, mut result) =
        (job.store.parts().await.context("cannot list the backup")?, BackedUp::default());
    for section in Section::ALL {
        let (folder, names) = (job.files.folder(section), job.files.names(section)?);
        let mut saved = index.sections.remove(&section).unwrap_or_default();
        let copy = async |name: &String| {
            let path = folder.join(name);
            let copied = copy(&job.store, &stored, &path, saved.get(name)).await;
            copied
                .with_context(|| format!("cannot back up {}", path.display()))
                .map(|it| (name.clone(), it))
        };
        let (bar, mut current) = (progress(section.name(), names.len() as u64), BTreeMap::new());
        let mut copies = stream::iter(&names).map(copy).buffered(FILES_AT_ONCE);
        while let Some(copied) = copies.next().await {
            if let (name, Some((file, sent_bytes))) = copied? {
                result.sent_bytes += sent_bytes;
                current.insert(name, file);
            }
            bar.inc(1);
        }
        drop(copies);
        forget_spent(&job, section, &mut saved, &current.keys().cloned().collect());
        saved.append(&mut current);
        index.sections.insert(section, saved);
    }
    job.store.put_index(serde_json::to_vec(&index)?).await?;

    for file in index.sections.values().flat_map(BTreeMap::values) {
        result.files += 1;
        result.bytes += file.bytes;
        for part in &file.parts {
            stored.remove(part);
        }
    }
    if let Err(error) = job.store.remove_parts(stored).await {
        note(format_args!("warning: the backup is whole, but its unused parts remain: {error:#}"));
    }
    Ok(result)
}

/// A run on a schedule must not replace a good backup with what a wiped node has.
fn ensure_not_behind(job: &Job, index: &Index) -> Result<()> {
    for (name, saved) in index.sections.get(&Section::Headers).into_iter().flatten() {
        let own = job.files.folder(Section::Headers).join(name).metadata();
        ensure!(
            own.is_ok_and(|own| own.len() >= saved.bytes),
            "the node is behind its backup, which is left as it is. Restore it, or let it catch up"
        );
    }
    Ok(())
}

/// What the node has given up leaves the backup. What it may have lost stays.
fn forget_spent(
    job: &Job,
    section: Section,
    saved: &mut BTreeMap<String, Saved>,
    current: &BTreeSet<String>,
) {
    let prunes = job.config.history.retention.period().is_some();
    match section {
        Section::Shares => {
            let (present, validators) = (share_names(current), job.spec.genesis().validators.len());
            saved.retain(|name, _| !is_spent(name, &present, validators));
        }
        // The newest may be unfinished.
        Section::Snapshots if current.len() > 1 => saved.clear(),
        Section::Blocks if prunes && !current.is_empty() => saved.clear(),
        _ => {}
    }
}

/// Also returns the bytes that it sent. `None` if the node has removed the file meanwhile.
async fn copy(
    store: &Store,
    stored: &BTreeSet<Hash>,
    path: &Path,
    earlier: Option<&Saved>,
) -> Result<Option<(Saved, u64)>> {
    let file = match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        file => Arc::new(file?),
    };
    let metadata = file.metadata()?;
    let (bytes, modified) = (metadata.len(), metadata.modified()?);
    if let Some(earlier) = earlier
        && (earlier.bytes, earlier.modified) == (bytes, modified)
        && earlier.parts.iter().all(|part| stored.contains(part))
    {
        return Ok(Some((earlier.clone(), 0)));
    }
    let (mut parts, mut sent_bytes) = (Vec::new(), 0);
    for offset in (0..bytes).step_by(PART_BYTES as usize) {
        let (file, length) = (file.clone(), PART_BYTES.min(bytes - offset));
        let read = move || {
            let mut part = vec![0; length as usize];
            file.read_exact_at(&mut part, offset)?;
            io::Result::Ok((Hash::of(&[&part]), part))
        };
        let (hash, part) = spawn_blocking(read).await??;
        if !stored.contains(&hash) {
            store.put_part(hash, part).await?;
            sent_bytes += length;
        }
        parts.push(hash);
    }
    Ok(Some((Saved { bytes, modified, parts }, sent_bytes)))
}

impl fmt::Display for BackedUp {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [bytes, sent] = [self.bytes, self.sent_bytes].map(indicatif::DecimalBytes);
        write!(formatter, "The backup has {} files of {bytes}. This run sent {sent}.", self.files)
    }
}
