//! The transfers that wait for room in a full network, and the budget for resending them.
//!
//! They go in order of expiry, and one that is refused again goes back to its place. A resend
//! spends one from the budget, and gets it back unless it is refused for want of room. Each
//! certificate adds one. So the nodes' queues are kept full, and refused resends never outnumber
//! certificates by much, however long the backlog.
//!
//! When nothing is being certified, a small probe goes as often as the nodes' hint allows. Each
//! acceptance then pays for two resends, until one is refused: a slow start, as in TCP.

use std::{
    collections::{BTreeMap, hash_map::Entry},
    time::Duration,
};

use tollway_protocol::{AccountId, Timestamp, Transfer};

use super::{Now, pending::Key};
use crate::{
    limits::{BACKLOG_LIFE_MIN_INTERVALS, HOT_TRANSFERS_MIN, PROBE_ROWS, TICK},
    timing::Timing,
};

#[derive(Default)]
pub(super) struct Backlog {
    /// Riders' transfers, and hot senders'. Each queue may use half the budget, so that a flood of
    /// one kind does not hold up the other.
    queues: [BTreeMap<(Timestamp, Key), AccountId>; 2],
    /// How many each sender has waiting. It is never iterated, so its order does not matter.
    counts: foldhash::HashMap<AccountId, u32>,
    /// Resends that may leave at the next tick. What is not spent then is lost.
    budget: usize,
    /// Earned and not yet in the budget. Certificates come a block at a time, but room comes
    /// steadily, so they are paid in over a block interval.
    earned: usize,
    probe_at: Option<Duration>,
    is_slow_start: bool,
}

impl Backlog {
    /// A transfer that expires before this does not belong here. It might expire in a node's queue,
    /// and under lasting overload the oldest would all be such.
    pub fn expiry_min(now: Now, timing: Timing) -> Timestamp {
        now.clock.plus(timing.interval * BACKLOG_LIFE_MIN_INTERVALS)
    }

    pub fn add(&mut self, key: Key, transfer: &Transfer, probe_at: Duration) {
        let count = self.counts.entry(transfer.from).or_default();
        *count += 1;
        let queue = &mut self.queues[usize::from(*count >= HOT_TRANSFERS_MIN)];
        queue.insert((transfer.expires_at, key), transfer.from);
        self.probe_at.get_or_insert(probe_at);
    }

    /// Call it for each transfer that has its outcome, which an earlier request can bring while it waits
    /// here. Otherwise it would spend a resend and earn none, and behind many such only probes would go.
    pub fn remove(&mut self, key: Key, transfer: &Transfer) {
        let place = (transfer.expires_at, key);
        if self.queues.iter_mut().any(|queue| queue.remove(&place).is_some()) {
            uncount(&mut self.counts, transfer.from);
        }
    }

    pub fn oldest(&self) -> Option<Timestamp> {
        self.queues.iter().filter_map(|queue| Some(queue.first_key_value()?.0.0)).min()
    }

    pub fn on_certified(&mut self, rows: usize) {
        self.earned += rows;
    }

    /// A node has answered a resend of `rows`.
    pub fn on_resent(&mut self, rows: usize, refused: usize) {
        self.is_slow_start &= refused == 0;
        self.budget += (rows - refused) * if self.is_slow_start { 2 } else { 1 };
    }

    /// What the budget allows at this tick.
    pub fn take_oldest(&mut self, now: Now, timing: Timing, most: usize) -> Vec<Key> {
        let paid_in = self.earned.div_ceil(timing.interval.div_duration_f32(TICK) as usize);
        self.earned -= paid_in;
        let mut budget = std::mem::take(&mut self.budget) + paid_in;
        if self.probe_at.take_if(|at| *at <= now.elapsed).is_some() && budget < PROBE_ROWS {
            (budget, self.is_slow_start) = (PROBE_ROWS, true);
        }
        let keys = self.take_before(Timestamp(u64::MAX), budget.min(most));
        let next_probe_at = self.probe_at.unwrap_or(now.elapsed + timing.interval);
        self.probe_at = (!self.counts.is_empty()).then_some(next_probe_at);
        keys
    }

    pub fn take_before(&mut self, expiry: Timestamp, most: usize) -> Vec<Key> {
        let mut keys = Vec::new();
        let short = usize::from(self.queues[1].len() < self.queues[0].len());
        for (queue, until) in [(short, most.div_ceil(2)), (1 - short, most), (short, most)] {
            let oldest = self.queues[queue].extract_if(..(expiry, Key::default()), |_, _| true);
            for ((_, key), sender) in oldest.take(until - keys.len()) {
                keys.push(key);
                uncount(&mut self.counts, sender);
            }
        }
        keys
    }
}

fn uncount(counts: &mut foldhash::HashMap<AccountId, u32>, sender: AccountId) {
    match counts.entry(sender) {
        Entry::Occupied(mut count) if *count.get() > 1 => *count.get_mut() -= 1,
        Entry::Occupied(count) => _ = count.remove(),
        Entry::Vacant(_) => unreachable!("it was counted when it was added"),
    }
}
