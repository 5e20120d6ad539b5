//! Where the files of `shares` are. One ext4 folder takes only a few million such names.
//!
//! A file is made at the top, and later moved to the subfolder of its page. A move is one rename, and a file
//! counts in either place. So a crash leaves nothing half done, and a flat folder needs no other migration.

use std::{
    collections::BTreeMap,
    ffi::OsStr,
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::{ffi::OsStrExt, fs::MetadataExt},
    path::{Path, PathBuf},
};

use tollway_history::{ShareName, SharePage};
use tollway_host::{disk::Stamp, durable, watched_folder::WatchedFolder};

/// Where a file may be.
#[derive(Clone)]
pub struct Places {
    pub(super) loose: PathBuf,
    filed: Option<PathBuf>,
}

impl Places {
    pub fn only(path: PathBuf) -> Self {
        Self { loose: path, filed: None }
    }

    pub(crate) fn of_share(folder: &Path, name: &OsStr) -> Self {
        let filed = ShareName::parse(name.as_bytes()).map(|name| filed_path(folder, name));
        Self { loose: folder.join(name), filed }
    }

    /// Acts on the first place that has the file. It tries them in the order in which a file moves.
    pub fn first<T>(&self, act: impl Fn(&Path) -> io::Result<T>) -> io::Result<T> {
        match (act(&self.loose), &self.filed) {
            (Err(error), Some(filed)) if error.kind() == ErrorKind::NotFound => act(filed),
            (outcome, _) => outcome,
        }
    }

    /// For a message.
    pub fn current(&self) -> PathBuf {
        let found = self.first(|path| path.symlink_metadata().map(|_| path.to_owned()));
        found.unwrap_or_else(|_| self.loose.clone())
    }
}

fn filed_path(folder: &Path, name: ShareName) -> PathBuf {
    folder.join(name.page().to_string()).join(name.to_string())
}

/// A restore may bring years of shares, which the top could not take. A young chain's have no subfolder.
pub fn restored_path(folder: &Path, name: ShareName) -> PathBuf {
    if name.page() == SharePage::FIRST {
        folder.join(name.to_string())
    } else {
        filed_path(folder, name)
    }
}

pub fn unless_absent<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

pub fn names_in(folder: &Path) -> io::Result<Vec<Vec<u8>>> {
    fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name().into_encoded_bytes())).collect()
}

fn subfolders(folder: &Path) -> io::Result<Vec<Vec<u8>>> {
    let mut names = names_in(folder)?;
    names.retain(|name| SharePage::parse(name).is_some());
    Ok(names)
}

/// Sorted, and each once.
pub fn all_names(folder: &Path) -> io::Result<Vec<Vec<u8>>> {
    let mut names = names_in(folder)?;
    names.retain(|name| SharePage::parse(name).is_none());
    // Listed afresh, since a file that the first listing missed may have gone to a new one.
    for subfolder in subfolders(folder)? {
        let path = folder.join(OsStr::from_bytes(&subfolder));
        let name_it = |error: io::Error| io::Error::other(format!("{}: {error}", path.display()));
        names.extend(names_in(&path).map_err(name_it)?);
    }
    names.sort_unstable();
    names.dedup();
    Ok(names)
}

/// The time of the last change, which no program can set. So a copy that was cut short has another.
pub fn stamp(folder: &Path) -> io::Result<Stamp> {
    let found = folder.metadata()?;
    Ok(Stamp::from(found.ctime()) * 1_000_000_000 + Stamp::from(found.ctime_nsec()))
}

/// A subfolder that cannot be looked at has the stamp 0, so nothing that was known of it counts.
pub fn stamps(folder: &Path) -> io::Result<Vec<(Vec<u8>, Stamp)>> {
    let stamped = |name: Vec<u8>| {
        let stamp = stamp(&folder.join(OsStr::from_bytes(&name))).unwrap_or(0);
        (name, stamp)
    };
    Ok(subfolders(folder)?.into_iter().map(stamped).collect())
}

/// Moves the loose files of every page but the highest. One page's failure does not hold up the others.
pub fn tidy(folder: &Path, watched: &WatchedFolder) -> io::Result<()> {
    let mut pages = BTreeMap::<_, Vec<_>>::new();
    for name in unless_absent(names_in(folder))?.into_iter().flatten() {
        if let Some(name) = ShareName::parse(&name) {
            pages.entry(name.page()).or_default().push(name);
        }
    }
    pages.pop_last();
    let mut outcome = Ok(());
    for (page, names) in pages {
        let subfolder = folder.join(page.to_string());
        let move_all = || {
            durable::create_folder(&subfolder)?;
            for name in names {
                // The node may have removed it meanwhile.
                unless_absent(file_away(folder, name, watched))?;
            }
            File::open(&subfolder)?.sync_all()?;
            durable::sync_name(&subfolder)
        };
        outcome = outcome.and(move_all());
    }
    outcome
}

/// It replaces no share. If an operator has copied in a file whose name the subfolder has, either may be the
/// sound one. So it gets a free generation, and the node keeps whichever reads well.
fn file_away(folder: &Path, name: ShareName, watched: &WatchedFolder) -> io::Result<()> {
    let (from, mut place) = (folder.join(name.to_string()), name);
    while name.number().is_some() && filed_path(folder, place).try_exists()? {
        if have_same_bytes(&from, &filed_path(folder, place)) {
            return watched.remove(&from);
        }
        place.generation = place.generation.wrapping_add(1);
        while folder.join(place.to_string()).try_exists()? {
            place.generation = place.generation.wrapping_add(1);
        }
    }
    watched.rename(&from, &filed_path(folder, place))
}

/// False if either is a link, which may lead to the other.
fn have_same_bytes(one: &Path, other: &Path) -> bool {
    !one.is_symlink()
        && !other.is_symlink()
        && matches!((fs::read(one), fs::read(other)), (Ok(one), Ok(other)) if one == other)
}
