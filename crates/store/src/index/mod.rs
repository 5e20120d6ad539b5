//! Where everything is, in memory. Nothing here touches the disk.
//!
//! It knows which heights it has, always. It knows more of an old block only while its page is open.

mod copies;
mod pages;
mod paging;
mod volumes;

use std::{
    cell::LazyCell,
    collections::{BTreeMap, BTreeSet},
    ops::{Range, RangeInclusive},
};

use rangemap::RangeSet;
use tollway_protocol::{Hash, Height, Timestamp};

use self::{
    copies::{Copies, CopyOf},
    pages::Pages,
    volumes::Volumes,
};
pub use self::{
    pages::{Hold, Paging},
    volumes::{Details, Summaries, Summary},
};
use super::{
    edit::{Change, Edit},
    fingerprints::Table,
    name::SegmentName,
    record::Address,
};

#[derive(Default)]
pub struct Index {
    paging: Paging,
    pub volumes: Volumes,
    /// By the number that addresses in memory have for each. Those that only closed volumes need are left out.
    segments: BTreeMap<u32, SegmentInfo>,
    /// Files from two copies of the log can share a number. All but the first go by another in memory.
    aliases: BTreeMap<SegmentName, u32>,
    /// For the contents of each block that is partly in such a file, the segments that hold it.
    aliased_blocks: BTreeMap<Address, Vec<SegmentName>>,
    bytes: u64,
    blocks: BTreeMap<Hash, Stored>,
    commits: BTreeMap<Height, Committed>,
    copies: Copies,
    /// The stored blocks that no commit names.
    uncommitted: BTreeSet<(Height, Hash)>,
    /// The heights that have both a commit and its block.
    whole: RangeSet<u64>,
    /// The heights whose commit has no finalization of its own.
    bare: RangeSet<u64>,
    /// What could not be read, and has not been stored again since.
    lost_blocks: BTreeMap<Hash, Stored>,
    lost_commits: BTreeMap<Height, Committed>,
    pages: Pages,
    /// The highest height ever committed. Neither damage nor pruning lowers it.
    top: Height,
    /// The last proof that was written of a slice of the highest block that has had any.
    pub slice_proof: Option<(Height, Address)>,
}

struct SegmentInfo {
    name: SegmentName,
    length: u32,
    /// The highest block that needs the segment.
    needed_by: Height,
    /// No lower block does.
    needed_from: Height,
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

/// A commit whose child's commit is in another segment.
pub struct Seam {
    pub height: Height,
    pub block: Hash,
    pub child: Committed,
    /// Its own, and its child's.
    pub segments: [SegmentName; 2],
}

/// The committed blocks of a span of time.
#[derive(Default)]
pub struct Window {
    pub blocks: Vec<(Height, Committed)>,
    /// For each run of missing commits, the times that they may have had.
    pub holes: Vec<RangeInclusive<Timestamp>>,
}

impl Index {
    pub fn new(paging: Paging) -> Self {
        Self { paging, ..Self::default() }
    }

    pub fn set_segment(&mut self, name: SegmentName, length: u32, is_sealed: bool) {
        let (needed_from, needed_by) = (Height(u64::MAX), Height::GENESIS);
        let new = SegmentInfo { name, length: 0, needed_from, needed_by, is_sealed };
        let number = self.number_of(name).unwrap_or_else(|| self.choose_number(name));
        let kept = self.segments.entry(number).or_insert(new);
        self.bytes = self.bytes + u64::from(length) - u64::from(kept.length);
        (kept.length, kept.is_sealed) = (length, is_sealed);
    }

    /// An alias is taken from the top, which the numbers of new segments never reach.
    fn choose_number(&mut self, name: SegmentName) -> u32 {
        if !self.segments.contains_key(&name.number) {
            return name.number;
        }
        let alias = (0..=u32::MAX).rfind(|number| !self.segments.contains_key(number));
        *self.aliases.entry(name).or_insert(alias.expect("no folder has that many files"))
    }

    fn number_of(&self, name: SegmentName) -> Option<u32> {
        let number = self.aliases.get(&name).copied().unwrap_or(name.number);
        (self.segment(number) == Some(name)).then_some(number)
    }

    pub fn segment(&self, number: u32) -> Option<SegmentName> {
        self.segments.get(&number).map(|kept| kept.name)
    }

    pub fn has_segment(&self, name: SegmentName) -> bool {
        self.number_of(name).is_some()
    }

    pub fn length_of(&self, name: SegmentName) -> Option<u32> {
        Some(self.segments[&self.number_of(name)?].length)
    }

    /// Turns the addresses of a block's batches, as read from its `contents`, into those used in memory.
    pub fn renumber(&self, contents: Address, batches: &mut [Address]) {
        let Some(segments) = self.aliased_blocks.get(&contents) else { return };
        for batch in batches {
            let name = segments.iter().find(|name| name.number == batch.segment);
            batch.segment = name.and_then(|&name| self.number_of(name)).unwrap_or(batch.segment);
        }
    }

