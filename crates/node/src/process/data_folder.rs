//! A node's `data` folder, before the node's runtime has it.

use std::{
    fs,
    io::{self, ErrorKind, Write},
    path::{Path, PathBuf},
    thread,
};

use anyhow::{Context, Result, bail};
use rustix::io::Errno;
use tollway_protocol::{Hash, PublicKey};

use super::durable::{self, NewFile, Readers};
use crate::{Journal, UnusedKey, limits};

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
    let found = match read_patiently(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound || is_bad_sector(&error) => Vec::new(),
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

/// Leaves a lost journal in place of one with a file that the disk cannot read, as [`Journal::inspect`]
/// does for a damaged one. That has to copy each file, and this one can only be renamed.
pub(super) fn set_aside_unreadable_journal(data: &Path) -> Result<()> {
    let journal = data.join(Journal::PARTITION);
    // Any other trouble is reported when the journal is opened.
    let Ok(entries) = fs::read_dir(&journal) else { return Ok(()) };
    let is_part = |entry: &fs::DirEntry| {
        let name = hex::decode(entry.file_name().as_encoded_bytes());
        name.is_ok_and(|name| !Journal::is_stray(Journal::PARTITION, &name))
    };
    let mut files = entries.flatten().filter(is_part).map(|entry| entry.path());
    let is_unreadable = |file: &PathBuf| read_patiently(file).is_err_and(|it| is_bad_sector(&it));
    let Some(file) = files.find(is_unreadable) else { return Ok(()) };
    tracing::warn!(
        file = %file.display(),
        "the vote journal cannot be read: carrying on as if it were lost"
    );
    let set_aside = || {
        // First, since the mark would make an empty journal pass for a whole one.
        let marks = data.join(UnusedKey::PARTITION);
        if marks.try_exists()? {
            fs::remove_dir_all(&marks)?;
            durable::sync_name(&marks)?;
        }
        let mut number = 1;
        while data.join(Journal::set_aside_partition(number)).try_exists()? {
            number += 1;
        }
        fs::rename(&journal, data.join(Journal::set_aside_partition(number)))?;
        durable::sync_name(&journal)
    };
    set_aside().with_context(|| format!("cannot set {} aside", journal.display()))
}

/// A disk that many machines share may fail for a moment, and must not cost them all their journals.
fn read_patiently(path: &Path) -> io::Result<Vec<u8>> {
    for _ in 1..limits::DISK_READ_ATTEMPTS {
        match fs::read(path) {
            Err(error) if is_bad_sector(&error) => thread::sleep(limits::START_READ_PAUSE),
            outcome => return outcome,
        }
    }
    fs::read(path)
}

/// Unlike a lack of permission, which the operator can put right.
fn is_bad_sector(error: &io::Error) -> bool {
    Errno::from_io_error(error) == Some(Errno::IO)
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

    /// Every read fails as one of a bad sector does, since nothing is mapped at address 0.
    #[cfg(target_os = "linux")]
    fn make_unreadable(path: &Path) {
        std::os::unix::fs::symlink("/proc/self/mem", path).unwrap();
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn a_label_that_cannot_be_read_is_written_again() {
        let data = tempfile::tempdir().unwrap();
        make_unreadable(&data.path().join(OWNER));
        claim(data.path(), PublicKey([7; 32])).unwrap();
        assert!(ensure_not_anothers(data.path(), PublicKey([8; 32])).is_err());
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn a_journal_that_cannot_be_read_is_kept_aside_whole_and_no_mark_vouches_for_the_next() {
        let data = tempfile::tempdir().unwrap();
        let folders = ["votes", "not-voted", "votes-set-aside-1"];
        let [votes, marks, earlier] = folders.map(|name| data.path().join(name));
        let [sound, bad] = [1_u64, 2].map(|view| hex::encode(view.to_be_bytes()));
        for folder in [&votes, &marks, &earlier] {
            fs::create_dir(folder).unwrap();
            fs::write(folder.join(&sound), "bytes").unwrap();
        }
        make_unreadable(&votes.join("stray"));
        set_aside_unreadable_journal(data.path()).unwrap();
        assert!(votes.exists() && marks.exists());

        make_unreadable(&votes.join(&bad));
        set_aside_unreadable_journal(data.path()).unwrap();
        assert!(!votes.exists() && !marks.exists());
        let aside = data.path().join("votes-set-aside-2");
        assert!(aside.join(sound).is_file() && aside.join(bad).is_symlink());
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
