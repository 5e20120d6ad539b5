//! Shortens the timeout of a view whose leader has nothing to wait for.
//!
//! The engine gives every view the same timeout, which must cover a leader's wait for its block to be
//! due. Once a view has been skipped that wait is over, and allowing for it again would let a row
//! of stalling leaders hold the chain up nearly three times as long. So the engine's clock is put
//! forward as such a view begins. Timeouts decide nothing but whose turn it is.
//!
//! A slow network needs the whole timeout, so only a few views are shortened after each that ended
//! on schedule. Nor are more shortened than f liars could stall in a row: in a small network the
//! rest would be every honest leader's turn.

use std::time::{Duration, SystemTime};

use super::limits::{SHORT_TIMEOUT_CUT, SHORT_VIEWS_MAX};
use crate::proposer::LATENESS_DIVISOR;

#[derive(Clone, Debug, Default)]
pub struct ShortTimeouts {
    on_schedule: Duration,
    cut_max: Duration,
    credit_max: u32,
    view: u64,
    entered_at: Option<SystemTime>,
    /// How many more views may be shortened.
    credit: u32,
    clock_lead: Duration,
}

impl ShortTimeouts {
    /// A leader has `grace` beyond the block `interval`.
    pub fn new(interval: Duration, grace: Duration, faults: usize) -> Self {
        // The first view of a row follows a block, and has the whole timeout.
        let credit_max = (faults as u32).saturating_sub(1).min(SHORT_VIEWS_MAX);
        let cut_max = (interval + grace).mul_f32(SHORT_TIMEOUT_CUT).min(interval);
        Self {
            on_schedule: interval + interval / LATENESS_DIVISOR,
            cut_max,
            credit_max,
            ..Self::default()
        }
    }

    /// How far ahead of the node's clock the engine's is.
    pub fn clock_lead(&self) -> Duration {
        self.clock_lead
    }

    /// Notes that `view` ended with a block.
    pub fn note_block(&mut self, view: u64, now: SystemTime) {
        if self.leave(view, now).is_some_and(|took| took <= self.on_schedule) {
            self.credit = self.credit_max;
        }
    }

    /// Notes that `view` was skipped, and that the next block is still `due_in` away.
    pub fn note_skip(&mut self, view: u64, now: SystemTime, due_in: Duration) {
        if self.leave(view, now).is_some() && self.credit > 0 {
            self.clock_lead += self.cut_max.saturating_sub(due_in);
            self.credit -= 1;
        }
    }

    /// How long `view` took, if the engine was in it until now.
    fn leave(&mut self, view: u64, now: SystemTime) -> Option<Duration> {
        if view < self.view {
            return None;
        }
        let entered_at = self.entered_at.replace(now).filter(|_| view == self.view);
        self.view = view + 1;
        now.duration_since(entered_at?).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_views_are_shortened_after_a_block_on_schedule() {
        let ms = Duration::from_millis;
        let row: Vec<u64> = (3..=3 + u64::from(SHORT_VIEWS_MAX)).collect();
        let all_but_last = [vec![480; row.len() - 1], vec![0]].concat();
        // How long view 2 took, when the next block is due, the views skipped, and each one's cut.
        for (case, faults, took, due_in, skipped, expected) in [
            ("on schedule", 33, 500, 0, &row[..], all_but_last),
            ("after a late block", 33, 1000, 0, &row, vec![0; row.len()]),
            ("no more than liars could stall", 2, 500, 0, &[3, 4], vec![480, 0]),
            ("a leader keeps the time that it must wait", 33, 500, 400, &[3], vec![80]),
            ("or all of it", 33, 500, 500, &[3], vec![0]),
            ("news of an earlier view", 33, 500, 0, &[2, 3, 3], vec![0, 480, 0]),
        ] {
            let mut timeouts = ShortTimeouts::new(ms(500), ms(300), faults);
            let now = SystemTime::UNIX_EPOCH + ms(took);
            timeouts.note_block(1, SystemTime::UNIX_EPOCH);
            timeouts.note_block(2, now);
            let cut = |&view: &u64| {
                let before = timeouts.clock_lead();
                timeouts.note_skip(view, now, ms(due_in));
                ((timeouts.clock_lead() - before).as_secs_f64() * 1e3).round() as u64
            };
            assert_eq!(skipped.iter().map(cut).collect::<Vec<_>>(), expected, "{case}");
        }
    }
}
