//! `begin` at one wiped validator, whose peers are down but for one that is slow to be dialed.

use std::{
    net::{TcpListener, TcpStream},
    path::Path,
    thread,
};

use tempfile::tempdir;
use tollway_daemon::Config;
use tollway_protocol::PublicKey;
use tollway_rig::{
    funding::Funding,
    local::{LocalNetwork, Setup},
};

use crate::program::{ACCOUNTS, BALANCE, fail, succeed};

const BEGIN: &str = "begin --dir network/node-0 --first-time";

/// Node 0 is a real network's validator with no `data`.
fn wiped_among(root: &Path, validators: usize) -> (LocalNetwork, Config) {
    let init_arguments = ["--followers", "1", "--seed", "1"].map(String::from).into();
    let setup = Setup { validators, init_arguments, ..Setup::default() };
    let network = LocalNetwork::init(root, &setup, &Funding::uniform(ACCOUNTS, BALANCE)).unwrap();
    let dir = network.folder().node_path(0);
    let config = Config { test_network: false, ..Config::read(&dir).unwrap() };
    config.write(&dir).unwrap();
    network.erase(0).unwrap();
    (network, config)
}

/// The address of a validator that is meant to call node 0, and so is not dialed at once.
fn a_caller(config: &Config) -> String {
    let me = config.validators[0].identity;
    let calls = |peer: PublicKey| (peer < me) == ((peer.0[0] ^ me.0[0]) & 1 == 0);
    config.validators[1..].iter().find(|peer| calls(peer.identity)).unwrap().address.to_string()
}

/// Something that takes calls and makes none, as a node does that does not list the caller.
fn answer_at(address: &str, mut answer: impl FnMut(TcpStream) + Send + 'static) {
    let listener = TcpListener::bind(address).unwrap();
    thread::spawn(move || listener.incoming().flatten().for_each(&mut answer));
}

fn refuse(mut caller: TcpStream) {
    // Only once the handshake has begun, or the dial would fail as one of a peer that is down does.
    let _ = std::io::Read::read(&mut caller, &mut [0]);
}

async fn start(network: &mut LocalNetwork) {
    network.start(0).unwrap();
    network.wait_for(0, |_| true).await.unwrap();
}

#[tokio::test]
async fn begin_waits_until_a_refusing_validator_has_had_its_dials_among_many_that_are_down() {
    let root = tempdir().unwrap();
    let (mut network, config) = wiped_among(root.path(), 300);
    answer_at(&a_caller(&config), refuse);
    start(&mut network).await;
    fail(root.path(), BEGIN, "has refused its handshake");
}

#[tokio::test]
async fn begin_waits_until_a_refusing_follower_that_never_calls_has_been_dialed() {
    let root = tempdir().unwrap();
    let (mut network, config) = wiped_among(root.path(), 4);
    answer_at(&config.followers[0].address.as_ref().unwrap().to_string(), refuse);
    start(&mut network).await;
    fail(root.path(), BEGIN, "has refused its handshake");
}

#[tokio::test]
async fn peers_that_are_down_or_never_answer_delay_begin_and_do_not_stop_it() {
    let root = tempdir().unwrap();
    let (mut network, config) = wiped_among(root.path(), 7);
    let mut held = Vec::new();
    answer_at(&a_caller(&config), move |caller| held.push(caller));
    start(&mut network).await;
    assert_eq!(succeed(root.path(), BEGIN)["outcome"], "told");
}
