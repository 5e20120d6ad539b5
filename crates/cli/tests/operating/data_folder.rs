//! What a node and `export-state` make of a data folder when no other node can help.

use std::{
    collections::BTreeMap,
    fs,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    time::Duration,
};

use tempfile::tempdir;
use tollway_client::{Answer, Node};
use tollway_rig::local::LocalNetwork;

use crate::{
    program::{fail, running_network, succeed},
    traffic::{self, Ledger},
};

/// A network that has settled some payments on validator 0, and been killed.
async fn stopped_network(root: &Path) -> (LocalNetwork, Ledger) {
    let mut network = running_network(root, "--snapshot-interval 100ms").await;
    let ledger =
        traffic::send(network.folder(), &traffic::client(network.folder(), 0..4), 20).await;
    let goal = ledger.keys().last().unwrap().height.plus(10);
    network.wait_for(0, |status| status.executed_height >= goal).await.unwrap();
    (0..4).for_each(|node| network.kill(node));
    (network, ledger)
}

/// Starts validator 0 alone, and checks that it gives every payment's block, receipt and certificate.
async fn serves_alone(network: &mut LocalNetwork, ledger: &Ledger) {
    network.start(0).unwrap();
    network.wait_for(0, |_| true).await.unwrap();
    let node: Node = traffic::client(network.folder(), [0]).nodes()[0].clone();
    for &position in ledger.keys() {
        assert!(node.block(position.height).await.unwrap().settled);
        let page = node.feed(position, Some(1)).await.unwrap();
        assert_eq!(page.entries[0].receipt.position, position);
    }
    let signed = *ledger.values().next().unwrap();
    let mut attempt = node.look_up(vec![signed], Duration::ZERO).await.unwrap();
    loop {
        match attempt.next().await.unwrap() {
            Some(Answer::Certified { .. }) => break,
            Some(Answer::Refused(refusals)) => assert_eq!(refusals, []),
            _ => panic!("it gives no certificate"),
        }
    }
    assert!(node.ready().await.is_err());
}

fn files(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let read = |path: PathBuf| match path.is_dir() {
        true => files(&path),
        false => [(path.clone(), fs::read(path).unwrap())].into(),
    };
    fs::read_dir(folder).unwrap().flat_map(|entry| read(entry.unwrap().path())).collect()
}

#[tokio::test]
async fn a_validator_that_is_started_alone_serves_its_blocks_and_certificates() {
    let root = tempdir().unwrap();
    let (mut network, ledger) = stopped_network(root.path()).await;
    serves_alone(&mut network, &ledger).await;
}

#[tokio::test]
async fn stray_names_and_a_damaged_header_cost_a_node_no_block() {
    let root = tempdir().unwrap();
    let (mut network, ledger) = stopped_network(root.path()).await;
    let data = network.data_path(0);
    let segment = files(&data.join("blocks")).into_keys().next().unwrap();
    fs::File::options().write(true).open(segment).unwrap().write_all_at(&[1], 2000).unwrap();
    for folder in ["blocks", "snapshots", "first-block"].map(|name| data.join(name)) {
        fs::create_dir_all(folder.join("lost+found")).unwrap();
        fs::write(folder.join("notes.txt"), "mine").unwrap();
    }
    serves_alone(&mut network, &ledger).await;
}

#[tokio::test]
async fn no_older_state_is_exported_in_silence_for_a_block_that_cannot_be_read() {
    let root = tempdir().unwrap();
    let (mut network, ledger) = stopped_network(root.path()).await;
    // A start writes the catalogue, after which damage is found only by reading the block.
    serves_alone(&mut network, &ledger).await;
    network.kill(0);
    let (data, signature) = (network.data_path(0), ledger.values().next().unwrap().signature.0);
    let _ = fs::remove_dir_all(data.join("snapshots"));
    for (path, mut bytes) in files(&data.join("blocks")) {
        while let Some(at) = bytes.windows(64).position(|window| window == signature) {
            bytes[at] ^= 1;
        }
        fs::write(path, bytes).unwrap();
    }
    fail(root.path(), "export-state --dir network/node-0 --out last", "cannot be read");
}

#[tokio::test]
async fn exporting_the_state_changes_no_file_of_the_node() {
    let root = tempdir().unwrap();
    let (network, _) = stopped_network(root.path()).await;
    let before = files(&network.data_path(0));
    succeed(root.path(), "export-state --dir network/node-0 --out last");
    let after = files(&network.data_path(0));
    assert!(after == before, "{:?} became {:?}", before.keys(), after.keys());
}
