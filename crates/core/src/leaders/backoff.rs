//! How late a leader may be. The bound grows while terms fail, whatever makes them slow, and falls on a timer.
//!
//! Each failed term is a *strike*. The first few are free, and the next few raise the bound to about two
//! seconds. Beyond that it takes f + 1 strikes to quadruple it, so a row of liars cannot buy exponential time.
//! Steps are skipped only when the honest validators are slow even to end a term.

use std::time::{Duration, SystemTime};

use tollway_protocol::Rules;

use super::limits::{
    ALLOWANCE, DOUBLINGS_MAX, OVERRUNS_ALLOWED, ROUND_TRIPS_ALLOWED, STRIKE_FACTOR, STRIKE_LASTS,
    STRIKE_LASTS_MAX, STRIKES_FREE, STRIKES_QUICK,
};

/// How a term failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Failure {
    /// Votes were still coming after its deadline, so a longer bound might have saved it.
    Late,
    /// Its leader was silent, only others complained, or the votes that it lacked never came.
    Other,
}

pub(super) struct Backoff {
    allowance: Duration,
    faults: usize,
    strikes: Strikes,
    /// How many terms have ended early since a block last committed quickly, if one ever has.
    failed_terms: Option<u32>,
    /// How many of those were late.
    late_terms: usize,
    /// See [`Self::note_overrun`].
    last_overrun: Duration,
}

#[derive(Clone, Copy)]
struct Strikes {
    count: u32,
    /// How many of those beyond [`STRIKES_QUICK`] double the bound.
    doubling: u32,
    /// When the count next falls, and how long after a strike that is.
    falls_at: SystemTime,
    lasts: Duration,
    /// What it last fell from, unless there has been a strike since.
    fell_from: Option<u32>,
}

impl Strikes {
    fn at(mut self, now: SystemTime) -> Self {
        while self.count > 0 && now >= self.falls_at {
            if self.fell_from.replace(self.count).is_some() {
                self.lasts = STRIKE_LASTS;
            }
            let halved = self.count.saturating_sub(self.doubling).max(STRIKES_QUICK);
            self.count = halved.min(self.count - 1);
            self.falls_at += STRIKE_LASTS;
        }
        self
    }
}

impl Backoff {
    pub fn new(rules: &Rules, faults: usize, now: SystemTime) -> Self {
        // With k = 0 the leader executes its block before sending it, and then the voters do.
        let execution = if rules.k == 0 { rules.block_interval() } else { Duration::ZERO };
        let doubling = (faults as u32 + 1).div_ceil(2);
        let strikes =
            Strikes { count: 0, doubling, falls_at: now, lasts: STRIKE_LASTS, fell_from: None };
        Self {
            allowance: ALLOWANCE + execution,
            faults,
            strikes,
            failed_terms: None,
            late_terms: 0,
            last_overrun: Duration::ZERO,
        }
    }

    /// The bound at so many `strikes`, where a quorum answers within `round_trip`.
    pub fn bound(&self, strikes: u32, round_trip: Duration) -> Duration {
        let quick = strikes.clamp(STRIKES_FREE, STRIKES_QUICK) - STRIKES_FREE;
        let slow = strikes.min(self.strikes_max()).saturating_sub(STRIKES_QUICK);
        let doublings = f64::from(slow) / f64::from(self.strikes.doubling);
        let growth = STRIKE_FACTOR.powi(quick as i32) * doublings.exp2();
        (self.allowance + round_trip * ROUND_TRIPS_ALLOWED).mul_f64(growth)
    }

    pub fn strikes(&self, now: SystemTime) -> u32 {
        self.strikes.at(now).count
    }

    pub fn strike(&mut self, failure: Failure, now: SystemTime) {
        let mut strikes = self.strikes.at(now);
        if failure == Failure::Late {
            self.late_terms += 1;
        }
        // Up to f late terms may all be liars'.
        let is_slow = failure == Failure::Late && self.late_terms > self.faults;
        if strikes.count >= STRIKES_QUICK && !is_slow {
            return;
        }
        match strikes.fell_from.take() {
            // The lower bound was too low, so it is tried less often.
            Some(higher) if higher > STRIKES_FREE && failure == Failure::Late => {
                (strikes.count, strikes.lasts) = (higher, STRIKE_LASTS_MAX.min(2 * strikes.lasts));
            }
            _ => strikes.count = self.strikes_max().min(strikes.count + 1),
        }
        self.strikes = Strikes { falls_at: now + strikes.lasts, ..strikes };
    }

