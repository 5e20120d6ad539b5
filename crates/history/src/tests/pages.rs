//! A validator with many pages of shares, of which it has only a few in memory.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use tollway_core::history::format::SegmentId;
use tollway_host::disk::{DiskError, File, Io, Stamp, Subfolders};

use super::*;
use crate::shelf::Page;

const SEGMENT: usize = 4;
const PAGES: usize = 3 * limits::OPEN_SHARE_PAGES_MAX;
const TOP: u64 = (2 * SEGMENT * PAGES) as u64;

/// A simulated disk that only notes which of its files are in subfolders.
#[derive(Clone)]
struct Filing(Arc<dyn Disk>, Arc<Mutex<Layout>>);

#[derive(Default)]
struct Layout {
    subfolders: BTreeMap<Page, (Stamp, BTreeSet<Vec<u8>>)>,
    listings: usize,
    unreadable: Option<Page>,
}

impl Disk for Filing {
    fn open<'a>(&'a self, name: &'a [u8]) -> Io<'a, (Arc<dyn File>, u64)> {
        self.0.open(name)
    }

    fn remove<'a>(&'a self, name: &'a [u8]) -> Io<'a, ()> {
        for (stamp, names) in self.1.lock().subfolders.values_mut() {
            if names.remove(name) {
                *stamp += 1;
            }
        }
        self.0.remove(name)
    }

    fn names(&self) -> Io<'_, Vec<Vec<u8>>> {
        self.0.names()
    }

    fn subfolders(&self) -> Option<&dyn Subfolders> {
        Some(self)
    }
}

impl Subfolders for Filing {
    fn loose_names(&self) -> Io<'_, Vec<Vec<u8>>> {
        Box::pin(async {
            let (mut names, layout) = (self.0.names().await?, self.1.lock());
            names.retain(|name| layout.subfolders.values().all(|(_, filed)| !filed.contains(name)));
            Ok(names)
        })
    }

    fn stamps(&self) -> Io<'_, Vec<(Vec<u8>, Stamp)>> {
        let subfolders = &self.1.lock().subfolders;
        let stamps = subfolders.iter().map(|(page, it)| (page.to_string().into(), it.0));
        ready(Ok(stamps.collect())).boxed()
    }

    fn list<'a>(&'a self, subfolder: &'a [u8]) -> Io<'a, Option<(Stamp, Vec<Vec<u8>>)>> {
        let (page, mut layout) = (Page::parse(subfolder).unwrap(), self.1.lock());
        if layout.unreadable == Some(page) {
            return ready(Err(DiskError::ReadFailed)).boxed();
        }
        let found = layout.subfolders.get(&page).cloned();
        layout.listings += found.iter().count();
        ready(Ok(found.map(|(stamp, names)| (stamp, Vec::from_iter(names))))).boxed()
    }

    fn tidy(&self) -> Io<'_, ()> {
        Box::pin(async {
            let loose = self.loose_names().await?;
            let loose = Vec::from_iter(loose.iter().filter_map(|name| Name::parse(name)));
            let (highest, mut layout) = (loose.iter().map(|it| it.page()).max(), self.1.lock());
            for name in loose.into_iter().filter(|name| Some(name.page()) != highest) {
                let (stamp, names) = layout.subfolders.entry(name.page()).or_default();
                *stamp += 1;
                names.insert(name.to_string().into());
            }
            Ok(())
        })
    }
}

/// Empty blocks from 1 up, of another chain from `fork` on.
fn long_chain(spec: &ChainSpec, fork: u64) -> Vec<Arc<Block>> {
    let mut parent = spec.genesis_header();
    let next = |height: u64| {
        let time = Timestamp(height * BLOCK_MS + if height < fork { 0 } else { 1 });
        let block = Block::seal(&parent, height, time, parent.carried, Vec::new(), Vec::new());
        parent = block.header().clone();
        Arc::new(block)
    };
    (1..=TOP).map(next).collect()
}

fn segment_at(spec: &ChainSpec, height: u64) -> SegmentId {
    let blocks = long_chain(spec, u64::MAX);
    SegmentId::of(&headers(blocks.chunks(SEGMENT).nth((height as usize - 1) / SEGMENT).unwrap()))
}

/// Seals the blocks as an earlier release did, with no file in a subfolder.
async fn seal_flat(bed: &Testbed, seat: usize, blocks: &[Arc<Block>]) {
    let shelf = open_as(seat, &bed.host, &bed.spec, partition(bed.context(), "shares")).await;
    for blocks in blocks.chunks(SEGMENT) {
        let mut coder = Coder::new(&bed.spec, &headers(blocks), shelf.code, seat);
        let segment = coder.segment();
        let mut draft = shelf.begin(segment).await.unwrap();
        draft.append(coder.add(blocks.iter().map(|block| &**block))).await;
        let (pieces, manifest, proofs) = coder.finish();
        draft.append(pieces).await;
        assert!(draft.finish(manifest, proofs, Vec::new()).await);
        shelf.note_agreed(segment).await;
    }
}

