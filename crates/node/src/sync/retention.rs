//! Which blocks this node has to keep, and which of those it lacks.
//!
//! Pruning, backfill, refusals, the status and the metric all ask here. So a block is called
//! `pruned` only if the node will not fetch it.

use std::{ops::RangeInclusive, time::Duration};

use tollway_protocol::{Height, Timestamp};

use crate::{Setup, limits, store::Store};

#[derive(Clone)]
pub struct Retention {
    store: Store,
    /// `None` keeps every block.
    period: Option<Duration>,
    first_height: Height,
}

impl Retention {
    pub fn new(store: Store, setup: &Setup) -> Self {
        let needed = setup.spec.rules().lifetime_max() + limits::RETENTION_SLACK;
        let period = setup.retention.map(|period| period.max(needed));
        Self { store, period, first_height: setup.first_height.max(Height(1)) }
    }

    /// The time of the oldest block to keep, when the newest has the time `top`. `None` keeps all.
    pub fn horizon(&self, top: Timestamp) -> Option<Timestamp> {
        Some(top.minus(self.period?))
    }

    /// Whether a block of this time is recent enough to be kept.
    pub fn covers_time(&self, time: Timestamp) -> bool {
        self.stored_horizon().is_none_or(|horizon| time >= horizon)
    }

    /// The lowest block that the node has to keep, whether or not it has it.
    pub fn floor(&self) -> Height {
        let recent = self.stored_horizon().map(|horizon| self.store.lowest_since(horizon));
        recent.unwrap_or_default().max(self.first_height)
    }

    /// The committed blocks that the node has to keep and lacks, ascending.
    pub fn gaps(&self) -> Vec<RangeInclusive<Height>> {
        self.store.gaps(self.floor())
    }

    pub fn missing_blocks(&self) -> u64 {
        self.gaps().iter().map(|gap| gap.end().next().above(*gap.start())).sum()
    }

    /// It goes by the store, which knows its newest block even while the chain is being loaded.
    fn stored_horizon(&self) -> Option<Timestamp> {
        self.horizon(self.store.history_reach()?)
    }
}
