//! Snapshots on disk, a file each: the chunks, then a manifest, then the manifest's hash and length.
//!
//! The manifest is written once the chunks are durable, so a file that has one is complete.

use std::{ops::Range, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tollway_host::disk::{Cache, Disk, DiskError, File};
use tollway_protocol::{Finality, Hash, Height, decode, encode};

use crate::limits;

pub const PARTITION: &str = "snapshots";
const FOOTER_BYTES: u64 = 40;

/// The heights that have a file, complete or not.
pub async fn heights(disk: &dyn Disk) -> Result<Vec<Height>, DiskError> {
    let names = disk.names().await?.into_iter();
    Ok(names.filter_map(|name| name.try_into().ok()).map(u64::from_be_bytes).map(Height).collect())
}

pub async fn remove(disk: &dyn Disk, height: Height) -> Result<(), DiskError> {
    disk.remove(&name(height)).await
}

fn name(height: Height) -> [u8; 8] {
    height.0.to_be_bytes()
}

async fn read(file: &dyn File, range: Range<u64>) -> Result<Bytes, DiskError> {
    file.read(range.start, (range.end - range.start) as usize, Cache::Keep).await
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
    pub async fn open(disk: &dyn Disk, height: Height) -> Result<Option<Self>, DiskError> {
        let (file, length) = disk.open(&name(height)).await?;
        let Some(footer_start) = length.checked_sub(FOOTER_BYTES) else { return Ok(None) };
        let footer = read(&*file, footer_start..length).await?;
        let (hash, manifest_bytes): (Hash, u64) = decode(&footer).expect("any 40 bytes decode");
        if manifest_bytes > footer_start.min(limits::MESSAGE_BYTES_MAX as u64) {
            return Ok(None);
        }
        let bytes = read(&*file, footer_start - manifest_bytes..footer_start).await?;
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
        read(&*self.file, start..end).await.ok()
    }
}

/// A snapshot being written.
pub struct Writer {
    file: Arc<dyn File>,
    ends: Vec<u64>,
}

impl Writer {
    pub async fn begin(disk: &dyn Disk, height: Height) -> Result<Self, DiskError> {
        remove(disk, height).await?;
        Ok(Self { file: disk.open(&name(height)).await?.0, ends: Vec::new() })
    }

    pub async fn append(&mut self, chunk: Bytes) -> Result<(), DiskError> {
        let start = self.length();
        self.ends.push(start + chunk.len() as u64);
        self.file.write_durably(start, chunk).await
    }

    pub async fn finish(self, finality: Finality) -> Result<Snapshot, DiskError> {
        let start = self.length();
        let manifest = Manifest { finality, ends: self.ends };
        let mut bytes = encode(&manifest);
        bytes.extend(encode(&(Hash::of(&[&bytes]), bytes.len() as u64)));
        self.file.write_durably(start, bytes.into()).await?;
        Ok(Snapshot { file: self.file, manifest })
    }

    fn length(&self) -> u64 {
        self.ends.last().copied().unwrap_or(0)
    }
}
