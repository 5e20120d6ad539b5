//! `bury`: so many tiny batches at a few validators that their reports have room for no others.
//!
//! The liars report nothing, so a leader needs the victims' reports to name any batch. Each liar
//! fills its lane nearly to the limit, and then sends a burst, which gets in whole wherever a lane
//! is charged only after its batches are checked. Before those age out, other victims get the same.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use tollway_core::lanes::limits::{
    CHECK_TOGETHER_TRANSFERS, LaneLimits, POOL_AGE_BLOCKS, REPORTED_BATCHES_MAX,
};
use tollway_node::{
    Priority,
    p2p::{Channel, Link, PeerId, To},
};
use tollway_protocol::{Batch, SignedTransfer, encode, limits::BATCH_TRANSFERS_MAX};

use super::{Liar, Lie};

/// Room left in the lane for the batches of the liar's own gateway.
const SPARE_BATCHES: usize = 24;

/// Time for a victim to check all that filled the lanes.
const SETTLING: Duration = Duration::from_millis(500);

/// Time for it to check one burst. Two that overlapped would each be charged halfway.
const BURST_SPACING: Duration = Duration::from_millis(30);

/// Full batches that go ahead of a burst far too long for the transport to take at once. The burst
/// queues up while the victim checks them. They are of openings, so each is long enough to be checked
/// alone, and the burst is not split by being checked with the last.
const DELAYING_BATCHES: usize = 24;

pub fn start(link: Link, liar: &Arc<Liar>) -> Link {
    liar.spawn_under_load(send_waves(liar.clone()));
    link
}

async fn send_waves(liar: Arc<Liar>) {
    let rules = liar.spec.rules();
    let lane = LaneLimits::new(liar.spec.validators().len());
    let fill = ((lane.share / lane.cost(1)) as usize).saturating_sub(SPARE_BATCHES);
    // With a quarter to spare, for bursts that are cut short.
    let needed = (REPORTED_BATCHES_MAX * 5 / 4).div_ceil(liar.liars());
    let burst = needed.saturating_sub(fill).clamp(at_once(), CHECK_TOGETHER_TRANSFERS);
    let delaying = if burst > 2 * at_once() { DELAYING_BATCHES } else { 0 };
    let spacing = BURST_SPACING + time_for((burst + delaying).saturating_sub(at_once()));
    loop {
        let signer = liar.clone();
        let sign = move || {
            let openings = signer.sign_own((0..delaying).map(|_| signer.own_opening()));
            let full = |signed| Batch::new(&vec![signed; BATCH_TRANSFERS_MAX]).bytes().clone();
            let ahead: Vec<_> = openings.into_iter().map(full).collect();
            (ahead, signer.sign_own((0..fill + burst).map(|_| signer.own_payment())))
        };
        let (ahead, transfers) = liar.host.compute(Priority::Background, sign).await;
        let turn = liar.next_turn(rules.block_interval() * POOL_AGE_BLOCKS as u32 / 2).await;
        let victims = liar.needed_reporters(turn);

        let own_time = liar.host.sleep(time_for(fill) + SETTLING + spacing * liar.rank() as u32);
        let (filling, bursting) = transfers.split_at(fill);
        let single = |signed: &SignedTransfer| Bytes::from(encode(signed));
        let bursting = ahead.into_iter().chain(bursting.iter().map(single)).collect();
        send_quickly(&liar, &victims, filling.iter().map(single).collect()).await;
        own_time.await;
        send_quickly(&liar, &victims, bursting).await;
    }
}

/// As fast as the transport lets batches through.
async fn send_quickly(liar: &Liar, victims: &[PeerId], batches: Vec<Bytes>) {
    const STEP: usize = 32;
    for (sent, batch) in batches.into_iter().enumerate() {
        if sent >= at_once() && (sent - at_once()).is_multiple_of(STEP) {
            liar.host.sleep(time_for(STEP)).await;
        }
        liar.wire.send(To::Some(victims.to_vec()), Channel::Batches, batch);
        liar.count(Lie::Bury);
    }
}

fn at_once() -> usize {
    Channel::Batches.quota().burst_size().get() as usize - 1
}

fn time_for(batches: usize) -> Duration {
    Channel::Batches.quota().replenish_interval() * batches as u32
}
