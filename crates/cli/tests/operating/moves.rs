//! Validators that have changed their addresses.

use std::{fs, mem};

use tempfile::tempdir;
use tollway_daemon::Config;

use crate::program::{running_network, succeed};

/// Each of `moves` takes the one free address. The follower keeps the checkpoint from after the first four.
async fn a_wiped_follower_returns_after(moves: &[usize]) {
    let root = tempdir().unwrap();
    let mut network = running_network(root.path(), "--followers 2").await;
    network.kill(5);
    let mut free = Config::read(&network.folder().node_path(5)).unwrap().listen;
    let (path, mut checkpoint) = (root.path().join("network/epochs.json"), Vec::new());
    for (done, &node) in moves.iter().enumerate() {
        succeed(root.path(), &format!("change --dir network --move {node}={free} --force"));
        let dir = network.folder().node_path(node);
        let mut config = Config::read(&dir).unwrap();
        network.kill(node);
        mem::swap(&mut config.listen, &mut free);
        config.write(&dir).unwrap();
        network.start(node).unwrap();
        network.wait_for(node, |status| status.voting).await.unwrap();
        if done < 4 {
            checkpoint = fs::read(&path).unwrap();
        }
    }
    fs::write(&path, checkpoint).unwrap();

    network.kill(4);
    network.erase(4).unwrap();
    network.start(4).unwrap();
    let top = network.probe(0).status().await.unwrap().ordered_height;
    network.wait_for(4, |status| status.executed_height > top).await.unwrap();
}

#[tokio::test]
async fn a_wiped_follower_finds_validators_that_have_all_moved_by_its_checkpoint() {
    a_wiped_follower_returns_after(&[0, 1, 2, 3]).await;
}

#[tokio::test]
async fn a_wiped_follower_finds_validators_that_have_moved_back_since_its_checkpoint() {
    a_wiped_follower_returns_after(&[0, 1, 2, 3, 3, 2, 1, 0]).await;
}
