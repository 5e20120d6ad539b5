//! When a node *adopts* the state after a block, from a peer's write set, in place of executing the block.
//!
//! With a third of the validators out, a quorum needs the slowest honest one, and the chain would go at the
//! speed of its execution. So a node adopts in two cases, and otherwise executes every block.
//!
//! - **It is behind.** Once two blocks await execution it fetches their write sets. It uses one that it has when
//!   the block's turn comes, and gives an execution up for one when a vote is about to need the state.
//! - **It rests,** because it has been slow again and again while f + 1 others were far quicker. It then leaves its cores
//!   to its votes, and executes only now and then, to see whether it still is slow.
//!
//! A node is *starved* while the host of its virtual machine takes much of its time. That needs no trial to tell, and
//! a trial would delay its votes. So it rests from its first slow execution, for as long as others stay quicker than it
//! was. If all are starved alike, the quickest f + 1 and those near them still go on executing.
//!
//! Nothing here bears on safety. That rests on [`Endorsements::agreed`], on [`Chain::committed_root`], and on
//! the check of an adopted state against the root that either gives.

mod endorsements;
pub mod limits;
mod suppliers;
#[cfg(test)]
mod tests;

use std::time::Duration;

use tollway_ledger::throttle::execution_time;
use tollway_protocol::{Hash, Height, Rules};

use self::limits::{BUSY_PART, FAR_SLOWER, RESTS, STARVING_STEAL};
pub use self::{
    endorsements::{Endorsement, Endorsements, WriteSetId},
    suppliers::Suppliers,
};
use crate::{chain::Chain, leaders::Delay};

/// One execution by this node.
#[derive(Clone, Copy, Debug)]
pub struct Timing {
    pub weight: u64,
    /// If it was given up, how long it would have taken.
    pub took: Duration,
    /// It was given up too soon to tell, so it may have taken far longer.
    pub is_only_a_bound: bool,
    /// How long f + 1 others took to endorse the block, if they did before this execution ended.
    pub endorsed_after: Option<Duration>,
}

/// One write set that this node has applied.
#[derive(Clone, Copy, Debug)]
pub struct Adopted {
    pub weight: u64,
    pub took: Duration,
    /// How long executing the block would have taken, at this node's median speed.
    pub usual: Duration,
    /// How long f + 1 others took to endorse it.
    pub endorsed_after: Option<Duration>,
}

#[derive(Default)]
pub struct Adoption {
    last: Option<Timing>,
    slow_in_a_row: usize,
    /// How many more blocks the node rests for.
    rest: u32,
    /// See [`Self::note_steal`].
    steal: Delay,
}

impl Adoption {
    /// With k = 0 a block carries its own root, so there is no time in which to fetch anything.
    pub fn is_possible(rules: &Rules) -> bool {
        rules.k > 0
    }

    /// How long to wait for a block's write set before starting to execute it. Only a far slower node waits as
    /// long as that would take, within k's slack: if many did, fewer than f + 1 might be executing.
    ///
    /// Liars that stop endorsing cost a resting node that much once, since an execution
    /// that nobody outruns ends the rest.
    pub fn patience(&self, rules: &Rules, weight: u64) -> Option<Duration> {
        let least = execution_time(rules);
        let slack = rules.block_interval() * rules.k.saturating_sub(1) as u32;
        let expected =
            if self.is_slow() { self.expected(weight)?.min(slack).max(least) } else { least };
        (self.rest > 0 && self.expects_to_be_slow(rules, weight)).then_some(expected)
    }

    /// If so, an execution that outlasts its time is given up as soon as there is a write set.
    pub fn expects_to_be_slow(&self, rules: &Rules, weight: u64) -> bool {
        (self.rest > 0 || self.is_slow())
            && self.expected(weight).is_some_and(|time| time > busy_time(rules))
    }

