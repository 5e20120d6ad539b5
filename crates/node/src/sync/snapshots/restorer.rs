//! Turns a snapshot back into a state, checking each chunk. It comes from the disk, or from peers,
//! any of whom may lie, stall or drop it meanwhile.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use commonware_macros::select;
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, FuturesUnordered},
};
use tollway_core::sync::fetch::{Piece, Purpose};
use tollway_host::{Host, Priority};
use tollway_ledger::{Chunk, GenesisKeys, Restore, State};
use tollway_p2p::{PeerId, Peers, Request, Response, SnapshotRequest};
use tollway_protocol::{ChainSpec, Finality, Hash, Height};

use super::file::Snapshot;
use crate::limits;

/// A state that a committed block carries, and the peers that say they have it.
struct Offer {
    finality: Finality,
    holders: Vec<PeerId>,
}

/// The chunks of one state that have passed their checks.
struct Download {
    height: Height,
    restore: Arc<Restore>,
    chunks: BTreeMap<u32, Chunk>,
}

#[derive(Clone)]
pub struct Restorer {
    pub host: Host,
    pub spec: Arc<ChainSpec>,
    pub genesis_keys: GenesisKeys,
}

impl Restorer {
    /// `None` if the file is damaged.
    pub async fn read(&self, snapshot: &Snapshot) -> Option<State> {
        let restore = &self.begin(snapshot.finality());
        let read = |number| async move {
            let bytes = snapshot.chunk(number).await.ok_or(())?;
            self.check(restore, number, bytes).await.ok_or(())
        };
        // The first says how many there are.
        let first = read(0).await.ok()?;
        let chunks = stream::iter(1..restore.chunks()).map(read);
        let mut chunks: Vec<_> =
            chunks.buffered(limits::CHUNKS_IN_FLIGHT).try_collect().await.ok()?;
        chunks.push(first);
        self.assemble(restore.clone(), chunks).await
    }

    /// A state above `above`, which is not saved here. `None` if no peer hands one over for now.
    ///
    /// An offer's holders may be liars, or become only liars, who serve it as slowly as they can. So each
    /// offer has a turn, and keeps its chunks for the next.
    pub async fn fetch(
        &self,
        peers: &Peers,
        above: Height,
        report: impl Fn(String),
    ) -> Option<(State, Finality)> {
        let began = self.host.clock();
        // Those that have had a turn lately, the latest first.
        let mut unfinished: Vec<Download> = Vec::new();
        let mut offers_a_peer = limits::OFFERS_MAX;
        loop {
            let mut has_gained = false;
            for Offer { finality, holders } in
                self.offers(peers, above, offers_a_peer, &unfinished).await
            {
                let height = finality.header.carried.height;
                let resumed = unfinished.extract_if(.., |it| it.height == height).next();
                let mut download = resumed.unwrap_or_else(|| Download {
                    height,
                    restore: self.begin(&finality),
                    chunks: BTreeMap::new(),
                });
                tracing::info!(%height, peers = holders.len(), "fetching a snapshot");
                let had = download.chunks.len();
                select! {
                    () = self.download(peers, &holders, &mut download, &report) => {},
                    () = self.until_turn_ends(peers, height, &holders) => {},
                }
                if download.chunks.len() == download.restore.chunks() as usize {
                    let chunks = download.chunks.into_values().collect();
                    let state = self.assemble(download.restore, chunks).await?;
                    tracing::info!(%height, took = ?self.host.since(began), "fetched a snapshot");
                    return Some((state, finality));
                }
                let is_served = download.chunks.len() > had;
                unfinished.insert(0, download);
                unfinished.truncate(limits::OFFERS_TRIED);
                has_gained |= is_served;
                if is_served && self.has_honest(peers, &holders) {
                    // They dropped it too soon for this link. Those on disk, which are offered first, last longer.
                    offers_a_peer = limits::SNAPSHOTS_KEPT;
                    break;
                }
            }
            if !has_gained {
                return None;
            }
        }
    }

    /// A turn goes on for as long as one of the holders is sure to be honest, and to have the state still.
    async fn until_turn_ends(&self, peers: &Peers, height: Height, holders: &[PeerId]) {
        loop {
            self.host.sleep(limits::OFFER_TURN).await;
            let is_offered = |it: &Finality| it.header.carried.height == height;
            let mut answers = self.survey(peers).await;
            answers
                .retain(|(peer, offers)| holders.contains(peer) && offers.iter().any(is_offered));
            if !self.has_honest(peers, &Vec::from_iter(answers.into_iter().map(|(peer, _)| peer))) {
                return;
            }
        }
    }

