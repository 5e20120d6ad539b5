//! What the files of a backup hold together: whether a node could use them, and what it would lack.

use std::collections::{BTreeMap, BTreeSet};

use rangemap::RangeSet;
use tollway_core::history::{Expiry, SEGMENT_HEIGHTS, Seating};
use tollway_history::ShareName;
use tollway_node::epochs::files::Name as EpochName;
use tollway_protocol::{ChainSpec, Hash, Height, PublicKey, Timestamp, decode};

use super::{
    BlockId, Contents,
    blocks::{Blocks, Borrowed},
};
use crate::reach::{Point, Reach};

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
    #[error("a certified slice of block {0}, which is open, is damaged or missing")]
    Slice(Height),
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
    pub(super) headers: RangeSet<u64>,
    pub(super) committed: RangeSet<u64>,
    pub(super) stored: RangeSet<u64>,
    /// The slices whose transfers it has, and those of which it has a proof.
    stored_slices: BTreeSet<Point>,
    proved_slices: BTreeSet<Point>,
    /// Of the newest block.
    pub(super) time: Timestamp,
    /// The height of each state, and of the block that carries it.
    pub(super) snapshots: BTreeMap<Height, Height>,
    /// The sound shares that no header rules out, and their heights.
    pub(super) shares: BTreeSet<ShareName>,
    shared: RangeSet<u64>,
    /// Those of them that a header shows to be of this chain.
    pub(super) matched: BTreeSet<ShareName>,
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
    pub expiry: Option<Expiry>,
    /// It has given up all below this block.
    pub first_height: Height,
    /// The heights that a quorum has just said that it keeps.
    pub kept_by_validators: RangeSet<u64>,
    /// The node's files in the section.
    pub present: &'a BTreeSet<String>,
}

fn epoch_name(name: &str) -> Option<EpochName> {
    decode(&hex::decode(name).ok()?).ok()
}

/// A joiner may have a seat in one run of heights, and none in the next.
pub(super) fn seated_heights(seating: &Seating, node: &PublicKey) -> RangeSet<u64> {
    let seated = seating.runs().filter(|(_, code)| seating.seat(*code, node).is_some());
    let heights = seated.map(|(run, _)| run.start().0..run.end().0.saturating_add(1));
    heights.filter(|run| !run.is_empty()).collect()
}

