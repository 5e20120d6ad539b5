//! What root writes in a node's or a network's folder belongs to that folder's user, or the node could not use it.
//!
//! [`durable`](super::durable) calls this for each file and folder that it makes, so no command has to. Anywhere
//! else a new file stays root's: a backup or a key is not for whoever owns the folder around it.

use std::{
    fs::{self, File, Metadata},
    io::{self, ErrorKind},
    os::unix::fs::{MetadataExt, fchown},
    path::Path,
};

use rustix::{
    fs::{Mode, OFlags},
    process::geteuid,
};

/// A node's folder has one of the first two, and a network's the third. Each is the first file that goes there.
const MARKS: [&str; 3] = ["node.key", "node.toml", "accounts.keys"];

const OTHERS_READ: u32 = 0o004;
const NON_OWNERS_WRITE: u32 = 0o022;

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
    pub fn due_at(path: &Path) -> Option<Self> {
        if !geteuid().is_root() {
            return None;
        }
        let path = std::path::absolute(path).ok()?;
        let is_marked = |folder: &&Path| {
            MARKS.iter().map(|mark| folder.join(mark)).any(|mark| mark == path || mark.exists())
        };
        let home = path.ancestors().skip(1).find(is_marked)?;
        // A node's own folder may be root's, so that the node can write only below it.
        let is_guarded = fs::metadata(home).is_ok_and(|it| it.mode() & NON_OWNERS_WRITE == 0);
        let data = is_guarded.then(|| home.join("data"));
        Self::owning(path.parent()?).or_else(|| Self::owning(&data?))
    }

    /// Only root can give a file away, and in some containers not even root.
    fn give(self, file: &File) -> io::Result<()> {
        match fchown(file, Some(self.uid), Some(self.gid)) {
            Err(error) if error.kind() == ErrorKind::PermissionDenied => Ok(()),
            given => given,
        }
    }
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
