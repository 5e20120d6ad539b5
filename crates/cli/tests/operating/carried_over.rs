//! What accounts have beside their money goes with them to a new genesis.

use std::{fs, path::Path};

use serde_json::Value;
use tempfile::tempdir;
use tollway_datadir::secret_file;
use tollway_protocol::{AccountId, Height};
use tollway_rig::local::{Ports, Process};

use crate::{
    fares::{SHORT_LIVES, run},
    last_resort::found,
    program::{
        BALANCE, DECLINED, by_order, eventually, exit_with, fail, running_network, shell, succeed,
        tollway,
    },
};

const CARDS: &str = "0/card.json 1/card.json 2/card.json 3/card.json";

/// Exports through the last block that the stopped node has.
fn export_all(root: &Path, dir: &str, out: &str) {
    let settled = succeed(root, &format!("export-state --dir {dir} --out {out}-settled"));
    let last = &settled["committed_height"];
    succeed(root, &format!("export-state --dir {dir} --out {out} --through {last}"));
}

/// Stops the old network, and leaves its export in `last`. Returns the name of a hold, and the first profiles.
async fn end_a_network(root: &Path) -> (String, Vec<Value>) {
    let mut network = running_network(root, SHORT_LIVES).await;
    for account in 0..10 {
        let key = network.folder().seed().unwrap().account_key(AccountId(account));
        secret_file::create(&root.join(format!("{account}.key")), &key.seed()).unwrap();
    }
    let owner = succeed(root, "new-key --out new.key")["public_key"].take();
    run(root, "set-controller --account 5 --controller 1");
    run(root, &format!("replace-key --account 5 --by 1 --owner {}", owner.as_str().unwrap()));
    let hold = run(root, "hold --from 4 --to 3 --amount 900 --for 1h")["hold"].take();
    run(root, "mandate --from 7 --to 3 --cap 800 --per 1d");
    run(root, "draw --from 7 --to 3 --amount 500");
    run(root, "freeze --account 5 --by 1");
    run(root, "freeze --account 6");
    run(root, "tap --from 8 --to 9 --amount 70 --counter 120 --out old-tap.json");
    let height = run(root, "collect old-tap.json")["position"]["height"].as_u64().unwrap();
    network.wait_for(0, |status| status.executed_height > Height(height + 4)).await.unwrap();
    let profile = |account| run(root, &format!("balance {account}"))["profile"].take();
    let profiles = Vec::from_iter((4..9).map(profile));
    (0..4).for_each(|node| network.kill(node));
    export_all(root, "network/node-0", "last");
    (hold.as_str().unwrap().to_owned(), profiles)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tap_that_was_not_collected_outlasts_a_new_genesis_and_none_is_paid_twice() {
    let folder = tempdir().unwrap();
    let root = folder.path();
    end_a_network(root).await;
    run(root, "tap --from 8 --to 9 --amount 70 --counter 121 --out tap.json");
    let ports = Ports::claim(4).unwrap();
    let (_, _nodes, apis) = found(root, "last/accounts.csv", &ports);
    let on_new = format!("--genesis new/genesis.json --node {}", apis[0]);
    succeed(root, &by_order(&format!("pay --from 2 --to 1 --amount 1 --key 2.key {on_new}")));
    let collect = by_order(&format!("collect tap.json --key 9.key {on_new}"));
    let collected = tollway(root, &collect).output().unwrap();
    let why = String::from_utf8_lossy(&collected.stderr);
    assert!(!why.contains("network") && !why.contains("signature"), "the tap is lost: {why}");
    assert!(collected.status.success(), "{why}");

    for tap in ["tap.json", "old-tap.json"] {
        let again = by_order(&format!("collect {tap} --key 9.key --deadline 30s {on_new}"));
        exit_with(root, &again, DECLINED, "tap_used");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn controllers_freezes_holds_mandates_and_tap_counters_outlast_a_new_genesis_and_lost_disks()
{
    let folder = tempdir().unwrap();
    let root = folder.path();
    let (hold, mut profiles) = end_a_network(root).await;
    let ports = Ports::claim(4).unwrap();
    let (_, mut nodes, apis) = found(root, "last/accounts.csv", &ports);
    let on_new = |command: &str| {
        let nodes = String::from_iter(apis.iter().map(|api| format!(" --node {api}")));
        format!("{command} --genesis new/genesis.json{nodes}")
    };
    let run = |command: &str| succeed(root, &on_new(command));

    // Its latest key is its first on the new network.
    profiles[1]["key_replaced"] = false.into();
    run(&by_order("pay --from 2 --to 1 --amount 1 --key 2.key"));
    for (account, before) in (4..9).zip(&profiles) {
        let key = if account == 5 { "new".into() } else { account.to_string() };
        assert_eq!(&run(&format!("balance {account} --key {key}.key"))["profile"], before);
    }
    // From here on the chain needs a validator that was wiped, and one that was restored from a backup.
    succeed(root, "backup saved --dir 1");
    for node in [0, 1] {
        drop(nodes.remove(0));
        fs::remove_dir_all(root.join(format!("{node}/data"))).unwrap();
        if node == 1 {
            succeed(root, "restore saved --dir 1");
        }
        let command = tollway(root, &format!("node --dir {node} --threads 2"));
        nodes.push(Process::spawn(command, &root.join(format!("{node}.log"))).unwrap());
        let is_voting = async || {
            let said = tollway(root, &format!("status --json --dir {node}")).output().ok()?.stdout;
            (serde_json::from_slice::<Value>(&said).ok()?["voting"] == true).then_some(())
        };
        eventually("it votes again", is_voting).await;
    }
    drop(nodes.remove(0));

    run(&by_order(&format!("capture --hold {hold} --amount 250 --key 3.key")));
    run(&by_order("draw --from 7 --to 3 --amount 300 --key 3.key"));
    assert_eq!(run("mandate --show --from 7 --to 3 --key 3.key")["left"], "0");
    run("unfreeze --account 5 --by 1 --key 1.key");
    run(&by_order("pay --from 5 --to 2 --amount 10 --key new.key"));
    let tap = "tap --from 8 --to 9 --amount 70 --counter 200 --key 8.key --out tap.json";
    succeed(root, &format!("{tap} --genesis new/genesis.json"));
    run(&by_order("collect tap.json --key 9.key"));
    assert_eq!(run("balance 4 --key 4.key")["balance"], (BALANCE - 251).to_string());
    for (command, why) in [
        ("draw --from 7 --to 3 --key 3.key", "over_cap"),
        ("pay --from 6 --to 2 --key 6.key", "frozen"),
    ] {
        let command = by_order(&format!("{command} --amount 1 --deadline 1m"));
        exit_with(root, &on_new(&command), DECLINED, why);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_file_for_clients_has_only_what_names_the_exported_blocks() {
    let folder = tempdir().unwrap();
    let root = folder.path();
    end_a_network(root).await;
    let read = |name| tollway_datadir::read_json::<Value>(&root.join("last").join(name)).unwrap();
    let (whole, public) = (read("proof.json"), read("for-clients.json"));
    assert!(whole["profiles"].is_string() && whole["first_keys"].is_array());
    let mut fields = Vec::from_iter(public.as_object().unwrap().keys());
    fields.sort();
    assert_eq!(fields, ["block", "carrier", "epochs", "for_clients", "network", "state"]);

    // A genesis that took it for the proof would drop every hold and freeze.
    let refusal = "is only for `--in-export`";
    fail(root, "verify --dir network last/for-clients.json", refusal);
    fs::rename(root.join("last/for-clients.json"), root.join("last/proof.json")).unwrap();
    succeed(root, "keygen --dir 0 --address 127.0.0.1:1");
    fail(root, "genesis --dir new --name new --accounts last/accounts.csv 0/card.json", refusal);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_genesis_that_drops_them_is_refused_unless_an_earlier_release_could_have_made_it() {
    let folder = tempdir().unwrap();
    let root = folder.path();
    end_a_network(root).await;
    for operator in 0..4 {
        succeed(root, &format!("keygen --dir {operator} --address 127.0.0.1:{}", 1 + operator));
    }
    let genesis = |dir: &str, accounts: &str, more: &str| {
        format!("genesis --dir {dir} --name {dir} --accounts {accounts} {more} {CARDS}")
    };
    let join = |dir: &str, network: &str, more: &str| {
        format!("join --dir {dir} --network {network} --accounts last/accounts.csv {more} {CARDS}")
    };
    let (older, rules) = ("--protocol-version 4", "--fee 1 --opening-fee 100 --lifetime-ms 12000");
    fail(root, &genesis("older", "last/accounts.csv", older), "only from protocol version 5");
    fs::copy(root.join("last/accounts.csv"), root.join("list.csv")).unwrap();
    succeed(root, &genesis("bare", "list.csv", rules));
    fail(root, &join("0", "bare", ""), "genesis has other keys");
    succeed(root, &genesis("older", "list.csv", &format!("{rules} {older}")));
    fail(root, &join("0", "older", ""), "protocol-version");
    succeed(root, &join("0", "older", older));

    succeed(root, &genesis("whole", "last/accounts.csv", ""));
    shell(root, "cp -r whole cut && truncate --size -1 cut/accounts.profiles");
    fail(root, &join("1", "cut", ""), "accounts.profiles is not the file");
    succeed(root, &join("1", "whole", ""));

    // A network that never makes a block hands on all that it was given.
    succeed(root, "export-state --dir 1 --out unused");
    succeed(root, "verify --genesis whole/genesis.json unused/proof.json");
    succeed(root, &genesis("third", "unused/accounts.csv", ""));
    shell(
        root,
        "for file in keys balances profiles; do cmp whole/accounts.$file third/accounts.$file; done",
    );
}
