//! A handover that the new validator, or an old one, has missed.

use std::{fs, time::Instant};

use tempfile::tempdir;
use tollway_node::{UnusedKey, process::Config};
use tollway_protocol::Validator;

use crate::program::{eventually, running_network, succeed};

#[tokio::test]
async fn a_joiner_reaches_a_validator_that_missed_its_handover_whatever_their_keys() {
    let root = tempdir().unwrap();
    let mut network = running_network(root.path(), "--followers 1 --seed 1").await;
    let joiner = Config::read(&network.folder().node_path(0)).unwrap().followers[0].identity;
    // By their keys alone it would be the one to dial.
    let is_caller = |Validator { identity, .. }: &Validator| {
        (*identity < joiner) == ((identity.0[0] ^ joiner.0[0]) & 1 == 0)
    };
    let spec = network.folder().spec().unwrap();
    let absent = spec.genesis().validators.iter().position(is_caller).unwrap();
    for node in 0..4 {
        let votes = async || network.probe(node).status().await.is_ok_and(|status| status.voting);
        network.until("all vote", votes).await.unwrap();
    }

    network.kill(absent);
    succeed(root.path(), "change --dir network --add-node 4 --notice 1s --force");
    let votes = async || network.probe(4).status().await.is_ok_and(|status| status.voting);
    network.until("the joiner votes", votes).await.unwrap();
    (0..4).filter(|&node| node != absent).for_each(|node| network.kill(node));
    fs::remove_file(network.folder().path().join("epochs.json")).unwrap();
    let returned_at = Instant::now();
    network.start(absent).unwrap();

    eventually("the joiner hears from it", async || {
        let peers = network.probe(4).full_status().await.ok()?.peers;
        let silent_ms =
            peers.iter().find(|peer| usize::from(peer.validator) == absent)?.silent_ms?;
        (u128::from(silent_ms) < returned_at.elapsed().as_millis()).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_joiner_that_is_down_at_its_handover_completes_a_bare_quorum() {
    for was_emptied in [false, true] {
        let root = tempdir().unwrap();
        let mut network = running_network(root.path(), "--followers 1").await;
        if was_emptied {
            network.kill(4);
            network.erase(4).unwrap();
            network.start(4).unwrap();
            let marks = network.data_path(4).join(UnusedKey::PARTITION);
            eventually("it notes that it has not voted", async || {
                fs::read_dir(&marks).ok()?.next()?.ok()
            })
            .await;
        }
        network.kill(4);
        succeed(root.path(), "change --dir network --add-node 4 --remove 1 --notice 1s --force");
        let pay = "pay --dir network --from 1 --to 2 --amount 100";
        succeed(root.path(), pay);

        network.kill(3);
        network.start(4).unwrap();
        let votes = async || network.probe(4).status().await.is_ok_and(|status| status.voting);
        network.until("the joiner votes", votes).await.unwrap();
        succeed(root.path(), pay);
    }
}
