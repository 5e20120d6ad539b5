//! The sizes and bounds of this crate. None of them bears on whether a block is valid.

use std::time::Duration;

use tollway_protocol::limits::BATCH_TRANSFERS_MAX;

/// The fewest transfers or changes worth waking another thread for.
pub const TASK_ITEMS_MIN: usize = 1024;

/// The fewest rounds of burn worth waking another thread for: about half a millisecond.
pub const TASK_BURN_ROUNDS_MIN: u64 = 250_000;

/// The most parts into which a block's senders are divided.
pub const SENDER_SHARDS_MAX: usize = 64;

/// The parts of the index of live ids. Each is locked, grown and swept on its own.
pub const LIVE_SHARDS: usize = 64;

/// Each part of that index is cleared of expired ids once in so many commits.
pub const LIVE_SWEEP_COMMITS: usize = 32;

/// How long an id outlives its expiry, for whoever is still judging a slightly earlier block.
pub const LIVE_GRACE: Duration = Duration::from_secs(2);

/// How many tiles or keys are prefetched and then worked on: enough to hash sixteen at once, and few
/// enough to stay in a core's cache.
pub const PREFETCHED_TOGETHER: usize = 32;

/// The most cells in a tile's patch. Each edit copies the patch, and one that outgrows it copies all 80.
pub const PATCH_CELLS_MAX: usize = 24;

/// A snapshot chunk is a subtree of this many levels: 4,096 leaves, or 512 KiB.
pub const CHUNK_LEVELS: usize = 6;

/// The keys of genesis under one checksum. Fewer take more memory, and more take longer to confirm.
pub const CHECKSUMMED_KEYS: usize = 16;

/// No budget is smaller unless the burn is heavy, so a throttled node goes on learning its speed.
pub const BUDGET_TRANSFERS_MIN: u32 = BATCH_TRANSFERS_MAX as u32;

/// How many recent blocks a node takes the median speed of.
pub const PACE_SAMPLES: usize = 5;

/// A block that is quicker than this shows its fixed costs, and not the node's speed.
pub const PACE_DURATION_MIN: Duration = Duration::from_millis(20);

/// How many recent signature checks it takes the median of, and the fewest signatures that count.
pub const CHECK_SAMPLES: usize = 31;
pub const CHECK_SIGNATURES_MIN: usize = 512;

/// A node remembers at least this many of the transfers that it has verified, and at most twice as many.
/// It is what fits in a hash table of 4 MB.
pub const VERIFIED_TRANSFERS: usize = 114_688;
