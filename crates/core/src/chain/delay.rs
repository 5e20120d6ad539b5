//! When to begin executing a notarized block.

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

#[cfg(test)]
mod tests {
    use super::*;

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
