//! A validator's shares of one code, on disk.
//!
//! - **A segment is held** once both shares are synced and read back, and its last hash is the chain's.
//! - **A failed read makes it a gap,** until its files read well or new ones have taken their place. What is
//!   left is still served.
//! - **A failed write, sync or removal stops the node.** A folder that is away is waited for.
//! - **Neither a start nor memory grows with the segments.** Only open pages have entries: see `paging`.

mod catalogue;
mod draft;
mod index;
mod name;
mod page;
mod paging;
mod stock;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    io::ErrorKind,
    ops::Range,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use rangemap::RangeSet;
use tokio::sync::Notify;
use tollway_core::history::{
    Code,
    format::{Pieces, SegmentId},
};
use tollway_host::{
    Host, Priority, Watch,
    disk::{self, Disk, DiskError, Flaw},
};
use tollway_protocol::{ChainSpec, Hash, Height};

use self::{
    catalogue::{Catalogue, Entry, Found, Standing, before},
    paging::{Hold, Summary},
};
pub use self::{
    draft::Draft,
    name::{Kind, Name},
    page::Page,
    stock::{filed_names, loose_names},
};
use super::share_file::ShareFile;
use crate::limits;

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
    /// The files that were opened last, newest first.
    open: Mutex<VecDeque<(Name, Arc<ShareFile>)>>,
    /// A file is opened by one task at a time. These are all that someone may still be reading.
    opening: tokio::sync::Mutex<BTreeMap<Name, Weak<ShareFile>>>,
    /// Held while files and their entry change together, and while the two are compared.
    changing: tokio::sync::Mutex<()>,
    /// The segments that are being written.
    drafts: Mutex<BTreeSet<SegmentId>>,
    damaged: Counter,
    pub found_unplaced: Notify,
    /// Whether the last listing found no folder, as when its volume is not mounted.
    is_away: Watch<bool>,
    has_read_index: Watch<bool>,
}

