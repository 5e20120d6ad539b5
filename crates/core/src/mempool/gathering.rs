//! How long clients' signatures wait for others, which makes each cheaper to check.
//!
//! A quiet gateway would gain nothing by waiting, so its clients get their verdicts at once.

use std::time::Duration;

use tollway_protocol::Timestamp;

use crate::lanes::limits::{CHECK_APART_TRANSFERS, FRAME_PAUSE_MAX};

#[derive(Default)]
pub(super) struct Gathering {
    /// The signatures that have come in a period of [`FRAME_PAUSE_MAX`], and in the one before it.
    period: u64,
    latest: u64,
    earlier: u64,
    /// When the first of those that are queued came, and when their wait ends.
    wait: Option<(Timestamp, Timestamp)>,
}

impl Gathering {
    /// Notes that so many `signatures` are queued, which lose nothing by being checked within `may_wait`.
    pub fn add(&mut self, signatures: u64, may_wait: Duration, now: Timestamp) {
        let period = now.0 / FRAME_PAUSE_MAX.as_millis() as u64;
        if period != self.period {
            self.earlier = if period == self.period + 1 { self.latest } else { 0 };
            (self.period, self.latest) = (period, 0);
        }
        self.latest += signatures;
        let end = if self.earlier >= CHECK_APART_TRANSFERS { now.plus(may_wait) } else { now };
        let (since, earlier_end) = self.wait.unwrap_or((now, end));
        self.wait = Some((since, earlier_end.min(end)));
    }

    /// Call it once nothing is queued.
    pub fn end(&mut self) {
        self.wait = None;
    }

    /// When the wait ends, unless it has. A clock that is set back ends it too.
    pub fn ends_after(&self, now: Timestamp) -> Option<Timestamp> {
        self.wait.filter(|&(since, end)| (since..end).contains(&now)).map(|(_, end)| end)
    }

    /// Whether what is queued was held back, and so is in no hurry.
    pub fn has_waited(&self) -> bool {
        self.wait.is_some_and(|(since, end)| since < end)
    }
}
