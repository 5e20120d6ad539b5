//! Runs that are left unfinished, and what the same command makes of them later.

use std::{fs, path::Path};

use serde_json::Value;
use tollway_protocol::{AccountId, SecretKey};
use tollway_rig::{
    funding::Funding,
    local::{LocalNetwork, Setup},
};

use crate::{
    fares::{SHORT_LIVES, run},
    paying_twice::{key_file, printed_flags},
    program::{
        BALANCE, REFUSED, UNKNOWN, by_order, exit_with, network, running_network, shell, succeed,
        tollway,
    },
};

const UNSENT: &str = "--dir network --node http://127.0.0.1:1 --timeout 1ms";

/// Leaves the command's transfer in `first.json` with no outcome, and has a copy of it ordered.
fn leave_ordered(root: &Path, command: &str) -> Value {
    exit_with(
        root,
        &format!("{command} {UNSENT} --save first.json"),
        UNKNOWN,
        "resolve first.json",
    );
    fs::copy(root.join("first.json"), root.join("copy.json")).unwrap();
    run(root, &format!("{command} --save copy.json"))
}

#[tokio::test]
async fn a_freeze_that_is_typed_again_is_made_again_and_the_first_can_be_resolved() {
    let root = tempfile::tempdir().unwrap();
    let (root, _network) = (root.path(), running_network(root.path(), "--private").await);
    run(root, "set-controller --account 5 --controller 1");
    let first = leave_ordered(root, "freeze --account 5 --by 1");
    let undone = run(root, "unfreeze --account 5 --by 1");
    let again = run(root, "freeze --account 5 --by 1");
    let height = |done: &Value| done["position"]["height"].as_u64().unwrap();
    assert!(height(&again) > height(&undone), "it was skipped");
    assert_eq!(run(root, "resolve first.json")["position"], first["position"]);
}

#[tokio::test]
async fn a_refused_repeat_of_a_change_of_control_says_that_an_earlier_run_may_have_made_it() {
    let root = tempfile::tempdir().unwrap();
    let (root, network) = (root.path(), running_network(root.path(), SHORT_LIVES).await);
    run(root, "set-controller --account 5 --controller 1");
    let key = key_file(root, &network.folder().seed().unwrap().account_key(AccountId(6)));
    let owner = SecretKey::generate().public();
    let changes = [
        "set-controller --account 5 --by 1 --controller 2".into(),
        format!("replace-key --account 6 --owner {owner} {key}"),
        "set-controller --account 7 --controller 2".into(),
        "freeze --account 8".into(),
    ];
    let repeat = |number: usize, change: &String| {
        let first = run(root, &format!("{change} --save first-{number}.json"));
        crate::payments::balance(root, 1, &first);
        let again = format!("{change} --dir network --save again-{number}.json");
        for _ in 0..2 {
            exit_with(root, &again, UNKNOWN, "an earlier one may have");
        }
        // A file names one transfer, whose fate is certain.
        let resolve = format!("resolve --dir network again-{number}.json");
        exit_with(root, &resolve, REFUSED, "an earlier one may have");
        assert_eq!(run(root, &format!("{change} --save first-{number}.json")), first);
    };
    std::thread::scope(|scope| {
        for (number, change) in changes.iter().enumerate() {
            scope.spawn(move || repeat(number, change));
        }
    });
}

#[tokio::test]
async fn a_cancel_is_reported_before_its_payment_counts_as_finished() {
    let root = tempfile::tempdir().unwrap();
    let (root, _network) = (root.path(), running_network(root.path(), "").await);
    let pay = "pay --from 1 --to 2 --amount 100";
    exit_with(root, &format!("{pay} {UNSENT} --save note.json"), UNKNOWN, "resolve");
    run(root, "cancel note.json");
    // With no place for a mark, ending the note fails, and a warning shows when it was tried.
    shell(
        root,
        "mkdir -p payments/unfinished; cp note.json payments/unfinished; :>payments/finished",
    );

    let output = tollway(root, "resolve --dir network note.json").output().unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    let kinds = Vec::from_iter(said.lines().filter_map(|line| line.split(':').next()));
    assert_eq!((output.status.code(), kinds), (Some(REFUSED), vec!["error", "warning"]), "{said}");
    exit_with(root, &format!("{pay} --dir network"), UNKNOWN, "unfinished/note.json");
}

#[tokio::test]
async fn an_old_note_stops_a_new_key_and_does_not_hold_up_a_freeze() {
    let root = tempfile::tempdir().unwrap();
    let (root, _network) = (root.path(), running_network(root.path(), "").await);
    let replace = format!("replace-key --account 5 --owner {}", SecretKey::generate().public());
    for (name, change) in [("key", replace.as_str()), ("freeze", "freeze --account 6")] {
        let unsent = format!("{change} {UNSENT} --save payments/unfinished/{name}.json");
        exit_with(root, &unsent, UNKNOWN, "resolve");
    }
    exit_with(root, &format!("{replace} --dir network"), UNKNOWN, "unfinished/key.json");
    run(root, "freeze --account 6");
}

/// `released/with_shares.rs` has the notes that the releases themselves left.
#[test]
fn an_old_note_is_named_wherever_it_is_and_whatever_key_is_given() {
    let root = tempfile::tempdir().unwrap();
    let (root, network) = (root.path(), network(root.path(), ""));
    let pay = "pay --from 1 --to 2 --amount 5";
    exit_with(root, &format!("{pay} {UNSENT} --save note.json"), UNKNOWN, "resolve");
    let key = key_file(root, &network.folder().seed().unwrap().account_key(AccountId(9)));
    let keyless = format!("{pay} --genesis network/genesis.json --sign-with false");
    for place in ["state/tollway", "network/payments", "payments"] {
        shell(root, &format!("mkdir -p {place}/unfinished; cp note.json {place}/unfinished"));
        let named = format!("{place}/unfinished/note.json");
        for command in [&format!("{pay} {UNSENT}"), &format!("{pay} {UNSENT} {key}"), &keyless] {
            exit_with(root, command, UNKNOWN, &named);
            exit_with(root, &by_order(command), UNKNOWN, &named);
        }
        printed_flags(root, &keyless.replace("--amount 5", "--amount 6"));
        // With no key to derive its name from, a note that cannot be read may be of any payment.
        fs::write(root.join(&named), "{").unwrap();
        exit_with(root, &keyless, UNKNOWN, &named);
        fs::remove_file(root.join(named)).unwrap();
    }
    printed_flags(root, &keyless);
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
