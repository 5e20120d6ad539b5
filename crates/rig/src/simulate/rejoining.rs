//! A validator that restarts is voting again within a few blocks, and not only in the next term, which
//! may be a thousand blocks away.

use std::{collections::BTreeSet, time::Duration};

use commonware_runtime::{Runner, deterministic};
use tollway_node::Leaders;
use tollway_protocol::{Rules, Version};

use super::{
    Plan,
    disk::Image,
    start_time,
    wires::{Group, Obstacle, Traffic},
    world::World,
};
use crate::check::{Act, Moment, VoteLog};

/// Long enough for a new network to begin, or for one to get over a restart.
const PHASE: Duration = Duration::from_secs(6);

/// The fence refuses two finalizations at most, and the engine starts from the third. One more block
/// may pass while the validator asks for reports, and one while it catches up.
const BLOCKS_MISSED_MAX: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Restart {
    Wiped,
    WipedLeader,
    IntactLeader,
    Everyone,
    /// It was cut off until it voted to nullify, alone. Another stops as it restarts, so no block can be
    /// finalized without it.
    NeededAfterNullify,
}

/// How many blocks others voted to finalize between the restart and the validator's own first such vote.
/// `None` if it cast none within a phase.
fn blocks_missed(restart: Restart, seed: u64) -> Option<usize> {
    let (twins, liars, rules) = (Group::new(), Group::new(), Rules::default());
    let drawn = Plan { version: Version::NEWEST, ..Plan::draw(seed) };
    let plan = Plan { validators: 4, has_follower: false, twins, liars, rules, ..drawn };
    let config = deterministic::Config::new().with_seed(seed).with_start_time(start_time());
    deterministic::Runner::new(config.with_cycle(Duration::from_micros(10))).start(
        async |context| {
            let world = World::new(context, plan);
            world.spawn(world.wires.clone().deliver());
            world.machines.iter().for_each(|machine| machine.launch(&world));
            world.sleep(PHASE + world.roll(Duration::ZERO..world.interval())).await;

            let leader = Leaders::new(&world.spec).of(world.record.lock().view).index();
            let is_leader = matches!(restart, Restart::WipedLeader | Restart::IntactLeader);
            let victim = if is_leader { leader } else { (leader + 1) % 4 };
            if restart == Restart::NeededAfterNullify {
                cut_off_until_it_nullifies(&world, victim).await;
                world.machines[(leader + 2) % 4].stop(&world, true);
            }
            let restarted = if restart == Restart::Everyone { 0..4 } else { victim..victim + 1 };
            let restarted_at = world.moment();
            for machine in &world.machines[restarted] {
                let disk = machine.stop(&world, true);
                let is_wiped = matches!(restart, Restart::Wiped | Restart::WipedLeader);
                machine.start(&world, if is_wiped { Image::default() } else { disk });
            }
            world.sleep(PHASE).await;

            let running = world.machines.iter().filter(|machine| machine.process().is_some());
            running.for_each(|machine| drop(machine.stop(&world, false)));
            let logs = &world.record.lock().history.vote_logs;
            let first = finalized_views(&logs[victim], restarted_at).next()?;
            let views = logs.iter().flat_map(|log| finalized_views(log, restarted_at));
            Some(views.filter(|&view| view < first).collect::<BTreeSet<_>>().len())
        },
    )
}

async fn cut_off_until_it_nullifies(world: &World, victim: usize) {
    let (from, to, delay) = ((0..4).collect(), [victim].into(), Duration::ZERO..=Duration::ZERO);
    let obstacle =
        Obstacle { from, to, traffic: Traffic::All, loss: 1.0, delay, keeps_order: false };
    world.wires.obstruct(0, obstacle);
    let since = world.moment();
    world.sleep(PHASE).await;
    world.wires.clear(0);
    let acts = &world.record.lock().history.vote_logs[victim].acts;
    assert!(acts.iter().any(|(at, act)| *at > since && matches!(act, Act::Nullify { .. })));
}

fn finalized_views(log: &VoteLog, since: Moment) -> impl Iterator<Item = u64> {
    log.acts.iter().filter_map(move |(at, act)| match act {
        Act::Finalize { view, .. } if *at > since => Some(*view),
        _ => None,
    })
}

#[test]
fn a_restarted_validator_votes_to_finalize_again_within_a_few_blocks() {
    use Restart::*;
    for restart in [Wiped, WipedLeader, IntactLeader, Everyone, NeededAfterNullify] {
        for seed in 0..6 {
            let missed = blocks_missed(restart, seed);
            let is_back = missed.is_some_and(|missed| missed <= BLOCKS_MISSED_MAX);
            assert!(is_back, "{restart:?}, seed {seed}: {missed:?}");
        }
    }
}
