//! Brings the catalogue in line with the folder, which an operator may empty, fill or mount at any time.
//!
//! A mark names no seat, and may have outlived its reason. So it only has a share checked.

use std::collections::{BTreeMap, BTreeSet};

use tollway_core::history::format::SegmentId;
use tollway_host::{
    Priority,
    disk::{Disk, DiskError, Flaw, Stamp},
};
use tollway_protocol::Height;

use super::{Found, Hold, Kind, Name, Page, Role, Shelf, Standing};

/// This seat's shares and all marks, by segment.
type Listing = BTreeMap<SegmentId, Vec<Name>>;

fn shares_in(files: &[Name]) -> impl Iterator<Item = Name> {
    files.iter().copied().filter(|name| matches!(name.kind, Kind::Share(_)))
}

pub async fn loose_names(disk: &dyn Disk) -> Result<Vec<Vec<u8>>, DiskError> {
    match disk.subfolders() {
        Some(subfolders) => subfolders.loose_names().await,
        None => disk.names().await,
    }
}

/// `None` if the page has no subfolder.
pub async fn filed_names(
    disk: &dyn Disk,
    page: Page,
) -> Result<Option<(Stamp, Vec<Vec<u8>>)>, DiskError> {
    match disk.subfolders() {
        Some(subfolders) => subfolders.list(page.to_string().as_bytes()).await,
        None => Ok(None),
    }
}

impl Shelf {
    /// Removes what a crash left torn, and enters the rest. It looks only at the pages that have loose files.
    pub(super) async fn take_stock(&self) {
        for (page, loose) in self.or_stop(self.list_loose().await).await {
            let (stamp, listing) = match self.list_page(page, loose.clone()).await {
                Ok(listed) => listed,
                Err(_) => (None, loose),
            };
            self.catalogue.lock().note_listing(page, stamp, true);
            for (segment, mut files) in listing {
                for mark in files.clone().into_iter().filter(|it| it.is_unfinished_mark()) {
                    if self.role == Role::Own && self.is_torn(mark).await {
                        self.remove_all(mark).await;
                        files.retain(|name| name.generation != mark.generation);
                    }
                }
                self.enter(segment, &files).await;
            }
        }
    }

    /// Forgets the shares that have gone, and enters those that have come. A listing that fails changes nothing.
    pub async fn reconcile(&self) {
        let _turn = self.changing.lock().await;
        let list = async { Ok::<_, DiskError>((self.list_loose().await?, self.stamps().await?)) };
        let listed = list.await.map_err(Flaw::from);
        let is_away = matches!(listed, Err(Flaw::Missing));
        let was_away = self.is_away.replace(is_away);
        if is_away && !was_away {
            tracing::error!("the folder of shares is not there: mount its volume, or create it");
        }
        let (mut loose, stamps) = match listed {
            Ok(listed) => listed,
            Err(Flaw::Missing) => Default::default(),
            Err(Flaw::Damaged | Flaw::Unreadable) => return,
        };
        let has_subfolders = !stamps.is_empty();
        let mut saved = BTreeMap::new();
        if has_subfolders && !self.has_read_index.get() {
            saved = self.read_index().await;
        }
        self.has_read_index.set(has_subfolders);
        let changed = self.catalogue.lock().pages.to_open_again(&stamps, loose.keys().copied());
        for page in changed {
            drop(self.open_page(page).await);
        }
        let pages = {
            let mut catalogue = self.catalogue.lock();
            catalogue.pages.recall(saved);
            catalogue.compare_stamps(&stamps);
            BTreeSet::from_iter(catalogue.pages.open().chain(loose.keys().copied()))
        };
        self.found_unplaced.notify_one();
        for page in pages {
            self.reconcile_page(page, loose.remove(&page).unwrap_or_default()).await;
        }
        self.catalogue.lock().close_idle_pages();
        let unsaved = self.catalogue.lock().pages.take_unsaved();
        if let Some(summaries) = unsaved.filter(|_| has_subfolders) {
            self.write_index(summaries).await;
        }
    }

    async fn reconcile_page(&self, page: Page, loose: Listing) {
        let has_loose_files = !loose.is_empty();
        let Ok((stamp, mut listing)) = self.list_page(page, loose).await else { return };
        self.catalogue.lock().note_listing(page, stamp, has_loose_files);
        let known = Vec::from_iter(self.catalogue.lock().entries_in(page).map(|it| it.0));
        let gone = Vec::from_iter(known.into_iter().filter(|it| !listing.contains_key(it)));
        if !gone.is_empty() && !self.is_away.get() {
            tracing::warn!(segments = gone.len(), "shares are gone: making them again");
        }
        listing.extend(gone.into_iter().map(|segment| (segment, Vec::new())));
        for (segment, files) in listing {
            if !self.drafts.lock().contains(&segment)
                && self.known_shares(segment) != shares_in(&files).collect()
            {
                self.enter(segment, &files).await;
            }
        }
    }

