//! Getting something that any peer may have, at once if a vote or a client waits for it.

use commonware_macros::select;
use futures::{StreamExt, stream::FuturesUnordered};
use tollway_core::{
    lanes::limits::HEARTBEAT,
    sync::fetch::{Piece, Purpose},
};
use tollway_protocol::Timestamp;

use super::{PeerId, Peers, Request, Response};
use crate::limits;

/// Why something is wanted, which decides whether time or bytes are spared.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Urgency {
    /// A vote or a client waits for it. Second copies are worth the time that they save.
    Recent,
    /// The node needs it to catch up.
    CatchUp,
    /// It fills a gap, or shows what is in one.
    History,
}

/// How a peer has lately treated this node's requests.
#[derive(Clone, Copy, Default)]
pub struct Conduct {
    /// When it last kept an urgent fetch waiting.
    stalled_at: Option<Timestamp>,
    /// When the last request that timed out was sent.
    missed_at: Timestamp,
}

impl Peers {
    /// Every other node, followers included: in random order, but the silent and the slow last.
    pub fn shuffled(&self) -> Vec<PeerId> {
        let mut others: Vec<_> = self.others().collect();
        let (host, conduct) = (&self.0.host, self.0.conduct.lock());
        let now = self.now();
        others.sort_by_cached_key(|&peer| {
            let stalled_at = conduct[peer.index()].stalled_at;
            let stalls = stalled_at.is_some_and(|at| now.since(at) < limits::STALLER_MEMORY);
            // A validator that has just failed is not yet silent, and would cost a hedge delay.
            let is_quiet =
                now.since(self.last_heard(peer)) > HEARTBEAT + limits::PROPOSAL_HEDGE_DELAY;
            (self.is_silent(peer), stalls, is_quiet, host.random())
        });
        others
    }

    /// Asks node after node for something short, until `accept` takes an answer or all have failed.
    pub async fn fetch<T, Accepted: Future<Output = Option<T>>>(
        &self,
        urgency: Urgency,
        request: impl Fn() -> Request,
        accept: impl Fn(Response) -> Accepted,
    ) -> Option<T> {
        self.fetch_sized(urgency, limits::SHORT_ANSWER_BYTES, request(), accept).await
    }

    /// The same for an answer of about so many bytes.
    pub async fn fetch_sized<T, Accepted: Future<Output = Option<T>>>(
        &self,
        urgency: Urgency,
        bytes: usize,
        request: Request,
        accept: impl Fn(Response) -> Accepted,
    ) -> Option<T> {
        let purpose = match (urgency, &request) {
            (Urgency::Recent, _) => return self.race(request, accept).await,
            (_, Request::Headers { .. } | Request::Ancestors { .. }) => Purpose::Headers,
            (Urgency::CatchUp, _) => Purpose::NewBlocks,
            (Urgency::History, _) => Purpose::OldBlocks,
        };
        let (rank, holders) = (request.height().unwrap_or_default().0, self.others().collect());
        self.download(Piece { purpose, rank, bytes, holders }, request, accept).await
    }

    /// If a peer has not answered after the hedge delay, the next is asked as well. The delay grows
    /// with the requests outstanding, in case all peers are merely busy. Their number has no cap,
    /// since a few faulty peers could fill it. Nor does it adapt to the link, or liars could lengthen it.
    async fn race<T, Accepted: Future<Output = Option<T>>>(
        &self,
        request: Request,
        accept: impl Fn(Response) -> Accepted,
    ) -> Option<T> {
        let host = &self.0.host;
        let mut unasked = self.shuffled().into_iter();
        let mut waiting = FuturesUnordered::new();
        loop {
            let next = unasked.next();
            waiting.extend(next.map(|peer| self.ask(peer, request.clone(), limits::FETCH_TIMEOUT)));
            let steps = waiting.len().div_ceil(limits::FETCH_PEERS_A_STEP).max(1) as u32;
            let response = select! {
                answer = waiting.next() => answer?,
                _ = host.sleep(limits::PROPOSAL_HEDGE_DELAY * steps) => {
                    if let Some(peer) = next {
                        self.0.conduct.lock()[peer.index()].stalled_at = Some(self.now());
                    }
                    continue;
                },
            };
            if let Some(accepted) = accept(response.unwrap_or(Response::Nothing)).await {
                return Some(accepted);
            }
            host.sleep(limits::FETCH_PAUSE).await;
        }
    }

    pub(super) fn note_missed(&self, peer: PeerId, sent_at: Timestamp) {
        let missed_at = &mut self.0.conduct.lock()[peer.index()].missed_at;
        *missed_at = sent_at.max(*missed_at);
    }

    /// Silence is not enough, since a follower may have had nothing to say.
    pub(super) fn is_down(&self, peer: PeerId) -> bool {
        self.is_silent(peer)
            && self.last_heard(peer) < self.0.conduct.lock()[peer.index()].missed_at
    }
}

#[cfg(test)]
mod tests {
    use std::{future::ready, time::Duration};

    use futures::{FutureExt, future::join_all, stream};
    use parking_lot::Mutex;
    use tollway_host::testing::Testbed;
    use tollway_protocol::{Hash, Height};

