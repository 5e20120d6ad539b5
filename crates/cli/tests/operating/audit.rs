//! An auditor's statements and proofs.

use std::{fs, process::Command, time::Duration};

use serde_json::{Value, json};
use tempfile::tempdir;
use tollway_daemon::Config;
use tollway_datadir::secret_file;
use tollway_protocol::{AccountId, api::StatementQuery};
use tollway_rig::local::TIMEOUT;

use crate::{
    program::{
        ACCOUNTS, BALANCE, UNKNOWN, UNPROVEN, WRONG_COMMAND, eventually, exit_with, fail,
        running_network, succeed, tollway,
    },
    traffic,
};

const FOLLOWER: usize = 4;

#[tokio::test]
async fn a_statement_for_a_period_adds_up_and_a_payee_proves_its_lines_on_a_private_network() {
    let root = tempdir().unwrap();
    let network = running_network(root.path(), "--followers 1 --private --fee 2").await;
    let (root, folder) = (root.path(), network.folder());
    let key = folder.seed().unwrap().account_key(AccountId(2));
    secret_file::create(&root.join("two.key"), &key.seed()).unwrap();
    let mut times = Vec::new();
    for (from, to, amount) in [(1, 2, 100), (2, 3, 30), (3, 2, 7), (2, 1, 1), (4, 5, 9)] {
        succeed(
            root,
            &format!(
                "pay --dir network --from {from} --to {to} --amount {amount} --save {amount}.json"
            ),
        );
        times.push(succeed(root, &format!("verify --dir network {amount}.json")));
        // So that the next payment has a later block, and so a later time.
        traffic::client(folder, [0]).latest_block(TIMEOUT).await.unwrap();
    }
    let time = |payment: usize| times[payment]["time"].as_str().unwrap();
    let nodes = Vec::from_iter((0..5).map(|node| folder.api(node))).join(",");
    let as_two = format!("--genesis network/genesis.json --node {nodes} --key two.key");
    let rows = |period: &str| -> Vec<(String, i64)> {
        let row = |row: &Value| {
            let balance: i64 = row["balance"].as_str().unwrap().parse().unwrap();
            (row["kind"].as_str().unwrap().into(), balance - BALANCE as i64)
        };
        succeed(root, &format!("statement 2 {as_two} {period}"))
            .as_array()
            .unwrap()
            .iter()
            .map(row)
            .collect()
    };
    let middle = format!("--from {} --to {}", time(1), time(3));
    for (period, expected) in [
        (&*middle, json!([["opening", 100], ["debit", 68], ["credit", 75], ["closing", 75]])),
        (&format!("--to {}", time(1)), json!([["opening", 0], ["credit", 100], ["closing", 100]])),
        ("--to 2001-01-01", json!([["opening", 0], ["closing", 0]])),
        ("--from 2999-01-01", json!([["opening", 72], ["closing", 72]])),
    ] {
        assert_eq!(json!(rows(period)), expected, "{period}");
    }
    let just_after = time(1).replace('Z', "9Z");
    assert_eq!(rows(&format!("--to {just_after}")).pop().unwrap().1, 68);
    for (period, are_dated) in [
        (&*middle, [true, true]),
        (&format!("--from 2001-01-01 --to {}", time(1)), [false, true]),
        ("--from 2001-01-01 --to 2001-01-31", [false, false]),
        ("--from 2999-01-01 --to 2999-01-31", [false, false]),
    ] {
        let statement = succeed(root, &format!("statement 2 {as_two} {period}"));
        let edges = [&statement[0], statement.as_array().unwrap().last().unwrap()];
        assert_eq!(edges.map(|row| row["time"].is_string()), are_dated, "{period}");
    }

    let csv = tollway(root, &format!("statement 2 {as_two} {middle}")).output().unwrap().stdout;
    let csv = String::from_utf8(csv).unwrap();
    let position = |payment: usize| {
        (&times[payment]["position"]["height"], &times[payment]["position"]["index"])
    };
    let ((height, index), id) = (position(2), times[2]["id"].as_str().unwrap());
    assert!(
        csv.starts_with(
            "kind,time,height,index,id,counterparty,paid,received,fee,balance,reference"
        ),
        "{csv}"
    );
    assert!(
        csv.contains(&format!("\ncredit,{},{height},{index},{id},3,,7,,1000075,", time(2))),
        "{csv}"
    );

    succeed(root, &format!("prove 2 {height} {index} --out proof.json {as_two}"));
    let verified = succeed(root, "verify --genesis network/genesis.json proof.json");
    let fields = ["from", "amount", "fee", "time"].map(|name| &verified[name]);
    assert_eq!(json!(fields), json!([3, "7", "2", time(2)]));
    let text = fs::read_to_string(root.join("proof.json")).unwrap();
    fs::write(root.join("forged.json"), text.replace(r#""amount": "7""#, r#""amount": "70""#))
        .unwrap();
    exit_with(root, "verify --dir network forged.json", UNPROVEN, "another transfer");
    fail(root, &format!("prove 2 {height} {index} --out proof.json {as_two}"), "cannot create");

    succeed(root, "pay --dir network --from 6 --leg 2:5 --leg 7:11 --reference A1");
    let statement = succeed(root, &format!("statement 2 {as_two}"));
    let split = statement.as_array().unwrap().iter().nth_back(1).unwrap();
    let fields = ["kind", "received", "balance", "reference"].map(|name| &split[name]);
    assert_eq!(json!(fields), json!(["split", "5", "1000077", "4131"]));
    succeed(root, &format!("prove 2 {} {} {as_two}", split["height"], split["index"]));

    let (height, index) = position(4);
    fail(root, &format!("prove 2 {height} {index} {as_two}"), "no such line");
    fail(root, &format!("prove 4 {height} {index} {as_two}"), "not signed by the key of account 4");
    fail(root, &format!("statement 2 --dir network --node {}", folder.api(0)), "ask a follower");
    exit_with(
        root,
        "statement 2 --dir network --from 31/01/2027",
        WRONG_COMMAND,
        "such as 2027-01-31",
    );
}

#[tokio::test]
async fn a_follower_with_listed_accounts_finds_their_expired_payments_by_id_and_no_others() {
    let root = tempdir().unwrap();
    let mut network = running_network(root.path(), "--followers 1 --lifetime-ms 5000").await;
    let (root, dir) = (root.path(), network.folder().node_path(FOLLOWER));
    let client = traffic::client(network.folder(), 0..4);
    let paid = traffic::send(network.folder(), &client, 10).await;
    let sent_by = |from| paid.values().find(|it| it.transfer.from.0 == from).unwrap().transfer;
    for node in client.nodes() {
        let is_forgotten = async || {
            let report = node.transfer(AccountId(5), sent_by(5).id, None).await.ok()?;
            report.position.is_none().then_some(())
        };
        eventually("the validators have forgotten the ids", is_forgotten).await;
    }

    network.kill(FOLLOWER);
    fs::remove_dir_all(dir.join("data/statements")).unwrap();
    for listed in [vec![2], vec![2, ACCOUNTS]] {
        let mut config = Config::read(&dir).unwrap();
        config.history.statement_accounts = Some(listed.iter().copied().map(AccountId).collect());
        fs::write(Config::path(&dir), config.to_string()).unwrap();
        network.kill(FOLLOWER);
        // The statements' database asks for the working directory, which a service may have lost.
        let (node, mut homeless) = (network.command(FOLLOWER), Command::new("sh"));
        homeless.args(["-c", r#"mkdir gone && cd gone && rmdir ../gone && exec "$0" "$@""#]);
        homeless.current_dir(root).arg(node.get_program()).args(node.get_args());
        network.start_as(FOLLOWER, homeless).unwrap();
        assert_eq!(succeed(root, "statement 2 --dir network").as_array().unwrap().len(), 4);
        fail(root, "statement 5 --dir network", "statement_accounts");
        for (from, status) in [(1, "settled"), (2, "settled"), (5, "unknown")] {
            let report =
                succeed(root, &format!("transfer {from} {} --dir network", sent_by(from).id));
            assert_eq!(report["status"], status, "from {from}");
        }
    }
    let proved = succeed(root, &format!("prove 9 --id {} --dir network", sent_by(9).id));
    assert_eq!(proved["opened"], ACCOUNTS);
    exit_with(
        root,
        &format!("prove 5 --id {} --dir network", sent_by(5).id),
        UNKNOWN,
        "no node found",
    );
}

#[tokio::test]
async fn no_statement_is_taken_from_a_follower_of_another_network_or_chain() {
    let [root, elsewhere] = [(); 2].map(|()| tempdir().unwrap());
    let other = running_network(elsewhere.path(), "--followers 1 --seed same").await;
    let other_follower = other.folder().api(FOLLOWER);
    for (seed, why) in [("new", "another network"), ("same", "another chain")] {
        let root = root.path().join(seed);
        fs::create_dir(&root).unwrap();
        let ours = running_network(&root, &format!("--seed {seed}")).await;
        succeed(&root, "pay --dir network --from 1 --to 2 --amount 30");
        let nodes = format!("{},{other_follower}", ours.folder().api(0));
        if seed == "new" {
            let spec = traffic::client(ours.folder(), [0]).spec().clone();
            let client = tollway_client::Client::new(spec, [&other_follower]).unwrap();
            let is_caught = async || {
                let page = client.nodes()[0].statement(AccountId(2), StatementQuery::default());
                page.await.unwrap_err().is_lie().then_some(())
            };
            eventually("the client refuses the page", is_caught).await;
        } else {
            // That chain is abandoned, well ahead of ours, so only ours has a fresh block.
            (0..4).for_each(|node| ours.pause(node).unwrap());
            let ahead = other.probe(0).status().await.unwrap().ordered_height.plus(200);
            other.wait_for(FOLLOWER, |status| status.executed_height >= ahead).await.unwrap();
            (0..4).for_each(|node| other.pause(node).unwrap());
            (0..4).for_each(|node| ours.resume(node).unwrap());

            let spec = traffic::client(ours.folder(), [0]).spec().clone();
            let client = tollway_client::Client::new(spec, nodes.split(',')).unwrap();
            let until_height = Some(client.latest_block(TIMEOUT).await.unwrap().height);
            let closed = StatementQuery { until_height, ..StatementQuery::default() };
            let page = client.statement(AccountId(2), closed, Duration::from_secs(3)).await;
            assert!(page.is_err(), "the library took {page:?}");
        }
        let output =
            tollway(&root, &format!("statement 2 --dir network --node {nodes}")).output().unwrap();
        assert!(!output.status.success() && output.stdout.is_empty(), "from {why}: {output:?}");
    }
}
