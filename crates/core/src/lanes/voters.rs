//! Which lanes share a block, and how large it may be. Both follow the validators that vote.
//!
//! While some withhold their votes, a quorum needs slower validators than before. So those that withhold them
//! lose their lanes, and their budgets do not count.

use std::{cmp::Reverse, time::SystemTime};

use tollway_ledger::throttle;
use tollway_protocol::{Block, ValidatorIndex};

use super::{Lanes, Stance, limits::JUNK_DIVISOR};
use crate::attendance::Arrears;

/// How much a block may hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Budget {
    /// Each voter's lane is sure of an equal part of this.
    pub shared: u64,
    /// What the voters that a quorum needs say they can execute. A lane gets more than its equal part only
    /// while the block stays within this. It is `shared`, unless it is below the floor.
    pub executable: u64,
}

impl Budget {
    pub fn of(transfers: u64) -> Self {
        Self { shared: transfers, executable: transfers }
    }

    /// What a cut may name, if the block refuses this much of it.
    pub fn beside_junk(self, refused: u64) -> Self {
        let extra = refused.min(self.shared / JUNK_DIVISOR);
        Self { shared: self.shared + extra, executable: self.executable + extra }
    }

    pub fn halved(self, times: u32) -> Self {
        Self { shared: self.shared >> times, executable: self.executable >> times }
    }
}

/// What the validators say of one validator's votes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Turnout {
    #[default]
    Prompt,
    /// A majority finds it unreliable, but f others are worse, so it keeps its lane.
    Late,
    /// It stops writing its lane, and has until the next commit for what it has written to become ready.
    Warned,
    /// No more of its lane becomes ready.
    Silent,
}

impl Lanes {
    /// Goes by the arrears that a majority of all validators reports, so liars can neither silence a validator
    /// that most honest ones find prompt, nor shield one by voting to only a few.
    pub(super) fn count_voters(&mut self, now: SystemTime) {
        let reporters = self.lately_heard(now).map(|(validator, _)| validator).chain(self.own_lane);
        let reports = Vec::from_iter(reporters.map(|validator| &self.reports[validator.index()]));
        let mut unreliable = Vec::new();
        for lane in 0..self.lanes.len() {
            let reported = reports.iter().filter_map(|report| report.get(lane).copied());
            let mut high =
                Vec::from_iter(reported.filter(|&it| it >= Arrears::UNRELIABLE).map(Reverse));
            high.sort_unstable();
            if let Some(&arrears) = high.get(self.lanes.len() / 2) {
                // Of equals, those that have lost their lanes stay without.
                unreliable.push((arrears, Reverse(self.lanes[lane].turnout), lane));
            }
        }
        unreliable.sort_unstable();
        self.lanes.iter_mut().for_each(|lane| lane.turnout = Turnout::Prompt);
        for (rank, (_, Reverse(before), lane)) in unreliable.into_iter().enumerate() {
            self.lanes[lane].turnout = match before {
                _ if rank >= self.epoch.faults() => Turnout::Late,
                Turnout::Prompt | Turnout::Late => Turnout::Warned,
                Turnout::Warned | Turnout::Silent => Turnout::Silent,
            };
        }
    }

    pub fn turnout(&self, validator: ValidatorIndex) -> Turnout {
        self.lanes[validator.index()].turnout
    }

    /// How many lanes share a block: those of the validators that are heard, and have not lost them.
    pub(super) fn sharers(&self, now: SystemTime) -> u64 {
        let heard = self.lately_heard(now).map(|(validator, _)| validator).chain(self.own_lane);
        let sharers = heard.filter(|&validator| self.turnout(validator) < Turnout::Warned);
        sharers.count().max(self.epoch.quorum()) as u64
    }

    /// Takes a block that has just been committed, and how much its cut `named` of each lane.
    pub(super) fn note_junk(&mut self, block: &Block, named: &[u64]) {
        let mut refused = named.to_vec();
        for (entry, batch) in block.parts() {
            let lane = &mut refused[usize::from(entry.lane)];
            *lane = lane.saturating_sub(batch.weight());
        }
        for ((lane, refused), &named) in self.lanes.iter_mut().zip(refused).zip(named) {
            lane.refused_part = refused as f64 / named.max(1) as f64;
        }
        if self.junk_lanes() > 0 {
            self.junk_until = block.header().time.plus(self.epoch.rules().batch_lifetime());
        }
    }

    /// How many lanes' worth of junk the last block refused, in lanes that share the next.
    pub(super) fn junk_lanes(&self) -> u64 {
        let sharers = self.lanes.iter().filter(|lane| lane.turnout < Turnout::Warned);
        sharers.map(|lane| lane.refused_part).sum::<f64>().round() as u64
    }

    /// Whether blocks have lately refused enough to make [a longer cut](crate::proposer::Extension) worth its time.
    pub fn has_junk(&self) -> bool {
        self.time < self.junk_until
    }

    /// By the validators that have lately been heard.
    pub fn budget(&self, now: SystemTime) -> Budget {
        let (mut prompt, mut least_of_others) = (Vec::new(), u32::MAX);
        let mut largest = self.own_budget;
        for (validator, heard) in self.lately_heard(now) {
            largest = largest.max(heard.capacity.budget);
            if self.turnout(validator) == Turnout::Prompt {
                prompt.push(heard.capacity.budget);
            } else if heard.stance != Stance::Absent {
                least_of_others = least_of_others.min(heard.capacity.budget);
            }
        }
        if self.is_validator() || prompt.is_empty() {
            prompt.push(self.own_budget);
        }
        // Too few are prompt, so the quorum may need any of the others.
        if prompt.len() < self.epoch.quorum() && least_of_others < u32::MAX {
            prompt.push(least_of_others);
        }
        let rules = self.epoch.rules();
        let executable = throttle::of_quorum(rules, prompt, self.epoch.quorum());
        let shared = throttle::with_floor(rules, executable, largest);
        Budget { shared: shared.into(), executable: executable.into() }
    }
}
