//! After each commit, finds the batches that no leader will name: those now mostly refused.
//!
//! Each is judged alone, against the committed chain and its time, so that nodes agree with no
//! message, and no batch can spoil another.
//!
//! A liar can fill its lane with batches that no leader will name, and judging them is not free.
//! So after each commit only a part of another gateway's share is judged, and not ahead of votes.

use std::sync::Arc;

use rayon::prelude::*;
use tollway_core::lanes::mostly_refused;
use tollway_protocol::{Batch, Height};

use super::Lanes;
use crate::{Priority, Tip};

impl Lanes {
    pub(super) async fn sweep(self) {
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
            // The gateway's own go first, since they hold its window.
            for (batches, priority) in [(own, Priority::Vote), (others, Priority::Background)] {
                if batches.is_empty() {
                    continue;
                }
                let (reserve, time) = (tip.reserve.clone(), tip.ordered.time.plus(interval));
                let judge = move || -> Vec<_> {
                    let judge = |(_, batch): &(_, Arc<Batch>)| {
                        Some((batch.name(), mostly_refused(&reserve, time, batch)?.len()))
                    };
                    batches.par_iter().filter_map(judge).collect()
                };
                for (digest, refused) in self.host.compute(priority, judge).await {
                    let lanes = self.pool.update(|pool| pool.spoil(digest));
                    self.metrics.spoiled_transfers.inc_by((lanes.len() * refused) as u64);
                }
            }
        }
    }
}
