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

use super::{ShareName, Shelf, limits, shelf::Role};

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
    copies: Vec<Arc<Shelf>>,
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
            copies: Vec::new(),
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
        let copies = if by_code.is_empty() { Vec::new() } else { self.open_copies(&seating).await };
        self.current.set(Current { seating: seating.into(), by_code, copies }.into());
        opened
    }

    async fn open_copies(&self, seating: &Seating) -> Vec<Arc<Shelf>> {
        let Some(disk) = &self.disk else { return Vec::new() };
        let names = disk.names().await.unwrap_or_default();
        let seat_of =
            |name: &Vec<u8>| ShareName::parse(name)?.seat(self.spec.genesis().validators.len());
        let mut copies = Vec::new();
        for (code, seat) in BTreeSet::from_iter(names.iter().filter_map(seat_of)) {
            if seating.codes().any(|it| it == code)
                && seating.seat(code, &self.identity) != Some(seat)
            {
                let (host, spec, disk) = (self.host.clone(), self.spec.clone(), disk.clone());
                copies.push(
                    Shelf::open(host, spec, disk, (code, seat), Role::Copy, Counter::default())
                        .await,
                );
            }
        }
        copies
    }

    /// Every shelf of the code that is on this disk, its own first.
    pub fn local(&self, code: Code) -> impl Iterator<Item = Arc<Shelf>> + use<> {
        let copies = self.current.get().copies.clone().into_iter();
        self.of(code).into_iter().chain(copies.filter(move |shelf| shelf.code == code))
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
        for shelf in self.all() {
            for segment in shelf.unplaced_from(lowest) {
                if let Some((last, _)) = store.header(segment.last).await {
                    shelf.place(segment, last.hash());
                }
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
