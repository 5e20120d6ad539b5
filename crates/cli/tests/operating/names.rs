//! Nodes and commands that are given names, under a stand-in for the system's resolver.

use std::{
    fs,
    net::Ipv4Addr,
    path::{Path, PathBuf},
    process::Command,
};

use tempfile::tempdir;
use tollway_daemon::{Address, Config, Follower};
use tollway_protocol::SecretKey;
use tollway_rig::local::{LocalNetwork, Process};

use crate::program::{exit_of, network, preload, running_network, tollway};

/// Longer than a connection may take, and what the C library waits for a name server that is down.
const SLOW_MS: u32 = 5_000;
const HUNG_MS: u32 = 3_600_000;

struct Resolver {
    library: PathBuf,
    names: PathBuf,
}

impl Resolver {
    fn new(root: &Path) -> Self {
        let names = root.join("names");
        fs::create_dir(&names).unwrap();
        Self { library: preload(root, "resolver"), names }
    }

    fn set(&self, name: &str, delay_ms: u32, addresses: &str) {
        fs::write(self.names.join(name), format!("{delay_ms} {addresses}")).unwrap();
    }

    fn under(&self, mut command: Command) -> Command {
        command.env("LD_PRELOAD", &self.library).env("NAMES", &self.names);
        command
    }

    fn start(&self, network: &mut LocalNetwork, node: usize) {
        network.start_as(node, self.under(network.command(node))).unwrap();
    }
}

fn configure(network: &LocalNetwork, node: usize, change: impl FnOnce(&mut Config)) {
    let dir = network.folder().node_path(node);
    let mut config = Config::read(&dir).unwrap();
    change(&mut config);
    config.write(&dir).unwrap();
}

/// Starts four validators, and has the follower, node 4, know them all by `name`.
fn network_with_named_validators(root: &Path, name: &str) -> LocalNetwork {
    let mut network = network(root, "--followers 1");
    (0..4).for_each(|node| network.start(node).unwrap());
    configure(&network, 4, |config| {
        for peer in &mut config.validators {
            peer.address = Address::new(name, peer.address.port()).unwrap();
        }
    });
    network
}

async fn until_following(network: &LocalNetwork) {
    let height = network.wait_for(0, |status| status.voting).await.unwrap().ordered_height;
    network.wait_for(4, |status| status.ordered_height > height.plus(10)).await.unwrap();
}

async fn until_logged(network: &LocalNetwork, words: [&str; 2]) {
    let has_words = |line: &str| words.iter().all(|word| line.contains(word));
    network.until(words[0], async || network.log(4).lines().any(has_words)).await.unwrap();
}

#[tokio::test]
async fn a_node_connects_through_slow_look_ups_and_keeps_up_and_stops_while_many_hang() {
    let root = tempdir().unwrap();
    let (resolver, mut network) =
        (Resolver::new(root.path()), network_with_named_validators(root.path(), "slow.test"));
    resolver.set("slow.test", SLOW_MS, "127.0.0.1");
    configure(&network, 4, |config| {
        for number in 0..60 {
            let name = format!("hung-{number}.test");
            resolver.set(&name, HUNG_MS, "");
            let address = Some(Address::new(&name, config.listen.port()).unwrap());
            config.followers.push(Follower { identity: SecretKey::generate().public(), address });
        }
    });
    resolver.start(&mut network, 4);
    until_following(&network).await;
    until_logged(&network, ["slow to look up", "hung-7.test"]).await;
    assert!(network.terminate(4).await.unwrap().success());
}

#[tokio::test]
async fn a_node_reports_an_unknown_name_follows_it_as_it_changes_and_outlasts_its_name_server() {
    let root = tempdir().unwrap();
    let (resolver, mut network) =
        (Resolver::new(root.path()), network_with_named_validators(root.path(), "peer.test"));
    resolver.start(&mut network, 4);
    until_logged(&network, ["cannot look up a name", "peer.test"]).await;
    resolver.set("peer.test", 0, "127.0.0.2");
    until_logged(&network, ["can be looked up again", "127.0.0.2"]).await;
    resolver.set("peer.test", 0, "127.0.0.3 127.0.0.1 127.0.0.4");
    until_following(&network).await;

    resolver.set("peer.test", HUNG_MS, "");
    (0..4).for_each(|node| network.kill(node));
    network.start_all().unwrap();
    until_following(&network).await;
}

