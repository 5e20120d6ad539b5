//! Where clients meet a node.
//!
//! A transfer comes in through `intake`, and is held by the `mempool` until a committed block orders
//! it. Its certificate goes out through `events`. Whatever misses that way, or is asked about later,
//! is answered by `lookup`. Every other read takes a tip from `tips`, and blocks from `history`. Only
//! [`http`] knows of sockets, so a simulation calls [`Gateway`] directly.

mod accounts;
mod activity;
mod blocks;
mod chain_time;
mod events;
mod history;
pub mod http;
mod intake;
pub mod limits;
mod lookup;
mod mempool;
mod open_slice;
mod quota;
mod read_limiter;
mod receipts;
mod rejection;
mod signers;
pub mod statements;
mod tips;

use std::{sync::Arc, time::Duration};

use tollway_core::mempool::BlockTimes;
pub use tollway_core::{
    Caller, Source,
    access::{Bearer, Privacy},
};
use tollway_ledger::State;
use tollway_node::{Node, Tip};
use tollway_protocol::{
    AccountId, Block, Code, Height, Nonce, Position, Question, SignedTransfer, Timestamp, Transfer,
    TransferId, api,
};

use self::{
    chain_time::ChainTime, history::History, intake::Intake, lookup::Lookup,
    mempool::MempoolHandle, read_limiter::ReadLimiter, rejection::Rejections,
};
pub use self::{events::Events, quota::Holder, rejection::Rejection, signers::Asker};

#[derive(Clone)]
pub struct Gateway {
    pub node: Arc<Node>,
    privacy: Privacy,
    /// Only a private gateway learns it.
    time: ChainTime,
    history: Arc<History>,
    lookup: Arc<Lookup>,
    limiter: ReadLimiter,
    rejections: Rejections,
    mempool: MempoolHandle,
    intake: Arc<Intake>,
}

impl Gateway {
    /// A public one.
    pub fn start(node: Node) -> Self {
        Self::start_with(node, Privacy::Public)
    }

    /// Only [`http`] knows who asks, so it is what refuses reads on a private network.
    pub fn start_with(node: Node, privacy: Privacy) -> Self {
        let (host, node) = (node.host.clone(), Arc::new(node));
        let history = Arc::new(History::new(node.clone()));
        let time = ChainTime::default();
        if privacy == Privacy::Private {
            time.learn(node.clone());
        }
        let limiter = ReadLimiter::new(host.clone());
        let rejections = Rejections::new(node.clone());
        let lookup = Lookup::new(history.clone(), limiter.clone(), rejections.clone());
        let (lookup, mempool) = (Arc::new(lookup), MempoolHandle::start(node.clone()));
        let intake = Intake::new(node.clone(), mempool.clone(), lookup.clone(), rejections.clone());
        Self {
            node,
            privacy,
            time,
            history,
            lookup,
            limiter,
            rejections,
            mempool,
            intake: Arc::new(intake),
        }
    }

    /// The same node, as it would answer with another setting.
    pub fn with_privacy(&self, privacy: Privacy) -> Self {
        Self { privacy, ..self.clone() }
    }

    /// Accepts what it can of `transfers`, and tells what becomes of them for as long as `wait`.
    ///
    /// What was accepted stays accepted if the events are dropped.
    pub async fn submit(
        &self,
        holder: impl Into<Holder>,
        transfers: Vec<SignedTransfer>,
        wait: Duration,
    ) -> Result<Events, Rejection> {
        self.submit_with(None, holder, transfers, wait).await
    }

    /// Given a client's nonce, a validator also signs what it declines.
    async fn submit_with(
        &self,
        nonce: Option<Nonce>,
        holder: impl Into<Holder>,
        transfers: Vec<SignedTransfer>,
        wait: Duration,
    ) -> Result<Events, Rejection> {
        rejection::check_length(&transfers)?;
        let mut events = self.intake.submit(&holder.into(), self.privacy, &transfers, wait).await?;
        events.review_refusals(self.privacy, &transfers).await;
        if let Some(nonce) = nonce {
            events.sign_refusals(nonce, &transfers);
        }
        Ok(events)
    }

