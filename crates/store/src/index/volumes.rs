//! Keeps the list of segments, and so a start, from growing with the history.
//!
//! A *volume* is a run of pages. Once all of them are closed, the volume is *closed* too: its [`Details`] go to a
//! file, and the segments that only closed volumes need leave memory. A start that has the volume's [`Summary`]
//! reads none of those segments. Both are only ever derived from the segments.

use std::{collections::BTreeMap, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};
use rangemap::RangeInclusiveSet;
use tollway_protocol::{Hash, Height, Timestamp};

use super::{Index, pages::Closed};
use crate::name::SegmentName;

type Numbers = RangeInclusiveSet<u32>;

/// Of a volume whose blocks were all there.
#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Summary {
    /// The first and last number of each run of the segments that have anything of its heights.
    segments: Vec<(u32, u32)>,
    /// The hash of their names. If the folder has others with those numbers, the summary is void.
    names: Hash,
    /// The size of those that no later volume needs.
    bytes: u64,
    /// That of each page's last block.
    times: Vec<Timestamp>,
    /// Its part of [`Index::bare`].
    bare: Vec<(u64, u64)>,
    /// The hash of its details.
    pub details: Hash,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Details {
    /// Each with its length, and the highest block that needs it.
    pub segments: Vec<(SegmentName, u32, Height)>,
    /// For each page, the positions in that list of those whose catalogues have its entries.
    pub pages: Vec<Vec<u32>>,
}

/// All that a start needs, in place of the segments.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Summaries {
    pub volumes: Vec<(Height, Summary)>,
    /// The runs of segments that have nothing which these leave out.
    covered: Vec<(u32, u32)>,
}

#[derive(Default)]
struct Volume {
    /// The segments that it keeps in memory. Once it is closed, only those that have come since.
    segments: Numbers,
    summary: Option<Summary>,
    is_closed: bool,
}

#[derive(Default)]
pub struct Volumes {
    /// By their first heights.
    all: BTreeMap<Height, Volume>,
    /// What the closed ones add to the size of the log.
    pub(super) bytes: u64,
    has_unsaved_changes: bool,
}

fn numbers(runs: &[(u32, u32)]) -> impl Iterator<Item = std::ops::RangeInclusive<u32>> {
    runs.iter().map(|&(first, last)| first..=last)
}

fn runs(numbers: &Numbers) -> Vec<(u32, u32)> {
    numbers.iter().map(|run| (*run.start(), *run.end())).collect()
}

impl Details {
    pub fn hash(&self) -> Hash {
        Hash::tagged("tollway/volume", self)
    }
}

impl Summary {
    fn has(&self, number: u32) -> bool {
        numbers(&self.segments).any(|run| run.contains(&number))
    }

    /// Those of the folder's `names`, which are sorted, that have its segments' numbers.
    pub fn names_among(&self, names: &[SegmentName]) -> Vec<SegmentName> {
        let in_run = |&(first, last): &(u32, u32)| {
            let start = names.partition_point(|name| name.number < first);
            names[start..].iter().copied().take_while(move |name| name.number <= last)
        };
        self.segments.iter().flat_map(in_run).collect()
    }
}

fn hash_of(names: &[SegmentName]) -> Hash {
    Hash::tagged("tollway/segment-names", &names)
}

impl Volumes {
    pub(super) fn add_segment(&mut self, volume: Height, number: u32) {
        let segments = &mut self.all.entry(volume).or_default().segments;
        if !segments.contains(&number) {
            segments.insert(number..=number);
        }
    }

    fn closed(&self) -> impl Iterator<Item = (Height, &Summary)> {
        let closed = self.all.iter().filter(|(_, volume)| volume.is_closed);
        closed.filter_map(|(first, volume)| Some((*first, volume.summary.as_ref()?)))
    }

    /// The segments that closed volumes need, which their `needed_by` may not show.
    pub(super) fn needed(&self) -> Numbers {
        self.closed().flat_map(|(_, summary)| numbers(&summary.segments)).collect()
    }

    /// A closed volume that has a segment with this number.
    pub fn closed_with(&self, number: u32) -> Option<Height> {
        self.closed().find(|(_, summary)| summary.has(number)).map(|(first, _)| first)
    }

    /// The first that begins at `from` or above.
    pub fn lowest_closed(&self, from: Height) -> Option<Height> {
        self.closed().map(|(first, _)| first).find(|&first| first >= from)
    }

