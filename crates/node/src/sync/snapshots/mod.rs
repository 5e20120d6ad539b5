//! Settled states, saved so that a restart replays little and a peer can start from nothing.
//!
//! A snapshot comes with proof that a committed block carries its root, and each of its chunks can
//! be checked alone against that root. So neither the disk nor a peer has to be trusted.

mod fetch;
mod file;
#[cfg(test)]
mod fuzz;
mod recent;
mod restorer;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use parking_lot::Mutex;
use tollway_host::{
    Host, Priority, Runtime,
    disk::{self, Disk, DiskError, stop},
};
use tollway_ledger::{Damaged, GenesisKeys, State};
use tollway_p2p::{Response, SnapshotRequest};
use tollway_protocol::{ChainSpec, Finality, Height};

pub use self::fetch::Fetch;
use self::{
    file::{Snapshot, Writer},
    recent::Recent,
    restorer::Restorer,
};
use crate::limits;

#[derive(Clone)]
pub struct Snapshots {
    host: Host,
    pub restorer: Restorer,
    disk: Arc<dyn Disk>,
    kept: Arc<Mutex<BTreeMap<Height, Arc<Snapshot>>>>,
    /// Those that could not be read or failed a check. One may be the only copy of the balances, and
    /// readable later, so its file stays until a later state is saved.
    passed_over: Arc<Mutex<BTreeSet<Height>>>,
    recent: Arc<Mutex<Recent>>,
    /// Held while a snapshot is written, so that the disk sees one at a time.
    writing: Arc<tokio::sync::Mutex<()>>,
}

impl Snapshots {
    /// Removes what was left unfinished. A failed write stops the node, here and in every method.
    pub async fn open(
        context: impl Runtime,
        host: Host,
        spec: Arc<ChainSpec>,
        genesis_keys: GenesisKeys,
    ) -> Self {
        Self::on(disk::partition(context, file::PARTITION), host, spec, genesis_keys).await
    }

    /// For a command that only looks. It removes nothing.
    pub async fn open_read_only(
        folder_of: impl Fn(&str) -> Box<dyn Disk>,
        host: Host,
        spec: Arc<ChainSpec>,
        genesis_keys: GenesisKeys,
    ) -> Self {
        Self::on(folder_of(file::PARTITION), host, spec, genesis_keys).await
    }

    async fn on(
        disk: Box<dyn Disk>,
        host: Host,
        spec: Arc<ChainSpec>,
        genesis_keys: GenesisKeys,
    ) -> Self {
        let restorer = Restorer { host: host.clone(), spec: spec.clone(), genesis_keys };
        let (kept, passed_over, recent, writing) = Default::default();
        let snapshots =
            Self { host, restorer, disk: disk.into(), kept, passed_over, recent, writing };
        let Self { disk, kept, .. } = &snapshots;
        for height in snapshots.or_stop("list the snapshots", file::heights(&**disk)).await {
            match Snapshot::open(&**disk, height).await {
                Ok(Some(snapshot)) if snapshot.finality().verify(&spec).is_ok() => {
                    kept.lock().insert(height, Arc::new(snapshot));
                }
                // It looks unfinished, and if it is damaged instead, an older one makes up for it.
                Ok(None) if !snapshots.heights().is_empty() => snapshots.discard(height).await,
                Ok(None) => {
                    tracing::info!(%height, "a snapshot has no manifest, as after a stop while it was being saved: doing without it");
                    snapshots.passed_over.lock().insert(height);
                }
                Ok(Some(_)) | Err(_) => snapshots.pass_over(height),
            }
        }
        snapshots
    }

    /// The heights of the states that are saved, ascending.
    pub fn heights(&self) -> Vec<Height> {
        self.kept.lock().keys().copied().collect()
    }

    /// The proof of the newest state that is saved.
    pub fn newest_finality(&self) -> Option<Finality> {
        Some(self.kept.lock().last_key_value()?.1.finality().clone())
    }

    /// The proofs of the states that are saved.
    pub fn finalities(&self) -> Vec<Finality> {
        self.kept.lock().values().map(|kept| kept.finality().clone()).collect()
    }

    /// Neither loads nor offers this snapshot any more. Its file stays.
    pub fn disown(&self, height: Height) {
        self.kept.lock().remove(&height);
    }

