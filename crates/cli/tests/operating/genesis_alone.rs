//! Saved payments and exports, on a machine that has only the network's genesis.

use std::{fs, path::Path, time::Duration};

use serde_json::{Value, json};
use tollway_datadir::read_json;
use tollway_protocol::{
    AccountId, Amount, Certificate, Height, Payee, Transfer,
    api::{self, Hex},
};
use tollway_rig::local::{LocalNetwork, TIMEOUT};

use crate::{
    program::{
        DUPLICATE, REFUSED, UNKNOWN, UNPROVEN, exit_with, fail, running_network, succeed, tollway,
    },
    traffic,
};

const FOLLOWER: usize = 4;
const HANDOVER: &str = "change --dir network --block-transfers-max 2048 --notice 500ms";
const PAY: &str = "pay --from 1 --to 2 --amount 5";

/// The command, with the epochs forgotten that earlier ones saved.
fn afresh(root: &Path, command: &str) -> String {
    let _ = fs::remove_file(root.join("network/epochs.json"));
    format!("{command} --dir network")
}

/// Ends the network, exports it through `last` to `all/`, and leaves the follower running alone.
async fn end(network: &mut LocalNetwork, root: &Path, last: Height) {
    network.wait_for(FOLLOWER, |status| status.executed_height > last.plus(5)).await.unwrap();
    (0..=FOLLOWER).for_each(|node| network.kill(node));
    succeed(root, &format!("export-state --dir network/node-4 --out all --through {last}"));
    network.start(FOLLOWER).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_certificate_of_later_validators_is_called_false_only_if_it_is() {
    let root = tempfile::tempdir().unwrap();
    let (root, mut network) = (root.path(), running_network(root.path(), "--private").await);
    succeed(root, HANDOVER);
    let pay = format!("{PAY} --save paid.json");
    let position = succeed(root, &afresh(root, &pay))["position"].take();
    for command in [&pay, "resolve paid.json"] {
        assert_eq!(succeed(root, &afresh(root, command))["position"], position);
    }
    exit_with(root, &afresh(root, "cancel paid.json"), DUPLICATE, "too late");

    succeed(root, &afresh(root, "verify paid.json"));

    // As version 0.2.0 saved it.
    let mut record: Value = read_json(&root.join("paid.json")).unwrap();
    let epochs = record.as_object_mut().unwrap().remove("epochs").unwrap();
    fs::write(root.join("paid.json"), record.to_string()).unwrap();
    exit_with(root, &afresh(root, "verify paid.json"), UNKNOWN, "later ones");
    let Hex::<Certificate>(mut forged) =
        serde_json::from_value(record["certificate"].take()).unwrap();
    let votes = &mut forged.inclusion.finality.finalization.0;
    *votes = votes.slice(1..);
    record["certificate"] = json!(Hex(forged));
    fs::write(root.join("forged.json"), record.to_string()).unwrap();
    exit_with(root, &afresh(root, "resolve forged.json"), UNPROVEN, "not signed by a quorum");
    record["epochs"] = epochs;
    fs::write(root.join("forged.json"), record.to_string()).unwrap();
    exit_with(root, &afresh(root, "verify forged.json"), UNPROVEN, "not signed by a quorum");

    (1..4).for_each(|node| network.kill(node));
    succeed(root, &afresh(root, "resolve paid.json"));
    network.kill(0);
    succeed(root, "resolve paid.json --dir network");
    exit_with(root, &afresh(root, "resolve paid.json --timeout 100ms"), UNKNOWN, "later ones");
}

/// Pays, and leaves `paid.json` as version 0.2.0 saved it.
fn pay_as_released(root: &Path) {
    let paid = succeed(root, &format!("{PAY} --dir network"));
    let mut record: Value = read_json(&root.join(paid["file"].as_str().unwrap())).unwrap();
    record.as_object_mut().unwrap().remove("epochs").unwrap();
    fs::write(root.join("paid.json"), record.to_string()).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_true_payment_without_its_epochs_is_never_called_false() {
    let root = tempfile::tempdir().unwrap();
    let (root, _network) = (root.path(), running_network(root.path(), "").await);
    // The mark then fills the place of the leaver's lane, and a header shows no change.
    succeed(root, "change --dir network --remove 3 --notice 500ms --force");
    pay_as_released(root);
    let epochs = fs::read(root.join("network/epochs.json")).unwrap();
    exit_with(root, &afresh(root, "verify paid.json"), UNKNOWN, "later ones");

    succeed(root, &format!("{HANDOVER} --force"));
    pay_as_released(root);
    fs::write(root.join("network/epochs.json"), epochs).unwrap();
    exit_with(root, "verify paid.json --dir network", UNKNOWN, "later ones");
    succeed(root, "resolve paid.json --dir network");
    succeed(root, "verify paid.json --dir network");

    let mut record: Value = read_json(&root.join("paid.json")).unwrap();
    record["transfer"]["amount"] = "6".into();
    fs::write(root.join("paid.json"), record.to_string()).unwrap();
    exit_with(root, &afresh(root, "verify paid.json"), UNPROVEN, "another transfer");
}

/// `journal/bugs/bug-proofs-need-epochs.md` says why it cannot.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "it needs epochs.json")]
async fn known_bug_a_payment_that_0_2_0_saved_after_a_handover_verifies_with_genesis_alone() {
    let root = tempfile::tempdir().unwrap();
    let (root, _network) = (root.path(), running_network(root.path(), "").await);
    succeed(root, HANDOVER);
    pay_as_released(root);
    let verified = tollway(root, &afresh(root, "verify paid.json")).output().unwrap();
    assert!(verified.status.success(), "it needs epochs.json");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_settles_payments_after_a_handover() {
    let root = tempfile::tempdir().unwrap();
    let init = "--followers 1 --snapshot-interval 1h";
    let (root, mut network) = (root.path(), running_network(root.path(), init).await);
    succeed(root, HANDOVER);
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis();
    let order = |id| format!("{PAY} --placed-at {now} --order {id}");
    let position = succeed(root, &afresh(root, &order("a --save paid.json")))["position"].take();
    end(&mut network, root, Height(position["height"].as_u64().unwrap())).await;

    let ask = |command: &str| afresh(root, &format!("{command} --in-export all/proof.json"));
    for command in [&order("a"), "resolve paid.json"] {
        assert_eq!(succeed(root, &ask(command))["position"], position);
    }
    exit_with(root, &ask(&order("b")), REFUSED, "not in blocks");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_shows_a_second_signer_what_holds_its_id() {
    let root = tempfile::tempdir().unwrap();
    let init = "--followers 1 --snapshot-interval 1h";
    let (root, mut network) = (root.path(), running_network(root.path(), init).await);
    let (client, from) = (traffic::client(network.folder(), 0..4), AccountId(1));
    let (spec, key) = (client.spec(), network.folder().seed().unwrap().account_key(from));
    let [paid, cancelled] =
        [5, 6].map(|it| client.new_transfer(from, Payee::Account(AccountId(2)), Amount(it)));
    let ordered = [paid, cancelled.cancel(spec)].map(|it| it.sign(spec, &key));
    let outcomes = client.deliver(&ordered, TIMEOUT).await;
    let last = outcomes.iter().map(|it| it.position().unwrap().height).max().unwrap();
    end(&mut network, root, last).await;

    let lifetime = spec.longest_lifetime();
    let expiring = |expires_at| Transfer { expires_at, ..paid };
    for (transfer, code, why) in [
        (expiring(paid.expires_at.plus(lifetime)), DUPLICATE, "paid 5"),
        (expiring(paid.expires_at.minus(lifetime)), DUPLICATE, "paid 5"),
        (expiring(paid.expires_at.plus(lifetime + Duration::from_secs(1))), REFUSED, "not in"),
        (cancelled, REFUSED, "cancelled it"),
    ] {
        let transfer = api::Transfer::from(transfer.sign(spec, &key));
        let record = json!({"network": spec.id(), "transfer": transfer, "signer": key.public()});
        fs::write(root.join("mine.json"), record.to_string()).unwrap();
        exit_with(root, "resolve --dir network mine.json --in-export all/proof.json", code, why);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_that_has_lost_rows_or_money_begins_no_network() {
    let root = tempfile::tempdir().unwrap();
    let (root, mut network) = (root.path(), running_network(root.path(), "").await);
    let paid_at = succeed(root, &afresh(root, PAY))["position"]["height"].as_u64().unwrap();
    network.wait_for(0, |status| status.executed_height.0 > paid_at + 10).await.unwrap();
    network.kill(0);
    succeed(root, "export-state --dir network/node-0 --out last");
    succeed(root, "keygen --dir node --address example.org:9000");
    let files = "--accounts last/accounts.csv node/card.json";
    succeed(root, &format!("genesis --dir whole --name whole {files}"));

    let whole = fs::read_to_string(root.join("last/accounts.csv")).unwrap();
    let cut = whole.trim_end().rsplit_once('\n').unwrap().0.to_owned();
    let poorer = whole.replacen(",1000000,", ",1000,", 1);
    for (name, rows, why) in [("cut", cut, "has 49 accounts"), ("poorer", poorer, "other balances")]
    {
        fs::write(root.join("last/accounts.csv"), &rows).unwrap();
        fail(root, &format!("genesis --dir {name} --name {name} {files}"), why);
        // Whoever assembles it need not keep the proof beside the accounts.
        fs::write(root.join("accounts.csv"), rows).unwrap();
        let alone = "--accounts accounts.csv node/card.json --fee 1 --opening-fee 100";
        succeed(root, &format!("genesis --dir {name} --name {name} {alone}"));
        fail(root, &format!("join --dir node --network {name} {files}"), why);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_that_has_lost_its_last_epochs_proves_no_earlier_fee() {
    let root = tempfile::tempdir().unwrap();
    let (root, mut network) = (root.path(), running_network(root.path(), "").await);
    for fee in [2, 3] {
        succeed(root, &format!("change --dir network --fee {fee} --notice 500ms"));
    }
    let client = traffic::client(network.folder(), 0..4);
    client.learn_epochs(TIMEOUT).await.unwrap();
    let ledger = traffic::send(network.folder(), &client, 10).await;
    let (opening, _) = ledger.iter().find(|(_, signed)| signed.transfer.opens_account()).unwrap();
    network.wait_for(0, |status| status.executed_height > opening.height.plus(15)).await.unwrap();
    network.kill(0);
    succeed(root, "export-state --dir network/node-0 --out last");
    succeed(root, &afresh(root, "verify last/proof.json"));

    let mut proof: Value = read_json(&root.join("last/proof.json")).unwrap();
    for fee in ["2", "1", "1"] {
        proof["epochs"].as_array_mut().unwrap().pop();
        proof["rules"]["fee"] = fee.into();
        fs::write(root.join("last/proof.json"), proof.to_string()).unwrap();
        exit_with(root, &afresh(root, "verify last/proof.json"), UNPROVEN, "other fees");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn two_networks_keep_their_epochs_in_one_folder() {
    let till = tempfile::tempdir().unwrap();
    for name in ["old", "new"] {
        let root = till.path().join(name);
        fs::create_dir(&root).unwrap();
        let network = running_network(&root, "").await;
        succeed(&root, HANDOVER);
        succeed(&root, &afresh(&root, &format!("{PAY} --save paid.json")));
        fs::copy(root.join("network/genesis.json"), root.with_extension("json")).unwrap();
        let node = network.folder().api(0);
        succeed(till.path(), &format!("balance 2 --genesis {name}.json --node {node}"));
    }
    for name in ["old", "new"] {
        succeed(till.path(), &format!("verify --genesis {name}.json {name}/paid.json"));
    }
}
