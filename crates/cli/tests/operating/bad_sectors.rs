//! Small files that every start needs, and whose reads fail.

mod starts;

use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    process::Command,
};

use tempfile::tempdir;
use tollway_rig::local::LocalNetwork;

use crate::program::running_network;

const UNREADABLE: &str = "the vote journal cannot be read";

/// Four validators that have voted, and the program that fails reads.
async fn begin(root: &Path) -> LocalNetwork {
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/operating/bad_reads.c");
    let compile = ["-shared", "-fPIC", "-o", "bad_reads.so", source];
    assert!(Command::new("cc").current_dir(root).args(compile).status().unwrap().success());
    fs::create_dir(root.join("bad")).unwrap();
    let network = running_network(root, "").await;
    all_go_on(&network).await;
    network
}

/// Starts a stopped node, with these files of its `data` unreadable, and its journal's last one.
fn start_with_bad_sectors(root: &Path, network: &mut LocalNetwork, node: usize, names: &[&str]) {
    let data = network.data_path(node);
    let votes = fs::read_dir(data.join("votes")).unwrap().map(|entry| entry.unwrap().path());
    let files: Vec<PathBuf> = names.iter().map(|name| data.join(name)).chain(votes.max()).collect();
    for file in files {
        // The link keeps the inode from being given to a new file.
        let inode = file.metadata().unwrap().ino();
        fs::hard_link(file, root.join("bad").join(inode.to_string())).unwrap();
    }
    let mut command = network.command(node);
    command.env("LD_PRELOAD", root.join("bad_reads.so")).env("BAD_INODES", root.join("bad"));
    network.start_as(node, command).unwrap();
}

async fn all_go_on(network: &LocalNetwork) {
    let goal = network.wait_for(0, |_| true).await.unwrap().ordered_height.plus(5);
    for node in network.started() {
        network.wait_for(node, |it| it.voting && it.executed_height >= goal).await.unwrap();
    }
}

#[tokio::test]
async fn a_validator_whose_labels_and_journal_cannot_be_read_comes_back_by_itself() {
    let root = tempdir().unwrap();
    let mut network = begin(root.path()).await;
    network.kill(1);
    start_with_bad_sectors(root.path(), &mut network, 1, &["owner", "blocks/6c6162656c"]);
    all_go_on(&network).await;
    assert!(network.log(1).contains(UNREADABLE));
    let set_aside = fs::read_dir(network.data_path(1).join("votes-set-aside-1")).unwrap();
    assert_eq!(set_aside.count(), 2, "a file of the journal is gone");
    network.kill(2);
    all_go_on(&network).await;
}

/// The chain could not go on if both gave theirs up.
#[tokio::test]
async fn two_validators_whose_disks_are_late_keep_their_journals() {
    let root = tempdir().unwrap();
    let mut network = begin(root.path()).await;
    [1, 2].into_iter().for_each(|node| network.kill(node));
    for node in [1, 2] {
        start_with_bad_sectors(root.path(), &mut network, node, &[]);
    }
    for node in [1, 2] {
        let is_fenced = async || network.log(node).contains("signing nothing until");
        network.until("it has had its reports", is_fenced).await.unwrap();
        assert!(network.log(node).contains(UNREADABLE));
    }
    fs::remove_dir_all(root.path().join("bad")).unwrap();
    all_go_on(&network).await;
}

#[tokio::test]
async fn labels_that_cannot_be_read_and_have_no_copies_stop_no_node() {
    let root = tempdir().unwrap();
    let mut network = begin(root.path()).await;
    network.kill(1);
    for copy in ["owner-copy", "blocks-label"] {
        fs::remove_dir_all(network.data_path(1).join(copy)).unwrap();
    }
    start_with_bad_sectors(root.path(), &mut network, 1, &["owner", "blocks/6c6162656c"]);
    all_go_on(&network).await;
}
