//! A delay that one or two outliers do not move.

use std::{collections::VecDeque, time::Duration};

use super::limits::DELAY_SAMPLES;

/// The last few times that something took.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Delay(VecDeque<Duration>);

impl Delay {
    pub fn record(&mut self, took: Duration) {
        self.0.push_front(took);
        self.0.truncate(DELAY_SAMPLES);
    }

    /// Zero until there is a sample.
    pub fn median(&self) -> Duration {
        let mut samples = Vec::from(self.0.clone());
        samples.sort_unstable();
        samples.get(samples.len() / 2).copied().unwrap_or_default()
    }
}
