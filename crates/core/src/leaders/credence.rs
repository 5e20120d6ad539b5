//! How far to believe a validator which says that its disk is slow, when a quorum of others say that theirs
//! are not.
//!
//! It may be a liar, so at first not at all. But liars may also be among the quick ones and withhold their
//! votes, and then every quorum needs the slow one. So belief grows while terms end early with nothing finalized
//! quickly, honest leaders' among them. It ends with the first finalization that is too quick to bear it out.

use std::{
    collections::VecDeque,
    time::{Duration, SystemTime},
};

use super::limits::{
    BARREN_TIME, CREDENCE_FACTOR, CREDENCE_FIRST, FINALIZING_SYNCS, LASTING_TERM_VIEWS, SYNC_MAX,
};
use crate::{chain::UNCOMMITTED_MAX, term::Term};

/// How long validators say that a sync takes them.
#[derive(Clone, Copy, Debug)]
pub struct Syncs {
    /// The slowest of the quickest quorum.
    pub quorum: Duration,
    /// The slowest of all but the leader, which may not excuse itself.
    pub slowest: Duration,
}

#[derive(Default)]
pub struct Credence {
    /// The longest sync that is believed.
    believed: Duration,
    /// When the first review after the last good finalization was, or belief last grew, and the term then.
    since: Option<(SystemTime, Term)>,
    /// When the latest views were notarized, newest first.
    notarized: VecDeque<(u64, SystemTime)>,
}

impl Credence {
    pub fn note_notarized(&mut self, view: u64, now: SystemTime) {
        self.notarized.push_front((view, now));
        self.notarized.truncate(UNCOMMITTED_MAX as usize);
    }

    /// The leader has no part in the time from a notarization to its finalization.
    pub fn note_finalized(&mut self, view: u64, now: SystemTime) {
        let Some((_, at)) = self.notarized.iter().find(|(notarized, _)| *notarized == view) else {
            self.since = None;
            return;
        };
        let took = now.duration_since(*at).unwrap_or_default();
        // Only a belief that failed terms have earned follows this, or liars could use any busy moment.
        let borne_out = (took / FINALIZING_SYNCS).min(SYNC_MAX);
        let lasts = self.believed.min(borne_out) >= CREDENCE_FIRST;
        self.believed = if lasts { borne_out } else { Duration::ZERO };
        // A slow validator goes on finalizing views of terms that have failed. If those counted, it would
        // never be believed, and would fall ever further behind.
        let is_term_lasting = view >= Term::of(view).first_view() + LASTING_TERM_VIEWS;
        if borne_out < CREDENCE_FIRST || is_term_lasting {
            self.since = None;
        }
    }

    /// How long to take it that a sync takes on the slowest disk that a quorum needs.
    pub fn review(&mut self, syncs: Syncs, term: Term, faults: usize, now: SystemTime) -> Duration {
        let (then, first_term) = *self.since.get_or_insert((now, term));
        // After the first of these terms, more than f had no good finalization at all.
        let is_barren = term.0 > first_term.0 + 1 + faults as u64 && now >= then + BARREN_TIME;
        if is_barren && syncs.slowest > syncs.quorum.max(self.believed) {
            self.believed = (self.believed * CREDENCE_FACTOR).clamp(CREDENCE_FIRST, SYNC_MAX);
            self.since = Some((now, term));
        }
        syncs.quorum.max(syncs.slowest.min(self.believed))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_disk_is_believed_once_honest_leaders_fail_and_until_a_finalization_is_quick() {
        let (ms, faults) = (Duration::from_millis, 3);
        let at = |seconds| SystemTime::UNIX_EPOCH + Duration::from_secs(seconds);
        let syncs = Syncs { quorum: ms(2), slowest: ms(900) };
        let mut credence = Credence::default();
        for (case, term, seconds, expected_ms) in [
            ("at first", 10, 0, 2),
            ("a row of liars after an honest leader", 14, 60, 2),
            ("one more", 15, 61, 250),
            ("as many again, in a moment", 20, 62, 250),
            ("and in some seconds", 20, 67, 900),
        ] {
            let believed = credence.review(syncs, Term(term), faults, at(seconds));
            assert_eq!(believed, ms(expected_ms), "{case}");
        }
        for (view, took_ms, expected_ms) in
            [(1, 1000, 500), (2, 2700, 900), (3, 10, 2), (4, 2700, 2)]
        {
            credence.note_notarized(view, at(70));
            credence.note_finalized(view, at(70) + ms(took_ms));
            assert_eq!(credence.review(syncs, Term(20), faults, at(80)), ms(expected_ms));
        }
    }

    #[test]
    fn a_term_with_only_a_few_slow_finalizations_has_failed() {
        let ms = Duration::from_millis;
        let syncs = Syncs { quorum: ms(2), slowest: ms(200) };
        for (case, views_in, took_ms, expected_ms) in
            [("slow", 1, 900, 200), ("quick", 1, 100, 2), ("slow, in lasting terms", 999, 900, 2)]
        {
            let (mut credence, mut now) = (Credence::default(), SystemTime::UNIX_EPOCH);
            for term in (10..13).map(Term) {
                credence.review(syncs, term, 1, now);
                credence.note_notarized(term.first_view() + views_in, now);
                credence.note_finalized(term.first_view() + views_in, now + ms(took_ms));
                now += ms(2000);
            }
            assert_eq!(credence.review(syncs, Term(13), 1, now), ms(expected_ms), "{case}");
        }
    }
}
