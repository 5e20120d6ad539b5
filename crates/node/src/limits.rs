//! Every bound that a node sets for itself. None of them affects which blocks are valid.

use std::{
    num::{NonZeroU32, NonZeroUsize},
    time::Duration,
};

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
// Connections

/// Followers that one node serves.
pub const FOLLOWERS_MAX: usize = 64;

/// Messages waiting for one peer's socket, for urgent ones and for the rest.
pub const PEER_QUEUE_MESSAGES_MAX: NonZeroUsize = NonZeroUsize::new(1024).unwrap();

/// Handshakes accepted from one address.
pub const HANDSHAKES_PER_SECOND: NonZeroU32 = NonZeroU32::new(256).unwrap();

/// The kernel would wait ever longer between tries. A fresh dial finds a healed link sooner.
pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);

/// The least time between two calls to the same peer. Up to as much again is added at random.
pub const REDIAL_PAUSE: Duration = Duration::from_millis(250);

/// The least time between any two calls.
pub const DIAL_SPACING: Duration = Duration::from_millis(10);

pub const PING_INTERVAL: Duration = Duration::from_secs(1);

/// A connection is dead once one message takes this long to arrive or to leave.
pub const CONNECTION_SILENCE: Duration = Duration::from_secs(4);

/// How long a peer that broke a rule is kept out. It may be an honest one with a damaged disk.
pub const PEER_BAN: Duration = Duration::from_secs(5);

// The process

/// How long a starting node waits for a dying one to let go of its folder and ports.
pub const HANDOVER_TIMEOUT: Duration = Duration::from_secs(3);

/// How long tasks have to wind down once the node is told to stop.
pub const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);

/// Threads that serve sockets and timers. Computing is done elsewhere, and more would only spin.
pub const SOCKET_THREADS_MAX: usize = 8;

// The block log

/// A segment is sealed at this size. Opening the log scans one, and pruning frees them whole.
pub const STORE_SEGMENT_BYTES: u32 = 32 << 20;

/// Or at this many notes, so that a quiet network's history can be pruned too.
pub const STORE_SEGMENT_NOTES: usize = 8192;

/// Blocks, commits and tables waiting for the writer.
pub const STORE_JOBS_MAX: usize = 64;

/// A write takes in no further job once it is this long.
pub const STORE_WRITE_BYTES: usize = 4 << 20;

/// How long an idle writer leaves commits unsynced, in the hope that a block's sync covers them.
pub const STORE_SYNC_DELAY: Duration = Duration::from_secs(1);

/// Reads and writes of this size and more stay out of the page cache.
pub const STORE_UNCACHED_BYTES: usize = 128 << 10;

/// Staged batches are written and synced once this much is waiting. Less is left for the block.
pub const STORE_STAGED_WRITE_BYTES: usize = 512 << 10;

/// Staged batches waiting for the disk. Further ones are written with their block.
pub const STORE_STAGED_BYTES_MAX: usize = 32 << 20;

/// Staged batches, waiting or written, that no block has claimed.
pub const STORE_STAGING_CREDIT_BYTES: usize = 128 << 20;

/// Beyond that credit, one byte may be staged in vain for every so many stored in blocks.
pub const STORE_WASTE_ONE_IN: usize = 16;

/// How many of the batches written last a block can refer to, rather than write again.
pub const STORE_REMEMBERED_BATCHES_MAX: usize = 32_768;

/// Blocks kept decoded in memory.
pub const STORE_RECENT_BLOCKS_MAX: usize = 64;

/// The bytes of their batches. Decoded and hashed, they take nearly three times as much.
pub const STORE_RECENT_BYTES_MAX: usize = 16 << 20;

/// Blocks waiting for their table of fingerprints.
pub const STORE_UNFINGERPRINTED_MAX: usize = 16;

/// Reads of whole blocks or of batches at once.
pub const STORE_READS_MAX: usize = 4;

/// Records this close together are fetched with one read.
pub const STORE_READ_GAP_BYTES: usize = 64 << 10;

/// Segments kept open while nothing reads or writes them.
pub const STORE_IDLE_FILES_MAX: usize = 32;

/// Searches for transfers at once.
pub const STORE_SEARCHES_MAX: usize = 4;

/// The blocks that one search looks into at once.
pub const STORE_SEARCHED_BLOCKS_MAX: usize = 8;

/// The headers between a block and the finalization that proves it.
pub const STORE_DESCENDANTS_MAX: usize = 4096;
