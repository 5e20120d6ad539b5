//! Clients that pay and read without pause, and remember all that they were told.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{
    sync::watch,
    task::{JoinHandle, JoinSet},
    time::{MissedTickBehavior, interval, sleep},
};
use tollway_client::{Client, Node, Outcome};
use tollway_protocol::{
    AccountId, Amount, Height, Payee, SignedTransfer, api::AccountQuery, test_seed::TestSeed,
};
use tollway_rig::local::TIMEOUT;

/// Accounts below this pay one another. The rest are left alone.
pub const BUSY_ACCOUNTS: u32 = 80_000;

const COLLECTOR: AccountId = AccountId(1);
const TICK: Duration = Duration::from_millis(25);
const TRANSFERS_A_TICK: usize = 25;

#[derive(Default)]
pub struct Record {
    pub outcomes: Vec<(SignedTransfer, Outcome)>,
    pub reads: Vec<Read>,
    /// The highest block for which a client holds a certificate.
    pub certified: Height,
    pub lies: Vec<String>,
}

#[derive(Debug)]
pub struct Read {
    pub node: usize,
    pub account: AccountId,
    pub balance: Amount,
    pub height: Height,
    /// What [`Record::certified`] was when the read began.
    pub certified: Height,
}

/// Cheap to clone. The clones share one record.
#[derive(Clone)]
pub struct Clients {
    client: Client,
    seed: TestSeed,
    pub record: Arc<Mutex<Record>>,
}

impl Clients {
    pub fn new(client: Client, seed: TestSeed) -> Self {
        Self { client, seed, record: Arc::default() }
    }

    pub fn sign(&self, from: AccountId, to: AccountId, amount: u64) -> SignedTransfer {
        let unsigned = self.client.new_transfer(from, Payee::Account(to), Amount(amount));
        unsigned.sign(self.client.spec(), &self.seed.account_key(from))
    }

    pub async fn deliver(&self, transfers: Vec<SignedTransfer>) -> Vec<Outcome> {
        self.deliver_through(&self.client, transfers).await
    }

    pub async fn deliver_through(
        &self,
        client: &Client,
        transfers: Vec<SignedTransfer>,
    ) -> Vec<Outcome> {
        let outcomes = client.as_sole_signer().deliver(&transfers, TIMEOUT).await;
        let heights = outcomes.iter().filter_map(Outcome::position).map(|position| position.height);
        let mut record = self.record.lock();
        record.certified = heights.fold(record.certified, Height::max);
        record.outcomes.extend(transfers.into_iter().zip(outcomes.clone()));
        outcomes
    }

    /// Whether the node answered.
    pub async fn read(&self, number: usize, node: &Node, account: AccountId, proof: bool) -> bool {
        let certified = self.record.lock().certified;
        let answer = node.account(account, AccountQuery { min_height: None, proof }).await;
        let mut record = self.record.lock();
        match &answer {
            Ok(told) => {
                let (balance, height) = (told.balance, told.height);
                record.reads.push(Read { node: number, account, balance, height, certified });
            }
            Err(error) if error.is_lie() => record.lies.push(format!("node {number}: {error}")),
            Err(_) => {}
        }
        answer.is_ok()
    }

    fn fare(&self) -> SignedTransfer {
        let from = rand::random_range(2..BUSY_ACCOUNTS - 1);
        let to = if rand::random_bool(0.4) { COLLECTOR } else { AccountId(from + 1) };
        self.sign(AccountId(from), to, rand::random_range(1..100))
    }
}

pub struct Traffic {
    is_over: watch::Sender<bool>,
    payers: JoinHandle<()>,
    _readers: JoinSet<()>,
}

impl Traffic {
    pub fn start(clients: &Clients, nodes: &[Node]) -> Self {
        let (is_over, over) = watch::channel(false);
        let mut readers = JoinSet::new();
        for (number, node) in nodes.iter().cloned().enumerate() {
            let clients = clients.clone();
            readers.spawn(async move {
                loop {
                    clients.read(number, &node, COLLECTOR, rand::random()).await;
                    sleep(TICK).await;
                }
            });
        }
        Self { is_over, payers: tokio::spawn(pay(clients.clone(), over)), _readers: readers }
    }

    /// Returns once every transfer has its outcome.
    pub async fn stop(self) {
        self.is_over.send_replace(true);
        self.payers.await.expect("the clients do not panic");
    }
}

async fn pay(clients: Clients, over: watch::Receiver<bool>) {
    let mut deliveries = JoinSet::new();
    let mut ticks = interval(TICK);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    while over.has_changed().is_ok_and(|is_over| !is_over) {
        let (fares, clients) =
            ((0..TRANSFERS_A_TICK).map(|_| clients.fare()).collect(), clients.clone());
        deliveries.spawn(async move { clients.deliver(fares).await });
        ticks.tick().await;
    }
    deliveries.join_all().await;
}
