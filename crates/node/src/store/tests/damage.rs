//! Flipped bits, cut and deleted files, and logs that are not ours.

use std::{fs, path::Path, sync::Arc, time::Duration};

use commonware_runtime::{Runner, Supervisor, tokio as real};
use tollway_protocol::{Block, Height, Position};

use super::{
    Machine, TINY,
    chain::{chain, finalization, network, network_with, transfer},
    host, open,
};
use crate::{
    limits::STORE_IDLE_FILES_MAX,
    store::{
        Search, Sizes, Store,
        disk::{Cache, Disk, PARTITION},
        format::{FORMAT_VERSION, LABEL_NAME, Label},
    },
};

type Image = Vec<(Vec<u8>, Vec<u8>)>;

/// The name and bytes of every file, after `blocks` were staged, stored and committed.
fn image(blocks: &[Arc<Block>]) -> Image {
    let mut machine = Machine::new();
    machine.run_with(TINY, async |store| {
        for block in blocks {
            block.batches()[1..].iter().for_each(|batch| store.stage(batch));
            store.settle().await;
            store.keep(std::slice::from_ref(block)).await;
        }
    });
    machine.boot(async |context| {
        let mut names = context.names().await.unwrap();
        names.sort();
        let mut image = Image::new();
        for name in names {
            let (file, length) = context.open(&name).await.unwrap();
            image.push((name, file.read(0, length as usize, Cache::Keep).await.unwrap().into()));
        }
        image
    })
}

async fn restore(disk: &impl Disk, image: &Image) {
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
    let image = image(&blocks);
    assert!(image.iter().filter(|(_, bytes)| !bytes.is_empty()).count() >= 3);
    let mut harmful = 0;
    for (file, (_, bytes)) in image.iter().enumerate() {
        // Every field of a frame but the kind is at least this wide, and `records` flips them all.
        for place in (0..bytes.len()).step_by(4) {
            let mut damaged = image.clone();
            damaged[file].1[place] ^= 1 << (place / 4 % 8);
            let lost = survive(&damaged, &blocks);
            assert!(lost <= 1, "byte {place} of file {file} cost {lost} heights");
            harmful += lost;
        }
    }
    assert!(harmful > 1000);
}

#[test]
fn a_cut_or_deleted_file_reads_as_missing_and_can_be_repaired() {
    let blocks = chain(6, 3, 3);
    let image = image(&blocks);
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
        (Label { version: FORMAT_VERSION + 1, network: network().id() }, "in data format 2"),
        (Label { version: FORMAT_VERSION, network: network_with(999).id() }, "another network"),
    ];
    for (label, complaint) in labels {
        Machine::new().boot(async |context| {
            restore(&context, &vec![(LABEL_NAME.to_vec(), label.to_bytes())]).await;
            let (host, before) = (host(&context), context.storage_audit());
            let opening = Store::open(context.child("store"), host.clone(), network());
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

/// Ends with a block of its own, whose sync covers the commits.
async fn keep_now(store: &Store, blocks: &[Arc<Block>], view: u64) {
    for block in blocks {
        block.batches().iter().for_each(|batch| store.stage(batch));
        store.put(block.clone()).await;
        store.commit(block.header(), Some(finalization(block))).await;
    }
    store.put(super::chain::child(blocks[blocks.len() - 1].header(), view, vec![], &[])).await;
}

#[test]
fn real_files_survive_damage_even_to_the_runtimes_own_header() {
    let sizes = Sizes { segment_bytes: 200_000, staged_write_bytes: 150_000 };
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
        let files = fs::read_dir(folder.path().join(PARTITION)).unwrap();
        let mut files: Vec<_> = files.map(|file| file.unwrap().path()).collect();
        files.sort();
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
fn reads_that_race_with_pruning_lose_nothing_else_and_keep_few_files_open() {
    let (folder, blocks) = (tempfile::tempdir().unwrap(), chain(150, 2, 40));
    on_real_files(folder.path(), TINY, async |store| keep_now(&store, &blocks, 1).await);
    let files = || fs::read_dir(folder.path().join(PARTITION)).unwrap().count();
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
