//! Each of the leaders' lies is told, does the harm that it is after, and does no more than it may.
//!
//! Two of seven validators lie. The lower bounds show that a lie still uses all that the rules leave it.

use std::time::Duration;

use tollway_core::{
    leaders::limits::ALLOWANCE,
    term::{TERM_VIEWS, Term},
};
use tollway_p2p::Channel;
use tollway_protocol::{Header, Rules, Timestamp, Version};

use super::{between, calm_network};
use crate::{
    lies::{Lie, Lie::*, first_term},
    simulate::{
        Outcome, Plan, Waits,
        overload::{Bulk, Overload},
        plan::Fault,
        run::run,
        start_time,
        waiting::WAIT_MAX,
        wires::Traffic,
    },
};

const LIARS: usize = 2;
const LIES_FROM: Duration = Duration::from_secs(5);
const INTERVAL: Duration = Duration::from_millis(500);

/// The bound is a little over the allowance, since the network and the disks are quick.
const BOUND_MAX: Duration = ALLOWANCE.saturating_add(Duration::from_millis(90));

/// How far a hold-up may be from its measured time. The runs are deterministic, and this is under an allowance.
const HELD_UP_MARGIN: Duration = Duration::from_millis(140);

/// The liars lead after so many honest validators.
fn plan(lie: Lie, honest_first: usize) -> Plan {
    let plan = Plan {
        validators: 7,
        lies: vec![lie],
        lies_from: Some(LIES_FROM),
        storm: Duration::from_secs(15),
        wait_max: Some(WAIT_MAX),
        ..calm_network(0, Rules::default())
    };
    Plan { liars: plan.leaders().skip(honest_first).take(LIARS).collect(), ..plan }
}

/// For the lies that play on a block's date, and on the deadline for a whole block.
fn with_whole_blocks(plan: Plan) -> Plan {
    plan.at_version(Version::MANDATES)
}

struct Attacked(Outcome);

impl Attacked {
    /// # Panics
    /// Unless every verdict holds, of which one is that no honest leader is evicted.
    fn by(plan: Plan) -> Self {
        let (lie, outcome) = (plan.lies[0], run(plan));
        println!("{lie}: {:?}", outcome.waits);
        assert_eq!(outcome.failures, [""; 0], "{lie}");
        let attacked = Self(outcome);
        assert!(attacked.count(&format!("lie: {lie}")) > 0, "{lie} was not told");
        attacked
    }

    /// For a lie that costs each liar its term.
    fn by_evicted(lie: Lie) -> Self {
        let attacked = Self::by(with_whole_blocks(plan(lie, 0)));
        assert_eq!(attacked.count("lying_leader_replaced"), LIARS as u64, "{lie}");
        attacked
    }

    fn count(&self, event: &str) -> u64 {
        self.0.events.get(event).copied().unwrap_or(0)
    }

    fn waits(&self) -> Waits {
        self.0.waits.expect("the plan bounds them")
    }

    /// The last block of each liar's term, with its parent.
    fn last_blocks(&self) -> Vec<&[Header; 2]> {
        let last_of = |term| {
            let mut blocks = self.0.headers.array_windows();
            blocks.rfind(|[_, block]| Term::of(block.view) == Term(term))
        };
        (first_term().0..).take(LIARS).filter_map(last_of).collect()
    }

    fn assert_each_left_an_empty_block(&self) {
        let lied_from = Timestamp::from(start_time() + LIES_FROM);
        let blocks = self.last_blocks();
        assert_eq!(blocks.len(), LIARS);
        for [_, block] in blocks {
            assert!(block.transfers == 0 && block.time > lied_from, "{block:?}");
        }
    }
}

/// Each liar has a bound before the complaints, and the first only two thirds of one.
/// The successor of one that leaves a block also waits for its own block's time.
#[track_caller]
fn assert_held_up(held_up: Duration, measured_ms: u64) {
    let measured = Duration::from_millis(measured_ms);
    assert!(held_up.abs_diff(measured) <= HELD_UP_MARGIN, "{held_up:?}, and it was {measured:?}");
}

