//! A token bucket of bytes, kept as the time at which it will be full again.

use std::time::{Duration, SystemTime};

#[derive(Clone, Copy)]
pub struct Allowance {
    bytes_a_second: f64,
    burst: Duration,
    full_at: SystemTime,
}

impl Allowance {
    pub fn new(bytes_a_second: f64, burst_bytes: usize) -> Self {
        let burst = Duration::from_secs_f64(burst_bytes as f64 / bytes_a_second);
        Self { bytes_a_second, burst, full_at: SystemTime::UNIX_EPOCH }
    }

    /// Spends `bytes`, and returns how long it will take to make up for any overdraft.
    pub fn spend(&mut self, bytes: usize, now: SystemTime) -> Duration {
        let cost = Duration::from_secs_f64(bytes as f64 / self.bytes_a_second);
        self.full_at = self.full_at.max(now) + cost;
        self.full_at.duration_since(now + self.burst).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_is_free_and_more_is_made_up_for_at_the_rate() {
        let mut allowance = Allowance::new(100.0, 200);
        for (case, second, bytes, overdraft_seconds) in [
            ("the burst", 10, 200, 0),
            ("beyond it", 10, 300, 3),
            ("made up for in part", 12, 0, 1),
            ("no more than a burst is saved up", 1000, 300, 1),
        ] {
            let now = SystemTime::UNIX_EPOCH + Duration::from_secs(second);
            assert_eq!(allowance.spend(bytes, now).as_secs(), overdraft_seconds, "{case}");
        }
    }
}
