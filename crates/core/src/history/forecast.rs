//! For how many days a disk will last, at the rate at which it has been filling.

use std::{collections::VecDeque, time::Duration};

const DAY: Duration = Duration::from_secs(24 * 3600);

/// It goes by the last day, so that a rush hour counts for no more than its part.
#[derive(Default)]
pub struct DiskForecast {
    /// The time since the node started, and the bytes that were free.
    samples: VecDeque<(Duration, u64)>,
}

impl DiskForecast {
    /// Long enough for a snapshot or a pruned file to change little.
    pub const INTERVAL: Duration = Duration::from_secs(600);

    /// `None` if the disk is no fuller than it was.
    pub fn days_left(&mut self, now: Duration, free_bytes: u64) -> Option<u32> {
        self.samples.retain(|&(at, _)| at + DAY >= now);
        // From when it was emptiest, or making room once would hide a day's growth.
        let emptiest = self.samples.iter().map(|&(_, free)| free).max();
        let span = now - self.samples.front().map_or(now, |&(at, _)| at);
        self.samples.push_back((now, free_bytes));
        let used = emptiest?.checked_sub(free_bytes).filter(|&used| used > 0)?;
        Some((free_bytes as f64 / used as f64 * span.div_duration_f64(DAY)) as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_days_left_go_by_what_the_last_day_used() {
        let mut forecast = DiskForecast::default();
        for (hours, free_bytes, days) in [
            (0, 1000, None),
            (6, 1000, None),
            (12, 950, Some(9)),
            (24, 950, Some(19)),
            (48, 940, Some(94)),
            (49, 5000, None),
            (72, 4900, Some(49)),
        ] {
            assert_eq!(forecast.days_left(DAY * hours / 24, free_bytes), days, "after {hours} h");
        }
    }
}
