//! Blocks that are committed in slices.

use std::time::Duration;

use tollway_core::{lanes::Lanes, term::Term};
use tollway_node::limits::JOURNAL_SAVED_WITHIN;
use tollway_p2p::Channel;
use tollway_protocol::{Edit, Header, Height, Rules, Version, limits::BATCH_TRANSFERS_MAX};

use super::{
    between, calm_network,
    scene::{Said, Scene},
};
use crate::{
    lies::Lie::{self, *},
    simulate::{
        Plan, Tally,
        overload::{Bulk, Overload},
        plan::{Aim, Fate, Fault},
        run::run,
        simulate,
        wires::{Group, Obstacle, Traffic},
    },
};

const PATIENCE: Duration = Duration::from_secs(30);

/// A slice, a commit over these wires, and a gateway's frame.
const GATE_WAIT: Duration = Duration::from_millis(150);

fn ms(ms: u64) -> Duration {
    Duration::from_millis(ms)
}

fn slicing(seed: u64) -> Plan {
    calm_network(seed, Rules::default())
}

impl Scene {
    /// How long a fare takes to be certified.
    async fn time_fare(&self, node: usize) -> Duration {
        let began = self.0.elapsed();
        assert_eq!(self.submit(node, self.fare()).await, Said::Certified);
        self.0.elapsed() - began
    }

    /// A gateway writes its lane only once it has seen a batch's lifetime pass.
    async fn warm_up(&self, node: usize) {
        self.0.sleep(self.0.plan.rules.batch_lifetime()).await;
        assert!(self.pays_within(PATIENCE, node).await);
        self.0.sleep(self.0.interval() * 2).await;
    }

    /// Offers so many fares every 40 ms, and counts the views and the blocks that are finalized meanwhile.
    async fn views_and_blocks(&self, node: usize, fares: usize, span: Duration) -> (u64, u64) {
        let (first, end) = (self.last_final(node), self.0.elapsed() + span);
        while self.0.elapsed() < end {
            let fares = Vec::from_iter((0..fares).map(|_| self.fare()));
            futures::join!(self.offer(node, fares), self.0.sleep(ms(40)));
        }
        let last = self.last_final(node);
        assert_eq!(Term::of(last.view), Term::of(first.view), "the leader was replaced");
        let closed = |it: &Header| if it.is_slice() { it.height.minus(1) } else { it.height };
        (last.view - first.view, closed(&last).above(closed(&first)))
    }

    /// Returns a final slice that holds a fare.
    async fn begin_block(&self, node: usize) -> Header {
        let height = self.height(node);
        assert!(self.within(PATIENCE, || self.height(node) > height).await);
        self.time_fare(node).await;
        let slice = self.last_final(node);
        assert!(slice.is_slice() && slice.count() == 1, "{slice:?}");
        slice
    }
}

#[test]
fn a_fare_is_certified_within_a_slice_and_a_commit_and_an_idle_chain_has_no_slices() {
    Scene::play(slicing(0), async |scene @ Scene(world)| {
        let [_, gateway, ..] = scene.by_turn();
        scene.warm_up(gateway).await;
        for pause in 0..40 {
            world.sleep(ms(7 * pause % 50)).await;
            let took = scene.time_fare(gateway).await;
            assert!(took < GATE_WAIT, "fare {pause} took {took:?}");
        }
        world.sleep(world.interval()).await;
        let (views, blocks) = scene.views_and_blocks(gateway, 0, ms(3000)).await;
        assert_eq!((views, blocks), (6, 6));
    });
}

#[test]
fn slices_thin_out_within_a_block_of_views_slowing_and_come_back_with_their_speed() {
    Scene::play(slicing(0), async |scene @ Scene(world)| {
        let [_, gateway, ..] = scene.by_turn();
        scene.warm_up(gateway).await;
        // The second round of votes is slow, which is no leader's fault.
        let slow = |traffic, delay| {
            let (from, to) = (Group::from_iter(0..4), Group::from_iter(0..4));
            Obstacle { from, to, traffic, loss: 0.0, delay: delay..=delay, keeps_order: false }
        };
        // At most two views are open, and none is a slice once a commit takes an interval.
        for (delay, views_a_block) in
            [(0, 7..=8), (240, 2..=4), (0, 7..=8), (500, 1..=1), (0, 7..=8)]
        {
            world.wires.clear(0);
            if delay > 0 {
                world.wires.obstruct(0, slow(Traffic::FinalizeVotes, ms(delay)));
                world.wires.obstruct(0, slow(Traffic::On(Channel::SealedVotes), ms(delay)));
            }
            scene
                .views_and_blocks(gateway, 1, ms(if delay > 0 { 500 + 2 * delay } else { 2000 }))
                .await;
            let (views, blocks) = scene.views_and_blocks(gateway, 1, ms(3000)).await;
            let is_right = blocks >= 5 && views_a_block.contains(&((views + blocks / 2) / blocks));
            assert!(is_right, "{views} views and {blocks} blocks, at {delay} ms");

            let whole_block = world.interval() + ms(delay) + GATE_WAIT / 2;
            let longest = whole_block.min(2 * ms(delay) + GATE_WAIT);
            for pause in 0..20 {
                world.sleep(ms(37 * pause % 500)).await;
                let took = scene.time_fare(gateway).await;
                assert!(took < longest, "a fare took {took:?} at {delay} ms");
            }
        }
    });
}

