//! A write counts only if its file is still where the next start will look for it.
//!
//! A file that was deleted, replaced or unmounted takes writes and syncs as before, and a restart finds none
//! of them. So the node looks the file's name up before each write, and again after each sync. An open file
//! keeps its whole path in the kernel's cache, so that takes microseconds and waits for no disk.

use std::{
    fs::{self, Metadata},
    future::{pending, ready},
    io::{self, ErrorKind},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Buf;
use commonware_runtime::{Blob, Error, Handle, IoBufs, IoBufsMut, ReadOptions, WriteOptions};

use crate::Watch;

/// The first committee's journal. Later ones have a hyphen and the committee's number after this.
const VOTES: &str = "votes";

/// Besides the journals, the folders whose files stay open for writing. Any other file is written as soon
/// as it has been opened by its name.
const KEPT_OPEN: [&str; 2] = ["blocks", "headers"];

/// What a path no longer leads to.
#[derive(Debug, thiserror::Error)]
#[error(
    "{} was emptied, removed, replaced or unmounted while the node ran, so what it writes there would be \
     lost. Put it back if you can, and start the node again",
    .0.display()
)]
pub struct Displaced(pub PathBuf);

/// A path, and the file or folder that it led to. Keep that open, or a new one may get its inode.
#[derive(Clone)]
pub struct Place {
    path: PathBuf,
    /// `None` if it was gone already.
    inode: Option<(u64, u64)>,
}

impl Place {
    pub fn of(path: &Path, file: &fs::File) -> io::Result<Self> {
        Ok(Self { path: path.into(), inode: Some(inode(&file.metadata()?)) })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn check(&self) -> Result<(), Displaced> {
        self.check_length(0)
    }

    /// A file that is overwritten with an older copy keeps its inode, and only gets shorter.
    fn check_length(&self, length_min: u64) -> Result<(), Displaced> {
        let is_in_place = match fs::metadata(&self.path) {
            Ok(found) => Some(inode(&found)) == self.inode && found.len() >= length_min,
            Err(error) => !is_absence(&error),
        };
        if is_in_place { Ok(()) } else { Err(Displaced(self.path.clone())) }
    }
}

fn inode(metadata: &Metadata) -> (u64, u64) {
    (metadata.dev(), metadata.ino())
}

/// Any other failure says nothing of where the file is, and may pass.
pub fn is_absence(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory)
}

/// The folder in which the runtime keeps its files.
pub struct DataFolder {
    place: Place,
    /// No vote is saved unless this succeeds, and so none is sent.
    before_vote: Box<dyn Fn() -> anyhow::Result<()> + Send + Sync>,
    failure: Watch<Option<String>>,
}

impl DataFolder {
    pub fn new(
        place: Place,
        before_vote: impl Fn() -> anyhow::Result<()> + Send + Sync + 'static,
    ) -> Arc<Self> {
        Arc::new(Self { place, before_vote: Box::new(before_vote), failure: Watch::default() })
    }

    pub fn path(&self) -> &Path {
        self.place.path()
    }

    /// From now on no block, header or vote is written.
    pub fn fail(&self, reason: anyhow::Error) {
        self.failure.update(|failure| {
            failure.get_or_insert_with(|| format!("{reason:#}"));
        });
    }

    /// The first reason given to [`Self::fail`].
    pub async fn failure(&self) -> String {
        self.failure.find(Clone::clone).await
    }

    /// Call it before opening a file, or the runtime would fill whatever has taken the folder's place.
    pub async fn ensure_in_place(&self) {
        self.or_stop(self.place.check().map_err(Into::into)).await;
    }

    /// After a failure it never returns, so that nothing relies on what could not be done.
    async fn or_stop(&self, checked: anyhow::Result<()>) {
        if let Err(reason) = checked {
            self.fail(reason);
        }
        if self.failure.read(Option::is_some) {
            pending().await
        }
    }
}

/// One of the runtime's files.
pub struct InPlace<B> {
    blob: B,
    guard: Option<Guard>,
}

struct Guard {
    folder: Arc<DataFolder>,
    place: Place,
    holds_votes: bool,
    /// Those before the contents, which are the runtime's own.
    header_bytes: u64,
    /// The contents are at least this long.
    length: AtomicU64,
}

impl<B> InPlace<B> {
    /// `blob` has just been opened, and has contents of this `length`. A simulation has no folder.
    pub fn new(
        blob: B,
        length: u64,
        folder: Option<&Arc<DataFolder>>,
        (partition, name): (&str, &[u8]),
    ) -> io::Result<Self> {
        let holds_votes = is_journal(partition);
        let Some(folder) = folder.filter(|_| holds_votes || KEPT_OPEN.contains(&partition)) else {
            return Ok(Self { blob, guard: None });
        };
        let path = folder.path().join(partition).join(hex::encode(name));
        let found = match fs::metadata(&path) {
            // Pruning may take a file that was opened only to be read.
            Err(error) if is_absence(&error) => None,
            found => Some(found?),
        };
        let guard = Guard {
            folder: folder.clone(),
            place: Place { path, inode: found.as_ref().map(inode) },
            holds_votes,
            header_bytes: found.map_or(0, |found| found.len().saturating_sub(length)),
            length: length.into(),
        };
        Ok(Self { blob, guard: Some(guard) })
    }

    async fn check(&self) {
        if let Some(guard) = &self.guard {
            guard.folder.or_stop(guard.check()).await;
        }
    }
}

fn is_journal(partition: &str) -> bool {
    match partition.split_once('-') {
        Some((name, committee)) => name == VOTES && committee.parse::<u64>().is_ok(),
        None => partition == VOTES,
    }
}

impl Guard {
    fn check(&self) -> anyhow::Result<()> {
        self.place.check_length(self.header_bytes + self.length.load(Relaxed))?;
        if self.holds_votes { (self.folder.before_vote)() } else { Ok(()) }
    }
}

impl<B: Blob> Blob for InPlace<B> {
    async fn write_at(
        &self,
        offset: u64,
        bytes: impl Into<IoBufs> + Send,
        options: WriteOptions,
    ) -> Result<(), Error> {
        let bytes = bytes.into();
        let written = bytes.remaining() as u64;
        self.check().await;
        self.blob.write_at(offset, bytes, options).await?;
        if let Some(guard) = self.guard.as_ref().filter(|_| written > 0) {
            guard.length.fetch_max(offset + written, Relaxed);
        }
        if options.contains(WriteOptions::SYNC) {
            self.check().await;
        }
        Ok(())
    }

    async fn resize(&self, length: u64) -> Result<(), Error> {
        if let Some(guard) = &self.guard {
            guard.length.fetch_min(length, Relaxed);
        }
        self.blob.resize(length).await
    }

    async fn sync(&self) -> Result<(), Error> {
        self.blob.sync().await?;
        self.check().await;
        Ok(())
    }

    async fn start_sync(&self) -> Handle<()> {
        Handle::from_future(ready(self.sync().await))
    }

    fn read_at_buf(
        &self,
        offset: u64,
        length: usize,
        buffers: impl Into<IoBufsMut> + Send,
        options: ReadOptions,
    ) -> impl Future<Output = Result<IoBufsMut, Error>> + Send {
        self.blob.read_at_buf(offset, length, buffers, options)
    }

    fn read_at(
        &self,
        offset: u64,
        length: usize,
        options: ReadOptions,
    ) -> impl Future<Output = Result<IoBufsMut, Error>> + Send {
        self.blob.read_at(offset, length, options)
    }
}
