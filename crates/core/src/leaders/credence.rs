//! How far to believe a validator which says that its disk is slow, when a quorum of others say that theirs
//! are not.
//!
//! It may be a liar, so at first not at all. But liars may also be among the quick ones and withhold their
//! votes, and then every quorum needs the slow one. So belief grows while terms end with nothing finalized,
//! honest leaders' among them. It ends with the first finalization that is too quick to bear it out.

use std::{
    collections::VecDeque,
    time::{Duration, SystemTime},
};

use super::{
    Term,
    limits::{BARREN_TIME, CREDENCE_FACTOR, CREDENCE_FIRST, FINALIZING_SYNCS, SYNC_MAX},
};
use crate::chain::UNCOMMITTED_MAX;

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
    /// When the first review after the last finalization was, or belief last grew, and the term then.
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
        self.since = None;
        if let Some((_, at)) = self.notarized.iter().find(|(notarized, _)| *notarized == view) {
            let took = now.duration_since(*at).unwrap_or_default();
            // Only a belief that failed terms have earned follows this, or liars could use any busy moment.
            let borne_out = (took / FINALIZING_SYNCS).min(SYNC_MAX);
            let lasts = self.believed.min(borne_out) >= CREDENCE_FIRST;
            self.believed = if lasts { borne_out } else { Duration::ZERO };
        }
    }

    /// How long to take it that a sync takes on the slowest disk that a quorum needs.
    pub fn review(&mut self, syncs: Syncs, term: Term, faults: usize, now: SystemTime) -> Duration {
        let (then, first_term) = *self.since.get_or_insert((now, term));
        // After the first of these terms, more than f had no finalization at all.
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
}
