//! When to begin executing a notarized block, and when to stop leaving that to idle cores.

use std::time::Duration;

use tollway_protocol::Rules;

/// A block's certificates have usually left within this part of an interval from its date.
const COMMIT_PART: f64 = 0.2;

/// Execution fills every core, and so slows the last round of votes, the commit and the certificates. A long one
/// waits for those, if it will still end before the next cut. A short one goes first, so that a client that has its
/// certificate usually finds the new balance.
///
/// `capacity` is the weight that this node executes in an interval, and `age` the time since the block's date.
pub fn execution_delay(rules: &Rules, weight: u64, capacity: u64, age: Duration) -> Duration {
    let part = weight as f64 / capacity.max(1) as f64;
    // With a smaller k, the next block waits for this one's state.
    if rules.k < 2 || !(COMMIT_PART / 2.0..1.0 - COMMIT_PART).contains(&part) {
        return Duration::ZERO;
    }
    rules.block_interval().mul_f64(COMMIT_PART).saturating_sub(age)
}

/// The part of a block's burn that idle cores must have done at this `age`, or else ordinary threads join in.
///
/// With slices there is always a vote under way, and a core that ordinary threads hold is slow to serve it. So they
/// wait while the burn keeps one core's pace, and will end by the next block's date. A short one goes at once.
pub fn idle_cores_part(rules: &Rules, weight: u64, age: Duration) -> f64 {
    let on_one_core = Duration::from_micros(rules.burn_us.saturating_mul(weight));
    if rules.k < 2 || rules.slices() == 1 || on_one_core <= rules.slice_spacing() {
        return 1.0;
    }
    let begins_at = rules.block_interval().mul_f64(COMMIT_PART) + rules.slice_spacing();
    let span = on_one_core.min(rules.block_interval() - begins_at);
    age.saturating_sub(begins_at).div_duration_f64(span).min(1.0)
}

#[cfg(test)]
mod tests {
    use tollway_protocol::Version;

    use super::*;

    #[test]
    fn idle_cores_have_until_the_next_block_but_no_longer_than_one_core_would_take() {
        for (case, version, k, weight, age_ms, percent) in [
            ("it has just begun", Version::SLICES, 3, 45_000, 150, 0),
            ("half way", Version::SLICES, 3, 45_000, 332, 50),
            ("a node that is behind", Version::SLICES, 3, 45_000, 600, 100),
            ("one core's pace", Version::SLICES, 3, 4000, 212, 50),
            ("a short one", Version::SLICES, 3, 400, 0, 100),
            ("the next block needs it", Version::SLICES, 1, 45_000, 0, 100),
            ("whole blocks", Rules::default().version, 3, 45_000, 0, 100),
        ] {
            let rules = Rules { version, k, burn_us: 25, ..Rules::default() };
            let part = idle_cores_part(&rules, weight, Duration::from_millis(age_ms));
            assert_eq!((100.0 * part).round() as u32, percent, "{case}");
        }
    }

    #[test]
    fn only_a_long_execution_with_time_to_spare_waits_for_its_blocks_commit() {
        for (case, k, weight, age_ms, delay_ms) in [
            ("half an interval", 3, 500, 40, 60),
            ("a short one", 3, 50, 40, 0),
            ("no time to spare", 3, 850, 40, 0),
            ("a node that is behind", 3, 500, 300, 0),
            ("the next block needs it", 1, 500, 40, 0),
        ] {
            let (rules, age) = (Rules { k, ..Rules::default() }, Duration::from_millis(age_ms));
            assert_eq!(execution_delay(&rules, weight, 1000, age).as_millis(), delay_ms, "{case}");
        }
    }
}
