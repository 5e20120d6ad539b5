//! How large a block the validators can keep up with.
//!
//! The carried root is the hard bound on lag, and a chain that runs into it loses its cadence. So
//! each node works out a budget from its own speed and backlog, and a proposer keeps to the largest
//! that a quorum can meet. No block's validity depends on any of this.
//!
//! Sizes and speeds count weight, whose unit is one plain transfer.

use std::{collections::VecDeque, time::Duration};

use tollway_protocol::Rules;

use crate::limits::{
    BUDGET_TRANSFERS_MIN, CHECK_SAMPLES, CHECK_SIGNATURES_MIN, PACE_DURATION_MIN, PACE_SAMPLES,
};

/// The part of the time for execution that a budget fills. The rest absorbs slow blocks.
const LOAD: f64 = 0.9;

/// The same from k = 3 up, where a slow block has a whole interval more to finish in.
const LOAD_WITH_SLACK: f64 = 0.98;

/// The part of the cores that signatures may take. Spreading, voting and executing need the rest.
const CHECKING_LOAD: f64 = 0.8;

/// How many times faster than the estimate a small check must be to count. On busy cores it gains
/// a little just by being too short to be interrupted.
const CHECK_BELYING: f64 = 2.0;

/// The part of the excess backlog that one block makes up for. Budgets reach the proposer late, so
/// asking for all of it at once would have it made up for twice.
const REPAYMENT: f64 = 0.5;

/// What spreading a block and voting on it take, where execution cannot overlap them.
const VOTING: Duration = Duration::from_millis(120);

/// Until a node has timed a block, it supposes at most this many cores, and this much beside the burn.
const SUPPOSED_CORES_MAX: usize = 8;
const SUPPOSED_OVERHEAD_US: f64 = 2.0;

/// The part of eight cores that a block of the floor's size takes, and what a transfer is taken to cost
/// beside its burn.
const FLOOR_LOAD: f64 = 0.675;
const FLOOR_OVERHEAD_US: f64 = 11.0;

/// One node's estimate of how fast it executes, and checks signatures.
#[derive(Clone, Debug)]
pub struct Pace {
    threads: usize,
    /// Of the latest blocks that were worth timing, in transfers a second.
    speeds: VecDeque<f64>,
    /// Of the latest checks that were worth timing, in signatures a second on one thread.
    check_speeds: VecDeque<f64>,
    /// Whether any block has been large enough to show that the supposed speed is too high.
    is_tried: bool,
}

impl Default for Pace {
    fn default() -> Self {
        Self::on(SUPPOSED_CORES_MAX)
    }
}

impl Pace {
    /// For a node that executes on this many threads.
    pub fn on(threads: usize) -> Self {
        let (speeds, check_speeds) = Default::default();
        Self { threads: threads.max(1), speeds, check_speeds, is_tried: false }
    }

    /// Notes that executing a block of this weight took this long by the wall clock.
    pub fn record(&mut self, rules: &Rules, weight: u32, took: Duration) {
        let is_large = weight >= self.least_budget(rules).div_ceil(2);
        self.is_tried |= is_large;
        // A clock that stood still or was set back has measured nothing.
        if took.is_zero() {
            return;
        }
        let speed = f64::from(weight) / took.as_secs_f64();
        // Fixed costs make a small block look slow, but never fast: it can raise the estimate.
        let is_faster = median(&self.speeds).is_some_and(|known| speed > known);
        if (is_large && took >= PACE_DURATION_MIN) || is_faster {
            self.speeds.push_front(speed);
            self.speeds.truncate(PACE_SAMPLES);
        }
    }

    /// Notes that one thread took this long by the wall clock to check this many signatures.
    pub fn record_check(&mut self, signatures: usize, took: Duration) {
        if took.is_zero() {
            return;
        }
        let speed = signatures as f64 / took.as_secs_f64();
        // A low estimate keeps checks small, so small ones must be able to put it right.
        let belies = |known| speed > CHECK_BELYING * known;
        if signatures >= CHECK_SIGNATURES_MIN || median(&self.check_speeds).is_some_and(belies) {
            self.check_speeds.push_front(speed);
            self.check_speeds.truncate(CHECK_SAMPLES);
        }
    }

    /// The most transfers that this node would have in the next block, given how many it has yet to
    /// execute.
    pub fn budget(&self, rules: &Rules, backlog_transfers: u64) -> u32 {
        let capacity = self.speed(rules) * execution_time(rules).as_secs_f64();
        let excess = (backlog_transfers as f64 - capacity).max(0.0);
        let load = if rules.k >= 3 { LOAD_WITH_SLACK } else { LOAD };
        let budget = (load * capacity - REPAYMENT * excess).min(self.checkable(rules)) as u32;
        budget.max(self.least_budget(rules)).min(rules.block_transfers_max)
    }

