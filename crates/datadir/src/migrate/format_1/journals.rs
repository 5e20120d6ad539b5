//! Format 1 gave a certificate before it synced the commit. So after a power cut, only the journals of votes
//! may prove the last blocks.

use std::path::PathBuf;

use anyhow::{Context, Result};
use commonware_runtime::{Runner, tokio as runtime};
use tollway_node::sync::Journal;
use tollway_protocol::{ChainSpec, Finalization};

use super::log::Log;
use crate::stopped_journal;

/// Adds those of the views above `logged_view`. Fails if one is of a block that the log lacks.
pub(super) fn add_finalizations(
    log: &mut Log,
    spec: &ChainSpec,
    data_folders: &[PathBuf],
    logged_view: u64,
) -> Result<()> {
    for votes in data_folders.iter().map(|data| data.join(Journal::PARTITION)) {
        let scratch = tempfile::tempdir().context("cannot make a temporary folder")?;
        let runtime = runtime::Config::new().with_storage_directory(scratch.path());
        runtime::Runner::new(runtime).start(async |context| {
            for files in stopped_journal::parts(&votes, logged_view).await? {
                let found =
                    stopped_journal::finalizations_in(&files, scratch.path(), &context, spec);
                for finalization in found.await?.iter().map(Finalization::from) {
                    let Ok(hash) = spec.sitting().finalized(&finalization) else { continue };
                    let header = log.headers.get(&hash).with_context(|| {
                        format!(
                            "{} proves a block that this data lacks: add --with and another node's \
                             data. To do without that block and its payments, move the file aside",
                            files[0].display()
                        )
                    })?;
                    log.finalizations.push((header.clone(), finalization));
                }
            }
            anyhow::Ok(())
        })?;
    }
    Ok(())
}
