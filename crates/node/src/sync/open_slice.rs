//! The newest slice that this node has proved to be final, from one start to the next.
//!
//! Clients hold certificates of it, and until its block is whole nothing else shows that. So its proof is synced
//! before any client hears of it, in two places: the block log, and `data/open`, which shows that the log
//! has lost its newest file.

use std::{future::pending, sync::Arc};

use bytes::Bytes;
use futures::future::{OptionFuture, join};
use tokio::sync::Mutex;
use tollway_core::sync::Choice;
use tollway_host::{
    Host, Watch,
    disk::{Disk, DiskError, File, read_small, stop},
};
use tollway_protocol::{ChainSpec, Finality, Hash, Header, Slice, decode, encode};
use tollway_store::Store;

/// The file has two slots that are written in turn, so a torn write leaves the proof before it.
const SLOT_BYTES: usize = 4096;

#[derive(Clone)]
pub struct OpenSlice {
    host: Host,
    spec: Arc<ChainSpec>,
    store: Store,
    file: Arc<Mutex<SlotFile>>,
    /// It stays after its block is closed.
    pub newest: Watch<Option<ProvedSlice>>,
}

#[derive(Clone)]
pub struct ProvedSlice {
    pub finality: Finality,
    /// `None` if the log has lost it.
    pub slice: Option<Arc<Slice>>,
}

struct SlotFile {
    disk: Box<dyn Disk>,
    /// Made at the first slice, so a network that has none has no such file.
    opened: Option<Arc<dyn File>>,
    next_slot: usize,
}

impl OpenSlice {
    pub const PARTITION: &str = "open";
    pub const NAME: &[u8] = b"proof";

    /// It writes nothing, so it serves for a stopped node's folder too.
    pub async fn load(
        host: &Host,
        spec: &Arc<ChainSpec>,
        store: &Store,
        disk: Box<dyn Disk>,
    ) -> Self {
        let bytes = match read_small(&*disk, Self::NAME, 2 * SLOT_BYTES).await {
            Ok(bytes) => bytes,
            Err(error) => stop(host, "read data/open", error).await,
        };
        let last = Self::newest_in(&bytes, spec);
        let next_slot = last.as_ref().map_or(0, |(slot, _)| 1 - slot);
        let proofs = store.slice_proof().await.into_iter().chain(last.map(|(_, proof)| proof));
        let newest = Watch::default();
        if let Some(finality) = proofs.max_by_key(|proof| proof.header.view)
            && finality.header.height >= store.next_height()
        {
            let slice = store.slice(finality.header.hash()).await;
            newest.set(Some(ProvedSlice { finality, slice }));
        }
        let file = Arc::new(Mutex::new(SlotFile { disk, opened: None, next_slot }));
        Self { host: host.clone(), spec: spec.clone(), store: store.clone(), file, newest }
    }

    /// The latest proof in the file's body whose checksum holds, with its slot.
    pub fn newest_in(body: &[u8], spec: &ChainSpec) -> Option<(usize, Finality)> {
        let sound = |(slot, bytes)| Some((slot, proof_in(bytes, spec)?));
        let slots = body.chunks(SLOT_BYTES).enumerate().filter_map(sound);
        slots.max_by_key(|(_, proof)| proof.header.view)
    }

    /// The newest, unless the log has its whole block.
    pub fn get(&self) -> Option<ProvedSlice> {
        self.newest.get().filter(|it| it.finality.header.height >= self.store.next_height())
    }

    /// Its header, if the choice gives it up.
    pub async fn abandoned_by(&self, choice: Choice) -> Option<Header> {
        let own = self.get()?.finality.header;
        if choice.trusts(own.view, own.hash()) {
            return None;
        }
        let chosen = OptionFuture::from(choice.slice.map(|hash| self.store.compact(hash))).await;
        choice.abandons_slice(&own, chosen.flatten().map(|it| it.header).as_ref()).then_some(own)
    }

    /// Never returns if the choice gives it up, which would undo certified transfers.
    pub async fn stop_if_abandoned(&self, choice: Choice) {
        let Some(own) = self.abandoned_by(choice).await else { return };
        self.host.fail(format_args!(
            "`choice` gives up slice {} of block {}, which this node has committed. If no node has more of the \
             chosen chain, name block {} and add `slice = \"{}\"` to the line. If it is the other chain's, move \
             the data folder aside",
            own.slice().unwrap_or_default(),
            own.height,
            own.height.minus(1),
            own.hash()
        ));
        pending().await
    }

    /// Makes the proof of a slice that the log has durable. An earlier slice than the newest needs none.
    pub async fn keep(&self, slice: Arc<Slice>, finality: &Finality) {
        let mut file = self.file.lock().await;
        let is_later = |kept: &ProvedSlice| kept.finality.header.view > finality.header.view;
        if self.newest.read(|newest| newest.as_ref().is_some_and(is_later)) {
            return;
        }
        let (written, ()) =
            join(file.write(slot_of(finality, &self.spec)), self.store.keep_slice_proof(finality))
                .await;
        if let Err(error) = written {
            stop(&self.host, "write data/open", error).await
        }
        let proved = ProvedSlice { finality: finality.clone(), slice: Some(slice) };
        drop(self.newest.replace(Some(proved)));
    }
}

impl SlotFile {
    async fn write(&mut self, bytes: Bytes) -> Result<(), DiskError> {
        let file = match self.opened.take() {
            Some(file) => file,
            None => self.open().await?,
        };
        let offset = (self.next_slot * SLOT_BYTES) as u64;
        self.opened.insert(file).write_durably(offset, bytes).await?;
        self.next_slot = 1 - self.next_slot;
        Ok(())
    }

    /// The proof that is about to be written supersedes all that a file which cannot be opened may hold.
    async fn open(&self) -> Result<Arc<dyn File>, DiskError> {
        if let Ok((file, _)) = self.disk.open(OpenSlice::NAME).await {
            return Ok(file);
        }
        self.disk.remove(OpenSlice::NAME).await?;
        Ok(self.disk.open(OpenSlice::NAME).await?.0)
    }
}

fn checksum(proof: &[u8], spec: &ChainSpec) -> Hash {
    Hash::tagged("tollway/open-slice", &(spec.id(), proof))
}

fn slot_of(finality: &Finality, spec: &ChainSpec) -> Bytes {
    let proof = encode(finality);
    let mut slot = encode(&(&proof, checksum(&proof, spec)));
    assert!(
        slot.len() <= SLOT_BYTES,
        "a slice's proof has one header, and a bit for each validator"
    );
    slot.resize(SLOT_BYTES, 0);
    slot.into()
}

/// `None` if the slot is empty, damaged or another network's.
fn proof_in(mut slot: &[u8], spec: &ChainSpec) -> Option<Finality> {
    let (proof, sum): (Vec<u8>, Hash) = borsh::BorshDeserialize::deserialize(&mut slot).ok()?;
    if sum != checksum(&proof, spec) {
        return None;
    }
    decode(&proof).ok()
}
