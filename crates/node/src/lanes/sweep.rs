//! After each commit, finds the batches that no leader will name: those now mostly refused.
//!
//! Each is judged alone, against the committed chain and its time, so that nodes agree with no
//! message, and no batch can spoil another.
//!
//! A liar can fill its lane with batches that no leader will name, and judging them is not free.
//! So after each commit only a part of another gateway's share is judged, and not ahead of votes.
//!
//! What can still be paid of one of our own goes out again at once, as a batch with nothing added.
//! That is less than half of the last, so nobody's copies can hold a transfer back for long.

use std::sync::Arc;

use rayon::prelude::*;
use tokio::sync::mpsc;
use tollway_ledger::Reserve;
use tollway_protocol::{Batch, Code, Hash, Height, SignedTransfer, Timestamp};

use super::Lanes;
use crate::{Priority, Tip};

struct Spoiled {
    name: Hash,
    payable: Vec<SignedTransfer>,
    refused: Vec<SignedTransfer>,
}

impl Lanes {
    /// Sends the gateway its transfers that were refused. If it misses any, it takes them for lost.
    pub(super) async fn sweep(self, gateway: mpsc::Sender<Vec<SignedTransfer>>) {
        let (tips, interval) = (self.chain.tip(), self.network.rules().block_interval());
        let mut swept = Height::GENESIS;
        loop {
            let is_new = |tip: &Arc<Tip>| tip.ordered.height != swept && tip.reserve.is_exact();
            let tip = tips.find(|tip| tip.clone().filter(is_new)).await;
            swept = tip.ordered.height;
            let passed_over =
                self.pool.update(|pool| pool.take_to_judge(tip.ordered.time, self.peers.me()));
            let (own, others): (Vec<_>, Vec<_>) =
                passed_over.into_iter().partition(|(lane, _)| *lane == self.peers.me());
            // The gateway's own go first, since clients' transfers wait in them.
            for (batches, priority) in [(own, Priority::Vote), (others, Priority::Background)] {
                if batches.is_empty() {
                    continue;
                }
                let (reserve, time) = (tip.reserve.clone(), tip.ordered.time.plus(interval));
                let judge = move || -> Vec<_> {
                    let judge = |(_, batch): &(_, Arc<Batch>)| Spoiled::find(&reserve, time, batch);
                    batches.par_iter().filter_map(judge).collect()
                };
                let spoiled = self.host.compute(priority, judge).await;
                let refused: Vec<_> = spoiled.into_iter().flat_map(|one| self.spoil(one)).collect();
                if !refused.is_empty() {
                    let _ = gateway.try_send(refused);
                }
            }
        }
    }

    /// Returns the refused transfers, if they are this gateway's.
    fn spoil(&self, Spoiled { name, payable, refused }: Spoiled) -> Vec<SignedTransfer> {
        let lanes = self.pool.update(|pool| pool.spoil(name));
        self.metrics.spoiled_transfers.inc_by((lanes.len() * refused.len()) as u64);
        if !lanes.contains(&self.peers.me()) {
            return Vec::new();
        }
        if !payable.is_empty() {
            self.metrics.event("batch_cut_again");
            self.send_batch(Batch::new(&payable));
        }
        refused
    }
}

impl Spoiled {
    fn find(reserve: &Reserve, time: Timestamp, batch: &Batch) -> Option<Self> {
        let terms: Vec<_> = batch.transfers().iter().map(|signed| &signed.transfer).collect();
        let mut refusals = reserve.admit(time, &terms).refused;
        refusals.retain(|&(_, code)| code != Code::NotReady);
        (2 * refusals.len() > terms.len()).then(|| {
            let mut places = refusals.iter().map(|&(place, _)| place).peekable();
            let (mut payable, mut refused) = (Vec::new(), Vec::new());
            for (place, &signed) in batch.transfers().iter().enumerate() {
                match places.next_if_eq(&place) {
                    Some(_) => refused.push(signed),
                    None => payable.push(signed),
                }
            }
            Self { name: batch.name(), payable, refused }
        })
    }
}
