//! Power loss before each operation on the disk, and disks that refuse.

use std::{sync::Arc, time::Duration};

use commonware_runtime::{
    Supervisor,
    deterministic::{Config, FaultConfig, PartialWriteMode, WriteConfig},
};
use commonware_utils::Probability;
use tollway_host::{disk, testing::Fuse};
use tollway_protocol::{Block, Height};

use super::{
    Machine, TINY,
    chain::{batches, chain, finalization, spec, transfer},
    host, open,
};
use crate::{PARTITION, Search, Sizes, Store};

/// What the store had promised when the power went.
#[derive(Default)]
struct Promised {
    put: u64,
    committed: u64,
    pruned_below: u64,
}

/// Follows the chain as a node does, staging some batches and some junk, and pruning behind.
async fn follow(store: &Store, blocks: &[Arc<Block>], promised: &mut Promised) {
    let mut committed = 0;
    for block in &blocks[promised.pruned_below.saturating_sub(1) as usize..] {
        let Height(height) = block.height();
        let junk = batches(100 + height, 1, 2);
        block.batches()[1..].iter().chain(&junk).for_each(|batch| store.stage(0, batch));
        store.log.host.sleep(Duration::from_millis(20)).await;
        let is_new = store.compact(block.hash()).await.is_none();
        store.put(block.clone()).await;
        promised.put = promised.put.max(height);
        if is_new {
            promised.committed = promised.committed.max(committed);
        }
        store.commit(block.header(), Some(finalization(block))).await;
        committed = height;
        if height % 4 == 0 {
            promised.pruned_below = promised.pruned_below.max(height - 2);
            store.prune(Height(height - 2)).await;
        }
    }
}

/// False if the work ended before the fuse blew.
fn crash(
    machine: &mut Machine,
    sizes: Sizes,
    changes: usize,
    blocks: &[Arc<Block>],
    to: &mut Promised,
) -> bool {
    machine.boot(async |context| {
        let host = host(&context);
        let fuse = Fuse::new(host.clone(), changes);
        let disk = fuse.guard(disk::partition(context.child("store"), PARTITION));
        let work = async {
            let store = Store::on(disk, sizes, host, spec()).await;
            follow(&store, blocks, to).await;
        };
        fuse.blows_during(work).await
    })
}

async fn check(store: &Store, blocks: &[Arc<Block>], promised: &Promised) {
    for block in blocks {
        let (height, is_kept) = (block.height(), block.height().0 >= promised.pruned_below);
        let was_listed = store.log.state.lock().index.block(block.hash()).is_some();
        assert_eq!(store.holds(block).await, was_listed, "a crash alone is no damage");
        assert!(was_listed || !is_kept || height.0 > promised.put, "block {height} is lost");
        let commit = store.header(height).await;
        assert!(commit.is_some() || !is_kept || height.0 > promised.committed);
        if let Some(commit) = commit {
            assert_eq!(commit, (block.header().clone(), Some(finalization(block))));
            let search = store.find(&transfer(height.0, 4)).await;
            assert_eq!(matches!(search, Search::Found(_)), was_listed);
            assert_ne!(search, Search::Absent);
        }
    }
}

#[test]
fn power_loss_at_any_point_keeps_all_that_was_promised() {
    lose_power_at_every_point(TINY);
}

#[test]
fn power_loss_keeps_all_that_was_promised_when_any_write_may_end_a_segment() {
    lose_power_at_every_point(Sizes { segment_bytes: 1, ..TINY });
}

fn lose_power_at_every_point(sizes: Sizes) {
    let blocks = chain(10, 4, 3);
    let survivals = [
        (PartialWriteMode::Prefix, 0),
        (PartialWriteMode::Prefix, 9_990),
        (PartialWriteMode::Prefix, 10_000),
        (PartialWriteMode::Subset, 5_000),
        (PartialWriteMode::Subset, 9_990),
    ];
    for (mode, share) in survivals {
        for changes in 0.. {
            let retention_rate = Probability::new(share, 10_000).unwrap();
            let failure_rate = Probability::new(0, 1).unwrap();
            let faults =
                FaultConfig::default().write(WriteConfig { failure_rate, retention_rate, mode });
            let config = Config::new().with_seed(changes as u64).with_storage_fault_config(faults);
            let (mut machine, mut promised) = (Machine::with(config), Promised::default());
            if !crash(&mut machine, sizes, changes, &blocks, &mut promised) {
                assert!(changes > 60, "the work covers only {changes} points");
                break;
            }
            // Again, in or soon after the recovery.
            crash(&mut machine, sizes, changes % 23, &blocks, &mut promised);
            machine.run_with(TINY, async |store| {
                check(&store, &blocks, &promised).await;
                store.keep(&blocks).await;
            });
            machine.run_with(TINY, async |store| {
                check(&store, &blocks, &Promised { put: 10, committed: 10, pruned_below: 0 }).await;
                assert_eq!(store.heights(), Some((1, 10)));
            });
        }
    }
}

#[test]
fn a_failed_write_or_sync_stops_the_node_and_confirms_nothing() {
    let always = Probability::new(1, 1).unwrap();
    let mode = PartialWriteMode::Prefix;
    let full = WriteConfig { failure_rate: always, retention_rate: always, mode };
    let block = chain(1, 1, 1).remove(0);
    for faults in [FaultConfig::default().write(full), FaultConfig::default().sync(always)] {
        Machine::new().boot(async |context| {
            let store = open(&context, TINY).await;
            *context.storage_fault_config().write() = faults;
            let host = &store.log.host;
            assert_eq!(host.timeout(Duration::from_secs(60), store.put(block.clone())).await, None);
            assert!(host.failure().await.starts_with("could not write the block log"));
            assert!(!store.holds(&block).await);
        });
    }
}

#[test]
fn the_same_seed_does_the_same_to_the_disk() {
    let blocks = chain(10, 4, 3);
    let run = || {
        Machine::new().boot(async |context| {
            follow(&open(&context, TINY).await, &blocks, &mut Promised::default()).await;
            context.auditor().state()
        })
    };
    assert_eq!(run(), run());
}