/// A validator's folder after its first run, in which every page but the last was summarized.
async fn filed(bed: &Testbed) -> Filing {
    seal_flat(bed, 0, &long_chain(&bed.spec, u64::MAX)).await;
    let disk = Filing(partition(bed.context(), "shares").into(), Arc::default());
    let shelf = open(&bed.host, &bed.spec, Box::new(disk.clone())).await;
    for segment in shelf.unplaced_in(&(0..u64::MAX)) {
        shelf.place(segment, segment.hash);
    }
    disk.tidy().await.unwrap();
    shelf.reconcile().await;
    disk.1.lock().listings = 0;
    disk
}

/// A validator that has the headers of these blocks and silent peers, a few polls after its start.
async fn start(bed: &Testbed, disk: &Filing, blocks: &[Arc<Block>]) -> (Own, Arc<Reader>) {
    let shelf = open(&bed.host, &bed.spec, Box::new(disk.clone())).await;
    assert_eq!(disk.1.lock().listings, 0, "a start lists no subfolder");
    let (store, peers) =
        (store_with(bed, &headers(blocks)).await, bed.peers(|_, _| ready(None).boxed()));
    let header_disk = partition(bed.context(), "headers");
    let lineage = Lineage::start(&bed.host, &bed.spec, &peers, &store, header_disk).await;
    let reader = Reader::new(&bed.host, &bed.spec, &peers, &store, &lineage, shelf.0.clone());
    Keeper { reader: reader.clone(), shelves: shelf.0.clone() }.look_after(shelf.1.clone());
    settle(bed).await;
    (shelf, reader)
}

async fn settle(bed: &Testbed) {
    bed.host.sleep(5 * limits::POLL_INTERVAL).await;
}

fn held(shelf: &Shelf) -> Vec<(u64, u64)> {
    shelf.held().into_iter().map(|run| (run.start, run.end - 1)).collect()
}

async fn remove_where(disk: &Filing, is_it: impl Fn(&str) -> bool) {
    for name in disk.names().await.unwrap() {
        if is_it(str::from_utf8(&name).unwrap()) {
            disk.remove(&name).await.unwrap();
        }
    }
}

#[test]
fn a_restart_claims_every_share_without_a_listing_and_reading_them_all_keeps_few_in_memory() {
    Testbed::run(4, 3, async |bed| {
        let (disk, blocks) = (filed(&bed).await, long_chain(&bed.spec, u64::MAX));
        let (shelf, _) = start(&bed, &disk, &blocks).await;
        assert_eq!((held(&shelf), shelf.segments()), (vec![(1, TOP)], 2 * PAGES));
        assert_eq!((disk.1.lock().listings, shelf.entries_in_memory()), (0, 2));
        assert_eq!(shelf.agreed_through(Height(10)), Some(Height(16)));

        let mut next = Height(1);
        while let Some(segment) = shelf.next_with_second(next).await {
            assert_eq!(segment, segment_at(&bed.spec, next.0));
            assert!(shelf.check(segment).await && shelf.begin(segment).await.is_none());
            assert_eq!(shelf.agreed_at(next).await, [segment]);
            shelf.drop_second(segment).await;
            assert!(shelf.entries_in_memory() <= 2 * (limits::OPEN_SHARE_PAGES_MAX + 1));
            assert_eq!(held(&shelf), [(1, TOP)]);
            next = segment.last.next();
        }
        settle(&bed).await;
        assert_eq!((next.0, held(&shelf), shelf.entries_in_memory()), (TOP + 1, vec![(1, TOP)], 2));
        assert_eq!(shelf.next_with_second(Height(1)).await, None);
    });
}

#[test]
fn a_validator_that_keeps_every_block_keeps_no_old_page_open() {
    Testbed::run(4, 3, async |bed| {
        let (disk, blocks) = (filed(&bed).await, long_chain(&bed.spec, u64::MAX));
        let (shelf, reader) = start(&bed, &disk, &blocks).await;
        bed.host.spawn("keep", Keeper { reader, shelves: shelf.0.clone() }.run(Height(1)));
        assert!(shelf.file_at(Height(100)).await.is_some());
        settle(&bed).await;
        // The lowest page stays open, since its second shares wait for the silent peers.
        assert_eq!(shelf.entries_in_memory(), 4);
    });
}

