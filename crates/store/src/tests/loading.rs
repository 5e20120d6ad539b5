//! Reads that fail, full disks, and files that were copied in from another log.

use std::{sync::Arc, time::Duration};

use commonware_runtime::{
    Storage, Supervisor,
    deterministic::{Context, FaultConfig, PartialWriteMode, WriteConfig},
};
use commonware_utils::Probability;
use tollway_host::disk::{self, Cache, Disk, DiskError, File, Io};
use tollway_protocol::{Block, Height};

use super::{
    Machine, TINY,
    chain::{batches, chain, child, spec, spec_with},
    damage::{Image, image, restore},
    host, open,
};
use crate::{
    PARTITION, Sizes, Store, Unstarted, damage,
    index::Paging,
    open::{COPY_PARTITION, LABEL_NAME, check_label, copy_label, restore_label},
};

async fn holds_all(store: &Store, blocks: &[Arc<Block>]) -> bool {
    for block in blocks {
        if store.header(block.height()).await.is_none() || !store.holds(block).await {
            return false;
        }
    }
    true
}

async fn segments(context: &Context) -> Image {
    let (disk, mut image) = (disk::partition(context.child("look"), PARTITION), Image::new());
    for name in disk.names().await.unwrap().into_iter().filter(|name| name != LABEL_NAME) {
        let (file, length) = disk.open(&name).await.unwrap();
        image.push((name, file.read(0, length as usize, Cache::Keep).await.unwrap().into()));
    }
    image.retain(|(_, bytes)| !bytes.is_empty());
    image
}

/// A disk on which one file cannot be opened, for as long as `fails` says so.
struct Failing {
    disk: Box<dyn Disk>,
    name: Vec<u8>,
    error: DiskError,
    fails: tollway_host::Watch<bool>,
}

impl Disk for Failing {
    fn open<'a>(&'a self, name: &'a [u8]) -> Io<'a, (Arc<dyn File>, u64)> {
        match name == self.name && self.fails.get() {
            true => Box::pin(async { Err(self.error.clone()) }),
            false => self.disk.open(name),
        }
    }

    fn remove<'a>(&'a self, name: &'a [u8]) -> Io<'a, ()> {
        // A new file of the same name is on other sectors.
        self.fails.update(|fails| *fails &= name != self.name);
        self.disk.remove(name)
    }

    fn names(&self) -> Io<'_, Vec<Vec<u8>>> {
        self.disk.names()
    }
}

#[test]
fn a_file_that_cannot_be_read_at_the_start_is_not_pruned_and_is_used_once_it_can_be() {
    let blocks = chain(8, 3, 3);
    let image = image(&blocks, 0);
    Machine::new().boot(async |context| {
        restore(&context, &image).await;
        let (name, fails) = (image[0].0.clone(), tollway_host::Watch::new(true));
        let disk = disk::partition(context.child("store"), PARTITION);
        let disk =
            Box::new(Failing { disk, name, error: DiskError::ReadFailed, fails: fails.clone() });
        let store = Store::on(disk, TINY, host(&context), spec()).await;
        assert!(!holds_all(&store, &blocks).await);
        store.prune(Height(1)).await;
        store.settle().await;
        fails.set(false);
        store.settle().await;
        assert!(holds_all(&store, &blocks).await, "its blocks are not back");
    });
}

/// An export would otherwise leave the last block out, and say that there is none.
#[test]
fn no_flipped_bit_hides_the_last_commit_from_a_command_that_only_looks() {
    let sound = image(&chain(3, 2, 1), 0);
    let last = sound.iter().rposition(|(name, bytes)| name != LABEL_NAME && !bytes.is_empty());
    let last = last.unwrap();
    for at in (0..sound[last].1.len()).step_by(13) {
        let mut image = sound.clone();
        image[last].1[at] ^= 1;
        Machine::new().boot(async |context| {
            restore(&context, &image).await;
            let disk = |_: &str| disk::partition(context.child("store"), PARTITION);
            let (_, top) = Store::open_read_only(disk, host(&context), spec()).await;
            assert_eq!(top, Height(3), "with byte {at} damaged");
        });
    }
}

