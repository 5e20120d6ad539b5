//! The runtime's storage with its types erased, and what its errors mean.
//!
//! A node does without data that it cannot read, and stops for a disk that it cannot write.

use std::{fmt::Display, io, sync::Arc};

use bytes::Bytes;
pub use commonware_runtime::Error as DiskError;
use commonware_runtime::{Blob, IoBuf, ReadOptions, Storage, WriteOptions};
use futures::{FutureExt, future::BoxFuture};

use crate::{Host, limits::DISK_READ_ATTEMPTS};

pub type Io<'a, T> = BoxFuture<'a, Result<T, DiskError>>;

/// Whether bytes are worth a place in the operating system's page cache.
#[derive(Clone, Copy)]
pub enum Cache {
    Keep,
    Bypass,
}

/// One folder of files.
pub trait Disk: Send + Sync {
    /// The file and its length. It is created if it is not there.
    fn open<'a>(&'a self, name: &'a [u8]) -> Io<'a, (Arc<dyn File>, u64)>;
    fn remove<'a>(&'a self, name: &'a [u8]) -> Io<'a, ()>;
    fn names(&self) -> Io<'_, Vec<Vec<u8>>>;

    fn has<'a>(&'a self, name: &'a [u8]) -> Io<'a, bool> {
        Box::pin(async move { Ok(self.names().await?.iter().any(|found| found == name)) })
    }

    /// `None` if it keeps all its files together.
    fn subfolders(&self) -> Option<&dyn Subfolders> {
        None
    }
}

/// Changes whenever a name enters or leaves a folder, and when the folder is copied.
pub type Stamp = i128;

/// Where a [`Disk`] moves its older files. The disk's own methods find a file by its name in either place.
///
/// A new file is *loose*, at the top. Files move only from there, so whoever looks there first misses none.
pub trait Subfolders: Send + Sync {
    fn loose_names(&self) -> Io<'_, Vec<Vec<u8>>>;
    /// The name and stamp of each subfolder.
    fn stamps(&self) -> Io<'_, Vec<(Vec<u8>, Stamp)>>;
    /// A subfolder's stamp, and the names that it has after that. `None` if it is not there.
    fn list<'a>(&'a self, subfolder: &'a [u8]) -> Io<'a, Option<(Stamp, Vec<Vec<u8>>)>>;
    /// Moves the older loose files to their subfolders.
    fn tidy(&self) -> Io<'_, ()>;
}

/// Why a read gave nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    Missing,
    /// The disk answered, with bytes that cannot be what was written.
    Damaged,
    /// The disk did not answer. That says nothing of the bytes, so it is no reason to delete them.
    Unreadable,
}

impl From<DiskError> for Flaw {
    fn from(error: DiskError) -> Self {
        match &error {
            DiskError::Io(cause) if cause.kind() == io::ErrorKind::NotFound => Self::Missing,
            DiskError::Io(cause) if cause.kind() == io::ErrorKind::UnexpectedEof => Self::Damaged,
            _ if is_damage(&error) => Self::Damaged,
            _ => Self::Unreadable,
        }
    }
}

pub trait File: Send + Sync {
    fn read(&self, offset: u64, length: usize, cache: Cache) -> Io<'_, Bytes>;
    fn write(&self, offset: u64, parts: Vec<Bytes>, cache: Cache) -> Io<'_, ()>;
    /// Syncs these bytes, and need not sync others.
    fn write_durably(&self, offset: u64, bytes: Bytes) -> Io<'_, ()>;
    fn sync(&self) -> Io<'_, ()>;
}

struct Partition<S> {
    storage: S,
    name: String,
}

pub fn partition(storage: impl Storage, name: impl Into<String>) -> Box<dyn Disk> {
    Box::new(Partition { storage, name: name.into() })
}

impl<S: Storage> Disk for Partition<S> {
    fn open<'a>(&'a self, name: &'a [u8]) -> Io<'a, (Arc<dyn File>, u64)> {
        Box::pin(async move {
            let (blob, length) =
                read_again_on_failure(|| self.storage.open(&self.name, name)).await?;
            Ok((Arc::new(blob) as Arc<dyn File>, length))
        })
    }

