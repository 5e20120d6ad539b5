//! How long to wait, scaled to the chain's block interval.

use std::time::Duration;

use tollway_protocol::Rules;

use crate::limits;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Timing {
    pub interval: Duration,
    pub patience: Duration,
    pub trail: Duration,
}

impl Timing {
    pub fn new(rules: &Rules) -> Self {
        let interval = rules.block_interval().max(limits::INTERVAL_MIN);
        Self {
            interval,
            patience: interval.mul_f32(limits::PATIENCE_INTERVALS),
            trail: interval.mul_f32(limits::TRAIL_INTERVALS),
        }
    }

    /// The pause after a setback that follows `earlier` others. Jittered, so that clients refused
    /// together do not come back together.
    pub fn backoff(&self, earlier: u8) -> Duration {
        let intervals = limits::BACKOFF_MIN_INTERVALS * f32::from(earlier).exp2();
        let intervals = intervals.min(limits::BACKOFF_MAX_INTERVALS);
        self.interval.mul_f32(intervals * rand::random_range(0.75..1.0))
    }

    /// As much of a node's hint as is within reason.
    pub fn follow(&self, hint: Duration) -> Duration {
        hint.min(limits::HINT_FOLLOWED.max(self.interval * limits::HINT_FOLLOWED_INTERVALS))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_hint_holds_a_transfer_back_longer_than_backing_off_could() {
        let timing = Timing::new(&Rules::default());
        let longest = timing.interval.mul_f32(limits::BACKOFF_MAX_INTERVALS);
        for setbacks in 0..=u8::MAX {
            let pause = timing.backoff(setbacks).max(timing.follow(Duration::MAX));
            assert!(pause <= longest, "after {setbacks} setbacks");
        }
    }
}
