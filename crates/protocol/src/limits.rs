//! The bounds that are part of the wire format. Those that a network chooses are in [`Rules`].
//!
//! [`Rules`]: crate::Rules

use std::{ops::Range, time::Duration};

/// The format of genesis, which never changes in a network's life. [`Version`](crate::Version) does.
pub const PROTOCOL_VERSION: u16 = 2;

/// The shortest encoding of a signed transfer: a payment to an existing account.
pub const TRANSFER_BYTES_MIN: usize = 113;

/// The longest encoding of a signed transfer, for each unit of its weight. A plain opening is that long.
pub const TRANSFER_BYTES_MAX: usize = 141;

/// The weight of the longest transfer.
pub const TRANSFER_WEIGHT_MAX: usize = 3;

/// Bytes in a transfer's reference.
pub const REFERENCE_BYTES_MAX: usize = 32;

/// Legs of one split or capture.
pub const LEGS_MAX: usize = 8;

/// Holds that one account has open as the payer.
pub const HOLDS_MAX: usize = 16;

/// The most holds of an account's earlier keys that do not count towards [`HOLDS_MAX`]. All must be counted in a byte.
pub const INHERITED_HOLDS_MAX: usize = 14 * HOLDS_MAX;

/// The open holds that one payee has drawn from one payer. They count towards [`HOLDS_MAX`] too.
pub const DRAWN_HOLDS_MAX: usize = 4;

/// The mandates that one account has given, and that have not ended.
pub const MANDATES_MAX: usize = 32;

/// How far past a block's time a tap in it may be valid.
pub const TAP_LIFETIME_MAX: Duration = Duration::from_secs(7 * 24 * 60 * 60);

/// A tap's counter is at most this far above the highest that its card has paid, and less far below.
pub const TAP_WINDOW: u64 = u128::BITS as u64;

/// From version 7 it may be less than this far below. That is a tap every ten minutes for a tap's whole life.
pub const TAP_MEMORY: u64 = 1024;

/// Transfers in one batch.
pub const BATCH_TRANSFERS_MAX: usize = 1024;

/// Transfers in one request from a client.
pub const SUBMISSION_TRANSFERS_MAX: usize = 8192;

/// The attempts of one [`Order`](crate::Order). It can never change: a client with more could pay an
/// order that one with fewer has called expired.
pub const ORDER_ATTEMPTS: u64 = 20;

/// The orders that a client remembers something of. It is as many as it has under way by default.
pub const ORDERS_REMEMBERED: usize = 1 << 20;

/// When an order may be placed: from 2001 to 2286. A time in seconds or microseconds is outside it.
pub const ORDER_TIMES_MS: Range<u64> = 1_000_000_000_000..10_000_000_000_000;

/// The ceiling on [`Rules::block_transfers_max`](crate::Rules::block_transfers_max).
pub const BLOCK_TRANSFERS_MAX: u32 = 1_000_000;

/// The ceiling on [`Rules::block_batches_max`](crate::Rules::block_batches_max).
pub const BLOCK_BATCHES_MAX: u32 = 16_384;

/// The ceiling on [`Rules::lanes_transfers_max`](crate::Rules::lanes_transfers_max).
pub const LANES_TRANSFERS_MAX: u32 = 5 * BLOCK_TRANSFERS_MAX;

/// A batch lives for this many block intervals, and for no less time than it does among blocks of
/// half a second: the network is no faster where blocks are.
pub const BATCH_LIFETIME_INTERVALS: u32 = 8;
pub const BATCH_LIFETIME_MIN: Duration = Duration::from_secs(4);

/// The most views that commit one block: its slices, and its close.
pub const SLICES: u8 = 8;

/// The ceiling on [`Rules::k`](crate::Rules::k).
pub const K_MAX: u64 = 32;

/// No account opens once this many exist, which leaves room for those already ordered.
pub const ACCOUNTS_MAX: u32 = 1 << 31;

/// A sender is hot once it has lately offered this many transfers. Gateways give it a flow of its own, and
/// clients keep its transfers apart from the riders'.
pub const HOT_TRANSFERS_MIN: u32 = 8;

/// Validators in one network.
pub const VALIDATORS_MAX: usize = 1024;

/// Edits in one change.
pub const CHANGE_EDITS_MAX: usize = 128;

/// Their encoding, which has room for that many appointments.
pub const EDITS_BYTES_MAX: usize = 4 + 193 * CHANGE_EDITS_MAX;

/// The longest encoding of a valid signed change.
pub const CHANGE_BYTES_MAX: usize = 61 + EDITS_BYTES_MAX + 66 * VALIDATORS_MAX;

/// The longest notice of a change, going by the block interval. No other can be made meanwhile.
pub const NOTICE_MAX_MS: u64 = 24 * 60 * 60 * 1000;

/// Balances in one leaf of the state tree.
pub const LEAF_BALANCES: usize = 16;

/// Children of one branch of the state tree.
pub const BRANCH_CHILDREN: usize = 4;
