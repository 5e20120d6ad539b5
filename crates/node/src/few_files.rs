//! Storage that holds only so many files open, for the engine's journal.
//!
//! That journal has a file for each view since the last finalization, and keeps them all open. While
//! nothing commits, that would end the process for lack of descriptors, and again at every restart. So a
//! file beyond the limit is opened afresh for each use. The runtime makes a file's earlier writes durable
//! when it is opened again, so a sync means what it always does.

use std::{ops::RangeInclusive, sync::Arc};

use commonware_runtime::{
    Blob, BlobVersion, Error, Handle, IoBufs, IoBufsMut, ReadOptions, Storage, WriteOptions,
};
use tokio::sync::{Mutex, OwnedMutexGuard, OwnedSemaphorePermit, Semaphore};

use crate::limits::JOURNAL_OPEN_FILES_MAX;

pub struct FewFiles<S> {
    storage: Arc<S>,
    /// One for each file that stays open.
    places: Arc<Semaphore>,
    /// Held while any other file is open.
    turn: Arc<Mutex<()>>,
}

pub enum File<S: Storage> {
    Open { blob: Arc<S::Blob>, _place: OwnedSemaphorePermit },
    Closed { files: FewFiles<S>, partition: String, name: Vec<u8>, version: BlobVersion },
}

/// The fields are dropped in this order, so the file is closed before the next turn begins.
struct InUse<B> {
    blob: Arc<B>,
    _turn: Option<OwnedMutexGuard<()>>,
}

impl<S> FewFiles<S> {
    pub fn new(storage: S) -> Self {
        let places = Arc::new(Semaphore::new(JOURNAL_OPEN_FILES_MAX));
        Self { storage: Arc::new(storage), places, turn: Arc::default() }
    }
}

impl<S> Clone for FewFiles<S> {
    fn clone(&self) -> Self {
        Self { storage: self.storage.clone(), places: self.places.clone(), turn: self.turn.clone() }
    }
}

impl<S: Storage> Storage for FewFiles<S> {
    type Blob = File<S>;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(File<S>, u64, BlobVersion), Error> {
        let _turn = self.turn.lock().await;
        let (blob, length, version) =
            self.storage.open_versioned(partition, name, versions).await?;
        let file = match self.places.clone().try_acquire_owned() {
            Ok(_place) => File::Open { blob: Arc::new(blob), _place },
            Err(_) => {
                let (files, partition, name) = (self.clone(), partition.into(), name.into());
                File::Closed { files, partition, name, version }
            }
        };
        Ok((file, length, version))
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.storage.remove(partition, name).await
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        self.storage.scan(partition).await
    }
}

impl<S: Storage> File<S> {
    async fn open(&self) -> Result<InUse<S::Blob>, Error> {
        match self {
            Self::Open { blob, .. } => Ok(InUse { blob: blob.clone(), _turn: None }),
            Self::Closed { files, partition, name, version } => {
                let turn = files.turn.clone().lock_owned().await;
                let opening = files.storage.open_versioned(partition, name, *version..=*version);
                Ok(InUse { blob: Arc::new(opening.await?.0), _turn: Some(turn) })
            }
        }
    }
}

impl<S: Storage> Blob for File<S> {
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
        self.open().await?.blob.write_at(offset, bytes, options).await
    }

    async fn resize(&self, length: u64) -> Result<(), Error> {
        self.open().await?.blob.resize(length).await
    }

    async fn sync(&self) -> Result<(), Error> {
        self.open().await?.blob.sync().await
    }

    async fn start_sync(&self) -> Handle<()> {
        match self {
            Self::Open { blob, .. } => blob.start_sync().await,
            Self::Closed { .. } => Handle::from_future(std::future::ready(self.sync().await)),
        }
    }
}
