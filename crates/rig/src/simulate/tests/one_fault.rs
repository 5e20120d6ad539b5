//! P6 while a fault lasts. A seed owes it only once its faults are over.

use std::time::Duration;

use tollway_protocol::Rules;

use super::{between, calm_network};
use crate::simulate::{
    Plan,
    plan::{Aim, Fate, Fault},
    run::run,
    wires::{Group, Traffic},
};

/// Fares live for under 11 s, and each fault lasts 15 s. It strikes the first leader.
#[test]
fn no_funded_fare_expires_while_one_validator_of_four_is_faulty() {
    let calm = calm_network(0, Rules { lifetime_max_ms: 12_000, ..Rules::default() });
    let leader = calm.leaders().next().expect("terms never end");
    let (victim, everyone) = (Aim::Machine(leader), Group::from_iter(0..4));
    let (machines, delay) = (|| Group::from([leader]), Duration::from_millis(700));
    let faults = [
        Fault::Crash { victim, fuse: None, loses_power: true, disk: Fate::Wiped },
        Fault::Pause(victim),
        Fault::Isolate { victim, is_deaf: true, is_mute: false },
        Fault::Isolate { victim, is_deaf: false, is_mute: true },
        Fault::Hinder { from: machines(), to: everyone, traffic: Traffic::All, loss: 0.3, delay },
        Fault::SlowExecution { machines: machines(), delay },
        Fault::SlowDisk { machines: machines(), delay },
        Fault::Skew { victim, ahead_ms: 90_000 },
        Fault::Skew { victim, ahead_ms: -90_000 },
    ];
    for fault in faults {
        let (episodes, storm) =
            (vec![between(5000, 20_000, fault.clone())], Duration::from_secs(20));
        // The faulty node's own commits may pause, so the plan's bound is out of the way.
        let wait_max = Some(Duration::MAX);
        let outcome = run(Plan { episodes, storm, wait_max, ..calm.clone() });
        assert_eq!(outcome.failures, [""; 0], "{fault:?}");
        let waits = outcome.waits.expect("the plan bounds them");
        println!("{fault:?}: {waits}");
        assert!(
            waits.payments > 200 && waits.payment < Duration::from_secs(5),
            "{fault:?}: {waits}"
        );
    }
}
