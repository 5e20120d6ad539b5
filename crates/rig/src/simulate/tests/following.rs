//! Validators that vote on a majority's work. Among seven a majority is four, and a quorum five.

use std::time::Duration;

use tollway_p2p::Channel;
use tollway_protocol::{Header, Rules, SignedTransfer, Version, encode, limits::SLICES};

use super::{
    between, calm_network,
    scene::{Said, Scene},
};
use crate::{
    lies::Lie::*,
    simulate::{
        Plan,
        disk::Image,
        machine::events,
        plan::{Aim, Fate, Fault},
        run::run,
        wires::{Group, Traffic},
    },
};

const VALIDATORS: usize = 7;
const PATIENCE: Duration = Duration::from_secs(30);

/// In this time a node derives nothing, nor takes in a block that it has fetched.
const STUCK: Duration = Duration::from_secs(5);

fn ms(ms: u64) -> Duration {
    Duration::from_millis(ms)
}

fn seven(seed: u64) -> Plan {
    Plan { validators: VALIDATORS, ..calm_network(seed, Rules::default()) }
}

/// A fare that comes 100 ms after a commit is cut 400 ms later: into a block, and into a slice.
fn cut_twice_a_second(seed: u64) -> [Plan; 2] {
    let rules = Rules { block_interval_ms: 500 * u64::from(SLICES), ..Rules::default() };
    [Plan { version: Version::MANDATES, ..seven(seed) }, Plan { rules, ..seven(seed) }]
}

fn by_turn(plan: &Plan) -> [usize; VALIDATORS] {
    let mut leaders = plan.leaders();
    std::array::from_fn(|_| leaders.next().expect("terms never end"))
}

impl Scene {
    pub fn slow_down(&self, node: usize, delay: Duration) {
        self.0.machines[node].ailments.lock().derivation_delay = delay;
    }

    fn cut_power(&self) -> Vec<Image> {
        self.0.machines.iter().map(|machine| machine.stop(&self.0, true)).collect()
    }

    fn top(&self, node: usize) -> Header {
        self.gateway(node).node.tip.get().expect("it has a block").whole.clone()
    }

    pub fn times(&self, node: usize, event: &str) -> u64 {
        let mut events = events(&self.gateway(node)).into_iter();
        events.find(|(name, _)| name == event).map_or(0, |(_, times)| times)
    }

    /// How long after its date the next block is committed.
    pub async fn next_commit(&self, node: usize) -> Duration {
        // The status shows a commit a moment before the tip does.
        let height = self.height(node);
        assert!(self.within(PATIENCE, || self.top(node).height.0 > height).await);
        self.0.now().since(self.top(node).time)
    }
}

#[test]
fn with_f_down_no_commit_waits_for_the_slowest_validator_to_derive_its_block() {
    let [leader, .., slow, down, also_down] = by_turn(&seven(0));
    Scene::play(seven(0), async |scene @ Scene(world)| {
        for node in [down, also_down] {
            world.machines[node].stop(world, false);
        }
        scene.slow_down(slow, ms(150));
        for _ in 0..20 {
            scene.offer(leader, vec![scene.fare()]).await;
            let took = scene.next_commit(leader).await;
            assert!(took < ms(150), "{took:?}");
        }
        for event in ["followed_to_notarize", "followed_to_finalize"] {
            assert!(scene.times(slow, event) >= 18, "{event}");
        }
        assert_eq!(scene.submit(slow, scene.fare()).await, Said::Certified);
    });
}

#[test]
fn a_validator_that_cannot_execute_follows_for_k_blocks_and_then_holds_the_chain_back() {
    let [leader, .., slow, down, also_down] = by_turn(&seven(0));
    Scene::play(seven(0), async |scene @ Scene(world)| {
        for node in [down, also_down] {
            world.machines[node].stop(world, false);
        }
        scene.slow_down(slow, ms(150));
        world.machines[slow].ailments.lock().execution_delay = PATIENCE;
        world.sleep(PATIENCE / 2).await;
        let executed = scene.status(slow).executed_height.0;
        assert_eq!(scene.height(leader), executed + world.plan.rules.k);
    });
}

