//! One validator is slower than the rest. It says whether its votes count, and is there when it is needed.

use std::time::Duration;

use tollway_core::term::Term;
use tollway_p2p::Channel;
use tollway_protocol::{Code, Rules, Version};

use super::{
    Plan, calm_network,
    scene::{Said, Scene},
};
use crate::{
    lies::Lie,
    simulate::wires::{Obstacle, Traffic},
};

fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

/// Each view takes four syncs, so this validator cannot go through them all.
#[test]
fn a_validator_with_a_slow_disk_skips_ahead_and_is_there_when_another_crashes() {
    for seed in 0..3 {
        Scene::play(calm_network(seed, Rules::default()), async |scene @ Scene(world)| {
            let [leader, next, crashed, slow] = scene.by_turn();
            world.machines[slow].ailments.lock().sync_delay = Duration::from_millis(250);
            for _ in 0..60 {
                world.sleep(seconds(1)).await;
                let lag = scene.height(leader).saturating_sub(scene.height(slow));
                assert!(lag <= 20, "seed {seed}: it is {lag} blocks behind");
                assert!(lag <= 8 || !scene.status(slow).voting, "seed {seed}: {lag} behind");
            }
            world.machines[if seed == 0 { leader } else { crashed }].stop(world, true);
            let stopped_at = scene.height(next);
            let goes_on = scene.within(seconds(15), || scene.height(next) > stopped_at + 2);
            assert!(goes_on.await, "seed {seed}");
        });
    }
}

/// Blocks come faster than this validator could sync them one by one. The others wait for as long as it
/// takes to catch up.
#[test]
fn a_validator_whose_syncs_outlast_a_block_falls_no_further_behind() {
    for (sync_ms, lag_max, stop_max) in [(600, 30, seconds(30)), (2000, 120, seconds(90))] {
        Scene::play(calm_network(0, Rules::default()), async |scene @ Scene(world)| {
            let [leader, next, crashed, slow] = scene.by_turn();
            world.machines[slow].ailments.lock().sync_delay = Duration::from_millis(sync_ms);
            for _ in 0..120 {
                world.sleep(seconds(1)).await;
                let lag = scene.height(leader).saturating_sub(scene.height(slow));
                assert!(lag <= lag_max, "syncs of {sync_ms} ms: it is {lag} blocks behind");
            }
            world.machines[crashed].stop(world, true);
            world.sleep(seconds(1)).await;
            let stopped_at = scene.height(next);
            let goes_on = scene.within(stop_max, || scene.height(next) > stopped_at);
            assert!(goes_on.await, "syncs of {sync_ms} ms");
        });
    }
}

/// `journal/bugs/bug-slow-validator-falls-ever-further-behind.md`. A fare lives for 30 s.
#[test]
#[should_panic(expected = "nothing commits while it catches up")]
fn known_bug_payments_go_on_soon_when_a_validator_with_a_slow_disk_is_needed() {
    Scene::play(calm_network(0, Rules::default()), async |scene @ Scene(world)| {
        let [_, next, crashed, slow] = scene.by_turn();
        world.machines[slow].ailments.lock().sync_delay = seconds(2);
        let mut lag = 0;
        for _ in 0..120 {
            world.sleep(seconds(1)).await;
            lag = lag.max(scene.height(next).saturating_sub(scene.height(slow)));
        }
        world.machines[crashed].stop(world, true);
        world.sleep(seconds(1)).await;
        let (stopped_at, began) = (scene.height(next), world.elapsed());
        assert!(scene.within(seconds(300), || scene.height(next) > stopped_at).await);
        let stop = world.elapsed() - began;
        assert!(stop < seconds(30) || lag <= 8, "nothing commits while it catches up: {stop:?}");
    });
}

/// A view then takes longer than the engine's usual timeout.
#[test]
fn payments_go_on_while_every_quorum_has_a_very_slow_disk() {
    for is_every_disk_slow in [true, false] {
        Scene::play(calm_network(0, Rules::default()), async |scene @ Scene(world)| {
            let [leader, _, crashed, slow] = scene.by_turn();
            let slow = if is_every_disk_slow { 0..4 } else { slow..slow + 1 };
            for machine in &world.machines[slow] {
                machine.ailments.lock().sync_delay = Duration::from_millis(600);
            }
            if !is_every_disk_slow {
                world.machines[crashed].stop(world, true);
            }
            for _ in 0..3 {
                world.sleep(seconds(30)).await;
                let (fare, deadline) = (scene.fare(), world.elapsed() + seconds(30));
                while scene.submit(leader, fare).await != Said::Certified {
                    assert!(world.elapsed() < deadline, "every disk is slow: {is_every_disk_slow}");
                    world.sleep(world.interval()).await;
                }
            }
        });
    }
}