    /// Tells what became of `transfers`, and what becomes of them for as long as `wait`.
    pub async fn look_up(
        &self,
        transfers: Vec<SignedTransfer>,
        wait: Duration,
    ) -> Result<Events, Rejection> {
        self.look_up_with(self.privacy, transfers, wait).await
    }

    /// A private node is as a public one to whoever may read everything.
    pub async fn look_up_with(
        &self,
        privacy: Privacy,
        transfers: Vec<SignedTransfer>,
        wait: Duration,
    ) -> Result<Events, Rejection> {
        self.ask(Question::Absence, privacy, transfers, wait).await
    }

    /// A look-up in which `question` says what it takes to call a transfer expired.
    pub async fn ask(
        &self,
        question: Question,
        asker: impl Into<Asker>,
        transfers: Vec<SignedTransfer>,
        wait: Duration,
    ) -> Result<Events, Rejection> {
        rejection::check_length(&transfers)?;
        Events::look_up(&self.lookup, question, asker.into(), transfers, wait).await
    }

    pub async fn transfer(
        &self,
        from: AccountId,
        id: TransferId,
        expires_at: Option<Timestamp>,
    ) -> Result<api::TransferReport, Rejection> {
        let pending = self.mempool.get(from, id);
        let sliced = self.lookup.find_in_slice((from, id));
        self.hinted(receipts::report(&self.history, (from, id), expires_at, pending, sliced).await)
    }

    pub async fn transfer_at(&self, position: Position) -> Result<api::TransferReport, Rejection> {
        self.hinted(receipts::report_at(&self.history, position).await)
    }

    /// The report on exactly these bytes, for someone who may know of no other transfer.
    pub async fn shown_transfer(
        &self,
        signed: SignedTransfer,
    ) -> Result<api::TransferReport, Rejection> {
        // First, or the time that the search takes would tell whether a guessed id is in use.
        self.hinted(self.lookup.require_signed(signed, self.privacy).await)?;
        let Transfer { from, id, expires_at, .. } = signed.transfer;
        let report = self.transfer(from, id, Some(expires_at)).await?;
        if report.transfer == Some(signed.into()) {
            return Ok(report);
        }
        Ok(api::TransferReport { height: report.height, ..Default::default() })
    }

    async fn is_open_to(&self, account: AccountId, bearer: &Bearer) -> Result<bool, Rejection> {
        self.hinted(accounts::is_open_to(&self.node, account, bearer).await)
    }

    pub async fn attested_account(
        &self,
        account: AccountId,
        query: api::AttestationQuery,
    ) -> Result<api::AttestedAccount, Rejection> {
        let elsewhere = || Rejection::because(Code::NotFound, "only validators attest balances");
        self.node.standing_number().ok_or_else(elsewhere)?;
        let validator = self.hinted(self.node.validator().ok_or(Code::NotReady))?;
        let query = api::AccountQuery { min_height: query.min_height, proof: false };
        let (answer, tip) = self.account_at_tip(account, query).await?;
        let attestation = self.hinted(accounts::attest(&self.node, validator, &tip, account))?;
        Ok(api::AttestedAccount { account: answer, attestation: api::Hex(attestation) })
    }

    pub async fn account(
        &self,
        account: AccountId,
        query: api::AccountQuery,
    ) -> Result<api::Account, Rejection> {
        self.account_at_tip(account, query).await.map(|(answer, _)| answer)
    }

    pub async fn mandate(
        &self,
        pair @ [payer, payee]: [AccountId; 2],
        query: api::MandateQuery,
    ) -> Result<api::MandateReport, Rejection> {
        let (mandate, height) =
            self.hinted(accounts::read_mandate(&self.node, pair, query.min_height).await)?;
        let left =
            self.hinted(self.mempool.left_to_draw(vec![pair]).await.ok_or(Code::NotReady))?;
        Ok(api::MandateReport { payer, payee, height, mandate, left: left[0] })
    }

    pub async fn balances(&self, query: api::BalancesQuery) -> Result<api::Balances, Rejection> {
        self.hinted(accounts::read_many(&self.node, &self.limiter, query).await)
    }

