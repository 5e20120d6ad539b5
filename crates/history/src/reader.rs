//! Reads committed blocks at any height: from the log if it has them, and otherwise from shares.
//!
//! The liars' own shares are enough to forge a whole segment, with its manifest. So nothing that is
//! decoded is believed until it fits the headers.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, VecDeque},
    ops::RangeInclusive,
    sync::Arc,
    time::SystemTime,
};

use bytes::Bytes;
use futures::{
    FutureExt, Stream, StreamExt,
    future::{BoxFuture, join, ready},
    stream::FuturesUnordered,
};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tollway_core::history::{
    Claim, Code, Risk, Thresholds,
    format::{Head, Manifest, Vouched},
};
use tollway_host::{Host, Priority, Watch, turns::Turns};
use tollway_p2p::{PeerId, Peers, Request, Response, Urgency};
use tollway_protocol::{
    Batch, Block, ChainSpec, Entry, Finality, Hash, Header, Height, PublicKey, Transfer,
};
use tollway_store::{Search, Store};

use super::{Poll, Shelves, share_file::ShareFile};
use crate::{
    limits,
    lineage::Lineage,
    old_blocks::{BlockPart, OldBlocks, entries_holding},
};

pub struct Reader {
    pub host: Host,
    pub spec: Arc<ChainSpec>,
    pub peers: Peers,
    pub store: Store,
    pub lineage: Lineage,
    pub poll: Poll,
    pub shelves: Arc<Shelves>,
    /// Limits clients' reads of shares, which cost peers far more than they cost the client.
    pub turns: Turns,
    /// Until a disk is full. Only a real process knows.
    pub disk_days: Watch<Option<u32>>,
    /// Held while a stripe is made for a peer.
    pub(super) next_stripe_at: tokio::sync::Mutex<SystemTime>,
    pub(super) remade: Counter,
    recent: Mutex<Recent>,
}

#[derive(Default)]
struct Recent {
    /// Those that f + 1 validators gave, newest first.
    manifests: VecDeque<Arc<Manifest>>,
    /// The last that was decoded for a client, since the feed gives it in several pages.
    block: Option<Arc<Block>>,
}

/// What is known of the manifest at some height.
pub(super) enum Offered {
    /// This node computed it, or an honest validator did.
    Trusted(Arc<Manifest>),
    /// The hashes that f or fewer gave, the best supported first.
    Doubtful(Vec<Hash>),
}

/// Cuts consecutive headers into runs whose blocks may be in memory together.
pub fn groups(mut headers: &[Header]) -> impl Iterator<Item = &[Header]> {
    std::iter::from_fn(move || {
        let mut transfers = 0;
        let fits = |header: &&Header| {
            transfers += header.transfers;
            transfers <= limits::CODED_TRANSFERS_MAX
        };
        let count = headers.iter().take(limits::FETCH_HEADERS_MAX.into()).take_while(fits).count();
        headers.split_off(..count.max(1))
    })
}

impl Reader {
    pub fn new(
        host: &Host,
        spec: &Arc<ChainSpec>,
        peers: &Peers,
        store: &Store,
        lineage: &Lineage,
        shelves: Arc<Shelves>,
    ) -> Arc<Self> {
        Arc::new(Self {
            host: host.clone(),
            spec: spec.clone(),
            peers: peers.clone(),
            store: store.clone(),
            lineage: lineage.clone(),
            poll: Poll::new(host.clone(), peers.clone(), shelves.clone()),
            shelves,
            next_stripe_at: host.clock().into(),
            turns: Turns::new(limits::STORE_READS_MAX),
            remade: host.metric(
                "shares_remade",
                "Segments whose shares a peer computed",
                Counter::default(),
            ),
            disk_days: Watch::default(),
            recent: Mutex::default(),
        })
    }

    pub fn thresholds(&self) -> Thresholds {
        Thresholds::among(self.peers.validators().count())
    }

    /// Whether history would be safe if these validators took over now.
    pub fn check_change(&self, validators: &[PublicKey]) -> Result<(), Risk> {
        self.poll.check_change(validators)
    }

    pub fn claim(&self) -> Claim {
        self.shelves.claim(&self.store, &self.lineage.linked())
    }

    pub(super) async fn own_file(&self, height: Height, code: Code) -> Option<Arc<ShareFile>> {
        self.shelves.of(code)?.file_at(height).await
    }

