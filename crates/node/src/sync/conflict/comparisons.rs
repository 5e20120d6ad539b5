//! Compares this node's chain with its peers', whichever committees they work with.

use std::sync::Arc;

use futures::future::join_all;
use tollway_core::sync::Conflict;
use tollway_host::Priority;
use tollway_p2p::{PeerId, Request, Response};
use tollway_protocol::{Epoch, Finality, Height};

use super::Conflicts;
use crate::limits;

const RETIRED_SIGNERS: &str = "a peer shows another chain that retired keys have signed. Either they are \
    stolen, or this chain is a second one: keep that peer's data, and call the other operators";

/// Why the proof of a conflicting block does not hold.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Unproven {
    Forged,
    /// It may be by validators that took over on the other chain only.
    UnknownCommittee,
}

impl Conflicts {
    /// Checks a peer's block, and returns this node's at or below that height, or else its highest.
    pub async fn answer_comparison(&self, peer: PeerId, theirs: Finality) -> Option<Finality> {
        let height = theirs.header.height;
        if self.check_shown(peer, theirs).await == Err(Unproven::Forged) {
            self.peers.block(peer, "a false proof of a conflicting block");
            return None;
        }
        match self.own_finality(height).await {
            Some(ours) => Some(ours),
            None => self.own_finality(Height(u64::MAX)).await,
        }
    }

    /// Compares chains with one peer after another. Nothing else would show a chain that is shorter
    /// than this node's, or that has stopped. A halted node shows its side to every peer.
    pub(super) async fn compare_chains(self) {
        loop {
            self.host.sleep(limits::COMPARISON_INTERVAL).await;
            let halted = self.halted.get();
            let Some(ours) = self.own_finality(halted.unwrap_or(Height(u64::MAX))).await else {
                continue;
            };
            if halted.is_some() {
                self.clone().show_to_all(ours).await;
            } else if let Some(&peer) = self.peers.shuffled().first() {
                self.compare_with(peer, &ours).await;
            }
        }
    }

    pub(super) async fn show_to_all(self, ours: Finality) {
        join_all(self.peers.shuffled().into_iter().map(|peer| self.compare_with(peer, &ours)))
            .await;
    }

    /// Whether this proof, if it is genuine and conflicts, is a reason to halt. Neither a chain that the
    /// operators gave up is one, nor what retired keys could sign with the help of f liars.
    pub(super) fn may_halt_for(&self, proof: &Finality) -> bool {
        let Some(signing) = self.committee_of(proof) else { return false };
        let Ok(finalization) = signing.decode_finalization(&proof.finalization) else {
            return false;
        };
        let signers = finalization.certificate.signers.iter().filter_map(|it| signing.voter(it));
        let number = self.spec.sitting().committee().max(self.least_committee.get());
        let current = self.spec.committees().find(|it| it.committee() == number);
        !self.is_from_before_choice(proof)
            && current.is_some_and(|current| Conflict::has_honest_signer(signing, signers, current))
    }

    /// The one that the proof names. On another chain it may have sat at other heights than on this one.
    fn committee_of(&self, proof: &Finality) -> Option<&Arc<Epoch>> {
        self.spec.committees().find(|epoch| epoch.decode_finalization(&proof.finalization).is_ok())
    }

    async fn compare_with(&self, peer: PeerId, ours: &Finality) {
        let request = Request::Compare(Box::new(ours.clone()));
        let answer = self.peers.ask(peer, request, limits::COMPARISON_INTERVAL).await;
        if let Some(Response::Compared(theirs)) = answer
            && self.check_shown(peer, *theirs).await == Err(Unproven::UnknownCommittee)
            && let Some(Some(proof)) =
                self.host.timeout(limits::FETCH_TIMEOUT, self.first_unknown_change(peer)).await
        {
            let _ = self.check_shown(peer, proof).await;
        }
    }

    /// The proof of the peer's first change that this node lacks. Both chains have had its signers.
    async fn first_unknown_change(&self, peer: PeerId) -> Option<Finality> {
        let mut first = None;
        for number in (1..=self.spec.epochs().count() as u32).rev() {
            let answer = self.peers.ask(peer, Request::Boundary(number), limits::FETCH_TIMEOUT);
            let Response::Boundary(theirs) = answer.await? else { continue };
            let mark = Some(theirs.mark());
            if self.spec.epochs().any(|epoch| epoch.mark() == mark) {
                break;
            }
            first = Some(theirs.finality);
        }
        first
    }

    /// Halts if a block that a peer shows is finalized and conflicts, unless that is
    /// [no reason to](Self::may_halt_for). The proof is checked only for a block that would conflict.
    async fn check_shown(&self, peer: PeerId, theirs: Finality) -> Result<(), Unproven> {
        let conflict = self.find_shown(&theirs.header).await;
        let Some(conflict) = conflict.filter(|_| !self.is_halted()) else { return Ok(()) };
        if !self.may_halt_for(&theirs) {
            return self.report_abandoned(peer, theirs).await;
        }
        self.report(Conflict { proof: Some(self.verified(theirs).await?), ..conflict });
        Ok(())
    }

    /// Only a peer's first is verified and logged: it may have millions, and showing them is no offence
    /// that it could be disconnected for.
    async fn report_abandoned(&self, peer: PeerId, proof: Finality) -> Result<(), Unproven> {
        if !self.reported.read(|reported| reported.contains(&peer)) {
            let is_given_up = self.is_from_before_choice(&proof);
            let Finality { header, .. } = self.verified(proof).await?;
            let (height, hash) = (header.height, header.hash());
            if is_given_up {
                tracing::warn!(%peer, %height, %hash, "ignoring a peer's proof of the abandoned chain");
            } else {
                tracing::error!(%peer, %height, %hash, "{RETIRED_SIGNERS}");
            }
            self.reported.update(|reported| reported.insert(peer));
        }
        self.abandoned_proofs.inc();
        Ok(())
    }

    async fn verified(&self, proof: Finality) -> Result<Finality, Unproven> {
        let signing = self.committee_of(&proof).ok_or(Unproven::UnknownCommittee)?.clone();
        let verify = move || match proof.verify_prefix_by(&signing) {
            Ok(()) => Ok(proof),
            Err(_) if signing.committee() == 0 => Err(Unproven::Forged),
            Err(_) => Err(Unproven::UnknownCommittee),
        };
        self.host.compute(Priority::Intake, verify).await
    }
}
