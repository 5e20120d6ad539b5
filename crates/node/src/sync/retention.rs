//! Which blocks this node has to keep, and which of those it lacks.
//!
//! Pruning, backfill, refusals, the status and the metrics all ask here. So a block is called
//! `pruned` only if the node need not fetch it. A validator has to keep every block, whole or as a share.

use std::{ops::Range, sync::Arc, time::Duration};

use rangemap::RangeSet;
use tollway_core::history::{Census, Expiry, Run, Thresholds};
use tollway_history::{Shelves, old_blocks::OldBlocks};
use tollway_protocol::{Height, Timestamp, Transfer};
use tollway_store::{Search, Store};

use super::Snapshots;
use crate::Setup;

#[derive(Clone)]
pub struct Retention {
    store: Store,
    /// `None` keeps all blocks whole.
    expiry: Option<Expiry>,
    lifetime: Duration,
    first_height: Height,
    shelves: Option<Arc<Shelves>>,
}

impl Retention {
    pub fn new(store: Store, shelves: Option<Arc<Shelves>>, setup: &Setup) -> Self {
        Self {
            store,
            expiry: setup.retention.map(|period| Expiry::new(period, &setup.spec)),
            lifetime: setup.spec.longest_lifetime(),
            first_height: setup.first_height.max(Height(1)),
            shelves,
        }
    }

    /// `None` while the node is a follower.
    fn shelves(&self) -> Option<&Shelves> {
        self.shelves.as_deref().filter(|shelves| shelves.is_seated())
    }

    /// Whether it deletes blocks without keeping shares of them.
    pub fn prunes(&self) -> bool {
        self.expiry.is_some() && self.shelves().is_none()
    }

    /// `None` keeps all. It goes by the store, which knows its newest block even while the chain is being loaded.
    pub fn first_unexpired(&self) -> Option<Height> {
        let newest = (*self.store.history()?.end(), self.store.history_reach()?);
        Some(self.expiry?.first_unexpired(newest, |time| self.store.lowest_since(time)))
    }

    /// Whether a block of this time or an earlier one may be among those to keep.
    fn covers_time(&self, time: Timestamp) -> bool {
        let first_later = self.store.height_at(time.plus(Duration::from_millis(1)));
        first_later.is_none_or(|height| height > self.floor())
    }

    /// What `blocks` say of each transfer, or `None` where that may yet change.
    ///
    /// It is final once the unbroken history reaches a block later than the transfer's expiry,
    /// unless a block that could hold it may still be fetched.
    pub async fn search(
        &self,
        blocks: &dyn OldBlocks,
        transfers: &[Transfer],
    ) -> Vec<Option<Search>> {
        // Read before the search, so that the search takes in every block up to this one.
        let reach = self.store.history_reach().unwrap_or_default();
        let (losses, had_gaps) = (self.store.losses(), !self.gaps().is_empty());
        let found = blocks.find(transfers).await;
        // Damage may be found and repaired during the search, and show as a gap at neither end of it.
        let has_gaps = had_gaps || !self.gaps().is_empty() || self.store.losses() != losses;
        let is_final = |(transfer, found): (&Transfer, Search)| {
            let is_above_floor = || {
                self.store.lowest_since(transfer.expires_at.minus(self.lifetime)) >= self.floor()
            };
            let may_be_fetched = found == Search::Pruned
                && (self.covers_time(transfer.expires_at)
                    || (has_gaps && self.floor() == Height(1)))
                && (has_gaps || is_above_floor());
            (transfer.expires_at < reach && !may_be_fetched).then_some(found)
        };
        transfers.iter().zip(found).map(is_final).collect()
    }

    /// The lowest block that the node has to keep, whether or not it has it.
    pub fn floor(&self) -> Height {
        let unexpired = self.first_unexpired().filter(|_| self.prunes());
        unexpired.unwrap_or_default().max(self.first_height)
    }

    /// The blocks below this one were given up.
    pub fn first_height(&self) -> Height {
        self.first_height
    }

    /// The lowest block that the node fetches if a peer has it. A validator does so even below its
    /// `first_height`, or wiping validators one by one would lose the blocks that are left there.
    pub fn first_wanted(&self) -> Height {
        if self.shelves().is_some() { Height(1) } else { self.floor() }
    }

    /// The blocks to fetch into the log, ascending. An expired one is wanted until some honest validator
    /// has sealed it, since its segment may never be whole.
    pub fn wanted(&self, census: &Census, thresholds: Thresholds) -> Vec<Run> {
        let mut sealed = self.shared();
        let is_known = census.validators.len() >= thresholds.quorum();
        for stretch in census.stretches(&(Height(1)..=self.store.next_height())) {
            if !is_known || stretch.with_shares > thresholds.faults() {
                sealed.insert(stretch.heights.start().0..stretch.heights.end().next().0);
            }
        }
        self.missing(self.first_wanted(), sealed)
    }

    /// The committed blocks that the node has to keep and lacks, ascending.
    pub fn gaps(&self) -> Vec<Run> {
        self.missing(self.floor(), self.shared())
    }

    /// The block from which the node has every one, whole or as a share.
    pub fn earliest(&self) -> Option<Height> {
        let (top, mut kept) = (*self.store.history()?.end(), self.shared());
        kept.extend(self.store.runs(Height(1)).iter().map(|run| run.start().0..run.end().next().0));
        kept.get(&top.0).map(|run| Height(run.start))
    }

    fn shared(&self) -> RangeSet<u64> {
        self.shelves().map(Shelves::kept).unwrap_or_default()
    }

