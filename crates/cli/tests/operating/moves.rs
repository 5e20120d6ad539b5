//! Validators that have changed their addresses.

use std::mem;

use tempfile::tempdir;
use tollway_node::process::Config;

use crate::program::{running_network, succeed};

#[tokio::test]
async fn a_wiped_follower_finds_validators_that_have_all_moved_by_its_checkpoint() {
    let root = tempdir().unwrap();
    let mut network = running_network(root.path(), "--followers 2").await;
    network.kill(5);
    let mut free = Config::read(&network.folder().node_path(5)).unwrap().listen;
    for node in 0..4 {
        succeed(root.path(), &format!("change --dir network --move {node}={free} --force"));
        let dir = network.folder().node_path(node);
        let mut config = Config::read(&dir).unwrap();
        network.kill(node);
        mem::swap(&mut config.listen, &mut free);
        config.write(&dir).unwrap();
        network.start(node).unwrap();
        network.wait_for(node, |status| status.voting).await.unwrap();
    }

    network.kill(4);
    network.erase(4).unwrap();
    network.start(4).unwrap();
    let top = network.probe(0).status().await.unwrap().ordered_height;
    network.wait_for(4, |status| status.executed_height > top).await.unwrap();
}
