//! How late a leader may be. Each failed term is a *strike*, which multiplies the bound. Strikes are forgiven one
//! by one, on a timer.
//!
//! A failed term may be a liar's, or a sign of a slow network, and no validator can tell which. So the bound soon
//! reaches about two seconds, and beyond that it takes f + 1 strikes to quadruple it.

use std::time::{Duration, SystemTime};

use tollway_protocol::Rules;

use super::limits::{
    ALLOWANCE, GROWTH_MAX, MULTIPLIED_ROUND_TRIP_MAX, OVERRUNS_ALLOWED, ROUND_TRIPS_ALLOWED,
    STRIKE_FACTOR, STRIKE_LASTS, STRIKE_LASTS_BOUNDS, STRIKES_FREE, STRIKES_QUICK,
    execution_allowance,
};

/// How a term failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Failure {
    /// Votes were still coming after its deadline, so a longer bound might have saved it. It then
    /// took this `overrun` to end, if that was longer than liars could have made it.
    Late { overrun: Duration },
    /// Its leader was silent, only others complained, or the votes that it lacked never came.
    Other,
}

/// The bound at one moment, and what it is made of.
#[derive(Clone, Copy)]
pub(super) struct Bounds {
    pub whole: Duration,
    /// With no strike, stall or slow sync.
    pub least: Duration,
    /// What strikes add to that, and what this node's own stalls do.
    pub raised_by: Duration,
    pub for_stalls: Duration,
    /// See [`Backoff::short_bound`].
    pub short: Duration,
}

pub(super) struct Backoff {
    allowance: Duration,
    /// Of each strike beyond [`STRIKES_QUICK`].
    factor: f64,
    /// The count after the last strike, and when that was.
    strikes: u32,
    struck_at: SystemTime,
    /// How many terms have ended early since a block last committed quickly, if one ever has.
    failed_terms: Option<u32>,
    /// That of the last late term.
    last_overrun: Duration,
}

impl Backoff {
    pub fn new(rules: &Rules, faults: usize, now: SystemTime) -> Self {
        let factor = 4_f64.powf(1.0 / (faults + 1) as f64).min(STRIKE_FACTOR);
        let allowance = ALLOWANCE + execution_allowance(rules);
        Self {
            allowance,
            factor,
            strikes: 0,
            struck_at: now,
            failed_terms: None,
            last_overrun: Duration::ZERO,
        }
    }

    /// A leader and its voters may well stall and sync as this node does, so no term has to fail to show that.
    pub fn bounds(
        &self,
        strikes: u32,
        round_trip: Duration,
        stall: Duration,
        sync: Duration,
    ) -> Bounds {
        let (least, struck) = (self.bound(0, round_trip), self.bound(strikes, round_trip));
        let short = self.short_bound(round_trip);
        let for_stalls = stall.min(short / 2);
        // The allowance has room for quick syncs. Very slow ones outlast the engine's timeout, which only strikes
        // stretch, so allowing for those would only lengthen terms that have to fail.
        let syncs = (sync * OVERRUNS_ALLOWED).saturating_sub(ALLOWANCE / 3);
        let for_syncs = if syncs < short / 2 { syncs } else { Duration::ZERO };
        let whole = struck.max(least + for_stalls + for_syncs);
        Bounds { whole, least, raised_by: struck - least, for_stalls, short }
    }

    /// The bound at so many `strikes`, where a quorum answers within `round_trip`.
    fn bound(&self, strikes: u32, round_trip: Duration) -> Duration {
        self.grown(self.growth(strikes), round_trip)
    }

    /// About two seconds. Only late terms on a slow chain raise the bound further.
    fn short_bound(&self, round_trip: Duration) -> Duration {
        self.bound(STRIKES_QUICK, round_trip)
    }

    /// Slow links both fail terms and lengthen the round trip. Multiplying the two would count them twice.
    fn grown(&self, growth: f64, round_trip: Duration) -> Duration {
        let multiplied = round_trip.min(MULTIPLIED_ROUND_TRIP_MAX);
        (self.allowance + multiplied * ROUND_TRIPS_ALLOWED).mul_f64(growth)
            + (round_trip - multiplied) * ROUND_TRIPS_ALLOWED
    }

