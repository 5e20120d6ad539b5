//! How large a block may be, and how many lanes share it.
//!
//! Every validator reports a budget, and f of those reports may be false. With the reports in descending order:
//!
//! - number n - f is never above the median honest one. It bounds what a lane may take beyond its equal part,
//!   so boasts gain liars no more than the honest validators can execute;
//! - number f + 1 is never below the median honest one. It sets the equal parts, so low reports take nothing
//!   from an honest lane.

use std::time::SystemTime;

use tollway_ledger::throttle;
use tollway_protocol::{ValidatorIndex, limits::SLICES};

use super::{Lanes, limits::JUNK_DIVISOR};

/// How much a block may hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Budget {
    /// Each lane is sure of an equal part of this.
    pub shared: u64,
    /// What a quorum says that it can execute, or the floor. A lane gets more than its equal part only
    /// while the block stays within this.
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

    /// The part of it that is due by this slice.
    pub(super) fn of_slice(self, slice: u8) -> Self {
        let part = |budget: u64| budget * u64::from(slice) / u64::from(SLICES);
        Self { shared: part(self.shared), executable: part(self.executable) }
    }

    /// Whether a block of this weight leaves less room than a slice's part.
    pub fn is_filled_by(self, weight: u64) -> bool {
        weight >= self.of_slice(SLICES - 1).executable
    }

    pub fn halved(self, times: u32) -> Self {
        Self { shared: self.shared >> times, executable: self.executable >> times }
    }
}

impl Lanes {
    /// How many lanes share a block: those whose validators are heard, and those that hold batches all the same.
    pub(super) fn sharers(&self, now: SystemTime) -> u64 {
        let is_empty = |id: &ValidatorIndex| self.lanes[id.index()].log.transfers() == 0;
        let heard = self.lately_heard(now).map(|(validator, _)| validator).chain(self.own_lane);
        let holding = self.lanes.iter().filter(|lane| lane.log.transfers() > 0);
        (holding.count() + heard.filter(is_empty).count()).max(self.epoch.quorum()) as u64
    }

    /// By the validators that have lately been heard.
    pub fn budget(&self, now: SystemTime) -> Budget {
        let (rules, reports) = (self.epoch.rules(), self.reported_budgets(now));
        let largest = reports.iter().copied().fold(self.own_budget, u32::max);
        let of_quorum = throttle::of_quorum(rules, reports.clone(), self.epoch.quorum());
        let executable = throttle::with_floor(rules, of_quorum, largest).into();
        let of_some_honest = throttle::of_quorum(rules, reports, self.epoch.faults() + 1);
        let shared = self.equal_parts_max().min(of_some_honest.into()).max(executable);
        Budget { shared, executable }
    }

    /// How far fewer than a quorum can raise the equal parts: until the honest lanes alone share the floor.
    /// Without a limit, f boasts would size every block for the one fastest validator.
    pub(super) fn equal_parts_max(&self) -> u64 {
        let floor = u64::from(self.epoch.rules().block_transfers_floor);
        floor * self.limits.lanes / self.epoch.quorum() as u64
    }

    /// A follower counts its own only if it hears no validator.
    pub(super) fn reported_budgets(&self, now: SystemTime) -> Vec<u32> {
        let mut reports =
            Vec::from_iter(self.lately_heard(now).map(|(_, heard)| heard.capacity.budget));
        if self.is_validator() || reports.is_empty() {
            reports.push(self.own_budget);
        }
        reports
    }
}