#[test]
fn full_blocks_have_slices_and_are_shared_fairly() {
    let rules = Rules { block_transfers_max: BATCH_TRANSFERS_MAX as u32, ..Rules::default() };
    let plan = calm_network(0, rules);
    let addresses = [0, 1, 2];
    let clients = addresses.map(|address| Bulk { address, senders: 40, rate: 1024 });
    let overload = Overload { during: ms(6000)..ms(10_000), clients: clients.into() };
    let outcome = run(Plan { overload: Some(overload), ..plan });
    assert_eq!(outcome.failures, [""; 0]);
    let after_full = outcome.headers.array_windows().filter(|[parent, _]| parent.transfers > 960);
    let views = Vec::from_iter(after_full.map(|[parent, child]| child.view - parent.view));
    assert!(views.len() >= 5 && views.iter().all(|&views| views >= 4), "{views:?}");
}

/// Two of seven keep their lanes deep with paid transfers, and lead after so many honest validators.
fn flooded(lies: Vec<Lie>, honest_first: usize) -> Plan {
    let rules = Rules { block_transfers_max: BATCH_TRANSFERS_MAX as u32, ..Rules::default() };
    let plan = Plan { validators: 7, lies, flood_rate: 1600, ..calm_network(0, rules) };
    Plan { liars: plan.leaders().skip(honest_first).take(2).collect(), ..plan }
}

#[test]
fn under_a_flood_fares_wait_only_for_a_slice_and_a_lane_keeps_its_part_until_the_close() {
    Scene::play(flooded(vec![PaidFlood, NoCapacity], 5), async |scene @ Scene(world)| {
        let [_, gateway, ..] = scene.by_turn();
        scene.warm_up(gateway).await;
        scene.views_and_blocks(gateway, 1, ms(2000)).await;
        let first = scene.last_final(gateway);
        let load = scene.gateway(gateway).node.lanes().read(Lanes::load);
        let liars_parts = 2 * (load.equal_part() + load.limits.batch_length);
        for pause in 0..20 {
            world.sleep(ms(37 * pause % 100)).await;
            let took = scene.time_fare(gateway).await;
            assert!(took < GATE_WAIT, "fare {pause} took {took:?}");
            let last = scene.last_final(gateway);
            assert!(!last.is_slice() || u64::from(last.count()) <= liars_parts, "{last:?}");
        }

        let store = scene.gateway(gateway).node.store.clone();
        for height in first.height.0..scene.height(gateway) {
            let header = store.block_at(Height(height)).await.unwrap().header().clone();
            assert!(header.transfers > 960, "{header:?}");
            assert_eq!(Term::of(header.view), Term::of(first.view), "the leader was replaced");
        }
    });
}

#[test]
fn full_blocks_do_not_save_a_leader_that_censors() {
    let plan = flooded(vec![PaidFlood, Censor], 0);
    let outcome = run(Plan { lies_from: Some(ms(6000)), storm: ms(14_000), ..plan });
    assert_eq!(outcome.failures, [""; 0]);
    assert_eq!(outcome.events["lying_leader_replaced"], 2);
    assert!(outcome.headers.iter().any(|header| header.transfers > 960));
}

