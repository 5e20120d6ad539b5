//! What a command of root's writes in a user's folder belongs to that user, or the node could not use it.
//!
//! The command names the folder, and [`durable`](super::durable) hands over each file and folder that it makes
//! there. Anywhere else a new file stays root's: a key or an export is not for whoever owns the folder around it.

use std::{
    fs::{self, File, Metadata},
    io::{self, ErrorKind},
    os::unix::fs::{MetadataExt, fchown},
    path::{Component, Path, PathBuf, absolute},
};

use parking_lot::Mutex;
use rustix::{
    fs::{Mode, OFlags},
    process::geteuid,
};

/// The folders that this process has named, each with its user if that is known.
static KEPT: Mutex<Vec<(PathBuf, Option<User>)>> = Mutex::new(Vec::new());

const OTHERS_READ: u32 = 0o004;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct User {
    pub uid: u32,
    pub gid: u32,
}

impl User {
    /// `None` if it is root's, or is not there.
    pub fn owning(path: &Path) -> Option<Self> {
        fs::metadata(path).ok().map(|it| Self::of(&it)).filter(|user| user.uid != 0)
    }

    fn of(metadata: &Metadata) -> Self {
        Self { uid: metadata.uid(), gid: metadata.gid() }
    }

    /// Whose a new file at `path` should be, if this process is root and the file should not be root's.
    fn due_at(path: &Path) -> Option<Self> {
        if !geteuid().is_root() {
            return None;
        }
        let path = absolute(path).ok()?;
        let parent = path.parent()?;
        let is_around = |folder: &Path| {
            let below = parent.strip_prefix(folder);
            below.is_ok_and(|below| below.components().all(|part| part != Component::ParentDir))
        };
        let user = KEPT.lock().iter().find(|(folder, _)| is_around(folder))?.1;
        user.or_else(|| Self::owning(parent))
    }

    /// Only root can give a file away, and in some containers not even root.
    fn give(self, file: &File) -> io::Result<()> {
        match fchown(file, Some(self.uid), Some(self.gid)) {
            Err(error) if error.kind() == ErrorKind::PermissionDenied => Ok(()),
            given => given,
        }
    }
}

/// From now on, what root makes in `folder` goes to `user`, or else to the owner of the folder that lists it.
pub fn keep(folder: &Path, user: Option<User>) {
    let spellings = [absolute(folder), fs::canonicalize(folder)].into_iter().flatten();
    KEPT.lock().extend(spellings.map(|folder| (folder, user)));
}

/// The same for a node's folder. That may be root's, so that the node can write only in `data`.
///
/// The user is settled now, since a folder that another thread has just made is still root's for a moment.
pub fn keep_nodes(dir: &Path) {
    let data = dir.join("data");
    keep(dir, User::owning(if data.exists() { &data } else { dir }));
}

/// For a file that has just been made, and has the name `path` or is about to.
pub fn hand_over(file: &File, path: &Path) -> io::Result<()> {
    User::due_at(path).map_or(Ok(()), |user| user.give(file))
}

/// The same for a folder. The other user may have put a link in its place meanwhile.
pub fn hand_over_folder(path: &Path) -> io::Result<()> {
    let Some(user) = User::due_at(path) else { return Ok(()) };
    let folder = rustix::fs::open(path, OFlags::DIRECTORY | OFlags::NOFOLLOW, Mode::empty())?;
    user.give(&folder.into())
}

/// Lets whoever could read `model` read `file`, whatever the umask. It does nothing if there is no such file.
pub fn copy_access(model: &Path, file: &File) -> io::Result<()> {
    let Some(found) = fs::symlink_metadata(model).ok().filter(Metadata::is_file) else {
        return Ok(());
    };
    // One that only root could read is no model for a file that a node needs.
    let is_roots_alone = found.uid() == 0 && found.mode() & OTHERS_READ == 0;
    if !(is_roots_alone && User::due_at(model).is_some()) {
        User::of(&found).give(file)?;
    }
    match file.set_permissions(found.permissions()) {
        // Some file systems have no modes.
        Err(error)
            if matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::Unsupported) =>
        {
            Ok(())
        }
        set => set,
    }
}
