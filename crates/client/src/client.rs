//! The client: a network's genesis, and some nodes to reach it through.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering},
    },
    time::{Duration, Instant, SystemTime},
};

use tokio::task::JoinSet;
use tollway_protocol::{
    AccountId, Amount, ChainSpec, Code, Height, Payee, Position, Receipt, SignedTransfer,
    Timestamp, Transfer, TransferId,
    api::{self, Stage},
};

use crate::{
    Error, Intake, Node, Outcome, Outcomes, Policy, pipeline::Handle, submitter::Kind,
    timing::Timing,
};

/// Cheap to clone. Clones share connections, batches and what is known of each node's health.
#[derive(Clone)]
pub struct Client {
    spec: Arc<ChainSpec>,
    nodes: Arc<[Node]>,
    /// Started on first use, so that a client can be made outside a runtime.
    driver: Arc<OnceLock<Handle>>,
    /// The node that last answered a read.
    reader: Arc<AtomicUsize>,
}

impl Client {
    /// Connects to nothing yet.
    ///
    /// Certificates, balances and expiries are checked against genesis, whoever runs the nodes.
    /// Refusals are not signed, so those take it that at most f of the listed nodes lie. To learn
    /// of an expiry while f validators are down, list at least 2f + 1.
    pub fn new(
        spec: Arc<ChainSpec>,
        addresses: impl IntoIterator<Item = impl AsRef<str>>,
    ) -> Result<Self, Error> {
        let nodes = Node::list(spec.clone(), addresses)?;
        let reader = Arc::new(rand::random_range(0..nodes.len()).into());
        Ok(Self { spec, nodes: nodes.into(), driver: Arc::default(), reader })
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
    pub fn new_transfer(&self, from: AccountId, to: Payee, amount: Amount) -> Transfer {
        let rules = self.spec.rules();
        let expires_at = Timestamp::from(SystemTime::now()).plus(rules.lifetime_max() / 2);
        let (id, fee_limit) = (TransferId::random(), Amount::ZERO);
        let transfer = Transfer { from, to, amount, fee_limit, id, expires_at };
        Transfer { fee_limit: transfer.fee(rules), ..transfer }
    }

    /// Gets each transfer ordered if it can be, and returns their outcomes in the same order.
    ///
    /// Delivering the same signed bytes again is safe, at any time. Concurrent calls share requests.
    pub async fn deliver(&self, transfers: &[SignedTransfer], timeout: Duration) -> Vec<Outcome> {
        self.run(Kind::Submit, transfers, timeout).await
    }

    /// Finds out what became of each transfer, and submits none.
    ///
    /// One that is in no block has no certain outcome until it expires, and this waits for that.
    pub async fn resolve(&self, transfers: &[SignedTransfer], timeout: Duration) -> Vec<Outcome> {
        self.run(Kind::LookUp, transfers, timeout).await
    }

    /// Opens a delivery for volume: transfers go in at one end, and outcomes come out at the other.
    ///
    /// # Panics
    /// Outside a Tokio runtime.
    pub fn pipeline(&self, policy: Policy) -> (Intake, Outcomes) {
        Handle::start(self, policy).open(Kind::Submit, policy.timeout)
    }

    /// A settled balance, verified against genesis. `key` and `spendable` are the node's word.
    ///
    /// A liar can prove an old balance. Give a certificate's height as `min_height` to be sure
    /// that the balance takes that transfer in.
    pub async fn balance(
        &self,
        account: AccountId,
        min_height: Option<Height>,
        timeout: Duration,
    ) -> Result<api::Account, Error> {
        let query = api::AccountQuery { min_height, proof: true };
        let read = |node: Node| async move { node.account(account, query).await };
        self.read(timeout, Some(Code::UnknownAccount), read).await
    }

    /// How far a transfer has come, verified as [`Node::transfer`] says. Only [`Self::resolve`] can
    /// say for certain that it is not in the ledger.
    pub async fn transfer(
        &self,
        from: AccountId,
        id: TransferId,
        expires_at: Option<Timestamp>,
        timeout: Duration,
    ) -> Result<api::TransferReport, Error> {
        let read = |node: Node| async move { node.transfer(from, id, expires_at).await };
        self.read(timeout, Some(Code::Pruned), read).await
    }

    /// Waits until an ordered transfer is settled, and returns its verified receipt.
    pub async fn receipt(
        &self,
        signed: &SignedTransfer,
        timeout: Duration,
    ) -> Result<Receipt, Error> {
        let signed = *signed;
        let Transfer { from, id, expires_at, .. } = signed.transfer;
        let read = |node: Node| async move {
            let report = node.transfer(from, id, Some(expires_at)).await?;
            let is_settled =
                report.status == Stage::Settled && report.transfer == Some(signed.into());
            report.receipt.filter(|_| is_settled).ok_or(Error::TimedOut)
        };
        self.read(timeout, None, read).await
    }

    /// The highest block that some ready node can prove committed.
    pub async fn latest_block(&self, timeout: Duration) -> Result<api::Block, Error> {
        let read = |node: Node| async move { node.block(node.ready().await?.ordered_height).await };
        self.read(timeout, None, read).await
    }

    /// The feed's page at `cursor`, checked as [`Node::feed`] says. Waits for one that is yet to
    /// come, and fails with [`Code::Pruned`] if no node keeps it.
    pub async fn feed(
        &self,
        cursor: Position,
        limit: Option<u32>,
        timeout: Duration,
    ) -> Result<api::FeedPage, Error> {
        let read = |node: Node| async move { node.feed(cursor, limit).await };
        self.read(timeout, Some(Code::Pruned), read).await
    }

    async fn run(
        &self,
        kind: Kind,
        transfers: &[SignedTransfer],
        timeout: Duration,
    ) -> Vec<Outcome> {
        let driver = self.driver.get_or_init(|| Handle::start(self, Policy::default()));
        let (intake, mut outcomes) = driver.clone().open(kind, timeout);
        let send = async move { intake.send((0..).zip(transfers.iter().copied())).await };
        let unknown = Outcome::Unknown { last_refusal: None, always_refused: false };
        let mut results = vec![unknown; transfers.len()];
        let receive = async {
            while let Some(delivered) = outcomes.next().await {
                for delivered in delivered {
                    results[delivered.tag as usize] = delivered.outcome;
                }
            }
        };
        tokio::join!(send, receive);
        results
    }

    /// Asks one node, then the next whenever one fails or is slow, in rounds until time runs out.
    ///
    /// `denial` ends the read early once enough nodes give it that one must be honest.
    async fn read<T, Reading>(
        &self,
        timeout: Duration,
        denial: Option<Code>,
        read: impl Fn(Node) -> Reading,
    ) -> Result<T, Error>
    where
        T: Send + 'static,
        Reading: Future<Output = Result<T, Error>> + Send + 'static,
    {
        let (nodes, timing) = (self.nodes(), Timing::new(self.spec().rules()));
        // So many of the listed nodes include an honest one, unless the list is shorter.
        let enough = nodes.len().min(self.spec.faults() + 1);
        // Any node may be the only one to keep an old block.
        let witnesses = if denial == Some(Code::Pruned) { nodes.len() } else { enough };
        let mut deniers = vec![false; nodes.len()];
        let mut failure = Error::TimedOut;
        let search = async {
            let first = self.reader.load(Ordering::Relaxed);
            let mut readings = JoinSet::new();
            for turn in 0.. {
                let (number, asked_at) = ((first + turn) % nodes.len(), Instant::now());
                let reading = read(nodes[number].clone());
                readings.spawn(async move { (number, reading.await) });
                let reading = tokio::time::timeout(timing.interval, readings.join_next()).await;
                let Ok(Some(Ok((number, result)))) = reading else { continue };
                let error = match result {
                    Ok(answer) => return Some((number, answer)),
                    Err(error) => error,
                };
                deniers[number] = denial.is_some() && error.code() == denial;
                if deniers.iter().filter(|&&denies| denies).count() >= witnesses {
                    failure = error;
                    break;
                }
                // One node's denial must not pass for the answer.
                if deniers[number] {
                    continue;
                }
                failure = error;
                // Once there have been more failures than liars, it is likely just too early.
                if turn + 1 >= enough {
                    let pause = timing.backoff(0, &mut rand::rng());
                    tokio::time::sleep_until((asked_at + pause).into()).await;
                }
            }
            None
        };
        let found = tokio::time::timeout(timeout, search).await;
        let (number, answer) = found.ok().flatten().ok_or(failure)?;
        self.reader.store(number, Ordering::Relaxed);
        Ok(answer)
    }
}