    /// Adds a segment that an earlier run wrote.
    pub fn load(&mut self, name: SegmentName, length: u32, edits: &[Edit]) {
        self.set_segment(name, length, true);
        self.apply_from(name, edits);
    }

    fn apply_from(&mut self, name: SegmentName, edits: &[Edit]) {
        let Some(number) = self.number_of(name) else { return };
        for mut edit in edits.iter().cloned() {
            let announced = match &mut edit.change {
                Change::Stored { contents, .. } => contents,
                Change::Committed { commit, .. } => commit,
                Change::Fingerprinted(table) => &mut table.pages,
                Change::SliceProved { proof } => proof,
            };
            announced.segment = number;
            self.apply(&edit);
        }
    }

    /// The same after the node has started, when it may have newer copies of some of the records.
    pub fn load_late(&mut self, name: SegmentName, length: u32, mut edits: Vec<Edit>) {
        edits.retain(|edit| match edit.change {
            _ if self.pages.is_closed(edit.height) => false,
            Change::Committed { .. } => self.committed(edit.height).is_none(),
            Change::Stored { .. } | Change::Fingerprinted(_) => self.block(edit.block).is_none(),
            Change::SliceProved { .. } => true,
        });
        self.load(name, length, &edits);
    }

    /// Those on either side of the commits that `edits` announce.
    pub fn seams(&self, edits: &[Edit]) -> Vec<Seam> {
        let seam = |height: Height| {
            let (lower, child) = (self.committed(height)?, self.committed(height.next())?);
            let segments =
                [self.segment(lower.record?.segment)?, self.segment(child.record?.segment)?];
            (segments[0] != segments[1]).then_some(Seam {
                height,
                block: lower.block,
                child,
                segments,
            })
        };
        let commits = edits.iter().filter(|edit| matches!(edit.change, Change::Committed { .. }));
        commits.flat_map(|edit| [edit.height.minus(1), edit.height]).filter_map(seam).collect()
    }

    /// Keeps the segment, unless it is gone already, until `height` is pruned.
    pub fn pin(&mut self, segment: u32, height: Height) {
        let Some(kept) = self.segments.get_mut(&segment) else { return };
        kept.needed_by = kept.needed_by.max(height);
        kept.needed_from = kept.needed_from.min(height);
        self.volumes.add_segment(*self.paging.volume_of(height).start(), segment);
    }

    pub fn bytes(&self) -> u64 {
        self.bytes + self.volumes.bytes
    }