    /// `None` unless the volume is closed.
    pub fn summary(&self, first: Height) -> Option<&Summary> {
        self.all.get(&first).filter(|volume| volume.is_closed)?.summary.as_ref()
    }

    /// Whether the volume's details with this hash are on disk already.
    pub fn has_details(&self, first: Height, details: Hash) -> bool {
        self.all
            .get(&first)
            .and_then(|it| it.summary.as_ref())
            .is_some_and(|it| it.details == details)
    }

    pub fn forget_summary(&mut self, first: Height) {
        let summary = self.all.get_mut(&first).and_then(|volume| volume.summary.take());
        self.has_unsaved_changes |= summary.is_some();
    }

    /// `None` if no summary has changed since the last call.
    pub fn take_unsaved(&mut self) -> Option<Summaries> {
        if !std::mem::take(&mut self.has_unsaved_changes) {
            return None;
        }
        let (mut volumes, mut covered, mut left_out) = (Vec::new(), Numbers::new(), Numbers::new());
        for (first, volume) in &self.all {
            let mut others = volume.segments.clone();
            if let Some(summary) = &volume.summary {
                covered.extend(numbers(&summary.segments));
                numbers(&summary.segments).for_each(|run| others.remove(run));
                volumes.push((*first, summary.clone()));
            }
            left_out.extend(others);
        }
        left_out.into_iter().for_each(|run| covered.remove(run));
        Some(Summaries { volumes, covered: runs(&covered) })
    }
}

impl Index {
    /// Takes the summaries that fit the folder's `names`, and leaves in those only the segments to read.
    /// Returns the highest block in them that has a finalization of its own.
    pub fn recall(&mut self, saved: Summaries, names: &mut Vec<SegmentName>) -> Height {
        let (mut covered, mut finalized) = (Numbers::from_iter(numbers(&saved.covered)), Height(0));
        for (first, summary) in saved.volumes {
            if hash_of(&summary.names_among(names)) != summary.names {
                numbers(&summary.segments).for_each(|run| covered.remove(run));
                self.volumes.has_unsaved_changes = true;
                continue;
            }
            for (page, &last_time) in self.paging.pages_of_volume(first).zip(&summary.times) {
                let closed = Closed { last: *page.end(), last_time, segments: [].into() };
                self.pages.insert(*page.start(), closed);
            }
            let last = *self.paging.volume_of(first).end();
            self.whole.insert(first.0..last.next().0);
            self.bare.extend(summary.bare.iter().map(|&(start, end)| start..end));
            let own = self.bare.gaps(&(first.0..last.next().0)).last();
            finalized = own.map_or(finalized, |run| Height(run.end - 1));
            self.top = last;
            self.volumes.bytes += summary.bytes;
            let volume = Volume { summary: Some(summary), is_closed: true, ..Volume::default() };
            self.volumes.all.insert(first, volume);
        }
        names.retain(|name| !covered.contains(&name.number));
        finalized
    }

    /// Whether a summary already accounts for what this segment has at the height.
    pub fn is_summarized(&self, segment: SegmentName, height: Height) -> bool {
        let volume = self.volumes.all.get(self.paging.volume_of(height).start());
        volume.and_then(|it| it.summary.as_ref()).is_some_and(|it| it.has(segment.number))
    }

    /// For a volume that is closed.
    pub fn open_volume(&mut self, first: Height, details: Details) {
        let Some(volume) = self.volumes.all.get_mut(&first).filter(|it| it.is_closed) else {
            return;
        };
        volume.is_closed = false;
        self.volumes.bytes -= volume.summary.as_ref().map_or(0, |summary| summary.bytes);
        let mut numbers = Vec::new();
        for (name, length, needed_by) in details.segments {
            // One of no length could not be read, and pruning removes only what is sealed.
            if !self.has_segment(name) {
                self.set_segment(name, length, length > 0);
            }
            let number = self.number_of(name).expect("it has just been added");
            self.volumes.add_segment(first, number);
            self.segments.entry(number).and_modify(|kept| {
                kept.needed_by = kept.needed_by.max(needed_by);
                kept.needed_from = kept.needed_from.min(first);
            });
            numbers.push(number);
        }
        for (page, positions) in self.paging.pages_of_volume(first).zip(details.pages) {
            let segments =
                positions.into_iter().map(|position| numbers[position as usize]).collect();
            self.pages.closed.entry(*page.start()).and_modify(|page| page.segments = segments);
        }
    }

