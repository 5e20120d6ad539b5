use std::{
    collections::BTreeMap,
    fs,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use serde_json::json;
use tempfile::tempdir;
use tollway_daemon::{Config, Retention};
use tollway_datadir::Folder;
use tollway_protocol::AccountId;

use crate::program::{fail, succeed, tollway};

fn contents(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut files = BTreeMap::new();
    for entry in fs::read_dir(folder).unwrap().map(Result::unwrap) {
        let name = PathBuf::from(entry.file_name());
        if entry.path().is_dir() {
            files.extend(
                contents(&entry.path()).into_iter().map(|(at, bytes)| (name.join(at), bytes)),
            );
        } else {
            files.insert(name, fs::read(entry.path()).unwrap());
        }
    }
    files
}

#[test]
fn a_seed_and_the_burn_rounds_decide_every_byte() {
    let root = tempdir().unwrap();
    for (dir, seed) in [("a", "one"), ("deeper/b", "one"), ("c", "two")] {
        succeed(
            root.path(),
            &format!("init --dir {dir} --accounts 9000 --burn-rounds 77 --seed {seed}"),
        );
    }
    let [a, b, c] = ["a", "deeper/b", "c"].map(|dir| contents(&root.path().join(dir)));
    assert_eq!(a.len(), 5 + 4 * 5);
    assert!(a == b && a != c);
}

#[test]
fn accounts_have_the_funding_files_balances_and_the_seeds_keys() {
    let root = tempdir().unwrap();
    let funding = "first_account,count,balance\n0,5000,10\n4998,2,18000\n4999,1,7\n";
    fs::write(root.path().join("funding.csv"), funding).unwrap();
    let made = succeed(root.path(), "init --dir d --funding funding.csv --k 0 --burn-us 100");
    assert_eq!(made["supply"], "67987");

    let folder = Folder::new(root.path().join("d"));
    let spec = folder.spec().unwrap();
    let rules = spec.newest_epoch().rules();
    assert_eq!(
        (rules.k, rules.fee.0, rules.burn_us, rules.block_transfers_max),
        (0, 1, 100, 60_000)
    );
    assert!(rules.burn_rounds > 0);
    let (keys, balances) = (
        folder.account_keys(spec.genesis()).unwrap(),
        folder.account_balances(spec.genesis()).unwrap(),
    );
    let last_key = folder.test_seed().unwrap().account_key(AccountId(4999)).public();
    assert!(keys.ends_with(&last_key.0));
    assert!(balances.ends_with([10_u64, 18_000, 7].map(u64::to_le_bytes).as_flattened()));
}

#[test]
fn nodes_are_dealt_over_the_hosts_with_ports_that_count_up() {
    let root = tempdir().unwrap();
    succeed(
        root.path(),
        "init --dir d --accounts 9 --validators 2 --followers 1 --base-port 7000 --hosts alpha,10.0.0.2",
    );
    let cluster = serde_json::to_value(Folder::new(root.path().join("d")).cluster().unwrap());
    let expected = json!({"nodes": [
        {"dir": "node-0", "api": "http://alpha:7001"},
        {"dir": "node-1", "api": "http://10.0.0.2:7003"},
        {"dir": "node-2", "api": "http://alpha:7005"},
    ]});
    assert_eq!(cluster.unwrap(), expected);

    let follower = Config::read(&root.path().join("d/node-2")).unwrap();
    assert_eq!(follower.listen.to_string(), "[::]:7004");
    assert_eq!(follower.validators[1].address.to_string(), "10.0.0.2:7002");
    assert_eq!(follower.history.retention, Retention::Forever);
    let key = fs::metadata(root.path().join("d/node-2/node.key")).unwrap();
    assert_eq!(key.permissions().mode() & 0o777, 0o600);
}

#[test]
fn what_cannot_be_a_network_is_refused_and_leaves_nothing() {
    let root = tempdir().unwrap();
    let cases = [
        ("--accounts 2 --balance 9223372036854775808", "the supply overflows"),
        ("--accounts 2 --k 33", "`k`"),
        ("--accounts 2 --base-port 65530", "--base-port"),
        ("--accounts 2 --hosts a_b!", "a_b!"),
        ("--funding absent.csv", "absent.csv"),
    ];
    for (arguments, expected) in cases {
        fail(root.path(), &format!("init --dir d {arguments}"), expected);
        assert!(!root.path().join("d").exists());
    }
}

#[test]
fn a_network_is_never_overwritten() {
    let root = tempdir().unwrap();
    succeed(root.path(), "init --dir d --accounts 2");
    fail(root.path(), "init --dir d --accounts 2", "not empty");
}

#[test]
fn burn_times_the_rounds_that_are_in_genesis() {
    let root = tempdir().unwrap();
    succeed(root.path(), "init --dir d --accounts 2 --burn-us 40 --burn-rounds 12345");
    let timing = succeed(root.path(), "burn --dir d");
    assert_eq!((&timing["asked_us"], &timing["rounds"]), (&json!(40), &json!(12345)));
    assert!(timing["median_us"].as_f64().unwrap() > 0.0);
}

#[test]
fn a_script_can_tell_a_wrong_command_line_from_a_failure() {
    let root = tempdir().unwrap();
    let run = |arguments| tollway(root.path(), arguments).output().unwrap();
    assert_eq!(run("init --no-such-option").status.code(), Some(2));
    let error: serde_json::Value =
        serde_json::from_slice(&run("burn --dir d --json").stderr).unwrap();
    assert_eq!(error["exit_code"], 1);
    assert!(String::from_utf8(run("completions bash").stdout).unwrap().contains("--base-port"));
}

#[test]
fn no_node_prunes_unless_its_operator_turns_that_on() {
    let root = tempdir().unwrap();
    succeed(root.path(), "init --dir network --validators 1 --accounts 5 --burn-us 0");
    let dir = root.path().join("network/node-0");
    assert_eq!(Config::read(&dir).unwrap().history.retention, Retention::Forever);

    let text = fs::read_to_string(Config::path(&dir)).unwrap();
    fs::write(Config::path(&dir), text.replace("\nretention =", "\n# retention =")).unwrap();
    assert_eq!(Config::read(&dir).unwrap().history.retention, Retention::Forever);
}
