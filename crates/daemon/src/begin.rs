//! The operator's consent to begin a real network's chain from genesis.
//!
//! It is given to the running process and kept only in its memory. So no restart has it, whatever
//! the command line and whatever has become of the data folder. The node asks by creating a file,
//! and `tollway begin` answers by renaming it. The node then shows why it no longer asks, with a
//! notice: a file that it keeps locked. One that a dead process left is unlocked, and so
//! says nothing.
//!
//! A test network needs no consent. On either kind, a validator that may have lost its votes does not begin
//! while a listed peer refuses its handshake, since that peer may have the chain. One whose `data` looks unused may be
//! on an old copy, so its operator is told of such a peer, and decides. Otherwise one liar could stop a launch.
//! Neither begins until every listed peer has connected, refused, or been found out of reach.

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
use tollway_datadir::secret_file;
use tollway_host::durable;
use tollway_node::{Journal, Node, UnusedKey};
use tollway_protocol::ValidatorSecret;

use super::{Config, refusals::Refusals};
use crate::limits;

const QUESTION: &str = "waiting-to-begin";
const ANSWER: &str = "begin";
const TOLD_NOTICE: &str = "told-to-begin";
const BEGUN_NOTICE: &str = "chain-has-begun";
/// It holds the reason.
const OBJECTION_NOTICE: &str = "will-not-begin";
/// It holds a reason that the operator may overrule.
const DOUBT_NOTICE: &str = "doubts-beginning";
/// Its text changes every second, which tells the command to go on waiting.
const DIALING_NOTICE: &str = "dialing-peers";

/// Those that end once a block is known.
const WAITING_FILES: [&str; 5] = [QUESTION, ANSWER, OBJECTION_NOTICE, DOUBT_NOTICE, DIALING_NOTICE];

/// In each of these the operator has nothing more to do.
#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum BeginOutcome {
    Told,
    ToldAlready,
    /// The chain needs only a quorum to begin, so the last third of the operators may get this.
    ChainHasBegun,
}

/// A validator's part, from its start until it knows of a block.
pub(super) struct Beginning {
    data: PathBuf,
    is_test_network: bool,
    has_journal: bool,
}

impl Beginning {
    /// Removes what an earlier process, or a copy of its folder, has left. Call it with `data` locked.
    pub fn prepare(data: &Path, config: &Config) -> Result<Self> {
        for name in WAITING_FILES.into_iter().chain([TOLD_NOTICE, BEGUN_NOTICE]) {
            remove(&data.join(name))?;
        }
        let (is_test_network, has_journal) = (config.test_network, has_journal(data));
        Ok(Self { data: data.into(), is_test_network, has_journal })
    }

    /// Whether the validator may begin at once.
    pub fn needs_nothing(&self) -> bool {
        self.is_test_network && self.has_journal
    }

    /// Waits for consent for as long as the validator needs it, and then holds its notice.
    pub async fn run(self, node: Node, refusals: Refusals) {
        if self.needs_nothing() {
            return;
        }
        match self.wait_for_a_block(&node, &refusals).await {
            Ok(_notices) => pending().await,
            Err(error) => {
                node.host.fail(format_args!("could not wait for `tollway begin`: {error:#}"));
            }
        }
    }

    async fn wait_for_a_block(&self, node: &Node, refusals: &Refusals) -> Result<Vec<File>> {
        let path = |name| self.data.join(name);
        let (started, mut notices) = (Instant::now(), Vec::new());
        let (mut objecting, mut doubting, mut dialing, mut has_asked) = (None, None, None, false);
        while !node.knows_a_block() || node.lost_view().is_some() {
            refusals.dials.try_all(node.waits_to_begin());
            // Read before the refusals, so that the last dial's is among them.
            let (uptime, untried) = (started.elapsed(), refusals.dials.untried(started.elapsed()));
            let objection = self.objection(node, refusals);
            node.objection_to_begin.replace(objection.clone());
            revise(&mut objecting, &path(OBJECTION_NOTICE), objection.clone())?;
            revise(&mut doubting, &path(DOUBT_NOTICE), self.doubt(refusals))?;
            let is_dialing = node.waits_to_begin() && untried > 0;
            let progress = is_dialing.then(|| format!("for {} s", uptime.as_secs()));
            revise(&mut dialing, &path(DIALING_NOTICE), progress)?;
            let has_listened = untried == 0 && uptime >= limits::REFUSALS_AWAITED;
            if node.waits_to_begin() && objection.is_none() && has_listened {
                if self.is_test_network {
                    node.consent_to_begin();
                } else if !std::mem::replace(&mut has_asked, true) {
                    durable::write_note(&path(QUESTION), "")?;
                    tracing::info!("no block is known: if the network is new, run `tollway begin`");
                } else if remove(&path(ANSWER))? {
                    tracing::info!("the operator consents to begin from genesis");
                    node.consent_to_begin();
                    notices.push(post(&path(TOLD_NOTICE), "")?);
                }
            }
            node.host.sleep(limits::COMMAND_POLL).await;
        }
        refusals.dials.try_all(false);
        for name in WAITING_FILES {
            remove(&path(name))?;
        }
        notices.push(post(&path(BEGUN_NOTICE), "")?);
        Ok(notices)
    }