#[test]
fn a_validator_whose_clock_is_slow_does_not_say_that_it_votes() {
    Scene::play(calm_network(0, Rules::default()), async |scene @ Scene(world)| {
        let [leader, .., slow] = scene.by_turn();
        world.machines[slow].ailments.lock().clock_ahead_ms = -300_000;
        world.sleep(seconds(5)).await;
        let status = scene.status(slow);
        assert!(!status.voting && status.activity.contains("clock"), "{status:?}");
        assert_eq!(scene.gateway(leader).node.validators_voting(), 3);

        world.machines[slow].ailments.lock().clock_ahead_ms = 0;
        world.sleep(seconds(2)).await;
        assert!(scene.status(slow).voting);
        assert_eq!(scene.gateway(leader).node.validators_voting(), 4);
    });
}

#[test]
fn a_validator_that_is_cut_off_does_not_say_that_it_votes() {
    Scene::play(calm_network(0, Rules::default()), async |scene @ Scene(world)| {
        let [leader, .., deaf] = scene.by_turn();
        scene.deafen(deaf);
        assert!(scene.within(seconds(10), || !scene.status(deaf).voting).await);
        assert_eq!(scene.gateway(leader).node.validators_voting(), 3);
        world.wires.clear(deaf);
        assert!(scene.within(seconds(2), || scene.status(deaf).voting).await);
    });
}

#[test]
fn a_validator_that_is_not_heard_does_not_say_that_it_votes() {
    Scene::play(calm_network(0, Rules::default()), async |scene @ Scene(world)| {
        let [.., mute] = scene.by_turn();
        let (from, to, delay) = ([mute].into(), (0..4).collect(), Duration::ZERO..=Duration::ZERO);
        let obstacle =
            Obstacle { from, to, traffic: Traffic::All, loss: 1.0, delay, keeps_order: false };
        world.wires.obstruct(0, obstacle);
        let says_so = scene.within(seconds(20), || !scene.status(mute).voting).await;
        assert!(says_so, "a validator that nobody hears says so");
        assert_eq!(scene.status(mute).activity, "out of touch with a quorum");
        assert!(!scene.within(seconds(5), || scene.status(mute).voting).await);
        world.wires.clear(0);
        assert!(scene.within(seconds(2), || scene.status(mute).voting).await);
    });
}

/// Nothing commits, so it is not left behind. The hang begins at each step of a view in turn.
#[test]
fn a_validator_whose_disk_hangs_does_not_say_that_it_votes_though_the_quorum_needs_it() {
    for seed in 0..8 {
        Scene::play(calm_network(seed, Rules::default()), async |scene @ Scene(world)| {
            let [leader, _, crashed, hung] = scene.by_turn();
            let sync_delay = |delay| world.machines[hung].ailments.lock().sync_delay = delay;
            world.machines[crashed].stop(world, true);
            sync_delay(Duration::from_millis(100));
            world.sleep(seconds(5) + Duration::from_millis(100 * seed)).await;
            sync_delay(seconds(30));
            let says_so = scene.within(seconds(15), || !scene.status(hung).voting).await;
            assert!(says_so, "seed {seed}: a validator whose disk hangs says so");
            assert!(scene.status(hung).activity.starts_with("waiting for its disk"), "seed {seed}");
            assert!(!scene.within(seconds(5), || scene.status(hung).voting).await, "seed {seed}");
            assert_eq!(scene.gateway(leader).node.validators_voting(), 2, "seed {seed}");

            sync_delay(Duration::ZERO);
            assert!(scene.within(seconds(20), || scene.status(hung).voting).await, "seed {seed}");
            assert!(scene.pays_within(seconds(20), hung).await, "seed {seed}");
        });
    }
}

#[test]
fn payments_go_on_while_every_sync_takes_a_second() {
    Scene::play(calm_network(0, Rules::default()), async |scene @ Scene(world)| {
        world.machines.iter().for_each(|it| it.ailments.lock().sync_delay = seconds(1));
        world.sleep(seconds(60)).await;
        let (fare, deadline) = (scene.fare(), world.elapsed() + seconds(50));
        while scene.submit(0, fare).await != Said::Certified {
            assert!(world.elapsed() < deadline, "payments go on however slow the disks");
            world.sleep(world.interval()).await;
        }
    });
}

