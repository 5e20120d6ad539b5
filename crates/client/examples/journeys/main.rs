//! A rider's day, on the test network whose folder is the argument.

mod day;

use std::{env, error::Error, fs, path::PathBuf, sync::Arc};

use serde_json::Value;
use tollway_client::Client;
use tollway_protocol::ChainSpec;

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let folder = PathBuf::from(env::args_os().nth(1).ok_or("name a test network's folder")?);
    let read = |file| fs::read_to_string(folder.join(file));
    let spec = Arc::new(ChainSpec::new(serde_json::from_str(&read("genesis.json")?)?)?);
    let cluster: Value = serde_json::from_str(&read("cluster.json")?)?;
    let nodes = cluster["nodes"].as_array().ok_or("cluster.json lists no nodes")?;
    let client = Client::new(spec, nodes.iter().filter_map(|node| node["api"].as_str()))?;
    let seed = read("TEST-SEED-DO-NOT-USE-FOR-REAL-MONEY")?.trim().parse()?;
    day::run(&client, seed, || println!("It is noon. Stop a validator now, if you like.")).await?;
    Ok(())
}
