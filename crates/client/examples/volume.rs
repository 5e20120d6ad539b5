//! Times the client's own CPU for each transfer of a pipeline. The transfers are signed beforehand.
//!
//!     volume NETWORK_FOLDER RATE SECONDS
//!
//! The network needs 100,000 accounts. A rate beyond what it carries shows the cost of overload.

use std::{
    error::Error,
    fs,
    time::{Duration, Instant},
};

use serde_json::Value;
use tollway_client::{Client, Policy};
use tollway_protocol::{AccountId, Amount, ChainSpec, Payee, test_seed::TestSeed};

const RIDERS: std::ops::Range<u32> = 1000..100_000;
const HANDOVERS_A_SECOND: u32 = 500;

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let [_, folder, rate, seconds] = &Vec::from_iter(std::env::args())[..] else {
        return Err("give a network's folder, a rate and a number of seconds".into());
    };
    let (rate, seconds): (usize, usize) = (rate.parse()?, seconds.parse()?);
    let read = |name| fs::read_to_string(format!("{folder}/{name}"));
    let cluster: Value = serde_json::from_str(&read("cluster.json")?)?;
    let urls =
        cluster["nodes"].as_array().into_iter().flatten().filter_map(|it| it["api"].as_str());
    let seed: TestSeed = read("TEST-SEED-DO-NOT-USE-FOR-REAL-MONEY")?.trim().parse()?;
    let client =
        Client::new(ChainSpec::new(serde_json::from_str(&read("genesis.json")?)?)?.into(), urls)?;

    let keys = Vec::from_iter(RIDERS.map(AccountId).map(|rider| (rider, seed.account_key(rider))));
    let sign = |(rider, key): &(AccountId, _)| {
        client
            .new_transfer(*rider, Payee::Account(AccountId(2)), Amount(1))
            .sign(client.spec(), key)
    };
    let fares = Vec::from_iter(keys.iter().cycle().take(rate * seconds).map(sign));

    println!("started");
    let (count, cpu_before, began_at) = (fares.len(), cpu_time()?, Instant::now());
    let (intake, mut outcomes) = client.pipeline(Policy::default());
    tokio::spawn(async move {
        let mut ticks = tokio::time::interval(Duration::from_secs(1) / HANDOVERS_A_SECOND);
        for fares in fares.chunks(rate.div_ceil(HANDOVERS_A_SECOND as usize)) {
            ticks.tick().await;
            intake.send((0..).zip(fares.iter().copied())).await;
        }
    });
    let mut certified = 0;
    while let Some(delivered) = outcomes.next().await {
        certified += delivered.iter().filter(|it| it.outcome.position().is_some()).count();
    }
    let cpu_us = (cpu_time()? - cpu_before).as_secs_f64() * 1e6 / count as f64;
    println!("{certified} of {count} in {:.1?}, {cpu_us:.2} µs each", began_at.elapsed());
    Ok(())
}

/// Of all threads. Linux counts it in hundredths of a second.
fn cpu_time() -> Result<Duration, Box<dyn Error>> {
    let stat = fs::read_to_string("/proc/self/stat")?;
    let ticks = stat.split(' ').skip(13).take(2).map(str::parse::<u64>);
    Ok(Duration::from_millis(10 * ticks.sum::<Result<u64, _>>()?))
}
