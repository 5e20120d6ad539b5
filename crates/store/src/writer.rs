//! The one task that appends to the log.
//!
//! It never creates, seals or removes a file, since each of those can take as long as many syncs
//! and a vote may be waiting. [`rotate`] does the first two beside it.

use std::sync::Arc;

use tokio::sync::{mpsc, oneshot};
use tollway_host::{
    Host,
    disk::{self, Cache, DiskError},
};
use tollway_protocol::{Finality, Hash, Height, Prefix, Proposed, encode};

use super::{
    edit::{Change, Edit, highest_finalized},
    fingerprints::Table,
    log::Log,
    name::SegmentName,
    record::{Address, Append, Commit, Kind},
    segment::Segment,
};
use crate::limits::{
    STORE_SEGMENT_EDITS, STORE_SYNC_DELAY, STORE_UNCACHED_BYTES, STORE_WRITE_BYTES,
};

const PAGE_CACHE_PAGE_BYTES: u32 = 4096;

pub enum Job {
    Put(Proposed, oneshot::Sender<()>),
    Commit(Arc<Commit>),
    SliceProof(Box<Finality>, oneshot::Sender<()>),
    /// Makes every earlier job outlast the process, though not yet a power cut.
    Flush(oneshot::Sender<()>),
    /// Makes every earlier job durable.
    Sync(oneshot::Sender<()>),
    Fingerprints {
        height: Height,
        block: Hash,
        seed: u32,
        pages: Vec<Vec<u8>>,
    },
    /// Wakes the writer to look at the staged batches.
    Wake,
}

pub struct Writer {
    log: Arc<Log>,
    jobs: mpsc::Receiver<Job>,
    segment: Segment,
    synced_length: u32,
    /// The highest block whose own finalization has been written.
    finalized: Height,
    fresh: mpsc::Receiver<Segment>,
    full: mpsc::Sender<Segment>,
}

/// One write, and what follows from it.
struct Group {
    append: Append,
    edits: Vec<Edit>,
    commits: Vec<Arc<Commit>>,
    flushing: Vec<oneshot::Sender<()>>,
    waiting: Vec<oneshot::Sender<()>>,
}

impl Group {
    fn edit(&mut self, height: Height, block: Hash, change: Change) {
        let edit = Edit { height, block, change };
        self.append.push(Kind::Edit, encode(&edit));
        self.edits.push(edit);
    }
}

impl Writer {
    /// Starts writing at the segment with this number.
    pub async fn start(
        log: Arc<Log>,
        jobs: mpsc::Receiver<Job>,
        number: u32,
    ) -> Result<(), DiskError> {
        let segment = create(&log, number).await?;
        let (to_writer, fresh) = mpsc::channel(1);
        let (full, from_writer) = mpsc::channel(1);
        spawn(&log.host, "store_segments", rotate(log.clone(), number, to_writer, from_writer));
        let (synced_length, finalized) = (0, Height::GENESIS);
        let writer =
            Self { log: log.clone(), jobs, segment, synced_length, finalized, fresh, full };
        spawn(&log.host, "store_writer", writer.run());
        Ok(())
    }

    async fn run(mut self) -> Result<(), DiskError> {
        loop {
            let is_staging_due = self.log.state.lock().staging.is_due();
            if is_staging_due && self.jobs.is_empty() {
                self.write_ahead().await?;
            } else if let Some(job) = self.next_job().await? {
                self.write_group(job).await?;
            } else {
                return self.sync().await;
            }
            self.rotate_if_full().await?;
        }
    }

    /// The next block's sync usually covers the commits. If none comes, they get their own.
    async fn next_job(&mut self) -> Result<Option<Job>, DiskError> {
        if self.synced_length < self.segment.length {
            if let Some(job) = self.log.host.timeout(STORE_SYNC_DELAY, self.jobs.recv()).await {
                return Ok(job);
            }
            self.sync().await?;
        }
        Ok(self.jobs.recv().await)
    }

    async fn write_ahead(&mut self) -> Result<(), DiskError> {
        let mut append = self.segment.append();
        let batches = self.log.state.lock().staging.take();
        for (digest, lane, bytes) in batches {
            let address = append.push(Kind::Batch, bytes);
            self.log.state.lock().staging.remember(digest, address, Some(lane));
        }
        self.write(append).await?;
        self.sync().await
    }

    /// Does this job and those queued behind it with one write, and at most one sync.
    async fn write_group(&mut self, first: Job) -> Result<(), DiskError> {
        let append = self.segment.append();
        let mut group =
            Group { append, edits: vec![], commits: vec![], flushing: vec![], waiting: vec![] };
        self.add(first, &mut group);
        while group.append.range().len() < STORE_WRITE_BYTES
            && let Ok(job) = self.jobs.try_recv()
        {
            self.add(job, &mut group);
        }
        // Each call to the disk wakes two threads, and on a busy machine they wait longer than the disk does.
        let is_one_call = !group.waiting.is_empty()
            && group.flushing.is_empty()
            && self.synced_length == self.segment.length
            && (1..STORE_UNCACHED_BYTES).contains(&group.append.range().len());
        if is_one_call {
            self.log.waits.during(self.segment.write_durably(group.append)).await?;
            self.note_length();
        } else {
            self.write(group.append).await?;
        }
        self.finalized = self.finalized.max(highest_finalized(&group.edits));
        for flushing in group.flushing {
            let _ = flushing.send(());
        }
        if is_one_call {
            self.note_synced();
        } else if !group.waiting.is_empty() {
            self.sync().await?;
        }
        self.log.state.lock().publish(&group.edits, &group.commits);
        self.segment.edits.extend(group.edits);
        for waiting in group.waiting {
            let _ = waiting.send(());
        }
        Ok(())
    }

