//! After a start a validator nullifies no view that others have left, and for a while votes for no block.
//! That must not stop a quorum that needs every one of its members.

use std::time::Duration;

use tollway_protocol::Rules;

use super::{calm_network, scene::Scene};
use crate::{
    lies::Lie,
    simulate::{
        Plan,
        disk::Image,
        process::{Fuse, Step},
        wires::Group,
    },
};

const BACK_WITHIN: Duration = Duration::from_secs(10);

/// The last f validators stop for good, unless they lie. Some of the others then lose power, each at
/// its own write, so that they return in different views, with or without the last block.
fn assert_chain_goes_on(plan: Plan) {
    let (seed, validators) = (plan.seed, plan.validators);
    Scene::play(plan, async |scene @ Scene(world)| {
        let (needed, faulty) = world.machines.split_at(world.spec.newest_epoch().quorum());
        for restart in 0..3 {
            let restarted = &needed[..world.roll(1..=needed.len())];
            for machine in restarted {
                let fuse = Fuse { step: Step::ChangedDisk, spared: world.roll(0..12) };
                machine.process().expect("it runs").light(fuse);
            }
            world.sleep(2 * world.interval()).await;
            if restart == 0 && world.plan.liars.is_empty() {
                faulty.iter().for_each(|machine| drop(machine.stop(world, true)));
            }
            let disks = Vec::from_iter(restarted.iter().map(|it| it.stop(world, true)));
            for (machine, disk) in restarted.iter().zip(disks) {
                machine.start(world, disk);
                world.sleep(world.roll(Duration::ZERO..world.interval())).await;
            }
            let goal = (0..needed.len()).map(|node| scene.height(node)).max().unwrap_or(0) + 3;
            let goes_on = scene.within(BACK_WITHIN, || scene.height(0) >= goal).await;
            assert!(goes_on, "{validators} validators, seed {seed}, restart {restart}");
        }
    });
}

#[test]
fn a_bare_quorum_goes_on_after_some_or_all_of_it_loses_power() {
    for (validators, seeds) in [(4, 0..12), (7, 0..3)] {
        for seed in seeds {
            assert_chain_goes_on(Plan { validators, ..calm_network(seed, Rules::default()) });
        }
    }
}

#[test]
fn it_does_so_beside_a_liar_that_never_votes_and_lies_about_its_view() {
    for seed in 0..6 {
        let (liars, lies) = (Group::from([3]), vec![Lie::NoVotes, Lie::FalseTestimony]);
        assert_chain_goes_on(Plan { liars, lies, ..calm_network(seed, Rules::default()) });
    }
}

#[test]
fn a_wiped_validator_that_says_it_votes_may_crash_at_once_while_another_is_down() {
    Scene::play(calm_network(0, Rules::default()), async |scene @ Scene(world)| {
        let [leader, _, other, wiped] = scene.by_turn();
        let (machine, patience) = (&world.machines[wiped], Duration::from_secs(30));
        machine.stop(world, false);
        machine.ailments.lock().sync_delay = Duration::from_millis(50);
        machine.start(world, Image::default());
        let says_voting = || machine.gateway().is_some_and(|gateway| gateway.status().voting);
        assert!(scene.within(patience, says_voting).await);

        world.machines[other].stop(world, false);
        machine.start(world, machine.stop(world, true));
        assert!(scene.pays_within(patience, leader).await, "it counts as wiped again");
    });
}
