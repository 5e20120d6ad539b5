//! The transfers that wait for room in a full network, and the budget for resending them.
//!
//! They go in order of expiry, and one that is refused again goes back to its place. A resend
//! spends one from the budget, and gets it back unless it is refused for want of room. Each
//! certificate adds one. So the nodes' queues are kept full, and refused resends never outnumber
//! certificates by much, however long the backlog.
//!
//! When nothing is being certified, a small probe goes as often as the nodes' hint allows. Each
//! acceptance then pays for two resends, until one is refused: a slow start, as in TCP.

use std::{collections::BTreeSet, time::Duration};

use tollway_protocol::Timestamp;

use super::{Now, pending::Key};
use crate::{
    limits::{BACKLOG_LIFE_MIN_INTERVALS, PROBE_ROWS, TICK},
    timing::Timing,
};

pub(super) struct Backlog {
    timing: Timing,
    /// It may still hold a transfer that an earlier request has since concluded.
    by_expiry: BTreeSet<(Timestamp, Key)>,
    /// Resends that may leave at the next tick.
    budget: usize,
    /// Earned and not yet in the budget. Certificates come a block at a time, but room comes
    /// steadily, so they are paid in over a block interval.
    earned: usize,
    probe_at: Option<Duration>,
    is_slow_start: bool,
}

impl Backlog {
    pub fn new(timing: Timing) -> Self {
        let by_expiry = BTreeSet::new();
        Self { timing, by_expiry, budget: 0, earned: 0, probe_at: None, is_slow_start: false }
    }

    pub fn add(&mut self, key: Key, expires_at: Timestamp, probe_at: Duration) {
        self.by_expiry.insert((expires_at, key));
        self.probe_at.get_or_insert(probe_at);
    }

    pub fn oldest(&self) -> Option<Timestamp> {
        self.by_expiry.first().map(|&(expires_at, _)| expires_at)
    }

    pub fn on_certified(&mut self, rows: usize) {
        self.earned += rows;
    }

    /// A node has answered a resend of `rows`.
    pub fn on_resent(&mut self, rows: usize, refused: usize) {
        self.is_slow_start &= refused == 0;
        self.budget += (rows - refused) * if self.is_slow_start { 2 } else { 1 };
    }

    /// A transfer that expires before this does not belong here. It might expire in a node's queue,
    /// and under lasting overload the oldest would all be such.
    pub fn expiry_min(&self, now: Now) -> Timestamp {
        now.clock.plus(self.timing.interval * BACKLOG_LIFE_MIN_INTERVALS)
    }

    pub fn take_expiring(&mut self, now: Now, most: usize) -> Vec<Key> {
        self.take_before(self.expiry_min(now), most)
    }

    /// What the budget allows at this tick.
    pub fn take_oldest(&mut self, now: Now, most: usize) -> Vec<Key> {
        let paid_in = self.earned.div_ceil(self.timing.interval.div_duration_f32(TICK) as usize);
        self.earned -= paid_in;
        self.budget += paid_in;
        if self.probe_at.take_if(|at| *at <= now.elapsed).is_some() && self.budget < PROBE_ROWS {
            (self.budget, self.is_slow_start) = (PROBE_ROWS, true);
        }
        let keys = self.take_before(Timestamp(u64::MAX), self.budget.min(most));
        // What is not spent now is not saved for a burst.
        self.budget = 0;
        if self.by_expiry.is_empty() {
            self.probe_at = None;
        } else {
            self.probe_at.get_or_insert(now.elapsed + self.timing.interval);
        }
        keys
    }

    fn take_before(&mut self, expiry: Timestamp, most: usize) -> Vec<Key> {
        let oldest = self.by_expiry.extract_if(..(expiry, Key::default()), |_| true);
        oldest.take(most).map(|(_, key)| key).collect()
    }
}
