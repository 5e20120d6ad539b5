//! How much more this gateway may add to the network's queue.

use crate::{
    Backlog,
    limits::{QUEUE_BLOCKS, UNSEEN_DIVISOR},
};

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
    ///
    /// It takes more in steps that the others have time to see. Otherwise a flood would find every
    /// gateway sure that the whole queue was free.
    pub fn new(backlog: Backlog, validators: usize, unverified: u64) -> Self {
        let queue = QUEUE_BLOCKS * backlog.budget;
        let part = queue.div_ceil(validators as u64);
        let left = queue.saturating_sub(backlog.all.saturating_sub(backlog.own));
        let next_step =
            backlog.own.saturating_sub(backlog.unseen) + part.max(queue / UNSEEN_DIVISOR);
        let capacity = left.min(next_step).max(part).min(backlog.own_max);
        Self { capacity, free: capacity.saturating_sub(backlog.own + unverified) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gateway_gets_what_others_leave_in_steps_and_never_less_than_its_part() {
        let cases = [
            // own, unseen, all, unverified, free
            (0, 0, 0, 0, 500),
            (500, 500, 500, 0, 0),
            (500, 0, 500, 0, 500),
            (1600, 0, 1600, 100, 300),
            (600, 0, 2000, 0, 0),
            (100, 100, 50_000, 0, 400),
            (100, 0, 50_000, 400, 0),
            (5000, 0, 5000, 0, 0),
        ];
        for case @ (own, unseen, all, unverified, free) in cases {
            let backlog = Backlog { own, unseen, all, budget: 1000, own_max: u64::MAX };
            let room = Room::new(backlog, 4, unverified);
            assert_eq!(room.free, free, "{case:?}");
        }
    }

    #[test]
    fn one_of_many_idle_gateways_takes_more_than_its_part_at_once() {
        let idle = Backlog { own: 0, unseen: 0, all: 0, budget: 100_000, own_max: u64::MAX };
        assert_eq!(Room::new(idle, 100, 0).free, 12_500);
        assert_eq!(Room::new(Backlog { own_max: 6000, ..idle }, 100, 0).free, 6000);
    }
}
