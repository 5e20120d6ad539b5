//! Bounds on spreading transfers before they are ordered.
//!
//! The durations here cover network delays, so they do not scale with the block interval.

use std::time::Duration;

use tollway_protocol::{Rules, limits::BATCH_TRANSFERS_MAX};

/// The least time between two frames. Each is a message to every node, so the tick grows with the
/// network, within these bounds.
pub const TICK_A_VALIDATOR: Duration = Duration::from_micros(80);
pub const TICK_MIN: Duration = Duration::from_millis(4);
pub const TICK_MAX: Duration = Duration::from_millis(10);

/// For this long before a block is due, frames go every tick.
pub const FRAME_RUSH: Duration = Duration::from_millis(65);

/// After a block of more than this part of the budget, a large committee's cores are worth more than that rush.
pub const CROWDED_PART: f64 = 0.75;

/// The longest that a validator of a small committee holds back news, and the longest that it is silent without any.
pub const FRAME_PAUSE_MAX: Duration = Duration::from_millis(40);
pub const HEARTBEAT: Duration = Duration::from_millis(250);

/// With slices it is halved, so that a dead leader is noticed sooner. Release 0.3.0 cannot run such a network.
pub fn heartbeat(has_slices: bool) -> Duration {
    if has_slices { HEARTBEAT / 2 } else { HEARTBEAT }
}

/// The budget and the room in a frame count for this long.
pub const FRAME_MEMORY: Duration = Duration::from_secs(1);

/// How long a missing batch has to arrive unasked, and then how often one more peer is asked for it, at least.
pub const REPAIR_TICK: Duration = Duration::from_millis(20);

/// A request that has had no answer for this long is taken to be lost with its connection.
pub const REQUEST_LOST: Duration = Duration::from_millis(500);

/// The most transfers in one answer, which keeps it under a megabyte.
pub const ANSWER_TRANSFERS_MAX: u64 = 7 * BATCH_TRANSFERS_MAX as u64;

/// A leader that had to supply more than that of one cut, cuts only what is ready for so many intervals.
pub const AHEAD_PAUSE_INTERVALS: u32 = 128;

/// For so many of the f validators that may fail, a cut waits for one holder fewer than a quorum. If they all do,
/// that leaves out the slowest sixth of the rest.
pub const FAULTS_A_SPARED_HOLDER: usize = 3;

/// What cannot wait is spread over the free threads, in checks of at least this many signatures.
pub const CHECK_APART_TRANSFERS: u64 = 128;

/// Opening this many transfers takes about as long as verifying one.
pub const OPENINGS_A_SIGNATURE: u64 = 12;

/// The most block intervals for which a lane that has forked stays closed. The least is half as many.
pub const CLOSED_INTERVALS: u32 = 7200;

/// Lanes are filled at least this part of an interval ahead of time, to cover the batches in transit and an
/// error in the budget. Under overload, every transfer waits that much longer in its lane.
pub const HEAD_START_INTERVALS: f64 = 0.25;

/// How many times faster than any honest lane a lane may become ready, or be repaired from one peer.
pub const CATCH_UP_FACTOR: f64 = 1.1;

/// A block takes batches whole, so they must be small beside its budget if it is to be filled.
pub const BATCHES_A_BUDGET_MIN: u64 = 16;

/// All lanes together carry at most this many blocks in an interval. Gateways that are flooded at once
/// all see the same room, and so take only a little too much before they see one another's batches.
pub const WINDOWS_BLOCKS_MAX: u64 = 5;

/// A node that is catching up keeps this many windows of what each gateway sends, in so many times as many
/// batches as usual. With the default rules that is 20 s at 90,000 transfers a second, and at most 270 MB.
pub const RECOVERING_WINDOWS: u64 = 4;
pub const RECOVERING_BATCHES_FACTOR: u64 = 16;

/// What a block refuses takes none of its room, up to the block's size over this. That is enough for f lanes
/// of nothing but junk.
pub const JUNK_DIVISOR: u64 = 2;

/// No lane is verified deeper than so many budgets: one for the block that is being committed, and one for the next.
pub const REACHED_BUDGETS: u64 = 2;

