//! Which senders are hot: those that have lately handed over several transfers, as a gateway reckons it.
//!
//! A count for every rider would outgrow the cache, and then cost more than all else that is done for a
//! transfer. So senders share a few counters, and each goes to the one that uses it most (Boyer and Moore).

use std::time::Duration;

use tollway_protocol::{AccountId, limits::HOT_TRANSFERS_MIN};

use super::queue::Senders;
use crate::limits::HOT_COUNTERS;

pub(super) struct HotSenders {
    counters: Vec<(AccountId, u32)>,
    /// The block intervals for which the counts have been halved.
    intervals: u32,
}

impl HotSenders {
    pub fn new() -> Self {
        Self { counters: vec![(AccountId(0), 0); HOT_COUNTERS], intervals: 0 }
    }

    /// Counts one new transfer, and says which kind of line it waits in.
    pub fn count(&mut self, sender: AccountId) -> Senders {
        let hash = u64::from(sender.0.wrapping_mul(0x9e37_79b1));
        let (holder, count) = &mut self.counters[((hash * HOT_COUNTERS as u64) >> 32) as usize];
        if *holder != sender && *count > 0 {
            *count -= 1;
            return Senders::Riders;
        }
        (*holder, *count) = (sender, count.saturating_add(1));
        if *count >= HOT_TRANSFERS_MIN { Senders::Hot } else { Senders::Riders }
    }

    pub fn tick(&mut self, now: Duration, interval: Duration) {
        let intervals = now.div_duration_f64(interval) as u32;
        let halvings = intervals - std::mem::replace(&mut self.intervals, intervals);
        if halvings > 0 {
            self.counters.iter_mut().for_each(|(_, count)| *count = count.unbounded_shr(halvings));
        }
    }
}
