//! The records in a segment, and their frame.
//!
//! | Bytes | Field |
//! |---|---|
//! | 8 | The mark: the segment's salt xor the record's offset |
//! | 1 | The kind |
//! | 4 | The body's length |
//! | 4 | CRC-32C of the three fields above and the body |
//!
//! The mark lets a scan find the next record after damage. Clients choose some of the bytes in a
//! body, but they do not know the salt, so they cannot plant a record there for a scan to find.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use commonware_cryptography::Crc32;
use tollway_protocol::{CompactBlock, Finalization, Header};

use super::name::SegmentName;

pub const FRAME_BYTES: usize = 17;
const CHECKED_BYTES: usize = FRAME_BYTES - size_of::<u32>();

/// What a record's body is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// A batch's bytes.
    Batch = 1,
    /// A [`Contents`].
    Contents = 2,
    /// A [`Commit`].
    Commit = 3,
    /// One page of a table of fingerprints.
    Page = 4,
    /// An edit of the index.
    Edit = 5,
    /// All the edits of a sealed segment.
    Catalogue = 6,
    /// The catalogue's address. It ends a sealed segment.
    Seal = 7,
    /// The `Finality` of a slice.
    SliceProof = 8,
}

/// A compact block, and where the batch of each entry is.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Contents {
    pub compact: CompactBlock,
    pub batches: Vec<Address>,
}

/// The record that a block is committed.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Commit {
    pub header: Header,
    pub finalization: Option<Finalization>,
}

/// Where a record is, frame included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Address {
    pub segment: u32,
    pub offset: u32,
    pub length: u32,
}

impl Address {
    pub fn range(self) -> Range<usize> {
        self.offset as usize..self.offset as usize + self.length as usize
    }
}

/// Records that will be written together at the end of a segment.
pub struct Append {
    segment: SegmentName,
    start: u32,
    end: u32,
    parts: Vec<Bytes>,
}

impl Append {
    pub fn new(segment: SegmentName, start: u32) -> Self {
        Self { segment, start, end: start, parts: Vec::new() }
    }

    pub fn push(&mut self, kind: Kind, body: impl Into<Bytes>) -> Address {
        let body = body.into();
        let frame = frame(self.segment.salt, self.end, kind as u8, &body);
        let length = (FRAME_BYTES + body.len()) as u32;
        let address = Address { segment: self.segment.number, offset: self.end, length };
        self.parts.extend([Bytes::copy_from_slice(&frame), body]);
        self.end += length;
        address
    }

    /// Adds zeros up to a multiple of `alignment`.
    pub fn pad(&mut self, alignment: u32) {
        let end = self.end.next_multiple_of(alignment);
        self.parts.push(vec![0; (end - self.end) as usize].into());
        self.end = end;
    }

    pub fn range(&self) -> Range<u32> {
        self.start..self.end
    }

    pub fn into_parts(self) -> Vec<Bytes> {
        self.parts
    }
}

fn frame(salt: u64, offset: u32, kind: u8, body: &[u8]) -> [u8; FRAME_BYTES] {
    let mut frame = [0; FRAME_BYTES];
    frame[..8].copy_from_slice(&mark(salt, offset));
    frame[8] = kind;
    frame[9..CHECKED_BYTES].copy_from_slice(&(body.len() as u32).to_le_bytes());
    let checksum = Crc32::checksum(&frame[..CHECKED_BYTES]) ^ Crc32::checksum(body);
    frame[CHECKED_BYTES..].copy_from_slice(&checksum.to_le_bytes());
    frame
}

fn mark(salt: u64, offset: u32) -> [u8; 8] {
    (salt ^ u64::from(offset)).to_le_bytes()
}

/// A record as it was read, not yet checked.
pub struct Raw {
    pub salt: u64,
    pub offset: u32,
    pub bytes: Bytes,
}

impl Raw {
    /// The body, if this is exactly the record of that kind that was written here.
    pub fn body(&self, kind: Kind) -> Option<Bytes> {
        let (found, body) = self.bytes.split_first_chunk::<FRAME_BYTES>()?;
        let is_intact = *found == frame(self.salt, self.offset, kind as u8, body);
        is_intact.then(|| self.bytes.slice(FRAME_BYTES..))
    }

    pub fn decode<T: BorshDeserialize>(&self, kind: Kind) -> Option<T> {
        tollway_protocol::decode(&self.body(kind)?).ok()
    }
}

/// An intact record that a scan found.
pub struct Found<'a> {
    pub address: Address,
    pub kind: u8,
    pub body: &'a [u8],
}

/// Every intact record in `bytes`, which are a whole segment, in order.
pub fn scan(segment: SegmentName, bytes: &[u8]) -> impl Iterator<Item = Found<'_>> {
    let mut next = 0;
    std::iter::from_fn(move || {
        let found = (next..bytes.len()).find_map(|offset| record_at(segment, bytes, offset))?;
        next = found.address.range().end;
        Some(found)
    })
}

fn record_at(segment: SegmentName, bytes: &[u8], offset: usize) -> Option<Found<'_>> {
    let (found, rest) = bytes[offset..].split_first_chunk::<FRAME_BYTES>()?;
    let offset = u32::try_from(offset).ok()?;
    if found[..8] != mark(segment.salt, offset) {
        return None;
    }
    let (kind, length) = (found[8], u32::from_le_bytes(*found[9..].first_chunk()?));
    let body = rest.get(..length as usize)?;
    let length = length.checked_add(FRAME_BYTES as u32)?;
    let address = Address { segment: segment.number, offset, length };
    (*found == frame(segment.salt, offset, kind, body)).then_some(Found { address, kind, body })
}
