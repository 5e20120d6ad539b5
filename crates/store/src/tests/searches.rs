use std::{future::poll_fn, pin::pin, sync::Arc, task::Poll, time::Duration};

use allocation_counter::measure;
use commonware_runtime::Supervisor;
use proptest::{collection::vec, prelude::*};
use tollway_core::{Caller, Source};
use tollway_fuzz::repeatable;
use tollway_host::{Host, Workers, turns::CALLER};
use tollway_protocol::{Height, Position, Timestamp, Transfer};

use super::{
    Machine,
    chain::{batch, batches, chain, child, spec, spec_with, time, transfer},
    host,
};
use crate::{
    Search, Store,
    fingerprints::{Key, build},
};

fn found(height: u64, index: u32) -> Search {
    Search::Found(Position { height: Height(height), index })
}

#[test]
fn a_transfer_is_found_at_its_index_unless_its_block_was_abandoned() {
    let genesis = spec().genesis_header();
    let block = child(&genesis, 1, batches(1, 30, 100));
    let abandoned = child(&genesis, 2, batches(2, 1, 1));
    let wanted = [(1, 1), (1, 50), (1, 2999), (1, 3000), (2, 0)].map(|(at, n)| transfer(at, n));
    let answers = [found(1, 1), found(1, 50), found(1, 2999), Search::Absent, Search::Absent];
    let mut machine = Machine::new();
    machine.run(async |store| {
        store.put(abandoned).await;
        store.keep(&[block]).await;
        assert_eq!(store.find_all(&wanted).await, answers);
    });
    machine.run(async |store| assert_eq!(store.find_all(&wanted).await, answers));
}

#[test]
fn a_table_that_was_lost_is_done_without_and_built_again() {
    let block = chain(1, 3, 10).remove(0);
    let mut machine = Machine::new();
    machine.run(async |store| store.put(block.clone()).await);
    machine.run(async |store| {
        let has_table =
            || store.log.state.lock().index.block(block.hash()).unwrap().table.is_some();
        store.commit(block.header(), None).await;
        assert!(!has_table());
        assert_eq!(store.find(&transfer(1, 12)).await, found(1, 12));
        store.settle().await;
        assert!(has_table());
    });
}

#[test]
fn an_id_used_twice_is_found_by_its_expiry() {
    let early = Transfer { expires_at: time(1), ..transfer(1, 0) };
    let late = Transfer { expires_at: time(3), ..early };
    let first = child(&spec().genesis_header(), 1, vec![batch([early])]);
    let second = child(first.header(), 2, vec![batch([late])]);
    let third = child(second.header(), 3, vec![]);
    Machine::new().run(async |store| {
        store.keep(&[first, third]).await;
        assert_eq!(store.find_all(&[early, late]).await, [found(1, 0), Search::Pruned]);
        store.keep(&[second]).await;
        assert_eq!(store.find_all(&[early, late]).await, [found(1, 0), found(2, 0)]);
    });
}

#[test]
fn a_table_names_the_entry_of_every_transfer_and_rarely_any_other() {
    let block = chain(1, 100, 450).remove(0);
    for seed in 0..8 {
        let (pages, key) = (build(&block, seed), Key::new(seed));
        let entries = |serial| {
            let probe = key.probe(&transfer(1, serial), pages.len());
            probe.entries(&pages[probe.page]).unwrap()
        };
        assert!((0..45_000).all(|serial| entries(serial).contains(&(serial as u32 / 450))));
        let false_alarms = (45_000..145_000).filter(|&serial| !entries(serial).is_empty()).count();
        assert!(false_alarms < 20, "{false_alarms} with seed {seed}");
    }
}

#[test]
fn a_page_that_overflows_says_that_it_cannot_tell() {
    let crowd = batch([transfer(1, 0); 1000]);
    let block = child(&spec().genesis_header(), 1, vec![crowd; 2]);
    let pages = build(&block, 0);
    let probe = Key::new(0).probe(&transfer(1, 0), pages.len());
    assert_eq!(probe.entries(&pages[probe.page]), None);
}

proptest! {
    #![proptest_config(repeatable(64))]

    #[test]
    fn absent_is_said_only_when_no_block_that_could_hold_the_transfer_is_missing(
        is_committed in vec(prop::bool::weighted(0.8), 14),
        pruned_below in 0..8_u64,
    ) {
        check_absences(&is_committed, pruned_below);
    }
}

fn check_absences(is_committed: &[bool], pruned_below: u64) {
    let blocks = chain(14, 1, 2);
    let committed = blocks.iter().zip(is_committed).filter(|(_, is)| **is);
    let committed: Vec<_> = committed.map(|(block, _)| block.clone()).collect();
    let top = committed.last().map_or(0, |block| block.height().0);
    let is_missing = |height: u64| {
        (1..=top).contains(&height) && (height < pruned_below || !is_committed[height as usize - 1])
    };
    let expiring =
        |step: u64| Transfer { expires_at: Timestamp(time(0).0 + step * 500), ..transfer(0, 0) };
    let wanted: Vec<_> = (0..40).map(expiring).collect();
    let answers = Machine::new().run(async |store| {
        store.keep(&committed).await;
        store.prune(Height(pruned_below)).await;
        store.find_all(&wanted).await
    });
    for (transfer, answer) in wanted.iter().zip(answers) {
        let times = transfer.expires_at.minus(spec().longest_lifetime())..=transfer.expires_at;
        let could_hold = |height: u64| times.contains(&time(height));
        // A missing block's time is known only to lie between those of its kept neighbours.
        let is_near = |height: u64| (height.saturating_sub(1)..=height + 1).any(could_hold);
        let is_open_ended = is_missing(top);
        if (1..=top).any(|height| is_missing(height) && could_hold(height)) {
            assert_eq!(answer, Search::Pruned);
        } else if !is_open_ended && !(1..=top).any(|height| is_missing(height) && is_near(height)) {
            assert_eq!(answer, Search::Absent);
        }
    }
}

