//! Keeps the machine's other users from the files that hold the ledger.

use std::{
    fs::{self, Permissions},
    io::{self, ErrorKind},
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::Path,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use rustix::{
    fs::Mode,
    process::{geteuid, umask},
};

const NON_OWNERS: u32 = 0o077;

/// The mark of a folder that many users share, as they do `/tmp`.
const STICKY: u32 = 0o1000;

static CLOSES_NEW_FILES: AtomicBool = AtomicBool::new(false);

/// From now on, whatever this process makes is for its owner alone.
pub fn close_new_files() {
    let closed = Mode::RWXG | Mode::RWXO;
    umask(umask(closed) | closed);
    CLOSES_NEW_FILES.store(true, Relaxed);
}

/// The mode to give in the call that makes a file or a folder. Under a default ACL, Linux ignores the umask, and
/// goes by this alone. So what a library makes must be inside a folder that was made with it.
pub(crate) fn new_mode(widest: u32) -> u32 {
    if CLOSES_NEW_FILES.load(Relaxed) { widest & !NON_OWNERS } else { widest }
}

/// Closes a file or a folder, if it is there. Of a folder that is not this user's to close, such as the top of
/// a volume, it closes what this user has inside.
pub fn close(path: &Path) -> io::Result<()> {
    let Err(error) = close_one(path) else { return Ok(()) };
    let Ok(entries) = fs::read_dir(path) else { return Err(error) };
    // A failure keeps no later entry open.
    let mut outcome = Ok(());
    for entry in entries {
        let entry = entry?;
        let found = entry.metadata()?;
        if found.uid() == geteuid().as_raw() && !found.is_symlink() {
            outcome = outcome.and(close_one(&entry.path()));
        }
    }
    outcome
}

fn close_one(path: &Path) -> io::Result<()> {
    let mode = match fs::metadata(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        found => found?.mode(),
    };
    if mode & NON_OWNERS == 0 {
        Ok(())
    } else if mode & STICKY != 0 {
        Err(ErrorKind::PermissionDenied.into())
    } else {
        fs::set_permissions(path, Permissions::from_mode(mode & !NON_OWNERS))
    }
}
