//! A node's `data` folder, before the node's runtime has it.

use std::{
    fs,
    io::{self, ErrorKind, Write},
    path::Path,
};

use anyhow::{Context, Result, bail};
use tollway_host::durable::{self, NewFile, Readers};
use tollway_node::UnusedKey;
use tollway_protocol::{Hash, PublicKey};

/// Names the node that the folder belongs to. Its second line is a checksum, so that a flipped bit is
/// not taken for another node.
const OWNER: &str = "owner";

/// A folder with an empty file that is named after the owner. It speaks for a label that cannot be read.
const OWNER_COPY: &str = "owner-copy";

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
pub fn claim(data: &Path, identity: PublicKey) -> Result<()> {
    let is_labelled = is_labelled(data, identity)?;
    let (path, copies) = (data.join(OWNER), data.join(OWNER_COPY));
    // The copy goes first, so that a label never has another node's beside it.
    if copied_owner(data) != Some(identity) {
        let copy = || {
            if copies.exists() {
                fs::remove_dir_all(&copies)?;
            }
            durable::create_folder(&copies)?;
            replace(&copies.join(identity.to_string()), "")
        };
        copy().with_context(|| format!("cannot write in {}", copies.display()))?;
    }
    if is_labelled {
        return Ok(());
    }
    replace(&path, &label(identity)).with_context(|| format!("cannot write {}", path.display()))
}

/// Whether any node has claimed the folder.
pub fn has_owner(data: &Path) -> bool {
    data.join(OWNER).exists() || data.join(OWNER_COPY).exists()
}

/// Refuses another node's folder, and changes nothing.
pub fn ensure_not_anothers(data: &Path, identity: PublicKey) -> Result<()> {
    is_labelled(data, identity).map(drop)
}

/// Fails if the label is another node's.
fn is_labelled(data: &Path, identity: PublicKey) -> Result<bool> {
    let path = data.join(OWNER);
    let (owner, is_sound) = match fs::read(&path) {
        // That is how an operator hands the folder to another node, so the copy does not count.
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(false),
        Ok(found) => match owner_in(&String::from_utf8_lossy(&found)) {
            Some(owner) => (Some(owner), true),
            None => (copied_owner(data), false),
        },
        Err(_) => (copied_owner(data), false),
    };
    match owner {
        Some(owner) if owner == identity => Ok(is_sound),
        Some(owner) => bail!(
            "{} belongs to node {owner}, and this is node {identity}: put back this node's own key, \
             or give each its own folder. If the folder is a copy of a follower's that this node is \
             meant to take over, remove {}",
            data.display(),
            path.display()
        ),
        None => Ok(false),
    }
}

fn copied_owner(data: &Path) -> Option<PublicKey> {
    let mut names = fs::read_dir(data.join(OWNER_COPY)).ok()?.flatten().map(|it| it.file_name());
    names.find_map(|name| hex::FromHex::from_hex(name.as_encoded_bytes()).ok().map(PublicKey))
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
    fn a_label_that_cannot_be_read_is_written_again() {
        let (data, [me, other]) =
            (tempfile::tempdir().unwrap(), [7, 8].map(|n| PublicKey([n; 32])));
        let (data, path) = (data.path(), data.path().join(OWNER));
        // Every read fails as one of a bad sector does, since nothing is mapped at address 0.
        let spoil = || std::os::unix::fs::symlink("/proc/self/mem", &path).unwrap();
        spoil();
        claim(data, me).unwrap();
        assert_eq!(fs::read_to_string(&path).unwrap(), label(me), "it had no copy");

        fs::remove_file(&path).unwrap();
        spoil();
        assert!(claim(data, other).unwrap_err().to_string().contains("belongs to node"));
        claim(data, me).unwrap();
        assert_eq!(fs::read_to_string(&path).unwrap(), label(me));
    }

    #[test]
    fn a_damaged_label_hands_the_folder_to_no_other_node_and_a_removed_one_does() {
        let (data, [me, other]) =
            (tempfile::tempdir().unwrap(), [7, 8].map(|n| PublicKey([n; 32])));
        let (data, path) = (data.path(), data.path().join(OWNER));
        claim(data, me).unwrap();
        fs::write(&path, "damaged").unwrap();
        assert!(claim(data, other).is_err());
        fs::remove_file(&path).unwrap();
        claim(data, other).unwrap();
        assert_eq!(copied_owner(data), Some(other));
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
