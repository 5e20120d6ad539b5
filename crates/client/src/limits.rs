//! The client's bounds and timings. Those that follow the chain's pace are in block intervals.

use std::{ops::RangeInclusive, time::Duration};

/// Transfers in one request. Larger loads are dealt over several nodes.
pub const REQUEST_ROWS_MAX: usize = tollway_protocol::limits::BATCH_TRANSFERS_MAX;

/// While fewer new transfers than this wait, they wait for no window.
pub const STEADY_ROWS_MAX: usize = 256;

/// While the nodes are full, new transfers are gathered for a tick or until there are so many.
pub const GATHERED_ROWS_MAX: usize = STEADY_ROWS_MAX / 2;

/// The gateways' first windows hold so many rows together, and each at least so many. A link of 0.1 Mbit/s
/// carries the former in the time that a node waits for a body.
pub const FIRST_WINDOWS_ROWS: usize = 1024;
pub const FIRST_WINDOW_ROWS_MIN: usize = 16;

/// A window holds what its gateway has acknowledged in about this long.
pub const WINDOW_MEMORY: Duration = Duration::from_secs(2);

/// The link counts as full for so long after a request has queued on it. On the slowest, acknowledgements are
/// about this far apart.
pub const FULL_LINK_MEMORY: Duration = Duration::from_secs(8);

/// A client that lists no more addresses than this may be listing balancers.
pub const BALANCERS_MAX: usize = 3;

/// How often a balancer that fails is tried anew: over new connections, or with one row while every window is full.
pub const BALANCER_PAUSE: Duration = Duration::from_secs(1);

/// A node that runs has answered a request by then, if only to say that its body came too slowly.
pub const STUCK_AFTER: Duration = Duration::from_secs(11);

/// A window counts as full until one of so many parts of it is free.
pub const WINDOW_PARTS_MAX: usize = 4;

/// While the windows are full, transfers that will probably be refused again get one row for so many others.
pub const DOUBTFUL_ONE_IN: usize = 8;

/// How many of a sender's oldest transfers are considered for a newer one's turn.
pub const OLDER_TRANSFERS_SEARCHED: usize = 32;

/// An address may be a balancer. It is asked again so many times before it is taken for the one node that
/// has answered each time.
pub const SAME_ANSWERS_MAX: usize = 8;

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
/// each honest node that is known to be slow.
pub const READ_PATIENCE_FACTOR: u32 = 4;

/// The requests that one call for many balances or receipts has under way.
pub const BULK_READS_MAX: usize = 16;

/// The payers of one call whose keys are asked about at once. They share a fresh block.
pub const KEY_INQUIRIES_MAX: usize = 64;

/// How long the client waits for the word of f + 1 nodes on a key.
pub const WITNESS_PATIENCE: Duration = Duration::from_secs(5);

/// The same after the first answer, where it lists fewer than 2f + 1 nodes. With f down, every call would wait this out.
pub const WITNESS_PATIENCE_AMONG_FEW: Duration = Duration::from_millis(500);

/// However slow the link, a page of the feed may have so many entries.
pub const PAGE_ENTRIES_MIN: u32 = 128;

/// How long a node may take over a block's transfers, all balances, or a page of the feed or a statement.
pub const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(120);

/// On a faster chain than this, timings stop shrinking: they would mistake noise for faults.
pub const INTERVAL_MIN: Duration = Duration::from_millis(160);

/// How long a request that nothing has overtaken waits before other nodes are tried.
pub const HEDGE_DELAY_INTERVALS: f32 = 2.5;

/// A request is late if one that left this much later was certified this much sooner. Honest gateways
/// differ by a pause between frames and a few hops. A liar can add twice this to a wait without being late.
pub const SLACK_INTERVALS: f32 = 0.2;

/// The slack grows while most gateways are late. What it has gained decays over about this long.
pub const SLACK_MEMORY: Duration = Duration::from_secs(60);

/// The longest queue that a gateway is believed to have. Its word about its queue counts for as long.
pub const QUEUE_WAIT_MAX_INTERVALS: u32 = 8;

/// The least queue that `overloaded` stands for.
pub const QUEUE_FULL_INTERVALS: u32 = 2;

/// What a gateway has certified is remembered for about this many intervals. One block that leaves its
/// lane out must not halve that.
pub const PACE_MEMORY_INTERVALS: u32 = 2;

/// In a full network, a gateway's share of the rows under way is at most so many times its share of the
/// certificates.
pub const HOLDING_OVER_SHARE_MAX: f32 = 1.5;

/// A gateway that would take so many times the usual wait over what it holds loses all of that, even before its turn.
pub const STALLED_USUAL_WAITS: f32 = 10.0;

/// The pause after a refusal, which doubles each time.
pub const BACKOFF_INTERVALS: RangeInclusive<f32> = 0.25..=4.0;

/// No honest node asks for a longer pause than this or two block intervals, whichever is more.
pub const HINT_MAX: Duration = Duration::from_secs(1);

/// A transfer with less life than this leaves the backlog, and backs off by itself.
pub const BACKLOG_LIFE_MIN_INTERVALS: u32 = 4;

/// While other nodes bring nothing, one request in so many goes to one that has given an absence.
pub const REVISIT_ONE_IN: u32 = 3;

/// So many look-ups at one node may have a connection of their own at once. The rest use the shared
/// one, or a liar that kept them waiting could use up the client's sockets. A gate asks all its repeats at once.
pub const SINGLE_USE_CONNECTIONS_MAX: usize = SAME_ANSWERS_MAX;

/// A sender is found to be hot only if it has at least one in this many of all transfers.
pub const HOT_COUNTERS: usize = 4096;

/// Transfers resent to find out whether a network that certifies nothing has room again.
pub const PROBE_ROWS: usize = 16;

/// The rounds that a gateway sits out for each request that it spoils. So a third of the gateways
/// can spoil one request in about 500, which stays out of the p99.
pub const PENALTY_ROUNDS: u32 = 256;

/// A busy client's new transfers go to one in so many gateways or more, and any client's to at least so many.
pub const PREFERRED_ONE_IN: usize = 5;
pub const PREFERRED_MIN: usize = 4;

/// A gateway's delay is remembered for about so many of the blocks that it serves.
pub const DELAY_MEMORY_BLOCKS: u32 = 4;

/// One stumble spoils every request that is under way. This long after the last, they count as one.
pub const PENALTY_TIME_MAX: Duration = Duration::from_secs(25);

/// The requests that a proxy is taken to allow on one connection of HTTP/2. It is HAProxy's default,
/// and the least that RFC 9113 recommends.
pub const PROXY_STREAMS_MIN: usize = 100;

/// So many times that many requests may be open at one proxy. The rest wait.
pub const PROXY_CONNECTIONS_MAX: usize = 16;

/// A call to an outside signer takes about one of so many parts of the longest lifetime, so that what it signs
/// has not expired. Its first call has the rows of a first window.
pub const SIGNER_CALLS_IN_A_LIFETIME: u32 = 12;

/// For how long requests to one node carry the same token.
pub const TOKEN_REUSE: Duration = Duration::from_secs(60);

/// Each pause between a transfer's requests for a vacancy is longer than the last by one of so many parts of
/// the longest lifetime. That makes about ten requests in all.
pub const VACANCY_PAUSE_PARTS: u32 = 50;
