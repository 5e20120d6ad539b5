//! Virtual machines whose hosts take much of their time.

use std::{mem::replace, time::Duration};

use tollway_core::term::Term;
use tollway_p2p::Channel;
use tollway_protocol::Rules;

use super::{Plan, calm_network, scene::Scene};
use crate::simulate::wires::{Group, Traffic};

const VALIDATORS: usize = 7;

fn ms(ms: u64) -> Duration {
    Duration::from_millis(ms)
}

fn seven(seed: u64) -> Plan {
    Plan { validators: VALIDATORS, latency: ms(13), ..calm_network(seed, Rules::default()) }
}

impl Scene {
    fn starve(&self, node: usize, steal_ms: u64, execution_ms: u64) {
        let mut ailments = self.0.machines[node].ailments.lock();
        (ailments.steal, ailments.burn_delay) = (ms(steal_ms), ms(execution_ms));
    }

    fn term(&self) -> u64 {
        Term::of(self.0.record.lock().view).0
    }

    /// How many blocks each node has executed itself, of how many, in so long.
    async fn executed_in(&self, span: Duration) -> [(u64, u64); VALIDATORS] {
        let counts = |node| {
            let status = self.status(node);
            (status.executed_height.0 - status.adopted_blocks, status.executed_height.0)
        };
        let before: [_; VALIDATORS] = std::array::from_fn(counts);
        self.0.sleep(span).await;
        std::array::from_fn(|node| {
            (counts(node).0.saturating_sub(before[node].0), counts(node).1 - before[node].1)
        })
    }
}

#[test]
fn a_starved_leader_gives_its_term_up_and_one_that_is_only_slow_does_not() {
    for (steal_ms, terms) in [(500, 1), (0, 0)] {
        Scene::play(seven(0), async |scene @ Scene(world)| {
            let ([leader, ..], term) = (scene.by_turn(), scene.term());
            scene.starve(leader, steal_ms, 700);
            world.sleep(ms(4000)).await;
            assert_eq!(scene.term() - term, terms);
            world.sleep(ms(10_000)).await;
            assert_eq!(scene.term() - term, terms);
            assert!((0..VALIDATORS).all(|node| scene.times(node, "complained") == 0));
        });
    }
}

#[test]
fn commits_hardly_pause_as_a_starved_leader_hands_over() {
    for seed in 0..3 {
        Scene::play(seven(seed), async |scene @ Scene(world)| {
            let ([leader, .., gateway], term) = (scene.by_turn(), scene.term());
            scene.starve(leader, 500, 700);
            let (mut view, mut since, mut longest) = (0, world.elapsed(), Duration::ZERO);
            for _ in 0..400 {
                scene.offer(gateway, vec![scene.fare()]).await;
                world.sleep(ms(10)).await;
                if replace(&mut view, scene.last_final(gateway).view) != view {
                    longest = longest.max(world.elapsed() - replace(&mut since, world.elapsed()));
                }
            }
            assert!(scene.term() == term + 1 && longest < ms(220), "seed {seed}: {longest:?}");
        });
    }
}

#[test]
fn where_all_are_starved_alike_all_execute_and_the_leader_stays() {
    Scene::play(seven(0), async |scene| {
        let term = scene.term();
        (0..VALIDATORS).for_each(|node| scene.starve(node, 600, 430 + 8 * node as u64));
        for (executed, blocks) in scene.executed_in(ms(20_000)).await {
            assert!(executed == blocks && blocks > 37, "{executed} of {blocks}");
        }
        assert_eq!(scene.term(), term);
    });
}

/// The first four leaders are starved. Then the others are too, and two of them stop.
#[test]
fn the_chain_goes_on_when_only_starved_validators_are_left_to_lead_and_execute() {
    Scene::play(seven(0), async |scene @ Scene(world)| {
        let starved = scene.by_turn();
        starved.into_iter().for_each(|node| scene.starve(node, 500, 480));
        world.sleep(ms(10_000)).await;
        assert!(starved.iter().all(|&node| scene.times(node, "starved") > 0));
        let others = Vec::from_iter((0..VALIDATORS).filter(|node| !starved.contains(node)));
        scene.starve(others[0], 500, 480);
        others[1..].iter().for_each(|&node| drop(world.machines[node].stop(world, true)));
        world.sleep(ms(5000)).await;
        let (height, term) = (scene.height(others[0]), scene.term());
        world.sleep(ms(10_000)).await;
        assert!(scene.height(others[0]) >= height + 19);
        assert_eq!(scene.term(), term);
    });
}

/// With f down the commits wait for its votes meanwhile, so its complaint would end the others' patience.
#[test]
fn a_needed_voter_that_reads_no_frames_for_a_second_costs_the_leader_nothing() {
    Scene::play(seven(0), async |scene @ Scene(world)| {
        let ([_, deaf, down @ ..], term) = (scene.by_turn(), scene.term());
        down.into_iter().for_each(|node| drop(world.machines[node].stop(world, true)));
        for _ in 0..5 {
            world.sleep(ms(2100)).await;
            scene.lose(0, Group::from_iter(0..VALIDATORS), [deaf], Traffic::On(Channel::Frames));
            world.machines[deaf].ailments.lock().sync_delay = ms(200);
            world.sleep(ms(1000)).await;
            world.machines[deaf].ailments.lock().sync_delay = Duration::ZERO;
            world.wires.clear(0);
        }
        assert_eq!((scene.times(deaf, "complained"), scene.term()), (0, term));
    });
}
