//! Validators that come and go.

use std::{num::NonZeroU8, sync::Arc, time::Duration};

use futures::future::join;
use tollway_node::{
    Choice,
    epochs::inquiries::{Inquiries, Verdict},
};
use tollway_p2p::Channel;
use tollway_protocol::{ChainSpec, Height, Rules, Transfer, Version, stream::Event};

use super::{
    calm_network,
    scene::{Said, Scene},
};
use crate::{
    lies::Lie,
    simulate::{Plan, disk::Image, run::run, wires::Traffic},
};

const LIMIT: Duration = Duration::from_secs(40);

pub(super) fn with_joiners(joiners: usize) -> Plan {
    Plan { joiners, ..calm_network(0, Rules::default()) }
}

impl Scene {
    pub(super) async fn replace(&self, through: usize, leaver: usize) {
        if self.0.spec.newest_epoch().number() == 0 {
            self.change(through, Vec::new()).await;
        }
        self.change(through, self.0.replacement(leaver as u16)).await;
    }

    pub(super) async fn votes_within(&self, limit: Duration, node: usize) -> bool {
        let gateway = || self.0.machines[node].gateway();
        self.within(limit, || gateway().is_some_and(|it| it.status().voting)).await
    }

    /// Replaces validator 1, and returns every disk as it was before that and after. All nodes are stopped.
    pub(super) async fn disks_around_a_handover(&self) -> [Vec<Image>; 2] {
        let Self(world) = self;
        let stop_all = || Vec::from_iter(world.machines.iter().map(|it| it.stop(world, false)));
        self.change(0, Vec::new()).await;
        let before = stop_all();
        world.machines.iter().zip(before.clone()).for_each(|(it, disk)| it.start(world, disk));
        assert!(self.pays_within(LIMIT, 0).await);
        self.replace(0, 1).await;
        assert!(self.pays_within(LIMIT, 0).await);
        self.checkpoint();
        [before, stop_all()]
    }

    /// What a client that has seen the last block would save.
    pub(super) fn checkpoint(&self) -> Arc<ChainSpec> {
        let node = self.gateway(0).node;
        let proof = node.blocks().commit_at(node.tip.get().expect("it is current").whole.height);
        proof.expect("it is the last").finality.verify(&self.0.spec).unwrap();
        self.0.spec.clone()
    }

    pub(super) fn wipe(&self, node: usize) {
        self.0.machines[node].stop(&self.0, false);
        self.0.machines[node].start(&self.0, Image::default());
    }
}

#[test]
fn validators_come_and_go_with_every_promise_kept_and_no_gap_of_a_second() {
    for k in [0, 3] {
        let (notice_max, storm) = (Some(2), Duration::from_secs(30));
        let mut calm = calm_network(k, Rules { k, ..Rules::default() });
        // Holds make a state depend on its block's time, even if the block is empty.
        calm.workload.fares = 2;
        let outcome = run(Plan { notice_max, joiners: 3, storm, ..calm });
        assert_eq!(outcome.failures, [""; 0]);
        assert!(outcome.events["handed_over"] >= 3 * 7, "{:?}", outcome.events);
        let gaps =
            outcome.headers[2..].array_windows().map(|[one, next]| next.time.since(one.time));
        let longest = gaps.max();
        assert!(longest < Some(Duration::from_secs(1)), "{longest:?}");
    }
}

#[test]
fn with_a_validator_down_no_fare_is_refused_or_waits_over_three_blocks_as_another_is_replaced() {
    for leaver_turn in [0, 2] {
        Scene::play(with_joiners(1), async |scene @ Scene(world)| {
            let turns @ [_, gateway, _, down] = scene.by_turn();
            world.machines[down].stop(world, false);
            world.sleep(10 * world.interval()).await;
            let pay = async |number| {
                world.sleep(Duration::from_millis(50) * number).await;
                let sent = world.elapsed();
                assert_eq!(scene.submit(gateway, scene.fare()).await, Said::Certified, "{number}");
                assert!(
                    world.elapsed() - sent < 3 * world.interval(),
                    "{number}: {:?}",
                    world.elapsed() - sent
                );
            };
            let fares = futures::future::join_all((0..120).map(pay));
            join(fares, scene.replace(gateway, turns[leaver_turn])).await;
            assert_eq!(scene.status(4).validator, Some(4));
        });
    }
}

