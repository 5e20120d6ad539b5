//! The client's bounds and timings. Those that follow the chain's pace are in block intervals.

use std::time::Duration;

/// Transfers in one request. Larger loads are dealt over several nodes.
pub const FLIGHT_ROWS_MAX: usize = tollway_protocol::limits::BATCH_TRANSFERS_MAX;

/// Orders waiting for the courier to pick them up.
pub const ORDERS_QUEUED_MAX: usize = 4096;

/// Answers waiting for the courier to read them.
pub const NEWS_QUEUED_MAX: usize = 4096;

/// Refused transfers sent again, unless a policy says otherwise.
pub const RETRIES_PER_SECOND: usize = 400_000;

/// The longest JSON answer that is read.
pub const JSON_BYTES_MAX: usize = 16 << 20;

/// The longest list of balances that is read: half a billion accounts.
pub const BALANCES_BYTES_MAX: usize = u32::MAX as usize;

/// HTTP/2 windows, wide enough that a block's certificates never wait for an acknowledgement.
pub const STREAM_WINDOW_BYTES: u32 = 4 << 20;
pub const CONNECTION_WINDOW_BYTES: u32 = 32 << 20;

/// How often the courier looks for late answers, and for retries that are due.
pub const TICK: Duration = Duration::from_millis(20);

pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

/// A connection is pinged after this much silence, and dropped after as much again.
pub const KEEP_ALIVE: Duration = Duration::from_secs(5);

/// How long a node is asked to wait for certificates.
pub const FLIGHT_WAIT: Duration = Duration::from_secs(20);

/// How much longer than it was asked to wait a node may take.
pub const ANSWER_GRACE: Duration = Duration::from_secs(10);

/// How long one node may take over a read.
pub const READ_TIMEOUT: Duration = Duration::from_secs(10);

/// How long it may take over a block's transfers or all balances.
pub const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(120);

/// On a faster chain than this, timings stop shrinking: they would mistake noise for faults.
pub const INTERVAL_MIN: Duration = Duration::from_millis(160);

/// How long a request goes without a certificate before another node may be tried.
pub const PATIENCE_INTERVALS: f32 = 2.5;

/// How long a request may trail a later one that was certified.
pub const TRAIL_INTERVALS: f32 = 1.5;

/// The first pause after a refusal. It doubles each time, up to the second.
pub const BACKOFF_MIN_INTERVALS: f32 = 0.25;
pub const BACKOFF_MAX_INTERVALS: f32 = 4.0;

/// Any hint may be a liar's, so it holds a transfer back, or spares its node, only for the longer of
/// these. No honest node asks for more.
pub const HINT_FOLLOWED: Duration = Duration::from_secs(1);
pub const HINT_FOLLOWED_INTERVALS: u32 = 2;

/// A transfer with less life than this is not put before others: it might expire in the queue, and
/// under lasting overload most of the queue would be such.
pub const CALL_LIFE_MIN_INTERVALS: u32 = 4;

/// The first time that a node is shunned for. It doubles with each fault.
pub const SHUN_MIN: Duration = Duration::from_secs(1);

/// A node that is down is soon worth another try. One that withholds certificates is not.
pub const SHUN_DOWN_MAX: Duration = Duration::from_secs(8);
pub const SHUN_SLOW_MAX: Duration = Duration::from_secs(30);

/// A node's faults are forgotten after this long without one.
pub const FORGIVE_AFTER: Duration = Duration::from_secs(60);

/// At most one transfer in this many is staked on a shunned node, so trials stay out of the p99.
pub const ROWS_PER_TRIAL: usize = 256;

/// A node that refuses a whole request of this many new transfers is given a rest.
pub const WHOLESALE_ROWS_MIN: usize = 16;
