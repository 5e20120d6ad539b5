//! Holds a vote to *finalize* a view until q - 1 other validators have said that they are past that view.
//!
//! If this validator then forgets the vote, one of them will tell its [`super::VoteGuard`] enough to
//! keep it from nullifying that view.

use std::collections::BTreeMap;

use tollway_protocol::ValidatorIndex;

use crate::sync::limits::HELD_VOTES_MAX;

/// `V` is a vote as it is sent.
#[derive(Clone, Debug)]
pub struct HeldVotes<V> {
    others_needed: usize,
    /// The highest view that each other validator has said that it has entered.
    entered_views: BTreeMap<ValidatorIndex, u64>,
    finalized_view: u64,
    by_view: BTreeMap<u64, V>,
}

impl<V> HeldVotes<V> {
    pub fn new(quorum: usize) -> Self {
        Self {
            others_needed: quorum - 1,
            entered_views: BTreeMap::new(),
            finalized_view: 0,
            by_view: BTreeMap::new(),
        }
    }

    /// If too many are held, the oldest is lost, as it could be on the way.
    pub fn hold(&mut self, view: u64, vote: V) {
        self.by_view.insert(view, vote);
        if self.by_view.len() > HELD_VOTES_MAX {
            self.by_view.pop_first();
        }
    }

    /// `validator` must be another validator.
    pub fn note_entered(&mut self, validator: ValidatorIndex, view: u64) {
        let entered_view = self.entered_views.entry(validator).or_default();
        *entered_view = view.max(*entered_view);
    }

    /// Its signers were all past its view, so it stands for their words.
    pub fn note_finalized(&mut self, view: u64) {
        self.finalized_view = self.finalized_view.max(view);
    }

    pub fn discard_until(&mut self, view: u64) {
        self.by_view.retain(|&held, _| held > view);
    }

    /// Takes the oldest vote, if it may be sent now.
    pub fn release(&mut self) -> Option<V> {
        let oldest = self.by_view.first_entry()?;
        let view = *oldest.key();
        let past = self.entered_views.values().filter(|&&entered_view| entered_view > view).count();
        (past >= self.others_needed || self.finalized_view >= view).then(|| oldest.remove())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn released(held: &mut HeldVotes<u64>) -> Vec<u64> {
        std::iter::from_fn(|| held.release()).collect()
    }

    #[test]
    fn a_vote_leaves_once_enough_others_are_past_its_view_or_a_finalization_is() {
        let cases: [(_, &[_], _, &[u64]); 7] = [
            ("one validator, twice", &[(1, 12), (1, 13)], 0, &[]),
            ("two are in its view", &[(1, 10), (2, 10)], 0, &[]),
            ("two are past the first", &[(1, 11), (2, u64::MAX)], 0, &[10]),
            ("a late word", &[(1, 12), (1, 3), (2, 12)], 0, &[10, 11]),
            ("an earlier finalization", &[], 9, &[]),
            ("its own finalization", &[], 10, &[10]),
            ("a later finalization", &[], 1001, &[10, 11]),
        ];
        for (case, words, finalized_view, expected) in cases {
            let mut held = HeldVotes::new(3);
            [10, 11].into_iter().for_each(|view| held.hold(view, view));
            words.iter().for_each(|&(other, view)| held.note_entered(ValidatorIndex(other), view));
            held.note_finalized(finalized_view);
            assert_eq!(released(&mut held), expected, "{case}");
            assert_eq!(held.release(), None, "{case}");
        }
    }

    #[test]
    fn only_the_newest_votes_are_held() {
        let (mut held, newest) = (HeldVotes::new(3), HELD_VOTES_MAX as u64 + 5);
        (1..=newest).for_each(|view| held.hold(view, view));
        held.note_finalized(newest);
        assert_eq!(released(&mut held), Vec::from_iter(6..=newest));
    }
}
