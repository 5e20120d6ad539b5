//! Bounds on downloading. `journal/one-fetcher.md` has the measurements.

use std::time::Duration;

// The window

/// The speed that is supposed until answers show it, and the least that is ever supposed.
pub const FIRST_BYTES_A_SECOND: f64 = 500_000.0;
pub const BYTES_A_SECOND_MIN: f64 = 10_000.0;

/// The window holds this much of the link's time beside two round trips. It covers the peers' disks.
pub const QUEUE_TIME: Duration = Duration::from_millis(100);

/// The upper bound fills 1 Gbit/s with round trips of a second.
pub const WINDOW_BYTES_MIN: usize = 32 << 10;
pub const WINDOW_BYTES_MAX: usize = 256 << 20;

/// Each purpose may have this many requests however long their answers, so that one crosses while
/// the next is asked for.
pub const REQUESTS_MIN: usize = 2;

/// Unanswered requests to one peer. It queues a few more, for other questions.
pub const REQUESTS_A_PEER_MAX: usize = 56;

/// Requests ask for at most this many times the link's speed, but for a burst of so long.
pub const PACE_FACTOR: u32 = 2;
pub const PACE_BURST: Duration = Duration::from_millis(10);

pub const PIECES_A_WINDOW: usize = 8;
pub const PIECE_BYTES_MIN: usize = 16 << 10;

// Measuring

/// The answers by which the usual delay and the round trip are judged.
pub const RECENT_ANSWERS: usize = 9;

/// A longer round trip moves the known one by this part of the difference.
pub const ROUND_TRIP_SMOOTHING: u32 = 4;
pub const ROUND_TRIP_MAX: Duration = Duration::from_secs(2);

/// Timers tell no less.
pub const TIMER_STEP: Duration = Duration::from_millis(1);

// Choosing peers, and waiting for them

/// Peers that answer within this time are asked equally often, which spreads the load.
pub const QUICK_ANSWER: Duration = Duration::from_millis(20);

/// A peer that refuses, lies or is late counts as this many times slower than is usual. Each further
/// time doubles that, up to this many times more.
pub const FAILURE_FACTOR: u32 = 32;

/// An answer is late after this many times as long as it should take, and the slack.
pub const LATE_FACTOR: u32 = 2;
pub const LATE_SLACK: Duration = Duration::from_millis(60);

/// The speed may be a guess, so it puts a probe off by no more than this.
pub const PROBE_CROSSING_MAX: Duration = Duration::from_millis(200);

/// The wait between probes doubles after so many, and so many times at most.
pub const PROBES_A_DOUBLING: u32 = 2;
pub const PROBE_DOUBLINGS_MAX: u32 = 6;

/// How long a peer has to answer, on top of the time that the link needs, which counts up to the second bound.
pub const ANSWER_TIMEOUT: Duration = Duration::from_secs(4);
pub const CROSSING_MAX: Duration = Duration::from_secs(20);
