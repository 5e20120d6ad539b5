//! The commands that read, run straight after a certificate and again once its block is settled.

use serde_json::Value;
use tempfile::tempdir;
use tollway_protocol::Height;
use tollway_rig::{
    funding::Funding,
    local::{LocalNetwork, Setup},
};

use crate::program::{ACCOUNTS, BALANCE, succeed};

const MANDATE: &str = "mandate --from 1 --to 2";
const PAY: &str = "pay --from 3 --to 4 --amount 7 --reference trip";

#[tokio::test(flavor = "multi_thread")]
async fn every_command_that_reads_takes_in_a_transfer_whose_block_is_open() {
    let folder = tempdir().unwrap();
    let init_arguments = ["--followers", "1"].map(String::from).into();
    let setup =
        Setup { validators: 1, k: 1, block_interval_ms: 1000, init_arguments, ..Setup::default() };
    let (root, funding) = (folder.path(), Funding::uniform(ACCOUNTS, BALANCE));
    let mut network = LocalNetwork::init(root, &setup, &funding).unwrap();
    network.start_all().unwrap();
    network.wait_until_committing().await.unwrap();
    let run = |command: &str| match command.starts_with("export") {
        true => succeed(root, &format!("{command} --node {}", network.folder().api(1))),
        false => succeed(root, &format!("{command} --dir network")),
    };

    let show = format!("{MANDATE} --show");
    for (write, read, pointer) in [
        (&*format!("{MANDATE} --cap 700 --per 1d"), &*show, "/mandate"),
        ("draw --from 1 --to 2 --amount 175", &show, "/mandate"),
        ("draw --from 1 --to 2 --amount 5", "outstanding 1", "/issuers"),
        (&format!("{MANDATE} --revoke"), &show, "/mandate"),
        (PAY, "balance 4", "/balance"),
        (PAY, "transfer 3 ID", "/position"),
        (PAY, "statement 4", "/3/received"),
        (PAY, "export --out OUT --through HEIGHT", "/transfers"),
    ] {
        let certified = run(write);
        let height = certified["position"]["height"].as_u64().unwrap();
        let read = read.replace("HEIGHT", &height.to_string());
        let read = read.replace("ID", certified["id"].as_str().unwrap());
        let ask = |out| run(&read.replace("OUT", out)).pointer(pointer).cloned();
        let at_once: Option<Value> = ask("open");
        network.wait_for(1, |status| status.executed_height > Height(height + 1)).await.unwrap();
        assert_eq!(ask("closed"), at_once, "{read}, after {write}");
        assert!(at_once.is_some() || write.ends_with("--revoke"), "{read} has no {pointer}");
    }
}
