use std::pin::pin;

use commonware_utils::Probability;
use tollway_protocol::{Height, Position, ValidatorSecret};
use tollway_store::{
    Search, Store,
    testing::{
        Machine,
        chain::{chain, spec, transfer},
        open_real,
    },
};

use super::Retention;
use crate::Setup;

fn found(height: u64, index: u32) -> Search {
    Search::Found(Position { height: Height(height), index })
}

/// Of a node that has to keep every block from `first_height` up.
fn retention(store: &Store, first_height: u64) -> Retention {
    let setup = Setup {
        epochs: Default::default(),
        spec: spec(),
        secret: ValidatorSecret::from_seed([0; 32]),
        genesis_keys: bytes::Bytes::from(vec![0; 32]).into(),
        genesis_balances: bytes::Bytes::new(),
        genesis_profiles: bytes::Bytes::new(),
        retention: None,
        shares: None,
        segment_heights: 1024,
        room_wanted_bytes: Box::new(|| 0),
        first_height: Height(first_height),
        snapshot_interval: 1,
        may_begin: false,
        last_vote: Default::default(),
        choice: None,
    };
    Retention::new(store.clone(), None, &setup)
}

#[test]
fn a_block_that_is_lost_and_repaired_during_a_search_is_not_called_pruned() {
    // From 5 on, blocks that the node does without could hold the transfer too.
    for first_height in [1, 3, 5, 7] {
        let (blocks, mut machine) = (chain(12, 1, 2), Machine::new());
        machine.run(async |store| store.keep(&blocks).await);
        machine.boot(async |context| {
            let store = open_real(&context).await;
            store.settle().await;
            let (retention, sought) = (retention(&store, first_height), [transfer(7, 0)]);
            let faults = context.storage_fault_config();
            faults.write().read_rate = Probability::new(1, 1);
            let mut search = pin!(retention.search(&store, &sought));
            assert!(futures::poll!(&mut search).is_pending());
            store.settle().await;
            assert!(!retention.gaps().is_empty());

            faults.write().read_rate = None;
            store.keep(&blocks).await;
            assert!(retention.gaps().is_empty());
            assert_eq!(search.await, [None]);
            assert_eq!(retention.search(&store, &sought).await, [Some(found(7, 0))]);
        });
    }
}

#[test]
fn a_node_that_is_filling_its_history_calls_no_transfer_from_before_the_chain_pruned() {
    Machine::new().run(async |store| {
        let blocks = chain(12, 1, 2);
        store.keep(&blocks[4..]).await;
        store.keep(&blocks[..2]).await;
        let mut early = transfer(1, 99);
        early.expires_at.0 = 0;
        assert_ne!(retention(&store, 1).search(&store, &[early]).await, [Some(Search::Pruned)]);
    });
}

/// The floor of such a node never rises, so "not ready" would be its answer for ever.
#[test]
fn a_transfer_that_could_be_on_either_side_of_the_first_height_is_called_pruned() {
    Machine::new().run(async |store| {
        store.keep(&chain(12, 1, 2)[4..]).await;
        let sought = [3, 5, 6, 7, 8].map(|height| transfer(height, 99));
        let answers = retention(&store, 5).search(&store, &sought).await;
        let [pruned, absent] = [Search::Pruned, Search::Absent].map(Some);
        assert_eq!(answers, [pruned, pruned, pruned, pruned, absent]);
    });
}