#[tokio::test]
async fn a_network_whose_host_is_a_name_is_reached_at_either_kind_of_address() {
    let root = tempdir().unwrap();
    let (resolver, mut network) =
        (Resolver::new(root.path()), network(root.path(), "--hosts host.test"));
    let has_ipv6 = std::net::TcpListener::bind("[::1]:0").is_ok();
    resolver.set("host.test", 0, if has_ipv6 { "::1" } else { "127.0.0.1" });
    (0..4).for_each(|node| resolver.start(&mut network, node));
    let port = Config::read(&network.folder().node_path(0)).unwrap().api.listen.port();
    let pay = "pay --dir network --from 1 --to 2 --amount 1";
    let (code, said) = run(root.path(), &resolver, pay).await;
    assert_eq!(code, Some(0), "{said}");
    std::net::TcpStream::connect((Ipv4Addr::LOCALHOST, port)).unwrap();
}

/// The exit code, and all that was printed.
async fn run(root: &Path, resolver: &Resolver, arguments: &str) -> (Option<i32>, String) {
    let log = tempfile::NamedTempFile::new_in(root).unwrap();
    let process = Process::spawn(resolver.under(tollway(root, arguments)), log.path()).unwrap();
    (exit_of(&process).await.code(), fs::read_to_string(log.path()).unwrap())
}

#[tokio::test]
async fn commands_work_through_slow_look_ups_and_name_those_that_fail_or_hang() {
    let root = tempdir().unwrap();
    let (resolver, network) = (Resolver::new(root.path()), running_network(root.path(), "").await);
    resolver.set("slow.test", SLOW_MS, "127.0.0.2 127.0.0.1");
    resolver.set("quick.test", 0, "127.0.0.1");
    resolver.set("hung.test", HUNG_MS, "");
    let port = Config::read(&network.folder().node_path(0)).unwrap().api.listen.port();
    let [slow, quick, hung, unknown] = ["slow", "quick", "hung", "unknown"]
        .map(|name| format!("--node http://{name}.test:{port}"));
    let pay = "pay --dir network --to 9 --amount 1 --from";
    let check = async |arguments: String, failure: Option<&str>| {
        let (code, said) = run(root.path(), &resolver, &arguments).await;
        assert_eq!(code == Some(0), failure.is_none(), "{arguments}: {said}");
        assert!(said.contains(failure.unwrap_or_default()), "{arguments}: {said}");
    };
    let (no_answer, not_found) =
        ("the name hung.test has had no answer", "cannot look up the name unknown.test");
    tokio::join!(
        check(format!("{pay} 1 {slow}"), None),
        check(format!("{pay} 2 {hung} {unknown} {quick}"), None),
        check(format!("{pay} 3 {hung} --timeout 6s"), Some(no_answer)),
        check(format!("{pay} 4 {unknown} --timeout 3s"), Some(not_found)),
        check(format!("balance --dir network 1 {slow}"), None),
        check(format!("balance --dir network 1 {hung} --timeout 6s"), Some(no_answer)),
        check(format!("balance --dir network 1 {unknown} --timeout 3s"), Some(not_found)),
        check(format!("export --out slow {slow}"), None),
        check(format!("export --out unknown {unknown}"), Some(not_found)),
    );
}

#[tokio::test]
async fn each_validator_in_turn_hears_from_all_after_a_restart_with_no_look_ups() {
    let (root, elsewhere) = (tempdir().unwrap(), tempdir().unwrap());
    let (failing, mut network) =
        (Resolver::new(elsewhere.path()), running_network(root.path(), "").await);
    for node in 0..4 {
        let dir = network.folder().node_path(node);
        let sound = Config::read(&dir).unwrap();
        network.kill(node);
        configure(&network, node, |config| {
            for peer in &mut config.validators {
                peer.address = Address::new("unknown.test", peer.address.port()).unwrap();
            }
        });
        failing.start(&mut network, node);
        let hears_all = async || {
            let status = network.probe(node).full_status().await;
            status.is_ok_and(|it| it.voting && it.peers.iter().all(|peer| peer.silent_ms.is_some()))
        };
        network.until("its peers have called it", hears_all).await.unwrap();
        network.kill(node);
        sound.write(&dir).unwrap();
        network.start(node).unwrap();
    }
}

#[tokio::test]
async fn a_follower_that_restarts_while_look_ups_fail_or_hang_uses_the_last_addresses() {
    let root = tempdir().unwrap();
    let resolver = Resolver::new(root.path());
    let mut network = network_with_named_validators(root.path(), "peers.test");
    resolver.set("peers.test", 0, "127.0.0.1");
    resolver.start(&mut network, 4);
    until_following(&network).await;
    let is_saved = async || network.data_path(4).join("addresses.json").exists();
    network.until("it has saved the addresses", is_saved).await.unwrap();

    network.kill(4);
    fs::remove_file(resolver.names.join("peers.test")).unwrap();
    resolver.start(&mut network, 4);
    until_following(&network).await;

    network.kill(4);
    resolver.set("peers.test", HUNG_MS, "127.0.0.1");
    resolver.start(&mut network, 4);
    until_following(&network).await;
}
