//! Every bound that a node sets for itself. None of them affects which blocks are valid.
//!
//! Each heading names the module whose bounds follow.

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

/// For every so many peers that are being asked for the same data, the next waits as long again.
pub const FETCH_PEERS_A_PACE: usize = 4;

/// For how long a peer that kept a request waiting is asked after the others.
pub const STALLER_MEMORY: Duration = Duration::from_secs(30);

/// The pause after a peer says that it lacks the data, which may still be on its way there.
pub const FETCH_PAUSE: Duration = Duration::from_millis(5);

// The process: connections to peers

/// Followers that one node serves.
pub const FOLLOWERS_MAX: usize = 64;

/// Messages waiting for one peer's socket, for urgent ones and for the rest.
pub const PEER_QUEUE_MESSAGES_MAX: NonZeroUsize = NonZeroUsize::new(1024).unwrap();

/// Those that leave in one write.
pub const PEER_WRITE_MESSAGES_MAX: NonZeroUsize = NonZeroUsize::new(8).unwrap();

/// Handshakes under way at once.
pub const HANDSHAKES_MAX: NonZeroU32 = NonZeroU32::new(1024).unwrap();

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

// The process: starting and stopping

/// How long a starting node waits for a dying one to let go of its folder and ports.
pub const HANDOVER_TIMEOUT: Duration = Duration::from_secs(3);

/// How long tasks have to wind down once the node is told to stop.
pub const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);

/// Threads that serve sockets and timers. Computing is done elsewhere, and more would only spin.
pub const SOCKET_THREADS_MAX: usize = 8;

/// How much the background pool yields. Against a busy thread of another pool it gets a quarter of
/// a core, so a flood of submissions slows execution without stopping it.
pub const BACKGROUND_NICENESS: i32 = 5;

/// The turn on a core that every other thread asks for. The kernel's own is up to 3 ms.
pub const SHORT_TURN: Duration = Duration::from_micros(500);

/// Threads that wait for the disk. Each keeps some megabytes, and short of cores a node starts more.
pub const DISK_THREADS_MAX: usize = 64;

/// A node with no more cores than this is taken to be short of memory too.
pub const SMALL_NODE_THREADS: usize = 2;

// The store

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

/// How often a read tries to open a segment before it counts as damaged.
pub const STORE_OPEN_ATTEMPTS: usize = 10;

/// The pause between those attempts.
pub const STORE_OPEN_PAUSE: Duration = Duration::from_millis(500);

/// Requests in line for a search.
pub const STORE_INQUIRIES_MAX: usize = 1024;

/// A search takes in no further request once it is for this many transfers.
pub const STORE_SEARCHED_TRANSFERS: usize = 16_384;

/// The longest rest after a search. A longer search was waiting for the disk, not using a core.
pub const STORE_SEARCH_REST_MAX: Duration = Duration::from_millis(100);

/// The blocks that one search looks into at once.
pub const STORE_SEARCHED_BLOCKS_MAX: usize = 8;

/// The headers between a block and the finalization that proves it.
pub const STORE_DESCENDANTS_MAX: usize = 4096;

// Spreading: lanes, the pool and proposals

/// The least time between two batches, or two reports to a leader. Each is a message to or from
/// every validator, so the tick grows with the network, within these bounds.
pub const TICK_A_VALIDATOR: Duration = Duration::from_micros(80);
pub const TICK_MIN: Duration = Duration::from_millis(2);
pub const TICK_MAX: Duration = Duration::from_millis(10);

/// Batches that one validator reports in one view.
pub const REPORTED_BATCHES_MAX: usize = 16_384;

/// A proposal for a view further than this from ours is dropped. If it matters, it is fetched.
pub const PROPOSAL_VIEWS_AWAY_MAX: u64 = 4;

/// Proposals that wait at once for their batches to arrive.
pub const PROPOSALS_EXPANDING: usize = 16;

/// For this long before a block is due, batches are cut as often as they ever are.
pub const CUT_HASTE: Duration = Duration::from_millis(65);

