//! Prunes at a start on a nearly full disk, before the node writes anything.
//!
//! As at any other time, it deletes only what the validators say now that they keep. Their disks tend to fill
//! together, so it answers the same question meanwhile.

use std::sync::Arc;

use futures::{
    FutureExt, StreamExt,
    future::{join, join_all, pending, select},
};
use rangemap::RangeSet;
use tollway_core::history::{Claim, Claims};
use tollway_history::Shelves;
use tollway_host::Host;
use tollway_p2p::{Channel, Inbox, Numbered, PeerId, Peers, Request, Response};
use tollway_protocol::{Header, Height, decode};
use tollway_store::Store;

use super::{Retention, Snapshots};
use crate::limits;

pub struct FullDisk<'a> {
    pub host: &'a Host,
    pub peers: &'a Peers,
    pub store: &'a Store,
    pub shelves: &'a Arc<Shelves>,
    pub retention: &'a Retention,
    pub snapshots: &'a Snapshots,
}

impl FullDisk<'_> {
    /// Gives up if no quorum answers for a while. The node may have the only copy, and room enough to serve it.
    pub async fn make_room(&self, lacks_room: impl Fn() -> bool + Send + Sync) {
        let mut requests = self.peers.take_inbox(Channel::Requests);
        let serve = join(self.shelves.place_by(self.store), self.answer(&mut requests));
        select(self.prune(&lacks_room).boxed(), serve.boxed()).await;
        self.peers.return_inbox(Channel::Requests, requests);
    }

    async fn prune(&self, lacks_room: &(impl Fn() -> bool + Sync)) {
        let Self { host, retention, snapshots, .. } = self;
        let (began, mut released) = (host.clock(), RangeSet::new());
        loop {
            let is_late = host.since(began) >= limits::POLL_AGE_MAX;
            if is_late && !lacks_room() {
                return;
            }
            if retention.prune_some(snapshots, &released).await {
                continue;
            }
            if !retention.has_expired_blocks(snapshots) || !lacks_room() {
                return;
            }
            if is_late {
                return tracing::warn!(
                    "the disk is nearly full, and too few validators say that they keep the oldest \
                     blocks for those to be deleted. If their disks are full too, restart them together"
                );
            }
            host.sleep(limits::FETCH_RETRY).await;
            released = self.ask(Height(1)).await.unwrap_or_default();
            if retention.first_height() > Height(1) {
                released.extend(self.ask(retention.first_height()).await.unwrap_or_default());
            }
        }
    }

    /// The heights in the log's first run from `from` up that it may delete. A claim names only heights, and the node has yet
    /// to learn whether it is on the validators' chain. So a claim counts only with the same header above them.
    async fn ask(&self, from: Height) -> Option<RangeSet<u64>> {
        let Self { peers, store, shelves, retention, .. } = self;
        let runs = store.runs(from);
        let last = retention.first_unexpired()?.min(*runs.first()?.end());
        let (header, _) = store.header(last).await?;
        let others = peers.validators().filter(|&peer| peer != peers.me());
        let answers = join_all(others.map(|peer| self.claim_of(peer, &header))).await;
        let answers = answers.into_iter().flatten().chain([(peers.me(), self.claim())]);
        let claims = answers.map(|(peer, claim)| (peers.directory().identity_of(peer), claim));
        let mut released = shelves.released(&Claims(claims.collect()), *runs.last()?.end());
        released.remove(last.next().0..u64::MAX);
        Some(released)
    }

    async fn claim_of(&self, peer: PeerId, own: &Header) -> Option<(PeerId, Claim)> {
        let ask = |request| self.peers.ask(peer, request, limits::POLL_INTERVAL);
        let ancestors = Request::Ancestors { top: own.height, count: 1 };
        match join(ask(Request::Holdings), ask(ancestors)).await {
            (Some(Response::Holdings(claim)), Some(Response::Headers(headers)))
                if headers.first().is_some_and(|(header, _)| header == own) =>
            {
                Some((peer, claim.at_most(limits::HELD_RUNS_MAX)))
            }
            _ => None,
        }
    }

    fn claim(&self) -> Claim {
        self.shelves.claim(self.store, &RangeSet::from_iter(Some(0..u64::MAX)))
    }

    /// To every other request it is as silent as a node that is down.
    async fn answer(&self, requests: &mut Inbox) {
        while let Some((peer, bytes)) = requests.next().await {
            let Ok(Numbered { number, body }) = decode(&bytes) else { continue };
            let response = match body {
                Request::Holdings => Response::Holdings(self.claim()),
                Request::Ancestors { top, count: 1 } => {
                    let header = self.store.header(top).await.map(|(header, _)| (header, None));
                    Response::Headers(Vec::from_iter(header))
                }
                _ => continue,
            };
            self.peers.respond(peer, number, response);
        }
        pending().await
    }
}
