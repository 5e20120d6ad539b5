//! Plans made by hand. What a seed exercises drifts as the code changes, and these do not.

use std::time::Duration;

use tollway_protocol::Rules;

use super::{
    Plan,
    plan::{Episode, Fault, Workload},
    run::run,
    wires::{Group, Traffic},
};

fn calm_network(seed: u64, rules: Rules) -> Plan {
    Plan {
        seed,
        validators: 4,
        has_follower: false,
        twins: Group::new(),
        liars: Group::new(),
        lies: Vec::new(),
        rules,
        snapshot_interval: 32,
        retention: None,
        latency: Duration::from_millis(5),
        workload: Workload { accounts: 16, rides: 6, hot_debits: 4, reads: 1, stunts: 0 },
        storm: Duration::from_secs(6),
        episodes: Vec::new(),
    }
}

fn between(start_ms: u64, end_ms: u64, fault: Fault) -> Episode {
    Episode { during: Duration::from_millis(start_ms)..Duration::from_millis(end_ms), fault }
}

#[test]
fn blocks_that_a_descendant_has_just_committed_outlast_a_power_cut() {
    for step in 0..5 {
        let (from, to): (Group, Group) = ((0..4).collect(), (0..4).collect());
        let (traffic, delay) = (Traffic::FinalizeVotes, Duration::ZERO);
        let cut_ms = 4000 + 200 * step;
        let episodes = vec![
            between(2000, 4000, Fault::Hinder { from, to, traffic, loss: 1.0, delay }),
            between(cut_ms, cut_ms, Fault::CrashAll { fuse: None, loses_power: true }),
        ];
        let outcome = run(Plan { episodes, ..calm_network(step, Rules::default()) });
        assert_eq!(outcome.failures, [""; 0], "with the power cut at {cut_ms} ms");
    }
}

#[test]
fn with_k_of_0_a_node_that_executes_slowly_admits_nothing_while_it_lags() {
    let slow = Fault::SlowExecution { machines: [0].into(), delay: Duration::from_millis(300) };
    let episodes = vec![between(1000, 6000, slow)];
    let outcome = run(Plan { episodes, ..calm_network(0, Rules { k: 0, ..Rules::default() }) });
    assert_eq!(outcome.failures, [""; 0]);
}
