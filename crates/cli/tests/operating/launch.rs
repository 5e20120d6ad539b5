//! A validator's first start, which may come long after the others'.

use std::{fs, process::Command};

use tempfile::tempdir;
use tollway_daemon::Config;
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

/// Another genesis fails the handshake just as another version does. Validators dial no follower.
#[tokio::test]
async fn a_wiped_test_network_does_not_begin_again_while_a_follower_refuses_its_handshake() {
    const FOLLOWER: usize = 4;
    let (root, elsewhere) = (tempdir().unwrap(), tempdir().unwrap());
    let mut network = network(root.path(), "--followers 1 --seed same");
    let other = crate::program::network(elsewhere.path(), "--followers 1 --seed same --fee 7");
    let folder = network.folder().node_path(FOLLOWER);
    let genesis = other.folder().node_path(FOLLOWER).join("..");
    Config { network: genesis, ..Config::read(&folder).unwrap() }.write(&folder).unwrap();
    network.start(FOLLOWER).unwrap();
    network.wait_for(FOLLOWER, |_| true).await.unwrap();
    (0..4).for_each(|node| network.erase(node).unwrap());
    network.start_all().unwrap();

    for node in 0..=FOLLOWER {
        let is_logged = async || network.log(node).contains("refuses the handshake");
        network.until("the refusal is logged", is_logged).await.unwrap();
    }
    // Several times as long as such a network takes to begin.
    tokio::time::sleep(3 * tollway_daemon::limits::REFUSALS_AWAITED).await;
    for node in 0..4 {
        let status = network.probe(node).full_status().await.unwrap();
        assert_eq!(status.ordered_height, Height::GENESIS);
        assert!(status.activity.contains("has refused its handshake"), "{}", status.activity);
    }
}
