//! How long a certificate takes on a chain that commits in slices.
//!
//! With whole blocks, a wait of an interval is normal however quick the last ones were. With slices it is not,
//! but they thin out under load. So the limit follows the waits, as TCP's timeout follows round trips (RFC 6298).

use std::time::Duration;

use tollway_protocol::Header;

#[derive(Default)]
pub(super) struct Waits {
    /// The moving averages of the wait, and of how far each is from that. `None` until a slice has been seen.
    averages: Option<(Duration, Duration)>,
}

impl Waits {
    /// A transfer's first request has brought a certificate with this header.
    pub fn on_certified(&mut self, header: &Header, wait: Duration) {
        self.averages = match self.averages {
            Some((mean, deviation)) => {
                Some(((7 * mean + wait) / 8, (3 * deviation + mean.abs_diff(wait)) / 4))
            }
            None => header.is_slice().then_some((wait, wait / 2)),
        };
    }

    /// By how much this wait was longer than most.
    pub fn excess(&self, wait: Duration) -> Duration {
        let usual = self.averages.map_or(wait, |(mean, deviation)| mean + deviation);
        wait.saturating_sub(usual)
    }

    /// A wait that few exceed, if the chain has slices.
    pub fn longest_usual(&self) -> Option<Duration> {
        self.averages.map(|(mean, deviation)| mean + 4 * deviation)
    }
}
