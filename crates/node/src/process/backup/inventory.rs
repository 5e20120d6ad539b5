//! What the files of a backup hold together: whether a node could use them, and which it can do without.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rangemap::RangeSet;
use tollway_protocol::{ChainSpec, Height, PublicKey, Timestamp};

use super::{
    Contents, Section,
    blocks::{Blocks, number_of},
    contents::includes,
    share_names,
};
use crate::{history::ShareName, limits};

/// Why a node that is restored alone could not use all that it is given.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Flaw {
    #[error("it lacks the header of block {0}, which links its newest blocks to the older ones")]
    Header(Height),
    #[error("it lacks block {0}, without which its last saved state does not lead to its newest")]
    Block(Height),
}

/// One file of a backup.
pub struct Entry<'a> {
    pub name: &'a str,
    /// What it held when it was examined, if it ever was.
    pub contents: Option<&'a Contents>,
    /// Whether all its parts can be read.
    pub is_whole: bool,
}

#[derive(Default)]
pub struct Inventory {
    headers: RangeSet<u64>,
    committed: RangeSet<u64>,
    stored: RangeSet<u64>,
    /// Of the newest block.
    time: Timestamp,
    /// The height of each state, and of the block that carries it.
    snapshots: BTreeMap<Height, Height>,
    shares: BTreeSet<ShareName>,
    shared: RangeSet<u64>,
}

/// What tells a file that a node has given up from one that it has lost.
pub struct Release<'a> {
    pub spec: &'a ChainSpec,
    pub node: PublicKey,
    pub retention: Option<Duration>,
    /// The node's files in the section.
    pub present: &'a BTreeSet<String>,
}

impl Release<'_> {
    fn period(&self) -> Option<Duration> {
        Some(self.retention?.max(limits::least_retention(self.spec.longest_lifetime())))
    }
}