#[test]
fn a_leader_that_stalls_holds_the_chain_up_for_a_bound_at_most_and_is_evicted() {
    let attacked = Attacked::by_evicted(Stall);
    assert_held_up(attacked.waits().commit_gap, 840);
    assert_eq!(attacked.last_blocks().len(), 1, "only the first led before the lies began");
}

#[test]
fn a_late_leaders_block_is_committed_and_it_is_evicted_all_the_same() {
    let attacked = Attacked::by_evicted(Late);
    let (gap, blocks) = (attacked.waits().commit_gap, attacked.last_blocks());
    assert_eq!(blocks.len(), LIARS);
    assert!(blocks.iter().all(|[_, block]| block.transfers > 0), "{blocks:?}");
    assert!((INTERVAL + ALLOWANCE..INTERVAL + 2 * BOUND_MAX).contains(&gap), "{gap:?}");
}

#[test]
fn empty_blocks_that_are_committed_do_not_save_their_leader() {
    // The longest wait is that of a payment made just after the last honest cut, so there has to be one.
    let mut plan = with_whole_blocks(plan(SlowProposal, 0));
    plan.workload.rides = 60;
    let attacked = Attacked::by(plan);
    assert_eq!(attacked.count("lying_leader_replaced"), LIARS as u64);
    attacked.assert_each_left_an_empty_block();
    assert_held_up(attacked.waits().payment, 1563);
    assert!(attacked.waits().commit_gap < INTERVAL + 2 * BOUND_MAX, "they were not committed");
}

#[test]
fn blocks_that_are_notarized_and_not_finalized_hold_the_chain_up_an_interval_longer_than_none() {
    for lie in [Postpone, SlowQuorum] {
        let attacked = Attacked::by_evicted(lie);
        attacked.assert_each_left_an_empty_block();
        assert_held_up(attacked.waits().commit_gap, 1690);
    }
}

/// P6 is owed to the bulk client, so the checker fails the run if one of its fares expires. If leaders took
/// turns block by block, two `slow-quorum` liars would leave the chain a little over half of its capacity.
#[test]
fn slow_leaders_starve_no_client_whose_rate_the_network_carries() {
    let (block_transfers_max, lifetime_max_ms) = (1024, 12_000);
    let rules = Rules { block_transfers_max, lifetime_max_ms, ..Rules::default() };
    let cases = [
        (vec![SlowQuorum], 820),
        (vec![SlowProposal, FalseComplaints], 512),
        (vec![JustInTime], 512),
    ];
    for (lies, rate) in cases {
        let clients = vec![Bulk { address: 0, senders: 200, rate }];
        let overload = Overload { during: LIES_FROM..Duration::from_secs(65), clients };
        assert_eq!(overload.is_carried(&rules), [true]);
        let overload = Some(overload);
        let plan = Plan { rules, overload, wait_max: None, ..plan(lies[0], 0) };
        Attacked::by(Plan { liars: plan.leaders().take(LIARS).collect(), lies, ..plan });
    }
}

/// A block's room stands for scarce cores here, since it is they that set the budget:
/// `journal/bugs/bug-backlog-after-outage.md`.
#[test]
fn a_lane_of_junk_starves_no_client_whose_rate_the_network_carries() {
    let rules = Rules { block_transfers_max: 1024, lifetime_max_ms: 12_000, ..Rules::default() };
    let clients = vec![Bulk { address: 0, senders: 40, rate: 920 }];
    let overload = Overload { during: INTERVAL * 2..Duration::from_secs(36), clients };
    assert_eq!(overload.is_carried(&rules), [true]);
    let (liars, lies, overload) = ([3].into(), vec![JunkFlood], Some(overload));
    let plan = Plan { liars, lies, flood_rate: 800, overload, ..calm_network(0, rules) };
    let failures = run(plan).failures;
    assert!(failures.iter().all(|it| it.starts_with("P6 ")), "{failures:?}");
    assert!(failures.is_empty(), "junk has taken the room of funded fares");
}

#[test]
fn a_leader_that_censors_is_evicted_though_its_blocks_are_on_time() {
    let attacked = Attacked::by_evicted(Censor);
    assert!(attacked.count("leader_evicted") >= 5 * LIARS as u64);
    assert!(attacked.waits().commit_gap < INTERVAL + BOUND_MAX, "{:?}", attacked.waits());
}

