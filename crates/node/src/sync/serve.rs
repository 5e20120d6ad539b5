//! Answers peers' requests. Each peer has its own queue and its own share of the link, so that a
//! few peers cannot use up either.
//!
//! What reads and votes wait for is answered at once, in the one loop that takes all peers in turns. Only what
//! needs no disk, and no more work than its answer's length, may be answered there.

use std::{sync::Arc, time::SystemTime};

use bytes::Bytes;
use futures::{StreamExt, future::OptionFuture};
use tokio::sync::mpsc;
use tollway_core::lanes::Cut;
use tollway_history::Reader;
use tollway_host::{Host, Watch};
use tollway_p2p::{
    Channel, Numbered, PeerId, RateLimit, Request, Response, VoteReport, limits::MESSAGE_COST_BYTES,
};
use tollway_protocol::{Hash, Height, Timestamp, decode};
use tollway_store::Store;

use super::{BlockSource, Snapshots};
use crate::{epochs::Epochs, executor::WriteSets, limits, node::Seat};

/// One peer's requests, each with the time at which it arrived.
type Queue = mpsc::Receiver<(SystemTime, Numbered<Request>)>;

#[derive(Clone)]
pub struct Server {
    pub source: BlockSource,
    pub snapshots: Snapshots,
    pub seat: Watch<Arc<Seat>>,
    pub epochs: Epochs,
    pub history: Arc<Reader>,
    pub write_sets: Arc<WriteSets>,
}

impl Server {
    pub async fn run(self) {
        let BlockSource { host, peers, .. } = &self.source;
        let open_queue = |peer| {
            let (queue, requests) = mpsc::channel(limits::REQUESTS_A_PEER);
            host.spawn("serve_peer", self.clone().serve_peer(peer, requests));
            queue
        };
        let mut queues = vec![None; peers.directory().capacity()];
        let mut reported_at = vec![Timestamp(0); queues.len()];

        let mut inbox = peers.take_inbox(Channel::Requests);
        while let Some((peer, bytes)) = inbox.next().await {
            let Ok(Numbered { number, body }) = decode(&bytes) else {
                // It may be of a kind that only a later release has.
                if let Some(&number) = bytes.first_chunk() {
                    peers.respond(peer, u64::from_le_bytes(number), Response::Nothing);
                }
                continue;
            };
            let seat = self.seat.get();
            let Seat { witness, freshness, surveys, deriver, .. } = &*seat;
            let response = match body {
                // It may come from the next committee already.
                _ if body.is_for_one_committee() && seat.host.has_ended() => Response::Nothing,
                Request::VoteReport => {
                    let (now, last) = (host.now(), &mut reported_at[peer.index()]);
                    if (*last..last.plus(limits::VOTE_REPORT_GAP)).contains(&now) {
                        continue;
                    }
                    *last = now;
                    let is_voting = freshness.voted.get().get().is_some();
                    Response::VoteReport(VoteReport {
                        is_voting,
                        ..witness.report(seat.peers.index_of(peer))
                    })
                }
                Request::EnteredView => witness.answer_entered_view(peer),
                Request::Progress => {
                    freshness.answer().map_or(Response::Nothing, Response::Progress)
                }
                Request::Links => seat.describe_links(),
                Request::SignedHeight(challenge) => {
                    surveys.answer(challenge).map_or(Response::Nothing, Response::SignedHeight)
                }
                Request::Cut(view) => match deriver.own_cut(view) {
                    Some(cut) => Response::Cut(Box::new(Cut::clone(&cut))),
                    None => Response::Nothing,
                },
                body => {
                    let queue = queues[peer.index()].get_or_insert_with(|| open_queue(peer));
                    match queue.try_send((host.clock(), Numbered { number, body })) {
                        Ok(()) => continue,
                        Err(_) => Response::Nothing,
                    }
                }
            };
            // The request has paid for a short answer.
            let sent = peers.respond(peer, number, response);
            if sent > MESSAGE_COST_BYTES {
                peers.charge(peer, sent);
            }
        }
    }

    async fn serve_peer(self, peer: PeerId, mut requests: Queue) {
        let BlockSource { host, peers, .. } = &self.source;
        let (total, burst) = (limits::SERVED_BYTES_A_SECOND, limits::MESSAGE_BYTES_MAX);
        let rate = RateLimit::new(host.clone(), total, peers.validators().count(), burst);
        while let Some(Numbered { number, body }) = next_awaited(host, &mut requests).await {
            let (store, height) = (&self.source.store, body.height());
            let is_closed = height.is_some_and(|height| store.is_closed(height));
            let _hold = OptionFuture::from(height.map(|height| store.hold(height))).await;
            let work =
                self.work_for(&body) + if is_closed { limits::STORE_PAGE_COST_BYTES } else { 0 };
            let work = work + self.history.opening_bytes(&body).await;
            let response = self.answer(peer, body).await.unwrap_or(Response::Nothing);
            let bytes = peers.respond(peer, number, response).max(work);
            while let Err(wait) = rate.take(bytes) {
                host.sleep(wait).await;
            }
        }
    }