#[test]
fn a_command_that_only_looks_refuses_a_log_with_a_file_of_which_nothing_is_left() {
    let sound = image(&chain(3, 2, 1), 0);
    let last = sound.iter().rposition(|(name, bytes)| name != LABEL_NAME && !bytes.is_empty());
    let last = last.unwrap();
    for has_bad_header in [false, true] {
        let mut image = sound.clone();
        image[last].1.fill(0);
        Machine::new().boot(async |context| {
            restore(&context, &image).await;
            let (host, name) = (host(&context), &image[last].0);
            let disk = |_: &str| -> Box<dyn Disk> {
                let disk = disk::partition(context.child("store"), PARTITION);
                let error = DiskError::BlobCorrupt(String::new(), String::new(), String::new());
                let fails = tollway_host::Watch::new(has_bad_header);
                Box::new(Failing { disk, name: name.clone(), error, fails })
            };
            let opening = Store::open_read_only(disk, host.clone(), spec());
            assert!(host.timeout(Duration::from_secs(60), opening).await.is_none(), "it is opened");
            assert!(host.failure().await.contains(&hex::encode(name)));
        });
    }
}

#[test]
fn a_label_that_cannot_be_read_is_named() {
    let image = image(&chain(1, 1, 1), 0);
    Machine::new().boot(async |context| {
        restore(&context, &image).await;
        let disk = disk::partition(context.child("store"), PARTITION);
        let (name, fails) = (LABEL_NAME.into(), tollway_host::Watch::new(true));
        let disk = Failing { disk, name, error: DiskError::ReadFailed, fails };
        let error = check_label(&disk, spec().id()).await.unwrap_err().to_string();
        assert!(error.contains(&format!("{PARTITION}/{}", hex::encode(LABEL_NAME))), "{error}");
    });
}

#[test]
fn what_could_not_be_read_for_a_while_is_back_once_it_can_be() {
    let (mut machine, blocks) = (Machine::new(), chain(4, 2, 3));
    machine.run(async |store| store.keep(&blocks).await);
    machine.boot(async |context| {
        let store = open(&context, TINY).await;
        let faults = context.storage_fault_config();
        faults.write().read_rate = Probability::new(1, 1);
        assert!(!store.holds(&blocks[0]).await && store.header(Height(3)).await.is_none());
        store.settle().await;
        assert_eq!(store.gaps(Height(1)).len(), 2, "peers would not be asked for them");
        faults.write().read_rate = None;
        store.settle().await;
        assert_eq!(store.heights(), Some((1, 4)));
        assert!(holds_all(&store, &blocks).await);
    });
}

#[test]
fn damage_that_was_found_is_still_a_gap_after_a_restart_until_it_is_repaired() {
    let (mut machine, blocks) = (Machine::new(), chain(6, 2, 3));
    let open = async |context: &Context| {
        Store::open(context.child("store"), host(context), spec(), None).await
    };
    machine.boot(async |context| open(&context).await.keep(&blocks).await);
    machine.boot(async |context| {
        let store = open(&context).await;
        store.settle().await;
        let places = {
            let index = &store.log.state.lock().index;
            let (block, commit) = (index.block(blocks[1].hash()), index.committed(Height(4)));
            [block.unwrap().contents, commit.unwrap().record.unwrap()]
                .map(|address| (index.segment(address.segment).unwrap(), address.range().end - 1))
        };
        for (name, offset) in places {
            let (file, offset) = (store.log.file(name).await.unwrap(), offset as u64);
            let byte = file.read(offset, 1, Cache::Keep).await.unwrap()[0];
            file.write_durably(offset, vec![!byte].into()).await.unwrap();
        }
        assert!(!store.holds(&blocks[1]).await && store.header(Height(4)).await.is_none());
        store.settle().await;
    });
    for _ in 0..2 {
        machine.boot(async |context| {
            let store = open(&context).await;
            assert_eq!(store.gaps(Height(1)), [2, 4].map(|it| Height(it)..=Height(it)));
            store.settle().await;
        });
    }
    // Each file in turn cannot be read as the node starts.
    for (name, _) in machine.boot(async |context| segments(&context).await) {
        machine.boot(async |context| {
            let (fails, error) = (tollway_host::Watch::new(true), DiskError::ReadFailed);
            let disk = disk::partition(context.child("store"), PARTITION);
            let disk = Box::new(Failing { disk, name, error, fails: fails.clone() });
            let loaded = Store::try_load(disk, Sizes::REAL, host(&context), spec()).await.unwrap();
            let marks = Some(disk::partition(context.child("marks"), damage::PARTITION));
            let store = Unstarted { marks, ..loaded }.start().await;
            store.settle().await;
            fails.set(false);
            store.settle().await;
            store.settle().await;
            assert_eq!(store.gaps(Height(1)), [2, 4].map(|it| Height(it)..=Height(it)));
        });
    }
    machine.boot(async |context| open(&context).await.keep(&blocks).await);
    machine.boot(async |context| {
        assert!(disk::names(&context, damage::PARTITION).await.unwrap().is_empty());
        let store = open(&context).await;
        assert!(holds_all(&store, &blocks).await && store.gaps(Height(1)).is_empty());
    });
}

