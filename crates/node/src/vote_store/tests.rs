use std::time::Duration;

use commonware_runtime::{
    Supervisor,
    deterministic::{Config, Context, FaultConfig, PartialWriteMode, Runner, WriteConfig},
};
use commonware_utils::Probability;
use tollway_host::{
    Host, Workers,
    disk::{self, Cache, is_damage},
    testing::Fuse,
};

use super::*;
use crate::limits::JOURNAL_FILE_BYTES;

const FOLDER: &str = "votes";
const SYNCS: u64 = 12;

fn host(context: &Context) -> Host {
    Host::new(context.child("host"), Workers::Simulated(Arc::new(|_| Duration::ZERO)))
}

fn folder(context: &Context) -> Box<dyn Disk> {
    disk::partition(context.child("folder"), FOLDER)
}

fn open(context: &Context) -> VoteStore {
    VoteStore::on_disk(folder(context), DiskWaits::new(host(context)))
}

/// Runs `work`, and then cuts the power.
fn boot<T>(machine: Runner, work: impl AsyncFnOnce(Context) -> T) -> (T, Runner) {
    let (output, checkpoint) = machine.start_and_recover(|context| work(context));
    (output, checkpoint.into())
}

/// A journal after so many syncs. Each view gets two, and the last three views are kept. View 3 is longer
/// than the journal's files.
fn after(syncs: u64) -> Views {
    let mut views = Views::new();
    for sync in 0..syncs {
        let view = sync / 2;
        let length = if view == 3 { JOURNAL_FILE_BYTES + sync } else { 200 + 100 * sync };
        let mut file = vec![sync as u8 + 1; length as usize];
        file.extend([0; 1000].into_iter().chain([view as u8]));
        views.insert(view, file);
        views.retain(|&old, _| old + 3 > view);
    }
    views
}

/// Goes on from `synced` syncs, and counts each one that ends.
async fn vote(store: &VoteStore, synced: &mut u64, until: u64) {
    while *synced < until {
        let mut next = after(*synced + 1);
        for name in store.scan(FOLDER).await.unwrap() {
            if !next.contains_key(&view_of(FOLDER, &name).unwrap()) {
                store.remove(FOLDER, Some(&name)).await.unwrap();
            }
        }
        let (view, bytes) = next.pop_last().unwrap();
        let (file, _) = store.open(FOLDER, &view.to_be_bytes()).await.unwrap();
        file.write_at(0, bytes, WriteOptions::SYNC).await.unwrap();
        *synced += 1;
    }
}

async fn write_separately(context: &Context, views: Views) {
    for (view, bytes) in views {
        let (file, _) = folder(context).open(&view.to_be_bytes()).await.unwrap();
        file.write_durably(0, bytes.into()).await.unwrap();
    }
}

#[test]
fn power_cuts_at_any_two_points_keep_the_last_sync_or_the_one_under_way() {
    let survivals = [
        (PartialWriteMode::Prefix, 0),
        (PartialWriteMode::Prefix, 9_900),
        (PartialWriteMode::Prefix, 10_000),
        (PartialWriteMode::Subset, 5_000),
        (PartialWriteMode::Subset, 9_990),
    ];
    for ((mode, share), separate_syncs) in survivals.into_iter().flat_map(|it| [(it, 0), (it, 5)]) {
        let retention_rate = Probability::new(share, 10_000).unwrap();
        let failure_rate = Probability::new(0, 1).unwrap();
        for changes in 0.. {
            let faults =
                FaultConfig::default().write(WriteConfig { failure_rate, retention_rate, mode });
            let config = Config::new().with_seed(changes as u64).with_storage_fault_config(faults);
            let ((), mut machine) = boot(Runner::new(config), async |context| {
                write_separately(&context, after(separate_syncs)).await;
            });
            let (mut synced, mut cuts) = (separate_syncs, Vec::new());
            for changes in [changes, changes % 17, usize::MAX] {
                ((), machine) = boot(machine, async |context| {
                    let fuse = Fuse::new(host(&context), changes);
                    let waits = DiskWaits::new(host(&context));
                    let store = VoteStore::on_disk(fuse.guard(folder(&context)), waits);
                    cuts.push(fuse.blows_during(vote(&store, &mut synced, SYNCS)).await);
                });
                ((), machine) = boot(machine, async |context| {
                    let views = read(&*folder(&context)).await.unwrap();
                    if views != after(synced) {
                        synced += 1;
                        assert!(views == after(synced), "{mode:?}, {share}, {changes} changes");
                    }
                });
            }
            assert_eq!(synced, SYNCS);
            if !cuts[0] {
                assert!(changes > 25, "the work covers only {changes} points");
                break;
            }
        }
    }
}

