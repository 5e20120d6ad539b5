//! When a validator votes to end a term.

use std::time::Duration;

use tollway_node::limits::{CUT_REQUEST_TIMEOUT, NULLIFY_RETRY};
use tollway_p2p::Channel;
use tollway_protocol::Rules;

use super::{calm_network, scene::Scene};
use crate::{
    check::{Act, Moment},
    simulate::{
        wires::{Obstacle, Traffic},
        world::World,
    },
};

const EVERYONE: [usize; 4] = [0, 1, 2, 3];

fn nullifies_since(world: &World, validator: usize, since: Moment) -> usize {
    let acts = &world.record.lock().history.vote_logs[validator].acts;
    acts.iter().filter(|(at, act)| *at > since && matches!(act, Act::Nullify { .. })).count()
}

/// One validator never finalizes, so a vote by any other to end the term would stop every commit in it.
/// `trouble` befalls such a one from just before a proposal, and the term has to outlast that.
fn assert_term_outlasts(trouble: impl AsyncFnOnce(&Scene, usize, usize)) {
    // With k = 0 a leader may be an interval later.
    Scene::play(
        calm_network(0, Rules { k: 0, ..Rules::default() }),
        async |scene @ Scene(world)| {
            let [leader, troubled, liar, _] = scene.by_turn();
            scene.lose(0, [liar], EVERYONE, Traffic::FinalizeVotes);
            scene.lose(0, [liar], EVERYONE, Traffic::On(Channel::Certificates));
            world.sleep(2 * world.interval()).await;
            let (term, since) = (scene.status(leader).term, world.moment());
            trouble(scene, leader, troubled).await;
            let goal = scene.height(leader) + 3;
            assert!(scene.within(Duration::from_secs(10), || scene.height(leader) >= goal).await);
            assert_eq!(nullifies_since(world, troubled, since), 0, "it voted to end the term");
            assert_eq!(scene.status(leader).term, term);
        },
    );
}

async fn next_proposal(world: &World, leader: usize) {
    let since = world.moment();
    let is_proposal =
        |(at, act): &(Moment, Act)| *at > since && matches!(act, Act::Notarize { .. });
    while !world.record.lock().history.vote_logs[leader].acts.iter().any(is_proposal) {
        world.sleep(Duration::from_micros(200)).await;
    }
}

#[test]
fn a_term_outlasts_a_cut_that_is_late_at_one_validator() {
    assert_term_outlasts(async |Scene(world), leader, troubled| {
        // It gets the proposal, but neither the cut nor the notarization for longer than one request waits.
        let others = Vec::from_iter(EVERYONE.into_iter().filter(|&it| it != leader));
        let delay = CUT_REQUEST_TIMEOUT + Duration::from_millis(20);
        for (from, traffic) in [
            (&[leader][..], Traffic::On(Channel::Cuts)),
            (&[leader], Traffic::On(Channel::Responses)),
            (&others, Traffic::NotarizeVotes),
            (&EVERYONE, Traffic::On(Channel::Certificates)),
        ] {
            let (from, to, delay) =
                (from.iter().copied().collect(), [troubled].into(), delay..=delay);
            let obstacle = Obstacle { from, to, traffic, loss: 0.0, delay, keeps_order: false };
            world.wires.obstruct(1, obstacle);
        }
        next_proposal(world, leader).await;
        world.sleep(Duration::from_millis(100)).await;
        world.wires.clear(1);
    });
}

#[test]
fn a_term_outlasts_a_moment_in_which_one_validator_is_not_current() {
    assert_term_outlasts(async |scene @ Scene(world), leader, troubled| {
        next_proposal(world, leader).await;
        scene.gateway(troubled).node.report_damage("the test says so");
    });
}

/// Timeouts are stretched after a few terms without a commit, and ever more in a long outage.
#[test]
fn a_vote_to_end_a_term_is_repeated_as_often_when_timeouts_are_stretched() {
    Scene::play(calm_network(0, Rules::default()), async |scene @ Scene(world)| {
        scene.lose(0, EVERYONE, EVERYONE, Traffic::NotarizeVotes);
        world.sleep(Duration::from_secs(20)).await;
        scene.lose(0, EVERYONE, EVERYONE, Traffic::On(Channel::Votes));
        world.sleep(Duration::from_secs(10)).await;
        let since = world.moment();
        world.sleep(8 * NULLIFY_RETRY).await;
        let repeats = nullifies_since(world, 0, since);
        assert!((7..=9).contains(&repeats), "{repeats}");
    });
}