/// Each read of a bad sector can take seconds.
#[test]
fn a_start_reads_no_marked_block_and_a_sound_one_is_soon_back() {
    let (mut machine, blocks) = (Machine::new(), chain(6, 2, 3));
    machine.run(async |store| store.keep(&blocks).await);
    machine.boot(async |context| {
        let marks = disk::partition(context.child("marks"), damage::PARTITION);
        for name in [&3_u64.to_be_bytes()[..], &99_u64.to_be_bytes(), b"stray"] {
            marks.open(name).await.unwrap();
        }
        let store = Store::open(context.child("store"), host(&context), spec(), None).await;
        assert_eq!(store.gaps(Height(1)), [Height(3)..=Height(3)], "it cannot know yet");
        store.settle().await;
        assert!(store.gaps(Height(1)).is_empty() && holds_all(&store, &blocks).await);
        assert_eq!(marks.names().await.unwrap(), [b"stray"]);
    });
}

/// A `choice` that gives up the last block would otherwise be signed.
#[test]
fn stale_marks_do_not_hide_the_last_blocks_from_a_start() {
    let (mut machine, blocks) = (Machine::new(), chain(6, 2, 3));
    machine.run(async |store| store.keep(&blocks).await);
    machine.boot(async |context| {
        let marks = disk::partition(context.child("marks"), damage::PARTITION);
        for height in 4..=6_u64 {
            marks.open(&height.to_be_bytes()).await.unwrap();
        }
        let store = Store::open(context.child("store"), host(&context), spec(), None).await;
        assert_eq!(store.history().map(|kept| *kept.end()), Some(Height(6)));
        assert_eq!(store.header(Height(6)).await.unwrap().0, *blocks[5].header());
    });
}

/// A disk that takes a second to open a file.
struct Slow(Box<dyn Disk>, tollway_host::Host);

impl Disk for Slow {
    fn open<'a>(&'a self, name: &'a [u8]) -> Io<'a, (Arc<dyn File>, u64)> {
        Box::pin(async {
            self.1.sleep(Duration::from_secs(1)).await;
            self.0.open(name).await
        })
    }

    fn remove<'a>(&'a self, name: &'a [u8]) -> Io<'a, ()> {
        self.0.remove(name)
    }

    fn names(&self) -> Io<'_, Vec<Vec<u8>>> {
        self.0.names()
    }
}

#[test]
fn a_file_counts_as_unreadable_while_it_is_tried_again() {
    let image = image(&chain(8, 3, 3), 0);
    Machine::new().boot(async |context| {
        restore(&context, &image).await;
        let (name, fails, host) =
            (image[0].0.clone(), tollway_host::Watch::new(true), host(&context));
        let disk = disk::partition(context.child("store"), PARTITION);
        let disk = Failing { disk, name, error: DiskError::ReadFailed, fails: fails.clone() };
        let disk = Box::new(Slow(Box::new(disk), host.clone()));
        let store = Store::on(disk, TINY, host.clone(), spec()).await;
        for _ in 0..100 {
            assert!(store.may_have_lost(Height(1)));
            host.sleep(Duration::from_millis(100)).await;
        }
        fails.set(false);
        store.settle().await;
        assert!(!store.may_have_lost(Height(1)));
    });
}

#[test]
fn a_logs_label_that_cannot_be_read_is_written_again_from_its_copy() {
    Machine::new().boot(async |context| {
        restore(&context, &image(&chain(1, 1, 1), 0)).await;
        let copies = disk::partition(context.child("copies"), COPY_PARTITION);
        copy_label(&*copies, spec().id()).await.unwrap();
        let disk = disk::partition(context.child("store"), PARTITION);
        let (name, fails) = (LABEL_NAME.into(), tollway_host::Watch::new(true));
        let disk = Failing { disk, name, error: DiskError::ReadFailed, fails };
        let restored = restore_label(&disk, &*copies, spec().id()).await;
        assert!(restored.is_ok(), "its copy says whose log it is");
        assert!(check_label(&disk, spec().id()).await.unwrap());
    });
}

