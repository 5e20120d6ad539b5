//! Runs the vote fence: asks peers for reports, and verifies the evidence in them.

mod evidence;
#[cfg(test)]
mod fuzz;
mod guard;
mod journal;
mod mark;
#[cfg(test)]
mod tests;
mod witness;

use commonware_macros::select;
use futures::{FutureExt, StreamExt, future, stream::FuturesUnordered};
use tollway_core::{
    sync::{
        Choice, Fence, FenceAction, FenceEvent, Floor, PeerStatus, SeenVotes, limits::FENCE_ROUND,
    },
    term::TermLength,
};
use tollway_host::{Host, Priority, Runtime, Watch};
use tollway_p2p::{PeerId, Peers, Request, Response, VoteReport};

pub use self::{
    evidence::{Activity, Evidence},
    guard::start_guard,
    journal::Journal,
    mark::UnusedKey,
    witness::Witness,
};
use crate::limits;

/// Waits until enough validators have reported, and sets the journal aside if they show it to be old.
/// If nobody knows of a block, it also waits for `may_begin`, or for others to finalize one.
///
/// Returns which finalizations this validator's engine may start from, and the fence's
/// [`Fence::earlier_view`]. The highest finalization that anyone shows is left with `witness`.
pub async fn clear(
    context: impl Runtime,
    journal: &Journal,
    witness: &Witness,
    host: &Host,
    peers: &Peers,
    may_begin: &Watch<bool>,
) -> Cleared {
    let (spec, others) =
        (&witness.spec, Vec::from_iter(peers.others().map(|peer| in_fence(peers, peer))));
    let votes = journal.votes.clone();
    let fence = Fence::new(
        spec.sitting().quorum(),
        spec.sitting().faults(),
        TermLength::NODE,
        &others,
        votes,
    );
    let mut driver = Driver { fence, host, peers, witness, may_begin };
    if let Some(signed) = journal.lost_vote {
        driver.step(FenceEvent::Evidence { signed, is_ours: true });
    }
    tracing::info!(
        needed = spec.sitting().quorum() - 1,
        "waiting for other validators before signing"
    );
    loop {
        if let Some((floor, is_journal_old)) = driver.collect_reports().await {
            witness.set_floor(floor);
            if is_journal_old {
                tracing::warn!("the vote journal is old: it lacks a vote that was sent");
                let shown_view = floor.lowest_view.max(driver.fence.earlier_view());
                let next_choice = Choice::next_view_after(shown_view);
                let me = peers.own_index().expect("only a validator has a fence");
                let mark = UnusedKey::above(
                    next_choice,
                    spec,
                    peers.epoch().validators()[me.index()].identity,
                );
                Journal::set_aside(&context, host, spec, Some(mark)).await;
            }
            if floor != Floor::GENESIS {
                tracing::info!(
                    lowest_view = floor.lowest_view,
                    excluded_view = floor.excluded_view,
                    "signing nothing until the others have finalized a late enough view"
                );
            }
            return Cleared { floor, earlier_view: driver.fence.earlier_view() };
        }
        select! {
            _ = may_begin.until(|&may_begin| may_begin) => {},
            _ = witness.finalization_after(0) => {},
            never = driver.listen_for_a_block() => never,
        }
    }
}

/// The fence numbers the validators by their places, and the followers after them.
fn in_fence(peers: &Peers, peer: PeerId) -> PeerId {
    let validators = peers.epoch().validators().len() as u16;
    PeerId(peers.index_of(peer).map_or(validators + peer.0, |validator| validator.0))
}

pub struct Cleared {
    pub floor: Floor,
    pub earlier_view: u64,
}

struct Driver<'a> {
    fence: Fence,
    host: &'a Host,
    peers: &'a Peers,
    witness: &'a Witness,
    may_begin: &'a Watch<bool>,
}

