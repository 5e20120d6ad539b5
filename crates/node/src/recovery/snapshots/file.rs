//! Snapshots on disk, a file each: the chunks, then a manifest, then the manifest's hash and length.
//!
//! The manifest is written once the chunks are durable, so a file that has one is complete.

use std::{ops::Range, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use commonware_runtime::{Blob, ReadOptions, Storage, WriteOptions};
use futures::{FutureExt, future::BoxFuture};
use tollway_protocol::{Finality, Hash, Height, decode, encode};

use crate::{
    limits,
    recovery::disk::{self, DiskError},
};

const PARTITION: &str = "snapshots";
const FOOTER_BYTES: u64 = 40;

type Io<'a, T> = BoxFuture<'a, Result<T, DiskError>>;

/// The snapshots' partition, with the runtime's type erased.
pub trait Shelf: Send + Sync {
    fn heights(&self) -> Io<'_, Vec<Height>>;
    fn open_file(&self, height: Height) -> Io<'_, (Arc<dyn File>, u64)>;
    fn remove_file(&self, height: Height) -> Io<'_, ()>;
}

pub trait File: Send + Sync {
    fn read(&self, range: Range<u64>) -> Io<'_, Bytes>;
    /// Durable on return.
    fn write(&self, offset: u64, bytes: Bytes) -> Io<'_, ()>;
}

impl<S: Storage> Shelf for S {
    fn heights(&self) -> Io<'_, Vec<Height>> {
        Box::pin(async {
            let names = disk::names(self, PARTITION).await?.into_iter();
            let numbers = names.filter_map(|name| name.try_into().ok().map(u64::from_be_bytes));
            Ok(numbers.map(Height).collect())
        })
    }

    fn open_file(&self, height: Height) -> Io<'_, (Arc<dyn File>, u64)> {
        Box::pin(async move {
            let (blob, length) = self.open(PARTITION, &height.0.to_be_bytes()).await?;
            Ok((Arc::new(blob) as Arc<dyn File>, length))
        })
    }

    fn remove_file(&self, height: Height) -> Io<'_, ()> {
        Box::pin(async move { disk::remove(self, PARTITION, Some(&height.0.to_be_bytes())).await })
    }
}

impl<B: Blob> File for B {
    fn read(&self, range: Range<u64>) -> Io<'_, Bytes> {
        Box::pin(async move {
            let length = (range.end - range.start) as usize;
            let buffers = self.read_at(range.start, length, ReadOptions::default()).await?;
            Ok(buffers.coalesce().freeze().into())
        })
    }

    fn write(&self, offset: u64, bytes: Bytes) -> Io<'_, ()> {
        self.write_at(offset, bytes, WriteOptions::SYNC).boxed()
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Manifest {
    finality: Finality,
    /// Where each chunk ends.
    ends: Vec<u64>,
}

/// A complete file. Its chunks are not checked until someone restores them.
pub struct Snapshot {
    file: Arc<dyn File>,
    manifest: Manifest,
}

impl Snapshot {
    /// `None` if the file was never finished, or its manifest is damaged.
    pub async fn open(shelf: &dyn Shelf, height: Height) -> Result<Option<Self>, DiskError> {
        let (file, length) = shelf.open_file(height).await?;
        let Some(footer_start) = length.checked_sub(FOOTER_BYTES) else { return Ok(None) };
        let footer = file.read(footer_start..length).await?;
        let (hash, manifest_bytes): (Hash, u64) = decode(&footer).expect("any 40 bytes decode");
        if manifest_bytes > footer_start.min(limits::MESSAGE_BYTES_MAX as u64) {
            return Ok(None);
        }
        let bytes = file.read(footer_start - manifest_bytes..footer_start).await?;
        let manifest = (Hash::of(&[&bytes]) == hash).then(|| decode(&bytes).ok()).flatten();
        let snapshot = manifest.map(|manifest| Self { file, manifest });
        Ok(snapshot.filter(|snapshot| snapshot.height() == height))
    }

    pub fn finality(&self) -> &Finality {
        &self.manifest.finality
    }

    /// The height of the state, which is k below that of the block that carries it.
    pub fn height(&self) -> Height {
        self.finality().header.carried.height
    }

    pub async fn chunk(&self, number: u32) -> Option<Bytes> {
        let (ends, number) = (&self.manifest.ends, number as usize);
        let end = *ends.get(number)?;
        let start = number.checked_sub(1).map_or(0, |before| ends[before]);
        self.file.read(start..end).await.ok()
    }
}

/// A snapshot being written.
pub struct Draft {
    file: Arc<dyn File>,
    ends: Vec<u64>,
}

impl Draft {
    pub async fn begin(shelf: &dyn Shelf, height: Height) -> Result<Self, DiskError> {
        shelf.remove_file(height).await?;
        Ok(Self { file: shelf.open_file(height).await?.0, ends: Vec::new() })
    }

    pub async fn append(&mut self, chunk: Bytes) -> Result<(), DiskError> {
        let start = self.length();
        self.ends.push(start + chunk.len() as u64);
        self.file.write(start, chunk).await
    }

    pub async fn finish(self, finality: Finality) -> Result<Snapshot, DiskError> {
        let start = self.length();
        let manifest = Manifest { finality, ends: self.ends };
        let mut bytes = encode(&manifest);
        bytes.extend(encode(&(Hash::of(&[&bytes]), bytes.len() as u64)));
        self.file.write(start, bytes.into()).await?;
        Ok(Snapshot { file: self.file, manifest })
    }

    fn length(&self) -> u64 {
        self.ends.last().copied().unwrap_or(0)
    }
}
