//! Runs that are left unfinished, and what the same command makes of them later.

use std::{fs, path::Path};

use serde_json::Value;
use tollway_datadir::secret_file;
use tollway_protocol::{AccountId, SecretKey};
use tollway_rig::{
    funding::Funding,
    local::{LocalNetwork, Setup},
};

use crate::program::{BALANCE, REFUSED, UNKNOWN, exit_with, running_network, succeed, tollway};

fn run(root: &Path, command: &str) -> Value {
    succeed(root, &format!("{command} --dir network"))
}

/// Leaves the command unfinished and unsent, and runs `next` on its transfer as another machine would.
fn leave_unfinished(root: &Path, command: &str, next: &str) {
    let unsent = format!("{command} --dir network --node http://127.0.0.1:1 --timeout 1ms");
    exit_with(root, &unsent, UNKNOWN, "resolve");
    let (claims, aside) = (root.join("network/payments/unfinished"), root.join("aside"));
    let claim = fs::read_dir(&claims).unwrap().next().unwrap().unwrap().path();
    fs::copy(claim, root.join("copy.json")).unwrap();
    fs::rename(&claims, &aside).unwrap();
    run(root, &format!("{next} copy.json"));
    fs::rename(aside, claims).unwrap();
}

pub fn leave_ordered(root: &Path, command: &str) {
    leave_unfinished(root, command, &format!("{command} --save"));
}

#[tokio::test]
async fn a_cancelled_payment_is_not_signed_anew_and_a_cancelled_freeze_is() {
    let root = tempfile::tempdir().unwrap();
    let (root, _network) = (root.path(), running_network(root.path(), "").await);
    for (from, cancel, fee) in [(1, "cancel", 1), (3, "cancel --as-payee", 0)] {
        let pay = format!("pay --from {from} --to 2 --amount 100");
        leave_unfinished(root, &pay, cancel);
        exit_with(root, &format!("{pay} --dir network"), REFUSED, "cancelled it");
        let next = run(root, &pay);
        assert_eq!(crate::payments::balance(root, from, &next), BALANCE - 101 - fee);
    }
    leave_unfinished(root, "freeze --account 5", "cancel");
    assert_eq!(run(root, "freeze --account 5")["to"]["kind"], "freeze");
}

#[tokio::test]
async fn a_cancel_is_reported_before_its_payment_counts_as_finished() {
    let root = tempfile::tempdir().unwrap();
    let (root, _network) = (root.path(), running_network(root.path(), "").await);
    leave_unfinished(root, "pay --from 1 --to 2 --amount 100", "cancel");
    // With the claim locked and no place for a mark, finishing fails, and a warning shows when it was tried.
    let mut claims = fs::read_dir(root.join("network/payments/unfinished")).unwrap();
    let claim = fs::File::open(claims.next().unwrap().unwrap().path()).unwrap();
    claim.lock().unwrap();
    fs::write(root.join("network/payments/finished"), "").unwrap();

    let output = tollway(root, "resolve --dir network copy.json").output().unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    let kinds = Vec::from_iter(said.lines().filter_map(|line| line.split(':').next()));
    assert_eq!((output.status.code(), kinds), (Some(REFUSED), vec!["error", "warning"]), "{said}");
}

#[tokio::test]
async fn a_change_of_control_is_made_again_only_if_it_was_undone() {
    let root = tempfile::tempdir().unwrap();
    let (root, _network) = (root.path(), running_network(root.path(), "--private").await);
    run(root, "set-controller --account 5 --controller 1");
    let replace_key = format!("replace-key --owner {}", SecretKey::generate().public());
    for (change, undo) in [("freeze", "unfreeze"), ("unfreeze", "freeze"), (&replace_key, "freeze")]
    {
        let change = format!("{change} --account 5 --by 1");
        leave_ordered(root, &change);
        let undone = run(root, &format!("{undo} --account 5 --by 1"));
        let again = run(root, &change);
        let height = |done: &Value| done["position"]["height"].as_u64().unwrap();
        assert!(height(&again) > height(&undone), "{change} was skipped");
        assert_eq!(again["resumed"], Value::Null);
    }
    // An account could not make either of these a second time.
    for change in ["freeze --account 6".into(), format!("{replace_key} --account 7")] {
        leave_ordered(root, &change);
        assert_eq!(run(root, &change)["resumed"], true, "{change}");
    }
}