/// While a block is overdue, they are cut a tick and the block interval over this apart.
pub const OVERDUE_DIVISOR: u32 = 16;

/// A batch waits for others to be checked with for the time between cuts over this, unless that is
/// shorter than a timer can tell.
pub const GATHER_DIVISOR: u32 = 8;
pub const GATHER_MIN: Duration = Duration::from_millis(1);

/// A block takes batches whole, so they must be small beside its budget if it is to be filled.
pub const BATCHES_A_BUDGET_MIN: u32 = 16;

/// A batch gathers a tick longer for every so many that its lane has waiting, so that a pause of
/// the chain does not take an honest lane over its limit of short batches.
pub const CUT_BATCHES_A_TICK: u64 = 64;

/// Signatures checked in one go. More gain little, and keep the first waiting.
pub const CHECK_TOGETHER_TRANSFERS: usize = 1024;

/// The pool holds this many blocks' worth, and each lane its equal part of as much again.
pub const POOL_BLOCKS: u64 = 4;

/// A block's worth, at least, so that a node which executes slowly still holds what others order.
pub const POOL_BUDGET_MIN: u64 = 100_000;

/// Beyond its equal part of the pool's batches, and this many at most, a lane's must be this long
/// on average. Every batch costs each validator's report a name, however little is in it.
pub const POOL_SHORT_BATCHES_A_LANE: u64 = 1024;
pub const POOL_LONG_BATCH_TRANSFERS: u64 = 256;

/// A batch that this many blocks have passed over is dropped. Its gateway offers it again.
pub const POOL_AGE_BLOCKS: u64 = 16;

/// A spoiled batch counts against its lane for this many more blocks. With the block that passed it
/// over, that holds the junk which a node checks to about a block's worth for each block.
pub const POOL_SPOILED_BLOCKS: u64 = POOL_BLOCKS - 1;

/// For this many blocks, the pool remembers which batches were ordered.
pub const POOL_MEMORY_BLOCKS: usize = 8;

/// How long a gateway that sent a forgery is ignored.
pub const FORGER_SHUNNED: Duration = Duration::from_secs(30);

/// How long before its block is due a leader starts hearing from the others.
pub const HOLDINGS_LEAD: Duration = Duration::from_millis(150);

/// For this long before a block is due, its leader hears from each validator every tick.
pub const HOLDINGS_HASTE: Duration = Duration::from_millis(25);

/// How long a leader whose block is due waits for the others to report.
pub const HOLDINGS_WAIT: Duration = Duration::from_millis(100);

/// Outlines kept from one leader.
pub const PROPOSALS_A_LEADER: usize = 2;

// Spreading: fetching what a block names

/// How long the parts of a proposal get to arrive unasked.
pub const PROPOSAL_GRACE: Duration = Duration::from_millis(40);

/// How long a voter tries to get them before it gives up on the view.
pub const PROPOSAL_WAIT: Duration = Duration::from_millis(500);

/// How long one peer has to supply something before a second is asked too.
pub const PROPOSAL_PATIENCE: Duration = Duration::from_millis(80);
pub const HISTORY_PATIENCE: Duration = Duration::from_millis(800);

/// The pause after every peer was asked in vain.
pub const FETCH_RETRY: Duration = Duration::from_millis(50);

/// The most in one response.
pub const FETCH_BYTES: usize = 1 << 20;
pub const FETCH_BATCHES_MAX: usize = 512;
pub const FETCH_HEADERS_MAX: u16 = 128;

/// Requests under way for one block.
pub const FETCHES_A_BLOCK: usize = 6;

// Ordering: the engine and its blocks

/// How much longer than the block interval a leader has to propose. A dead one costs this much.
pub const LEADER_GRACE: Duration = Duration::from_millis(300);

/// How much longer than that its block has to be notarized and saved.
pub const VOTING_GRACE: Duration = Duration::from_millis(700);

/// A validator silent for a whole view and this much more loses its turns without any wait.
pub const SKIP_GRACE: Duration = Duration::from_millis(100);

/// How often a validator repeats its vote to give up a view.
pub const NULLIFY_RETRY: Duration = Duration::from_secs(1);

