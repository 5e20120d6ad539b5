//! What the files of a backup hold together: whether a node could use them, and which it can do without.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rangemap::RangeSet;
use tollway_core::history::{SEGMENT_HEIGHTS, Seating};
use tollway_history::ShareName;
use tollway_node::{epochs::files::Name as EpochName, limits};
use tollway_protocol::{ChainSpec, Hash, Height, PublicKey, Timestamp, decode};

use super::{
    Contents, Section,
    blocks::{Blocks, Borrowed, number_of},
    contents::includes,
    share_names,
};

/// Why a node that is restored alone could not use all that it is given.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Flaw {
    #[error("it lacks the header of block {0}, which links its newest blocks to the older ones")]
    Header(Height),
    #[error("it lacks block {0}, without which its last saved state does not lead to its newest")]
    Block(Height),
}

/// Something that a backup should have, and of which the node had no sound copy to give.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Loss {
    #[error("block {0} is damaged or missing")]
    Block(Height),
    #[error("the header of block {0}, which its shares need, is damaged or missing")]
    Header(Height),
    #[error("data/epochs/{0} is damaged")]
    Epoch(String),
    #[error("data/epochs lacks the change that takes effect at block {0}")]
    Change(Height),
    #[error("shares/{0} is damaged")]
    Share(String),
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
    /// For each file of blocks, the time of its last and the height of its first.
    starts: Vec<(Timestamp, u64)>,
    /// The names of the files that fail their check.
    unsound: Vec<String>,
    last_handover: Option<Height>,
    /// The changes in its files of epochs, and those that its blocks have recorded, by their first height.
    boundaries: BTreeSet<Hash>,
    recorded: BTreeMap<Height, Hash>,
}

/// What tells a file that a node has given up from one that it has lost.
pub struct Release<'a> {
    pub spec: &'a ChainSpec,
    pub node: PublicKey,
    pub retention: Option<Duration>,
    /// It has given up all below this block.
    pub first_height: Height,
    /// Where it keeps no share itself, it prunes only these heights.
    pub kept_by_validators: RangeSet<u64>,
    /// The node's files in the section.
    pub present: &'a BTreeSet<String>,
}

impl Release<'_> {
    fn period(&self) -> Option<Duration> {
        Some(self.retention?.max(limits::least_retention(self.spec.longest_lifetime())))
    }
}

fn epoch_name(name: &str) -> Option<EpochName> {
    decode(&hex::decode(name).ok()?).ok()
}

