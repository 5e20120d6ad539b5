//! An index whose old pages are closed answers as one that is all in memory.

use std::sync::Arc;

use commonware_utils::Probability;
use futures::future::join_all;
use tollway_protocol::{Block, Height, Position};

use super::{
    Machine, TINY,
    chain::{chain, finalization, time, transfer},
    open,
};
use crate::{Search, Sizes, Store, index::Paging};

const PAGED: Sizes = Sizes {
    paging: Paging { page_heights: 8, volume_pages: 4, newest_heights: 8, recent_pages: 2 },
    ..TINY
};

/// The newest pages, those read last, and one at each end of a gap.
const ENTRIES_MAX: usize = 8 * 8;

fn is_small(store: &Store) -> bool {
    store.log.state.lock().index.entries_in_memory() <= ENTRIES_MAX
}

/// Reads the block in every way, and searches for a transfer of its time that it lacks.
pub(super) async fn check(store: &Store, block: &Arc<Block>) {
    let height = block.height();
    let found = Search::Found(Position { height, index: 4 });
    assert_eq!(store.find(&transfer(height.0, 4)).await, found);
    assert_eq!(store.block_at(height).await.unwrap().compact(), block.compact());
    assert_eq!(store.finality(height).await.unwrap().header, *block.header());
    let _hold = store.hold(height).await;
    assert_eq!(store.batches(block.hash(), &[1]).await.unwrap(), [block.batches()[1].bytes()]);
}

#[test]
fn the_index_does_not_grow_with_the_history_and_every_block_is_still_found() {
    let (mut machine, blocks) = (Machine::new(), chain(400, 2, 3));
    let read_all = async |store: &Store| {
        assert!(is_small(store), "the index has grown");
        assert_eq!((store.heights(), store.lowest(Height(1))), (Some((1, 400)), Some(Height(1))));
        for block in blocks.iter().cycle().step_by(37).take(400) {
            check(store, block).await;
            assert_eq!(store.find(&transfer(block.height().0, 99)).await, Search::Absent);
            assert!(is_small(store), "reading makes the index grow");
        }
        join_all(blocks.iter().step_by(9).map(|block| check(store, block))).await;
    };
    machine.run_with(PAGED, async |store| {
        store.keep(&blocks).await;
        read_all(&store).await;
    });
    machine.run_with(PAGED, async |store| read_all(&store).await);
}

#[test]
fn gaps_are_filled_and_finalizations_added_among_closed_pages() {
    let (mut machine, blocks) = (Machine::new(), chain(200, 2, 3));
    machine.run_with(PAGED, async |store| {
        store.keep(&blocks[..60]).await;
        store.put(blocks[60].clone()).await;
        store.commit(blocks[60].header(), None).await;
        store.keep(&blocks[61..80]).await;
        store.keep(&blocks[96..]).await;
        assert_eq!(store.gaps(Height(1)), [Height(81)..=Height(96)]);
        assert_eq!(store.find(&transfer(90, 99)).await, Search::Pruned);
        assert_eq!(store.find(&transfer(80, 99)).await, Search::Pruned);
        assert_eq!(store.find(&transfer(79, 99)).await, Search::Absent);
        assert_eq!(store.lowest_since(time(97)), Height(81));
        store.commit(blocks[60].header(), Some(finalization(&blocks[60]))).await;
        store.keep(&blocks[80..96]).await;
        let bytes = store.bytes();
        store.keep(&blocks).await;
        assert_eq!(store.bytes(), bytes, "an old block was written again");
    });
    machine.run_with(PAGED, async |store| {
        assert!(is_small(&store) && store.gaps(Height(1)).is_empty());
        assert!(store.header(Height(61)).await.unwrap().1.is_some());
        join_all(blocks.iter().map(|block| check(&store, block))).await;
    });
}

#[test]
fn closed_pages_are_pruned_exactly_and_never_too_soon() {
    let (mut machine, blocks) = (Machine::new(), chain(200, 2, 3));
    machine.run_with(PAGED, async |store| {
        store.keep(&blocks).await;
        assert!((Height(41)..=Height(45)).contains(&store.lowest_since(time(45))));
        let bytes = store.bytes();
        store.prune(Height(45)).await;
        assert!(store.bytes() < bytes);
        assert_eq!((store.heights(), store.lowest(Height(1))), (Some((45, 200)), Some(Height(45))));
        assert!(
            store.header(Height(44)).await.is_none() && store.header(Height(3)).await.is_none()
        );
        join_all(blocks[44..].iter().map(|block| check(&store, block))).await;
    });
}

#[test]
fn a_page_that_cannot_be_opened_is_a_gap_until_it_can_be() {
    let (mut machine, blocks) = (Machine::new(), chain(100, 2, 3));
    machine.run_with(PAGED, async |store| store.keep(&blocks).await);
    machine.boot(async |context| {
        let store = open(&context, PAGED).await;
        let faults = context.storage_fault_config();
        faults.write().read_rate = Probability::new(1, 1);
        assert_eq!(store.find(&transfer(21, 4)).await, Search::Pruned);
        assert!(store.gaps(Height(1))[0].contains(&Height(21)));
        faults.write().read_rate = None;
        store.settle().await;
        assert_eq!(store.heights(), Some((1, 100)));
        check(&store, &blocks[20]).await;
    });
}

/// An export would otherwise take the block before for the end of the chain.
#[test]
fn a_block_in_a_closed_page_that_cannot_be_read_is_not_taken_for_one_that_was_never_there() {
    let mut machine = Machine::new();
    machine.run_with(PAGED, async |store| store.keep(&chain(100, 2, 3)).await);
    machine.boot(async |context| {
        let store = open(&context, PAGED).await;
        assert!(store.is_closed(Height(50)) && !store.may_have_lost(Height(50)));
        context.storage_fault_config().write().read_rate = Probability::new(1, 1);
        assert!(store.block_at(Height(50)).await.is_none());
        assert!(store.may_have_lost(Height(50)), "the block seems never to have been there");
    });
}
