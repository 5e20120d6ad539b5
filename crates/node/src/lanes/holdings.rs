//! What validators tell a leader before it proposes: which batches they hold, and how much they
//! can execute.
//!
//! A leader names only batches that a quorum says it holds. So a gateway gains nothing by showing a
//! batch to the leader alone, and even if f of those reports are lies, f + 1 honest validators can
//! supply the rest.
//!
//! Every lane has an equal part of a report, so no lane's batches can keep another's out of it.

use std::collections::{BTreeMap, hash_map::Entry};

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_macros::select;
use foldhash::{HashMap, HashSet};
use futures::StreamExt;
use tollway_ledger::throttle;
use tollway_protocol::{Hash, Height, decode, encode};

use super::{Lanes, Pool};
use crate::{
    limits,
    p2p::{Channel, PeerId, To},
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
    /// How many names it has sent, repeats included.
    names: usize,
}

/// How much of its pool this node has reported to one leader in one view.
#[derive(Default)]
struct Reported {
    arrivals: u64,
    by_lane: HashMap<PeerId, usize>,
}

impl Reported {
    /// The names to report next: of each of `lanes`, the oldest that its part has room for.
    fn advance(&mut self, pool: &Pool, lanes: usize) -> Vec<HalfName> {
        let mut has_room = |lane| {
            let count = self.by_lane.entry(lane).or_default();
            *count += 1;
            *count <= limits::REPORTED_BATCHES_MAX / lanes
        };
        let new = pool.since(std::mem::replace(&mut self.arrivals, pool.arrivals()));
        new.filter(|&(lane, _)| has_room(lane)).map(|(_, name)| half_name(name)).collect()
    }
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
        if holdings.view < report.view {
            return;
        }
        if holdings.view > report.view {
            report.names = 0;
            for name in report.batches.drain() {
                if let Entry::Occupied(mut holders) = self.holders.entry(name) {
                    *holders.get_mut() -= 1;
                    if *holders.get() == 0 {
                        holders.remove();
                    }
                }
            }
        }
        let room = limits::REPORTED_BATCHES_MAX.saturating_sub(report.names);
        report.names += holdings.batches.len();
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

    /// The size of block that a quorum of this node and the `others` can execute.
    ///
    /// One whose report is late is taken to have this node's `own` budget. Left out, it would make
    /// the budget of the f liars, who may report none, the one that a quorum can meet.
    pub fn budget(&self, view: u64, others: &[PeerId], own: u32, quorum: usize) -> u32 {
        let reported = |peer| self.latest.get(peer).filter(|report| report.view == view);
        let budgets = others.iter().map(|peer| reported(peer).map_or(own, |report| report.budget));
        let budgets: Vec<u32> = budgets.chain([own]).collect();
        throttle::agreed(&budgets, quorum.min(budgets.len()))
    }

    pub fn executed_by(&self, validator: PeerId) -> Option<Height> {
        Some(self.latest.get(&validator)?.executed)
    }
}

impl Lanes {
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
        if self.pool.read(|pool| pool.waiting_since(long_ago).next().is_some()) {
            self.report_to(self.leaders.of(view + 1), view, &mut Reported::default());
        }
        let (leader, mut reported) = (self.leaders.of(view), Reported::default());
        while leader != self.peers.me() && !self.proposals.read(|all| all.has(leader, view)) {
            self.report_to(leader, view, &mut reported);
            self.host.sleep(self.patience(limits::HOLDINGS_HASTE)).await;
            self.pool.until(|pool| pool.arrivals() > reported.arrivals).await;
        }
        std::future::pending().await
    }

    fn report_to(&self, leader: PeerId, view: u64, reported: &mut Reported) {
        if leader == self.peers.me() {
            return;
        }
        let lanes = self.peers.directory().keys().len();
        let batches = self.pool.read(|pool| reported.advance(pool, lanes));
        let executed = self.chain.snapshot().executed().map(|state| state.height());
        let (executed, budget) = (executed.unwrap_or_default(), self.executor.budget());
        let holdings = Holdings { view, executed, budget, batches };
        self.peers.send(To::One(leader), Channel::Holdings, encode(&holdings));
    }

    /// Each validator's reports count in rising views near this node's own turn, and up to a full
    /// report in each. That bounds the work which a liar can put in the way of the others' reports.
    pub(super) async fn take_holdings(self) {
        let leads = |view| self.leaders.of(view) == self.peers.me();
        let is_wanted = |view: u64| {
            view.abs_diff(self.view.get()) <= limits::PROPOSAL_VIEWS_AWAY_MAX
                && (leads(view) || leads(view + 1))
        };
        let mut inbox = self.peers.take_inbox(Channel::Holdings);
        while let Some((peer, bytes)) = inbox.next().await {
            if self.peers.is_validator(peer)
                && let Ok(holdings) = decode::<Holdings>(&bytes)
                && is_wanted(holdings.view)
            {
                self.reports.update(|reports| reports.add(peer, holdings));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tollway_protocol::{Batch, Timestamp};

    use super::*;
    use crate::{
        fuzz::Samples,
        lanes::{LaneLimits, Pooled},
    };

    #[test]
    fn lanes_that_have_filled_their_parts_of_a_report_leave_room_for_a_later_batch() {
        let (mut signed, mut pool) =
            (Samples::new().transfers()[0], Pool::new(LaneLimits::new(100)));
        let mut send = |pool: &mut Pool, lane| {
            signed.transfer.amount.0 += 1;
            let batch = Batch::new(&[signed]);
            let name = half_name(batch.name());
            pool.insert(
                PeerId(lane),
                Pooled { batch: batch.into(), checked_below: 0 },
                Timestamp(0),
            );
            name
        };
        (0..=limits::REPORTED_BATCHES_MAX).for_each(|n| _ = send(&mut pool, n as u16 % 33));
        let mut reported = Reported::default();
        assert!(reported.advance(&pool, 100).len() <= limits::REPORTED_BATCHES_MAX / 3);
        let [_, honest] = [0, 50].map(|lane| send(&mut pool, lane));
        assert_eq!(reported.advance(&pool, 100), [honest]);
    }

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
            assert_eq!(reports.budget(7, &[1, 2, 3].map(PeerId), 50_000, 3), 50_000);
        }
    }

    #[test]
    fn a_late_report_does_not_let_a_liar_lower_the_budget_but_a_needed_slow_validator_does() {
        let mut reports = Reports::default();
        reports.add(PeerId(1), holdings(7, 40_000, &[]));
        reports.add(PeerId(2), holdings(7, 10, &[]));
        assert_eq!(reports.budget(7, &[1, 2, 3].map(PeerId), 50_000, 3), 40_000);
        assert_eq!(reports.budget(7, &[1, 2].map(PeerId), 50_000, 3), 10);
    }
}
