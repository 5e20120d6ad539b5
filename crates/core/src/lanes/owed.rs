//! The work that a leader owes, by which [`crate::leaders`] judges it.
//!
//! A batch is owed from when a quorum has called it ready until it is committed, expires or its lane is
//! closed. That quorum has f + 1 honest validators, who told the leader too, so a lying gateway cannot
//! make a leader owe what it could not have cut.

use std::time::{Duration, SystemTime};

use tollway_ledger::throttle;
use tollway_protocol::{Block, CompactBlock, Header, ValidatorIndex};

use super::{
    Budget, Lane, Lanes,
    limits::{LAPSES_MAX, OVERFULL_BUDGETS},
};
use crate::term::Term;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Owed {
    /// When the oldest work became owed.
    pub since: SystemTime,
    /// The lane that it is in. `None` if it is only the next commit, which is owed from the last.
    pub lane: Option<ValidatorIndex>,
    /// The last term with a block that was far over the budget.
    pub overfilled_in: Term,
    /// A lane whose owed batches have expired several times in a row, and the term in which they did.
    pub passed_over: Option<(ValidatorIndex, Term)>,
}

/// What the next committed block is judged by.
pub(super) struct Expectation {
    committed_at: SystemTime,
    /// The least budget that this node has reported since then.
    least_budget: u32,
    /// The validators' budget then.
    budget: u64,
    /// The last block's time, by this node's clock. Every slice of the next is cut after it.
    began_at: SystemTime,
    overfilled_in: Term,
    /// That of the last committed block.
    term: Term,
}

impl Expectation {
    pub fn new(now: SystemTime) -> Self {
        let term = Term::default();
        Self {
            committed_at: now,
            least_budget: 0,
            budget: 0,
            began_at: now,
            overfilled_in: term,
            term,
        }
    }

    pub fn note_budget(&mut self, budget: u32) {
        self.least_budget = self.least_budget.min(budget);
    }
}

impl Lanes {
    pub fn owed(&self) -> Owed {
        self.owed_beyond(None)
    }

    /// The same without what a final `slice` of the next block has taken. The close is then owed only by the beat.
    pub fn owed_beyond(&self, slice: Option<&CompactBlock>) -> Owed {
        let Expectation { committed_at, overfilled_in, term, .. } = self.expectation;
        let latest = committed_at + slice.map_or(Duration::ZERO, |_| self.limits.interval);
        let open = || {
            (0..)
                .map(ValidatorIndex)
                .zip(&self.lanes)
                .filter(|(_, lane)| !lane.is_closed_at(self.time))
        };
        let oldest = open().filter_map(|(id, lane)| {
            let sliced = slice.map_or(0, |slice| slice.lane(id.index()).number);
            Some((lane.claims.owed_since(sliced.max(lane.log.committed().number))?, id))
        });
        let (since, lane) = match oldest.min().filter(|&(since, _)| since < latest) {
            Some((since, lane)) => (since, Some(lane)),
            None => (latest, None),
        };
        let passed_over = open().find(|(_, lane)| lane.claims.lapses >= LAPSES_MAX);
        Owed { since, lane, overfilled_in, passed_over: passed_over.map(|(id, _)| (id, term)) }
    }

    /// When the oldest batch became owed that any honest leader's next slice would take. The last committed block
    /// has this `weight`, and `slice` is the last final one of its child.
    ///
    /// A leader may cut no slice after a full block, and may leave a lane that has had its equal part for later. Its
    /// budget is at least the floor or what more than f report here, since one of those has told it too.
    pub fn slice_owed_since(
        &self,
        weight: u64,
        slice: Option<&CompactBlock>,
        now: SystemTime,
    ) -> Option<SystemTime> {
        let (rules, faults) = (self.epoch.rules(), self.epoch.faults());
        let reported = throttle::of_quorum(rules, self.reported_budgets(now), faults + 1);
        let least = u64::from(reported.min(rules.block_transfers_floor));
        let (mut total, mut oldest) = (0, None);
        for (number, lane) in self.lanes.iter().enumerate() {
            let sliced = slice.map_or(0, |slice| slice.lane(number).number);
            let named: u64 = lane.log.between(0, sliced).map(|slot| slot.batch.weight()).sum();
            total += named;
            if named < least / self.limits.lanes && !lane.is_closed_at(self.time) {
                let since = lane.claims.owed_since(sliced.max(lane.log.committed().number));
                oldest = oldest.into_iter().chain(since).min();
            }
        }
        let is_full = Budget::of(least).is_filled_by(weight.max(total + self.limits.batch_length));
        oldest.filter(|_| !is_full)
    }

