//! How fast lanes are filled.
//!
//! A lane is first in, first out, and knows nothing of clients. So the lanes together hold little
//! more than one block, and a backlog waits in the gateways' fair queues. They are filled evenly over
//! the interval: a burst after each block would put every later arrival behind a full block.

use std::time::Duration;

use tollway_protocol::Timestamp;

use super::{
    LaneLimits, Room,
    limits::{BATCHES_A_BUDGET_MIN, FRAME_PAUSE_MAX, WINDOWS_BLOCKS_MAX},
};

/// What the lanes hold at one moment, in transfers.
#[derive(Clone, Copy, Debug)]
pub struct Load {
    pub limits: LaneLimits,
    /// The two parts of the [`Budget`](super::Budget), and how many lanes share it.
    pub budget: u64,
    pub executable: u64,
    pub sharers: u64,
    /// Whether this node has yet to execute a block that tells its speed.
    pub is_budget_a_guess: bool,
    /// What waits in this node's lane, and in all the others.
    pub own: u64,
    pub others: u64,
    /// As much of the others' as a cut would take before this lane's next batch.
    pub rivals: u64,
    /// The time of the last committed block, and the block intervals since then.
    pub time: Timestamp,
    pub intervals: f64,
    /// The most of those intervals that the lanes are filled for.
    pub intervals_max: f64,
    /// The intervals by which this node's lane is filled ahead of time.
    pub head_start: f64,
    /// Most lanes have a batch that has waited this long for a block. Liars are too few to set it.
    pub usual_wait: Duration,
    /// The time until this node's next frame, for which a batch that is not full waits.
    pub next_frame_in: Duration,
    /// How long clients' signatures may wait for others to be checked with, and still reach the same block.
    pub gathering: Duration,
    /// Whether frames are kept few, to spare the cores.
    pub is_crowded: bool,
    /// Whether this node's lane has lately carried so much junk that others verify only its equal part.
    pub is_wasteful: bool,
    /// Whether this node's lane has been proved to fork.
    pub is_closed: bool,
}

/// What waits for this node's lane.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Queued {
    pub transfers: u64,
    /// Those of them that followers have forwarded.
    pub forwarded: u64,
    /// How many addresses take turns, counting all followers as one whether or not any is waiting.
    pub addresses: u64,
    /// How many followers share those turns.
    pub forwarders: u64,
}

impl Load {
    /// How many more transfers this node's lane may hold now: what the lanes together are short of
    /// the allowance, or what this one is short of its equal part. A cut fills all lanes to one level, so
    /// deeper ones count only that far. Otherwise liars would get all the room that honest lanes leave.
    pub fn room(&self) -> u64 {
        let intervals = self.head_start + self.intervals.min(self.intervals_max);
        let allowance = |budget: u64| (budget as f64 * intervals).ceil() as u64;
        let surplus = allowance(self.executable).saturating_sub(self.rivals);
        let part = allowance(self.budget).div_ceil(self.sharers);
        let most = if self.is_wasteful { part } else { part.max(surplus) };
        most.min(self.limits.transfers_written()).saturating_sub(self.own)
    }

    /// The most transfers that an honest lane carries in an interval: a window, or less if the budget
    /// is far below the largest block. No lane is checked or becomes ready much faster. Otherwise junk
    /// would take the same cores however small the budget, and make it smaller still.
    pub fn window(&self) -> u64 {
        self.limits.window.min(WINDOWS_BLOCKS_MAX * self.equal_part())
    }

    /// How far beyond a lane's ready batches a node checks. An honest lane needs that much only if its
    /// batches take half an interval to become ready.
    pub fn checked_ahead(&self) -> u64 {
        self.window() / 2
    }

    /// The most transfers a second that this node's lane sends.
    pub fn rate(&self) -> f64 {
        self.window() as f64 / self.limits.interval.as_secs_f64()
    }

