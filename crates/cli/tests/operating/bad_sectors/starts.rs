//! A single validator that starts while reads fail. No peer has a copy of anything.

use std::{
    collections::BTreeMap,
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use tempfile::tempdir;
use tollway_protocol::Height;
use tollway_rig::{
    funding::Funding,
    local::{LocalNetwork, Setup},
};

use super::all_go_on;
use crate::program::{ACCOUNTS, BALANCE, eventually, preload};

/// The runtime begins each file with so many bytes of its own.
const RUNTIME_HEADER_BYTES: u64 = 4096;

/// The one file of the block log that is written again from a copy.
const LABEL: &str = "6c6162656c";

async fn single_validator(root: &Path, snapshot_interval: &str) -> LocalNetwork {
    let arguments = ["--lifetime-ms", "1000", "--snapshot-interval", snapshot_interval];
    let init_arguments = arguments.map(String::from).into();
    let setup = Setup { validators: 1, block_interval_ms: 50, init_arguments, ..Setup::default() };
    let mut network =
        LocalNetwork::init(root, &setup, &Funding::uniform(ACCOUNTS, BALANCE)).unwrap();
    network.start(0).unwrap();
    all_go_on(&network).await;
    network.kill(0);
    network
}

/// Those that hold anything, by inode.
fn files(folder: &Path) -> BTreeMap<u64, PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let files = paths.filter_map(|path| Some((path.metadata().ok()?, path)));
    let filled = files.filter(|(file, _)| file.len() > RUNTIME_HEADER_BYTES);
    filled.map(|(file, path)| (file.ino(), path)).collect()
}

/// It is stopped, and lacks its first blocks, as if it had pruned them. Also returns the hash of block 1.
async fn without_first_blocks(root: &Path) -> (LocalNetwork, [u8; 32]) {
    let mut network = single_validator(root, "50ms").await;
    let first_files = files(&network.data_path(0).join("blocks"));
    network.start(0).unwrap();
    let goal = network.wait_for(0, |_| true).await.unwrap().ordered_height.plus(80);
    let has_snapshots = async || {
        let snapshots = fs::read_dir(network.data_path(0).join("snapshots")).ok()?.flatten();
        let names = Vec::from_iter(snapshots.map(|entry| entry.file_name()));
        let oldest = u64::from_str_radix(names.iter().min()?.to_str()?, 16).ok()?;
        // The newest may be unfinished.
        (names.len() > 1 && oldest > goal.0).then_some(())
    };
    eventually("its snapshots need none of the first blocks", has_snapshots).await;
    let hash = network.probe(0).json::<tollway_protocol::api::Block>("/v1/blocks/1").await;
    let hash = hash.unwrap().hash.0;
    network
        .until("it has saved the first header", async || has_header(&network, hash))
        .await
        .unwrap();
    network.kill(0);
    first_files.into_values().for_each(|file| fs::remove_file(file).unwrap());
    (network, hash)
}

fn has_header(network: &LocalNetwork, hash: [u8; 32]) -> bool {
    let file = network.data_path(0).join("headers/68656164657273");
    fs::read(file).is_ok_and(|bytes| bytes.windows(32).any(|window| window == hash))
}

/// The folder's files are unreadable until `root/bad` is removed.
fn start_with_unreadable(root: &Path, network: &mut LocalNetwork, folder: &str) {
    fs::create_dir(root.join("bad")).unwrap();
    for (inode, file) in files(&network.data_path(0).join(folder)) {
        fs::hard_link(file, root.join("bad").join(inode.to_string())).unwrap();
    }
    let mut command = network.command(0);
    command.env("LD_PRELOAD", preload(root, "bad_reads")).env("BAD_INODES", root.join("bad"));
    network.start_as(0, command).unwrap();
}

#[tokio::test]
async fn a_node_goes_on_while_its_headers_are_unreadable_and_has_them_again_once_they_are_not() {
    let root = tempdir().unwrap();
    let (mut network, first) = without_first_blocks(root.path()).await;
    start_with_unreadable(root.path(), &mut network, "headers");
    all_go_on(&network).await;
    assert!(!has_header(&network, first));
    fs::remove_dir_all(root.path().join("bad")).unwrap();
    network.until("the first header is back", async || has_header(&network, first)).await.unwrap();
}

#[tokio::test]
async fn damage_to_the_start_of_the_file_of_headers_loses_none() {
    let root = tempdir().unwrap();
    let (mut network, first) = without_first_blocks(root.path()).await;
    for file in files(&network.data_path(0).join("headers")).into_values() {
        let mut bytes = fs::read(&file).unwrap();
        bytes[0] ^= 1;
        fs::write(file, bytes).unwrap();
    }
    network.start(0).unwrap();
    all_go_on(&network).await;
    assert!(has_header(&network, first));
}

#[tokio::test]
async fn snapshots_that_were_unreadable_at_the_start_are_tried_again() {
    let root = tempdir().unwrap();
    let (mut network, _) = without_first_blocks(root.path()).await;
    start_with_unreadable(root.path(), &mut network, "snapshots");
    let is_stuck = async || network.log(0).contains("no peer supplied blocks");
    network.until("it finds that it needs a snapshot", is_stuck).await.unwrap();
    fs::remove_dir_all(root.path().join("bad")).unwrap();
    all_go_on(&network).await;
}

/// Three failures are as many as any one read is tried. A node may exit for them, and is then started again.
#[tokio::test]
async fn no_file_is_lost_whichever_of_a_folders_first_reads_fail() {
    let root = tempdir().unwrap();
    let mut network = single_validator(root.path(), "1h").await;
    let (library, data) = (preload(root.path(), "passing_errors"), network.data_path(0));
    for folder in ["blocks", "headers", "votes"] {
        for sound_reads in 0..6 {
            // Open files keep their inodes from being given to new ones.
            let mut before = files(&data.join(folder));
            before.retain(|_, path| !path.ends_with(LABEL));
            let _open = Vec::from_iter(before.values().map(|path| fs::File::open(path).unwrap()));
            let mut command = network.command(0);
            command.env("LD_PRELOAD", &library).env("FAIL_PATH", format!("/data/{folder}/"));
            command.env("FAIL_AFTER", sound_reads.to_string());
            network.start_as(0, command).unwrap();
            let is_whole = async || {
                if network.process(0).unwrap().exit().unwrap().is_some() {
                    network.kill(0);
                    network.start(0).unwrap();
                }
                network.probe(0).get("/v1/ready").await.ok()?;
                network.probe(0).block(Height(1)).await.ok()
            };
            eventually(&format!("it is whole after read {sound_reads} of {folder}"), is_whole)
                .await;
            network.kill(0);
            let after = files(&data.join(folder));
            let lost =
                Vec::from_iter(before.iter().filter(|(inode, _)| !after.contains_key(inode)));
            assert!(lost.is_empty(), "after read {sound_reads}, it lost {lost:?}");
        }
    }
}
