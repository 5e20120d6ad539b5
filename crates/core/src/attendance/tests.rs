//! A hundred validators, as the last of them sees the others. The first 33 lie, and the next is slow.

use super::*;

const LIARS: usize = 33;
const SLOW: usize = LIARS;

struct Observer {
    attendance: Attendance<u64>,
    view: u64,
}

impl Observer {
    fn new() -> Self {
        let interval = Duration::from_millis(500);
        Self { attendance: Attendance::new(ValidatorIndex(99), 100, 67, interval), view: 0 }
    }

    /// The arrears of the liars and of the slow validator after so many `views`. At each step the prompt
    /// validators vote after 200 ms, the slow one after `slow_ms`, and the liars as `liars_ms` says.
    fn after(&mut self, views: u64, liars_ms: [Option<u64>; 3], slow_ms: u64) -> [u8; 2] {
        let mut record = Vec::new();
        for view in self.view + 1..=self.view + views {
            let at = |ms| SystemTime::UNIX_EPOCH + Duration::from_millis(10_000 * view + ms);
            let steps = [Vote::Notarize(view), Vote::Entered(view + 1), Vote::Finalize(view)];
            for (vote, liar_ms) in steps.into_iter().zip(liars_ms) {
                let delays = [vec![liar_ms; LIARS], vec![Some(slow_ms)], vec![Some(200); 66]];
                for (voter, ms) in (0..).map(ValidatorIndex).zip(delays.concat()) {
                    match ms {
                        Some(ms) => self.attendance.note(voter, vote.clone(), at(ms)),
                        // It votes for a block that nobody proposed.
                        None => self.attendance.note(voter, Vote::Notarize(0), at(200)),
                    }
                }
            }
            record = self.attendance.judge(view, view, at(9000));
        }
        self.view += views;
        assert!(record[SLOW + 1..].iter().all(|&arrears| arrears == Arrears(0)), "{record:?}");
        [record[0].0, record[SLOW].0]
    }
}

#[test]
fn withholding_any_of_the_three_votes_for_two_views_makes_a_validator_unreliable() {
    for step in 0..3 {
        let mut liars_ms = [Some(200); 3];
        liars_ms[step] = None;
        assert_eq!(Observer::new().after(2, liars_ms, 200), [Arrears::UNRELIABLE.0, 0]);
    }
}

#[test]
fn votes_are_timed_against_the_median_and_one_that_the_quorum_needed_counts_for_more() {
    for (liars_ms, slow_ms, arrears) in [
        (0, 275, [0, 0]),
        (275, 900, [0, 16]),
        (276, 200, [16, 0]),
        (301, 300, [16, 12]),
        (299, 300, [12, 16]),
    ] {
        let found = Observer::new().after(20, [Some(liars_ms); 3], slow_ms);
        assert_eq!(found, arrears, "liars after {liars_ms} ms, the slow one after {slow_ms} ms");
    }
}

#[test]
fn a_validator_that_returns_is_soon_counted_on_however_slow_the_chain_was_without_it() {
    let mut observer = Observer::new();
    observer.after(2, [None; 3], 200);
    observer.after(300, [None; 3], 900);
    assert!(observer.after(9, [Some(200); 3], 200)[0] < Arrears::UNRELIABLE.0);
}

#[test]
fn liars_that_fall_silent_just_when_the_chain_needs_them_are_unreliable_for_long() {
    let mut observer = Observer::new();
    observer.after(1, [None; 3], 600);
    assert!(observer.after(50, [Some(200); 3], 200) >= [Arrears::UNRELIABLE.0, 0]);
    assert_eq!(observer.after(20, [Some(200); 3], 200), [0, 0]);
}

#[test]
fn a_node_that_has_missed_most_votes_blames_nobody() {
    let Observer { mut attendance, .. } = Observer::new();
    let start = SystemTime::UNIX_EPOCH;
    (0..48).for_each(|voter| attendance.note(ValidatorIndex(voter), Vote::Notarize(1), start));
    assert_eq!(attendance.judge(1, 1, start + 10 * GRACE), [Arrears(0); 100]);
}
