//! Availability reports: before a leader proposes, validators tell it which batches they hold, and
//! how much they can execute.
//!
//! A leader names only batches that a quorum says it holds. So a gateway gains nothing by showing a
//! batch to the leader alone, and even if f of those reports are lies, f + 1 honest validators can
//! supply the rest.
//!
//! Every lane has an equal part of a report, so no lane's batches can keep another's out of it.

use std::collections::{BTreeMap, hash_map::Entry};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::{HashMap, HashSet};
use tollway_ledger::throttle;
use tollway_protocol::{Hash, Height};

use super::{Pool, limits};
use crate::PeerId;

/// Enough of a batch's digest that no one can find two batches that share it.
pub type HalfDigest = [u8; 16];

pub fn half_digest(digest: Hash) -> HalfDigest {
    *digest.0.first_chunk().expect("a hash is longer")
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct AvailabilityReport {
    pub view: u64,
    pub executed: Height,
    pub budget: u32,
    /// Besides those already reported in this view.
    pub batches: Vec<HalfDigest>,
}

impl AvailabilityReport {
    pub const BYTES_MAX: usize = 64 + size_of::<HalfDigest>() * limits::REPORTED_BATCHES_MAX;
}

/// All that one validator has said in the latest view in which it said anything.
#[derive(Default)]
struct Report {
    view: u64,
    executed: Height,
    budget: u32,
    batches: HashSet<HalfDigest>,
    /// How many digests it has sent, repeats included.
    digests: usize,
}

/// How much of its pool this node has reported to one leader in one view.
#[derive(Default)]
pub struct Reported {
    arrivals: u64,
    by_lane: HashMap<PeerId, usize>,
}

impl Reported {
    pub fn lacks(&self, pool: &Pool) -> bool {
        self.arrivals < pool.arrivals()
    }

    /// The digests to report next: of each of `lanes`, the oldest that its part has room for.
    pub fn advance(&mut self, pool: &Pool, lanes: usize) -> Vec<HalfDigest> {
        let mut has_room = |lane| {
            let count = self.by_lane.entry(lane).or_default();
            *count += 1;
            *count <= limits::REPORTED_BATCHES_MAX / lanes
        };
        let new = pool.since(std::mem::replace(&mut self.arrivals, pool.arrivals()));
        new.filter(|&(lane, _)| has_room(lane)).map(|(_, digest)| half_digest(digest)).collect()
    }
}

#[derive(Default)]
pub struct Reports {
    latest: BTreeMap<PeerId, Report>,
    /// How many of those reports have each batch. It is kept up as they come, since a leader has
    /// no time to count when its block is due.
    pub(super) holders: HashMap<HalfDigest, usize>,
}

impl Reports {
    pub fn add(&mut self, validator: PeerId, new: AvailabilityReport) {
        let report = self.latest.entry(validator).or_default();
        if new.view < report.view {
            return;
        }
        if new.view > report.view {
            report.digests = 0;
            for digest in report.batches.drain() {
                if let Entry::Occupied(mut holders) = self.holders.entry(digest) {
                    *holders.get_mut() -= 1;
                    if *holders.get() == 0 {
                        holders.remove();
                    }
                }
            }
        }
        let room = limits::REPORTED_BATCHES_MAX.saturating_sub(report.digests);
        report.digests += new.batches.len();
        for digest in new.batches.into_iter().take(room) {
            if report.batches.insert(digest) {
                *self.holders.entry(digest).or_default() += 1;
            }
        }
        (report.view, report.executed, report.budget) = (new.view, new.executed, new.budget);
    }

    fn of_view(&self, view: u64) -> impl Iterator<Item = &Report> {
        self.latest.values().filter(move |report| report.view == view)
    }

    pub fn reporters(&self, view: u64) -> usize {
        self.of_view(view).count()
    }

    /// How many other validators say that they hold the batch.
    pub fn holders(&self, digest: Hash) -> usize {
        self.holders.get(&half_digest(digest)).copied().unwrap_or_default()
    }

    /// The size of block that a quorum of this node and the `others` can execute.
    ///
    /// One whose report is late is taken to have this node's `own` budget. Left out, it would make
    /// the budget of the f liars, who may report none, the one that a quorum can meet.
    pub fn budget(&self, view: u64, others: &[PeerId], own: u32, quorum: usize) -> u32 {
        let reported = |peer| self.latest.get(peer).filter(|report| report.view == view);
        let budgets = others.iter().map(|peer| reported(peer).map_or(own, |report| report.budget));
        let budgets: Vec<u32> = budgets.chain([own]).collect();
        throttle::agreed(&budgets, quorum.min(budgets.len()))
    }

    pub fn executed_by(&self, validator: PeerId) -> Option<Height> {
        Some(self.latest.get(&validator)?.executed)
    }
}
