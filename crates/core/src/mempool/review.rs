//! When a forwarded transfer is given up.
//!
//! There is one *review* for each committed block: half an interval after the block's time, or when it
//! commits if that is later. What was handed over before that block's time is then overdue. So a slow
//! chain slows the retries too, and a stalled one has none.
//!
//! If blocks have fallen behind most lanes, only what was handed over well before those lanes' oldest
//! batches is overdue. A copy would wait as long in any other lane, and take a place that a backlog needs.
//!
//! Forwarder and receiver keep the same schedule, so that an honest receiver does not write what its
//! forwarder is sending again.

use std::time::Duration;

use tollway_protocol::Timestamp;

use super::limits::REVIEW_INTERVALS;
use crate::lanes::Load;

#[derive(Default)]
pub(super) struct Reviews {
    /// The time of the block that had the last review, and when the review was.
    block_time: Timestamp,
    held_at: Timestamp,
}

/// The latest handover that a review found overdue, by this node's clock.
#[derive(Clone, Copy, Default)]
pub(super) struct Overdue(Timestamp);

impl Reviews {
    /// Holds the review of the block of this time, if that is due.
    pub fn hold(&mut self, block_time: Timestamp, load: &Load, now: Timestamp) -> Option<Overdue> {
        // The lanes hear of a commit a moment before or after the mempool does.
        if !self.next_in(block_time, load)?.is_zero() || load.time != block_time {
            return None;
        }
        // A fast clock makes every block seem old. What has outlived a review is overdue regardless.
        let cut_at = now.minus(load.age()).max(self.held_at);
        *self = Self { block_time, held_at: now };
        let reached = now.minus(load.usual_wait);
        let transit = load.limits.interval.mul_f64(REVIEW_INTERVALS);
        let is_behind = cut_at.since(reached) > transit;
        Some(Overdue(if is_behind { reached.minus(transit) } else { cut_at }))
    }

    /// How long until the review of the block of this time, unless it has been held.
    pub fn next_in(&self, block_time: Timestamp, load: &Load) -> Option<Duration> {
        let wait = load.limits.interval.mul_f64(REVIEW_INTERVALS).saturating_sub(load.age());
        (block_time != self.block_time).then_some(wait)
    }
}

impl Overdue {
    /// A handover in the future shows that the clock has been set back.
    pub fn covers(self, handed_at: Timestamp, now: Timestamp) -> bool {
        handed_at <= self.0 || handed_at > now
    }
}