    /// Opens the height's page, and keeps it open. `None` if its subfolder cannot be listed.
    pub async fn hold(&self, height: Height) -> Option<Hold> {
        let page = Page::of(height);
        if let Some(hold) = self.catalogue.lock().pages.hold(page) {
            return Some(hold);
        }
        let _turn = self.changing.lock().await;
        if let Some(hold) = self.catalogue.lock().pages.hold(page) {
            return Some(hold);
        }
        self.open_page(page).await
    }

    /// Call it with `changing` locked, for a page that is not open.
    async fn open_page(&self, page: Page) -> Option<Hold> {
        let (stamp, listing) = match self.list_page(page, Listing::new()).await {
            Ok(listed) => listed,
            Err(error) => {
                tracing::warn!(%error, "cannot list shares/{page}");
                self.catalogue.lock().forget_summary(page);
                return None;
            }
        };
        let mut found = Vec::new();
        for (segment, files) in listing {
            found.extend(self.choose(segment, &files).await);
        }
        let hold = self.catalogue.lock().open_page(page, stamp, found);
        self.found_unplaced.notify_one();
        Some(hold)
    }

    /// The segments that have files, and are a gap.
    pub fn doubted(&self) -> Vec<SegmentId> {
        self.catalogue.lock().doubted.iter().copied().collect()
    }

    /// Takes a doubted segment back if any generation of its shares reads well.
    pub async fn examine(&self, segment: SegmentId) {
        let shares = self.known_shares(segment);
        let is_first = |name: &&Name| name.kind == Kind::Share(self.numbers[0]);
        for first in Vec::from_iter(shares.iter().rev().filter(is_first).copied()) {
            let second = first.with(Kind::Share(self.numbers[1]));
            if self.check_file(first).await.is_err()
                || (shares.contains(&second) && self.check_file(second).await.is_err())
            {
                continue;
            }
            let _turn = self.changing.lock().await;
            if self.known_shares(segment) != shares || self.drafts.lock().contains(&segment) {
                return;
            }
            self.clear_marks(first).await;
            let is_agreed = self.has(first.with(Kind::Agreed)).await;
            self.record(self.found(first, Standing::Unplaced, shares, is_agreed));
            return tracing::info!(file = %first, "a share reads well after all");
        }
    }

    /// Removes the other generations of a segment whose shares in use have been read in whole.
    pub(super) async fn remove_replaced(&self, segment: SegmentId, read: [Option<Name>; 2]) {
        let _turn = self.changing.lock().await;
        let [Some(first), second] = read else { return };
        let others = self.catalogue.lock().others.get(&segment).cloned().unwrap_or_default();
        // What was read may have been hidden since, by a volume that has the others.
        if others.is_empty() || self.shares_in_use(segment) != read || !self.has(first).await {
            return;
        }
        let has_only_second = |name: &Name| {
            second.is_none() && others.contains(&name.with(Kind::Share(self.numbers[1])))
        };
        let (kept, replaced): (BTreeSet<_>, _) = others.iter().copied().partition(has_only_second);
        self.catalogue.lock().set_others(segment, kept);
        for name in BTreeSet::from_iter(replaced.iter().map(|name| name.with(first.kind))) {
            self.remove_all(name).await;
        }
    }

    /// This seat's files of the segment, in all generations.
    pub(super) fn known_shares(&self, segment: SegmentId) -> BTreeSet<Name> {
        let mut known = self.catalogue.lock().others.get(&segment).cloned().unwrap_or_default();
        known.extend(self.shares_in_use(segment).into_iter().flatten());
        known
    }

    /// `shares` are all that the segment has.
    pub(super) fn found(
        &self,
        chosen: Name,
        standing: Standing,
        mut shares: BTreeSet<Name>,
        is_agreed: bool,
    ) -> Found {
        let has_second = shares.contains(&chosen.with(Kind::Share(self.numbers[1])));
        shares.retain(|name| name.generation != chosen.generation);
        Found { chosen, standing, has_second, others: shares, is_agreed }
    }

    pub(super) fn record(&self, found: Found) {
        if found.standing == Standing::Unplaced {
            self.found_unplaced.notify_one();
        }
        self.catalogue.lock().record(found);
    }

