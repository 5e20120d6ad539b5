//! A file of the block log, as the sound records in it. A torn end is normal, and loses nothing.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use tollway_protocol::{Hash, Height, Timestamp, decode};

use super::{
    BlockId, HEADER_BYTES,
    contents::{Heights, body_of, runtime_header},
};
use crate::store::{
    name::SegmentName,
    record::{self, Address, Commit, Contents, Found, Kind},
};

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
}

impl Blocks {
    /// `None` if the file has bytes, and no record of this network.
    pub(super) fn of(segment: SegmentName, body: &[u8]) -> Option<Self> {
        let records = records(segment, body);
        if records.is_empty() && !body.is_empty() {
            return None;
        }
        let bodies = |kind: Kind| {
            records.values().filter(move |found| found.kind == kind as u8).map(|found| found.body)
        };
        let (mut blocks, mut hashes, mut stored) = (Self::default(), BTreeMap::new(), Vec::new());
        for Commit { header, .. } in bodies(Kind::Commit).filter_map(|body| decode(body).ok()) {
            let id = BlockId::of(&header);
            hashes.insert(id.height, id.hash);
            (blocks.last, blocks.time) = (blocks.last.max(Some(id)), blocks.time.max(header.time));
        }
        for Contents { compact, batches } in bodies(Kind::Contents).filter_map(|it| decode(it).ok())
        {
            let id = BlockId::of(&compact.header);
            let (here, elsewhere): (Vec<Address>, _) =
                batches.into_iter().partition(|batch| batch.segment == segment.number);
            blocks.needs.extend(elsewhere.iter().map(|batch| batch.segment));
            let is_abandoned = hashes.get(&id.height).is_some_and(|hash| *hash != id.hash);
            if !is_abandoned && here.iter().all(|batch| records.contains_key(batch)) {
                stored.push(id.height);
            }
        }
        Some(Self { committed: runs(hashes.into_keys()), stored: runs(stored), ..blocks })
    }

    pub(super) fn heights(&self) -> Heights {
        [&self.committed[..], &self.stored].concat()
    }
}

/// The number of the file with this name. `None` for the label.
pub(super) fn number_of(name: &str) -> Option<u32> {
    Some(SegmentName::from_bytes(&hex::decode(name).ok()?, Hash::ZERO)?.number)
}

/// A record never moves, so two copies of a file can differ only in which ones they have.
pub(super) fn unite(segment: SegmentName, kept: &[u8], offered: &Bytes) -> Option<Bytes> {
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
    let mut united = runtime_header();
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