/// A proposal late by less than the block interval over this is stamped as if on time.
pub const LATENESS_DIVISOR: u32 = 5;

/// A leader halves its block for each such span that the block is overdue, up to a point.
pub const HALVING_AFTER: Duration = Duration::from_secs(3);
pub const HALVINGS_MAX: u128 = 5;

/// A leader fills its block a second time if refusals take more than one in so many of its places.
pub const REFILL_ONE_IN: u64 = 16;

/// The fund for lanes that waste more than they pay for grows by one omission for every so many
/// transfers ordered. A batch may draw on it if one in so many of its own transfers is ordered.
pub const FUND_GROWS_ONE_IN: usize = 4;
pub const FUND_BATCH_PAYS_ONE_IN: usize = 16;

/// Views below the latest finalized one that the engine still tracks.
pub const VIEWS_RETAINED: u64 = 8;

pub const ENGINE_MAILBOX: NonZeroUsize = NonZeroUsize::new(1024).unwrap();
pub const JOURNAL_BUFFER_BYTES: NonZeroUsize = NonZeroUsize::new(16 << 10).unwrap();

/// How much is read of the copy of the last vote. Any vote is far shorter.
pub const LAST_VOTE_BYTES_MAX: usize = 1024;

/// Uncommitted blocks without children that stay in memory, besides the newest.
pub const DEAD_ENDS_MAX: usize = 3;

/// Committed blocks waiting for the gateway, and as many lists of what was refused after one.
pub const COMMITS_QUEUED: usize = 16;

// Ordering: the vote fence and fresh reads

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

// Recovery: catching up

/// How long a starting node waits to hear where the chain is before it replays its own blocks.
pub const INFORMED_WAIT: Duration = Duration::from_secs(3);

/// Blocks being fetched at once, and committed beyond k ahead of execution.
pub const CATCH_UP_BLOCKS_AHEAD: usize = 4;

/// The pause after catching up has failed.
pub const CATCH_UP_RETRY: Duration = Duration::from_millis(250);

/// Further behind than this, a node looks for a snapshot however small the blocks are.
pub const REPLAY_BLOCKS_MAX: u64 = 2048;

// Recovery: snapshots and upkeep

/// Snapshots on disk. The older one stays for peers that are fetching it, and in case of damage.
pub const SNAPSHOTS_KEPT: usize = 2;

/// The pause after each chunk of a snapshot is written, on top of as long again as the write took.
pub const SNAPSHOT_REST: Duration = Duration::from_millis(15);

/// How long peers have to say which snapshots they hold.
pub const OFFERS_TIMEOUT: Duration = Duration::from_secs(1);

/// How much longer the last f of them have.
pub const OFFERS_GRACE: Duration = Duration::from_millis(100);

/// Snapshots tried in one attempt, so that false offers cost a bounded time.
pub const OFFERS_TRIED: usize = 3;

/// Chunks of a snapshot being read or fetched at once, in all and from one peer.
pub const CHUNKS_IN_FLIGHT: usize = 16;
pub const CHUNKS_A_PEER: usize = 3;

/// Chunks fetched between two log lines.
pub const CHUNKS_A_LOG: u32 = 32;

/// Settled states waiting to be considered for a snapshot.
pub const SETTLEMENTS_QUEUED: usize = 16;

/// An idle chain doubles the interval between snapshots this many times.
pub const SNAPSHOT_DOUBLINGS_MAX: u32 = 5;

/// Blocks are kept this much longer than a transfer lives, for peers that are catching up.
pub const RETENTION_SLACK: Duration = Duration::from_secs(20);

/// The pace of filling in old history, and the pauses when there is none to fill or none to be had.
pub const BACKFILL_BYTES_A_SECOND: f64 = 40e6;
pub const BACKFILL_CHECK: Duration = Duration::from_secs(1);
pub const BACKFILL_RETRY: Duration = Duration::from_secs(10);

// Recovery: serving peers

/// The longest honest request: one for the most batches, each a number and a name.
pub const REQUEST_BYTES_MAX: usize = 64 + FETCH_BATCHES_MAX * 36;