    /// Saves a settled state, and then drops the oldest snapshots. `finality` is of the block that
    /// carries it. It pauses between chunks, and so takes seconds, because votes share the disk.
    pub async fn save(&self, state: State, finality: Finality) -> Result<(), Damaged> {
        assert_eq!(*state.summary(), finality.header.carried, "only a settled state is saved");
        let Self { host, disk, kept, writing, .. } = self;
        let _one_at_a_time = writing.lock().await;
        let (height, began) = (state.height(), host.clock());
        if kept.lock().contains_key(&height) {
            return Ok(());
        }
        let mut writer = self.or_stop("begin a snapshot", Writer::begin(&**disk, height)).await;
        for number in 0..state.chunks() {
            let state = state.clone();
            // In the executor's pool, each of these short jobs would wait for a whole block.
            let chunk = match host.compute(Priority::Intake, move || state.chunk(number)).await {
                Ok(chunk) => chunk,
                Err(damaged) => {
                    self.discard(height).await;
                    return Err(damaged);
                }
            };
            let write_began = host.clock();
            self.or_stop("write a snapshot", writer.append(chunk)).await;
            host.sleep(limits::SNAPSHOT_REST + host.since(write_began)).await;
        }
        let snapshot = self.or_stop("write a snapshot", writer.finish(finality)).await;
        kept.lock().insert(height, Arc::new(snapshot));
        for old in self.heights().into_iter().rev().skip(limits::SNAPSHOTS_KEPT) {
            self.discard(old).await;
        }
        let outdated = Vec::from_iter(self.passed_over.lock().extract_if(..=height, |_| true));
        for old in outdated.into_iter().filter(|old| !self.heights().contains(old)) {
            self.discard(old).await;
        }
        tracing::debug!(%height, took = ?host.since(began), "saved a snapshot");
        Ok(())
    }

    /// Offers a settled state to peers from memory, for a while. `carrier` is of the block that carries it.
    pub fn remember(&self, state: State, carrier: Finality) {
        let (host, old) =
            (self.host.clone(), self.recent.lock().insert(state, carrier, self.host.clock()));
        let free = async move { host.compute(Priority::Background, || drop(old)).await };
        self.host.spawn("free", free);
    }

    /// The newest saved state that is sound. Newer ones are passed over.
    pub async fn load(&self) -> Option<(State, Finality)> {
        loop {
            let snapshot = self.kept.lock().last_key_value()?.1.clone();
            if let Some(state) = self.restorer.read(&snapshot).await {
                return Some((state, snapshot.finality().clone()));
            }
            self.pass_over(snapshot.height());
        }
    }

    /// Takes back the newest snapshot above this height that was passed over, and reads well after all.
    pub async fn take_back(&self, above: Height) -> bool {
        let heights = Vec::from_iter(self.passed_over.lock().range(above.next()..).copied());
        // One that is being written may have one of their names.
        let Ok(_no_writes) = self.writing.try_lock() else { return false };
        for height in heights.into_iter().rev() {
            if let Ok(Some(snapshot)) = Snapshot::open(&*self.disk, height).await
                && snapshot.finality().verify(&self.restorer.spec).is_ok()
                && self.restorer.read(&snapshot).await.is_some()
            {
                tracing::info!(%height, "a snapshot is readable again");
                self.passed_over.lock().remove(&height);
                self.kept.lock().insert(height, Arc::new(snapshot));
                return true;
            }
        }
        false
    }

    /// The highest state whose snapshot is on the disk and could not be used.
    pub fn highest_passed_over(&self) -> Option<Height> {
        self.passed_over.lock().last().copied()
    }

    fn pass_over(&self, height: Height) {
        tracing::warn!(%height, "a snapshot is damaged or unreadable: doing without it");
        self.kept.lock().remove(&height);
        self.passed_over.lock().insert(height);
    }

    pub async fn serve(&self, request: SnapshotRequest) -> Response {
        match request {
            SnapshotRequest::Offers => {
                let saved = self.finalities();
                let saved = saved[saved.len().saturating_sub(limits::SNAPSHOTS_KEPT)..].to_vec();
                Response::Offers([saved, self.recent.lock().offer(self.host.clock())].concat())
            }
            SnapshotRequest::Chunk { height, number } => {
                self.chunk(height, number).await.map_or(Response::Nothing, Response::Chunk)
            }
        }
    }

    async fn chunk(&self, height: Height, number: u32) -> Option<Bytes> {
        let saved = self.kept.lock().get(&height).cloned();
        if let Some(saved) = saved {
            return saved.chunk(number).await;
        }
        let state = self.recent.lock().get(height, self.host.clock());
        let state = state.filter(|state| number < state.chunks())?;
        self.host.compute(Priority::Intake, move || state.chunk(number).ok()).await
    }

    async fn discard(&self, height: Height) {
        self.kept.lock().remove(&height);
        self.or_stop("remove a snapshot", file::remove(&*self.disk, height)).await;
    }

    async fn or_stop<T>(
        &self,
        attempt: &str,
        work: impl Future<Output = Result<T, DiskError>>,
    ) -> T {
        match work.await {
            Ok(done) => done,
            Err(error) => stop(&self.host, attempt, error).await,
        }
    }
}
