//! A validator's shares of one code, on disk.
//!
//! - **A segment is held** once both shares are synced and read back, and its last hash is the chain's.
//! - **Damage makes it a gap.** What is left is still served, until new files have taken its place.
//! - **A failed write, sync or removal stops the node.**

mod catalogue;
mod draft;
mod name;

use std::{
    collections::{BTreeSet, VecDeque},
    ops::Range,
    sync::Arc,
};

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use rangemap::RangeSet;
use tollway_core::history::Code;
use tollway_protocol::{ChainSpec, Hash, Height};

use self::{
    catalogue::{Catalogue, Entry, Standing, before},
    name::Kind,
};
pub use self::{draft::Draft, name::Name};
use super::{
    format::{Pieces, SegmentId},
    share_file::ShareFile,
};
use crate::{
    Host, Priority,
    disk::{self, Disk, DiskError},
    limits,
};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Own,
    /// Another seat's shares, which an operator copied in. They are only read.
    Copy,
}

pub struct Shelf {
    host: Host,
    spec: Arc<ChainSpec>,
    disk: Arc<dyn Disk>,
    pub code: Code,
    role: Role,
    /// What its files' names say of the code.
    suffix: Option<Code>,
    /// The numbers of this validator's first and second share.
    pub numbers: [usize; 2],
    catalogue: Mutex<Catalogue>,
    /// The files that were opened last, newest first. A file is opened by one task at a time.
    open: Mutex<VecDeque<(Name, Arc<ShareFile>)>>,
    opening: tokio::sync::Mutex<()>,
    /// The segments that are being written.
    drafts: Mutex<BTreeSet<SegmentId>>,
    damaged: Counter,
}

impl Shelf {
    /// Removes what a crash left unfinished. Any file that is not this seat's is left alone.
    pub async fn open(
        host: Host,
        spec: Arc<ChainSpec>,
        disk: Arc<dyn Disk>,
        (code, seat): (Code, usize),
        role: Role,
        damaged: Counter,
    ) -> Arc<Self> {
        let shelf = Self {
            suffix: Some(code).filter(|code| code.seats() != spec.genesis().validators.len()),
            numbers: code.shares_of(seat),
            catalogue: Mutex::default(),
            open: Mutex::default(),
            opening: tokio::sync::Mutex::default(),
            drafts: Mutex::default(),
            code,
            role,
            damaged,
            host,
            spec,
            disk,
        };
        let names = shelf.or_stop(shelf.disk.names().await).await;
        let names = names.iter().filter_map(|name| Name::parse(name));
        let names = BTreeSet::from_iter(names.filter(|name| name.code == shelf.suffix));
        let [first, second] = shelf.numbers.map(Kind::Share);
        let own = names.iter().filter(|it| [first, second, Kind::Unfinished].contains(&it.kind));
        for name in BTreeSet::from_iter(own.map(|name| name.with(first))) {
            let has = |kind| names.contains(&name.with(kind));
            let next = Name { generation: name.generation.wrapping_add(1), ..name };
            let is_replaced =
                names.contains(&next) && !names.contains(&next.with(Kind::Unfinished));
            if has(Kind::Unfinished) || is_replaced {
                if role == Role::Own {
                    shelf.remove_all(name).await;
                }
                continue;
            }
            let Name { segment, generation, .. } = name;
            let mut catalogue = shelf.catalogue.lock();
            catalogue.entries.insert(segment, Entry { generation, standing: Standing::Unplaced });
            catalogue.unplaced.insert(segment);
            if has(second) {
                catalogue.with_second.insert(segment);
            }
            if has(Kind::Agreed) {
                catalogue.agreed.insert(segment);
            }
            if has(Kind::Damaged) || !has(first) {
                catalogue.set(segment, Standing::Damaged);
            }
        }
        Arc::new(shelf)
    }

    pub fn held(&self) -> RangeSet<u64> {
        self.catalogue.lock().held.clone()
    }

    pub fn segments(&self) -> usize {
        self.catalogue.lock().entries.len()
    }

    pub fn held_at(&self, height: Height) -> Option<SegmentId> {
        self.catalogue.lock().held_at(height)
    }

    /// The first held segment that reaches the height.
    pub fn next_held(&self, from: Height) -> Option<SegmentId> {
        let catalogue = self.catalogue.lock();
        let run = catalogue.held.overlapping(from.0..u64::MAX).next()?;
        catalogue.held_at(from.max(Height(run.start)))
    }

