//! The options that become a network's rules.

use clap::{Args, value_parser};
use tollway_ledger::throttle;
use tollway_protocol::{Amount, Rules, Version, limits};

use crate::burn;

/// The most that the burns of a full block may take, in block intervals of one core. It is above
/// what eight cores can do, so that the limit holds back only a lying leader.
const BLOCK_WORK_INTERVALS_MAX: u64 = 12;

#[derive(Args, Default)]
#[command(next_help_heading = "Rules")]
pub struct RuleOptions {
    /// How many blocks execution may trail ordering. With 0, blocks are executed before any vote
    /// [default: 3]
    #[arg(long)]
    pub k: Option<u64>,
    /// Microseconds of made-up work in executing a transfer, for benchmarks, timed on this machine
    /// [default: 25 in a test network, and 0 in a real one]
    #[arg(long, value_parser = value_parser!(u64).range(..=burn::MICROSECONDS_MAX))]
    pub burn_us: Option<u64>,
    /// Take this as what --burn-us comes to, and time nothing. `tollway burn` finds it.
    #[arg(long)]
    pub burn_rounds: Option<u64>,
    /// The time between blocks [default: 500]
    #[arg(long)]
    pub block_interval_ms: Option<u64>,
    /// How far ahead a transfer's expiry may be [default: 60000]
    #[arg(long)]
    pub lifetime_ms: Option<u64>,
    /// How far a block's time may be ahead of a voter's clock before the voter waits [default: 200]
    #[arg(long)]
    pub clock_tolerance_ms: Option<u64>,
    /// What a transfer costs [default: 1]
    #[arg(long)]
    pub fee: Option<Amount>,
    /// What opening an account costs [default: 100]
    #[arg(long)]
    pub opening_fee: Option<Amount>,
    /// The most transfers in a block [default: as many as the burn allows]
    #[arg(long)]
    pub block_transfers_max: Option<u32>,
    /// A block size that every validator must be able to execute [default: two thirds of what 8 cores can]
    #[arg(long)]
    pub block_transfers_floor: Option<u32>,
    /// The most transfers that all lanes together carry in a block interval. Lower it for slow links
    /// [default: 480000]
    #[arg(long)]
    pub lanes_transfers_max: Option<u32>,
    /// The protocol version to begin with [default: 7]
    #[arg(long, value_parser = value_parser!(u16).range(1..=i64::from(Version::NEWEST.0)))]
    pub protocol_version: Option<u16>,
}

impl RuleOptions {
    /// Only the block interval and the burn of `rules`, from which the sizes follow.
    pub fn paced_as(rules: &Rules) -> Self {
        Self {
            block_interval_ms: Some(rules.block_interval_ms),
            burn_us: Some(rules.burn_us),
            burn_rounds: Some(rules.burn_rounds),
            ..Self::default()
        }
    }

    /// The rules of a network that follows no other, with a burn of `burn_us` unless one is given.
    pub fn first(&self, burn_us: u64) -> Rules {
        self.over(Rules::default(), burn_us)
    }

    /// What is not given is as it was in `old`, but for the burn, which is left out.
    pub fn after(&self, old: Rules) -> Rules {
        let mut rules = self.over(old, 0);
        // Sizes that the old network was given stay, unless they may be too large for the new pace.
        if rules.block_interval_ms != old.block_interval_ms || rules.burn_us > old.burn_us {
            return rules;
        }
        if old.block_transfers_max != block_transfers_max(old.block_interval_ms, old.burn_us) {
            rules.block_transfers_max = self.block_transfers_max.unwrap_or(old.block_transfers_max);
        }
        let floor = match old.block_transfers_floor == throttle::floor(&old) {
            true => throttle::floor(&rules),
            false => old.block_transfers_floor.min(rules.block_transfers_max),
        };
        rules.block_transfers_floor = self.block_transfers_floor.unwrap_or(floor);
        rules
    }

    fn over(&self, base: Rules, burn_us: u64) -> Rules {
        let burn_us = self.burn_us.unwrap_or(burn_us);
        let block_interval_ms = self.block_interval_ms.unwrap_or(base.block_interval_ms);
        let rules = Rules {
            k: self.k.unwrap_or(base.k),
            block_interval_ms,
            clock_tolerance_ms: self.clock_tolerance_ms.unwrap_or(base.clock_tolerance_ms),
            lifetime_max_ms: self.lifetime_ms.unwrap_or(base.lifetime_max_ms),
            fee: self.fee.unwrap_or(base.fee),
            opening_fee: self.opening_fee.unwrap_or(base.opening_fee),
            burn_us,
            burn_rounds: self.burn_rounds.unwrap_or_else(|| burn::calibrate(burn_us)),
            block_transfers_max: self
                .block_transfers_max
                .unwrap_or(block_transfers_max(block_interval_ms, burn_us)),
            lanes_transfers_max: self.lanes_transfers_max.unwrap_or(base.lanes_transfers_max),
            version: self.protocol_version.map_or(Version::NEWEST, Version),
            ..base
        };
        let floor = self.block_transfers_floor.unwrap_or_else(|| throttle::floor(&rules));
        Rules { block_transfers_floor: floor, ..rules }
    }

    /// Rounds with no time beside them would be a burn that block sizes do not allow for.
    pub fn has_rounds_without_time(&self) -> bool {
        self.burn_us.is_none() && self.burn_rounds.is_some_and(|rounds| rounds > 0)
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
    use clap::{Command, FromArgMatches};

    use super::*;

    #[test]
    fn a_heavier_burn_makes_a_smaller_block() {
        let sizes = [0, 25, 100, 1_000_000].map(|burn_us| block_transfers_max(500, burn_us));
        assert_eq!(sizes, [400_000, 240_000, 60_000, 1024]);
    }

    #[test]
    fn block_sizes_that_were_chosen_outlast_the_burn_and_the_others_are_worked_out_anew() {
        let options = |words: &str| {
            let command = RuleOptions::augment_args(Command::new("").no_binary_name(true));
            RuleOptions::from_arg_matches(&command.get_matches_from(words.split_whitespace()))
        };
        let sizes = |rules: Rules| (rules.block_transfers_max, rules.block_transfers_floor);
        let after = |old: &str, new: &str| {
            let old = options(&format!("--burn-us 25 --burn-rounds 1 {old}")).unwrap().first(0);
            sizes(options(new).unwrap().after(old))
        };
        let fresh = |words: &str| sizes(options(words).unwrap().first(0));
        let chosen = "--block-transfers-max 5000 --block-transfers-floor 2000";

        assert_eq!(after(chosen, ""), (5000, 2000));
        assert_eq!(after(chosen, "--block-transfers-max 1500"), (1500, 1500));
        assert_eq!(after("--block-transfers-max 5000", ""), (5000, 5000));
        assert_eq!(after("", ""), fresh(""));
        assert_eq!(after(chosen, "--block-interval-ms 100"), fresh("--block-interval-ms 100"));
    }
}