/// The least time between two testimonies to one peer, each a hundred times its request's length.
pub const TESTIMONY_GAP: Duration = Duration::from_millis(50);

/// Requests from one peer that wait to be answered.
pub const REQUESTS_A_PEER: usize = 64;

/// Shared equally among the validators, who may each go over by the burst.
pub const SERVED_BYTES_A_SECOND: f64 = 200e6;
pub const SERVED_BURST_BYTES: usize = 4 << 20;

/// The least that a request is charged as, since even a refusal costs a look at the disk.
pub const REQUEST_COST_BYTES: usize = 16 << 10;

// The gateway: submissions

/// The network's queue of unordered transfers, in blocks. One is the block being filled, and the
/// other rides out bursts.
pub const QUEUE_BLOCKS: u64 = 2;

/// For this long after a batch is sent, a gateway supposes that the others have not seen it.
pub const UNSEEN_FOR: Duration = Duration::from_millis(100);

/// What they have not seen may take the queue over this, or an equal part if that is more.
pub const UNSEEN_DIVISOR: u64 = 16;

/// Accepted transfers that are neither ordered nor expired.
pub const PENDING_TRANSFERS_MAX: usize = 1 << 19;

/// Those of them that wait for their sender to be paid. They cost their sender nothing, so the rest
/// are let go.
pub const PARKED_TRANSFERS_MAX: usize = PENDING_TRANSFERS_MAX / 8;

/// Transfers that requests look out for, but that are not pending on their behalf.
pub const WATCHED_TRANSFERS_MAX: usize = 1 << 19;

/// Transfers awaiting a signature check: from sources in good standing, and as many from the rest.
pub const UNVERIFIED_TRANSFERS_MAX: usize = 1 << 15;

/// Signatures in one batch. A larger one would be little cheaper, and keep its first request waiting.
pub const SIGNATURE_BATCH_MAX: usize = 512;

/// Fewer signatures than this wait for the batch being checked, rather than take another core.
pub const SIGNATURE_BATCH_WORTH_A_CORE: usize = 128;

/// A source that sent a forgery is checked apart for between one and two such periods.
pub const SUSPECT_MEMORY: Duration = Duration::from_secs(10);

/// Forgers remembered in one period.
pub const SUSPECTS_MAX: usize = 1 << 16;

/// A sender with this many transfers in flight is hot, for so many blocks.
pub const HOT_TRANSFERS_MIN: u64 = 8;
pub const HOT_MEMORY_BLOCKS: u64 = 16;

/// A caller's share of a full queue is so many times smaller while its source holds more than all
/// the free places and its own part. It is not nothing, or a back end could shut out the till next door.
pub const SWAMPED_SOURCE_DIVISOR: u64 = 4;

/// The longest that a sender which keeps overspending is kept waiting between tries.
pub const RESTRAINT_PAUSE_BLOCKS_MAX: u64 = 16;

/// How long after its last pause a sender is free of restraint.
pub const RESTRAINT_MEMORY_BLOCKS: u64 = 64;

/// For how long a source that spoiled a batch has its transfers cut apart, and how many such are
/// remembered.
pub const SPOILER_MEMORY_BLOCKS: u64 = 128;
pub const SPOILERS_MAX: usize = 1 << 12;

/// How long an offered transfer may go unseen before it is offered again: once it has left the
/// lane, and while it seems to be still there. Both double with each loss.
pub const LOST_AFTER_BLOCKS: u64 = 3;
pub const LOST_IN_QUEUE_AFTER_BLOCKS: u64 = 16;

/// An omitted transfer is judged again after every block, then every second one, and so on: this
/// many times at each pace.
pub const RECHECKS_PER_BACKOFF: u32 = 16;

/// A node takes no submissions while its last block is this much older than its clock expects.
pub const CHAIN_SILENCE_MAX: Duration = Duration::from_secs(5);

/// The least that hints to retry average, however short the blocks.
pub const RETRY_HINT_MIN: Duration = Duration::from_millis(100);

