use std::{fs, path::Path, sync::Arc};

use serde_json::Value;
use tempfile::tempdir;
use tollway_client::{Client, Outcome};
use tollway_node::process::Folder;
use tollway_protocol::{AccountId, Amount, Payee, SecretKey};
use tollway_rig::local::{PATIENCE, Ports, Process};

use crate::program::{fail, succeed, tollway};

const GENESIS: &str = "genesis --dir public --name trial --accounts accounts.csv --burn-us 0 \
    --block-interval-ms 100 0/card.json 1/card.json 2/card.json 3/card.json";

/// Four operators make their keys, and the second of two accounts holds 500.
fn prepare(root: &Path, first_port: usize, holder: &SecretKey) {
    for operator in 0..4 {
        let port = first_port + 2 * operator;
        succeed(root, &format!("keygen --dir {operator} --address 127.0.0.1:{port}"));
    }
    let (collector, holder) = (SecretKey::generate().public(), holder.public());
    fs::write(root.join("accounts.csv"), format!("key,balance\n{collector},0\n{holder},500\n"))
        .unwrap();
}

#[tokio::test]
async fn operators_who_share_no_secret_run_a_network_that_certifies_a_payment() {
    let (root, ports, holder) =
        (tempdir().unwrap(), Ports::claim(4).unwrap(), SecretKey::generate());
    let root = root.path();
    prepare(root, ports.first(), &holder);
    let agreed = succeed(root, GENESIS);
    let (mut apis, mut nodes) = (Vec::new(), Vec::new());
    for operator in 0..4 {
        let api = format!("127.0.0.1:{}", ports.first() + 2 * operator + 1);
        assert_eq!(
            succeed(root, &format!("join --dir {operator} --network public --api {api}")),
            agreed
        );
        let node = tollway(root, &format!("node --dir {operator} --threads 2"));
        nodes.push(Process::spawn(node, &root.join(format!("{operator}.log"))).unwrap());
        apis.push(format!("http://{api}"));
    }

    let network = Arc::new(Folder::new(root.join("public")).network().unwrap());
    let client = Client::new(network.clone(), apis).unwrap();
    let signed = client
        .terms(AccountId(1), Payee::Account(AccountId(0)), Amount(99))
        .sign(&network, &holder);
    let outcome = client.deliver(&[signed], PATIENCE).await.remove(0);
    let Outcome::Certified { position, .. } = outcome else { panic!("it ended as {outcome:?}") };
    let account = client.balance(AccountId(1), Some(position.height), PATIENCE).await.unwrap();
    assert_eq!(account.balance, Amount(400));
}

#[test]
fn a_card_with_anothers_vote_key_is_refused() {
    let root = tempdir().unwrap();
    prepare(root.path(), 7000, &SecretKey::generate());
    let path = |operator| root.path().join(format!("{operator}/card.json"));
    let card =
        |operator| serde_json::from_slice::<Value>(&fs::read(path(operator)).unwrap()).unwrap();
    let mut forged = card(1);
    forged["keys"]["identity"] = card(2)["keys"]["identity"].take();
    fs::write(path(2), forged.to_string()).unwrap();
    fail(root.path(), GENESIS, "validator 2 has no valid proof");
}

#[test]
fn an_account_that_anyone_could_sign_for_is_refused() {
    let root = tempdir().unwrap();
    prepare(root.path(), 7000, &SecretKey::generate());
    fs::write(root.path().join("accounts.csv"), format!("key,balance\n01{:062},5\n", 0)).unwrap();
    fail(root.path(), GENESIS, "account 0 is not safe");
}

#[test]
fn a_key_is_never_overwritten() {
    let root = tempdir().unwrap();
    succeed(root.path(), "keygen --dir n --address example.org:9000");
    fail(root.path(), "keygen --dir n --address example.org:9000", "node.key");
}
