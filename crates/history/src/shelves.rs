//! All of a node's shares: a [`Shelf`] for each code in which it has a seat. A follower has none.
//!
//! Any other seat's files in the folder are read too, so that with f + 1 seats' a node needs no peer.

mod copies;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::{Range, RangeInclusive},
    sync::Arc,
};

use prometheus_client::metrics::counter::Counter;
use rangemap::RangeSet;
use tollway_core::history::{Claim, Claims, Code, Seating};
use tollway_host::{Host, Watch, disk::Disk};
use tollway_protocol::{ChainSpec, Height, PublicKey};
use tollway_store::Store;

use super::{
    ShareName, Shelf, limits,
    shelf::{Page, Role, filed_names, loose_names},
};

pub struct Shelves {
    host: Host,
    pub(super) spec: Arc<ChainSpec>,
    disk: Option<Arc<dyn Disk>>,
    identity: PublicKey,
    damaged: Counter,
    current: Watch<Arc<Current>>,
}

struct Current {
    seating: Arc<Seating>,
    by_code: BTreeMap<Code, Arc<Shelf>>,
    copies: tokio::sync::Mutex<Copies>,
}

/// Other seats' shelves. Those with no loose files are found when a read first comes to their subfolder.
#[derive(Default)]
struct Copies {
    shelves: BTreeMap<(Code, usize), Arc<Shelf>>,
    searched: BTreeSet<Page>,
}

impl Shelves {
    pub async fn open(
        host: &Host,
        spec: &Arc<ChainSpec>,
        disk: Option<Box<dyn Disk>>,
        seating: Seating,
        identity: PublicKey,
    ) -> Arc<Self> {
        let current = Current {
            seating: seating.clone().into(),
            by_code: BTreeMap::new(),
            copies: Default::default(),
        };
        let shelves = Self {
            host: host.clone(),
            spec: spec.clone(),
            disk: disk.map(Arc::from),
            identity,
            damaged: host.metric("shares_damaged", "Shares found damaged", Counter::default()),
            current: Watch::new(current.into()),
        };
        shelves.reseat(seating).await;
        Arc::new(shelves)
    }

    /// Returns the shelves that are new. The files of a seat that it has left stay on the disk.
    pub async fn reseat(&self, seating: Seating) -> Vec<Arc<Shelf>> {
        let (mut by_code, mut opened) = (BTreeMap::new(), Vec::new());
        for code in seating.codes() {
            let (Some(seat), Some(disk)) = (seating.seat(code, &self.identity), &self.disk) else {
                continue;
            };
            if let Some(shelf) = self.of(code).filter(|shelf| shelf.numbers[0] == seat) {
                by_code.insert(code, shelf);
                continue;
            }
            let (host, spec, disk) = (self.host.clone(), self.spec.clone(), disk.clone());
            let shelf =
                Shelf::open(host, spec, disk, (code, seat), Role::Own, self.damaged.clone()).await;
            by_code.insert(code, shelf.clone());
            opened.push(shelf);
        }
        let mut copies = Copies::default();
        if let Some(disk) = self.disk.as_ref().filter(|_| !by_code.is_empty()) {
            let names = loose_names(&**disk).await.unwrap_or_default();
            self.open_copies(&mut copies, &seating, names).await;
        }
        self.current
            .set(Current { seating: seating.into(), by_code, copies: copies.into() }.into());
        opened
    }

    /// Adds a shelf for each other seat that has a share among the names.
    async fn open_copies(&self, copies: &mut Copies, seating: &Seating, names: Vec<Vec<u8>>) {
        let Some(disk) = &self.disk else { return };
        let seat_of =
            |name: &Vec<u8>| ShareName::parse(name)?.seat(self.spec.genesis().validators.len());
        for place @ (code, seat) in BTreeSet::from_iter(names.iter().filter_map(seat_of)) {
            if seating.codes().any(|it| it == code)
                && seating.seat(code, &self.identity) != Some(seat)
                && !copies.shelves.contains_key(&place)
            {
                let (host, spec, disk) = (self.host.clone(), self.spec.clone(), disk.clone());
                let shelf = Shelf::open(host, spec, disk, place, Role::Copy, Counter::default());
                copies.shelves.insert(place, shelf.await);
            }
        }
    }

    /// Every shelf of the code on this disk that may have the height, its own first.
    pub async fn local(&self, code: Code, height: Height) -> Vec<Arc<Shelf>> {
        let (current, page) = (self.current.get(), Page::of(height));
        let mut copies = current.copies.lock().await;
        if let Some(disk) = self.disk.as_ref().filter(|_| !current.by_code.is_empty())
            && !copies.searched.contains(&page)
            && let Ok(Some((_, names))) = filed_names(&**disk, page).await
        {
            self.open_copies(&mut copies, &current.seating, names).await;
            copies.searched.insert(page);
        }
        let others = copies.shelves.values().filter(|shelf| shelf.code == code);
        current.by_code.get(&code).into_iter().chain(others).cloned().collect()
    }

