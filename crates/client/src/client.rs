//! The client: a network's genesis, and some nodes to reach it through.

use std::{
    collections::HashSet,
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use tokio::sync::Mutex;
use tollway_protocol::{
    AccountId, Amount, ChainSpec, Code, Header, Height, Payee, Question, Receipt, ReceiptProof,
    SignedTransfer, StateSummary, Timestamp, Transfer, TransferId,
    api::{self, Stage},
};

use crate::{
    Error, Intake, Node, Outcome, Outcomes, Policy, Signer, Tag, Update, Updates, attested,
    declines::{Stakes, Verdict},
    feed::PageSize,
    learning::NamedKeys,
    order::Absences,
    per_runtime::PerRuntime,
    pipeline::{Handle, Report, Timeout},
    reader::Reader,
    submitter::Kind,
    timing::Timing,
};

/// Cheap to clone. Within one Tokio runtime, clones share connections, batches and what is known of
/// each node's health. It can be made outside a runtime, and used from any number of them.
#[derive(Clone)]
pub struct Client {
    spec: Arc<ChainSpec>,
    nodes: Arc<[Node]>,
    pub(crate) reader: Arc<Reader>,
    pub(crate) page_size: Arc<PageSize>,
    driver: Arc<PerRuntime<Handle>>,
    latest: Arc<PerRuntime<Arc<LatestByKind>>>,
    pub(crate) absences: Arc<Absences>,
    pub(crate) named_keys: Arc<NamedKeys>,
    /// What validators must sign for a transfer to end as [`Outcome::Expired`].
    question: Question,
}

/// A block that is fresh for any read which began before `asked_at`.
struct Latest {
    asked_at: Instant,
    header: Header,
}

/// A whole block, and what may be a slice.
type LatestByKind = [Mutex<Option<Latest>>; 2];

impl Client {
    /// Connects to nothing yet.
    ///
    /// Every outcome, balance and receipt is checked against genesis, whoever runs the nodes and
    /// however often one is listed. To learn of an expiry while f validators are down, list at least
    /// 2f + 1.
    pub fn new(
        spec: Arc<ChainSpec>,
        addresses: impl IntoIterator<Item = impl AsRef<str>>,
    ) -> Result<Self, Error> {
        Ok(Self::of_nodes(spec.clone(), Node::list(spec, addresses)?))
    }

    /// A client that reads a private network as `signer`. It shares this one's connections.
    pub fn with_signer(&self, signer: impl Into<Option<Signer>>) -> Self {
        let signer = signer.into();
        let nodes = self.nodes.iter().map(|node| node.with_signer(signer.clone()));
        self.with_nodes(nodes.collect())
    }

    /// A client that asks only `node`, as that node's signer.
    pub fn through(&self, node: &Node) -> Self {
        self.with_nodes(vec![node.clone()])
    }

    /// A client for transfers whose ids nobody else signs, such as random ones that were not shared, or for the
    /// attempts of orders that another program has listed. It hears
    /// [`Outcome::Expired`] at the expiry, and not one longest lifetime later, when no other signer can be paid.
    pub fn as_sole_signer(&self) -> Self {
        Self { question: Question::Absence, ..self.clone() }
    }

    fn with_nodes(&self, nodes: Vec<Node>) -> Self {
        Self { question: self.question, ..Self::of_nodes(self.spec.clone(), nodes) }
    }

    fn of_nodes(spec: Arc<ChainSpec>, nodes: Vec<Node>) -> Self {
        Self {
            reader: Reader::new(&spec, &nodes).into(),
            page_size: PageSize::new().into(),
            spec,
            nodes: nodes.into(),
            driver: PerRuntime::new().into(),
            latest: PerRuntime::new().into(),
            absences: Absences::new().into(),
            named_keys: NamedKeys::new().into(),
            question: Question::Vacancy,
        }
    }

    pub fn spec(&self) -> &Arc<ChainSpec> {
        &self.spec
    }

    /// In the order of their addresses, without repeats.
    pub fn nodes(&self) -> &[Node] {
        &self.nodes
    }

    /// A transfer ready to sign, with a random id and the least fee limit. It lives for half the
    /// longest lifetime, which leaves the other half for clocks to differ by.
    ///
    /// It asks no node, so call [`Self::learn_epochs`] first. A transfer that has missed a rise is declined as
    /// [`Code::FeeRaised`]. Sign its id and expiry again with the new [`ChainSpec::fee_limit`]: only one is paid.
    pub fn new_transfer(&self, from: AccountId, to: Payee, amount: Amount) -> Transfer {
        let (rules, to) = (self.spec.newest_epoch().rules(), Payee::from(to.terms()));
        let expires_at = Timestamp::from(SystemTime::now()).plus(rules.lifetime_max() / 2);
        let (id, fee_limit) = (TransferId::random(), self.spec.fee_limit(&to, amount));
        Transfer { from, to, amount, fee_limit, id, expires_at }
    }

    /// Gets each transfer ordered if it can be, and returns their outcomes in the same order.
    ///
    /// Delivering the same signed bytes again is safe, at any time. Concurrent calls share requests.
    pub async fn deliver(&self, transfers: &[SignedTransfer], timeout: Duration) -> Vec<Outcome> {
        self.deliver_each(transfers.to_vec(), timeout).outcomes().await
    }

    /// As [`Self::deliver`], but it reports each decline and outcome as it happens.
    ///
    /// # Panics
    /// Outside a Tokio runtime.
    pub fn deliver_each(
        &self,
        transfers: Vec<SignedTransfer>,
        timeout: Duration,
    ) -> Updates<Outcome> {
        self.run(Kind::Submit, transfers, timeout)
    }

    /// Finds out what became of each transfer, and submits none.
    ///
    /// One that is in no block has no certain outcome until it [expires](Outcome::Expired), and this waits for that.
    pub async fn resolve(&self, transfers: &[SignedTransfer], timeout: Duration) -> Vec<Outcome> {
        self.run(Kind::LookUp, transfers.to_vec(), timeout).outcomes().await
    }

    /// Opens a delivery for volume: transfers go in at one end, and outcomes come out at the other.
    /// It works for as long as the current runtime runs.
    ///
    /// # Panics
    /// Outside a Tokio runtime.
    pub fn pipeline(&self, policy: Policy) -> (Intake, Outcomes) {
        Handle::start(self, policy).open(
            Kind::Submit,
            self.question,
            Timeout::PerTransfer(policy.timeout),
        )
    }

    /// A settled balance, verified against genesis. `key`, `spendable` and `profile` are the node's word.
    ///
    /// It is at most k blocks behind any certificate that was held when the call began. Give a
    /// certificate's height as `min_height` to wait for a balance that takes that transfer in.
    /// It fails with [`Code::UnknownAccount`] only if such a state is proved to lack the account.
    ///
    /// A proof holds other accounts' balances. So a [`Signer`] without the scope `ledger` gets none. Its
    /// balance is one that f + 1 validators have signed, and the client must list at least so many.
    pub async fn balance(
        &self,
        account: AccountId,
        min_height: Option<Height>,
        timeout: Duration,
    ) -> Result<api::Account, Error> {
        let began_at = Instant::now();
        let left = || timeout.saturating_sub(began_at.elapsed());
        let state = self.state_deciding(account, min_height, timeout).await?;
        if account.0 >= state.accounts {
            return Err(Error::Refused(api::Problem::new(Code::UnknownAccount, 0).into()));
        }
        let min_height = min_height.unwrap_or_default().max(state.height);
        let found = if self.may_see_proofs() {
            let query = api::AccountQuery { min_height: Some(min_height), proof: true };
            let read = |node: Node| async move { node.account(account, query).await };
            self.ask_any(left(), read).await
        } else {
            self.attested_balance(account, min_height, left()).await
        };
        found.map_err(Error::unless_unproved)
    }

    /// A fresh state that has the account, or that lacks it at `min_height` or later.
    pub(crate) async fn state_deciding(
        &self,
        account: AccountId,
        min_height: Option<Height>,
        timeout: Duration,
    ) -> Result<StateSummary, Error> {
        let began_at = Instant::now();
        let left = || timeout.saturating_sub(began_at.elapsed());
        loop {
            let latest = self.latest(crate::node::Latest::OrSlice, left()).await;
            let state = latest.map_err(Error::unless_unproved)?.carried;
            if account.0 < state.accounts || Some(state.height) >= min_height {
                return Ok(state);
            }
            tokio::time::sleep(self.spec.newest_epoch().rules().block_interval().min(left())).await;
        }
    }

    pub(crate) fn may_see_proofs(&self) -> bool {
        self.nodes[0].signer().is_none_or(Signer::may_see_proofs)
    }

    pub(crate) async fn attested_balance(
        &self,
        account: AccountId,
        min_height: Height,
        timeout: Duration,
    ) -> Result<api::Account, Error> {
        attested::balance(self, account, min_height, timeout).await
    }

    /// The account after the latest executed block, with its key and its profile, on one node's word.
    pub async fn account(
        &self,
        account: AccountId,
        timeout: Duration,
    ) -> Result<api::Account, Error> {
        let read = |node: Node| async move { node.account(account, Default::default()).await };
        self.reader.any(timeout, Some(Code::UnknownAccount), read).await
    }

    /// The payer's mandate for the payee, and what it has left, on one node's word. Either may ask.
    pub async fn mandate(
        &self,
        payer: AccountId,
        payee: AccountId,
        timeout: Duration,
    ) -> Result<api::MandateReport, Error> {
        let read =
            |node: Node| async move { node.mandate([payer, payee], Default::default()).await };
        self.reader.any(timeout, Some(Code::UnknownAccount), read).await
    }

    /// How far a transfer has come, verified as [`Node::transfer`] says. It has a receipt only once
    /// that is proved. Only [`Self::resolve`] can say for certain that it is not in the ledger.
    pub async fn transfer(
        &self,
        from: AccountId,
        id: TransferId,
        expires_at: Option<Timestamp>,
        timeout: Duration,
    ) -> Result<api::TransferReport, Error> {
        let read = |node: Node| async move { node.transfer(from, id, expires_at).await };
        let mut report = self.reader.any(timeout, Some(Code::Pruned), read).await?;
        if report.status != Stage::Settled {
            (report.receipt, report.receipt_proof) = (None, None);
        }
        Ok(report)
    }

    /// Waits until an ordered transfer is settled, and returns its verified receipt. It needs no signer.
    pub async fn receipt(
        &self,
        signed: &SignedTransfer,
        timeout: Duration,
    ) -> Result<Receipt, Error> {
        self.proved_receipt(signed, timeout).await.map(|(receipt, _)| receipt)
    }

    pub(crate) async fn proved_receipt(
        &self,
        signed: &SignedTransfer,
        timeout: Duration,
    ) -> Result<(Receipt, ReceiptProof), Error> {
        let signed = *signed;
        let read = |node: Node| async move {
            let report = node.shown_transfer(&signed).await?;
            let is_settled =
                report.status == Stage::Settled && report.transfer == Some(signed.into());
            let proved = report.receipt.zip(report.receipt_proof.map(|proof| proof.0));
            proved.filter(|_| is_settled).ok_or(Error::TimedOut)
        };
        self.ask_any(timeout, read).await
    }

    /// A committed block that is no lower than any certificate that existed when the call began, on
    /// the signed word of a quorum. Concurrent calls share a request.
    pub async fn latest_block(&self, timeout: Duration) -> Result<Header, Error> {
        self.latest(crate::node::Latest::Whole, timeout).await
    }

    pub(crate) async fn latest(
        &self,
        wanted: crate::node::Latest,
        timeout: Duration,
    ) -> Result<Header, Error> {
        let (began_at, latest) = (Instant::now(), self.latest.get_or_make(Arc::default));
        let wanted = wanted.on(self.spec());
        let latest = tokio::time::timeout(timeout, latest[wanted as usize].lock()).await;
        let mut latest = latest.map_err(|_| Error::TimedOut)?;
        if let Some(latest) = latest.as_ref().filter(|latest| latest.asked_at > began_at) {
            return Ok(latest.header.clone());
        }
        let read = |node: Node| async move { node.latest(wanted).await };
        let (asked_at, left) = (Instant::now(), timeout.saturating_sub(began_at.elapsed()));
        let timing = Timing::new(self.spec.newest_epoch().rules());
        let patience = match wanted {
            crate::node::Latest::Whole => timing.interval,
            // It waits for a quorum's word, and at most for one slice to be committed.
            crate::node::Latest::OrSlice => 2 * timing.slice,
        };
        let header = self.reader.any_with_patience(patience, left, None, read).await?;
        *latest = Some(Latest { asked_at, header: header.clone() });
        Ok(header)
    }

    /// Why no node can be reached, such as a certificate that is not trusted, if the last request to each
    /// that was tried failed. An [`Outcome::Unknown`] with no refusal may have this for its cause.
    pub fn why_unreachable(&self) -> Option<String> {
        let mut cause = None;
        for contact in self.nodes.iter().filter_map(Node::last_contact) {
            cause = Some(contact.err()?);
        }
        cause
    }

    fn run(
        &self,
        kind: Kind,
        transfers: Vec<SignedTransfer>,
        timeout: Duration,
    ) -> Updates<Outcome> {
        let (intake, mut outcomes) = self.open(kind, timeout);
        let intake = intake.with_declines(self, Stakes::Signed);
        let (sender, updates) = Updates::channel(transfers.len());
        let close = (kind == Kind::Submit).then(|| self.close_before(&transfers)).flatten();
        tokio::spawn(async move {
            let send = async move {
                futures::future::OptionFuture::from(close).await;
                intake.send((0..).zip(transfers)).await
            };
            let receive = async {
                let mut declined = HashSet::new();
                while let Some(report) = outcomes.next_report().await {
                    let tell = |tag: Tag, update| _ = sender.send((tag as usize, update));
                    match report {
                        Report::Judged(tag, Verdict::Declined(code, _)) => {
                            if declined.insert(tag) {
                                tell(tag, Update::Declined(code));
                            }
                        }
                        Report::Judged(_, Verdict::FeeRaised) => {}
                        Report::Delivered(all, _capacity) => {
                            all.into_iter().for_each(|it| tell(it.tag, Update::Done(it.outcome)));
                        }
                    }
                }
            };
            tokio::select! {
                _ = futures::future::join(send, receive) => {}
                () = sender.closed() => {}
            }
        });
        updates
    }

    /// At version 6 a liar can put an account's own change in the block of its controller's earlier one, which
    /// then undoes it. So it waits a little for any open block to close.
    fn close_before(
        &self,
        transfers: &[SignedTransfer],
    ) -> Option<impl Future<Output = ()> + use<>> {
        let rules = self.spec.newest_epoch().rules();
        let is_at_risk = rules.slices() > 1
            && rules.version < tollway_protocol::Version::IN_ORDER
            && transfers.iter().any(|signed| signed.transfer.yields_to_controller());
        let (client, limit) = (is_at_risk.then(|| self.clone())?, 4 * rules.block_interval());
        Some(async move { _ = client.latest_block(limit).await })
    }

    /// A way into the delivery that all calls share, for one call that begins now.
    pub(crate) fn open(&self, kind: Kind, timeout: Duration) -> (Intake, Outcomes) {
        let driver = self.driver.get_or_make(|| Handle::start(self, Policy::default()));
        driver.open(kind, self.question, Timeout::Since(Instant::now(), timeout))
    }
}
