//! The guide's last resort: a new genesis from what one node has left.

use std::{fs, path::Path, sync::Arc};

use serde_json::Value;
use tempfile::tempdir;
use tollway_client::{Client, Outcome, Signer};
use tollway_datadir::{Folder, read_json};
use tollway_protocol::{
    AccountId, Amount, ChainSpec, Code, Finality, Height, Payee, SecretKey, SignedTransfer,
    StateSummary, api::Hex,
};
use tollway_rig::{
    funding::Funding,
    local::{LocalNetwork, Ports, Process, Setup, TIMEOUT},
};

use crate::{
    program::{
        ACCOUNTS, BALANCE, REFUSED, UNKNOWN, UNPROVEN, eventually, exit_with, fail,
        running_network, succeed, tollway,
    },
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
    profiles: Option<Hex<Vec<u8>>>,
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
    let balance = |row: &str| row.split(',').nth(1).unwrap().parse().unwrap();
    let balances = rows.lines().skip(1).map(balance).collect();
    (said, read_json(&out.join("proof.json")).unwrap(), balances)
}

/// The ceremony of a real network, in `root`. Returns its nodes and their APIs.
pub fn found(root: &Path, accounts: &str, ports: &Ports) -> (ChainSpec, Vec<Process>, Vec<String>) {
    let port = |operator: usize| ports.first() + 2 * operator;
    for operator in 0..4 {
        succeed(root, &format!("keygen --dir {operator} --address 127.0.0.1:{}", port(operator)));
    }
    let cards = "0/card.json 1/card.json 2/card.json 3/card.json";
    let rules = "--burn-us 0 --block-interval-ms 100";
    succeed(root, &format!("genesis --dir new --name again --accounts {accounts} {rules} {cards}"));
    let start = |operator| {
        let api = format!("127.0.0.1:{}", port(operator) + 1);
        succeed(
            root,
            &format!(
                "join --dir {operator} --network new --accounts {accounts} --api {api} {cards}"
            ),
        );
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
    // `open_block.rs` has the same disaster before the block is closed.
    network.wait_for(FOLLOWER, |status| status.ordered_height >= paid_at).await.unwrap();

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
    let proved =
        tollway_ledger::ProvedProfiles::decode(&proof.profiles.unwrap().0, &proof.state).unwrap();
    assert_eq!(new.genesis().state.balances_root, proved.bare_summary.balances_root);
    let new_client =
        Client::new(Arc::new(new), &apis).unwrap().with_signer(Signer::owner(owner.clone()));
    let spent = new_client.new_transfer(OPENED, Payee::Account(SPONSOR), Amount(999));
    let height = certify(&new_client, spent.sign(new_client.spec(), &owner)).await;

    let replayed = new_client.deliver(&[last], TIMEOUT).await.remove(0);
    let is_in_doubt =
        matches!(replayed, Outcome::Unknown { last_refusal: Some(Code::BadSignature), .. });
    assert!(is_in_doubt, "a payment that the old network made ended as {replayed:?}");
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
    (0..3).for_each(|node| network.erase(node).unwrap());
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

/// Stops a validator, and returns the highest block that it holds.
fn stop(network: &mut LocalNetwork, node: usize, root: &Path) -> u64 {
    network.kill(node);
    let (said, ..) = export(network, node, &root.join(format!("settled-{node}")), "");
    said["committed_height"].as_u64().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_genesis_that_leaves_out_a_certified_transfer_is_joined_only_if_that_is_asked_for() {
    let folder = tempdir().unwrap();
    let (root, mut network) =
        (folder.path(), running_network(folder.path(), "--snapshot-interval 1h").await);
    network.wait_for(3, |status| status.executed_height > Height(5)).await.unwrap();
    let early = stop(&mut network, 3, root);
    let paid = succeed(root, "pay --dir network --from 1 --to 2 --amount 5")["position"].take();
    let paid_at = Height(paid["height"].as_u64().unwrap());
    network.wait_for(0, |status| status.executed_height >= paid_at).await.unwrap();
    let top = stop(&mut network, 0, root);
    export(&network, 3, &root.join("picked"), &format!("--through {early}"));
    export(&network, 0, &root.join("same"), &format!("--through {early}"));
    export(&network, 0, &root.join("all"), &format!("--through {top}"));

    succeed(root, "keygen --dir new --address example.org:9000");
    let accounts = "--accounts picked/accounts.csv";
    succeed(
        root,
        &format!("genesis --dir short --name short --burn-us 0 {accounts} new/card.json"),
    );
    let join = "join --dir new --network short new/card.json --accounts";
    fail(root, &format!("{join} all/accounts.csv"), "other balances");
    fail(root, &format!("{join} same/accounts.csv"), "holds later blocks as committed");
    fs::copy(root.join("same/accounts.csv"), root.join("accounts.csv")).unwrap();
    fail(root, &format!("{join} accounts.csv"), "keep its proof.json beside it");
    fail(root, &format!("{join} same/accounts.csv --leave-out-above {top}"), "those after block");
    succeed(root, &format!("{join} same/accounts.csv --leave-out-above {early}"));
}

#[tokio::test(flavor = "multi_thread")]
async fn exported_accounts_verify_against_genesis_and_changed_ones_do_not() {
    let folder = tempdir().unwrap();
    let (root, mut network) = (folder.path(), running_network(folder.path(), "").await);
    let client = traffic::client(network.folder(), [0]);
    let last = traffic::send(network.folder(), &client, 20).await.pop_last().unwrap().0.height;
    network.wait_for(0, |status| status.executed_height > last.plus(3)).await.unwrap();
    let top = stop(&mut network, 0, root);
    let verify = "verify --dir network settled-0/proof.json";
    assert_eq!(succeed(root, verify)["accounts"], ACCOUNTS + 2);
    assert!(succeed(root, verify)["leaves_out_transfers"].is_boolean());
    let sound = fs::read_to_string(root.join("settled-0/proof.json")).unwrap();
    let forged = sound.replacen('{', r#"{"transfer": {"amount": "5000000"},"#, 1);
    fs::write(root.join("settled-0/fare.json"), forged).unwrap();
    exit_with(root, "verify --dir network settled-0/fare.json", UNPROVEN, "fare.json");
    // An older program did not record that.
    let proof = root.join("settled-0/proof.json");
    let older = fs::read_to_string(&proof).unwrap().replace("leaves_out_transfers", "unknown");
    fs::write(proof, older).unwrap();
    assert_eq!(succeed(root, verify).get("leaves_out_transfers"), Some(&Value::Null));

    let path = root.join("settled-0/accounts.csv");
    let rows = fs::read_to_string(&path).unwrap();
    let key = |account: u32| &rows.lines().nth(account as usize + 1).unwrap()[..64];
    let thief = SecretKey::generate().public().to_string();
    let (before, last_account) = rows.rsplit_once(',').unwrap();
    let richer = format!("{before}1,{last_account}");
    for changed in [rows.replace(key(1), &thief), rows.replace(key(ACCOUNTS), &thief), richer] {
        fs::write(&path, changed).unwrap();
        exit_with(root, verify, UNPROVEN, "other keys or balances");
    }

    export(&network, 0, &root.join("all"), &format!("--through {top}"));
    exit_with(root, "verify --dir network all/proof.json", UNKNOWN, "no committed block carries");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lone_follower_proves_whether_an_order_was_paid() {
    let folder = tempdir().unwrap();
    let root = folder.path();
    let mut network = running_network(root, "--followers 1 --snapshot-interval 1h").await;
    // Its first two attempts have expired.
    let placed_at = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() - 61_000;
    let pay = format!("pay --dir network --from 1 --to 2 --placed-at {placed_at}");
    let paid = succeed(root, &format!("{pay} --order a --amount 5"))["position"].take();
    let paid_at = Height(paid["height"].as_u64().unwrap());
    let top = paid_at.plus(5);
    network.wait_for(FOLLOWER, |status| status.executed_height >= top).await.unwrap();
    (0..=FOLLOWER).for_each(|node| network.kill(node));
    export(&network, FOLLOWER, &root.join("all"), &format!("--through {top}"));
    export(&network, FOLLOWER, &root.join("short"), &format!("--through {}", paid_at.minus(1)));

    network.start(FOLLOWER).unwrap();
    let ask = |order: &str, export: &str| format!("{pay} {order} --in-export {export}/proof.json");
    assert_eq!(succeed(root, &ask("--order a --amount 5", "all"))["position"], paid);
    let conflict = crate::program::DUPLICATE;
    exit_with(root, &ask("--order a --amount 6", "all"), conflict, "paid 5 to account 2");
    exit_with(root, &ask("--order b --amount 5", "all"), REFUSED, "not in blocks");
    exit_with(root, &ask("--order a --amount 5", "short"), REFUSED, "not in blocks");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lone_follower_proves_whether_a_payment_is_in_the_blocks_that_were_included() {
    let folder = tempdir().unwrap();
    let root = folder.path();
    let mut network = running_network(root, "--followers 1 --snapshot-interval 1h").await;
    let pay = "pay --dir network --from 1 --to 2 --amount 5 --save";
    network.kill(3);
    let unsent = format!("{pay} unpaid.json --node http://127.0.0.1:1 --timeout 100ms");
    exit_with(root, &unsent, UNKNOWN, "resolve");
    let paid = succeed(root, &format!("{pay} paid.json"))["position"].take();
    let mut in_doubt: Value = read_json(&root.join("paid.json")).unwrap();
    in_doubt["certificate"].take();
    fs::write(root.join("doubt.json"), in_doubt.to_string()).unwrap();
    let paid_at = Height(paid["height"].as_u64().unwrap());
    let top = paid_at.plus(5);
    network.wait_for(FOLLOWER, |status| status.executed_height >= top).await.unwrap();
    (0..=FOLLOWER).for_each(|node| network.kill(node));
    export(&network, FOLLOWER, &root.join("all"), &format!("--through {top}"));
    export(&network, FOLLOWER, &root.join("short"), &format!("--through {}", paid_at.minus(1)));
    let resolve = |file: &str, export: &str| {
        format!("resolve --dir network {file} --in-export {export}/proof.json")
    };
    network.start(FOLLOWER).unwrap();
    exit_with(root, &resolve("unpaid.json", "all"), REFUSED, "not in blocks");
    for file in ["paid.json", "doubt.json"] {
        exit_with(root, &resolve(file, "short"), REFUSED, "not in blocks");
        assert_eq!(succeed(root, &resolve(file, "all"))["position"], paid);
    }
    // Older programs saved no signer.
    for has_signer in [true, false] {
        if !has_signer {
            in_doubt["signer"].take();
        }
        fs::write(root.join("intact.json"), in_doubt.to_string()).unwrap();
        exit_with(root, &resolve("intact.json", "short"), REFUSED, "not in blocks");
        let mut damaged = in_doubt.clone();
        damaged["transfer"]["from"] = 3.into();
        fs::write(root.join("damaged.json"), damaged.to_string()).unwrap();
        exit_with(root, &resolve("damaged.json", "all"), UNKNOWN, "may be damaged");
    }

    network.kill(FOLLOWER);
    network.start(3).unwrap();
    network.wait_for(3, |_| true).await.unwrap();
    let node = network.folder().api(3);
    let too_short = format!("{} --node {node} --timeout 1ms", resolve("paid.json", "all"));
    exit_with(root, &too_short, UNKNOWN, "it lacks block");
    network.kill(3);

    // The validators lose everything, and make a second chain without that payment.
    (0..4).for_each(|node| network.erase(node).unwrap());
    (0..4).for_each(|node| network.start(node).unwrap());
    network.wait_for(0, |status| status.executed_height >= top).await.unwrap();
    (0..4).for_each(|node| network.kill(node));
    export(&network, 0, &root.join("second"), &format!("--through {top}"));
    network.start(FOLLOWER).unwrap();
    let has_blocks = async || network.probe(FOLLOWER).block(top).await.ok();
    eventually("the follower serves its blocks", has_blocks).await;
    for file in ["paid.json", "unpaid.json"] {
        let node = network.folder().api(FOLLOWER);
        let asked = format!("{} --node {node} --timeout 1ms", resolve(file, "second"));
        exit_with(root, &asked, UNKNOWN, "of another chain");
    }
    network.kill(FOLLOWER);
    network.start(0).unwrap();
    exit_with(root, &resolve("paid.json", "second"), REFUSED, "not in blocks");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_genesis_keeps_the_old_rules_unless_it_is_given_others() {
    let root = tempdir().unwrap();
    let old = "--fee 7 --opening-fee 30 --lifetime-ms 40000 --block-transfers-floor 2000";
    let (root, mut network) = (root.path(), running_network(root.path(), old).await);
    network.wait_for(0, |status| status.executed_height > Height(5)).await.unwrap();
    stop(&mut network, 0, root);
    export(&network, 0, &root.join("last"), "");
    let old: Value = read_json(&root.join("network/genesis.json")).unwrap();
    succeed(root, "keygen --dir node --address example.org:9000");
    let files = "--accounts last/accounts.csv node/card.json";
    let genesis = |name: &str| format!("genesis --dir {name} --name {name} {files}");
    let join = |name: &str| format!("join --dir node --network {name} {files}");

    assert_eq!(succeed(root, &genesis("same"))["rules"], old["rules"]);
    let cheap = succeed(root, &format!("{} --fee 1 --opening-fee 100", genesis("cheap")));
    assert_eq!(
        (&cheap["rules"]["fee"], &cheap["rules"]["lifetime_max_ms"]),
        (&"1".into(), &40000.into())
    );
    fail(root, &join("cheap"), "genesis has other fees");
    // Sorting the export, as in a spreadsheet, gives no account another number.
    let path = root.join("last/accounts.csv");
    let exported = fs::read_to_string(&path).unwrap();
    let mut lines = Vec::from_iter(exported.lines());
    lines[1..].reverse();
    fs::write(path, lines.join("\n")).unwrap();
    succeed(root, &join("same"));

    // An older program recorded no rules.
    let path = root.join("last/proof.json");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("\"rules\"", "\"other\"")).unwrap();
    fail(root, &join("cheap"), "Give --fee and --opening-fee");
    fail(root, &genesis("older"), "Give --fee and --opening-fee");
    fs::remove_file(path).unwrap();
    fail(root, &format!("{} --fee 7", genesis("older")), "Give --fee and --opening-fee");
    succeed(root, &format!("{} --fee 7 --opening-fee 30", genesis("older")));
}
