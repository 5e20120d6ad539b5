//! What a node's disk says after a power cut: its blocks and headers, which `export-state` goes by, and its votes.

mod answers;

use std::{sync::Arc, time::Duration};

use commonware_runtime::{Runner, deterministic};
use parking_lot::Mutex;
use tollway_node::Tip;
use tollway_protocol::{Height, Rules, encode};

use super::{calm_network, scene::Scene};
use crate::simulate::{
    Plan,
    process::{Fuse, Step},
    start_time,
    world::World,
};

const FOLLOWER: usize = 4;

#[test]
fn a_commit_that_clients_may_have_heard_of_outlives_a_power_cut() {
    for seed in 0..8 {
        let config = deterministic::Config::new().with_start_time(start_time());
        let runner = deterministic::Runner::new(config.with_cycle(Duration::from_micros(10)));
        runner.start(async |context| {
            let plan = Plan { has_follower: true, ..calm_network(seed, Rules::default()) };
            let world = World::new(context, plan);
            world.spawn(world.wires.clone().deliver());
            world.machines.iter().for_each(|machine| machine.launch(&world));
            let (follower, certified) = (&world.machines[FOLLOWER], Height(6));
            let published = || Some(world.machines[0].gateway()?.node.tip.get()?.block.height());
            while published() < Some(certified) {
                world.sleep(Duration::from_micros(200)).await;
            }

            let tip = world.machines[0].gateway().unwrap().node.tip.get().unwrap();
            let header = encode(tip.block.header());
            let mut disks = Vec::from_iter(world.machines.iter().map(|it| it.stop(&world, true)));
            assert!(disks[0].contains("headers", &header), "seed {seed}: only the log has it");
            // A follower reads it, since a validator would also learn from its journal of votes.
            follower.start(&world, disks.remove(0).only("blocks"));
            world.sleep(Duration::from_secs(2)).await;
            let kept = follower.gateway().expect("it runs").node.store.history();
            assert_eq!(kept.map(|heights| *heights.end()), Some(certified), "seed {seed}");
            follower.stop(&world, false);
        });
    }
}

/// A node that has fallen behind syncs several commits at once, and publishes none of them before that.
#[test]
fn commits_that_a_slow_node_publishes_together_outlive_a_power_cut() {
    for (seed, from) in [(0, 24), (1, 31), (2, 38), (3, 45)] {
        let plan = Plan { has_follower: true, ..calm_network(seed, Rules::default()) };
        Scene::play(plan, async |scene @ Scene(world)| {
            let [.., slow] = scene.by_turn();
            world.machines[slow].ailments.lock().sync_delay = Duration::from_secs(1);
            let node = scene.gateway(slow).node;
            let stored = || *node.store.history().expect("it has blocks").end();
            // As the last of a group is published, the store may show the next, which is not synced yet.
            let earlier = Mutex::new(None);
            let is_within_group = |tip: &Tip| {
                let (height, stored) = (tip.whole.height, stored());
                let before = earlier.lock().replace((height, stored));
                before.is_some_and(|(lower, top)| lower < height && top == stored)
                    && stored > height.next()
            };
            let is_due = |tip: &Arc<Tip>| {
                assert!(tip.whole.height < Height(100), "seed {seed}: it made no group");
                tip.whole.height >= Height(from) && is_within_group(tip)
            };
            let published = node.tip.find(|tip| tip.clone().filter(is_due)).await.whole.height;
            let (last, _) = node.store.header(stored()).await.expect("it is stored");
            let mut disks = Vec::from_iter(world.machines.iter().map(|it| it.stop(world, true)));
            let disk = disks.remove(slow);

            world.machines[FOLLOWER].start(world, disk.clone().only("blocks"));
            world.sleep(Duration::from_secs(5)).await;
            let kept = scene.gateway(FOLLOWER).node.store.history().expect("it has blocks");
            assert!(kept.contains(&published), "seed {seed}: the log has {kept:?}");
            assert!(disk.contains("headers", &encode(&last)), "seed {seed}: only the log has it");
        });
    }
}

/// The log shows a commit while its sync is under way, and a status or an absence may go by that. The
/// votes for the block were synced before, so it is committed again.
#[test]
fn a_commit_whose_sync_a_power_cut_interrupts_is_made_again() {
    for seed in 0..4 {
        let config = deterministic::Config::new().with_start_time(start_time());
        let runner = deterministic::Runner::new(config.with_cycle(Duration::from_micros(10)));
        runner.start(async |context| {
            let world = World::new(context, calm_network(seed, Rules::default()));
            world.spawn(world.wires.clone().deliver());
            world.machines.iter().for_each(|machine| machine.launch(&world));
            let first_shown = async || loop {
                for gateway in world.machines.iter().filter_map(|machine| machine.gateway()) {
                    if let Some((header, _)) = gateway.node.store.header(Height(6)).await {
                        return header;
                    }
                }
                world.sleep(Duration::from_micros(100)).await;
                assert!(world.elapsed() < Duration::from_secs(60), "seed {seed}: no block 6");
            };
            let shown = first_shown().await;
            let disks = Vec::from_iter(world.machines.iter().map(|it| it.stop(&world, true)));
            world
                .machines
                .iter()
                .zip(disks)
                .for_each(|(machine, disk)| machine.start(&world, disk));
            assert_eq!(first_shown().await, shown, "seed {seed}");
            world.machines.iter().for_each(|machine| drop(machine.stop(&world, false)));
        });
    }
}

/// Here the note of a vote is durable the moment that the vote is sent, which is the worst case.
#[test]
fn a_power_cut_of_every_validator_as_it_votes_is_not_taken_for_a_restore() {
    Scene::play(calm_network(0, Rules::default()), async |scene @ Scene(world)| {
        let (machines, patience) = (&world.machines, Duration::from_secs(60));
        let cut_power = || Vec::from_iter(machines.iter().map(|machine| machine.stop(world, true)));
        let start = |disks: Vec<_>| {
            machines.iter().zip(disks).for_each(|(machine, disk)| machine.start(world, disk));
        };
        let suspicious = || {
            let gateways = machines.iter().filter_map(|machine| machine.gateway());
            gateways.filter(|gateway| gateway.node.lost_view().is_some()).count()
        };
        machines.iter().for_each(|machine| *machine.last_vote.lock() = Some(Default::default()));
        let backups = cut_power();
        start(backups.clone());
        for spared in 0..6 {
            let goes_on = || {
                assert_eq!(suspicious(), 0, "after {spared} power cuts");
                (0..4).all(|node| scene.height(node) > 10 * (u64::from(spared) + 1))
            };
            assert!(scene.within(patience, goes_on).await);
            for process in machines.iter().filter_map(|machine| machine.process()) {
                process.light(Fuse { step: Step::SentVote, spared });
            }
            let is_dark = || machines.iter().filter(|it| it.process().is_none()).count() > 1;
            assert!(scene.within(patience, is_dark).await);
            start(cut_power());
        }
        world.sleep(Duration::from_secs(5)).await;
        assert_eq!(suspicious(), 0);

        cut_power();
        start(backups);
        world.sleep(patience).await;
        assert_eq!(suspicious(), 4, "a real restore is not noticed");
    });
}
