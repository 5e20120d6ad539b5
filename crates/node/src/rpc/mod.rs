//! Where clients meet a node.
//!
//! A transfer comes in through `intake`, which asks `room`, `lifetime` and `signatures`. It waits in
//! `pending` until `delivery` finds it in a committed block, and its certificate goes out through
//! `events`. Whatever misses that way, or is asked about later, is answered by `lookup` from
//! `history`. Only [`http`] knows of sockets, so a simulation calls [`Gateway`] directly.

mod accounts;
mod activity;
mod blocks;
mod caller;
mod delivery;
mod events;
mod history;
pub mod http;
mod intake;
mod lag;
mod lifetime;
mod lookup;
mod metrics;
mod pending;
mod read_limiter;
mod receipts;
mod rejection;
mod restraint;
mod riders;
mod room;
mod senders;
mod signatures;
mod spoilers;
pub(crate) mod statements;
mod tips;

use std::{
    sync::{Arc, atomic::AtomicU64},
    time::Duration,
};

use parking_lot::Mutex;
use tollway_ledger::State;
use tollway_protocol::{
    AccountId, Block, Code, Height, SignedTransfer, Timestamp, TransferId, api,
};

pub use self::{
    caller::{Caller, Source},
    events::Events,
    rejection::Rejection,
};
use self::{
    events::Watcher, history::History, lookup::Lookup, metrics::Metrics, pending::Pending,
    read_limiter::ReadLimiter, rejection::Rejections, signatures::Signatures,
};
use crate::Node;

#[derive(Clone)]
pub struct Gateway {
    pub node: Arc<Node>,
    history: Arc<History>,
    watcher: Arc<Watcher>,
    limiter: ReadLimiter,
    rejections: Rejections,
    signatures: Arc<Signatures>,
    pending: Arc<Mutex<Pending>>,
    delivered: crate::Watch<Height>,
    requests: Arc<AtomicU64>,
    metrics: Arc<Metrics>,
}

impl Gateway {
    pub fn start(node: Node) -> Self {
        let (updates, refused) = (node.updates(), node.refused());
        let (host, node) = (node.host.clone(), Arc::new(node));
        let (history, limiter) = (Arc::new(History::new(&node)), ReadLimiter::new(host.clone()));
        let rejections = Rejections::new(&host, node.network.rules());
        let lookup = Lookup::new(node.clone(), history.clone(), limiter.clone());
        let gateway = Self {
            watcher: Arc::new(Watcher::new(node.clone(), lookup, rejections.clone())),
            signatures: Signatures::start(host.clone(), node.network.clone()),
            pending: Arc::default(),
            delivered: Default::default(),
            requests: Arc::default(),
            metrics: Arc::new(Metrics::new(&host)),
            node,
            history,
            limiter,
            rejections,
        };
        host.spawn("delivery", gateway.clone().follow(updates, refused));
        gateway
    }

    /// Tells what became of `transfers`, and what becomes of them for as long as `wait`.
    pub async fn look_up(
        &self,
        transfers: Vec<SignedTransfer>,
        wait: Duration,
    ) -> Result<Events, Rejection> {
        rejection::check_length(&transfers)?;
        Events::look_up(&self.watcher, transfers, wait).await
    }

    pub async fn transfer(
        &self,
        from: AccountId,
        id: TransferId,
        expires_at: Option<Timestamp>,
    ) -> Result<api::TransferReport, Rejection> {
        let pending = async { self.pending.lock().get(from, id).copied() };
        let report = receipts::report(&self.node, &self.history, (from, id), expires_at, pending);
        self.hinted(report.await)
    }

    pub async fn account(
        &self,
        account: AccountId,
        query: api::AccountQuery,
    ) -> Result<api::Account, Rejection> {
        let (mut answer, tip) = self.hinted(accounts::read(&self.node, account, query).await)?;
        let pending = self.pending_debits(account, &tip).await;
        answer.spendable = answer.spendable.checked_sub(pending).unwrap_or_default();
        Ok(answer)
    }

    pub async fn activity(&self) -> Result<api::Activity, Rejection> {
        let read = activity::read(&self.node, &self.limiter).await;
        let (mut activity, tip) = self.hinted(read)?;
        for sender in &mut activity.senders {
            sender.pending = self.pending_debits(sender.account, &tip).await.min(sender.spendable);
            sender.spendable = sender.spendable.checked_sub(sender.pending).unwrap_or_default();
        }
        Ok(activity)
    }

    pub async fn whole_state(&self) -> Result<State, Rejection> {
        self.hinted(accounts::whole_state(&self.node, &self.limiter).await)
    }

    pub async fn block(&self, height: Height) -> Result<api::Block, Rejection> {
        self.hinted(blocks::summary(&self.node, &self.history, height).await)
    }

    /// `None` for genesis, which holds no transfers.
    pub async fn block_contents(&self, height: Height) -> Result<Option<Arc<Block>>, Rejection> {
        self.hinted(blocks::contents(&self.node, &self.history, height).await)
    }

    /// Waits a little for `height` to be executed, if it is ordered or is the next to be.
    pub async fn await_execution(&self, height: Height) -> Result<(), Rejection> {
        self.hinted(tips::reaching(&self.node, height.minus(1)).await)?;
        let executed = tips::wait_for(&self.node, |tip| tip.executed.height() >= height);
        self.hinted(executed.await.map(drop))
    }

    pub async fn feed(&self, query: api::FeedQuery) -> Result<api::FeedPage, Rejection> {
        self.hinted(blocks::feed(&self.node, &self.history, query).await)
    }

    pub fn status(&self) -> api::Status {
        let pending = self.pending.lock().len() as u64;
        api::Status { pending, ..self.node.status() }
    }

    /// The status, if the node can give a fresh answer and, load apart, would take a submission.
    pub async fn ready(&self) -> Result<api::Status, Rejection> {
        if !self.is_current() {
            return self.hinted(Err(Code::NotReady));
        }
        let tip = self.hinted(tips::executed(&self.node).await)?;
        if self.block_times(&tip).is_clock_far_ahead(self.node.network.rules()) {
            return self.hinted(Err(Code::NotReady));
        }
        Ok(self.status())
    }

    /// Whether the node is in touch with a quorum, has nearly all of its blocks, and is not halted.
    fn is_current(&self) -> bool {
        !matches!(self.open_tip(), Err(Code::NotReady))
    }

    fn hinted<T>(&self, result: Result<T, impl Into<Rejection>>) -> Result<T, Rejection> {
        result.map_err(|rejection| self.rejections.retry(rejection))
    }
}

#[cfg(test)]
mod tests;