    /// The open volumes. It forgets the summary of any that has a gap by now.
    pub fn open_volumes(&mut self) -> Vec<Height> {
        let open = self.volumes.all.iter().filter(|(_, volume)| !volume.is_closed);
        let open = Vec::from_iter(open.map(|(first, _)| *first));
        for &first in &open {
            let last = *self.paging.volume_of(first).end();
            if self.whole.get(&first.0).is_none_or(|run| run.end <= last.0) {
                self.volumes.forget_summary(first);
            }
        }
        open
    }

    /// `None` unless the volume can be closed now.
    pub fn describe_volume(&self, first: Height) -> Option<(Summary, Details)> {
        let (volume, heights) = (self.volumes.all.get(&first)?, self.paging.volume_of(first));
        let pages = self.paging.pages_of_volume(first).map(|it| self.pages.closed.get(it.start()));
        let pages = pages.collect::<Option<Vec<_>>>()?;
        // A summary knows its segments by number, which two copies of a log may share.
        let is_shared = |name: &SegmentName| {
            self.has_segment(*name)
                && (volume.segments.contains(&name.number)
                    || volume.segments.contains(&self.aliases[name]))
        };
        if volume.is_closed || self.pages.is_held(&heights) || self.aliases.keys().any(is_shared) {
            return None;
        }
        let (mut segments, mut bytes) = (Vec::new(), 0);
        for kept in volume.segments.iter().cloned().flatten().map(|it| self.segments.get(&it)) {
            let kept = kept.filter(|kept| kept.is_sealed)?;
            segments.push((kept.name, kept.length, kept.needed_by));
            if kept.needed_by <= *heights.end() {
                bytes += u64::from(kept.length);
            }
        }
        let names = Vec::from_iter(segments.iter().map(|(name, ..)| *name));
        let position =
            |number: &u32| Some(names.binary_search_by_key(number, |it| it.number).ok()? as u32);
        let positions = pages.iter().map(|page| page.segments.iter().map(position).collect());
        let details = Details { segments, pages: positions.collect::<Option<_>>()? };
        let within = heights.start().0..heights.end().next().0;
        let bare = self.bare.overlapping(&within);
        let summary = Summary {
            segments: runs(&volume.segments),
            names: hash_of(&names),
            bytes,
            times: pages.iter().map(|page| page.last_time).collect(),
            bare: bare.map(|run| (run.start.max(within.start), run.end.min(within.end))).collect(),
            details: details.hash(),
        };
        Some((summary, details))
    }

    /// Call it once the details are on disk. It does nothing if the volume has changed since it was described.
    pub fn close_volume(&mut self, first: Height, summary: Summary) {
        if self.describe_volume(first).is_none_or(|(now, _)| now != summary) {
            return;
        }
        for page in self.paging.pages_of_volume(first) {
            self.pages.closed.entry(*page.start()).and_modify(|page| page.segments = [].into());
        }
        let Volumes { all, bytes, has_unsaved_changes } = &mut self.volumes;
        *bytes += summary.bytes;
        *has_unsaved_changes |= all[&first].summary.as_ref() != Some(&summary);
        let closed = Volume { summary: Some(summary), is_closed: true, ..Volume::default() };
        let mut leaving = all.insert(first, closed).expect("it was described").segments;
        for run in all.values().flat_map(|volume| volume.segments.iter()) {
            if leaving.overlaps(run) {
                leaving.remove(run.clone());
            }
        }
        for number in leaving.into_iter().flatten() {
            self.bytes -= self.segments.remove(&number).map_or(0, |kept| u64::from(kept.length));
        }
    }

    /// The volumes that have any of those heights must be open.
    pub(super) fn prune_volumes(&mut self, Range { start: from, end: below }: Range<Height>) {
        let [lowest, kept] = [from, below].map(|height| *self.paging.volume_of(height).start());
        for (_, volume) in self.volumes.all.extract_if(from.min(kept)..kept, |_, _| true) {
            self.volumes.has_unsaved_changes |= volume.summary.is_some();
        }
        if lowest < from {
            self.volumes.forget_summary(lowest);
        }
        if kept < below {
            self.volumes.forget_summary(kept);
        }
    }

    #[cfg(test)]
    pub fn segments_in_memory(&self) -> usize {
        self.segments.len()
    }
}
