//! The guide's last resort: a new genesis from what one node has left.

use std::{fs, path::Path, sync::Arc};

use serde_json::Value;
use tempfile::tempdir;
use tollway_client::{Client, Outcome};
use tollway_node::process::{Folder, read_json};
use tollway_protocol::{
    AccountId, Amount, ChainSpec, Code, Finality, Height, Payee, SecretKey, SignedTransfer,
    StateSummary, api::Hex,
};
use tollway_rig::{
    funding::Funding,
    local::{LocalNetwork, Ports, Process, Setup, TIMEOUT},
};

use crate::{
    program::{ACCOUNTS, BALANCE, eventually, fail, running_network, succeed, tollway},
    traffic,
};

/// The last payment stays unsettled for three seconds after its certificate.
const K: u64 = 32;

const FOLLOWER: usize = 4;
const SPONSOR: AccountId = AccountId(1);
const OPENED: AccountId = AccountId(ACCOUNTS);

#[derive(serde::Deserialize)]
struct Proof {
    state: StateSummary,
    carrier: Option<Hex<Finality>>,
    block: Hex<Finality>,
}

async fn certify(client: &Client, signed: SignedTransfer) -> Height {
    let outcome = client.deliver(&[signed], TIMEOUT).await.remove(0);
    outcome.position().unwrap_or_else(|| panic!("it ended as {outcome:?}")).height
}

/// Returns what the command prints, the proof, and the balances.
fn export(network: &LocalNetwork, node: usize, out: &Path, more: &str) -> (Value, Proof, Vec<u64>) {
    let arguments = format!("export-state --dir . --out {} {more}", out.display());
    let said = succeed(&network.folder().node_path(node), &arguments);
    let rows = fs::read_to_string(out.join("accounts.csv")).unwrap();
    let balance = |row: &str| row.split_once(',').unwrap().1.parse().unwrap();
    let balances = rows.lines().skip(1).map(balance).collect();
    (said, read_json(&out.join("proof.json")).unwrap(), balances)
}

