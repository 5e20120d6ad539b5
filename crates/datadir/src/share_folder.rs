//! The folder `shares`, beside `data`. So emptying `data`, the usual remedy, costs no rebuild.
//!
//! The runtime keeps files only below `data`, and makes them under the lock that votes' files need.

pub(crate) mod layout;
#[cfg(test)]
mod tests;

use std::{
    ffi::OsStr,
    fs::File,
    io::{self, ErrorKind},
    os::unix::{ffi::OsStrExt, fs::FileExt},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::FutureExt;
use tokio::{sync::OnceCell, task::spawn_blocking};
use tollway_history::ShareName;
use tollway_host::{
    data_files,
    disk::{self, Cache, Disk, DiskError, Io, Stamp, Subfolders},
    durable, os,
    watched_folder::WatchedFolder,
};

pub use self::layout::Places;
use super::backup::{NodeFiles, Section};

pub const FOLDER: &str = "shares";

/// Of the node in `dir`. If that is read-only, the shares go in `data`.
pub fn open(dir: &Path, watched: WatchedFolder) -> Result<Box<dyn Disk>> {
    Ok(Box::new(open_folder(dir, watched)?))
}

fn open_folder(dir: &Path, watched: WatchedFolder) -> Result<Folder> {
    let (mut path, inside) = (dir.join(FOLDER), dir.join("data").join(FOLDER));
    let is_refused = |error: io::Error| {
        matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem)
    };
    let is_absent = path.symlink_metadata().is_err();
    if is_absent && (inside.is_dir() || durable::create_folder(&path).is_err_and(is_refused)) {
        tracing::warn!(
            "keeping shares in {}, where emptying `data` loses them. Stop the node and move them to {}",
            inside.display(),
            path.display()
        );
        path = inside;
    }
    // A link that leads nowhere fails here. Its volume may only be late, and a rebuild is dear.
    durable::create_folder(&path)
        .and_then(|()| watched.watch(&path, |name| ShareName::parse(name.as_bytes()).is_some()))
        .with_context(|| format!("cannot use {}", path.display()))?;
    Ok(Folder::new(path, watched))
}

/// For a command that only looks, and opens only the files that it has listed.
pub(super) fn open_to_read(dir: &Path) -> Box<dyn Disk> {
    let path = NodeFiles::of(dir).folder(Section::Shares);
    if path.symlink_metadata().is_err_and(|error| error.kind() == ErrorKind::NotFound) {
        return data_files::read_only(path);
    }
    Box::new(Folder::new(path, WatchedFolder::default()))
}

/// For a node that gets the folder only if it becomes a validator.
pub fn open_when_needed(dir: &Path, watched: WatchedFolder) -> Box<dyn Disk> {
    Box::new(Unopened { dir: dir.to_owned(), watched, opened: OnceCell::new() })
}

struct Unopened {
    dir: PathBuf,
    watched: WatchedFolder,
    opened: OnceCell<Folder>,
}

impl Unopened {
    async fn folder(&self) -> Result<&Folder, DiskError> {
        let (dir, watched) = (self.dir.clone(), self.watched.clone());
        let open = move || {
            open_folder(&dir, watched).map_err(|error| io::Error::other(format!("{error:#}")))
        };
        self.opened.get_or_try_init(|| blocking(open)).await
    }
}

impl Disk for Unopened {
    fn open<'a>(&'a self, name: &'a [u8]) -> Io<'a, (Arc<dyn disk::File>, u64)> {
        Box::pin(async { self.folder().await?.open(name).await })
    }

    fn remove<'a>(&'a self, name: &'a [u8]) -> Io<'a, ()> {
        Box::pin(async { self.folder().await?.remove(name).await })
    }

    fn names(&self) -> Io<'_, Vec<Vec<u8>>> {
        Box::pin(async { self.folder().await?.names().await })
    }

    fn has<'a>(&'a self, name: &'a [u8]) -> Io<'a, bool> {
        Box::pin(async { self.folder().await?.has(name).await })
    }

    fn subfolders(&self) -> Option<&dyn Subfolders> {
        Some(self)
    }
}

impl Subfolders for Unopened {
    fn loose_names(&self) -> Io<'_, Vec<Vec<u8>>> {
        Box::pin(async { self.folder().await?.loose_names().await })
    }

    fn stamps(&self) -> Io<'_, Vec<(Vec<u8>, Stamp)>> {
        Box::pin(async { self.folder().await?.stamps().await })
    }

    fn list<'a>(&'a self, subfolder: &'a [u8]) -> Io<'a, Option<(Stamp, Vec<Vec<u8>>)>> {
        Box::pin(async { self.folder().await?.list(subfolder).await })
    }

    fn tidy(&self) -> Io<'_, ()> {
        Box::pin(async { self.folder().await?.tidy().await })
    }
}

