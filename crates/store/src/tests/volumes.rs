//! A log whose old volumes are closed answers as one that has read every segment.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use commonware_runtime::{
    Supervisor,
    deterministic::{Config, Context},
};
use tollway_host::{
    disk::{self, Cache, Disk, File, Io},
    testing::Fuse,
};
use tollway_protocol::{Block, Hash, Height};

use super::{
    Machine, TINY,
    chain::{batches, chain, child, finalization, spec, time},
    damage::{Image, image, restore},
    host,
    pages::check,
};
use crate::{INDEX_PARTITION, PARTITION, Sizes, Store, index::Paging, open::LABEL_NAME};

const PAGING: Paging =
    Paging { page_heights: 4, volume_pages: 3, newest_heights: 4, recent_pages: 2 };
const SIZES: Sizes = Sizes { paging: PAGING, ..TINY };

/// Counts the files that are opened.
struct Counting(Box<dyn Disk>, Arc<AtomicUsize>);

impl Disk for Counting {
    fn open<'a>(&'a self, name: &'a [u8]) -> Io<'a, (Arc<dyn File>, u64)> {
        self.1.fetch_add(1, Relaxed);
        self.0.open(name)
    }

    fn remove<'a>(&'a self, name: &'a [u8]) -> Io<'a, ()> {
        self.0.remove(name)
    }

    fn names(&self) -> Io<'_, Vec<Vec<u8>>> {
        self.0.names()
    }
}

fn folder(context: &Context, partition: &str) -> Box<dyn Disk> {
    disk::partition(context.child("folder"), partition)
}

/// Also tells how many segments the start opened.
async fn open(context: &Context) -> (Store, usize) {
    let opened = Arc::default();
    let blocks = Box::new(Counting(folder(context, PARTITION), Arc::clone(&opened)));
    let disks = [blocks, folder(context, INDEX_PARTITION)];
    (Store::with_volumes(disks, SIZES, host(context)).await, opened.load(Relaxed))
}

fn run<T>(machine: &mut Machine, work: impl AsyncFnOnce(Store) -> T) -> T {
    machine.boot(async |context| work(open(&context).await.0).await)
}

fn segments_in_memory(store: &Store) -> usize {
    store.log.state.lock().index.segments_in_memory()
}

async fn files(context: &Context, partition: &str) -> Image {
    let (disk, mut image) = (folder(context, partition), Image::new());
    for name in disk.names().await.unwrap().into_iter().filter(|name| name != LABEL_NAME) {
        let (file, length) = disk.open(&name).await.unwrap();
        image.push((name, file.read(0, length as usize, Cache::Keep).await.unwrap().into()));
    }
    image
}

async fn replace(disk: &dyn Disk, name: &[u8], bytes: &[u8]) {
    disk.remove(name).await.unwrap();
    disk.open(name).await.unwrap().0.write_durably(0, bytes.to_vec().into()).await.unwrap();
}

#[test]
fn neither_a_start_nor_memory_grows_with_the_history_and_every_block_is_still_found() {
    let (mut machine, blocks) = (Machine::new(), chain(600, 2, 3));
    // As an earlier release left it.
    machine.run_with(SIZES, async |store| store.keep(&blocks[..120]).await);
    let mut costs = Vec::new();
    for top in [240, 600] {
        let bytes = run(&mut machine, async |store| {
            store.keep(&blocks[store.next_height().0 as usize - 1..top]).await;
            store.bytes()
        });
        machine.boot(async |context| {
            let (store, opened) = open(&context).await;
            costs.push((opened, segments_in_memory(&store)));
            assert_eq!((store.heights(), store.proved().0), (Some((1, top as u64)), top as u64));
            assert!(store.bytes().abs_diff(bytes) < 2 * u64::from(SIZES.segment_bytes));
            assert!((Height(41)..=Height(43)).contains(&store.lowest_since(time(43))));
            for block in blocks[..top].iter().cycle().step_by(37).take(top) {
                check(&store, block).await;
            }
            store.settle().await;
            assert!(segments_in_memory(&store) < 40, "reading makes the list grow");
        });
    }
    let segments = machine.boot(async |context| files(&context, PARTITION).await.len());
    assert!(costs.iter().all(|&(opened, kept)| opened.max(kept) < 20), "{costs:?}");
    assert!(segments > 150, "{segments}");
}

