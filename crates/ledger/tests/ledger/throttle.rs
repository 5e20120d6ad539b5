use std::time::Duration;

use tollway_ledger::{Pace, throttle::floor};
use tollway_protocol::Rules;

use crate::queue::{Outcome, SCENARIOS, agreed};

fn outcomes(name: &str, k: u64) -> impl Iterator<Item = Outcome> {
    let scenario = SCENARIOS.into_iter().find(|scenario| scenario.name == name).unwrap();
    (0..20).map(move |seed| scenario.outcome(&scenario.run::<Pace>(k, seed)))
}

fn pace(blocks: &[(u32, u64)]) -> Pace {
    let mut pace = Pace::default();
    blocks.iter().for_each(|&(transfers, ms)| {
        pace.record(&Rules::default(), transfers, Duration::from_millis(ms))
    });
    pace
}

#[test]
fn overload_neither_collapses_nor_oscillates() {
    for name in ["burst", "heavy burn", "slow node", "cores lost"] {
        for outcome in (2..=8).flat_map(|k| outcomes(name, k)) {
            assert!(outcome.yield_share > 0.85 && outcome.swing < 0.05, "{name}: {outcome:?}");
        }
    }
}

#[test]
fn the_cadence_holds_through_a_burst_a_slow_node_noise_and_pauses() {
    for name in ["burst", "slow node", "noisy speed", "pauses"] {
        for outcome in outcomes(name, 3) {
            assert!(
                outcome.longest_gap_s < 0.51 && outcome.yield_share > 0.75,
                "{name}: {outcome:?}"
            );
        }
    }
}

#[test]
fn the_cadence_holds_when_execution_cannot_overlap_voting() {
    for outcome in [0, 1].into_iter().flat_map(|k| outcomes("burst", k)) {
        assert!(outcome.longest_gap_s < 0.51 && outcome.yield_share > 0.3, "{outcome:?}");
    }
}

#[test]
fn fewer_cores_than_threads_make_only_the_first_blocks_late() {
    let mut burst = SCENARIOS[0];
    burst.threads = 8;
    let mut late = Vec::new();
    for blocks in (0..20).map(|seed| burst.run::<Pace>(0, seed)) {
        let gaps = blocks.windows(2).map(|pair| pair[1].time_s - pair[0].time_s);
        late.extend(gaps.enumerate().filter(|&(_, gap_s)| gap_s >= 0.51));
    }
    assert!(!late.is_empty(), "the first guess was not too high");
    assert!(late.iter().all(|&(block, gap_s)| block <= 2 && gap_s < 0.6), "{late:?}");
}

#[test]
fn a_quiet_spell_does_not_throttle_the_first_blocks_of_a_peak() {
    assert!(outcomes("quiet, then peak", 3).all(|outcome| outcome.start_share > 0.99));
}

#[test]
fn a_budget_follows_speed_k_and_backlog_between_its_bounds() {
    let table = [
        (3, 100_000, 0, 98_000),
        (3, 100_000, 100_000, 98_000),
        (3, 100_000, 140_000, 78_000),
        (3, 100_000, u64::MAX, 1024),
        (2, 100_000, 0, 90_000),
        (1, 100_000, 0, 68_400),
        (0, 100_000, 0, 34_200),
        (3, 600, 0, 1024),
        (3, u32::MAX, 0, 400_000),
    ];
    for (k, in_half_a_second, backlog, budget) in table {
        let rules = Rules { k, ..Rules::default() };
        assert_eq!(pace(&[(in_half_a_second, 500)]).budget(&rules, backlog), budget);
    }
}

#[test]
fn a_node_that_is_a_moment_late_with_a_block_hardly_lowers_its_budget() {
    let (rules, pace) = (Rules::default(), pace(&[(100_000, 500)]));
    let budgets = [0, 490, 5000].map(|elapsed_ms| {
        let done = pace.progress(&rules, 100_000, Duration::from_millis(elapsed_ms));
        pace.budget(&rules, 200_000 - done)
    });
    assert_eq!(budgets, [48_000, 97_000, 98_000]);
}

#[test]
fn under_a_heavy_burn_the_budget_fits_the_threads_and_is_learned_from_small_blocks() {
    let (rules, mut pace) = (Rules { burn_us: 1998, ..Rules::default() }, Pace::on(2));
    assert_eq!(pace.budget(&rules, 0), 490);
    pace.record(&rules, 100, Duration::from_millis(500));
    assert_eq!(pace.budget(&rules, 0), 98);
}

#[test]
fn quick_blocks_of_the_smallest_budget_lift_it_again() {
    let stalled = [(1024, 5000); 5];
    assert_eq!(pace(&stalled).budget(&Rules::default(), 0), 1024);
    let recovered = [&stalled[..], &[(1024, 2); 3]].concat();
    assert_eq!(pace(&recovered).budget(&Rules::default(), 0), 250_880);
}

