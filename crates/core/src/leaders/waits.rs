//! The time that does not count against a leader.

use std::{
    collections::VecDeque,
    ops::Range,
    time::{Duration, SystemTime},
};

/// Spans that do not overlap, oldest first.
#[derive(Default)]
pub(super) struct Waits(VecDeque<Range<SystemTime>>);

impl Waits {
    /// Adds the time from `start` until `now`. What has two excuses counts once.
    pub fn add(&mut self, mut start: SystemTime, now: SystemTime) {
        if start >= now {
            return;
        }
        while let Some(last) = self.0.pop_back_if(|last| last.end >= start) {
            start = start.min(last.start);
        }
        self.0.push_back(start..now);
    }

    /// How much of them is after `start`.
    pub fn since(&self, start: SystemTime) -> Duration {
        self.0.iter().filter_map(|wait| wait.end.duration_since(wait.start.max(start)).ok()).sum()
    }

    pub fn forget_before(&mut self, time: SystemTime) {
        self.0.retain(|wait| wait.end > time);
    }
}
