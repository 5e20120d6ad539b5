//! The bounds of the load tool, the checker and the fault runs.

use std::time::Duration;

/// Rows due within one tick leave together, so a tick is the most that batching adds to a wait.
pub const TICK_US: u64 = 2000;

/// Rows that leave together.
pub const TICK_ROWS_MAX: usize = 1024;

/// Payments of one prospect that may be without an outcome. Beyond this, sending falls behind.
pub const UNDER_WAY_ROWS_MAX: usize = 1 << 24;

/// Retries of rows that are not funded, which would otherwise grow into a load of their own.
pub const HOPEFUL_RETRIES_PER_SECOND: usize = 100_000;
pub const HOPELESS_RETRIES_PER_SECOND: usize = 20_000;

/// Requests of junk under way at once.
pub const JUNK_REQUESTS_MAX: usize = 1 << 16;

/// Nodes that a request of junk is tried at, unless it takes more to get past the faulty.
pub const JUNK_ATTEMPTS_MAX: usize = 4;

/// How long one node has to answer it.
pub const JUNK_WAIT: Duration = Duration::from_secs(3);

/// For this long, originals all avoid the same node, and their repeats go to it.
pub const REPEAT_TURN_US: u64 = 500_000;

/// Rows signed in one go. The signer runs ahead by a whole number of these.
pub const SIGNING_ROWS: usize = 8192;

/// How long after it is due a row expires.
pub const LIFETIME: Duration = Duration::from_secs(25);

/// After the trace, a run ends once no row has committed for this long.
pub const QUIET: Duration = Duration::from_secs(10);

/// How long the last answers then have to arrive.
pub const WIND_DOWN: Duration = Duration::from_secs(3);

/// A credit this old counts towards funding a row.
pub const CREDIT_AGE_US: u64 = 3_000_000;

/// Senders whose waits are reported apart from the riders'.
pub const HOT_SENDERS_MAX: usize = 8;

/// The tool calls itself the bottleneck when 1% of its rows leave this much too late.
pub const LATENESS_MAX_MS: u64 = 20;

/// Or when 1% of its answers lie unread for this long.
pub const UNREAD_MAX_MS: u64 = 100;

/// Examples that an audit keeps of each kind of wrong answer.
pub const EXAMPLES_MAX: usize = 5;

/// A funded transfer that is offered through this much calm, and never ordered, was starved.
pub const STARVATION: Duration = Duration::from_secs(10);

/// Two statuses further apart than this say nothing of what a node was doing between them.
pub const STATUS_GAP_MAX: Duration = Duration::from_secs(1);

/// How long after a node says that it has stopped voting a vote decided earlier may still leave.
pub const VOTE_IN_FLIGHT_MAX: Duration = Duration::from_secs(2);
