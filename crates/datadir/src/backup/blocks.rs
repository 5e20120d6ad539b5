//! A file of the block log, as the sound records in it. A torn end is normal, and loses nothing.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use borsh::BorshDeserialize;
use bytes::Bytes;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use tollway_host::data_files::{self, HEADER_BYTES, body_of};
use tollway_protocol::{EpochMark, Finality, Hash, Header, Height, Timestamp, decode};
use tollway_store::{
    edit::{Change, Edit},
    name::SegmentName,
    record::{self, Address, Commit, Contents, Found, Kind},
    segment::Scan,
};

use super::{BlockId, contents::Heights};
use crate::reach::Point;

/// A node pads a write with fewer zeros than this.
const PADDING_BYTES: usize = 4096;

/// A block and the record of its commit may be in different files.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blocks {
    pub(super) committed: Heights,
    pub(super) stored: Heights,
    /// The highest commit, and its time.
    pub(super) last: Option<BlockId>,
    pub(super) time: Timestamp,
    /// The numbers of the other files that have batches of these blocks.
    pub(super) needs: BTreeSet<u32>,
    /// `None` in an index that was written without it.
    pub(super) layout: Option<Layout>,
    /// The last change that its committed blocks have recorded.
    pub(super) mark: Option<EpochMark>,
    /// `None` in an index that was written without them.
    pub(super) slices: Option<Slices>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Slices {
    /// The latest of which the file has a proof.
    pub proved: Option<Point>,
    /// Those of blocks that the file does not commit.
    pub stored: Vec<StoredSlice>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct StoredSlice {
    pub point: Point,
    pub borrowed: Vec<Borrowed>,
}

/// What shows whether a block is whole that has batches in an earlier file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Layout {
    /// It tells this file from another log's of the same number.
    pub salt: u64,
    /// The bytes that are neither a sound record nor padding.
    pub holes: Vec<Range<usize>>,
    pub borrowed: Vec<Borrowed>,
    /// Of the file's body. `None` in an index that was written without it.
    pub length: Option<usize>,
}

impl Layout {
    /// Whether the file has these bytes, and they are sound.
    pub fn has(&self, bytes: &Range<usize>) -> bool {
        let overlaps = |hole: &Range<usize>| hole.start < bytes.end && bytes.start < hole.end;
        self.length.is_none_or(|length| bytes.end <= length) && !self.holes.iter().any(overlaps)
    }
}

/// Where the file with this salt has batches of the block at this height.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Borrowed {
    pub height: Height,
    pub salt: u64,
    pub bytes: Range<usize>,
}

impl Blocks {
    /// What a node would find in the file. `None` if that has bytes, and no record of this network.
    pub(super) fn of(segment: SegmentName, body: &[u8]) -> Option<Self> {
        let scan = Scan::of(segment, body);
        if scan.records.is_empty() && !body.is_empty() {
            return None;
        }
        let (mut blocks, mut hashes) = (Self::default(), BTreeMap::new());
        let commits = scan.records.values().filter(|found| found.kind == Kind::Commit as u8);
        for Commit { header, .. } in commits.filter_map(|found| decode(found.body).ok()) {
            let id = BlockId::of(&header);
            hashes.insert(id.height, id.hash);
            (blocks.last, blocks.time) = (blocks.last.max(Some(id)), blocks.time.max(header.time));
        }
        let (mut committed, mut stored, mut borrowed) = (Vec::new(), Vec::new(), Vec::new());
        let (mut highest, mut slices) = (None, Slices::default());
        for Edit { height, block, change } in scan.usable_edits() {
            let (contents, segments) = match change {
                Change::Stored { contents, segments } => (contents, segments),
                Change::Committed { .. } => {
                    committed.push(height);
                    continue;
                }
                Change::SliceProved { proof } => {
                    let proof = scan.records.get(&proof).map(|it| decode::<Finality>(it.body));
                    let slice = proof.and_then(Result::ok).map(|it| Point::of(&it.header));
                    slices.proved = slices.proved.max(slice);
                    continue;
                }
                Change::Fingerprinted(_) => continue,
            };
            let others = segments.iter().filter(|&&other| other != segment);
            blocks.needs.extend(others.clone().map(|other| other.number));
            let is_abandoned = hashes.get(&height).is_some_and(|hash| *hash != block);
            let header = Header::deserialize(&mut { scan.records.get(&contents)?.body }).ok()?;
            if is_abandoned {
                continue;
            }
            let mut elsewhere = Vec::new();
            for &SegmentName { number, salt } in others {
                let Contents { batches, .. } = decode(scan.records.get(&contents)?.body).ok()?;
                let there = batches.into_iter().filter(|batch| batch.segment == number);
                let runs = RangeSet::from_iter(there.map(Address::range));
                elsewhere.extend(runs.into_iter().map(|bytes| Borrowed { height, salt, bytes }));
            }
            // A slice must not pass for its block, which a later file may have lost.
            if header.is_slice() {
                slices.stored.push(StoredSlice { point: Point::of(&header), borrowed: elsewhere });
                continue;
            }
            stored.push(height);
            borrowed.append(&mut elsewhere);
            if hashes.contains_key(&height) {
                highest = highest.max(Some((height, contents)));
            }
        }
        if let Some((_, contents)) = highest {
            blocks.mark =
                decode::<Contents>(scan.records.get(&contents)?.body).ok()?.compact.mark();
        }
        let (holes, length) = (holes(&scan, body), Some(body.len()));
        let layout = Some(Layout { salt: segment.salt, holes, borrowed, length });
        Some(Self {
            committed: runs(committed),
            stored: runs(stored),
            layout,
            slices: Some(slices),
            ..blocks
        })
    }