    fn remove<'a>(&'a self, name: &'a [u8]) -> Io<'a, ()> {
        remove(&self.storage, &self.name, Some(name)).boxed()
    }

    fn names(&self) -> Io<'_, Vec<Vec<u8>>> {
        names(&self.storage, &self.name).boxed()
    }
}

impl<B: Blob> File for B {
    fn read(&self, offset: u64, length: usize, cache: Cache) -> Io<'_, Bytes> {
        let options = match cache {
            Cache::Keep => ReadOptions::default(),
            Cache::Bypass => ReadOptions::DONT_CACHE,
        };
        Box::pin(async move {
            let read = read_again_on_failure(|| self.read_at(offset, length, options)).await?;
            Ok(read.coalesce().freeze().into())
        })
    }

    fn write(&self, offset: u64, parts: Vec<Bytes>, cache: Cache) -> Io<'_, ()> {
        let options = match cache {
            Cache::Keep => WriteOptions::default(),
            Cache::Bypass => WriteOptions::DONT_CACHE,
        };
        let parts: Vec<IoBuf> = parts.into_iter().map(IoBuf::from).collect();
        self.write_at(offset, parts, options).boxed()
    }

    fn write_durably(&self, offset: u64, bytes: Bytes) -> Io<'_, ()> {
        self.write_at(offset, bytes, WriteOptions::SYNC).boxed()
    }

    fn sync(&self) -> Io<'_, ()> {
        Blob::sync(self).boxed()
    }
}

/// A read that fails says nothing about the bytes, and often succeeds the next time.
pub async fn read_again_on_failure<T, Read: Future<Output = Result<T, DiskError>>>(
    read: impl Fn() -> Read,
) -> Result<T, DiskError> {
    for _ in 1..DISK_READ_ATTEMPTS {
        match read().await {
            Err(DiskError::ReadFailed | DiskError::Io(_)) => {}
            outcome => return outcome,
        }
    }
    read().await
}

/// Whether opening a file failed because the runtime's own header in it is damaged or unreadable.
pub fn is_bad_header(error: &DiskError) -> bool {
    matches!(
        error,
        DiskError::BlobCorrupt(..)
            | DiskError::BlobLayoutMismatch { .. }
            | DiskError::BlobVersionMismatch { .. }
            | DiskError::ReadFailed
    )
}

/// Whether the disk answered, but with bytes that cannot be what was written.
pub fn is_damage(error: &DiskError) -> bool {
    matches!(
        error,
        DiskError::PartitionCorrupt(_)
            | DiskError::BlobInsufficientLength
            | DiskError::BlobCorrupt(..)
            | DiskError::BlobLayoutMismatch { .. }
            | DiskError::BlobVersionMismatch { .. }
            | DiskError::InvalidChecksum
            | DiskError::OffsetOverflow
    )
}

/// Never returns, so that nothing relies on what could not be done.
pub async fn stop<T>(host: &Host, attempt: &str, error: impl Display) -> T {
    host.fail(format_args!("could not {attempt}: {error}. Is the disk full or failing?"));
    std::future::pending().await
}

/// The files in a partition, which need not exist, in order.
pub async fn names(storage: &impl Storage, partition: &str) -> Result<Vec<Vec<u8>>, DiskError> {
    let mut names = match storage.scan(partition).await {
        Err(DiskError::PartitionMissing(_)) => Vec::new(),
        scanned => scanned?,
    };
    names.sort();
    Ok(names)
}

/// Durably removes a file, or a whole partition, if it exists.
pub async fn remove(
    storage: &impl Storage,
    partition: &str,
    name: Option<&[u8]>,
) -> Result<(), DiskError> {
    match storage.remove(partition, name).await {
        Err(DiskError::PartitionMissing(_)) => Ok(()),
        // The runtime says this whenever it cannot unlink a file, whatever the reason.
        Err(DiskError::BlobMissing(_, file)) => {
            if names(storage, partition).await?.iter().any(|found| Some(&found[..]) == name) {
                return Err(
                    io::Error::other(format!("{partition}/{file} cannot be deleted")).into()
                );
            }
            Ok(())
        }
        removed => removed,
    }
}

