//! The bounds of the load tool, the checker and the fault runs.

use std::time::Duration;

// Loads and their audits

/// Rows due within one tick leave together, so a tick is the most that batching adds to a wait.
pub const TICK_US: u64 = 2000;

/// Rows that leave together.
pub const TICK_ROWS_MAX: usize = 1024;

/// Payments of one prospect that may be without an outcome. Beyond this, sending falls behind.
pub const UNDER_WAY_ROWS_MAX: usize = 1 << 24;

/// Retries of rows that are not funded, which would otherwise grow into a load of their own.
pub const HOPEFUL_RETRIES_PER_SECOND: usize = 100_000;
pub const HOPELESS_RETRIES_PER_SECOND: usize = 20_000;

/// Requests of junk under way at once.
pub const JUNK_REQUESTS_MAX: usize = 1 << 16;

/// Nodes that a request of junk is tried at, unless it takes more to get past the faulty.
pub const JUNK_ATTEMPTS_MAX: usize = 4;

/// How long one node has to answer it.
pub const JUNK_WAIT: Duration = Duration::from_secs(3);

/// How long after a block is due a wave of expiring rows leaves, and the rows in one request.
pub const EXPIRING_AFTER_DUE: Duration = Duration::from_millis(5);
pub const EXPIRING_REQUEST_ROWS: usize = 1000;

/// How often a wave asks whether the block that it waits for is committed.
pub const EXPIRING_POLL: Duration = Duration::from_millis(10);

/// For this long, originals all avoid the same node, and their repeats go to it.
pub const REPEAT_TURN_US: u64 = 500_000;

/// Rows signed in one go. The signer runs ahead by a whole number of these.
pub const SIGNING_ROWS: usize = 8192;

/// Rows kept signed ahead of their time, unless a run says otherwise.
pub const SIGN_AHEAD_ROWS: usize = 4_000_000;

/// How long after it is due a row expires.
pub const LIFETIME: Duration = Duration::from_secs(25);

/// After the trace, a run ends once no row has committed for this long.
pub const QUIET: Duration = Duration::from_secs(10);

/// How long the last answers then have to arrive.
pub const WIND_DOWN: Duration = Duration::from_secs(3);

/// A credit this old counts towards funding a row.
pub const CREDIT_AGE_US: u64 = 3_000_000;

/// Senders whose waits are reported apart from the riders'.
pub const HOT_SENDERS_MAX: usize = 8;

/// The tool calls itself the bottleneck when 1% of its rows leave this much too late.
pub const LATENESS_MAX_MS: u64 = 20;

/// Or when 1% of its answers lie unread for this long.
pub const UNREAD_MAX_MS: u64 = 100;

/// Examples that an audit keeps of each kind of wrong answer.
pub const EXAMPLES_MAX: usize = 5;

// The checker

/// A funded transfer that is offered through this much calm, and never ordered, was starved.
pub const STARVATION: Duration = Duration::from_secs(10);

/// Two statuses further apart than this say nothing of what a node was doing between them.
pub const STATUS_GAP_MAX: Duration = Duration::from_secs(1);

/// How long after a node says that it has stopped voting a vote decided earlier may still leave.
pub const VOTE_IN_FLIGHT_MAX: Duration = Duration::from_secs(2);

// Tapped nodes and fault runs

/// How often a tapped node reads its controls and its own status, and a fault run takes a step.
pub const CONTROL_POLL: Duration = Duration::from_millis(20);

/// How long a tapped node is given to obey new controls, before a cut is held against anyone.
pub const CUT_TAKES_EFFECT: Duration = Duration::from_millis(250);

/// Messages of one channel that a tapped node holds back at once.
pub const DELAYED_MESSAGES_MAX: usize = 4096;

/// How often a capped link that is busy moves on, and how far ahead of the cap it may get. With less
/// than a timer's tick, every message would wait for one.
pub const CAP_TICK: Duration = Duration::from_millis(1);
pub const CAP_BURST: Duration = Duration::from_millis(1);

/// What one peer's channel may have waiting on a capped link.
pub const CAP_FLOW_BYTES_MAX: usize = 64 << 20;

/// How often a benchmark asks a returning validator whether it votes, and how long that has to answer.
pub const RETURN_POLL: Duration = Duration::from_millis(100);
pub const RETURN_STATUS_WAIT: Duration = Duration::from_secs(1);

/// Times that a tapped node looks for the header of a block that it voted for.
pub const HEADER_LOOKS_MAX: usize = 100;

/// How long a fault run waits for a recovering node's status before it takes its next step.
pub const HEALTH_TIMEOUT: Duration = Duration::from_millis(50);

// Recordings

/// How often a recording's riders send, its awkward clients try, and an account opens.
pub const RECORDING_TICK: Duration = Duration::from_millis(10);
pub const STUNT_INTERVAL: Duration = Duration::from_millis(50);
pub const OPENING_INTERVAL: Duration = Duration::from_millis(200);

/// How often each node is asked something, and how often that is its status.
pub const READ_INTERVAL: Duration = Duration::from_millis(40);
pub const READS_PER_STATUS: u64 = 4;

/// The pause between the balances that a recording's client proves.
pub const PROVED_BALANCE_PAUSE: Duration = Duration::from_millis(500);

/// Requests that the awkward clients, or one node's reader, have under way at once.
pub const ATTEMPTS_MAX: usize = 512;

/// How long an awkward client listens.
pub const ATTEMPT_WAIT: Duration = Duration::from_secs(5);

/// Transfers asked about in one look-up.
pub const LOOKED_UP_ROWS: usize = 8;

/// The pause between reads of one node's feed and statements.
pub const PAGE_INTERVAL: Duration = Duration::from_millis(100);

/// Pages of the feed or of a statement that one read follows, and the most rows asked of each.
pub const PAGES_A_READ: usize = 3;
pub const PAGE_ROWS_MAX: u32 = 200;

/// With more accounts than this, every balance is asked for only once, at the end.
pub const DUMPED_ACCOUNTS_MAX: usize = 1 << 18;

/// How long a recorded transfer lives, and how much longer its client waits for an outcome.
pub const RECORDED_LIFETIME: Duration = Duration::from_secs(20);
pub const OUTCOME_GRACE: Duration = Duration::from_secs(10);

/// How long one node has to give the next header before the ledger is copied from another.
pub const LEDGER_SOURCE_TIMEOUT: Duration = Duration::from_secs(1);

/// Nodes whose copy of a block's transfers is compared with the ledger's.
pub const COPIES_COMPARED: usize = 10;

/// How long after the last outcome the nodes have to catch up.
pub const CONVERGENCE: Duration = Duration::from_secs(120);

// Liars

/// What a liar keeps to make its lies of: honest lanes' latest batches, all lanes' latest headers, and
/// transfers that it has been forwarded.
pub const LIAR_BATCHES_MAX: usize = 1024;
pub const LIAR_HEADERS_MAX: usize = 1 << 16;
pub const LIAR_FORWARDED_MAX: usize = 4096;

/// What an account must hold at genesis for a liar to pay from it.
pub const LIAR_BALANCE_MIN: u64 = 1_000_000;
