//! The options that become a network's rules.

use clap::{Args, value_parser};
use tollway_ledger::throttle;
use tollway_protocol::{Amount, Rules, limits};

use crate::burn;

/// The most that the burns of a full block may take, in block intervals of one core. It is above
/// what eight cores can do, so that the limit holds back only a lying leader.
const BLOCK_WORK_INTERVALS_MAX: u64 = 12;

#[derive(Args)]
#[command(next_help_heading = "Rules")]
pub struct RuleOptions {
    /// How many blocks execution may trail ordering. With 0, blocks are executed before any vote.
    #[arg(long, default_value_t = Rules::default().k)]
    k: u64,
    /// Microseconds of computation that executing a transfer includes, timed on this machine.
    #[arg(long, default_value_t = 25, value_parser = value_parser!(u64).range(..=burn::MICROSECONDS_MAX))]
    burn_us: u64,
    /// Take this as what --burn-us comes to, and time nothing. `tollway burn` finds it.
    #[arg(long)]
    burn_rounds: Option<u64>,
    /// The time between blocks.
    #[arg(long, default_value_t = Rules::default().block_interval_ms)]
    block_interval_ms: u64,
    /// How far ahead a transfer's expiry may be.
    #[arg(long, default_value_t = Rules::default().lifetime_max_ms)]
    lifetime_ms: u64,
    /// How far a block's time may be ahead of a voter's clock before the voter waits.
    #[arg(long, default_value_t = Rules::default().clock_tolerance_ms)]
    clock_tolerance_ms: u64,
    /// What a transfer costs.
    #[arg(long, default_value_t = Rules::default().fee)]
    fee: Amount,
    /// What opening an account costs.
    #[arg(long, default_value_t = Rules::default().opening_fee)]
    opening_fee: Amount,
    /// The most transfers in a block [default: as many as the burn allows]
    #[arg(long)]
    block_transfers_max: Option<u32>,
    /// A block size that every validator must be able to execute [default: two thirds of what 8 cores can]
    #[arg(long)]
    block_transfers_floor: Option<u32>,
    /// The most transfers that all lanes together carry in a block interval. Lower it for slow links.
    #[arg(long, default_value_t = Rules::default().lanes_transfers_max)]
    lanes_transfers_max: u32,
}

impl RuleOptions {
    pub fn rules(&self) -> Rules {
        let rules = Rules {
            k: self.k,
            block_interval_ms: self.block_interval_ms,
            clock_tolerance_ms: self.clock_tolerance_ms,
            lifetime_max_ms: self.lifetime_ms,
            fee: self.fee,
            opening_fee: self.opening_fee,
            burn_us: self.burn_us,
            burn_rounds: self.burn_rounds.unwrap_or_else(|| burn::calibrate(self.burn_us)),
            block_transfers_max: self
                .block_transfers_max
                .unwrap_or(block_transfers_max(self.block_interval_ms, self.burn_us)),
            lanes_transfers_max: self.lanes_transfers_max,
            ..Rules::default()
        };
        let floor = self.block_transfers_floor.unwrap_or_else(|| throttle::floor(&rules));
        Rules { block_transfers_floor: floor, ..rules }
    }
}

fn block_transfers_max(block_interval_ms: u64, burn_us: u64) -> u32 {
    let work_us = block_interval_ms.saturating_mul(1000 * BLOCK_WORK_INTERVALS_MAX);
    let transfers = work_us.checked_div(burn_us).and_then(|count| count.try_into().ok());
    let ceiling = Rules::default().block_transfers_max;
    transfers.unwrap_or(ceiling).clamp(limits::BATCH_TRANSFERS_MAX as u32, ceiling)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_heavier_burn_makes_a_smaller_block() {
        let sizes = [0, 25, 100, 1_000_000].map(|burn_us| block_transfers_max(500, burn_us));
        assert_eq!(sizes, [400_000, 240_000, 60_000, 1024]);
    }
}