    /// The log's gaps from a height up, but for the blocks that have expired and are `sealed`.
    fn missing(&self, from: Height, mut sealed: RangeSet<u64>) -> Vec<Run> {
        // Read first, so that whatever has been pruned by then has expired by the next line.
        let gaps = self.store.gaps(from);
        sealed.remove(self.first_unexpired().unwrap_or_default().0..u64::MAX);
        let mut missing = Vec::new();
        for gap in gaps {
            let heights = gap.start().0..gap.end().next().0;
            missing
                .extend(sealed.gaps(&heights).map(|run| Height(run.start)..=Height(run.end - 1)));
        }
        missing
    }

    pub fn missing_blocks(&self) -> u64 {
        self.gaps().iter().map(|gap| gap.end().next().above(*gap.start())).sum()
    }

    /// It keeps what has not expired, and whatever a start from any kept snapshot would need.
    fn first_needed(&self, snapshots: &Snapshots) -> Height {
        let oldest_snapshot = snapshots.heights().first().copied().unwrap_or_default();
        self.first_unexpired().unwrap_or_default().min(oldest_snapshot).minus(1)
    }

    /// Whether the log has blocks that it keeps only until the validators release them.
    pub fn has_expired_blocks(&self, snapshots: &Snapshots) -> bool {
        self.store.lowest(Height(1)).is_some_and(|lowest| lowest < self.first_needed(snapshots))
    }

    /// Deletes expired blocks at heights that the validators have just `released`. False if none went.
    ///
    /// A validator reads its own shares first, so it takes about one segment at a time.
    pub async fn prune_some(&self, snapshots: &Snapshots, released: &RangeSet<u64>) -> bool {
        if !self.has_expired_blocks(snapshots) {
            return false;
        }
        // The blocks just below a lost one can never be sealed, and so stay for good.
        let above_lost = Some(self.first_height).filter(|&height| height > Height(1));
        for from in [Height::GENESIS].into_iter().chain(above_lost) {
            let below = self.first_kept(from, self.first_needed(snapshots), released).await;
            if self.store.lowest(from).is_some_and(|lowest| lowest < below) {
                self.store.prune_within(from..below).await;
                return true;
            }
        }
        false
    }

    /// The height, at most `below`, up to which the log's blocks from `from` may go.
    async fn first_kept(
        &self,
        from: Height,
        mut below: Height,
        released: &RangeSet<u64>,
    ) -> Height {
        // A node that can have no shares, as only in tests, goes by age alone.
        if self.shelves.as_ref().is_some_and(|shelves| shelves.has_disk()) {
            let runs = self.store.runs(from).into_iter();
            let mut kept = runs.filter_map(|run| {
                released.gaps(&(run.start().0.max(from.0)..run.end().next().0)).next()
            });
            below = kept.next().map_or(below, |kept| below.min(Height(kept.start)));
        }
        match self.shelves() {
            Some(shelves) => self.first_unsealed(shelves, from..below).await,
            None => below,
        }
    }

    /// A height, at most the end of `heights`, below which this validator has sound shares of all that the log has
    /// of them and of a lifetime of blocks beyond, with a manifest that a quorum gave. So no search needs both the
    /// log and shares.
    async fn first_unsealed(&self, shelves: &Shelves, heights: Range<Height>) -> Height {
        let (mut next, wanted) = (heights.start.max(Height(1)), heights.end);
        let (lowest, mut sealed_below) =
            (self.store.lowest(next).unwrap_or_default(), Height::GENESIS);
        while sealed_below < wanted.min(lowest.next())
            && let Some(height) = self.store.lowest(next)
        {
            // Nothing rests on its copy of a height for which it has no seat.
            let Some(shelf) = shelves.due_at(height) else {
                next = shelves.next_due(height);
                continue;
            };
            let Some(segment) = shelf.held_at(height).await else { break };
            if !shelf.agreed_at(height).await.contains(&segment) || !shelf.is_checked(segment).await
            {
                break;
            }
            if let Some((last, _)) = self.store.header(segment.last).await {
                sealed_below = self.store.lowest_since(last.time.minus(self.lifetime)).minus(1);
            }
            next = segment.last.next();
        }
        sealed_below.min(wanted)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tollway_host::testing::Testbed;
    use tollway_protocol::{Block, Header};

    use super::*;

    #[test]
    fn time_for_which_the_chain_stood_still_expires_no_block() {
        Testbed::run(4, 3, async |bed| {
            let store = Store::open(bed.context(), bed.host.clone(), bed.spec.clone(), None).await;
            let block_interval = Duration::from_secs(1);
            let retention = Retention {
                store: store.clone(),
                expiry: Some(Expiry { period: 10 * block_interval, block_interval }),
                first_height: Height(1),
                lifetime: block_interval,
                shelves: None,
            };
            let mut top: Header = bed.spec.genesis_header();
            // So many blocks, so far apart, and then the lowest to keep.
            for (blocks, apart_ms, floor) in
                [(30, 1000, 20), (1, 3_600_000, 21), (9, 1000, 30), (1, 1000, 31), (30, 1, 32)]
            {
                for _ in 0..blocks {
                    let time = top.time.plus(Duration::from_millis(apart_ms));
                    let block = Block::seal(&top, top.view + 1, time, top.carried, vec![], vec![]);
                    top = block.header().clone();
                    store.put(Arc::new(block)).await;
                    store.commit(&top, None).await;
                }
                assert_eq!(retention.floor(), Height(floor), "at block {}", top.height);
            }
        });
    }
}

#[cfg(test)]
mod search_tests;
