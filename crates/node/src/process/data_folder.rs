//! A node's `data` folder, before the node's runtime has it.

use std::{
    fs,
    io::{self, ErrorKind, Write},
    path::Path,
};

use anyhow::{Context, Result, bail};
use tollway_protocol::{Hash, PublicKey};

use super::durable::{self, NewFile, Readers};
use crate::UnusedKey;

/// Names the node that the folder belongs to. Its second line is a checksum, so that a flipped bit is
/// not taken for another node.
const OWNER: &str = "owner";

/// Notes in the folder of the validator in `dir` that it has never voted on its network.
pub fn mark_key_as_unused(dir: &Path, mark: UnusedKey) -> Result<()> {
    let data = dir.join("data");
    let marks = data.join(UnusedKey::PARTITION);
    // The runtime names files in hexadecimal.
    let path = marks.join(hex::encode(mark.name()));
    durable::create_folder(&data).with_context(|| format!("cannot create {}", data.display()))?;
    claim(&data, mark.identity())?;
    let write = || durable::create_folder(&marks).and_then(|()| replace(&path, ""));
    write().with_context(|| format!("cannot create {}", path.display()))
}

/// Makes a folder that names no owner this node's.
pub(super) fn claim(data: &Path, identity: PublicKey) -> Result<()> {
    if is_labelled(data, identity)? {
        return Ok(());
    }
    let path = data.join(OWNER);
    replace(&path, &label(identity)).with_context(|| format!("cannot write {}", path.display()))
}

/// Refuses another node's folder, and changes nothing.
pub(super) fn ensure_not_anothers(data: &Path, identity: PublicKey) -> Result<()> {
    is_labelled(data, identity).map(drop)
}

/// Fails if the label is another node's.
fn is_labelled(data: &Path, identity: PublicKey) -> Result<bool> {
    let path = data.join(OWNER);
    let found = match fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        read => read.with_context(|| format!("cannot read {}", path.display()))?,
    };
    match owner_in(&String::from_utf8_lossy(&found)) {
        Some(owner) if owner == identity => Ok(true),
        Some(owner) => bail!(
            "{} belongs to node {owner}, and this is node {identity}: give each its own folder. If \
             it is a copy of a follower's that this node is meant to take over, remove {}",
            data.display(),
            path.display()
        ),
        None => Ok(false),
    }
}

fn label(owner: PublicKey) -> String {
    format!("{owner}\n{}\n", Hash::tagged("tollway/owner", &owner))
}

fn owner_in(text: &str) -> Option<PublicKey> {
    let owner = PublicKey(hex::FromHex::from_hex(text.lines().next()?).ok()?);
    (text == label(owner)).then_some(owner)
}

fn replace(path: &Path, contents: &str) -> io::Result<()> {
    let mut file = NewFile::begin(path, Readers::Anyone)?;
    file.write_all(contents.as_bytes())?;
    file.replace()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[cfg(target_os = "linux")]
    #[test]
    #[should_panic(expected = "an unreadable label stops the node")]
    fn known_bug_a_label_that_cannot_be_read_is_written_again() {
        let data = tempfile::tempdir().unwrap();
        // Every read fails as one of a bad sector does, since nothing is mapped at address 0.
        std::os::unix::fs::symlink("/proc/self/mem", data.path().join(OWNER)).unwrap();
        let claimed = claim(data.path(), PublicKey([7; 32]));
        assert!(claimed.is_ok(), "an unreadable label stops the node");
    }

    #[test]
    fn no_flipped_bit_or_lost_end_makes_a_label_name_another_owner() {
        let owner = PublicKey([7; 32]);
        let whole = label(owner).into_bytes();
        assert_eq!(owner_in(&label(owner)), Some(owner));
        for bit in 0..8 * whole.len() {
            let mut flipped = whole.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            for damaged in [&flipped, &whole[..bit / 8]] {
                assert_eq!(owner_in(&String::from_utf8_lossy(damaged)), None, "bit {bit}");
            }
        }
    }
}
