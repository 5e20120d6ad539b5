//! When a starting validator may vote: after the fence, past every view in which it may have signed
//! something that it has lost, and once it has caught up.

use tollway_protocol::Height;

use super::Floor;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Join {
    /// It does not know where the chain is.
    #[default]
    Asking,
    /// It waits for others to finalize a view that the floor allows.
    Fenced(Floor),
    /// It waits to be current with a block of this view or a later one.
    CatchingUp(u64),
    Voting,
    /// It is no validator, and has heard of a finalization.
    Following,
    /// It has met a conflicting chain. Nothing follows this.
    Halted,
}

impl Join {
    /// `finalized_view` is the latest known. `current_view` is that of the highest committed block,
    /// if the node is current.
    pub fn next(self, finalized_view: u64, current_view: Option<u64>) -> Self {
        match self {
            Self::Fenced(floor) if floor.allows(finalized_view) => {
                Self::CatchingUp(finalized_view).next(finalized_view, current_view)
            }
            Self::CatchingUp(view) if current_view >= Some(view) => Self::Voting,
            _ => self,
        }
    }

    /// Whether the node knows how far it has to catch up.
    pub fn is_informed(&self) -> bool {
        *self != Self::Asking
    }

    /// A height at or above every *finalize* vote from before this start. `open` has, by view, the height of
    /// each block that the journal has such a vote for and no finalization, if the block is stored.
    ///
    /// A block that got the vote [unsaved](crate::voter::Support::may_finalize) has a parent that is committed
    /// or earlier in `open`, and no view takes the chain more than one block further.
    pub fn voted_height(ordered: Height, open: &[Option<Height>]) -> Height {
        open.iter().fold(ordered, |highest, stored| match stored {
            Some(height) => highest.max(*height),
            None => highest.next(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::{Join::*, *};
    use crate::term::TermLength;

    #[test]
    fn a_validator_votes_only_past_its_floor_and_once_current() {
        let fenced = Fenced(Floor::above(40, TermLength(1000)));
        for (stage, finalized_view, current_view, expected) in [
            (Asking, 50, Some(50), Asking),
            (Fenced(Floor::GENESIS), 0, Some(0), Voting),
            (Fenced(Floor::GENESIS), 0, None, CatchingUp(0)),
            (fenced, 41, Some(41), fenced),
            (fenced, 45, Some(42), CatchingUp(45)),
            (fenced, 1001, Some(1001), fenced),
            (fenced, 1002, Some(1002), Voting),
            (fenced, 2001, Some(2001), Voting),
            (CatchingUp(45), 1001, Some(1001), Voting),
            (CatchingUp(45), 90, Some(45), Voting),
            (Halted, 50, Some(50), Halted),
        ] {
            assert_eq!(stage.next(finalized_view, current_view), expected, "{stage:?}");
        }
    }

    #[test]
    fn a_vote_for_a_lost_block_counts_as_high_as_it_could_be() {
        let voted = |open: &[_]| Join::voted_height(Height(10), open).0;
        let [low, high] = [9, 11].map(|height| Some(Height(height)));
        assert_eq!(
            [voted(&[]), voted(&[low]), voted(&[high, low]), voted(&[low, None])],
            [10, 10, 11, 11]
        );
        // A term's first block can be far above the last commit, with no vote for those between.
        assert_eq!(voted(&[Some(Height(15)), None, None]), 17);
    }
}
