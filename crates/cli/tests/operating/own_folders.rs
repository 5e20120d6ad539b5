//! A running node's `data`, `shares` and `progress`, when they are taken from under it or cannot be written.

use std::{fs, path::Path};

use tempfile::tempdir;
use tollway_daemon::progress::Progress;
use tollway_datadir::secret_file;
use tollway_protocol::{Height, ValidatorSecret};
use tollway_rig::local::LocalNetwork;

use crate::{
    program::{eventually, exit_of, fail, network, running_network, shell, succeed, tollway},
    users::{as_service, give_to_service},
};

const DISPLACED: &str = "was emptied, removed, replaced or unmounted";

fn has_a_note(network: &LocalNetwork, node: usize) -> bool {
    let notes = fs::read_dir(network.folder().node_path(node).join("progress"));
    notes.is_ok_and(|mut notes| notes.next().is_some())
}

async fn stops_for(network: &mut LocalNetwork, node: usize, reason: &str) {
    let exit = exit_of(network.process(node).unwrap()).await;
    let log = network.log(node);
    assert!(exit.code() == Some(1) && log.contains(reason), "{exit}: {log}");
    network.kill(node);
    fs::write(network.log_path(node), "").unwrap();
}

/// While it is paused, so that the script is not racing its writes.
fn harm(network: &LocalNetwork, node: usize, script: &str) {
    network.pause(node).unwrap();
    shell(&network.folder().node_path(node), script);
    network.resume(node).unwrap();
}

#[tokio::test]
async fn a_validator_stops_when_a_folder_is_taken_from_under_it_and_a_start_brings_it_back() {
    let root = tempdir().unwrap();
    let mut network = running_network(root.path(), "").await;
    for script in [
        "rm -r data/*",
        "rm -r data/votes",
        "cp -a data/blocks copy; rm -r data/blocks; mv copy data/blocks",
        "truncate -s 4096 data/blocks/*0*",
        "rm -r data/headers",
        "mv data volume; cp -a volume data",
        "rm -r shares",
        "mv shares hidden; mkdir shares",
        "rm progress/*",
        "cp progress/* note; mv note progress/*",
    ] {
        network.wait_for(0, |status| status.voting).await.unwrap();
        network.until("it notes a vote", async || has_a_note(&network, 0)).await.unwrap();
        harm(&network, 0, script);
        stops_for(&mut network, 0, DISPLACED).await;
        network.start(0).unwrap();
    }
    network.wait_for(0, |status| status.voting).await.unwrap();
    succeed(root.path(), "pay --dir network --from 1 --to 2 --amount 1");
}

/// It commits nothing without the others, so no write shows it the loss.
#[tokio::test]
async fn a_validator_stops_for_an_emptied_folder_while_the_chain_stands_still() {
    let root = tempdir().unwrap();
    let mut network = network(root.path(), "");
    let dir = network.folder().node_path(0);
    let key = ValidatorSecret::from_seed(secret_file::read(&dir.join("node.key")).unwrap());
    let note = Progress::of(&dir, &network.folder().spec().unwrap(), key.identity.public());
    let share = format!("shares/000000000001-000000001024-{:064}-0.share-1", 0);
    for folder in ["shares", "progress", "data/blocks", "data"] {
        shell(&dir, &format!("mkdir -p shares progress; touch {share} {}", note.path().display()));
        network.start(0).unwrap();
        network.wait_for(0, |_| true).await.unwrap();
        harm(&network, 0, &format!("rm -r {folder}/*"));
        stops_for(&mut network, 0, &format!("{folder} {DISPLACED}")).await;
    }
}

#[tokio::test]
async fn a_file_that_is_not_the_nodes_comes_and_goes_and_stops_nothing() {
    let root = tempdir().unwrap();
    let mut network = network(root.path(), "");
    let dir = network.folder().node_path(0);
    shell(&dir, "mkdir -p shares progress; touch shares/probe progress/probe");
    network.start(0).unwrap();
    network.wait_for(0, |_| true).await.unwrap();
    shell(&dir, "rm shares/probe progress/probe");
    network.start_all().unwrap();
    network.wait_for(0, |status| status.voting && status.ordered_height > Height(3)).await.unwrap();
}

