//! Bounds on proposing and voting.

use std::{num::NonZeroUsize, time::Duration};

// The engine and its blocks

/// How much longer than the block interval a leader has to propose. A dead one costs this much.
pub const LEADER_GRACE: Duration = Duration::from_millis(300);

/// How much longer than that its block has to be notarized and saved.
pub const VOTING_GRACE: Duration = Duration::from_millis(700);

/// How many views may be hurried after one that ended on schedule, and the most of its leader's time
/// that each loses. A network that has suddenly become slow fails that many in vain.
pub const HURRIED_VIEWS_MAX: u32 = 8;
pub const HURRIED_SHARE: f32 = 0.6;

/// A validator silent for a whole view and this much more loses its turns without any wait.
pub const SKIP_GRACE: Duration = Duration::from_millis(100);

/// How often a validator repeats its vote to give up a view.
pub const NULLIFY_RETRY: Duration = Duration::from_secs(1);

/// Views below the latest finalized one that the engine still tracks.
pub const VIEWS_RETAINED: u64 = 8;

pub const ENGINE_MAILBOX: NonZeroUsize = NonZeroUsize::new(1024).unwrap();
pub const JOURNAL_BUFFER_BYTES: NonZeroUsize = NonZeroUsize::new(16 << 10).unwrap();

/// How much is read of the copy of the last vote. Any vote is far shorter.
pub const LAST_VOTE_BYTES_MAX: usize = 1024;

/// Updates of the commit stream that wait for one subscriber.
pub const UPDATES_QUEUED: usize = 64;

// The vote fence and fresh reads

/// How often a starting validator asks again for the testimony that it lacks.
pub const FENCE_ROUND: Duration = Duration::from_millis(200);

/// How many more rounds it listens once it has heard enough, but not everyone.
pub const FENCE_SPARE_ROUNDS: u32 = 2;

/// The same while the chain is not running. The silent may be all that remember it, and this is
/// time enough for a node that is up to dial again.
pub const FENCE_SPARE_ROUNDS_STOPPED: u32 = 10;

/// How often a node compares its chain with a peer's, and how long the peer has to answer.
pub const COMPARISON_INTERVAL: Duration = Duration::from_secs(1);

/// How many rounds pass between two log lines that say it is still waiting.
pub const FENCE_ROUNDS_A_LOG: u64 = 25;

/// The least time between two checks of freshness, for each validator that a check asks. It holds
/// a node to 1,000 such requests a second, however many reads it serves.
pub const FRESHNESS_GAP_A_VALIDATOR: Duration = Duration::from_millis(1);

/// How long a read waits for a quorum to confirm that it can be fresh.
pub const FRESHNESS_TIMEOUT: Duration = Duration::from_secs(1);

/// A validator's answer counts towards the lease for k block intervals, and at least this long.
pub const LEASE_TERM_MIN: Duration = Duration::from_secs(1);

/// With three, the lease outlasts one lost round, or round trips of up to two thirds of a term.
pub const LEASE_ROUNDS_A_TERM: u32 = 3;