    /// The codes in which the height may be kept, the best held first.
    pub(super) fn codes_at(&self, height: Height) -> Vec<Code> {
        let (claims, seating) = (self.poll.claims.get(), self.shelves.seating());
        let mut holders = BTreeMap::from([(seating.due_at(height), 0)]);
        if seating.codes().len() > 1 {
            for (node, claim) in &claims.0 {
                for code in claim.codes_at(height) {
                    if seating.seat(code, node).is_some() {
                        *holders.entry(code).or_default() += 1;
                    }
                }
            }
        }
        let mut codes = Vec::from_iter(holders.keys().copied());
        codes.sort_by_key(|code| Reverse(seating.thresholds(*code).spare(holders[code])));
        codes
    }

    /// The seat of a peer, or of this node.
    pub(super) fn seat(&self, code: Code, peer: PeerId) -> Option<usize> {
        self.shelves.seating().seat(code, &self.peers.directory().identity_of(peer))
    }

    /// What the others with a seat in the code say of its manifest at this height, as they answer, and
    /// the thresholds among those very validators.
    pub(super) fn manifest_hashes(
        &self,
        height: Height,
        code: Code,
    ) -> (Thresholds, impl Stream<Item = Vouched> + Unpin) {
        let ask = move |peer| async move {
            let request = Request::ManifestHash(height, code);
            match self.peers.ask(peer, request, limits::POLL_INTERVAL).await? {
                Response::ManifestHash(vouched) => Some(vouched),
                _ => None,
            }
        };
        let (seating, directory) = (self.shelves.seating(), self.peers.directory());
        let is_seated = |&peer: &PeerId| seating.seat(code, &directory.identity_of(peer)).is_some();
        let answers = FuturesUnordered::from_iter(self.peers.others().filter(is_seated).map(ask));
        (seating.thresholds(code), answers.filter_map(ready))
    }

    pub(super) async fn offered(&self, height: Height, code: Code) -> Offered {
        if let Some(file) = self.own_file(height, code).await {
            return Offered::Trusted(Arc::new(file.manifest().clone()));
        }
        let covers =
            |it: &&Arc<Manifest>| it.code == code && it.segment.heights().contains(&height);
        if let Some(manifest) = self.recent.lock().manifests.iter().find(covers) {
            return Offered::Trusted(manifest.clone());
        }
        if let Some(manifest) = self.local_manifest(height, code).await {
            return Offered::Trusted(manifest);
        }
        if self.poll.census.get().at(height).with_shares == 0 {
            return Offered::Doubtful(Vec::new());
        }
        let (thresholds, mut answers) = self.manifest_hashes(height, code);
        let mut support = BTreeMap::new();
        while let Some(Vouched { hash, .. }) = answers.next().await {
            let count: &mut usize = support.entry(hash).or_default();
            *count += 1;
            if *count == thresholds.faults() + 1
                && let Some(manifest) = self.fetch_manifest(height, code, hash).await
            {
                let manifests = &mut self.recent.lock().manifests;
                manifests.push_front(manifest.clone());
                manifests.truncate(limits::OPEN_SEGMENTS_MAX);
                return Offered::Trusted(manifest);
            }
        }
        let mut hashes = Vec::from_iter(support.keys().copied());
        hashes.sort_by_key(|hash| Reverse(support[hash]));
        Offered::Doubtful(hashes)
    }

    pub(super) async fn fetch_manifest(
        &self,
        height: Height,
        code: Code,
        hash: Hash,
    ) -> Option<Arc<Manifest>> {
        let accept = |response| {
            ready(match response {
                Response::Manifest(manifest) if manifest.hash() == hash => Some(manifest),
                _ => None,
            })
        };
        let manifest =
            self.peers.fetch(Urgency::Recent, || Request::Manifest(height, code), accept).await?;
        let fits = manifest.is_well_formed(&self.spec, code)
            && manifest.segment.heights().contains(&height);
        fits.then(|| Arc::new(manifest))
    }

    /// Tries `read`, which checks what it gets, with each manifest that is offered for the height.
    async fn by_any_manifest<T, Read: Future<Output = Option<T>>>(
        &self,
        height: Height,
        read: impl Fn(Arc<Manifest>) -> Read,
    ) -> Option<T> {
        for code in self.codes_at(height) {
            match self.offered(height, code).await {
                Offered::Trusted(manifest) => {
                    if let Some(found) = read(manifest).await {
                        return Some(found);
                    }
                }
                Offered::Doubtful(hashes) => {
                    for hash in hashes {
                        if let Some(manifest) = self.fetch_manifest(height, code, hash).await
                            && let Some(found) = read(manifest).await
                        {
                            return Some(found);
                        }
                    }
                }
            }
        }
        None
    }

