//! Most clocks go wrong together, as they do when they share a bad time server.

use std::time::Duration;

use tollway_protocol::Rules;

use super::{Plan, between, calm_network, handovers::with_joiners, scene::Scene};
use crate::simulate::{
    plan::{Aim, Fault},
    run::run,
};

const HOUR_MS: i64 = 3_600_000;

fn set_clocks(Scene(world): &Scene, ahead_ms: i64) {
    world.machines.iter().for_each(|machine| machine.ailments.lock().clock_ahead_ms = ahead_ms);
}

#[test]
fn the_chain_goes_on_after_most_clocks_were_an_hour_wrong_for_a_moment() {
    let cases = [(4, 3, HOUR_MS), (4, 4, HOUR_MS), (4, 4, -HOUR_MS), (1, 1, HOUR_MS)];
    for (seed, case @ (validators, wrong, ahead_ms)) in (0..).zip(cases) {
        let skew = |node| between(4000, 6000, Fault::Skew { victim: Aim::Machine(node), ahead_ms });
        let (episodes, storm) = ((0..wrong).map(skew).collect(), Duration::from_secs(8));
        let plan = Plan { validators, episodes, storm, ..calm_network(seed, Rules::default()) };
        assert_eq!(run(plan).failures, [""; 0], "{case:?}");
    }
}

#[test]
fn the_chain_goes_on_after_the_clocks_were_an_hour_fast_for_the_moment_of_a_handover() {
    Scene::play(with_joiners(1), async |scene @ Scene(world)| {
        scene.change(0, Vec::new()).await;
        set_clocks(scene, HOUR_MS);
        scene.replace(0, 1).await;
        let goal = scene.height(0) + 3;
        assert!(scene.within(Duration::from_secs(4), || scene.height(0) >= goal).await);
        set_clocks(scene, 0);
        world.sleep(Duration::from_secs(2)).await;
        assert!(
            scene.pays_within(Duration::from_secs(20), 0).await,
            "the chain waits for the clocks"
        );
    });
}

/// Every validator starts with the wrong time, so none has a reason to doubt it.
async fn date_a_block_an_hour_ahead(scene @ Scene(world): &Scene) {
    set_clocks(scene, HOUR_MS);
    let before = scene.height(0);
    world.machines.iter().for_each(|machine| machine.start(world, machine.stop(world, false)));
    assert!(scene.within(Duration::from_secs(20), || scene.height(0) > before + 4).await);
    set_clocks(scene, 0);
    world.sleep(Duration::from_secs(5)).await;
}

#[test]
fn validators_say_why_they_wait_after_a_block_was_dated_an_hour_ahead() {
    Scene::play(calm_network(0, Rules::default()), async |scene| {
        date_a_block_an_hour_ahead(scene).await;
        for status in (0..4).map(|node| scene.status(node)) {
            assert!(!status.voting && status.activity.contains("clock"), "{status:?}");
        }
    });
}

/// `journal/bugs/bug-fast-clocks-stop-the-chain.md` says why this cannot be mended safely.
#[test]
#[should_panic(expected = "payments go on once the clocks are right")]
fn known_bug_payments_wait_for_the_clocks_to_reach_a_block_that_was_dated_ahead() {
    Scene::play(calm_network(0, Rules::default()), async |scene| {
        date_a_block_an_hour_ahead(scene).await;
        let has_paid = scene.pays_within(Duration::from_secs(60), 0).await;
        assert!(has_paid, "payments go on once the clocks are right");
    });
}

/// Only consensus doubts a step of the clock. Gateways judge expiries by the wall clock.
#[test]
#[should_panic(expected = "a fare is paid while the clocks are fast")]
fn known_bug_payments_go_on_during_a_moment_of_fast_clocks() {
    Scene::play(calm_network(0, Rules::default()), async |scene| {
        assert!(scene.pays_within(Duration::from_secs(20), 0).await);
        set_clocks(scene, HOUR_MS);
        let has_paid = scene.pays_within(Duration::from_secs(5), 0).await;
        assert!(has_paid, "a fare is paid while the clocks are fast");
    });
}

/// Only a step forward is doubted.
#[test]
#[should_panic(expected = "blocks are made while the clocks are slow")]
fn known_bug_blocks_go_on_during_a_moment_of_slow_clocks() {
    Scene::play(calm_network(0, Rules::default()), async |scene| {
        assert!(scene.pays_within(Duration::from_secs(20), 0).await);
        set_clocks(scene, -HOUR_MS);
        let goal = scene.height(0) + 3;
        let has_gone_on = scene.within(Duration::from_secs(7), || scene.height(0) >= goal).await;
        assert!(has_gone_on, "blocks are made while the clocks are slow");
    });
}