#[test]
fn the_first_start_on_a_log_with_no_summaries_closes_all_its_old_volumes() {
    let sizes = Sizes { paging: Paging { recent_pages: 16, ..PAGING }, ..SIZES };
    let mut machine = Machine::new();
    machine.run_with(sizes, async |store| store.keep(&chain(120, 2, 3)).await);
    machine.boot(async |context| {
        let disks = [PARTITION, INDEX_PARTITION].map(|it| folder(&context, it));
        let store = Store::with_volumes(disks, sizes, host(&context)).await;
        store.settle().await;
        assert!(segments_in_memory(&store) < 12, "{}", segments_in_memory(&store));
    });
}

#[test]
fn pruning_removes_the_files_of_closed_volumes() {
    let (mut machine, blocks) = (Machine::new(), chain(240, 2, 3));
    run(&mut machine, async |store| store.keep(&blocks).await);
    let count = |machine: &mut Machine| {
        machine.boot(async |it| {
            (files(&it, PARTITION).await.len(), files(&it, INDEX_PARTITION).await.len())
        })
    };
    let (segments, index) = count(&mut machine);
    run(&mut machine, async |store| {
        store.prune(Height(183)).await;
        store.settle().await;
        assert_eq!(store.heights(), Some((183, 240)));
    });
    let left = count(&mut machine);
    assert!(left.0 < segments / 3 && left.1 < index / 3, "{left:?} of {segments} and {index}");
    run(&mut machine, async |store| {
        for block in &blocks[182..] {
            check(&store, block).await;
        }
    });
}

#[test]
fn pruning_above_a_gap_removes_files_and_costs_no_block_below_it() {
    // The last two have no gap, as after a wrong `first_height`.
    for (lower, from) in [(24, 30), (50, 53), (57, 61), (40, 41), (48, 49)] {
        let (mut machine, blocks) = (Machine::new(), chain(240, 2, 3));
        run(&mut machine, async |store| {
            store.keep(&blocks[4..lower]).await;
            store.keep(&blocks[from - 1..150]).await;
            // These share files with later ones.
            store.keep(&blocks[..4]).await;
            store.keep(&blocks[150..]).await;
        });
        let count =
            |machine: &mut Machine| machine.boot(async |it| files(&it, PARTITION).await.len());
        let (before, from) = (count(&mut machine), Height(from as u64));
        let check_all = async |store: &Store| {
            for block in blocks[..lower].iter().chain(&blocks[182..]) {
                assert_eq!(store.block_at(block.height()).await.unwrap().hash(), block.hash());
            }
        };
        for below in [101, 183] {
            run(&mut machine, async |store| {
                store.prune_within(from..Height(below)).await;
                store.settle().await;
                assert_eq!(store.heights(), Some((below, 240)));
                check_all(&store).await;
            });
        }
        run(&mut machine, async |store| check_all(&store).await);
        let left = count(&mut machine);
        assert!(left < before * 2 / 3, "{left} of {before} are left, from {from}");
    }
}

#[test]
fn a_file_of_another_chain_among_closed_volumes_is_refused() {
    let (mut machine, blocks) = (Machine::new(), chain(120, 2, 3));
    run(&mut machine, async |store| store.keep(&blocks).await);
    let theirs = image(&[child(blocks[28].header(), 999, batches(30, 2, 3))], 2);
    // The salt is in the rest of the name, so the file still passes its checks.
    let theirs = theirs.into_iter().filter(|(name, _)| name != LABEL_NAME);
    let later = |(name, bytes): (Vec<u8>, _)| ([&[1], &name[1..]].concat(), bytes);
    machine.boot(async |context| restore(&context, &theirs.map(later).collect()).await);
    machine.boot(async |context| {
        let (host, disks) =
            (host(&context), [PARTITION, INDEX_PARTITION].map(|it| folder(&context, it)));
        let opening = Store::with_volumes(disks, SIZES, host.clone());
        assert!(host.timeout(std::time::Duration::from_secs(60), opening).await.is_none());
        assert!(host.failure().await.contains("two chains, which differ at block 30"));
    });
}

