//! Keeps the catalogue from growing with the history. Nothing here touches the disk.
//!
//! | A page is | The catalogue has | Its heights are held |
//! |---|---|---|
//! | Open | An entry for each segment | As the entries say |
//! | Summarized | A [`Summary`] | Once its last segment has been compared with the headers |
//! | Unread | Nothing | No |
//!
//! Whatever needs an entry takes a [`Hold`], which opens the page. A page stays open while it has a doubted
//! or foreign segment, or files that are not yet in its subfolder.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use rangemap::RangeSet;
use tollway_core::history::format::SegmentId;
use tollway_host::disk::Stamp;
use tollway_protocol::{Hash, Height};

use super::{
    Page,
    catalogue::{Catalogue, Found, Standing},
};
use crate::limits::OPEN_SHARE_PAGES_MAX;

/// Of a page whose segments were all held. It needs no listing while the subfolder has this stamp.
#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Summary {
    stamp: Stamp,
    /// Its hash commits to the blocks of all the others.
    last: Option<SegmentId>,
    segments: u32,
    /// Of their ids.
    digest: Hash,
    /// The first height of each run, and the one after its last.
    runs: Vec<(u64, u64)>,
    pub has_second_shares: bool,
    is_agreed: bool,
}

/// While it lives, its page stays open.
#[must_use]
pub struct Hold {
    _alive: Arc<()>,
}

#[derive(Default)]
struct OpenPage {
    holds: Arc<()>,
    /// The count of holds on all pages when this one was last held.
    held_at: u64,
    /// That of its subfolder at the last listing.
    stamp: Option<Stamp>,
    has_loose_files: bool,
}

#[derive(Default)]
pub struct Pages {
    open: BTreeMap<Page, OpenPage>,
    /// An open page keeps its own, so that reading it does not change the index.
    summaries: BTreeMap<Page, Summary>,
    /// The last segments of the summarized pages that have yet to be compared with the headers.
    pub unplaced: BTreeSet<SegmentId>,
    unread: BTreeSet<Page>,
    holds_taken: u64,
    holds_at_last_sweep: u64,
    has_unsaved_summaries: bool,
}

fn digest(segments: &[SegmentId]) -> Hash {
    Hash::tagged("tollway/share-page", &segments)
}

impl Pages {
    pub fn open(&self) -> impl Iterator<Item = Page> {
        self.open.keys().copied()
    }

    /// Whether it is summarized, and holds some height.
    fn is_placed(&self, page: Page) -> bool {
        let last = self.summaries.get(&page).and_then(|summary| summary.last);
        last.is_some_and(|last| !self.unplaced.contains(&last)) && !self.open.contains_key(&page)
    }

    /// `None` unless the page is open.
    pub fn hold(&mut self, page: Page) -> Option<Hold> {
        let open = self.open.get_mut(&page)?;
        self.holds_taken += 1;
        open.held_at = self.holds_taken;
        Some(Hold { _alive: open.holds.clone() })
    }

    /// For an open page that is about to get a new file.
    pub fn expect_loose_files(&mut self, page: Page) {
        self.open.entry(page).and_modify(|open| open.has_loose_files = true);
    }

    /// The segments that have no entry, in this page or in all.
    pub fn summarized_segments(&self, page: Option<Page>) -> usize {
        let pages = page.unwrap_or(Page::FIRST)..=page.unwrap_or(Page::of(Height(u64::MAX)));
        let closed = self.summaries.range(pages).filter(|(page, _)| !self.open.contains_key(page));
        closed.map(|(_, summary)| summary.segments as usize).sum()
    }

    /// The first summarized page that is wanted and holds a height from this one up.
    pub fn next_held(&self, from: Height, is_wanted: impl Fn(&Summary) -> bool) -> Option<Page> {
        let is_it = |(page, summary): &(&Page, &Summary)| {
            is_wanted(summary)
                && self.is_placed(**page)
                && summary.last.is_some_and(|it| it.last >= from)
        };
        self.summaries.range(Page::of(from)..).find(is_it).map(|(page, _)| *page)
    }

