//! Bounds on writing, keeping and searching blocks.

use std::time::Duration;

/// A segment is sealed at this size. Opening the log scans one, and pruning frees them whole.
pub const STORE_SEGMENT_BYTES: u32 = 32 << 20;

/// Or at this many index edits, so that a quiet network's history can be pruned too.
pub const STORE_SEGMENT_EDITS: usize = 8192;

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

/// Staged batches, waiting or written, that no block has used. Each lane has an equal part.
pub const STORE_STAGING_CREDIT_BYTES: usize = 128 << 20;

/// Beyond that credit, a lane may stage one byte in vain for every so many that it brings to blocks.
pub const STORE_WASTE_ONE_IN: usize = 16;

/// How many of the batches written last a block can refer to, rather than write again.
pub const STORE_REMEMBERED_BATCHES_MAX: usize = 32_768;

/// The heights in a page of the index. Open, each takes about 270 bytes of memory.
pub const STORE_PAGE_HEIGHTS: u64 = 1024;

/// The pages in a volume. A start reads the catalogues of at most one volume, and of the newest blocks.
pub const STORE_VOLUME_PAGES: u64 = 16;

/// The pages with so many of the newest blocks stay open, and so do so many that were read last.
pub const STORE_NEWEST_HEIGHTS: u64 = 4096;
pub const STORE_RECENT_PAGES: usize = 16;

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

/// How often a read tries to open a segment before it counts as damaged.
pub const STORE_OPEN_ATTEMPTS: usize = 10;

/// The pause between those attempts.
pub const STORE_OPEN_PAUSE: Duration = Duration::from_millis(500);

/// The pause before the records and files that could not be read are tried again.
pub const STORE_REREAD_PAUSE: Duration = Duration::from_secs(2);

/// The further pause after each that still cannot be, which spares a failing disk.
pub const STORE_REREAD_REST: Duration = Duration::from_millis(100);

/// Every block and share is checked in each period. While there are few, some are checked after each pause.
pub const SCRUB_PERIOD: Duration = Duration::from_secs(30 * 24 * 3600);
pub const SCRUB_PAUSE_MAX: Duration = Duration::from_secs(60);

/// Queries whose turn has come: one that is being searched for, and the next.
pub const STORE_QUERIES_MAX: usize = 2;

/// A search takes in no further query once it is for this many transfers.
pub const STORE_SEARCHED_TRANSFERS: usize = 16_384;

/// A search is followed by a rest this many times as long, so searches get a fifth of one thread.
pub const STORE_SEARCH_REST_FACTOR: u32 = 4;

/// Shorter rests are added up, since a timer would round each up to this.
pub const STORE_SEARCH_REST_MIN: Duration = Duration::from_millis(1);

/// The longest rest. Without it, a process that was paused in a search would rest for minutes.
pub const STORE_SEARCH_REST_MAX: Duration = Duration::from_secs(1);

/// The blocks that one search looks into at once.
pub const STORE_SEARCHED_BLOCKS_MAX: usize = 8;

/// The headers between a block and the finalization that proves it.
pub const STORE_DESCENDANTS_MAX: usize = 4096;

/// If a block's proof goes through more descendants than this, the node looks for a nearer
/// finalization. Each adds 236 bytes to every certificate of the block.
pub const PROOF_DESCENDANTS_TOLERATED: u64 = 8;
