//! Which finalizations a validator that has lost votes may start its engine from. The engine signs
//! nothing at or below the view that it starts from. `docs/design/vote-safety.md` has the proof.

use crate::term::TermLength;

/// A finalization that the floor allows is in a view at or above every lost vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Floor {
    pub lowest_view: u64,
    /// A view that is not allowed, though it may be above the lowest.
    pub excluded_view: Option<u64>,
}

impl Floor {
    /// No vote that matters was lost, so any finalization will do, and so will genesis.
    pub const GENESIS: Self = Self { lowest_view: 0, excluded_view: None };

    /// Votes may have been lost in any view.
    pub const UNKNOWN: Self = Self { lowest_view: u64::MAX, excluded_view: None };

    /// The floor when the highest certificate that enough validators report is in `certified_view`.
    ///
    /// They may have voted in the view after it or, after a nullification, in the first view of the next
    /// term. Either may have a certificate that only the asker saw, and the asker may have voted on
    /// top of that. So neither view will do. Any other later one will, if it is finalized.
    pub fn above(certified_view: u64, term_length: TermLength) -> Self {
        Self {
            lowest_view: certified_view.saturating_add(2),
            excluded_view: Some(term_length.next_term_view(certified_view)),
        }
    }

    /// Genesis counts as the finalization of view 0. Once one finalization is allowed, the engine may
    /// start from any later one too, even in the excluded view.
    pub fn allows(self, finalized_view: u64) -> bool {
        finalized_view >= self.lowest_view && Some(finalized_view) != self.excluded_view
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_two_views_that_can_follow_the_highest_certificate_are_refused_above_it() {
        for (case, certified_view, refused) in [
            ("in a term's first view", 5001, &[5002, 6001][..]),
            ("in the middle of a term", 5400, &[5401, 6001]),
            ("two views before the next term", 5999, &[6000, 6001]),
            ("in a term's last view", 6000, &[6001]),
        ] {
            let floor = Floor::above(certified_view, TermLength(1000));
            let expected = (0..=certified_view).chain(refused.iter().copied());
            assert!((0..10_000).filter(|&view| !floor.allows(view)).eq(expected), "{case}");
        }
    }
}