/// For each height from `floor` up, the hash of its block if that reads, and whether its commit is finalized.
async fn view(store: &Store, floor: Height, top: usize) -> Vec<(Option<Hash>, Option<bool>)> {
    let mut all = Vec::new();
    let claimed = store.runs(floor);
    for height in (floor.0..=top as u64).map(Height) {
        let block = store.block_at(height).await.map(|block| block.hash());
        assert_eq!(block.is_some(), claimed.iter().any(|run| run.contains(&height)), "{height}");
        all.push((block, store.header(height).await.map(|(_, proof)| proof.is_some())));
    }
    all
}

/// Stores blocks in any order, some with no finalization, and some with batches that were written much earlier.
async fn store_some(store: &Store, blocks: &[Arc<Block>], pick: &impl Fn(usize) -> usize) {
    let first = [pick(blocks.len()), store.next_height().0 as usize - 1][pick(2)];
    let mut some = Vec::from_iter(blocks.iter().skip(first).take(10 + pick(60)));
    if pick(3) == 0 {
        some.reverse();
    }
    for block in &some {
        if pick(8) == 0 {
            some[pick(some.len())].batches().iter().for_each(|batch| store.stage(0, batch));
        }
        store.put((*block).clone()).await;
        store.commit(block.header(), (pick(4) > 0).then(|| finalization(block))).await;
    }
    store.settle().await;
}

#[test]
fn whatever_happens_to_the_files_a_start_finds_what_reading_them_all_would() {
    let (blocks, mut skipped) = (chain(160, 2, 3), 0);
    for seed in 0..40 {
        let mut machine = Machine::with(Config::new().with_seed(seed));
        let (mut floor, mut taken, mut old_index) = (Height(1), Image::new(), Image::new());
        for step in 0..12 {
            machine.boot(async |context| {
                let host = host(&context);
                let pick = |count: usize| host.random() as usize % count.max(1);
                let (disk, index) =
                    (folder(&context, PARTITION), folder(&context, INDEX_PARTITION));
                let (mut own, saved) =
                    (files(&context, PARTITION).await, files(&context, INDEX_PARTITION).await);
                match pick(9) {
                    0 if own.len() > 9 => {
                        taken.push(own.swap_remove(pick(own.len() - 9)));
                        disk.remove(&taken[taken.len() - 1].0).await.unwrap();
                    }
                    1 => restore(&context, &std::mem::take(&mut taken)).await,
                    2 if !saved.is_empty() => {
                        replace(&*index, &saved[pick(saved.len())].0, b"rot").await
                    }
                    3 => old_index = saved,
                    4 => {
                        for (name, _) in saved {
                            index.remove(&name).await.unwrap();
                        }
                        for (name, bytes) in &old_index {
                            replace(&*index, name, bytes).await;
                        }
                    }
                    _ => {}
                }
            });
            let (expected, segments) = machine.boot(async |context| {
                let disk = folder(&context, PARTITION);
                let log = Store::try_load(disk, SIZES, host(&context), spec()).await.unwrap();
                (view(&log.store, floor, blocks.len()).await, segments_in_memory(&log.store))
            });
            machine.boot(async |context| {
                let (store, opened) = open(&context).await;
                skipped += segments.saturating_sub(opened);
                assert_eq!(
                    view(&store, floor, blocks.len()).await,
                    expected,
                    "seed {seed}, step {step}"
                );
            });
            machine.boot(async |context| {
                let host = host(&context);
                let pick = |count: usize| host.random() as usize % count.max(1);
                // The power may go at any change to the index.
                let fuse = Fuse::new(host.clone(), pick(150));
                let disks =
                    [folder(&context, PARTITION), fuse.guard(folder(&context, INDEX_PARTITION))];
                let work = async {
                    let store = Store::with_volumes(disks, SIZES, host.clone()).await;
                    store_some(&store, &blocks[floor.0 as usize - 1..], &pick).await;
                    let before = view(&store, floor, blocks.len()).await;
                    if step > 6 && pick(3) == 0 {
                        let cut = pick(20);
                        floor = floor.plus(cut as u64);
                        store.prune(floor).await;
                        store.settle().await;
                        assert_eq!(
                            view(&store, floor, blocks.len()).await,
                            before[cut..],
                            "seed {seed}"
                        );
                    }
                };
                fuse.blows_during(work).await;
            });
        }
    }
    assert!(skipped > 2000, "only {skipped} segments were ever covered by a summary");
}
