//! Ways in which one payment could be made twice: two signers of one id, and a command typed again.

use std::{fs, os::unix::fs::MetadataExt, path::Path, process::Stdio, sync::Arc, time::Duration};

use serde_json::{Value, json};
use tollway_client::{Client, Outcome};
use tollway_datadir::{Folder, read_json};
use tollway_protocol::{AccountId, Amount, Payee, SecretKey, Timestamp, Transfer, api};
use tollway_rig::local::TIMEOUT;

use crate::{
    payments::balance,
    program::{
        ACCOUNTS, BALANCE, DUPLICATE, REFUSED, UNKNOWN, eventually, exit_with, running_network,
        shell, succeed, tollway,
    },
    users::{as_service, give_to_service, is_root},
};

const PAY: &str = "pay --dir network --from 1 --to 2 --amount 100";
const UNSENT: &str = "--node http://127.0.0.1:1 --timeout 1ms";

/// The ids of the payments that are saved in `folder`.
fn saved_ids(folder: &Path) -> Vec<String> {
    let entries = fs::read_dir(folder.join("payments")).into_iter().flatten();
    let names = entries.map(|entry| entry.unwrap().file_name().into_string().unwrap());
    names.filter_map(|name| Some(name.strip_suffix(".json")?.into())).collect()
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

#[tokio::test]
async fn a_command_that_is_typed_again_pays_anew_only_if_it_had_finished() {
    let root = tempfile::tempdir().unwrap();
    let (root, network) = (root.path(), running_network(root.path(), "").await);
    // With no quorum, nothing can be certified before the command is killed.
    (0..2).for_each(|node| network.pause(node).unwrap());
    let mut first = tollway(root, PAY).stderr(Stdio::null()).spawn().unwrap();
    let id = eventually("it is saved", async || saved_ids(&root.join("network")).pop()).await;
    exit_with(root, PAY, UNKNOWN, "this run sent nothing");
    first.kill().unwrap();
    first.wait().unwrap();
    exit_with(root, &format!("{PAY} {UNSENT}"), UNKNOWN, &id);
    (0..2).for_each(|node| network.resume(node).unwrap());

    let other = succeed(root, &PAY.replace("100", "7"));
    assert_eq!(other["resumed"], Value::Null);
    // The first may have expired meanwhile, and is then signed anew.
    let finished = succeed(root, PAY);
    assert_eq!(finished["resumed"] == true, finished["id"] == id);
    let later = std::cmp::max_by_key(other, finished, |paid| paid["position"]["height"].as_u64());
    assert_eq!(balance(root, 2, &later), BALANCE + 107);
    let next = succeed(root, PAY);
    assert_eq!((&next["resumed"], balance(root, 2, &next)), (&Value::Null, BALANCE + 207));

    // Finishing a payment by its file counts too.
    let before = saved_ids(&root.join("network"));
    exit_with(root, &format!("{PAY} {UNSENT}"), UNKNOWN, "resolve");
    let id = saved_ids(&root.join("network")).into_iter().find(|id| !before.contains(id)).unwrap();
    succeed(root, &format!("{PAY} --save network/payments/{id}.json"));
    assert_eq!(balance(root, 2, &succeed(root, PAY)), BALANCE + 407);
}

#[tokio::test]
async fn an_unfinished_opening_is_noticed_from_another_folder() {
    let root = tempfile::tempdir().unwrap();
    let (root, network) = (root.path(), running_network(root.path(), "").await);
    let key = Folder::new(root.join("network")).test_seed().unwrap().account_key(AccountId(1));
    tollway_datadir::secret_file::create(&root.join("sponsor.key"), &key.seed()).unwrap();
    let owner = SecretKey::generate().public();
    let open = |folder: &str, options: &str| {
        fs::create_dir(root.join(folder)).unwrap();
        let trust = "--genesis ../network/genesis.json --key ../sponsor.key";
        let mut open =
            tollway(root, &format!("open --json {trust} --from 1 --owner {owner} {options}"));
        open.current_dir(root.join(folder)).output().unwrap()
    };
    assert_eq!(open("here", UNSENT).status.code(), Some(UNKNOWN));
    let opened = open("there", &format!("--node {}", network.folder().api(0)));
    let opened: Value = serde_json::from_slice(&opened.stdout).unwrap();
    assert_eq!(opened["id"], saved_ids(&root.join("here"))[0]);
    assert_eq!((&opened["resumed"], &opened["opened"]), (&json!(true), &json!(ACCOUNTS)));
}

#[tokio::test]
async fn an_unfinished_payment_that_has_expired_unpaid_is_signed_anew() {
    let root = tempfile::tempdir().unwrap();
    let (root, network) = (root.path(), running_network(root.path(), "--lifetime-ms 10000").await);
    exit_with(root, &format!("{PAY} {UNSENT}"), UNKNOWN, "resolve");
    let id = saved_ids(&root.join("network")).remove(0);
    let saved: Value = read_json(&root.join(format!("network/payments/{id}.json"))).unwrap();
    let expiry = saved["transfer"]["expires_at"].as_u64().unwrap();
    let spec = Folder::new(root.join("network")).spec().unwrap();
    let client = Client::new(spec.into(), [network.folder().api(0)]).unwrap();
    let is_over = async || client.latest_block(TIMEOUT).await.ok().filter(|it| it.time.0 > expiry);
    eventually("it has expired", is_over).await;

    let paid = succeed(root, PAY);
    assert_ne!(paid["id"], id);
    assert_eq!(balance(root, 2, &paid), BALANCE + 100);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_that_waits_for_its_gateway_and_an_equal_one_make_one_payment() {
    let root = tempfile::tempdir().unwrap();
    let (root, network) = (root.path(), running_network(root.path(), "").await);
    for (save, codes) in [("", (0, UNKNOWN)), ("--save fare.json", (UNKNOWN, 0))] {
        let (asked, is_asked) = tokio::sync::watch::channel(false);
        let (open, is_open) = tokio::sync::watch::channel(false);
        let node = network.folder().api(0).to_owned();
        let paused = crate::gateway::serve(move |request| {
            asked.send_replace(true);
            let (node, mut is_open) = (node.clone(), is_open.clone());
            async move {
                is_open.wait_for(|&it| it).await.unwrap();
                request.pass_to(&node).await
            }
        })
        .await;
        let waiting = format!("{PAY} {save} --node {paused} --timeout 1h");
        let mut waiting = tollway(root, &waiting).stdout(Stdio::null()).spawn().unwrap();
        is_asked.clone().wait_for(|&it| it).await.unwrap();
        // A claim would now be on another transfer than the one that is sent, and both could be paid.
        let claims = fs::read_dir(root.join("network/payments/unfinished"));
        assert_eq!(claims.into_iter().flatten().count(), 0);
        let second = tollway(root, &format!("{PAY} {save}")).output().unwrap().status;
        _ = fs::rename(root.join("fare.json"), root.join("done.json"));
        open.send_replace(true);
        let first = waiting.wait().unwrap();
        assert_eq!((first.code().unwrap(), second.code().unwrap()), codes, "{save}");
    }
    assert_eq!(balance(root, 2, &succeed(root, PAY)), BALANCE + 300);
}

/// To the program, a run that stalled before its first instruction is one that starts later.
#[tokio::test]
async fn a_run_that_begins_after_its_payments_file_was_moved_sends_nothing() {
    let root = tempfile::tempdir().unwrap();
    let (root, _network) = (root.path(), running_network(root.path(), "").await);
    let is_stopped = |name: &str| {
        fs::rename(root.join(name), root.join(format!("done-{name}"))).unwrap();
        exit_with(root, &format!("{PAY} --save {name}"), UNKNOWN, "this run sent nothing");
        assert!(!root.join(name).exists());
    };
    succeed(root, &format!("{PAY} --save paid.json"));
    is_stopped("paid.json");
    let marks = root.join(format!(".tollway-used-{}", root.metadata().unwrap().uid()));
    assert_eq!(marks.metadata().unwrap().mode() & 0o066, 0, "others could list or remove them");
    // Whoever guesses the terms, and lacks the key, does not find the mark.
    succeed(root, "new-key --out guess.key");
    let guess = format!("{PAY} {UNSENT} --key guess.key --save paid.json");
    exit_with(root, &guess, UNKNOWN, "resolve paid.json");

    let die_once_saved = |name: &str| {
        exit_with(root, &format!("{PAY} {UNSENT} --save {name}"), UNKNOWN, "resolve");
        fs::remove_dir_all(&marks).unwrap();
        fs::remove_dir_all(root.join("network/payments/used")).unwrap();
    };
    die_once_saved("cancelled.json");
    succeed(root, "cancel --dir network cancelled.json");
    is_stopped("cancelled.json");

    die_once_saved("resolved.json");
    fs::copy(root.join("resolved.json"), root.join("copy.json")).unwrap();
    succeed(root, &format!("{PAY} --save copy.json"));
    succeed(root, "resolve --dir network resolved.json");
    is_stopped("resolved.json");

    let next = succeed(root, &format!("{PAY} --save next.json"));
    assert_eq!(balance(root, 2, &next), BALANCE + 300);
}

#[tokio::test]
async fn a_run_that_begins_after_its_payments_whole_folder_was_moved_sends_nothing() {
    let root = tempfile::tempdir().unwrap();
    let (root, _network) = (root.path(), running_network(root.path(), "").await);
    let pay_and_move = |folder: &str| {
        let pay = format!("{PAY} --save {folder}/fare.json");
        let paid = succeed(root, &pay);
        fs::rename(root.join(folder), root.join(format!("done-{folder}"))).unwrap();
        exit_with(root, &pay, UNKNOWN, "this run sent nothing");
        paid
    };
    pay_and_move("monday");
    // Not even root can leave a mark in the network's folder now.
    shell(root, "rm -r network/payments/used; touch network/payments/used");
    assert_eq!(balance(root, 2, &pay_and_move("tuesday")), BALANCE + 200);
}

#[tokio::test]
async fn a_run_that_begins_after_another_users_payment_was_moved_sends_nothing() {
    if !is_root() {
        return eprintln!("not tested, since it needs root");
    }
    let root = tempfile::tempdir().unwrap();
    let (root, _network) = (root.path(), running_network(root.path(), "").await);
    shell(root, "mkdir file folder");
    give_to_service(root, "network file folder");
    for (name, moving) in [
        ("file/fare.json", "mv file/fare.json done.json; rm -rf network/payments"),
        ("folder/fare.json", "mv folder done; mkdir -m 777 folder"),
    ] {
        let pay = format!("{PAY} --save {name}");
        succeed(root, &pay);
        shell(root, moving);
        let stalled = as_service(root, &pay).output().unwrap();
        let said = String::from_utf8_lossy(&stalled.stderr);
        assert_eq!(stalled.status.code(), Some(UNKNOWN), "{name}: {said}");
        assert!(said.contains("this run sent nothing"), "{name}: {said}");
    }
}