    /// Where the held run at this height ends, if its page is summarized and all of it is agreed.
    pub fn agreed_through(&self, height: Height) -> Option<Height> {
        let page = Page::of(height);
        let summary =
            self.summaries.get(&page).filter(|it| it.is_agreed && self.is_placed(page))?;
        let run = summary.runs.iter().find(|(first, end)| (*first..*end).contains(&height.0));
        run.map(|(_, end)| Height(end - 1))
    }

    /// The pages that must be opened before these heights' headers can place anything in them, ascending.
    pub fn to_read(&self, with_headers: &RangeSet<u64>) -> Vec<Page> {
        let out_of_reach = self.unplaced.iter().filter(|it| !with_headers.contains(&it.last.0));
        let mut pages = BTreeSet::from_iter(out_of_reach.map(|segment| Page::of(segment.last)));
        pages.extend(&self.unread);
        pages.into_iter().filter(|page| with_headers.overlaps(&page.heights())).collect()
    }

    fn stale(&self, stamps: &BTreeMap<Page, Stamp>) -> impl Iterator<Item = Page> {
        let is_stale = |(page, summary): &(&Page, &Summary)| {
            !self.open.contains_key(page) && stamps.get(page) != Some(&summary.stamp)
        };
        self.summaries.iter().filter(is_stale).map(|(page, _)| *page)
    }

    /// A few of the held pages whose subfolders have changed, or that have `loose` files again. Often only
    /// another seat's or code's files are new, and opening the page at once leaves no gap in the node's claim.
    pub fn to_open_again(
        &self,
        stamps: &BTreeMap<Page, Stamp>,
        loose: impl Iterator<Item = Page>,
    ) -> BTreeSet<Page> {
        let changed = self.stale(stamps).chain(loose).filter(|page| self.is_placed(*page));
        changed.take(OPEN_SHARE_PAGES_MAX).collect()
    }

    /// Takes the summaries that an earlier run saved. [`Catalogue::compare_stamps`] drops those that are stale.
    pub fn recall(&mut self, saved: BTreeMap<Page, Summary>) {
        for (page, summary) in saved {
            if !self.open.contains_key(&page) && !self.summaries.contains_key(&page) {
                self.unplaced.extend(summary.last);
                self.summaries.insert(page, summary);
            }
        }
    }

    /// All summaries, if there is a new one since the last call.
    pub fn take_unsaved(&mut self) -> Option<BTreeMap<Page, Summary>> {
        std::mem::take(&mut self.has_unsaved_summaries).then(|| self.summaries.clone())
    }
}

impl Catalogue {
    /// `found` are all the segments in the subfolder of a page that is not open, ascending.
    pub fn open_page(&mut self, page: Page, stamp: Option<Stamp>, found: Vec<Found>) -> Hold {
        let digest = digest(&Vec::from_iter(found.iter().map(|it| it.chosen.segment)));
        let is_placed = self.pages.is_placed(page);
        let summary = self.forget_summary(page).filter(|summary| summary.digest == digest);
        for mut found in found {
            if summary.is_some() && is_placed && found.standing == Standing::Unplaced {
                found.standing = Standing::Placed;
            }
            found.is_agreed |= self.infers_agreement && found.shows_agreement();
            self.record(found);
        }
        self.pages.summaries.extend(summary.map(|summary| (page, summary)));
        self.pages.unread.remove(&page);
        self.pages.open.insert(page, OpenPage { stamp, ..OpenPage::default() });
        let hold = self.pages.hold(page).expect("it has just been opened");
        self.close_least_used();
        hold
    }

    /// For a page whose entries are about to be brought in line with a listing. It is open from now on.
    pub fn note_listing(&mut self, page: Page, stamp: Option<Stamp>, has_loose_files: bool) {
        if !self.pages.open.contains_key(&page) {
            self.forget_summary(page);
            self.pages.unread.remove(&page);
        }
        let open = self.pages.open.entry(page).or_default();
        open.stamp = stamp;
        // Whoever holds it may have made a file since the listing.
        let is_held =
            Arc::strong_count(&open.holds) > 1 || open.held_at > self.pages.holds_at_last_sweep;
        open.has_loose_files = has_loose_files || (open.has_loose_files && is_held);
    }

