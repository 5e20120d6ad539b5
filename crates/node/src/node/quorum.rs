//! What a quorum says of how far the chain has got, whichever committee sits by the time that it answers.

use std::sync::Arc;

use commonware_macros::select;
use futures::{StreamExt, future::pending, stream::FuturesUnordered};
use tollway_core::sync::{VotedHeight, limits::QUORUM_TIMEOUT};
use tollway_protocol::{Height, Nonce, Survey};

use super::{Node, Seat};
use crate::limits::HANDOVER_RETRY;

impl Node {
    /// An answer from this height or later is fresh for a read that began before the call.
    pub async fn fresh_height(&self) -> Option<Height> {
        let bound = |height: &Height| Height(height.0.saturating_add(self.spec.k()));
        self.ask_quorum(|seat| async move { seat.freshness.height().await }, bound).await
    }

    /// No block above this had a certificate before the call. It takes a round trip to a quorum.
    pub async fn certified_bound(&self) -> Option<Height> {
        self.ask_quorum(|seat| async move { seat.freshness.bound().await }, |&bound| bound).await
    }

    /// The same, for a caller that is in no hurry.
    pub async fn unhurried_bound(&self) -> Option<Height> {
        self.ask_quorum(
            |seat| async move { seat.freshness.unhurried_bound().await },
            |&bound| bound,
        )
        .await
    }

    /// A looser bound, at once. It rests on this node's clock, so no answer may rest on it.
    pub fn promised_bound(&self) -> Option<Height> {
        let seat = self.seat();
        // No promise binds a committee's successors, who begin as soon as its last block is committed.
        let is_before_last_block = |bound: &Height| {
            let next = Height(bound.0.saturating_add(1));
            self.spec.epoch_at(next).committee() == seat.epoch().committee()
        };
        seat.freshness.promised_bound().filter(is_before_last_block)
    }

    /// The same bound with the quorum's signatures, for the client that drew `nonce`.
    pub async fn survey(&self, nonce: Nonce) -> Option<Survey> {
        self.ask_quorum(|seat| async move { seat.surveys.survey(nonce).await }, Survey::bound).await
    }

    /// How far a quorum had lately committed, at once. `None` if the node is out of touch with one.
    pub fn quorum_height(&self) -> Option<Height> {
        let seat = self.seat();
        let earlier = || seat.earlier_freshness.as_ref()?.quorum_height();
        seat.freshness.quorum_height().or_else(earlier).filter(|_| self.heeds_quorum())
    }

    /// How many validators have lately answered this node that their votes count, itself included.
    pub fn validators_voting(&self) -> usize {
        self.seat().freshness.voters()
    }

    fn heeds_quorum(&self) -> bool {
        !self.is_halted() && !self.finalized.conflicts.is_retired()
    }

    async fn ask_quorum<T, Asked: Future<Output = Option<T>>>(
        &self,
        ask: impl Fn(Arc<Seat>) -> Asked,
        bound: impl Fn(&T) -> Height,
    ) -> Option<T> {
        let is_of_sitting = |answer: &T| bound(answer) < VotedHeight::HANDED_OVER;
        if self.handed_over_at.get().is_none_or(|at| self.host.since(at) > QUORUM_TIMEOUT) {
            let seat = self.seat();
            select! {
                () = seat.host.until_ended() => {},
                answer = ask(seat.clone()) => {
                    if answer.as_ref().is_none_or(is_of_sitting) {
                        return answer.filter(|_| self.heeds_quorum());
                    }
                },
            }
        }
        // Validators hand over at different moments, so a round can fail that would pass a moment later.
        let mut rounds = FuturesUnordered::new();
        let insist = async {
            loop {
                rounds.push(ask(self.seat()));
                let first = async {
                    while let Some(answer) = rounds.next().await {
                        if let Some(answer) = answer.filter(is_of_sitting) {
                            return answer;
                        }
                    }
                    pending().await
                };
                if let Some(answer) = self.host.timeout(2 * HANDOVER_RETRY, first).await {
                    return answer;
                }
            }
        };
        self.host.timeout(QUORUM_TIMEOUT, insist).await.filter(|_| self.heeds_quorum())
    }
}
