//! Agrees on the order of blocks, with Commonware's `simplex`.
//!
//! The engine asks three things of a validator:
//!
//! - to **propose** a block when it leads;
//! - to **verify** a proposal. A yes is its *notarize* vote, which vouches for the block's contents
//!   and for the root that it carries;
//! - to **certify** a block that a quorum notarized. A yes is its *finalize* vote, which says that
//!   the block is on disk.
//!
//! For either vote it may [follow](tollway_core::voter::Support) a majority that has done the work sooner.
//! A node that is not current says yes to nothing. Whatever a quorum finalizes is then committed by
//! `sync`, on validators and followers alike.

mod announcer;
mod deriver;
mod engine;
mod following;
mod holder;
mod proposer;
mod relay;
mod repeated_votes;
mod saver;
mod sealing;
mod signer;
mod standing;
mod transport;
mod vote_filter;
mod vote_sum;
mod voter;
mod watchdog;

pub use self::{
    announcer::Announcer,
    deriver::Deriver,
    engine::Consensus,
    proposer::Proposer,
    saver::Saver,
    standing::Standing,
    voter::{Voter, view_timeout},
    watchdog::Oversight,
};