    use super::*;
    use crate::testing::ScriptedPeers;

    async fn is_kept(response: Response) -> Option<()> {
        matches!(response, Response::Holdings(_)).then_some(())
    }

    #[test]
    fn peers_that_stall_hold_a_fetch_up_for_less_than_a_timeout_and_only_once() {
        Testbed::run(13, 3, async |testbed| {
            let peers = testbed.peers(|peer, _| {
                ready((peer == PeerId(12)).then_some(Response::Holdings(Default::default())))
            });
            for _ in 0..20 {
                let began = testbed.host.clock();
                let fetch = peers.fetch(Urgency::Recent, || Request::Progress, is_kept);
                assert_eq!(fetch.await, Some(()));
                assert!(testbed.host.since(began) < limits::FETCH_TIMEOUT);
            }
            assert!(testbed.requests_sent() <= 20 + 11);
        });
    }

    /// Blocks are fetched like this: a few at once, and in order.
    #[test]
    fn liars_that_answer_just_in_time_do_not_set_the_pace_of_fetching_history() {
        const FETCHES: u32 = 2000;
        const HONEST_DELAY: Duration = Duration::from_millis(20);
        // A liar is slow in one answer of so many.
        for (validators, one_in) in [(4, 1), (4, 2), (4, 8), (10, 1), (10, 2)] {
            Testbed::run(validators, 3, async |bed| {
                let (host, faults) =
                    (bed.host.clone(), bed.spec.epoch_at(Height::GENESIS).faults());
                let peers = bed.peers(move |peer, request| {
                    let is_slow = peer.index() <= faults && host.random().is_multiple_of(one_in);
                    let delay = match request {
                        Request::Progress if is_slow => Duration::from_millis(700),
                        _ => HONEST_DELAY,
                    };
                    host.sleep(delay).map(|()| Some(Response::Holdings(Default::default())))
                });
                bed.keep_in_touch(&peers);
                let began = bed.host.clock();
                let fetch = |_| peers.fetch(Urgency::History, || Request::Progress, is_kept);
                let width = limits::CATCH_UP_BLOCKS_AHEAD;
                stream::iter(0..FETCHES).map(fetch).buffered(width).count().await;
                let (took, honest) = (bed.host.since(began), HONEST_DELAY * FETCHES / width as u32);
                assert!(took < 5 * honest, "{took:?} among {validators}, slow once in {one_in}");
            });
        }
    }

    /// As a follower with the only copy may be.
    #[test]
    fn a_holder_that_is_slow_and_was_taken_for_down_still_supplies_history() {
        Testbed::run(4, 3, async |bed| {
            let (host, delay) = (bed.host.clone(), limits::FETCH_TIMEOUT * 7 / 8);
            let peers = bed.peers(move |peer, _| match peer {
                PeerId(1) => {
                    host.sleep(delay).map(|()| Some(Response::Holdings(Default::default()))).boxed()
                }
                _ => ready(Some(Response::Nothing)).boxed(),
            });
            bed.host.sleep(2 * limits::PEER_SILENCE).await;
            peers.ask(PeerId(1), Request::Progress, limits::OFFERS_TIMEOUT).await;
            assert!(peers.is_down(PeerId(1)));
            let began = bed.host.clock();
            while peers.fetch(Urgency::History, || Request::Progress, is_kept).await.is_none() {
                assert!(bed.host.since(began) < limits::FETCH_TIMEOUT, "it is never waited for");
            }
        });
    }

    /// Honest peers behind one link, which takes `crossing` for each answer with batches. They take turns on it.
    async fn peers_behind_a_link(bed: &Testbed, crossing: Duration) -> Peers {
        let (host, others) = (bed.host.clone(), bed.spec.genesis().validators.len() - 1);
        let free_at = Mutex::new(vec![host.clock(); others + 1]);
        let peers = bed.peers(move |peer, request| {
            let mut wait = Duration::ZERO;
            if let Request::Batches { .. } = request {
                let (now, free_at) = (host.clock(), &mut free_at.lock()[peer.index()]);
                *free_at = now.max(*free_at) + crossing * others as u32;
                wait = free_at.duration_since(now).unwrap();
            }
            host.sleep(wait).map(|()| Some(Response::Holdings(Default::default())))
        });
        bed.keep_in_touch(&peers);
        bed.host.sleep(limits::PEER_SILENCE).await;
        peers
    }

    fn batches() -> Request {
        Request::Batches { block: Hash::ZERO, height: Height(1), wanted: vec![0] }
    }

    /// Each answer is half a megabyte, at 10 Mbit/s. See `journal/bugs/bug-large-blocks-never-cross-a-thin-link.md`.
    #[test]
    fn large_blocks_are_fetched_over_a_thin_link() {
        Testbed::run(4, 3, async |bed| {
            let peers = peers_behind_a_link(&bed, Duration::from_millis(400)).await;
            let requests = 24;
            let fetches = (0..requests).map(|_| peers.fetch(Urgency::History, batches, is_kept));
            let failed = join_all(fetches).await.iter().filter(|it| it.is_none()).count();
            assert_eq!(failed, 0, "answers that were on their way were given up");
        });
    }
}
