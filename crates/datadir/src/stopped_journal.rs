//! The finalizations in a stopped validator's journal of votes. One is there before its commit is in the log.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use tollway_host::{Runtime, data_files, durable};
use tollway_node::{sync::Journal, vote_store::FileName};
use tollway_protocol::{ChainSpec, EngineFinalization};

/// The files in the sets that are read together, the latest views first. Damage to one set hides nothing in
/// another. Those that hold no view above `known_view` are left out.
pub async fn parts(votes: &Path, known_view: u64) -> Result<Vec<Vec<PathBuf>>> {
    let names = data_files::read_only(votes.into()).names().await;
    let mut parts = vec![Vec::new()];
    for name in names.with_context(|| format!("cannot list {}", votes.display()))?.iter().rev() {
        let file = votes.join(hex::encode(name));
        match FileName::parse(name) {
            Some(FileName::Copy(_)) => parts[0].push(file),
            Some(FileName::View(view)) if view > known_view => parts.push(vec![file]),
            Some(FileName::View(_)) | None => {}
        }
    }
    Ok(parts)
}

/// Reads copies of the files, since the runtime writes to a file whose header it does not like.
pub async fn finalizations_in(
    files: &[PathBuf],
    scratch: &Path,
    context: &impl Runtime,
    spec: &ChainSpec,
) -> Result<Vec<EngineFinalization>> {
    let Some(first) = files.first().and_then(|file| file.file_name()) else { return Ok(vec![]) };
    let doubt = || {
        format!(
            "{} is damaged or cannot be read, and may prove a later block. Try again, or another \
             node. To do without it, move it aside",
            match files {
                [file] => file.display(),
                _ => files[0].parent().unwrap_or(&files[0]).display(),
            }
        )
    };
    let partition = format!("votes-{}", first.display());
    let folder = scratch.join(&partition);
    // Another committee's journal has files of the same names.
    if folder.exists() {
        fs::remove_dir_all(&folder).context("cannot write to the temporary folder")?;
    }
    for file in files {
        let (name, bytes) =
            (file.file_name().unwrap_or_default(), fs::read(file).with_context(doubt)?);
        let copied =
            durable::create_folder(&folder).and_then(|()| fs::write(folder.join(name), bytes));
        copied.context("cannot write to the temporary folder")?;
    }
    Journal::finalizations(context, &partition, spec).await.with_context(doubt)
}