    /// Whether [`Self::owed`] still counts what this committed block took, and soon will not.
    pub fn has_yet_to_settle(&self, committed: &Header) -> bool {
        self.is_current && self.time < committed.time
    }

    /// The most transfers that an honest leader puts in a block, or `None` if too few have been heard.
    ///
    /// Its budget is one that more than f honest validators have reached, so it is no more than what more
    /// than f report here, whatever the liars tell either. Its equal parts may rest on one honest report.
    pub fn largest_honest_block(&self, now: SystemTime) -> Option<u64> {
        let others = self.lately_heard(now).map(|(_, heard)| heard.capacity.budget);
        let mut budgets = Vec::from_iter(others.chain([self.own_budget]));
        budgets.sort_unstable();
        if budgets.len() < self.epoch.quorum() {
            return None;
        }
        let with_margin = |budget: u32| (OVERFULL_BUDGETS * f64::from(budget)) as u64;
        let executable = with_margin(budgets[budgets.len() - 1 - self.epoch.faults()]);
        let equal_parts = with_margin(budgets[budgets.len() - 1]).min(self.equal_parts_max());
        Some(self.never_overfull().max(executable).max(equal_parts))
    }

    /// What any block may hold. An honest leader takes its first batch however small the budget.
    fn never_overfull(&self) -> u64 {
        self.limits.batch_length.max(self.epoch.rules().block_transfers_floor.into())
    }

    /// Takes a block that has just been committed, while the logs still have its batches.
    ///
    /// A leader cannot do better than a full block that is fair to every lane. So a full block restarts
    /// the clock of each lane that got no less than any other, give or take a batch. So it does if what
    /// it left of a lane became owed only after its slices began, since those may have given the room to others.
    pub(super) fn settle(&mut self, block: &Block, now: SystemTime) {
        let taken = Vec::from_iter(self.lanes.iter().enumerate().map(|(number, lane)| {
            let slots = lane.log.between(0, block.compact().lane(number).number);
            slots.map(|slot| slot.batch.weight()).sum::<u64>()
        }));
        self.note_junk(block, &taken, self.load(now).equal_part());
        let term = Term::of(block.header().view);
        for (number, lane) in self.lanes.iter_mut().enumerate() {
            lane.claims.note_taken(&lane.log, block.compact().lane(number).number, taken[number]);
            if term != self.expectation.term {
                lane.claims.lapses = 0;
            }
        }
        let (floor, batch) = (self.epoch.rules().block_transfers_floor, self.limits.batch_length);
        // No leader that hears this node has a smaller budget, whatever others tell it.
        let full = u64::from(floor.min(self.expectation.least_budget));
        let is_full = taken.iter().sum::<u64>() + batch >= full;
        let most = taken.iter().max().copied().unwrap_or(0);
        let slices_from = self.slice_spacing().map(|_| self.expectation.began_at);
        for (number, Lane { claims, .. }) in self.lanes.iter_mut().enumerate().filter(|_| is_full) {
            let left_at = claims.first_owed_at(block.compact().lane(number).number);
            if taken[number] + batch >= most {
                claims.lapses = 0;
                claims.restart_clock(now);
            } else if left_at.zip(slices_from).is_some_and(|(at, from)| at >= from) {
                claims.restart_clock(now);
            }
        }

        let budget = self.budget(now).shared;
        let most = OVERFULL_BUDGETS * budget.max(self.expectation.budget) as f64;
        let weight = block.weight();
        let overfilled_in = if weight > self.never_overfull() && weight as f64 > most {
            term
        } else {
            self.expectation.overfilled_in
        };
        self.expectation = Expectation {
            committed_at: now,
            least_budget: self.own_budget,
            budget,
            began_at: self.began_at,
            overfilled_in,
            term,
        };
    }
}
