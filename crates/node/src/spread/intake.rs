//! Batches from other gateways: bounded by lane, then checked, then pooled.

use std::sync::Arc;

use bytes::Bytes;
use commonware_macros::select;
use futures::{StreamExt, future::OptionFuture};
use tokio::sync::Semaphore;
use tollway_ledger::State;
use tollway_protocol::{Batch, limits::TRANSFER_BYTES_MAX};

use super::{Pooled, Spread};
use crate::{
    Priority, limits,
    peers::{Channel, Inbox, PeerId},
};

impl Spread {
    pub(super) async fn take_batches(self) {
        let mut inbox = self.peers.take_inbox(Channel::Batches);
        let workers = Arc::new(Semaphore::new(self.host.parallelism()));
        while let Some(first) = inbox.next().await {
            let worker = workers.clone().acquire_owned().await.expect("it is never closed");
            let arrivals = self.gather(first, &mut inbox).await;
            let spread = self.clone();
            self.host.spawn("check_batches", async move {
                spread.check_and_pool(arrivals).await;
                drop(worker);
            });
        }
    }

    /// Signatures are cheaper by the thousand, so short batches wait a little for company.
    async fn gather(&self, first: (PeerId, Bytes), inbox: &mut Inbox) -> Vec<(PeerId, Bytes)> {
        let wait = self.patience(limits::CUT_HASTE) / limits::GATHER_DIVISOR;
        let mut timer =
            OptionFuture::from((wait >= limits::GATHER_MIN).then(|| self.host.sleep(wait)));
        let (mut arrivals, mut bytes, mut next) = (Vec::new(), 0, Some(first));
        while let Some((lane, batch)) = next.take() {
            if self.has_room_for(lane) {
                bytes += batch.len();
                arrivals.push((lane, batch));
            } else {
                self.metrics.event("batch_refused");
            }
            if bytes < limits::CHECK_TOGETHER_TRANSFERS * TRANSFER_BYTES_MAX {
                next = select! {
                    next = inbox.next() => next,
                    _ = &mut timer => None,
                };
            }
        }
        arrivals
    }

    /// A lane may always fill its equal part of the pool, and the rest while there is room.
    fn has_room_for(&self, lane: PeerId) -> bool {
        if self.forgers.lock().get(&lane).is_some_and(|&until| self.host.now() < until) {
            return false;
        }
        let budget = u64::from(self.execution.capacity()).max(limits::POOL_BUDGET_MIN);
        let transfers = limits::POOL_BLOCKS * budget;
        let batches = limits::POOL_BLOCKS * u64::from(self.network.rules().block_batches_max);
        let lanes = self.network.validators().len() as u64;
        let (own, all) = self.pool.read(|pool| (pool.lane(lane), pool.total()));
        let short_batches = (batches / lanes).min(limits::POOL_SHORT_BATCHES_A_LANE);
        (all.transfers < transfers || own.transfers < transfers / lanes)
            && own.batches <= short_batches + own.transfers / limits::POOL_LONG_BATCH_TRANSFERS
            && (all.batches < batches || own.batches < batches / lanes)
    }

    async fn check_and_pool(&self, arrivals: Vec<(PeerId, Bytes)>) {
        let started = self.host.clock();
        // Only a committed state will do: on a fork, the same account can have another key.
        let keys = self.execution.read(|chain| chain.executed().cloned());
        let spread = self.clone();
        let checked = move || spread.check(arrivals, keys.as_ref());
        let checked = self.host.compute(Priority::Intake, checked).await;
        self.metrics.stages.observe("check_batches", self.host.since(started));

        for (_, pooled) in &checked {
            self.store.stage(&pooled.batch);
        }
        let (checked, now) = (checked.into_iter(), self.host.now());
        self.pool.update(|pool| checked.for_each(|(lane, new)| pool.insert(lane, new, now)));
    }

    fn check(&self, arrivals: Vec<(PeerId, Bytes)>, keys: Option<&State>) -> Vec<(PeerId, Pooled)> {
        let mut batches = Vec::new();
        for (lane, bytes) in arrivals {
            let Ok(batch) = Batch::decode(bytes) else {
                self.shun(lane, "a malformed batch");
                continue;
            };
            if self.pool.read(|pool| pool.is_new(batch.name())) {
                let accounts = keys.map_or(0, State::accounts);
                let are_known = batch.transfers().iter().all(|t| t.transfer.from.0 < accounts);
                let checked_below = if are_known { u32::MAX } else { accounts };
                batches.push((lane, Pooled { batch: Arc::new(batch), checked_below }));
            } else if self.pool.read(|pool| pool.is_spoiled(batch.name())) {
                self.pool.update(|pool| pool.renew(lane, batch.name(), self.host.now()));
            }
        }
        let Some(keys) = keys else { return batches };
        let all = batches.iter().flat_map(|(_, pooled)| pooled.batch.transfers());
        // Unknown senders are passed over, and a liar could make any speed of them.
        let signatures = all.clone().filter(|t| t.transfer.from.0 < keys.accounts()).count();
        let started = self.host.clock();
        if self.execution.are_signed(&self.network, keys, all) == Ok(true) {
            self.execution.record_check(signatures, started);
        } else {
            batches.retain(|(lane, pooled)| {
                let signed =
                    self.execution.are_signed(&self.network, keys, pooled.batch.transfers());
                if signed == Ok(false) {
                    self.shun(*lane, "a forged transfer");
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
