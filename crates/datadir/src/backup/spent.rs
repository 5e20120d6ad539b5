//! Which files a backup can do without.
//!
//! A block leaves only if the backup can decode it from shares whose hash is in its headers, or if a quorum
//! has just said that it keeps the block. That the node has deleted it proves nothing: it may have lost it.

use std::collections::{BTreeMap, BTreeSet};

use rangemap::RangeSet;
use tollway_history::ShareName;
use tollway_node::limits::SNAPSHOTS_KEPT;
use tollway_protocol::Height;

use super::{
    Contents, Entry, Inventory, Release, Section,
    blocks::{Blocks, number_of},
    contents::includes,
    share_names,
};

/// Where else the blocks are.
struct Cover {
    /// The backup has a share of this chain.
    shared: RangeSet<u64>,
    /// It has enough shares to decode them, or the validators keep them.
    kept: RangeSet<u64>,
}

impl Inventory {
    /// The names of those of a section's `files` that a backup with no flaw can do without.
    pub fn spent(&self, section: Section, files: &[Entry], release: &Release) -> BTreeSet<String> {
        let is_gone = |file: &Entry| !release.present.contains(file.name);
        let newest = Vec::from_iter(self.snapshots.keys().rev().take(SNAPSHOTS_KEPT));
        let (cover, own_shares) =
            (self.cover(release), &share_names(release.present) & &self.shares);
        let is_spent = |file: &&Entry| match (section, file.contents) {
            (Section::Snapshots, Some(Contents::Snapshot { state, .. })) => {
                !newest.contains(&state)
            }
            (Section::Snapshots, _) => true,
            (Section::Shares, _) => {
                is_gone(file) && is_replaced(file, &own_shares, &cover, release)
            }
            (_, Some(Contents::Blocks(blocks))) => {
                is_gone(file)
                    && self.has_closed(blocks, &cover)
                    && (self.is_pruned(blocks, &cover, release)
                        || (!file.is_whole && self.has_all(blocks)))
            }
            (Section::Blocks, None | Some(Contents::Unsound)) => {
                is_gone(file) && self.lacks_no_block(&cover, release)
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

    fn cover(&self, release: &Release) -> Cover {
        let validators = release.spec.genesis().validators.len();
        let mut numbers = BTreeMap::<_, BTreeSet<_>>::new();
        for share in &self.matched {
            if let Some((code, _)) = share.seat(validators) {
                numbers.entry((share.segment, code)).or_default().insert(share.number());
            }
        }
        let mut cover = Cover { shared: RangeSet::new(), kept: release.kept_by_validators.clone() };
        for ((segment, code), numbers) in numbers {
            let heights = segment.first.0..segment.last.next().0;
            if numbers.len() >= code.needed() {
                cover.kept.insert(heights.clone());
            }
            cover.shared.insert(heights);
        }
        cover
    }

    /// Whether the blocks of the file's slices are whole elsewhere.
    fn has_closed(&self, blocks: &Blocks, cover: &Cover) -> bool {
        let whole = &self.committed & &self.stored;
        includes(&(&whole | &cover.kept), &blocks.sliced_heights())
    }

    fn has_all(&self, blocks: &Blocks) -> bool {
        includes(&self.committed, &blocks.committed) && includes(&self.stored, &blocks.stored)
    }

    /// If so, it can do without a file in which no block is known to be.
    fn lacks_no_block(&self, cover: &Cover, release: &Release) -> bool {
        let Release { spec, node, .. } = *release;
        let (whole, end) = (&self.committed & &self.stored, self.tip().next().0);
        let unexpired = self.first_surely_unexpired(release).0;
        let first_seat = spec.committees().find(|epoch| epoch.index_of(&node).is_some());
        let seated = first_seat.filter(|_| spec.epoch_at(self.tip()).index_of(&node).is_some());
        let first_shared = seated.map_or(end, |epoch| epoch.first_height().0.clamp(1, end));
        let given_up = release.first_height.0.clamp(1, end);
        !self.reach(&[]).falls_short()
            && whole.gaps(&(unexpired..end)).next().is_none()
            && (&whole | &cover.kept).gaps(&(given_up..end)).next().is_none()
            && (&whole | &cover.shared).gaps(&(first_shared..end)).next().is_none()
    }

    /// The conditions on which a node prunes, judged by what the backup itself holds.
    fn is_pruned(&self, blocks: &Blocks, cover: &Cover, release: &Release) -> bool {
        let Release { spec, node, expiry: Some(expiry), .. } = *release else { return false };
        let heights = blocks.heights();
        let Some(last) = heights.iter().map(|run| Height(run.end - 1)).max() else {
            return self.lacks_no_block(cover, release);
        };
        let had_seat = spec.epoch_at(last).index_of(&node).is_some();
        let keeps_shares = had_seat && spec.epoch_at(self.tip()).index_of(&node).is_some();
        // Only the time of the file's last block is known, and only that block matters.
        let lowest_since = |time| if blocks.time < time { last.next() } else { last };
        last < expiry.first_unexpired((self.tip(), self.time), lowest_since)
            && self.snapshots.keys().next_back().is_some_and(|&state| last < state)
            && includes(&self.headers, &blocks.committed)
            && includes(&cover.kept, &blocks.stored)
            && (!keeps_shares || includes(&cover.shared, &heights))
    }
}

/// Whether the node has made the share again, as one of the sound `own` ones. Nothing tells a second share
/// that it has lost from one that it has dropped. So the first takes the place only of a damaged second, and
/// only while its sound rows are needed by nobody.
fn is_replaced(file: &Entry, own: &BTreeSet<ShareName>, cover: &Cover, release: &Release) -> bool {
    let Some(share) = ShareName::parse(file.name.as_bytes()) else { return false };
    let is_sound = file.is_whole && file.contents == Some(&Contents::Sound);
    let first = share.first_share(release.spec.genesis().validators.len());
    let heights = share.segment.first.0..share.segment.last.next().0;
    share.is_among(own) || (!is_sound && first.is_among(own) && includes(&cover.kept, &[heights]))
}