    /// The blocks of one of the [`groups`], from shares.
    pub async fn decode_blocks(&self, headers: &[Header]) -> Option<Vec<Arc<Block>>> {
        let mut blocks = Vec::new();
        while let rest @ [next, ..] = &headers[blocks.len()..] {
            let read = |manifest| self.blocks_in(manifest, rest);
            blocks.extend(self.by_any_manifest(next.height, read).await?);
        }
        Some(blocks)
    }

    /// The blocks of those headers that are in the manifest's segment, as the first is.
    async fn blocks_in(
        &self,
        manifest: Arc<Manifest>,
        headers: &[Header],
    ) -> Option<Vec<Arc<Block>>> {
        let inside = headers.iter().take_while(|header| header.height <= manifest.segment.last);
        let placed = inside.map(|header| Some((header.clone(), manifest.place_of(header)?)));
        let placed: Vec<_> = placed.collect::<Option<_>>()?;
        let range = placed.first()?.1.head.start..placed.last()?.1.batches.end;
        let mut bytes = self.gather(&manifest, range).await?;
        let assemble = move || {
            let mut blocks = Vec::new();
            for (header, place) in placed {
                let head = bytes.split_to(place.head.len());
                let batches = bytes.split_to(place.batches.len());
                blocks.push(Head::decode(&head, &header, batches.len())?.into_block(&batches)?);
            }
            Some(blocks)
        };
        self.host.compute(Priority::Background, assemble).await
    }

    /// A block's entries, and by number the batches that hold the transfers at `indexes`, which ascend.
    pub(super) async fn batches_in(
        &self,
        manifest: Arc<Manifest>,
        header: &Header,
        indexes: &[u32],
    ) -> Option<(Vec<Entry>, Vec<(u32, Batch)>)> {
        let place = manifest.place_of(header)?;
        let bytes = self.gather(&manifest, place.head).await?;
        let (header, length) = (header.clone(), place.batches.len());
        let decode = move || Head::decode(&bytes, &header, length);
        let head = self.host.compute(Priority::Intake, decode).await?;
        let numbers = entries_holding(&head.compact.entries, indexes);
        let range_of = |&number: &u32| {
            let batch = head.batch(number as usize);
            place.batches.start + batch.start..place.batches.start + batch.end
        };
        let parts = self.gather_each(&manifest, numbers.iter().map(range_of).collect()).await?;
        let check = move || {
            let entries = head.compact.entries;
            let batch = |(number, bytes): (u32, Bytes)| {
                let batch = Batch::decode(bytes).ok()?;
                (batch.digest() == entries[number as usize].batch).then_some((number, batch))
            };
            let batches = numbers.into_iter().zip(parts).map(batch).collect::<Option<_>>()?;
            Some((entries, batches))
        };
        self.host.compute(Priority::Intake, check).await
    }

    async fn any_block(&self, height: Height) -> Option<Arc<Block>> {
        if let Some(block) = self.store.block_at(height).await {
            return Some(block);
        }
        if let Some(block) = self.recent.lock().block.clone().filter(|it| it.height() == height) {
            return Some(block);
        }
        let block = self.decode_blocks(&[self.lineage.header(height).await?]).await?.pop()?;
        self.recent.lock().block = Some(block.clone());
        Some(block)
    }

    async fn any_part(&self, height: Height, indexes: &[u32]) -> Option<BlockPart> {
        if let Some(part) = self.store.part(height, indexes).await {
            return Some(part);
        }
        let header = &self.lineage.header(height).await?;
        let batches = self.by_any_manifest(height, |it| self.batches_in(it, header, indexes));
        let (batches, finality) = join(batches, self.any_finality(height)).await;
        let (entries, batches) = batches?;
        let batches = batches.into_iter().map(|(number, batch)| (number, batch.bytes().clone()));
        Some(BlockPart { finality: finality?, entries, batches: batches.collect() })
    }
}

impl OldBlocks for Arc<Reader> {
    fn runs(&self, from: Height) -> Vec<RangeInclusive<Height>> {
        self.store.runs(from)
    }

    fn finality(&self, height: Height) -> BoxFuture<'_, Option<Finality>> {
        self.any_finality(height).boxed()
    }

    fn block(&self, height: Height) -> BoxFuture<'_, Option<Arc<Block>>> {
        self.any_block(height).boxed()
    }

    fn part<'a>(&'a self, height: Height, indexes: &'a [u32]) -> BoxFuture<'a, Option<BlockPart>> {
        self.any_part(height, indexes).boxed()
    }

    fn find<'a>(&'a self, transfers: &'a [Transfer]) -> BoxFuture<'a, Vec<Search>> {
        self.find_anywhere(transfers).boxed()
    }
}
