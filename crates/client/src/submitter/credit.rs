//! How many transfers may be offered again to a network that had no room for them.
//!
//! A resend spends one credit, and gets it back unless it is refused for want of room. Each certificate
//! earns one. So the nodes' queues are kept full, and refused resends never outnumber certificates by
//! much, however long the backlog.
//!
//! When nothing is being certified, a small probe goes as often as the nodes' hint allows. Each
//! acceptance then pays for two resends, until one is refused: a slow start, as in TCP.

use std::{mem::take, time::Duration};

use crate::{
    limits::{PROBE_ROWS, TICK},
    timing::Timing,
};

#[derive(Default)]
pub(super) struct Credit {
    /// Given back since the last tick.
    returned: usize,
    /// Certificates come a block at a time, but room comes steadily, so they are paid out over an interval.
    earned: usize,
    probe_at: Option<Duration>,
    is_slow_start: bool,
}

impl Credit {
    pub fn on_refused(&mut self, probe_at: Duration) {
        self.probe_at.get_or_insert(probe_at);
    }

    pub fn on_certified(&mut self, rows: usize) {
        self.earned += rows;
    }

    /// A node has answered a resend of `rows`.
    pub fn on_resent(&mut self, rows: usize, refused: usize) {
        self.is_slow_start &= refused == 0;
        self.returned += (rows - refused) * if self.is_slow_start { 2 } else { 1 };
    }

    /// The resends that may leave until the next tick.
    pub fn tick(&mut self, now: Duration, timing: Timing, backlog: usize) -> usize {
        let paid = self.earned.div_ceil(timing.interval.div_duration_f32(TICK) as usize);
        self.earned -= paid;
        let mut resends = take(&mut self.returned) + paid;
        if self.probe_at.take_if(|at| *at <= now).is_some() && resends < PROBE_ROWS {
            (resends, self.is_slow_start) = (PROBE_ROWS, true);
        }
        self.probe_at =
            (backlog > resends).then_some(self.probe_at.unwrap_or(now + timing.interval));
        resends
    }
}
