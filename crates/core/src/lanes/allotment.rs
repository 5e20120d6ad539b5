//! The room that one cut may give out, so that a block is fair however it is sliced.
//!
//! A slice takes all that waits, if that leaves each lane its equal part of the time that remains. So a busy lane
//! does not wait while its block has room. Otherwise the block is likely to be full, and a slice takes no lane
//! past its equal part. So no backlog can take the room of a fare that has yet to come. The close gives out the rest.

use tollway_protocol::limits::SLICES;

use super::Budget;

/// What a lane has in the open block, and what more a cut could name of it.
#[derive(Clone, Copy)]
pub(super) struct Demand {
    pub sliced: u64,
    pub waiting: u64,
}

pub(super) struct Allotment {
    /// For the whole block, and for the time up to this cut.
    whole: Budget,
    due: Budget,
    equal_part: u64,
    due_part: u64,
    /// Whether this is a slice that has no room for all that waits.
    is_contested: bool,
    sliced: u64,
    named: Usage,
}

/// What a block names, and how much of that lanes have drawn early from their own equal parts.
#[derive(Clone, Copy)]
struct Usage {
    total: u64,
    early: u64,
}

impl Usage {
    fn fits(self, whole: u64, due: u64) -> bool {
        self.total <= whole.min(due + self.early)
    }
}

impl Allotment {
    /// For a slice, or else the close. What earlier slices have `refused` takes no room.
    pub fn new(
        budget: Budget,
        equal_part: u64,
        slice: Option<u8>,
        demands: &[Demand],
        refused: u64,
    ) -> Self {
        let (number, whole) = (slice.unwrap_or(SLICES), budget.beside_junk(refused));
        let (due, extra) = (budget.of_slice(number), whole.shared - budget.shared);
        let due = Budget { shared: due.shared + extra, executable: due.executable + extra };
        let due_part = Budget::of(equal_part).of_slice(number).shared;
        let count = |weight: fn(&Demand) -> u64| Usage {
            total: demands.iter().map(weight).sum(),
            early: demands.iter().map(|it| early(weight(it), equal_part, due_part)).sum(),
        };
        let (named, all) = (count(|it| it.sliced), count(|it| it.sliced + it.waiting));
        let is_contested = slice.is_some() && !all.fits(whole.executable, due.executable);
        Self { whole, due, equal_part, due_part, is_contested, sliced: named.total, named }
    }

    /// Counts a batch of this `weight` for a lane that has had `taken`, if there is room.
    ///
    /// A block's first batch always has room, so that no small budget stops the chain. A slice's first need only
    /// begin within its lane's part, since voters expect a slice while such a batch waits.
    pub fn take(&mut self, taken: u64, weight: u64) -> bool {
        let Self { whole, due, equal_part, due_part, named, .. } = *self;
        let early = |taken| early(taken, equal_part, due_part);
        let after = Usage {
            total: named.total + weight,
            early: named.early + early(taken + weight) - early(taken),
        };
        let most = if taken < equal_part { whole.shared } else { whole.executable };
        let has_room = if !self.is_contested {
            after.total <= most
        } else if named.total == self.sliced {
            taken < equal_part && after.total <= most
        } else {
            taken + weight <= equal_part && after.fits(most, due.shared)
        };
        let is_taken = has_room || named.total == 0;
        if is_taken {
            self.named = after;
        }
        is_taken
    }
}

/// How much of its equal part a lane that has had `taken` has drawn before it was due.
fn early(taken: u64, equal_part: u64, due_part: u64) -> u64 {
    taken.min(equal_part).saturating_sub(due_part)
}
