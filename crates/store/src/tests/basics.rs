use std::{sync::Arc, time::Duration};

use commonware_runtime::Supervisor;
use tollway_host::{disk, testing::Samples};
use tollway_protocol::{Batch, Block, Finality, Hash, Height, Proposed, Slice, Timestamp};

use super::{
    Machine, TINY,
    chain::{batches, chain, child, finalization, spec, time},
    host,
};
use crate::{
    PARTITION, Sizes, Store,
    limits::{STORE_SEGMENT_BYTES, STORE_STAGING_CREDIT_BYTES, STORE_WASTE_ONE_IN},
};

#[test]
fn what_was_stored_reads_back_after_a_restart() {
    let (mut machine, blocks) = (Machine::new(), chain(3, 4, 5));
    machine.run(async |store| store.keep(&blocks).await);
    machine.run(async |store| {
        let block = &blocks[1];
        assert_eq!(store.heights(), Some((1, 3)));
        assert_eq!(store.compact(block.hash()).await.as_ref(), Some(block.compact()));
        let header = (block.header().clone(), Some(finalization(block)));
        assert_eq!(store.header(Height(2)).await, Some(header));
        let wanted = [3, 0, 3].map(|entry| block.batches()[entry].bytes().clone()).to_vec();
        assert_eq!(store.batches(block.hash(), &[3, 0, 3]).await, Some(wanted));
        assert_eq!(store.batches(block.hash(), &[4]).await, None);
        assert_eq!(store.block_at(Height(2)).await.unwrap().hash(), block.hash());
        assert!(store.holds(block).await);
        assert!(store.block(Hash::ZERO).await.is_none());
        assert!(store.block_at(Height(4)).await.is_none());
    });
}

#[test]
fn a_slice_is_kept_beside_its_block_and_shares_its_batches() {
    let (mut machine, parent, all) = (Machine::new(), spec().genesis_header(), batches(1, 4, 50));
    let so_far = Arc::into_inner(child(&parent, 1, all[..3].to_vec())).unwrap();
    let (slice, block) = (Arc::new(Slice::of(so_far, 5)), child(&parent, 2, all.clone()));
    machine.run(async |store| {
        store.put_proposed(Proposed::Slice(slice.clone())).await;
        let before = store.bytes();
        store.keep(std::slice::from_ref(&block)).await;
        assert!(store.bytes() - before < 2 * all[0].bytes().len() as u64);
    });
    machine.run(async |store| {
        assert!(
            store.block(slice.hash()).await.is_none() && store.slice(block.hash()).await.is_none()
        );
        assert_eq!(store.slice(slice.hash()).await.unwrap().compact(), slice.compact());
        assert_eq!(store.block_at(Height(1)).await.unwrap().hash(), block.hash());
        assert_eq!(store.losses(), 0);
    });
}

#[test]
fn history_is_the_highest_unbroken_run_whatever_the_order() {
    let blocks = chain(6, 1, 1);
    Machine::new().run(async |store| {
        assert_eq!(store.heights(), None);
        store.keep(&blocks[..2]).await;
        store.keep(&blocks[4..]).await;
        assert_eq!(store.heights(), Some((5, 6)));
        store.put(blocks[2].clone()).await;
        store.keep(&blocks[3..4]).await;
        assert_eq!(store.heights(), Some((4, 6)));
        store.commit(blocks[2].header(), None).await;
        assert_eq!(store.heights(), Some((1, 6)));
    });
}

#[test]
fn a_block_with_no_finalization_is_proved_through_its_descendants() {
    let (mut machine, blocks) = (Machine::new(), chain(3, 1, 1));
    machine.run(async |store| {
        for block in &blocks {
            store.put(block.clone()).await;
            store.commit(block.header(), None).await;
        }
        assert_eq!(store.finality(Height(1)).await, None);
        store.commit(blocks[2].header(), Some(finalization(&blocks[2]))).await;
        store.commit(blocks[2].header(), None).await;
        store.settle().await;
    });
    let finality = machine.run(async |store| store.finality(Height(1)).await.unwrap());
    assert_eq!(&finality.header, blocks[0].header());
    assert_eq!(*finality.descendants, [blocks[1].header().clone(), blocks[2].header().clone()]);
    assert_eq!(finality.finalization, finalization(&blocks[2]));
}

