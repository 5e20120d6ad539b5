//! Pays 100 from account 1 to account 2 of the test network whose folder is the argument.

use std::{
    env,
    error::Error,
    fs,
    path::PathBuf,
    sync::Arc,
    time::{Duration, SystemTime},
};

use serde_json::Value;
use tollway_client::{Client, OrderOutcome};
use tollway_protocol::{AccountId, Amount, ChainSpec, Order, Payee, test_seed::TestSeed};

const TIMEOUT: Duration = Duration::from_secs(90);

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let folder = PathBuf::from(env::args_os().nth(1).ok_or("name a test network's folder")?);
    let read = |file| fs::read_to_string(folder.join(file));
    let spec = Arc::new(ChainSpec::new(serde_json::from_str(&read("genesis.json")?)?)?);
    let cluster: Value = serde_json::from_str(&read("cluster.json")?)?;
    let nodes = cluster["nodes"].as_array().ok_or("cluster.json lists no nodes")?;
    let seed: TestSeed = read("TEST-SEED-DO-NOT-USE-FOR-REAL-MONEY")?.trim().parse()?;

    let client = Client::new(spec, nodes.iter().filter_map(|node| node["api"].as_str()))?;
    let (from, to) = (AccountId(1), Payee::Account(AccountId(2)));
    // Each run places a new order. A retry must use the same id and time, and then pays only once.
    let order = Order::new("first", SystemTime::now().into(), from, to, Amount(100))?;
    match client.pay(&order, &seed.account_key(from), TIMEOUT).await {
        OrderOutcome::Paid(payment) => println!("paid in block {}", payment.position.height),
        outcome => return Err(format!("no certificate: {outcome:?}").into()),
    }
    Ok(())
}