    /// What a request is charged as, however short its answer: what it makes this node read or verify.
    fn work_for(&self, request: &Request) -> usize {
        let reading = match request {
            Request::Headers { count, .. }
            | Request::Ancestors { count, .. }
            | Request::Finalizations { count, .. } => {
                usize::from(limits::FETCH_HEADERS_MAX.min(*count)) * limits::REQUEST_COST_BYTES / 2
            }
            Request::Batches { block, .. } => self.source.store.contents_bytes(*block),
            Request::Record(signed) => {
                (signed.approvals.len() + 2 * signed.change.edits.len())
                    * limits::REQUEST_COST_BYTES
                    / 4
            }
            // A false proof costs a pairing, and after a handover it cannot be told from an honest one.
            Request::Compare(_) => 32 * limits::REQUEST_COST_BYTES,
            _ => 0,
        };
        reading.max(limits::REQUEST_COST_BYTES)
    }

    async fn answer(&self, peer: PeerId, request: Request) -> Option<Response> {
        let BlockSource { store, fetcher, conflicts, .. } = &self.source;
        match request {
            Request::CompactBlock(hash, _) => {
                fetcher.own_compact(hash).await.map(Response::CompactBlock)
            }
            Request::Batches { block, wanted, .. } => {
                self.batches(peer, block, wanted).await.map(Response::Batches)
            }
            Request::Headers { top, count } => Some(headers(store, top, count).await),
            Request::Ancestors { top, count } => Some(conflicts.lineage.serve(top, count).await),
            Request::OneChain(blocks) => {
                conflicts.lineage.links(blocks).await.then_some(Response::OneChain)
            }
            Request::Snapshot(request) => Some(self.snapshots.serve(request).await),
            Request::Compare(theirs) => {
                let ours = conflicts.answer_comparison(peer, *theirs).await?;
                Some(Response::Compared(Box::new(ours)))
            }
            Request::FirstBlock => {
                conflicts.first_block.get().map(Box::new).map(Response::Compared)
            }
            Request::Change(hash) => self.epochs.change(hash).map(Box::new).map(Response::Change),
            Request::Boundary(epoch) => {
                self.epochs.boundary(epoch).map(Box::new).map(Response::Boundary)
            }
            Request::Record(signed) => {
                self.epochs.offer(*signed).await.ok().map(|()| Response::Nothing)
            }
            Request::Holdings => Some(Response::Holdings(self.history.claim())),
            Request::ManifestHash(..)
            | Request::Manifest(..)
            | Request::Stripe { .. }
            | Request::Pieces { .. }
            | Request::Finalizations { .. } => self.history.answer(peer, request).await,
            Request::WriteSet { block, offset, length } => {
                self.write_sets.serve(block, offset, length).map(Response::WriteSet)
            }
            Request::Handover(committee) => {
                self.epochs.handover_after(committee).map(Box::new).map(Response::Compared)
            }
            Request::Choice => Some(self.seat.get().resumer.answer()),
            Request::VoteReport
            | Request::EnteredView
            | Request::Progress
            | Request::Links
            | Request::SignedHeight(_)
            | Request::Cut(_) => None,
        }
    }

    async fn batches(&self, peer: PeerId, block: Hash, numbers: Vec<u32>) -> Option<Vec<Bytes>> {
        let BlockSource { peers, chain, store, .. } = &self.source;
        if !numbers.is_sorted_by(|earlier, later| earlier < later) {
            return None;
        }
        let held = chain.snapshot().proposed(block);
        let batches = match held {
            Some(block) => {
                let batch =
                    |&number: &u32| Some(block.batches().get(number as usize)?.bytes().clone());
                numbers.iter().map(batch).collect::<Option<Vec<_>>>()?
            }
            None => store.batches(block, &numbers).await?,
        };
        // The compact block told the peer how many transfers there are. Only refusing would let it make
        // this node read the disk without being charged for the bytes.
        if batches.iter().map(Bytes::len).sum::<usize>() > limits::FETCH_BYTES {
            peers.block(peer, "a request for more than an answer holds");
            return None;
        }
        Some(batches)
    }
}

async fn headers(store: &Store, top: Height, count: u16) -> Response {
    let mut headers = Vec::new();
    for height in (1..=top.0).rev().take(count.min(limits::FETCH_HEADERS_MAX).into()) {
        let Some(header) = store.header(Height(height)).await else { break };
        headers.push(header);
    }
    Response::Headers(headers)
}

/// Skips the requests whose askers must have given up. Answers to those would keep newer requests
/// waiting, and could come so late that the asker had forgotten asking, and charged for them.
async fn next_awaited(host: &Host, requests: &mut Queue) -> Option<Numbered<Request>> {
    loop {
        let (arrived_at, request) = requests.recv().await?;
        if host.since(arrived_at) < limits::FETCH_TIMEOUT {
            return Some(request);
        }
    }
}

#[cfg(test)]
mod tests {
    use tollway_host::testing::Testbed;

    use super::*;

    #[test]
    fn a_request_that_has_waited_for_longer_than_any_asker_does_is_not_answered() {
        Testbed::run(4, 3, async |Testbed { host, .. }| {
            let (queue, mut requests) = mpsc::channel(2);
            for number in 0..2 {
                let request = Numbered { number, body: Request::FirstBlock };
                queue.try_send((host.clock(), request)).unwrap();
                host.sleep(limits::FETCH_TIMEOUT / 2).await;
            }
            assert_eq!(next_awaited(&host, &mut requests).await.unwrap().number, 1);
        });
    }
}
