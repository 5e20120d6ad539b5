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
//!
//! Two things rest on the votes themselves: the `fence`, which keeps a validator that has lost some
//! from signing twice, and `freshness`, which tells a read how far the chain can have got.
//! The `lease` tells a gateway whether to take submissions.

mod commit;
mod conflict;
mod engine;
pub mod fence;
pub mod first_block;
mod freshness;
mod haste;
mod lease;
mod lineage;
mod proposer;
mod suspects;
mod transport;
mod voter;

use std::sync::Arc;

use tollway_protocol::{ChainSpec, EngineFinalization, Finality, Finalization, Hash, Height};

pub use self::{
    commit::Committer,
    fence::{Journal, Witness},
    freshness::Freshness,
    haste::Haste,
    lease::Lease,
    lineage::Missing,
    proposer::Proposer,
    transport::overhear,
    voter::Voter,
};
use crate::{
    Host, Watch, chain::ChainHandle, lanes::Lanes, metrics::Metrics, p2p::Peers, store::Store,
};

/// A finalization that has been checked.
#[derive(Clone)]
pub struct Finalized {
    pub view: u64,
    pub hash: Hash,
    pub finalization: Finalization,
}

impl From<&EngineFinalization> for Finalized {
    fn from(finalization: &EngineFinalization) -> Self {
        let view = finalization.proposal.round.view().get();
        Self { view, hash: finalization.proposal.payload.into(), finalization: finalization.into() }
    }
}

#[derive(Clone)]
pub struct Consensus {
    pub host: Host,
    pub network: Arc<ChainSpec>,
    pub peers: Peers,
    pub store: Store,
    pub lanes: Lanes,
    pub chain: ChainHandle,
    pub voter: Voter,
    pub proposer: Proposer,
    pub freshness: Freshness,
    pub lease: Lease,
    pub haste: Haste,
    pub witness: Witness,
    pub metrics: Metrics,
    /// The latest that this node knows.
    pub finalized: Watch<Option<Finalized>>,
    /// Set once the node has halted, to a height at or above which another chain conflicts with its own.
    pub conflict: Watch<Option<Height>>,
    pub first_block: Watch<Option<Finality>>,
}

impl Consensus {
    /// Takes note of a finalization that has been checked.
    pub fn learn(&self, finalization: &EngineFinalization) {
        let view = finalization.proposal.round.view().get();
        self.lanes.enter(view + 1);
        self.finalized.update(|latest| {
            if latest.as_ref().is_none_or(|latest| latest.view < view) && !self.is_halted() {
                *latest = Some(finalization.into());
            }
        });
    }

    pub fn finalized_view(&self) -> u64 {
        self.finalized.read(|latest| latest.as_ref().map_or(0, |latest| latest.view))
    }

    /// The highest committed block that this node has, in memory or on disk.
    pub fn ordered_height(&self) -> Height {
        let ordered = self.chain.snapshot().ordered().map(|header| header.height);
        ordered.max(self.store.history().map(|kept| *kept.end())).unwrap_or_default()
    }
}
