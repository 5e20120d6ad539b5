//! Cuts this gateway's transfers into batches.
//!
//! Large batches are cheap and small ones are quick. Blocks come on a schedule, so only the last
//! batches before a block need to be quick.

use std::sync::Arc;

use tollway_protocol::{Batch, SignedTransfer, limits::BATCH_TRANSFERS_MAX};

use super::{Pooled, Spread};
use crate::{
    Priority, Watch, limits,
    peers::{Channel, To},
};

impl Spread {
    pub(super) async fn cut_batches(self, uncut: Watch<Vec<SignedTransfer>>) {
        loop {
            uncut.until(|uncut| !uncut.is_empty()).await;
            let started = self.host.clock();
            let length_max = (self.execution.capacity() / limits::BATCHES_A_BUDGET_MIN) as usize;
            let length_max = length_max.clamp(1, BATCH_TRANSFERS_MAX);
            // A full batch goes at once: until the others see it, they take its room for free.
            let full = uncut.until(|uncut| uncut.len() >= length_max);
            let waiting = self.pool.read(|pool| pool.lane(self.peers.me()).batches);
            let restraint = limits::TICK_MAX * (waiting / limits::CUT_BATCHES_A_TICK) as u32;
            self.host.timeout(self.patience(limits::CUT_HASTE) + restraint, full).await;

            let transfers = uncut.update(std::mem::take);
            let cut = move || -> Vec<_> {
                let count = transfers.len().div_ceil(length_max);
                transfers.chunks(transfers.len().div_ceil(count)).map(Batch::new).collect()
            };
            for batch in self.host.compute(Priority::Vote, cut).await {
                self.send_batch(batch);
            }
            self.metrics.stages.observe("cut", self.host.since(started));
        }
    }

    pub(super) fn send_batch(&self, batch: Batch) {
        let batch = Arc::new(batch);
        self.peers.send(To::All, Channel::Batches, batch.bytes().clone());
        self.store.stage(&batch);
        let pooled = Pooled { batch, checked_below: u32::MAX };
        self.pool.update(|pool| pool.insert(self.peers.me(), pooled, self.host.now()));
    }
}
