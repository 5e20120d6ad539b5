//! Ways in which one payment could be made twice: two signers of one id, and a command typed again.

use std::{
    fs,
    path::Path,
    process::Stdio,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::{http::StatusCode, response::IntoResponse};
use serde_json::{Value, json};
use tollway_client::{Client, Outcome};
use tollway_datadir::{Folder, secret_file};
use tollway_protocol::{AccountId, Amount, Payee, SecretKey, Timestamp, Transfer, api};
use tollway_rig::local::TIMEOUT;

use crate::{
    fares::run,
    gateway,
    payments::balance,
    program::{
        BALANCE, DUPLICATE, REFUSED, UNKNOWN, WRONG_COMMAND, by_order, eventually, exit_with, fail,
        running_network, shell, succeed, tollway,
    },
    signing_command::serve_signatures,
};

const PAY: &str = "pay --dir network --from 1 --to 2 --amount 100";
const UNSENT: &str = "--node http://127.0.0.1:1 --timeout 1ms";

/// Saves a test account's key, and returns the option that gives it as a real one.
pub fn key_file(root: &Path, key: &SecretKey) -> String {
    let name = format!("{}.key", key.public());
    secret_file::create(&root.join(&name), &key.seed()).unwrap();
    format!("--key {name}")
}

/// The flags that the command asks for, as it refuses to run without them.
#[track_caller]
pub fn printed_flags(root: &Path, command: &str) -> String {
    let output = tollway(root, command).output().unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(WRONG_COMMAND), "{command}: {said}");
    assert!(said.contains("Keep these flags for every try"), "{said}");
    said.lines().map(str::trim).find(|line| line.starts_with("--order")).expect(&said).into()
}

#[tokio::test]
async fn a_second_transfer_with_an_id_ends_with_the_one_that_holds_it() {
    let root = tempfile::tempdir().unwrap();
    let (root, network) = (root.path(), running_network(root.path(), "").await);
    let folder = Folder::new(root.join("network"));
    let (spec, from) = (Arc::new(folder.spec().unwrap()), AccountId(1));
    let key = folder.test_seed().unwrap().account_key(from);
    let client = Client::new(spec.clone(), (0..4).map(|node| network.folder().api(node))).unwrap();
    let first = client.new_transfer(from, Payee::Account(AccountId(2)), Amount(100));
    let paid = first.sign(&spec, &key);
    let Outcome::Certified { position, certificate } = &client.deliver(&[paid], TIMEOUT).await[0]
    else {
        panic!("the first was not paid")
    };
    let paid_at = certificate.inclusion.finality.header.time;
    let is_later = async || client.latest_block(TIMEOUT).await.ok().filter(|it| it.time > paid_at);
    eventually("a later block is committed", is_later).await;

    let seconds = [
        Transfer { expires_at: first.expires_at.plus(Duration::from_secs(5)), ..first },
        Transfer { amount: Amount(101), ..first },
        Transfer { expires_at: paid_at, ..first },
    ]
    .map(|second| second.sign(&spec, &key));
    let outcomes =
        [client.deliver(&seconds, TIMEOUT).await, client.resolve(&seconds, TIMEOUT).await];
    for outcome in outcomes.concat() {
        let Outcome::Duplicate(holder) = outcome else { panic!("{outcome:?}") };
        assert_eq!((holder.signed, holder.position), (paid, *position));
    }

    let record = json!({"network": spec.id(), "transfer": api::Transfer::from(seconds[0])});
    fs::write(root.join("second.json"), record.to_string()).unwrap();
    let holder = format!("{}-{}-{}.json", first.id, position.height, position.index);
    exit_with(root, &format!("{PAY} --save second.json"), DUPLICATE, &holder);
    exit_with(root, "resolve --dir network second.json", DUPLICATE, "Account 1 paid 100");
    let verified = succeed(root, &format!("verify --dir network {holder}"));
    assert_eq!(verified["position"], json!(position));
}

