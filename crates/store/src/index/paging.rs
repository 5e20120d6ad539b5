//! Opens and closes the index's pages.

use std::{collections::BTreeSet, sync::Arc};

use tollway_core::history::Run;
use tollway_protocol::{Hash, Height};

use super::{
    Index,
    pages::{Closed, Hold, Pages},
};
use crate::{edit::Edit, limits::PROOF_DESCENDANTS_TOLERATED, name::SegmentName};

impl Index {
    /// Keeps open what is open at these heights.
    pub fn keep_open(&mut self, heights: Run) -> Hold {
        let alive = Arc::new(());
        self.pages.holds.retain(|(_, hold)| hold.strong_count() > 0);
        self.pages.holds.push((heights, Arc::downgrade(&alive)));
        Hold { _alive: alive }
    }

    /// Also returns the first height of each page that has to be opened.
    pub fn hold(&mut self, heights: Run) -> (Hold, Vec<Height>) {
        let (hold, paging) = (self.keep_open(heights.clone()), self.paging);
        let (Pages { closed, recent, .. }, first) =
            (&mut self.pages, *paging.page_of(*heights.start()).start());
        let wanted = closed.range(first..).map(|(&first, _)| first);
        let wanted = wanted.take_while(|first| first <= heights.end()).collect();
        recent.retain(|&other| other != first);
        recent.push_back(first);
        if recent.len() > paging.recent_pages {
            recent.pop_front();
        }
        (hold, wanted)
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

    /// For the end of a start, whose holds say nothing of what will be read.
    pub fn close_recent_pages(&mut self) {
        self.pages.recent.clear();
        self.close_pages();
    }

    /// Closes every page that can be.
    pub fn close_pages(&mut self) {
        let paging = self.paging;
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
        let mut segments =
            BTreeSet::from_iter(self.copies.segments(*page.start()..page.end().next()));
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
        self.copies.forget(first..end);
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
        self.pages.insert(first, page);
    }

    #[cfg(test)]
    pub fn entries_in_memory(&self) -> usize {
        self.commits.len().max(self.blocks.len())
    }
}
