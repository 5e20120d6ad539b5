//! Storage that holds only so many files open, for the engine's journal.
//!
//! That journal has a file for each view since the last finalization, and keeps them all open. While
//! nothing commits, that would end the process for lack of descriptors, and again at every restart. So a
//! file beyond the limit is opened afresh for each use. The runtime makes a file's earlier writes durable
//! when it is opened again, so a sync means what it always does.
//!
//! It also times the journal's syncs, since those are made even while no view gets anywhere, and shows
//! which changes to the disk have yet to end.

use std::{ops::RangeInclusive, sync::Arc, time::Duration};

use commonware_runtime::{
    Blob, BlobVersion, Clock, Error, Handle, IoBufs, IoBufsMut, ReadOptions, Storage, WriteOptions,
};
use tokio::sync::{Mutex, OwnedMutexGuard, OwnedSemaphorePermit, Semaphore};
use tollway_core::leaders::Delay;

use crate::{
    Watch,
    disk_waits::DiskWaits,
    limits::{JOURNAL_OPEN_FILES_MAX, SLOW_CREATION},
};

pub struct FewFiles<S> {
    storage: Arc<S>,
    /// One for each file that stays open.
    places: Arc<Semaphore>,
    /// Held while any other file is open.
    turn: Arc<Mutex<()>>,
    syncs: Watch<Delay>,
    /// How long the last two new files took to make.
    creations: Watch<[Duration; 2]>,
    waits: DiskWaits,
}

pub struct File<S: Storage> {
    files: FewFiles<S>,
    state: State<S::Blob>,
}

enum State<B> {
    Open { blob: Arc<B>, _place: OwnedSemaphorePermit },
    Closed { partition: String, name: Vec<u8>, version: BlobVersion },
}

/// The fields are dropped in this order, so the file is closed before the next turn begins.
struct InUse<B> {
    blob: Arc<B>,
    _turn: Option<OwnedMutexGuard<()>>,
}

impl<S> FewFiles<S> {
    pub fn new(storage: S, syncs: Watch<Delay>, waits: DiskWaits) -> Self {
        let places = Arc::new(Semaphore::new(JOURNAL_OPEN_FILES_MAX));
        Self {
            storage: Arc::new(storage),
            places,
            turn: Arc::default(),
            syncs,
            creations: Watch::default(),
            waits,
        }
    }
}

impl<S> Clone for FewFiles<S> {
    fn clone(&self) -> Self {
        let Self { storage, places, turn, syncs, creations, waits } = self;
        Self {
            storage: storage.clone(),
            places: places.clone(),
            turn: turn.clone(),
            syncs: syncs.clone(),
            creations: creations.clone(),
            waits: waits.clone(),
        }
    }
}

impl<S: Storage + Clock> Storage for FewFiles<S> {
    type Blob = File<S>;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(File<S>, u64, BlobVersion), Error> {
        let _turn = self.turn.lock().await;
        let started = self.storage.current();
        let (blob, length, version) =
            self.waits.during(self.storage.open_versioned(partition, name, versions)).await?;
        if length == 0 {
            let took = self.storage.current().duration_since(started).unwrap_or_default();
            self.creations.update(|last| *last = [took, last[0]]);
        }
        let state = match self.places.clone().try_acquire_owned() {
            Ok(_place) => State::Open { blob: Arc::new(blob), _place },
            Err(_) => State::Closed { partition: partition.into(), name: name.into(), version },
        };
        Ok((File { files: self.clone(), state }, length, version))
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.waits.during(self.storage.remove(partition, name)).await
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        self.storage.scan(partition).await
    }
}

impl<S: Storage + Clock> File<S> {
    async fn timed(&self, sync: impl Future<Output = Result<(), Error>>) -> Result<(), Error> {
        let FewFiles { storage: clock, syncs, creations, .. } = &self.files;
        let started = clock.current();
        sync.await?;
        let took = clock.current().duration_since(started).unwrap_or_default();
        // Each view makes a file, which takes three syncs. A disk can be slow at those alone.
        let creation = creations.read(|&[last, earlier]| last.min(earlier));
        let took = if creation >= SLOW_CREATION { took.max(creation / 3) } else { took };
        syncs.update(|syncs| syncs.record(took));
        Ok(())
    }

    async fn open(&self) -> Result<InUse<S::Blob>, Error> {
        let files = &self.files;
        match &self.state {
            State::Open { blob, .. } => Ok(InUse { blob: blob.clone(), _turn: None }),
            State::Closed { partition, name, version } => {
                let turn = files.turn.clone().lock_owned().await;
                let opening = files.storage.open_versioned(partition, name, *version..=*version);
                Ok(InUse {
                    blob: Arc::new(files.waits.during(opening).await?.0),
                    _turn: Some(turn),
                })
            }
        }
    }
}

impl<S: Storage + Clock> Blob for File<S> {
    async fn read_at_buf(
        &self,
        offset: u64,
        length: usize,
        buffers: impl Into<IoBufsMut> + Send,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        self.open().await?.blob.read_at_buf(offset, length, buffers, options).await
    }

    async fn read_at(
        &self,
        offset: u64,
        length: usize,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        self.open().await?.blob.read_at(offset, length, options).await
    }

    async fn write_at(
        &self,
        offset: u64,
        bytes: impl Into<IoBufs> + Send,
        options: WriteOptions,
    ) -> Result<(), Error> {
        let file = self.open().await?;
        let write = self.files.waits.during(file.blob.write_at(offset, bytes, options));
        if options.contains(WriteOptions::SYNC) { self.timed(write).await } else { write.await }
    }

    async fn resize(&self, length: u64) -> Result<(), Error> {
        self.files.waits.during(self.open().await?.blob.resize(length)).await
    }

    async fn sync(&self) -> Result<(), Error> {
        self.timed(self.files.waits.during(self.open().await?.blob.sync())).await
    }

    async fn start_sync(&self) -> Handle<()> {
        match &self.state {
            State::Open { blob, .. } => blob.start_sync().await,
            State::Closed { .. } => Handle::from_future(std::future::ready(self.sync().await)),
        }
    }
}
