//! Keeps the index from growing with the history.
//!
//! Heights are divided into pages. An old page whose blocks are all there is *closed*: its entries
//! leave memory, and only the segments whose catalogues have them are remembered. Whoever reads at a
//! height takes a [`Hold`] on it, which opens the page again and keeps it open.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    sync::{Arc, Weak},
};

use tollway_core::history::Run;
use tollway_protocol::{Height, Timestamp};

#[derive(Clone, Copy, Default)]
pub struct Paging {
    pub page_heights: u64,
    pub volume_pages: u64,
    /// No page is closed that has one of so many newest blocks.
    pub newest_heights: u64,
    /// Nor is one of so many that were held last.
    pub recent_pages: usize,
}

impl Paging {
    pub(super) fn page_of(&self, height: Height) -> Run {
        run_of(height, self.page_heights)
    }

    pub fn volume_of(&self, height: Height) -> Run {
        run_of(height, self.volume_pages * self.page_heights)
    }

    pub fn pages_of_volume(self, first: Height) -> impl Iterator<Item = Run> {
        (0..self.volume_pages).map(move |page| self.page_of(first.plus(page * self.page_heights)))
    }
}

fn run_of(height: Height, length: u64) -> Run {
    let first = Height(1).plus(height.minus(1).0 / length * length);
    first..=first.plus(length - 1)
}

/// While it lives, the blocks at some heights can be found by their hashes.
#[must_use]
pub struct Hold {
    pub(super) _alive: Arc<()>,
}

#[derive(Default)]
pub struct Pages {
    /// By their first heights, as are the other fields.
    pub(super) closed: BTreeMap<Height, Closed>,
    pub(super) by_last_time: BTreeMap<Timestamp, Height>,
    pub(super) holds: Vec<(Run, Weak<()>)>,
    /// The one held last is at the back.
    pub(super) recent: VecDeque<Height>,
}

pub struct Closed {
    pub(super) last: Height,
    pub(super) last_time: Timestamp,
    /// Empty while its volume is closed.
    pub(super) segments: Box<[u32]>,
}

impl Pages {
    pub fn is_closed(&self, height: Height) -> bool {
        self.closed.range(..=height).next_back().is_some_and(|(_, page)| height <= page.last)
    }

    /// The last height of the highest closed page that begins below `height`.
    pub fn last_below(&self, height: Height) -> Option<Height> {
        Some(self.closed.range(..height).next_back()?.1.last)
    }

    /// The time of the block at `height`, if it is the last of a closed page.
    pub fn time_of_last(&self, height: Height) -> Option<Timestamp> {
        let (_, page) = self.closed.range(..=height).next_back()?;
        (page.last == height).then_some(page.last_time)
    }

    /// The start of the first closed page that has a block of this time or a later one.
    pub fn first_reaching(&self, time: Timestamp) -> Option<Height> {
        Some(*self.by_last_time.range(time..).next()?.1)
    }

    pub(super) fn insert(&mut self, first: Height, page: Closed) {
        self.by_last_time.insert(page.last_time, first);
        self.closed.insert(first, page);
    }

    pub fn prune(&mut self, Range { start: from, end: below }: Range<Height>) {
        for (_, page) in self.closed.extract_if(from..below, |_, page| page.last < below) {
            self.by_last_time.remove(&page.last_time);
        }
    }

    pub(super) fn is_in_use(&self, page: &Run) -> bool {
        self.recent.contains(page.start()) || self.is_held(page)
    }

    pub(super) fn is_held(&self, run: &Run) -> bool {
        self.holds.iter().any(|(heights, hold)| {
            hold.strong_count() > 0 && heights.start() <= run.end() && run.start() <= heights.end()
        })
    }
}
