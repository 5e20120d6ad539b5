//! Nodes that prune, with a follower away or a disk full.

use std::time::Duration;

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

/// Validator 0 and the follower have kept everything. Validator 1 has pruned, and the blocks are back at its start.
#[test]
fn nodes_beside_shares_can_prune_as_they_start_on_a_full_disk_without_peers() {
    Scene::play(beside_shares(), async |scene @ Scene(world)| {
        scene.keep_all_from_now(0);
        scene.keep_all_from_now(4);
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

/// An old note may allow nothing, or only some of the first file's blocks, which frees no room.
#[test]
fn a_follower_on_a_full_disk_asks_the_validators_if_its_note_is_out_of_date() {
    const NOTES: &str = "held-by-validators";
    Scene::play(beside_shares(), async |scene @ Scene(world)| {
        let follower = &world.machines[4];
        scene.keep_all_from_now(4);
        world.sleep(Duration::from_secs(12)).await;
        let old_note = follower.process().unwrap().disk.lock().image().only(NOTES);
        assert_eq!(old_note.names(NOTES).count(), 1);
        world.sleep(Duration::from_secs(40)).await;
        let disk = follower.stop(world, false).without(NOTES);
        for note in [Image::default(), old_note] {
            let lowest = scene.lowest_after_a_full_start(4, disk.clone().with(note)).await;
            assert!(lowest > Some(Height(200)), "it keeps all from {lowest:?}");
            follower.stop(world, false);
        }
    });
}

/// Release 0.2.0 wrote none under `"forever"`. While a validator is down, the others keep their second shares.
#[test]
fn a_validator_without_marks_prunes_on_a_full_disk_as_far_as_it_has_dropped_its_second_shares() {
    Scene::play(beside_shares(), async |scene @ Scene(world)| {
        scene.keep_all_from_now(0);
        world.sleep(Duration::from_secs(40)).await;
        let sealed_by_all = Height(scene.height(0));
        world.machines[3].stop(world, false);
        world.sleep(Duration::from_secs(40)).await;
        let disks = [0, 1, 2].map(|node| world.machines[node].stop(world, false));
        let disk = disks[0].clone().without_names_ending(".agreed");
        let lowest = scene.lowest_after_a_full_start(0, disk).await;
        assert!(
            lowest > Some(Height(100)) && lowest < Some(sealed_by_all),
            "it keeps all from {lowest:?}"
        );
    });
}
