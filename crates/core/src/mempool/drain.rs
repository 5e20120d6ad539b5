//! How fast other validators' lanes take the queue of a gateway that has no lane.
//!
//! Blocks show an overload only a block or two after it has begun, and a queue that was accepted meanwhile
//! cannot be handed back. Offers of room show it at once.

use std::time::Duration;

use tollway_protocol::Timestamp;

/// Both sums fade by a factor of e in half an interval, since an overload fills a queue within one.
#[derive(Default)]
pub(super) struct Drain {
    forwarded: f64,
    /// The intervals for which transfers have waited for an offer.
    blocked: f64,
    is_blocked: bool,
    noted_at: Timestamp,
}

impl Drain {
    /// So many transfers have been `forwarded` just now. If it `is_blocked`, others found no room.
    pub fn note(&mut self, forwarded: u64, is_blocked: bool, interval: Duration, now: Timestamp) {
        let intervals = now.since(self.noted_at).div_duration_f64(interval);
        let kept = (-2.0 * intervals).exp();
        self.forwarded = self.forwarded * kept + forwarded as f64;
        self.blocked *= kept;
        if self.is_blocked {
            self.blocked += (1.0 - kept) / 2.0;
        }
        (self.is_blocked, self.noted_at) = (is_blocked, now);
    }

    /// What would leave in an interval if the queue never ran empty. It has no bound while nothing waits.
    pub fn transfers_a_block(&self) -> u64 {
        if self.blocked > 0.0 { ((self.forwarded + 1.0) / self.blocked) as u64 } else { u64::MAX }
    }
}