impl Shelf {
    /// Any file that is not this seat's is left alone.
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
            changing: tokio::sync::Mutex::default(),
            drafts: Mutex::default(),
            found_unplaced: Notify::new(),
            is_away: Watch::default(),
            has_read_index: Watch::default(),
            code,
            role,
            damaged,
            host,
            spec,
            disk,
        };
        shelf.take_stock().await;
        Arc::new(shelf)
    }

    pub fn held(&self) -> RangeSet<u64> {
        self.catalogue.lock().held.clone()
    }

    pub fn holds(&self, height: Height) -> bool {
        self.catalogue.lock().held.contains(&height.0)
    }

    pub fn segments(&self) -> usize {
        let catalogue = self.catalogue.lock();
        catalogue.entries.len() + catalogue.pages.summarized_segments(None)
    }

    #[cfg(test)]
    pub fn entries_in_memory(&self) -> usize {
        self.catalogue.lock().entries.len()
    }

    /// About how much has to be listed to open the height's page.
    pub fn listing_bytes(&self, height: Height) -> usize {
        let segments = self.catalogue.lock().pages.summarized_segments(Some(Page::of(height)));
        segments * 2 * size_of::<Name>()
    }

    pub async fn held_at(&self, height: Height) -> Option<SegmentId> {
        if !self.holds(height) {
            return None;
        }
        let _hold = self.hold(height).await?;
        self.catalogue.lock().held_at(height)
    }

    /// The first held segment that reaches the height.
    pub async fn next_held(&self, from: Height) -> Option<SegmentId> {
        let start = self.catalogue.lock().held.overlapping(from.0..u64::MAX).next()?.start;
        self.held_at(from.max(Height(start))).await
    }

    /// The first segment of this chain that ends at or above the height, sound or damaged.
    pub async fn next_placed(&self, from: Height) -> Option<SegmentId> {
        let is_placed = |entry: &Entry| entry.is_held() || entry.standing == Standing::Doubted;
        let find = |catalogue: &Catalogue| {
            catalogue.entries.range(before(from)..).find(|it| is_placed(it.1)).map(|it| *it.0)
        };
        self.first_from(from, |_| true, find).await
    }

    /// The first segment that ends at or above the height, and whose second share is kept.
    pub async fn next_with_second(&self, from: Height) -> Option<SegmentId> {
        let find = |catalogue: &Catalogue| {
            let mut later = catalogue.with_second.range(before(from)..).copied();
            later.find(|segment| catalogue.entries.get(segment).is_some_and(Entry::is_held))
        };
        self.first_from(from, |summary| summary.has_second_shares, find).await
    }

    /// What `find` finds among the entries, once no summarized page that `may_have` it comes earlier.
    async fn first_from(
        &self,
        mut from: Height,
        may_have: impl Fn(&Summary) -> bool,
        find: impl Fn(&Catalogue) -> Option<SegmentId>,
    ) -> Option<SegmentId> {
        let mut _hold;
        loop {
            let (found, page) = {
                let catalogue = self.catalogue.lock();
                (find(&catalogue), catalogue.pages.next_held(from, &may_have))
            };
            let is_earlier = |page: &Page| found.is_none_or(|it| *page < Page::of(it.last));
            let Some(heights) = page.filter(is_earlier).map(Page::heights) else { return found };
            _hold = self.hold(Height(heights.start)).await;
            from = Height(heights.end);
        }
    }

    /// The last segment that ends among these heights, and has yet to be compared with the headers. The last
    /// of a summarized page stands for the whole page.
    pub fn last_unplaced(&self, heights: &Range<u64>) -> Option<SegmentId> {
        let range = before(Height(heights.start))..before(Height(heights.end));
        let Catalogue { unplaced, pages, .. } = &*self.catalogue.lock();
        let last = |set: &BTreeSet<SegmentId>| set.range(range.clone()).next_back().copied();
        last(unplaced).max(last(&pages.unplaced))
    }

    /// All those segments, ascending.
    pub fn unplaced_in(&self, heights: &Range<u64>) -> BTreeSet<SegmentId> {
        let range = before(Height(heights.start))..before(Height(heights.end));
        let Catalogue { unplaced, pages, .. } = &*self.catalogue.lock();
        unplaced.range(range.clone()).chain(pages.unplaced.range(range)).copied().collect()
    }

    /// The pages whose segments at these heights can be placed only under a [`Self::hold`], ascending.
    pub fn pages_to_read(&self, with_headers: &RangeSet<u64>) -> Vec<Page> {
        self.catalogue.lock().pages.to_read(with_headers)
    }

    /// `hash` is that of the chain's block at the segment's last height.
    pub fn place(&self, segment: SegmentId, hash: Hash) {
        let mut catalogue = self.catalogue.lock();
        if !catalogue.unplaced.contains(&segment) {
            return catalogue.place_page(segment, hash);
        }
        if segment.hash == hash {
            catalogue.set(segment, Standing::Placed);
        } else {
            tracing::warn!(first = %segment.first, "ignoring a share of another chain");
            catalogue.set(segment, Standing::Foreign);
        }
    }

    /// The segments at this height of which a quorum gave the manifest's hash, placed or not.
    pub async fn agreed_at(&self, height: Height) -> Vec<SegmentId> {
        let _hold = self.hold(height).await;
        let catalogue = self.catalogue.lock();
        let sound = catalogue.at(height).filter(|(_, entry)| entry.standing != Standing::Doubted);
        let segments = sound.map(|(segment, _)| segment);
        segments.filter(|segment| catalogue.agreed.contains(segment)).collect()
    }

    /// A height up to which all from this one is held and agreed, if that is known without opening a page.
    /// It takes no hold, so a pass over the whole log keeps no page open.
    pub fn agreed_through(&self, height: Height) -> Option<Height> {
        let catalogue = self.catalogue.lock();
        let segment = catalogue.held_at(height).filter(|it| catalogue.agreed.contains(it));
        segment.map(|segment| segment.last).or_else(|| catalogue.pages.agreed_through(height))
    }

    /// It is noted on disk, since a manifest never changes. The note does not say who has shares now.
    pub async fn note_agreed(&self, segment: SegmentId) {
        let _hold = self.hold(segment.last).await;
        let Some(name) = self.name_of(segment, Kind::Agreed) else { return };
        self.catalogue.lock().pages.expect_loose_files(name.page());
        if self.create(name).await.is_some() {
            self.catalogue.lock().agreed.insert(segment);
        }
    }

    /// For a start on a full disk. A restored folder has no such notes, but a second share is dropped only
    /// once over a quorum agrees.
    pub fn infer_agreed(&self) {
        let Catalogue { entries, with_second, agreed, infers_agreement, .. } =
            &mut *self.catalogue.lock();
        *infers_agreement = true;
        let sound = entries.iter().filter(|(_, entry)| entry.standing != Standing::Doubted);
        agreed.extend(sound.map(|(segment, _)| *segment).filter(|it| !with_second.contains(it)));
    }

    pub async fn drop_second(&self, segment: SegmentId) {
        let _hold = self.hold(segment.last).await;
        let _turn = self.changing.lock().await;
        let was_kept = self.catalogue.lock().with_second.remove(&segment);
        if was_kept && let Some(name) = self.name_of(segment, Kind::Share(self.numbers[1])) {
            self.remove(name).await;
        }
    }

    /// For shares that fit nobody else's, or that those of another code have replaced.
    pub async fn discard(&self, segment: SegmentId) {
        let _hold = self.hold(segment.last).await;
        let _turn = self.changing.lock().await;
        let shares = self.known_shares(segment);
        self.catalogue.lock().remove(segment);
        for name in BTreeSet::from_iter(shares.iter().map(|name| name.with(Kind::Unfinished))) {
            self.remove_all(name).await;
        }
    }

    /// Those that have files, whether or not they are held or of this chain.
    pub async fn segments_at(&self, height: Height) -> Vec<SegmentId> {
        let _hold = self.hold(height).await;
        self.catalogue.lock().at(height).map(|(segment, _)| segment).collect()
    }

    /// Whichever share of the segment opens.
    pub async fn any_file(&self, segment: SegmentId) -> Option<Arc<ShareFile>> {
        let _hold = self.hold(segment.last).await;
        match self.file(self.share_name(segment, self.numbers[0])?).await {
            None => self.file(self.share_name(segment, self.numbers[1])?).await,
            first => first,
        }
    }

    /// The first share of the held segment at this height.
    pub async fn file_at(&self, height: Height) -> Option<Arc<ShareFile>> {
        let segment = self.held_at(height).await?;
        let _hold = self.hold(segment.last).await;
        self.file(self.share_name(segment, self.numbers[0])?).await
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
        let _hold = self.hold(segment.last).await;
        let name = self.share_name(segment, share)?;
        let file = self.file(name).await?;
        if rows.is_empty() || rows.end > file.manifest().rows() {
            return None;
        }
        self.or_doubted(name, file.read(rows, Priority::Intake).await).await
    }

    /// Whether the segment is held, and every piece of it has been read since the node started.
    pub async fn is_checked(&self, segment: SegmentId) -> bool {
        let _hold = self.hold(segment.last).await;
        let standing = self.catalogue.lock().entries.get(&segment).map(|entry| entry.standing);
        match standing {
            Some(Standing::Checked) => true,
            Some(Standing::Placed) => self.check(segment).await,
            _ => false,
        }
    }

    /// Reads a held segment's files afresh and in whole.
    pub async fn check(&self, segment: SegmentId) -> bool {
        let _hold = self.hold(segment.last).await;
        let names = self.shares_in_use(segment);
        for name in names.into_iter().flatten() {
            if self.or_doubted(name, self.check_file(name).await).await.is_none() {
                return false;
            }
        }
        let has_others = {
            let mut catalogue = self.catalogue.lock();
            if !catalogue.entries.get(&segment).is_some_and(Entry::is_held) {
                return false;
            }
            catalogue.set(segment, Standing::Checked);
            catalogue.others.contains_key(&segment)
        };
        if has_others {
            self.remove_replaced(segment, names).await;
        }
        true
    }

    async fn check_file(&self, name: Name) -> Result<(), Flaw> {
        let checked = self.open_share(name).await?.check(&self.spec).await;
        checked.inspect_err(|_| self.close(name))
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

    fn shares_in_use(&self, segment: SegmentId) -> [Option<Name>; 2] {
        self.numbers.map(|share| self.share_name(segment, share))
    }

    async fn file(&self, name: Name) -> Option<Arc<ShareFile>> {
        self.or_doubted(name, self.open_share(name).await).await
    }

    async fn open_share(&self, name: Name) -> Result<Arc<ShareFile>, Flaw> {
        let cached = || self.open.lock().iter().find(|it| it.0 == name).map(|it| it.1.clone());
        if let Some(file) = cached() {
            return Ok(file);
        }
        let mut in_use = self.opening.lock().await;
        if let Some(file) = cached() {
            return Ok(file);
        }
        // Opening a file that is not there would make an empty one.
        if !self.disk.has(name.to_string().as_bytes()).await? {
            return Err(Flaw::Missing);
        }
        let file = match self.disk.open(name.to_string().as_bytes()).await {
            // A reader still has it, though it has left the list.
            Err(DiskError::BlobAlreadyOpen(..)) => {
                in_use.get(&name).and_then(Weak::upgrade).ok_or(Flaw::Unreadable)?
            }
            opened => Arc::new(self.parse(name, opened?).await?),
        };
        in_use.retain(|_, file| file.strong_count() > 0);
        in_use.insert(name, Arc::downgrade(&file));
        let mut open = self.open.lock();
        open.push_front((name, file.clone()));
        open.truncate(limits::OPEN_SEGMENTS_MAX);
        Ok(file)
    }

    /// The next read then opens whichever file has the name by then.
    fn close(&self, name: Name) {
        self.open.lock().retain(|(open, _)| *open != name);
    }

    async fn parse(
        &self,
        name: Name,
        opened: (Arc<dyn disk::File>, u64),
    ) -> Result<ShareFile, Flaw> {
        let Kind::Share(share) = name.kind else { return Err(Flaw::Missing) };
        ShareFile::open(&self.host, &self.spec, opened, (name.segment, self.code, share)).await
    }

    /// The mark keeps a restart from counting the share unread. A disk that cannot take it stops nothing.
    async fn or_doubted<T>(&self, name: Name, read: Result<T, Flaw>) -> Option<T> {
        if let Err(flaw) = read
            && self.role == Role::Own
            && self.shares_in_use(name.segment).contains(&Some(name))
            && !self.catalogue.lock().doubted.contains(&name.segment)
        {
            self.catalogue.lock().set(name.segment, Standing::Doubted);
            self.close(name);
            self.damaged.inc();
            tracing::warn!(file = %name, ?flaw, "a share is damaged or unreadable: making it again");
            if flaw != Flaw::Missing {
                let _ = self.disk.open(name.with(Kind::Damaged).to_string().as_bytes()).await;
            }
        }
        read.ok()
    }

    /// False also if the disk does not say.
    async fn has(&self, name: Name) -> bool {
        self.disk.has(name.to_string().as_bytes()).await.unwrap_or(false)
    }

    /// `None` if the folder is away.
    async fn create(&self, name: Name) -> Option<Arc<dyn disk::File>> {
        match self.disk.open(name.to_string().as_bytes()).await {
            Err(DiskError::Io(cause)) if cause.kind() == ErrorKind::NotFound => None,
            opened => Some(self.or_stop(opened).await.0),
        }
    }

    async fn remove(&self, name: Name) {
        let _turn = self.opening.lock().await;
        self.close(name);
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