/// The start of a file that the node can do without. It is empty if the file is missing, or has a
/// bad header or sector. The file stays until the caller has something to put in its place.
pub async fn read_small(disk: &dyn Disk, name: &[u8], limit: usize) -> Result<Bytes, DiskError> {
    if !disk.has(name).await? {
        return Ok(Bytes::new());
    }
    match disk.open(name).await {
        Ok((file, length)) => match file.read(0, limit.min(length as usize), Cache::Keep).await {
            Err(DiskError::ReadFailed | DiskError::Io(_)) => Ok(Bytes::new()),
            read => read,
        },
        Err(error) if is_bad_header(&error) => Ok(Bytes::new()),
        Err(error) => Err(error),
    }
}

#[cfg(test)]
mod tests {
    use std::ops::RangeInclusive;

    use commonware_runtime::{BlobVersion, Runner, deterministic};

    use super::*;

    /// Fails to unlink as the real runtime does: by saying that the file is missing.
    struct Undeletable(deterministic::Context);

    impl Storage for Undeletable {
        type Blob = <deterministic::Context as Storage>::Blob;

        async fn open_versioned(
            &self,
            partition: &str,
            name: &[u8],
            versions: RangeInclusive<BlobVersion>,
        ) -> Result<(Self::Blob, u64, BlobVersion), DiskError> {
            self.0.open_versioned(partition, name, versions).await
        }

        async fn remove(&self, partition: &str, _: Option<&[u8]>) -> Result<(), DiskError> {
            Err(DiskError::BlobMissing(partition.into(), String::new()))
        }

        async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, DiskError> {
            self.0.scan(partition).await
        }
    }

    /// Its files open, and every read of them fails.
    struct BadSectors(Box<dyn Disk>);

    struct BadFile;

    impl Disk for BadSectors {
        fn open<'a>(&'a self, _: &'a [u8]) -> Io<'a, (Arc<dyn File>, u64)> {
            Box::pin(async { Ok((Arc::new(BadFile) as Arc<dyn File>, 100)) })
        }

        fn remove<'a>(&'a self, name: &'a [u8]) -> Io<'a, ()> {
            self.0.remove(name)
        }

        fn names(&self) -> Io<'_, Vec<Vec<u8>>> {
            self.0.names()
        }
    }

    impl File for BadFile {
        fn read(&self, _: u64, _: usize, _: Cache) -> Io<'_, Bytes> {
            Box::pin(async { Err(io::Error::from(rustix::io::Errno::IO).into()) })
        }

        fn write(&self, _: u64, _: Vec<Bytes>, _: Cache) -> Io<'_, ()> {
            unreachable!()
        }

        fn write_durably(&self, _: u64, _: Bytes) -> Io<'_, ()> {
            unreachable!()
        }

        fn sync(&self) -> Io<'_, ()> {
            unreachable!()
        }
    }

    #[test]
    fn a_small_file_on_a_bad_sector_is_done_without() {
        deterministic::Runner::default().start(|context| async {
            let disk = partition(context, "folder");
            disk.open(b"small").await.unwrap();
            let disk = BadSectors(disk);
            assert!(read_small(&disk, b"small", 100).await.unwrap().is_empty());
            assert!(disk.has(b"small").await.unwrap(), "it may be readable later");
        });
    }

    #[test]
    fn a_file_that_is_still_there_was_not_removed() {
        deterministic::Runner::default().start(|context| async {
            let disk = partition(Undeletable(context), "folder");
            disk.open(b"there").await.unwrap();
            assert!(disk.remove(b"there").await.is_err());
            assert!(disk.remove(b"absent").await.is_ok());
        });
    }
}