/// The liar casts no votes, so every block needs a validator whose disk is slow. Blocks still keep their
/// interval until the handover: `journal/bugs/bug-handover-beside-liars.md`.
#[test]
#[should_panic(expected = "a handover stops the chain")]
fn known_bug_a_handover_beside_a_liar_stops_the_chain_for_under_a_second() {
    let plan = Plan { liars: [3].into(), lies: vec![Lie::NoVotes], ..with_joiners(1) };
    Scene::play(plan, async |scene @ Scene(world)| {
        world.machines[2].ailments.lock().sync_delay = Duration::from_millis(150);
        world.sleep(Duration::from_secs(30)).await;
        scene.replace(0, 1).await;
        let last = world.spec.newest_epoch().first_height().0 - 1;
        assert!(scene.within(LIMIT, || scene.height(0) > last + 6).await);
        let (node, mut times) = (scene.gateway(0).node, Vec::new());
        for height in (last - 6..=last + 6).map(Height) {
            times.push(node.store.header(height).await.expect("it is committed").0.time);
        }
        let gaps = Vec::from_iter(times.array_windows().map(|[one, next]| next.since(*one)));
        let is_short = |gaps: &[Duration]| gaps.iter().all(|&gap| gap < Duration::from_secs(1));
        assert!(is_short(&gaps[..6]), "the chain is slow anyway: {gaps:?}");
        assert!(is_short(&gaps[6..]), "a handover stops the chain: {gaps:?}");
    });
}

/// With one of six down, every quorum needs both joiners: `journal/bugs/bug-joiner-with-a-broken-link.md`.
#[test]
#[should_panic(expected = "the change is called safe")]
fn known_bug_two_joiners_that_do_not_reach_each_other_are_refused_while_a_validator_is_down() {
    Scene::play(with_joiners(2), async |scene @ Scene(world)| {
        scene.change(0, Vec::new()).await;
        scene.lose(0, [4, 5], [4, 5], Traffic::All);
        world.machines[3].stop(world, false);
        assert!(scene.pays_within(LIMIT, 0).await);
        world.sleep(10 * world.interval()).await;
        let joins = [4, 5].map(|joiner| world.seed.joining(&world.spec, joiner, String::new()));
        let (node, change) = (scene.gateway(0).node, world.approve(joins.into(), 1));
        let verdict = node.judge_change(change, None, &Inquiries::default()).await;
        assert!(!matches!(verdict, Verdict::Safe), "the change is called safe");
    });
}

#[test]
fn a_validator_that_was_down_through_two_handovers_votes_even_if_the_quorum_needs_it() {
    for has_checkpoint in [false, true] {
        Scene::play(with_joiners(2), async |scene @ Scene(world)| {
            let disk = world.machines[3].stop(world, true);
            scene.replace(0, 1).await;
            scene.replace(0, 2).await;
            assert!(scene.pays_within(LIMIT, 0).await);
            world.machines[4].stop(world, false);
            *world.machines[3].checkpoint.lock() = has_checkpoint.then(|| scene.checkpoint());
            world.machines[3].start(world, disk);
            assert!(scene.pays_within(LIMIT, 0).await);
        });
    }
}

/// It begins as a follower of the first committee, and must not conclude that it has never voted.
#[test]
fn a_wiped_joiner_signs_nothing_until_the_others_have_gone_on_without_it() {
    Scene::play(with_joiners(1), async |scene @ Scene(world)| {
        scene.replace(0, 1).await;
        assert!(scene.pays_within(LIMIT, 0).await);
        let disk = world.machines[2].stop(world, false);
        assert!(scene.pays_within(LIMIT, 0).await);
        scene.wipe(4);
        assert!(!scene.votes_within(Duration::from_secs(10), 4).await);
        let image = world.machines[4].stop(world, false);
        assert!(image.partitions().all(|folder| folder != tollway_node::UnusedKey::PARTITION));
        world.machines[4].start(world, image);
        world.machines[2].start(world, disk);
        assert!(scene.votes_within(LIMIT, 4).await);
    });
}

/// A follower asks no quorum before it finds a transfer absent, and the client may be slow to read that.
#[test]
fn a_joiner_signs_no_absence_that_it_found_as_a_follower() {
    Scene::play(with_joiners(1), async |scene @ Scene(world)| {
        let fare = scene.fare().transfer;
        let expires_at = fare.expires_at.minus(Duration::from_secs(600));
        let (expired, joiner) = (world.sign(Transfer { expires_at, ..fare }), scene.gateway(4));
        let before = joiner.look_up(vec![expired], Duration::ZERO).await.unwrap();
        scene.replace(0, 1).await;
        assert!(scene.votes_within(LIMIT, 4).await);
        assert!(scene.pays_within(LIMIT, 4).await);
        let after = joiner.look_up(vec![expired], Duration::ZERO).await.unwrap();
        for (mut events, signer) in [(before, None), (after, Some(4))] {
            assert!(matches!(events.next().await, Some(Event::Refused(none)) if none.is_empty()));
            let Some(Event::Expired { absence, .. }) = events.next().await else {
                panic!("it has expired");
            };
            assert_eq!(absence.map(|absence| absence.validator), signer);
        }
    });
}

