//! Follows the chain: hands out certificates, and offers again what a block left behind.

use std::time::SystemTime;

use commonware_macros::select;
use tokio::sync::mpsc;
use tollway_core::chain::Update;
use tollway_ledger::Reserve;
use tollway_protocol::{AccountId, Amount, SignedTransfer, stream::Event};

use super::{Gateway, events::Notice};
use crate::{Commit, Company, Priority, Tip, limits::READ_WAIT_MAX};

impl Gateway {
    pub(super) async fn follow(
        self,
        mut updates: mpsc::Receiver<Update>,
        mut refused: mpsc::Receiver<Vec<SignedTransfer>>,
    ) {
        // The last reserve that pending transfers were judged by.
        let mut reserve: Option<Reserve> = None;
        loop {
            let gateway = self.clone();
            select! {
                update = updates.recv() => {
                    let Some(Update { commit, tip, .. }) = update else { return };
                    let now = self.node.host.now();
                    let committed_at = self.node.host.clock();
                    let tip = tip.filter(|tip| tip.reserve.is_exact() && reserve.as_ref().is_none_or(|old| old.height() < tip.reserve.height()));
                    let old = match &tip {
                        Some(tip) => reserve.replace(tip.reserve.clone()),
                        None => reserve.clone(),
                    };
                    let follow = move || {
                        if let Some(commit) = commit {
                            let (height, time) = (commit.block.height(), commit.block.header().time);
                            gateway.metrics.block_age_ms.set(now.0 as i64 - time.0 as i64);
                            let judge = old.as_ref().filter(|old| old.height() == height);
                            gateway.deliver(commit, judge, committed_at);
                        }
                        tip.inspect(|tip| gateway.revive(tip));
                    };
                    self.node.host.compute(Priority::Vote, follow).await;
                },
                transfers = refused.recv() => {
                    let Some(transfers) = transfers else { return };
                    let park = move || {
                        gateway.pending.lock().park_refused(&transfers, &gateway.node.live_ids);
                    };
                    self.node.host.compute(Priority::Vote, park).await;
                },
            }
        }
    }

    pub(super) async fn pending_debits(&self, account: AccountId, tip: &Tip) -> Amount {
        if self.pending.lock().spent(account) > Amount::ZERO {
            self.await_delivery(tip).await;
        }
        self.pending.lock().spent(account)
    }

    /// Waits for the tip's block to be delivered. Until then its transfers are pending as well as
    /// in the tip's reserve, and would count twice.
    pub(super) async fn await_delivery(&self, tip: &Tip) {
        let delivered = self.delivered.until(|&height| height >= tip.ordered.height);
        self.node.host.timeout(READ_WAIT_MAX, delivered).await;
    }

    /// Works entry by entry, so that the first certificates leave while the rest are being found.
    fn deliver(&self, commit: Commit, reserve: Option<&Reserve>, committed_at: SystemTime) {
        let Commit { block, finality } = &commit;
        for number in 0..block.batches().len() {
            let mut matches = self.pending.lock().take_ordered(block, number);
            matches.sort_by_key(|found| found.submitter.number);
            for own in
                matches.chunk_by(|left, right| left.submitter.number == right.submitter.number)
            {
                let submitter = &own[0].submitter;
                let waited = committed_at.duration_since(submitter.accepted_at).unwrap_or_default();
                self.node.stages.observe("accepted_to_committed", waited);
                if submitter.notices.is_closed() {
                    continue;
                }
                let rows = own.iter().map(|found| found.row).collect();
                let places = own.iter().map(|found| found.place).collect();
                let inclusion = Box::new(block.prove(finality.clone(), number, places));
                let event = Event::Certified { rows, inclusion };
                let _ = submitter.notices.try_send(Notice::Certified { event, committed_at });
            }
            self.metrics.ordered.inc_by(matches.len() as u64);
        }
        let mut pending = self.pending.lock();
        pending.conclude(block, reserve, &self.node.live_ids);
        self.metrics.pending.set(pending.len() as i64);
        self.metrics.restrained.set(pending.restrained_senders() as i64);
        drop(pending);
        self.delivered.set(block.height());
    }

    fn revive(&self, tip: &Tip) {
        let (times, queued) = (self.block_times(tip), self.node.backlog().own);
        let revived = self.pending.lock().revive(&tip.reserve, times, queued);
        if !revived.is_empty() {
            self.metrics.offered_again.inc_by(revived.len() as u64);
            self.node.offer(revived, Company::Doubtful);
        }
    }
}
