//! Makes terms ever longer while they end and nothing is finalized.
//!
//! The engine keeps a file and some memory for each view since the last finalization. Terms cannot simply
//! stop, since a liar that never votes to finalize looks just like an honest validator that needs a new
//! term before it can. So their length doubles at a steady count, and a century holds under a thousand.
//!
//! Such an outage nearly always ends because a validator comes back. So that brings a round of terms of
//! the usual length. Any other recovery waits for the term's end, a small part of the time already lost.

use std::time::{Duration, SystemTime};

use super::limits::{LIVED_TERM_DIVISOR, REST_DOUBLINGS_MAX, TERMS_BEFORE_REST};
use crate::term::Term;

pub struct Rest {
    /// The engine's usual timeout.
    timeout: Duration,
    /// By validator.
    voters: Vec<Voter>,
    /// The last term of the round that a validator's return brought.
    awake_through: Term,
    /// The last term seen, and since when.
    entered: (Term, SystemTime),
}

#[derive(Clone, Copy)]
struct Voter {
    is_voting: bool,
    /// When its return next counts. Otherwise a liar could keep terms short by coming and going.
    wakes_from: SystemTime,
}

impl Rest {
    pub fn new(timeout: Duration, validators: usize, now: SystemTime) -> Self {
        let voters = vec![Voter { is_voting: false, wakes_from: now }; validators];
        Self { timeout, voters, awake_through: Term::default(), entered: (Term::default(), now) }
    }

    /// How many times its usual length the engine's timeout is in `term`, if this validator is resting. It
    /// then evicts nobody. The last finalization was in `finalized`, and `voting` is by validator.
    pub fn review(
        &mut self,
        term: Term,
        finalized: Term,
        voting: &[bool],
        now: SystemTime,
    ) -> Option<u32> {
        let round = self.voters.len() as u64;
        let barren = term.0.saturating_sub(finalized.0).checked_sub(TERMS_BEFORE_REST.max(round));
        let doublings =
            barren.map(|terms| (1 + terms * 4 / TERMS_BEFORE_REST).min(REST_DOUBLINGS_MAX));
        let stretch = doublings.map(|doublings| 1 << doublings);
        self.pass_over_old_terms(term, now);
        for (voter, &is_voting) in self.voters.iter_mut().zip(voting) {
            if stretch.is_none() {
                voter.wakes_from = now;
            }
            if is_voting && !voter.is_voting && now >= voter.wakes_from {
                voter.wakes_from = now + self.timeout * stretch.unwrap_or(0);
                self.awake_through = Term(term.0 + round);
            }
            voter.is_voting = is_voting;
        }
        stretch.filter(|_| term > self.awake_through)
    }

    /// A restarted engine runs through the terms since its last finalization, which must not use up the
    /// round. So only a term in which this validator spent some time counts.
    fn pass_over_old_terms(&mut self, term: Term, now: SystemTime) {
        let (last, since) = self.entered;
        if term <= last {
            return;
        }
        if last <= self.awake_through {
            let was_lived = now >= since + self.timeout / LIVED_TERM_DIVISOR;
            self.awake_through.0 += term.0 - last.0 - u64::from(was_lived);
        }
        self.entered = (term, now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(2);
    const ONE_DOWN: [bool; 4] = [true, true, false, true];

    #[test]
    fn a_century_without_a_finalization_has_under_a_thousand_terms_whatever_a_liar_says() {
        let end = SystemTime::UNIX_EPOCH + Duration::from_secs(100 * 365 * 24 * 3600);
        for comes_and_goes in [false, true] {
            let (mut term, mut now) = (Term(1), SystemTime::UNIX_EPOCH);
            let mut rest = Rest::new(TIMEOUT, 4, now);
            while now < end {
                rest.review(term, Term(1), &[true, true, false, !comes_and_goes], now);
                now += TIMEOUT * rest.review(term, Term(1), &ONE_DOWN, now).unwrap_or(1);
                term = term.next();
                assert!(term < Term(1000), "it comes and goes: {comes_and_goes}");
            }
        }
    }

    #[test]
    fn a_return_brings_a_round_of_usual_terms_and_a_finalization_ends_the_rest() {
        let mut now = SystemTime::UNIX_EPOCH;
        let (mut rest, mut term) = (Rest::new(TIMEOUT, 4, now), 9);
        // Goes through each term up to this one, in the usual time.
        let mut review = |until, finalized, voting: [bool; 4]| {
            while term < until {
                (term, now) = (term + 1, now + TIMEOUT);
                rest.review(Term(term), Term(finalized), &voting, now);
            }
            rest.review(Term(term), Term(finalized), &voting, now)
        };
        let stretches = [10, 73, 74, 90, 202].map(|term| review(term, 10, ONE_DOWN));
        assert_eq!(stretches, [None, None, Some(2), Some(4), Some(512)]);
        let stretches = [202, 206, 207].map(|term| review(term, 10, [true; 4]));
        assert_eq!(stretches, [None, None, Some(512)]);
        assert_eq!(review(207, 207, [true; 4]), None);
    }

    #[test]
    fn the_terms_that_a_restarted_validator_runs_through_do_not_use_up_its_round() {
        let mut now = SystemTime::UNIX_EPOCH;
        let mut rest = Rest::new(TIMEOUT, 4, now);
        let mut review = |term, after| {
            now += after;
            rest.review(Term(term), Term(4), &ONE_DOWN, now)
        };
        assert_eq!([review(4, Duration::ZERO), review(5, TIMEOUT)], [None; 2]);
        for term in (6..=150).step_by(2) {
            assert_eq!(review(term, Duration::from_millis(5)), None, "in term {term}");
        }
        let stretches = [151, 152, 153, 154].map(|term| review(term, TIMEOUT));
        assert_eq!(stretches, [None, None, None, Some(64)]);
    }
}
