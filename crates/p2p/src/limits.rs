//! Bounds on messages between nodes, and on asking peers for data.

use std::{ops::RangeInclusive, time::Duration};

pub(crate) use tollway_core::history::limits::FETCH_BYTES;
use tollway_protocol::limits::{BATCH_TRANSFERS_MAX, TRANSFER_BYTES_MAX, VALIDATORS_MAX};

/// The longest message between nodes. The largest compact block that any rules allow fits.
pub const MESSAGE_BYTES_MAX: usize = 4 << 20;

/// The longest vote or certificate. With the most validators, one takes about a tenth of this.
pub const ENGINE_MESSAGE_BYTES_MAX: usize = 4 << 10;

/// The longest cut, which has eight bytes for each lane. A frame has fewer, and a batch.
pub const CUT_BYTES_MAX: usize = 512 + 8 * VALIDATORS_MAX;
pub const FRAME_BYTES_MAX: usize = CUT_BYTES_MAX + BATCH_TRANSFERS_MAX * TRANSFER_BYTES_MAX;

/// What a peer may send on the lanes' channels, in windows for each block interval and in messages for
/// each tick. An honest one sends at most a window each of its own lane, of answers and of forwarded
/// transfers, and a message of each kind.
pub const LANES_WINDOWS_MAX: u64 = 4;
pub const LANES_MESSAGES_A_TICK_MAX: u64 = 6;

/// Messages that wait for the engine on each of its channels, for each peer.
pub const VOTES_QUEUED_A_PEER: usize = 64;

/// What one peer may have waiting for the reader of one channel, in messages and in bytes.
pub const UNREAD_A_PEER: usize = 1024;
pub const UNREAD_BYTES_A_PEER: usize = UNASKED_BURST_BYTES;

/// What peers may send besides the lanes' messages and answers that were asked for. It is
/// shared equally among the validators, who may each go over by the burst.
pub const UNASKED_BYTES_A_SECOND: u32 = 100_000_000;
pub const UNASKED_BURST_BYTES: usize = 16 << 20;

/// What may wait for peers' sockets. Each peer has an equal part, within this range.
pub const UNSENT_BYTES: usize = 800 << 20;
pub const UNSENT_BYTES_A_PEER: RangeInclusive<usize> = 16 << 20..=64 << 20;

/// The least that a message is charged as, since a short one costs a wake-up too.
pub const MESSAGE_COST_BYTES: usize = 4 << 10;

/// A response, or a request to repair a lane, that is this short is sent ahead of bulk data. If it were
/// late, a busy link would be taken for a broken one.
pub const URGENT_BYTES_MAX: usize = 48;

/// A peer that has said nothing for this long is asked last. Validators vote on every block.
pub const PEER_SILENCE: Duration = Duration::from_secs(3);

/// How long one peer has to answer a request for data. A download allows for the link's speed too.
pub const FETCH_TIMEOUT: Duration = tollway_core::sync::fetch::limits::ANSWER_TIMEOUT;

/// A request is remembered for at least this long, so that a late answer is not charged. A peer
/// starts on a request within [`FETCH_TIMEOUT`] or drops it, and the rest is for a full link.
pub const UNANSWERED_MEMORY: Duration = Duration::from_secs(30);

/// The longest answer that holds no blocks, state or long proof. A vote report has three
/// certificates, and the proof of block 1 is at most half of [`REQUEST_BYTES_MAX`].
pub const ROUTINE_ANSWER_BYTES_MAX: usize = 16 << 10;

/// The delay before a further peer is asked grows by one step for every so many that are outstanding.
pub const FETCH_PEERS_A_STEP: usize = 4;

/// For how long a peer that kept a request waiting is asked after the others.
pub const STALLER_MEMORY: Duration = Duration::from_secs(30);

/// How long a download waits for a peer that has said nothing since a request to it timed out.
pub const DOWN_PEER_WAIT: Duration = Duration::from_millis(800);

/// What an answer of unknown length counts as in the window, until it comes.
pub const SHORT_ANSWER_BYTES: usize = 2 << 10;

/// An answer up to this length crosses any link quickly, and so times the round trip.
pub const ROUND_TRIP_BYTES_MAX: usize = 1 << 10;

/// The pause after a peer says that it lacks the data, which may still be on its way there.
pub const FETCH_PAUSE: Duration = Duration::from_millis(5);

/// Nodes that differ in this do not connect, so raising it makes an upgrade a joint restart. To keep it rolling, add
/// channels and requests instead, and turn new behaviour on by [`Version`](tollway_protocol::Version).
pub const PEER_PROTOCOL_VERSION: u16 = 6;

/// How long one peer has to supply something before a second is asked too.
pub const PROPOSAL_HEDGE_DELAY: Duration = Duration::from_millis(80);

/// The batches that one request asks for.
pub const FETCH_BATCHES_MAX: usize = 512;

/// How long a peer that broke a rule is kept out. It may be an honest one with a damaged disk.
pub const PEER_BAN: Duration = Duration::from_secs(5);

/// A node that lacks more blocks than this is behind. It commits as many beyond k ahead of execution.
pub const CATCH_UP_BLOCKS_AHEAD: usize = 4;

/// Snapshots on disk. The older one stays for peers that are fetching it, and in case of damage.
pub const SNAPSHOTS_KEPT: usize = 2;

/// States that are served from memory: the newest, and older ones that peers are using.
pub const RECENT_STATES_MAX: usize = 3;

/// The states in one peer's offer.
pub const OFFERS_MAX: usize = SNAPSHOTS_KEPT + RECENT_STATES_MAX;

/// How long peers have to say which snapshots they hold.
pub const OFFERS_TIMEOUT: Duration = Duration::from_secs(1);

/// The longest honest request: one for the most batches, each a number and a name.
pub const REQUEST_BYTES_MAX: usize = 64 + FETCH_BATCHES_MAX * 36;
