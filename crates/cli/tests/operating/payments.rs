//! Paying from the command line.

use std::{
    fs,
    io::Write,
    os::unix::fs::PermissionsExt,
    path::Path,
    process::{Command, Stdio},
    time::{Duration, SystemTime},
};

use serde_json::{Value, json};
use tollway_client::Client;
use tollway_datadir::{Folder, read_json};
use tollway_protocol::{AccountId, Amount, Payee, SecretKey, Timestamp, Transfer, api};

use crate::program::{
    ACCOUNTS, BALANCE, REFUSED, UNKNOWN, UNPROVEN, by_order, eventually, exit_with, fail, network,
    running_network, succeed, tollway,
};

pub fn balance(root: &Path, account: u32, after: &Value) -> u64 {
    let height = &after["position"]["height"];
    let account = succeed(root, &format!("balance --dir network {account} --min-height {height}"));
    account["balance"].as_str().unwrap().parse().unwrap()
}

/// Writes what 0.4.0 saved before it sent a payment to account 2, with a key of the user's and no order.
pub fn save_as_before(root: &Path, file: &str, (from, key): (u32, &SecretKey), amount: u64) {
    let spec = Folder::new(root.join("network")).spec().unwrap();
    let client = Client::new(spec.into(), ["http://127.0.0.1:1"]).unwrap();
    let (spec, to) = (client.spec(), Payee::Account(AccountId(2)));
    let new = client.new_transfer(AccountId(from), to, Amount(amount));
    let soon = Timestamp::from(SystemTime::now()).plus(Duration::from_secs(15));
    let signed = Transfer { expires_at: new.expires_at.min(soon), ..new }.sign(spec, key);
    let transfer = api::Transfer::from(signed);
    let record = json!({"network": spec.id(), "transfer": transfer, "signer": key.public()});
    fs::write(root.join(file), format!("{record:#}")).unwrap();
}

#[tokio::test]
async fn a_payment_is_made_once_and_its_certificate_verifies_offline() {
    let root = tempfile::tempdir().unwrap();
    let (root, network) = (root.path(), running_network(root.path(), "").await);
    let paid = succeed(root, "pay --dir network --from 1 --to 2 --amount 100");
    let (file, id) = (paid["file"].as_str().unwrap(), paid["id"].as_str().unwrap());
    let again = format!("pay --dir network --from 1 --to 2 --save {file} --amount");
    assert_eq!(succeed(root, &format!("{again} 100")), paid);
    fail(root, &format!("{again} 101"), "holds another payment");
    assert_eq!(balance(root, 1, &paid), BALANCE - 101);
    assert_eq!(succeed(root, "balance --dir network 2")["balance"], (BALANCE + 100).to_string());
    let report = eventually("the node asked has executed it", async || {
        let report = succeed(root, &format!("transfer --dir network 1 {id}"));
        report["receipt"].is_object().then_some(report)
    });
    assert_eq!(report.await["receipt"]["position"], paid["position"]);

    drop(network);
    let verify = format!("verify --genesis network/genesis.json {file}");
    assert_eq!(succeed(root, &verify), paid);
    let record = fs::read_to_string(root.join(file)).unwrap();
    fs::write(root.join(file), record.replace("\"100\"", "\"900\"")).unwrap();
    exit_with(root, &verify, UNPROVEN, "of another transfer");
    // The amount and the fee limit, as the certificate encodes them.
    let forged = record.replace("640000000000000001", "650000000000000001");
    fs::write(root.join(file), forged.replace("\"100\"", "\"101\"")).unwrap();
    exit_with(root, &verify, UNPROVEN, "Merkle path");
}

#[tokio::test]
async fn a_payment_that_was_cut_short_is_finished_by_the_same_command() {
    let root = tempfile::tempdir().unwrap();
    let (root, mut network) = (root.path(), running_network(root.path(), "").await);
    let pay = "pay --dir network --from 1 --to 2 --amount 100 --save fare.json";
    // With no quorum, nothing can be certified before the command is killed.
    (0..2).for_each(|node| network.pause(node).unwrap());
    let mut first = tollway(root, pay).stderr(Stdio::null()).spawn().unwrap();
    eventually("the payment is saved", async || root.join("fare.json").exists().then_some(()))
        .await;
    first.kill().unwrap();
    first.wait().unwrap();
    exit_with(root, &format!("{pay} --timeout 1s"), UNKNOWN, "resolve fare.json");
    exit_with(root, "verify --dir network fare.json", UNKNOWN, "no certificate yet");
    fs::copy(root.join("fare.json"), root.join("copy.json")).unwrap();

    (0..2).for_each(|node| network.resume(node).unwrap());
    let paid = succeed(root, pay);
    network.kill(3);
    assert_eq!(succeed(root, "resolve --dir network copy.json")["position"], paid["position"]);
    let later = succeed(root, "pay --dir network --from 3 --to 4 --amount 1");
    assert_eq!(balance(root, 2, &later), BALANCE + 100);
}

