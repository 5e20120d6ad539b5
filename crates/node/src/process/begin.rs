//! The operator's consent to begin a real network's chain from genesis.
//!
//! It is given to the running process and kept only in its memory. So no restart has it, whatever
//! the command line and whatever has become of the data folder. The node asks by creating a file,
//! and `tollway begin` answers by renaming it. The node then shows why it no longer asks, with a
//! notice: an empty file that it keeps locked. One that a dead process left is unlocked, and so
//! says nothing.

use std::{
    fs::{self, File, TryLockError},
    future::pending,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    thread::sleep,
    time::Instant,
};

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use tollway_protocol::ValidatorSecret;

use super::{Config, secret_file};
use crate::{Node, limits};

const QUESTION: &str = "waiting-to-begin";
const ANSWER: &str = "begin";
const TOLD_NOTICE: &str = "told-to-begin";
const BEGUN_NOTICE: &str = "chain-has-begun";

/// In each of these the operator has nothing more to do.
#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum BeginOutcome {
    Told,
    ToldAlready,
    /// The chain needs only a quorum to begin, so the last third of the operators may get this.
    ChainHasBegun,
}

/// Removes what an earlier process, or a copy of its folder, has left. Call it with `data` locked.
pub(super) fn forget(data: &Path) -> Result<()> {
    for name in [QUESTION, ANSWER, TOLD_NOTICE, BEGUN_NOTICE] {
        remove(&data.join(name))?;
    }
    Ok(())
}

/// Waits for consent for as long as the validator needs it, and then holds its notices.
pub(super) async fn ask(node: Node, data: PathBuf) {
    match wait_for_a_block(&node, &data).await {
        Ok(_notices) => pending().await,
        Err(error) => node.host.fail(format_args!("could not wait for `tollway begin`: {error:#}")),
    }
}

async fn wait_for_a_block(node: &Node, data: &Path) -> Result<Vec<File>> {
    let mut notices = Vec::new();
    if node.waits_to_begin() {
        fs::write(data.join(QUESTION), "")?;
        tracing::info!("no block is known: if the network is new, run `tollway begin`");
    }
    while !node.knows_a_block() {
        if node.waits_to_begin() && remove(&data.join(ANSWER))? {
            tracing::info!("the operator consents to begin from genesis");
            node.consent_to_begin();
            notices.push(post(&data.join(TOLD_NOTICE))?);
        }
        node.host.sleep(limits::BEGIN_POLL).await;
    }
    remove(&data.join(QUESTION))?;
    remove(&data.join(ANSWER))?;
    notices.push(post(&data.join(BEGUN_NOTICE))?);
    Ok(notices)
}

/// Gives consent to the validator that is running in `dir`, if it needs any.
pub fn consent_to_begin(dir: &Path) -> Result<BeginOutcome> {
    ensure_real_validator(dir)?;
    let data = dir.join("data");
    let deadline = Instant::now() + limits::BEGIN_TIMEOUT;
    let mut has_answered = false;
    while Instant::now() < deadline {
        let is_told = is_locked(&data.join(TOLD_NOTICE))?;
        if is_told && has_answered {
            return Ok(BeginOutcome::Told);
        } else if is_locked(&data.join(BEGUN_NOTICE))? {
            return Ok(BeginOutcome::ChainHasBegun);
        } else if is_told {
            return Ok(BeginOutcome::ToldAlready);
        }
        match fs::rename(data.join(QUESTION), data.join(ANSWER)) {
            Ok(()) => has_answered = true,
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            Err(error) => bail!("cannot write in {}: {error}", data.display()),
        }
        sleep(limits::BEGIN_POLL);
    }
    // Put the question back, so that a command which failed has no effect later.
    if has_answered {
        drop(fs::rename(data.join(ANSWER), data.join(QUESTION)));
    }
    ensure!(is_locked(&data)?, "no node is running in {}", dir.display());
    bail!("the node in {} is still starting, or is paused: try again", dir.display())
}

fn ensure_real_validator(dir: &Path) -> Result<()> {
    let (config, shown) = (Config::read(dir)?, dir.display());
    ensure!(!config.test_network, "{shown} is of a test network, which begins by itself");
    let me =
        ValidatorSecret::from_seed(secret_file::read(&dir.join(&config.key))?).identity.public();
    let is_validator = config.validators.iter().any(|peer| peer.identity == me);
    ensure!(is_validator, "{shown} is a follower, and only validators begin a chain");
    Ok(())
}

/// The notice holds until the file is dropped or the process ends.
fn post(path: &Path) -> Result<File> {
    let notice = File::create(path).and_then(|file| file.lock().map(|()| file));
    notice.with_context(|| format!("cannot write {}", path.display()))
}

/// Whether a living process holds the file or folder.
fn is_locked(path: &Path) -> Result<bool> {
    match File::open(path).map_err(TryLockError::Error).and_then(|file| file.try_lock_shared()) {
        Ok(()) => Ok(false),
        Err(TryLockError::WouldBlock) => Ok(true),
        Err(TryLockError::Error(error)) if error.kind() == ErrorKind::NotFound => Ok(false),
        Err(error) => Err(error).with_context(|| format!("cannot read {}", path.display())),
    }
}

/// Whether the file was there.
fn remove(path: &Path) -> Result<bool> {
    let removed: io::Result<bool> = match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        removed => removed.map(|()| true),
    };
    removed.with_context(|| format!("cannot remove {}", path.display()))
}
