//! Bounds on what clients can ask of a node.

use std::time::Duration;

pub(crate) use tollway_host::limits::ACCEPT_BACKLOG;

// Submissions

/// Submissions and questions that wait for the mempool's task. It takes them in order of arrival, so
/// one address can put half as many ahead of another's.
pub const MEMPOOL_REQUESTS_QUEUED: usize = 4096;

/// Transfers that were submitted while already pending. Their requests look them up after each block.
pub const WATCHED_TRANSFERS_MAX: usize = 1 << 18;

/// The least that hints to retry average, however short the blocks.
pub const RETRY_HINT_MIN: Duration = Duration::from_millis(100);

// Reads

/// How long a read waits for the node to execute as far as it must.
pub const READ_WAIT_MAX: Duration = Duration::from_secs(2);

/// The latest blocks that `/v1/activity` describes, if they are in memory.
pub const ACTIVITY_BLOCKS_MAX: usize = 16;

/// How many of their transfers are looked at to find the hot senders.
pub const HOT_SENDER_SAMPLE_MAX: usize = 4096;

/// How many hot senders are named, and the part of the transfers that makes a sender hot.
pub const HOT_SENDERS_MAX: usize = 5;
pub const HOT_SENDER_SHARE_MIN_PER_MILLE: u32 = 10;

/// Clients' reads of the store at once.
pub const HISTORY_READS_MAX: usize = 2;

/// Pages of transfers being made at once. Each keeps its block in memory.
pub const PAGES_MAX: usize = 8;

/// Of the cores that execute, one in so many may be computing for clients' reads.
pub const READ_CORES_ONE_IN: usize = 4;

/// Balances in one piece of a download.
pub const DOWNLOAD_PIECE_BALANCES: u32 = 1 << 16;

/// The least in one piece of a block's download, but for the last.
pub const DOWNLOAD_PIECE_BYTES: usize = 64 << 10;

// HTTP, where whoever holds most of a bound gives way

/// With less memory than this, the bounds on connections, requests and bytes shrink in proportion.
/// At their full size they come to about a quarter of it.
pub const MEMORY_FOR_FULL_BOUNDS: u64 = 12 << 30;

/// They shrink no further than for this much, at which the largest request and answer still fit.
pub const MEMORY_FOR_LEAST_BOUNDS: u64 = 1 << 30;

/// A bound may be exceeded by one part in this many, while connections that gave way are closing.
pub const OVERDRAFT_ONE_IN: usize = 4;

/// How long a holder of a single read is safe from a newcomer. Without it, a crowd of honest clients
/// would close one another's connections before any had its answer.
pub const HOLDING_GRACE: Duration = Duration::from_secs(1);

/// How long after a new transfer is accepted its connection is among the last to give way.
pub const PAYER_FAVOUR: Duration = Duration::from_secs(120);

pub const CONNECTIONS_MAX: usize = 16_384;

/// At that bound, an address with up to so many, and up to such a part of all, counts as no larger than
/// one with a single connection, if that has had no open request for so long.
pub const FEW_CONNECTIONS_MAX: usize = 64;
pub const FEW_CONNECTIONS_ONE_IN: usize = 16;
pub const OLD_CONNECTION: Duration = Duration::from_secs(2);

/// At that bound, one in so many may be waiting for its first turn. So a connection has about this
/// many turns before it is the oldest.
pub const NEWCOMERS_ONE_IN: usize = 16;

/// The clients that an unlisted proxy names on one connection count as at most so many connections.
/// Anyone can invent names, and each share is taken from the real connections of that address.
pub const NAMED_SHARES_MAX: u16 = 32;

/// Clients' part of the files that the process may open. With the overdraft it is half. A node that
/// cannot open a file of its own stops.
pub const CLIENT_FILES_PERCENT: u64 = 40;

/// What the kernel holds for one connection and has not sent. Its default is some megabytes.
pub const SOCKET_UNSENT_BYTES_MAX: u32 = 128 << 10;

