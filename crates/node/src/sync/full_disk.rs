//! Frees the disk of a node that starts with too little room, before anything is written.
//!
//! A validator may be full of blocks that it keeps for a follower which was away, and every other
//! validator with it. The follower can then get them nowhere else. So until there is room, the validator
//! does nothing but hand them over, with the snapshot and the headers that a new follower needs first.

use std::sync::Arc;

use commonware_codec::Encode;
use commonware_consensus::simplex::types::Certificate;
use commonware_cryptography::sha256;
use commonware_macros::select;
use futures::StreamExt;
use tollway_protocol::{ChainSpec, Finality, Height, VoteScheme, decode};

use super::{
    Retention, Snapshots,
    lineage::{self, Lineage},
    serve,
};
use crate::{
    Host,
    disk::Disk,
    limits,
    p2p::{Channel, Inbox, Numbered, Peers, Request, Response, To},
    store::Store,
};

pub struct FullDisk<'a> {
    pub host: &'a Host,
    pub spec: &'a Arc<ChainSpec>,
    pub peers: &'a Peers,
    pub store: &'a Store,
    pub snapshots: &'a Snapshots,
    pub retention: &'a Retention,
    pub room_wanted_bytes: &'a (dyn Fn() -> u64 + Send + Sync),
}

impl FullDisk<'_> {
    /// Returns once the disk has room, or all is freed that can be.
    pub async fn make_room(&self, folder: impl Fn(&'static str) -> Box<dyn Disk>) {
        let bytes = (self.room_wanted_bytes)();
        let headers = folder(lineage::PARTITION);
        let mut requests = self.peers.take_inbox(Channel::Requests);
        select! {
            () = self.prune_until(self.store.bytes().saturating_sub(bytes)) => {},
            () = self.serve_followers(&mut requests, headers) => {},
        }
        self.peers.return_inbox(Channel::Requests, requests);
    }

    async fn prune_until(&self, goal_bytes: u64) {
        let Self { host, spec, peers, store, snapshots, retention, room_wanted_bytes } = *self;
        let Some(top) = self.highest_proof().await else { return };
        let Ok(finalization) = top.decode_finalization(spec) else {
            return;
        };
        let announcement =
            Certificate::<VoteScheme, sha256::Digest>::Finalization(finalization).encode();
        let followers: Vec<_> = peers.others().filter(|&peer| !peers.is_validator(peer)).collect();
        let mut has_warned = false;
        loop {
            retention.prune(peers, spec, snapshots).await;
            let held = retention.held_from().filter(|&held| held <= top.header.height);
            // The operator may have grown the disk, or cleared it of other files.
            let is_full = store.bytes() > goal_bytes && room_wanted_bytes() > 0;
            let Some(from) = held.filter(|_| is_full) else { return };
            if !std::mem::replace(&mut has_warned, true) {
                tracing::warn!(%from, "the disk is full: waiting for a follower to fetch old blocks");
            }
            // With no validator voting, nothing else tells a follower that the chain has gone on.
            peers.send(To::Some(followers.clone()), Channel::Certificates, announcement.clone());
            host.sleep(limits::BACKFILL_PAUSE).await;
        }
    }

    /// The highest blocks may have been committed by a descendant that is not stored.
    async fn highest_proof(&self) -> Option<Finality> {
        for height in (1..=self.store.history()?.end().0).rev().take(limits::STORE_DESCENDANTS_MAX)
        {
            if let Some((header, Some(finalization))) = self.store.header(Height(height)).await {
                return Some(Finality { header, descendants: [].into(), finalization });
            }
        }
        None
    }

    /// Followers are not rationed: the operator lists them, and the node has nothing else to do.
    async fn serve_followers(&self, requests: &mut Inbox, headers: Box<dyn Disk>) {
        let Self { host, spec, peers, store, .. } = *self;
        // Opening a file that is not there would write it.
        let lineage = match headers.names().await {
            Ok(names) if !names.is_empty() => {
                Some(Lineage::open(host, spec, peers, store, headers).await)
            }
            _ => None,
        };
        while let Some((peer, bytes)) = requests.next().await {
            let Ok(Numbered { number, body }) = decode(&bytes) else { continue };
            let answer = match peers.is_validator(peer) {
                true => None,
                false => self.answer(body, lineage.as_ref()).await,
            };
            peers.respond(peer, number, answer.unwrap_or(Response::Nothing));
        }
    }

    async fn answer(&self, request: Request, lineage: Option<&Lineage>) -> Option<Response> {
        let store = self.store;
        let _hold = store.hold(request.height().unwrap_or(Height(u64::MAX))).await;
        match request {
            Request::CompactBlock(hash, _) => store.compact(hash).await.map(Response::CompactBlock),
            Request::Batches { block, wanted, .. }
                if wanted.is_sorted_by(|low, high| low < high) =>
            {
                store.batches(block, &wanted).await.map(Response::Batches)
            }
            Request::Headers { top, count } => Some(serve::headers(store, top, count).await),
            Request::Ancestors { top, count } => Some(lineage?.serve(top, count).await),
            Request::Snapshot(request) => Some(self.snapshots.serve(request).await),
            Request::Kept { from } => Some(serve::kept(store, from)),
            _ => None,
        }
    }
}