// The gateway: reads

/// How long a read waits for the node to execute as far as it must.
pub const READ_WAIT_MAX: Duration = Duration::from_secs(2);

/// How long a read of the next block waits for it. Its certificates may be out already.
pub const NEXT_BLOCK_WAIT: Duration = Duration::from_millis(100);

/// Committed blocks that the gateway keeps for late certificates, and the transfers in them.
pub const RECENT_BLOCKS_MAX: usize = 16;
pub const RECENT_TRANSFERS_MAX: usize = 200_000;

/// How many of those transfers are looked at to find the hot senders.
pub const HOT_SENDER_SAMPLE_MAX: usize = 4096;

/// How many hot senders are named, and the part of the transfers that makes a sender hot.
pub const HOT_SENDERS_MAX: usize = 5;
pub const HOT_SENDER_SHARE_MIN_PER_MILLE: u32 = 10;

/// Clients' reads of the store at once.
pub const HISTORY_READS_MAX: usize = 2;

/// Of the cores that execute, one in so many may be computing for clients' reads.
pub const READ_CORES_ONE_IN: usize = 4;

/// Balances in one piece of a download.
pub const DOWNLOAD_PIECE_BALANCES: u32 = 1 << 16;

/// The least in one piece of a block's download, but for the last.
pub const DOWNLOAD_PIECE_BYTES: usize = 64 << 10;

// The gateway: HTTP, where one source may hold no more of a bound than it leaves free

pub const CONNECTIONS_MAX: usize = 16_384;

/// The pause after a connection could not be accepted, most likely for want of descriptors.
pub const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// How long a new connection has for its TLS handshake, and then for its first request's head.
pub const HEAD_TIMEOUT: Duration = Duration::from_secs(10);

pub const HEAD_BYTES_MAX: u32 = 64 << 10;

/// A connection that starts no request for this long is asked to close.
pub const CONNECTION_IDLE_MAX: Duration = Duration::from_secs(120);

/// How long it then has to finish what it started.
pub const WAIT_GRACE: Duration = Duration::from_secs(60);

/// Requests at once on one HTTP/2 connection.
pub const STREAMS_MAX: u32 = 32_768;

/// What an HTTP/2 client may send ahead, on one stream and on all.
pub const STREAM_WINDOW_BYTES: u32 = 2 << 20;
pub const CONNECTION_WINDOW_BYTES: u32 = 8 << 20;

pub const BODY_TIMEOUT: Duration = Duration::from_secs(10);

/// One JSON body, which is room for the most transfers that a request may hold.
pub const JSON_BYTES_MAX: usize = 4 << 20;

/// All the bodies being received.
pub const BODIES_BYTES_MAX: usize = 256 << 20;

/// Requests whose answer is not all sent yet, and the transfers in them.
pub const WAITING_REQUESTS_MAX: usize = 1 << 17;
pub const WAITING_TRANSFERS_MAX: usize = 1 << 21;

/// Transfers that requests only ask after. They leave room to watch those submitted twice.
pub const LOOKED_UP_TRANSFERS_MAX: usize = WATCHED_TRANSFERS_MAX / 2;

/// Reads being answered.
pub const READS_MAX: usize = 4096;

/// Whole blocks and states being sent, each of which stays in memory until its client has it all.
pub const DOWNLOADS_MAX: usize = 32;

/// Answers that their clients have not read yet.
pub const UNSENT_BYTES_MAX: usize = 256 << 20;

/// The explanation in a problem document.
pub const DETAIL_CHARACTERS_MAX: usize = 300;

// The gateway: statements

/// Lines gathered in memory before they are written out. More means less rewriting on disk.
pub const STATEMENT_BUFFER_BYTES: u64 = 128 << 20;

pub const STATEMENT_CACHE_BYTES: u64 = 64 << 20;

/// How often to look for a new block once the statements have caught up.
pub const STATEMENT_PAUSE: Duration = Duration::from_millis(50);

/// The pause before damaged statements are written afresh.
pub const STATEMENT_REBUILD_PAUSE: Duration = Duration::from_secs(2);
