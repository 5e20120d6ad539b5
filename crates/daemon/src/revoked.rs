//! The list of revoked credentials, and how a command learns that the running node goes by it.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, ErrorKind, Write},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    thread::sleep,
    time::Instant,
};

use anyhow::{Context, Result, anyhow, ensure};
use tollway_host::{
    durable::{self, NewFile, Readers},
    owner,
};
use tollway_protocol::Hash;

use super::{Config, begin::is_locked};
use crate::limits;

/// It is not in `data`, so that an empty or old copy of that takes no revocation back.
pub(super) const REVOKED_FILE: &str = "revoked.txt";

/// In `data`: a hash of the list that the node goes by.
const IN_USE_FILE: &str = "revoked-in-use";

type Revoked = BTreeSet<[u8; 32]>;

/// Has the node in `dir` go by the list, and then says so in `data`.
pub(super) fn take_up(dir: &Path, apply: impl FnOnce(Revoked)) -> Result<()> {
    let (_, revoked) = read_revoked(&dir.join(REVOKED_FILE))?;
    let (note, hash) = (dir.join("data").join(IN_USE_FILE), hash_of(&revoked));
    apply(revoked);
    // A full disk must stop no start. A failed write leaves the file empty, and the command then gives up.
    if let Err(error) = durable::write_note(&note, hash) {
        tracing::warn!(%error, "cannot write {}", note.display());
    }
    Ok(())
}

fn hash_of(revoked: &Revoked) -> String {
    Hash::tagged("tollway/revoked", revoked).to_string()
}

/// Returns once the node in `dir` refuses `id`, which is on its list. False if no node is running there: one reads
/// the list after it has locked `data`, and before it answers anyone.
pub fn until_refused(dir: &Path, id: Hash) -> Result<bool> {
    let (list, data) = (dir.join(REVOKED_FILE), dir.join("data"));
    let deadline = Instant::now() + limits::COMMAND_TIMEOUT;
    while is_locked(&data)? {
        // Another command may have added to it.
        let (_, revoked) = read_revoked(&list)?;
        ensure!(revoked.contains(&id.0), "{id} was taken out of {} again", list.display());
        if fs::read_to_string(data.join(IN_USE_FILE)).is_ok_and(|hash| hash == hash_of(&revoked)) {
            return Ok(true);
        }
        ensure!(
            Instant::now() < deadline,
            "{id} is in {}, but the running node has not said that it refuses it. Look in its log for \
             `{REVOKED_FILE}`, and run this again. A node of 0.3.0 never says so",
            list.display()
        );
        sleep(limits::COMMAND_POLL);
    }
    Ok(false)
}

/// Adds a credential's id or a holder's key to the list of the node in `dir`. Returns whether it is new.
pub fn revoke(dir: &Path, id: Hash, note: &str) -> Result<bool> {
    let config = Config::path(dir);
    fs::metadata(&config).with_context(|| {
        format!("--dir must be a node's folder: cannot read {}", config.display())
    })?;
    owner::keep_nodes(dir);
    let path = dir.join(REVOKED_FILE);
    let (path, _lock) =
        lock_list(&path).with_context(|| format!("cannot open {}", path.display()))?;
    let (text, revoked) = read_revoked(&path)?;
    if revoked.contains(&id.0) {
        return Ok(false);
    }
    let write = || {
        let mut file = NewFile::begin(&path, Readers::Anyone)?;
        text.lines().try_for_each(|line| writeln!(file, "{line}"))?;
        writeln!(file, "{id} # {}", note.escape_debug())?;
        file.replace()
    };
    write().with_context(|| format!("cannot write {}", path.display()))?;
    Ok(true)
}

/// Returns where the list really is: `path` may be a link to one that several nodes share, and must stay
/// that. Without the lock, two commands at once would each write the list without the other's line.
fn lock_list(path: &Path) -> io::Result<(PathBuf, File)> {
    loop {
        if path.symlink_metadata().is_err() {
            match durable::create(path, Readers::Anyone, "") {
                Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
                _ => {}
            }
        }
        let list = fs::canonicalize(path)?;
        let file = File::open(&list)?;
        file.lock()?;
        // Whoever had the lock may have replaced the file.
        if file.metadata()?.ino() == fs::metadata(&list)?.ino() {
            return Ok((list, file));
        }
    }
}

/// The file's text, and what it lists: one entry to a line, and comments after `#`.
pub(super) fn read_revoked(path: &Path) -> Result<(String, Revoked)> {
    let text = match fs::read_to_string(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            ensure!(!path.is_symlink(), "{} is a link to nothing", path.display());
            String::new()
        }
        read => read.with_context(|| format!("cannot read {}", path.display()))?,
    };
    let mut revoked = BTreeSet::new();
    for (line, number) in text.trim_start_matches('\u{feff}').lines().zip(1..) {
        let entry = line.split_once('#').map_or(line, |(entry, _)| entry).trim();
        if !entry.is_empty() {
            let mistake = |_| anyhow!("line {number} of {} is no id or key", path.display());
            revoked.insert(entry.parse::<Hash>().map_err(mistake)?.0);
        }
    }
    Ok((text, revoked))
}
