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
use tollway_protocol::{SecretKey, Timestamp};
use tollway_rig::local::TIMEOUT;

use super::{Condition::*, RIDER, TILL, Till};
use crate::{
    gateway,
    program::{REFUSED, UNKNOWN, exit_with, succeed},
};

const PAY: &str = "pay --from 1 --to 2 --amount 5 --key 1.key";

#[tokio::test(flavor = "multi_thread")]
async fn a_payment_that_was_saved_during_an_outage_is_paid_once_with_the_right_fee_and_key() {
    let till = Till::new(&[ReplacedKeys, RisenFees]).await;
    let down = gateway::serve(async |_| StatusCode::BAD_GATEWAY.into_response()).await;
    let interrupt = |pay: &str| {
        let pay = format!("{} --node {down} --timeout 200ms", till.offline(pay));
        exit_with(till.root(), &pay, UNKNOWN, "no certificate came");
    };
    let named = format!("{PAY} --save fare.json");
    interrupt(&named);
    let first_version = fs::read(till.root().join("fare.json")).unwrap();
    let paid = till.run(&named);
    fs::write(till.root().join("fare.json"), first_version).unwrap();
    assert_eq!(till.run(&named)["position"], paid["position"]);

    interrupt(PAY);
    let (finished, next) = (till.run(PAY), till.run(PAY));
    assert_eq!(finished["resumed"], true);
    assert_ne!(finished["id"], next["id"]);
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

const UNSENT: &str = "--node http://127.0.0.1:1 --timeout 1ms";

#[tokio::test(flavor = "multi_thread")]
async fn another_version_of_a_saved_payment_is_that_payment() {
    let till = Till::new(&[RisenFees]).await;
    let pay = format!("{PAY} --save fare.json");
    exit_with(till.root(), &format!("{} {UNSENT}", till.offline(&pay)), UNKNOWN, "resolve");
    fs::copy(till.root().join("fare.json"), till.root().join("copy.json")).unwrap();
    let paid = till.run(&pay);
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
    let pay = till.offline(&format!("{PAY} --save fare.json"));
    exit_with(till.root(), &format!("{pay} {UNSENT}"), UNKNOWN, "resolve");
    till.run("cancel fare.json --as-payee --key 2.key");
    exit_with(till.root(), &till.online("resolve fare.json"), REFUSED, "");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payment_that_was_signed_before_its_key_was_put_in_does_not_bar_the_command() {
    let till = Till::new(&[Private]).await;
    let owner = succeed(till.root(), "new-key --out next.key")["public_key"].take();
    let pay = PAY.replace("1.key", "next.key");
    let is_confirmed = |entry: fs::DirEntry| {
        fs::read_to_string(entry.path()).is_ok_and(|saved| !saved.contains("provisional"))
    };
    let saved = || fs::read_dir(till.root().join("payments")).into_iter().flatten().flatten();
    while !saved().any(is_confirmed) {
        exit_with(till.root(), &till.online(&format!("{pay} --timeout 3s")), UNKNOWN, "");
    }
    let owner = owner.as_str().unwrap();
    let replaced = till.run(&format!("replace-key --account 1 --owner {owner} --key 1.key"));
    let height = replaced["position"]["height"].as_u64().unwrap();
    till.network.wait_for(0, |status| status.executed_height.0 > height + 8).await.unwrap();
    till.run(&pay);
}