    /// Moves older files to their subfolders. A failure only leaves them where they were.
    pub async fn tidy(&self) {
        if let Some(subfolders) = self.disk.as_ref().and_then(|disk| disk.subfolders())
            && let Err(error) = subfolders.tidy().await
        {
            tracing::warn!(%error, "cannot move older shares to their subfolders");
        }
    }

    pub fn seating(&self) -> Arc<Seating> {
        self.current.get().seating.clone()
    }

    pub fn disk(&self) -> Option<Arc<dyn Disk>> {
        self.disk.clone()
    }

    pub fn has_disk(&self) -> bool {
        self.disk.is_some()
    }

    pub fn is_seated(&self) -> bool {
        !self.current.get().by_code.is_empty()
    }

    pub fn all(&self) -> impl Iterator<Item = Arc<Shelf>> + use<> {
        self.current.get().by_code.clone().into_values()
    }

    pub fn of(&self, code: Code) -> Option<Arc<Shelf>> {
        self.current.get().by_code.get(&code).cloned()
    }

    /// Where this validator has to keep the height. `None` if it need not.
    pub fn due_at(&self, height: Height) -> Option<Arc<Shelf>> {
        let current = self.current.get();
        current.by_code.get(&current.seating.due_at(height)).cloned()
    }

    /// The first height from this one up that it has to keep.
    pub fn next_due(&self, from: Height) -> Height {
        self.unseated().get(&from.0).map_or(from, |run| Height(run.end))
    }

    pub fn segments(&self) -> usize {
        self.all().map(|shelf| shelf.segments()).sum()
    }

    /// The heights at which the shelf has shares, and its code is due.
    pub fn held_as_due(&self, shelf: &Shelf) -> RangeSet<u64> {
        let (mut held, seating) = (shelf.held(), self.seating());
        let others = seating.runs().filter(|(_, code)| *code != shelf.code);
        others.for_each(|(run, _)| held.remove(range_of(&run)));
        held
    }

    /// The heights of which it has no share to make.
    pub fn sealed(&self) -> RangeSet<u64> {
        self.all().flat_map(|shelf| self.held_as_due(&shelf)).chain(self.unseated()).collect()
    }

    /// The heights that are no gap: it has a share in some code, or needs none.
    pub fn kept(&self) -> RangeSet<u64> {
        self.all().flat_map(|shelf| shelf.held()).chain(self.unseated()).collect()
    }

    /// What this node holds, with its shares only at the heights in `with_headers`. Runs that do not fit are
    /// left out, which can only lower `spare`.
    pub fn claim(&self, store: &Store, with_headers: &RangeSet<u64>) -> Claim {
        let blocks = store.runs(Height(1)).into_iter().map(RangeInclusive::into_inner).collect();
        let mut shares = Vec::new();
        for shelf in self.all() {
            for run in shelf.held().intersection(with_headers) {
                shares.push((shelf.code, Height(run.start), Height(run.end - 1)));
            }
        }
        Claim { blocks, shares }.at_most(limits::HELD_RUNS_MAX)
    }

    /// The heights up to `top` whose whole blocks these answers let this node delete.
    pub fn released(&self, claims: &Claims, top: Height) -> RangeSet<u64> {
        claims.released(&self.seating(), &self.identity, top).iter().map(range_of).collect()
    }

    /// Compares the shares with the headers in the block log, from the bottom up, before the node has started.
    pub async fn place_by(&self, store: &Store) {
        let Some(lowest) = store.lowest(Height(1)) else { return };
        let logged = RangeSet::from_iter(store.runs(lowest).iter().map(range_of));
        for shelf in self.all() {
            let place = async |heights| {
                for segment in shelf.unplaced_in(&heights) {
                    if let Some((last, _)) = store.header(segment.last).await {
                        shelf.place(segment, last.hash());
                    }
                }
            };
            shelf.reconcile().await;
            place(lowest.0..u64::MAX).await;
            for heights in shelf.pages_to_read(&logged).into_iter().map(Page::heights) {
                let _hold = shelf.hold(Height(heights.start)).await;
                place(heights).await;
            }
        }
    }

    /// The heights at which it has no seat: all, for a follower.
    pub fn unseated(&self) -> RangeSet<u64> {
        let Current { seating, by_code, .. } = &*self.current.get();
        let runs = seating.runs().filter(|(_, code)| !by_code.contains_key(code));
        runs.map(|(run, _)| range_of(&run)).collect()
    }
}

fn range_of(run: &RangeInclusive<Height>) -> Range<u64> {
    run.start().0..run.end().next().0
}

pub fn run_of(range: Range<u64>) -> RangeInclusive<Height> {
    Height(range.start)..=Height(range.end - 1)
}
