//! A connection's time on the cores: what is left of its turn, and what its transfers have paid for.

use std::{
    sync::Arc,
    task::{Context, Poll},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tollway_core::{Caller, Source};

use crate::limits::{CONNECTION_TURN, PAID_TIME_A_TRANSFER, PAID_TIME_MAX, PAID_TURN};

#[derive(Clone, Default)]
pub struct Allowance(Arc<Mutex<Time>>);

#[derive(Default)]
struct Time {
    turn_end: Option<Instant>,
    paid: Duration,
    /// Whose credential its last request showed.
    name: Option<Source>,
}

impl Allowance {
    pub fn set_name(&self, name: Option<Source>) {
        self.0.lock().name = name;
    }

    /// In whose turns the `connection` runs.
    pub fn caller(&self, connection: Caller) -> Caller {
        self.0.lock().name.map_or(connection, |name| connection.with_name(name))
    }

    pub fn pay(&self, new_transfers: usize) {
        let paid = &mut self.0.lock().paid;
        *paid = PAID_TIME_MAX.min(*paid + PAID_TIME_A_TRANSFER * new_transfers as u32);
    }

    pub fn has_paid_time(&self) -> bool {
        !self.0.lock().paid.is_zero()
    }

    /// Runs `work` as one turn. What that takes comes off the time that was paid for before it.
    pub fn in_turn<T>(&self, work: impl FnOnce() -> T) -> T {
        let (began, paid) = (Instant::now(), self.0.lock().paid);
        self.0.lock().turn_end = Some(began + paid.clamp(CONNECTION_TURN, PAID_TURN));
        let result = work();
        self.0.lock().paid -= began.elapsed().min(paid);
        result
    }

    /// Once the turn is over, asks for another.
    pub fn poll_time_left(&self, context: &Context<'_>) -> Poll<()> {
        if Some(Instant::now()) < self.0.lock().turn_end {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_that_was_paid_for_is_used_up() {
        let allowance = Allowance::default();
        allowance.in_turn(|| allowance.pay(1));
        assert!(allowance.has_paid_time());
        allowance.in_turn(|| std::thread::sleep(PAID_TIME_A_TRANSFER));
        assert!(!allowance.has_paid_time());
    }
}