/// A block of more than so many budgets is overfull. Validators see the budget a little differently.
pub const OVERFULL_BUDGETS: f64 = 1.25;

/// Where disks are so slow that a batch expires before its deadline, a lane is overdue once its owed batches
/// have expired so many times in a row. One time can be a slow gateway's fault.
pub const LAPSES_MAX: u32 = 3;

/// The longest batch is the window over this, though never shorter than [`LONGEST_BATCH_MIN`].
const BATCHES_A_WINDOW: u64 = 32;
const LONGEST_BATCH_MIN: u64 = 64;

/// How much one lane may carry and hold. Every node works out the same from genesis.
#[derive(Clone, Copy, Debug)]
pub struct LaneLimits {
    pub lanes: u64,
    pub interval: Duration,
    /// The most transfers that a lane carries in a block interval.
    pub window: u64,
    /// The most transfers in one of its batches.
    pub batch_length: u64,
    /// The most batches that a node keeps of it. No cut of all lanes can then be too long for a block.
    pub batches_kept: u64,
}

impl LaneLimits {
    pub fn new(rules: &Rules, validators: usize) -> Self {
        let lanes = validators as u64;
        let windows = u64::from(rules.lanes_transfers_max)
            .min(WINDOWS_BLOCKS_MAX * u64::from(rules.block_transfers_max));
        let window = (windows / lanes).max(LONGEST_BATCH_MIN);
        Self {
            lanes,
            interval: rules.block_interval(),
            window,
            batch_length: (window / BATCHES_A_WINDOW)
                .clamp(LONGEST_BATCH_MIN, BATCH_TRANSFERS_MAX as u64),
            batches_kept: u64::from(rules.block_batches_max) / lanes,
        }
    }

    /// The most transfers that a node keeps of a lane, beyond its committed tip.
    pub fn transfers_kept(&self) -> u64 {
        2 * self.window
    }

    /// The most transfers and batches that a gateway has uncommitted. The rest of what is kept is
    /// slack for a node that sees each commit later than the gateway does.
    pub fn transfers_written(&self) -> u64 {
        self.transfers_kept() * 3 / 4
    }

    pub fn batches_written(&self) -> u64 {
        (self.batches_kept * 3).div_ceil(4)
    }

    /// How many transfers of a lane may become ready at once. An honest one sends half as many.
    pub fn burst(&self) -> u64 {
        2 * self.batch_length
    }

    /// The most transfers in one answer. A lane that becomes ready as fast as it may gets no further
    /// ahead of a node than this in a round of repair.
    ///
    /// An answer is full if the longest batch might not fit in it too. So there is room for two, or
    /// one transfer would pass for a full answer.
    pub fn answer_length(&self) -> u64 {
        (self.window / 4).clamp(2 * self.batch_length, ANSWER_TRANSFERS_MAX)
    }

    /// The least time between two frames that have no full batch.
    pub fn tick(&self) -> Duration {
        (TICK_A_VALIDATOR * self.lanes as u32).clamp(TICK_MIN, TICK_MAX)
    }

    /// The longest that a validator holds back claims and vouches. Each node gets n² of them in that time.
    pub fn report_pause(&self) -> Duration {
        (9 * TICK_A_VALIDATOR * self.lanes as u32).min(self.interval / 4)
    }

    /// The longest pause between frames that have news. Each costs the network n² messages.
    pub fn frame_pause_max(&self) -> Duration {
        FRAME_PAUSE_MAX.max(self.report_pause())
    }

    /// How long a node waits for others to vouch for a batch that it has opened. They have to verify it,
    /// wait for a frame, and send that.
    pub fn vouch_patience(&self) -> Duration {
        self.report_pause() + self.frame_pause_max() * 3 / 2 + FRAME_PAUSE_MAX * 3 / 2
    }

    /// For this long before its cut, a leader waits for no vouch.
    pub fn leader_rush(&self) -> Duration {
        self.tick() + self.interval / 16
    }

    /// Transfers a second, at one window in each interval.
    pub fn rate(&self) -> f64 {
        self.window as f64 / self.interval.as_secs_f64()
    }
}
