//! Every validator's disk fills with the blocks that it keeps for a follower which is away.

use std::time::Duration;

use commonware_runtime::{Runner, deterministic};
use tollway_protocol::{Height, Rules};

use super::{calm_network, scene::Scene};
use crate::simulate::{Plan, machine::Machine, start_time, world::World};

/// What the follower comes back with.
#[derive(Clone, Copy, PartialEq)]
enum Disk {
    Own,
    /// A copy from before the blocks that the validators have pruned.
    Backup,
    Empty,
}

#[test]
fn validators_with_full_disks_hand_their_blocks_to_the_follower_and_then_go_on() {
    go_on_after(Disk::Own);
}

#[test]
fn validators_with_full_disks_hand_their_blocks_to_a_follower_from_an_old_backup() {
    go_on_after(Disk::Backup);
}

#[test]
fn validators_with_full_disks_hand_their_blocks_to_a_new_follower() {
    go_on_after(Disk::Empty);
}

/// Pruning waits for the follower's answer, which takes longer than this network's time between snapshots.
#[test]
fn snapshots_are_saved_while_a_follower_is_down() {
    let rules = Rules { block_interval_ms: 100, lifetime_max_ms: 4000, ..Rules::default() };
    let (retention, snapshot_interval) = (Some(Duration::ZERO), 1);
    let plan = Plan { has_follower: true, retention, snapshot_interval, ..calm_network(0, rules) };
    Scene::play(plan, async |scene @ Scene(world)| {
        world.machines[4].stop(world, false);
        world.sleep(Duration::from_secs(40)).await;
        for node in 0..4 {
            let top = scene.height(node);
            let disk = world.machines[node].stop(world, false);
            let newest = disk
                .names("snapshots")
                .map(|name| u64::from_be_bytes(name.try_into().unwrap()))
                .max();
            assert!(newest > Some(top - 40), "node {node} saved {newest:?} of {top}");
            world.machines[node].start(world, disk);
            world.sleep(Duration::from_secs(8)).await;
        }
    });
}

#[test]
fn a_validator_that_waits_on_a_full_disk_goes_on_once_the_disk_is_grown() {
    let rules = Rules { lifetime_max_ms: 4000, ..Rules::default() };
    let (retention, snapshot_interval) = (Some(Duration::ZERO), 4);
    let plan = Plan { has_follower: true, retention, snapshot_interval, ..calm_network(0, rules) };
    Scene::play(plan, async |Scene(world)| {
        let machine = &world.machines[0];
        world.machines[4].stop(world, false);
        world.sleep(Duration::from_secs(40)).await;
        *machine.room_wanted_bytes.lock() = u64::MAX;
        machine.start(world, machine.stop(world, false));
        world.sleep(Duration::from_secs(10)).await;
        assert!(machine.gateway().is_none(), "it writes to its full disk");

        *machine.room_wanted_bytes.lock() = 0;
        world.sleep(Duration::from_secs(15)).await;
        assert!(machine.gateway().expect("it has started").status().voting);
    });
}

fn go_on_after(disk: Disk) {
    let rules = Rules { lifetime_max_ms: 4000, ..Rules::default() };
    let (retention, snapshot_interval) = (Some(Duration::ZERO), 4);
    let plan = Plan { has_follower: true, retention, snapshot_interval, ..calm_network(0, rules) };
    let config = deterministic::Config::new().with_start_time(start_time());
    let runner = deterministic::Runner::new(config.with_cycle(Duration::from_micros(10)));
    runner.start(async |context| {
        let world = World::new(context, plan);
        let (validators, follower) = (&world.machines[..4], &world.machines[4]);
        let pass = async |seconds| world.sleep(Duration::from_secs(seconds)).await;
        world.spawn(world.wires.clone().deliver());
        world.machines.iter().for_each(|machine| machine.launch(&world));
        pass(4).await;
        let mut follower_disk = follower.stop(&world, true);
        world.start_payments();
        if disk != Disk::Own {
            *follower.keeps_all.lock() = true;
            let backed_up = validators[0].gateway().unwrap().status().ordered_height;
            follower.start(&world, follower_disk.clone());
            pass(10).await;
            // A restart ends a file of the log, and only whole files are gone for good.
            for machine in validators {
                machine.start(&world, machine.stop(&world, false));
            }
            // Blocks are kept from the older of two snapshots, and a quiet chain takes few.
            pass(130).await;
            drop(follower.stop(&world, true));
            for machine in validators {
                let earliest = machine.gateway().unwrap().status().earliest_height;
                assert!(earliest > Some(backed_up.plus(1)), "they keep blocks from {earliest:?}");
            }
        }
        if disk == Disk::Empty {
            follower_disk = Default::default();
        }
        pass(35).await;

        let status = |machine: &Machine| machine.gateway().unwrap().status();
        let top = status(&validators[0]).ordered_height;
        let kept_from = validators.iter().filter_map(|it| status(it).earliest_height).min();
        for machine in validators {
            *machine.room_wanted_bytes.lock() = u64::MAX;
            machine.start(&world, machine.stop(&world, true));
        }
        pass(20).await;
        let has_started = validators.iter().any(|machine| machine.gateway().is_some());
        assert!(!has_started, "a validator writes to its full disk");

        follower.start(&world, follower_disk);
        pass(15).await;
        for machine in validators {
            let status = machine.gateway().expect("the follower has the blocks").status();
            assert!(status.ordered_height > top && status.earliest_height > Some(Height(1)));
        }
        let gaps = status(follower).gaps;
        assert!(gaps.iter().all(|gap| Some(gap.last_height) < kept_from), "it lacks {gaps:?}");
        assert!(disk != Disk::Own || gaps.is_empty(), "it lacks {gaps:?}");
        world.machines.iter().for_each(|machine| drop(machine.stop(&world, false)));
    });
}
