//! Bounds on spreading transfers before they are ordered.
//!
//! The durations here cover network delays, so they do not scale with the block interval.

use std::time::Duration;

use tollway_protocol::limits::BATCH_TRANSFERS_MAX;

/// The least time between two batches, or two reports to a leader. Each is a message to or from
/// every validator, so the tick grows with the network, within these bounds.
pub const TICK_A_VALIDATOR: Duration = Duration::from_micros(80);
pub const TICK_MIN: Duration = Duration::from_millis(2);
pub const TICK_MAX: Duration = Duration::from_millis(10);

/// While a block is overdue, messages go a tick and the block interval over this apart.
pub const OVERDUE_DIVISOR: u32 = 16;

/// For this long before a block is due, batches are sent every tick.
pub const BATCH_RUSH: Duration = Duration::from_millis(65);

/// How long before a block is due its leader gets the first report, and then one every tick.
pub const REPORT_LEAD: Duration = Duration::from_millis(150);
pub const REPORT_RUSH: Duration = Duration::from_millis(25);

/// Batches that one validator reports in one view.
pub const REPORTED_BATCHES_MAX: usize = 16_384;

/// A proposal or report for a view further than this from ours is dropped.
pub const VIEWS_AWAY_MAX: u64 = 4;

/// Signatures checked in one go. More gain little, and keep the first waiting.
pub const CHECK_TOGETHER_TRANSFERS: usize = 1024;

/// A batch waits for others to be checked with for the batching delay over this.
pub const CHECK_DELAY_DIVISOR: u32 = 8;

/// What all the validators' gateways together may have unordered. Each has an equal part as its
/// window, which among 100 is nearly what a link of 1 Gbit/s can send to all in a block's time.
const WINDOWS_TRANSFERS: u64 = 480_000;

/// Receiving a batch is as much work as checking this many transfers.
const BATCH_WORK_MIN: u64 = 16;

/// A short batch is charged enough that a lane's share has room for at most this many.
const LANE_BATCHES_MAX: u64 = 1024;

/// A batch that this many blocks have passed over is dropped. So a lane can have a node check at
/// most its share of the pool in vain in this many blocks.
pub const POOL_AGE_BLOCKS: u64 = 16;

/// For this many blocks, the pool remembers which batches were ordered.
pub const POOL_MEMORY_BLOCKS: usize = 8;

/// How long a lane that sent a forged or malformed batch is ignored.
pub const LANE_BAN: Duration = Duration::from_secs(30);

/// What receiving and checking a batch of this many transfers takes, in transfers.
pub fn batch_work(transfers: usize) -> u64 {
    BATCH_WORK_MIN.max(transfers as u64)
}

/// How much each lane may hold, in transfers. Every node works out the same from genesis.
#[derive(Clone, Copy)]
pub struct LaneLimits {
    /// A gateway sends a batch only while its lane holds less than this.
    pub window: u64,
    /// A node takes a batch only while the lane's batches cost less than this.
    pub share: u64,
}

impl LaneLimits {
    pub fn new(validators: usize) -> Self {
        let window = WINDOWS_TRANSFERS / validators as u64;
        Self { window, share: 2 * (window + BATCH_TRANSFERS_MAX as u64) }
    }

    /// How much of its lane's share a batch of this many transfers takes.
    pub fn cost(&self, transfers: usize) -> u64 {
        batch_work(transfers).max((self.share / LANE_BATCHES_MAX).min(BATCH_TRANSFERS_MAX as u64))
    }
}
