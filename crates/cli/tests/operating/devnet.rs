use std::{fs, path::Path};

use serde_json::Value;
use tempfile::tempdir;
use tollway_protocol::Height;
use tollway_rig::{
    local::{Ports, Process},
    probe::Probe,
};

use crate::program::{eventually, exit_of, fail, running_network, succeed, tollway};

fn arguments(ports: &Ports) -> String {
    format!("devnet --accounts 100 --block-interval-ms 100 --base-port {}", ports.first())
}

/// The process, and what it printed by the time that the network was running.
async fn start(root: &Path, arguments: &str) -> (Process, String) {
    let log = root.join("devnet.log");
    fs::write(&log, "").unwrap();
    let process = Process::spawn(tollway(root, arguments), &log).unwrap();
    let printed = eventually("the network is running", async || {
        let printed = fs::read_to_string(&log).unwrap();
        assert_eq!(process.exit().unwrap(), None, "{printed}");
        (printed.ends_with("same chain.\n") || printed.ends_with("}]}\n")).then_some(printed)
    });
    let printed = printed.await;
    (process, printed)
}

fn node_processes(printed: &str) -> Vec<u64> {
    let running: Value = serde_json::from_str(printed.lines().last().unwrap()).unwrap();
    let nodes = running["nodes"].as_array().unwrap();
    assert_eq!(nodes.len(), 4);
    nodes.iter().map(|node| node["pid"].as_u64().unwrap()).collect()
}

/// An orphan that has ended stays a zombie until something reaps it.
fn is_running(process: u64) -> bool {
    fs::read_to_string(format!("/proc/{process}/stat")).is_ok_and(|stat| !stat.contains(") Z "))
}

#[tokio::test]
async fn the_printed_payment_works_and_a_second_run_goes_on_with_the_same_chain() {
    let (root, ports) = (tempdir().unwrap(), Ports::claim(4).unwrap());
    let probe = Probe::new(&format!("http://127.0.0.1:{}", ports.first() + 1));
    let (devnet, printed) = start(root.path(), &arguments(&ports)).await;
    let advice: Vec<_> =
        printed.lines().filter_map(|line| Some(line.split_once("/tollway ")?.1)).collect();
    let [pay, balance] = advice[..] else { panic!("no advice in {printed}") };
    succeed(root.path(), pay);
    let is_paid = async || (succeed(root.path(), balance)["balance"] == "1000100").then_some(());
    eventually("the payee has the money", is_paid).await;
    let first_block = probe.block(Height(1)).await.unwrap();
    devnet.terminate().unwrap();
    assert!(exit_of(&devnet).await.success());

    let (devnet, printed) = start(root.path(), "devnet --json").await;
    assert_eq!(probe.block(Height(1)).await.unwrap(), first_block);
    assert_eq!(succeed(root.path(), balance)["balance"], "1000100");
    devnet.terminate().unwrap();
    assert!(exit_of(&devnet).await.success());
    assert!(!node_processes(&printed).into_iter().any(is_running));
}

#[tokio::test]
async fn no_node_outlives_a_devnet_that_is_killed() {
    let (root, ports) = (tempdir().unwrap(), Ports::claim(4).unwrap());
    let (devnet, printed) = start(root.path(), &(arguments(&ports) + " --json")).await;
    let nodes = node_processes(&printed);
    assert!(nodes.iter().copied().all(is_running));
    drop(devnet);
    eventually("the nodes end", async || (!nodes.iter().copied().any(is_running)).then_some(()))
        .await;
}

#[test]
fn a_node_that_cannot_start_ends_the_devnet() {
    let (root, ports) = (tempdir().unwrap(), Ports::claim(4).unwrap());
    let _taken = std::net::TcpListener::bind(("127.0.0.1", ports.first() as u16 + 2)).unwrap();
    fail(root.path(), &arguments(&ports), "node-1 stopped");
}

#[tokio::test]
async fn a_devnet_that_cannot_be_what_was_asked_for_never_says_that_it_is_running() {
    let (root, ports) = (tempdir().unwrap(), Ports::claim(4).unwrap());
    let (devnet, _) = start(root.path(), &arguments(&ports)).await;
    for (more, expected) in [("", "running in devnet already"), ("--dir other", "`api.listen`")] {
        let second =
            tollway(root.path(), &format!("{} {more}", arguments(&ports))).output().unwrap();
        let said = String::from_utf8_lossy(&second.stderr);
        assert_eq!(String::from_utf8_lossy(&second.stdout), "");
        assert!(second.status.code() == Some(1) && said.contains(expected), "{said}");
    }
    fail(root.path(), "devnet --followers 1", "4 validators and 0 followers");
    assert_eq!(devnet.exit().unwrap(), None);
}

#[tokio::test(flavor = "multi_thread")]
async fn it_does_not_wait_for_a_validator_that_left_two_handovers_ago() {
    let root = tempdir().unwrap();
    let mut network = running_network(root.path(), "").await;
    succeed(root.path(), "change --dir network --remove 0 --notice 1s --force");
    succeed(root.path(), "change --dir network --block-transfers-max 30000 --force");
    (0..4).for_each(|node| network.kill(node));
    fs::remove_file(network.folder().path().join("epochs.json")).unwrap();
    let (_devnet, _) = start(root.path(), "devnet --dir network").await;
    succeed(root.path(), "pay --dir network --from 1 --to 2 --amount 100");
}