/// The certificate has the votes of the three that are stuck, since two others send none.
async fn certify_unsaved(
    scene: &Scene,
    [leader, _, a, b, stuck @ ..]: [usize; VALIDATORS],
) -> (Header, SignedTransfer) {
    for traffic in [Traffic::FinalizeVotes, Traffic::On(Channel::SealedVotes)] {
        scene.lose(0, [a, b], Group::from_iter(0..VALIDATORS), traffic);
    }
    scene.next_commit(leader).await;
    scene.0.sleep(ms(100)).await;
    // They hold the fare's batch by then, and so it is ready.
    let jam = async {
        scene.0.sleep(ms(200)).await;
        stuck.iter().for_each(|&node| scene.slow_down(node, STUCK));
    };
    let fare = scene.fare();
    assert_eq!(futures::join!(scene.submit(leader, fare), jam).0, Said::Certified);
    let header = scene.last_final(leader);
    assert_eq!((header.count(), header.is_slice()), (1, scene.0.plan.may_slice()));
    (header, fare)
}

async fn comes_to_hold(scene: &Scene, node: usize, header: &Header, fare: SignedTransfer) -> bool {
    let has_proof = || {
        let open = scene.0.machines[node].gateway().and_then(|it| it.node.open_slice().get());
        open.is_some_and(|open| open.finality.header == *header && open.slice.is_some())
    };
    let is_stored = || {
        let kept = scene.0.machines[node].gateway().and_then(|it| it.node.store.history());
        kept.is_some_and(|kept| kept.contains(&header.height))
    };
    if !scene.within(PATIENCE, || is_stored() || has_proof()).await {
        return false;
    }
    let Some(block) = scene.gateway(node).node.store.block_at(header.height).await else {
        return has_proof();
    };
    match header.is_slice() {
        true => block.header().time == header.time && block.transfers().next() == Some(&fare),
        false => block.header() == header,
    }
}

#[test]
fn a_block_that_three_finalized_unsaved_outlives_a_power_cut_and_f_of_its_holders() {
    for plan in (0..3).flat_map(cut_twice_a_second) {
        let (seed, turns @ [_, holder, also_holder, _, stuck @ ..]) = (plan.seed, by_turn(&plan));
        Scene::play(plan, async |scene @ Scene(world)| {
            world.sleep(world.plan.rules.batch_lifetime()).await;
            let (header, fare) = certify_unsaved(scene, turns).await;
            let disks = scene.cut_power();
            let lacking =
                (0..VALIDATORS).filter(|&it| !disks[it].contains("blocks", &encode(&header)));
            assert_eq!(Group::from_iter(lacking), stuck.into());

            world.wires.clear(0);
            for node in stuck.into_iter().chain([holder, also_holder]) {
                scene.slow_down(node, Duration::ZERO);
                world.machines[node].start(world, disks[node].clone());
            }
            assert!(scene.pays_within(PATIENCE, stuck[0]).await, "seed {seed}");
            assert!(comes_to_hold(scene, stuck[0], &header, fare).await, "seed {seed}");
        });
    }
}

/// No quorum is left, so only `export-state` can go on, and that needs the block and its proof in one folder.
#[test]
fn beside_f_liars_and_a_lost_disk_the_last_holder_of_a_block_gets_its_proof_from_one_that_followed()
{
    cut_twice_a_second(0).into_iter().for_each(last_holder_gets_its_proof);
}

fn last_holder_gets_its_proof(plan: Plan) {
    let turns @ [_, holder, .., stuck] = by_turn(&plan);
    Scene::play(plan, async |scene @ Scene(world)| {
        world.sleep(world.plan.rules.batch_lifetime()).await;
        let everyone = Group::from_iter(0..VALIDATORS);
        let deafen_holder = async {
            scene.next_commit(turns[0]).await;
            world.sleep(ms(100)).await;
            let channels = [Channel::SealedVotes, Channel::Certificates, Channel::Responses];
            for traffic in channels.map(Traffic::On).into_iter().chain([Traffic::FinalizeVotes]) {
                scene.lose(0, everyone.clone(), [holder], traffic);
            }
        };
        let ((header, fare), ()) = futures::join!(certify_unsaved(scene, turns), deafen_holder);
        // The journal keeps a finalization from its next sync on.
        world.sleep((STUCK / 2).max(world.interval())).await;
        assert!([holder, stuck].iter().all(|&node| scene.last_final(node).view < header.view));
        let disks = scene.cut_power();

        world.wires.clear(0);
        for node in [holder, stuck] {
            scene.slow_down(node, Duration::ZERO);
            world.machines[node].start(world, disks[node].clone());
        }
        for node in [holder, stuck] {
            assert!(comes_to_hold(scene, node, &header, fare).await);
        }
    });
}

