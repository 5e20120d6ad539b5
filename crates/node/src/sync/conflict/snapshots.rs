//! Ties a snapshot or a handover to the node's own chain. Either skips the blocks that would show a fork.

use std::iter;

use commonware_macros::select;
use tollway_core::chain::ancestry::Ancestry;
use tollway_protocol::{Finality, Finalization, Header};

use super::Conflicts;
use crate::sync::Snapshots;

pub const NO_HEADERS: &str = "no peer has the headers that would show its blocks to be of their chain: \
    start a node that has them, or move `data` aside";

/// Why a node may not go on from a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Untied {
    OtherChain,
    /// No peer supplied the headers that would tell.
    NoHeaders,
}

impl Conflicts {
    /// Shows that these proven headers, consecutive and the highest first, are on this node's chain, however
    /// far above its blocks they are. If they are not, the node halts.
    pub async fn tie(&self, ancestry: &[(Header, Option<Finalization>)]) -> Result<(), Untied> {
        if let Some((open, (lowest, _))) = self.open_slice.get().zip(ancestry.last())
            && lowest.height > open.finality.header.height
        {
            // This node will skip the block that should begin with it, so only its peers can tell.
            self.host.spawn("show_slice", self.clone().show_to_all(open.finality));
        }
        select! {
            tied = self.tie_by_hashes(ancestry) => tied,
            () = self.until_witnessed(ancestry) => {
                if self.fits_own_chain(ancestry).await { Ok(()) } else { Err(Untied::OtherChain) }
            },
        }
    }

    /// It takes a request for every thousand blocks in between.
    async fn tie_by_hashes(
        &self,
        ancestry: &[(Header, Option<Finalization>)],
    ) -> Result<(), Untied> {
        let mut fetched: Ancestry;
        let mut lowest_run = ancestry;
        let stored = loop {
            let Some(stored) = self.store.history().map(|kept| *kept.end()) else { break None };
            let Some((lowest, _)) = lowest_run.last() else { break None };
            let known = self.descendant.get().filter(|(height, _)| *height == stored);
            let is_known = known.is_some_and(|(_, it)| lowest_run.iter().any(|(at, _)| *at == it));
            if is_known || lowest.height <= stored.next() {
                break Some(stored);
            }
            let reached = self.unfinished.get().filter(|(from, reached)| {
                from == lowest && stored < reached.height && reached.height < lowest.height
            });
            let lowest = reached.map_or(lowest.clone(), |(_, reached)| reached);
            let (parent, count) = (lowest.height.minus(1), lowest.height.above(stored));
            let Some(ancestors) = self.lineage.ancestry(parent, lowest.parent, count).await else {
                self.unfinished.set(ancestry.last().map(|(from, _)| (from.clone(), lowest)));
                return Err(Untied::NoHeaders);
            };
            fetched = ancestors;
            lowest_run = &fetched;
        };
        if !self.fits_own_chain(lowest_run).await {
            return Err(Untied::OtherChain);
        }
        if let Some((stored, (lowest, _))) = stored.zip(ancestry.last())
            && lowest.height > stored.next()
        {
            self.descendant.set(Some((stored, lowest.clone())));
        }
        Ok(())
    }

    /// Whether a peer's snapshot that the proven `carrier` commits to is of this node's chain.
    pub async fn may_skip_to(&self, carrier: &Finality) -> Result<(), Untied> {
        if self.is_retired() {
            return Err(Untied::OtherChain);
        }
        if !self.trusts_proof(carrier) {
            self.find_in_past(carrier.finalized_header()).await?;
        }
        self.tie_proof(carrier).await
    }

    /// Whether a change or a handover with this verified proof may be saved. Another chain's would keep
    /// this node's own from being chosen or exported.
    pub async fn may_follow(&self, proof: &Finality) -> Result<(), Untied> {
        if self.is_halted() {
            return Err(Untied::OtherChain);
        }
        if self.is_from_before_choice(proof) {
            return self.find_in_past(&proof.header).await;
        }
        // It only leads the node towards its checkpoint.
        if !self.may_halt_for(proof) {
            return Ok(());
        }
        let height = proof.header.height;
        let is_passed = self.store.history().is_some_and(|kept| height < *kept.end());
        if is_passed && self.lineage.header(height).await.is_none() {
            self.lineage.until_refilled().await;
        }
        self.tie_proof(proof).await
    }

    async fn tie_proof(&self, proof: &Finality) -> Result<(), Untied> {
        let ancestry = ancestry(proof);
        // The proof itself is compared first, so that a conflict which it shows is saved with it.
        if !self.fits_own_chain(&ancestry).await {
            return Err(Untied::OtherChain);
        }
        self.tie(&ancestry).await?;
        if self.is_halted() { Err(Untied::OtherChain) } else { Ok(()) }
    }

    /// Stops using each saved snapshot whose proof conflicts with this node's blocks. That proves a
    /// second chain, so the node halts, unless the operators have given that chain up.
    pub async fn disown_foreign(&self, snapshots: &Snapshots) {
        for carrier in snapshots.finalities() {
            let Some(conflict) = self.find(&ancestry(&carrier)).await else { continue };
            let height = carrier.header.carried.height;
            tracing::warn!(%height, "a saved snapshot is another chain's: doing without it");
            snapshots.disown(height);
            if self.may_halt_for(&carrier) {
                self.report(conflict);
            }
        }
    }
}

fn ancestry(proof: &Finality) -> Ancestry {
    let headers = iter::once(&proof.header).chain(&*proof.descendants).rev();
    let mut finalization = Some(proof.finalization.clone());
    headers.map(|header| (header.clone(), finalization.take())).collect()
}