/// Connections that are being served, or are next. The rest wait for their turns.
pub const CONNECTION_TURNS: usize = 16;

/// How long one turn is. No read and no request is begun after it.
pub const CONNECTION_TURN: Duration = Duration::from_millis(1);

/// A connection that has paid for time has longer turns, in a second queue of the same size. One that
/// is alone there gets a fifth of a thread beside any number of strangers, and they keep a fifth too.
pub const PAID_TURN: Duration = Duration::from_millis(4);

/// The time that one new transfer pays for, which is more than a request for it alone takes, and the
/// most that a connection can save up.
pub const PAID_TIME_A_TRANSFER: Duration = Duration::from_millis(1);
pub const PAID_TIME_MAX: Duration = Duration::from_secs(1);

/// One read of a socket, which can hold 1,500 requests.
pub const SOCKET_READ_BYTES_MAX: usize = 16 << 10;

/// While writes to a socket wait, so many must leave for each byte that is read. The shortest request
/// then costs its client more than the head of its answer.
pub const WRITTEN_BYTES_A_READ_BYTE: usize = 32;

/// What can be saved up so. It must be more than one record of TLS, which is of no use until it is whole.
pub const READ_CREDIT_BYTES_MAX: usize = 20 << 10;

/// The pause after a connection could not be accepted, most likely for want of descriptors.
pub const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// How long a client has for each of its TLS handshake, its first request's head, and any body.
pub const RECEIVE_TIMEOUT: Duration = Duration::from_secs(10);

/// From a request's head to the last byte of its answer. Its connection is then closed, or only
/// the request if a proxy has passed it on over HTTP/2.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(300);

pub const HEAD_BYTES_MAX: u32 = 16 << 10;

/// What all open requests hold, and what one is charged besides its path and headers. It leaves an
/// address room to be refused with a hint when all of its waiting requests are open.
pub const OPEN_REQUESTS_BYTES_MAX: usize = 768 << 20;
pub const OPEN_REQUEST_BYTES: usize = 4 << 10;

/// What a connection is charged there for each block of trailers, which is the most that one decodes to.
pub const TRAILERS_BYTES: usize = 3 * HEAD_BYTES_MAX as usize;

/// And at most for each entry that may keep a buffer in its table of recent headers, of as many as that can have.
pub const TABLE_ENTRY_BYTES: usize = 4 * HEAD_BYTES_MAX as usize;
pub const TABLE_ENTRIES_MAX: usize = 128;

/// HTTP/2 decompresses headers into buffers of this size, unless one is too long for that.
pub const DECOMPRESSION_BUFFER_BYTES: usize = 4 << 10;

/// Refusals that found no room in that bound, and wait on one connection. One more closes it.
pub const UNCHARGED_REFUSALS_MAX: usize = 16;

/// A connection that starts no request for this long is asked to close.
pub const CONNECTION_IDLE_MAX: Duration = Duration::from_secs(120);

/// It is closed this much later, or once the requests that it started are over.
pub const CLOSE_GRACE: Duration = Duration::from_secs(60);

/// Requests at once on one HTTP/2 connection.
pub const STREAMS_MAX: u32 = 32_768;

/// What an HTTP/2 client may send ahead, on one stream and on all.
pub const STREAM_WINDOW_BYTES: u32 = 2 << 20;
pub const CONNECTION_WINDOW_BYTES: u32 = 8 << 20;

/// One JSON body, which is room for the most transfers that a request may hold, of the longest kind. On
/// the smallest node it must fit in one address's half of [`BODIES_BYTES_MAX`].
pub const JSON_BYTES_MAX: usize = 9 << 20;

/// One string in a body of transfers. The longest that has a meaning is a signature, of 128 bytes.
pub const JSON_STRING_BYTES_MAX: usize = 16 << 10;