#[test]
fn a_journal_with_a_file_for_each_view_is_taken_over_and_strays_stay() {
    boot(Runner::default(), async |context| {
        write_separately(&context, after(5)).await;
        folder(&context).open(b"note").await.unwrap();
        assert_eq!(open(&context).scan(FOLDER).await.unwrap().len(), 3);
        assert_eq!(folder(&context).names().await.unwrap(), [&[0][..], &[1], b"note"]);
        assert!(read(&*folder(&context)).await.unwrap() == after(5));
    });
}

#[test]
fn voting_neither_makes_nor_lengthens_a_file() {
    boot(Runner::default(), async |context| {
        vote(&open(&context), &mut 8, 100).await;
        assert_eq!(folder(&context).names().await.unwrap(), [[0], [1]]);
        for name in [[0], [1]] {
            assert_eq!(folder(&context).open(&name).await.unwrap().1, JOURNAL_FILE_BYTES);
        }
    });
}

#[test]
fn a_flipped_bit_loses_one_sync_at_most_and_one_in_each_copy_is_noticed() {
    boot(Runner::default(), async |context| {
        vote(&open(&context), &mut 0, 4).await;
        let disk = folder(&context);
        let flip = async |index: u8, offset| {
            let (file, _) = disk.open(&[index]).await.unwrap();
            let byte = file.read(offset, 1, Cache::Keep).await.unwrap()[0];
            file.write_durably(offset, vec![byte ^ (1 << (offset % 8))].into()).await.unwrap();
        };
        for offset in 0..800 {
            flip(1, offset).await;
            assert!(read(&*disk).await.unwrap() == after(4), "byte {offset} of the older");
            flip(0, offset).await;
            assert!(is_damage(&read(&*disk).await.unwrap_err()), "byte {offset} of both");
            flip(1, offset).await;
            assert!(read(&*disk).await.unwrap() == after(3), "byte {offset} of the newer");
            flip(0, offset).await;
        }
    });
}

#[test]
fn a_missing_file_is_noticed() {
    for (syncs, index) in [(4, 0), (4, 1), (5, 0), (5, 1)] {
        boot(Runner::default(), async |context| {
            vote(&open(&context), &mut 0, syncs).await;
            folder(&context).remove(&[index]).await.unwrap();
            assert!(is_damage(&read(&*folder(&context)).await.unwrap_err()));
        });
    }
}

#[test]
fn a_failed_write_is_reported_and_leaves_the_last_copy_alone() {
    boot(Runner::default(), async |context| {
        let store = open(&context);
        vote(&store, &mut 0, 4).await;
        let [failure_rate, retention_rate] = [100, 90].map(|it| Probability::new(it, 100).unwrap());
        let full = WriteConfig { failure_rate, retention_rate, mode: PartialWriteMode::Subset };
        *context.storage_fault_config().write() = FaultConfig::default().write(full);
        let (file, _) = store.open(FOLDER, &2_u64.to_be_bytes()).await.unwrap();
        assert!(file.write_at(0, vec![7; 500], WriteOptions::SYNC).await.is_err());
        assert!(file.sync().await.is_err());
        drop((file, store));
        *context.storage_fault_config().write() = FaultConfig::default();
        assert!(read(&*folder(&context)).await.unwrap() == after(4));
    });
}

#[test]
fn certificates_reach_the_disk_with_the_next_vote_or_save_and_not_before() {
    boot(Runner::default(), async |context| {
        let (store, disk, mut synced) = (open(&context), folder(&context), 0);
        vote(&store, &mut synced, 1).await;
        store.note_vote_sent();
        vote(&store, &mut synced, 3).await;
        drop(store);
        assert!(read(&*disk).await.unwrap() == after(1));

        let (store, mut synced) = (open(&context), 1);
        store.note_vote_sent();
        vote(&store, &mut synced, 4).await;
        store.note_vote_signed();
        vote(&store, &mut synced, 5).await;
        drop(store);
        assert!(read(&*disk).await.unwrap() == after(5));

        let store = open(&context);
        store.note_vote_sent();
        vote(&store, &mut synced, 6).await;
        store.save().await.unwrap();
        drop(store);
        assert!(read(&*disk).await.unwrap() == after(6));
    });
}