/// The folders still have files, so only the check of each write can notice.
#[tokio::test]
async fn no_payment_is_certified_after_every_validator_has_lost_its_blocks() {
    let root = tempdir().unwrap();
    let mut network = running_network(root.path(), "").await;
    network.wait_for(0, |status| status.ordered_height > Height(3)).await.unwrap();
    (0..4).for_each(|node| network.pause(node).unwrap());
    // The folder and its label stay.
    shell(network.folder().path(), "find node-*/data/blocks -type f ! -name 6c6162656c -delete");
    (0..4).for_each(|node| network.resume(node).unwrap());
    assert!(!pays(root.path()), "it was certified, and no disk has it");
    let has_stopped = |node| network.process(node).unwrap().exit().unwrap().is_some();
    // The first two leave the others no quorum, and so perhaps nothing to write.
    let stopped = async || {
        Some(Vec::from_iter((0..4).filter(|&it| has_stopped(it)))).filter(|it| it.len() > 1)
    };
    for node in eventually("the chain has no quorum", stopped).await {
        stops_for(&mut network, node, DISPLACED).await;
    }
}

fn pays(root: &Path) -> bool {
    let mut pay = tollway(root, "pay --dir network --from 1 --to 2 --amount 1 --timeout 5s");
    pay.output().unwrap().status.success()
}

const NO_NOTE: &str = "this one cannot write there";

fn start_as_service(root: &Path, network: &mut LocalNetwork, node: usize) {
    let command = as_service(root, &format!("node --dir network/node-{node} --threads 2"));
    network.start_as(node, command).unwrap();
}

#[tokio::test]
async fn a_validator_that_cannot_write_its_progress_stops_until_that_links_to_a_folder_that_it_can()
{
    let root = tempdir().unwrap();
    let (root, mut network) = (root.path(), network(root.path(), ""));
    (1..3).for_each(|node| network.start(node).unwrap());
    shell(root, "mkdir volume; ln -s ../../volume network/node-0/progress");
    give_to_service(root, "network volume");
    shell(root, "chmod 500 volume");
    start_as_service(root, &mut network, 0);
    stops_for(&mut network, 0, NO_NOTE).await;
    assert!(!network.data_path(0).join("votes").exists());

    shell(root, "chmod 700 volume");
    start_as_service(root, &mut network, 0);
    network.until("it notes a vote", async || has_a_note(&network, 0)).await.unwrap();
}

#[tokio::test]
async fn a_follower_that_cannot_write_its_progress_runs_and_stops_before_its_first_vote() {
    const JOINER: usize = 4;
    let root = tempdir().unwrap();
    let (root, mut network) = (root.path(), network(root.path(), "--followers 1"));
    shell(root, "mkdir -m 500 network/node-4/progress");
    give_to_service(root, "network");
    start_as_service(root, &mut network, JOINER);
    network.start_all().unwrap();
    network.wait_for(JOINER, |status| status.executed_height > Height(3)).await.unwrap();

    fail(root, "change --dir network --add-node 4", "cannot write in its `progress`");
    succeed(root, "change --dir network --add-node 4 --notice 1s --force");
    stops_for(&mut network, JOINER, NO_NOTE).await;
    let journal = fs::read_dir(network.data_path(JOINER).join("votes-1")).into_iter().flatten();
    for file in journal.map(|file| fs::read(file.unwrap().path()).unwrap()) {
        assert!(file.len() <= 4096, "the journal has more than the runtime's header");
    }
}

#[tokio::test]
async fn a_node_that_cannot_write_its_shares_is_no_joiner_and_does_not_start_as_a_validator() {
    const JOINER: usize = 4;
    let root = tempdir().unwrap();
    let (root, mut network) = (root.path(), network(root.path(), "--followers 1"));
    shell(root, "ln -s ../../volume network/node-4/shares; mkdir -m 500 network/node-0/shares");
    give_to_service(root, "network");
    start_as_service(root, &mut network, 0);
    stops_for(&mut network, 0, "keeps its shares of the history in").await;
    shell(root, "chmod 700 network/node-0/shares");

    start_as_service(root, &mut network, JOINER);
    network.start_all().unwrap();
    network.wait_for(JOINER, |status| status.executed_height > Height(3)).await.unwrap();
    let add = "change --dir network --add-node 4";
    fail(root, add, "cannot write in its `progress` or `shares`");
    shell(root, "mkdir -m 500 volume");
    fail(root, add, "cannot write in its `progress` or `shares`");
    let doctor = tollway(root, "doctor --dir network/node-4").output().unwrap();
    assert!(String::from_utf8(doctor.stdout).unwrap().contains("could not be a validator"));
}