    pub fn apply(&mut self, &Edit { height, block, ref change }: &Edit) {
        match *change {
            Change::Stored { contents, ref segments } => {
                let numbers = segments.iter().map(|&name| self.number_of(name));
                let Some(numbers) = numbers.collect::<Option<Vec<_>>>() else { return };
                numbers.into_iter().for_each(|number| self.pin(number, height));
                if segments.iter().any(|name| self.aliases.contains_key(name)) {
                    self.aliased_blocks.insert(contents, segments.clone());
                }
                self.store(block, Stored { height, contents, table: None });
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
            Change::SliceProved { proof } => {
                self.pin(proof.segment, height);
                self.slice_proof = self.slice_proof.max(Some((height, proof)));
            }
        }
    }

    fn store(&mut self, block: Hash, stored: Stored) {
        self.lost_blocks.remove(&block);
        if let Some(earlier) = self.blocks.insert(block, stored) {
            self.copies.add(earlier.height, block, CopyOf::Block, earlier.contents);
        }
        self.reconcile(stored.height, block);
    }

    pub fn commit(&mut self, height: Height, committed: Committed) {
        self.lost_commits.remove(&height);
        self.top = self.top.max(height);
        if let Some(earlier) = self.commits.insert(height, committed) {
            if let Some(record) = earlier.record {
                let kind = if earlier.has_finalization {
                    CopyOf::FinalizedCommit
                } else {
                    CopyOf::BareCommit
                };
                self.copies.add(height, earlier.block, kind, record);
            }
            self.reconcile(height, earlier.block);
        }
        self.reconcile(height, committed.block);
    }

    /// Where each copy of the block's contents is, in the order in which to try them.
    pub fn copies_of_block(&self, block: Hash, stored: Stored) -> Vec<Address> {
        self.copies.after(stored.contents, stored.height, block, &[CopyOf::Block])
    }

    /// The same for a commit. A bare one cannot stand in for a finalization, which would then never be repaired.
    pub fn copies_of_commit(&self, height: Height, committed: Committed) -> Vec<Address> {
        let Some(record) = committed.record else { return Vec::new() };
        let kinds: &[_] = if committed.has_finalization {
            &[CopyOf::FinalizedCommit]
        } else {
            &[CopyOf::FinalizedCommit, CopyOf::BareCommit]
        };
        self.copies.after(record, height, committed.block, kinds)
    }

    /// Forgets a block whose copy at `contents` is damaged. False if it has moved or gone since.
    pub fn lose_block(&mut self, block: Hash, contents: Address) -> bool {
        let Some(stored) = self.block(block).filter(|stored| stored.contents == contents) else {
            return false;
        };
        self.blocks.remove(&block);
        self.lost_blocks.insert(block, stored);
        self.reconcile(stored.height, block);
        true
    }

    /// Forgets a commit whose copy at `record` is damaged. False if it has moved or gone since.
    pub fn lose_commit(&mut self, height: Height, record: Address) -> bool {
        let Some(lost) = self.committed(height).filter(|lost| lost.record == Some(record)) else {
            return false;
        };
        self.commits.remove(&height);
        self.lost_commits.insert(height, lost);
        self.reconcile(height, lost.block);
        true
    }

    pub fn lost(&self) -> (BTreeMap<Height, Committed>, BTreeMap<Hash, Stored>) {
        (self.lost_commits.clone(), self.lost_blocks.clone())
    }

    pub fn regain_block(&mut self, block: Hash) {
        if let Some(&stored) = self.lost_blocks.get(&block) {
            self.store(block, stored);
        }
    }

    pub fn regain_commit(&mut self, height: Height) {
        if let Some(&committed) = self.lost_commits.get(&height) {
            self.commit(height, committed);
        }
    }

    /// The lowest committed block from `from` up that the disk has, readable or not. A commit alone does not
    /// count: it can outlast its pruned block, in the next segment.
    pub fn lowest(&self, from: Height) -> Option<Height> {
        let whole = self.whole.overlapping(from.0..u64::MAX).next();
        let whole = whole.map(|run| Height(run.start).max(from));
        let lost = self.lost_blocks.values().map(|block| block.height);
        let lost = lost.chain(self.lost_commits.keys().copied()).filter(|&height| height >= from);
        lost.chain(whole).min()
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
        if only.is_empty() || self.pages.is_closed(height) {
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

    /// Forgets these heights. The pages at both ends, and the volumes between, must be open. Returns the segments
    /// that nothing needs any more.
    pub fn prune(&mut self, heights: Range<Height>) -> Vec<SegmentName> {
        let Range { start: from, end: below } = heights;
        let commits = self.commits.extract_if(from..below, |_, _| true).map(|(_, old)| old.block);
        let abandoned =
            self.uncommitted.extract_if((from, Hash::ZERO)..(below, Hash::ZERO), |_| true);
        for block in commits.chain(abandoned.map(|(_, block)| block)) {
            self.blocks.remove(&block);
        }
        self.pages.prune(from..below);
        self.prune_volumes(from..below);
        self.copies.forget(from..below);
        self.lost_commits.retain(|height, _| !heights.contains(height));
        self.lost_blocks.retain(|_, stored| !heights.contains(&stored.height));
        if !heights.is_empty() {
            self.whole.remove(from.0..below.0);
            self.bare.remove(from.0..below.0);
        }
        let needed = LazyCell::new(|| self.volumes.needed());
        let is_spent = |number: &u32, kept: &mut SegmentInfo| {
            let is_within = kept.needed_from >= from && kept.needed_by < below;
            kept.is_sealed && is_within && !needed.contains(number)
        };
        let spent = self.segments.extract_if(.., is_spent).map(|(_, kept)| {
            self.bytes -= u64::from(kept.length);
            kept.name
        });
        let spent = spent.collect();
        self.aliased_blocks.retain(|contents, _| self.segments.contains_key(&contents.segment));
        spent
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

    /// The time of the last block of [`Self::history`].
    pub fn history_reach(&self) -> Option<Timestamp> {
        let last = *self.history()?.end();
        self.committed(last).map(|committed| committed.time).or(self.pages.time_of_last(last))
    }

    /// The highest commit.
    pub fn top(&self) -> Height {
        self.top
    }

    pub fn is_closed(&self, height: Height) -> bool {
        self.pages.is_closed(height)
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
    /// Every block of a gap counts as that recent, until an older header is known.
    pub fn lowest_since(&self, time: Timestamp) -> Height {
        let Some(kept) = self.height_at(time) else { return self.top.next() };
        let older = self.commits.range(..kept).next_back().map(|(&older, _)| older);
        older.max(self.pages.last_below(kept)).unwrap_or_default().next()
    }

    /// The first kept commit whose time is `time` or later. Time never falls as height rises.
    /// If that is in a closed page, it gives the start of the page.
    pub fn height_at(&self, time: Timestamp) -> Option<Height> {
        let (mut low, mut high) = (Height::GENESIS, self.top.next());
        while low < high {
            let middle = low.plus(high.above(low) / 2);
            match self.commits.range(middle..).next() {
                Some((height, committed)) if committed.time < time => low = height.next(),
                _ => high = middle,
            }
        }
        let open = self.commits.range(low..).next().map(|(&height, _)| height);
        open.into_iter().chain(self.pages.first_reaching(time)).min()
    }

    /// The heights that must be held for [`Self::window`]: those of its blocks, and one on each side.
    pub fn around(&self, times: &RangeInclusive<Timestamp>) -> RangeInclusive<Height> {
        let at = |time| self.height_at(time).unwrap_or(self.top.next());
        at(*times.start()).minus(1)..=at(Timestamp(times.end().0.saturating_add(1)))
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
