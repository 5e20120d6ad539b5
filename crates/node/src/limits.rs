//! Every bound that a node sets for itself. None of them affects which blocks are valid.

use std::time::Duration;

// Peers

/// The longest message between nodes.
pub const MESSAGE_BYTES_MAX: usize = 8 << 20;

/// A peer that has said nothing for this long is asked last. Validators vote on every block.
pub const PEER_SILENCE: Duration = Duration::from_secs(3);

/// How long one peer has to answer a request for data.
pub const FETCH_TIMEOUT: Duration = Duration::from_secs(4);

/// How many peers are asked for the same data at once.
pub const FETCH_PEERS_MAX: usize = 4;

/// The pause after a peer says that it lacks the data, which may still be on its way there.
pub const FETCH_PAUSE: Duration = Duration::from_millis(5);

// Recovery

/// How often a starting validator asks again for the testimony that it lacks.
pub const FENCE_ROUND: Duration = Duration::from_millis(200);

/// How many more rounds it listens once it has heard enough, but not everyone.
pub const FENCE_SPARE_ROUNDS: u32 = 2;

/// How many rounds pass between two log lines that say it is still waiting.
pub const FENCE_ROUNDS_A_LOG: u64 = 25;

/// The least time between two checks of freshness, for each validator that a check asks. It holds
/// a node to 1,000 such requests a second, however many reads it serves.
pub const FRESHNESS_GAP_A_VALIDATOR: Duration = Duration::from_millis(1);

/// How long a read waits for a quorum to confirm that it can be fresh.
pub const FRESHNESS_TIMEOUT: Duration = Duration::from_secs(1);

/// Snapshots on disk. The older one stays for peers that are fetching it, and in case of damage.
pub const SNAPSHOTS_KEPT: usize = 2;

/// The pause after each chunk of a snapshot is written, on top of as long again as the write took.
pub const SNAPSHOT_REST: Duration = Duration::from_millis(15);

/// How long peers have to say which snapshots they hold.
pub const OFFERS_TIMEOUT: Duration = Duration::from_secs(1);

/// Snapshots tried in one attempt, so that false offers cost a bounded time.
pub const OFFERS_TRIED: usize = 3;

/// Chunks of a snapshot being read or fetched at once, in all and from one peer.
pub const CHUNKS_IN_FLIGHT: usize = 16;
pub const CHUNKS_A_PEER: usize = 3;

/// Chunks fetched between two log lines.
pub const CHUNKS_A_LOG: u32 = 32;