    /// Why each share of the name's generation does not open, if it does not.
    pub(super) async fn flaws(&self, name: Name) -> [Option<Flaw>; 2] {
        let [first, second] = self.numbers.map(|share| name.with(Kind::Share(share)));
        [self.open_share(first).await.err(), self.open_share(second).await.err()]
    }

    async fn stamps(&self) -> Result<BTreeMap<Page, Stamp>, DiskError> {
        let Some(subfolders) = self.disk.subfolders() else { return Ok(BTreeMap::new()) };
        let stamps = subfolders.stamps().await?.into_iter();
        Ok(stamps.filter_map(|(name, stamp)| Some((Page::parse(&name)?, stamp))).collect())
    }

    async fn list_loose(&self) -> Result<BTreeMap<Page, Listing>, DiskError> {
        let names = loose_names(&*self.disk).await?;
        Ok(self.sort(names, Priority::Background).await)
    }

    /// Adds the files in the page's subfolder to its `loose` ones, and gives that subfolder's stamp.
    async fn list_page(
        &self,
        page: Page,
        mut loose: Listing,
    ) -> Result<(Option<Stamp>, Listing), DiskError> {
        let Some((stamp, names)) = filed_names(&*self.disk, page).await? else {
            return Ok((None, loose));
        };
        // A reader may be waiting.
        let mut listing =
            self.sort(names, Priority::Intake).await.remove(&page).unwrap_or_default();
        while let Some((segment, files)) = loose.pop_first() {
            listing.entry(segment).or_default().extend(files);
        }
        Ok((Some(stamp), listing))
    }

    async fn sort(&self, names: Vec<Vec<u8>>, priority: Priority) -> BTreeMap<Page, Listing> {
        let (code, numbers) = (self.suffix, self.numbers);
        if names.is_empty() {
            return BTreeMap::new();
        }
        let sort = move || {
            let mut pages = BTreeMap::<_, Listing>::new();
            for name in names.iter().filter_map(|name| Name::parse(name)) {
                let is_anothers = matches!(name.kind, Kind::Share(it) if !numbers.contains(&it));
                if name.code == code && !is_anothers {
                    let files = pages.entry(name.page()).or_default().entry(name.segment);
                    files.or_insert_with(|| Vec::with_capacity(2)).push(name);
                }
            }
            pages
        };
        self.host.compute(priority, sort).await
    }

    async fn enter(&self, segment: SegmentId, files: &[Name]) {
        match self.choose(segment, files).await {
            Some(found) => self.record(found),
            None => self.catalogue.lock().remove(segment),
        }
    }

    /// It reads a file only to choose among generations. `None` if there is no share.
    async fn choose(&self, segment: SegmentId, files: &[Name]) -> Option<Found> {
        self.open.lock().retain(|(open, _)| open.segment != segment);
        let firsts = shares_in(files).map(|name| name.with(Kind::Share(self.numbers[0])));
        let firsts = BTreeSet::from_iter(firsts);
        let mut ranked = BTreeSet::new();
        for &first in &firsts {
            let flaws = if firsts.len() > 1 { self.flaws(first).await } else { [None; 2] };
            ranked.insert((flaws.map(|flaw| flaw.is_none()), first));
        }
        let (_, first) = ranked.pop_last()?;
        let has = |kind| files.contains(&first.with(kind));
        let is_doubted = !has(first.kind) || has(Kind::Damaged) || has(Kind::Unfinished);
        let standing = if is_doubted { Standing::Doubted } else { Standing::Unplaced };
        Some(self.found(first, standing, shares_in(files).collect(), has(Kind::Agreed)))
    }

    /// Whether the generation has files, and the disk has shown that nothing could be read from any.
    async fn is_torn(&self, mark: Name) -> bool {
        let flaws = self.flaws(mark).await;
        flaws.contains(&Some(Flaw::Damaged))
            && flaws.iter().all(|flaw| matches!(flaw, Some(Flaw::Damaged | Flaw::Missing)))
    }

    /// For shares that have read well. A mark stays if it may be about another seat's.
    async fn clear_marks(&self, first: Name) {
        let mut is_shared = false;
        for share in 0..self.code.shares() {
            let name = first.with(Kind::Share(share));
            if !self.numbers.contains(&share) {
                is_shared |= self.has(name).await;
            } else if let Ok(file) = self.open_share(name).await {
                // Its writer may have been killed before the last sync.
                self.or_stop(file.sync().await).await;
            }
        }
        if !is_shared {
            self.remove(first.with(Kind::Damaged)).await;
            self.remove(first.with(Kind::Unfinished)).await;
        }
    }
}
