//! Times each kind of call. `sdk/python/bench/interfaces.py` runs it, with a network's folder and a file of fares.

use std::{
    collections::HashMap,
    error::Error,
    fs,
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use serde_json::Value;
use tollway_client::Client;
use tollway_protocol::{
    AccountId, Amount, ChainSpec, Order, Payee, Position, PublicKey, api::StatementQuery,
    test_seed::TestSeed,
};

const TIMEOUT: Duration = Duration::from_secs(120);
const SPONSOR: AccountId = AccountId(1);

/// The account that is paid, the riders who each pay it 1, and the keys to open accounts for.
type Work = (AccountId, Vec<AccountId>, Vec<PublicKey>);

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let [_, folder, work] = &Vec::from_iter(std::env::args())[..] else {
        return Err("give a network's folder and a file of work".into());
    };
    let read = |name| fs::read_to_string(format!("{folder}/{name}"));
    let (collector, riders, owners): Work = serde_json::from_slice(&fs::read(work)?)?;
    let cluster: Value = serde_json::from_str(&read("cluster.json")?)?;
    let urls =
        cluster["nodes"].as_array().into_iter().flatten().filter_map(|it| it["api"].as_str());
    let seed: TestSeed = read("TEST-SEED-DO-NOT-USE-FOR-REAL-MONEY")?.trim().parse()?;
    let client =
        Client::new(ChainSpec::new(serde_json::from_str(&read("genesis.json")?)?)?.into(), urls)?;
    let keys: HashMap<_, _> =
        riders.iter().map(|&rider| (rider, Arc::new(seed.account_key(rider)))).collect();
    let (count, placed_at) = (riders.len(), SystemTime::now().into());
    let mut began_at = Instant::now();
    let mut lap = |name| {
        println!(
            "{name} {}",
            std::mem::replace(&mut began_at, Instant::now()).elapsed().as_secs_f64()
        )
    };

    let mut orders = Vec::new();
    for (number, rider) in riders.iter().enumerate() {
        let order = Order::new(
            &number.to_string(),
            placed_at,
            *rider,
            Payee::Account(collector),
            Amount(1),
        )?;
        orders.push((order, keys[rider].clone()));
    }
    let outcomes = client.pay_each(orders, TIMEOUT).outcomes().await;
    let paid =
        Vec::from_iter(outcomes.iter().map(|outcome| outcome.payment().expect("it is paid")));
    lap("pay");

    let accounts = Vec::from_iter(owners.into_iter().map(|owner| (owner, Amount(7))));
    let sponsor = (SPONSOR, &seed.account_key(SPONSOR));
    let opened = client.open_accounts(("riders", placed_at), sponsor, &accounts, TIMEOUT).await?;
    let numbers = Vec::from_iter(opened.iter().map(|opening| opening.account.expect("it is open")));
    lap("open");

    let balances = client.balances(&numbers, None, TIMEOUT).await?;
    assert_eq!(balances.iter().flatten().filter(|it| it.balance == Amount(7)).count(), count);
    lap("balances");

    let receipts =
        client.receipts(&Vec::from_iter(paid.iter().map(|it| it.signed)), TIMEOUT).await?;
    assert!(receipts.iter().flatten().map(|it| it.position).eq(paid.iter().map(|it| it.position)));
    lap("receipts");

    let first = paid.iter().map(|payment| payment.position).min().ok_or("there are no riders")?;
    let (mut cursor, mut lines) = (Some(first), 0);
    while let Some(Position { height, index }) = cursor {
        let query =
            StatementQuery { height: Some(height), index: Some(index), ..Default::default() };
        let page = client.statement(collector, query, TIMEOUT).await?;
        (cursor, lines) = (page.next, lines + page.lines.len());
    }
    assert_eq!(lines, count);
    lap("statement");

    let (mut cursor, mut entries) = (first, 0);
    while entries < count {
        let page = client.entries(cursor, None, Some((count - entries) as u32), TIMEOUT).await?;
        (cursor, entries) = (page.next, entries + page.entries.len());
    }
    lap("feed");
    Ok(())
}
