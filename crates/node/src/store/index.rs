//! Where everything is, in memory. Nothing here touches the disk.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::{Range, RangeInclusive},
};

use rangemap::RangeSet;
use tollway_protocol::{Hash, Height, Timestamp};

use super::{
    fingerprints::Table,
    record::{Address, Change, Edit},
    segment::SegmentName,
};

#[derive(Default)]
pub struct Index {
    segments: BTreeMap<u32, SegmentInfo>,
    bytes: u64,
    blocks: BTreeMap<Hash, Stored>,
    commits: BTreeMap<Height, Committed>,
    /// The stored blocks that no commit names.
    uncommitted: BTreeSet<(Height, Hash)>,
    /// The heights that have both a commit and its block.
    whole: RangeSet<u64>,
    /// The heights whose commit has no finalization of its own.
    bare: RangeSet<u64>,
    /// The highest height ever committed. Neither damage nor pruning lowers it.
    top: Height,
}

struct SegmentInfo {
    salt: u64,
    length: u32,
    /// The highest block that needs the segment.
    needed_by: Height,
    is_sealed: bool,
}

#[derive(Clone, Copy)]
pub struct Stored {
    pub height: Height,
    pub contents: Address,
    pub table: Option<Table>,
}

#[derive(Clone, Copy)]
pub struct Committed {
    pub block: Hash,
    pub time: Timestamp,
    pub transfers: u32,
    pub has_finalization: bool,
    /// `None` until the writer gets to it.
    pub record: Option<Address>,
}

/// The committed blocks of a span of time.
#[derive(Default)]
pub struct Window {
    pub blocks: Vec<(Height, Committed)>,
    /// For each run of missing commits, the times that they may have had.
    pub holes: Vec<RangeInclusive<Timestamp>>,
}

impl Index {
    pub fn set_segment(&mut self, name: SegmentName, length: u32, is_sealed: bool) {
        let new = SegmentInfo { salt: name.salt, length: 0, needed_by: Height::GENESIS, is_sealed };
        let kept = self.segments.entry(name.number).or_insert(new);
        self.bytes = self.bytes + u64::from(length) - u64::from(kept.length);
        (kept.length, kept.is_sealed) = (length, is_sealed);
    }

    pub fn segment(&self, number: u32) -> Option<SegmentName> {
        self.segments.get(&number).map(|kept| SegmentName { number, salt: kept.salt })
    }

