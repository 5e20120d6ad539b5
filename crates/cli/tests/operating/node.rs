use std::{
    fs,
    net::{Ipv4Addr, TcpListener},
    process::Command,
    time::{Duration, Instant, SystemTime},
};

use tempfile::tempdir;
use tollway_daemon::{Config, Options, TlsFiles};
use tollway_datadir::Folder;
use tollway_protocol::{Hash, Height, SecretKey, api::Status, encode};
use tollway_rig::{
    funding::Funding,
    local::{LocalNetwork, Setup, TIMEOUT},
};

use crate::{
    program::{UNKNOWN, eventually, exit_of, exit_with, fail, network, running_network},
    traffic,
};

const NODE: &str = "node --dir network/node-0";

type Damage = fn(&mut Vec<u8>);

#[test]
fn a_mistake_in_the_configuration_is_reported_by_name() {
    let root = tempdir().unwrap();
    let dir = network(root.path(), "").folder().node_path(0);
    let (config, sound) =
        (Config::read(&dir).unwrap(), fs::read_to_string(Config::path(&dir)).unwrap());
    let [first, second] = [0, 1].map(|number| config.validators[number].identity.to_string());
    let stranger = SecretKey::generate().public().to_string();
    let address = config.validators[1].address.to_string();
    let cases = [
        ("retention =", "retension =", "unknown field `retension`"),
        ("retention = \"forever\"", "retention = \"soon\"", "retention = \"soon\""),
        ("retention = \"forever\"", "retention = \"6m\"", "minutes or months"),
        ("key = \"node.key\"", "", "missing field `key`"),
        ("# threads = 8", "threads = 0", "threads = 0"),
        ("# tls", "tls", "`api.tls`"),
        ("statements = false", "statements = true", "`history.statements`"),
        (&address, "nowhere", "`nowhere` is not"),
        ("listen = \"127.0.0.1", "listen = \"localhost", "A name cannot be listened on"),
        (&second, &first, "twice"),
        (&second, &stranger, "which is not in genesis"),
    ];
    for (right, wrong, expected) in cases {
        fs::write(Config::path(&dir), sound.replace(right, wrong)).unwrap();
        fail(root.path(), NODE, expected);
    }
}

