//! The client: a network's genesis, and some nodes to reach it through.

use std::{
    sync::{Arc, OnceLock, atomic::AtomicUsize},
    time::{Duration, SystemTime},
};

use tollway_protocol::{
    AccountId, Amount, ChainSpec, Payee, SignedTransfer, Timestamp, Transfer, TransferId,
};

use crate::{
    Error, Intake, Node, Outcome, Outcomes, Policy, driver::Handle, submitter::Kind,
    verifier::Verifier,
};

/// Cheap to clone. Clones share connections, batches and what is known of each node's health.
#[derive(Clone)]
pub struct Client {
    network: Arc<ChainSpec>,
    nodes: Arc<[Node]>,
    /// Started on first use, so that a client can be made outside a runtime.
    driver: Arc<OnceLock<Handle>>,
    /// The node that last answered a read.
    pub(crate) reader: Arc<AtomicUsize>,
}

impl Client {
    /// Connects to nothing yet.
    ///
    /// Certificates, balances and expiries are checked against genesis, whoever runs the nodes.
    /// Refusals are not signed, so those take it that at most f of the listed nodes lie. To learn
    /// of an expiry while f validators are down, list at least 2f + 1.
    pub fn new(
        network: Arc<ChainSpec>,
        addresses: impl IntoIterator<Item = impl AsRef<str>>,
    ) -> Result<Self, Error> {
        let nodes = Node::list(Verifier::new(network.clone()), addresses)?;
        let reader = Arc::new(rand::random_range(0..nodes.len()).into());
        Ok(Self { network, nodes: nodes.into(), driver: Arc::default(), reader })
    }

    pub fn network(&self) -> &Arc<ChainSpec> {
        &self.network
    }

    /// In the order of their addresses, without repeats.
    pub fn nodes(&self) -> &[Node] {
        &self.nodes
    }

    /// A transfer ready to sign, with a random id and the least fee limit. It lives for half the
    /// longest lifetime, which leaves the other half for clocks to differ by.
    pub fn terms(&self, from: AccountId, to: Payee, amount: Amount) -> Transfer {
        let rules = self.network.rules();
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
        Intake::open(Handle::start(self, policy), Kind::Submit, policy.timeout)
    }

    async fn run(
        &self,
        kind: Kind,
        transfers: &[SignedTransfer],
        timeout: Duration,
    ) -> Vec<Outcome> {
        let driver = self.driver.get_or_init(|| Handle::start(self, Policy::default()));
        let (intake, mut outcomes) = Intake::open(driver.clone(), kind, timeout);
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
}
