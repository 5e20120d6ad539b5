//! A handover that the new validator, or an old one, has missed.

use std::{fs, net::SocketAddr, path::Path, process::Command, time::Instant};

use tempfile::tempdir;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};
use tollway_daemon::Config;
use tollway_datadir::{EPOCHS_FILE, add_saved_epochs};
use tollway_node::UnusedKey;
use tollway_protocol::{Boundary, Edit, PublicKey, SecretKey, Validator, encode};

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

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_into_a_sound_joiner_does_not_keep_it_from_completing_a_quorum() {
    let root = tempdir().unwrap();
    let (root, mut network) = (root.path(), running_network(root.path(), "--followers 1").await);
    let marks = network.data_path(4).join(UnusedKey::PARTITION);
    let mark = async || Some(fs::read_dir(&marks).ok()?.next()?.ok()?.path());
    let mark = eventually("it notes that it has not voted", mark).await;
    network.wait_for(4, |status| status.executed_height.0 > 2).await.unwrap();
    network.terminate(4).await.unwrap();
    succeed(root, "backup saved --dir network/node-4");
    succeed(root, "restore saved --dir network/node-4");
    assert!(mark.exists());

    succeed(root, "change --dir network --add-node 4 --remove 1 --notice 1s --force");
    succeed(root, "pay --dir network --from 1 --to 2 --amount 99");
    network.kill(3);
    network.start(4).unwrap();
    network.wait_for(4, |status| status.voting).await.unwrap();
    succeed(root, "pay --dir network --from 1 --to 2 --amount 100");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_that_missed_the_handovers_lets_in_joiners_that_it_does_not_list() {
    let root = tempdir().unwrap();
    let mut network = running_network(root.path(), "--followers 2").await;
    network.kill(3);
    let dir = network.folder().node_path(3);
    let mut config = Config::read(&dir).unwrap();
    config.followers.clear();
    config.write(&dir).unwrap();
    for (leaver, joiner) in [(0, 4), (1, 5)] {
        let change = format!("change --dir network --remove {leaver} --add-node {joiner}");
        succeed(root.path(), &(change + " --notice 1s --force"));
        network.wait_for(joiner, |status| status.voting).await.unwrap();
    }
    (0..3).for_each(|node| network.kill(node));
    fs::remove_file(network.folder().path().join("epochs.json")).unwrap();

    network.start(3).unwrap();
    let stalled_at = network.probe(4).status().await.unwrap().ordered_height;
    network.wait_for(3, |status| status.ordered_height > stalled_at.plus(10)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn old_disks_halt_beside_a_joiner_that_they_do_not_list() {
    let root = tempdir().unwrap();
    let mut network = running_network(root.path(), "--followers 1").await;
    succeed(root.path(), "pay --dir network --from 1 --to 2 --amount 100");
    let copy = |from: &Path, to: &Path| {
        assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
    };
    let folders =
        [0, 1, 2].map(|it| (network.folder().node_path(it), root.path().join(it.to_string())));
    (0..3).for_each(|node| network.kill(node));
    folders.iter().for_each(|(own, old)| copy(own, old));
    (0..3).for_each(|node| network.start(node).unwrap());
    succeed(root.path(), "change --dir network --remove 3 --add-node 4 --notice 1s --force");
    network.wait_for(4, |status| status.voting).await.unwrap();

    (0..4).for_each(|node| network.kill(node));
    fs::remove_file(network.folder().path().join("epochs.json")).unwrap();
    network.pause(4).unwrap();
    for (node, (own, old)) in folders.iter().enumerate() {
        fs::remove_dir_all(own).unwrap();
        copy(old, own);
        let mut config = Config::read(own).unwrap();
        config.followers.clear();
        config.write(own).unwrap();
        network.start(node).unwrap();
    }
    succeed(root.path(), "pay --dir network --from 1 --to 3 --amount 100");
    network.resume(4).unwrap();
    for node in 0..3 {
        let has_halted =
            async || network.probe(node).full_status().await.is_ok_and(|it| it.conflicting_chain);
        network.until("the second chain halts", has_halted).await.unwrap();
    }
}

/// Calls as `key`, and sends `boundaries` if it is turned away. Returns whether it was.
async fn is_turned_away(address: SocketAddr, key: PublicKey, boundaries: &[Boundary]) -> bool {
    let frame = |bytes: &[u8]| match bytes.len() {
        length @ ..128 => [&[length as u8], bytes].concat(),
        length => [&[length as u8 | 128, (length >> 7) as u8], bytes].concat(),
    };
    let mut socket = TcpStream::connect(address).await.unwrap();
    socket.write_all(&[frame(&key.0), frame(&[])].concat()).await.unwrap();
    let mut reply = [0; 5];
    if socket.read_exact(&mut reply).await.is_err() {
        return false;
    }
    let known = u32::from_le_bytes(*reply.last_chunk().unwrap());
    let frames = boundaries[known as usize..].iter().flat_map(|boundary| frame(&encode(boundary)));
    drop(socket.write_all(&Vec::from_iter(frames.chain(frame(&[])))).await);
    drop(socket.read_to_end(&mut Vec::new()).await);
    true
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_joiner_that_the_operators_approved_is_let_in_by_showing_changes() {
    let root = tempdir().unwrap();
    let mut network = running_network(root.path(), "--followers 1").await;
    network.kill(3);
    let dir = network.folder().node_path(3);
    let mut config = Config::read(&dir).unwrap();
    let joiner = config.followers.remove(0).identity;
    config.write(&dir).unwrap();
    succeed(root.path(), "change --dir network --add-node 4 --notice 1s --force");
    [0, 1, 2, 4].into_iter().for_each(|node| network.kill(node));
    let (spec, saved) =
        (network.folder().spec().unwrap(), network.folder().path().join(EPOCHS_FILE));
    add_saved_epochs(&saved, &spec).unwrap();
    fs::remove_file(saved).unwrap();
    let genuine = Vec::from_iter(spec.boundaries().cloned());
    let (mut forged, stranger) = (genuine.clone(), SecretKey::from_seed([7; 32]).public());
    let mut later = genuine.last().unwrap().clone();
    later.signed.change.epoch += 1;
    later.signed.change.replaces = spec.newest_epoch().mark();
    for edit in &mut later.signed.change.edits {
        if let Edit::Join(joining) = edit {
            joining.keys.identity = stranger;
        }
    }
    forged.push(later);

    network.start(3).unwrap();
    network.wait_for(3, |_| true).await.unwrap();
    let address = config.listen;
    assert!(is_turned_away(address, joiner, &genuine[..genuine.len() - 1]).await);
    eventually("the joiner is let in", async || {
        assert!(is_turned_away(address, stranger, &forged).await);
        (!is_turned_away(address, joiner, &forged).await).then_some(())
    })
    .await;
    assert!(is_turned_away(address, stranger, &forged).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_that_is_wiped_after_a_handover_does_not_call_itself_a_follower() {
    let root = tempdir().unwrap();
    let mut network = running_network(root.path(), "").await;
    succeed(root.path(), "change --dir network --block-transfers-max 450000 --notice 1s");
    succeed(root.path(), "pay --dir network --from 1 --to 2 --amount 1");
    succeed(root.path(), "change list --dir network");
    (0..4).for_each(|node| network.kill(node));
    network.erase(3).unwrap();
    network.start(3).unwrap();
    let status = eventually("it answers", async || network.probe(3).full_status().await.ok()).await;
    assert_eq!((status.validator, status.voting), (Some(3), false));
    let url = format!("{}/v1/accounts/1/attestation", network.folder().api(3));
    assert_eq!(reqwest::get(url).await.unwrap().status(), 503);
}