struct Folder {
    path: PathBuf,
    watched: WatchedFolder,
    /// Held while files are moved, since a move looks for a free name first.
    tidying: tokio::sync::Mutex<()>,
}

struct OpenFile(Arc<File>);

fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> Io<'static, T> {
    async { Ok(spawn_blocking(work).await.map_err(|_| DiskError::Closed)??) }.boxed()
}

impl Folder {
    fn new(path: PathBuf, watched: WatchedFolder) -> Self {
        Self { path, watched, tidying: tokio::sync::Mutex::default() }
    }

    fn places(&self, name: &[u8]) -> Places {
        Places::of_share(&self.path, OsStr::from_bytes(name))
    }
}

impl Disk for Folder {
    fn open<'a>(&'a self, name: &'a [u8]) -> Io<'a, (Arc<dyn disk::File>, u64)> {
        let (places, watched) = (self.places(name), self.watched.clone());
        blocking(move || {
            // A share never changes, so one that is restored need not be writable.
            let file = match places.first(|path| File::open(path)) {
                Err(error) if error.kind() == ErrorKind::NotFound => watched
                    .create(&places.loose)
                    .and_then(|file| durable::sync_name(&places.loose).map(|()| file))?,
                opened => opened?,
            };
            let length = file.metadata()?.len();
            Ok((Arc::new(OpenFile(Arc::new(file))) as Arc<dyn disk::File>, length))
        })
    }

    /// Only the file that `open` finds, since nothing is known of one that it hides.
    fn remove<'a>(&'a self, name: &'a [u8]) -> Io<'a, ()> {
        let (places, watched) = (self.places(name), self.watched.clone());
        blocking(move || {
            match places.first(|path| watched.remove(path).map(|()| path.to_owned())) {
                Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
                removed => durable::sync_name(&removed?),
            }
        })
    }

    fn names(&self) -> Io<'_, Vec<Vec<u8>>> {
        let path = self.path.clone();
        blocking(move || layout::all_names(&path))
    }

    fn has<'a>(&'a self, name: &'a [u8]) -> Io<'a, bool> {
        let places = self.places(name);
        blocking(move || Ok(layout::unless_absent(places.first(|path| path.metadata()))?.is_some()))
    }

    fn subfolders(&self) -> Option<&dyn Subfolders> {
        Some(self)
    }
}

impl Subfolders for Folder {
    fn loose_names(&self) -> Io<'_, Vec<Vec<u8>>> {
        let path = self.path.clone();
        blocking(move || layout::names_in(&path))
    }

    fn stamps(&self) -> Io<'_, Vec<(Vec<u8>, Stamp)>> {
        let path = self.path.clone();
        blocking(move || layout::stamps(&path))
    }

    fn list<'a>(&'a self, subfolder: &'a [u8]) -> Io<'a, Option<(Stamp, Vec<Vec<u8>>)>> {
        let path = self.path.join(OsStr::from_bytes(subfolder));
        let list = move || Ok((layout::stamp(&path)?, layout::names_in(&path)?));
        blocking(move || layout::unless_absent(list()))
    }

    fn tidy(&self) -> Io<'_, ()> {
        let (path, watched) = (self.path.clone(), self.watched.clone());
        Box::pin(async {
            let _turn = self.tidying.lock().await;
            blocking(move || layout::tidy(&path, &watched)).await
        })
    }
}

impl disk::File for OpenFile {
    fn read(&self, offset: u64, length: usize, cache: Cache) -> Io<'_, Bytes> {
        let read = move || {
            let file = self.0.clone();
            blocking(move || read_at(&file, offset, length, cache))
        };
        disk::read_again_on_failure(read).boxed()
    }

    fn write(&self, mut offset: u64, parts: Vec<Bytes>, _: Cache) -> Io<'_, ()> {
        let file = self.0.clone();
        blocking(move || {
            for part in parts {
                file.write_all_at(&part, offset)?;
                offset += part.len() as u64;
            }
            Ok(())
        })
    }

    fn write_durably(&self, offset: u64, bytes: Bytes) -> Io<'_, ()> {
        Box::pin(async move {
            self.write(offset, vec![bytes], Cache::Bypass).await?;
            self.sync().await
        })
    }

    fn sync(&self) -> Io<'_, ()> {
        let file = self.0.clone();
        blocking(move || file.sync_data().map(|()| os::evict(&file)))
    }
}

fn read_at(file: &File, offset: u64, length: usize, cache: Cache) -> io::Result<Bytes> {
    // An open file stays readable when it is deleted, until the node stops.
    if std::os::unix::fs::MetadataExt::nlink(&file.metadata()?) == 0 {
        return Err(ErrorKind::NotFound.into());
    }
    let mut bytes = vec![0; length];
    file.read_exact_at(&mut bytes, offset)?;
    if let Cache::Bypass = cache {
        os::evict(file);
    }
    Ok(bytes.into())
}
