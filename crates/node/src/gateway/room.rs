//! How much more this gateway may add to the network's queue.

use crate::{Backlog, limits::QUEUE_BLOCKS};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Room {
    /// The most that this gateway's lane should hold.
    pub capacity: u64,
    /// The places in it that anyone may take.
    pub free: u64,
}

impl Room {
    /// A gateway may use all of the queue that others leave. It is sure of an equal part, so that a
    /// lying gateway which fills the queue throttles nobody else.
    pub fn new(backlog: Backlog, validators: usize, unverified: u64) -> Self {
        let queue = QUEUE_BLOCKS * backlog.budget;
        let others = backlog.all.saturating_sub(backlog.own);
        let capacity = queue.saturating_sub(others).max(queue.div_ceil(validators as u64));
        Self { capacity, free: capacity.saturating_sub(backlog.own + unverified) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gateway_gets_what_others_leave_and_never_less_than_its_part() {
        let cases = [
            // own, all, unverified, free
            (0, 0, 0, 2000),
            (1500, 1500, 100, 400),
            (600, 2000, 0, 0),
            (100, 50_000, 0, 400),
            (100, 50_000, 400, 0),
            (5000, 5000, 0, 0),
        ];
        for (own, all, unverified, free) in cases {
            let room = Room::new(Backlog { own, all, budget: 1000 }, 4, unverified);
            assert_eq!(room.free, free, "own {own}, all {all}, unverified {unverified}");
        }
    }
}
