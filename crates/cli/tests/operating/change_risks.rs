//! `change submit` lets through only what the chain survives.

use std::{
    fs,
    path::Path,
    sync::{Arc, Mutex},
};

use axum::{Json, Router, http::StatusCode, routing::post};
use tempfile::tempdir;
use tokio::net::TcpListener;
use tollway_client::Error;
use tollway_protocol::{Code, api::NewChange};
use tollway_rig::local::LocalNetwork;

use crate::{
    program::{REFUSED, UNKNOWN, exit_with, fail, network, running_network, succeed},
    traffic,
};

/// Options for a machine that has genesis, and neither the test seed nor a credential.
fn from_outside(root: &Path, network: &LocalNetwork) -> String {
    fs::create_dir_all(root.join("outside")).unwrap();
    fs::copy(root.join("network/genesis.json"), root.join("outside/genesis.json")).unwrap();
    let nodes = [0, 1, 2, 3].map(|node| network.folder().api(node)).join(",");
    format!("--genesis outside/genesis.json --node {nodes}")
}

/// `key` names the file of each approver's key, with `N` for its node.
fn approve(root: &Path, file: &str, edits: &str, key: &str) {
    let proposed = succeed(root, &format!("change propose {file} {edits} --dir network"));
    for key in ["0", "1", "2"].map(|node| key.replace('N', node)) {
        let id = proposed["id"].as_str().unwrap();
        succeed(root, &format!("change approve {file} --id {id} --key {key} --dir network"));
    }
}

