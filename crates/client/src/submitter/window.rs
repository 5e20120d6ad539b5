//! How many rows may be on their way to one gateway before it acknowledges them.
//!
//! A gateway's first answer to a request acknowledges it. The window is what that gateway has lately
//! acknowledged. So it doubles with each round trip on a fast link, and holds a few seconds' worth on
//! a slow one. A silent gateway fills only its own window.
//!
//! A gateway may be a balancer, behind which one node hangs on to its requests. So where no window has room, a
//! silent one takes a single row as a probe. If probes are acknowledged at once for longer than a node waits for a
//! request's body, the older rows are not on the link, and count no longer.

use std::time::Duration;

use crate::limits::{
    BALANCER_PAUSE, FIRST_WINDOW_ROWS_MIN, FIRST_WINDOWS_ROWS, STEADY_ROWS_MAX, STUCK_AFTER,
    WINDOW_MEMORY, WINDOW_PARTS_MAX,
};

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Window {
    rows_min: usize,
    unacknowledged: usize,
    /// The unacknowledged rows that a probe has overtaken. They are not among those above.
    stuck: usize,
    /// When the last probe left, until something is acknowledged.
    probed_at: Option<Duration>,
    /// When the last request left that was no probe.
    filled_at: Duration,
    /// When it last had nothing on its way, or last acknowledged something.
    silent_since: Duration,
    /// The rows that it had acknowledged at `acknowledged_at`. Older ones count less and less.
    acknowledged: f32,
    acknowledged_at: Duration,
    /// It has acknowledged nothing since a request was lost, and gets one row at a time.
    is_silent: bool,
}

/// Why a request's rows are no longer on their way.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Arrival {
    Acknowledged,
    NeverRead,
    Lost,
}

impl Window {
    /// For one of so many gateways, which share the client's link.
    pub fn new(gateways: usize) -> Self {
        let rows_min = (FIRST_WINDOWS_ROWS / gateways).max(FIRST_WINDOW_ROWS_MIN);
        Self { rows_min, ..Self::default() }
    }

    pub fn room(&self, now: Duration) -> usize {
        let rows = if self.is_silent { 1 } else { self.rows_min.max(self.recent(now) as usize) };
        let room = rows.saturating_sub(self.unacknowledged);
        // Otherwise each small request that is acknowledged would make room for one as small.
        if room * WINDOW_PARTS_MAX < rows {
            return 0;
        }
        // The link may have turned slow, and a node drops a body that takes too long. So a burst begins
        // with small requests.
        room.min(self.unacknowledged.max(STEADY_ROWS_MAX))
    }

    /// The room for a probe, where no window has any other.
    pub fn probe_room(&self, now: Duration) -> usize {
        let quiet_since = self.probed_at.unwrap_or(self.silent_since);
        if now >= quiet_since + BALANCER_PAUSE { 1 } else { 0 }
    }

    pub fn is_silent(&self) -> bool {
        self.is_silent
    }

    pub fn is_unused(&self) -> bool {
        self.unacknowledged == 0 && !self.is_silent
    }

    /// For how long it has had rows to acknowledge, and acknowledged none.
    pub fn silence(&self, now: Duration) -> Duration {
        if self.unacknowledged == 0 { Duration::ZERO } else { now - self.silent_since }
    }

    pub fn on_sent(&mut self, rows: usize, now: Duration) {
        if self.unacknowledged == 0 {
            self.silent_since = now;
        }
        if rows == 1 && self.room(now) == 0 {
            self.probed_at = Some(now);
        } else {
            self.filled_at = now;
        }
        self.unacknowledged += rows;
    }

    pub fn on_arrival(
        &mut self,
        (rows, sent_at): (usize, Duration),
        arrival: Arrival,
        now: Duration,
    ) {
        if arrival == Arrival::Lost && rows <= self.stuck {
            self.stuck -= rows;
            return;
        }
        self.stuck -= rows.saturating_sub(self.unacknowledged);
        self.unacknowledged = self.unacknowledged.saturating_sub(rows);
        self.is_silent = arrival == Arrival::Lost;
        if arrival == Arrival::Acknowledged {
            let is_quick_probe =
                self.probed_at.take() == Some(sent_at) && now < sent_at + BALANCER_PAUSE / 2;
            if is_quick_probe && now > self.filled_at + STUCK_AFTER {
                self.stuck += std::mem::take(&mut self.unacknowledged);
            }
            (self.acknowledged, self.acknowledged_at) = (self.recent(now) + rows as f32, now);
            self.silent_since = now;
        }
    }

    fn recent(&self, now: Duration) -> f32 {
        let age = now.saturating_sub(self.acknowledged_at);
        self.acknowledged * (1.0 - age.div_duration_f32(WINDOW_MEMORY)).max(0.0)
    }
}