#[test]
fn another_networks_file_is_neither_believed_nor_changed() {
    let mut machine = Machine::new();
    machine.boot(async |context| {
        let store = Store::open(context.child("store"), host(&context), spec_with(999), None).await;
        store.keep(&chain(3, 2, 3)).await;
    });
    let foreign = machine.boot(async |context| segments(&context).await);
    Machine::new().boot(async |context| {
        restore(&context, &foreign).await;
        let (host, before) = (host(&context), context.storage_audit());
        let opening = Store::open(context.child("store"), host.clone(), spec(), None);
        assert!(host.timeout(Duration::from_secs(60), opening).await.is_none(), "it is relabelled");
        assert!(host.failure().await.contains("label is missing"));
        assert_eq!(context.storage_audit(), before);
    });
    let mut machine = Machine::new();
    machine.run(async |store| store.settle().await);
    machine.boot(async |context| restore(&context, &foreign).await);
    machine.run(async |store| {
        assert_eq!(store.heights(), None);
        store.prune(Height(9)).await;
    });
    assert_eq!(machine.boot(async |context| segments(&context).await), foreign);
}

#[test]
fn a_log_that_is_all_overwritten_is_opened_only_by_its_own_network_and_left_alone() {
    for (spec, is_own) in [(spec(), true), (spec_with(999), false)] {
        let mut machine = Machine::new();
        machine.boot(async |context| {
            let store =
                Store::open(context.child("store"), host(&context), self::spec(), None).await;
            store.keep(&chain(3, 2, 3)).await;
        });
        let overwritten = machine.boot(async |context| {
            let disk = disk::partition(context.child("damage"), PARTITION);
            for name in disk.names().await.unwrap() {
                let (file, length) = disk.open(&name).await.unwrap();
                file.write_durably(0, vec![7; length as usize].into()).await.unwrap();
            }
            segments(&context).await
        });
        machine.boot(async |context| {
            let host = host(&context);
            let opening = Store::open(context.child("store"), host.clone(), spec, None);
            assert_eq!(host.timeout(Duration::from_secs(60), opening).await.is_some(), is_own);
        });
        assert_eq!(machine.boot(async |context| segments(&context).await), overwritten);
    }
}

#[test]
fn a_backup_that_is_copied_into_a_used_log_is_read_whole() {
    // So many batches that a block's are in several files.
    let blocks = chain(8, 20, 3);
    for seed in 1..=4 {
        let mut machine = Machine::new();
        for image in [image(&blocks[..4], seed), image(&blocks[4..], seed + 10)] {
            machine.boot(async |context| restore(&context, &image).await);
        }
        machine.run(async |store| {
            assert!(holds_all(&store, &blocks).await, "a file is ignored");
            store.prune(Height(3)).await;
        });
        assert!(machine.run(async |store| holds_all(&store, &blocks[2..]).await));
    }
}

#[test]
fn damage_to_one_of_two_logs_hides_no_block_of_the_other() {
    let blocks = chain(12, 3, 3);
    let paging = Paging { page_heights: 2, volume_pages: 4, newest_heights: 2, recent_pages: 1 };
    let both = [image(&blocks, 1), image(&blocks, 2)].concat();
    for (file, (_, bytes)) in both.iter().enumerate().filter(|(_, it)| it.0 != LABEL_NAME) {
        for at in (0..bytes.len()).step_by(211) {
            let (mut machine, mut damaged) = (Machine::new(), both.clone());
            damaged[file].1[at] ^= 1;
            machine.boot(async |context| restore(&context, &damaged).await);
            let is_whole = machine
                .run_with(Sizes { paging, ..TINY }, async |store| holds_all(&store, &blocks).await);
            assert!(is_whole, "byte {at} of file {file}");
        }
    }
}

#[test]
fn files_of_two_chains_are_refused_and_left_alone() {
    let ours = chain(2, 2, 3);
    let rival = child(ours[0].header(), 9, batches(9, 2, 3));
    let theirs = [child(rival.header(), 10, batches(10, 2, 3))];
    let mut machine = Machine::new();
    for image in [image(&ours, 1), image(&theirs, 2)] {
        machine.boot(async |context| restore(&context, &image).await);
    }
    machine.boot(async |context| {
        let (host, before) = (host(&context), context.storage_audit());
        let opening = Store::open(context.child("store"), host.clone(), spec(), None);
        assert!(host.timeout(Duration::from_secs(60), opening).await.is_none());
        assert!(host.failure().await.contains("two chains, which differ at block 2"));
        assert_eq!(context.storage_audit(), before);
    });
}

