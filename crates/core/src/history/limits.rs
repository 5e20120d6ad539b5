//! Bounds that the history's rules and format depend on.

use std::time::Duration;

/// The most bytes that one request to a peer asks for.
pub const FETCH_BYTES: usize = 1 << 20;

/// Blocks are kept this much longer than a transfer lives, for peers that are catching up.
pub const RETENTION_SLACK: Duration = Duration::from_secs(20);
