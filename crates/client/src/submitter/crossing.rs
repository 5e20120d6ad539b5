//! Whether requests queue on their way to one gateway. A long route alone does not count.

use std::time::Duration;

use crate::limits::{FULL_LINK_MEMORY, WINDOW_MEMORY};

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Crossing {
    least_round_trip: Option<Duration>,
    /// The last round trip that was a block interval longer than that, and when it ended.
    queued_round_trip: Duration,
    queued_at: Duration,
}

impl Crossing {
    pub fn on_round_trip(&mut self, round_trip: Duration, interval: Duration, now: Duration) {
        // The very first may have queued too.
        let least = self.least_round_trip.unwrap_or(WINDOW_MEMORY).min(round_trip);
        self.least_round_trip = Some(least);
        if round_trip > least + interval {
            (self.queued_round_trip, self.queued_at) = (round_trip, now);
        }
    }

    /// The round trip of a request that has lately queued, or zero.
    pub fn when_queued(&self, now: Duration) -> Duration {
        if now < self.queued_at + FULL_LINK_MEMORY {
            self.queued_round_trip
        } else {
            Duration::ZERO
        }
    }
}