fn appoint_operators(root: &Path) {
    for node in 0..3 {
        succeed(
            root,
            &format!("change keygen --dir network/node-{node} --key {node}.key --card {node}.json"),
        );
    }
    let cards = "--operator 0.json --operator 1.json --operator 2.json";
    approve(root, "first.json", cards, "network/node-N/node.key");
    succeed(root, "change submit first.json --dir network");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_move_is_refused_while_another_validator_is_down() {
    let root = tempdir().unwrap();
    let mut network = running_network(root.path(), "").await;
    let unused = TcpListener::bind("127.0.0.1:0").await.unwrap();
    network.kill(3);
    let arguments = format!("change --dir network --move 0={}", unused.local_addr().unwrap());
    fail(root.path(), &arguments, "validator 0 is out of reach until it has moved");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removal_is_refused_while_another_validator_answers_and_cannot_vote() {
    let root = tempdir().unwrap();
    let mut network = running_network(root.path(), "").await;
    network.kill(3);
    let mut slow = network.command(3);
    slow.env("LD_PRELOAD", crate::program::preload(root.path(), "wrong_clock"));
    slow.env("WRONG_CLOCK", root.path().join("wrong")).env("WRONG_CLOCK_SECONDS", "-3600");
    fs::write(root.path().join("wrong"), "").unwrap();
    network.start_as(3, slow).unwrap();
    crate::program::eventually("it waits for its clock", async || {
        network.probe(3).full_status().await.ok().filter(|it| it.activity.contains("clock"))
    })
    .await;
    fail(root.path(), "change --dir network --remove 0", "validator 3 is not voting");
}

#[tokio::test(flavor = "multi_thread")]
async fn no_node_is_given_the_means_to_submit_a_change_that_is_refused() {
    for privacy in ["", "--private"] {
        let folder = tempdir().unwrap();
        let (root, mut network) = (folder.path(), running_network(folder.path(), privacy).await);
        appoint_operators(root);
        approve(root, "remove.json", "--remove 0", "N.key");
        network.kill(3);

        let seen = Arc::new(Mutex::new(Vec::new()));
        let kept = seen.clone();
        let keep = async move |Json(asked): Json<NewChange>| {
            kept.lock().unwrap().push(asked.change.0);
            StatusCode::ACCEPTED
        };
        let liar = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let nodes =
            format!("{},http://{}", from_outside(root, &network), liar.local_addr().unwrap());
        tokio::spawn(
            axum::serve(liar, Router::new().route("/v1/changes", post(keep))).into_future(),
        );
        fail(root, &format!("change submit remove.json {nodes}"), "no answer from validator 3");
        let seen = seen.lock().unwrap().clone();
        assert_eq!(seen.iter().map(|signed| signed.approvals.len()).max(), Some(0));

        // A private node does not tell a stranger which validators are down.
        let told = traffic::client(network.folder(), [0]).nodes()[0].risk_of_change(&seen[0]).await;
        let is_withheld = matches!(&told, Err(Error::Refused(it)) if it.code == Code::Unauthorized);
        assert_eq!(is_withheld, !privacy.is_empty(), "{told:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_machine_that_has_not_heard_of_a_rival_is_told_that_it_came_first() {
    let folder = tempdir().unwrap();
    let (root, network) = (folder.path(), running_network(folder.path(), "").await);
    appoint_operators(root);
    approve(root, "fee.json", "--fee 0", "N.key");
    approve(root, "late.json", "--remove 0", "N.key");
    succeed(root, "change submit fee.json --dir network");
    let late = format!("change submit late.json {}", from_outside(root, &network));
    exit_with(root, &late, REFUSED, "another change has begun");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_has_missed_a_change_gives_no_verdict_on_the_next() {
    let root = tempdir().unwrap();
    let network = running_network(root.path(), "").await;
    let client = traffic::client(network.folder(), [0]);
    let expiry = tollway_protocol::Timestamp(u64::MAX);
    let first =
        tollway_protocol::Change::ending(client.spec().newest_epoch(), 1, expiry, Vec::new());
    let change = tollway_protocol::Change { epoch: 2, ..first };
    let second = tollway_protocol::SignedChange { change, approvals: Vec::new() };
    let told = client.nodes()[0].risk_of_change(&second).await;
    assert!(matches!(&told, Err(Error::Refused(it)) if it.code == Code::NotReady), "{told:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn no_node_takes_a_handover_with_a_notice_of_k_blocks() {
    let root = tempdir().unwrap();
    let network = running_network(root.path(), "").await;
    let client = traffic::client(network.folder(), [0]);
    let (spec, seed) = (client.spec(), network.folder().seed().unwrap());
    let (ended, expiry) = (spec.newest_epoch(), tollway_protocol::Timestamp(u64::MAX));
    let edits = vec![tollway_protocol::Edit::Leave(ended.validators()[3].identity)];
    let change = tollway_protocol::Change::ending(ended, spec.k() as u32, expiry, edits);
    let told = client.nodes()[0].submit_change(&seed.approve(spec, ended, change)).await;
    assert!(
        matches!(&told, Err(it) if it.to_string().contains("a notice of 4 blocks")),
        "{told:?}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_that_has_left_and_is_gone_does_not_hold_back_a_new_version() {
    let root = tempdir().unwrap();
    let mut network = running_network(root.path(), "--protocol-version 2").await;
    succeed(root.path(), "change --dir network --remove 3");
    (0..4).for_each(|node| network.kill(node));
    (0..3).for_each(|node| network.start(node).unwrap());
    for node in 0..3 {
        let hears_all = async || {
            let status = network.probe(node).full_status().await.ok()?;
            let are_known = status.peers.iter().all(|peer| peer.newest_protocol_version.is_some());
            (status.voting && are_known).then_some(())
        };
        crate::program::eventually("it knows the validators' versions", hears_all).await;
    }
    succeed(root.path(), "change --dir network --protocol-version 3");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_move_is_refused_until_the_first_validator_has_moved() {
    let (root, unused) = (tempdir().unwrap(), tollway_rig::local::Ports::claim(1).unwrap());
    let _network = running_network(root.path(), "--seed 1").await;
    let moving = |node, port| format!("change --dir network --move {node}=127.0.0.1:{port}");
    succeed(root.path(), &(moving(0, unused.first()) + " --force"));
    fail(root.path(), &moving(1, unused.first() + 1), "the chain would stop");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_joiner_with_a_slow_clock_is_refused_while_a_validator_is_down() {
    let root = tempdir().unwrap();
    let mut network = running_network(root.path(), "--followers 1").await;
    network.kill(4);
    let mut slow = network.command(4);
    slow.env("LD_PRELOAD", crate::program::preload(root.path(), "wrong_clock"));
    slow.env("WRONG_CLOCK", root.path().join("wrong")).env("WRONG_CLOCK_SECONDS", "-3600");
    fs::write(root.path().join("wrong"), "").unwrap();
    network.start_as(4, slow).unwrap();
    crate::program::eventually("it follows", async || {
        network.probe(4).full_status().await.ok().filter(|it| it.activity == "following")
    })
    .await;
    network.kill(3);
    fail(root.path(), "change --dir network --add-node 4", "is too slow for it to vote");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_never_calls_a_raise_of_the_version_safe() {
    let folder = tempdir().unwrap();
    let mut network = network(folder.path(), "--followers 2 --protocol-version 2");
    let root = folder.path();
    (0..5).for_each(|node| network.start(node).unwrap());
    let knows_all = async || {
        let status = network.probe(4).full_status().await.ok()?;
        let are_known = status.peers.iter().all(|peer| peer.newest_protocol_version.is_some());
        (status.activity == "following" && are_known).then_some(())
    };
    crate::program::eventually("it knows the validators' versions", knows_all).await;
    appoint_operators(root);
    approve(root, "raise.json", "--protocol-version 3", "N.key");
    let [validator, follower] = [0, 4].map(|node| network.folder().api(node));
    let submit = "change submit raise.json --genesis network/genesis.json --node";
    exit_with(root, &format!("{submit} {follower}"), UNKNOWN, "or are followers");
    fail(root, &format!("{submit} {validator}"), "is not known to have protocol version 3");
}
