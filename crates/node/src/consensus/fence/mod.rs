//! Keeps a validator from signing twice in a view because it forgot the first time.
//!
//! Before its engine starts, a validator asks every other node what it knows. If its journal is empty,
//! or lacks a vote that anyone can show, it sits out every view in which it may have voted.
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
use tollway_protocol::ChainSpec;

use self::evidence::participant;
pub use self::{evidence::Evidence, journal::Journal, witness::Witness};
use crate::{
    Host, Priority, Runtime, Watch, limits,
    p2p::{PeerId, Peers, Request, Response, Testimony},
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
/// If nobody knows of a block, it also waits for `may_begin`, or for others to finalize one.
///
/// The highest finalization that anyone shows is left with `witness`.
pub async fn clear(
    context: impl Runtime,
    journal: &Journal,
    witness: &Witness,
    host: &Host,
    peers: &Peers,
    network: &Arc<ChainSpec>,
    may_begin: &Watch<bool>,
) -> Clearance {
    let Some(me) = participant(network, peers.me()) else {
        return Clearance { floor_view: 0 };
    };
    let mut hearing = Hearing {
        host,
        network,
        peers,
        journal,
        witness,
        me,
        is_journal_whole: !journal.is_empty(),
        answers: BTreeMap::new(),
        certified_view: 0,
        forgotten_view: None,
    };
    hearing.hold().await;
    if hearing.floor_view() == 0 && witness.finalized_view() == 0 && !may_begin.get() {
        // This node signs nothing meanwhile, so it has no more to forget when others begin first.
        hearing.is_journal_whole = true;
        witness.forgot_up_to(0);
        select! {
            _ = may_begin.until(|&may_begin| may_begin) => {},
            _ = witness.finalization_after(0) => {},
        }
        // A node that knows of an earlier chain may have come back since.
        hearing.hold().await;
    }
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
    network: &'a Arc<ChainSpec>,
    peers: &'a Peers,
    journal: &'a Journal,
    witness: &'a Witness,
    me: Participant,
    /// Whether the journal is taken to hold every vote beyond the blank views, until one is shown
    /// that it lacks.
    is_journal_whole: bool,
    /// What each node that has answered says of itself, followers included.
    answers: BTreeMap<PeerId, Answer>,
    /// The view of the highest certificate shown.
    certified_view: u64,
    /// The view of the highest vote of ours that was shown and that the journal lacks.
    forgotten_view: Option<u64>,
}

#[derive(Clone, Copy)]
struct Answer {
    is_forgetful: bool,
    is_voting: bool,
}

impl Hearing<'_> {
    /// Asks until enough have answered, and then gives the rest a moment: one of them may be the
    /// only one to hold a forgotten vote. On a new network the moment always passes in full, so
    /// that the others hear from this node before it helps to form a certificate.
    async fn hold(&mut self) {
        let (host, peers) = (self.host, self.peers);
        self.answers.clear();
        // This node's own blocks and snapshots may prove more than its journal does.
        self.weigh(self.witness.testify(peers.me())).await;
        let mut asked = FuturesUnordered::new();
        let mut spare_rounds = 0;
        for round in 1_u64.. {
            let has_more = |peer: &PeerId| self.answers.get(peer).is_none_or(|it| it.is_forgetful);
            for peer in peers.others().filter(has_more) {
                let answer = peers.ask(peer, Request::Testimony, limits::FETCH_TIMEOUT);
                asked.push(async move { (peer, answer.await) });
            }
            let mut round_end = host.sleep(limits::FENCE_ROUND);
            loop {
                let (peer, answer) = select! {
                    _ = &mut round_end => break,
                    answer = asked.next() => match answer {
                        Some(answer) => answer,
                        None => break round_end.await,
                    },
                };
                if let Some(Response::Testimony(testimony)) = answer {
                    self.hear(peer, testimony).await;
                }
                if self.is_enough() && !self.is_new() && self.has_heard_all_that_matter() {
                    return;
                }
            }
            if self.is_enough() {
                if spare_rounds >= self.spare_rounds_max() {
                    return;
                }
                spare_rounds += 1;
            } else if round % limits::FENCE_ROUNDS_A_LOG == 0 {
                let (heard, needed) = (self.witnesses(), self.network.quorum() - 1);
                tracing::info!(heard, needed, "waiting for other validators before signing");
            }
        }
    }

    async fn hear(&mut self, peer: PeerId, testimony: Testimony) {
        let Testimony { is_forgetful, is_voting, .. } = testimony;
        self.weigh(testimony).await;
        let answer = self.answers.entry(peer).or_insert(Answer { is_forgetful, is_voting });
        answer.is_forgetful &= is_forgetful;
        answer.is_voting |= is_voting;
    }

    /// Signatures prove the same whoever shows them.
    async fn weigh(&mut self, testimony: Testimony) {
        for bytes in testimony.exhibits.into_iter().take(witness::EXHIBITS_MAX) {
            if let Some(evidence) = Evidence::decode(self.network, bytes) {
                self.weigh_exhibit(evidence).await;
            }
        }
        let tip = testimony.tip.and_then(|tip| Evidence::finalized(self.network, &tip));
        if let Some(tip) = tip.filter(|tip| tip.view > self.witness.finalized_view())
            && self.is_genuine(tip.clone()).await
        {
            self.note(&tip);
            self.witness.remember(tip);
        }
    }

    async fn weigh_exhibit(&mut self, evidence: Evidence) {
        let is_higher = evidence.is_certificate() && evidence.view > self.certified_view;
        if (is_higher || self.is_forgotten(&evidence)) && self.is_genuine(evidence.clone()).await {
            self.note(&evidence);
        }
    }

    fn note(&mut self, genuine: &Evidence) {
        if genuine.is_certificate() {
            self.certified_view = self.certified_view.max(genuine.view);
        }
        if self.is_forgotten(genuine) {
            self.forgotten_view = Some(genuine.view);
            self.witness.forgot_up_to(u64::MAX);
        }
    }

    fn is_forgotten(&self, evidence: &Evidence) -> bool {
        evidence.view > self.forgotten_view.unwrap_or(BLANK_VIEWS)
            && evidence.signers().any(|signer| signer == self.me)
            && self.journal.lacks_vote(evidence.view, evidence.kind)
    }

    async fn is_genuine(&self, evidence: Evidence) -> bool {
        let network = self.network.clone();
        let mut rng = ChaCha20Rng::seed_from_u64(self.host.random());
        self.host.compute(Priority::Vote, move || evidence.is_genuine(&network, &mut rng)).await
    }

    fn is_new(&self) -> bool {
        !self.is_journal_whole && self.floor_view() == 0
    }

    fn floor_view(&self) -> u64 {
        if self.is_journal_whole && self.forgotten_view.is_none() {
            return 0;
        }
        let reach = self.certified_view.saturating_add(REACH_VIEWS);
        let last_vote = reach.max(self.forgotten_view.unwrap_or(0));
        if last_vote > BLANK_VIEWS { last_vote } else { 0 }
    }

    /// A bound on lost votes rests only on witnesses that have lost nothing themselves.
    fn witnesses(&self) -> usize {
        self.validators_answers().filter(|it| !it.is_forgetful || self.floor_view() == 0).count()
    }

    fn validators_answers(&self) -> impl Iterator<Item = &Answer> {
        self.answers.iter().filter(|(peer, _)| self.peers.is_validator(**peer)).map(|(_, it)| it)
    }

    /// Whether some honest validator is voting, and so has listened for the silent already.
    fn is_chain_running(&self) -> bool {
        self.validators_answers().filter(|answer| answer.is_voting).count() > self.network.faults()
    }

    /// A follower can know more than the validators only while the chain is not running.
    fn has_heard_all_that_matter(&self) -> bool {
        let matters = |peer: &PeerId| self.peers.is_validator(*peer) || !self.is_chain_running();
        self.peers.others().filter(matters).all(|peer| self.answers.contains_key(&peer))
    }

    fn spare_rounds_max(&self) -> u32 {
        match self.is_chain_running() || self.has_heard_all_that_matter() {
            true => limits::FENCE_SPARE_ROUNDS,
            false => limits::FENCE_SPARE_ROUNDS_STOPPED,
        }
    }

    fn is_enough(&self) -> bool {
        self.witnesses() >= self.network.quorum() - 1
    }
}
