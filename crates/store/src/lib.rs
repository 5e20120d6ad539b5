//! The block log: every block that this node vouched for or saw committed.
//!
//! It is one append-only run of checksummed records, cut into segment files. Batches are written
//! as they arrive, so storing a block adds only its compact form, the batches that came last, and one
//! short sync. Nothing is moved or overwritten, and pruning removes whole segments.
//!
//! - **A block is durable when [`Store::put`] returns**, whatever became of unsynced writes.
//! - **A read returns what was written, or nothing.** What fails a check leaves the index, and
//!   [`Store::history`] with it. Storing it again repairs it, and so does a later read that succeeds.
//! - **Only pruning removes a record.** A file that cannot be read is left as it is.
//! - **An old block is found by its hash only under a [`Store::hold`]** on its height. Reads by height
//!   take their own.
//! - **A failed write, sync or removal stops the node** through [`Host::fail`], and whoever waits
//!   for it waits for good.
//!
//! `journal/block-log.md` has the reasons and the measurements.

mod catalogues;
pub mod damage;
pub mod edit;
mod files;
mod find;
mod fingerprints;
mod index;
pub mod limits;
mod load;
mod log;
pub mod name;
pub mod open;
mod read;
pub mod record;
mod scrub;
pub mod segment;
mod staging;
mod state;
#[cfg(any(test, feature = "testing"))]
pub mod testing;
#[cfg(test)]
mod tests;
mod volume_files;
mod writer;

