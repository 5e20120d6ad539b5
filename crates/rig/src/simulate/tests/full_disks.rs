//! Nodes that prune, with a follower away or a disk full.

use std::time::Duration;

use futures::future::join_all;
use tollway_protocol::{Height, Rules};

use super::{calm_network, scene::Scene};
use crate::simulate::{Plan, disk::Image};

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

/// Validator 0 and the follower have kept everything. The others have pruned, and the blocks are back at their start.
#[test]
fn nodes_whose_disks_are_all_full_prune_as_they_start_together() {
    Scene::play(beside_shares(), async |scene @ Scene(world)| {
        scene.keep_all_from_now(0);
        scene.keep_all_from_now(4);
        world.sleep(Duration::from_secs(40)).await;
        let disks = Vec::from_iter(world.machines.iter().map(|it| it.stop(world, false)));
        let start = |(node, disk)| scene.lowest_after_a_full_start(node, disk);
        let lowest = join_all(disks.into_iter().enumerate().map(start)).await;
        assert!(lowest.iter().all(|it| *it > Some(Height(100))), "they keep all from {lowest:?}");
    });
}

/// Its blocks may be the only copy by now, whatever it heard before.
#[test]
fn a_node_on_a_full_disk_prunes_only_while_a_quorum_says_that_it_keeps_the_blocks() {
    Scene::play(beside_shares(), async |scene @ Scene(world)| {
        scene.keep_all_from_now(0);
        scene.keep_all_from_now(4);
        world.sleep(Duration::from_secs(52)).await;
        let disks = Vec::from_iter(world.machines.iter().map(|it| it.stop(world, false)));
        let lowest = async |node: usize| {
            let lowest = scene.lowest_after_a_full_start(node, disks[node].clone()).await;
            world.machines[node].stop(world, false);
            lowest
        };
        world.machines[1].start(world, disks[1].clone());
        assert_eq!([lowest(0).await, lowest(4).await], [Some(Height(1)); 2]);
        for node in [2, 3] {
            world.machines[node].start(world, disks[node].clone());
        }
        for node in [0, 4] {
            let lowest = lowest(node).await;
            assert!(lowest > Some(Height(200)), "node {node} keeps all from {lowest:?}");
        }
    });
}

/// The validators have gone back to old disks, and sealed the same heights of another chain.
#[test]
fn a_follower_on_a_full_disk_prunes_nothing_on_the_word_of_another_chains_validators() {
    Scene::play(beside_shares(), async |scene @ Scene(world)| {
        scene.keep_all_from_now(4);
        let validators = &world.machines[..4];
        let old = Vec::from_iter(validators.iter().map(|it| it.stop(world, false)));
        let go_on_from_old_disks = async || {
            validators.iter().zip(&old).for_each(|(it, disk)| it.start(world, disk.clone()));
            world.sleep(Duration::from_secs(40)).await;
            assert!(scene.height(0) > 300);
        };
        go_on_from_old_disks().await;
        let disk = world.machines[4].stop(world, false);
        validators.iter().for_each(|machine| drop(machine.stop(world, false)));
        go_on_from_old_disks().await;
        assert_eq!(scene.lowest_after_a_full_start(4, disk).await, Some(Height(1)));
    });
}

/// Its marks say that a quorum once sealed them.
#[test]
fn a_validator_keeps_expired_blocks_of_which_the_others_have_lost_their_shares() {
    Scene::play(beside_shares(), async |scene @ Scene(world)| {
        scene.keep_all_from_now(0);
        world.sleep(Duration::from_secs(40)).await;
        let disks = Vec::from_iter(world.machines.iter().map(|it| it.stop(world, false)));
        *world.machines[0].keeps_all.lock() = false;
        world.machines[0].start(world, disks[0].clone());
        world.machines[1].start(world, Image::default());
        world.sleep(Duration::from_secs(20)).await;
        assert_eq!(scene.gateway(0).node.store.lowest(Height(1)), Some(Height(1)));

        for node in [2, 3] {
            world.machines[node].start(world, disks[node].clone());
        }
        let has_pruned = || scene.gateway(0).node.store.lowest(Height(1)) > Some(Height(100));
        assert!(scene.within(Duration::from_secs(30), has_pruned).await);
    });
}

fn beside_shares() -> Plan {
    let rules = Rules { block_interval_ms: 100, lifetime_max_ms: 4000, ..Rules::default() };
    Plan {
        has_follower: true,
        retention: Some(Duration::ZERO),
        snapshot_interval: 1,
        segment_heights: Some(32),
        ..calm_network(0, rules)
    }
}

impl Scene {
    fn keep_all_from_now(&self, node: usize) {
        let (world, machine) = (&self.0, &self.0.machines[node]);
        let disk = machine.stop(world, false);
        *machine.keeps_all.lock() = true;
        machine.start(world, disk);
    }

    /// The lowest block that the node has once it has started. A real disk would stop it before it pruned again.
    async fn lowest_after_a_full_start(&self, node: usize, disk: Image) -> Option<Height> {
        let machine = &self.0.machines[node];
        *machine.keeps_all.lock() = false;
        *machine.room_wanted_bytes.lock() = u64::MAX;
        machine.start(&self.0, disk);
        assert!(self.within(Duration::from_secs(20), || machine.gateway().is_some()).await);
        self.gateway(node).node.store.lowest(Height(1))
    }
}

/// A restored folder has none. While a validator is down, the others keep their second shares.
#[test]
fn a_validator_without_marks_prunes_on_a_full_disk_as_far_as_it_has_dropped_its_second_shares() {
    Scene::play(beside_shares(), async |scene @ Scene(world)| {
        scene.keep_all_from_now(0);
        world.sleep(Duration::from_secs(40)).await;
        let sealed_by_all = Height(scene.height(0));
        world.machines[3].stop(world, false);
        world.sleep(Duration::from_secs(40)).await;
        let disk = world.machines[0].stop(world, false).without_names_ending(".agreed");
        let lowest = scene.lowest_after_a_full_start(0, disk).await;
        assert!(
            lowest > Some(Height(100)) && lowest < Some(sealed_by_all),
            "it keeps all from {lowest:?}"
        );
    });
}
