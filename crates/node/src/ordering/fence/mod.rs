//! Keeps a validator from signing twice in a view because it forgot the first time.
//!
//! Before its engine starts, a validator asks the others what they know. If its journal is empty,
//! or lacks a vote that they can show, it sits out every view in which it may have voted.
//! `docs/recovery.md` proves the bound.

mod evidence;
#[cfg(test)]
mod fuzz;
mod journal;
pub mod last_vote;
#[cfg(test)]
mod tests;
mod witness;

use std::{collections::BTreeMap, sync::Arc};

use commonware_consensus::types::Participant;
use commonware_macros::select;
use futures::{StreamExt, stream::FuturesUnordered};
use rand::{SeedableRng, rngs::ChaCha20Rng};
use tollway_protocol::Network;

use self::evidence::{Evidence, participant};
pub use self::{journal::Journal, witness::Witness};
use crate::{
    Host, Priority, Runtime, limits,
    peers::{PeerId, Peers, Request, Response, Testimony},
};

/// How far above the highest certificate that its witnesses show a validator may have voted.
const REACH_VIEWS: u64 = 2;

/// No block is proposed or accepted in this many first views. The only vote in them is *nullify*,
/// which is safe to repeat, so a new network starts without telling a new disk from a wiped one.
pub const BLANK_VIEWS: u64 = REACH_VIEWS;

/// Leave to start the engine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Clearance {
    /// The engine's floor must be a finalization at this view or later. With 0, genesis will do.
    pub floor_view: u64,
}

/// Waits until enough validators have testified, and removes the journal if they show it to be old.
///
/// The highest finalization that they show is left with `witness`.
pub async fn clear(
    context: impl Runtime,
    journal: &Journal,
    witness: &Witness,
    host: &Host,
    peers: &Peers,
    network: &Arc<Network>,
) -> Clearance {
    let Some(me) = participant(network, peers.me()) else {
        return Clearance { floor_view: 0 };
    };
    let mut hearing = Hearing {
        host,
        network,
        journal,
        witness,
        me,
        forgetful: BTreeMap::new(),
        certified_view: 0,
        forgotten_view: None,
    };
    hearing.hold(peers).await;
    let floor_view = hearing.floor_view();
    witness.forgot_up_to(floor_view);
    if let Some(view) = hearing.forgotten_view.filter(|_| !journal.is_empty()) {
        tracing::warn!(view, "the vote journal is old: a peer showed a vote that it lacks");
        Journal::discard(&context, host).await;
    }
    if floor_view > 0 {
        tracing::info!(floor_view, "signing nothing until the others have finalized this view");
    }
    Clearance { floor_view }
}

struct Hearing<'a> {
    host: &'a Host,
    network: &'a Arc<Network>,
    journal: &'a Journal,
    witness: &'a Witness,
    me: Participant,
    /// Each validator that has answered, and whether it has lost its own journal.
    forgetful: BTreeMap<PeerId, bool>,
    /// The view of the highest certificate shown.
    certified_view: u64,
    /// The view of the highest vote of ours that was shown and that the journal lacks.
    forgotten_view: Option<u64>,
}

impl Hearing<'_> {
    /// Asks until enough have answered, and then gives the rest a moment: one of them may be the
    /// only one to hold a forgotten vote. On a new network the moment always passes in full, so
    /// that the others hear from this node before it helps to form a certificate.
    async fn hold(&mut self, peers: &Peers) {
        let host = self.host;
        let others: Vec<_> = peers.validators().filter(|&peer| peer != peers.me()).collect();
        let mut answers = FuturesUnordered::new();
        let mut spare_rounds = limits::FENCE_SPARE_ROUNDS;
        for round in 1_u64.. {
            for &peer in others.iter().filter(|peer| self.forgetful.get(peer) != Some(&false)) {
                let answer = peers.ask(peer, Request::Testimony, limits::FETCH_TIMEOUT);
                answers.push(async move { (peer, answer.await) });
            }
            let mut round_end = host.sleep(limits::FENCE_ROUND);
            loop {
                let (peer, answer) = select! {
                    _ = &mut round_end => break,
                    answer = answers.next() => match answer {
                        Some(answer) => answer,
                        None => break round_end.await,
                    },
                };
                if let Some(Response::Testimony(testimony)) = answer {
                    self.hear(peer, testimony).await;
                }
                if self.forgetful.len() == others.len() && self.is_enough() && !self.is_new() {
                    return;
                }
            }
            if self.is_enough() {
                match spare_rounds.checked_sub(1) {
                    Some(left) => spare_rounds = left,
                    None => return,
                }
            } else if round % limits::FENCE_ROUNDS_A_LOG == 0 {
                let (heard, needed) = (self.witnesses(), self.network.quorum() - 1);
                tracing::info!(heard, needed, "waiting for other validators before signing");
            }
        }
    }

    async fn hear(&mut self, peer: PeerId, testimony: Testimony) {
        for bytes in testimony.exhibits.into_iter().take(witness::EXHIBITS_MAX) {
            let Some(evidence) = Evidence::decode(self.network, bytes) else { continue };
            let view = evidence.view;
            let is_higher = evidence.is_certificate() && view > self.certified_view;
            let is_forgotten = view > self.forgotten_view.unwrap_or(BLANK_VIEWS)
                && evidence.signers().any(|signer| signer == self.me)
                && self.journal.lacks_vote(view, evidence.kind);
            if (is_higher || is_forgotten) && self.is_genuine(evidence).await {
                self.certified_view = if is_higher { view } else { self.certified_view };
                self.forgotten_view = if is_forgotten { Some(view) } else { self.forgotten_view };
            }
        }
        let tip = testimony.tip.and_then(|tip| Evidence::finalized(self.network, &tip));
        if let Some(tip) = tip.filter(|tip| tip.view > self.witness.finalized_view())
            && self.is_genuine(tip.clone()).await
        {
            self.witness.remember(tip);
        }
        *self.forgetful.entry(peer).or_insert(true) &= testimony.is_forgetful;
    }

    async fn is_genuine(&self, evidence: Evidence) -> bool {
        let network = self.network.clone();
        let mut dice = ChaCha20Rng::seed_from_u64(self.host.random());
        self.host.compute(Priority::Vote, move || evidence.is_genuine(&network, &mut dice)).await
    }

    fn is_new(&self) -> bool {
        self.journal.is_empty() && self.floor_view() == 0
    }

    fn floor_view(&self) -> u64 {
        if !self.journal.is_empty() && self.forgotten_view.is_none() {
            return 0;
        }
        let reach = self.certified_view.saturating_add(REACH_VIEWS);
        let last_vote = reach.max(self.forgotten_view.unwrap_or(0));
        if last_vote > BLANK_VIEWS { last_vote } else { 0 }
    }

    /// A bound on lost votes rests only on witnesses that have lost nothing themselves.
    fn witnesses(&self) -> usize {
        let counts = |&is_forgetful: &&bool| !is_forgetful || self.floor_view() == 0;
        self.forgetful.values().filter(counts).count()
    }

    fn is_enough(&self) -> bool {
        self.witnesses() >= self.network.quorum() - 1
    }
}