#[tokio::test]
async fn control_that_was_handed_on_is_not_handed_on_again_for_want_of_witnesses() {
    let root = tempfile::tempdir().unwrap();
    let (root, network) = (root.path(), running_network(root.path(), "").await);
    run(root, "set-controller --account 5 --controller 1");
    let change = "set-controller --account 5 --by 1 --controller 2";
    leave_ordered(root, change);
    assert_eq!(run(root, &format!("{change} --node {}", network.folder().api(0)))["resumed"], true);
}

#[tokio::test]
async fn a_batch_under_a_replaced_key_is_unfinished_until_it_has_its_new_accounts_number() {
    let root = tempfile::tempdir().unwrap();
    let (root, slow) = (root.path(), Setup { k: 32, block_interval_ms: 200, ..Setup::default() });
    let _network = LocalNetwork::launch(root, &slow, &Funding::uniform(5, BALANCE)).await.unwrap();
    let owner = succeed(root, "new-key --out new.key")["public_key"].take();
    let (owner, now) = (owner.as_str().unwrap(), std::time::UNIX_EPOCH.elapsed().unwrap());
    let replaced = run(root, &format!("replace-key --account 1 --owner {owner}"));
    crate::payments::balance(root, 1, &replaced);
    let rows = format!("order,placed_at,from,to,amount\ncard-1,{},1,{owner},5\n", now.as_millis());
    fs::write(root.join("cards.csv"), rows).unwrap();

    let batch = "pay --dir network --batch cards.csv --total 5 --key new.key";
    let hasty = tollway(root, &format!("{batch} --timeout 1500ms")).output().unwrap();
    let has_number = String::from_utf8_lossy(&hasty.stdout).contains("opened account");
    assert_eq!(hasty.status.code(), Some(if has_number { 0 } else { UNKNOWN }));
    assert_eq!(succeed(root, batch)["orders"][0]["opened"], 5);
}

#[tokio::test]
async fn an_unfinished_payment_is_found_though_the_home_folder_comes_and_goes() {
    let root = tempfile::tempdir().unwrap();
    let (root, network) = (root.path(), running_network(root.path(), "").await);
    let key = network.folder().seed().unwrap().account_key(AccountId(1));
    secret_file::create(&root.join("1.key"), &key.seed()).unwrap();
    std::os::unix::fs::symlink("unmounted", root.join("away")).unwrap();
    let pay = |home: &str, node: &str| {
        let command = "pay --genesis ../network/genesis.json --key ../1.key --from 1 --to 2";
        let mut pay = tollway(root, &format!("{command} --amount 5 --node {node}"));
        let elsewhere = tempfile::tempdir_in(root).unwrap();
        let output = pay.env("XDG_STATE_HOME", root.join(home)).current_dir(&elsewhere).output();
        let output = output.unwrap();
        let has_noticed = String::from_utf8_lossy(&output.stderr).contains("left unfinished");
        (output.status.code().unwrap(), has_noticed)
    };
    for (first, second) in [("away", "home"), ("away", "away"), ("home", "home"), ("home", "away")]
    {
        assert_eq!(pay(first, "http://127.0.0.1:1 --timeout 1ms"), (UNKNOWN, false));
        assert_eq!(pay(second, network.folder().api(0)), (0, true), "{first}, then {second}");
    }
    // The last was finished while one copy of its claim was out of reach.
    let (unsent, node) = ("http://127.0.0.1:1 --timeout 1ms", network.folder().api(0));
    assert_eq!(pay("home", node), (0, false));
    // A new home is empty, wherever it is. Once the payment is finished, it is so for both.
    assert_eq!(pay("first", unsent), (UNKNOWN, false));
    for (home, is_resumed) in [("new", true), ("new", false), ("first", false), ("first", false)] {
        assert_eq!(pay(home, node), (0, is_resumed), "{home}");
    }
    assert_eq!(pay("home", unsent), (UNKNOWN, false));
    fs::remove_dir_all(root.join("home")).unwrap();
    assert_eq!([pay("home", node), pay("home", node)], [(0, true), (0, false)]);
}