#[test]
fn a_log_can_be_pruned_on_a_disk_that_takes_no_write() {
    let (mut machine, blocks) = (Machine::new(), chain(12, 3, 3));
    machine.run_with(TINY, async |store| store.keep(&blocks).await);
    machine.boot(async |context| {
        let (always, mode) = (Probability::new(1, 1).unwrap(), PartialWriteMode::Prefix);
        let full = WriteConfig { failure_rate: always, retention_rate: always, mode };
        *context.storage_fault_config().write() = FaultConfig::default().write(full);
        let before = context.scan(PARTITION).await.unwrap().len();
        let log = Store::load(context.child("store"), host(&context), spec(), None).await;
        log.store.prune(Height(10)).await;
        assert!(context.scan(PARTITION).await.unwrap().len() < before);

        *context.storage_fault_config().write() = FaultConfig::default();
        assert!(holds_all(&log.start().await, &blocks[9..]).await);
    });
}

#[test]
fn a_file_that_a_full_disk_left_without_its_header_does_not_stop_the_loading() {
    let blocks = chain(4, 3, 3);
    let image = image(&blocks, 0);
    Machine::new().boot(async |context| {
        restore(&context, &image).await;
        let (name, _) = image.iter().find(|(_, bytes)| bytes.is_empty()).unwrap().clone();
        let disk = disk::partition(context.child("store"), PARTITION);
        let (error, fails) = (DiskError::WriteFailed, tollway_host::Watch::new(true));
        let disk = Box::new(Failing { disk, name, error, fails });
        let log = Store::try_load(disk, TINY, host(&context), spec()).await.unwrap();
        assert!(holds_all(&log.store, &blocks).await);
    });
}

#[test]
fn a_label_that_cannot_be_read_is_not_replaced() {
    Machine::new().boot(async |context| {
        restore(&context, &image(&chain(1, 3, 3), 0)).await;
        let (disk, before) =
            (disk::partition(context.child("store"), PARTITION), context.storage_audit());
        let (name, fails) = (LABEL_NAME.to_vec(), tollway_host::Watch::new(true));
        let disk = Box::new(Failing { disk, name, error: DiskError::ReadFailed, fails });
        assert!(Store::try_load(disk, TINY, host(&context), spec()).await.is_err());
        assert_eq!(context.storage_audit(), before);
    });
}

/// A disk, or a file of it, whose syncs never end once `hangs` says so.
struct Hanging<T>(T, tollway_host::Watch<bool>);

impl Disk for Hanging<Box<dyn Disk>> {
    fn open<'a>(&'a self, name: &'a [u8]) -> Io<'a, (Arc<dyn File>, u64)> {
        Box::pin(async {
            let (file, length) = self.0.open(name).await?;
            Ok((Arc::new(Hanging(file, self.1.clone())) as Arc<dyn File>, length))
        })
    }

    fn remove<'a>(&'a self, name: &'a [u8]) -> Io<'a, ()> {
        self.0.remove(name)
    }

    fn names(&self) -> Io<'_, Vec<Vec<u8>>> {
        self.0.names()
    }
}

impl File for Hanging<Arc<dyn File>> {
    fn read(&self, offset: u64, length: usize, cache: Cache) -> Io<'_, bytes::Bytes> {
        self.0.read(offset, length, cache)
    }

    fn write(&self, offset: u64, parts: Vec<bytes::Bytes>, cache: Cache) -> Io<'_, ()> {
        self.0.write(offset, parts, cache)
    }

    fn write_durably(&self, offset: u64, bytes: bytes::Bytes) -> Io<'_, ()> {
        if self.1.get() { self.sync() } else { self.0.write_durably(offset, bytes) }
    }

    fn sync(&self) -> Io<'_, ()> {
        if self.1.get() { Box::pin(std::future::pending()) } else { self.0.sync() }
    }
}

#[test]
fn a_sync_that_hangs_is_seen_whoever_asked_for_it() {
    let blocks = chain(2, 1, 1);
    Machine::new().boot(async |context| {
        let (host, hangs) = (host(&context), tollway_host::Watch::new(false));
        let disk = Hanging(disk::partition(context.child("store"), PARTITION), hangs.clone());
        let store = Store::on(Box::new(disk), TINY, host.clone(), spec()).await;
        store.put(blocks[0].clone()).await;
        store.settle().await;
        assert!(store.disk_waits().longest().is_zero());
        hangs.set(true);
        let patience = Duration::from_secs(20);
        assert_eq!(host.timeout(patience, store.put(blocks[1].clone())).await, None);
        assert!(store.disk_waits().longest() > patience / 2);
    });
}
