//! Nodes at addresses that genesis does not name.

use std::{fs, mem, net::Ipv4Addr, path::Path};

use tempfile::tempdir;
use tollway_daemon::Config;
use tollway_protocol::SecretKey;
use tollway_rig::local::{Ports, Process};

use crate::program::{eventually, network, running_network, succeed, tollway};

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

/// Waits until the node at `url` does or does not accept a token for that address, from whoever has `key`.
async fn until_accepts(root: &Path, url: &str, key: &str, is_accepted: bool) {
    let answers_so = async || {
        let token = tollway(root, &format!("token --node {url} {key}")).output().unwrap().stdout;
        let token = String::from_utf8(token).ok().filter(|it| !it.is_empty())?;
        let asked = reqwest::Client::new().get(format!("{url}/v1/accounts/1"));
        let said = asked.bearer_auth(token.trim()).send().await.ok()?.text().await.ok()?;
        (said.contains("access.origins") != is_accepted).then_some(said)
    };
    let said = eventually(&format!("{url} accepts its name: {is_accepted}"), answers_so).await;
    assert!(!is_accepted || !said.contains("unauthorized"), "{said}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_private_node_accepts_tokens_for_the_host_that_it_moved_to_or_joined_with() {
    const KEY: &str = "--credential network/credential.json";
    let folder = tempdir().unwrap();
    let (root, mut network) = (folder.path(), network(folder.path(), "--private --followers 1"));
    let [moved, joiner] = [2, 4].map(|node| {
        let dir = network.folder().node_path(node);
        let mut config = Config::read(&dir).unwrap();
        config.listen.set_ip(Ipv4Addr::UNSPECIFIED.into());
        config.api.listen.set_ip(Ipv4Addr::UNSPECIFIED.into());
        config.api.plain_http = true;
        config.write(&dir).unwrap();
        config
    });
    let url = |host, node: &Config| format!("http://127.0.0.{host}:{}", node.api.listen.port());
    network.start_all().unwrap();
    network.wait_until_committing().await.unwrap();
    for host in [21, 22] {
        let address = format!("127.0.0.{host}:{}", moved.listen.port());
        succeed(root, &format!("change --dir network --move 2={address} --force"));
        until_accepts(root, &url(host, &moved), KEY, true).await;
    }
    until_accepts(root, &url(21, &moved), KEY, false).await;
    network.kill(2);
    network.start(2).unwrap();
    until_accepts(root, &url(22, &moved), KEY, true).await;

    let card = format!("--card new.json --address 127.0.0.24:{}", joiner.listen.port());
    succeed(root, &format!("change keygen --dir network/node-4 --key new.key {card}"));
    succeed(root, "change --dir network --add new.json --notice 1s --force");
    until_accepts(root, &url(24, &joiner), KEY, true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_private_follower_accepts_tokens_for_the_host_on_its_card() {
    let (folder, ports) = (tempdir().unwrap(), Ports::claim(2).unwrap());
    let (root, port) = (folder.path(), ports.first());
    let accounts = format!("key,balance\n{},0\n", SecretKey::generate().public());
    fs::write(root.join("accounts.csv"), accounts).unwrap();
    succeed(root, &format!("keygen --dir founder --address 127.0.0.1:{}", port + 2));
    succeed(root, &format!("keygen --dir node --address 127.0.0.24:{}", port + 1));
    succeed(root, "genesis --dir network --name trial --accounts accounts.csv founder/card.json");
    let join = "join --dir node --network network founder/card.json --plain-http";
    succeed(root, &format!("{join} --api 0.0.0.0:{port}"));
    // Its operator pastes the entry that every other node gets.
    let mut config = Config::read(&root.join("node")).unwrap();
    config.followers.extend(config.followers.clone());
    config.write(&root.join("node")).unwrap();
    succeed(root, "credential issue --dir node --name own --scope ledger --out own.json");
    let node = tollway(root, "node --dir node --threads 1");
    let _node = Process::spawn(node, &root.join("log")).unwrap();
    until_accepts(root, &format!("http://127.0.0.24:{port}"), "--credential own.json", true).await;
    until_accepts(root, &format!("http://127.0.0.25:{port}"), "--credential own.json", false).await;
}
