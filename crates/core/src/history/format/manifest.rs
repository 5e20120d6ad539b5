//! What validators compare to agree on a segment, and what readers find its parts by.

use std::ops::{Range, RangeInclusive};

use borsh::{BorshDeserialize, BorshSerialize};
use tollway_protocol::{
    ChainSpec, Hash, Header, Height, Position,
    limits::{TRANSFER_BYTES_MAX, TRANSFER_WEIGHT_MAX},
};

use super::{Head, PIECE_BYTES, VERSION, index::ENTRY_BYTES};
use crate::history::{Code, SEGMENT_HEIGHTS};

/// Ordered by their last heights.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct SegmentId {
    pub last: Height,
    pub first: Height,
    /// Of the last block, which commits to all the others.
    pub hash: Hash,
}

impl SegmentId {
    /// Of the segment with these headers, of which there is at least one.
    pub fn of(headers: &[Header]) -> Self {
        let last = &headers[headers.len() - 1];
        Self { first: headers[0].height, last: last.height, hash: last.hash() }
    }

    pub fn heights(&self) -> RangeInclusive<Height> {
        self.first..=self.last
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    pub version: u16,
    pub network: Hash,
    pub code: Code,
    pub segment: SegmentId,
    pub blocks: Vec<Extent>,
    /// For each bucket of the index, how many entries it and those before it have.
    pub bucket_ends: Vec<u32>,
    /// The Merkle root over each share's own root, which is over its pieces' hashes.
    pub root: Hash,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Extent {
    pub head_bytes: u32,
    pub batches_bytes: u32,
    pub transfers: u32,
}

/// A validator's word that it has synced its shares of a segment, and read them back.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Vouched {
    /// Of the manifest.
    pub hash: Hash,
    /// Whether it means to keep them. If not, shares of another code are replacing them.
    pub is_due: bool,
}

/// Where a block is in its segment.
pub struct Place {
    pub head: Range<usize>,
    pub batches: Range<usize>,
}

impl Manifest {
    pub fn hash(&self) -> Hash {
        Hash::tagged("tollway/manifest", self)
    }

    /// Whether it has the shape of one of this network's, in that code. The other methods rely on that.
    pub fn is_well_formed(&self, spec: &ChainSpec, code: Code) -> bool {
        let SegmentId { first, last, .. } = self.segment;
        (self.version, self.network) == (VERSION, spec.id())
            && self.code == code
            && (1..=SEGMENT_HEIGHTS as usize).contains(&self.blocks.len())
            && last.0.checked_sub(first.0) == Some(self.blocks.len() as u64 - 1)
            && !self.bucket_ends.is_empty()
            && self.bucket_ends.is_sorted()
    }

    pub fn row_bytes(&self) -> usize {
        self.code.needed() * PIECE_BYTES
    }

    pub fn rows(&self) -> usize {
        self.bucket(self.bucket_ends.len() - 1).end.div_ceil(self.row_bytes())
    }

    /// `None` also if the block is said to be longer than its header allows, so that a false manifest
    /// cannot make a reader fetch much.
    pub fn place_of(&self, header: &Header) -> Option<Place> {
        let batches_max = header.transfers as usize * TRANSFER_WEIGHT_MAX * TRANSFER_BYTES_MAX;
        self.claimed_place(header.height).filter(|Place { head, batches }| {
            (1..=Head::bytes_max(header)).contains(&head.len()) && batches.len() <= batches_max
        })
    }

    /// For a reader that has no header to compare it with.
    pub fn claimed_place(&self, height: Height) -> Option<Place> {
        let number = height.0.checked_sub(self.segment.first.0)? as usize;
        let extent = self.blocks.get(number)?;
        let (head, batches) = (extent.head_bytes as usize, extent.batches_bytes as usize);
        let middle = length_of(&self.blocks[..number]) + head;
        Some(Place { head: middle - head..middle, batches: middle..middle + batches })
    }

    /// The bytes of one bucket of the index.
    pub fn bucket(&self, number: usize) -> Range<usize> {
        let start = length_of(&self.blocks);
        let before = number.checked_sub(1).map_or(0, |earlier| self.bucket_ends[earlier]);
        let offset = |entries: u32| start + entries as usize * ENTRY_BYTES;
        offset(before)..offset(self.bucket_ends[number])
    }

    /// Where the segment's transfer with this serial number is in the ledger.
    pub fn position_of(&self, serial: u32) -> Option<Position> {
        let mut index = serial;
        for (number, extent) in (0..).zip(&self.blocks) {
            match index.checked_sub(extent.transfers) {
                Some(rest) => index = rest,
                None => return Some(Position { height: self.segment.first.plus(number), index }),
            }
        }
        None
    }
}

fn length_of(blocks: &[Extent]) -> usize {
    blocks.iter().map(|it| it.head_bytes as usize + it.batches_bytes as usize).sum()
}
