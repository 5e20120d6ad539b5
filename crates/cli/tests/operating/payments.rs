//! Paying from the command line.

use std::{fs, os::unix::fs::PermissionsExt, path::Path, process::Stdio};

use serde_json::Value;

use crate::program::{
    ACCOUNTS, BALANCE, eventually, fail, network, running_network, succeed, tollway,
};

const REFUSED: i32 = 3;
const UNKNOWN: i32 = 4;
const UNPROVEN: i32 = 5;

#[track_caller]
fn exit_with(root: &Path, arguments: &str, code: i32, expected: &str) {
    let output = tollway(root, arguments).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(code), "{arguments}: {said}");
    assert!(said.contains(expected), "{arguments} should say {expected:?}, and says: {said}");
}

fn balance(root: &Path, account: u32, after: &Value) -> u64 {
    let height = &after["position"]["height"];
    let account = succeed(root, &format!("balance --dir network {account} --min-height {height}"));
    account["balance"].as_str().unwrap().parse().unwrap()
}

#[tokio::test]
async fn a_payment_is_made_once_and_its_certificate_verifies_offline() {
    let root = tempfile::tempdir().unwrap();
    let (root, network) = (root.path(), running_network(root.path(), "").await);
    let paid = succeed(root, "pay --dir network --from 1 --to 2 --amount 100");
    let (file, id) = (paid["file"].as_str().unwrap(), paid["id"].as_str().unwrap());
    let again = format!("pay --dir network --from 1 --to 2 --save {file} --amount");
    assert_eq!(succeed(root, &format!("{again} 100")), paid);
    fail(root, &format!("{again} 101"), "holds another payment");
    assert_eq!(balance(root, 1, &paid), BALANCE - 101);
    assert_eq!(succeed(root, "balance --dir network 2")["balance"], (BALANCE + 100).to_string());
    let report = eventually("the node asked has executed it", async || {
        let report = succeed(root, &format!("transfer --dir network 1 {id}"));
        report["receipt"].is_object().then_some(report)
    });
    assert_eq!(report.await["receipt"]["position"], paid["position"]);

    drop(network);
    let verify = format!("verify --genesis network/genesis.json {file}");
    assert_eq!(succeed(root, &verify), paid);
    let record = fs::read_to_string(root.join(file)).unwrap();
    fs::write(root.join(file), record.replace("\"100\"", "\"900\"")).unwrap();
    exit_with(root, &verify, UNPROVEN, "of another transfer");
    // The amount and the fee limit, as the certificate encodes them.
    let forged = record.replace("640000000000000001", "650000000000000001");
    fs::write(root.join(file), forged.replace("\"100\"", "\"101\"")).unwrap();
    exit_with(root, &verify, UNPROVEN, "Merkle path");
}

#[tokio::test]
async fn a_payment_that_was_cut_short_is_finished_by_the_same_command() {
    let root = tempfile::tempdir().unwrap();
    let (root, mut network) = (root.path(), running_network(root.path(), "").await);
    let pay = "pay --dir network --from 1 --to 2 --amount 100 --save fare.json";
    // With no quorum, nothing can be certified before the command is killed.
    (0..2).for_each(|node| network.pause(node).unwrap());
    let mut first = tollway(root, pay).stderr(Stdio::null()).spawn().unwrap();
    eventually("the payment is saved", async || root.join("fare.json").exists().then_some(()))
        .await;
    first.kill().unwrap();
    first.wait().unwrap();
    exit_with(root, &format!("{pay} --timeout 1s"), UNKNOWN, "resolve fare.json");
    exit_with(root, "verify --dir network fare.json", UNKNOWN, "no certificate yet");
    fs::copy(root.join("fare.json"), root.join("copy.json")).unwrap();

    (0..2).for_each(|node| network.resume(node).unwrap());
    let paid = succeed(root, pay);
    network.kill(3);
    assert_eq!(succeed(root, "resolve --dir network copy.json")["position"], paid["position"]);
    let later = succeed(root, "pay --dir network --from 3 --to 4 --amount 1");
    assert_eq!(balance(root, 2, &later), BALANCE + 100);
}

#[tokio::test]
async fn a_sponsored_account_pays_with_its_own_key_and_no_more_than_it_has() {
    let root = tempfile::tempdir().unwrap();
    let (root, network) = (root.path(), running_network(root.path(), "").await);
    let key = succeed(root, "new-key --out rider.key");
    assert_eq!(fs::metadata(root.join("rider.key")).unwrap().permissions().mode() & 0o777, 0o600);
    fail(root, "new-key --out rider.key", "cannot create");
    let owner = key["public_key"].as_str().unwrap();
    let opened = succeed(root, &format!("open --dir network --from 1 --owner {owner} --amount 50"));
    assert_eq!(opened["opened"], ACCOUNTS);

    let pay = format!("pay --dir network --from {ACCOUNTS} --to 2");
    fail(root, &format!("{pay} --amount 10"), "give --key");
    let paid = succeed(root, &format!("{pay} --amount 10 --key rider.key"));
    assert_eq!(balance(root, ACCOUNTS, &paid), 39);
    exit_with(root, &format!("{pay} --amount 39 --key rider.key"), REFUSED, "insufficient_reserve");
    let theft = "pay --dir network --from 1 --to 2 --amount 1 --key rider.key";
    exit_with(root, theft, REFUSED, "signature");
    exit_with(root, "balance --dir network 999", REFUSED, "no such account");
    network.ensure_alive().unwrap();
}

#[test]
fn invalid_terms_are_refused_with_no_network_and_leave_no_file() {
    let root = tempfile::tempdir().unwrap();
    let (root, _network) = (root.path(), network(root.path(), ""));
    exit_with(root, "pay --dir network --from 1 --to 1 --amount 1", REFUSED, "same account");
    assert!(!root.join("network/payments").exists());
}
