//! `tollway change`, as `docs/operate/changes.md` gives it.

use std::{
    fs,
    path::Path,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use tempfile::tempdir;
use tokio::task::spawn_blocking;
use tollway_client::{OrderOutcome, Outcome};
use tollway_daemon::Config;
use tollway_protocol::{AccountId, Amount, Order, Payee, ProofError, Version};
use tollway_rig::local::TIMEOUT;

use crate::{
    program::{BALANCE, REFUSED, eventually, exit_with, fail, running_network, succeed},
    traffic,
};

fn column(path: &Path, number: usize) -> Vec<u64> {
    let text = fs::read_to_string(path).unwrap();
    text.lines().skip(1).map(|line| line.split(',').nth(number).unwrap().parse().unwrap()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn the_fee_rises_under_load_with_a_validator_down_and_every_reader_gives_the_right_one() {
    let folder = tempdir().unwrap();
    let root = folder.path();
    let mut network = running_network(root, "").await;
    let (files, client) = (network.folder().clone(), traffic::client(network.folder(), 0..3));
    let mut ledger = traffic::send(&files, &client, 9).await;
    network.kill(3);
    let is_changed = AtomicBool::new(false);
    let change = async {
        let root = root.to_owned();
        let changed = spawn_blocking(move || succeed(&root, "change --dir network --fee 3")).await;
        is_changed.store(true, Relaxed);
        changed.unwrap()
    };
    let pay = async {
        while !is_changed.load(Relaxed) {
            ledger.extend(traffic::send(&files, &client, 9).await);
        }
    };
    let (changed, ()) = tokio::join!(change, pay);
    let first_height = changed["changes"][1]["first_height"].as_u64().unwrap();
    ledger.extend(traffic::send(&files, &client, 9).await);

    // A client that has only genesis learns the fee, and one that cannot learn it proves no wrong one.
    let (first, last) = (ledger.values().next().unwrap(), ledger.values().last().unwrap());
    for (signed, fee) in [(first, 1), (last, 3)] {
        let receipt = traffic::client(&files, 0..3).receipt(signed, TIMEOUT).await.unwrap();
        assert_eq!(receipt.fee, Amount(fee));
    }
    client.through(&client.nodes()[0]).receipt(last, TIMEOUT).await.unwrap();
    let proof = client.nodes()[0].shown_transfer(last).await.unwrap().receipt_proof.unwrap().0;
    assert_eq!(proof.verify(&files.spec().unwrap()), Err(ProofError::State));
    assert!(proof.certificate.verify(&files.spec().unwrap()).is_ok());

    let (from, now) = (AccountId(1), std::time::SystemTime::now().into());
    let order = Order::new("1", now, from, Payee::Account(AccountId(2)), Amount(5)).unwrap();
    let key = files.seed().unwrap().account_key(from);
    let paid = traffic::client(&files, 0..3).pay(&order, &key, TIMEOUT).await;
    let OrderOutcome::Paid(payment) = paid else { panic!("{paid:?}") };
    assert_eq!(Some(payment.signed.transfer), order.attempts(client.spec()).next());
    fs::remove_file(root.join("network/epochs.json")).unwrap();
    assert_eq!(succeed(root, "pay --dir network --from 1 --to 2 --amount 5")["fee_limit"], "3");

    network.erase(3).unwrap();
    network.start(3).unwrap();
    let top = payment.position.height;
    network
        .wait_for(3, |status| status.voting && status.executed_height > top.plus(3))
        .await
        .unwrap();
    succeed(root, &format!("export --node {} --out o", files.api(3)));
    let [heights, senders, amounts, fees] =
        [0, 3, 5, 7].map(|it| column(&root.join("o/transfers.csv"), it));
    let due = heights.iter().map(|&height| if height < first_height { 1 } else { 3 });
    assert_eq!(fees, Vec::from_iter(due));
    let own = (0..fees.len()).filter(|&row| senders[row] == 0).map(|row| amounts[row] + fees[row]);
    let collected = BALANCE + fees.iter().sum::<u64>() - own.sum::<u64>();
    assert_eq!(column(&root.join("o/balances.csv"), 1)[0], collected);

    network.terminate(3).await.unwrap();
    succeed(root, "export-state --dir network/node-3 --out last");
    succeed(root, "verify last/proof.json --dir network");
    assert!(fs::read_to_string(root.join("last/proof.json")).unwrap().contains(r#""fee": "3""#));
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_cut_in_fees_all_that_balance_calls_spendable_can_be_paid() {
    let folder = tempdir().unwrap();
    let root = folder.path();
    let _network = running_network(root, "").await;
    let spendable = || succeed(root, "balance --dir network 1")["spendable"].take();
    assert_eq!(spendable(), BALANCE.to_string());
    succeed(root, "change --dir network --fee 0");
    fs::remove_file(root.join("network/epochs.json")).unwrap();
    assert_eq!(spendable(), (BALANCE - 1).to_string());
    succeed(root, &format!("pay --dir network --from 1 --to 2 --amount {}", BALANCE - 1));
}

#[tokio::test(flavor = "multi_thread")]
async fn operators_appoint_their_keys_and_then_change_the_fee_by_passing_a_file_round() {
    let folder = tempdir().unwrap();
    let root = folder.path();
    let _network = running_network(root, "--private").await;
    let change = |arguments: &str| succeed(root, &format!("change {arguments} --dir network"));
    let refuse =
        |arguments: &str, why| fail(root, &format!("change {arguments} --dir network"), why);
    let propose = |arguments: &str| {
        change(&format!("propose {arguments}"))["id"].as_str().unwrap().to_owned()
    };
    refuse("propose early.json --fee 2", "only 0 are appointed");
    refuse("propose none.json", "give --fee");
    refuse("--remove 4", "there is no validator 4");

    for node in 0..3 {
        succeed(
            root,
            &format!("change keygen --dir network/node-{node} --key {node}.key --card {node}.json"),
        );
    }
    let id = propose("first.json --operator 0.json --operator 1.json --operator 2.json");
    for node in 0..3 {
        refuse("submit first.json", "of the 3 approvals");
        change(&format!("approve first.json --id {id} --key network/node-{node}/node.key"));
    }
    assert_eq!(change("submit first.json")["epoch"], 1);

    assert_eq!(change("propose limit.json --block-transfers-max 2048")["notice_blocks"], 3 + 1);
    let [id, rival] = ["fee.json --fee 0", "rival.json --fee 7"].map(propose);
    // An offline machine has only genesis.
    fs::remove_file(root.join("network/epochs.json")).unwrap();
    let shown = serde_json::json!([{ "what": "fee", "from": "1", "to": "0" }]);
    assert_eq!(change("show fee.json")["differences"], shown);
    refuse(&format!("approve rival.json --id {id} --key 0.key"), "holds another change");
    refuse(
        &format!("approve fee.json --id {id} --key network/node-3/node.key"),
        "not the key of an operator",
    );
    for node in 0..3 {
        fs::copy(root.join("fee.json"), root.join(format!("fee-{node}.json"))).unwrap();
        change(&format!("approve fee-{node}.json --id {id} --key {node}.key"));
        change(&format!("approve rival.json --id {rival} --key {node}.key"));
    }
    let text = fs::read_to_string(root.join("rival.json")).unwrap();
    fs::write(root.join("edited.json"), text.replace(r#""fee": "7""#, r#""fee": "70""#)).unwrap();
    refuse("show edited.json", "holds no valid change");

    let [once, again] = [(); 2].map(|()| change("submit fee-0.json fee-1.json fee-2.json"));
    assert!(once["first_height"].is_u64() && once["first_height"] == again["first_height"]);
    exit_with(root, "change submit rival.json --dir network", REFUSED, "another change");
    assert_eq!(change("list")["changes"][1]["differences"], shown);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_replaces_a_validator_under_load_and_a_wiped_node_and_a_new_client_follow() {
    let folder = tempdir().unwrap();
    let root = folder.path();
    let mut network = crate::program::network(root, "--followers 1");
    let configs = [0, 1, 2, 3]
        .map(|node| network.folder().node_path(node))
        .map(|dir| (Config::read(&dir).unwrap(), dir));
    for (config, dir) in &configs {
        Config { followers: Vec::new(), ..config.clone() }.write(dir).unwrap();
    }
    network.start_all().unwrap();
    network.wait_for(0, |status| status.ordered_height.0 > 3).await.unwrap();
    assert_eq!(network.wait_for(4, |_| true).await.unwrap().ordered_height.0, 0);
    // Running nodes take a new follower from their files.
    configs.iter().for_each(|(config, dir)| config.write(dir).unwrap());
    network.wait_for(4, |status| status.executed_height.0 > 3).await.unwrap();
    let (files, client) = (network.folder().clone(), traffic::client(network.folder(), 0..5));
    let mut ledger = traffic::send(&files, &client, 9).await;
    let address = Config::read(&files.node_path(4)).unwrap().listen;
    succeed(
        root,
        &format!(
            "change keygen --dir network/node-4 --key 4.key --card 4.json --address {address}"
        ),
    );
    let (root_path, arguments) = (root.to_owned(), "change --dir network --remove 1 --add 4.json");
    let change = spawn_blocking(move || succeed(&root_path, arguments));
    while !change.is_finished() {
        ledger.extend(traffic::send(&files, &client, 9).await);
    }
    change.await.unwrap();
    network.wait_for(4, |status| status.voting).await.unwrap();
    network.wait_for(1, |status| !status.voting).await.unwrap();

    // Two of the first four are gone, so every block now needs the new validator.
    network.kill(1);
    network.kill(2);
    ledger.extend(traffic::send(&files, &traffic::client(&files, [0, 3, 4]), 9).await);
    network.erase(2).unwrap();
    network.start(2).unwrap();
    network.wait_for(2, |status| status.voting).await.unwrap();
    let (positions, transfers): (Vec<_>, Vec<_>) = ledger.into_iter().unzip();
    let outcomes = traffic::client(&files, [2]).resolve(&transfers, TIMEOUT).await;
    for (outcome, certified) in outcomes.iter().zip(positions) {
        assert!(matches!(outcome, Outcome::Certified { position, .. } if *position == certified));
    }
    fs::remove_file(root.join("network/epochs.json")).unwrap();
    succeed(root, "pay --dir network --from 1 --to 2 --amount 5 --save paid.json");
    succeed(root, "verify paid.json --dir network");
    succeed(root, "balance --dir network 1");

    network.kill(3);
    fail(root, "change --dir network --remove 0", "no answer from validator 3");
    // Validator 3 moves to the port that validator 1 had, and only the chain tells the others.
    let (address, (moved, dir)) = (configs[1].0.listen, configs[3].clone());
    succeed(root, &format!("change --dir network --move 3={address} --block-transfers-max 2048"));
    Config { listen: address, ..moved }.write(&dir).unwrap();
    network.start(3).unwrap();
    let hears_all = async || {
        let status = network.probe(3).full_status().await.ok()?;
        let versions = Vec::from_iter(status.peers.iter().map(|it| it.newest_protocol_version));
        (status.voting && versions == [Some(Version::NEWEST); 4]).then_some(())
    };
    eventually("the moved validator hears every other", hears_all).await;
    network.kill(0);
    traffic::send(&files, &traffic::client(&files, [3]), 9).await;

    succeed(root, &format!("export --node {} --out o", files.api(4)));
    network.terminate(4).await.unwrap();
    succeed(root, "export-state --dir network/node-4 --out last");
    succeed(root, "verify last/proof.json --dir network");
}
