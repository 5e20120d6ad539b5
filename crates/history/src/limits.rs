//! Bounds on keeping history together.

use std::time::Duration;

pub(crate) use tollway_core::history::limits::FETCH_BYTES;
pub use tollway_core::history::limits::RETENTION_SLACK;
pub(crate) use tollway_p2p::limits::{FETCH_TIMEOUT, PROPOSAL_HEDGE_DELAY};
pub(crate) use tollway_store::limits::{
    PROOF_DESCENDANTS_TOLERATED, SCRUB_PAUSE_MAX, SCRUB_PERIOD, STORE_DESCENDANTS_MAX,
    STORE_OPEN_ATTEMPTS, STORE_OPEN_PAUSE, STORE_READS_MAX, STORE_SEARCHED_BLOCKS_MAX,
};

/// The pause between two polls of what the nodes hold, and how long they have to answer.
pub const POLL_INTERVAL: Duration = Duration::from_secs(2);

/// An older poll says nothing of who holds what now.
pub const POLL_AGE_MAX: Duration = POLL_INTERVAL.saturating_mul(4);

/// The runs of blocks, and of shares, in one answer to a poll.
pub const HELD_RUNS_MAX: usize = 256;

/// The transfers in the blocks that are coded or decoded together, unless one block has more.
pub const CODED_TRANSFERS_MAX: u32 = 1 << 15;

/// Shares whose files stay open, with their hashes in memory, and peers' manifests that are remembered.
pub const OPEN_SEGMENTS_MAX: usize = 32;

/// A read of shares up to this length goes ahead of bulk downloads. Any batch fits.
pub const URGENT_READ_BYTES_MAX: usize = 256 << 10;

/// The pieces that are read together when a share is checked.
pub const SHARE_CHECK_ROWS: usize = 1024;

/// The bytes of segments that a validator decodes and codes again for its peers. It takes a sixth of a core.
pub const REMADE_BYTES_A_SECOND: u32 = 16_000_000;

/// The pages of shares whose entries stay in memory after a read. Each has up to a few thousand.
pub const OPEN_SHARE_PAGES_MAX: usize = 8;

/// A listing of the shares, or a pass over those that could not be read, is followed by a rest this many
/// times as long.
pub const SHARE_REREAD_REST_FACTOR: u32 = 10;

/// The headers that one request asks for.
pub const FETCH_HEADERS_MAX: u16 = 128;
pub const FETCH_ANCESTORS_MAX: u16 = 1024;

/// The pause between two looks for gaps in history, and between two tries of whatever else a node lacks.
pub const BACKFILL_PAUSE: Duration = Duration::from_secs(1);

/// How often the file of headers is synced. It is well within [`RETENTION_SLACK`], so that a header is
/// durable before its block can be pruned.
pub const LINEAGE_SYNC_INTERVAL: Duration = Duration::from_secs(5);
