//! Bounds on what a gateway holds for its clients.

/// The depth of the queue, in blocks' worth of this gateway's lane. Clients refill it about once a
/// block, so with less the lane would run dry.
pub const QUEUE_BLOCKS: u64 = 2;

/// While a queue holds far more than its depth, callers share up to so many times that depth.
pub const OVERFULL_DEPTHS_MAX: u64 = 4;

/// A transfer may have to spend its remaining life over this in the queue, if all lanes fill up. The rest
/// is for older transfers that arrive after it, and for late blocks.
pub const QUEUED_LIFE_DIVISOR: u32 = 2;

/// For so many blocks a gateway goes by what one of them ordered for it. An empty block, or a client
/// that pauses, must not send it back to its equal part.
pub const CARRIED_BLOCKS: u32 = 8;

/// It counts on so many times that, if other gateways leave the room. A client that is refused pauses,
/// so what was ordered can be far less than what could have been.
pub const CARRIED_GROWTH: u64 = 4;

/// While the budget is a guess, a gateway counts on no less than this part of it, if the others leave that.
/// With an equal part of a large network, no block of its own would be large enough to end the guess.
pub const GUESSED_PART_DIVISOR: u64 = 32;

/// While blocks are full, a follower counts on no less than an equal part over this, so that a quiet one can take a burst.
pub const FOLLOWER_PART_DIVISOR_MAX: u64 = 8;

/// The transfers in one queue, however many flows there are.
pub const QUEUED_TRANSFERS_MAX: u64 = 1 << 19;

/// The transfers that a flow is served in one turn. A new flow waits for a round of turns at each
/// level, which must be short beside a lane's part of a block, and that can be about a hundred.
pub const QUANTUM_TRANSFERS: i64 = 4;

/// Expiries are compared to this precision, which bounds the cost of counting the earlier ones.
pub const EXPIRY_STEP_MS: u64 = 128;

pub use tollway_protocol::limits::HOT_TRANSFERS_MIN;

/// A transfer with fewer intervals than this to live is about to expire. Behind a flood of ones with
/// more, a fare is the oldest for long enough to be offered a few times.
pub const SHORT_LIFE_INTERVALS: u32 = 10;

/// Transfers that are remembered for having been refused behind such short ones.
pub const OVERTAKEN_TRANSFERS_MAX: usize = 1 << 16;

/// The depth of the queue for signature checks.
pub const UNVERIFIED_TRANSFERS_MAX: u64 = 1 << 15;

/// The rows that are decided together, and the signatures in a check that has not waited for others.
pub const SIGNATURE_BATCH_MAX: usize = 512;

/// How many intervals after a block's time forwarded transfers are reviewed. One that was handed over
/// just before that block has had as long to become ready as its retry has before the next.
pub const REVIEW_INTERVALS: f64 = 0.5;

/// Each block forgives one in so many of the transfers that a validator has failed to carry.
pub const FORWARD_LOSSES_DECAY_BLOCKS: u64 = 64;

/// Transfers that wait for their sender to be paid. Each is judged again after every block.
pub const PARKED_TRANSFERS_MAX: usize = 1 << 14;

/// The depth of the queue of transfers that a second caller has submitted too. Each is visited after
/// every block, so the queue never holds more than twice this.
pub const REPEATS_MAX: u64 = 1 << 14;

/// It takes this many ordered transfers, or about this many blocks, to pay off one that was wasted.
pub const DEBT_BLOCKS: u64 = 16;

/// Anonymous addresses whose debts are remembered.
pub const DEBTORS_MAX: usize = 1 << 16;

/// The longest pause for a sender that keeps overspending, and how long after it the throttle lasts.
pub const THROTTLE_PAUSE_BLOCKS_MAX: u64 = 16;
pub const THROTTLE_BLOCKS: u64 = 64;

/// The margin that a transfer's expiry must leave is at most the longest lifetime over this. Clients
/// sign for half of the longest, and would otherwise all be refused where that is only a few blocks.
pub const EXPIRY_MARGIN_DIVISOR_MIN: u32 = 4;