/// The fares nearly fill the blocks, and the junk would more than fill the rest.
#[test]
fn junk_takes_no_room_from_fares_in_blocks_that_have_slices() {
    let rules = Rules { block_transfers_max: BATCH_TRANSFERS_MAX as u32, ..Rules::default() };
    let clients = vec![Bulk { address: 0, senders: 40, rate: 840 }];
    let overload = Some(Overload { during: ms(5000)..ms(13_000), clients });
    let (liars, lies) = ([3].into(), vec![JunkFlood]);
    let outcome = run(Plan { liars, lies, flood_rate: 1600, overload, ..calm_network(0, rules) });
    assert_eq!(outcome.failures, [""; 0]);
    let busy = Vec::from_iter(outcome.headers.iter().filter(|header| header.transfers > 400));
    let (first, last) = (busy[0], busy[busy.len() - 1]);
    let blocks = last.height.above(first.height);
    assert!(blocks <= 16, "the fares of 16 blocks were spread over {}", blocks + 1);
    assert!(last.view - first.view >= 4 * blocks, "{} views", last.view - first.view);
}

#[test]
fn a_dead_leaders_block_is_closed_with_the_time_and_the_fare_of_its_slice() {
    Scene::play(slicing(0), async |scene @ Scene(world)| {
        let [leader, _, gateway, _] = scene.by_turn();
        scene.warm_up(gateway).await;
        let slice = scene.begin_block(gateway).await;
        world.machines[leader].stop(world, true);
        assert!(scene.within(PATIENCE, || scene.height(gateway) >= slice.height.0).await);
        let block = scene.gateway(gateway).node.store.block_at(slice.height).await.unwrap();
        let Header { view, time, entries_root, .. } = *block.header();
        assert_eq!((time, entries_root), (slice.time, slice.entries_root));
        assert!(Term::of(view) > Term::of(slice.view));
    });
}

#[test]
fn a_slice_outlives_a_power_cut_of_every_validator() {
    for seed in 0..3 {
        Scene::play(slicing(seed), async |scene @ Scene(world)| {
            let [_, gateway, ..] = scene.by_turn();
            scene.warm_up(gateway).await;
            let slice = scene.begin_block(gateway).await;
            let disks = Vec::from_iter(world.machines.iter().map(|it| it.stop(world, true)));
            world.sleep(PATIENCE).await;
            world.machines.iter().zip(disks).for_each(|(it, disk)| it.start(world, disk));
            assert!(scene.pays_within(PATIENCE, gateway).await);
            let block = scene.gateway(gateway).node.store.block_at(slice.height).await.unwrap();
            assert_eq!(
                (block.header().time, block.header().entries_root),
                (slice.time, slice.entries_root)
            );
        });
    }
}

/// A term runs out in the middle of a block.
#[test]
fn no_fare_waits_for_a_whole_block_when_the_next_leader_takes_over() {
    Scene::play(slicing(0), async |scene @ Scene(world)| {
        let [_, _, gateway, _] = scene.by_turn();
        scene.warm_up(gateway).await;
        let next_term = Term::of(scene.last_final(gateway).view).next().first_view();
        while scene.last_final(gateway).view + 30 < next_term {
            scene.views_and_blocks(gateway, 1, ms(500)).await;
        }
        while scene.last_final(gateway).view < next_term + 16 {
            let took = scene.time_fare(gateway).await;
            assert!(took < GATE_WAIT, "{took:?} in view {}", scene.last_final(gateway).view);
        }
        assert_eq!(scene.status(gateway).evictions.len(), 0);
        assert!(Term::of(world.record.lock().view) == Term::of(next_term));
    });
}

#[test]
fn a_term_with_few_slices_ends_after_its_time_and_delays_no_block() {
    Scene::play(slicing(0), async |scene @ Scene(world)| {
        let (first, began) = (scene.last_final(0), world.elapsed());
        let has_ended = || Term::of(scene.last_final(0).view) > Term::of(first.view);
        assert!(scene.within(ms(81_000), has_ended).await && world.elapsed() - began > ms(75_000));
        let last = scene.last_final(0);
        assert_eq!(Term::of(last.view), Term::of(first.view).next());
        assert_eq!(
            last.time.since(first.time),
            world.interval() * last.height.above(first.height) as u32
        );
        assert_eq!(scene.status(0).evictions.len(), 0);
    });
}

#[test]
fn a_network_slices_once_its_nodes_are_rolled_and_it_is_raised() {
    Scene::play(Plan { version: Version::MANDATES, ..slicing(0) }, async |scene @ Scene(world)| {
        for machine in &world.machines {
            machine.start(world, machine.stop(world, false));
            assert!(scene.pays_within(PATIENCE, machine.number).await);
            assert!(scene.within(PATIENCE, || scene.status(machine.number).voting).await);
        }
        scene.change(0, Vec::new()).await;
        let (views, blocks) = scene.views_and_blocks(0, 1, ms(2000)).await;
        assert_eq!(views, blocks);
        scene.change(0, vec![Edit::Version(Version::SLICES)]).await;
        scene.warm_up(0).await;
        let (views, _) = scene.views_and_blocks(0, 1, ms(2000)).await;
        assert!(views >= 28, "{views}");
    });
}