#[tokio::test]
async fn a_signer_whose_id_is_taken_after_its_expiry_is_never_told_to_sign_again() {
    let root = tempfile::tempdir().unwrap();
    let (root, network) = (root.path(), running_network(root.path(), "--lifetime-ms 40000").await);
    let folder = Folder::new(root.join("network"));
    let (spec, from) = (Arc::new(folder.spec().unwrap()), AccountId(1));
    let (key, lifetime) = (folder.test_seed().unwrap().account_key(from), spec.longest_lifetime());
    let client = Client::new(spec.clone(), (0..4).map(|node| network.folder().api(node))).unwrap();
    succeed(root, PAY);
    let expiry = client.latest_block(TIMEOUT).await.unwrap().time;
    let fares =
        [(); 4].map(|()| client.new_transfer(from, Payee::Account(AccountId(2)), Amount(100)));
    let sign = |fare, expires_at| Transfer { expires_at, ..fare }.sign(&spec, &key);
    let pay = async |fare, expires_at| {
        let signed = sign(fare, expires_at);
        assert!(client.deliver(&[signed], TIMEOUT).await[0].position().is_some());
        signed
    };
    let saved = fares.map(|fare| sign(fare, expiry));
    let holders = |outcomes: Vec<Outcome>| {
        Vec::from_iter(outcomes.into_iter().map(|outcome| match outcome {
            Outcome::Duplicate(holder) => Some(holder.signed),
            Outcome::Expired { .. } => None,
            other => panic!("{other:?}"),
        }))
    };
    // It pays only once the saved transfers are proved absent. The last id stays free.
    let other_signer = async {
        assert_eq!(holders(client.as_sole_signer().resolve(&saved, TIMEOUT).await), [None; 4]);
        let last_rival = pay(fares[0], expiry.plus(lifetime)).await;
        let rival = pay(fares[1], expiry.plus(lifetime / 2)).await;
        pay(fares[2], Timestamp(expiry.plus(lifetime).0 + 1)).await;
        pay(fares[1], Timestamp(rival.transfer.expires_at.plus(lifetime).0 + 1)).await;
        [Some(last_rival), Some(rival), None, None]
    };
    let (meanwhile, expected) = tokio::join!(client.deliver(&saved, TIMEOUT), other_signer);
    assert_eq!(holders(meanwhile), expected);
    assert_eq!(holders(client.resolve(&saved, TIMEOUT).await), expected, "from the disks");

    for (row, code, said) in [(1, DUPLICATE, "paid 100"), (3, REFUSED, "expired unpaid")] {
        let record = json!({"network": spec.id(), "transfer": api::Transfer::from(saved[row])});
        fs::write(root.join("saved.json"), record.to_string()).unwrap();
        exit_with(root, &format!("{PAY} --save saved.json"), code, said);
        exit_with(root, "resolve --dir network saved.json", code, said);
    }
}

