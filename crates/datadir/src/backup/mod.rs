//! Which of a node's files go in a backup, and how restored ones are put in place.
//!
//! A backup has nothing that a validator signed, and nothing that says that it has not. So to the vote fence
//! a restored folder is a wiped one. Restored files wait in folders of their own until no node is running.

mod blocks;
mod contents;
mod headers;
mod identify;
mod install;
mod inventory;
mod marks;
mod own_file;
mod spent;
#[cfg(test)]
mod tests;

use std::{
    collections::BTreeSet,
    fs,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    time::SystemTime,
};

use anyhow::{Context, Result};
use rangemap::RangeSet;
use rustix::{
    fs::{Access, access},
    io::Errno,
};
use serde::{Deserialize, Serialize};
use tollway_history::ShareName;
use tollway_host::data_files::{self, HEADER_BYTES};
use tollway_node::sync::{Custody, OpenSlice};
use tollway_protocol::Height;

pub use self::{
    contents::{BlockId, Contents, Examiner},
    headers::{HeaderFile, Merger, Slots, TwoChains},
    install::ShareListing,
    inventory::{Entry, Flaw, Inventory, Loss, Release},
    own_file::{OwnFile, read_sectors},
};
use super::{
    reach::{self, Point},
    share_folder::{self, Places, layout},
};

/// In the order of copying. The blocks that a running validator prunes meanwhile are in its shares by then,
/// and the slice that `Open` names is in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Section {
    Snapshots,
    Headers,
    Open,
    Blocks,
    Epochs,
    Shares,
}

impl Section {
    pub const ALL: [Self; 6] =
        [Self::Snapshots, Self::Headers, Self::Open, Self::Blocks, Self::Epochs, Self::Shares];

    pub fn name(self) -> &'static str {
        match self {
            Self::Snapshots => "snapshots",
            Self::Headers => "headers",
            Self::Open => OpenSlice::PARTITION,
            Self::Blocks => "blocks",
            Self::Epochs => "epochs",
            Self::Shares => share_folder::FOLDER,
        }
    }
}

pub struct NodeFiles {
    dir: PathBuf,
    data: PathBuf,
    shares: PathBuf,
}

impl NodeFiles {
    /// Of the node whose folder is `dir`.
    pub fn of(dir: &Path) -> Self {
        let (data, beside) = (dir.join("data"), dir.join(share_folder::FOLDER));
        let inside = data.join(share_folder::FOLDER);
        let is_read_only =
            matches!(access(dir, Access::WRITE_OK), Err(Errno::ACCESS | Errno::ROFS | Errno::PERM));
        let is_inside = beside.symlink_metadata().is_err() && (inside.is_dir() || is_read_only);
        Self { dir: dir.into(), data, shares: if is_inside { inside } else { beside } }
    }

    pub fn folder(&self, section: Section) -> PathBuf {
        match section {
            Section::Shares => self.shares.clone(),
            _ => self.data.join(section.name()),
        }
    }

    /// The files to copy. The marks beside shares are not among them.
    pub fn names(&self, section: Section) -> Result<BTreeSet<String>> {
        let folder = self.folder(section);
        let names = if section == Section::Shares {
            let is_share = |name: &ShareName| name.number().is_some();
            shares_in(&folder)
                .map(|all| all.into_iter().filter(is_share).map(|it| it.to_string()).collect())
        } else {
            names_in(&folder)
        };
        names.with_context(|| format!("cannot list {}", folder.display()))
    }

    /// Where the node's file may be. A running node moves its older shares.
    pub fn places(&self, section: Section, name: &str) -> Places {
        match section {
            Section::Shares => Places::of_share(&self.shares, name.as_ref()),
            _ => Places::only(self.folder(section).join(name)),
        }
    }

    /// The heights whose blocks the validators keep, as the node has just heard. None unless it is running.
    pub fn released(&self) -> RangeSet<u64> {
        let path = self.data.join(Custody::PARTITION).join(hex::encode(Custody::NAME));
        let file = fs::read(path).unwrap_or_default();
        Custody::released_by(data_files::body_of(&file), SystemTime::now().into())
    }

    pub fn headers(&self, examiner: &Examiner) -> Result<HeaderFile> {
        HeaderFile::open(&self.folder(Section::Headers), examiner.slots())
    }

    pub fn claims(&self, examiner: &Examiner) -> Vec<Point> {
        reach::claims_beside_the_log(&self.data, &examiner.spec)
    }

    /// As when its `data` is not mounted, or it has never run.
    pub fn is_empty(&self, examiner: &Examiner) -> Result<bool> {
        Ok(self.names_with_records()?.is_empty()
            && !self.headers(examiner)?.reaches(Height(1))
            && self.names(Section::Shares)?.is_empty())
    }

    /// The files of the block log that hold anything. A start alone leaves a label and empty files.
    pub fn names_with_records(&self) -> Result<Vec<String>> {
        let has_records = |name: &String| {
            let file = self.folder(Section::Blocks).join(name).metadata();
            blocks::number_of(name).is_some() && file.is_ok_and(|it| it.len() > HEADER_BYTES)
        };
        Ok(self.names(Section::Blocks)?.into_iter().filter(has_records).collect())
    }
}

fn share_names(names: &BTreeSet<String>) -> BTreeSet<ShareName> {
    names.iter().filter_map(|name| ShareName::parse(name.as_bytes())).collect()
}

/// The shares and marks in a folder of shares, with those in its subfolders.
fn shares_in(folder: &Path) -> io::Result<BTreeSet<ShareName>> {
    match layout::all_names(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound && !folder.is_symlink() => {
            Ok(BTreeSet::new())
        }
        names => Ok(names?.iter().filter_map(|name| ShareName::parse(name)).collect()),
    }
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