    pub(super) fn open_slices(&self) -> impl Iterator<Item = &StoredSlice> {
        self.slices.iter().flat_map(|slices| &slices.stored)
    }

    /// The heights of the slices that it has, or has a proof of.
    pub(super) fn sliced_heights(&self) -> Heights {
        let proved = self.slices.as_ref().and_then(|slices| slices.proved);
        runs(self.open_slices().map(|slice| slice.point).chain(proved).map(|it| it.height))
    }

    pub(super) fn heights(&self) -> Heights {
        [&self.committed[..], &self.stored].concat()
    }
}

fn holes(scan: &Scan, body: &[u8]) -> Vec<Range<usize>> {
    let sound = RangeSet::from_iter(scan.records.keys().map(|address| address.range()));
    let is_hole = |gap: &Range<usize>| {
        gap.len() >= PADDING_BYTES || body[gap.clone()].iter().any(|&byte| byte != 0)
    };
    sound.gaps(&(0..body.len())).filter(is_hole).collect()
}

/// A damaged file, made such that a node can open it and knows what it lacks. A node believes a
/// catalogue, and so would fetch none of the blocks that this wrongly lists. `None` if it needs no change.
pub(super) fn correct(segment: SegmentName, file: &[u8]) -> Option<Bytes> {
    let (header, body) = (data_files::header(), body_of(file));
    let scan = Scan::of(segment, body);
    let seal = scan.corrected_seal().map(|seal| seal.into_parts().concat());
    if scan.records.is_empty() || (seal.is_none() && file.starts_with(&header)) {
        return None;
    }
    Some([&header[..], body, &seal.unwrap_or_default()].concat().into())
}

/// The first record's frame begins with the file's salt, and each edit has its number.
pub(super) fn name_in(body: &[u8]) -> Option<SegmentName> {
    let salt = u64::from_le_bytes(*body.first_chunk()?);
    let records = record::scan(SegmentName { number: 0, salt }, body);
    let edits = records.filter(|found| found.kind == Kind::Edit as u8);
    edits.filter_map(|found| decode::<Edit>(found.body).ok()).find_map(|edit| match edit.change {
        Change::Stored { contents: own, .. }
        | Change::Committed { commit: own, .. }
        | Change::SliceProved { proof: own } => Some(SegmentName { number: own.segment, salt }),
        Change::Fingerprinted(_) => None,
    })
}

/// The number of the file with this name. `None` for the label.
pub(super) fn number_of(name: &str) -> Option<u32> {
    Some(SegmentName::from_bytes(&hex::decode(name).ok()?, Hash::ZERO)?.number)
}

/// A file in which a node finds all that it would in either. `None` if that is `kept`.
pub(super) fn unite(segment: SegmentName, kept: &[u8], offered: &Bytes) -> Option<Bytes> {
    let united = unite_records(segment, kept, offered);
    let file = united.as_deref().unwrap_or(kept);
    let copies = [kept, offered].map(|copy| Scan::of(segment, body_of(copy)));
    match Scan::of(segment, body_of(file)).completed_seal(&copies) {
        Some(seal) => Some([file, &seal.into_parts().concat()].concat().into()),
        None => united,
    }
}

/// A record never moves, so two copies of a file can differ only in which ones they have.
fn unite_records(segment: SegmentName, kept: &[u8], offered: &Bytes) -> Option<Bytes> {
    let mut all = records(segment, body_of(kept));
    let offers = records(segment, body_of(offered));
    let (kept_count, offered_count) = (all.len(), offers.len());
    all.extend(offers);
    if all.len() == kept_count {
        return None;
    }
    if all.len() == offered_count {
        return Some(offered.clone());
    }
    // Neither catalogue lists all of these. A node scans a file that has none.
    let mut united = data_files::header();
    united.resize(united.len() + all.keys().map(|address| address.range().end).max()?, 0);
    for body in [body_of(kept), body_of(offered)] {
        for range in records(segment, body).into_keys().map(Address::range) {
            united[HEADER_BYTES as usize..][range.clone()].copy_from_slice(&body[range]);
        }
    }
    Some(united.into())
}

/// Without the catalogue and the seal, which a node writes wherever it finds the file's end.
fn records(segment: SegmentName, body: &[u8]) -> BTreeMap<Address, Found<'_>> {
    let is_derived = |kind| kind == Kind::Catalogue as u8 || kind == Kind::Seal as u8;
    let found = record::scan(segment, body).filter(|found| !is_derived(found.kind));
    found.map(|found| (found.address, found)).collect()
}

fn runs(heights: impl IntoIterator<Item = Height>) -> Heights {
    RangeSet::from_iter(heights.into_iter().map(|it| it.0..it.next().0)).into_iter().collect()
}
