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
mod propose;
mod suspects;
mod transport;
mod verify;

use std::sync::Arc;

use futures::future::join_all;
use tollway_protocol::{ChainSpec, EngineFinalization, Finality, Finalization, Hash, Height};

pub use self::{
    commit::{Commit, Committer},
    fence::{Journal, Witness},
    freshness::Freshness,
    haste::Haste,
    lease::Lease,
    lineage::Missing,
    transport::overhear,
};
use crate::{
    Host, Priority, Watch,
    chain::{Chain, Held},
    executor::Executor,
    lanes::{Lanes, Need},
    limits,
    metrics::Metrics,
    p2p::Peers,
    store::Store,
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
    pub executor: Executor,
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
        let ordered = self.executor.read(|chain| Some(chain.ordered()?.height));
        ordered.max(self.store.history().map(|kept| *kept.end())).unwrap_or_default()
    }

    /// Returns when this node may vote to finalize a notarized block.
    async fn certify(&self, hash: Hash) {
        let started = self.host.clock();
        let held = self.adopt(hash).await;
        // Its ancestors commit with it, and this node may not have voted on them.
        let unsaved: Vec<_> = self.executor.read(|chain| {
            let ordered = chain.ordered().map(|header| header.height);
            let ancestors = chain.lineage(held.header().parent);
            ancestors.take_while(|held| Some(held.block.height()) > ordered).cloned().collect()
        });
        join_all(unsaved.iter().chain([&held]).map(|held| held.save(&self.store))).await;
        self.executor.until(Chain::is_current).await;
        self.freshness.vouch(held.block.height());
        self.metrics.stages.observe("save", self.host.since(started));
    }

    /// Holds a notarized block, and any ancestors that it needs, for as long as that takes.
    ///
    /// They need no judging: a notarization shows that f + 1 honest validators found them valid.
    async fn adopt(&self, hash: Hash) -> Arc<Held> {
        let held =
            self.executor.find(|chain| chain.get(hash).filter(|_| chain.is_current()).cloned());
        let fetch = async {
            loop {
                self.executor.until(Chain::is_current).await;
                self.fetch_notarized(hash).await;
                self.host.sleep(limits::FETCH_RETRY).await;
            }
        };
        let held = commonware_macros::select! {
            held = held => held,
            never = fetch => never,
        };
        if !held.is_notarized() {
            self.executor.change(|chain| chain.notarize(hash));
        }
        held
    }

    async fn fetch_notarized(&self, mut hash: Hash) -> Option<()> {
        let need = Need::Proposal { leader: None };
        let mut missing = Vec::new();
        while self.executor.read(|chain| chain.get(hash).is_none()) {
            let compact = self.lanes.compact(hash, need).await?;
            // What is finalized is for the committer to fetch, and it may be a long way.
            (compact.header.view > self.finalized_view()).then_some(())?;
            hash = compact.header.parent;
            missing.push(compact);
        }
        while let Some(compact) = missing.pop() {
            let block = self.lanes.assemble(compact, need).await?;
            self.hold(self.host.compute(Priority::Vote, || Held::vouched(block)).await)?;
        }
        Some(())
    }

    /// Holds a block in memory. It is neither executed nor saved until it is notarized.
    fn hold(&self, held: Arc<Held>) -> Option<Arc<Held>> {
        self.executor.change(|chain| {
            let held = chain.hold(held)?;
            if held.block.height().above(chain.ordered()?.height) > self.network.rules().k.max(1) {
                self.metrics.event("more_than_k_unfinalized");
            }
            Some(held)
        })
    }
}
