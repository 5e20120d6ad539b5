//! An id stays taken after its transfer has expired.

use std::time::Duration;

use tollway_protocol::{Code, Height, Rules, Transfer};

use super::{
    calm_network,
    scene::{Said, Scene},
};
use crate::simulate::Plan;

#[test]
fn restarted_validators_refuse_a_copy_that_outlives_the_holder_of_its_id() {
    let rules = Rules { lifetime_max_ms: 20_000, ..Rules::default() };
    let plan = Plan { snapshot_interval: 4, ..calm_network(0, rules) };
    Scene::play(plan, async |scene @ Scene(world)| {
        let (lifetime, limit) = (rules.lifetime_max(), Duration::from_secs(40));
        assert!(scene.pays_within(limit, 0).await);
        let first = Transfer { expires_at: world.now().plus(lifetime), ..scene.fare().transfer };
        assert_eq!(scene.submit(0, world.sign(first)).await, Said::Certified);
        assert!(scene.within(limit, || world.now() > first.expires_at.plus(lifetime / 5)).await);

        for machine in &world.machines {
            let image = machine.stop(world, false);
            machine.start(world, image);
        }
        assert!(scene.pays_within(limit, 0).await);
        let later = |by| world.sign(Transfer { expires_at: first.expires_at.plus(by), ..first });
        assert_eq!(scene.submit(0, later(lifetime)).await, Said::Refused(Code::Duplicate));
        let reuse = later(lifetime + Duration::from_millis(1));
        assert_eq!(scene.submit(0, reuse).await, Said::Certified);
    });
}

#[test]
fn no_transfer_is_ordered_whose_id_a_block_that_was_given_up_may_hold() {
    let rules = Rules { lifetime_max_ms: 20_000, ..Rules::default() };
    let plan = Plan { snapshot_interval: 4, ..calm_network(0, rules) };
    Scene::play(plan, async |scene @ Scene(world)| {
        let (lifetime, limit) = (rules.lifetime_max(), Duration::from_secs(40));
        assert!(scene.pays_within(limit, 0).await);
        let first = Transfer { expires_at: world.now().plus(lifetime), ..scene.fare().transfer };
        assert_eq!(scene.submit(0, world.sign(first)).await, Said::Certified);
        let first_height = Height(scene.height(0) + 1);
        assert!(scene.within(limit, || world.now() > first.expires_at.plus(lifetime / 5)).await);

        for machine in &world.machines {
            *machine.first_height.lock() = first_height;
            machine.start(world, machine.stop(world, false));
        }
        let votes = |node| scene.height(node) > 0 && scene.status(node).lane_open;
        assert!(scene.within(limit, || (0..4).all(votes)).await);
        let expires_at = first.expires_at.plus(lifetime * 9 / 10);
        let copy = world.sign(Transfer { expires_at, ..first });
        let lasting =
            || Transfer { expires_at: world.now().plus(lifetime), ..scene.fare().transfer };
        let mut others_paid = 0;
        while world.now() < expires_at {
            assert_ne!(scene.submit(0, copy).await, Said::Certified, "one id was paid twice");
            if scene.submit(0, world.sign(lasting())).await == Said::Certified {
                others_paid += 1;
            }
            world.sleep(world.interval()).await;
        }
        assert!(others_paid > 0, "those that expire too late for any lost id need not wait");
        assert!(scene.pays_within(limit, 0).await);
    });
}

#[test]
fn payments_go_on_while_validators_differ_in_the_blocks_that_they_have_given_up() {
    let rules = Rules { lifetime_max_ms: 60_000, ..Rules::default() };
    for setters in [2, 3] {
        let plan = Plan { snapshot_interval: 4, ..calm_network(0, rules) };
        Scene::play(plan, async |scene @ Scene(world)| {
            let (lifetime, limit) = (rules.lifetime_max(), Duration::from_secs(40));
            assert!(scene.pays_within(limit, 0).await);
            let (first_height, set_at) = (Height(scene.height(0) + 1), world.now());
            world.sleep(lifetime * 6 / 5).await;
            for machine in &world.machines[..setters] {
                *machine.first_height.lock() = first_height;
                machine.start(world, machine.stop(world, false));
            }
            let votes = |node| scene.height(node) > 0 && scene.status(node).lane_open;
            assert!(scene.within(limit, || (0..4).all(votes)).await);

            let fare = |expires_at| world.sign(Transfer { expires_at, ..scene.fare().transfer });
            let held_back = fare(set_at.plus(lifetime * 19 / 10));
            assert_eq!(scene.submit(0, held_back).await, Said::Refused(Code::NotReady));
            scene.offer(3, vec![held_back]).await;
            world.sleep(2 * world.interval()).await;
            while world.now() < set_at.plus(lifetime * 17 / 10) {
                let (lasting, began) = (fare(world.now().plus(lifetime)), world.now());
                while scene.submit(0, lasting).await != Said::Certified {
                    assert!(world.now().since(began) < lifetime / 5, "{setters} have given up");
                    world.sleep(world.interval()).await;
                }
            }
        });
    }
}