#[test]
fn an_index_that_is_lost_or_damaged_costs_only_listings() {
    for is_lost in [true, false] {
        Testbed::run(4, 3, async |bed| {
            let (disk, blocks) = (filed(&bed).await, long_chain(&bed.spec, u64::MAX));
            if is_lost {
                remove_where(&disk, |name| name.ends_with(".index")).await;
            } else {
                flip_a_bit(&disk, ".index", |length| length / 2).await;
            }
            let (shelf, _) = start(&bed, &disk, &blocks).await;
            assert_eq!((held(&shelf), shelf.entries_in_memory()), (vec![(1, TOP)], 2));
            assert!(std::mem::take(&mut disk.1.lock().listings) >= PAGES - 1);
            let again = open(&bed.host, &bed.spec, Box::new(disk.clone())).await;
            again.reconcile().await;
            assert_eq!((again.segments(), disk.1.lock().listings), (2 * PAGES, 0), "it is saved");
        });
    }
}

#[test]
fn a_share_that_has_left_its_subfolder_is_not_claimed_and_can_be_made_again() {
    Testbed::run(4, 3, async |bed| {
        let (disk, blocks) = (filed(&bed).await, long_chain(&bed.spec, u64::MAX));
        remove_where(&disk, |name| name.starts_with("000000000017-")).await;
        let (shelf, _) = start(&bed, &disk, &blocks).await;
        assert_eq!(held(&shelf), [(1, 16), (21, TOP)]);

        remove_where(&disk, |name| name.starts_with("000000000045-")).await;
        disk.1.lock().subfolders.remove(&Page::of(Height(60)));
        remove_where(&disk, |name| ["000000000057-", "000000000061-"].contains(&&name[..13])).await;
        settle(&bed).await;
        assert_eq!(held(&shelf), [(1, 16), (21, 44), (49, 56), (65, TOP)]);

        for lost in [16..20, 44..48, 56..64] {
            seal_flat(&bed, 0, &blocks[lost]).await;
        }
        settle(&bed).await;
        assert_eq!((held(&shelf), shelf.entries_in_memory()), (vec![(1, TOP)], 2));
    });
}

#[test]
fn damage_in_a_summarized_page_is_a_gap_even_after_a_restart() {
    Testbed::run(4, 3, async |bed| {
        let (disk, segment) = (filed(&bed).await, segment_at(&bed.spec, 21));
        flip_a_bit(&disk, &format!("{}-0.share-0", segment.hash), |_| 0).await;
        let (shelf, _) = start(&bed, &disk, &long_chain(&bed.spec, u64::MAX)).await;
        assert!(shelf.pieces(segment, 0, 0..1).await.is_none());
        settle(&bed).await;
        assert_eq!(held(&shelf), [(1, 20), (25, TOP)]);

        let again = open(&bed.host, &bed.spec, Box::new(disk.clone())).await;
        again.reconcile().await;
        let _hold = again.hold(segment.last).await;
        for segment in again.unplaced_in(&(0..u64::MAX)) {
            again.place(segment, segment.hash);
        }
        assert_eq!(held(&again), [(1, 20), (25, TOP)]);
    });
}

#[test]
fn a_page_counts_only_as_far_as_it_is_of_the_nodes_chain() {
    // The first fork and the lower top are in the middle of a page.
    for (fork, top, last_held) in [(22, TOP, 20), (u64::MAX, 22, 20), (17, TOP, 16)] {
        Testbed::run(4, 3, async |bed| {
            let disk = filed(&bed).await;
            let before = disk.names().await.unwrap();
            let (shelf, _) = start(&bed, &disk, &long_chain(&bed.spec, fork)[..top as usize]).await;
            assert_eq!(held(&shelf), [(1, last_held)], "fork {fork}, top {top}");
            assert_eq!(disk.names().await.unwrap(), before);
        });
    }
}

#[test]
fn a_subfolder_that_cannot_be_listed_holds_up_no_other_and_counts_once_it_can() {
    Testbed::run(4, 3, async |bed| {
        let (disk, blocks) = (filed(&bed).await, long_chain(&bed.spec, u64::MAX));
        let (shelf, _) = start(&bed, &disk, &blocks).await;
        disk.1.lock().unreadable = Some(Page::of(Height(41)));
        assert!(shelf.file_at(Height(41)).await.is_none());
        settle(&bed).await;
        assert_eq!(held(&shelf), [(1, 40), (49, TOP)]);
        disk.1.lock().unreadable = None;
        settle(&bed).await;
        assert_eq!(held(&shelf), [(1, TOP)]);
    });
}

#[test]
fn other_seats_shares_are_read_from_subfolders_and_interrupt_no_claim() {
    Testbed::run(4, 3, async |bed| {
        let (disk, blocks) = (filed(&bed).await, long_chain(&bed.spec, u64::MAX));
        let (shelf, reader) = start(&bed, &disk, &blocks).await;
        seal_flat(&bed, 2, &blocks[8..16]).await;
        for _ in 0..100 {
            assert_eq!(held(&shelf), [(1, TOP)]);
            bed.host.sleep(limits::POLL_INTERVAL / 10).await;
        }
        let decoded = reader.decode_blocks(&headers(&blocks[8..16])).await.unwrap();
        assert_eq!(headers(&decoded), headers(&blocks[8..16]));
    });
}
