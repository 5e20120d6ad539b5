//! A validator is put back on a disk that lacks only votes which no other node has heard.

use std::time::Duration;

use commonware_runtime::{Runner, deterministic};
use tollway_core::term::Term;
use tollway_p2p::Channel;
use tollway_protocol::Rules;

use super::{calm_network, scene::Scene};
use crate::{
    check::Act,
    simulate::{
        machine::view_of,
        start_time,
        wires::{Group, Obstacle, Traffic},
        world::World,
    },
};

const VICTIM: usize = 0;

#[test]
fn a_validator_on_an_old_disk_never_signs_twice_though_nobody_heard_its_votes() {
    assert_no_double_vote(Comeback::OldDisk);
}

/// As when `join` is run in the folder that `keygen` made, after a copy of that folder has voted.
#[test]
fn a_key_that_is_marked_as_unused_a_second_time_never_signs_twice() {
    assert_no_double_vote(Comeback::NewMark);
}

enum Comeback {
    OldDisk,
    NewMark,
}

fn assert_no_double_vote(comeback: Comeback) {
    let config = deterministic::Config::new().with_start_time(start_time());
    let runner = deterministic::Runner::new(config.with_cycle(Duration::from_micros(10)));
    let acts = runner.start(async |context| {
        let world = World::new(context, calm_network(0, Rules::default()));
        let (victim, everyone) = (Group::from([VICTIM]), Group::from_iter(0..4));
        let drop_all = |episode, from: &Group, to: &Group, traffic| {
            let (from, to, delay) = (from.clone(), to.clone(), Duration::ZERO..=Duration::ZERO);
            let obstacle = Obstacle { from, to, traffic, loss: 1.0, delay, keeps_order: false };
            world.wires.obstruct(episode, obstacle);
        };
        if let Comeback::NewMark = comeback {
            // Any vote of its that had been heard would expose it.
            for channel in [Channel::Votes, Channel::Certificates, Channel::Repairs] {
                drop_all(0, &victim, &everyone, Traffic::On(channel));
            }
        }
        world.spawn(world.wires.clone().deliver());
        world.machines.iter().for_each(|machine| machine.launch(&world));
        world.sleep(Duration::from_secs(5)).await;

        // The next views stay open, and the victim's votes in them reach nobody.
        drop_all(0, &everyone, &everyone, Traffic::FinalizeVotes);
        for channel in [Channel::Votes, Channel::Certificates, Channel::Repairs] {
            drop_all(0, &victim, &everyone, Traffic::On(channel));
        }
        world.sleep(Duration::from_millis(50)).await;
        let machine = &world.machines[VICTIM];
        let copy = machine.process().expect("it runs").disk.lock().image();
        world.sleep(Duration::from_secs(1)).await;

        // It hears reports, but nothing that would take it past those views.
        for channel in [Channel::Votes, Channel::Certificates, Channel::Repairs] {
            drop_all(0, &everyone, &victim, Traffic::On(channel));
        }
        machine.stop(&world, false);
        match comeback {
            Comeback::OldDisk => machine.start(&world, copy),
            Comeback::NewMark => machine.launch(&world),
        }
        world.sleep(Duration::from_secs(10)).await;
        world.machines.iter().for_each(|machine| drop(machine.stop(&world, false)));
        world.record.lock().history.vote_logs[VICTIM].acts.clone()
    });
    assert!(acts.iter().any(|(_, act)| matches!(act, Act::Finalize { .. })), "it never voted");
    for (_, act) in &acts {
        if let Act::Finalize { view, .. } = *act {
            let has_nullified = acts.iter().any(|(_, act)| *act == Act::Nullify { view });
            assert!(!has_nullified, "it signed both to finalize and to nullify view {view}");
        }
    }
}

/// The others are still in that view, so they need its vote to nullify, and cannot warn it.
#[test]
fn a_validator_that_alone_saw_a_view_notarized_may_nullify_it_from_an_old_disk() {
    let acts = acts_around_an_old_disk(async |scene, [leader, victim, third, fourth]| {
        scene.lose(0, [victim, third, fourth], [leader, third, fourth], Traffic::NotarizeVotes);
        scene.0.sleep(scene.0.interval() + Duration::from_millis(50)).await;
    });
    let Some(&Act::Notarize { view, .. }) = acts.first() else { panic!("{acts:?}") };
    assert!(acts.contains(&Act::Nullify { view }), "{acts:?}");
    assert!(!acts.iter().any(|it| matches!(*it, Act::Finalize { view: v, .. } if v == view)));
}

/// Only it knew of that vote, and the others go on in the term without ever finalizing.
#[test]
fn a_validator_that_forgets_a_vote_to_nullify_finalizes_nothing_more_in_that_term() {
    let acts = acts_around_an_old_disk(async |scene, turns @ [_, victim, ..]| {
        scene.lose(0, [victim], turns, Traffic::On(Channel::Votes));
        scene.lose(1, turns, turns, Traffic::FinalizeVotes);
        // It doubts the next block, and so votes to end the term.
        scene.0.machines[victim].ailments.lock().clock_ahead_ms = -60_000;
        scene.0.sleep(scene.0.interval()).await;
        scene.0.machines[victim].ailments.lock().clock_ahead_ms = 0;
    });
    let Some(&Act::Nullify { view }) = acts.first() else { panic!("{acts:?}") };
    let is_in_term =
        |act: &Act| matches!(*act, Act::Finalize { view: v, .. } if Term::of(v) == Term::of(view));
    assert!(!acts.iter().any(is_in_term), "{acts:?}");
}

/// The votes of a validator that does not lead, from when its disk is copied. Nobody hears its certificates
/// during `meanwhile`, after which it is put back on the copy and obstacle 0 is cleared. Obstacle 1
/// lasts until the term is over.
fn acts_around_an_old_disk(meanwhile: impl AsyncFnOnce(&Scene, [usize; 4])) -> Vec<Act> {
    let mut acts = Vec::new();
    // With k = 0 a term outlasts two blocks that do not commit.
    Scene::play(
        calm_network(0, Rules { k: 0, ..Rules::default() }),
        async |scene @ Scene(world)| {
            let turns @ [leader, victim, ..] = scene.by_turn();
            let (machine, height) = (&world.machines[victim], scene.height(leader));
            assert!(scene.within(Duration::from_secs(1), || scene.height(leader) > height).await);
            world.sleep(Duration::from_millis(50)).await;
            let (copy, since) =
                (machine.process().expect("it runs").disk.lock().image(), world.moment());
            for channel in [Channel::Certificates, Channel::Repairs, Channel::Responses] {
                scene.lose(0, [victim], turns, Traffic::On(channel));
            }
            meanwhile(scene, turns).await;
            machine.stop(world, false);
            machine.start(world, copy);
            world.sleep(Duration::from_millis(50)).await;
            world.wires.clear(0);
            world.sleep(Duration::from_secs(3)).await;
            world.wires.clear(1);
            let goal = scene.height(leader) + 3;
            assert!(scene.within(Duration::from_secs(10), || scene.height(victim) >= goal).await);
            let log = &world.record.lock().history.vote_logs[victim].acts;
            let later = log.iter().filter(|(at, act)| *at > since && view_of(act).is_some());
            acts.extend(later.map(|(_, act)| act.clone()));
        },
    );
    acts
}
