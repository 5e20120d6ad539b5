//! `hoard` and `fill-pool`: full, valid batches, shown to too few validators to be named.
//!
//! They cost no fee, and stay in the victims' pools until they age out. `hoard` is after one
//! victim's cores, with the transfers that take longest to judge. `fill-pool` is after the room
//! that honest lanes have beyond their equal parts, at validators whose reports leaders need.

use std::sync::Arc;

use tollway_core::lanes::limits::POOL_AGE_BLOCKS;
use tollway_node::p2p::{Channel, Link, To};
use tollway_protocol::limits::BATCH_TRANSFERS_MAX;

use super::{Liar, Lie, stock::Stock};

pub fn start(link: Link, liar: &Arc<Liar>, lie: Lie) -> Link {
    liar.spawn_under_load(send_batches(liar.clone(), lie));
    link
}

async fn send_batches(liar: Arc<Liar>, lie: Lie) {
    let rules = liar.spec.rules();
    let (victims, make, blocks): (_, fn(&Liar) -> _, _) = match lie {
        Lie::Hoard => (liar.honest[..1].to_vec(), Liar::own_opening, 4),
        // Sending far more than fills the pool would delay honest batches for another reason.
        _ => (liar.needed_reporters(0), Liar::own_payment, 2),
    };
    // Between them, the liars send so many of the largest blocks while a pool keeps a batch.
    let pool_batches = blocks * rules.block_transfers_max as usize / BATCH_TRANSFERS_MAX;
    let batches_a_block = pool_batches.div_ceil(POOL_AGE_BLOCKS as usize * liar.liars()).max(1);
    let mut stock = Stock::new(&liar, BATCH_TRANSFERS_MAX, make);
    loop {
        let pause = liar.host.sleep(rules.block_interval());
        for batch in stock.batches(batches_a_block).await {
            liar.wire.send(To::Some(victims.clone()), Channel::Batches, batch.bytes().clone());
            liar.count(lie);
        }
        pause.await;
    }
}
