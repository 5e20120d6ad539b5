//! What a range of seeds found, and which rare paths it reached.

use std::{collections::BTreeMap, fmt};

use super::Outcome;

/// A range of seeds that misses one of these has not tested what it is there to test.
pub const RARE_PATHS: [&str; 27] = [
    "executed_block_rolled_back",
    "more_than_k_unfinalized",
    "leader_changed_with_hot_sender_at_limit",
    "snapshot_fetched_during_pruning",
    "transfer_at_its_senders_limit",
    "transfer_left_out_for_its_reserve",
    "opened_account_spent",
    "divergence",
    "block_adopted",
    "withdrawal_seen_between_votes",
    "loss_before_a_first_vote",
    "lost_votes_noticed",
    "lost_votes_unnoticed",
    "first_start_after_a_block",
    "lane_repaired",
    "lane_expired_and_written_again",
    "lane_closed",
    "transfer_forwarded",
    "forwarded_transfer_recalled",
    "leader_evicted",
    "term_abandoned",
    "honest_leader_replaced",
    "lying_leader_replaced",
    "client_got_refusal",
    "client_got_expiry",
    "overload_judged_without_faults",
    "overload_judged_after_faults",
];

#[derive(Default)]
pub struct Tally {
    pub seeds: u64,
    /// By seed.
    pub failures: BTreeMap<u64, Vec<String>>,
    events: BTreeMap<String, Reach>,
}

#[derive(Default)]
struct Reach {
    seeds: u64,
    times: u64,
}

impl Tally {
    pub fn add(&mut self, Outcome { seed, events, failures, .. }: Outcome) {
        self.seeds += 1;
        if !failures.is_empty() {
            self.failures.insert(seed, failures);
        }
        for (event, times) in events {
            let reach = self.events.entry(event).or_default();
            reach.seeds += 1;
            reach.times += times;
        }
    }

    pub fn seeds_with(&self, event: &str) -> u64 {
        self.events.get(event).map_or(0, |reach| reach.seeds)
    }

    pub fn missed_paths(&self) -> Vec<&'static str> {
        RARE_PATHS.into_iter().filter(|&path| !self.events.contains_key(path)).collect()
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{:<44}{:>8}{:>12}", "event", "seeds", "times")?;
        for (event, Reach { seeds, times }) in &self.events {
            writeln!(formatter, "{event:<44}{seeds:>8}{times:>12}")?;
        }
        let failed: Vec<_> = self.failures.keys().collect();
        write!(formatter, "{} seeds, of which {} failed: {failed:?}", self.seeds, failed.len())
    }
}
