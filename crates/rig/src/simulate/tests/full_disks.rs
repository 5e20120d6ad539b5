//! Nodes that prune, with a follower away or a disk full.

use std::time::Duration;

use tollway_protocol::{Height, Rules};

use super::{calm_network, scene::Scene};
use crate::simulate::Plan;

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
fn a_follower_that_starts_on_a_full_disk_waits_for_no_peer() {
    let rules = Rules { block_interval_ms: 100, lifetime_max_ms: 4000, ..Rules::default() };
    let (retention, snapshot_interval) = (Some(Duration::ZERO), 1);
    let plan = Plan { has_follower: true, retention, snapshot_interval, ..calm_network(0, rules) };
    Scene::play(plan, async |Scene(world)| {
        let follower = &world.machines[4];
        follower.stop(world, false);
        *follower.keeps_all.lock() = true;
        follower.start(world, Default::default());
        world.sleep(Duration::from_secs(40)).await;
        let earliest = || follower.gateway().expect("it has started").status().earliest_height;
        assert_eq!(earliest(), Some(Height(1)));

        let disks = Vec::from_iter(world.machines.iter().map(|it| it.stop(world, false)));
        *follower.keeps_all.lock() = false;
        *follower.room_wanted_bytes.lock() = u64::MAX;
        follower.start(world, disks[4].clone());
        world.sleep(Duration::from_secs(5)).await;
        assert!(earliest() > Some(Height(1)), "it has pruned nothing");
        world.machines[..4]
            .iter()
            .zip(disks)
            .for_each(|(machine, disk)| machine.start(world, disk));
    });
}

/// Validator 0 and the follower have kept everything. Validator 1 has pruned, and the blocks are back at its start.
#[test]
fn nodes_beside_shares_can_prune_as_they_start_on_a_full_disk_without_peers() {
    let rules = Rules { block_interval_ms: 100, lifetime_max_ms: 4000, ..Rules::default() };
    let plan = Plan {
        has_follower: true,
        retention: Some(Duration::ZERO),
        snapshot_interval: 1,
        segment_heights: Some(32),
        ..calm_network(0, rules)
    };
    Scene::play(plan, async |Scene(world)| {
        for machine in [&world.machines[0], &world.machines[4]] {
            let disk = machine.stop(world, false);
            *machine.keeps_all.lock() = true;
            machine.start(world, disk);
        }
        world.sleep(Duration::from_secs(40)).await;
        let disks = Vec::from_iter(world.machines.iter().map(|it| it.stop(world, false)));
        for node in [0, 1, 4] {
            let machine = &world.machines[node];
            *machine.keeps_all.lock() = false;
            *machine.room_wanted_bytes.lock() = u64::MAX;
            machine.start(world, disks[node].clone());
            world.sleep(Duration::from_secs(5)).await;
            let lowest = machine.gateway().expect("it has started").node.store.lowest(Height(1));
            assert!(lowest > Some(Height(100)), "node {node} keeps all from {lowest:?}");
            machine.stop(world, false);
        }
        world.machines.iter().zip(disks).for_each(|(machine, disk)| machine.start(world, disk));
    });
}
