//! The client's bounds and timings. Those that follow the chain's pace are in block intervals.

use std::{ops::RangeInclusive, time::Duration};

/// Transfers in one request. Larger loads are dealt over several nodes.
pub const REQUEST_ROWS_MAX: usize = tollway_protocol::limits::BATCH_TRANSFERS_MAX;

/// A request of this many rows is an upload, and waits its turn for the link. A smaller one waits only if it
/// is a retry, and at least so many rows of retries are unanswered.
pub const UPLOAD_ROWS_MIN: usize = 256;

/// While the nodes are busy, new transfers are gathered for a tick or until there are so many. Gathering
/// must not make an upload of them.
pub const GATHERED_ROWS_MAX: usize = UPLOAD_ROWS_MIN / 2;

/// So many uploads may be unanswered, or as many rows as were answered within [`UPLOAD_MEMORY`].
pub const UPLOADS_MIN: usize = 4;
pub const UPLOAD_MEMORY: Duration = Duration::from_millis(2500);

/// After this long an upload no longer counts, in case all that are under way went to silent nodes.
/// A node waits as long for a body, and the least window takes as long at 0.1 Mbit/s.
pub const UPLOAD_PATIENCE: Duration = Duration::from_secs(10);

/// Submissions, and answers, that wait for the submitter's task.
pub const CHANNEL_MESSAGES_MAX: usize = 4096;

/// The longest JSON answer that is read.
pub const JSON_BYTES_MAX: usize = 16 << 20;

/// The longest list of balances that is read: half a billion accounts.
pub const BALANCES_BYTES_MAX: usize = u32::MAX as usize;

/// HTTP/2 windows, wide enough that a block's certificates never wait for an acknowledgement.
pub const STREAM_WINDOW_BYTES: u32 = 4 << 20;
pub const CONNECTION_WINDOW_BYTES: u32 = 32 << 20;

/// How often the submitter looks for late answers, and for retries that are due.
pub const TICK: Duration = Duration::from_millis(20);

pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

/// The part of that for a name's first look-up. A later connection uses an answer that comes after it.
pub const LOOKUP_WAIT: Duration = Duration::from_secs(2);

/// A connection is pinged after this much silence, and dropped after as much again.
pub const KEEP_ALIVE: Duration = Duration::from_secs(5);

/// How long a node is asked to wait for certificates.
pub const SUBMISSION_WAIT: Duration = Duration::from_secs(20);

/// How much longer than it was asked to wait a node may take.
pub const ANSWER_GRACE: Duration = Duration::from_secs(10);

/// How long one node may take over a read.
pub const READ_TIMEOUT: Duration = Duration::from_secs(10);

/// A read waits one block interval before it asks another node too, and this many times longer for
/// each copy of it that is known to be slow.
pub const READ_PATIENCE_FACTOR: u32 = 4;

/// How long a node may take over a block's transfers, all balances, or a page of the feed or a statement.
pub const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(120);

/// On a faster chain than this, timings stop shrinking: they would mistake noise for faults.
pub const INTERVAL_MIN: Duration = Duration::from_millis(160);

/// How long a request that nothing has overtaken waits before other nodes are tried.
pub const HEDGE_DELAY_INTERVALS: f32 = 2.5;

/// A request is late if one that left this much later was certified this much sooner. Honest gateways
/// differ by a pause between frames and a few hops. A liar can add twice this to a wait, unnoticed.
pub const SLACK_INTERVALS: f32 = 0.2;

/// The slack grows while most gateways are late. What it has gained decays over about this long.
pub const SLACK_MEMORY: Duration = Duration::from_secs(60);

/// The longest queue that a gateway is believed to have.
pub const QUEUE_WAIT_MAX_INTERVALS: u32 = 8;

/// The least queue that `overloaded` stands for.
pub const QUEUE_FULL_INTERVALS: u32 = 2;

/// How long a gateway's word about its queue counts.
pub const QUEUE_MEMORY_INTERVALS: u32 = 8;

/// In a full network honest gateways serve a client about alike. One is taken to be this many times
/// slower than the median at most, over about so many intervals.
pub const PACE_SPREAD_MAX: f32 = 10.0;
pub const PACE_MEMORY_INTERVALS: u32 = 8;

/// The pause after a refusal, which doubles each time.
pub const BACKOFF_INTERVALS: RangeInclusive<f32> = 0.25..=4.0;

/// No honest node asks for a longer pause than this or two block intervals, whichever is more.
pub const HINT_MAX: Duration = Duration::from_secs(1);

/// A transfer with less life than this leaves the backlog, and backs off by itself.
pub const BACKLOG_LIFE_MIN_INTERVALS: u32 = 4;

/// While other nodes bring nothing, one request in so many goes to one that has given an absence.
pub const REVISIT_ONE_IN: u32 = 3;

/// So many look-ups at one node may have a connection of their own at once. The rest use the shared
/// one, or a liar that kept them waiting could use up the client's sockets.
pub const SINGLE_USE_CONNECTIONS_MAX: usize = 4;

/// A sender with this many transfers in the backlog is hot.
pub const HOT_TRANSFERS_MIN: u32 = 8;

/// Transfers resent to find out whether a network that certifies nothing has room again.
pub const PROBE_ROWS: usize = 16;

/// The rounds that a gateway sits out for each request that it spoils. So a third of the gateways
/// can spoil one request in about 500, which stays out of the p99.
pub const PENALTY_ROUNDS: u32 = 256;

/// One stumble spoils every request that is under way. This long after the last, they count as one.
pub const PENALTY_TIME_MAX: Duration = Duration::from_secs(25);

/// The requests that a proxy is taken to allow on one connection of HTTP/2. It is HAProxy's default,
/// and the least that RFC 9113 recommends.
pub const PROXY_STREAMS_MIN: usize = 100;

/// So many times that many requests may be open at one proxy. The rest wait.
pub const PROXY_CONNECTIONS_MAX: usize = 16;

/// For how long requests to one node carry the same token.
pub const TOKEN_REUSE: Duration = Duration::from_secs(60);
