//! Agrees on the order of blocks, with Commonware's `simplex`.
//!
//! The engine asks three things of a validator:
//!
//! - to **propose** a block when it leads;
//! - to **verify** a proposal. A yes is its *notarize* vote, which vouches for the block's contents
//!   and for the root that it carries;
//! - to **certify** a block that a quorum notarized. A yes is its *finalize* vote, which says that
//!   the block is on its disk.
//!
//! A node that is not current says yes to nothing. Whatever a quorum finalizes is then committed,
//! by validators and followers alike.

mod commit;
mod engine;
mod lineage;
mod proposer;
mod transport;
mod vote_filter;
mod voter;

use std::sync::Arc;

use tollway_protocol::ChainSpec;

pub use self::{commit::Committer, lineage::Missing, proposer::Proposer, voter::Voter};
use crate::{
    Host,
    chain::ChainHandle,
    lanes::{Fetcher, Lanes},
    metrics::Metrics,
    p2p::Peers,
    store::Store,
    sync::{Conflicts, Finalizations, Freshness, Witness},
};

#[derive(Clone)]
pub struct Consensus {
    pub host: Host,
    pub network: Arc<ChainSpec>,
    pub peers: Peers,
    pub store: Store,
    pub lanes: Lanes,
    pub fetcher: Fetcher,
    pub chain: ChainHandle,
    pub voter: Voter,
    pub proposer: Proposer,
    pub freshness: Freshness,
    pub witness: Witness,
    pub metrics: Metrics,
    pub finalized: Finalizations,
    pub conflicts: Conflicts,
}