impl Inventory {
    /// Of the files that can be read whole.
    pub fn of<'a>(files: impl IntoIterator<Item = Entry<'a>>) -> Self {
        let (mut all, mut logs) = (Self::default(), Vec::new());
        for Entry { name, contents, is_whole } in files {
            let Some(contents) = contents.filter(|_| is_whole) else { continue };
            match contents {
                Contents::Unsound => all.unsound.push(name.into()),
                Contents::Sound => {
                    all.shares.extend(ShareName::parse(name.as_bytes()));
                    match epoch_name(name) {
                        Some(EpochName::Handover(height)) => {
                            all.last_handover = all.last_handover.max(Some(height));
                        }
                        Some(EpochName::Boundary(change)) => drop(all.boundaries.insert(change)),
                        _ => {}
                    }
                }
                Contents::Snapshot { state, carrier } => {
                    all.snapshots.insert(*state, carrier.height);
                }
                Contents::Headers(heights) => all.headers.extend(heights.clone()),
                Contents::Blocks(blocks) => logs.push(blocks),
            }
        }
        all.add_blocks(&logs);
        let segments = all.shares.iter().map(|share| share.segment);
        all.shared = segments.map(|it| it.first.0..it.last.next().0).collect();
        all
    }

    fn add_blocks(&mut self, files: &[&Blocks]) {
        let layouts = files.iter().filter_map(|blocks| blocks.layout.as_ref());
        let holes =
            BTreeMap::from_iter(layouts.map(|it| (it.salt, RangeSet::from_iter(it.holes.clone()))));
        for blocks in files {
            let mut stored = RangeSet::from_iter(blocks.stored.clone());
            for Borrowed { height, salt, bytes } in blocks.layout.iter().flat_map(|it| &it.borrowed)
            {
                if holes.get(salt).is_some_and(|holes| holes.overlaps(bytes)) {
                    stored.remove(height.0..height.next().0);
                }
            }
            self.stored.extend(stored);
            self.committed.extend(blocks.committed.clone());
            self.time = self.time.max(blocks.time);
            self.recorded.extend(blocks.mark.map(|mark| (mark.first_height, mark.change)));
            let first = blocks.heights().iter().map(|run| run.start).min();
            self.starts.extend(first.map(|first| (blocks.time, first)));
        }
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

    /// What a node that is restored alone would lack of its past.
    pub fn loss(&self, release: &Release) -> Option<Loss> {
        let (whole, end) = (&self.committed & &self.stored, self.tip().next().0);
        let validators = release.spec.genesis().validators.len();
        for name in &self.unsound {
            match (epoch_name(name), ShareName::parse(name.as_bytes())) {
                (Some(EpochName::Handover(height)), _) if Some(height) < self.last_handover => {}
                (Some(EpochName::Handover(_) | EpochName::Boundary(_)), _) => {
                    return Some(Loss::Epoch(name.clone()));
                }
                (_, Some(share)) if !share.first_share(validators).is_among(&self.shares) => {
                    // A node makes a share again from its own blocks.
                    let heights = share.segment.first.0..share.segment.last.next().0;
                    if whole.gaps(&heights).next().is_some() {
                        return Some(Loss::Share(name.clone()));
                    }
                }
                _ => {}
            }
        }
        if let Some((&height, _)) = self.recorded.iter().find(|it| !self.boundaries.contains(it.1))
        {
            return Some(Loss::Change(height));
        }
        let first_gap = |held: RangeSet<u64>, first: Option<u64>| {
            held.gaps(&(first?.max(release.first_height.0).min(end)..end))
                .next()
                .map(|gap| Height(gap.start))
        };
        let expiry = release.period().map(|period| self.time.minus(period));
        let unexpired = self.starts.iter().filter(|(time, _)| Some(*time) >= expiry);
        let first = unexpired.map(|&(_, first)| first.max(self.first_unexpired(release).0)).min();
        // A share stands for a block that was pruned, and not for an unexpired one of which half is left.
        let (mut logged, mut pruned) = (&self.committed | &self.stored, self.shared.clone());
        logged.remove(0..first.unwrap_or(end).max(1));
        logged.into_iter().for_each(|run| pruned.remove(run));
        let first = first.into_iter().chain([self.first_required(release)]).min();
        let first_shared = self.shared.first().map(|run| run.start);
        let unlinked = first_gap(&self.headers | &self.committed, first_shared);
        first_gap(&whole | &pruned, first).map(Loss::Block).or(unlinked.map(Loss::Header))
    }

    /// The node has to keep every block from this one up, whole or as a share, whatever its files show.
    fn first_required(&self, release: &Release) -> u64 {
        let Release { spec, node, .. } = *release;
        // A node counts blocks by the interval that held at its start.
        let intervals = spec.epochs().map(|epoch| epoch.rules().block_interval());
        let unexpired = release
            .period()
            .zip(intervals.max())
            .map(|(period, interval)| self.tip().minus(period.div_duration_f64(interval) as u64));
        let seating = Seating::of(spec, spec.epoch_at(self.tip()), SEGMENT_HEIGHTS);
        let runs = Vec::from_iter(seating.runs()).into_iter().rev();
        let seated = runs.take_while(|(_, code)| seating.seat(*code, &node).is_some()).last();
        let first_shared = seated.map_or(self.tip(), |(heights, _)| *heights.start());
        unexpired.unwrap_or_default().min(first_shared).0.max(1)
    }

    /// The block after its last, if it has that one's header. A node writes a block before its header.
    pub fn header_beyond_tip(&self) -> Option<Height> {
        Some(self.tip().next()).filter(|next| self.headers.contains(&next.0))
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
            // The node has made the share again. Nothing tells a second share that it has lost from one
            // that it has dropped, so the first share takes the place only of a damaged one.
            (Section::Shares, contents) => {
                let is_sound = file.is_whole && contents == Some(&Contents::Sound);
                let successor = ShareName::parse(file.name.as_bytes())
                    .map(|it| if is_sound { it } else { it.first_share(validators) });
                is_gone(file) && successor.is_some_and(|it| it.is_among(&own_shares))
            }
            (_, Some(Contents::Blocks(blocks))) => {
                is_gone(file)
                    && (self.has_expired(blocks, release)
                        || (!file.is_whole && self.has_all(blocks)))
            }
            (Section::Blocks, None | Some(Contents::Unsound)) => {
                is_gone(file) && self.lacks_no_block(release)
            }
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
        let elsewhere = &self.shared | &release.kept_by_validators;
        let given_up = release.first_height.0.clamp(1, end);
        whole.gaps(&(unexpired..end)).next().is_none()
            && (&whole | &elsewhere).gaps(&(given_up..end)).next().is_none()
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
        let is_kept_elsewhere = if keeps_shares {
            includes(&self.shared, &heights)
        } else {
            includes(&(&self.shared | &release.kept_by_validators), &blocks.stored)
        };
        blocks.time < self.time.minus(period)
            && last < self.first_unexpired(release)
            && self.snapshots.keys().next_back().is_some_and(|&state| last < state)
            && includes(&self.headers, &blocks.committed)
            && is_kept_elsewhere
    }
}
