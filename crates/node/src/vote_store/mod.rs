//! The storage under the engine's journal of votes.
//!
//! The engine keeps a file for each view. On a real disk, making and removing those would cost four syncs a
//! view, and a descriptor for each view of an outage. But they hold under a kilobyte each. So they are kept
//! in memory, and each sync saves all of them with one write into a file that already has its length.
//!
//! The engine also syncs each certificate before it acts on it, which would add two syncs to every commit.
//! A certificate that a crash loses is like one that never arrived, until this validator votes on the
//! strength of it or promises that it has it. So a sync waits for the disk only if a vote is about to be sent,
//! and whoever makes a promise first calls [`VoteStore::save`].

mod copies;
#[cfg(test)]
mod tests;

use std::{collections::BTreeMap, future::ready, ops::RangeInclusive, sync::Arc};

use commonware_runtime::{
    Blob, BlobVersion, Handle, IoBufs, IoBufsMut, ReadOptions, Storage, WriteOptions,
};
use tokio::sync::{MappedMutexGuard, Mutex, MutexGuard};
use tollway_host::{
    Watch,
    disk::{Disk, DiskError},
    disk_waits::DiskWaits,
};

use self::copies::Copies;
pub use self::copies::{FileName, count_views, read};

/// The engine's files, by view.
pub type Views = BTreeMap<u64, Vec<u8>>;

/// Holds one journal, whichever partition it is asked for.
#[derive(Clone)]
pub struct VoteStore(Arc<Shared>);

struct Shared {
    /// `None` if nothing is to be saved.
    disk: Option<(Box<dyn Disk>, DiskWaits)>,
    /// `None` until it is read from the disk, at the first use.
    state: Mutex<Option<State>>,
    /// Whether the engine's syncs go to the disk. They do until its first vote too, for the view that it starts from.
    has_unsent_vote: Watch<bool>,
    /// Whether a view has changed since the last save.
    is_dirty: Watch<bool>,
    /// The highest view of which the disk has anything.
    saved_view: Watch<u64>,
}

struct State {
    views: Views,
    copies: Option<Copies>,
}

pub struct ViewFile {
    store: VoteStore,
    view: u64,
}

impl VoteStore {
    pub fn on_disk(disk: Box<dyn Disk>, waits: DiskWaits) -> Self {
        Self::new(Some((disk, waits)), None)
    }

    /// For reading a journal without changing the disk, since the engine's reader repairs what it reads.
    pub fn in_memory(views: Views) -> Self {
        let state = State { views, copies: None };
        Self::new(None, Some(state))
    }

    fn new(disk: Option<(Box<dyn Disk>, DiskWaits)>, state: Option<State>) -> Self {
        let (has_unsent_vote, is_dirty) = (Watch::new(true), Watch::new(false));
        let (state, saved_view) = (Mutex::new(state), Watch::default());
        Self(Arc::new(Shared { disk, state, has_unsent_vote, is_dirty, saved_view }))
    }

    /// Call it in the engine's own task, before the vote is added to the journal.
    pub fn note_vote_signed(&self) {
        self.0.has_unsent_vote.set(true);
    }

    /// The engine syncs all the votes that it has signed before it sends the first of them.
    pub fn note_vote_sent(&self) {
        self.0.has_unsent_vote.set(false);
    }

    /// Whether it holds anything that a crash would lose.
    pub fn is_dirty(&self) -> &Watch<bool> {
        &self.0.is_dirty
    }

    /// The highest view of which a crash would leave anything. It is 0 until the engine has read its journal.
    pub fn saved_view(&self) -> Watch<u64> {
        self.0.saved_view.clone()
    }

    /// Makes all that the engine has synced durable.
    pub async fn save(&self) -> Result<(), DiskError> {
        let State { views, copies } = &mut *self.state().await?;
        if self.0.is_dirty.get()
            && let Some(copies) = copies
        {
            copies.save(views).await?;
            self.0.saved_view.set(highest_view(views));
        }
        self.0.is_dirty.set(false);
        Ok(())
    }

