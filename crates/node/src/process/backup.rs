//! Which of a node's files go in a backup, and how restored ones are put in place.
//!
//! A backup has nothing that a validator signed, and nothing that says that it has not. So to the vote fence
//! a restored folder is a wiped one. Restored files wait in folders of their own until no node is running.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use super::{durable, share_folder};
use crate::{UnusedKey, history::ShareName};

/// In `data` and in `shares`, which may be different volumes. The first is renamed once it is whole.
const ARRIVING: &str = "restoring";
const ARRIVED: &str = "restored";

/// Among restored files: the backup shows that this node's key has run.
const HAS_RUN: &str = "has-run";

/// In the order of copying. What a running node prunes from one is by then in a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Section {
    Snapshots,
    Headers,
    Blocks,
    Epochs,
    Shares,
}

impl Section {
    pub const ALL: [Self; 5] =
        [Self::Snapshots, Self::Headers, Self::Blocks, Self::Epochs, Self::Shares];

    pub fn name(self) -> &'static str {
        match self {
            Self::Snapshots => "snapshots",
            Self::Headers => "headers",
            Self::Blocks => "blocks",
            Self::Epochs => "epochs",
            Self::Shares => share_folder::FOLDER,
        }
    }
}

pub struct NodeFiles {
    data: PathBuf,
    shares: PathBuf,
}

impl NodeFiles {
    /// Of the node whose folder is `dir`.
    pub fn of(dir: &Path) -> Self {
        let (data, beside) = (dir.join("data"), dir.join(share_folder::FOLDER));
        let inside = data.join(share_folder::FOLDER);
        let is_inside = beside.symlink_metadata().is_err() && inside.is_dir();
        Self { data, shares: if is_inside { inside } else { beside } }
    }

    pub fn folder(&self, section: Section) -> PathBuf {
        match section {
            Section::Shares => self.shares.clone(),
            _ => self.data.join(section.name()),
        }
    }

    /// The files to copy, in order. Of shares, only those that are finished and not known to be damaged.
    pub fn names(&self, section: Section) -> Result<BTreeSet<String>> {
        let folder = self.folder(section);
        let list =
            || names_in(&folder).with_context(|| format!("cannot list {}", folder.display()));
        let mut names = list()?;
        if section == Section::Shares {
            // A mark is made before its shares, so only a later listing is sure to have it.
            let marks = share_names(&list()?);
            names.retain(|name| {
                ShareName::parse(name.as_bytes()).is_some_and(|it| it.is_sound(&marks))
            });
        }
        Ok(names)
    }

    /// Where a restore writes the section's files.
    pub fn arriving(&self, section: Section) -> PathBuf {
        self.volume(section).join(ARRIVING).join(section.name())
    }

    pub fn note_key_has_run(&self) -> io::Result<()> {
        durable::create_folder(&self.data.join(ARRIVING).join(HAS_RUN))
    }

    /// Ends a restore. False if a node is running, which will take the files at its next start.
    pub fn finish_restore(&self) -> Result<bool> {
        for volume in [&self.shares, &self.data] {
            let (arriving, arrived) = (volume.join(ARRIVING), volume.join(ARRIVED));
            if arriving.try_exists()? {
                fs::rename(&arriving, &arrived)?;
                durable::sync_name(&arrived)?;
            }
        }
        self.install_unless_running()
    }

    /// False if restored files are left waiting.
    pub fn install_unless_running(&self) -> Result<bool> {
        if !self.data.join(ARRIVED).exists() && !self.shares.join(ARRIVED).exists() {
            return Ok(true);
        }
        durable::create_folder(&self.data)?;
        let lock = File::open(&self.data)?;
        if lock.try_lock().is_err() {
            return Ok(false);
        }
        self.install().map(|()| true)
    }

    /// Under the folder's lock. It replaces no file, and after a crash it goes on where it was.
    pub(super) fn install(&self) -> Result<()> {
        let install = || {
            if self.data.join(ARRIVED).join(HAS_RUN).try_exists()? {
                // A folder that was made afresh for a key that has voted may wrongly have this mark.
                remove_folder(&self.data.join(UnusedKey::PARTITION))?;
            }
            for section in Section::ALL {
                self.install_section(section)?;
            }
            [&self.shares, &self.data]
                .into_iter()
                .try_for_each(|it| remove_folder(&it.join(ARRIVED)))
        };
        install().context("cannot put the restored files in place")
    }

    fn install_section(&self, section: Section) -> io::Result<()> {
        let (from, to) =
            (self.volume(section).join(ARRIVED).join(section.name()), self.folder(section));
        if !from.is_dir() {
            return Ok(());
        }
        durable::create_folder(&to)?;
        let (mut arrived, present) = (names_in(&from)?, names_in(&to)?);
        let shares = share_names(&present);
        // A restore that was killed leaves its drafts.
        arrived.retain(|name| !name.starts_with('.'));
        arrived.retain(|name| !present.contains(name) && !is_superseded(name, &shares));
        for name in arrived {
            fs::rename(from.join(&name), to.join(&name))?;
        }
        File::open(to)?.sync_all()
    }

