//! With f validators down every commit needs the slowest of the rest. That costs no leader its term, and a row
//! of dead leaders costs little.

use std::time::Duration;

use tollway_core::term::Term;
use tollway_node::Leaders;
use tollway_p2p::Channel;
use tollway_protocol::{Height, Rules, ValidatorIndex};

use super::{between, calm_network, scene::Scene};
use crate::{
    lies::Lie,
    simulate::{
        Outcome, Plan,
        plan::{Aim, Episode, Fate, Fault},
        run::run,
        start_time,
        wires::{Group, Obstacle, Traffic},
    },
};

const VALIDATORS: usize = 10;
const FAULTS: usize = 3;
const FAIL_AT_MS: u64 = 3000;
const ENDS_MS: u64 = 15_000;

fn ms(ms: u64) -> Duration {
    Duration::from_millis(ms)
}

fn ten(seed: u64) -> Plan {
    let (validators, latency, storm) = (VALIDATORS, ms(13), ms(ENDS_MS));
    Plan { validators, latency, storm, ..calm_network(seed, Rules::default()) }
}

fn crash(node: usize, at_ms: u64) -> Episode {
    let (victim, disk) = (Aim::Machine(node), Fate::Intact);
    between(at_ms, ENDS_MS, Fault::Crash { victim, fuse: None, loses_power: false, disk })
}

/// The first leader stays up, the last three crash, and the one before them is slow.
fn beside_a_slow_voter(seed: u64, slowness: impl Fn(usize) -> Vec<Episode>) -> Outcome {
    let plan = ten(seed);
    let turns = Vec::from_iter(plan.leaders().take(VALIDATORS));
    let mut episodes = slowness(turns[VALIDATORS - FAULTS - 1]);
    episodes.extend(turns[VALIDATORS - FAULTS..].iter().map(|&node| crash(node, FAIL_AT_MS)));
    let outcome = run(Plan { episodes, ..plan });
    assert_eq!(outcome.failures, [""; 0], "seed {seed}");
    outcome
}

fn assert_one_leader_made_every_block(outcome: &Outcome) {
    let mut terms = Vec::from_iter(outcome.headers.iter().map(|header| Term::of(header.view)));
    terms.dedup();
    assert_eq!(terms.len(), 1, "seed {}: {terms:?}", outcome.seed);
}

#[test]
fn with_f_down_a_voter_with_a_slow_disk_costs_the_leader_nothing() {
    for (seed, sync_ms) in [(0, 80), (1, 120), (2, 200)] {
        let slow_disk = |node| Fault::SlowDisk { machines: [node].into(), delay: ms(sync_ms) };
        let outcome =
            beside_a_slow_voter(seed, |node| vec![between(4000, 14_000, slow_disk(node))]);
        assert_one_leader_made_every_block(&outcome);
    }
}

/// The stalls begin at each part of a view in turn.
#[test]
fn with_f_down_a_voter_that_stalls_costs_the_leader_nothing() {
    for seed in 0..3 {
        let stall = |node, at_ms| between(at_ms, at_ms + 600, Fault::Pause(Aim::Machine(node)));
        let starts = (4000 + 35 * seed..13_000).step_by(2100);
        let outcome =
            beside_a_slow_voter(seed, |node| starts.clone().map(|at| stall(node, at)).collect());
        assert_one_leader_made_every_block(&outcome);
    }
}

/// The crash comes at each part of a view in turn. A late block is dated a fifth of an interval before its cut.
#[test]
fn three_leaders_that_crash_together_leave_under_a_second_between_two_cuts() {
    for crash_ms in (FAIL_AT_MS..FAIL_AT_MS + 500).step_by(50) {
        let plan = ten(0);
        let episodes = plan.leaders().take(FAULTS).map(|node| crash(node, crash_ms)).collect();
        let outcome = run(Plan { episodes, ..plan });
        assert_eq!(outcome.failures, [""; 0], "at {crash_ms} ms");
        let end = (start_time() + ms(ENDS_MS)).into();
        let blocks = outcome.headers.array_windows().filter(|[_, block]| block.time < end);
        let gap = blocks.map(|[parent, block]| block.time.since(parent.time)).max().unwrap();
        assert!(gap + ms(100) < ms(1000), "at {crash_ms} ms: {gap:?}");
    }
}

/// Its block is backed as an honest one would be beside a slow voter. Only those left out can tell.
#[test]
fn leaders_that_leave_two_validators_out_get_no_patience() {
    let (lies, lies_from) = (vec![Lie::LeaveOutForGood], Some(ms(FAIL_AT_MS)));
    let plan = Plan { lies, lies_from, wait_max: Some(ms(2000)), ..ten(0) };
    let outcome = run(Plan { liars: plan.leaders().take(FAULTS).collect(), ..plan });
    assert_eq!(outcome.failures, [""; 0]);
    assert_eq!(outcome.events["lying_leader_replaced"], FAULTS as u64);
}