impl Inventory {
    /// Of the files that can be read whole. `is_on_chain` has the headers' verdict on the last block of each
    /// share, where there is a header. A validator keeps the shares of a chain that was given up, and those
    /// stand for no block of this one.
    pub fn of<'a>(
        files: impl IntoIterator<Item = Entry<'a>>,
        is_on_chain: &BTreeMap<BlockId, bool>,
    ) -> Self {
        let (mut all, mut logs) = (Self::default(), Vec::new());
        for Entry { name, contents, is_whole } in files {
            let Some(contents) = contents.filter(|_| is_whole) else { continue };
            all.proved_slices.extend(contents.last_slice());
            let verdict = BlockId::ending_share(name).and_then(|last| is_on_chain.get(&last));
            match contents {
                _ if verdict == Some(&false) => {}
                Contents::Unsound => all.unsound.push(name.into()),
                Contents::Sound => {
                    let share = ShareName::parse(name.as_bytes());
                    all.shares.extend(share);
                    all.matched.extend(share.filter(|_| verdict == Some(&true)));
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
                Contents::Open(_) => {}
            }
        }
        all.add_blocks(&logs);
        let segments = all.shares.iter().map(|share| share.segment);
        all.shared = segments.map(|it| it.first.0..it.last.next().0).collect();
        all
    }

    fn add_blocks(&mut self, files: &[&Blocks]) {
        let layouts = files.iter().filter_map(|blocks| blocks.layout.as_ref());
        let layouts = BTreeMap::from_iter(layouts.map(|layout| (layout.salt, layout)));
        let last_state = self.snapshots.keys().next_back().copied().unwrap_or_default();
        let is_lost = |Borrowed { height, salt, bytes }: &Borrowed| match layouts.get(salt) {
            Some(layout) => !layout.has(bytes),
            // Up to that state, the other file may have been pruned.
            None => *height > last_state,
        };
        for blocks in files {
            let mut stored = RangeSet::from_iter(blocks.stored.clone());
            let borrowed = blocks.layout.iter().flat_map(|layout| &layout.borrowed);
            for Borrowed { height, .. } in borrowed.filter(|it| is_lost(it)) {
                stored.remove(height.0..height.next().0);
            }
            let intact = blocks.open_slices().filter(|slice| !slice.borrowed.iter().any(is_lost));
            self.stored_slices.extend(intact.map(|slice| slice.point));
            self.stored.extend(stored);
            self.committed.extend(blocks.committed.clone());
            self.time = self.time.max(blocks.time);
            self.recorded.extend(blocks.mark.map(|mark| (mark.first_height, mark.change)));
        }
    }

    /// The highest committed block that is held whole.
    pub fn tip(&self) -> Height {
        Height(self.committed.intersection(&self.stored).last().map_or(0, |run| run.end - 1))
    }

    /// With what the node's own folder claims.
    pub fn reach(&self, nodes_claims: &[Point]) -> Reach {
        let (tip, held) = (self.tip(), self.proved_slices.intersection(&self.stored_slices));
        let open = held.filter(|slice| slice.height == tip.next()).max();
        let claims = self.proved_slices.iter().chain(nodes_claims).copied();
        Reach::of(open.copied().unwrap_or(Point::whole(tip)), claims)
    }

    /// What it lacks above its last whole block, by those claims.
    pub fn lost_end(&self, nodes_claims: &[Point]) -> Option<Loss> {
        let (reach, next) = (self.reach(nodes_claims), self.tip().next());
        if !reach.falls_short() {
            None
        } else if reach.claimed < Point::whole(next) {
            Some(Loss::Slice(next))
        } else {
            Some(Loss::Block(next))
        }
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
        // A share stands for a block that was pruned, and not for an unexpired one of which half is left.
        let (mut logged, mut pruned) = (&self.committed | &self.stored, self.shared.clone());
        logged.remove(0..self.first_surely_unexpired(release).0);
        logged.into_iter().for_each(|run| pruned.remove(run));
        let first_shared = self.shared.first().map(|run| run.start);
        let unlinked = first_gap(&self.headers | &self.committed, first_shared);
        let held = &whole | &pruned;
        let gap = self.required(release).iter().find_map(|run| held.gaps(run).next());
        let missing = gap.map(|gap| Loss::Block(Height(gap.start)));
        missing.or(unlinked.map(Loss::Header)).or(self.lost_end(&[]))
    }

    /// The blocks that the node has to keep, whole or as shares, whatever its files show.
    fn required(&self, release: &Release) -> RangeSet<u64> {
        let Release { spec, node, .. } = *release;
        let seating = Seating::of(spec, spec.epoch_at(self.tip()), SEGMENT_HEIGHTS);
        let mut required = seated_heights(&seating, &node);
        required.insert(self.first_surely_unexpired(release).min(self.tip()).0..u64::MAX);
        required.remove(0..release.first_height.0.max(1));
        required.remove(self.tip().next().0..u64::MAX);
        required
    }

    /// No block from this one up has expired, whatever the times of those that the backup lacks.
    pub(super) fn first_surely_unexpired(&self, release: &Release) -> Height {
        let by_count =
            |expiry: Expiry| expiry.first_unexpired((self.tip(), self.time), |_| self.tip());
        release.expiry.map_or(Height(1), by_count)
    }

    /// The block after its last, if it has any later header. A node writes a block before its header. Of blocks
    /// that are committed together, it writes only the last one's header at once.
    pub fn header_beyond_tip(&self) -> Option<Height> {
        Some(self.tip().next()).filter(|next| self.headers.overlaps(&(next.0..u64::MAX)))
    }
}
