//! Which blocks have outlived a node's `retention`. A node and its backup both ask here.

use std::time::Duration;

use tollway_protocol::{ChainSpec, Height, Timestamp};

use super::limits::RETENTION_SLACK;

#[derive(Clone, Copy, Debug)]
pub struct Expiry {
    pub period: Duration,
    pub block_interval: Duration,
}

/// A starting node needs the ids in two lifetimes of blocks, and time to fetch them.
pub fn least_retention(lifetime: Duration) -> Duration {
    (lifetime + RETENTION_SLACK).max(3 * lifetime)
}

impl Expiry {
    pub fn new(retention: Duration, spec: &ChainSpec) -> Self {
        Self {
            period: retention.max(least_retention(spec.longest_lifetime())),
            block_interval: spec.epoch_at(Height::GENESIS).rules().block_interval(),
        }
    }

    /// The lowest block that has not expired, given the newest block's height and time. `lowest_since`
    /// gives the lowest block of a time or later.
    ///
    /// A block has to be a period old by the chain's time and also by the number of blocks since, because
    /// nobody could fetch it or ask about it while the chain stood still.
    pub fn first_unexpired(
        self,
        (top, time): (Height, Timestamp),
        lowest_since: impl FnOnce(Timestamp) -> Height,
    ) -> Height {
        let by_time = lowest_since(time.minus(self.period));
        let by_count = top.minus(self.period.div_duration_f64(self.block_interval) as u64);
        by_time.min(by_count).max(Height(1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_expires_only_when_it_is_old_both_by_time_and_by_count() {
        let second = Duration::from_secs(1);
        let expiry = Expiry { period: 10 * second, block_interval: second };
        // The newest block, the milliseconds between blocks, and the lowest block to keep.
        for (top, apart_ms, expected) in
            [(30, 1000, 20), (30, 5000, 20), (30, 500, 10), (5, 1000, 1)]
        {
            let newest = (Height(top), Timestamp(top * apart_ms));
            let lowest_since = |time: Timestamp| Height(time.0.div_ceil(apart_ms));
            assert_eq!(expiry.first_unexpired(newest, lowest_since), Height(expected));
        }
    }
}