/// The last leader showed its block to all but one, and died before that block was final. The one that lacks it
/// cannot vote to finalize the next until it has fetched it.
#[test]
fn with_f_down_a_voter_that_has_yet_to_fetch_an_inherited_block_costs_the_new_leader_nothing() {
    Scene::play(ten(0), async |scene @ Scene(world)| {
        let view = world.record.lock().view;
        let turns = Vec::from_iter(Leaders::new(&world.spec).from(view).take(VALIDATORS));
        let [leader, successor, lacking, .., dead, also_dead] =
            Vec::from_iter(turns.iter().map(|it| it.index()))[..]
        else {
            unreachable!()
        };
        [dead, also_dead].into_iter().for_each(|node| drop(world.machines[node].stop(world, true)));
        world.sleep(ms(2000)).await;
        let height = scene.height(lacking);
        assert!(scene.within(ms(1000), || scene.height(lacking) > height).await);
        world.sleep(ms(100)).await;

        let everyone = Group::from_iter(0..VALIDATORS);
        scene.lose(0, [leader], [lacking], Traffic::On(Channel::Cuts));
        // Slow answers about progress would raise its bound.
        scene.lose(0, everyone.clone(), [lacking], Traffic::ProgressAnswers);
        let (from, to, delay) = (everyone.clone(), [lacking].into(), ms(1500)..=ms(1500));
        let traffic = Traffic::On(Channel::Responses);
        world
            .wires
            .obstruct(0, Obstacle { from, to, traffic, loss: 0.0, delay, keeps_order: false });
        for traffic in [Traffic::FinalizeVotes, Traffic::On(Channel::SealedVotes)] {
            scene.lose(1, everyone.clone(), everyone.clone(), traffic);
        }
        let chain = || scene.gateway(successor).node.blocks();
        let last = chain().ordered().expect("it has a block").clone();
        assert!(
            scene
                .within(ms(1000), || chain().notarized_headers().any(|it| it.view > last.view))
                .await
        );
        world.sleep(ms(50)).await;
        drop(world.machines[leader].stop(world, true));
        world.wires.clear(1);
        let term = Term::of(last.view).next();
        assert!(scene.within(ms(2000), || Term::of(world.record.lock().view) == term).await);
        world.sleep(ms(900)).await;
        assert_eq!(scene.height(successor), last.height.0, "the commit needs that voter");

        world.wires.clear(0);
        world.sleep(ms(3000)).await;
        assert_eq!(Term::of(chain().ordered().expect("it has a block").view), term);
    });
}

/// Crowded cores stall every node so.
#[test]
fn a_leader_keeps_its_term_where_every_validator_stalls_now_and_then() {
    let plan = ten(0);
    let leader = plan.leaders().next().expect("someone leads");
    let others = (0..VALIDATORS).filter(|&node| node != leader);
    let stall = |(node, at_ms)| between(at_ms, at_ms + 400, Fault::Pause(Aim::Machine(node)));
    let episodes = others.chain([leader]).zip((3000..).step_by(1000)).map(stall).collect();
    let Outcome { failures, headers, .. } = run(Plan { episodes, ..plan });
    assert_eq!(failures, [""; 0]);
    let term = Term::of(headers[0].view);
    assert!(headers.iter().all(|it| Term::of(it.view) == term), "an honest leader was evicted");
}

/// The terms of the blocks that a node has committed, from a height on.
async fn terms_from(scene: &Scene, node: usize, first: Height) -> Vec<Term> {
    let (store, mut terms) = (scene.gateway(node).node.store.clone(), Vec::new());
    for height in (first.0..=scene.height(node)).map(Height) {
        terms.push(Term::of(store.header(height).await.expect("it is committed").0.view));
    }
    terms
}

/// Each term from `first` on that was cut short had a dead leader.
fn assert_no_live_leader_went(leaders: &Leaders, first: Term, terms: &[Term], dead: &[usize]) {
    let is_live = |term: &Term| !dead.contains(&leaders.of_term(*term).index());
    let first_live = (first.0..).map(Term).find(is_live);
    assert_eq!(terms.last().copied(), first_live, "a live leader was evicted: {terms:?}");
}

