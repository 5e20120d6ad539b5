//! A short run of real processes under faults keeps every promise.

use std::{fs, process::Command};

use serde_json::Value;

fn read(path: std::path::PathBuf) -> Value {
    serde_json::from_slice(&fs::read(path).unwrap()).unwrap()
}

#[test]
fn a_seed_of_faults_breaks_no_promise() {
    break_no_promise(&[]);
}

#[test]
fn a_seed_of_faults_breaks_no_promise_with_whole_blocks() {
    break_no_promise(&["--protocol-version=5"]);
}

fn break_no_promise(arguments: &[&str]) {
    let out = tempfile::tempdir().unwrap();
    let run = Command::new(env!("CARGO_BIN_EXE_tollway-rig"))
        .args("faults --seed 1 --seconds 25 --rate 100 --accounts 5000 --burn-us 0".split(' '))
        .args(arguments)
        .arg("--out")
        .arg(out.path())
        .env("TOLLWAY_PROGRAM", tollway_rig::local::tollway().unwrap())
        .output()
        .unwrap();
    let said = [run.stdout, run.stderr].concat();
    assert!(run.status.success(), "{}", String::from_utf8_lossy(&said));

    assert!(read(out.path().join("faults.json")).as_array().unwrap().len() >= 5);
    for verdict in read(out.path().join("findings.json"))["verdicts"].as_array().unwrap() {
        // How long a calm lasts depends on the machine.
        assert!(verdict["checked"] != 0 || verdict["promise"] == "served", "{verdict}");
    }
    assert!(out.path().join("timeline.svg").exists());
}

/// This seed sets two clocks 90 s ahead for a moment each, which once stopped the chain.
#[test]
fn correcting_a_clock_that_ran_ahead_breaks_no_promise() {
    let run = Command::new(env!("CARGO_BIN_EXE_tollway-rig"))
        .args("faults --seed 23 --seconds 60 --rate 500 --no-follower".split(' '))
        .env("TOLLWAY_PROGRAM", tollway_rig::local::tollway().unwrap())
        .output()
        .unwrap();
    let said = String::from_utf8_lossy(&[run.stdout, run.stderr].concat()).into_owned();
    assert!(run.status.success() && said.contains("skew 90000 ms"), "{said}");
}

/// Validators keep about 33 s of blocks here, so only the other follower has the first of those missed.
#[test]
fn a_follower_that_was_away_for_longer_than_validators_keep_blocks_loses_no_history() {
    let run = Command::new(env!("CARGO_BIN_EXE_tollway-rig"))
        .args("faults --none --seconds 45 --rate 100 --accounts 1000 --burn-us 0".split(' '))
        .args("--follower-outage-s 45 --retention-s 1 --snapshot-interval-s 1".split(' '))
        .arg("--init-arg=--lifetime-ms=12000")
        .env("TOLLWAY_PROGRAM", tollway_rig::local::tollway().unwrap())
        .output()
        .unwrap();
    let said = String::from_utf8_lossy(&[run.stdout, run.stderr].concat()).into_owned();
    assert!(run.status.success() && said.contains("kept     a follower throws no"), "{said}");
}
