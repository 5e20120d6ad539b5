//! The folder `shares`, beside `data`. So emptying `data`, the usual remedy, costs no rebuild.
//!
//! The runtime keeps files only below `data`, and makes them under the lock that votes' files need.

use std::{
    fs::{self, File},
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
    disk::{self, Cache, Disk, DiskError, Io},
    durable,
    watched_folder::WatchedFolder,
};

use super::backup::{NodeFiles, Section};

pub const FOLDER: &str = "shares";

/// Of the node in `dir`. If that is read-only, the shares go in `data`.
pub fn open(dir: &Path, watched: WatchedFolder) -> Result<Box<dyn Disk>> {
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
    Ok(Box::new(Folder(path, watched)))
}

/// For a command that only looks, and opens only the files that it has listed.
pub(super) fn open_to_read(dir: &Path) -> Box<dyn Disk> {
    let path = NodeFiles::of(dir).folder(Section::Shares);
    if path.symlink_metadata().is_err_and(|error| error.kind() == ErrorKind::NotFound) {
        return data_files::read_only(path);
    }
    Box::new(Folder(path, WatchedFolder::default()))
}

/// For a node that gets the folder only if it becomes a validator.
pub fn open_when_needed(dir: &Path, watched: WatchedFolder) -> Box<dyn Disk> {
    Box::new(Unopened { dir: dir.to_owned(), watched, opened: OnceCell::new() })
}

struct Unopened {
    dir: PathBuf,
    watched: WatchedFolder,
    opened: OnceCell<Box<dyn Disk>>,
}

impl Unopened {
    async fn folder(&self) -> Result<&dyn Disk, DiskError> {
        let (dir, watched) = (self.dir.clone(), self.watched.clone());
        let open =
            move || open(&dir, watched).map_err(|error| io::Error::other(format!("{error:#}")));
        Ok(&**self.opened.get_or_try_init(|| blocking(open)).await?)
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
}

struct Folder(PathBuf, WatchedFolder);

struct OpenFile(Arc<File>);

fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> Io<'static, T> {
    async { Ok(spawn_blocking(work).await.map_err(|_| DiskError::Closed)??) }.boxed()
}

impl Folder {
    fn path(&self, name: &[u8]) -> PathBuf {
        self.0.join(std::ffi::OsStr::from_bytes(name))
    }
}

impl Disk for Folder {
    fn open<'a>(&'a self, name: &'a [u8]) -> Io<'a, (Arc<dyn disk::File>, u64)> {
        let (path, watched) = (self.path(name), self.1.clone());
        blocking(move || {
            // A share never changes, so one that is restored need not be writable.
            let file = match File::open(&path) {
                Err(error) if error.kind() == ErrorKind::NotFound => watched
                    .create(&path)
                    .and_then(|file| durable::sync_name(&path).map(|()| file))?,
                opened => opened?,
            };
            let length = file.metadata()?.len();
            Ok((Arc::new(OpenFile(Arc::new(file))) as Arc<dyn disk::File>, length))
        })
    }

    fn remove<'a>(&'a self, name: &'a [u8]) -> Io<'a, ()> {
        let (path, watched) = (self.path(name), self.1.clone());
        blocking(move || match watched.remove(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => removed.and_then(|()| durable::sync_name(&path)),
        })
    }

    fn names(&self) -> Io<'_, Vec<Vec<u8>>> {
        let path = self.0.clone();
        blocking(move || {
            fs::read_dir(path)?.map(|entry| Ok(entry?.file_name().into_encoded_bytes())).collect()
        })
    }

    fn has<'a>(&'a self, name: &'a [u8]) -> Io<'a, bool> {
        let path = self.path(name);
        blocking(move || path.try_exists())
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
        blocking(move || file.sync_data().map(|()| evict(&file)))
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
        evict(file);
    }
    Ok(bytes.into())
}

/// So that the next check reads the disk, and not the page cache. It is only advice, and may fail.
fn evict(_file: &File) {
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::fadvise(_file, 0, None, rustix::fs::Advice::DontNeed);
}