    /// Best first. Anyone can prove any committed state without having it, so the newest is best
    /// only among those that an honest validator is sure to hold. One of those that is begun is better
    /// still, or a slow link would never finish any.
    async fn offers(
        &self,
        peers: &Peers,
        above: Height,
        offers_a_peer: usize,
        begun: &[Download],
    ) -> Vec<Offer> {
        let mut offers: BTreeMap<Hash, Offer> = BTreeMap::new();
        for (peer, finalities) in self.survey(peers).await {
            let first = finalities.into_iter().take(offers_a_peer);
            for finality in first.filter(|finality| finality.header.carried.height > above) {
                let hash = finality.header.hash();
                if let Some(offer) = offers.get_mut(&hash) {
                    offer.holders.push(peer);
                    offer.holders.dedup();
                    if finality.descendants.len() < offer.finality.descendants.len()
                        && let Some(shorter) = self.verified(finality).await
                    {
                        offer.finality = shorter;
                    }
                } else if let Some(finality) = self.verified(finality).await {
                    offers.insert(hash, Offer { finality, holders: vec![peer] });
                }
            }
        }
        let mut offers: Vec<_> = offers.into_values().collect();
        offers.sort_by_key(|Offer { finality, holders }| {
            let (height, has_honest) =
                (finality.header.carried.height, self.has_honest(peers, holders));
            let support = if has_honest { usize::MAX } else { holders.len() };
            let is_begun = begun.iter().any(|it| it.height == height && !it.chunks.is_empty());
            Reverse((support, has_honest && is_begun, height))
        });
        offers.truncate(limits::OFFERS_TRIED);
        offers
    }

    /// Peers drop their snapshots as they make new ones. So once all but f have said
    /// which they hold, the rest are not waited for long: those answers would go stale.
    async fn survey(&self, peers: &Peers) -> Vec<(PeerId, Vec<Finality>)> {
        let ask = |peer| async move {
            let request = Request::Snapshot(SnapshotRequest::Offers);
            match peers.ask(peer, request, limits::OFFERS_TIMEOUT).await {
                Some(Response::Offers(offers)) => (peer, offers),
                _ => (peer, Vec::new()),
            }
        };
        let mut unheard: FuturesUnordered<_> = peers.shuffled().into_iter().map(ask).collect();
        let mut answers = Vec::new();
        while unheard.len() > peers.epoch().faults() {
            answers.extend(unheard.next().await);
        }
        let late = unheard.take_until(self.host.sleep(limits::OFFERS_GRACE));
        answers.extend(late.collect::<Vec<_>>().await);
        answers
    }

    fn has_honest(&self, peers: &Peers, holders: &[PeerId]) -> bool {
        holders.iter().filter(|&&peer| peers.is_validator(peer)).count() > peers.epoch().faults()
    }

    /// The proof is saved and shown to peers and clients, so a liar must not pad it with true descendants until
    /// it fits no message.
    async fn verified(&self, finality: Finality) -> Option<Finality> {
        if finality.descendants.len() > limits::STORE_DESCENDANTS_MAX {
            return None;
        }
        let spec = self.spec.clone();
        let check = move || finality.verify(&spec).is_ok().then_some(finality);
        self.host.compute(Priority::Background, check).await
    }

    /// Returns once every chunk is in, or no holder has supplied several.
    async fn download(
        &self,
        peers: &Peers,
        holders: &[PeerId],
        download: &mut Download,
        report: &impl Fn(String),
    ) {
        // Chunk 0 may show that there are more.
        let mut known = 0;
        while known < download.restore.chunks() {
            known = download.restore.chunks();
            self.download_known(peers, holders, download, report).await;
        }
    }

    async fn download_known(
        &self,
        peers: &Peers,
        holders: &[PeerId],
        download: &mut Download,
        report: &impl Fn(String),
    ) {
        let Download { height, restore, chunks } = download;
        let (height, restore, total) = (*height, &*restore, restore.chunks());
        let missing = Vec::from_iter((0..total).filter(|number| !chunks.contains_key(number)));
        let fetch = |number| async move {
            let (purpose, rank, bytes) =
                (Purpose::Snapshot, u64::from(number), limits::CHUNK_BYTES);
            let piece = Piece { purpose, rank, bytes, holders: holders.to_vec() };
            let accept = async |response| {
                let Response::Chunk(bytes) = response else { return None };
                let chunk = self.check(restore, number, bytes).await;
                if chunk.is_none() {
                    tracing::warn!(%height, number, "a peer sent a false chunk of a snapshot");
                }
                chunk
            };
            let request = Request::Snapshot(SnapshotRequest::Chunk { height, number });
            Some((number, peers.download(piece, request, accept).await?))
        };
        let report =
            |done| report(format!("fetching the snapshot of block {height}: {done} of {total}"));
        report(chunks.len());
        let mut fetched =
            stream::iter(missing).map(fetch).buffer_unordered(limits::CHUNKS_WANTED_MAX);
        let mut failures = 0;
        while failures < limits::CHUNK_FAILURES_MAX
            && let Some(outcome) = fetched.next().await
        {
            match outcome {
                Some((number, chunk)) => drop(chunks.insert(number, chunk)),
                None => failures += 1,
            }
            report(chunks.len());
        }
    }

    fn begin(&self, finality: &Finality) -> Arc<Restore> {
        let summary = finality.header.carried;
        let version = self.spec.version_at(summary.height);
        Arc::new(Restore::new(summary, version, self.genesis_keys.clone()))
    }

    async fn check(&self, restore: &Arc<Restore>, number: u32, bytes: Bytes) -> Option<Chunk> {
        let restore = restore.clone();
        self.host.compute(Priority::Background, move || restore.check(number, bytes).ok()).await
    }

    async fn assemble(&self, restore: Arc<Restore>, chunks: Vec<Chunk>) -> Option<State> {
        self.host.compute(Priority::Background, move || restore.finish(chunks).ok()).await
    }
}