    /// How much of a block of this weight is executed after so long. That part is no backlog: if it counted, a
    /// node that is a moment late with one block would halve its budget.
    pub fn progress(&self, rules: &Rules, weight: u64, elapsed: Duration) -> u64 {
        weight.min((self.speed(rules) * elapsed.as_secs_f64()) as u64)
    }

    /// How long a block of this weight usually takes.
    pub fn usual_time(&self, rules: &Rules, weight: u64) -> Duration {
        Duration::try_from_secs_f64(weight as f64 / self.speed(rules)).unwrap_or(Duration::MAX)
    }

    fn speed(&self, rules: &Rules) -> f64 {
        median(&self.speeds).unwrap_or(self.supposed_speed(rules))
    }

    /// Whether the budget rests only on the supposed speed. On crowded cores that is several times too high.
    pub fn is_guess(&self, rules: &Rules) -> bool {
        !self.is_tried && self.budget(rules, 0) < rules.block_transfers_max
    }

    /// Whether this node has been timed, and could not keep up with blocks of the floor's size.
    pub fn is_below_floor(&self, rules: &Rules) -> bool {
        let floor = rules.block_transfers_floor.min(rules.block_transfers_max);
        !self.speeds.is_empty() && self.budget(rules, 0) < floor
    }

    /// With a light burn it is signatures that fill the cores. Queues sized by execution alone would
    /// then hold several seconds of checking, and the blocks made of them would miss their views.
    fn checkable(&self, rules: &Rules) -> f64 {
        let thread_seconds = self.threads as f64 * rules.block_interval().as_secs_f64();
        median(&self.check_speeds).map_or(f64::MAX, |speed| CHECKING_LOAD * thread_seconds * speed)
    }

    /// Large enough to measure the speed by, and small enough to execute however heavy the burn.
    fn least_budget(&self, rules: &Rules) -> u32 {
        let telling = 2.0 * self.supposed_speed(rules) * PACE_DURATION_MIN.as_secs_f64();
        (telling as u32).clamp(1, BUDGET_TRANSFERS_MIN)
    }

    fn supposed_speed(&self, rules: &Rules) -> f64 {
        self.threads.min(SUPPOSED_CORES_MAX) as f64 * 1e6
            / (rules.burn_us as f64 + SUPPOSED_OVERHEAD_US)
    }
}

/// One or two jobs that were preempted cannot move a median far.
fn median(speeds: &VecDeque<f64>) -> Option<f64> {
    let mut speeds = Vec::from(speeds.clone());
    speeds.sort_by(f64::total_cmp);
    speeds.get(speeds.len() / 2).copied()
}

/// How long one execution of a block may take without stretching the interval.
pub fn execution_time(rules: &Rules) -> Duration {
    let interval = rules.block_interval();
    let beside_voting = interval.saturating_sub(VOTING).max(interval / 4);
    match rules.k {
        // The proposer executes, and then the voters do.
        0 => beside_voting / 2,
        1 => beside_voting,
        _ => interval,
    }
}

/// The largest budget that a quorum can meet, or with fewer budgets than that, the smallest known.
///
/// The slowest f cannot lower it, and f liars cannot raise it above every honest budget.
pub fn of_quorum(rules: &Rules, mut budgets: Vec<u32>, quorum: usize) -> u32 {
    budgets.sort_unstable();
    let budget = budgets.get(budgets.len().saturating_sub(quorum));
    budget.map_or(BUDGET_TRANSFERS_MIN, |&budget| budget.clamp(1, rules.block_transfers_max))
}

/// f liars could have the one slowest honest validator decide the quorum's budget. So the lanes share no
/// less than the floor, or than the `largest` budget if that is less.
pub fn with_floor(rules: &Rules, of_quorum: u32, largest: u32) -> u32 {
    of_quorum.max(largest.min(rules.block_transfers_floor)).min(rules.block_transfers_max)
}

/// A floor for new networks: about two thirds of what eight cores can check and execute.
pub fn floor(rules: &Rules) -> u32 {
    let core_us = SUPPOSED_CORES_MAX as f64 * execution_time(rules).as_secs_f64() * 1e6;
    let transfers = FLOOR_LOAD * core_us / (rules.burn_us as f64 + FLOOR_OVERHEAD_US);
    (transfers as u32).clamp(1, rules.block_transfers_max)
}