    fn volume(&self, section: Section) -> &Path {
        if section == Section::Shares { &self.shares } else { &self.data }
    }
}

pub fn share_names(names: &BTreeSet<String>) -> BTreeSet<ShareName> {
    names.iter().filter_map(|name| ShareName::parse(name.as_bytes())).collect()
}

/// Whether the file is a share of which `present` has a sound copy, of whatever generation.
fn is_superseded(name: &str, present: &BTreeSet<ShareName>) -> bool {
    ShareName::parse(name.as_bytes()).is_some_and(|name| name.is_among(present))
}

/// Whether a backup can do without a share that its node no longer has: the node has made it again, or it
/// is a second share and the node has the first.
pub fn is_spent(name: &str, present: &BTreeSet<ShareName>, genesis_validators: usize) -> bool {
    ShareName::parse(name.as_bytes())
        .is_some_and(|it| it.first_share(genesis_validators).is_among(present))
}

fn names_in(folder: &Path) -> io::Result<BTreeSet<String>> {
    let entries = match fs::read_dir(folder) {
        // A link that leads nowhere is a volume that is not mounted.
        Err(error) if error.kind() == ErrorKind::NotFound && !folder.is_symlink() => {
            return Ok(BTreeSet::new());
        }
        entries => entries?,
    };
    let names: Vec<_> = entries.map(|entry| Ok(entry?.file_name())).collect::<io::Result<_>>()?;
    Ok(names.into_iter().filter_map(|name| name.into_string().ok()).collect())
}

fn remove_folder(folder: &Path) -> io::Result<()> {
    if folder.exists() {
        fs::remove_dir_all(folder)?;
        durable::sync_name(folder)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use tollway_protocol::Hash;

    use super::*;

    fn share(first: u64, rest: &str) -> String {
        format!("{first:012}-{first:012}-{}-{rest}", Hash::ZERO)
    }

    fn write(folder: &Path, names: &[String], contents: &str) {
        fs::create_dir_all(folder).unwrap();
        names.iter().for_each(|name| fs::write(folder.join(name), contents).unwrap());
    }

    #[test]
    fn only_sound_shares_are_copied_and_only_those_that_the_node_has_replaced_are_spent() {
        let dir = tempfile::tempdir().unwrap();
        let files = NodeFiles::of(dir.path());
        let sound = [share(1, "1.share-2"), share(2, "0-among7.share-3")];
        let others = [
            (1, "1.agreed"),
            (2, "0.share-2"),
            (2, "0.damaged"),
            (3, "0.share-2"),
            (3, "0.unfinished"),
        ];
        write(&files.shares, &sound, "");
        write(&files.shares, &others.map(|(first, rest)| share(first, rest)), "");
        let names = files.names(Section::Shares).unwrap();
        assert_eq!(names, sound.into());
        for (first, rest, expected) in [
            (1, "0.share-2", true),
            (1, "1.share-6", true),
            (1, "1.share-3", false),
            (2, "0-among7.share-10", true),
            (2, "0.share-2", false),
            (4, "0.share-2", false),
        ] {
            assert_eq!(is_spent(&share(first, rest), &share_names(&names), 4), expected, "{rest}");
        }
    }

    #[test]
    fn restored_files_wait_for_the_whole_restore_and_for_the_node_to_stop_and_replace_nothing() {
        let dir = tempfile::tempdir().unwrap();
        let (files, blocks) = (NodeFiles::of(dir.path()), ["01".to_owned(), "02".to_owned()]);
        let marks = files.data.join(UnusedKey::PARTITION);
        write(&marks, &blocks[..1], "");
        write(&files.folder(Section::Blocks), &blocks[..1], "own");
        write(&files.shares, &[share(1, "0.share-2")], "own");
        write(&files.arriving(Section::Blocks), &blocks, "restored");
        write(
            &files.arriving(Section::Shares),
            &[1, 2].map(|it| share(it, "1.share-2")),
            "restored",
        );
        let contents = |section| {
            let read = |name| fs::read_to_string(files.folder(section).join(name)).unwrap();
            Vec::from_iter(files.names(section).unwrap().into_iter().map(read))
        };
        files.note_key_has_run().unwrap();
        files.install().unwrap();
        let running = super::super::os::lock_folder(&files.data).unwrap();
        assert!(!files.finish_restore().unwrap());
        assert_eq!([Section::Blocks, Section::Shares].map(contents), [["own"]; 2]);
        assert!(marks.exists());
        running.unlock().unwrap();
        assert!(files.install_unless_running().unwrap());
        assert_eq!([Section::Blocks, Section::Shares].map(contents), [["own", "restored"]; 2]);
        assert!(!marks.exists() && !files.data.join(ARRIVED).exists());
    }
}