#[tokio::test]
async fn a_sponsored_account_pays_with_its_own_key_and_no_more_than_it_has() {
    let root = tempfile::tempdir().unwrap();
    let (root, network) = (root.path(), running_network(root.path(), "").await);
    let key = succeed(root, "new-key --out rider.key");
    assert_eq!(fs::metadata(root.join("rider.key")).unwrap().permissions().mode() & 0o777, 0o600);
    fail(root, "new-key --out rider.key", "cannot create");
    let owner = key["public_key"].as_str().unwrap();
    let opened = succeed(root, &format!("open --dir network --from 1 --owner {owner} --amount 50"));
    assert_eq!(opened["opened"], ACCOUNTS);

    let pay = format!("pay --dir network --from {ACCOUNTS} --to 2");
    fail(root, &format!("{pay} --amount 10"), "give --key");
    let paid = succeed(root, &by_order(&format!("{pay} --amount 10 --key rider.key")));
    assert_eq!(balance(root, ACCOUNTS, &paid), 39);
    let too_much = by_order(&format!("{pay} --amount 39 --key rider.key --or-cancel"));
    exit_with(root, &too_much, REFUSED, "cancelled the order");
    let theft = "pay --dir network --from 1 --to 2 --amount 1 --key rider.key";
    exit_with(root, &by_order(theft), UNKNOWN, "signature");
    exit_with(root, "balance --dir network 999", REFUSED, "no such account");
    network.ensure_alive().unwrap();
}

#[tokio::test]
async fn a_payment_with_the_wrong_key_is_proved_unpaid_once_it_has_expired() {
    let root = tempfile::tempdir().unwrap();
    let (root, network) = (root.path(), running_network(root.path(), "").await);
    let pay = "pay --dir network --from 1 --to 2 --amount 1";
    succeed(root, pay);
    save_as_before(root, "fare.json", (1, &SecretKey::generate()), 1);
    // Before it has expired, a refusal of its signature is no final no.
    exit_with(root, &format!("{pay} --save fare.json"), UNKNOWN, "signature");
    let resolve = "resolve --dir network fare.json";
    let is_refused =
        async || tollway(root, resolve).output().unwrap().status.code() == Some(REFUSED);
    eventually("it is proved unpaid", async || is_refused().await.then_some(())).await;
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let others = [1, 2, 3].map(|node| network.folder().api(node)).join(",");
    let nodes = format!("http://{},{others}", silent.local_addr().unwrap());
    exit_with(root, &format!("{resolve} --timeout 15s --node {nodes}"), REFUSED, "expired unpaid");

    // With a damaged amount it may be a payment that was made.
    let mut record: Value = read_json(&root.join("fare.json")).unwrap();
    record["transfer"]["amount"] = "3".into();
    fs::write(root.join("fare.json"), record.to_string()).unwrap();
    exit_with(root, resolve, UNKNOWN, "signature");
}

#[tokio::test]
async fn a_payment_from_an_account_that_does_not_exist_is_proved_unpaid() {
    let root = tempfile::tempdir().unwrap();
    let (root, _network) = (root.path(), running_network(root.path(), "").await);
    succeed(root, "new-key --out rider.key");
    save_as_before(root, "fare.json", (999, &SecretKey::generate()), 1);
    let pay = "pay --dir network --from 999 --to 2 --amount 1 --key rider.key --save fare.json";
    exit_with(root, &format!("{pay} --timeout 2m"), REFUSED, "expired unpaid (unknown_account");
    exit_with(root, "resolve --dir network fare.json", REFUSED, "expired unpaid (unknown_account");

    // With a damaged sender it may be a payment that was made.
    let record = fs::read_to_string(root.join("fare.json")).unwrap();
    fs::write(root.join("fare.json"), record.replace("\"from\": 999", "\"from\": 998")).unwrap();
    exit_with(root, "resolve --dir network fare.json", UNKNOWN, "unknown_account");
    // And so it may with terms that no network accepts.
    fs::write(root.join("fare.json"), record.replace("\"from\": 999", "\"from\": 2")).unwrap();
    exit_with(root, "resolve --dir network fare.json", UNKNOWN, "may be damaged");
}