    fn add(&self, job: Job, group: &mut Group) {
        match job {
            Job::Put(block, done) => {
                self.add_block(&block, group);
                group.waiting.push(done);
            }
            Job::Flush(done) => group.flushing.push(done),
            Job::Sync(done) => group.waiting.push(done),
            Job::Commit(commit) => {
                let header = &commit.header;
                let (time, transfers) = (header.time, header.transfers);
                let record = group.append.push(Kind::Commit, encode(&*commit));
                let has_finalization = commit.finalization.is_some();
                let change =
                    Change::Committed { commit: record, time, transfers, has_finalization };
                group.edit(header.height, header.hash(), change);
                group.commits.push(commit);
            }
            Job::SliceProof(finality, done) => {
                let proof = group.append.push(Kind::SliceProof, encode(&*finality));
                let header = &finality.header;
                group.edit(header.height, header.hash(), Change::SliceProved { proof });
                group.waiting.push(done);
            }
            Job::Fingerprints { height, block, seed, pages } => {
                let pages = pages.into_iter().map(|page| group.append.push(Kind::Page, page));
                let join = |run: Address, page: Address| Address {
                    length: run.length + page.length,
                    ..run
                };
                if let Some(pages) = pages.reduce(join) {
                    group.edit(height, block, Change::Fingerprinted(Table { pages, seed }));
                }
            }
            Job::Wake => {}
        }
    }

    fn add_block(&self, block: &Prefix, group: &mut Group) {
        if self.log.state.lock().index.block(block.hash()).is_some() {
            return;
        }
        let begun = self.log.state.lock().use_slice_in_block(block);
        let (mut segments, mut batches) = begun.unwrap_or_default();
        segments.insert(self.segment.name);
        for (entry, batch) in block.parts().skip(batches.len()) {
            let written = self.log.state.lock().use_in_block(entry.lane, batch, block.height());
            let (segment, address) = written.unwrap_or_else(|| {
                let address = group.append.push(Kind::Batch, batch.bytes().clone());
                self.log.state.lock().staging.remember(batch.digest(), address, None);
                (self.segment.name, address)
            });
            segments.insert(segment);
            batches.push(address);
        }
        // The encoding of `Contents`, without cloning the compact block into one.
        let contents = group.append.push(Kind::Contents, encode(&(block.compact(), &batches)));
        if block.header().is_slice() {
            self.log.state.lock().staging.remember_slice(block, batches);
        }
        let segments = segments.into_iter().collect();
        group.edit(block.height(), block.hash(), Change::Stored { contents, segments });
    }

    async fn write(&mut self, mut append: Append) -> Result<(), DiskError> {
        let cache = match append.range().len() {
            0 => return Ok(()),
            1..STORE_UNCACHED_BYTES => Cache::Keep,
            _ => {
                // Or else the next write would have to read the shared page back from the disk.
                append.pad(PAGE_CACHE_PAGE_BYTES);
                Cache::Bypass
            }
        };
        self.log.waits.during(self.segment.write(append, cache)).await?;
        self.note_length();
        Ok(())
    }

    fn note_length(&self) {
        let index = &mut self.log.state.lock().index;
        index.set_segment(self.segment.name, self.segment.length, false);
        self.log.bytes.set(index.bytes().cast_signed());
    }

    async fn sync(&mut self) -> Result<(), DiskError> {
        if self.synced_length < self.segment.length {
            self.log.waits.during(self.segment.file.sync()).await?;
            self.note_synced();
        }
        Ok(())
    }

    fn note_synced(&mut self) {
        self.synced_length = self.segment.length;
        self.log.note_proved(self.finalized);
    }

    /// A full segment grows on while the next is not ready, up to a point.
    async fn rotate_if_full(&mut self) -> Result<(), DiskError> {
        let Segment { length, ref edits, .. } = self.segment;
        let full_bytes = self.log.sizes.segment_bytes;
        let is_full = length >= full_bytes || edits.len() >= STORE_SEGMENT_EDITS;
        let must_move = length >= 4 * full_bytes;
        if must_move || is_full && !self.fresh.is_empty() {
            self.sync().await?;
            let fresh = self.fresh.recv().await.ok_or(DiskError::Closed)?;
            let full = std::mem::replace(&mut self.segment, fresh);
            self.synced_length = 0;
            self.full.send(full).await.map_err(|_| DiskError::Closed)?;
        }
        Ok(())
    }
}

/// Runs a task whose failure stops the node.
fn spawn(
    host: &Host,
    label: &'static str,
    task: impl Future<Output = Result<(), DiskError>> + Send + 'static,
) {
    let failed = host.clone();
    host.spawn(label, async move {
        if let Err(error) = task.await {
            disk::stop(&failed, "write the block log", error).await
        }
    });
}

/// Keeps a fresh segment ready for the writer, and seals each one that it fills.
async fn rotate(
    log: Arc<Log>,
    mut number: u32,
    fresh: mpsc::Sender<Segment>,
    mut full: mpsc::Receiver<Segment>,
) -> Result<(), DiskError> {
    loop {
        number = number.checked_add(1).ok_or(DiskError::OffsetOverflow)?;
        let _ = fresh.send(create(&log, number).await?).await;
        let Some(mut segment) = full.recv().await else { return Ok(()) };
        segment.seal().await?;
        let index = &mut log.state.lock().index;
        index.set_segment(segment.name, segment.length, true);
        index.close_pages();
        log.volumes_due.notify_one();
    }
}

async fn create(log: &Log, number: u32) -> Result<Segment, DiskError> {
    let name = SegmentName { number, salt: log.host.random() };
    let (file, _) = log.files.open(name).await?;
    log.state.lock().index.set_segment(name, 0, false);
    Ok(Segment { name, file, length: 0, edits: Vec::new() })
}
