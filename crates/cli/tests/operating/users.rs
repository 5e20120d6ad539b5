//! A node's own user, who is not root.

use std::{
    fs,
    os::unix::{fs::MetadataExt, process::CommandExt},
    path::Path,
    process::Command,
};

use tollway_rig::local;

use crate::program::shell;

/// The user and the group that tests run a node as, when they run as root themselves.
pub const SERVICE: u32 = 65534;

pub fn is_root() -> bool {
    fs::metadata("/proc/self").unwrap().uid() == 0
}

/// Gives `root/folder` to the node's user, and lets that reach it and the program.
pub fn give_to_service(root: &Path, folder: &str) {
    let program = root.join("tollway");
    if !program.exists() {
        // By a child, since a file that this process had open for writing could not be run.
        let mut copy = Command::new("install");
        assert!(copy.arg(local::tollway().unwrap()).arg(program).status().unwrap().success());
    }
    if is_root() {
        shell(root, &format!("chmod 755 .; chown -R {SERVICE}:{SERVICE} {folder}"));
    }
}

/// The program, for a folder of [`give_to_service`].
pub fn as_service(root: &Path, arguments: &str) -> Command {
    let mut command = Command::new(root.join("tollway"));
    command.current_dir(root).args(arguments.split_whitespace());
    if is_root() {
        command.uid(SERVICE).gid(SERVICE);
    }
    command
}