    /// The first segment of this chain that ends at or above the height, sound or damaged.
    pub fn next_placed(&self, from: Height) -> Option<SegmentId> {
        let catalogue = self.catalogue.lock();
        let is_placed = |entry: &Entry| entry.is_held() || entry.standing == Standing::Damaged;
        catalogue.entries.range(before(from)..).find(|it| is_placed(it.1)).map(|it| *it.0)
    }

    /// The first segment that ends at or above the height, and whose second share is kept.
    pub fn next_with_second(&self, from: Height) -> Option<SegmentId> {
        let catalogue = self.catalogue.lock();
        let mut later = catalogue.with_second.range(before(from)..).copied();
        later.find(|segment| catalogue.entries.get(segment).is_some_and(Entry::is_held))
    }

    /// The last segment that ends among these heights, and has yet to be compared with the headers.
    pub fn last_unplaced(&self, heights: &Range<u64>) -> Option<SegmentId> {
        let range = before(Height(heights.start))..before(Height(heights.end));
        self.catalogue.lock().unplaced.range(range).next_back().copied()
    }

    /// `hash` is that of the chain's block at the segment's last height.
    pub fn place(&self, segment: SegmentId, hash: Hash) {
        let mut catalogue = self.catalogue.lock();
        if !catalogue.unplaced.contains(&segment) {
            return;
        }
        if segment.hash == hash {
            catalogue.set(segment, Standing::Placed);
        } else {
            tracing::warn!(first = %segment.first, "ignoring a share of another chain");
            catalogue.set(segment, Standing::Foreign);
        }
    }

    /// The segments at this height of which a quorum gave the manifest's hash, placed or not.
    pub fn agreed_at(&self, height: Height) -> Vec<SegmentId> {
        let catalogue = self.catalogue.lock();
        let sound = catalogue.at(height).filter(|(_, entry)| entry.standing != Standing::Damaged);
        let segments = sound.map(|(segment, _)| segment);
        segments.filter(|segment| catalogue.agreed.contains(segment)).collect()
    }

    /// It is noted on disk, so that a node that starts on a full disk can prune without its peers.
    pub async fn note_agreed(&self, segment: SegmentId) {
        let Some(name) = self.name_of(segment, Kind::Agreed) else { return };
        self.create(name).await;
        self.catalogue.lock().agreed.insert(segment);
    }

    /// Removes the notes for segments whose blocks are all gone.
    pub async fn forget_agreed_below(&self, height: Height) {
        let spent =
            Vec::from_iter(self.catalogue.lock().agreed.extract_if(..before(height), |_| true));
        for name in spent.into_iter().filter_map(|segment| self.name_of(segment, Kind::Agreed)) {
            self.remove(name).await;
        }
    }

    pub async fn drop_second(&self, segment: SegmentId) {
        let was_kept = self.catalogue.lock().with_second.remove(&segment);
        if was_kept && let Some(name) = self.name_of(segment, Kind::Share(self.numbers[1])) {
            self.remove(name).await;
        }
    }

    /// For shares that fit nobody else's.
    pub async fn discard(&self, segment: SegmentId) {
        let Some(name) = self.name_of(segment, Kind::Unfinished) else { return };
        self.catalogue.lock().set(segment, Standing::Damaged);
        self.remove_all(name).await;
    }

    /// For shares that those of another code have replaced.
    pub async fn retire(&self, segment: SegmentId) {
        let Some(name) = self.name_of(segment, Kind::Unfinished) else { return };
        self.catalogue.lock().remove(segment);
        self.remove_all(name).await;
    }

    /// The first share of the held segment at this height.
    pub async fn file_at(&self, height: Height) -> Option<Arc<ShareFile>> {
        self.file(self.share_name(self.held_at(height)?, self.numbers[0])?).await
    }

    /// Whether reading that share needs no file to be opened.
    pub fn is_open(&self, height: Height, share: usize) -> bool {
        let is_it = |name: &Name| {
            name.kind == Kind::Share(share) && name.segment.heights().contains(&height)
        };
        self.open.lock().iter().any(|(name, _)| is_it(name))
    }

    pub async fn pieces(
        &self,
        segment: SegmentId,
        share: usize,
        rows: Range<usize>,
    ) -> Option<Pieces> {
        let name = self.share_name(segment, share)?;
        let file = self.file(name).await?;
        if rows.is_empty() || rows.end > file.manifest().rows() {
            return None;
        }
        self.or_damaged(name, file.read(rows, Priority::Intake).await).await
    }

