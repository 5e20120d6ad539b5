//! Plans made by hand. They assert more than the verdicts do. Those in `tests/plans` need only pass.

mod adoption;
mod blame;
mod certified;
mod clocks;
mod confirmations;
mod epochs;
mod every_answer;
mod far_nodes;
mod fares;
mod following;
mod forks;
mod full_disks;
mod handovers;
mod ids;
mod large_committees;
mod leaders;
mod lying_voters;
mod nullifying;
mod old_disk;
mod one_fault;
mod open_blocks;
mod power_cut;
mod replaced_keys;
mod restarts;
mod scene;
mod scripted;
mod sealed_votes;
mod searches;
mod shares;
mod slices;
mod slow_execution;
mod slow_validators;
mod stale_nodes;
mod starved;
mod twin_ledgers;
mod uncommitted;
mod voters;

use std::time::Duration;

use tollway_protocol::{Rules, Timestamp, Version};

use super::{
    Plan,
    plan::{Episode, Fault, Workload, light_flood},
    run::run,
    start_time,
    wires::Group,
};

pub(super) fn calm_network(seed: u64, rules: Rules) -> Plan {
    Plan {
        seed,
        validators: 4,
        has_follower: false,
        twins: Group::new(),
        liars: Group::new(),
        lies: Vec::new(),
        lies_from: None,
        flood_rate: light_flood(),
        version: Version::NEWEST,
        rules,
        snapshot_interval: 32,
        retention: None,
        segment_heights: None,
        latency: Duration::from_millis(5),
        workload: Workload { accounts: 16, rides: 6, hot_debits: 4, reads: 1, stunts: 0, fares: 0 },
        overload: None,
        notice_max: None,
        joiners: 0,
        has_second_signers: false,
        storm: Duration::from_secs(6),
        episodes: Vec::new(),
        wait_max: None,
    }
}

pub(super) fn between(start_ms: u64, end_ms: u64, fault: Fault) -> Episode {
    Episode { during: Duration::from_millis(start_ms)..Duration::from_millis(end_ms), fault }
}

/// The sizes of the blocks in 7 s during which every message takes up to 250 ms longer.
fn block_sizes_with_delay(seed: u64, least: Duration) -> Vec<u32> {
    let delay = Fault::Delay { least, most: Duration::from_millis(250) };
    let (episodes, storm) = (vec![between(3000, 12_000, delay)], Duration::from_secs(12));
    let calm = calm_network(seed, Rules::default());
    let outcome = run(Plan { validators: 10, episodes, storm, ..calm });
    assert_eq!(outcome.failures, [""; 0], "seed {seed}");

    let at = |second| Timestamp::from(start_time() + Duration::from_secs(second));
    let slow = outcome.headers.iter().filter(|header| (at(5)..at(12)).contains(&header.time));
    slow.map(|header| header.transfers).collect()
}

#[test]
fn blocks_do_not_stay_empty_when_reports_reach_their_leaders_late() {
    // Some reports are late, and then all are.
    for least in [0, 250].map(Duration::from_millis) {
        for seed in 0..4 {
            let sizes = block_sizes_with_delay(seed, least);
            let stays_empty = sizes.windows(2).any(|pair| pair == [0, 0]);
            assert!(sizes.len() >= 5 && !stays_empty, "seed {seed}, from {least:?}: {sizes:?}");
        }
    }
}
