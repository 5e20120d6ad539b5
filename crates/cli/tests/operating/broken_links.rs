//! Two validators that reach all others, but not each other.

use tempfile::tempdir;
use tollway_daemon::Config;
use tollway_rig::local::{LocalNetwork, Ports};

use crate::program::{eventually, fail, network};

#[tokio::test(flavor = "multi_thread")]
async fn beside_a_broken_link_no_validator_says_that_the_chain_can_spare_one() {
    let (root, unused) = (tempdir().unwrap(), Ports::claim(1).unwrap());
    let mut network = network(root.path(), "");
    let sound = [(0, 1), (1, 0)].map(|(node, other): (usize, usize)| {
        let dir = network.folder().node_path(node);
        let sound = Config::read(&dir).unwrap();
        let mut broken = sound.clone();
        broken.validators[other].address = format!("127.0.0.1:{}", unused.first()).parse().unwrap();
        broken.write(&dir).unwrap();
        (dir, sound)
    });
    network.start_all().unwrap();
    let all_count = async |network: &LocalNetwork, voters| {
        for node in 0..4 {
            let probe = network.probe(node);
            eventually("it votes", async || probe.status().await.ok().filter(|it| it.voting)).await;
        }
        for node in 0..4 {
            let probe = network.probe(node);
            let counts = async || {
                probe.count("tollway_validators_voting").await.ok().filter(|&it| it == voters)
            };
            eventually(&format!("node {node} counts {voters} voters"), counts).await;
        }
    };
    all_count(&network, 3).await;
    fail(root.path(), "change --dir network --remove 2", "do not reach each other");
    all_count(&network, 3).await;

    for (node, (dir, config)) in sound.iter().enumerate() {
        network.kill(node);
        config.write(dir).unwrap();
        network.start(node).unwrap();
    }
    all_count(&network, 4).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_joiner_that_does_not_reach_a_validator_is_refused_while_another_is_down() {
    let (root, unused) = (tempdir().unwrap(), Ports::claim(1).unwrap());
    let mut network = network(root.path(), "--followers 1");
    let dir = network.folder().node_path(4);
    let mut broken = Config::read(&dir).unwrap();
    broken.validators[2].address = format!("127.0.0.1:{}", unused.first()).parse().unwrap();
    broken.write(&dir).unwrap();
    network.start_all().unwrap();
    for node in 0..5 {
        eventually("it is ready", async || network.probe(node).get("/v1/ready").await.ok()).await;
    }
    network.kill(3);
    fail(root.path(), "change --dir network --add-node 4", "the chain would stop");
}
