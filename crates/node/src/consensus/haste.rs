//! Shortens the views whose leader has nothing to wait for.
//!
//! The engine gives every view the same time, which must cover a leader's wait for its block to be
//! due. Once a view has been skipped that wait is over, and allowing for it again would let a row
//! of stalling leaders hold the chain up nearly three times as long. So the engine's clock is put
//! forward as such a view begins.
//!
//! A slow network needs all of its time. So only a few views are hurried for each that has ended
//! on schedule, and timeouts decide nothing but whose turn it is. Nor are more hurried than f liars
//! could stall in a row: in a small network the rest would be every honest leader's turn.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use parking_lot::Mutex;
use tollway_core::proposer::LATENESS_DIVISOR;

use crate::limits::{HURRIED_SHARE, HURRIED_VIEWS_MAX, LEADER_GRACE};

#[derive(Clone)]
pub struct Haste {
    interval: Duration,
    credit_max: u32,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    view: u64,
    entered_at: Option<SystemTime>,
    /// How many more views may be hurried.
    credit: u32,
    saved: Duration,
}

impl Haste {
    pub fn new(interval: Duration, faults: usize) -> Self {
        // The first of a row follows a block, and has all of its time.
        let credit_max = (faults as u32).saturating_sub(1).min(HURRIED_VIEWS_MAX);
        Self { interval, credit_max, state: Arc::default() }
    }

    /// How far ahead of the node's clock the engine's is.
    pub fn saved(&self) -> Duration {
        self.state.lock().saved
    }

    /// Notes that `view` ended with a block.
    pub fn note_block(&self, view: u64, now: SystemTime) {
        let mut state = self.state.lock();
        let on_schedule = self.interval + self.interval / LATENESS_DIVISOR;
        if state.leave(view, now).is_some_and(|took| took <= on_schedule) {
            state.credit = self.credit_max;
        }
    }

    /// Notes that `view` was skipped, and that the next block is still `due_in` away.
    pub fn note_skip(&self, view: u64, now: SystemTime, due_in: Duration) {
        let mut state = self.state.lock();
        if state.leave(view, now).is_some() && state.credit > 0 {
            let most = (self.interval + LEADER_GRACE).mul_f32(HURRIED_SHARE).min(self.interval);
            state.saved += most.saturating_sub(due_in);
            state.credit -= 1;
        }
    }
}

impl State {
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

    const INTERVAL: Duration = Duration::from_millis(500);
    const FAULTS: usize = 33;

    /// The milliseconds saved by each skip, after a block whose view took `took`.
    fn savings(took: Duration, due_in: Duration, skipped: impl Iterator<Item = u64>) -> Vec<u64> {
        let (haste, start) = (Haste::new(INTERVAL, FAULTS), SystemTime::UNIX_EPOCH);
        haste.note_block(1, start);
        haste.note_block(2, start + took);
        let skip = |view| {
            let before = haste.saved();
            haste.note_skip(view, start + took, due_in);
            ((haste.saved() - before).as_secs_f64() * 1e3).round() as u64
        };
        skipped.map(skip).collect()
    }

    #[test]
    fn a_few_views_are_hurried_after_a_block_on_schedule_and_none_after_a_late_one() {
        let expected = [vec![480; HURRIED_VIEWS_MAX as usize], vec![0]].concat();
        let skipped = || (3..).take(expected.len());
        assert_eq!(savings(INTERVAL, Duration::ZERO, skipped()), expected);
        assert_eq!(savings(2 * INTERVAL, Duration::ZERO, skipped()), vec![0; expected.len()]);
    }

    #[test]
    fn a_leader_keeps_the_time_that_it_must_still_wait() {
        assert_eq!(savings(INTERVAL, Duration::from_millis(400), 3..4), [80]);
        assert_eq!(savings(INTERVAL, INTERVAL, 3..4), [0]);
    }

    #[test]
    fn news_of_an_earlier_view_does_not_shorten_the_present_one() {
        assert_eq!(savings(INTERVAL, Duration::ZERO, [2, 3, 3].into_iter()), [0, 480, 0]);
    }
}
