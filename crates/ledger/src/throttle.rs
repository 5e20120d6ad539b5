//! How large a block the executors can keep up with.

use std::time::Duration;

use tollway_protocol::Rules;

use crate::limits::BUDGET_TRANSFERS_MIN;

/// One node's estimate of how fast it executes.
#[derive(Clone, Debug, Default)]
pub struct Pace {
    transfers: f64,
    seconds: f64,
}

impl Pace {
    /// Notes that executing a block of this many transfers took this long by the wall clock.
    pub fn record(&mut self, transfers: u32, took: Duration) {
        if took >= Duration::from_millis(20) && transfers > 0 {
            self.transfers = 0.7 * self.transfers + f64::from(transfers);
            self.seconds = 0.7 * self.seconds + took.as_secs_f64();
        }
    }

    /// The most transfers that this node would have in the next block.
    pub fn budget(&self, rules: &Rules, backlog_transfers: u64) -> u32 {
        let guess = 8e6 / (rules.burn_us as f64 + 2.0);
        let speed = if self.seconds > 0.0 { self.transfers / self.seconds } else { guess };
        let interval = rules.block_interval().as_secs_f64();
        let after_voting = (interval - 0.12).max(interval / 4.0);
        let seconds = match rules.k {
            0 => after_voting / 2.0,
            1 => after_voting,
            _ => interval,
        };
        let block = (0.9 * speed * seconds) as u64;
        let budget = block.saturating_sub(backlog_transfers.saturating_sub(block));
        budget.max(BUDGET_TRANSFERS_MIN.into()).min(rules.block_transfers_max.into()) as u32
    }
}

/// The largest budget that a quorum can meet. With fewer budgets than that, the smallest known.
pub fn agreed(budgets: &[u32], quorum: usize) -> u32 {
    let mut budgets = budgets.to_vec();
    budgets.sort_unstable();
    let budget = budgets.get(budgets.len().saturating_sub(quorum.max(1)));
    budget.copied().unwrap_or_default().max(BUDGET_TRANSFERS_MIN)
}