/// Blocks are long, so its last votes before each crash are for slices.
#[test]
fn a_restarted_validator_answers_for_the_height_of_a_slice_that_it_finalized() {
    for seed in 0..3 {
        let rules = Rules { block_interval_ms: 8000, ..Rules::default() };
        let mut plan = calm_network(seed, rules);
        plan.workload.reads = 8;
        let victim = Aim::Machine(plan.leaders().nth(2).expect("terms never end"));
        let crash = |at| {
            between(
                at,
                at + 10,
                Fault::Crash { victim, fuse: None, loses_power: true, disk: Fate::Intact },
            )
        };
        let episodes = (0..6).map(|number| crash(20_000 + 5300 * number)).collect();
        let outcome = run(Plan { episodes, storm: ms(50_000), ..plan });
        assert_eq!(outcome.failures, [""; 0], "seed {seed}");
        assert!(outcome.events["slice_finalized"] >= 10, "seed {seed}");
    }
}

/// The journal has the slice's finalization by the time of the restart, and so no open vote shows its height.
#[test]
fn a_restarted_validator_answers_for_a_slice_whose_finalization_it_had_saved() {
    let rules = Rules { block_interval_ms: 16_000, ..Rules::default() };
    Scene::play(calm_network(0, rules), async |scene @ Scene(world)| {
        let [leader, _, victim, _] = scene.by_turn();
        world.sleep(rules.batch_lifetime() + world.interval()).await;
        let slice = scene.begin_block(leader).await;
        world.sleep(JOURNAL_SAVED_WITHIN + ms(500)).await;
        let machine = &world.machines[victim];
        machine.start(world, machine.stop(world, true));
        assert!(scene.within(ms(20), || machine.gateway().is_some()).await);
        let voted = scene.gateway(victim).node.seat().freshness.voted.clone();
        assert_eq!(voted.get().answer(), None, "its first answer is yet to come");
        // The node soon raises it to the last final height, so no poll would see a wrong one.
        let first_answer = voted.find(|voted| voted.answer()).await;
        assert_eq!(scene.last_final(victim), slice);
        assert_eq!(first_answer, slice.height, "an answer covers every vote to finalize");
    });
}

#[test]
fn a_node_that_missed_a_blocks_finalization_fetches_it_before_it_takes_the_next_slice() {
    Scene::play(slicing(0), async |scene @ Scene(world)| {
        let [leader, .., deaf] = scene.by_turn();
        scene.warm_up(leader).await;
        let slice = scene.begin_block(leader).await;
        for channel in
            [Channel::Votes, Channel::SealedVotes, Channel::Certificates, Channel::Repairs]
        {
            scene.lose(0, Group::from_iter(0..4), [deaf], Traffic::On(channel));
        }
        assert!(scene.within(PATIENCE, || scene.height(leader) == slice.height.0).await);
        world.sleep(ms(20)).await;
        assert!(scene.height(deaf) < slice.height.0);
        world.wires.clear(0);
        scene.time_fare(leader).await;
        assert!(scene.within(ms(150), || scene.last_final(deaf).height > slice.height).await);
        assert!(scene.last_final(deaf).is_slice());
        let proof = scene.gateway(deaf).node.store.finality(slice.height).await.unwrap();
        assert!(proof.descendants.is_empty() && proof.verify(&world.spec).is_ok());
    });
}

/// The leader votes to finalize the slice and leaves its view, so the other two could not end the term alone.
#[test]
fn validators_that_a_quorum_needs_fetch_the_finalization_that_a_notarized_slice_waits_for() {
    Scene::play(slicing(0), async |scene @ Scene(world)| {
        let [leader, one, other, dead] = scene.by_turn();
        scene.warm_up(one).await;
        world.machines[dead].stop(world, true);
        let slice = scene.begin_block(leader).await;
        world.sleep(ms(50)).await;
        let channels = [Channel::SealedVotes, Channel::Certificates, Channel::Repairs];
        for traffic in channels.map(Traffic::On).into_iter().chain([Traffic::FinalizeVotes]) {
            scene.lose(0, Group::from_iter(0..4), [one, other], traffic);
        }
        assert!(scene.within(PATIENCE, || scene.height(leader) == slice.height.0).await);
        let heal = async {
            let is_waiting =
                |node| scene.gateway(node).node.blocks().slice_awaiting_proof().is_some();
            assert!(scene.within(ms(200), || is_waiting(one) && is_waiting(other)).await);
            world.wires.clear(0);
        };
        let (took, ()) = futures::join!(scene.time_fare(one), heal);
        assert!(took < world.interval(), "{took:?}");
        assert_eq!(Term::of(scene.last_final(leader).view), Term::of(slice.view));
    });
}

