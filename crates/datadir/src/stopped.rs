//! Runs a node's own readers on its folder while it is stopped.

use std::{num::NonZeroUsize, path::Path, sync::Arc, thread};

use anyhow::{Context, Result, anyhow, ensure};
use commonware_runtime::{Runner, Supervisor, tokio as runtime};
use tollway_host::{Host, Pools, Workers, os};

use super::backup::NodeFiles;

/// `read` is given a temporary folder too. The node cannot start meanwhile.
pub fn read<T>(
    dir: &Path,
    read: impl AsyncFnOnce(&runtime::Context, &Host, &Path) -> Result<T>,
) -> Result<T> {
    let data = dir.join("data");
    ensure!(
        data.is_dir(),
        "{} is not there. To export from shares alone, make it an empty folder",
        data.display()
    );
    let _lock = os::lock_folder(&data).context("the node has to be stopped first")?;
    ensure!(
        !NodeFiles::of(dir).has_arrivals(),
        "restored files are waiting for the node's next start: run `tollway restore` again to put them in place"
    );
    let threads = thread::available_parallelism().map_or(1, NonZeroUsize::get);
    let workers = Workers::Pools(Arc::new(Pools::start(threads)?));
    // The runtime locks its folder by writing a file there, and the node's disk may be read-only.
    let scratch = tempfile::tempdir().context("cannot make a temporary folder")?;
    let runtime = runtime::Config::new().with_storage_directory(scratch.path());
    runtime::Runner::new(runtime).start(async |context| {
        let host = Host::new(context.child("host"), workers);
        host.data_folder().set(Some(data));
        tokio::select! {
            reason = host.failure() => Err(anyhow!(reason)),
            result = read(&context, &host, scratch.path()) => result,
        }
    })
}