/// The slow validator finalizes blocks that it lacks, and loses power before any of them is committed.
#[test]
fn a_restarted_validator_answers_for_the_heights_of_blocks_that_it_finalized_unsaved() {
    for seed in 0..3 {
        let [.., slow] = by_turn(&seven(seed));
        let everyone = Group::from_iter(0..VALIDATORS);
        let lose = |traffic| {
            let (from, to, delay) = (everyone.clone(), everyone.clone(), Duration::ZERO);
            between(5000, 9000, Fault::Hinder { from, to, traffic, loss: 1.0, delay })
        };
        let (victim, disk) = (Aim::Machine(slow), Fate::Intact);
        let episodes = vec![
            between(5000, 6000, Fault::SlowDerivation { machines: [slow].into(), delay: STUCK }),
            lose(Traffic::FinalizeVotes),
            lose(Traffic::On(Channel::SealedVotes)),
            between(6000, 6100, Fault::Crash { victim, fuse: None, loses_power: true, disk }),
        ];
        let outcome = run(Plan { episodes, storm: ms(9000), ..seven(seed) });
        assert_eq!(outcome.failures, [""; 0], "seed {seed}");
        assert!(outcome.events.contains_key("finalized_unsaved"), "seed {seed}");
    }
}

/// Three honest validators are slow enough to follow anything, and the liars say that they have saved it all.
#[test]
fn nobody_follows_f_liars_that_vote_at_once_for_a_bad_block_or_one_that_they_withhold() {
    for lie in [FalseRoot, Unpayable, Forged, Withhold, Equivocate, SlowQuorum] {
        let plan = Plan { lies: vec![lie, EarlyVotes, IgnoreRequests], ..seven(0) };
        let [first, second, _, _, slow @ ..] = by_turn(&plan);
        let faults = [
            Fault::SlowDerivation { machines: slow.into(), delay: ms(100) },
            Fault::SlowDisk { machines: slow.into(), delay: ms(20) },
        ];
        let episodes = faults.map(|fault| between(0, 10_000, fault)).into();
        let outcome =
            run(Plan { liars: [first, second].into(), episodes, storm: ms(10_000), ..plan });
        assert_eq!(outcome.failures, [""; 0], "{lie}");
        for event in [&format!("lie: {lie}"), "followed_to_notarize", "finalized_unsaved"] {
            assert!(outcome.events.contains_key(event), "{lie}: no {event}");
        }
    }
}

#[test]
fn those_that_a_leader_leaves_to_follow_fetch_its_blocks_though_its_allies_serve_none() {
    let plan = Plan { lies: vec![BareMajority, IgnoreRequests], storm: ms(10_000), ..seven(0) };
    let wait_max = Some(Duration::from_secs(3));
    let outcome = run(Plan { liars: plan.leaders().take(2).collect(), wait_max, ..plan });
    assert_eq!(outcome.failures, [""; 0]);
    for event in ["lie: bare-majority", "followed_to_notarize", "batches_fetched"] {
        assert!(outcome.events.contains_key(event), "no {event}");
    }
}

#[test]
fn every_promise_is_kept_under_faults_and_lies_beside_slow_voters() {
    let tally = crate::simulate::simulate((0..24).map(Plan::with_slow_voters), None, |_| {});
    assert!(tally.failures.is_empty(), "{:#?}", tally.failures);
    for event in ["followed_to_notarize", "finalized_unsaved"] {
        assert!(tally.seeds_with(event) >= 12, "{event}\n{tally}");
    }
}

#[test]
fn every_promise_is_kept_beside_slow_voters_while_validators_come_and_go() {
    let plans = (24..30).map(|seed| Plan::with_slow_voters(seed).among_joiners());
    let tally = crate::simulate::simulate(plans, None, |_| {});
    assert!(tally.failures.is_empty(), "{:#?}", tally.failures);
    for event in ["handed_over", "finalized_unsaved"] {
        assert!(tally.seeds_with(event) >= 3, "{event}\n{tally}");
    }
}