#[test]
fn commits_with_no_finalization_are_known_after_a_restart_until_they_get_one_or_are_pruned() {
    let (mut machine, blocks) = (Machine::new(), chain(9, 0, 0));
    machine.run(async |store| {
        for block in &blocks {
            store.commit(block.header(), None).await;
        }
        store.commit(blocks[3].header(), Some(finalization(&blocks[3]))).await;
        store.settle().await;
    });
    machine.run(async |store| {
        let runs = [Height(1)..=Height(3), Height(5)..=Height(9)];
        assert_eq!(store.without_finalization(3), runs);
        assert_eq!(store.without_finalization(4), runs[1..]);
        store.prune(Height(6)).await;
        assert_eq!(store.without_finalization(1), [Height(6)..=Height(9)]);
    });
}

#[test]
fn a_time_names_the_first_kept_height_at_or_after_it() {
    let blocks = chain(9, 0, 0);
    Machine::new().run(async |store| {
        store.keep(&blocks[1..4]).await;
        store.keep(&blocks[7..]).await;
        let cases = [(0, Some(2)), (3, Some(3)), (5, Some(8)), (9, Some(9)), (10, None)];
        for (at, height) in cases {
            assert_eq!(store.height_at(time(at)), height.map(Height));
        }
        assert_eq!(store.height_at(Timestamp(time(3).0 + 1)), Some(Height(4)));
    });
}

#[test]
fn a_batch_is_written_once_though_staged_abandoned_and_stored_twice() {
    let parent = &chain(1, 0, 0)[0];
    let batches = batches(2, 40, 500);
    let payload: u64 = batches.iter().map(|batch| batch.bytes().len() as u64).sum();
    let [abandoned, kept] = [2, 3].map(|view| child(parent.header(), view, batches.clone()));
    let mut machine = Machine::new();
    machine.run(async |store| {
        batches.iter().chain(&batches).for_each(|batch| store.stage(0, batch));
        store.settle().await;
        assert!(store.bytes() > payload * 3 / 4, "most of it was written ahead");
        store.put(abandoned.clone()).await;
        store.keep(&[kept.clone(), kept.clone()]).await;
    });
    machine.run(async |store| {
        store.put(kept.clone()).await;
        assert!(store.holds(&abandoned).await && store.holds(&kept).await);
        assert!(store.bytes() < payload * 5 / 4);
    });
}

#[test]
fn batches_that_no_block_names_take_bounded_room_and_are_reclaimed() {
    Machine::new().run(async |store| {
        let mut offered = 0;
        for height in 100.. {
            for batch in batches(height, 64, 1024) {
                offered += batch.bytes().len();
                store.stage(0, &batch);
            }
            store.settle().await;
            if offered > STORE_STAGING_CREDIT_BYTES * 5 / 4 {
                break;
            }
        }
        let bound = STORE_STAGING_CREDIT_BYTES + STORE_STAGING_CREDIT_BYTES / STORE_WASTE_ONE_IN;
        assert!((u64::from(STORE_SEGMENT_BYTES) * 2..bound as u64).contains(&store.bytes()));
        store.prune(Height(1)).await;
        assert!(store.bytes() <= u64::from(STORE_SEGMENT_BYTES));
    });
}

/// Stages the batches one after another, and returns by how much the log grew.
async fn written_ahead(store: &Store, lane: u16, batches: &[Arc<Batch>]) -> u64 {
    store.settle().await;
    let before = store.bytes();
    batches.iter().for_each(|batch| store.stage(lane, batch));
    store.settle().await;
    store.bytes() - before
}

#[test]
fn a_log_that_is_never_pruned_writes_no_batch_before_its_block() {
    let junk = batches(1, 10, 1000);
    let [kept, pruned] = [None, Some(Duration::from_secs(720))].map(|retention| {
        Machine::new().boot(async |context| {
            let store =
                Store::open(context.child("store"), host(&context), spec(), retention).await;
            written_ahead(&store, 0, &junk).await
        })
    });
    assert_eq!(kept, 0);
    assert!(pruned > 500_000);
}

