//! Whole networks in simulation. `tollway-rig simulate --seeds N --log info` shows one seed's run.

use std::fs;

use parking_lot::Mutex;
use tollway_rig::simulate::{ATTACKS, Attack, Plan, simulate};

#[test]
fn the_first_seeds_keep_every_promise_and_reach_every_rare_path() {
    let tally = simulate((0..200).map(Plan::draw), None, |_| {});
    assert!(tally.failures.is_empty(), "{:#?}", tally.failures);
    assert!(tally.missed_paths().is_empty(), "missed {:?}\n{tally}", tally.missed_paths());
}

/// Each file says what it showed. To add one, save what `--print-plans` prints for its seed.
#[test]
fn every_plan_that_once_failed_passes() {
    let files = fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/plans")).unwrap();
    let plans = files.map(|file| Plan::read(&file.unwrap().path()).unwrap());
    let tally = simulate(plans, None, |_| {});
    assert!(tally.seeds > 0);
    assert!(tally.failures.is_empty(), "{:#?}", tally.failures);
}

#[test]
fn f_liars_hold_up_no_commit_and_no_payment_for_five_seconds() {
    let plans = (0..ATTACKS.len() as u64).map(|seed| Attack::default().plan(seed));
    let tally = simulate(plans, None, |outcome| {
        for lie in ATTACKS[outcome.seed as usize] {
            let was_told = outcome.events.contains_key(&format!("lie: {lie}"));
            assert!(was_told, "seed {}: no {lie}, and {:?}", outcome.seed, outcome.failures);
        }
    });
    assert!(tally.failures.is_empty(), "{:#?}", tally.failures);
}

#[test]
fn a_seed_repeats_exactly_and_no_two_are_alike() {
    let digests = || {
        let digests = Mutex::new(Vec::new());
        simulate((0..12).map(Plan::draw), None, |outcome| {
            digests.lock().push((outcome.digest, outcome.seed))
        });
        let mut digests = digests.into_inner();
        digests.sort();
        digests
    };
    let first = digests();
    assert_eq!(first, digests());
    assert!(first.array_windows().all(|[one, next]| one.0 != next.0));
}

#[test]
fn a_plan_is_read_back_as_it_was_printed() {
    let file = tempfile::NamedTempFile::new().unwrap();
    for plan in (0..1000).map(Plan::draw) {
        fs::write(&file, plan.to_text()).unwrap();
        assert_eq!(format!("{:?}", Plan::read(file.path()).unwrap()), format!("{plan:?}"));
    }
}