/// The liars lead first. Among seven, three honest validators are slow enough to follow anything.
fn with_liars(validators: usize, lie: Lie) -> Plan {
    let plan = Plan { validators, lies: vec![lie], storm: ms(12_000), ..slicing(0) };
    let turns = Vec::from_iter(plan.leaders().take(validators));
    let (liars, slow) = (&turns[..(validators - 1) / 3], &turns[4..]);
    let fault = Fault::SlowDerivation { machines: slow.iter().copied().collect(), delay: ms(20) };
    let (victim, disk) = (Aim::Machine(turns[3]), Fate::Wiped);
    let wipe = between(8000, 9000, Fault::Crash { victim, fuse: None, loses_power: true, disk });
    let episodes = match lie {
        SliceAsBlock => vec![wipe],
        // With no fault, no honest leader may lose its term.
        _ if slow.is_empty() => Vec::new(),
        _ => vec![between(0, 12_000, fault)],
    };
    Plan { liars: liars.iter().copied().collect(), lies_from: Some(ms(6000)), episodes, ..plan }
}

#[test]
fn no_lie_about_slices_breaks_a_promise() {
    for (&lie, validators) in Lie::about_slices().iter().flat_map(|lie| [(lie, 4), (lie, 7)]) {
        let outcome = run(with_liars(validators, lie));
        assert_eq!(outcome.failures, [""; 0], "{lie} among {validators}");
        let has = |event: &str| outcome.events.contains_key(event);
        assert!(has(&format!("lie: {lie}")) && has("slice_finalized"), "{lie} among {validators}");
        if matches!(lie, RewriteSlice | RedateSlice | NeverClose | PostdateSlice) {
            assert!(has("lying_leader_replaced"), "{lie} among {validators}");
        }
    }
}

fn keeps_every_promise(plans: impl Iterator<Item = Plan> + Send) -> Tally {
    let with_fares = |mut plan: Plan| {
        plan.workload.fares = 2;
        plan.workload.rides = plan.workload.rides.max(6);
        plan.at_version(Version::SLICES)
    };
    let tally = simulate(plans.map(with_fares), None, |_| {});
    assert!(tally.failures.is_empty(), "{:#?}", tally.failures);
    tally
}

#[test]
fn every_promise_is_kept_with_slices_under_faults_and_lies() {
    let tally = keeps_every_promise((0..12).map(Plan::draw));
    assert!(tally.seeds_with("slice_closed_by_another_leader") >= 3, "{tally}");
}

#[test]
fn every_promise_is_kept_with_slices_beside_slow_voters() {
    let tally = keeps_every_promise((0..6).map(Plan::with_slow_voters));
    for event in ["slice_finalized", "finalized_unsaved"] {
        assert!(tally.seeds_with(event) >= 3, "{event}\n{tally}");
    }
}

#[test]
fn every_promise_is_kept_with_slices_while_validators_come_and_go() {
    let tally = keeps_every_promise((0..4).map(Plan::with_handovers));
    for event in ["slice_finalized", "handed_over"] {
        assert!(tally.seeds_with(event) >= 2, "{event}\n{tally}");
    }
}

#[test]
fn a_validator_says_that_it_votes_only_with_the_state_that_the_open_block_needs() {
    Scene::play(slicing(0), async |scene @ Scene(world)| {
        let ([gateway, .., slow], k) = (scene.by_turn(), world.plan.rules.k);
        scene.warm_up(gateway).await;
        let executed = scene.status(slow).executed_height;
        world.machines[slow].ailments.lock().execution_delay = PATIENCE;
        let lacks_the_base = || {
            let status = scene.status(slow);
            status.open_slice.is_some() && status.ordered_height == status.executed_height.plus(k)
        };
        let watch = async {
            assert!(scene.within(PATIENCE, lacks_the_base).await, "from {executed}");
            assert!(!scene.status(slow).voting, "{:?}", scene.status(slow));
        };
        futures::join!(watch, scene.views_and_blocks(gateway, 1, ms(4000)));
    });
}
