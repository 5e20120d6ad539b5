//! Checks the label that gives the log's format and network, and rebuilds the index from the segments.

use borsh::{BorshDeserialize, BorshSerialize};
use futures::{StreamExt, stream};
use tollway_protocol::{Hash, decode, encode};
use tracing::warn;

use super::{
    Log,
    record::Edit,
    segment::{self, Segment, SegmentName},
};
use crate::{
    Priority,
    disk::{self, Cache, Disk, DiskError},
    limits::STORE_READS_MAX,
};

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("it is in data format {0}, and this program reads only format {FORMAT_VERSION}")]
    Version(u16),
    #[error("it belongs to another network, {0}")]
    Network(Hash),
    #[error(transparent)]
    Disk(#[from] DiskError),
}

/// Raised with every change to what the store writes. The label itself never changes shape.
pub const FORMAT_VERSION: u16 = 3;

pub const LABEL_NAME: &[u8] = b"label";

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Label {
    pub version: u16,
    pub network: Hash,
}

impl Label {
    /// With a checksum, so that a flipped bit is not taken for another version.
    pub fn to_bytes(&self) -> Vec<u8> {
        encode(&(self, self.checksum()))
    }

    fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (label, checksum): (Self, Hash) = decode(bytes).ok()?;
        (checksum == label.checksum()).then_some(label)
    }

    fn checksum(&self) -> Hash {
        Hash::tagged("tollway/store", self)
    }
}

/// Refuses a log of another version or network. A missing or damaged label is written anew.
async fn check_label(disk: &dyn Disk, network: Hash) -> Result<(), OpenError> {
    let ours = Label { version: FORMAT_VERSION, network }.to_bytes();
    let found = match disk.open(LABEL_NAME).await {
        Ok((file, _)) => file.read(0, ours.len(), Cache::Keep).await.ok(),
        Err(error) if disk::is_bad_header(&error) => None,
        Err(error) => return Err(error.into()),
    };
    match found.and_then(|bytes| Label::from_bytes(&bytes)) {
        Some(label) if label.version != FORMAT_VERSION => Err(OpenError::Version(label.version)),
        Some(label) if label.network != network => Err(OpenError::Network(label.network)),
        Some(_) => Ok(()),
        None => {
            disk.remove(LABEL_NAME).await?;
            let (file, _) = disk.open(LABEL_NAME).await?;
            file.write(0, vec![ours.into()], Cache::Keep).await?;
            Ok(file.sync().await?)
        }
    }
}

/// The segments on a disk that is fit for this program and network, oldest first.
pub async fn list(disk: &dyn Disk, network: Hash) -> Result<Vec<SegmentName>, OpenError> {
    check_label(disk, network).await?;
    let names = disk.names().await?;
    let mut names: Vec<_> = names.iter().filter_map(|name| SegmentName::from_bytes(name)).collect();
    names.sort();
    // Only files from two copies of the log share a number, and an address must name one file.
    names.dedup_by_key(|name| name.number);
    Ok(names)
}

impl Log {
    /// Indexes the segments and leaves them all sealed, so nothing is ever appended to a torn one.
    pub(super) async fn load(&self, names: Vec<SegmentName>) -> Result<(), DiskError> {
        let load = |name| async move { (name, self.load_segment(name).await) };
        let mut loaded = stream::iter(names).map(load).buffered(STORE_READS_MAX);
        while let Some((name, outcome)) = loaded.next().await {
            let (length, edits) = match outcome {
                Ok(Some(loaded)) => loaded,
                Ok(None) => continue,
                Err(error) if disk::is_bad_header(&error) => {
                    warn!(segment = name.number, %error, "a file of the block log is unreadable");
                    // Indexed as empty, so that pruning removes it.
                    (0, Vec::new())
                }
                Err(error) => return Err(error),
            };
            let mut state = self.state.lock();
            state.index.set_segment(name, length, true);
            edits.iter().for_each(|edit| state.index.apply(edit));
        }
        Ok(())
    }

    /// The segment's length and edits, or `None` if it was empty and is now removed.
    async fn load_segment(&self, name: SegmentName) -> Result<Option<(u32, Vec<Edit>)>, DiskError> {
        let (file, length) = self.files.open(name).await?;
        if length == 0 {
            return self.files.remove(name).await.map(|()| None);
        }
        // No segment comes near this length, and the room above it is for the seal.
        let length = i32::try_from(length).map_err(|_| DiskError::ReadFailed)?.cast_unsigned();
        let mut segment = Segment { name, file, length, edits: Vec::new() };
        if let Some(edits) = segment.catalogue().await {
            return Ok(Some((length, edits)));
        }
        let bytes = segment.file.read(0, length as usize, Cache::Bypass).await;
        let bytes = bytes.map_err(|_| DiskError::ReadFailed)?;
        let salvage = move || segment::salvage(name, &bytes);
        segment.edits = self.host.compute(Priority::Background, salvage).await;
        segment.seal().await?;
        Ok(Some((segment.length, segment.edits)))
    }
}