#[test]
fn a_voter_writes_ahead_though_it_never_prunes() {
    Machine::new().boot(async |context| {
        let store = Store::open(context.child("store"), host(&context), spec(), None).await;
        store.write_ahead();
        assert!(written_ahead(&store, 0, &batches(1, 64, 1024)).await > 0);
    });
}

#[test]
fn a_lane_spends_and_earns_only_its_own_credit() {
    const BATCH_BYTES: u64 = 11_300;
    let spec = Samples::new().spec;
    let credit_bytes = 10 * BATCH_BYTES as usize * spec.genesis().validators.len();
    let sizes = Sizes { staged_write_bytes: 1, staging_credit_bytes: credit_bytes, ..Sizes::REAL };
    let block = |lane, batches: &[Arc<Batch>]| {
        let parent = spec.genesis_header();
        let batches = batches.iter().map(|batch| (lane, batch.clone())).collect();
        Arc::new(Block::seal(&parent, 1, time(1), parent.carried, batches, Vec::new()))
    };
    Machine::new().boot(async |context| {
        let disk = disk::partition(context.child("store"), PARTITION);
        let store = Store::on(disk, sizes, host(&context), spec.clone()).await;
        // Each call offers 20 batches that are new, and tells how many were written.
        let offer = async |lane, height| {
            written_ahead(&store, lane, &batches(height, 20, 100)).await / BATCH_BYTES
        };
        assert_eq!([offer(0, 1).await, offer(0, 2).await, offer(1, 3).await], [10, 0, 10]);

        // Lane 0 has copied three of lane 1's batches, and the block takes the copies.
        store.put(block(0, &batches(3, 3, 100))).await;
        assert_eq!([offer(0, 4).await, offer(1, 5).await], [0, 3]);

        store.put(block(1, &batches(6, 2 * STORE_WASTE_ONE_IN as u64 + 1, 100))).await;
        assert_eq!([offer(0, 7).await, offer(1, 8).await], [0, 2]);
    });
}

#[test]
fn pruning_frees_the_disk_and_spares_the_batches_that_a_later_block_shares() {
    let blocks = chain(3, 2, 100);
    let abandoned = child(blocks[0].header(), 9, batches(9, 2, 100));
    let heir = child(blocks[2].header(), 4, batches(4, 8, 1000));
    let filler = child(blocks[0].header(), 10, batches(10, 300, 1000));
    let mut machine = Machine::new();
    machine.run(async |store| store.keep(&blocks).await);
    machine.run(async |store| {
        heir.batches().iter().for_each(|batch| store.stage(0, batch));
        store.put(abandoned.clone()).await;
        store.settle().await;
        store.put(filler.clone()).await;
        store.keep(std::slice::from_ref(&heir)).await;
        let before = store.bytes();
        store.prune(Height(4)).await;
        assert_eq!(store.heights(), Some((4, 4)));
        assert!(!store.holds(&abandoned).await && !store.holds(&blocks[2]).await);
        assert!(store.bytes() < before);
    });
    machine.run(async |store| {
        assert!(store.holds(&heir).await && !store.holds(&blocks[2]).await);
        store.prune(Height(5)).await;
        assert_eq!((store.heights(), store.bytes()), (None, 0));
    });
}

/// Otherwise a validator would keep all later blocks until a follower had fetched that one from it.
#[test]
fn a_commit_that_outlasts_its_pruned_block_is_not_the_lowest_block() {
    let (mut machine, blocks) = (Machine::new(), chain(3, 2, 100));
    machine.run(async |store| store.put(blocks[0].clone()).await);
    machine.run(async |store| {
        store.commit(blocks[0].header(), None).await;
        store.keep(&blocks[1..]).await;
        assert_eq!(store.lowest(Height(1)), Some(Height(1)));
        store.prune(Height(2)).await;
    });
    machine.run(async |store| {
        assert!(store.header(Height(1)).await.is_some() && !store.holds(&blocks[0]).await);
        assert_eq!(store.lowest(Height(1)), Some(Height(2)));
    });
}

