//! `tollway-rig bulk`: the highest rate, under the kind of load that other ledgers' benchmarks use.
//!
//! Each caller sends a large request through the client, and sends the next once it has every certificate.
//! Payers and payees are uniform, and all is signed beforehand.

use std::{
    path::PathBuf,
    time::{Duration, Instant, SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result, ensure};
use clap::value_parser;
use futures::future::try_join_all;
use parking_lot::Mutex;
use rayon::prelude::*;
use tollway_client::Client;
use tollway_protocol::{
    AccountId, Amount, Height, Leg, Legs, Payee, Rules, SecretKey, SignedTransfer, Timestamp,
    Transfer, limits::LEGS_MAX,
};

use crate::{folder::Folder, limits::LIFETIME, local::TIMEOUT};

const AMOUNT: Amount = Amount(1);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Bulk {
    /// The folder of a running network that has had no transfers, and whose accounts all have money.
    #[arg(long)]
    dir: PathBuf,
    /// How many requests are under way at once.
    #[arg(long, default_value_t = 64, value_parser = value_parser!(u32).range(1..))]
    callers: u32,
    /// Transfers in each request.
    #[arg(long, default_value_t = 1024, value_parser = value_parser!(u32).range(1..))]
    batch: u32,
    /// Payments under each signature. More than one makes a split.
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u32).range(1..=LEGS_MAX as i64))]
    legs: u32,
    /// Transfers to sign, at 320 bytes each. The run fails if they are used up.
    #[arg(long, default_value_t = 6_000_000)]
    transfers: u32,
    #[arg(long, default_value_t = 15)]
    seconds: u64,
    /// Leave the seconds before this one out of the rate.
    #[arg(long, default_value_t = 3)]
    from_second: u64,
}

/// A request of which every transfer has a verified certificate.
struct Done {
    transfers: Vec<SignedTransfer>,
    /// From time zero to the last of those.
    after: Duration,
    last_height: Height,
}

impl Bulk {
    /// Prints `started` at time zero. Fails unless every transfer is certified, and every balance is then right.
    pub async fn run(self) -> Result<()> {
        ensure!(self.from_second < self.seconds, "--from-second must be less than --seconds");
        let folder = Folder::open(&self.dir)?;
        let (spec, mut balances) = (folder.spec()?, folder.opening_balances()?);
        let rules = *spec.newest_epoch().rules();
        ensure!(
            self.legs == 1 || rules.burn_rounds == 0,
            "the burn does not count a split's legs, so use a network with `--burn-us 0`"
        );
        ensure!(balances.len() > 2, "the network needs two accounts beside the fee collector");
        let client = Client::new(spec.into(), folder.apis())?.with_signer(folder.signer()?);
        let client = client.as_sole_signer();

        let (seed, accounts) = (folder.seed()?, balances.len() as u32);
        let keys = (0..accounts).into_par_iter().map(|number| seed.account_key(AccountId(number)));
        let keys: Vec<SecretKey> = keys.collect();
        let request = |_| self.request(&client, &keys);
        let requests: Vec<_> =
            (0..self.transfers / self.batch).into_par_iter().map(request).collect();

        let done = self.send(&client, requests).await?;
        for signed in done.iter().flat_map(|request| &request.transfers) {
            apply(&signed.transfer, &rules, &mut balances).context("an account is overdrawn")?;
        }
        let last_height = done.iter().map(|request| request.last_height).max();
        compare(&client, last_height.unwrap_or_default(), &balances).await?;

        let measured = self.from_second..self.seconds;
        let requests = done.iter().filter(|request| measured.contains(&request.after.as_secs()));
        let rate =
            requests.count() as u64 * u64::from(self.batch) / (measured.end - measured.start);
        println!("balances=right rate={rate} payments={}", rate * u64::from(self.legs));
        Ok(())
    }

    fn request(&self, client: &Client, keys: &[SecretKey]) -> Vec<SignedTransfer> {
        // Account 0 collects the fees, and takes no other part.
        let others = keys.len() as u32 - 1;
        let lifetime = client.spec().newest_epoch().rules().lifetime_max().mul_f32(0.9);
        let expires_at = Timestamp::from(SystemTime::now()).plus(lifetime);
        let sign = |_| {
            let payer = rand::random_range(0..others);
            let payee = || AccountId((payer + rand::random_range(1..others)) % others + 1);
            let from = AccountId(payer + 1);
            let transfer = if self.legs == 1 {
                client.new_transfer(from, Payee::Account(payee()), AMOUNT)
            } else {
                let legs = Legs::new((0..self.legs).map(|_| Leg { to: payee(), amount: AMOUNT }));
                let legs = legs.expect("the flag allows no more legs than a split has");
                client.new_split(from, legs).expect("its total is small")
            };
            Transfer { expires_at, ..transfer }.sign(client.spec(), &keys[from.index()])
        };
        (0..self.batch).map(sign).collect()
    }

    async fn send(&self, client: &Client, requests: Vec<Vec<SignedTransfer>>) -> Result<Vec<Done>> {
        let (requests, done) = (Mutex::new(requests.into_iter()), Mutex::new(Vec::new()));
        println!("started at {:.3}", SystemTime::now().duration_since(UNIX_EPOCH)?.as_secs_f64());
        let zero = Instant::now();
        let caller = async || {
            while zero.elapsed().as_secs() < self.seconds {
                let transfers = requests.lock().next().context("too few --transfers")?;
                let mut last_height = Height::GENESIS;
                for outcome in client.deliver(&transfers, LIFETIME).await {
                    let position = outcome.position().with_context(|| format!("{outcome:?}"))?;
                    last_height = last_height.max(position.height);
                }
                done.lock().push(Done { transfers, after: zero.elapsed(), last_height });
            }
            anyhow::Ok(())
        };
        try_join_all((0..self.callers).map(|_| caller())).await?;
        Ok(done.into_inner())
    }
}

/// `None` if it overdraws its payer.
fn apply(transfer: &Transfer, rules: &Rules, balances: &mut [u64]) -> Option<()> {
    let (payer, fee) = (transfer.from.index(), transfer.fee(rules).0);
    balances[payer] = balances[payer].checked_sub(transfer.amount.0 + fee)?;
    balances[AccountId::FEE_COLLECTOR.index()] += fee;
    for posting in transfer.payments() {
        balances[posting.to.expect("no account is opened").index()] += posting.amount.0;
    }
    Some(())
}

/// Fails unless each node has the `expected` balances once it has executed the block at `height`.
async fn compare(client: &Client, height: Height, expected: &[u64]) -> Result<()> {
    let deadline = Instant::now() + TIMEOUT;
    for (number, node) in client.nodes().iter().enumerate() {
        let balances = loop {
            match node.balances().await {
                Ok((state, balances)) if state.height >= height => break balances,
                _ => ensure!(Instant::now() < deadline, "node {number} did not execute {height}"),
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        };
        let found = balances.iter().map(|balance| balance.0);
        ensure!(found.eq(expected.iter().copied()), "node {number} has wrong balances");
    }
    Ok(())
}