/// A view then outlasts a batch's lifetime, and the bound that the quick validators would allow by themselves.
#[test]
fn every_gateway_is_served_and_the_leader_stays_while_a_quorum_needs_a_disk_that_takes_seconds() {
    for (sync_ms, slow_disks) in [(1000, 1), (3000, 1), (3000, 4)] {
        Scene::play(calm_network(1, Rules::default()), async |scene @ Scene(world)| {
            let [leader, next, crashed, slow] = scene.by_turn();
            for &machine in &[slow, leader, next, crashed][..slow_disks] {
                world.machines[machine].ailments.lock().sync_delay = Duration::from_millis(sync_ms);
            }
            if slow_disks == 1 {
                world.machines[crashed].stop(world, true);
            }
            let (case, first) = (format!("{slow_disks} at {sync_ms} ms"), scene.height(leader));
            assert!(
                scene.within(seconds(120), || scene.height(leader) > first + 2).await,
                "{case}"
            );
            let term = Term::of(world.record.lock().view);
            for gateway in [leader, next, slow] {
                let (fare, deadline) = (scene.fare(), world.elapsed() + seconds(60));
                while scene.submit(gateway, fare).await != Said::Certified {
                    assert!(world.elapsed() < deadline, "{case}: node {gateway} is not served");
                    world.sleep(world.interval()).await;
                }
            }
            assert_eq!(Term::of(world.record.lock().view), term, "{case}");
        });
    }
}

/// Each batch that it leaves out expires before the leader's deadline.
#[test]
fn a_leader_that_censors_is_replaced_though_every_disk_is_slow() {
    for version in [Version::FARES, Version::NEWEST] {
        // Terms end by chance as the disks slow down, so only a run shows who leads after that.
        let liars_that_led = (0..4).filter(|&liar| censor_on_slow_disks(version, liar)).count();
        assert!(liars_that_led > 0, "at version {version} no liar led");
    }
}

/// Returns whether the liar led once the disks were slow. If it did, it must be replaced.
fn censor_on_slow_disks(version: Version, liar: usize) -> bool {
    let (liars, lies, lies_from) = ([liar].into(), vec![Lie::Censor], Some(seconds(40)));
    let plan = Plan { version, liars, lies, lies_from, ..calm_network(0, Rules::default()) };
    let mut has_led = false;
    Scene::play(plan, async |scene @ Scene(world)| {
        for machine in &world.machines {
            machine.ailments.lock().sync_delay = Duration::from_millis(400);
        }
        world.sleep(seconds(30)).await;
        has_led = scene.by_turn()[0] == liar;
        if !has_led {
            return;
        }
        world.sleep(seconds(15)).await;
        assert_eq!(scene.by_turn()[0], liar, "an idle chain owes nothing");
        let gateway = (liar + 1) % 4;
        let (fare, deadline) = (scene.fare(), world.elapsed() + seconds(50));
        while scene.submit(gateway, fare).await != Said::Certified {
            assert!(world.elapsed() < deadline, "the fare was left out for good");
            world.sleep(world.interval()).await;
        }
        assert_ne!(scene.by_turn()[0], liar);
    });
    has_led
}

/// The liar says that it votes and that its disk is quick, so no quorum seems to need the slow one.
fn pay_with_a_liar_and_a_very_slow_disk(lie: Lie) {
    let plan = Plan { liars: [3].into(), lies: vec![lie], ..calm_network(0, Rules::default()) };
    Scene::play(plan, async |scene @ Scene(world)| {
        world.machines[2].ailments.lock().sync_delay = seconds(2);
        world.sleep(seconds(120)).await;
        for gateway in 0..2 {
            let (fare, deadline) = (scene.fare(), world.elapsed() + seconds(50));
            while scene.submit(gateway, fare).await != Said::Certified {
                assert!(world.elapsed() < deadline, "node {gateway} is not served");
                world.sleep(world.interval()).await;
            }
        }
    });
}

#[test]
fn payments_go_on_while_a_liar_casts_no_votes_and_an_honest_disk_is_very_slow() {
    pay_with_a_liar_and_a_very_slow_disk(Lie::NoVotes);
}

/// Views can then run ahead of the slow validator, which has to finalize each in turn.
#[test]
fn payments_go_on_while_a_liar_never_finalizes_and_an_honest_disk_is_very_slow() {
    pay_with_a_liar_and_a_very_slow_disk(Lie::NoFinalize);
}

