//! Batches from other gateways: bounded by lane, then checked, then pooled.

use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt;
use tokio::sync::Semaphore;
use tollway_ledger::State;
use tollway_protocol::Batch;

use super::{Lanes, Pooled};
use crate::{
    Priority, limits,
    p2p::{Channel, PeerId},
};

impl Lanes {
    /// Charges each batch to its lane as it arrives, before any work is done on it.
    pub(super) async fn take_batches(self) {
        let mut inbox = self.peers.take_inbox(Channel::Batches);
        while let Some((lane, batch)) = inbox.next().await {
            if self.has_room_for(lane) {
                self.arrivals.update(|arrivals| arrivals.push(lane, batch));
            } else {
                self.metrics.event("batch_refused");
                self.peers.charge(lane, batch.len());
            }
        }
    }

    fn has_room_for(&self, lane: PeerId) -> bool {
        // In this order: a batch enters the pool before it leaves the arrivals.
        let unchecked = self.arrivals.read(|arrivals| arrivals.cost_of(lane));
        let pooled = self.pool.read(|pool| pool.lane(lane).cost);
        unchecked + pooled < self.lane_limits.share && !self.is_shunned(lane)
    }

    fn is_shunned(&self, lane: PeerId) -> bool {
        self.forgers.lock().get(&lane).is_some_and(|&until| self.host.now() < until)
    }

    pub(super) async fn check_batches(self) {
        let workers = Arc::new(Semaphore::new(self.host.parallelism()));
        let enough = limits::CHECK_TOGETHER_TRANSFERS as u64;
        loop {
            self.arrivals.until(|arrivals| arrivals.queued() > 0).await;
            let worker = workers.clone().acquire_owned().await.expect("it is never closed");
            // Signatures are cheaper by the thousand, so short batches wait a little for others.
            let wait = self.patience(limits::CUT_HASTE) / limits::GATHER_DIVISOR;
            if wait >= limits::GATHER_MIN {
                let full = self.arrivals.until(|arrivals| arrivals.queued() >= enough);
                self.host.timeout(wait, full).await;
            }
            let taken = self.arrivals.update(|arrivals| arrivals.take(enough));
            let lanes = self.clone();
            self.host.spawn("check_batches", async move {
                lanes.check_and_pool(taken.clone()).await;
                lanes.arrivals.update(|arrivals| arrivals.release(&taken));
                drop(worker);
            });
        }
    }

    async fn check_and_pool(&self, arrivals: Vec<(PeerId, Bytes)>) {
        let started = self.host.clock();
        // Only a committed state will do: on a fork, the same account can have another key.
        let keys = self.chain.snapshot().executed().cloned();
        let lanes = self.clone();
        let checked = move || lanes.check(arrivals, keys.as_ref());
        let checked = self.host.compute(Priority::Intake, checked).await;
        self.metrics.stages.observe("check_batches", self.host.since(started));

        for (_, pooled) in &checked {
            self.store.stage(&pooled.batch);
        }
        let (checked, now) = (checked.into_iter(), self.host.now());
        self.pool.update(|pool| checked.for_each(|(lane, new)| pool.insert(lane, new, now)));
    }

    fn check(&self, arrivals: Vec<(PeerId, Bytes)>, keys: Option<&State>) -> Vec<(PeerId, Pooled)> {
        let (mut batches, mut copies) = (Vec::new(), Vec::new());
        for (lane, bytes) in arrivals.into_iter().filter(|(lane, _)| !self.is_shunned(*lane)) {
            let Ok(batch) = Batch::decode(bytes) else {
                self.shun(lane, "a malformed batch");
                continue;
            };
            if !self.pool.read(|pool| pool.is_new(lane, batch.name())) {
                self.peers.charge(lane, batch.bytes().len());
            } else if let Some(known) = self.pool.read(|pool| pool.get(batch.name()).cloned()) {
                copies.push((lane, known));
            } else {
                let accounts = keys.map_or(0, State::accounts);
                let are_known = batch.transfers().iter().all(|t| t.transfer.from.0 < accounts);
                let checked_below = if are_known { u32::MAX } else { accounts };
                batches.push((lane, Pooled { batch: Arc::new(batch), checked_below }));
            }
        }
        copies.extend(self.without_forgeries(batches, keys));
        copies
    }

    fn without_forgeries(
        &self,
        mut batches: Vec<(PeerId, Pooled)>,
        keys: Option<&State>,
    ) -> Vec<(PeerId, Pooled)> {
        let Some(keys) = keys else { return batches };
        let all = batches.iter().flat_map(|(_, pooled)| pooled.batch.transfers());
        // Unknown senders are passed over, and a liar could make any speed of them.
        let signatures = all.clone().filter(|t| t.transfer.from.0 < keys.accounts()).count();
        let started = self.host.clock();
        if keys.are_signed(&self.network, all) == Ok(true) {
            self.executor.record_check(signatures, started);
        } else {
            batches.retain(|(lane, pooled)| {
                let signed = keys.are_signed(&self.network, pooled.batch.transfers());
                match signed {
                    Ok(true) => {}
                    Ok(false) => self.shun(*lane, "a forged transfer"),
                    Err(damage) => self.chain.report_damaged_key(damage),
                }
                signed == Ok(true)
            });
        }
        batches
    }

    /// An honest gateway checks what it sends, so one bad batch is proof.
    fn shun(&self, lane: PeerId, offence: &str) {
        tracing::warn!(peer = %lane, offence, "ignoring a gateway's batches for a while");
        self.metrics.event("lane_shunned");
        self.forgers.lock().insert(lane, self.host.now().plus(limits::FORGER_SHUNNED));
    }
}
