//! Who owns a node's files, and who else can read them.

use std::{
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use rustix::{
    fs::{Access, access},
    process::geteuid,
};
use tollway_core::access::Privacy;
use tollway_daemon::{Config, notes, progress};
use tollway_datadir::share_folder;
use tollway_host::owner::User;

use super::report::Report;

pub const ADVICE: &str = "Run this as the node's user, or as root.";

/// Each folder that a node writes, and how many levels of it are looked at. Old shares are too many.
const WRITTEN: [(&str, usize); 3] = [("data", 2), (share_folder::FOLDER, 1), (progress::FOLDER, 1)];

/// Root could open everything, and so would miss what stops the node.
pub fn look_as_nodes_user(dir: &Path, report: &mut Report) {
    let user = User::owning(&dir.join("data")).or(User::owning(dir));
    let Some(user) = user.filter(|_| geteuid().is_root()) else { return };
    let (uid, shown) = (user.uid, dir.display());
    if report.is_running() && notes::last_user(dir) == Some(0) {
        report.warn(
            "owners",
            format_args!(
                "root runs the node, among the files of user {uid}. Before that user starts it, run: \
                 chown -R {uid} {shown}"
            ),
        );
    } else if let Err(error) = become_user(user) {
        report.warn(
            "owners",
            format_args!("cannot look as user {uid} ({error}). Run this as that user"),
        );
    }
}

/// With the groups that a service of that user would have, since one of them may be what opens a TLS key.
#[expect(unsafe_code, reason = "no dependency wraps these calls for a whole process")]
fn become_user(User { uid, gid }: User) -> io::Result<()> {
    // SAFETY: no other thread looks users up, so the record stays valid until it has been used.
    let is_done = unsafe {
        let record = libc::getpwuid(uid).as_ref();
        let gid = record.map_or(gid, |record| record.pw_gid);
        let groups = match record {
            Some(record) => libc::initgroups(record.pw_name, gid as _),
            None => libc::setgroups(0, std::ptr::null()),
        };
        groups == 0 && libc::setgid(gid) == 0 && libc::setuid(uid) == 0
    };
    if is_done { Ok(()) } else { Err(io::Error::last_os_error()) }
}

pub fn check(dir: &Path, config: Option<&Config>, report: &mut Report) {
    let uid = geteuid().as_raw();
    for (name, levels) in WRITTEN {
        let folder = dir.join(name);
        // A follower need not write there, and a validator has a check of its own.
        if let Some(path) =
            first_forbidden(&folder, levels).filter(|it| name == "data" || *it != folder)
        {
            report.fault(
                "owners",
                format_args!(
                    "user {uid} may not use {}. If that is the node's user, run as root: \
                     chown -RH {uid} {1} && chmod -R u+rwX {1}",
                    path.display(),
                    folder.display()
                ),
            );
        }
    }
    let Some(config) = config else { return };
    let key = dir.join(&config.key);
    if is_open(&key) {
        let key = key.display();
        report.fault("owners", format_args!("other users can read {key}. Run: chmod 600 {key}"));
    }
    if let Some(files) = &config.api.tls {
        let key = dir.join(&files.key);
        if fs::metadata(&key).is_ok_and(|found| found.mode() & 0o004 != 0) {
            let key = key.display();
            report.warn("owners", format_args!("anyone may read {key}. Run: chmod o= {key}"));
        }
    }
    // A start closes them.
    if config.privacy() == Privacy::Private && report.is_running() {
        for folder in ["data", share_folder::FOLDER].map(|name| dir.join(name)) {
            if is_open(&folder) {
                let folder = folder.display();
                report.warn(
                    "owners",
                    format_args!("{folder} is open to other users. Run: chmod go= {folder}"),
                );
            }
        }
    }
    report
        .pass("owners", format_args!("user {uid} can use the node's files, and the key is closed"));
}

/// A file that this process may not read, or a folder that it may not write in.
fn first_forbidden(path: &Path, levels: usize) -> Option<PathBuf> {
    let is_written = path.is_dir() || path.parent().is_some_and(|it| it.ends_with("blocks"));
    let needed = if is_written { Access::READ_OK | Access::WRITE_OK } else { Access::READ_OK };
    if access(path, needed) == Err(rustix::io::Errno::ACCESS) {
        return Some(path.into());
    }
    let entries = fs::read_dir(path).ok().filter(|_| levels > 0)?.flatten();
    // The top of a volume has this folder of root's.
    let mut entries = entries.filter(|entry| entry.file_name() != "lost+found");
    entries.find_map(|entry| first_forbidden(&entry.path(), levels - 1))
}

fn is_open(path: &Path) -> bool {
    fs::metadata(path).is_ok_and(|found| found.mode() & 0o077 != 0)
}
