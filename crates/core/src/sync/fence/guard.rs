//! What a validator may sign after a start. It cannot tell an old disk from its own, so after every
//! start it signs nothing that could conflict with a vote that it has forgotten.
//!
//! It asks the others which view they have entered. Let E be the lowest view that q - 1 answers and
//! its own disk do not exceed. Then:
//!
//! - Every *finalize* that it has sent is below E, because of [`super::HeldVotes`]. So it does not
//!   nullify below E.
//! - No certificate that it has held is above E, so every vote that it has sent is in E + 1 at the
//!   latest, or in the first view of the next term. So it neither notarizes nor finalizes until a view
//!   above E is finalized, or the term after E's has ended.
//!
//! `docs/design/vote-safety.md` has the proof.

use crate::{sync::Kind, term::TermLength};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct VoteGuard {
    answers_needed: usize,
    term_length: TermLength,
    own_view: u64,
    /// E, once enough validators have answered. It only ever falls.
    bound: Option<u64>,
    finalized_view: u64,
}

impl VoteGuard {
    /// `own_view` is the view that this validator has entered, going by its disk.
    pub fn new(quorum: usize, term_length: TermLength, own_view: u64) -> Self {
        let answers_needed = quorum - 1;
        let bound = (answers_needed == 0).then_some(own_view);
        Self { answers_needed, term_length, own_view, bound, finalized_view: 0 }
    }

    /// For a validator that can have cast no vote in its committee before this start. Such a committee
    /// begins far beyond the blank terms.
    pub fn open(term_length: TermLength) -> Self {
        Self::new(1, term_length, 0)
    }

    /// Takes the answers so far to one round of questions, one from each validator at most.
    ///
    /// They need no proof. Too low an answer is one of the f faults, and too high a one is left out
    /// once the honest validators have answered. Rounds are not mixed, since over a long time more than
    /// f validators could each answer from an old disk.
    pub fn note_answers(&mut self, entered_views: &[u64]) {
        let mut ascending = entered_views.to_vec();
        ascending.sort_unstable();
        if let Some(lowest) = ascending.get(..self.answers_needed) {
            let bound = lowest.iter().copied().fold(self.own_view, u64::max);
            self.bound = Some(self.bound.map_or(bound, |earlier| earlier.min(bound)));
        }
    }

    pub fn note_finalized(&mut self, view: u64) {
        self.finalized_view = self.finalized_view.max(view);
    }

    pub fn may_sign(&self, kind: Kind, view: u64) -> bool {
        let Some(bound) = self.bound else { return false };
        match kind {
            Kind::Nullify => view >= bound,
            Kind::Notarize | Kind::Finalize => {
                let next_term_view = self.term_length.next_term_view(bound);
                (bound < self.finalized_view && self.finalized_view < view)
                    || view >= self.term_length.next_term_view(next_term_view)
            }
        }
    }

    /// Whether to ask again, now that this validator has entered `own_view`. A bound beyond that may
    /// rest on a liar's answer.
    pub fn wants_answers(&self, own_view: u64) -> bool {
        !self.may_sign(Kind::Nullify, own_view)
    }
}

#[cfg(test)]
mod tests {
    use super::{Kind::*, *};

    /// Among four validators, the lowest view in which it may nullify and the lowest in which it may
    /// notarize and finalize.
    fn first_views(own_view: u64, rounds: &[&[u64]], finalized_view: u64) -> Option<(u64, u64)> {
        let mut guard = VoteGuard::new(3, TermLength(1000), own_view);
        rounds.iter().for_each(|answers| guard.note_answers(answers));
        guard.note_finalized(finalized_view);
        let first = |kind| (0..10_000).find(|&view| guard.may_sign(kind, view));
        assert_eq!(first(Notarize), first(Finalize));
        first(Nullify).zip(first(Notarize))
    }

    #[test]
    fn the_bound_is_the_lowest_view_that_enough_answers_of_one_round_do_not_exceed() {
        let cases: [(_, _, &[&[u64]], _); 8] = [
            ("too few answers", 5010, &[&[5010]], None),
            ("too few in each round", 5010, &[&[5010], &[5010]], None),
            ("an old disk", 5002, &[&[5011, 5010]], Some(5011)),
            ("its own disk is ahead", 5012, &[&[5011, 5010]], Some(5012)),
            ("a liar answers low", 5002, &[&[0, 5011]], Some(5011)),
            ("a liar answers high", 5002, &[&[u64::MAX, 5011]], None),
            (
                "and is left out later",
                5002,
                &[&[u64::MAX, 5011], &[u64::MAX, 5011, 5012]],
                Some(5012),
            ),
            ("the chain moves on", 5002, &[&[5010, 5011], &[5020, 5020]], Some(5011)),
        ];
        for (case, own_view, rounds, bound) in cases {
            let first_nullify = first_views(own_view, rounds, 0).map(|(nullify, _)| nullify);
            assert_eq!(first_nullify, bound, "{case}");
        }
    }

    #[test]
    fn blocks_get_votes_above_a_finalization_beyond_the_bound_or_two_terms_later() {
        for (case, bound, finalized_view, first_block) in [
            ("a new network", 1, 0, 2001),
            ("a finalization below the bound", 5011, 5010, 7001),
            ("one at the bound", 5011, 5011, 7001),
            ("one above it", 5011, 5012, 5013),
            ("one in the next term", 5011, 6001, 6002),
            ("a bound in a term's last view", 6000, 5999, 7001),
        ] {
            let views = first_views(1, &[&[bound, bound]], finalized_view);
            assert_eq!(views, Some((bound, first_block)), "{case}");
        }
    }

    #[test]
    fn a_lone_validator_asks_nobody() {
        assert!(!VoteGuard::new(1, TermLength(1000), 5011).wants_answers(5011));
    }
}
