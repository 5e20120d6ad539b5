//! Limits that a node reaches as it runs, and must not stop at.

use std::{fs, time::Duration};

use tempfile::tempdir;
use tollway_daemon::{Config, Follower};
use tollway_protocol::SecretKey;

use crate::program::{eventually, network, preload, running_network, succeed};

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_serves_a_new_follower_after_hundreds_have_come_and_gone() {
    let root = tempdir().unwrap();
    let mut network = network(root.path(), "--followers 1");
    let dirs = [0, 1, 2, 3].map(|node| network.folder().node_path(node));
    let real = Config::read(&dirs[0]).unwrap().followers;
    let list = |followers: Vec<Follower>| {
        for dir in &dirs {
            Config { followers: followers.clone(), ..Config::read(dir).unwrap() }
                .write(dir)
                .unwrap();
        }
    };
    list(Vec::new());
    (0..4).for_each(|node| network.start(node).unwrap());
    for node in 0..4 {
        network.wait_for(node, |status| status.voting).await.unwrap();
    }
    for _ in 0..4 {
        let stranger = |_| Follower { identity: SecretKey::generate().public(), address: None };
        let reloads = |node| network.log(node).matches("reloaded `followers`").count();
        let before = [0, 1, 2, 3].map(reloads);
        list((0..64).map(stranger).collect());
        let are_listed = async || (0..4).all(|node| reloads(node) > before[node]);
        network.until("each has read its list", are_listed).await.unwrap();
    }
    list(real);
    network.start(4).unwrap();
    let height = network.wait_for(0, |status| status.voting).await.unwrap().ordered_height;
    network.wait_for(4, |status| status.ordered_height > height.plus(10)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_that_can_start_no_thread_serves_its_feed() {
    /// Longer than Tokio keeps an idle thread by default.
    const IDLE: Duration = Duration::from_secs(12);
    let root = tempdir().unwrap();
    let (mut network, limit) = (running_network(root.path(), "").await, root.path().join("limit"));
    succeed(root.path(), "pay --dir network --from 1 --to 2 --amount 12345");
    network.kill(3);
    let mut limited = network.command(3);
    limited.env("LD_PRELOAD", preload(root.path(), "no_threads")).env("NO_THREADS", &limit);
    network.start_as(3, limited).unwrap();
    network.wait_for(3, |status| status.voting).await.unwrap();
    tokio::time::sleep(IDLE).await;
    fs::write(limit, "").unwrap();
    let read = async || {
        assert_eq!(network.process(3).unwrap().exit().unwrap(), None, "{}", network.log_tail(3));
        network.probe(3).get("/v1/entries?height=0").await.ok()?.text().await.ok()
    };
    assert!(eventually("it gives its feed", read).await.contains("\"12345\""));
}
