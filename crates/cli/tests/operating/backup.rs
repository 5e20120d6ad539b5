//! Backups in a folder.

use std::fs;

use serde_json::Value;
use tempfile::tempdir;
use tollway_node::UnusedKey;
use tollway_protocol::{Hash, Height};
use tollway_rig::local::{LocalNetwork, TIMEOUT};

use crate::{
    program::{eventually, fail, network, running_network, succeed},
    traffic::{self, Ledger},
};

const FOLLOWER: usize = 4;

/// Asks a node that has no peer for every certificate.
async fn proves_alone(network: &LocalNetwork, node: usize, paid: &Ledger) {
    let transfers = Vec::from_iter(paid.values().copied());
    let outcomes = traffic::client(network.folder(), [node]).resolve(&transfers, TIMEOUT).await;
    assert!(
        outcomes.iter().map(|it| it.position()).eq(paid.keys().copied().map(Some)),
        "{outcomes:?}"
    );
}

async fn until_past(network: &LocalNetwork, node: usize, paid: &Ledger) -> Height {
    let (client, last) =
        (traffic::client(network.folder(), [node]), paid.keys().last().unwrap().height);
    let height = async || {
        Some(client.nodes()[0].status().await.ok()?.settled_height).filter(|it| *it > last)
    };
    eventually("the payments are settled", height).await
}

#[tokio::test]
async fn a_restored_validator_has_no_old_votes_and_signs_nothing_until_the_others_go_on() {
    let root = tempdir().unwrap();
    let (root, mut network) = (root.path(), network(root.path(), ""));
    let marks = network.data_path(0).join(UnusedKey::PARTITION);
    let mark = fs::read_dir(&marks).unwrap().next().unwrap().unwrap().path();
    network.start_all().unwrap();
    let client = traffic::client(network.folder(), 0..4);
    let mut paid = traffic::send(network.folder(), &client, 100).await;
    until_past(&network, 0, &paid).await;
    let [own, other] =
        [0, 1].map(|node| format!("saved --dir {}", network.folder().node_path(node).display()));
    fail(root, &format!("restore {own}"), "there is no backup");
    succeed(root, &format!("backup {own}"));
    fail(root, &format!("backup {other}"), "give each its own");
    paid.extend(traffic::send(network.folder(), &client, 100).await);

    // A new machine, whose folder wrongly says that the key has never voted.
    [0, 1].into_iter().for_each(|node| network.kill(node));
    network.erase(0).unwrap();
    fs::create_dir_all(&marks).and_then(|()| fs::write(mark, "")).unwrap();
    fail(root, &format!("backup {own}"), "behind its backup");
    assert_eq!(succeed(root, &format!("restore {own}"))["needs_restart"], false);
    for entry in fs::read_dir(network.data_path(0)).unwrap() {
        let name = entry.unwrap().file_name().into_string().unwrap();
        assert!(["blocks", "epochs", "headers", "snapshots"].contains(&&*name), "{name}");
    }
    network.start(0).unwrap();
    let status = async || client.nodes()[0].status().await.ok();
    let is_fenced = async || {
        let status = status().await?;
        assert!(!status.voting, "it votes, though no block has been committed without it");
        status.activity.contains("may have voted").then_some(())
    };
    eventually("it waits behind its fence", is_fenced).await;
    network.start(1).unwrap();
    eventually("it votes", async || status().await.filter(|it| it.voting && it.gaps.is_empty()))
        .await;
    (1..4).for_each(|node| network.kill(node));
    proves_alone(&network, 0, &paid).await;
}

#[tokio::test]
async fn a_running_node_takes_what_is_sound_in_a_backup_at_its_next_start() {
    let root = tempdir().unwrap();
    let mut network = running_network(root.path(), "--followers 1").await;
    let (root, client) = (root.path(), traffic::client(network.folder(), 0..5));
    let paid = traffic::send(network.folder(), &client, 100).await;
    until_past(&network, FOLLOWER, &paid).await;
    (0..5).for_each(|node| network.kill(node));
    // A backup does not look inside a share.
    let shares = network.folder().node_path(FOLLOWER).join("shares");
    let [sound, rotten] = [1, 2].map(|it| format!("{it:012}-{it:012}-{}-0.share-0", Hash::ZERO));
    fs::create_dir_all(&shares).unwrap();
    [&sound, &rotten].into_iter().for_each(|name| fs::write(shares.join(name), name).unwrap());
    let own = format!("saved --dir {}", network.folder().node_path(FOLLOWER).display());
    succeed(root, &format!("backup {own}"));
    assert_eq!(succeed(root, &format!("backup {own}"))["sent_bytes"], 0);

    let index: Value =
        serde_json::from_slice(&fs::read(root.join("saved/tollway-backup.json")).unwrap()).unwrap();
    let saved = &index["sections"]["shares"][&rotten];
    fs::write(root.join("saved/tollway-parts").join(saved["parts"][0].as_str().unwrap()), "rot")
        .unwrap();
    network.erase(FOLLOWER).unwrap();
    network.start(FOLLOWER).unwrap();
    eventually("it runs", async || client.nodes()[FOLLOWER].status().await.ok()).await;
    fail(root, &format!("restore {own}"), "1 file(s) are damaged in the backup, such as shares/");
    fail(root, &format!("restore {own}"), "restart the node first");
    network.kill(FOLLOWER);
    network.start(FOLLOWER).unwrap();
    proves_alone(&network, FOLLOWER, &paid).await;
    assert_eq!(fs::read_to_string(shares.join(&sound)).unwrap(), sound);
    assert!(!shares.join(rotten).exists());
}