#[tokio::test]
async fn an_unfinished_payment_is_found_once_with_any_copy_of_genesis() {
    let root = tempfile::tempdir().unwrap();
    let (root, network) = (root.path(), running_network(root.path(), "").await);
    let key = network.folder().seed().unwrap().account_key(AccountId(1));
    secret_file::create(&root.join("1.key"), &key.seed()).unwrap();
    for folder in ["one", "other", "closed"] {
        fs::create_dir(root.join(folder)).unwrap();
        fs::copy(root.join("network/genesis.json"), root.join(folder).join("genesis.json"))
            .unwrap();
    }
    // Not even root can make a folder there.
    fs::write(root.join("closed/payments"), "").unwrap();
    let pay = |folder: &str, node: &str| {
        let terms = "--key 1.key --from 1 --to 2 --amount 5";
        format!("pay --genesis {folder}/genesis.json {terms} --node {node}")
    };
    let (unsent, node) = ("http://127.0.0.1:1 --timeout 1ms", network.folder().api(0));
    let is_resumed = |folder| {
        let output = tollway(root, &pay(folder, node)).output().unwrap();
        assert!(output.status.success());
        String::from_utf8_lossy(&output.stderr).contains("left unfinished")
    };
    exit_with(root, &pay("one", unsent), UNKNOWN, "resolve");
    assert_eq!(["other", "one"].map(is_resumed), [true, false]);

    exit_with(root, &pay("closed", unsent), UNKNOWN, "resolve");
    fs::remove_dir_all(root.join("state")).unwrap();
    assert_eq!(["closed", "closed"].map(is_resumed), [true, false]);
}

