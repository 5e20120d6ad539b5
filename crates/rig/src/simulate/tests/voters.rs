//! A validator's lane does not depend on its votes.

use std::time::Duration;

use tollway_p2p::Channel;
use tollway_protocol::Rules;

use super::{
    calm_network,
    scene::{Said, Scene},
};
use crate::simulate::wires::{Obstacle, Traffic};

#[test]
fn a_validator_whose_votes_are_late_keeps_its_lane_and_serves_its_clients() {
    for traffic in [Traffic::All, Traffic::NotarizeVotes, Traffic::On(Channel::Entered)] {
        Scene::play(calm_network(0, Rules::default()), async |scene @ Scene(world)| {
            let [prompt @ .., late] = scene.by_turn();
            let (patience, delay) = (Duration::from_secs(10), Duration::from_millis(150));
            assert!(scene.within(patience, || scene.status(late).lane_open).await);
            let (from, to, delay) = ([late].into(), prompt.into(), delay..=delay);
            let obstacle = Obstacle { from, to, traffic, loss: 0.0, delay, keeps_order: true };
            world.wires.obstruct(0, obstacle);
            world.sleep(patience).await;
            assert_eq!(scene.submit(late, scene.fare()).await, Said::Certified);
            assert_eq!(prompt.map(|node| scene.status(node).lane_open), [true; 3]);
            assert!(scene.status(late).lane_open);
        });
    }
}

/// `journal/bugs/bug-broken-link-goes-unseen.md`
#[test]
#[should_panic(expected = "all said that they vote")]
fn known_bug_the_chain_can_spare_a_validator_while_both_ends_of_a_broken_link_say_voting() {
    Scene::play(calm_network(0, Rules::default()), async |scene @ Scene(world)| {
        let [leader, spared, one, other] = scene.by_turn();
        scene.lose(0, [one, other], [one, other], Traffic::All);
        world.sleep(Duration::from_secs(10)).await;
        if (0..4).all(|node| scene.status(node).voting) {
            world.machines[spared].stop(world, false);
            // The two ends go on voting until they notice that no quorum answers them.
            world.sleep(Duration::from_secs(20)).await;
            let goes_on = scene.pays_within(Duration::from_secs(10), leader).await;
            assert!(goes_on, "all said that they vote, and the chain stopped without one");
        }
    });
}
