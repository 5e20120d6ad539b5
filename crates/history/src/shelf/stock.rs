//! Brings the catalogue in line with the folder, which an operator may empty, fill or mount at any time.
//!
//! A mark names no seat, and may have outlived its reason. So it only has a share checked.

use std::collections::{BTreeMap, BTreeSet};

use tollway_core::history::format::SegmentId;
use tollway_host::{
    Priority,
    disk::{DiskError, Flaw},
};
use tollway_protocol::Height;

use super::{Entry, Kind, Name, Role, Shelf, Standing};

/// This seat's shares and all marks, by segment.
type Listing = BTreeMap<SegmentId, Vec<Name>>;

fn shares_in(files: &[Name]) -> impl Iterator<Item = Name> {
    files.iter().copied().filter(|name| matches!(name.kind, Kind::Share(_)))
}

impl Shelf {
    /// Removes what a crash left torn, and enters the rest.
    pub(super) async fn take_stock(&self) {
        for (segment, mut files) in self.or_stop(self.list().await).await {
            for mark in files.clone().into_iter().filter(|name| name.kind == Kind::Unfinished) {
                if self.role == Role::Own && self.is_torn(mark).await {
                    self.remove_all(mark).await;
                    files.retain(|name| name.generation != mark.generation);
                }
            }
            self.enter(segment, &files).await;
        }
    }

    /// Forgets the shares that have gone, and enters those that have come. A listing that fails changes nothing.
    pub async fn reconcile(&self) {
        let _turn = self.changing.lock().await;
        let listed = self.list().await.map_err(Flaw::from);
        let is_away = matches!(listed, Err(Flaw::Missing));
        let was_away = self.is_away.replace(is_away);
        if is_away && !was_away {
            tracing::error!("the folder of shares is not there: mount its volume, or create it");
        }
        let mut listing = match listed {
            Ok(listing) => listing,
            Err(Flaw::Missing) => Listing::new(),
            Err(Flaw::Damaged | Flaw::Unreadable) => return,
        };
        let known = Vec::from_iter(self.catalogue.lock().entries.keys().copied());
        let gone = Vec::from_iter(known.into_iter().filter(|it| !listing.contains_key(it)));
        if !gone.is_empty() && !is_away {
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

    /// Whether a held share, picked at random, has left the folder. That is quicker than a listing.
    pub async fn misses_a_share(&self) -> bool {
        let pick = || {
            let segment = self.next_held(Height(self.host.random() % self.held().last()?.end))?;
            self.share_name(segment, self.numbers[0])
        };
        let Some(name) = pick() else { return false };
        matches!(self.disk.has(name.to_string().as_bytes()).await, Ok(false))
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
            self.record(first, Standing::Unplaced, shares, is_agreed);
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

    /// Goes by the generation of `chosen` from now on. `shares` are all that the segment has.
    pub(super) fn record(
        &self,
        chosen: Name,
        standing: Standing,
        mut shares: BTreeSet<Name>,
        is_agreed: bool,
    ) {
        let (Name { segment, generation, .. }, mut catalogue) = (chosen, self.catalogue.lock());
        catalogue.remove(segment);
        catalogue.entries.insert(segment, Entry { generation, standing: Standing::Unplaced });
        catalogue.set(segment, standing);
        if shares.contains(&chosen.with(Kind::Share(self.numbers[1]))) {
            catalogue.with_second.insert(segment);
        }
        if is_agreed {
            catalogue.agreed.insert(segment);
        }
        shares.retain(|name| name.generation != generation);
        catalogue.set_others(segment, shares);
        if standing == Standing::Unplaced {
            self.found_unplaced.notify_one();
        }
    }

    /// Why each share of the name's generation does not open, if it does not.
    pub(super) async fn flaws(&self, name: Name) -> [Option<Flaw>; 2] {
        let [first, second] = self.numbers.map(|share| name.with(Kind::Share(share)));
        [self.open_share(first).await.err(), self.open_share(second).await.err()]
    }

    async fn list(&self) -> Result<Listing, DiskError> {
        let (names, code, numbers) = (self.disk.names().await?, self.suffix, self.numbers);
        if names.is_empty() {
            return Ok(Listing::new());
        }
        let sort = move || {
            let mut listing = Listing::new();
            for name in names.iter().filter_map(|name| Name::parse(name)) {
                let is_anothers = matches!(name.kind, Kind::Share(it) if !numbers.contains(&it));
                if name.code == code && !is_anothers {
                    listing.entry(name.segment).or_insert_with(|| Vec::with_capacity(1)).push(name);
                }
            }
            listing
        };
        Ok(self.host.compute(Priority::Background, sort).await)
    }

    /// It reads a file only to choose among generations.
    async fn enter(&self, segment: SegmentId, files: &[Name]) {
        self.open.lock().retain(|(open, _)| open.segment != segment);
        let firsts = shares_in(files).map(|name| name.with(Kind::Share(self.numbers[0])));
        let firsts = BTreeSet::from_iter(firsts);
        let mut ranked = BTreeSet::new();
        for &first in &firsts {
            let flaws = if firsts.len() > 1 { self.flaws(first).await } else { [None; 2] };
            ranked.insert((flaws.map(|flaw| flaw.is_none()), first));
        }
        let Some((_, first)) = ranked.pop_last() else {
            return self.catalogue.lock().remove(segment);
        };
        let has = |kind| files.contains(&first.with(kind));
        let is_doubted = !has(first.kind) || has(Kind::Damaged) || has(Kind::Unfinished);
        let standing = if is_doubted { Standing::Doubted } else { Standing::Unplaced };
        self.record(first, standing, shares_in(files).collect(), has(Kind::Agreed));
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
