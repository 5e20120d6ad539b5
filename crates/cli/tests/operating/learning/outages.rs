//! Signing where no read settles the key's form at once.

use std::{
    fs,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::SystemTime,
};

use axum::{http::StatusCode, response::IntoResponse};
use serde_json::{Value, json};
use tollway_datadir::read_json;
use tollway_protocol::{Amount, Payee, SecretKey, SignedTransfer, Timestamp, Transfer, api};
use tollway_rig::local::TIMEOUT;

use super::{Condition::*, RIDER, TILL, Till};
use crate::{
    gateway,
    payments::balance,
    program::{BALANCE, REFUSED, UNKNOWN, by_order, exit_with, succeed},
};

const PAY: &str = "pay --from 1 --to 2 --amount 5 --key 1.key";

#[tokio::test(flavor = "multi_thread")]
async fn a_payment_that_was_begun_during_an_outage_is_paid_once_with_the_right_fee_and_key() {
    let till = Till::new(&[ReplacedKeys, RisenFees]).await;
    let down = gateway::serve(async |_| StatusCode::BAD_GATEWAY.into_response()).await;
    let interrupt = |pay: &str| {
        let pay = format!("{} --node {down} --timeout 200ms", till.offline(pay));
        exit_with(till.root(), &pay, UNKNOWN, "no certificate came");
    };
    let pay = by_order(&format!("{PAY} --save fare.json"));
    interrupt(&pay);
    let paid = till.run(&pay);
    fs::remove_file(till.root().join("fare.json")).unwrap();
    assert_eq!(till.run(&pay)["position"], paid["position"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn what_was_signed_with_no_order_during_an_outage_is_made_once_at_the_risen_fee() {
    let till = Till::new(&[RisenFees]).await;
    let commands = [
        "mandate --from 1 --to 2 --cap 5 --per 1d --key 1.key",
        "pay --dir network --from 1 --to 2 --amount 5",
        "freeze --account 1 --key 1.key",
    ];
    let mut last = Value::Null;
    for (number, command) in commands.into_iter().enumerate() {
        // This outage ends once the run has signed.
        let (node, file) = (till.nodes[0].clone(), till.root().join(format!("{number}.json")));
        let recovering = gateway::serve(move |asked| {
            let (node, is_up) = (node.clone(), file.exists());
            async move {
                if is_up {
                    asked.pass_to(&node).await
                } else {
                    StatusCode::BAD_GATEWAY.into_response()
                }
            }
        })
        .await;
        let command = format!("{command} --save {number}.json");
        last = succeed(till.root(), &format!("{} --node {recovering}", till.offline(&command)));
        assert_eq!(till.run(&command), last);
    }
    assert_eq!(balance(till.root(), 1, &last), BALANCE - 5 - 3 * 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_freeze_that_was_saved_during_an_outage_is_sent_when_it_is_typed_again() {
    for conditions in [&[][..], &[ReplacedKeys, RisenFees]] {
        let till = Till::new(conditions).await;
        let down = gateway::serve(async |_| StatusCode::BAD_GATEWAY.into_response()).await;
        let freeze = "freeze --account 1 --key 1.key --save freeze.json";
        let unsent = format!("{} --node {down} --timeout 200ms", till.offline(freeze));
        exit_with(till.root(), &unsent, UNKNOWN, "no certificate came");
        let first_version = fs::read(till.root().join("freeze.json")).unwrap();
        let frozen = till.run(freeze);
        fs::write(till.root().join("freeze.json"), first_version).unwrap();
        assert_eq!(till.run(freeze)["position"], frozen["position"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_order_that_replaced_a_second_key_is_shown_again_to_that_key() {
    for conditions in [&[ReplacedKeys][..], &[ReplacedKeys, Private]] {
        let till = Till::new(conditions).await;
        let (now, owner) = (Timestamp::from(SystemTime::now()), SecretKey::generate().public());
        let replace = format!(
            "replace-key --account 1 --owner {owner} --key 1.key --order new --placed-at {now}"
        );
        let position = till.run(&replace)["position"].take();
        let height = position["height"].as_u64().unwrap();
        till.network.wait_for(0, |status| status.executed_height.0 > height + 8).await.unwrap();
        assert_eq!(till.run(&replace)["position"], position);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_does_not_ask_about_each_of_many_payers() {
    const PAYERS: usize = 500;
    let mut till = Till::new(&[]).await;
    let (client, now) = (till.new_client(), Timestamp::from(SystemTime::now()));
    let owner = till.key(RIDER).public();
    let write = |till: &Till, rows: Vec<String>| {
        let rows =
            rows.iter().enumerate().map(|(number, row)| format!("row-{number},{now},{row}\n"));
        let file = format!("order,placed_at,from,to,amount\n{}", String::from_iter(rows));
        fs::write(till.root().join("orders.csv"), file).unwrap();
    };
    let first = client.latest_block(TIMEOUT).await.unwrap().carried.accounts;
    write(&till, vec![format!("{TILL},{owner},100"); PAYERS]);
    till.run("pay --batch orders.csv --total 50000 --key 2.key");

    let (node, reads) = (till.nodes[0].clone(), Arc::new(AtomicUsize::new(0)));
    let counted = reads.clone();
    let counting = gateway::serve(move |asked| {
        if asked.path.starts_with("/v1/accounts") {
            counted.fetch_add(1, Relaxed);
        }
        let node = node.clone();
        async move { asked.pass_to(&node).await }
    });
    till.nodes = vec![counting.await];
    write(&till, (first..).take(PAYERS).map(|payer| format!("{payer},2,5")).collect());
    assert_eq!(
        till.run("pay --batch orders.csv --total 2500 --key 1.key")["counts"]["paid"],
        PAYERS
    );
    assert!(reads.load(Relaxed) < PAYERS, "{reads:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn another_version_of_a_saved_payment_is_that_payment() {
    let till = Till::new(&[RisenFees]).await;
    let paid = till.pay(&format!("{PAY} --save fare.json"));
    // As 0.4.0 saved it during an outage, with the fee of genesis.
    let mut copy: Value = read_json(&till.root().join("fare.json")).unwrap();
    let paid_version: api::Transfer = serde_json::from_value(copy["transfer"].take()).unwrap();
    let (key, client) = (till.key(RIDER), till.new_client());
    let first = SignedTransfer::from(paid_version).transfer;
    let first = Transfer { to: first.to.with_key(key.public()), fee_limit: Amount(1), ..first };
    let transfer = api::Transfer::from(first.sign(client.spec(), &key));
    let copy = json!({"network": copy["network"], "transfer": transfer, "signer": key.public(), "provisional": true});
    fs::write(till.root().join("copy.json"), copy.to_string()).unwrap();
    let resolved = till.run("resolve copy.json");
    assert_eq!(
        (&resolved["position"], &resolved["file"]),
        (&paid["position"], &"copy.json".into())
    );
    assert_eq!(
        succeed(till.root(), &till.offline("verify copy.json"))["position"],
        paid["position"]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payment_that_was_saved_during_an_outage_can_be_cancelled_by_its_payee_and_resolved() {
    let till = Till::new(&[ReplacedKeys, Private]).await;
    // As 0.4.0 saved it.
    let (key, client) = (till.key(RIDER), till.new_client());
    let fare = client.new_transfer(RIDER, Payee::Account(TILL).with_key(key.public()), Amount(5));
    let transfer = api::Transfer::from(fare.sign(client.spec(), &key));
    let saved = json!({"network": client.spec().id(), "transfer": transfer, "signer": key.public(), "provisional": true});
    fs::write(till.root().join("fare.json"), saved.to_string()).unwrap();
    till.run("cancel fare.json --as-payee --key 2.key");
    exit_with(till.root(), &till.online("resolve fare.json"), REFUSED, "");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payment_that_was_signed_before_its_key_was_put_in_does_not_bar_the_command() {
    let till = Till::new(&[Private]).await;
    let owner = succeed(till.root(), "new-key --out next.key")["public_key"].take();
    let pay = by_order(&PAY.replace("1.key", "next.key"));
    exit_with(till.root(), &till.online(&format!("{pay} --timeout 3s")), UNKNOWN, "");
    let owner = owner.as_str().unwrap();
    let replaced = till.run(&format!("replace-key --account 1 --owner {owner} --key 1.key"));
    let height = replaced["position"]["height"].as_u64().unwrap();
    till.network.wait_for(0, |status| status.executed_height.0 > height + 8).await.unwrap();
    till.run(&pay);
}