#[test]
fn a_committee_that_has_voted_for_its_last_block_proves_nothing_fresh() {
    Scene::play(with_joiners(1), async |scene @ Scene(world)| {
        scene.change(0, Vec::new()).await;
        let node = scene.gateway(0).node;
        world.machines[0].offer(world, world.approve(world.replacement(1), 6)).await;
        let is_last_next =
            || node.spec.successors_of(node.status().ordered_height.next()).is_some();
        assert!(scene.within(LIMIT, is_last_next).await);
        world.sleep(world.interval() / 4).await;
        // Each validator signs its vote to finalize, and none can tell whether the others have got theirs out.
        for channel in [Channel::Entered, Channel::SealedVotes] {
            scene.lose(0, [0, 1, 2, 3], [0, 1, 2, 3], Traffic::On(channel));
        }
        world.sleep(2 * world.interval()).await;
        assert!(is_last_next());
        assert_eq!(node.certified_bound().await, None);
        world.wires.clear(0);
        assert!(scene.pays_within(LIMIT, 0).await);
    });
}

#[test]
fn the_chain_goes_on_after_every_node_loses_power_at_any_moment_of_a_handover() {
    for step in 0..6 {
        Scene::play(with_joiners(1), async |scene @ Scene(world)| {
            scene.replace(0, 1).await;
            world.sleep(Duration::from_millis(15) * step * step).await;
            let disks = Vec::from_iter(world.machines.iter().map(|it| it.stop(world, true)));
            world.machines.iter().zip(disks).for_each(|(machine, disk)| machine.start(world, disk));
            assert!(scene.pays_within(LIMIT, 0).await, "{step}");
            assert!(scene.votes_within(LIMIT, 4).await, "{step}");
        });
    }
}

/// Old disks stand for a quorum of retired keys that go on as if their committee had never ended.
#[test]
fn a_wiped_node_with_a_checkpoint_takes_nothing_from_a_retired_committee() {
    Scene::play(with_joiners(3), async |scene @ Scene(world)| {
        let [before, after] = scene.disks_around_a_handover().await;
        (0..4).for_each(|node| world.machines[node].start(world, before[node].clone()));
        *world.machines[5].checkpoint.lock() = Some(world.spec.clone());
        (5..7).for_each(|node| world.machines[node].start(world, Image::default()));
        assert!(scene.pays_within(LIMIT, 6).await, "genesis alone cannot tell");
        assert_eq!((scene.height(5), scene.gateway(5).node.certified_bound().await), (0, None));

        world.machines[6].stop(world, false);
        (0..4).for_each(|node| drop(world.machines[node].stop(world, false)));
        (0..5).for_each(|node| world.machines[node].start(world, after[node].clone()));
        assert!(scene.pays_within(LIMIT, 5).await);
    });
}

#[test]
fn no_node_takes_a_handover_from_the_chain_that_the_operators_gave_up() {
    Scene::play(with_joiners(1), async |scene @ Scene(world)| {
        let ([before, after], chosen) = (scene.disks_around_a_handover().await, [0, 2, 3]);
        chosen.iter().for_each(|&node| world.machines[node].start(world, before[node].clone()));
        let handover = world.spec.newest_epoch().first_height().0;
        assert!(scene.within(LIMIT, || scene.height(0) > handover + 2).await);
        world.sleep(world.interval() / 4).await;
        let last = scene.gateway(0).node.tip.get().expect("it is current").whole.clone();
        let (number, height, hash) = (NonZeroU8::MIN, last.height, last.hash());
        for machine in chosen.map(|node| &world.machines[node]) {
            *machine.choice.lock() =
                Some(Choice { number, height, hash, slice: None, handover_view: None });
            machine.start(world, machine.stop(world, false));
        }
        [1, 4].iter().for_each(|&node| world.machines[node].start(world, after[node].clone()));
        world.sleep(Duration::from_secs(10)).await;
        assert!(scene.pays_within(LIMIT, 0).await);
        assert_eq!(scene.gateway(0).node.spec.committees().count(), 1);
    });
}

/// The gateway's last answers are from just before the committee's last block, and still bind as the
/// successors commit their second.
#[test]
fn a_gateway_that_is_cut_off_at_a_handover_counts_on_no_promise_of_the_old_committee() {
    let plan = Plan { version: Version::MANDATES, ..with_joiners(1) };
    Scene::play(plan, async |scene @ Scene(world)| {
        let [healthy, cut_off, _, leaver] = scene.by_turn();
        let node = scene.gateway(cut_off).node;
        scene.change(healthy, Vec::new()).await;
        let change = world.approve(world.replacement(leaver as u16), world.plan.rules.k as u32 + 1);
        world.machines[healthy].offer(world, change).await;
        let is_near = || {
            let next = node.spec.newest_epoch();
            next.committee() > 0 && scene.height(cut_off) + 2 == next.first_height().0
        };
        assert!(scene.within(LIMIT, is_near).await);
        let last = scene.last_final(cut_off).height.next();
        world.sleep(world.interval() * 4 / 5).await;
        assert_eq!(node.certified_bound().await, Some(last.minus(1)));
        scene.deafen(cut_off);
        let is_passed =
            |bound: Option<Height>| bound.is_some_and(|it| it.0 < scene.height(healthy));
        let promised = || node.seat().freshness.promised_bound();
        assert!(scene.within(4 * world.interval(), || is_passed(promised())).await);
        assert_eq!(node.promised_bound(), None);
    });
}