impl Inventory {
    /// Of the files that can be read whole.
    pub fn of<'a>(files: impl IntoIterator<Item = Entry<'a>>) -> Self {
        let mut all = Self::default();
        for Entry { name, contents, is_whole } in files {
            match contents.filter(|_| is_whole).unwrap_or(&Contents::Unsound) {
                Contents::Unsound => {}
                Contents::Sound => all.shares.extend(ShareName::parse(name.as_bytes())),
                Contents::Snapshot { state, carrier } => {
                    all.snapshots.insert(*state, carrier.height);
                }
                Contents::Headers(heights) => all.headers.extend(heights.clone()),
                Contents::Blocks(blocks) => {
                    all.committed.extend(blocks.committed.clone());
                    all.stored.extend(blocks.stored.clone());
                    all.time = all.time.max(blocks.time);
                }
            }
        }
        let segments = all.shares.iter().map(|share| share.segment);
        all.shared = segments.map(|it| it.first.0..it.last.next().0).collect();
        all
    }

    /// The highest committed block that is held whole.
    pub fn tip(&self) -> Height {
        Height(self.committed.intersection(&self.stored).last().map_or(0, |run| run.end - 1))
    }

    /// A node believes only the headers that link to its newest block, and only the shares that those name.
    /// So a hole above `earlier_tip` would hide all that the earlier backup proved.
    pub fn flaw(&self, earlier_tip: Option<Height>) -> Option<Flaw> {
        let first_gap = |heights: &RangeSet<u64>, first: Height, last: Height| {
            let wanted = first.0..last.next().max(first).0;
            heights.gaps(&wanted).next().map(|gap| Height(gap.start))
        };
        let last_header = Height(self.headers.last().map_or(1, |run| run.end - 1));
        let lowest = last_header.min(earlier_tip.unwrap_or(last_header));
        let unlinked = first_gap(&(&self.headers | &self.committed), lowest, self.tip());
        let newest = self.snapshots.last_key_value().map(|(state, carrier)| (*state, *carrier));
        let (state, carrier) = newest.unwrap_or_default();
        let whole = &self.committed & &self.stored;
        let unreached = first_gap(&whole, state.next(), carrier.max(self.tip()));
        unlinked.map(Flaw::Header).or(unreached.map(Flaw::Block))
    }

    /// The names of those of a section's `files` that a backup with no flaw can do without.
    pub fn spent(&self, section: Section, files: &[Entry], release: &Release) -> BTreeSet<String> {
        let is_gone = |file: &Entry| !release.present.contains(file.name);
        let newest = Vec::from_iter(self.snapshots.keys().rev().take(limits::SNAPSHOTS_KEPT));
        let validators = release.spec.genesis().validators.len();
        let own_shares = &share_names(release.present) & &self.shares;
        let is_spent = |file: &&Entry| match (section, file.contents) {
            (Section::Snapshots, Some(Contents::Snapshot { state, .. })) => {
                !newest.contains(&state)
            }
            (Section::Snapshots, _) => true,
            // The node has made the share again, or it is a second share and the node has the first.
            (Section::Shares, _) => {
                let share = ShareName::parse(file.name.as_bytes());
                is_gone(file)
                    && share.is_some_and(|it| it.first_share(validators).is_among(&own_shares))
            }
            (_, Some(Contents::Blocks(blocks))) => {
                is_gone(file)
                    && (self.has_expired(blocks, release)
                        || (!file.is_whole && self.has_all(blocks)))
            }
            (Section::Blocks, None) => is_gone(file) && self.lacks_no_block(release),
            _ => false,
        };
        let (spent, kept): (Vec<_>, Vec<_>) = files.iter().partition(is_spent);
        let mut needed = BTreeSet::new();
        for file in kept {
            if let Some(Contents::Blocks(blocks)) = file.contents {
                needed.extend(blocks.needs.iter().copied().map(Some));
            }
        }
        let is_needed = |file: &Entry| needed.contains(&number_of(file.name));
        spent.into_iter().filter(|file| !is_needed(file)).map(|file| file.name.into()).collect()
    }

    fn has_all(&self, blocks: &Blocks) -> bool {
        includes(&self.committed, &blocks.committed) && includes(&self.stored, &blocks.stored)
    }

    /// If so, it can do without a damaged file whose heights were never known.
    fn lacks_no_block(&self, release: &Release) -> bool {
        let Release { spec, node, .. } = *release;
        let (whole, end) = (&self.committed & &self.stored, self.tip().next().0);
        let unexpired = self.first_unexpired(release).0.max(1);
        let first_seat = spec.committees().find(|epoch| epoch.index_of(&node).is_some());
        let seated = first_seat.filter(|_| spec.epoch_at(self.tip()).index_of(&node).is_some());
        let first_shared = seated.map_or(end, |epoch| epoch.first_height().0.clamp(1, end));
        whole.gaps(&(unexpired..end)).next().is_none()
            && (&whole | &self.shared).gaps(&(first_shared..end)).next().is_none()
    }

    /// By the number of blocks since.
    fn first_unexpired(&self, release: &Release) -> Height {
        let interval = release.spec.epoch_at(self.tip()).rules().block_interval();
        let first = |period: Duration| self.tip().minus(period.div_duration_f64(interval) as u64);
        release.period().map_or(Height::GENESIS, first)
    }

    /// The conditions on which a node prunes, judged by what the backup itself holds.
    fn has_expired(&self, blocks: &Blocks, release: &Release) -> bool {
        let Release { spec, node, .. } = *release;
        let Some(period) = release.period() else { return false };
        let heights = blocks.heights();
        let Some(last) = heights.iter().map(|run| Height(run.end - 1)).max() else { return true };
        let had_seat = spec.epoch_at(last).index_of(&node).is_some();
        let keeps_shares = had_seat && spec.epoch_at(self.tip()).index_of(&node).is_some();
        blocks.time < self.time.minus(period)
            && last < self.first_unexpired(release)
            && self.snapshots.keys().next_back().is_some_and(|&state| last < state)
            && includes(&self.headers, &blocks.committed)
            && (!keeps_shares || includes(&self.shared, &heights))
    }
}
