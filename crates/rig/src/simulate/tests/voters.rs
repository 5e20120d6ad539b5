//! Only validators that vote in time keep their lanes.

use std::time::Duration;

use tollway_node::p2p::Channel;
use tollway_protocol::Rules;

use super::{
    calm_network,
    scene::{Said, Scene},
};
use crate::simulate::wires::{Obstacle, Traffic};

#[test]
fn a_validator_whose_votes_are_late_serves_its_clients_through_other_lanes_until_they_are_not() {
    for traffic in [Traffic::All, Traffic::NotarizeVotes, Traffic::On(Channel::Entered)] {
        Scene::play(calm_network(0, Rules::default()), async |scene @ Scene(world)| {
            let [prompt @ .., late] = scene.by_turn();
            let (patience, delay) = (Duration::from_secs(10), Duration::from_millis(150));
            assert!(scene.within(patience, || scene.status(late).lane_open).await);
            let (from, to, delay) = ([late].into(), prompt.into(), delay..=delay);
            let obstacle = Obstacle { from, to, traffic, loss: 0.0, delay, keeps_order: true };
            world.wires.obstruct(0, obstacle);
            assert!(scene.within(patience, || !scene.status(late).lane_open).await);
            world.sleep(patience).await;
            assert_eq!(scene.submit(late, scene.fare()).await, Said::Certified);
            assert_eq!(prompt.map(|node| scene.status(node).lane_open), [true; 3]);

            world.wires.clear(0);
            assert!(scene.within(patience, || scene.status(late).lane_open).await);
            assert_eq!(scene.submit(late, scene.fare()).await, Said::Certified);
        });
    }
}
