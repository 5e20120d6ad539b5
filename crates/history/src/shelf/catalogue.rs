//! What the shelf knows of its files, in memory.

use std::collections::{BTreeMap, BTreeSet};

use rangemap::RangeSet;
use tollway_core::history::{SEGMENT_HEIGHTS, format::SegmentId};
use tollway_protocol::{Hash, Height};

use super::{Name, Page, paging::Pages};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// It was found in the folder, and has not been compared with the headers.
    Unplaced,
    /// It is of this node's chain.
    Placed,
    /// And this run has read every piece.
    Checked,
    /// A read failed, or a mark says that one did. It is a gap until it reads well or is made again.
    Doubted,
    /// It is of another chain, which its operators may yet choose. So it is left alone.
    Foreign,
}

#[derive(Clone, Copy)]
pub struct Entry {
    pub generation: u32,
    pub standing: Standing,
}

impl Entry {
    pub fn is_held(&self) -> bool {
        matches!(self.standing, Standing::Placed | Standing::Checked)
    }
}

/// What a segment's files amount to.
pub struct Found {
    /// The first share, in the generation to go by.
    pub chosen: Name,
    pub standing: Standing,
    /// Whether that generation has the second share.
    pub has_second: bool,
    /// The shares of other generations.
    pub others: BTreeSet<Name>,
    pub is_agreed: bool,
}

impl Found {
    /// A second share is dropped only once over a quorum agrees.
    pub fn shows_agreement(&self) -> bool {
        self.standing != Standing::Doubted && !self.has_second
    }
}

#[derive(Default)]
pub struct Catalogue {
    pub pages: Pages,
    /// Those of the open pages, as are the sets below.
    pub entries: BTreeMap<SegmentId, Entry>,
    /// The heights that are held, in any page.
    pub held: RangeSet<u64>,
    pub unplaced: BTreeSet<SegmentId>,
    pub doubted: BTreeSet<SegmentId>,
    /// The shares of other generations than their entry's.
    pub others: BTreeMap<SegmentId, BTreeSet<Name>>,
    pub with_second: BTreeSet<SegmentId>,
    pub agreed: BTreeSet<SegmentId>,
    /// Whether a page that is opened goes by [`Found::shows_agreement`] too.
    pub infers_agreement: bool,
}

/// Sorts before every segment that reaches the height.
pub fn before(height: Height) -> SegmentId {
    SegmentId { last: height, first: Height::GENESIS, hash: Hash::ZERO }
}

impl Catalogue {
    /// There are several only if some are of other chains.
    pub fn at(&self, height: Height) -> impl Iterator<Item = (SegmentId, Entry)> {
        let near = self.entries.range(before(height)..before(height.plus(SEGMENT_HEIGHTS)));
        near.filter(move |(segment, _)| segment.first <= height).map(|(id, entry)| (*id, *entry))
    }

    pub fn held_at(&self, height: Height) -> Option<SegmentId> {
        self.at(height).find(|(_, entry)| entry.is_held()).map(|(segment, _)| segment)
    }

    pub fn entries_in(&self, page: Page) -> impl Iterator<Item = (SegmentId, Entry)> {
        let heights = page.heights();
        let range = before(Height(heights.start))..before(Height(heights.end));
        self.entries.range(range).map(|(segment, entry)| (*segment, *entry))
    }

    /// Replaces all that is known of the segment.
    pub fn record(&mut self, found: Found) {
        let Name { segment, generation, .. } = found.chosen;
        self.remove(segment);
        self.entries.insert(segment, Entry { generation, standing: Standing::Unplaced });
        self.set(segment, found.standing);
        if found.has_second {
            self.with_second.insert(segment);
        }
        if found.is_agreed {
            self.agreed.insert(segment);
        }
        self.set_others(segment, found.others);
    }

    pub fn remove(&mut self, segment: SegmentId) {
        self.set(segment, Standing::Doubted);
        self.entries.remove(&segment);
        self.with_second.remove(&segment);
        self.agreed.remove(&segment);
        self.doubted.remove(&segment);
        self.others.remove(&segment);
    }

    pub fn set_others(&mut self, segment: SegmentId, names: BTreeSet<Name>) {
        self.others.remove(&segment);
        if !names.is_empty() {
            self.others.insert(segment, names);
        }
    }

    pub fn set(&mut self, segment: SegmentId, standing: Standing) {
        let Some(entry) = self.entries.get_mut(&segment) else { return };
        let heights = segment.first.0..segment.last.next().0;
        if entry.is_held() {
            self.held.remove(heights.clone());
        }
        entry.standing = standing;
        if entry.is_held() {
            self.held.insert(heights);
        }
        self.unplaced.remove(&segment);
        self.doubted.remove(&segment);
        if standing == Standing::Unplaced {
            self.unplaced.insert(segment);
        } else if standing == Standing::Doubted {
            self.doubted.insert(segment);
        }
    }
}
