//! Bounds on spreading transfers before they are ordered.

use std::time::Duration;

pub use tollway_core::lanes::limits::POOL_AGE_BLOCKS;

// Lanes, the pool and proposals

/// The least time between two batches, or two reports to a leader. Each is a message to or from
/// every validator, so the tick grows with the network, within these bounds.
pub const TICK_A_VALIDATOR: Duration = Duration::from_micros(80);
pub const TICK_MIN: Duration = Duration::from_millis(2);
pub const TICK_MAX: Duration = Duration::from_millis(10);

/// Batches that one validator reports in one view.
pub const REPORTED_BATCHES_MAX: usize = 16_384;

/// The length of a report of that many.
pub const REPORT_BYTES_MAX: usize = 64 + 16 * REPORTED_BATCHES_MAX;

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

/// Signatures checked in one go. More gain little, and keep the first waiting.
pub const CHECK_TOGETHER_TRANSFERS: usize = 1024;

/// What all the validators' gateways together may have unordered. Each has an equal part as its
/// window, which among 100 is nearly what a link of 1 Gbit/s can send to all in a block's time.
pub const LANE_WINDOWS_TRANSFERS: u64 = 480_000;

/// While another gateway's batches wait, a node judges at most a lane's share in this many blocks.
pub const LANE_JUDGED_IN_BLOCKS: u64 = 32;

/// A short batch is charged to its lane as more transfers than it holds: at least so many, for its
/// message, and enough that a lane's share has room for at most so many batches.
pub const BATCH_COST_TRANSFERS_MIN: u64 = 16;
pub const LANE_BATCHES_MAX: u64 = 1024;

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

// Fetching what a block names

/// How long the parts of a proposal get to arrive unasked.
pub const PROPOSAL_GRACE: Duration = Duration::from_millis(40);

/// How long a voter tries to get its outline before it gives up on the view.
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

/// Requests under way for one block of history. Those for a proposal are all made at once.
pub const FETCHES_A_BLOCK: usize = 6;