impl Driver<'_> {
    /// Returns what the fence says to start with, or `None` if it says to wait for the beginning.
    async fn collect_reports(&mut self) -> Option<(Floor, bool)> {
        let (host, peers) = (self.host, self.peers);
        // This node's own blocks and snapshots may prove more than its journal does.
        self.verify(self.witness.report(peers.own_index())).await;
        let ask =
            async |peer| (peer, peers.ask(peer, Request::VoteReport, limits::FETCH_TIMEOUT).await);
        let (mut asked, mut round_end) = (FuturesUnordered::new(), future::ready(()).boxed());
        loop {
            let event = select! {
                _ = &mut round_end => FenceEvent::Tick,
                answer = asked.next() => match answer {
                    Some((peer, Some(Response::VoteReport(report)))) => {
                        let VoteReport { has_lost_votes, is_voting, .. } = report;
                        self.verify(report).await;
                        FenceEvent::Report(in_fence(peers, peer), PeerStatus { has_lost_votes, is_voting })
                    }
                    Some(_) => continue,
                    None => (&mut round_end).map(|()| FenceEvent::Tick).await,
                },
            };
            match self.step(event) {
                None => {}
                Some(FenceAction::Ask(unheard)) => {
                    let is_unheard = |&peer: &PeerId| unheard.contains(&in_fence(peers, peer));
                    asked.extend(peers.others().filter(is_unheard).map(ask));
                    round_end = host.sleep(FENCE_ROUND);
                }
                Some(FenceAction::AwaitBegin) => return None,
                Some(FenceAction::Start { floor, is_journal_old }) => {
                    return Some((floor, is_journal_old));
                }
            }
        }
    }

    /// A node that remembers the chain may start at any time, and tells nobody unless it is asked.
    async fn listen_for_a_block<Never>(&mut self) -> Never {
        let (host, peers) = (self.host, self.peers);
        let ask = |peer| peers.ask(peer, Request::VoteReport, limits::COMPARISON_INTERVAL);
        loop {
            host.sleep(limits::COMPARISON_INTERVAL).await;
            let mut answers: FuturesUnordered<_> = peers.others().map(ask).collect();
            while let Some(answer) = answers.next().await {
                if let Some(Response::VoteReport(report)) = answer {
                    self.verify(report).await;
                }
            }
        }
    }

    /// Passes in what the report proves. A signature proves the same whoever shows it.
    async fn verify(&mut self, report: VoteReport) {
        let (host, witness, spec) = (self.host, self.witness, &self.witness.spec);
        let me = evidence::participant(spec, self.peers.own_index());
        let is_ours = |evidence: &Evidence| evidence.signers().any(|signer| Some(signer) == me);
        for bytes in report.evidence.into_iter().take(SeenVotes::<()>::EVIDENCE_MAX) {
            let Some(evidence) = Evidence::decode(spec, bytes) else { continue };
            let (signed, is_ours) = (evidence.signed, is_ours(&evidence));
            if self.fence.needs(signed, is_ours)
                && evidence.verify(host, Priority::Vote, spec).await
            {
                self.step(FenceEvent::Evidence { signed, is_ours });
            }
        }
        if let Some(tip) = report.tip.and_then(|tip| Evidence::finalized(spec, &tip))
            && tip.signed.view > witness.finalized_view()
            && tip.verify(host, Priority::Vote, spec).await
        {
            self.step(FenceEvent::Evidence { signed: tip.signed, is_ours: is_ours(&tip) });
            witness.record(tip);
        }
    }

    fn step(&mut self, event: FenceEvent) -> Option<FenceAction> {
        if self.may_begin.get() || self.witness.finalized_view() > 0 {
            self.fence.step(FenceEvent::MayBegin);
        }
        let action = self.fence.step(event);
        // How much was lost is not known until the fence has decided.
        self.witness.set_floor(if self.fence.has_lost_votes() {
            Floor::UNKNOWN
        } else {
            Floor::GENESIS
        });
        action
    }
}