#[test]
fn a_leader_that_is_just_in_time_keeps_its_term_and_adds_less_than_the_bound() {
    let plan = with_whole_blocks(plan(JustInTime, 0));
    let attacked = Attacked::by(plan.clone());
    assert_eq!(attacked.count("lying_leader_replaced"), 0);
    let calm = run(Plan { lies_from: Some(Duration::from_secs(3600)), ..plan });
    let added = attacked.waits().payment - calm.waits.unwrap().payment;
    // The liars are slow gateways too, for which a client allows a fifth of an interval each way.
    assert!((ALLOWANCE * 2 / 3..BOUND_MAX + INTERVAL * 2 / 5).contains(&added), "{added:?}");
}

#[test]
fn a_leader_that_makes_up_each_quorum_at_the_last_moment_adds_about_the_bound() {
    let plan = with_whole_blocks(plan(LeaveOut, 0));
    let attacked = Attacked::by(plan.clone());
    assert_eq!(attacked.count("lying_leader_replaced"), 0);
    let calm = run(Plan { lies_from: Some(Duration::from_secs(3600)), ..plan });
    let added = attacked.waits().payment - calm.waits.unwrap().payment;
    // A deadline counts from when a batch is owed, which is some frames after it was written.
    assert!((ALLOWANCE..BOUND_MAX + INTERVAL / 10).contains(&added), "{added:?}");
}

/// `lapse` backdates until a block dated now would make every batch expire.
#[test]
fn a_leader_that_keeps_its_term_cannot_let_the_chains_time_fall_behind() {
    for lies in [vec![Backdate, Pad], vec![Lapse]] {
        // The lag takes minutes to stop payments.
        let plan = Plan { storm: Duration::from_secs(240), ..with_whole_blocks(plan(lies[0], 0)) };
        let attacked = Attacked::by(Plan { lies: lies.clone(), ..plan });
        let leaps = attacked.0.headers[1..].array_windows();
        let leap = leaps.map(|[parent, block]| block.time.since(parent.time)).max().unwrap();
        assert!(leap < INTERVAL + 3 * BOUND_MAX, "{lies:?}: {leap:?}");
        let wait = attacked.waits().payment;
        assert!(wait < INTERVAL + 3 * BOUND_MAX, "{lies:?}: {wait:?}");
    }
}

#[test]
fn neither_a_stale_proof_nor_stalled_repair_gets_an_honest_leader_evicted() {
    for lies in [vec![StaleFork, Bide], vec![Blindside]] {
        let plan = Plan { storm: Duration::from_secs(25), ..plan(lies[0], 1) };
        assert_eq!(Attacked::by(Plan { lies, ..plan }).count("honest_leader_replaced"), 0);
    }
}

/// With the validator that gets none of the leader's frames, f + 1 complain.
#[test]
fn false_complaints_evict_no_one_though_an_honest_validator_complains_too() {
    let plan = plan(FalseComplaints, 2);
    let [from, to] = [0, 1].map(|turn| [plan.leaders().nth(turn).unwrap()].into());
    let (traffic, delay) = (Traffic::On(Channel::Frames), Duration::ZERO);
    let deafness = between(6000, 12_000, Fault::Hinder { from, to, traffic, loss: 1.0, delay });
    let attacked = Attacked::by(Plan { episodes: vec![deafness], wait_max: None, ..plan });
    assert!(attacked.count("complained") > 0);
    assert_eq!(attacked.count("honest_leader_replaced"), 0);
}

/// That is beyond the promises. It shows that the lie works, and that the verdict can fail.
#[test]
fn false_complaints_of_a_majority_evict_an_honest_leader_and_fail_the_verdict() {
    let plan = plan(FalseComplaints, 1);
    let outcome = run(Plan { liars: plan.leaders().skip(1).take(5).collect(), ..plan });
    let is_found = |failure: &String| failure.starts_with("an honest leader keeps its term");
    assert!(outcome.failures.iter().any(is_found), "{:?}", outcome.failures);
}

