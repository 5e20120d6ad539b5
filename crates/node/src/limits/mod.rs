//! The bounds that a node sets for itself. None of them affects which blocks are valid.
//!
//! Each file is named for the module whose bounds it holds.

mod consensus;
mod lanes;
mod links;
mod sync;

pub(crate) use tollway_core::history::limits::FETCH_BYTES;
pub(crate) use tollway_history::limits::{
    BACKFILL_PAUSE, FETCH_HEADERS_MAX, HELD_RUNS_MAX, POLL_AGE_MAX, POLL_INTERVAL,
};
pub use tollway_p2p::limits::{
    CATCH_UP_BLOCKS_AHEAD, FETCH_BATCHES_MAX, FETCH_TIMEOUT, MESSAGE_BYTES_MAX, OFFERS_MAX,
    OFFERS_TIMEOUT, PEER_SILENCE, PROPOSAL_HEDGE_DELAY, RECENT_STATES_MAX, REQUEST_BYTES_MAX,
    SHORT_ANSWER_BYTES, SNAPSHOTS_KEPT, VOTES_QUEUED_A_PEER,
};
pub(crate) use tollway_store::limits::{PROOF_DESCENDANTS_TOLERATED, STORE_DESCENDANTS_MAX};

pub use self::{consensus::*, lanes::*, links::*, sync::*};