#[test]
fn nothing_is_absent_once_the_highest_blocks_are_gone() {
    Machine::new().run(async |store| {
        store.keep(&chain(9, 1, 1)).await;
        assert_eq!(store.find(&transfer(9, 1)).await, Search::Absent);
        store.prune(Height(10)).await;
        assert_eq!(store.find(&transfer(9, 1)).await, Search::Pruned);
    });
}

/// The answers, and the memory that the search allocated.
async fn search_and_count_bytes(store: &Store, wanted: &[Transfer]) -> (Vec<Search>, u64) {
    let mut search = pin!(store.finder.find_group(wanted));
    let mut bytes = 0;
    let counted = poll_fn(|waker| {
        let mut poll = Poll::Pending;
        bytes += measure(|| poll = search.as_mut().poll(waker)).bytes_total;
        poll
    });
    (counted.await, bytes)
}

/// Why late orders wait longer with short blocks: `journal/bugs/bug-late-orders-with-short-blocks.md`.
#[test]
#[should_panic(expected = "a search reads a table for each block")]
fn known_bug_an_absence_costs_no_more_when_a_lifetimes_transfers_are_in_ten_times_as_many_blocks() {
    let allocated_bytes = |blocks: u64| {
        Machine::new().boot(async |context| {
            let spec = spec_with(120_000);
            let store = Store::open(context.child("store"), host(&context), spec, None).await;
            store.keep(&chain(blocks, 1, 1000 / blocks)).await;
            let (answers, bytes) = search_and_count_bytes(&store, &[transfer(blocks, 1000)]).await;
            assert_eq!(answers, [Search::Absent]);
            bytes
        })
    };
    let (ten, hundred) = (allocated_bytes(10), allocated_bytes(100));
    assert!(
        hundred < 2 * ten,
        "a search reads a table for each block: {ten}, then {hundred} bytes"
    );
}

/// After an outage, clients ask about thousands of transfers that any of a hundred blocks could hold,
/// and the search competes for cores with ordering. Memory allocated stands in here for that work.
#[test]
fn a_search_copies_nothing_for_each_transfer_and_block() {
    const TRANSFERS: u64 = 10_000;
    let allocated_bytes = |blocks: u64| {
        let wanted: Vec<_> = (0..TRANSFERS).map(|serial| transfer(blocks, serial)).collect();
        Machine::new().boot(async |context| {
            let spec = spec_with(60_000);
            let store = Store::open(context.child("store"), host(&context), spec, None).await;
            store.keep(&chain(blocks, 1, 10)).await;
            let (answers, bytes) = search_and_count_bytes(&store, &wanted).await;
            assert_eq!(answers[9..11], [found(blocks, 9), Search::Absent]);
            bytes
        })
    };
    let (one, fifty) = (allocated_bytes(1), allocated_bytes(50));
    assert!(fifty.saturating_sub(one) < 49 * TRANSFERS, "{one} bytes for 1 block, {fifty} for 50");
}

/// A search is slowest when the cores are busiest, so that is when it must not take most of the time.
#[test]
fn slow_searches_take_at_most_a_fifth_of_the_time() {
    const SEARCH: Duration = Duration::from_millis(200);
    Machine::new().boot(async |context| {
        let host = Host::new(context.child("host"), Workers::Simulated(Arc::new(|_| SEARCH)));
        let store = Store::open(context.child("store"), host.clone(), spec(), None).await;
        store.keep(&chain(1, 1, 10)).await;
        assert_eq!(store.find(&transfer(1, 0)).await, found(1, 0));
        let first_answered = host.clock();
        assert_eq!(store.find(&transfer(1, 1)).await, found(1, 1));
        let between_answers = host.since(first_answered);
        assert!(between_answers >= 5 * SEARCH, "{between_answers:?}");
    });
}

#[test]
fn a_search_does_not_wait_for_all_of_another_callers() {
    Machine::new().run(async |store| {
        let period_ms = store.log.spec.genesis().rules.lifetime_max_ms;
        let answered = parking_lot::Mutex::new(Vec::new());
        let search = async |(source, period): (u64, u64)| {
            let sought = Transfer { expires_at: Timestamp(period * period_ms), ..transfer(1, 0) };
            let caller = Caller::new(Source::from_key(source), 0);
            CALLER.scope(caller, store.find(&sought)).await;
            answered.lock().push(source);
        };
        let searches = (1..500).map(|period| (1, period)).chain([(2, 500)]);
        futures::future::join_all(searches.map(search)).await;
        let before = answered.lock().iter().position(|&source| source == 2).unwrap();
        assert!(before < 10, "it waited for {before} searches");
    });
}