    /// The blocks whose write sets should be fetched, if that takes about `fetch_time`.
    pub fn wanted(&self, chain: &Chain, fetch_time: Duration) -> Vec<Hash> {
        let rules = chain.epoch().rules();
        let blocks = Vec::from_iter(chain.unexecuted().map(|entry| &entry.valid.block));
        let is_wanted = |weight| {
            // A node that replays always has a backlog, however quickly it executes.
            let is_trivial =
                !chain.is_current() && self.expected(weight).is_none_or(|time| time < fetch_time);
            self.expects_to_be_slow(rules, weight) || (blocks.len() > 1 && !is_trivial)
        };
        let wanted = blocks.iter().filter(|it| Self::is_possible(rules) && is_wanted(it.weight()));
        wanted.map(|block| block.hash()).collect()
    }

    /// Whether the next vote needs the state at `height`, or an earlier vote did.
    pub fn is_overdue(chain: &Chain, height: Height) -> bool {
        let above = chain.spec().k().saturating_sub(1).max(1);
        chain.unexecuted().any(|entry| entry.header().height >= height.plus(above))
    }

    pub fn on_executed(&mut self, rules: &Rules, mut timing: Timing) {
        if timing.is_only_a_bound {
            timing.took = timing.took.max(self.expected(timing.weight).unwrap_or_default());
        }
        let Timing { took, endorsed_after, .. } = timing;
        // Where all are about as busy, resting would only leave more signatures to the others.
        let is_slow = took > busy_time(rules)
            && endorsed_after.is_some_and(|others| others < took.mul_f64(BUSY_PART));
        // A small block says nothing of how a large one would go.
        if !is_slow && self.rest > 0 && !self.expects_to_be_slow(rules, timing.weight) {
            self.rest -= 1;
            return;
        }
        self.last = Some(timing);
        if is_slow {
            // While the chain needs its votes, each trial of a very slow node holds the chain up. No trial
            // runs for longer than k allows, so beyond that the time is a guess.
            let slowness = took.div_duration_f64(execution_time(rules)) as u32;
            let times = slowness.clamp(1, rules.k as u32 + 1).pow(2);
            if self.is_starved() {
                self.slow_in_a_row = self.slow_in_a_row.max(1);
            }
            self.rest = RESTS[self.slow_in_a_row.min(RESTS.len() - 1)] * times;
            self.slow_in_a_row += 1;
        } else {
            (self.rest, self.slow_in_a_row) = (0, 0);
        }
    }

    /// Whether the node is among the few that are far slower than the rest, so that a bare quorum waits for its
    /// votes. It then leaves signatures to others too. If half did that, too few would vouch, and all would verify.
    pub fn is_slow(&self) -> bool {
        let is_far_slower = |Timing { took, endorsed_after, .. }| {
            endorsed_after.is_some_and(|others| took > others.mul_f64(FAR_SLOWER))
        };
        self.slow_in_a_row > 1 && (self.is_starved() || self.last.is_some_and(is_far_slower))
    }

    /// Since the last block, the machine's host has taken this much of each second in which a core was wanted.
    pub fn note_steal(&mut self, steal: Duration) {
        self.steal.record(steal);
    }

    pub fn is_starved(&self) -> bool {
        self.steal.median() >= STARVING_STEAL
    }

    pub fn on_adopted(&mut self, Adopted { weight, took, usual, endorsed_after }: Adopted) {
        // Each such block makes up for one that was not, so the rest lasts while most are.
        let is_outrun = endorsed_after.is_some_and(|others| others.max(took) < usual);
        if self.rest > 0 && self.is_starved() && is_outrun {
            self.rest = self.rest.max(RESTS[2].min(self.rest + 1));
            return;
        }
        self.rest = self.rest.saturating_sub(1);
        // With a light burn, applying is most of the work, and a rest frees no cores.
        if self.expected(weight).is_some_and(|time| took > time / 2) {
            self.rest /= 2;
        }
    }

    /// How long executing a block would take, going by the last.
    fn expected(&self, weight: u64) -> Option<Duration> {
        let last = self.last?;
        Some(last.took.mul_f64(weight.max(1) as f64 / last.weight.max(1) as f64))
    }
}

fn busy_time(rules: &Rules) -> Duration {
    execution_time(rules).mul_f64(BUSY_PART)
}
