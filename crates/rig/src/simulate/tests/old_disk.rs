//! A validator is put back on a disk that lacks only votes which no other node has heard.

use std::time::Duration;

use commonware_runtime::{Runner, deterministic};
use tollway_node::p2p::Channel;
use tollway_protocol::Rules;

use super::calm_network;
use crate::{
    check::Act,
    simulate::{
        start_time,
        wires::{Group, Obstacle, Traffic},
        world::World,
    },
};

const VICTIM: usize = 0;

/// It cannot tell that start from one after a crash, in which it has to vote. So this has no fix while a
/// vote is sent without a quorum first storing that it will be: `journal/bug-old-disk-signs-twice.md`.
#[test]
#[should_panic(expected = "it signed both to finalize and to nullify")]
fn known_bug_a_validator_on_an_old_disk_never_signs_twice_though_nobody_heard_its_votes() {
    assert_no_double_vote(Comeback::OldDisk);
}

/// As when `join` is run in the folder that `keygen` made, after a copy of that folder has voted.
#[test]
fn a_key_that_is_marked_as_unused_a_second_time_never_signs_twice() {
    assert_no_double_vote(Comeback::NewMark);
}

enum Comeback {
    OldDisk,
    NewMark,
}

fn assert_no_double_vote(comeback: Comeback) {
    let config = deterministic::Config::new().with_start_time(start_time());
    let runner = deterministic::Runner::new(config.with_cycle(Duration::from_micros(10)));
    let acts = runner.start(async |context| {
        let world = World::new(context, calm_network(0, Rules::default()));
        let (victim, everyone) = (Group::from([VICTIM]), Group::from_iter(0..4));
        let drop_all = |episode, from: &Group, to: &Group, traffic| {
            let (from, to, delay) = (from.clone(), to.clone(), Duration::ZERO..=Duration::ZERO);
            let obstacle = Obstacle { from, to, traffic, loss: 1.0, delay, keeps_order: false };
            world.wires.obstruct(episode, obstacle);
        };
        if let Comeback::NewMark = comeback {
            // Any vote of its that had been heard would expose it.
            for channel in [Channel::Votes, Channel::Certificates, Channel::Repairs] {
                drop_all(0, &victim, &everyone, Traffic::On(channel));
            }
        }
        world.spawn(world.wires.clone().deliver());
        world.machines.iter().for_each(|machine| machine.launch(&world));
        world.sleep(Duration::from_secs(5)).await;

        // The next views stay open, and the victim's votes in them reach nobody.
        drop_all(0, &everyone, &everyone, Traffic::FinalizeVotes);
        for channel in [Channel::Votes, Channel::Certificates, Channel::Repairs] {
            drop_all(0, &victim, &everyone, Traffic::On(channel));
        }
        world.sleep(Duration::from_millis(50)).await;
        let machine = &world.machines[VICTIM];
        let copy = machine.process().expect("it runs").disk.lock().image();
        world.sleep(Duration::from_secs(1)).await;

        // It hears reports, but nothing that would take it past those views.
        for channel in [Channel::Votes, Channel::Certificates, Channel::Repairs] {
            drop_all(0, &everyone, &victim, Traffic::On(channel));
        }
        machine.stop(&world, false);
        match comeback {
            Comeback::OldDisk => machine.start(&world, copy),
            Comeback::NewMark => machine.launch(&world),
        }
        world.sleep(Duration::from_secs(10)).await;
        world.machines.iter().for_each(|machine| drop(machine.stop(&world, false)));
        world.record.lock().history.vote_logs[VICTIM].acts.clone()
    });
    assert!(acts.iter().any(|(_, act)| matches!(act, Act::Finalize { .. })), "it never voted");
    for (_, act) in &acts {
        if let Act::Finalize { view, .. } = *act {
            let has_nullified = acts.iter().any(|(_, act)| *act == Act::Nullify { view });
            assert!(!has_nullified, "it signed both to finalize and to nullify view {view}");
        }
    }
}
