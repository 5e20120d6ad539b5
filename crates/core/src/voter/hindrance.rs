//! Why a validator that is current may still cast no vote that counts.

use std::time::Duration;

use tollway_protocol::{Height, Timestamp};

use crate::chain::Chain;

/// A validator is left behind once others are both this many blocks ahead and this long.
pub(super) const BLOCKS_BEHIND_MAX: u64 = 4;
const TIME_BEHIND_MAX: Duration = Duration::from_secs(2);

/// How far beyond its tolerance a committed block may be ahead of the clock. Votes wait that long.
const CLOCK_BEHIND_MAX: Duration = Duration::from_secs(1);

/// A disk hangs once one change has taken this long.
pub const DISK_WAIT_MAX: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hindrance {
    /// Others have committed far beyond any block that it could vote for.
    LeftBehind,
    /// The last committed block is dated this far ahead of its clock.
    ClockBehind(Duration),
    /// A vote has been waiting for the disk for this long.
    DiskHangs(Duration),
}

impl Hindrance {
    pub fn of_disk(waited: Duration) -> Option<Self> {
        (waited > DISK_WAIT_MAX).then_some(Self::DiskHangs(waited))
    }

    /// Some honest validator has committed up to `proven`.
    pub fn find(chain: &Chain, proven: Height, now: Timestamp) -> Option<Self> {
        let (rules, top) = (chain.epoch().rules(), chain.entries().next_back()?.header().height);
        let (ahead, blocks) = (chain.ordered()?.time.since(now), proven.above(top));
        let blocks_in_time = TIME_BEHIND_MAX.div_duration_f64(rules.block_interval()) as u64;
        if ahead > rules.clock_tolerance() + CLOCK_BEHIND_MAX {
            Some(Self::ClockBehind(ahead))
        } else if blocks > BLOCKS_BEHIND_MAX.max(blocks_in_time) {
            Some(Self::LeftBehind)
        } else {
            None
        }
    }
}
