//! What validators tell a leader before it proposes: which batches they hold, and how much they
//! can execute.
//!
//! A leader names only batches that a quorum says it holds. So a gateway gains nothing by showing a
//! batch to the leader alone, and even if f of those reports are lies, f + 1 honest validators can
//! supply the rest.

use std::collections::{BTreeMap, hash_map::Entry};

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_macros::select;
use foldhash::{HashMap, HashSet};
use futures::StreamExt;
use tollway_ledger::throttle;
use tollway_protocol::{Hash, Height, decode, encode};

use super::Spread;
use crate::{
    limits,
    peers::{Channel, PeerId, To},
};

/// Enough of a batch's name that no one can find two batches that share it.
pub type HalfName = [u8; 16];

pub fn half_name(name: Hash) -> HalfName {
    *name.0.first_chunk().expect("a hash is longer")
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Holdings {
    pub view: u64,
    pub executed: Height,
    pub budget: u32,
    /// Besides those already reported in this view.
    pub batches: Vec<HalfName>,
}

/// All that one validator has said in the latest view in which it said anything.
#[derive(Default)]
struct Report {
    view: u64,
    executed: Height,
    budget: u32,
    batches: HashSet<HalfName>,
}

#[derive(Default)]
pub struct Reports {
    latest: BTreeMap<PeerId, Report>,
    /// How many of those reports have each batch. It is kept up as they come, since a leader has
    /// no time to count when its block is due.
    holders: HashMap<HalfName, usize>,
}

impl Reports {
    fn add(&mut self, validator: PeerId, holdings: Holdings) {
        let report = self.latest.entry(validator).or_default();
        if report.view != holdings.view {
            for name in report.batches.drain() {
                if let Entry::Occupied(mut holders) = self.holders.entry(name) {
                    *holders.get_mut() -= 1;
                    if *holders.get() == 0 {
                        holders.remove();
                    }
                }
            }
        }
        let room = limits::REPORTED_BATCHES_MAX.saturating_sub(report.batches.len());
        for name in holdings.batches.into_iter().take(room) {
            if report.batches.insert(name) {
                *self.holders.entry(name).or_default() += 1;
            }
        }
        (report.view, report.executed, report.budget) =
            (holdings.view, holdings.executed, holdings.budget);
    }

    fn of_view(&self, view: u64) -> impl Iterator<Item = &Report> {
        self.latest.values().filter(move |report| report.view == view)
    }

    pub fn reporters(&self, view: u64) -> usize {
        self.of_view(view).count()
    }

    /// How many other validators say that they hold the batch.
    pub fn holders(&self, name: Hash) -> usize {
        self.holders.get(&half_name(name)).copied().unwrap_or_default()
    }

    /// The size of block that a quorum can execute, this node's `own` budget among them.
    pub fn budget(&self, view: u64, own: u32, quorum: usize) -> u32 {
        let budgets: Vec<u32> =
            self.of_view(view).map(|report| report.budget).chain([own]).collect();
        throttle::agreed(&budgets, quorum.min(budgets.len()))
    }

    pub fn executed_by(&self, validator: PeerId) -> Option<Height> {
        Some(self.latest.get(&validator)?.executed)
    }
}

impl Spread {
    pub(super) async fn report_holdings(self) {
        loop {
            let view = self.view.get();
            select! {
                _ = self.view.until(|&current| current > view) => {},
                _ = self.report_in(view) => {},
            }
        }
    }

    /// Reports the whole pool shortly before the block is due, and then what arrives. Never ends.
    async fn report_in(&self, view: u64) {
        self.host.sleep(self.next_block_in().saturating_sub(limits::HOLDINGS_LEAD)).await;
        // On a slow network a view's reports come after its proposal, and blocks would stay empty.
        // So while batches are kept waiting, the next leader gets a report to fall back on.
        let long_ago = self.host.now().minus(self.network.rules().block_interval());
        if !self.pool.read(|pool| pool.waiting_since(long_ago)).is_empty() {
            self.report_to(self.leaders.of(view + 1), view, 0);
        }
        let leader = self.leaders.of(view);
        let mut reported = 0;
        while !self.proposals.read(|proposals| proposals.has(leader, view)) {
            reported = self.report_to(leader, view, reported);
            self.host.sleep(self.patience(limits::HOLDINGS_HASTE)).await;
            self.pool.until(|pool| pool.arrivals() > reported).await;
        }
        std::future::pending().await
    }

    /// Names the batches that came after the first `reported`, and returns how many have come.
    fn report_to(&self, leader: PeerId, view: u64, reported: u64) -> u64 {
        let (batches, arrivals) = self.pool.read(|pool| {
            let new = pool.since(reported).map(|(_, pooled)| half_name(pooled.batch.name()));
            (new.take(limits::REPORTED_BATCHES_MAX).collect(), pool.arrivals())
        });
        if leader != self.peers.me() {
            let executed = self.execution.read(|chain| Some(chain.executed()?.height()));
            let (executed, budget) = (executed.unwrap_or_default(), self.execution.budget());
            let holdings = Holdings { view, executed, budget, batches };
            self.peers.send(To::One(leader), Channel::Holdings, encode(&holdings));
        }
        arrivals
    }

    pub(super) async fn take_holdings(self) {
        let mut inbox = self.peers.take_inbox(Channel::Holdings);
        while let Some((peer, bytes)) = inbox.next().await {
            if let Ok(holdings) = decode(&bytes)
                && self.peers.is_validator(peer)
            {
                self.reports.update(|reports| reports.add(peer, holdings));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn holdings(view: u64, budget: u32, names: &[Hash]) -> Holdings {
        let batches = names.iter().copied().map(half_name).collect();
        Holdings { view, executed: Height::GENESIS, budget, batches }
    }

    #[test]
    fn a_validator_counts_once_however_often_it_reports_a_batch() {
        let (mut reports, name) = (Reports::default(), Hash::of(&[b"batch"]));
        reports.add(PeerId(1), holdings(7, 0, &[name, name]));
        reports.add(PeerId(1), holdings(7, 0, &[name]));
        reports.add(PeerId(1), holdings(8, 0, &[name]));
        assert_eq!(reports.holders(name), 1);
        reports.add(PeerId(2), holdings(8, 0, &[name]));
        assert_eq!(reports.holders(name), 2);
    }

    #[test]
    fn a_report_for_another_view_replaces_the_last() {
        let (mut reports, name) = (Reports::default(), Hash::of(&[b"batch"]));
        reports.add(PeerId(1), holdings(7, 0, &[name]));
        reports.add(PeerId(1), holdings(11, 0, &[]));
        assert_eq!((reports.holders(name), reports.reporters(7)), (0, 0));
        assert!(reports.holders.is_empty());
    }

    #[test]
    fn one_validator_of_four_can_neither_lower_nor_raise_the_budget() {
        for lie in [0, u32::MAX] {
            let mut reports = Reports::default();
            reports.add(PeerId(1), holdings(7, 50_000, &[]));
            reports.add(PeerId(2), holdings(7, 50_000, &[]));
            reports.add(PeerId(3), holdings(7, lie, &[]));
            assert_eq!(reports.budget(7, 50_000, 3), 50_000);
        }
    }
}