#[tokio::test]
async fn a_damaged_opening_does_not_name_another_owners_account() {
    let root = tempfile::tempdir().unwrap();
    let (root, _network) = (root.path(), running_network(root.path(), "").await);
    let owner = SecretKey::generate().public();
    succeed(root, &format!("open --dir network --from 1 --owner {owner} --save new.json"));
    let record = fs::read_to_string(root.join("new.json")).unwrap();
    let damaged = record.replace(&format!("\"opened\": {ACCOUNTS}"), "\"opened\": 2");
    assert_ne!(damaged, record);
    fs::write(root.join("new.json"), damaged).unwrap();
    assert_eq!(succeed(root, "resolve --dir network new.json")["opened"], ACCOUNTS);
    assert_eq!(fs::read_to_string(root.join("new.json")).unwrap(), record);

    // An older program saved no checksum, and its file may be in an archive that cannot be written.
    let older = record.replace("opened_checksum", "unknown_field");
    fs::write(root.join("new.json"), &older).unwrap();
    assert_eq!(succeed(root, "resolve --dir network new.json")["opened"], ACCOUNTS);
    assert_eq!(fs::read_to_string(root.join("new.json")).unwrap(), older);
}

#[test]
fn invalid_terms_are_refused_with_no_network_and_leave_no_file() {
    let root = tempfile::tempdir().unwrap();
    let (root, _network) = (root.path(), network(root.path(), ""));
    exit_with(root, "pay --dir network --from 1 --to 1 --amount 1", REFUSED, "same account");
    assert!(!root.join("network/payments").exists());
}

#[tokio::test]
async fn a_payment_that_is_made_never_ends_as_failed() {
    let root = tempfile::tempdir().unwrap();
    let (root, _network) = (root.path(), running_network(root.path(), "").await);
    let pay = "pay --dir network --from 1 --to 2 --amount 100";
    let full = || fs::File::options().write(true).open("/dev/full").unwrap();
    let unprinted = tollway(root, pay).stdout(full()).stderr(full()).status().unwrap();
    assert_eq!(unprinted.code(), Some(0));

    // Both runs find no file and then wait for the key, so they race to make the file.
    let seed = Folder::new(root.join("network")).test_seed().unwrap().account_key(AccountId(1));
    let key: String = seed.seed().iter().map(|byte| format!("{byte:02x}")).collect();
    let pay = by_order(pay);
    let racers = ["first", "second"].map(|pipe| {
        assert!(Command::new("mkfifo").arg(root.join(pipe)).status().unwrap().success());
        let racer = tollway(root, &format!("{pay} --save fare.json --key {pipe}")).spawn().unwrap();
        (racer, fs::File::options().write(true).open(root.join(pipe)).unwrap())
    });
    let racers = racers.map(|(racer, mut pipe)| pipe.write_all(key.as_bytes()).map(|()| racer));
    assert_eq!(racers.map(|racer| racer.unwrap().wait().unwrap().code()), [Some(0); 2]);
    let later = succeed(root, "pay --dir network --from 3 --to 4 --amount 1");
    assert_eq!(balance(root, 2, &later), BALANCE + 200);
}

#[tokio::test]
async fn a_run_that_wakes_late_spares_the_next_payment_under_the_same_name() {
    let root = tempfile::tempdir().unwrap();
    let (root, network) = (root.path(), running_network(root.path(), "").await);
    let (pay, file) =
        ("pay --dir network --from 1 --to 2 --amount 100 --save fare.json", root.join("fare.json"));
    (0..2).for_each(|node| network.pause(node).unwrap());
    let mut late = tollway(root, pay).spawn().unwrap();
    eventually("the payment is saved", async || file.exists().then_some(())).await;
    let signal = |name: &str| {
        let kill = Command::new("sh").args(["-c", &format!("kill -{name} {}", late.id())]).status();
        assert!(kill.unwrap().success());
    };
    signal("STOP");
    (0..2).for_each(|node| network.resume(node).unwrap());
    let first = succeed(root, pay);
    fs::rename(&file, root.join("done.json")).unwrap();
    let next = pay.replace("100", "70");
    let unsent = format!("{next} --node http://127.0.0.1:1 --timeout 100ms");
    exit_with(root, &unsent, UNKNOWN, "resolve fare.json");
    let saved = fs::read_to_string(&file).unwrap();

    signal("CONT");
    assert_eq!(late.wait().unwrap().code(), Some(0));
    assert_eq!(fs::read_to_string(&file).unwrap(), saved);
    let kept = format!("verify --dir network {}.json", first["id"].as_str().unwrap());
    assert_eq!(succeed(root, &kept)["position"], first["position"]);
    let second = succeed(root, &next);
    assert_eq!(balance(root, 2, &second), BALANCE + 170);
}

