//! A limit on one peer's bytes a second, by the host's clock so that a simulation repeats.

use std::{
    num::NonZeroU32,
    time::{Duration, SystemTime},
};

use governor::{
    Quota, RateLimiter,
    clock::Clock,
    middleware::NoOpMiddleware,
    state::{InMemoryState, NotKeyed},
};
use tollway_host::Host;

pub struct RateLimit {
    limiter: RateLimiter<NotKeyed, InMemoryState, HostClock, NoOpMiddleware<SystemTime>>,
    burst: NonZeroU32,
}

impl RateLimit {
    /// One validator's equal part of `total_bytes_a_second`.
    pub fn new(host: Host, total_bytes_a_second: u32, validators: usize, burst: usize) -> Self {
        let a_byte = (Duration::from_secs(validators as u64) / total_bytes_a_second)
            .max(Duration::from_nanos(1));
        let burst = NonZeroU32::new(burst as u32).expect("a burst has some bytes");
        let quota = Quota::with_period(a_byte).expect("the period is not zero");
        Self {
            limiter: RateLimiter::direct_with_clock(quota.allow_burst(burst), HostClock(host)),
            burst,
        }
    }

    /// Takes `bytes`, up to a whole burst, or says how long it is until they are there.
    pub fn take(&self, bytes: usize) -> Result<(), Duration> {
        let Some(bytes) = NonZeroU32::new(bytes as u32) else { return Ok(()) };
        let taken = self.limiter.check_n(bytes.min(self.burst)).expect("it is within the burst");
        taken.map_err(|not_yet| not_yet.wait_time_from(self.limiter.clock().now()))
    }
}

struct HostClock(Host);

impl Clock for HostClock {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.0.clock()
    }
}

#[cfg(test)]
mod tests {
    use tollway_host::testing::Testbed;

    use super::*;

    #[test]
    fn a_burst_is_free_and_more_waits_for_the_hosts_clock() {
        Testbed::run(4, 3, async |Testbed { host, .. }| {
            let rate = RateLimit::new(host.clone(), 400, 4, 200);
            for _ in 0..2 {
                assert_eq!(
                    [200, 150].map(|n| rate.take(n)),
                    [Ok(()), Err(Duration::from_millis(1500))]
                );
                host.sleep(Duration::from_secs(1)).await;
                assert_eq!([110, 100].map(|n| rate.take(n).is_ok()), [false, true]);
                host.sleep(Duration::from_secs(10)).await;
            }
        });
    }
}