#[test]
fn files_that_do_not_belong_to_genesis_are_refused() {
    let root = tempdir().unwrap();
    let network = network(root.path(), "");
    let cases: [(&str, Damage, &str); 3] = [
        ("accounts.keys", |bytes| bytes[99] ^= 1, "accounts.keys is not the file"),
        ("genesis.json", |bytes| *bytes = br#"{"version": 3}"#.into(), "protocol version 3"),
        ("node-0/node.key", |bytes| bytes.truncate(9), "64 hexadecimal digits"),
    ];
    for (name, damage, expected) in cases {
        let path = network.folder().path().join(name);
        let sound = fs::read(&path).unwrap();
        let mut damaged = sound.clone();
        damage(&mut damaged);
        fs::write(&path, damaged).unwrap();
        fail(root.path(), NODE, expected);
        fs::write(&path, sound).unwrap();
    }
}

/// No node has a snapshot, so all four would begin a chain with the wrong balances if they took them.
#[tokio::test]
async fn first_balances_that_do_not_belong_to_genesis_are_not_used_and_the_node_says_so() {
    let root = tempdir().unwrap();
    let mut network = network(root.path(), "");
    let path = network.folder().path().join("accounts.balances");
    let sound = fs::read(&path).unwrap();
    let cases: [Damage; 2] =
        [|bytes| bytes.truncate(8), |bytes| (bytes[0], bytes[8]) = (bytes[0] + 1, bytes[8] - 1)];
    for damage in cases {
        let mut damaged = sound.clone();
        damage(&mut damaged);
        fs::write(&path, damaged).unwrap();
        network.start_all().unwrap();
        for node in 0..4 {
            let status = eventually("it says what is wrong", async || {
                let status: Status = network.probe(node).json("/v1/status").await.ok()?;
                status.activity.contains("accounts.balances is not the file").then_some(status)
            })
            .await;
            assert_eq!((status.voting, status.ordered_height), (false, Height::GENESIS));
        }
        (0..4).for_each(|node| network.kill(node));
    }
    fs::write(&path, sound).unwrap();
    network.start_all().unwrap();
    network.wait_until_committing().await.unwrap();
}

#[test]
fn a_genesis_of_the_first_version_is_refused_by_nodes_and_by_clients() {
    let root = tempdir().unwrap();
    let path = network(root.path(), "").folder().path().join("genesis.json");
    let mut genesis: serde_json::Value = tollway_datadir::read_json(&path).unwrap();
    genesis["version"] = 1.into();
    for later_rule in ["block_transfers_floor", "lanes_transfers_max"] {
        genesis["rules"].as_object_mut().unwrap().remove(later_rule).unwrap();
    }
    fs::write(path, genesis.to_string()).unwrap();
    for command in [NODE, "verify payment.json --genesis network/genesis.json"] {
        fail(root.path(), command, "genesis is of protocol version 1, and this program speaks 2");
    }
}

#[tokio::test]
async fn a_data_folder_of_the_format_before_lanes_is_refused_under_a_new_genesis() {
    let root = tempdir().unwrap();
    let network = running_network(root.path(), "").await;
    let process = network.process(0).unwrap();
    process.terminate().unwrap();
    exit_of(process).await;

    let label = (2_u16, Hash::tagged("an old network", &()));
    let label = encode(&(label, Hash::tagged("tollway/store", &label)));
    // The runtime names a file in hexadecimal, and puts a header of its own first.
    let path = network.data_path(0).join("blocks/6c6162656c");
    let mut bytes = fs::read(&path).unwrap();
    bytes.splice(bytes.len() - label.len().., label);
    fs::write(path, bytes).unwrap();
    fail(root.path(), NODE, "it is in data format 2, and this program reads only format 4");
}

#[test]
fn a_port_that_is_taken_is_reported_with_its_setting() {
    let root = tempdir().unwrap();
    let network = network(root.path(), "");
    let config = Config::read(&network.folder().node_path(0)).unwrap();
    let _taken = TcpListener::bind(config.api.listen).unwrap();
    fail(root.path(), NODE, "`api.listen`");
}

#[test]
fn a_peer_port_that_is_taken_is_reported_with_its_setting() {
    let root = tempdir().unwrap();
    let network = network(root.path(), "");
    let dir = network.folder().node_path(0);
    let mut config = Config::read(&dir).unwrap();
    let taken = TcpListener::bind(config.listen).unwrap();
    fail(root.path(), NODE, "`listen`");
    drop(taken);

    // The node's own API takes the port.
    config.listen.set_ip(Ipv4Addr::LOCALHOST.into());
    config.api.listen = (Ipv4Addr::UNSPECIFIED, config.listen.port()).into();
    config.write(&dir).unwrap();
    fail(root.path(), NODE, "`listen`");
}

#[tokio::test]
async fn a_second_process_on_one_data_folder_is_turned_away() {
    let root = tempdir().unwrap();
    let network = running_network(root.path(), "").await;
    fail(root.path(), NODE, "another node is running");
    network.ensure_alive().unwrap();
}

#[tokio::test]
async fn a_healthy_node_logs_little_and_no_secret_and_stops_cleanly_on_sigterm() {
    let root = tempdir().unwrap();
    let network = running_network(root.path(), "").await;
    network.wait_for(0, |status| status.executed_height > Height(40)).await.unwrap();
    let process = network.process(0).unwrap();
    process.terminate().unwrap();
    assert!(exit_of(process).await.success());

    let log = fs::read_to_string(network.log_path(0)).unwrap();
    assert!((1..10).contains(&log.lines().count()), "{log}");
    for line in log.lines() {
        assert_eq!(
            serde_json::from_str::<serde_json::Value>(line).unwrap()["level"],
            "INFO",
            "{line}"
        );
    }
    let key = fs::read_to_string(network.folder().node_path(0).join("node.key")).unwrap();
    assert!(!log.contains(key.trim()));
}

#[tokio::test]
async fn a_node_that_cannot_write_exits_with_a_failure_and_says_why() {
    let root = tempdir().unwrap();
    let mut network = network(root.path(), "");
    fs::write(network.data_path(0).join("blocks"), "a file where a folder belongs").unwrap();
    network.start_all().unwrap();
    assert_eq!(exit_of(network.process(0).unwrap()).await.code(), Some(1));
    let log = fs::read_to_string(network.log_path(0)).unwrap();
    assert!(log.lines().any(|line| line.starts_with("error:") && line.contains("block")), "{log}");
    assert!(log.lines().any(|line| line.contains("ERROR") && line.contains("block")), "{log}");
}

/// The program has no way to be made to panic, so this test runs itself as the node.
#[tokio::test]
async fn a_panic_in_any_task_ends_the_process() {
    const NODE_DIR: &str = "TOLLWAY_TEST_PANICKING_NODE";
    if let Some(dir) = std::env::var_os(NODE_DIR) {
        let options = Options {
            dir: dir.into(),
            threads: None,
            until_stdin_closes: false,
            statements: false,
            commit: None,
        };
        let plant = |router, _: &_| {
            tokio::spawn(async { panic!("planted") });
            router
        };
        let node =
            std::thread::spawn(move || tollway_daemon::run(&options, |link, _, _| link, plant));
        return drop(node.join());
    }
    let root = tempdir().unwrap();
    let mut network = network(root.path(), "");
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.arg("a_panic_in_any_task").env(NODE_DIR, network.folder().node_path(0));
    network.start_as(0, command).unwrap();
    assert_eq!(exit_of(network.process(0).unwrap()).await.code(), Some(101));
    let log = fs::read_to_string(network.log_path(0)).unwrap();
    assert!(log.contains("the node stops") && log.contains("planted"), "{log}");
}

#[tokio::test]
async fn a_moved_network_whose_hosts_are_names_commits() {
    let root = tempdir().unwrap();
    let mut network = network(root.path(), "--hosts localhost");
    let moved = root.path().join("moved");
    fs::rename(network.folder().path(), &moved).unwrap();
    for (number, node) in Folder::new(&moved).cluster().unwrap().nodes.iter().enumerate() {
        let mut command = crate::program::tollway(root.path(), "node --threads 1 --dir");
        command.arg(moved.join(&node.dir));
        network.start_as(number, command).unwrap();
    }
    network.wait_until_committing().await.unwrap();
}

#[tokio::test]
async fn the_api_speaks_tls_when_given_a_certificate() {
    let root = tempdir().unwrap();
    let mut network = network(root.path(), "");
    let dir = network.folder().node_path(0);
    let made = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    fs::write(dir.join("chain.pem"), made.cert.pem()).unwrap();
    fs::write(dir.join("key.pem"), made.signing_key.serialize_pem()).unwrap();
    let mut config = Config::read(&dir).unwrap();
    config.api.tls = Some(TlsFiles { certificate: "chain.pem".into(), key: "key.pem".into() });
    config.write(&dir).unwrap();
    network.start(0).unwrap();

    let root = reqwest::Certificate::from_der(made.cert.der()).unwrap();
    let https = reqwest::Client::builder().no_proxy().tls_certs_only([root]).build().unwrap();
    let url = format!("https://localhost:{}/v1/status", config.api.listen.port());
    let response = eventually("it answers", async || https.get(&url).send().await.ok()).await;
    assert!(response.status().is_success());
    assert!(network.probe(0).status().await.is_err());

    let node = url.trim_end_matches("/v1/status");
    let pay = format!("pay --dir . --node {node} --from 1 --to 2 --amount 1 --timeout 100ms");
    exit_with(network.folder().path(), &pay, UNKNOWN, "invalid peer certificate");
}

#[tokio::test]
async fn a_node_whose_file_of_keys_is_cut_short_stops_and_says_so() {
    let root = tempdir().unwrap();
    let network = running_network(root.path(), "").await;
    fs::write(network.folder().path().join("accounts.keys"), "").unwrap();
    assert!(network.probe(0).get("/v1/accounts/1").await.is_err());
    assert_eq!(exit_of(network.process(0).unwrap()).await.code(), Some(1));
    let log = fs::read_to_string(network.log_path(0)).unwrap();
    assert!(log.lines().last().unwrap().starts_with("error: accounts.keys"), "{log}");
    assert!(has_logged_error(&log, "accounts.keys"), "{log}");
}

#[tokio::test]
async fn a_node_that_cannot_start_logs_that_as_an_error() {
    let root = tempdir().unwrap();
    let mut network = network(root.path(), "");
    fs::write(Config::path(&network.folder().node_path(0)), "nonsense").unwrap();
    // The runtime's first write is to a file of this name.
    fs::create_dir(network.data_path(1).join(".hold")).unwrap();
    for (node, reason) in [(0, "node.toml"), (1, "Is the disk full or failing?")] {
        network.start(node).unwrap();
        assert_eq!(exit_of(network.process(node).unwrap()).await.code(), Some(1));
        assert!(has_logged_error(&network.log(node), reason), "{}", network.log(node));
    }
}

fn has_logged_error(log: &str, words: &str) -> bool {
    let lines = log.lines().filter(|line| line.contains(words));
    lines.flat_map(serde_json::from_str::<serde_json::Value>).any(|line| line["level"] == "ERROR")
}

/// A term's first block is proposed early, and a term begins after a restart.
#[tokio::test]
async fn a_lone_validator_commits_no_block_ahead_of_its_clock() {
    let root = tempdir().unwrap();
    let (setup, funding) = (Setup { validators: 1, ..Setup::default() }, Funding::uniform(2, 1));
    let mut network = LocalNetwork::launch(root.path(), &setup, &funding).await.unwrap();
    let tolerance = network.folder().spec().unwrap().newest_epoch().rules().clock_tolerance();
    for round in 0..8 {
        network.kill(0);
        tokio::time::sleep(Duration::from_millis(1000 + 60 * round)).await;
        network.start(0).unwrap();
        let first = network.wait_for(0, |status| status.voting).await.unwrap().ordered_height;
        let (node, mut height) = (traffic::client(network.folder(), [0]).nodes()[0].clone(), first);
        let started = Instant::now();
        while height < first.plus(4) {
            height = node.status().await.unwrap().ordered_height;
            if let Ok(block) = node.block(height).await {
                let ahead = block.time_ms.since(SystemTime::now().into());
                assert!(ahead <= tolerance, "block {height} is {ahead:?} ahead");
            }
            assert!(started.elapsed() < TIMEOUT, "the chain stands still");
            tokio::time::sleep(Duration::from_millis(3)).await;
        }
    }
}