#[tokio::test]
async fn a_finished_opening_gives_its_account_again_with_no_network() {
    let root = tempfile::tempdir().unwrap();
    let (root, network) = (root.path(), running_network(root.path(), "").await);
    let owner = succeed(root, "new-key --out rider.key")["public_key"].take();
    let open =
        format!("open --dir network --from 1 --save o.json --owner {}", owner.as_str().unwrap());
    let opened = succeed(root, &open);
    drop(network);
    assert_eq!(succeed(root, &format!("{open} --timeout 1s")), opened);
}

#[test]
fn a_saved_payment_that_cannot_be_finished_is_in_doubt_and_not_failed() {
    let root = tempfile::tempdir().unwrap();
    let (root, _network) = (root.path(), network(root.path(), ""));
    let pay = "pay --dir network --from 1 --to 2 --amount 100 --save fare.json --timeout 1ms";
    let resolve = "resolve --dir network fare.json --timeout 1ms";
    fail(root, resolve, "cannot read fare.json");
    fail(root, &pay.replace("network", "absent"), "absent");
    exit_with(root, pay, UNKNOWN, "resolve fare.json");
    fail(root, &pay.replace("100", "101"), "holds another payment");

    let record = fs::read_to_string(root.join("fare.json")).unwrap();
    for command in [pay, resolve] {
        fs::write(root.join("fare.json"), &record).unwrap();
        exit_with(root, &command.replace("network", "absent"), UNKNOWN, "absent");
        fs::write(root.join("fare.json"), record.replace('}', "")).unwrap();
        exit_with(root, command, UNKNOWN, "fare.json");
    }
    fs::write(root.join("fare.json"), record.replace("\"100\"", "\"900\"")).unwrap();
    exit_with(root, pay, UNKNOWN, "may be damaged");
}

#[test]
fn a_genesis_in_the_environment_does_not_silently_replace_a_folders() {
    let root = tempfile::tempdir().unwrap();
    for name in ["test", "real"] {
        succeed(root.path(), &format!("init --dir {name} --accounts 3 --burn-us 0"));
    }
    let pay = |folder: &str| {
        let pay = format!("pay --dir {folder} --from 1 --to 2 --amount 1 --save {folder}.json");
        let mut pay =
            tollway(root.path(), &format!("{pay} --node http://127.0.0.1:1 --timeout 1ms"));
        let output = pay.env("TOLLWAY_GENESIS", "real/genesis.json").output().unwrap();
        (output.status.code(), root.path().join(format!("{folder}.json")).exists())
    };
    assert_eq!([pay("test"), pay("mistyped")], [(Some(1), false); 2]);
    assert_eq!(pay("real"), (Some(UNKNOWN), true));
}

#[test]
fn a_file_that_is_not_there_is_not_called_a_false_proof() {
    let root = tempfile::tempdir().unwrap();
    let (root, _network) = (root.path(), network(root.path(), ""));
    fail(root, "verify --dir network absent.json", "cannot read absent.json");
}

#[test]
fn a_payment_outlives_three_blocks_however_slow_they_are() {
    let root = tempfile::tempdir().unwrap();
    succeed(root.path(), "init --dir slow --accounts 3 --burn-us 0 --block-interval-ms 8000");
    let began = Timestamp::from(SystemTime::now());
    let pay = "pay --dir slow --from 1 --to 2 --amount 1 --save p.json --timeout 1ms";
    exit_with(root.path(), &format!("{pay} --node http://127.0.0.1:1"), UNKNOWN, "resolve");
    let saved: Value = read_json(&root.path().join("p.json")).unwrap();
    assert!(saved["transfer"]["expires_at"].as_u64().unwrap() > began.0 + 3 * 8000, "{saved}");
}