    /// A block has committed so long after its date. If a short bound would do for that, the bound stops growing.
    /// It does not fall, or liars could bring that about by voting once.
    pub fn note_commit(&mut self, age: Duration, round_trip: Duration) {
        if age < self.bound(STRIKES_QUICK, round_trip) / 2 {
            (self.failed_terms, self.late_terms) = (Some(0), 0);
        }
    }

    pub fn note_early_end(&mut self) {
        self.failed_terms = self.failed_terms.map(|terms| terms.saturating_add(1));
    }

    /// Whether a block has committed quickly within the last few terms.
    pub fn is_chain_quick(&self) -> bool {
        self.failed_terms.is_some_and(|terms| terms < STRIKES_FREE)
    }

    /// A term ended so long after its first deadline and a grace, with nothing committed. Zero if it did commit.
    ///
    /// Every honest validator complains of such a term, so liars cannot put off its end. If two in a row were slow
    /// to end, a view is slower still, and the bounds that are too short for one need not be tried.
    pub fn note_overrun(&mut self, overrun: Duration, round_trip: Duration, now: SystemTime) {
        let needed =
            overrun.min(std::mem::replace(&mut self.last_overrun, overrun)) * OVERRUNS_ALLOWED;
        self.strikes = self.strikes.at(now);
        while self.strikes.count < self.strikes_max()
            && self.bound(self.strikes.count, round_trip) < needed
        {
            self.strikes.count += 1;
            self.strikes.falls_at = now + self.strikes.lasts;
            (self.failed_terms, self.late_terms) = (None, self.faults + 1);
        }
    }

    fn strikes_max(&self) -> u32 {
        STRIKES_QUICK + DOUBLINGS_MAX * self.strikes.doubling
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(minutes: u32) -> SystemTime {
        SystemTime::UNIX_EPOCH + STRIKE_LASTS * minutes
    }

    fn after(terms: u32, failure: Failure, faults: usize) -> Backoff {
        let mut backoff = Backoff::new(&Rules::default(), faults, at(0));
        (0..terms).for_each(|_| backoff.strike(failure, at(0)));
        backoff
    }

    #[test]
    fn beyond_two_seconds_it_takes_over_f_late_terms_to_quadruple_the_bound() {
        for (terms, failure, faults, bound_ms) in [
            (3, Failure::Late, 1, 150),
            (9, Failure::Late, 1, 1708),
            (11, Failure::Late, 1, 6834),
            (33 + 34, Failure::Late, 33, 6834),
            (1000, Failure::Late, 33, 27_337),
            (1000, Failure::Other, 1, 1708),
        ] {
            let backoff = after(terms, failure, faults);
            let bound = backoff.bound(backoff.strikes(at(0)), Duration::ZERO);
            assert_eq!(bound.as_millis(), bound_ms, "{terms} terms, {failure:?}, f = {faults}");
        }
    }

    #[test]
    fn steps_are_skipped_only_after_two_terms_in_a_row_were_slow_to_end() {
        let mut backoff = after(1, Failure::Late, 33);
        let strikes = [60_000, 0, 60_000, 30, 1700, 1700].map(|overrun_ms| {
            backoff.note_overrun(Duration::from_millis(overrun_ms), Duration::ZERO, at(0));
            backoff.strikes(at(0))
        });
        assert_eq!(strikes, [1, 1, 1, 1, 1, 43]);
    }

    #[test]
    fn liars_late_terms_do_not_add_up_to_a_long_bound_while_honest_leaders_are_quick() {
        let mut backoff = after(0, Failure::Late, 3);
        for _ in 0..20 {
            (0..3).for_each(|_| backoff.strike(Failure::Late, at(0)));
            backoff.note_commit(Duration::from_millis(100), Duration::ZERO);
        }
        assert_eq!(backoff.strikes(at(0)), STRIKES_QUICK);
    }

    #[test]
    fn a_long_bound_halves_each_minute() {
        let backoff = after(33 + 34, Failure::Late, 33);
        assert_eq!([0, 1, 2, 3, 11].map(|minute| backoff.strikes(at(minute))), [43, 26, 9, 8, 0]);
    }

    #[test]
    fn a_bound_that_fell_too_low_is_restored_at_once_and_kept_twice_as_long() {
        let (mut backoff, mut minute) = (after(33 + 34, Failure::Late, 33), 0);
        for kept_minutes in [1, 2, 4, 8, 8] {
            minute += kept_minutes;
            assert_eq!([minute - 1, minute].map(|it| backoff.strikes(at(it))), [43, 26]);
            backoff.strike(Failure::Late, at(minute));
        }
    }
}
