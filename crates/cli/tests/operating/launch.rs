//! A validator's first start, which may come long after the others'.

use std::{fs, process::Command};

use tempfile::tempdir;
use tollway_protocol::Height;

use crate::program::network;

/// What a validator logs when it has found that it may have forgotten votes.
const FENCED: &str = "signing nothing until";

/// Only validator 2 is faulty, and no disk is lost.
#[tokio::test]
async fn a_validator_that_first_starts_late_votes_though_the_quorum_needs_it() {
    let root = tempdir().unwrap();
    let mut network = network(root.path(), "");
    (0..3).for_each(|node| network.start(node).unwrap());
    network.wait_until_committing().await.unwrap();
    network.kill(2);
    network.start(3).unwrap();
    let has_decided = async || network.log(3).contains(FENCED) || network.log(3).contains("voting");
    network.until("validator 3 has had its reports", has_decided).await.unwrap();
    assert!(!network.log(3).contains(FENCED), "it was taken for a wiped validator");
    let goal = network.probe(0).status().await.unwrap().ordered_height.plus(5);
    network.wait_for(3, |status| status.voting && status.executed_height >= goal).await.unwrap();
}

#[tokio::test]
async fn a_copy_of_the_disk_from_before_the_first_start_is_exposed_as_old() {
    let root = tempdir().unwrap();
    let mut network = network(root.path(), "");
    let (data, early) = (network.data_path(0), root.path().join("early"));
    assert!(Command::new("cp").arg("-a").args([&data, &early]).status().unwrap().success());
    (0..3).for_each(|node| network.start(node).unwrap());
    network.wait_for(0, |status| status.executed_height > Height(5)).await.unwrap();
    network.kill(0);
    fs::remove_dir_all(&data).unwrap();
    fs::rename(early, data).unwrap();
    network.start(0).unwrap();
    network.until("it is fenced", async || network.log(0).contains(FENCED)).await.unwrap();
    network.start(3).unwrap();
    network.wait_for(0, |status| status.voting).await.unwrap();
}