    /// How many the pace allows in the longest pause between frames.
    pub fn paced(&self) -> u64 {
        ((self.rate() * FRAME_PAUSE_MAX.as_secs_f64()) as u64).max(self.batch_length_max())
    }

    /// How many more transfers the lane may hold within its equal part, which even a full block takes.
    /// Only this is lent to other validators. Every lane sees the rest of the allowance, and would lend it too.
    pub fn spare(&self) -> u64 {
        Self { rivals: u64::MAX, ..*self }.room()
    }

    /// How many more places other validators may take even in a full lane, if they have so many `held`.
    /// In all lanes together that is one lane's worth, for those that cannot write their own.
    pub fn guaranteed(&self, held: u64) -> u64 {
        Self { budget: self.equal_part(), own: held, ..*self }.spare()
    }

    /// The spare room that the lane can soon fill, less what so many `queued` transfers will take.
    pub fn to_lend(&self, queued: u64) -> u64 {
        self.spare().min(self.paced()).saturating_sub(queued)
    }

    /// How many the lane can send before the longest pause between frames is over.
    pub fn room_soon(&self) -> u64 {
        self.room().min(self.paced())
    }

    /// What to offer forwarders. Offering more than they can soon be served would only have them give
    /// up, and hand the same transfers to another lane.
    pub fn offer(&self, queued: Queued) -> Room {
        let spare = self.to_lend(queued.transfers);
        if spare > 0 {
            return Room::Spare(spare as u32);
        }
        // Enough to keep the forwarders' turns in use until the next offer has been sent and taken up.
        let wait = 2 * FRAME_PAUSE_MAX;
        let soon = self.equal_part() as f64 * wait.div_duration_f64(self.limits.interval);
        let turns = (soon.ceil() as u64).div_ceil(queued.addresses.max(1));
        let left = turns.saturating_sub(queued.forwarded).div_ceil(queued.forwarders.max(1));
        // Followers take turns, so one that ignores its offers must not use up the others'. This many
        // have their turns in half of that wait, however long the others' queues are.
        let least = turns.div_ceil(2 * (queued.forwarders + 1));
        Room::Turns(left.max(least) as u32)
    }

    /// How long ago the last committed block's time was.
    pub fn age(&self) -> Duration {
        self.limits.interval.mul_f64(self.intervals)
    }

    /// One lane's part of a block, if all are full.
    pub fn equal_part(&self) -> u64 {
        self.budget.div_ceil(self.sharers)
    }

    /// A batch that is longer than an equal part could wait for many full blocks.
    pub fn batch_length_max(&self) -> u64 {
        (self.budget / BATCHES_A_BUDGET_MIN)
            .min(self.equal_part())
            .clamp(1, self.limits.batch_length)
    }
}

/// A token bucket, counted in transfers.
#[derive(Clone, Copy)]
pub(super) struct Bucket {
    rate: f64,
    burst: f64,
    tokens: f64,
}

impl Bucket {
    /// It gains `rate` tokens a second, and starts full.
    pub fn new(rate: f64, burst: u64) -> Self {
        Self { rate, burst: burst as f64, tokens: burst as f64 }
    }

    pub fn set_pace(&mut self, rate: f64, burst: u64) {
        (self.rate, self.burst) = (rate, burst as f64);
    }

    pub fn refill(&mut self, elapsed: Duration) {
        self.refill_over(elapsed);
        self.tokens = self.tokens.min(self.burst);
    }

    /// For one who looks only now and then at demand that came all through `elapsed`. Those tokens
    /// would have been spent as they came, so they do not overflow until the next refill.
    pub fn refill_over(&mut self, elapsed: Duration) {
        self.tokens = self.tokens.min(self.burst) + self.rate * elapsed.as_secs_f64();
    }

    pub fn tokens(&self) -> u64 {
        self.tokens as u64
    }

    /// Takes all of `count` tokens, or none.
    pub fn take(&mut self, count: u64) -> bool {
        let has_enough = count <= self.tokens();
        if has_enough {
            self.tokens -= count as f64;
        }
        has_enough
    }
}
