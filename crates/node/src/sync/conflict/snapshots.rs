//! Ties a snapshot to the node's own chain. Starting from one skips the blocks that would show a fork.

use std::iter;

use futures::{StreamExt, stream::FuturesUnordered};
use tollway_core::{chain::ancestry::Ancestry, sync::Conflict};
use tollway_protocol::{Finality, Height};

use super::Conflicts;
use crate::sync::Snapshots;

/// Why a node may not leave its own blocks for a peer's snapshot. It may still follow their hashes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Untied {
    #[error("halted")]
    Halted,
    #[error("waiting for a quorum of validators to compare chains")]
    TooFewAnswers,
    #[error(
        "its blocks are from before the `choice`, and no peers can show them to be of the chosen \
         chain: move `data` aside, unless a node that keeps the later blocks can be started"
    )]
    BeforeTheChoice,
}

impl Conflicts {
    /// Compares this node's highest block with the validators' chains, before it takes a snapshot.
    ///
    /// A quorum has to answer, since silence proves nothing. Unless more than f show that very block, all
    /// get their time to answer: the last may be the only one that saw a fork begin.
    pub async fn tie_own_blocks(&self) -> Result<(), Untied> {
        if self.is_halted() {
            return Err(Untied::Halted);
        }
        let Some(ours) = self.own_finality(Height(u64::MAX)).await else { return Ok(()) };
        let Self { peers, spec, .. } = self;
        let needed = spec.quorum() - usize::from(peers.is_validator(peers.me()));
        // Under a choice, no one proof of so early a block is believed.
        let is_before_choice = !self.trusts_proof(&ours);
        let compare = async |peer| (peer, self.compare_with(peer, &ours).await);
        let mut unheard: FuturesUnordered<_> = peers.others().map(compare).collect();
        let mut shown = Vec::new();
        let is_confirmed = |shown: &[Finality]| {
            shown.iter().filter(|theirs| theirs.header == ours.header).count() > spec.faults()
        };
        while (shown.len() < needed || !is_confirmed(&shown))
            && let Some((peer, theirs)) = unheard.next().await
        {
            shown.extend(theirs.filter(|_| peers.is_validator(peer)));
        }
        if is_before_choice {
            self.halt_if_abandoned(&shown).await;
        }
        if self.is_halted() {
            Err(Untied::Halted)
        } else if shown.len() < needed {
            Err(Untied::TooFewAnswers)
        } else if is_before_choice && !is_confirmed(&shown) {
            Err(Untied::BeforeTheChoice)
        } else {
            Ok(())
        }
    }

    /// If more than f validators show conflicting blocks, it is this node's chain that was given up.
    async fn halt_if_abandoned(&self, shown: &[Finality]) {
        let mut conflicts = Vec::new();
        for theirs in shown {
            if let Some(conflict) = self.find(&[(theirs.header.clone(), None)]).await
                && let Some(proof) = self.verified(theirs.clone()).await
            {
                conflicts.push(Conflict { proof: Some(proof), ..conflict });
            }
        }
        if let Some(conflict) = conflicts.into_iter().nth(self.spec.faults()) {
            self.report(conflict);
        }
    }

    /// Whether a peer's snapshot that the proven `carrier` commits to may be of this node's chain. Ask
    /// [`Self::tie_own_blocks`] first.
    pub async fn may_skip_to(&self, carrier: &Finality) -> bool {
        self.trusts_proof(carrier)
            && self.fits_own_chain(&ancestry(carrier)).await
            && !self.is_halted()
    }

    /// Stops using each saved snapshot whose proof conflicts with this node's blocks. That proves a
    /// second chain, so the node halts, unless the operators have given that chain up.
    pub async fn disown_foreign(&self, snapshots: &Snapshots) {
        for carrier in snapshots.finalities() {
            let Some(conflict) = self.find(&ancestry(&carrier)).await else { continue };
            let height = carrier.header.carried.height;
            tracing::warn!(%height, "a saved snapshot is another chain's: doing without it");
            snapshots.disown(height);
            if self.trusts_proof(&carrier) {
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
