//! Every validator loses its disk at once, under load. That is beyond the promises, so no plan draws
//! it, and the network owes no recovery. But while a follower remembers, it must not go another way.

use std::time::Duration;

use commonware_runtime::{Runner, deterministic};

use super::{Plan, disk::Image, machine::Machine, start_time, wires::Group, world::World};
use crate::check::Act;

/// Long enough to begin, at the slowest pace that a plan has.
const PHASE: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Loss {
    Wiped,
    OldCopies,
}

/// How many votes to finalize were cast after the loss.
fn finalize_votes_after(loss: Loss, restarts_follower: bool, seed: u64) -> usize {
    let (twins, liars) = (Group::new(), Group::new());
    let plan = Plan { validators: 4, has_follower: true, twins, liars, ..Plan::draw(seed) };
    let config = deterministic::Config::new().with_seed(seed).with_start_time(start_time());
    deterministic::Runner::new(config.with_cycle(Duration::from_micros(10))).start(
        async |context| {
            let world = World::new(context, plan);
            let (validators, follower) = (&world.machines[..4], &world.machines[4]);
            let pay_for_a_phase = async || {
                for _ in 0..10 {
                    world.start_payments();
                    world.sleep(PHASE / 10).await;
                }
            };
            world.spawn(world.wires.clone().deliver());
            world.machines.iter().for_each(|machine| machine.launch(&world));
            pay_for_a_phase().await;
            let copy = |machine: &Machine| match loss {
                Loss::Wiped => Image::default(),
                Loss::OldCopies => machine.process().expect("it runs").disk.lock().image(),
            };
            let disks: Vec<_> = validators.iter().map(copy).collect();
            pay_for_a_phase().await;

            validators.iter().for_each(|machine| drop(machine.stop(&world, true)));
            if restarts_follower {
                follower.start(&world, follower.stop(&world, true));
            }
            assert!(world.record.lock().history.ledger.len() >= 4, "the first chain never began");
            let lost_at = world.moment();
            validators.iter().zip(disks).for_each(|(machine, disk)| machine.start(&world, disk));
            pay_for_a_phase().await;

            world.machines.iter().for_each(|machine| drop(machine.stop(&world, false)));
            let record = world.record.lock();
            let acts = record.history.vote_logs.iter().flat_map(|log| &log.acts);
            acts.filter(|(at, act)| *at > lost_at && matches!(act, Act::Finalize { .. })).count()
        },
    )
}

#[test]
fn no_block_is_finalized_after_every_disk_is_lost_while_a_follower_remembers() {
    for seed in 0..8 {
        let loss = [Loss::Wiped, Loss::OldCopies][seed as usize % 2];
        let restarts_follower = seed % 4 >= 2;
        assert_eq!(finalize_votes_after(loss, restarts_follower, seed), 0, "{loss:?}, seed {seed}");
    }
}