/// Every block needs the validators that are last to make their new journals, or to learn of the handover.
#[test]
fn with_f_down_a_new_committees_first_live_leader_keeps_its_term_however_staggered_the_starts() {
    for (seed, creation_ms, sync_ms) in [(0, 150, 0), (1, 300, 0), (2, 0, 60), (3, 100, 40)] {
        Scene::play(Plan { joiners: 1, ..ten(seed) }, async |scene @ Scene(world)| {
            let (through, leaver, slow, dead) = (0, 1, [2, 3], [7, 8, 9]);
            scene.change(through, Vec::new()).await;
            dead.into_iter().for_each(|node| drop(world.machines[node].stop(world, true)));
            for (node, parts) in slow.into_iter().zip(1..) {
                let mut ailments = world.machines[node].ailments.lock();
                ailments.creation_delay = ms(creation_ms * parts / 2);
                ailments.sync_delay = ms(sync_ms * parts / 2);
            }
            world.sleep(ms(5000)).await;
            scene.replace(through, leaver).await;
            let epoch = world.spec.newest_epoch();
            let first = epoch.first_height();
            assert!(scene.within(ms(20_000), || scene.height(through) > first.0 + 8).await);

            let terms = terms_from(scene, through, first).await;
            let is_dead = |it: &usize| {
                dead.contains(&usize::from(epoch.number_of(ValidatorIndex(*it as u16))))
            };
            let dead = Vec::from_iter((0..VALIDATORS).filter(is_dead));
            let leaders = Leaders::of_epoch(&world.spec, epoch);
            assert_no_live_leader_went(&leaders, terms[0], &terms, &dead);
        });
    }
}

/// The kill comes at each part of a block in turn, and every commit then needs a slow voter. The f are either all
/// dead, or one lives on to complain of each leader, which ends the others' patience.
#[test]
fn the_successor_of_leaders_that_are_killed_keeps_its_term_beside_a_slow_voter() {
    for (kill_ms, liars) in (FAIL_AT_MS..FAIL_AT_MS + 500).step_by(100).zip([0, 1].repeat(3)) {
        let mut plan = ten(0);
        plan.workload.rides = 30;
        let turns = Vec::from_iter(plan.leaders().take(VALIDATORS));
        let (dead, slow) = (&turns[..FAULTS - liars], turns[FAULTS + 1]);
        if liars > 0 {
            plan.liars = [turns[FAULTS + 2]].into();
            plan.lies = vec![Lie::NoVotes, Lie::FalseComplaints];
        }
        let slow_disk = Fault::SlowDisk { machines: [slow].into(), delay: ms(60) };
        let mut episodes = Vec::from_iter(dead.iter().map(|&node| crash(node, kill_ms)));
        episodes.push(between(kill_ms, ENDS_MS, slow_disk));
        let outcome = run(Plan { episodes, ..plan });
        assert_eq!(outcome.failures, [""; 0], "at {kill_ms} ms");
        let mut terms = Vec::from_iter(outcome.headers.iter().map(|it| Term::of(it.view)));
        terms.dedup();
        assert_eq!(terms, [terms[0], Term(terms[0].0 + dead.len() as u64)], "at {kill_ms} ms");
    }
}

/// A term's first block takes several syncs to be backed. Their own tell the validators what to allow.
#[test]
fn a_dead_leaders_successor_keeps_its_term_where_every_disk_is_slow() {
    let plan = ten(0);
    let slower = Fault::SlowDisk { machines: (0..VALIDATORS).collect(), delay: ms(80) };
    let mut episodes = Vec::from([2000, 4000].map(|at_ms| between(at_ms, ENDS_MS, slower.clone())));
    episodes.push(crash(plan.leaders().next().expect("someone leads"), 7000));
    let outcome = run(Plan { episodes, ..plan });
    assert_eq!(outcome.failures, [""; 0]);
    assert_eq!(outcome.events["honest_leader_replaced"], 1);
}

/// To the others, that is a leader which has left a validator out.
#[test]
#[should_panic(expected = "an honest leader was evicted")]
fn known_bug_liars_that_complain_beside_a_voter_that_stalls_cost_the_leader_nothing() {
    let plan = Plan { lies: vec![Lie::NoVotes, Lie::FalseComplaints], ..ten(0) };
    let turns = Vec::from_iter(plan.leaders().take(VALIDATORS));
    let (honest, liars) = turns.split_at(VALIDATORS - FAULTS);
    let stall = |at_ms| between(at_ms, at_ms + 900, Fault::Pause(Aim::Machine(honest[1])));
    let episodes = (4000..13_000).step_by(2100).map(stall).collect();
    let Outcome { headers, .. } =
        run(Plan { liars: liars.iter().copied().collect(), episodes, ..plan });
    let term = Term::of(headers[0].view);
    assert!(headers.iter().all(|it| Term::of(it.view) == term), "an honest leader was evicted");
}

/// States are saved every so many blocks, however long those take to execute again.
#[test]
#[should_panic(expected = "no block for")]
fn known_bug_a_busy_chain_goes_on_within_five_seconds_of_a_power_cut_of_all() {
    let busy = Fault::SlowExecution { machines: Group::from_iter(0..4), delay: ms(400) };
    let cut = Fault::CrashAll { fuse: None, loses_power: true };
    let episodes = vec![between(0, 45_000, busy), between(15_000, 15_100, cut)];
    let calm = calm_network(0, Rules::default());
    let Outcome { headers, .. } =
        run(Plan { episodes, snapshot_interval: 32, storm: ms(45_000), ..calm });
    let gaps = headers.array_windows().map(|[block, next]| next.time.0 - block.time.0);
    let longest = gaps.max().expect("there are blocks");
    assert!(longest < 5000, "no block for {longest} ms");
}
