//! The power may fail at any answer, and the node's own disk must then prove what it said.

use std::time::Duration;

use commonware_runtime::Clock;
use rand::RngExt;
use tollway_p2p::Channel;
use tollway_protocol::{Finality, Height, Rules, encode};

use super::{Scene, calm_network};
use crate::simulate::{
    Plan,
    disk::Image,
    tests::scene::Said,
    wires::{Group, Traffic},
    world::World,
};

const FOLLOWER: usize = 4;

/// Whether the node's log would have all of the proof, if the power failed now.
fn is_durable(world: &World, node: usize, proof: &Finality) -> bool {
    let process = world.machines[node].process().expect("it runs");
    let now = process.true_clock.current();
    let disk = process.disk.lock().image_after_power_loss(now, &mut world.rng());
    let mut headers = Vec::from_iter([&proof.header].into_iter().chain(&*proof.descendants));
    let finalized = encode(&(headers.pop().expect("there is one"), Some(&proof.finalization)));
    disk.contains("blocks", &finalized)
        && headers.into_iter().all(|header| disk.contains("blocks", &encode(header)))
}

#[test]
fn a_block_that_its_descendant_commits_is_published_only_once_that_proof_is_durable() {
    let mut by_descendants = 0;
    for seed in 0..5 {
        let rules = Rules { block_interval_ms: 20, ..Rules::default() };
        let plan = Plan { has_follower: true, ..calm_network(seed, rules) };
        Scene::play(plan, async |scene @ Scene(world)| {
            let watched = [&scene.by_turn()[..], &[FOLLOWER]].concat()[seed as usize];
            for machine in &world.machines {
                machine.ailments.lock().sync_delay = Duration::from_millis(150);
            }
            let mut updates = scene.gateway(watched).node.updates();
            let watch = async {
                while scene.height(watched) < 60 {
                    let Some(commit) = updates.recv().await.expect("it runs").commit else {
                        continue;
                    };
                    let (proof, height) = (&commit.finality, commit.block.height());
                    assert!(is_durable(world, watched, proof), "seed {seed}: block {height}");
                    by_descendants += usize::from(!proof.descendants.is_empty());
                }
            };
            // A block whose votes to finalize are lost can commit only with a later one.
            let lose_votes = async {
                let everyone = || Group::from_iter(0..world.machines.len());
                loop {
                    world.sleep(Duration::from_secs(5)).await;
                    for traffic in [Traffic::FinalizeVotes, Traffic::On(Channel::SealedVotes)] {
                        scene.lose(0, everyone(), everyone(), traffic);
                    }
                    world.sleep(Duration::from_secs(1)).await;
                    world.wires.clear(0);
                }
            };
            futures::future::select(std::pin::pin!(watch), std::pin::pin!(lose_votes)).await;
        });
    }
    assert!(by_descendants > 5, "only {by_descendants} blocks were committed by descendants");
}

#[test]
fn a_node_that_is_catching_up_shows_only_blocks_whose_proofs_are_durable() {
    for seed in 0..4 {
        let plan = Plan { has_follower: true, ..calm_network(seed, Rules::default()) };
        Scene::play(plan, async |scene @ Scene(world)| {
            let follower = &world.machines[FOLLOWER];
            let disk = follower.stop(world, true);
            world.sleep(Duration::from_millis(5000 + 1130 * seed)).await;
            follower.ailments.lock().sync_delay = Duration::from_millis(100);
            follower.start(world, if seed % 2 == 0 { disk } else { Image::default() });
            assert!(scene.within(Duration::from_secs(20), || follower.gateway().is_some()).await);

            let (gateway, last) = (scene.gateway(FOLLOWER), scene.height(0) + 10);
            let mut shown = Height::GENESIS;
            while shown.0 < last {
                let known = gateway.node.store.next_height().minus(1);
                let published = gateway.node.tip.get().map(|tip| tip.whole.height);
                let said = gateway.status().ordered_height.max(published.unwrap_or_default());
                if said > shown {
                    let proof = gateway.node.store.finality(said).await.expect("it has a proof");
                    assert!(is_durable(world, FOLLOWER, &proof), "seed {seed}: height {said}");
                }
                if known > shown
                    && let Ok(block) = gateway.block(known).await
                {
                    let proof = block.finality.expect("it is above genesis").0;
                    assert!(is_durable(world, FOLLOWER, &proof), "seed {seed}: block {known}");
                    shown = known;
                }
                world.sleep(Duration::from_millis(1)).await;
                assert!(world.elapsed() < Duration::from_secs(90), "seed {seed}: it is stuck");
            }
            assert!(gateway.node.tip.get().is_some(), "seed {seed}: it never became current");
        });
    }
}

/// Each step slows the disks afresh, and may first leave the node behind. It comes back with no peer in reach.
#[test]
fn no_series_of_power_cuts_at_certificates_takes_one_back() {
    const PATIENCE: Duration = Duration::from_secs(60);
    for seed in 0..6 {
        let rules = Rules { block_interval_ms: 100, k: seed % 2 * 3, ..Rules::default() };
        let plan = Plan { has_follower: true, ..calm_network(seed, rules) };
        Scene::play(plan, async |scene @ Scene(world)| {
            let below = |end: u64| world.rng().random_range(0..end);
            for step in 0..8 {
                for machine in &world.machines {
                    machine.ailments.lock().sync_delay =
                        Duration::from_millis(below(3) * below(40));
                }
                let (node, is_left_behind) = (below(5) as usize, below(3) == 0);
                let case = format!("seed {seed}, step {step}");
                if is_left_behind {
                    scene.deafen(node);
                }
                let deadline = world.elapsed() + PATIENCE;
                // A node that is cut off, or behind for its slow disk, takes no payment.
                let mut entry = node;
                let fare = loop {
                    let fare = scene.fare();
                    if scene.submit(entry, fare).await == Said::Certified {
                        break fare;
                    }
                    entry = (entry + 1) % 5;
                    assert!(world.elapsed() < deadline, "{case}: nothing is paid");
                    world.sleep(world.interval()).await;
                };
                let proves = async || {
                    let deadline = world.elapsed() + PATIENCE;
                    while world.machines[node].gateway().is_none()
                        || scene.look_up(node, fare).await != Said::Certified
                    {
                        if world.elapsed() > deadline {
                            return false;
                        }
                        world.sleep(Duration::from_millis(2)).await;
                    }
                    true
                };
                world.wires.clear(node);
                if entry != node {
                    assert!(proves().await, "{case}: it never catches up");
                }
                let disk = world.machines[node].stop(world, true);
                scene.deafen(node);
                world.machines[node].start(world, disk);
                assert!(proves().await, "{case}: node {node} has lost what it certified");
                world.wires.clear(node);
                for machine in &world.machines {
                    machine.ailments.lock().sync_delay = Duration::ZERO;
                }
                assert!(scene.pays_within(PATIENCE, node).await, "{case}");
            }
        });
    }
}