    fn objection(&self, node: &Node, refusals: &Refusals) -> Option<String> {
        if let Some(view) = node.lost_view() {
            return Some(format!(
                "its key has run on this network, and voted in view {view}. Put back up-to-date disks, \
                 or make a genesis with another name"
            ));
        }
        refusal(refusals).filter(|_| !self.has_journal && node.waits_to_begin())
    }

    fn doubt(&self, refusals: &Refusals) -> Option<String> {
        if self.has_journal {
            return refusal(refusals);
        }
        Some(
            "its key may have run on this network, since its data has no record of it. Put back its disk"
                .into(),
        )
    }
}

fn refusal(refusals: &Refusals) -> Option<String> {
    let peer = refusals.unresolved()?;
    Some(format!(
        "peer {peer} has refused its handshake, and may have the chain. Start that node with this \
         version and genesis"
    ))
}

/// Whether `data` has votes, or the mark that stands for them until the first. If not, it may have been wiped.
fn has_journal(data: &Path) -> bool {
    let has_file = |folder| {
        let mut entries = fs::read_dir(data.join(folder)).into_iter().flatten().flatten();
        entries.any(|entry| entry.path().is_file())
    };
    has_file(Journal::PARTITION) || has_file(UnusedKey::PARTITION)
}

/// What the operator says of a key that may have run.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum KeyHistory {
    Unknown,
    NeverRun,
}

/// Gives consent to the validator that is running in `dir`, if it needs any.
pub fn consent_to_begin(dir: &Path, key: KeyHistory) -> Result<BeginOutcome> {
    ensure_real_validator(dir)?;
    let data = dir.join("data");
    let mut deadline = Instant::now() + limits::COMMAND_TIMEOUT;
    let (mut has_answered, mut objection, mut last_progress) = (false, None, None);
    while Instant::now() < deadline {
        let progress = fs::read(data.join(DIALING_NOTICE)).ok();
        if progress != last_progress {
            (deadline, last_progress) = (Instant::now() + limits::COMMAND_TIMEOUT, progress);
        }
        let is_told = is_locked(&data.join(TOLD_NOTICE))?;
        if is_told && has_answered {
            return Ok(BeginOutcome::Told);
        } else if is_locked(&data.join(BEGUN_NOTICE))? {
            return Ok(BeginOutcome::ChainHasBegun);
        } else if is_told {
            return Ok(BeginOutcome::ToldAlready);
        }
        if is_locked(&data.join(OBJECTION_NOTICE))? {
            objection = fs::read_to_string(data.join(OBJECTION_NOTICE)).ok();
            break;
        }
        // The node posts its doubt before its question, so they are read in the other order.
        let is_asked = data.join(QUESTION).exists();
        if is_asked && key == KeyHistory::Unknown && is_locked(&data.join(DOUBT_NOTICE))? {
            let doubt = fs::read_to_string(data.join(DOUBT_NOTICE)).unwrap_or_default();
            objection = Some(format!(
                "{doubt}. Only if this genesis has never had a chain, add --first-time"
            ));
            break;
        } else if is_asked {
            match fs::rename(data.join(QUESTION), data.join(ANSWER)) {
                Ok(()) => has_answered = true,
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                Err(error) => bail!("cannot write in {}: {error}", data.display()),
            }
        }
        sleep(limits::COMMAND_POLL);
    }
    // Put the question back, so that a command which failed has no effect later.
    if has_answered {
        drop(fs::rename(data.join(ANSWER), data.join(QUESTION)));
    }
    if let Some(reason) = objection {
        bail!("the validator in {} will not begin a chain: {reason}", dir.display());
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
fn post(path: &Path, text: &str) -> Result<File> {
    let notice = durable::write_note(path, text).and_then(|()| File::open(path));
    let notice = notice.and_then(|file| file.lock().map(|()| file));
    notice.with_context(|| format!("cannot write {}", path.display()))
}

/// Keeps a notice posted for as long as there is a reason.
fn revise(posted: &mut Option<(String, File)>, path: &Path, reason: Option<String>) -> Result<()> {
    if posted.as_ref().map(|(reason, _)| reason) != reason.as_ref() {
        drop(posted.take());
        if let Some(reason) = reason {
            let notice = post(path, &reason)?;
            *posted = Some((reason, notice));
        }
    }
    Ok(())
}

/// Whether a living process holds the file or folder.
pub(super) fn is_locked(path: &Path) -> Result<bool> {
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