    /// `stamps` are those of all subfolders. A page whose subfolder has changed is unread again.
    pub fn compare_stamps(&mut self, stamps: &BTreeMap<Page, Stamp>) {
        for page in Vec::from_iter(self.pages.stale(stamps)) {
            self.forget_summary(page);
        }
        let Pages { open, summaries, unread, .. } = &mut self.pages;
        let is_unread = |page: &Page| !open.contains_key(page) && !summaries.contains_key(page);
        *unread = stamps.keys().copied().filter(is_unread).collect();
    }

    /// For the last segment of a summarized page. If that is of another chain, earlier ones may not be.
    pub fn place_page(&mut self, last: SegmentId, hash: Hash) {
        let page = Page::of(last.last);
        if !self.pages.unplaced.remove(&last) {
            return;
        }
        if last.hash == hash {
            let runs = &self.pages.summaries[&page].runs;
            self.held.extend(runs.iter().map(|&(first, end)| first..end));
        } else {
            self.pages.summaries.remove(&page);
            self.pages.unread.insert(page);
        }
    }

    /// Closes the pages that nobody has held since the last call.
    pub fn close_idle_pages(&mut self) {
        let since = std::mem::replace(&mut self.pages.holds_at_last_sweep, self.pages.holds_taken);
        let idle = self.pages.open.iter().filter(|(_, open)| open.held_at <= since);
        for page in Vec::from_iter(idle.map(|(page, _)| *page)) {
            self.close_page(page);
        }
    }

    fn close_least_used(&mut self) {
        let mut pages =
            Vec::from_iter(self.pages.open.iter().map(|(page, it)| (it.held_at, *page)));
        pages.sort_unstable();
        pages.truncate(pages.len().saturating_sub(OPEN_SHARE_PAGES_MAX));
        pages.into_iter().for_each(|(_, page)| self.close_page(page));
    }

    /// Unless that would forget something that opening it does not bring back.
    fn close_page(&mut self, page: Page) {
        let OpenPage { ref holds, stamp, has_loose_files, .. } = self.pages.open[&page];
        if has_loose_files || Arc::strong_count(holds) > 1 {
            return;
        }
        let is_held = self.entries_in(page).all(|(_, entry)| entry.is_held());
        if !is_held && self.entries_in(page).any(|(_, it)| it.standing != Standing::Unplaced) {
            return;
        }
        let segments = Vec::from_iter(self.entries_in(page).map(|(segment, _)| segment));
        let earlier = self.pages.summaries.remove(&page);
        // Segments that were all of one chain once still are.
        let is_one_chain =
            is_held || earlier.as_ref().is_some_and(|it| it.digest == digest(&segments));
        let summary = stamp.filter(|_| is_one_chain).map(|stamp| self.summarize(stamp, &segments));
        segments.into_iter().for_each(|segment| self.remove(segment));
        self.pages.open.remove(&page);
        let Some(summary) = summary else { return self.pages.unread.extend(stamp.map(|_| page)) };
        if is_held {
            self.held.extend(summary.runs.iter().map(|&(first, end)| first..end));
        } else {
            self.pages.unplaced.extend(summary.last);
        }
        self.pages.has_unsaved_summaries |= earlier.as_ref() != Some(&summary);
        self.pages.summaries.insert(page, summary);
    }

    fn summarize(&self, stamp: Stamp, segments: &[SegmentId]) -> Summary {
        let heights = RangeSet::from_iter(segments.iter().map(|it| it.first.0..it.last.next().0));
        Summary {
            stamp,
            last: segments.last().copied(),
            segments: segments.len() as u32,
            digest: digest(segments),
            runs: heights.into_iter().map(|run| (run.start, run.end)).collect(),
            has_second_shares: segments.iter().any(|it| self.with_second.contains(it)),
            is_agreed: segments.iter().all(|it| self.agreed.contains(it)),
        }
    }

    /// Of a page that is not open. Its heights are no longer held.
    pub fn forget_summary(&mut self, page: Page) -> Option<Summary> {
        let summary = self.pages.summaries.remove(&page)?;
        if summary.last.is_some_and(|last| !self.pages.unplaced.remove(&last)) {
            summary.runs.iter().for_each(|&(first, end)| self.held.remove(first..end));
        }
        Some(summary)
    }
}
