//! `tollway devnet --demo`: a few hundred real transfers a second, so that there is something to see.
//!
//! Riders pay fares. Two services top riders up, and get the money back as fares, so that it can
//! go on all day. One has too small a float for the height of each rush, and is refused then. A
//! careless client makes mistakes.

use std::{f64::consts::TAU, ops::Range, time::Duration};

use anyhow::{Result, ensure};
use futures::{Stream, StreamExt, future::join_all, stream::unfold};
use rand::random_range;
use tokio::time::{Instant, sleep};
use tollway_client::{Answer, Client};
use tollway_protocol::{
    AccountId, Amount, Payee, SignedTransfer, Timestamp, Transfer, test_seed::TestSeed,
};

const TICK: Duration = Duration::from_millis(100);
const RUSH_PERIOD: Duration = Duration::from_secs(40);
const TIMEOUT: Duration = Duration::from_secs(60);

/// While this many of one party's ticks await their answers, it sends no more.
const TICKS_UNDER_WAY_MAX: usize = 64;

/// Transfers a tick, at the height of a rush.
const FARES: f64 = 16.0;
const SERVICES: [Service; 2] =
    [Service { top_ups: 8.0, strain: 1.3 }, Service { top_ups: 4.0, strain: 0.6 }];

/// The accounts below are left alone, for payments made by hand.
const COLLECTOR: AccountId = AccountId(10);
const ACCOUNTS_MIN: u32 = 100;

struct Service {
    top_ups: f64,
    /// The float that it needs at the height of a rush, over the float that it has.
    strain: f64,
}

pub struct Demo {
    client: Client,
    seed: TestSeed,
    riders: Range<u32>,
}

impl Demo {
    pub fn new(client: Client, seed: TestSeed) -> Result<Self> {
        let accounts = client.spec().genesis().state.accounts;
        ensure!(accounts >= ACCOUNTS_MIN, "--demo needs at least {ACCOUNTS_MIN} accounts");
        Ok(Self { client, seed, riders: COLLECTOR.0 + 1..accounts })
    }

    /// Never returns.
    pub async fn run(self) {
        let services = SERVICES.iter().enumerate().map(|(node, service)| self.serve(service, node));
        let fares = rush().for_each_concurrent(TICKS_UNDER_WAY_MAX, async |level| {
            let fare = |_| self.pay(self.rider(), COLLECTOR, Amount(random_range(1..10)));
            let mut transfers: Vec<_> = (0..(level * FARES) as usize).map(fare).collect();
            transfers.extend(self.mistake());
            self.submit(random_range(0..self.client.nodes().len()), transfers).await;
        });
        tokio::join!(join_all(services), fares);
    }

    /// It keeps to one gateway, as a busy sender should. Each run takes a new account for it,
    /// because stopping leaves part of the float with riders.
    async fn serve(&self, service: &Service, node: usize) {
        let (account, rules) = (self.rider(), self.client.spec().newest_epoch().rules());
        // Money is away until the top-up and then the fare are ordered, and the fare is in the base.
        let away = rules.block_interval().as_secs_f64() * (rules.k.max(1) + 1) as f64;
        let top_ups_away = service.top_ups * away / TICK.as_secs_f64();
        let amount = service.strain * self.balance(account).await.0 as f64 / top_ups_away;
        let amount = Amount((amount as u64).max(1));

        let tick = async |level: f64| {
            let top_up = |_| self.pay(account, self.rider(), amount);
            let top_ups = (0..(level * service.top_ups).round() as usize).map(top_up).collect();
            let fare = |top_up: SignedTransfer| match top_up.transfer.to {
                Payee::Account(rider) => {
                    Some(self.pay(rider, account, amount.saturating_add(rules.fee)))
                }
                Payee::New(_) | Payee::Terms(_) => None,
            };
            let fares: Vec<_> =
                self.submit(node, top_ups).await.into_iter().filter_map(fare).collect();
            // Sent at once, every fare would just have missed a block, and skew the waits.
            sleep(rules.block_interval().mul_f64(random_range(0.0..1.0))).await;
            self.client.as_sole_signer().deliver(&fares, TIMEOUT).await;
        };
        rush().for_each_concurrent(TICKS_UNDER_WAY_MAX, tick).await;
    }

    fn mistake(&self) -> Option<SignedTransfer> {
        let unsigned = self.client.new_transfer(self.rider(), Payee::Account(COLLECTOR), Amount(5));
        let (signer, unsigned) = match random_range(0..60) {
            0..4 => (unsigned.from, Transfer { expires_at: Timestamp(0), ..unsigned }),
            4..6 => (COLLECTOR, unsigned),
            6 => (unsigned.from, Transfer { to: Payee::Account(AccountId(u32::MAX)), ..unsigned }),
            _ => return None,
        };
        Some(unsigned.sign(self.client.spec(), &self.seed.account_key(signer)))
    }

    /// Submits once, through `node` or else the next that answers. Returns those certified.
    async fn submit(&self, node: usize, transfers: Vec<SignedTransfer>) -> Vec<SignedTransfer> {
        let (nodes, mut certified) = (self.client.nodes(), Vec::new());
        let tries = if transfers.is_empty() { 0 } else { nodes.len() };
        for node in nodes.iter().cycle().skip(node).take(tries) {
            let Ok(mut attempt) = node.submit(transfers.clone(), TIMEOUT).await else { continue };
            while let Ok(Some(answer)) = attempt.next().await {
                if let Answer::Certified { certificate, .. } = answer {
                    certified.extend(&certificate.transfers);
                }
            }
            break;
        }
        certified
    }

    async fn balance(&self, account: AccountId) -> Amount {
        loop {
            for node in self.client.nodes() {
                if let Ok(read) = node.account(account, Default::default()).await {
                    return read.balance;
                }
            }
            sleep(TICK).await;
        }
    }

    fn pay(&self, from: AccountId, to: AccountId, amount: Amount) -> SignedTransfer {
        let unsigned = self.client.new_transfer(from, Payee::Account(to), amount);
        unsigned.sign(self.client.spec(), &self.seed.account_key(from))
    }

    fn rider(&self) -> AccountId {
        AccountId(random_range(self.riders.clone()))
    }
}

/// At each tick, how busy it is: from 0.4 in a lull to 1 at the height of a rush.
fn rush() -> impl Stream<Item = f64> {
    unfold(Instant::now(), async |start| {
        sleep(TICK).await;
        let phase = TAU * start.elapsed().div_duration_f64(RUSH_PERIOD);
        Some((0.7 + 0.3 * phase.sin(), start))
    })
}