/// Whether one fare is certified in time, if it is offered again and again.
async fn is_paid_within(scene @ Scene(world): &Scene, limit: Duration, gateway: usize) -> bool {
    let (fare, deadline) = (scene.fare(), world.elapsed() + limit);
    while world.elapsed() < deadline {
        // It may commit between two offers.
        if let Said::Certified | Said::Refused(Code::Duplicate) = scene.submit(gateway, fare).await
        {
            return true;
        }
        world.sleep(world.interval()).await;
    }
    false
}

fn with_a_liar_that_never_finalizes() -> Plan {
    Plan { liars: [3].into(), lies: vec![Lie::NoFinalize], ..calm_network(0, Rules::default()) }
}

/// Its late finalizations then come too often for the chain to seem stopped.
#[test]
fn payments_go_on_while_a_liar_never_finalizes_and_an_honest_disk_is_a_little_slow() {
    for sync_ms in [200, 300, 400] {
        Scene::play(with_a_liar_that_never_finalizes(), async |scene @ Scene(world)| {
            world.machines[2].ailments.lock().sync_delay = Duration::from_millis(sync_ms);
            world.sleep(seconds(40)).await;
            for gateway in [0, 1].repeat(5) {
                assert!(is_paid_within(scene, seconds(10), gateway).await, "syncs of {sync_ms} ms");
            }
        });
    }
}

/// Terms fail until the bound is long enough, and a fare has to outlive that pause.
#[test]
fn payments_pause_as_a_liar_that_never_finalizes_first_meets_a_very_slow_disk() {
    Scene::play(with_a_liar_that_never_finalizes(), async |scene @ Scene(world)| {
        world.machines[2].ailments.lock().sync_delay = seconds(2);
        world.sleep(seconds(10)).await;
        assert!(is_paid_within(scene, seconds(50), 0).await, "the fare outlives the pause");
    });
}

/// Validator 3 votes to finalize and not to notarize, so every block needs validator 2.
async fn assert_payments_go_on_once_a_needed_disk_is_slow(scene @ Scene(world): &Scene) {
    world.sleep(seconds(5)).await;
    world.machines[2].ailments.lock().sync_delay = seconds(1);
    world.sleep(seconds(60)).await;
    for gateway in [0, 1].repeat(3) {
        assert!(is_paid_within(scene, seconds(25), gateway).await, "the slow disk is allowed for");
    }
}

#[test]
fn payments_go_on_while_one_clock_is_slow_and_another_validators_disk_is() {
    for own_sync in [0, 60].map(Duration::from_millis) {
        Scene::play(calm_network(0, Rules::default()), async |scene @ Scene(world)| {
            world.machines[3].ailments.lock().clock_ahead_ms = -600_000;
            world.machines[3].ailments.lock().sync_delay = own_sync;
            assert_payments_go_on_once_a_needed_disk_is_slow(scene).await;
        });
    }
}

/// Each finalization is then quick, though its view is slow.
#[test]
fn payments_go_on_while_a_liar_never_notarizes_and_an_honest_disk_is_very_slow() {
    Scene::play(calm_network(0, Rules::default()), async |scene @ Scene(world)| {
        let [certificates, repairs] = [Channel::Certificates, Channel::Repairs].map(Traffic::On);
        for traffic in [Traffic::NotarizeVotes, certificates, repairs] {
            let (from, to, delay) = ([3].into(), (0..3).collect(), Duration::ZERO..=Duration::ZERO);
            let obstacle = Obstacle { from, to, traffic, loss: 1.0, delay, keeps_order: false };
            world.wires.obstruct(0, obstacle);
        }
        assert_payments_go_on_once_a_needed_disk_is_slow(scene).await;
    });
}

#[test]
fn blocks_go_on_while_only_new_files_are_slow() {
    go_on_while_new_files_take(seconds(2));
}

#[test]
fn blocks_go_on_while_only_new_files_are_very_slow() {
    go_on_while_new_files_take(seconds(12));
}

fn go_on_while_new_files_take(delay: Duration) {
    Scene::play(calm_network(0, Rules::default()), async |scene @ Scene(world)| {
        world.sleep(seconds(5)).await;
        for machine in &world.machines {
            machine.ailments.lock().creation_delay = delay;
        }
        let mut heights = Vec::new();
        for _ in 0..3 {
            world.sleep(seconds(60)).await;
            heights.push(scene.height(0));
        }
        assert!(
            heights.is_sorted_by(|low, high| low < high),
            "the chain stands still: {heights:?}"
        );
    });
}