async fn money_moves_only_by_order_and_then_once(give: fn(&Path, &SecretKey) -> String) {
    let root = tempfile::tempdir().unwrap();
    let (root, network) = (root.path(), running_network(root.path(), "").await);
    let seed = network.folder().seed().unwrap();
    let [rider, till] = [1, 2].map(|account| give(root, &seed.account_key(AccountId(account))));
    let requests = Arc::new(AtomicUsize::new(0));
    let counted = requests.clone();
    let watched = gateway::serve(move |_| {
        counted.fetch_add(1, Relaxed);
        async { StatusCode::BAD_GATEWAY.into_response() }
    })
    .await;
    let once = |command: &str, key: &str| {
        let command = format!("{command} {key} --dir network");
        printed_flags(root, &format!("{command} --node {watched} --save new.json"));
        let flags = printed_flags(root, &format!("{command} --node {watched}"));
        let paid = succeed(root, &format!("{command} {flags}"));
        fs::remove_dir_all(root.join("network/payments")).unwrap();
        assert_eq!(succeed(root, &format!("{command} {flags}")), paid, "{command}");
        paid
    };

    // What only controls an account needs no order.
    run(root, &format!("mandate --from 1 --to 2 --cap 9000 --per 1d {rider}"));
    once("pay --from 1 --to 2 --amount 1", &rider);
    once("pay --from 1 --leg 2:2 --leg 3:4", &rider);
    once(&format!("open --from 1 --owner {}", SecretKey::generate().public()), &rider);
    once("draw --from 1 --to 2 --amount 8", &till);
    for (hold, key) in [("hold", &rider), ("draw", &till)] {
        let hold = once(&format!("{hold} --from 1 --to 2 --amount 900 --for 1h"), key);
        once(&format!("capture --hold {} --amount 16", hold["hold"].as_str().unwrap()), &till);
    }
    run(root, "tap --from 1 --to 2 --amount 64 --counter 1 --out tap.json");
    once("collect tap.json", &till);
    let now = Timestamp::from(std::time::SystemTime::now());
    let rows = format!("order,placed_at,from,to,amount\nfare-1,[{now}],1,2,128\n");
    fs::write(root.join("orders.csv"), rows).unwrap();
    let batch = format!("pay --batch orders.csv --total 128 {rider}");
    assert_eq!(run(root, &batch)["orders"], run(root, &batch)["orders"]);
    let last = run(root, &format!("freeze --account 1 {rider}"));

    assert_eq!((requests.load(Relaxed), root.join("new.json").exists()), (0, false));
    let (received, fees) = (1 + 2 + 8 + 2 * 16 + 64 + 128, 5);
    assert_eq!(balance(root, 2, &last), BALANCE + received - fees);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_file_moves_money_only_by_order_and_then_once() {
    money_moves_only_by_order_and_then_once(key_file).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_signing_command_moves_money_only_by_order_and_then_once() {
    money_moves_only_by_order_and_then_once(serve_signatures).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_printed_flags_pay_once_though_runs_are_killed_or_stall_and_their_files_are_moved() {
    let root = tempfile::tempdir().unwrap();
    let (root, network) = (root.path(), running_network(root.path(), "").await);
    let key = key_file(root, &network.folder().seed().unwrap().account_key(AccountId(1)));
    let pay = format!("{PAY} {key} --save day/fare.json");
    let pay = format!("{pay} {}", printed_flags(root, &pay));
    let (asked, mut is_asked) = tokio::sync::watch::channel(false);
    let (open, is_open) = tokio::sync::watch::channel(false);
    let node = network.folder().api(0).to_owned();
    let paused = gateway::serve(move |request| {
        asked.send_replace(true);
        let (node, mut is_open) = (node.clone(), is_open.clone());
        async move {
            is_open.wait_for(|&it| it).await.unwrap();
            request.pass_to(&node).await
        }
    })
    .await;
    let stalling = format!("{pay} --node {paused} --timeout 1h --json");
    let [mut killed, stalled] =
        [(); 2].map(|()| tollway(root, &stalling).stdout(Stdio::piped()).spawn().unwrap());
    is_asked.wait_for(|&it| it).await.unwrap();
    killed.kill().unwrap();
    killed.wait().unwrap();
    exit_with(root, &format!("{pay} {UNSENT}"), UNKNOWN, "may yet be paid");

    let paid = succeed(root, &pay);
    shell(root, "mv day done");
    open.send_replace(true);
    let late: Value = serde_json::from_slice(&stalled.wait_with_output().unwrap().stdout).unwrap();
    assert_eq!(late, paid);
    shell(root, "mv day done-again");
    let recalled = String::from_utf8(tollway(root, &pay).output().unwrap().stdout).unwrap();
    assert!(recalled.contains(paid["time"].as_str().unwrap()), "{recalled}");
    let marker = run(root, "pay --from 3 --to 4 --amount 1");
    assert_eq!(balance(root, 2, &marker), BALANCE + 100);
}

#[tokio::test]
async fn a_file_that_exists_is_never_paid_again_with_any_key_or_order() {
    let root = tempfile::tempdir().unwrap();
    let (root, network) = (root.path(), running_network(root.path(), "").await);
    let key = key_file(root, &network.folder().seed().unwrap().account_key(AccountId(1)));
    for (file, first) in [("a.json", PAY.into()), ("b.json", by_order(&format!("{PAY} {key}")))] {
        let paid = succeed(root, &format!("{first} --save {file}"));
        for again in [format!("{PAY} --save {file}"), format!("{PAY} --save {file} {key}")] {
            assert_eq!(succeed(root, &again), paid);
            fail(root, &by_order(&again), "holds another payment");
        }
    }
    // With no file, each run with a test key is a payment.
    assert_eq!(balance(root, 2, &succeed(root, PAY)), BALANCE + 300);
    assert_eq!(balance(root, 2, &succeed(root, PAY)), BALANCE + 400);
}

#[tokio::test(flavor = "multi_thread")]
async fn two_runs_with_no_order_that_race_for_one_file_make_one_transfer() {
    let root = tempfile::tempdir().unwrap();
    let (root, network) = (root.path(), running_network(root.path(), "").await);
    let key = key_file(root, &network.folder().seed().unwrap().account_key(AccountId(1)));
    let mandate = format!("mandate --dir network --from 1 --to 2 --cap 5 --per 1d {key}");
    for (command, file) in [(PAY, "fare.json"), (&mandate, "mandate.json")] {
        // Each has found no file by the time that it asks for the fees.
        let (open, is_open) = tokio::sync::watch::channel(false);
        let mut racers = Vec::new();
        for _ in 0..2 {
            let (asked, mut is_asked) = tokio::sync::watch::channel(false);
            let (node, is_open) = (network.folder().api(0).to_owned(), is_open.clone());
            let paused = gateway::serve(move |request| {
                asked.send_replace(true);
                let (node, mut is_open) = (node.clone(), is_open.clone());
                async move {
                    is_open.wait_for(|&it| it).await.unwrap();
                    request.pass_to(&node).await
                }
            })
            .await;
            let racer = format!("{command} --save {file} --node {paused} --timeout 1h --json");
            racers.push(tollway(root, &racer).stdout(Stdio::piped()).spawn().unwrap());
            is_asked.wait_for(|&it| it).await.unwrap();
        }
        assert!(!root.join(file).exists());
        open.send_replace(true);
        let results = Vec::from_iter(racers.into_iter().map(|racer| {
            let output = racer.wait_with_output().unwrap();
            assert!(output.status.success(), "{command}");
            serde_json::from_slice::<Value>(&output.stdout).unwrap()
        }));
        assert_eq!(results[0], results[1]);
    }
    let marker = run(root, "pay --from 3 --to 4 --amount 1");
    assert_eq!(balance(root, 1, &marker), BALANCE - 100 - 2);
}

#[tokio::test]
async fn a_hold_that_is_typed_again_with_a_test_key_holds_money() {
    let root = tempfile::tempdir().unwrap();
    let (root, _network) = (root.path(), running_network(root.path(), "").await);
    run(root, "mandate --from 5 --to 2 --cap 9000 --per 1d");
    for kind in ["hold", "draw"] {
        let hold = format!("{kind} --from 5 --to 2 --amount 900 --for 1h");
        fs::remove_dir_all(root.join("network/payments")).unwrap();
        exit_with(root, &format!("{hold} --dir network {UNSENT}"), UNKNOWN, "resolve");
        // Another machine has the interrupted run's transfer ordered.
        shell(root, "cp network/payments/*.json copy.json; mv network/payments aside");
        let first = run(root, &format!("{hold} --save copy.json"));
        shell(root, "rm -rf network/payments; mv aside network/payments");
        let capture = |held: &Value| {
            run(root, &format!("capture --hold {} --amount 250", held["hold"].as_str().unwrap()))
        };
        capture(&first);
        capture(&run(root, &hold));
    }
}
