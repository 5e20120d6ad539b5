use std::{
    sync::atomic::{AtomicU64, Ordering},
    thread,
};

use tollway_ledger::{LiveIds, Ordered, Summary};
use tollway_protocol::{AccountId, Height, Position, Timestamp, Transfer};

use crate::chain::{Chain, NOW, id, pay, refs};

/// Block times are a second apart, and everything in a block lives for `LIFETIME` of them.
const LIFETIME: u64 = 20;

fn transfer(height: u64, index: u32) -> Transfer {
    let expires_at = Timestamp((height + LIFETIME) * 1000);
    Transfer { id: id(height << 32 | u64::from(index / 3)), expires_at, ..pay(index % 3, 9, 1) }
}

fn commit(live: &LiveIds, height: u64, count: u32) {
    let block: Vec<Transfer> = (0..count).map(|index| transfer(height, index)).collect();
    let summary = Summary::of(Height(height), &refs(&block));
    live.commit(&summary, Timestamp(height * 1000));
}

fn is_found(live: &LiveIds, height: u64, index: u32) -> bool {
    let Transfer { from, id, expires_at, .. } = transfer(height, index);
    let position = Position { height: Height(height), index };
    let found = live.find(from, id);
    found.inspect(|found| assert_eq!(*found, Ordered { position, expires_at })).is_some()
}

#[test]
fn every_unexpired_id_is_found_in_its_place_and_long_expired_ones_are_gone() {
    let live = LiveIds::default();
    let count = |height| [3000, 0, 1, 200][height as usize % 4];
    for height in 1..=120 {
        commit(&live, height, count(height));
        let oldest = height.saturating_sub(LIFETIME).max(1);
        for earlier in [oldest, height] {
            assert!((0..count(earlier)).all(|index| is_found(&live, earlier, index)));
            assert!(!is_found(&live, earlier, count(earlier)));
        }
        assert!((1..oldest.saturating_sub(3)).all(|expired| !is_found(&live, expired, 0)));
    }
}

#[test]
fn a_position_counts_only_what_was_admitted() {
    let mut chain = Chain::new(3, &[0, 10, 0]);
    let offered = [pay(1, 2, 99), pay(1, 2, 1), pay(2, 1, 1), pay(1, 2, 1)];
    chain.propose(&offered);
    chain.live.commit(&chain.summaries[1], NOW);
    let found = offered.map(|t| chain.live.find(t.from, t.id).map(|found| found.position.index));
    assert_eq!(found, [None, Some(0), None, Some(1)]);
}

#[test]
fn an_id_that_is_used_again_is_found_at_its_later_place() {
    let live = LiveIds::default();
    for (height, time) in [(1, 1000), (2, 1501)] {
        let transfer = Transfer { id: id(1), expires_at: Timestamp(time + 500), ..pay(1, 2, 1) };
        live.commit(&Summary::of(Height(height), &[&transfer]), Timestamp(time));
        assert_eq!(live.find(AccountId(1), id(1)).unwrap().position.height, Height(height));
    }
}

#[test]
fn replaying_blocks_or_skipping_heights_loses_nothing() {
    let live = LiveIds::default();
    [1, 2, 3, 2, 3, 9, 7, 8].into_iter().for_each(|height| commit(&live, height, 10));
    assert!([1, 2, 3, 7, 8, 9].into_iter().all(|height| is_found(&live, height, 9)));
}

#[test]
fn readers_miss_nothing_while_commits_grow_and_sweep_the_index() {
    const LAST: u64 = 150;
    let (live, committed) = (LiveIds::default(), AtomicU64::new(1));
    commit(&live, 1, 2000);
    let read = || {
        for turn in 0_u32.. {
            let before = committed.load(Ordering::SeqCst);
            let height = before.saturating_sub(u64::from(turn) % LIFETIME).max(1);
            let is_found = is_found(&live, height, turn % 2000);
            // One more commit than has been announced may be under way.
            assert!(is_found || committed.load(Ordering::SeqCst) + 1 > height + LIFETIME);
            if before == LAST {
                return;
            }
        }
    };
    thread::scope(|scope| {
        scope.spawn(read);
        scope.spawn(read);
        for height in 2..=LAST {
            commit(&live, height, 2000);
            committed.store(height, Ordering::SeqCst);
        }
    });
}

#[test]
fn the_ids_of_slices_are_found_only_once_their_block_is_committed_and_then_in_their_places() {
    let live = LiveIds::default();
    let summary = |height, indexes: std::ops::Range<u32>| {
        let transfers = Vec::from_iter(indexes.map(|index| transfer(height, index)));
        Summary::of(Height(height), &refs(&transfers))
    };
    // The node skips every fifth block, and never commits it.
    let is_skipped = |height| height % 5 == 0;
    for height in 1..=60 {
        let first = summary(height, 0..700);
        let second = first.followed_by(&summary(height, 700..1500));
        for slice in [&first, &second, &first].into_iter().take(height as usize % 4) {
            live.prepare(slice);
        }
        assert!((0..1500).all(|index| !is_found(&live, height, index)));
        let count = [1500, 1501, 4000][height as usize % 3];
        let block = match height % 2 {
            0 => summary(height, 0..count),
            _ => second.followed_by(&summary(height, 1500..count)),
        };
        if !is_skipped(height) {
            live.commit(&block, Timestamp(height * 1000));
            assert!((0..count).all(|index| is_found(&live, height, index)), "block {height}");
        }
        assert!(!is_found(&live, height, count));
        assert_eq!(is_found(&live, height - 1, 0), !is_skipped(height - 1));
    }
}