#[test]
fn a_staged_batch_that_was_pruned_is_written_again_with_its_block() {
    let (mut machine, block) = (Machine::new(), chain(1, 20, 5).remove(0));
    machine.run_with(TINY, async |store| {
        // The writer leaves a full segment only for one that is ready.
        store.settle().await;
        block.batches().iter().for_each(|batch| store.stage(0, batch));
        store.settle().await;
        let before = store.bytes();
        store.prune(Height(1)).await;
        assert!(store.bytes() < before);
        store.put(block.clone()).await;
    });
    assert!(machine.run(async |store| store.holds(&block).await));
}

#[test]
fn gaps_are_told_apart_by_what_they_lack_and_outlast_a_restart() {
    let blocks = chain(9, 1, 1);
    let run = |first, last| Height(first)..=Height(last);
    let mut machine = Machine::new();
    machine.run(async |store| {
        store.commit(blocks[5].header(), None).await;
        store.keep(&[0, 3, 7, 8].map(|index| blocks[index].clone())).await;
    });
    machine.run(async |store| {
        assert_eq!(store.runs(Height(2)), [run(4, 4), run(8, 9)]);
        assert_eq!(store.gaps(Height(1)), [run(2, 3), run(5, 7)]);
        assert_eq!(store.gaps(Height(6)), [run(6, 7)]);
        assert_eq!(store.gaps(Height(20)), []);
        let headerless = [9, 6, 4, 1].map(|top| store.highest_without_header(run(1, top)));
        assert_eq!(headerless, [Some(7), Some(5), Some(3), None].map(|it| it.map(Height)));
        assert!(store.awaiting_blocks(run(1, 9)).eq([Height(6)]));
        assert_eq!(store.awaiting_blocks(run(1, 5)).count(), 0);
        store.put(blocks[5].clone()).await;
        assert_eq!(store.gaps(Height(5)), [run(5, 5), run(7, 7)]);
    });
}

#[test]
fn a_missing_block_is_taken_for_older_than_a_time_only_if_it_must_be() {
    let blocks = chain(12, 0, 0);
    Machine::new().run(async |store| {
        // Every block of a gap counts as recent unless a later one is known to be old: that only keeps more.
        store.keep(&[2, 10, 11].map(|index| blocks[index].clone())).await;
        let lowest = [1, 3, 4, 9, 11, 12, 13].map(|height| store.lowest_since(time(height)).0);
        assert_eq!(lowest, [1, 1, 4, 4, 4, 12, 13]);
    });
}

#[test]
fn the_newest_proof_of_a_slice_outlasts_a_power_cut_and_commits_nothing() {
    let (mut machine, parent, all) = (Machine::new(), spec().genesis_header(), batches(1, 4, 50));
    let proofs = [1, 2].map(|number| {
        let so_far = child(&parent, number as u64, all[..number].to_vec());
        let finalization = finalization(&so_far);
        let header = Slice::of(Arc::into_inner(so_far).unwrap(), number as u8).header().clone();
        Finality { header, descendants: [].into(), finalization }
    });
    let mut newest = None;
    for proof in proofs {
        machine.run(async |store| {
            assert_eq!(store.slice_proof().await, newest);
            store.keep_slice_proof(&proof).await;
        });
        newest = Some(proof);
    }
    machine.run(async |store| {
        assert_eq!(store.slice_proof().await, newest);
        assert_eq!((store.history(), store.proved()), (None, Height::GENESIS));
    });
}

/// Each page of the feed then reads and hashes the whole block again.
#[test]
#[should_panic(expected = "it was let go at once")]
fn known_bug_the_block_read_last_stays_in_memory_whatever_its_size() {
    let (mut recent, block) = (crate::state::Recent::default(), chain(1, 160, 1000).remove(0));
    let hash = block.hash();
    drop(recent.insert(block));
    assert!(recent.get(hash).is_some(), "it was let go at once");
}
