//! The time that a validator dates and judges blocks by.
//!
//! A block's time is final, and no later block gets a vote until the clocks have reached it. So if most
//! clocks jumped an hour ahead for a moment, as one bad time server can make them, the chain would stop
//! for that hour. A validator therefore doubts a step of its wall clock until the step has lasted, and
//! meanwhile goes by the earlier of that clock and the time that it would show without the step.

use std::time::{Duration, SystemTime};

use tollway_protocol::Timestamp;

/// A smaller step is believed at once. If it is wrong, the chain waits no longer than this.
const STEP_MIN: Duration = Duration::from_secs(1);

/// A step is doubted for as long as it is large, up to this. A validator that a quorum needs can hold
/// payments up for that long after its clock is corrected, so it is well under a transfer's default life.
const DOUBT_MAX: Duration = Duration::from_secs(10);

pub struct SteadyClock {
    /// The last reading that was believed, and when it was taken by the clock that never jumps.
    believed: (Timestamp, SystemTime),
    doubted_since: Option<SystemTime>,
}

impl SteadyClock {
    pub fn new(wall: Timestamp, now: SystemTime) -> Self {
        Self { believed: (wall, now), doubted_since: None }
    }

    /// `reached` is a time that a committed block shows honest clocks to have reached. If that is ahead,
    /// a step forward corrects a slow clock, and is believed at once.
    pub fn read(&mut self, wall: Timestamp, now: SystemTime, reached: Timestamp) -> Timestamp {
        let (believed, read_at) = self.believed;
        let expected = believed.plus(now.duration_since(read_at).unwrap_or_default());
        let step = wall.since(expected).max(expected.since(wall));
        let is_correction = wall > expected && reached > expected.plus(STEP_MIN);
        if step > STEP_MIN
            && !is_correction
            && now < *self.doubted_since.get_or_insert(now) + step.min(DOUBT_MAX)
        {
            return wall.min(expected);
        }
        *self = Self::new(wall, now);
        wall
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_forward_is_believed_once_it_has_lasted_or_the_chain_confirms_it() {
        // Seconds since the start, the wall clock, the time that the chain shows, and the result.
        let cases: [(&str, &[[u64; 4]]); 6] = [
            ("drift", &[[10, 5011, 0, 5011], [20, 5022, 0, 5022]]),
            ("fast for a moment", &[[1, 8601, 5000, 5001], [3, 5003, 5002, 5003]]),
            ("slow for a moment", &[[1, 1401, 5000, 1401], [3, 5003, 5000, 5003]]),
            ("a large step lasts", &[[1, 8601, 0, 5001], [10, 8610, 0, 5010], [11, 8611, 0, 8611]]),
            ("a small step lasts", &[[1, 5006, 0, 5001], [5, 5010, 0, 5005], [6, 5011, 0, 5011]]),
            ("a slow clock is corrected", &[[1, 8601, 8600, 8601]]),
        ];
        let at = |seconds| SystemTime::UNIX_EPOCH + Duration::from_secs(seconds);
        for (case, readings) in cases {
            let mut clock = SteadyClock::new(at(5000).into(), at(0));
            for &[now, wall, reached, expected] in readings {
                let time = clock.read(at(wall).into(), at(now), at(reached).into());
                assert_eq!(time, at(expected).into(), "{case}, after {now} s");
            }
        }
    }
}
