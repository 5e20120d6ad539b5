//! Cuts this gateway's transfers into batches.
//!
//! Large batches are cheap and small ones are quick. Blocks come on a schedule, so only the last
//! batches before a block need to be quick.

use std::{sync::Arc, time::Duration};

use tollway_protocol::{Batch, limits::BATCH_TRANSFERS_MAX};

use super::{Company, Lanes, Pool, Pooled};
use crate::{
    Priority, limits,
    p2p::{Channel, To},
};

impl Lanes {
    pub(super) async fn cut_batches(self, company: Company) {
        let uncut = &self.uncut[company as usize];
        // Short batches cost the window more than they hold, and spoiled ones cost it for long.
        let haste = if company == Company::Ordinary { limits::CUT_HASTE } else { Duration::ZERO };
        loop {
            uncut.until(|uncut| !uncut.is_empty()).await;
            let started = self.host.clock();
            let length_max = (self.executor.capacity() / limits::BATCHES_A_BUDGET_MIN) as usize;
            let length_max = length_max.clamp(1, BATCH_TRANSFERS_MAX);
            // A full batch goes at once: until the others see it, they take its room for free.
            let full = uncut.until(|uncut| uncut.len() >= length_max);
            self.host.timeout(self.patience(haste), full).await;

            let room = self.room_for(company).await as usize;
            let transfers: Vec<_> =
                uncut.update(|uncut| uncut.drain(..uncut.len().min(room)).collect());
            let cut = move || -> Vec<_> {
                let count = transfers.len().div_ceil(length_max);
                transfers.chunks(transfers.len().div_ceil(count)).map(Batch::new).collect()
            };
            for batch in self.host.compute(Priority::Vote, cut).await {
                self.room_for(company).await;
                self.send_batch(batch);
            }
            self.metrics.stages.observe("cut", self.host.since(started));
        }
    }

    /// Waits for room in the lane's window. A spoiled batch stays in it for many blocks, so
    /// transfers that are likely to spoil also wait while spoiled ones cost half a window.
    async fn room_for(&self, company: Company) -> u64 {
        let window = self.lane_limits.window;
        let room = |pool: &Pool| {
            let load = pool.lane(self.peers.me());
            let may_send = company == Company::Ordinary || load.spoiled_cost < window / 2;
            window.checked_sub(load.in_window()).filter(|&room| room > 0 && may_send)
        };
        self.pool.find(room).await
    }

    pub(super) fn send_batch(&self, batch: Batch) {
        let batch = Arc::new(batch);
        self.peers.send(To::All, Channel::Batches, batch.bytes().clone());
        self.store.stage(&batch);
        let pooled = Pooled { batch, checked_below: u32::MAX };
        self.pool.update(|pool| pool.insert(self.peers.me(), pooled, self.host.now()));
    }
}