    pub fn strikes(&self, now: SystemTime) -> u32 {
        let mut forgiven_at = self.struck_at;
        let unforgiven = (1..=self.strikes).rfind(|&strike| {
            forgiven_at += self.lifetime(strike);
            now < forgiven_at
        });
        unforgiven.unwrap_or(0)
    }

    /// If two late terms in a row were slow even to end, a view is slower still. The bounds that are too short
    /// for one are then skipped.
    pub fn strike(&mut self, failure: Failure, round_trip: Duration, now: SystemTime) {
        let (mut ceiling, mut needed) = (self.growth(STRIKES_QUICK), Duration::ZERO);
        if let Failure::Late { overrun } = failure {
            needed =
                overrun.min(std::mem::replace(&mut self.last_overrun, overrun)) * OVERRUNS_ALLOWED;
            if !self.is_chain_quick() || !needed.is_zero() {
                (ceiling, self.failed_terms) = (GROWTH_MAX, None);
            }
        }
        let mut strikes = self.strikes(now);
        while self.growth(strikes) < ceiling {
            strikes += 1;
            (self.strikes, self.struck_at) = (strikes, now);
            if self.bound(strikes, round_trip) >= needed {
                break;
            }
        }
    }

    /// A block has committed so long after its date. If a short bound would do for that, the bound stops growing.
    /// It does not fall, or liars could bring that about by voting once.
    pub fn note_commit(&mut self, age: Duration, round_trip: Duration) {
        if age < self.short_bound(round_trip) / 2 {
            self.failed_terms = Some(0);
        }
    }

    pub fn note_early_end(&mut self) {
        self.failed_terms = self.failed_terms.map(|terms| terms.saturating_add(1));
    }

    /// Whether a block has committed quickly within the last few terms.
    pub fn is_chain_quick(&self) -> bool {
        self.failed_terms.is_some_and(|terms| terms < STRIKES_FREE)
    }

    fn growth(&self, strikes: u32) -> f64 {
        let quick = strikes.clamp(STRIKES_FREE, STRIKES_QUICK) - STRIKES_FREE;
        let slow = strikes.saturating_sub(STRIKES_QUICK);
        (STRIKE_FACTOR.powf(quick.into()) * self.factor.powf(slow.into())).min(GROWTH_MAX)
    }

