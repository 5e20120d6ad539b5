//! Keeps the index from growing with the history.
//!
//! Heights are divided into pages. An old page whose blocks are all there is *closed*: its entries
//! leave memory, and only the segments whose catalogues have them are remembered. Whoever reads at a
//! height takes a [`Hold`] on it, which opens the page again and keeps it open.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::RangeInclusive,
    sync::{Arc, Weak},
};

use tollway_protocol::{Hash, Height, Timestamp};

use super::Index;
use crate::{
    limits::PROOF_DESCENDANTS_TOLERATED,
    store::{record::Edit, segment::SegmentName},
};

type Run = RangeInclusive<Height>;

#[derive(Clone, Copy)]
pub struct Paging {
    pub page_heights: u64,
    /// No page is closed that has one of so many newest blocks.
    pub newest_heights: u64,
    /// Nor is one of so many that were held last.
    pub recent_pages: usize,
}

impl Paging {
    fn page_of(&self, height: Height) -> Run {
        let first = Height(1).plus(height.minus(1).0 / self.page_heights * self.page_heights);
        first..=first.plus(self.page_heights - 1)
    }
}

/// While it lives, the blocks at some heights can be found by their hashes.
#[must_use]
pub struct Hold {
    _alive: Arc<()>,
}

#[derive(Default)]
pub struct Pages {
    /// By their first heights, as are the other fields.
    closed: BTreeMap<Height, Closed>,
    by_last_time: BTreeMap<Timestamp, Height>,
    holds: Vec<(Run, Weak<()>)>,
    /// The one held last is at the back.
    recent: VecDeque<Height>,
}

struct Closed {
    last: Height,
    last_time: Timestamp,
    segments: Box<[u32]>,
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

    pub fn prune(&mut self, below: Height) {
        for (_, page) in self.closed.extract_if(..below, |_, page| page.last < below) {
            self.by_last_time.remove(&page.last_time);
        }
    }

    fn is_in_use(&self, page: &Run) -> bool {
        let is_held = |(heights, hold): &(Run, Weak<()>)| {
            hold.strong_count() > 0
                && heights.start() <= page.end()
                && page.start() <= heights.end()
        };
        self.recent.contains(page.start()) || self.holds.iter().any(is_held)
    }
}

impl Index {
    /// Also returns the first height of each page that has to be opened.
    pub fn hold(&mut self, heights: Run, paging: Paging) -> (Hold, Vec<Height>) {
        let Pages { closed, holds, recent, .. } = &mut self.pages;
        let (alive, first) = (Arc::new(()), *paging.page_of(*heights.start()).start());
        let wanted = closed.range(first..).map(|(&first, _)| first);
        let wanted = wanted.take_while(|first| first <= heights.end()).collect();
        holds.retain(|(_, hold)| hold.strong_count() > 0);
        holds.push((heights, Arc::downgrade(&alive)));
        recent.retain(|&other| other != first);
        recent.push_back(first);
        if recent.len() > paging.recent_pages {
            recent.pop_front();
        }
        (Hold { _alive: alive }, wanted)
    }

    /// A closed page's heights, and the segments to read for it with their lengths, oldest first.
    pub fn closed_page(&self, first: Height) -> Option<(Run, Vec<(SegmentName, u32)>)> {
        let page = self.pages.closed.get(&first)?;
        let kept = page.segments.iter().filter_map(|number| self.segments.get(number));
        let mut segments: Vec<_> = kept.map(|kept| (kept.name, kept.length)).collect();
        segments.sort_unstable();
        Some((first..=page.last, segments))
    }

    /// Any block that `edits` do not bring back becomes a gap.
    pub fn open_page(&mut self, first: Height, edits: &[(SegmentName, Vec<Edit>)]) {
        let Some(page) = self.pages.closed.remove(&first) else { return };
        self.pages.by_last_time.remove(&page.last_time);
        self.whole.remove(first.0..page.last.next().0);
        for (name, edits) in edits {
            self.apply_from(*name, edits);
        }
    }

    /// Closes every page that can be.
    pub fn close_pages(&mut self, paging: Paging) {
        let top = self.history().map_or(Height::GENESIS, |run| *run.end());
        let mut next = Height(1);
        while let Some((&height, _)) = self.commits.range(next..).next() {
            let page = paging.page_of(height);
            if page.end().plus(paging.newest_heights) >= top {
                return;
            }
            next = page.end().next();
            if !self.pages.is_in_use(&page)
                && let Some(closed) = self.summarize(&page)
            {
                self.close(*page.start(), closed);
            }
        }
    }

    /// `None` unless every block of the page is there, and announced in a catalogue.
    fn summarize(&self, page: &Run) -> Option<Closed> {
        if self.whole.get(&page.start().0)?.end <= page.end().0 {
            return None;
        }
        let mut segments = BTreeSet::new();
        for committed in self.commits.range(page.clone()).map(|(_, committed)| committed) {
            let stored = self.block(committed.block)?;
            segments.extend([committed.record?.segment, stored.contents.segment]);
            segments.extend(stored.table.map(|table| table.pages.segment));
        }
        let is_sealed = |number| self.segments.get(number).is_some_and(|kept| kept.is_sealed);
        if !segments.iter().all(is_sealed) {
            return None;
        }
        let (last, last_time) = (*page.end(), self.committed(*page.end())?.time);
        Some(Closed { last, last_time, segments: segments.into_iter().collect() })
    }

    fn close(&mut self, first: Height, page: Closed) {
        let end = page.last.next();
        let commits = self.commits.extract_if(first..end, |_, _| true).map(|(_, it)| it.block);
        let abandoned =
            self.uncommitted.extract_if((first, Hash::ZERO)..(end, Hash::ZERO), |_| true);
        for block in commits.chain(abandoned.map(|(_, block)| block)) {
            self.blocks.remove(&block);
        }
        // Nobody asks about short runs without a finalization, and they would add up.
        let bare = self.bare.overlapping(first.0..end.0).filter(|run| {
            first.0 < run.start
                && run.end < end.0
                && run.end - run.start <= PROOF_DESCENDANTS_TOLERATED
        });
        for run in Vec::from_iter(bare.cloned()) {
            self.bare.remove(run);
        }
        self.pages.by_last_time.insert(page.last_time, first);
        self.pages.closed.insert(first, page);
    }

    #[cfg(test)]
    pub fn entries_in_memory(&self) -> usize {
        self.commits.len().max(self.blocks.len())
    }
}