#[test]
fn a_stalling_leader_costs_distant_honest_ones_no_term() {
    for seed in 0..8 {
        let (latency, storm) = (Duration::from_millis(260), Duration::from_secs(25));
        let calm = Plan { latency, storm, ..calm_network(seed, Rules::default()) };
        // The first leaders can lose their terms before anyone has timed the network.
        let first = Term::of(run(Plan { storm: LIES_FROM, ..calm.clone() }).headers[0].view);
        let liars = calm.leaders().skip((first.0 - first_term().0) as usize).take(1).collect();
        let plan = Plan { liars, lies: vec![Stall], lies_from: Some(2 * LIES_FROM), ..calm };
        let attacked = Attacked::by(plan);
        let replaced =
            ["lying_leader_replaced", "honest_leader_replaced"].map(|event| attacked.count(event));
        assert_eq!(replaced, [1, 0], "seed {seed}");
    }
}

#[test]
fn a_leader_whose_term_runs_out_hands_over_with_no_view_skipped() {
    let rules = Rules { block_interval_ms: 50, ..Rules::default() };
    let mut plan = with_whole_blocks(calm_network(0, rules));
    plan.storm = rules.block_interval() * TERM_VIEWS as u32 + LIES_FROM;
    (plan.workload.rides, plan.workload.hot_debits, plan.workload.reads) = (1, 0, 0);
    let outcome = run(plan);
    assert_eq!(outcome.failures, [""; 0]);
    let views = Vec::from_iter(outcome.headers.iter().map(|header| header.view));
    assert!(views.len() as u64 > TERM_VIEWS);
    assert!(views.array_windows().all(|[view, next]| *next == view + 1));
}

#[test]
fn with_slices_a_stalling_leader_costs_little_over_a_bound_and_no_lie_more_than_with_whole_blocks()
{
    for (lie, evicted, measured_ms) in [
        (Stall, LIARS, 685),
        (Late, 0, 445),
        (LeaveOutForGood, LIARS, 930),
        (SlowProposal, LIARS, 1255),
        (Postpone, LIARS, 1385),
        (JustInTime, 0, 615),
        (LeaveOut, 0, 695),
    ] {
        let mut plan = plan(lie, 0);
        plan.workload.rides = 30;
        let attacked = Attacked::by(plan);
        assert_eq!(attacked.count("lying_leader_replaced"), evicted as u64, "{lie}");
        assert_held_up(attacked.waits().payment, measured_ms);
    }
}

#[test]
fn with_slices_too_a_leader_that_keeps_its_term_cannot_let_the_chains_time_fall_behind() {
    for lies in [vec![Backdate, Pad], vec![Lapse]] {
        let storm = Duration::from_secs(40);
        let plan = Plan { storm, ..plan(lies[0], 0) };
        let attacked = Attacked::by(Plan { lies: lies.clone(), ..plan });
        let leaps = attacked.0.headers[1..].array_windows();
        let leap = leaps.map(|[parent, block]| block.time.since(parent.time)).max().unwrap();
        assert_eq!(attacked.count("lying_leader_replaced"), 0, "{lies:?}");
        let lag =
            Timestamp::from(start_time() + storm).since(attacked.0.headers.last().unwrap().time);
        assert!(lag < INTERVAL + 3 * BOUND_MAX, "{lies:?}: {lag:?}");
        assert!(leap < INTERVAL + 3 * BOUND_MAX, "{lies:?}: {leap:?}");
        let wait = attacked.waits().payment;
        assert!(wait < INTERVAL + 3 * BOUND_MAX, "{lies:?}: {wait:?}");
    }
}

/// The longest wait depends on where in the two liars' terms a victim's payment falls.
#[test]
fn with_slices_too_a_leader_that_censors_is_evicted_though_its_blocks_are_on_time() {
    let mut plan = plan(Censor, 0);
    plan.workload.rides = 30;
    let attacked = Attacked::by(plan);
    assert_eq!(attacked.count("lying_leader_replaced"), LIARS as u64);
    let Waits { commit_gap, payment, .. } = attacked.waits();
    assert!(commit_gap < INTERVAL + BOUND_MAX, "{commit_gap:?}");
    assert!((INTERVAL..Duration::from_millis(1350)).contains(&payment), "{payment:?}");
}