    /// Whether the segment is held, and every piece of it has been read since the node started.
    pub async fn is_checked(&self, segment: SegmentId) -> bool {
        let standing = self.catalogue.lock().entries.get(&segment).map(|entry| entry.standing);
        match standing {
            Some(Standing::Checked) => true,
            Some(Standing::Placed) => self.check(segment).await,
            _ => false,
        }
    }

    /// Reads a held segment's files afresh and in whole.
    pub async fn check(&self, segment: SegmentId) -> bool {
        for name in self.numbers.map(|share| self.share_name(segment, share)).into_iter().flatten()
        {
            let Some(file) = self.file(name).await else { return false };
            let is_intact = file.is_intact(&self.spec).await;
            if self.or_damaged(name, is_intact.then_some(file)).await.is_none() {
                return false;
            }
        }
        let mut catalogue = self.catalogue.lock();
        let is_held = catalogue.entries.get(&segment).is_some_and(Entry::is_held);
        if is_held {
            catalogue.set(segment, Standing::Checked);
        }
        is_held
    }

    fn name_of(&self, segment: SegmentId, kind: Kind) -> Option<Name> {
        let generation = self.catalogue.lock().entries.get(&segment)?.generation;
        Some(Name { segment, generation, code: self.suffix, kind })
    }

    /// `None` unless this validator keeps that share.
    fn share_name(&self, segment: SegmentId, share: usize) -> Option<Name> {
        let has_second = self.catalogue.lock().with_second.contains(&segment);
        let is_kept = share == self.numbers[0] || (share == self.numbers[1] && has_second);
        self.name_of(segment, Kind::Share(share)).filter(|_| is_kept)
    }

    fn is_kept(&self, name: Name) -> bool {
        self.numbers.iter().any(|&share| self.share_name(name.segment, share) == Some(name))
    }

    async fn file(&self, name: Name) -> Option<Arc<ShareFile>> {
        let cached = || self.open.lock().iter().find(|it| it.0 == name).map(|it| it.1.clone());
        if let Some(file) = cached() {
            return Some(file);
        }
        let _turn = self.opening.lock().await;
        // Opening a file that was removed meanwhile would make an empty one.
        if cached().is_some() || !self.is_kept(name) {
            return cached();
        }
        let file = match self.disk.open(name.to_string().as_bytes()).await {
            Ok(opened) => self.parse(name, opened).await,
            // A reader still has it, though it has left the list.
            Err(DiskError::BlobAlreadyOpen(..)) => return None,
            Err(_) => None,
        };
        let file = Arc::new(self.or_damaged(name, file).await?);
        let mut open = self.open.lock();
        open.push_front((name, file.clone()));
        open.truncate(limits::OPEN_SEGMENTS_MAX);
        Some(file)
    }

    async fn parse(&self, name: Name, opened: (Arc<dyn disk::File>, u64)) -> Option<ShareFile> {
        let Kind::Share(share) = name.kind else { return None };
        ShareFile::open(&self.host, &self.spec, opened, (name.segment, self.code, share)).await
    }

    /// The note keeps a restart from counting the share again. A disk that cannot take it stops nothing.
    async fn or_damaged<T>(&self, name: Name, read: Option<T>) -> Option<T> {
        let is_new = || {
            let entry = self.catalogue.lock().entries.get(&name.segment).copied();
            entry.is_some_and(|entry| entry.standing != Standing::Damaged)
        };
        if read.is_none() && self.role == Role::Own && self.is_kept(name) && is_new() {
            self.catalogue.lock().set(name.segment, Standing::Damaged);
            self.damaged.inc();
            tracing::warn!(file = %name, "a share is damaged: making it again");
            let _ = self.disk.open(name.with(Kind::Damaged).to_string().as_bytes()).await;
        }
        read
    }

    async fn create(&self, name: Name) -> Arc<dyn disk::File> {
        self.or_stop(self.disk.open(name.to_string().as_bytes()).await).await.0
    }

    async fn remove(&self, name: Name) {
        let _turn = self.opening.lock().await;
        self.open.lock().retain(|(open, _)| *open != name);
        self.or_stop(self.disk.remove(name.to_string().as_bytes()).await).await;
    }

    /// Every file of the name's segment and generation.
    async fn remove_all(&self, name: Name) {
        let [first, second] = self.numbers.map(Kind::Share);
        for kind in [Kind::Agreed, first, second, Kind::Damaged, Kind::Unfinished] {
            self.remove(name.with(kind)).await;
        }
    }

    async fn or_stop<T>(&self, outcome: Result<T, DiskError>) -> T {
        match outcome {
            Ok(done) => done,
            Err(error) => disk::stop(&self.host, "keep shares of the history", error).await,
        }
    }
}