/// The ceremony of a real network, in `root`. Returns its nodes and their APIs.
fn found(root: &Path, accounts: &str, ports: &Ports) -> (ChainSpec, Vec<Process>, Vec<String>) {
    let port = |operator: usize| ports.first() + 2 * operator;
    for operator in 0..4 {
        succeed(root, &format!("keygen --dir {operator} --address 127.0.0.1:{}", port(operator)));
    }
    let cards = "0/card.json 1/card.json 2/card.json 3/card.json";
    let rules = "--burn-us 0 --block-interval-ms 100";
    succeed(root, &format!("genesis --dir new --name again --accounts {accounts} {rules} {cards}"));
    let start = |operator| {
        let api = format!("127.0.0.1:{}", port(operator) + 1);
        succeed(root, &format!("join --dir {operator} --network new --api {api}"));
        let node = tollway(root, &format!("node --dir {operator} --threads 2"));
        let log = root.join(format!("{operator}.log"));
        (Process::spawn(node, &log).unwrap(), format!("http://{api}"))
    };
    let (nodes, apis) = (0..4).map(start).unzip();
    for operator in 0..3 {
        succeed(root, &format!("begin --dir {operator}"));
    }
    (Folder::new(root.join("new")).spec().unwrap(), nodes, apis)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stranded_followers_last_payment_can_be_spent_on_a_new_network_and_is_not_made_twice() {
    let folder = tempdir().unwrap();
    let root = folder.path();
    let init_arguments = vec!["--followers".into(), "1".into()];
    let setup = Setup { k: K, block_interval_ms: 100, init_arguments, ..Setup::default() };
    let funding = Funding::uniform(ACCOUNTS, BALANCE);
    let mut network = LocalNetwork::launch(root, &setup, &funding).await.unwrap();
    let (client, owner) = (traffic::client(network.folder(), [FOLLOWER]), SecretKey::generate());
    let (old, sponsor) = (client.spec(), network.folder().seed().unwrap().account_key(SPONSOR));
    let pay = |to, amount| client.new_transfer(SPONSOR, to, Amount(amount)).sign(old, &sponsor);
    let opened_at = certify(&client, pay(Payee::New(owner.public()), 300)).await;
    network.wait_for(FOLLOWER, |status| status.executed_height > opened_at.plus(K)).await.unwrap();
    let last = pay(Payee::Account(OPENED), 700);
    let paid_at = certify(&client, last).await;

    // Every validator loses its disk, and the follower keeps them from beginning again.
    (0..4).for_each(|node| network.kill(node));
    (0..4).for_each(|node| fs::remove_dir_all(network.data_path(node)).unwrap());
    network.start_all().unwrap();
    let is_stranded = async || {
        let status = network.probe(0).json::<Value>("/v1/status").await.ok()?;
        status["activity"].as_str()?.contains("validators that remember").then_some(())
    };
    eventually("the validators wait", is_stranded).await;
    let top = network.probe(FOLLOWER).status().await.unwrap().ordered_height;
    network.wait_for(0, |status| status.executed_height >= top).await.unwrap();
    let follower = network.folder().node_path(FOLLOWER);
    fail(&follower, "export-state --dir . --out o", "has to be stopped first");
    (0..=FOLLOWER).for_each(|node| network.kill(node));

    let (said, proof, balances) = export(&network, FOLLOWER, &root.join("settled"), "");
    assert_eq!(proof.carrier.unwrap().0.verify(old).unwrap().carried, proof.state);
    assert_eq!(proof.state.height, top.minus(K));
    assert_eq!(balances[OPENED.index()], 300);
    let left_out = (proof.state.height.0 + 1..=top.0).map(
        |height| serde_json::json!({ "height": height, "transfers": u32::from(height == paid_at.0) }),
    );
    assert_eq!(said["left_out"], Value::from_iter(left_out));

    fail(&follower, &format!("export-state --dir . --out o --through {}", top.next()), "only");
    let through = format!("--through {top}");
    let (said, proof, balances) = export(&network, FOLLOWER, &root.join("all"), &through);
    assert_eq!(proof.block.0.verify(old).unwrap().height, top);
    assert!(proof.carrier.is_none() && said["left_out"] == serde_json::json!([]));
    assert_eq!(
        [0, 1, OPENED.index()].map(|at| balances[at]),
        [BALANCE + 101, BALANCE - 1101, 1000]
    );
    let (elsewhere, ..) = export(&network, 0, &root.join("elsewhere"), &through);
    assert_eq!(elsewhere["state_root"], said["state_root"]);

    // The guide sends a client whose payment is in doubt to an old follower, running alone.
    network.start(FOLLOWER).unwrap();
    let looked_up = client.resolve(&[last], TIMEOUT).await.remove(0);
    assert_eq!(looked_up.position().map(|position| position.height), Some(paid_at));

    let ports = Ports::claim(4).unwrap();
    let (new, _nodes, apis) = found(root, "all/accounts.csv", &ports);
    assert_eq!(new.genesis().state.balances_root, proof.state.balances_root);
    let new_client = Client::new(Arc::new(new), &apis).unwrap();
    let spent = new_client.new_transfer(OPENED, Payee::Account(SPONSOR), Amount(999));
    let height = certify(&new_client, spent.sign(new_client.spec(), &owner)).await;

    let replayed = new_client.deliver(&[last], TIMEOUT).await.remove(0);
    assert!(matches!(replayed, Outcome::Refused(Code::BadSignature)), "it ended as {replayed:?}");
    assert_eq!(new_client.balance(OPENED, Some(height), TIMEOUT).await.unwrap().balance, Amount(0));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_halted_node_that_has_pruned_its_first_blocks_gives_its_own_chains_accounts() {
    let root = tempdir().unwrap();
    let brief = "--retention 1s --snapshot-interval 1s --lifetime-ms 3000";
    let mut network = running_network(root.path(), brief).await;
    let client = traffic::client(network.folder(), [3]);
    let paid_at = traffic::send(network.folder(), &client, 20).await.pop_last().unwrap().0.height;
    let has_pruned = async || {
        let status = client.nodes()[0].status().await.ok();
        status.filter(|status| status.earliest_height > Some(paid_at))
    };
    eventually("the node prunes", has_pruned).await;
    let (_, expected) = client.nodes()[0].balances().await.unwrap();

    (0..4).for_each(|node| network.kill(node));
    (0..3).for_each(|node| fs::remove_dir_all(network.data_path(node)).unwrap());
    (0..3).for_each(|node| network.start(node).unwrap());
    network.wait_for(0, |status| status.executed_height > Height(1)).await.unwrap();
    network.start(3).unwrap();
    let probe = network.probe(3);
    let is_halted = async || {
        let status = probe.json::<Value>("/v1/status").await.ok();
        status.filter(|status| status["conflicting_chain"] == true)
    };
    eventually("the node halts", is_halted).await;
    fail(root.path(), &format!("export --node {} --out o", probe.api()), "export-state");
    network.kill(3);

    let (_, proof, balances) = export(&network, 3, &root.path().join("o"), "");
    assert_eq!(proof.carrier.unwrap().0.verify(client.spec()).unwrap().carried, proof.state);
    assert_eq!(balances, Vec::from_iter(expected.iter().map(|balance| balance.0)));
    assert_eq!(balances.len(), ACCOUNTS as usize + 2);
}
