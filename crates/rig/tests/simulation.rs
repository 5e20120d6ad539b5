//! Whole networks in simulation. `tollway-rig simulate --seeds N --log info` shows one seed's run.

use parking_lot::Mutex;
use tollway_rig::simulate::simulate;

/// `journal/bugs.md` and `journal/simulation.md` say what each showed.
#[rustfmt::skip]
const ONCE_FAILED: &[u64] = &[
    // Blocks that were committed by a descendant could not be found after a power cut.
    286, 618, 742, 1098, 1426, 1736, 2476,
    // With k = 0, a node that lagged took submissions.
    2675, 4268,
    // Snapshots were dropped while a node waited for silent peers to offer theirs.
    3203,
    // Liars who reported first, and denied holding anything, kept honest blocks empty.
    8217,
    // A peer that voted but answered nothing made catching up slower than the chain.
    4486, 5561,
    // Data was lost before some validator had first voted, which makes more than f faulty.
    723, 1165, 1351, 2417, 2656,
    // The simulation's own clients and observers were too slow.
    3239, 3730, 4170, 4317, 5154, 5222, 5476, 14540,
];

#[test]
fn the_first_seeds_keep_every_promise_and_reach_every_rare_path() {
    let tally = simulate(0..200, None, |_| {});
    assert!(tally.failures.is_empty(), "{:#?}", tally.failures);
    assert!(tally.missed_paths().is_empty(), "missed {:?}\n{tally}", tally.missed_paths());
}

#[test]
fn every_seed_that_once_failed_passes() {
    let tally = simulate(ONCE_FAILED.iter().copied(), None, |_| {});
    assert!(tally.failures.is_empty(), "{:#?}", tally.failures);
}

#[test]
fn a_seed_repeats_exactly_and_no_two_are_alike() {
    let digests = || {
        let digests = Mutex::new(Vec::new());
        simulate(0..12, None, |outcome| digests.lock().push((outcome.digest, outcome.seed)));
        let mut digests = digests.into_inner();
        digests.sort();
        digests
    };
    let first = digests();
    assert_eq!(first, digests());
    assert!(first.array_windows().all(|[one, next]| one.0 != next.0));
}
