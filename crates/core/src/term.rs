//! Views come in terms, and one validator leads all the views of a term.

use borsh::{BorshDeserialize, BorshSerialize};

/// A leader that keeps its deadline makes this many blocks. Every validator must have the same number.
pub const TERM_VIEWS: u64 = 1000;

/// Term 1 begins with view 1. Term 0 has only genesis.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Term(pub u64);

impl Term {
    pub fn of(view: u64) -> Self {
        Self(view.div_ceil(TERM_VIEWS))
    }

    pub fn first_view(self) -> u64 {
        self.0.saturating_mul(TERM_VIEWS).saturating_sub(TERM_VIEWS - 1)
    }

    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

/// The number of views in a term, for the rules that are also model-checked with short terms.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct TermLength(pub u64);

impl TermLength {
    /// What a node runs with.
    pub const NODE: Self = Self(TERM_VIEWS);

    /// The first view of the term after that of `view`, to which a nullification of `view` leads.
    pub fn next_term_view(self, view: u64) -> u64 {
        view.div_ceil(self.0).saturating_mul(self.0).saturating_add(1)
    }
}

/// Whether `view` is at most `steps` views behind `current`, or could be reached from it in so many
/// steps. A step leads to the next view, or to the start of the next term.
pub fn is_near(view: u64, current: u64, steps: u64) -> bool {
    let term = Term::of(view);
    let by_terms = || term.0 - Term::of(current).0 + (view - term.first_view());
    view.abs_diff(current) <= steps || (term > Term::of(current) && by_terms() <= steps)
}

/// Whether a block of `view` can go on from one whose header has `parent_view`. Within a term each view follows the
/// one before, and only the term's first can repeat an older block.
pub fn can_follow_view(view: u64, parent_view: u64) -> bool {
    view.checked_sub(parent_view) == Some(1) || view - Term::of(view).first_view() <= 1
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn terms_are_a_thousand_views_each_from_view_one() {
        let terms = [0, 1, 1000, 1001, 2000].map(|view| Term::of(view).0);
        assert_eq!(terms, [0, 1, 1, 2, 2]);
        assert_eq!([0, 1, 2].map(|term| Term(term).first_view()), [0, 1, 1001]);
        for view in [0, 1, 999, 1000, 1001] {
            assert_eq!(TermLength::NODE.next_term_view(view), Term::of(view).next().first_view());
        }
    }

    #[test]
    fn only_the_first_two_views_of_a_term_can_skip_views() {
        let after = Vec::from_iter((1500..3000).filter(|&view| can_follow_view(view, 1499)));
        assert_eq!(after, [1500, 2001, 2002]);
    }

    #[test]
    fn few_views_are_near_any_one() {
        let near = |current| Vec::from_iter((0..9000).filter(|&view| is_near(view, current, 2)));
        assert_eq!(near(1500), [1498, 1499, 1500, 1501, 1502, 2001, 2002, 3001]);
        assert_eq!(near(2001), [1999, 2000, 2001, 2002, 2003, 3001, 3002, 4001]);
        assert!(!is_near(u64::MAX, 5, 2));
    }
}