/// About what a transfer takes in JSON, by which the rows of an unread body are estimated.
pub const JSON_ROW_BYTES: usize = 300;

/// All the bodies being received.
pub const BODIES_BYTES_MAX: usize = 256 << 20;

/// Requests whose answer is not all sent yet, and the transfers in them.
pub const WAITING_REQUESTS_MAX: usize = 1 << 17;
pub const WAITING_TRANSFERS_MAX: usize = 1 << 21;

/// Transfers in look-ups.
pub const LOOKED_UP_TRANSFERS_MAX: usize = 1 << 18;

/// Rows of a look-up whose certificates are made together, once its client has read the last ones.
/// Fewer would mean reading the block's list of batches more often.
pub const CERTIFIED_AT_ONCE_MAX: usize = 256;

/// Reads being answered.
pub const READS_MAX: usize = 4096;

/// Whole blocks and states being sent, each of which stays in memory until its client has it all.
pub const DOWNLOADS_MAX: usize = 32;

/// A download gives way to a newcomer only once its client has taken no piece for this long.
pub const DOWNLOAD_GRACE: Duration = Duration::from_secs(20);

/// Answers that their clients have not read yet.
pub const UNSENT_BYTES_MAX: usize = 256 << 20;

/// The explanation in a problem document.
pub const DETAIL_CHARACTERS_MAX: usize = 300;

// Statements

/// For each part of a submission, how many refused rows' accounts are checked for damage in memory.
pub const REFUSED_ACCOUNTS_PROVED: usize = 8;

/// Lines gathered in memory before they are written out. More means less rewriting on disk.
pub const STATEMENT_BUFFER_BYTES: u64 = 128 << 20;

/// About the most lines that one request reads. It then says how far it got.
pub const STATEMENT_SCAN_LINES: usize = 1 << 17;

/// How far the statements may trail the chain, in blocks' worth of time, and still be given to
/// their end. They trail by seconds under load, and should not be refused for that.
pub const STATEMENT_LAG_MAX: Duration = Duration::from_secs(30);

/// The lines of expired blocks are deleted once those are more than one in so many of the blocks covered.
pub const STATEMENT_EXPIRED_ONE_IN: u64 = 4;

/// The lines looked at in one step of that, between which new blocks are entered.
pub const STATEMENT_SWEEP_LINES: usize = 16_384;

/// Statements whose background work fails so many times, each soon after the last, count as damaged.
pub const STATEMENT_FAILURES_MAX: u32 = 5;
/// The same for errors of the medium, which are given a minute to pass.
pub const STATEMENT_MEDIUM_FAILURES_MAX: u32 = 30;
pub const STATEMENT_FAILURE_MEMORY: Duration = Duration::from_mins(10);

/// The pause before statements that have failed are opened again, or written afresh.
pub const STATEMENT_REBUILD_PAUSE: Duration = Duration::from_secs(2);

/// Tokens whose signatures are remembered to hold. Each takes 2 kB at most.
pub const VERIFIED_TOKENS_MAX: usize = 8192;

/// How long a browser may remember that its page is allowed to call the API.
pub const PREFLIGHT_LIFETIME: Duration = Duration::from_secs(600);

/// The index of changes of key is saved after so many blocks or changes. A restart reads the rest again.
pub const KEY_BLOCKS_UNSAVED_MAX: u64 = 512;
pub const KEY_CHANGES_UNSAVED_MAX: usize = 1 << 14;

/// The changes in one read of its files.
pub const KEY_CHANGES_READ_TOGETHER: usize = 4096;

/// It reads the blocks that it lacks for this long after a request needed them, and so many at once.
pub const KEY_FILL_TIME: Duration = Duration::from_secs(60);
pub const KEY_BLOCKS_READ_AT_ONCE: usize = 2;

/// How often a request that waits for it looks again.
pub const KEY_FILL_POLL: Duration = Duration::from_millis(200);
