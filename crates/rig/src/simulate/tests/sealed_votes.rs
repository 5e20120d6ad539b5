//! Votes to finalize that leave sealed, without waiting for the others' word.

use std::time::Duration;

use tollway_core::{sync::limits::SEALS_ALONE_VALIDATORS_MIN, term::Term};
use tollway_p2p::Channel;
use tollway_protocol::Rules;

use super::{calm_network, scene::Scene};
use crate::{
    check::Act,
    lies::Lie,
    simulate::{
        Plan,
        wires::{Group, Obstacle, Traffic},
    },
};

#[test]
fn every_block_commits_by_sealed_votes_alone_and_by_held_votes_alone() {
    for lost in [Channel::Entered, Channel::SealedVotes] {
        Scene::play(calm_network(0, Rules::default()), async |scene @ Scene(world)| {
            let turns @ [leader, ..] = scene.by_turn();
            scene.lose(0, turns, turns, Traffic::On(lost));
            let goal = scene.height(leader) + 10;
            assert!(scene.within(11 * world.interval(), || scene.height(leader) >= goal).await);
            assert_eq!(scene.by_turn(), turns, "without {lost:?}");
        });
    }
}

#[test]
fn a_large_committee_sends_plain_votes_only_while_sealed_ones_do_not_open() {
    let mut plan =
        Plan { validators: SEALS_ALONE_VALIDATORS_MIN, ..calm_network(0, Rules::default()) };
    (plan.workload.rides, plan.workload.hot_debits, plan.workload.reads) = (0, 0, 0);
    Scene::play(plan, async |scene @ Scene(world)| {
        let everyone = Group::from_iter(0..SEALS_ALONE_VALIDATORS_MIN);
        let plain_votes = || {
            let record = world.record.lock();
            let acts = record.history.vote_logs.iter().flat_map(|log| &log.acts);
            acts.filter(|(_, act)| matches!(act, Act::Finalize { .. })).count()
        };
        world.sleep(world.interval()).await;
        let term = Term::of(world.record.lock().view);
        for are_seals_lost in [false, true] {
            if are_seals_lost {
                scene.lose(
                    0,
                    everyone.clone(),
                    everyone.clone(),
                    Traffic::On(Channel::SealedVotes),
                );
            }
            let (before, goal) = (plain_votes(), scene.height(0) + 4);
            assert!(scene.within(5 * world.interval(), || scene.height(0) >= goal).await);
            assert_eq!(plain_votes() > before, are_seals_lost);
            let logs = &world.record.lock().history.vote_logs;
            let is_opened = |(_, act): &(_, Act)| matches!(act, Act::Opened { .. });
            let judged = logs.iter().filter(|log| log.acts.iter().any(is_opened)).count();
            assert!(3 * judged > 2 * SEALS_ALONE_VALIDATORS_MIN, "the checker saw {judged} voters");
        }
        assert_eq!(Term::of(world.record.lock().view), term);
    });
}

/// Every liar gives false shares.
#[test]
fn blocks_commit_by_sealed_votes_alone_though_a_liar_casts_no_votes() {
    let plan = calm_network(0, Rules::default());
    let (liars, lies) = (plan.leaders().skip(3).take(1).collect(), vec![Lie::NoVotes]);
    Scene::play(Plan { liars, lies, ..plan }, async |scene @ Scene(world)| {
        let turns @ [leader, ..] = scene.by_turn();
        scene.lose(0, turns, turns, Traffic::On(Channel::Entered));
        let goal = scene.height(leader) + 10;
        assert!(scene.within(11 * world.interval(), || scene.height(leader) >= goal).await);
        assert_eq!(scene.by_turn(), turns);
    });
}

/// The leader alone sees its block notarized, seals its vote, and is put back on an old disk. It nullifies
/// that view, and only then do the others cast their votes to finalize.
#[test]
fn a_sealed_vote_that_its_sender_has_forgotten_and_voted_against_is_never_opened() {
    // With k = 0 the others wait long enough for the block.
    let plan = calm_network(0, Rules { k: 0, ..Rules::default() });
    Scene::play(plan, async |scene @ Scene(world)| {
        let [leader, others @ ..] = scene.by_turn();
        let delay = |from: Group, traffic, ms| {
            let (to, delay) =
                (others.into(), Duration::from_millis(ms)..=Duration::from_millis(ms));
            let obstacle = Obstacle { from, to, traffic, loss: 0.0, delay, keeps_order: false };
            world.wires.obstruct(0, obstacle);
        };
        let (machine, height) = (&world.machines[leader], scene.height(leader) + 1);
        assert!(scene.within(Duration::from_secs(1), || scene.height(leader) == height).await);
        world.sleep(Duration::from_millis(50)).await;
        let copy = machine.process().expect("it runs").disk.lock().image();
        delay(others.into(), Traffic::NotarizeVotes, 600);
        scene.lose(0, [leader], others, Traffic::On(Channel::Certificates));
        world.sleep(world.interval()).await;

        let last_vote = || {
            let acts = world.record.lock().history.vote_logs[leader].acts.clone();
            let is_vote = |act: &Act| matches!(act, Act::Notarize { .. } | Act::Nullify { .. });
            acts.into_iter().map(|(_, act)| act).rfind(is_vote)
        };
        let Some(Act::Notarize { view, .. }) = last_vote() else { panic!("it has proposed") };
        delay([leader].into(), Traffic::On(Channel::Votes), 700);
        // Its frames would say that it has restarted, and so end its term.
        scene.lose(0, [leader], others, Traffic::On(Channel::Frames));
        machine.stop(world, false);
        machine.start(world, copy);
        let has_nullified = || last_vote() == Some(Act::Nullify { view });
        assert!(scene.within(Duration::from_millis(500), has_nullified).await);
        assert_eq!(scene.height(others[0]), height);
        assert!(scene.within(Duration::from_secs(1), || scene.height(others[0]) > height).await);

        world.sleep(Duration::from_secs(2)).await;
        for other in others {
            let metrics = scene.gateway(other).node.host.metrics_text();
            assert!(metrics.contains(r#"{kind="conflicting_votes_seen"} 0"#), "it signed twice");
        }
    });
}
