//! The operator's consent to begin a real network's chain from genesis.
//!
//! It is given to the running process and kept only in its memory. So no restart has it, whatever
//! the command line and whatever has become of the data folder. The node asks by creating a file,
//! `tollway begin` answers by renaming it, and the node acknowledges by removing it.

use std::{
    fs,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    thread::sleep,
    time::Instant,
};

use anyhow::{Context, Result, bail, ensure};

use crate::{Node, limits};

const QUESTION: &str = "waiting-to-begin";
const ANSWER: &str = "begin";

/// Removes what an earlier process, or a copy of its folder, has left. Call it with `data` locked.
pub(super) fn forget(data: &Path) -> Result<()> {
    remove(&data.join(QUESTION))?;
    remove(&data.join(ANSWER)).map(drop)
}

/// Waits for consent for as long as the node needs it.
pub(super) async fn ask(node: Node, data: PathBuf) {
    let ask = async {
        if node.waits_to_begin() {
            fs::write(data.join(QUESTION), "")?;
            tracing::info!("no block is known: if the network is new, run `tollway begin`");
        }
        while node.waits_to_begin() {
            if remove(&data.join(ANSWER))? {
                tracing::info!("the operator consents to begin from genesis");
                node.consent_to_begin();
            }
            node.host.sleep(limits::BEGIN_POLL).await;
        }
        forget(&data)
    };
    if let Err(error) = ask.await {
        node.host.fail(format_args!("could not wait for `tollway begin`: {error:#}"));
    }
}

/// Gives consent to the validator that is running in `dir`.
pub fn consent_to_begin(dir: &Path) -> Result<()> {
    let data = dir.join("data");
    let deadline = Instant::now() + limits::BEGIN_TIMEOUT;
    let is_in_time = || {
        sleep(limits::BEGIN_POLL);
        Instant::now() < deadline
    };
    while let Err(error) = fs::rename(data.join(QUESTION), data.join(ANSWER)) {
        ensure!(error.kind() == ErrorKind::NotFound, "cannot write in {}: {error}", data.display());
        ensure!(
            is_in_time(),
            "no validator in {} is waiting to begin: it is not running, it was told already, or \
             it knows that the chain has begun",
            dir.display()
        );
    }
    while data.join(ANSWER).exists() {
        if !is_in_time() && remove(&data.join(ANSWER))? {
            bail!("no node is running in {}", dir.display());
        }
    }
    Ok(())
}

/// Whether the file was there.
fn remove(path: &Path) -> Result<bool> {
    let removed: io::Result<bool> = match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        removed => removed.map(|()| true),
    };
    removed.with_context(|| format!("cannot remove {}", path.display()))
}
