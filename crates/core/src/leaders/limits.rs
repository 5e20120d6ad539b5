//! Bounds on how slow a leader may be.

use std::time::Duration;

use tollway_protocol::Rules;

/// What an honest leader needs beside the network's delays: to repair a batch that liars kept from it,
/// and for the slowest voter to derive its block and sync its votes. A leader can also add
/// this much to every wait. `journal/leaders.md` has the measurements.
pub const ALLOWANCE: Duration = Duration::from_millis(150);

/// A commit takes two round trips. The rest is for their variation, and for repair.
pub const ROUND_TRIPS_ALLOWED: u32 = 3;

/// With k = 0 the leader executes its block before sending it, and then the voters do.
pub fn execution_allowance(rules: &Rules) -> Duration {
    if rules.k == 0 { rules.block_interval() } else { Duration::ZERO }
}

/// The part of a bound that is for the rest of a commit, once a majority have backed the block. That takes
/// one of its round trips. The leader has the others, and all that is allowed for execution.
pub fn quorums_part(rules: &Rules, bound: Duration) -> Duration {
    bound.saturating_sub(execution_allowance(rules)) / ROUND_TRIPS_ALLOWED
}

/// Strikes multiply a round trip only up to this length. The rest is added to the bound as it is.
pub const MULTIPLIED_ROUND_TRIP_MAX: Duration = Duration::from_millis(30);

/// Each block may take the interval over this longer than the interval, so that rare delays are forgiven.
pub const SLIP_DIVISOR: u32 = 20;

/// A delay is the median of so many samples.
pub const DELAY_SAMPLES: usize = 5;

/// A complaint stands for this long after its cause has gone. So a leader cannot be late for one half
/// of the validators and then for the other, and yet rare delays do not add up over a term.
pub const COMPLAINT_LASTS: Duration = Duration::from_secs(2);

/// A complaint also covers up to so many silent successors, so each costs only its round of votes.
pub const SUCCESSORS_COVERED: usize = 3;

/// With slices a term's views last about a minute, and eight times as long under a leader that cuts none. So
/// a term also ends after so many block intervals, and no sooner than they take at half a second each.
pub const SLICED_TERM_INTERVALS: u32 = 160;

/// So many evictions leave the bound as it is: a short row of liars says nothing about the network.
pub const STRIKES_FREE: u32 = 3;

/// Each further one multiplies the bound by [`STRIKE_FACTOR`], up to this many in all. It is then about two seconds,
/// and only late terms raise it further.
pub const STRIKES_QUICK: u32 = 9;
pub const STRIKE_FACTOR: f64 = 1.5;

/// The bound grows at most so many times, to about half a minute. No transfer would outlive longer views.
pub const GROWTH_MAX: f64 = 180.0;

/// Ending a term takes one sync and one round of votes. A commit takes about so many times that.
pub const OVERRUNS_ALLOWED: u32 = 4;

/// The bound falls by a third in each such span without a strike. A node's own stall raises it for as long.
pub const STRIKE_LASTS: Duration = Duration::from_secs(60);

/// A strike also lasts at least so many bounds, since a network that stays slow loses a term when it is forgiven.
pub const STRIKE_LASTS_BOUNDS: u32 = 16;

/// How many of the terms that ended early are remembered for operators.
pub const ENDINGS_KEPT: usize = 16;

/// Once so many terms have ended without a finalization, and a whole round of leaders, terms get longer.
/// They double after each further quarter of this, and so last about a twentieth of the outage so far.
pub const TERMS_BEFORE_REST: u64 = 64;

/// A term that a validator leaves within this part of the engine's timeout was only caught up with.
pub const LIVED_TERM_DIVISOR: u32 = 8;

/// A term then lasts about a year.
pub const REST_DOUBLINGS_MAX: u64 = 24;