    /// Keeps the segment, unless it is gone already, until `height` is pruned.
    pub fn pin(&mut self, segment: u32, height: Height) {
        self.segments.entry(segment).and_modify(|kept| kept.needed_by = kept.needed_by.max(height));
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn apply(&mut self, &Edit { height, block, ref change }: &Edit) {
        match *change {
            Change::Stored { contents, ref segments } => {
                if segments.iter().all(|&name| self.segment(name.number) == Some(name)) {
                    segments.iter().for_each(|name| self.pin(name.number, height));
                    self.blocks.insert(block, Stored { height, contents, table: None });
                    self.reconcile(height, block);
                }
            }
            Change::Committed { commit, time, transfers, has_finalization } => {
                self.pin(commit.segment, height);
                let record = Some(commit);
                self.commit(height, Committed { block, time, transfers, has_finalization, record });
            }
            Change::Fingerprinted(table) => {
                self.pin(table.pages.segment, height);
                self.blocks.entry(block).and_modify(|stored| stored.table = Some(table));
            }
        }
    }

    pub fn commit(&mut self, height: Height, committed: Committed) {
        self.top = self.top.max(height);
        if let Some(earlier) = self.commits.insert(height, committed) {
            self.reconcile(height, earlier.block);
        }
        self.reconcile(height, committed.block);
    }

    /// Forgets a block whose copy at `contents` is damaged. False if it has moved or gone since.
    pub fn lose_block(&mut self, block: Hash, contents: Address) -> bool {
        let Some(stored) = self.block(block).filter(|stored| stored.contents == contents) else {
            return false;
        };
        self.blocks.remove(&block);
        self.reconcile(stored.height, block);
        true
    }

    /// Forgets a commit whose copy at `record` is damaged. False if it has moved or gone since.
    pub fn lose_commit(&mut self, height: Height, record: Address) -> bool {
        let Some(lost) = self.committed(height).filter(|lost| lost.record == Some(record)) else {
            return false;
        };
        self.commits.remove(&height);
        self.reconcile(height, lost.block);
        true
    }

    /// Brings `whole`, `bare` and `uncommitted` in line after a change to this height or block.
    fn reconcile(&mut self, height: Height, block: Hash) {
        let committed = self.committed(height).map(|committed| committed.block);
        if self.blocks.contains_key(&block) && committed != Some(block) {
            self.uncommitted.insert((height, block));
        } else {
            self.uncommitted.remove(&(height, block));
        }
        let only = height.0..height.next().0;
        if only.is_empty() {
            return;
        }
        match self.committed(height) {
            Some(Committed { has_finalization: false, .. }) => self.bare.insert(only.clone()),
            _ => self.bare.remove(only.clone()),
        }
        match committed {
            Some(block) if self.blocks.contains_key(&block) => self.whole.insert(only),
            _ => self.whole.remove(only),
        }
    }

    /// Forgets all below `height`, and returns the segments that nothing needs any more.
    pub fn prune(&mut self, below: Height) -> Vec<SegmentName> {
        let commits = self.commits.extract_if(..below, |_, _| true).map(|(_, old)| old.block);
        let abandoned = self.uncommitted.extract_if(..(below, Hash::ZERO), |_| true);
        for block in commits.chain(abandoned.map(|(_, block)| block)) {
            self.blocks.remove(&block);
        }
        if below > Height::GENESIS {
            self.whole.remove(0..below.0);
            self.bare.remove(0..below.0);
        }
        let is_spent = |_: &u32, kept: &mut SegmentInfo| kept.is_sealed && kept.needed_by < below;
        let spent = self.segments.extract_if(.., is_spent).map(|(number, kept)| {
            self.bytes -= u64::from(kept.length);
            SegmentName { number, salt: kept.salt }
        });
        spent.collect()
    }

    pub fn block(&self, block: Hash) -> Option<Stored> {
        self.blocks.get(&block).copied()
    }

    pub fn committed(&self, height: Height) -> Option<Committed> {
        self.commits.get(&height).copied()
    }

    pub fn history(&self) -> Option<RangeInclusive<Height>> {
        self.whole.last().map(heights)
    }

    pub fn runs(&self, from: Height) -> Vec<RangeInclusive<Height>> {
        self.whole.iter().filter(|run| run.end > from.0).map(heights).collect()
    }

    pub fn gaps(&self, from: Height) -> Vec<RangeInclusive<Height>> {
        let committed = from.0..self.top.next().0.max(from.0);
        self.whole.gaps(&committed).map(|gap| heights(&gap)).collect()
    }

    pub fn without_finalization(&self, length_min: u64) -> Vec<RangeInclusive<Height>> {
        self.bare.iter().filter(|run| run.end - run.start >= length_min).map(heights).collect()
    }

    pub fn highest_without_header(&self, within: RangeInclusive<Height>) -> Option<Height> {
        let (first, last) = within.into_inner();
        let gaps = self.gaps(first).into_iter().rev();
        let mut heights = gaps.flat_map(|gap| (gap.start().0..=gap.end().0.min(last.0)).rev());
        heights.find(|&height| !self.commits.contains_key(&Height(height))).map(Height)
    }

    /// The lowest of these heights that has a commit and not its block.
    pub fn lowest_without_block(&self, within: RangeInclusive<Height>) -> Option<Height> {
        let gaps = self.gaps(*within.start()).into_iter();
        let lowest = gaps.filter_map(|gap| self.commits.range(gap).next()).next();
        lowest.map(|(&height, _)| height).filter(|height| within.contains(height))
    }

    /// The lowest height whose block, kept or not, may have the time `time` or a later one.
    ///
    /// A new leader's block can follow its parent at once, so the times on either side of a gap say
    /// nothing of how many of its blocks are that recent.
    pub fn lowest_since(&self, time: Timestamp) -> Height {
        let Some(kept) = self.height_at(time) else { return self.top.next() };
        self.commits.range(..kept).next_back().map_or(Height::GENESIS, |(&older, _)| older).next()
    }

    /// The first kept commit whose time is `time` or later. Time never falls as height rises.
    pub fn height_at(&self, time: Timestamp) -> Option<Height> {
        let (mut low, mut high) = (Height::GENESIS, self.top.next());
        while low < high {
            let middle = low.plus(high.above(low) / 2);
            match self.commits.range(middle..).next() {
                Some((height, committed)) if committed.time < time => low = height.next(),
                _ => high = middle,
            }
        }
        self.commits.range(low..).next().map(|(&height, _)| height)
    }

    pub fn window(&self, times: RangeInclusive<Timestamp>) -> Window {
        let first = self.height_at(*times.start()).unwrap_or(self.top.next());
        let earlier = self.commits.range(..first).next_back();
        let (mut last, mut last_time) =
            earlier.map_or((Height::GENESIS, Timestamp(0)), |(&height, c)| (height, c.time));
        let mut window = Window::default();
        for (&height, &committed) in self.commits.range(first..) {
            if height != last.next() {
                window.holes.push(last_time..=committed.time);
            }
            if committed.time > *times.end() {
                return window;
            }
            window.blocks.push((height, committed));
            (last, last_time) = (height, committed.time);
        }
        if last < self.top {
            window.holes.push(last_time..=Timestamp(u64::MAX));
        }
        window
    }
}

fn heights(run: &Range<u64>) -> RangeInclusive<Height> {
    Height(run.start)..=Height(run.end - 1)
}
