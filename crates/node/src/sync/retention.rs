//! Which blocks this node has to keep, and which of those it lacks.
//!
//! Pruning, backfill, refusals, the status and the metrics all ask here. So a block is called
//! `pruned` only if the node need not fetch it.

use std::{ops::RangeInclusive, time::Duration};

use tollway_protocol::{Height, Timestamp, Transfer};

use super::Snapshots;
use crate::{
    Setup, limits,
    store::{Search, Store},
};

#[derive(Clone)]
pub struct Retention {
    store: Store,
    /// `None` keeps every block.
    period: Option<Duration>,
    block_interval: Duration,
    first_height: Height,
    /// Whether the network relies on this node for every block, as it does on a validator.
    is_keeper: bool,
}

impl Retention {
    pub fn new(store: Store, setup: &Setup) -> Self {
        let rules = setup.spec.epoch_at(store.next_height()).rules();
        let needed = setup.spec.longest_lifetime() + limits::RETENTION_SLACK;
        let is_validator = setup
            .spec
            .epoch_at(Height::GENESIS)
            .index_of(&setup.secret.identity.public())
            .is_some();
        Self {
            store,
            period: setup.retention.map(|period| period.max(needed)),
            block_interval: rules.block_interval(),
            first_height: setup.first_height.max(Height(1)),
            is_keeper: is_validator && setup.retention.is_none(),
        }
    }

    pub fn prunes(&self) -> bool {
        self.period.is_some()
    }

    /// The lowest block that has not outlived the period. `None` keeps all.
    ///
    /// A block has to be that old by the chain's time and also by the number of blocks since, because
    /// nobody could fetch it or ask about it while the chain stood still. It goes by the store, which
    /// knows its newest block even while the chain is being loaded.
    pub fn first_unexpired(&self) -> Option<Height> {
        let (period, top) = (self.period?, *self.store.history()?.end());
        let by_time = self.store.lowest_since(self.store.history_reach()?.minus(period));
        let by_count = top.minus(period.div_duration_f64(self.block_interval) as u64);
        Some(by_time.min(by_count).max(Height(1)))
    }

    /// Whether a block of this time or an earlier one may be among those to keep.
    fn covers_time(&self, time: Timestamp) -> bool {
        let first_later = self.store.height_at(time.plus(Duration::from_millis(1)));
        first_later.is_none_or(|height| height > self.floor())
    }

    /// What the store says of each transfer, or `None` where that may yet change.
    ///
    /// It is final once the unbroken history reaches a block later than the transfer's expiry,
    /// unless a block that could hold it may still be fetched.
    pub async fn search(&self, transfers: &[Transfer], lifetime: Duration) -> Vec<Option<Search>> {
        // Read before the search, so that the search takes in every block up to this one.
        let reach = self.store.history_reach().unwrap_or_default();
        let (losses, had_gaps) = (self.store.losses(), !self.gaps().is_empty());
        let found = self.store.find_all(transfers).await;
        // Damage may be found and repaired during the search, and show as a gap at neither end of it.
        let has_gaps = had_gaps || !self.gaps().is_empty() || self.store.losses() != losses;
        let is_final = |(transfer, found): (&Transfer, Search)| {
            let is_above_floor =
                || self.store.lowest_since(transfer.expires_at.minus(lifetime)) >= self.floor();
            let may_be_fetched = found == Search::Pruned
                && self.covers_time(transfer.expires_at)
                && (has_gaps || is_above_floor());
            (transfer.expires_at < reach && !may_be_fetched).then_some(found)
        };
        transfers.iter().zip(found).map(is_final).collect()
    }

    /// The lowest block that the node has to keep, whether or not it has it.
    pub fn floor(&self) -> Height {
        self.first_unexpired().unwrap_or_default().max(self.first_height)
    }

    /// The lowest block that the node fetches if a peer has it. A validator does so even below its
    /// `first_height`, or wiping validators one by one would lose the blocks that are left there.
    pub fn first_wanted(&self) -> Height {
        if self.is_keeper { Height(1) } else { self.floor() }
    }

    /// The committed blocks that the node would fetch and lacks, ascending.
    pub fn wanted(&self) -> Vec<RangeInclusive<Height>> {
        self.store.gaps(self.first_wanted())
    }

    /// The committed blocks that the node has to keep and lacks, ascending.
    pub fn gaps(&self) -> Vec<RangeInclusive<Height>> {
        self.store.gaps(self.floor())
    }

    pub fn missing_blocks(&self) -> u64 {
        self.gaps().iter().map(|gap| gap.end().next().above(*gap.start())).sum()
    }

    /// Keeps what has not expired, and whatever a start from any kept snapshot would need.
    pub async fn prune(&self, snapshots: &Snapshots) {
        let Some(unexpired) = self.first_unexpired() else { return };
        let oldest_snapshot = snapshots.heights().first().copied().unwrap_or_default();
        self.store.prune(unexpired.min(oldest_snapshot).minus(1)).await;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tollway_protocol::{Block, Header};

    use super::*;
    use crate::testbed::Testbed;

    #[test]
    fn time_for_which_the_chain_stood_still_expires_no_block() {
        Testbed::run(4, 3, async |bed| {
            let store = Store::open(bed.context(), bed.host.clone(), bed.spec.clone(), None).await;
            let block_interval = Duration::from_secs(1);
            let retention = Retention {
                store: store.clone(),
                period: Some(10 * block_interval),
                block_interval,
                first_height: Height(1),
                is_keeper: false,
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
