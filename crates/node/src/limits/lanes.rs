//! Bounds on fetching cuts and blocks. The lanes' own are in `tollway_core`.

use std::time::Duration;

/// A cut is dropped if its view is more than this ahead of ours, or behind by more than so many blocks can have.
pub const CUT_VIEWS_AWAY_MAX: u64 = 16;

/// How long a cut gets to arrive unasked, and a notarized block to be derived here.
pub const PROPOSAL_GRACE: Duration = Duration::from_millis(40);

/// How long a voter waits for a cut that it has asked the leader for, before it asks again.
pub const CUT_REQUEST_TIMEOUT: Duration = Duration::from_millis(500);

/// The pause after every peer was asked in vain.
pub const FETCH_RETRY: Duration = Duration::from_millis(50);

/// Compact blocks that are fetched as their finalizations come, and kept until the node gets to them.
pub const PREFETCHED_MAX: usize = 128;