    /// The bound falls equally fast whatever the size of its steps.
    fn lifetime(&self, strike: u32) -> Duration {
        let step = if strike > STRIKES_QUICK { self.factor } else { STRIKE_FACTOR };
        let usual = STRIKE_LASTS.mul_f64(step.log(STRIKE_FACTOR));
        usual.max(self.bound(strike, Duration::ZERO) * STRIKE_LASTS_BOUNDS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LATE: Failure = Failure::Late { overrun: Duration::ZERO };
    const START: SystemTime = SystemTime::UNIX_EPOCH;
    const ROUND_TRIP: Duration = Duration::from_millis(25);

    /// Terms that each last their bound, and then fail.
    struct Terms {
        backoff: Backoff,
        elapsed: Duration,
    }

    impl Terms {
        fn new(faults: usize) -> Self {
            Self {
                backoff: Backoff::new(&Rules::default(), faults, START),
                elapsed: Duration::ZERO,
            }
        }

        fn bound(&self) -> Duration {
            self.backoff.bound(self.backoff.strikes(START + self.elapsed), ROUND_TRIP)
        }

        fn fail(&mut self, count: usize, failure: Failure) {
            for _ in 0..count {
                self.elapsed += self.bound();
                self.backoff.strike(failure, ROUND_TRIP, START + self.elapsed);
                self.backoff.note_early_end();
            }
        }
    }

    /// Liars that vote only to end terms make each end promptly, however slow the disk that a commit needs.
    fn assert_fits_within_eight_views(faults: usize, view_seconds: u64) {
        let (mut terms, view) = (Terms::new(faults), Duration::from_secs(view_seconds));
        while terms.bound() < view {
            terms.fail(1, LATE);
            assert!(terms.elapsed < 8 * view, "payments pause: f = {faults}, views of {view:?}");
        }
    }

    #[test]
    fn the_bound_comes_to_fit_a_slow_view_within_eight_such_views() {
        for (faults, view_seconds) in [(1, 8), (10, 8), (33, 1), (33, 2)] {
            assert_fits_within_eight_views(faults, view_seconds);
        }
    }

    #[test]
    #[should_panic(expected = "payments pause")]
    fn known_bug_among_a_hundred_liars_beside_a_very_slow_disk_pause_payments_for_minutes() {
        assert_fits_within_eight_views(33, 8);
    }

    #[test]
    fn among_a_hundred_ten_liars_in_a_row_get_seconds_and_all_of_them_minutes() {
        for (liars, seconds) in [(10, 7), (33, 107)] {
            let mut terms = Terms::new(33);
            terms.fail(liars, LATE);
            assert_eq!(terms.elapsed.as_secs(), seconds);
        }
    }

    #[test]
    fn steps_are_skipped_only_after_two_terms_in_a_row_were_slow_to_end() {
        let mut terms = Terms::new(33);
        let strikes = [60_000, 0, 60_000, 30, 1700, 1700].map(|overrun_ms| {
            terms.fail(1, Failure::Late { overrun: Duration::from_millis(overrun_ms) });
            terms.backoff.strikes
        });
        assert_eq!((&strikes[..5], terms.bound().as_millis()), (&[1, 2, 3, 4, 5][..], 6818));
    }

    #[test]
    fn only_late_terms_raise_the_bound_beyond_a_few_seconds() {
        for (failure, faults, bound_ms) in [
            (Failure::Other, 1, 2562),
            (Failure::Other, 33, 2562),
            (LATE, 1, 40_500),
            (LATE, 33, 40_500),
        ] {
            let mut backoff = Backoff::new(&Rules::default(), faults, START);
            (0..1000).for_each(|_| backoff.strike(failure, ROUND_TRIP, START));
            let bound = backoff.bound(backoff.strikes(START), ROUND_TRIP);
            assert_eq!(bound.as_millis(), bound_ms, "{failure:?}, f = {faults}");
        }
    }

    #[test]
    fn strikes_do_not_multiply_a_long_round_trip() {
        let mut backoff = Backoff::new(&Rules::default(), 1, START);
        (0..1000).for_each(|_| backoff.strike(LATE, ROUND_TRIP, START));
        let slow = Duration::from_millis(2800);
        let bounds = [
            backoff.bound(0, slow),
            backoff.short_bound(slow),
            backoff.bound(backoff.strikes(START), slow),
        ];
        assert_eq!(bounds.map(|bound| (bound - 3 * slow).as_millis()), [150, 2643, 43_110]);
    }

    #[test]
    fn liars_late_terms_do_not_add_up_to_a_long_bound_while_honest_leaders_are_quick() {
        let mut terms = Terms::new(3);
        for _ in 0..20 {
            terms.fail(3, LATE);
            terms.backoff.note_commit(Duration::from_millis(100), ROUND_TRIP);
            assert!(terms.backoff.strikes <= 9);
        }
    }

    #[test]
    fn a_network_that_stays_slow_loses_under_a_sixth_of_its_time_to_trying_a_lower_bound() {
        for (faults, view_seconds) in [(1, 2), (1, 12), (33, 2), (33, 12)] {
            let (mut terms, mut working) = (Terms::new(faults), Duration::ZERO);
            let view = Duration::from_secs(view_seconds);
            while terms.elapsed < Duration::from_hours(1) {
                if terms.bound() < view {
                    terms.fail(1, LATE);
                } else {
                    (terms.elapsed, working) = (terms.elapsed + view, working + view);
                }
            }
            assert!(working > terms.elapsed * 5 / 6, "f = {faults}, views of {view:?}");
        }
    }

    #[test]
    fn a_short_bound_is_back_to_normal_within_seven_minutes() {
        for faults in [1, 33] {
            let mut terms = Terms::new(faults);
            terms.fail(25, Failure::Other);
            terms.elapsed += Duration::from_mins(7);
            assert_eq!(terms.bound(), Terms::new(faults).bound());
        }
    }
}
