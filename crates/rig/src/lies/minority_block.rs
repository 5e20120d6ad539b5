//! `minority-block`: a large valid block, shown to validators who are too few to notarize it.
//!
//! They judge it, execute it and store it, and nobody pays. Its batches go ahead of the liar's turn,
//! so that the victims need fetch nothing. `leader` shows the block itself.

use std::sync::Arc;

use tollway_node::p2p::{Channel, Link, PeerId, To};

use super::{Liar, stock::Stock};

/// How many views before its turn a liar sends the batches.
const VIEWS_AHEAD: u64 = 3;

/// Every validator can judge this many within a view.
const BLOCK_TRANSFERS: u32 = 100_000;

/// Each victim pays the same, so more would only slow down a network that shares one machine.
const VICTIMS_MAX: usize = 2;

pub fn start(link: Link, liar: &Arc<Liar>) -> Link {
    liar.spawn_under_load(send_ahead(liar.clone()));
    link
}

/// They are no quorum even with every liar.
pub fn victims(liar: &Liar) -> Vec<PeerId> {
    liar.honest[..liar.honest_in_a_quorum().saturating_sub(1).min(VICTIMS_MAX)].to_vec()
}

async fn send_ahead(liar: Arc<Liar>) {
    let rules = liar.spec.rules();
    let size = BLOCK_TRANSFERS.min(rules.block_transfers_max) as usize;
    let mut stock = Stock::new(&liar, size, Liar::own_payment);
    let reach = async |view: u64| {
        while liar.view() < view {
            liar.host.sleep(rules.block_interval() / 8).await;
        }
    };
    loop {
        let turn = (liar.view() + 2..).find(|&view| liar.leaders.of(view) == liar.me);
        let turn = turn.expect("every validator leads");
        reach(turn.saturating_sub(4 * VIEWS_AHEAD)).await;
        let batches: Vec<_> = stock.batches(1).await.into_iter().map(Arc::new).collect();
        reach(turn.saturating_sub(VIEWS_AHEAD)).await;
        for batch in &batches {
            liar.wire.send(To::Some(victims(&liar)), Channel::Batches, batch.bytes().clone());
        }
        liar.memory.lock().sent_ahead = batches;
        reach(turn + 1).await;
    }
}
