//! Flipped bits, cut and deleted files, and logs that are not ours.

use std::{
    fs,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use commonware_runtime::{Runner, Supervisor, deterministic::Config, tokio as real};
use commonware_utils::Probability;
use tollway_host::{
    Runtime,
    disk::{self, Cache},
};
use tollway_protocol::{Block, Header, Height, Position};

use super::{
    Machine, TINY,
    chain::{batches, chain, child, finalization, spec, spec_with, transfer},
    host, open,
};
use crate::{
    PARTITION, Search, Sizes, Store,
    limits::{SCRUB_PAUSE_MAX, STORE_IDLE_FILES_MAX},
    open::{FORMAT_VERSION, LABEL_NAME, Label},
};

pub type Image = Vec<(Vec<u8>, Vec<u8>)>;

/// The name and bytes of every file, after `blocks` were staged, stored and committed.
pub fn image(blocks: &[Arc<Block>], seed: u64) -> Image {
    let mut machine = Machine::with(Config::new().with_seed(seed));
    machine.run_with(TINY, async |store| {
        for block in blocks {
            block.batches()[1..].iter().for_each(|batch| store.stage(0, batch));
            store.settle().await;
            store.keep(std::slice::from_ref(block)).await;
        }
    });
    machine.boot(async |context| {
        let (disk, mut image) = (disk::partition(context, PARTITION), Image::new());
        for name in disk.names().await.unwrap() {
            let (file, length) = disk.open(&name).await.unwrap();
            image.push((name, file.read(0, length as usize, Cache::Keep).await.unwrap().into()));
        }
        image
    })
}

pub async fn restore(context: &impl Runtime, image: &Image) {
    let disk = disk::partition(context.child("restore"), PARTITION);
    for (name, bytes) in image {
        let (file, _) = disk.open(name).await.unwrap();
        file.write(0, vec![bytes.clone().into()], Cache::Keep).await.unwrap();
        file.sync().await.unwrap();
    }
}

/// Checks that no answer is wrong and that history has only what is whole. Tells how much is not.
async fn audit(store: &Store, blocks: &[Arc<Block>]) -> usize {
    let mut whole = Vec::new();
    for block in blocks {
        let height = block.height();
        let found = Search::Found(Position { height, index: 4 });
        let search = store.find(&transfer(height.0, 4)).await;
        // A lost end of the log cannot be told from one that was never written.
        let is_above_all = store.height_at(block.header().time).is_none();
        assert!(search == found || search == Search::Pruned || is_above_all, "{search:?}");
        if let Some(batches) = store.batches(block.hash(), &[1]).await {
            assert_eq!(batches, [block.batches()[1].bytes().clone()]);
        }
        let commit = store.header(height).await;
        let expected = (block.header().clone(), Some(finalization(block)));
        assert!(commit.as_ref().is_none_or(|commit| *commit == expected));
        if store.holds(block).await && commit.is_some() {
            whole.push(height.0);
        }
    }
    let run = whole.chunk_by(|low, high| low + 1 == *high).last();
    assert_eq!(store.heights(), run.map(|run| (run[0], run[run.len() - 1])));
    blocks.len() - whole.len()
}

/// Tells how many heights the damage cost, having checked that storing them again repairs it.
fn survive(image: &Image, blocks: &[Arc<Block>]) -> usize {
    let mut machine = Machine::new();
    machine.boot(async |context| restore(&context, image).await);
    let lost = machine.run_with(TINY, async |store| audit(&store, blocks).await);
    // After a restart, so that the repair has to find the damage for itself.
    machine.run_with(TINY, async |store| store.keep(blocks).await);
    assert_eq!(machine.run_with(TINY, async |store| audit(&store, blocks).await), 0);
    lost
}

#[test]
fn a_flipped_bit_anywhere_costs_at_most_one_height_and_can_be_repaired() {
    let blocks = chain(4, 3, 3);
    let image = image(&blocks, 0);
    assert!(image.iter().filter(|(_, bytes)| !bytes.is_empty()).count() >= 3);
    let mut harmful = 0;
    for (file, (_, bytes)) in image.iter().enumerate() {
        // Every field of a frame but the kind is at least this wide, and `records` flips them all.
        for at in (0..bytes.len()).step_by(4) {
            let mut damaged = image.clone();
            damaged[file].1[at] ^= 1 << (at / 4 % 8);
            let lost = survive(&damaged, &blocks);
            assert!(lost <= 1, "byte {at} of file {file} cost {lost} heights");
            harmful += lost;
        }
    }
    assert!(harmful > 1000);
}

#[test]
fn damage_that_nobody_asks_about_becomes_a_gap() {
    let blocks = chain(12, 3, 3);
    let mut damaged = image(&blocks, 0);
    let batch = blocks[4].batches()[1].bytes();
    let (file, at) = damaged
        .iter_mut()
        .find_map(|(_, file)| {
            file.windows(batch.len()).position(|it| it == batch).map(|at| (file, at))
        })
        .unwrap();
    file[at] ^= 1;
    let mut machine = Machine::new();
    machine.boot(async |context| restore(&context, &damaged).await);
    machine.run_with(TINY, async |store| {
        assert_eq!(store.gaps(Height(1)), []);
        store.log.host.timeout(13 * SCRUB_PAUSE_MAX, store.clone().scrub()).await;
        assert_eq!(store.gaps(Height(1)), [Height(5)..=Height(5)]);
    });
}

#[test]
fn a_cut_or_deleted_file_reads_as_missing_and_can_be_repaired() {
    let blocks = chain(6, 3, 3);
    let image = image(&blocks, 0);
    let mut harmful = 0;
    for (file, (_, bytes)) in image.iter().enumerate() {
        for length in (0..bytes.len()).step_by(97) {
            let mut damaged = image.clone();
            damaged[file].1.truncate(length);
            harmful += survive(&damaged, &blocks);
        }
        let mut damaged = image.clone();
        damaged.remove(file);
        harmful += survive(&damaged, &blocks);
    }
    assert!(harmful > 100);
}

#[test]
fn a_log_of_another_version_or_network_is_refused_and_left_alone() {
    let labels = [
        (Label { version: FORMAT_VERSION + 1, network: spec().id() }, "in data format 7"),
        (Label { version: 2, network: spec_with(999).id() }, "in data format 2"),
        (Label { version: FORMAT_VERSION, network: spec_with(999).id() }, "another network"),
    ];
    for (label, complaint) in labels {
        Machine::new().boot(async |context| {
            restore(&context, &vec![(LABEL_NAME.to_vec(), label.to_bytes())]).await;
            let (host, before) = (host(&context), context.storage_audit());
            let opening = Store::open(context.child("store"), host.clone(), spec(), None);
            assert!(host.timeout(Duration::from_secs(60), opening).await.is_none());
            assert!(host.failure().await.contains(complaint));
            assert_eq!(context.storage_audit(), before);
        });
    }
}

fn on_real_files<T>(folder: &Path, sizes: Sizes, work: impl AsyncFnOnce(Store) -> T) -> T {
    let runner = real::Runner::new(real::Config::new().with_storage_directory(folder));
    runner.start(|context| async move { work(open(&context, sizes).await).await })
}

/// The segments in order, and then the label.
fn files(folder: &Path) -> Vec<PathBuf> {
    let files = fs::read_dir(folder.join(PARTITION)).unwrap();
    let mut files: Vec<_> = files.map(|file| file.unwrap().path()).collect();
    files.sort();
    files
}

/// Ends with a block of its own, whose sync covers the commits.
async fn keep_now(store: &Store, blocks: &[Arc<Block>], view: u64) {
    for block in blocks {
        block.batches().iter().for_each(|batch| store.stage(0, batch));
        store.put(block.clone()).await;
        store.commit(block.header(), Some(finalization(block))).await;
    }
    store.put(child(blocks[blocks.len() - 1].header(), view, vec![])).await;
}

#[test]
fn real_files_survive_damage_even_to_the_runtimes_own_header() {
    let sizes = Sizes { segment_bytes: 200_000, staged_write_bytes: 150_000, ..Sizes::REAL };
    let blocks = chain(8, 4, 500);
    let harms: [fn(&mut Vec<u8>); 6] = [
        |bytes| bytes[0] ^= 1,
        |bytes| bytes[5] ^= 1,
        |bytes| bytes[7] ^= 1,
        |bytes| bytes[2000] ^= 1,
        |bytes| bytes.truncate(10),
        |bytes| *bytes.iter_mut().take(50_000).last().unwrap() ^= 1,
    ];
    for harm in harms {
        let folder = tempfile::tempdir().unwrap();
        on_real_files(folder.path(), sizes, async |store| keep_now(&store, &blocks, 1).await);
        let files = files(folder.path());
        let (first_segment, label) = (&files[0], files.last().unwrap());
        for file in [first_segment, label] {
            let mut bytes = fs::read(file).unwrap();
            harm(&mut bytes);
            fs::write(file, bytes).unwrap();
        }
        on_real_files(folder.path(), sizes, async |store| {
            assert!((1..blocks.len()).contains(&audit(&store, &blocks).await));
            keep_now(&store, &blocks, 2).await;
        });
        let lost = on_real_files(folder.path(), sizes, async |store| audit(&store, &blocks).await);
        assert_eq!(lost, 0);
    }
}

#[test]
#[expect(clippy::disallowed_methods, reason = "the race is between real threads")]
fn reads_that_race_with_pruning_lose_nothing_else_and_keep_few_files_open() {
    let (folder, blocks) = (tempfile::tempdir().unwrap(), chain(150, 2, 40));
    on_real_files(folder.path(), TINY, async |store| keep_now(&store, &blocks, 1).await);
    let files = || files(folder.path()).len();
    let files_before = files();
    assert!(files_before > 2 * STORE_IDLE_FILES_MAX);
    on_real_files(folder.path(), TINY, async |store| {
        let read = |reader: usize| {
            let (store, blocks) = (store.clone(), blocks.clone());
            tokio::spawn(async move {
                for block in blocks.iter().cycle().step_by(reader * 6 + 1).take(300) {
                    let batches = store.batches(block.hash(), &[0]).await;
                    assert!(batches.is_some() || block.height() < Height(100));
                    assert!(batches.is_none_or(|read| read[0] == block.batches()[0].bytes()));
                    assert_ne!(store.find(&transfer(block.height().0, 0)).await, Search::Absent);
                }
            })
        };
        let readers: Vec<_> = (0..4).map(read).collect();
        for below in 1..=100 {
            store.prune(Height(below)).await;
        }
        futures::future::try_join_all(readers).await.unwrap();
        assert_eq!(store.heights(), Some((100, 150)));
        assert_eq!(audit(&store, &blocks[99..]).await, 0);
        assert!(store.log.files.open_count() <= STORE_IDLE_FILES_MAX + 1);
    });
    assert!(files() < files_before * 2 / 3);
}

#[test]
fn damage_to_a_batch_written_in_this_run_is_repaired_in_this_run() {
    let (folder, blocks) = (tempfile::tempdir().unwrap(), chain(100, 1, 5));
    on_real_files(folder.path(), Sizes::REAL, async |store| {
        keep_now(&store, &blocks, 1).await;
        let file = &files(folder.path())[0];
        let signature = fs::read(file).unwrap().windows(64).position(|bytes| bytes == [7; 64]);
        let file = fs::OpenOptions::new().write(true).open(file).unwrap();
        file.write_all_at(&[0], signature.unwrap() as u64).unwrap();
        assert!(!store.holds(&blocks[0]).await);
        assert_eq!(store.heights(), Some((2, 100)));
        store.put(blocks[0].clone()).await;
        assert_eq!(store.heights(), Some((1, 100)));
    });
    assert!(on_real_files(folder.path(), Sizes::REAL, async |store| store.holds(&blocks[0]).await));
}

#[test]
fn files_from_another_copy_of_the_log_never_pass_for_ours() {
    let ours = chain(4, 20, 3);
    let rival = |block: &Arc<Block>| {
        let parent = Header { height: block.height().minus(1), ..block.header().clone() };
        child(&parent, 1, batches(block.height().0 + 50, 20, 3))
    };
    let theirs: Vec<_> = ours.iter().map(rival).collect();
    let (our_image, their_image) = (image(&ours, 1), image(&theirs, 2));
    let (mut whole, mut lost) = (0, 0);
    for (file, foreign) in their_image.into_iter().enumerate().take(our_image.len() - 1) {
        let mut mixed = our_image.clone();
        mixed[file] = foreign;
        let mut machine = Machine::new();
        machine.boot(async |context| restore(&context, &mixed).await);
        machine.run(async |store| {
            for block in &ours {
                let read = store.batches(block.hash(), &Vec::from_iter(0..20)).await;
                let written = block.batches().iter().map(|batch| batch.bytes());
                *if read.is_some() { &mut whole } else { &mut lost } += 1;
                assert!(read.is_none_or(|read| read.iter().eq(written)));
            }
        });
    }
    assert!(whole > 0 && lost > 0, "{whole} blocks were read, and {lost} were missing");
}

#[test]
fn a_file_that_cannot_be_opened_for_a_moment_is_not_given_up() {
    let (mut machine, blocks) = (Machine::new(), chain(100, 2, 40));
    machine.run_with(TINY, async |store| store.keep(&blocks).await);
    machine.boot(async |context| {
        let store = open(&context, TINY).await;
        store.settle().await;
        let faults = context.storage_fault_config();
        faults.write().open_rate = Probability::new(1, 1);
        let relent = async {
            store.log.host.sleep(Duration::from_secs(1)).await;
            faults.write().open_rate = None;
        };
        assert!(futures::join!(store.holds(&blocks[0]), relent).0);
    });
}
