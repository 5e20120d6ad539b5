//! What validators tell a leader before it proposes: how much they can execute.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::StreamExt;
use tollway_ledger::throttle;
use tollway_protocol::{Height, decode, encode};

use super::Spread;
use crate::{
    limits,
    peers::{Channel, PeerId, To},
};

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Holdings {
    pub view: u64,
    pub executed: Height,
    pub budget: u32,
}

/// The latest from each validator.
pub type Reports = BTreeMap<PeerId, Holdings>;

impl Spread {
    pub(super) async fn report_holdings(self) {
        let mut view = 0;
        loop {
            view = self.view.find(|&current| (current > view).then_some(current)).await;
            let early = self.next_block_in().saturating_sub(limits::HOLDINGS_LEAD);
            self.host.timeout(early, self.view.until(|&current| current > view)).await;
            let executed = self.execution.read(|chain| Some(chain.executed()?.height()));
            let executed = executed.unwrap_or_default();
            let holdings = Holdings { view, executed, budget: self.execution.budget() };
            self.peers.send(To::One(self.leaders.of(view)), Channel::Holdings, encode(&holdings));
        }
    }

    pub(super) async fn take_holdings(self) {
        let mut inbox = self.peers.take_inbox(Channel::Holdings);
        while let Some((peer, bytes)) = inbox.next().await {
            if let Ok(holdings) = decode::<Holdings>(&bytes)
                && self.peers.is_validator(peer)
            {
                self.reports.update(|reports| reports.insert(peer, holdings));
            }
        }
    }

    /// The size of block that a quorum can execute, as far as it says so in time.
    pub(super) async fn agreed_budget(&self, view: u64) -> u32 {
        let (own, quorum) = (self.execution.budget(), self.network.quorum());
        let budgets = |reports: &Reports| -> Vec<u32> {
            let current = reports.values().filter(|holdings| holdings.view == view);
            current.map(|holdings| holdings.budget).chain([own]).collect()
        };
        let enough = self
            .reports
            .find(|reports| Some(budgets(reports)).filter(|budgets| budgets.len() >= quorum));
        let budgets = self.host.timeout(limits::HOLDINGS_WAIT, enough).await;
        budgets.map_or(own, |budgets| throttle::agreed(&budgets, quorum))
    }
}