#[test]
fn empty_tiny_and_untimed_blocks_leave_the_estimate_alone() {
    let odd = [[(100_000, 500)], [(0, 0)], [(0, 900)], [(10, 900)], [(5000, 0)]];
    assert_eq!(pace(&odd.concat()).budget(&Rules::default(), 0), 98_000);
}

#[test]
fn a_node_is_below_the_floor_only_once_it_has_been_timed_as_too_slow_for_it() {
    let rules = Rules { block_transfers_floor: 200_000, ..Rules::default() };
    let paces = [Pace::on(1), pace(&[(190_000, 500)]), pace(&[(210_000, 500)])];
    assert_eq!(paces.map(|pace| pace.is_below_floor(&rules)), [false, true, false]);
}

#[test]
fn no_faulty_minority_sets_the_agreed_budget() {
    let rules = Rules { block_transfers_floor: 50, ..Rules::default() };
    let agreed = |budgets: &[u32], quorum| agreed(&rules, budgets.to_vec(), quorum);
    assert_eq!(agreed(&[50_000, 0, 70_000, 60_000], 3), 50_000);
    assert_eq!(agreed(&[50_000, u32::MAX, 70_000, 60_000], 3), 60_000);
    assert_eq!(agreed(&[70_000, 60_000], 3), 60_000);
    assert_eq!(agreed(&[90, 80, 70], 3), 70);
    assert_eq!(agreed(&[], 3), 1024);
}

#[test]
fn the_agreed_budget_keeps_to_the_floor_unless_nobody_claims_to_reach_it() {
    let rules = Rules { block_transfers_floor: 1000, ..Rules::default() };
    for (case, budgets, expected) in [
        ("a liar sides with the one slow validator", [0, 10, 5000, 5000], 1000),
        ("a quorum is just above the floor", [0, 1001, 5000, 5000], 1001),
        ("all are below the floor", [10, 20, 30, 999], 999),
        ("a liar boasts among slow validators", [10, 20, 30, u32::MAX], 1000),
        ("a block may always take a transfer", [0; 4], 1),
        ("all are faster than the largest block", [u32::MAX; 4], rules.block_transfers_max),
    ] {
        assert_eq!(agreed(&rules, budgets.to_vec(), 3), expected, "{case}");
    }
}

#[test]
fn a_new_networks_floor_follows_the_burn_and_k_and_fits_a_block() {
    let table = [
        (3, 25, 400_000, 75_000),
        (2, 25, 400_000, 75_000),
        (1, 25, 400_000, 57_000),
        (0, 25, 400_000, 28_500),
        (3, 989, 400_000, 2700),
        (3, 25, 2000, 2000),
        (3, u64::MAX, 400_000, 1),
    ];
    for (k, burn_us, block_transfers_max, expected) in table {
        let rules = Rules { k, burn_us, block_transfers_max, ..Rules::default() };
        assert_eq!(floor(&rules), expected, "k = {k}, with a burn of {burn_us}");
    }
}

#[test]
fn a_block_holds_no_more_than_its_signatures_can_be_checked_in_time() {
    let rules = Rules { burn_us: 0, ..Rules::default() };
    let mut pace = Pace::on(2);
    let unbounded = pace.budget(&rules, 0);
    pace.record_check(1, Duration::from_secs(1));
    assert_eq!(pace.budget(&rules, 0), unbounded, "a small check shows only its fixed costs");

    for took_ms in [20, 20, 5000] {
        pace.record_check(1000, Duration::from_millis(took_ms));
    }
    let checked_in_an_interval = 2 * 25_000;
    let expected = checked_in_an_interval / 2..checked_in_an_interval;
    assert!(expected.contains(&pace.budget(&rules, 0)) && unbounded > expected.end);
}

#[test]
fn small_checks_undo_an_estimate_that_was_made_during_a_stall() {
    let rules = Rules { burn_us: 0, ..Rules::default() };
    let mut pace = Pace::on(2);
    (0..100).for_each(|_| pace.record_check(1000, Duration::from_secs(1)));
    let stalled = pace.budget(&rules, 0);
    (0..100).for_each(|_| pace.record_check(100, Duration::from_millis(4)));
    assert!(pace.budget(&rules, 0) > 10 * stalled);
}

#[test]
fn a_budget_is_a_guess_until_a_large_block_is_executed_however_quickly() {
    let rules = Rules { block_transfers_max: u32::MAX, ..Rules::default() };
    let paces = [pace(&[]), pace(&[(10, 50)]), pace(&[(5000, 50)]), pace(&[(5000, 0)])];
    assert_eq!(paces.map(|pace| pace.is_guess(&rules)), [true, true, false, false]);
    assert!(!pace(&[]).is_guess(&Rules { block_transfers_max: 1024, ..rules }), "genesis caps it");
}