#[tokio::test]
async fn a_payment_that_is_resolved_while_its_run_hangs_is_finished() {
    let root = tempfile::tempdir().unwrap();
    let (root, _network) = (root.path(), running_network(root.path(), "").await);
    let pay = "pay --from 1 --to 2 --amount 100";
    leave_ordered(root, pay);
    let mut claims = fs::read_dir(root.join("network/payments/unfinished")).unwrap();
    let hung = fs::File::open(claims.next().unwrap().unwrap().path()).unwrap();
    hung.lock().unwrap();
    let resolved = run(root, "resolve copy.json");
    hung.unlock().unwrap();
    assert_ne!(run(root, pay)["id"], resolved["id"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_that_is_typed_again_makes_no_payment_of_its_own_beside_resolve() {
    let root = tempfile::tempdir().unwrap();
    let (root, network) = (root.path(), running_network(root.path(), "").await);
    let pay = "pay --from 1 --to 2 --amount 100";
    leave_ordered(root, pay);
    let (asked, mut is_asked) = tokio::sync::watch::channel(false);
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
    let again = format!("{pay} --dir network --node {paused} --timeout 1h --json");
    let again = tollway(root, &again).stdout(std::process::Stdio::piped()).spawn().unwrap();
    is_asked.wait_for(|&it| it).await.unwrap();
    let resolved = run(root, "resolve copy.json");
    open.send_replace(true);
    let said = again.wait_with_output().unwrap().stdout;
    assert_eq!(serde_json::from_slice::<serde_json::Value>(&said).unwrap()["id"], resolved["id"]);
}

#[tokio::test]
async fn a_hold_is_made_again_only_if_it_has_ended() {
    let root = tempfile::tempdir().unwrap();
    let (root, network) = (root.path(), running_network(root.path(), "").await);
    let hold = "hold --from 5 --to 2 --amount 900 --for 1h";
    leave_ordered(root, hold);
    assert_eq!(run(root, hold)["resumed"], true);

    leave_ordered(root, hold);
    let first = run(root, "verify copy.json")["position"].take();
    let name = format!("5-2-{}-{}", first["height"], first["index"]);
    let captured = run(root, &format!("capture --hold {name} --amount 250"));
    for node in 0..4 {
        let (height, api) = (&captured["position"]["height"], network.folder().api(node));
        run(root, &format!("balance 5 --min-height {height} --node {api}"));
    }
    let next = run(root, hold);
    assert!(next["resumed"].is_null() && next["position"] != first, "{next}");
}

#[tokio::test]
async fn an_own_change_stays_unfinished_while_too_few_nodes_show_it() {
    let root = tempfile::tempdir().unwrap();
    let (root, network) = (root.path(), running_network(root.path(), "").await);
    let change = format!("replace-key --account 5 --owner {}", SecretKey::generate().public());
    leave_ordered(root, &change);
    let nodes = format!("--node {} --node http://127.0.0.1:1", network.folder().api(0));
    exit_with(root, &format!("{change} --dir network {nodes}"), UNKNOWN, "it was done");
    assert_eq!(run(root, &change)["resumed"], true);
}

/// Nothing tells it from a first run: `journal/bugs/bug-retyped-pay-on-another-machine.md`.
#[tokio::test]
#[should_panic(expected = "it paid again")]
async fn known_bug_an_interrupted_pay_that_is_retyped_without_its_notes_pays_once() {
    let root = tempfile::tempdir().unwrap();
    let (root, _network) = (root.path(), running_network(root.path(), "").await);
    let pay = "pay --from 1 --to 2 --amount 100";
    leave_ordered(root, pay);
    fs::remove_dir_all(root.join("network/payments")).unwrap();
    let retyped = run(root, pay);
    assert_eq!(crate::payments::balance(root, 1, &retyped), BALANCE - 101, "it paid again");
}

#[tokio::test]
async fn what_a_run_prints_before_it_sends_finishes_its_payment_where_none_of_its_files_are() {
    let root = tempfile::tempdir().unwrap();
    let (root, network) = (root.path(), running_network(root.path(), "").await);
    let key = network.folder().seed().unwrap().account_key(AccountId(1));
    secret_file::create(&root.join("1.key"), &key.seed()).unwrap();
    succeed(root, "new-key --out other.key");
    let machine = || {
        let machine = tempfile::tempdir_in(root).unwrap();
        fs::copy(root.join("network/genesis.json"), machine.path().join("genesis.json")).unwrap();
        machine
    };
    let terms = "pay --genesis genesis.json --key ../1.key --from 1 --to 2 --amount 100";
    let pay = format!("{terms} --node {}", network.folder().apis().join(","));
    let resumption = |machine: &Path, command: &str| {
        let said = String::from_utf8(tollway(machine, command).output().unwrap().stderr).unwrap();
        let (_, code) = said.lines().next().and_then(|it| it.split_once("--resume ")).expect(&said);
        format!("{pay} --resume {code}")
    };

    // To another machine, a run that was killed after it sent looks like one that finished.
    let again = resumption(machine().path(), &pay);
    let mistyped = format!("{}{}", &again[..again.len() - 8], "00000000");
    let others =
        [again.replace("--amount 100", "--amount 101"), again.replace("1.key", "other.key")];
    for wrong in others.iter().chain([&mistyped]) {
        exit_with(machine().path(), wrong, UNKNOWN, "this run sent nothing");
    }
    run(root, "change --fee 2");
    let paid = succeed(machine().path(), &again);
    assert_eq!((&paid["resumed"], &paid["fee_limit"]), (&true.into(), &"1".into()));

    let first = machine();
    let again =
        resumption(first.path(), &format!("{terms} --node http://127.0.0.1:1 --timeout 1ms"));
    let paid = succeed(machine().path(), &again);
    assert_eq!(succeed(first.path(), &pay)["position"], paid["position"]);
    assert_eq!(crate::payments::balance(root, 2, &paid), BALANCE + 200);
}