    async fn state(&self) -> Result<MappedMutexGuard<'_, State>, DiskError> {
        let mut state = self.0.state.lock().await;
        if let (None, Some((disk, waits))) = (&*state, &self.0.disk) {
            let (copies, views) = Copies::open(&**disk, waits.clone()).await?;
            self.0.saved_view.set(highest_view(&views));
            *state = Some(State { views, copies: Some(copies) });
        }
        Ok(MutexGuard::map(state, |state| state.as_mut().expect("it was given or read")))
    }
}

fn highest_view(views: &Views) -> u64 {
    views.iter().rfind(|(_, file)| !file.is_empty()).map_or(0, |(&view, _)| view)
}

fn view_of(partition: &str, name: &[u8]) -> Result<u64, DiskError> {
    match FileName::parse(name) {
        Some(FileName::View(view)) => Ok(view),
        _ => Err(DiskError::BlobMissing(partition.into(), hex::encode(name))),
    }
}

impl Storage for VoteStore {
    type Blob = ViewFile;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(ViewFile, u64, BlobVersion), DiskError> {
        let view = view_of(partition, name)?;
        let length = self.state().await?.views.entry(view).or_default().len();
        Ok((ViewFile { store: self.clone(), view }, length as u64, *versions.end()))
    }

    /// It is durable only with the next sync. The engine removes only views below a finalization, and
    /// ignores those if a crash brings them back.
    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), DiskError> {
        let views = &mut self.state().await?.views;
        match name {
            Some(name) => drop(views.remove(&view_of(partition, name)?)),
            None => views.clear(),
        }
        Ok(())
    }

    async fn scan(&self, _: &str) -> Result<Vec<Vec<u8>>, DiskError> {
        Ok(self.state().await?.views.keys().map(|view| view.to_be_bytes().into()).collect())
    }
}

impl ViewFile {
    async fn change(&self, change: impl FnOnce(&mut Vec<u8>)) -> Result<(), DiskError> {
        let mut state = self.store.state().await?;
        change(state.views.get_mut(&self.view).ok_or(DiskError::Closed)?);
        self.store.0.is_dirty.set(true);
        Ok(())
    }
}

impl Blob for ViewFile {
    async fn read_at_buf(
        &self,
        offset: u64,
        length: usize,
        _: impl Into<IoBufsMut> + Send,
        options: ReadOptions,
    ) -> Result<IoBufsMut, DiskError> {
        self.read_at(offset, length, options).await
    }

    async fn read_at(
        &self,
        offset: u64,
        length: usize,
        _: ReadOptions,
    ) -> Result<IoBufsMut, DiskError> {
        let state = self.store.state().await?;
        let file = state.views.get(&self.view).ok_or(DiskError::Closed)?;
        let bytes = file.get(offset as usize..).and_then(|rest| rest.get(..length));
        Ok(bytes.ok_or(DiskError::BlobInsufficientLength)?.to_vec().into())
    }

    async fn write_at(
        &self,
        offset: u64,
        bytes: impl Into<IoBufs> + Send,
        options: WriteOptions,
    ) -> Result<(), DiskError> {
        let (offset, bytes) = (offset as usize, bytes.into().coalesce());
        self.change(|file| {
            file.resize(file.len().max(offset + bytes.len()), 0);
            file[offset..][..bytes.len()].copy_from_slice(bytes.as_ref());
        })
        .await?;
        if options.contains(WriteOptions::SYNC) { self.sync().await } else { Ok(()) }
    }

    async fn resize(&self, length: u64) -> Result<(), DiskError> {
        self.change(|file| file.resize(length as usize, 0)).await
    }

    async fn sync(&self) -> Result<(), DiskError> {
        if self.store.0.has_unsent_vote.get() { self.store.save().await } else { Ok(()) }
    }

    async fn start_sync(&self) -> Handle<()> {
        Handle::from_future(ready(self.sync().await))
    }
}