use std::{
    future::pending,
    ops::{Range, RangeInclusive},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use prometheus_client::metrics::{counter::Counter, gauge::Gauge};
use tokio::sync::{Notify, Semaphore, mpsc, oneshot};
use tollway_host::{
    Host, Runtime, Watch,
    disk::{self, Cache, Disk},
    disk_waits::DiskWaits,
};
use tollway_protocol::{
    Batch, Block, ChainSpec, CompactBlock, Finality, Finalization, Hash, Header, Height, Proposed,
    Slice, Timestamp, Transfer,
};

use self::{
    files::{Files, PARTITION},
    find::Finder,
    limits::{STORE_DESCENDANTS_MAX, STORE_JOBS_MAX, STORE_READS_MAX, STORE_STAGING_CREDIT_BYTES},
    load::Leftovers,
    log::{Log, Sizes},
    open::OpenError,
    record::{Commit, Kind},
    staging::Staging,
    state::State,
    writer::{Job, Writer},
};
pub use self::{find::Search, index::Hold, volume_files::PARTITION as INDEX_PARTITION};

#[derive(Clone)]
pub struct Store {
    log: Arc<Log>,
    jobs: mpsc::Sender<Job>,
    finder: Finder,
}

/// A log that has been read, and not yet written to. It can be pruned, even on a full disk.
pub struct Unstarted {
    pub store: Store,
    leftovers: Leftovers,
    jobs: mpsc::Receiver<Job>,
    next_number: u32,
    /// Where to keep a copy of the label.
    copies: Option<Box<dyn Disk>>,
    /// Where to mark the heights that are damaged.
    marks: Option<Box<dyn Disk>>,
}

impl Unstarted {
    /// Never returns if the disk refuses.
    pub async fn start(self) -> Store {
        let Self { store, leftovers, jobs, next_number, copies, marks } = self;
        let start = async {
            store.log.finish_loading(leftovers).await?;
            if let Some(copies) = copies {
                open::raise_label(store.log.files.disk(), store.log.spec.id()).await?;
                open::copy_label(&*copies, store.log.spec.id()).await?;
            }
            Writer::start(store.log.clone(), jobs, next_number).await
        };
        if let Err(error) = start.await {
            return disk::stop(&store.log.host, "write the block log", error).await;
        }
        if let Some(marks) = marks {
            store.log.clone().recall_damage(marks).await;
        }
        store.log.host.spawn("store_volumes", store.log.clone().close_volumes());
        store
    }
}

async fn or_stop<T>(host: &Host, opening: impl Future<Output = Result<T, OpenError>>) -> T {
    match opening.await {
        Ok(opened) => opened,
        Err(error) => {
            host.fail(format_args!("cannot open the block log in the data folder: {error}"));
            pending().await
        }
    }
}

impl Store {
    /// [`Self::load`], and then [`Unstarted::start`].
    pub async fn open(
        context: impl Runtime,
        host: Host,
        spec: Arc<ChainSpec>,
        retention: Option<Duration>,
    ) -> Self {
        Self::load(context, host, spec, retention).await.start().await
    }

    /// Never returns if the log is another version's or network's, or mixes two chains.
    ///
    /// With no `retention` nothing is ever pruned, so only a voter [writes ahead](Self::write_ahead).
    pub async fn load(
        context: impl Runtime,
        host: Host,
        spec: Arc<ChainSpec>,
        retention: Option<Duration>,
    ) -> Unstarted {
        let staging_credit_bytes = retention.map_or(0, |_| STORE_STAGING_CREDIT_BYTES);
        let sizes = Sizes { staging_credit_bytes, ..Sizes::REAL };
        let load = async {
            let copies = disk::partition(context.child("label"), open::COPY_PARTITION);
            let marks = disk::partition(context.child("damage"), damage::PARTITION);
            let index = Some(disk::partition(context.child("index"), INDEX_PARTITION));
            let disk = disk::partition(context, PARTITION);
            let has_label = open::restore_label(&*disk, &*copies, spec.id()).await?;
            let loaded =
                Self::load_records(disk, index, has_label, sizes, host.clone(), spec).await?;
            loaded.store.log.check_one_chain(&loaded.leftovers).await?;
            Ok(Unstarted { copies: Some(copies), marks: Some(marks), ..loaded })
        };
        or_stop(&host, load).await
    }

    /// For a command that only looks. Unlike a node, it cannot wait for a failed read to succeed.
    ///
    /// Also returns the highest height that the log shows to be committed, whether or not it has the block.
    pub async fn open_read_only(
        folder_of: impl Fn(&str) -> Box<dyn Disk>,
        host: Host,
        spec: Arc<ChainSpec>,
    ) -> (Self, Height) {
        let load = async {
            let Unstarted { store, leftovers, .. } =
                Self::try_load(folder_of(PARTITION), Sizes::REAL, host.clone(), spec).await?;
            store.log.check_one_chain(&leftovers).await?;
            let unread = store.log.state.lock().any_unread();
            if let Some(name) = unread {
                return Err(OpenError::Unreadable(store.log.files.path(name)));
            }
            if let Some(name) = leftovers.unusable {
                return Err(OpenError::Unusable(store.log.files.path(name)));
            }
            let top = store.log.highest_commit(&leftovers).await?;
            Ok((store, top))
        };
        or_stop(&host, load).await
    }

    #[cfg(any(test, feature = "testing"))]
    async fn on(disk: Box<dyn Disk>, sizes: Sizes, host: Host, spec: Arc<ChainSpec>) -> Self {
        or_stop(&host, Self::try_load(disk, sizes, host.clone(), spec)).await.start().await
    }

    #[cfg(test)]
    async fn with_volumes(disks: [Box<dyn Disk>; 2], sizes: Sizes, host: Host) -> Self {
        let ([disk, index], spec) = (disks, testing::chain::spec());
        let load = async {
            let has_label = open::check_label(&*disk, spec.id()).await?;
            let log =
                Self::load_records(disk, Some(index), has_label, sizes, host.clone(), spec).await?;
            log.store.log.check_one_chain(&log.leftovers).await.map(|()| log)
        };
        or_stop(&host, load).await.start().await
    }

    async fn try_load(
        disk: Box<dyn Disk>,
        sizes: Sizes,
        host: Host,
        spec: Arc<ChainSpec>,
    ) -> Result<Unstarted, OpenError> {
        let has_label = open::check_label(&*disk, spec.id()).await?;
        Self::load_records(disk, None, has_label, sizes, host, spec).await
    }

    async fn load_records(
        disk: Box<dyn Disk>,
        volume_files: Option<Box<dyn Disk>>,
        has_label: bool,
        sizes: Sizes,
        host: Host,
        spec: Arc<ChainSpec>,
    ) -> Result<Unstarted, OpenError> {
        let names = open::list(&*disk, spec.id()).await?;
        let next_number = names.last().map_or(0, |last| last.number.saturating_add(1));
        // It only shares out a hint's credit, and no height is known until the log has been read.
        let lanes = spec.epoch_at(Height::GENESIS).validators().len();
        let lane_credit_bytes = sizes.staging_credit_bytes / lanes;
        let log = Arc::new(Log {
            host: host.clone(),
            files: Files::new(disk, spec.id()),
            volume_files,
            volumes_due: Notify::new(),
            spec,
            sizes,
            bytes: host.metric("store_bytes", "The block log's size on disk", Gauge::default()),
            damaged: host.metric("store_damaged", "Records found damaged", Counter::default()),
            state: Mutex::new(State::new(
                Staging::new(sizes.staged_write_bytes, lane_credit_bytes),
                sizes.paging,
            )),
            reads: Semaphore::new(STORE_READS_MAX),
            found_unreadable: Notify::new(),
            found_damage: Notify::new(),
            waits: DiskWaits::new(host.clone()),
            proved: Watch::default(),
            opening: tokio::sync::Mutex::default(),
        });
        let leftovers = log.load(names).await?;
        if !has_label {
            // Only the records can still say whose log it is.
            if leftovers.has_foreign && log.state.lock().index.bytes() == 0 {
                return Err(OpenError::Unlabelled);
            }
            open::write_label(log.files.disk(), log.spec.id()).await?;
        }
        host.spawn("store_reread", log.clone().reread());
        let (jobs, queue) = mpsc::channel(STORE_JOBS_MAX);
        let finder = Finder::start(log.clone(), jobs.clone());
        let store = Self { log, jobs, finder };
        Ok(Unstarted { store, leftovers, jobs: queue, next_number, copies: None, marks: None })
    }

    /// A hint that this lane's batch will be in a block. Writing it now shortens that [`Self::put`].
    pub fn stage(&self, lane: u16, batch: &Arc<Batch>) {
        let staging = &mut self.log.state.lock().staging;
        let was_due = staging.is_due();
        staging.offer(lane, batch);
        if staging.is_due() && !was_due {
            // With its queue full, the writer is awake anyway.
            let _ = self.jobs.try_send(Job::Wake);
        }
    }

    /// Lets the block at this height be found by its hash, however old it is.
    pub async fn hold(&self, height: Height) -> Hold {
        self.log.hold(height..=height).await
    }

    /// Whether a [`Self::hold`] on the height has to read catalogues from the disk.
    pub fn is_closed(&self, height: Height) -> bool {
        self.log.state.lock().index.is_closed(height)
    }

    /// From now on, staged batches are written before a block names them, even if nothing is ever pruned.
    /// Otherwise each vote would wait for a whole block to be written.
    pub fn write_ahead(&self) {
        let lanes = self.log.spec.sitting().validators().len();
        self.log.state.lock().staging.set_credit(STORE_STAGING_CREDIT_BYTES / lanes);
    }

    /// Makes the block durable, whether or not it is committed. Repeating it is harmless.
    pub async fn put(&self, block: Arc<Block>) {
        self.put_proposed(Proposed::Whole(block)).await;
    }

    /// The same for a block or a slice. A slice shares its batches with its block, and no search looks in it.
    pub async fn put_proposed(&self, proposed: Proposed) {
        let _hold = self.hold(proposed.height()).await;
        if self.has_intact(proposed.hash()).await {
            return;
        }
        let (done, durable) = oneshot::channel();
        let _ = self.jobs.send(Job::Put(proposed.clone(), done)).await;
        if durable.await.is_err() {
            return pending().await;
        }
        match proposed {
            Proposed::Whole(block) => {
                if block.header().transfers > 0 {
                    self.finder.add_table(block.clone());
                }
                self.log.keep_in_memory(block);
            }
            Proposed::Slice(slice) => self.log.state.lock().recent.note_slice(slice.hash()),
        }
    }

    /// A copy that was neither written nor read lately is read back before it is relied on.
    async fn has_intact(&self, hash: Hash) -> bool {
        let is_recent = self.log.state.lock().recent.contains(hash);
        if !is_recent && self.log.batches(hash, None).await.is_none() {
            return false;
        }
        self.log.state.lock().index.block(hash).is_some()
    }

    /// Records that a block is committed, before or after its [`put`](Self::put), in any order of heights.
    ///
    /// Reads see it on return. It is durable once a later `put` or `sync` returns, or within a second or so.
    pub async fn commit(&self, header: &Header, finalization: Option<Finalization>) {
        let _hold = self.hold(header.height).await;
        if let Some(known) = self.log.commit(header.height).await
            && known.header == *header
            && (known.finalization.is_some() || finalization.is_none())
        {
            return;
        }
        let Ok(room) = self.jobs.reserve().await else { return pending().await };
        let commit = Arc::new(Commit { header: header.clone(), finalization });
        let (hash, mut state) = (header.hash(), self.log.state.lock());
        state.commit(hash, commit.clone());
        room.send(Job::Commit(commit));
    }

    /// Durably records that a slice is final, and makes every commit so far durable.
    pub async fn keep_slice_proof(&self, finality: &Finality) {
        self.until_done(|done| Job::SliceProof(Box::new(finality.clone()), done)).await;
    }

    /// The newest that was kept, whether or not its block has been closed since.
    pub async fn slice_proof(&self) -> Option<Finality> {
        let (_, address) = self.log.state.lock().index.slice_proof?;
        self.log.read(&[address], Cache::Keep).await?[0].decode(Kind::SliceProof)
    }

    /// Makes every commit so far outlast the process, though not yet a power cut.
    pub async fn flush(&self) {
        self.until_done(Job::Flush).await;
    }

    /// Makes every commit so far durable.
    pub async fn sync(&self) {
        self.until_done(Job::Sync).await;
    }

    async fn until_done(&self, job: impl FnOnce(oneshot::Sender<()>) -> Job) {
        let (done, outcome) = oneshot::channel();
        let _ = self.jobs.send(job(done)).await;
        if outcome.await.is_err() {
            pending().await
        }
    }

    /// The highest block that the log could still prove after a power cut. No client may hear of a higher one.
    pub fn proved(&self) -> Height {
        self.log.proved.get()
    }

    /// Waits until [`Self::proved`] reaches the height.
    pub async fn until_proved(&self, height: Height) {
        self.log.proved.until(|&proved| proved >= height).await;
    }

    pub fn disk_waits(&self) -> DiskWaits {
        self.log.waits.clone()
    }

    /// The highest unbroken run of heights whose block and commit are both kept.
    pub fn history(&self) -> Option<RangeInclusive<Height>> {
        self.log.state.lock().index.history()
    }

    /// The height after [`Self::history`].
    pub fn next_height(&self) -> Height {
        self.history().map_or(Height::GENESIS, |kept| *kept.end()).next()
    }

    /// The lowest committed block from `from` up that the disk has, readable or not.
    pub fn lowest(&self, from: Height) -> Option<Height> {
        self.log.state.lock().index.lowest(from)
    }

    /// How many records have been found damaged since the start, repaired or not.
    pub fn losses(&self) -> u64 {
        self.log.damaged.get()
    }

    /// Whether a read has found the commit or a block at this height damaged or unreadable. That may
    /// be so of any height while a whole file cannot be read.
    pub fn may_have_lost(&self, height: Height) -> bool {
        let state = self.log.state.lock();
        let (commits, blocks) = state.index.lost();
        state.any_unread().is_some()
            || commits.contains_key(&height)
            || blocks.values().any(|stored| stored.height == height)
    }

    /// Every such run that reaches `from`, ascending.
    pub fn runs(&self, from: Height) -> Vec<RangeInclusive<Height>> {
        self.log.state.lock().index.runs(from)
    }

    /// The heights between `from` and the highest commit that are in no such run, ascending.
    pub fn gaps(&self, from: Height) -> Vec<RangeInclusive<Height>> {
        self.log.state.lock().index.gaps(from)
    }

    /// Each run of at least so many commits in which none has a finalization of its own, ascending.
    pub fn without_finalization(&self, length_min: u64) -> Vec<RangeInclusive<Height>> {
        self.log.state.lock().index.without_finalization(length_min)
    }

    /// The highest of these heights that is in a gap and has no commit.
    pub fn highest_without_header(&self, within: RangeInclusive<Height>) -> Option<Height> {
        self.log.state.lock().index.highest_without_header(within)
    }

    /// The heights that have a commit and not its block, ascending. Each is looked up when asked for.
    pub fn awaiting_blocks(&self, within: RangeInclusive<Height>) -> impl Iterator<Item = Height> {
        let (mut next, last) = within.into_inner();
        std::iter::from_fn(move || {
            let height = self.log.state.lock().index.lowest_without_block(next..=last)?;
            next = height.next();
            Some(height)
        })
    }

    /// The lowest height whose block, kept or not, may have the time `time` or a later one.
    pub fn lowest_since(&self, time: Timestamp) -> Height {
        self.log.state.lock().index.lowest_since(time)
    }

    /// The time of the last block of [`Self::history`].
    pub fn history_reach(&self) -> Option<Timestamp> {
        self.log.state.lock().index.history_reach()
    }

    /// The first kept height whose block's time is `time` or later, or for an old one, a little before.
    pub fn height_at(&self, time: Timestamp) -> Option<Height> {
        self.log.state.lock().index.height_at(time)
    }

    /// The size of the log on disk.
    pub fn bytes(&self) -> u64 {
        self.log.state.lock().index.bytes()
    }

    /// The committed header, and the finalization if that very block has one. Genesis has none.
    pub async fn header(&self, height: Height) -> Option<(Header, Option<Finalization>)> {
        if height == Height::GENESIS {
            return Some((self.log.spec.genesis_header(), None));
        }
        let Commit { header, finalization } = self.log.commit(height).await?;
        Some((header, finalization))
    }

    /// Proof of the block's commit, through the nearest finalization at or above it.
    pub async fn finality(&self, height: Height) -> Option<Finality> {
        let (header, mut finalization) = self.header(height).await?;
        let mut descendants: Vec<Header> = Vec::new();
        while finalization.is_none() && descendants.len() < STORE_DESCENDANTS_MAX {
            let parent = descendants.last().unwrap_or(&header);
            let child = self.log.commit(parent.height.next()).await?;
            if child.header.parent != parent.hash() {
                return None;
            }
            descendants.push(child.header);
            finalization = child.finalization;
        }
        Some(Finality { header, descendants: descendants.into(), finalization: finalization? })
    }

    /// Of a block or of a slice.
    pub async fn compact(&self, hash: Hash) -> Option<CompactBlock> {
        match self.log.block_in_memory(hash) {
            Some(block) => Some(block.compact().clone()),
            None => Some(self.log.contents(hash).await?.compact),
        }
    }

    pub async fn block(&self, hash: Hash) -> Option<Arc<Block>> {
        self.log.cached_or_read(hash).await
    }

    /// It always reads the disk.
    pub async fn slice(&self, hash: Hash) -> Option<Arc<Slice>> {
        let _permit = self.log.reads.acquire().await;
        self.log.proposed(hash).await?.into_slice()
    }

    /// The committed block at this height.
    pub async fn block_at(&self, height: Height) -> Option<Arc<Block>> {
        let _hold = self.hold(height).await;
        let hash = self.log.state.lock().index.committed(height)?.block;
        self.block(hash).await
    }

    /// For a reader that goes through many blocks, and must not push the recent ones out of memory.
    pub async fn read_once(&self, header: &Header) -> Option<Arc<Block>> {
        let _hold = self.hold(header.height).await;
        let _permit = self.log.reads.acquire().await;
        self.log.block(header.hash()).await
    }

    /// Reads a block from the disk, in place of a copy in memory that is damaged.
    pub async fn reload(&self, header: &Header) -> Option<Arc<Block>> {
        tracing::error!(height = %header.height, "a block is damaged in memory: test the memory");
        let _hold = self.hold(header.height).await;
        self.log.state.lock().recent.remove(header.hash());
        self.block(header.hash()).await
    }

    /// For a node that has reason to doubt its memory.
    pub fn forget_cached_blocks(&self) {
        let forgotten = std::mem::take(&mut self.log.state.lock().recent);
        drop(forgotten);
    }

    /// The committed block at this height, if that needs no disk.
    pub fn cached_block_at(&self, height: Height) -> Option<Arc<Block>> {
        let state = self.log.state.lock();
        state.block_in_memory(state.index.committed(height)?.block)
    }

    /// The batches of these entries of a block. `None` also if a number is not an entry's.
    pub async fn batches(&self, block: Hash, entries: &[u32]) -> Option<Vec<Bytes>> {
        if let Some(block) = self.log.block_in_memory(block) {
            let bytes = |&entry: &u32| Some(block.batches().get(entry as usize)?.bytes().clone());
            return entries.iter().map(bytes).collect();
        }
        let _permit = self.log.reads.acquire().await;
        Some(self.log.batches(block, Some(entries)).await?.1)
    }

    /// Looks for the transfer's sender and id in the blocks whose time fits its expiry.
    pub async fn find(&self, transfer: &Transfer) -> Search {
        self.find_all(&[*transfer]).await[0]
    }

    /// [`Self::find`] for each transfer.
    pub async fn find_all(&self, transfers: &[Transfer]) -> Vec<Search> {
        self.finder.find_all(transfers).await
    }

    /// How much must be read from the disk to find any of the block's batches.
    pub fn contents_bytes(&self, hash: Hash) -> usize {
        let state = self.log.state.lock();
        let on_disk = state.index.block(hash).filter(|_| !state.recent.contains(hash));
        on_disk.map_or(0, |stored| stored.contents.length as usize)
    }

    /// Forgets every block below the height, committed or abandoned, and frees what it can.
    ///
    /// Blocks that share a segment with a kept one may be back after a restart.
    pub async fn prune(&self, below: Height) {
        self.prune_within(Height::GENESIS..below).await;
    }

    /// The same for these heights alone. A segment with anything of a lower one stays.
    pub async fn prune_within(&self, Range { start: from, end: below }: Range<Height>) {
        let _hold = self.log.state.lock().index.keep_open(from..=below);
        loop {
            // One volume at a time, since only an open one knows its segments.
            let lowest = self.log.state.lock().index.volumes.lowest_closed(from);
            let volume = lowest.map(|first| self.log.sizes.paging.volume_of(first));
            match volume.filter(|volume| *volume.end() < below) {
                Some(volume) => {
                    drop(self.hold(*volume.start()).await);
                    self.prune_open(from..volume.end().next()).await;
                }
                None => return self.prune_open(from..below).await,
            }
        }
    }

    async fn prune_open(&self, heights: Range<Height>) {
        let _lower =
            if heights.start > Height(1) { Some(self.hold(heights.start).await) } else { None };
        let _upper = self.hold(heights.end).await;
        let spent = self.log.state.lock().index.prune(heights);
        for name in spent {
            if let Err(error) = self.log.files.remove(name).await {
                return disk::stop(&self.log.host, "prune the block log", error).await;
            }
        }
    }
}
