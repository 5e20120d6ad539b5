//! When to execute a notarized block, so that it is least in the way of commits.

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
    // With a smaller k, the next block waits for this one's state. With slices, some commit is always under way.
    if rules.k < 2 || rules.slices() > 1 || !(COMMIT_PART / 2.0..1.0 - COMMIT_PART).contains(&part)
    {
        return Duration::ZERO;
    }
    rules.block_interval().mul_f64(COMMIT_PART).saturating_sub(age)
}

/// How much longer ordinary threads leave a block's burn to those of the idle class, which have `taken` this part
/// of it so long `after` they began. `None` once they have taken all, or have fallen behind.
///
/// The kernel moves a thread that wakes to a core of the idle class, as to a free one. Beside ordinary threads it
/// stays where it was, behind other work for votes. The idle class has to keep half of the floor's pace, and to
/// end within an interval.
pub fn burn_pause(rules: &Rules, weight: u32, taken: f64, after: Duration) -> Option<Duration> {
    let intervals = 2.0 * f64::from(weight) / f64::from(rules.block_transfers_floor.max(1));
    let allowed = rules.block_interval().mul_f64(intervals.min(1.0));
    let keeps_pace = after < allowed.mul_f64(taken + 1.0 / 16.0);
    (rules.k >= 2 && rules.slices() > 1 && taken < 1.0 && keeps_pace).then(|| allowed / 128)
}

#[cfg(test)]
mod tests {
    use tollway_protocol::Version;

    use super::*;

    #[test]
    fn the_burn_is_left_to_idle_cores_only_while_they_keep_pace_and_a_slice_can_gain() {
        let floor = Rules { block_transfers_floor: 1000, ..Rules::default() };
        let sliced = Rules { version: Version::SLICES, ..floor };
        for (case, rules, weight, taken, after_ms, is_left) in [
            ("at the start", sliced, 600, 0.0, 10, true),
            ("on time", sliced, 600, 0.5, 250, true),
            ("starved from the start", sliced, 600, 0.0, 40, false),
            ("fallen behind", sliced, 600, 0.5, 300, false),
            ("a small block is due sooner", sliced, 100, 0.5, 60, false),
            ("all taken", sliced, 600, 1.0, 250, false),
            ("whole blocks", floor, 600, 0.5, 100, false),
            ("the next block needs it", Rules { k: 1, ..sliced }, 600, 0.5, 100, false),
        ] {
            let pause = burn_pause(&rules, weight, taken, Duration::from_millis(after_ms));
            assert_eq!(pause.is_some(), is_left, "{case}");
        }
        assert_eq!(execution_delay(&sliced, 500, 1000, Duration::ZERO), Duration::ZERO);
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
