//! Bounds on keeping history together.

use std::time::Duration;

/// The pause between two polls of what the nodes hold, and how long they have to answer.
pub const POLL_INTERVAL: Duration = Duration::from_secs(2);

/// The runs of blocks, and of shares, in one answer to a poll.
pub const HELD_RUNS_MAX: usize = 256;
