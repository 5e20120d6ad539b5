//! The runtime's storage with its types erased, so that the store needs no type parameter.

use std::sync::Arc;

use bytes::Bytes;
use commonware_runtime::{Blob, Error, IoBuf, ReadOptions, Storage, WriteOptions};
use futures::{FutureExt, future::BoxFuture};

type Outcome<'a, T> = BoxFuture<'a, Result<T, Error>>;

/// Whether bytes are worth a place in the operating system's page cache.
#[derive(Clone, Copy)]
pub enum Cache {
    Keep,
    Bypass,
}

/// One folder of files.
pub trait Disk: Send + Sync {
    /// The file and its length. It is created if it is not there.
    fn open<'a>(&'a self, name: &'a [u8]) -> Outcome<'a, (Arc<dyn File>, u64)>;
    fn remove<'a>(&'a self, name: &'a [u8]) -> Outcome<'a, ()>;
    fn names(&self) -> Outcome<'_, Vec<Vec<u8>>>;
}

pub trait File: Send + Sync {
    fn read(&self, offset: u64, length: usize, cache: Cache) -> Outcome<'_, Bytes>;
    fn write(&self, offset: u64, parts: Vec<Bytes>, cache: Cache) -> Outcome<'_, ()>;
    fn sync(&self) -> Outcome<'_, ()>;
}

pub const PARTITION: &str = "blocks";

impl<S: Storage> Disk for S {
    fn open<'a>(&'a self, name: &'a [u8]) -> Outcome<'a, (Arc<dyn File>, u64)> {
        Box::pin(async move {
            let (blob, length) = Storage::open(self, PARTITION, name).await?;
            Ok((Arc::new(blob) as Arc<dyn File>, length))
        })
    }

    fn remove<'a>(&'a self, name: &'a [u8]) -> Outcome<'a, ()> {
        Box::pin(async move {
            match Storage::remove(self, PARTITION, Some(name)).await {
                Err(Error::BlobMissing(..) | Error::PartitionMissing(_)) => Ok(()),
                outcome => outcome,
            }
        })
    }

    fn names(&self) -> Outcome<'_, Vec<Vec<u8>>> {
        Box::pin(async move {
            match self.scan(PARTITION).await {
                Err(Error::PartitionMissing(_)) => Ok(Vec::new()),
                outcome => outcome,
            }
        })
    }
}

impl<B: Blob> File for B {
    fn read(&self, offset: u64, length: usize, cache: Cache) -> Outcome<'_, Bytes> {
        let options = match cache {
            Cache::Keep => ReadOptions::default(),
            Cache::Bypass => ReadOptions::DONT_CACHE,
        };
        Box::pin(async move {
            Ok(self.read_at(offset, length, options).await?.coalesce().freeze().into())
        })
    }

    fn write(&self, offset: u64, parts: Vec<Bytes>, cache: Cache) -> Outcome<'_, ()> {
        let options = match cache {
            Cache::Keep => WriteOptions::default(),
            Cache::Bypass => WriteOptions::DONT_CACHE,
        };
        let parts: Vec<IoBuf> = parts.into_iter().map(IoBuf::from).collect();
        self.write_at(offset, parts, options).boxed()
    }

    fn sync(&self) -> Outcome<'_, ()> {
        Blob::sync(self).boxed()
    }
}

/// Whether opening failed because the runtime's own header in the file is spoiled.
pub fn is_damage(error: &Error) -> bool {
    matches!(
        error,
        Error::BlobCorrupt(..)
            | Error::BlobLayoutMismatch { .. }
            | Error::BlobVersionMismatch { .. }
            | Error::ReadFailed
    )
}
