//! Bounds on catching up, and on helping others to.

use std::time::Duration;

use tollway_core::sync::fetch::limits::WINDOW_BYTES_MAX;

use super::{FETCH_TIMEOUT, REQUEST_BYTES_MAX};

// Catching up

/// How long a starting node waits to hear where the chain is before it replays its own blocks.
pub const INFORMED_WAIT: Duration = Duration::from_secs(3);

/// How long a validator that is about to join waits for newer blocks, if its last one is not recent.
pub const UNREAD_WAIT: Duration = Duration::from_millis(500);

/// Blocks that are being fetched or wait to be committed, and the transfers in them if there are more
/// than [`CATCH_UP_BLOCKS_AHEAD`]. These bound memory. The link has its own window.
pub const READ_AHEAD_BLOCKS: usize = 64;
pub const READ_AHEAD_TRANSFERS: usize = 1 << 19;

/// Blocks that share their syncs when a current node has fallen behind. A group takes about two syncs,
/// so this many keep up with blocks of 500 ms where a sync takes 5 s.
pub const CATCH_UP_GROUP_BLOCKS: usize = 32;

/// The transfers in a group of more than [`CATCH_UP_BLOCKS_AHEAD`] blocks. Two groups are in memory.
pub const CATCH_UP_GROUP_TRANSFERS: usize = 1 << 17;

/// The pause after catching up has failed.
pub const CATCH_UP_RETRY: Duration = Duration::from_millis(250);

/// How often a node compares its chain with a peer's, and how long the peer has to answer.
pub const COMPARISON_INTERVAL: Duration = Duration::from_secs(1);

// Snapshots and upkeep

/// An older state is served from memory for this long after a peer last used it.
pub const RECENT_STATE_HOLD: Duration = Duration::from_secs(10);

/// A state is offered from memory this many times in each interval between snapshots.
pub const RECENT_STATES_AN_INTERVAL: u64 = 4;

/// The pause after each chunk of a snapshot is written, on top of as long again as the write took.
pub const SNAPSHOT_REST: Duration = Duration::from_millis(15);

/// How much longer the last f of them have.
pub const OFFERS_GRACE: Duration = Duration::from_millis(100);

/// Offers of a snapshot that are tried in one attempt, so that false offers cost a bounded time.
pub const OFFERS_TRIED: usize = 3;

/// How long catching up waits for a snapshot before it tries blocks meanwhile.
pub const SNAPSHOT_WAIT: Duration = Duration::from_secs(2);

/// How long one offer's holders are asked for chunks before all peers are asked for their offers again.
pub const OFFER_TURN: Duration = FETCH_TIMEOUT.saturating_mul(2);

/// The length of a snapshot's chunk, without its proof.
pub const CHUNK_BYTES: usize = 512 << 10;

/// Chunks being read from the disk at once.
pub const CHUNKS_IN_FLIGHT: usize = 16;

/// Chunks that are wanted from peers or being checked at once. They fill the widest window.
pub const CHUNKS_WANTED_MAX: usize = WINDOW_BYTES_MAX / CHUNK_BYTES;

/// An offer's turn ends once all its holders have failed to supply so many chunks.
pub const CHUNK_FAILURES_MAX: usize = 3;

/// Stretches of missing blocks that are fetched at once.
pub const FILLS_AT_ONCE: usize = 12;

/// The gaps in one status.
pub const GAPS_SHOWN_MAX: usize = 16;

// Serving peers

/// The write sets that a validator keeps in memory. At 90,000 transfers a second they cover two minutes.
pub const WRITE_SETS_KEPT: usize = 256;
pub const WRITE_SETS_KEPT_BYTES: usize = 48 << 20;

/// The most of a write set in one answer.
pub const WRITE_SET_PART_BYTES: u32 = super::MESSAGE_BYTES_MAX as u32 / 2;

/// The longest proof that is kept after its block is pruned, which has to fit in a request.
pub const KEPT_PROOF_BYTES_MAX: usize = REQUEST_BYTES_MAX / 2;

/// The least time between two vote reports to one peer, each a hundred times its request's length.
pub const VOTE_REPORT_GAP: Duration = Duration::from_millis(50);

/// Requests from one peer that wait to be answered.
pub const REQUESTS_A_PEER: usize = 64;

/// Answers to peers. It is shared equally among the validators, with a burst of one message each.
pub const SERVED_BYTES_A_SECOND: u32 = 200_000_000;

/// The least that a request is charged as, since even a refusal costs a look at the disk.
pub const REQUEST_COST_BYTES: usize = 16 << 10;

/// A recovering node has caught up once it reaches a block that was the latest this long ago. It has
/// to fetch every block, which can take longer than the next takes to commit.
pub const CATCH_UP_TARGET_AGE: Duration = Duration::from_secs(1);

/// On a slow link that block may be this many round trips old instead, up to the second bound. Only a
/// current node gets blocks without asking.
pub const CATCH_UP_TARGET_ROUND_TRIPS: u32 = 8;
pub const CATCH_UP_TARGET_AGE_MAX: Duration = Duration::from_secs(6);

/// What a peer is charged for having a page opened: more than the catalogues that it takes to read.
pub const STORE_PAGE_COST_BYTES: usize = 2 << 20;
