//! How much longer than usual the engine's timeouts are.
//!
//! They are only a backstop, but if disks or links are so slow that no view fits in them, every term ends
//! before its first commit, however far the bound has grown. So they grow while terms end and nothing
//! commits, and shrink once commits are quick again. Disks that are known to be slow lengthen them at once.

use std::time::{Duration, SystemTime};

use tollway_protocol::{Height, Rules};

use super::{
    Delays,
    limits::{BARREN_TERMS, BARREN_TIME, QUICK_COMMIT_DELAY, QUICK_COMMITS, STRETCH_MAX},
};
use crate::term::Term;

pub struct Patience {
    quick: Duration,
    stretch: u32,
    height: Height,
    /// When a block last committed or the stretch last grew, and the term then.
    since: (SystemTime, Term),
    /// In a row.
    quick_commits: u32,
}

impl Patience {
    pub fn new(rules: &Rules, view: u64, now: SystemTime) -> Self {
        let (quick, since) = (rules.block_interval() + QUICK_COMMIT_DELAY, (now, Term::of(view)));
        Self { quick, stretch: 1, height: Height::GENESIS, since, quick_commits: 0 }
    }

    /// The factor for the timeouts, in `view` and with this committed height.
    pub fn review(&mut self, view: u64, committed: Height, now: SystemTime) -> u32 {
        let ((then, first_term), term) = (self.since, Term::of(view));
        let waited = now.duration_since(then).unwrap_or_default();
        if committed > self.height {
            self.quick_commits = if waited <= self.quick { self.quick_commits + 1 } else { 0 };
            if self.quick_commits == QUICK_COMMITS {
                (self.stretch, self.quick_commits) = (self.stretch.div_ceil(2), 0);
            }
            (self.height, self.since) = (committed, (now, term));
        } else if term.0 >= first_term.0 + BARREN_TERMS && waited >= BARREN_TIME {
            (self.stretch, self.since) = ((self.stretch * 2).min(STRETCH_MAX), (now, term));
        }
        self.stretch
    }

    /// The further factor by which a `timeout` outlasts two views on the quorum's disks.
    pub fn for_disks(timeout: Duration, delays: Delays) -> u32 {
        (delays.two_views().div_duration_f64(timeout).ceil() as u32).max(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timeouts_grow_only_while_terms_end_without_a_commit_and_shrink_after_quick_commits() {
        let at = |ms| SystemTime::UNIX_EPOCH + Duration::from_millis(ms);
        let mut patience = Patience::new(&Rules::default(), 1, at(0));
        let mut review =
            |term, height, ms| patience.review(Term(term).first_view(), Height(height), at(ms));
        assert_eq!(review(30, 0, 1000), 1, "a row of dead leaders");
        assert_eq!(review(30, 1, 2000), 1);
        assert_eq!(review(31, 1, 90_000), 1, "no quorum");
        assert_eq!([33, 36, 39].map(|term| review(term, 1, term * 3000)), [2, 4, 4]);
        assert!((1..100).all(|n| review(39, 1 + n, 120_000 + n * 3000) == 4), "slow commits");
        let stretches = Vec::from_iter((0..40).map(|n| review(39, 200 + n, 500_000 + n * 500)));
        assert_eq!([stretches[15], stretches[16], stretches[32]], [4, 2, 1]);
    }
}
