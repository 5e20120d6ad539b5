//! Committees so large that certificates, and words that a block is saved, go at once only to a few.

use std::time::Duration;

use tollway_core::sync::limits::SEALS_ALONE_VALIDATORS_MIN as VALIDATORS;
use tollway_p2p::Channel;
use tollway_protocol::Rules;

use super::{calm_network, scene::Scene};
use crate::simulate::{
    Plan,
    wires::{Group, Traffic},
};

const FAULTS: usize = (VALIDATORS - 1) / 3;

fn large(rules: Rules) -> Plan {
    Plan { validators: VALIDATORS, ..calm_network(0, rules) }
}

/// The leader, a validator that is to be slow, and f that are to fail.
fn cast(plan: &Plan) -> (usize, usize, Group) {
    let turns = Vec::from_iter(plan.leaders().take(VALIDATORS));
    (turns[0], turns[1], turns[VALIDATORS - FAULTS..].iter().copied().collect())
}

#[test]
fn while_views_go_well_certificates_and_words_of_saving_are_under_half_of_what_all_would_send() {
    let plan = large(Rules { block_interval_ms: 150, ..Rules::default() });
    Scene::play(plan, async |scene @ Scene(world)| {
        let sent = || {
            [Channel::Votes, Channel::Certificates, Channel::Cuts].map(|it| world.wires.sent_on(it))
        };
        world.sleep(2 * world.interval()).await;
        let (before, goal) = (sent(), scene.height(0) + 6);
        assert!(scene.within(7 * world.interval(), || scene.height(0) >= goal).await);
        let [votes, certificates, words] = std::array::from_fn(|at| sent()[at] - before[at]);
        // A view has two certificates, and one round of plain votes.
        assert!(5 * certificates < 3 * votes, "{certificates} beside {votes} votes");
        assert!(5 * words < 2 * votes, "{words} beside {votes} votes");
    });
}

#[test]
fn with_f_down_the_slowest_validator_is_told_at_once_that_a_majority_has_saved() {
    let plan = large(Rules::default());
    let (leader, slow, down) = cast(&plan);
    Scene::play(plan, async |scene @ Scene(world)| {
        for node in down {
            world.machines[node].stop(world, false);
        }
        scene.next_commit(leader).await;
        scene.slow_down(slow, Duration::from_millis(400));
        for _ in 0..4 {
            let took = scene.next_commit(leader).await;
            assert!(took < Duration::from_millis(100), "{took:?}");
        }
    });
}

/// Their first votes make it seem that no slow validator is needed.
#[test]
fn beside_f_that_cast_only_first_votes_the_slowest_validator_is_told_once_the_view_is_overdue() {
    let plan = large(Rules::default());
    let (leader, slow, faulty) = cast(&plan);
    Scene::play(plan, async |scene| {
        // Each counts its own vote, so a certificate from it would stand in for that.
        for traffic in [Traffic::FinalizeVotes, Traffic::On(Channel::Certificates)] {
            scene.lose(0, faulty.clone(), Group::from_iter(0..VALIDATORS), traffic);
        }
        scene.slow_down(slow, Duration::from_millis(400));
        for _ in 0..4 {
            let took = scene.next_commit(leader).await;
            assert!(took < Duration::from_millis(200), "{took:?}");
        }
        assert!(scene.times(slow, "followed_to_finalize") >= 3);
    });
}