    async fn account_at_tip(
        &self,
        account: AccountId,
        query: api::AccountQuery,
    ) -> Result<(api::Account, Arc<Tip>), Rejection> {
        // A block may commit between the two steps, though hardly twice in a row.
        for _ in 0..2 {
            let (mut answer, tip) =
                self.hinted(accounts::read(&self.node, account, query).await)?;
            if let Some(spendable) = self.mempool.spendable(account, tip.whole.height).await {
                answer.spendable = answer.spendable.min(spendable);
                return Ok((answer, tip));
            }
        }
        self.hinted(Err(Code::NotReady))
    }

    pub async fn freshness(&self, query: api::FreshnessQuery) -> Result<api::Freshness, Rejection> {
        let proof = self.hinted(tips::prove_fresh(&self.node, query).await)?;
        Ok(api::Freshness { height: proof.finality.header.height, proof: api::Hex(proof) })
    }

    pub async fn activity(&self) -> Result<api::Activity, Rejection> {
        'read: for _ in 0..2 {
            let (mut activity, tip) =
                self.hinted(activity::read(&self.node, &self.limiter).await)?;
            for sender in &mut activity.senders {
                let spendable = self.mempool.spendable(sender.account, tip.whole.height).await;
                let Some(spendable) = spendable else { continue 'read };
                sender.pending = sender.spendable.checked_sub(spendable).unwrap_or_default();
                sender.spendable = sender.spendable.min(spendable);
            }
            return Ok(activity);
        }
        self.hinted(Err(Code::NotReady))
    }

    pub async fn whole_state(&self) -> Result<State, Rejection> {
        self.hinted(accounts::whole_state(&self.node, &self.limiter).await)
    }

    pub async fn block(&self, height: Height) -> Result<api::Block, Rejection> {
        self.hinted(blocks::summary(&self.history, height).await)
    }

    /// `None` for genesis, which holds no transfers.
    pub async fn block_contents(&self, height: Height) -> Result<Option<Arc<Block>>, Rejection> {
        self.hinted(blocks::contents(&self.history, height).await)
    }

    /// Waits a little for `height` to be committed, if a quorum may have done so.
    pub async fn await_commit(&self, height: Height) -> Result<(), Rejection> {
        self.hinted(tips::reaching(&self.node, height).await.map(drop))
    }

    /// Waits a little for `height` to be executed, if it is ordered or is the next to be.
    pub async fn await_execution(&self, height: Height) -> Result<(), Rejection> {
        if self.hinted(tips::reaching(&self.node, height.minus(1)).await)?.is_none() {
            return Ok(());
        }
        let executed = tips::wait_for(&self.node, |tip| tip.executed.height() >= height);
        self.hinted(executed.await.map(drop))
    }

    pub async fn feed(&self, query: api::FeedQuery) -> Result<api::FeedPage, Rejection> {
        self.hinted(blocks::feed(&self.history, query).await)
    }

    pub async fn entries(&self, query: api::EntriesQuery) -> Result<api::Entries, Rejection> {
        self.hinted(blocks::entries(&self.history, query).await)
    }

    pub fn status(&self) -> api::Status {
        let (pending, lane_open) = (self.mempool.pending(), self.mempool.is_lane_open());
        api::Status { pending, lane_open, ..self.node.status() }
    }

    /// The status, if the node can give a fresh answer and, load apart, would take a submission.
    pub async fn ready(&self) -> Result<api::Status, Rejection> {
        if !self.is_current() {
            return self.hinted(Err(Code::NotReady));
        }
        let tip = self.hinted(tips::executed(&self.node).await)?;
        let now = self.node.host.now();
        if BlockTimes::at(&tip, now).is_clock_far_ahead(tip.reserve.rules()) {
            let seconds = now.since(tip.whole.time).as_secs();
            let detail = format!("this node's clock is {seconds} s past its last block");
            return self.hinted(Err(Rejection::because(Code::NotReady, detail)));
        }
        Ok(self.status())
    }

    /// Whether the node is in touch with a quorum, has nearly all of its blocks, and is not halted.
    fn is_current(&self) -> bool {
        !matches!(intake::check_lag(&self.node), Err(Code::NotReady))
    }

    fn hinted<T>(&self, result: Result<T, impl Into<Rejection>>) -> Result<T, Rejection> {
        result.map_err(|rejection| self.rejections.retry(rejection))
    }
}
