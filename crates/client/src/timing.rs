//! How long to wait, scaled to the chain's block interval.

use std::time::Duration;

use rand::{Rng, RngExt};
use tollway_protocol::{Rules, limits::SLICES};

use crate::limits;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Timing {
    pub interval: Duration,
    /// The time between two slices, where blocks have them.
    pub slice: Duration,
    pub hedge_delay: Duration,
    pub slack: Duration,
    /// The longest that a sound gateway takes over its first answer. It asks a quorum twice an interval.
    pub acknowledgement: Duration,
}

impl Timing {
    pub fn new(rules: &Rules) -> Self {
        let interval = rules.block_interval().max(limits::INTERVAL_MIN);
        Self {
            interval,
            slice: interval / SLICES.into(),
            hedge_delay: interval.mul_f32(limits::HEDGE_DELAY_INTERVALS),
            slack: interval.mul_f32(limits::SLACK_INTERVALS),
            acknowledgement: interval.mul_f32(0.5 + limits::SLACK_INTERVALS),
        }
    }

    /// The pause after a failure that follows `earlier` others. Jittered, so that clients refused
    /// together do not come back together.
    pub fn backoff(&self, earlier: u8, rng: &mut impl Rng) -> Duration {
        let (least, most) = limits::BACKOFF_INTERVALS.into_inner();
        let intervals = (least * (1 << earlier.min(16)) as f32).min(most);
        self.interval.mul_f32(intervals * rng.random_range(0.75..1.0))
    }

    /// It shortens a backoff only on a chain of slow blocks, where one could outlast a caller's patience.
    pub fn vacancy_backoff_max(&self) -> Duration {
        (2 * limits::HINT_MAX).max(self.interval)
    }

    /// Any hint may be a liar's, so it is followed only as far as an honest node's goes.
    pub fn hint(&self, retry_after_ms: u32) -> Duration {
        Duration::from_millis(retry_after_ms.into()).min(limits::HINT_MAX.max(2 * self.interval))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_hint_holds_a_transfer_back_longer_than_backing_off_could() {
        let timing = Timing::new(&Rules::default());
        let longest = timing.interval.mul_f32(*limits::BACKOFF_INTERVALS.end());
        for failures in 0..=u8::MAX {
            let pause = timing.backoff(failures, &mut rand::rng()).max(timing.hint(u32::MAX));
            assert!(pause <= longest, "after {failures} failures");
        }
    }
}
