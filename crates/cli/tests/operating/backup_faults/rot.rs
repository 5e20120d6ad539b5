//! Damage that has reached a backup is reported, and hides nothing that is sound.

use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use tollway_protocol::encode;

use super::{
    COPIES, INDEX, assert_restores, back_up,
    past::{DIR, Past, cut, flip},
    restore,
};
use crate::{
    program::{eventually, fail, preload, running_network, succeed, tollway},
    traffic::{self, Ledger},
};

fn offset_in(file: &Path, wanted: &[u8]) -> Option<u64> {
    Some(fs::read(file).unwrap().windows(wanted.len()).position(|it| it == wanted)? as u64)
}

/// Flips a byte of the first payment, in a node's `data/blocks`.
fn flip_payment(blocks: &Path, paid: &Ledger) {
    let id = encode(&paid.values().next().unwrap().transfer.id);
    let mut files = fs::read_dir(blocks).unwrap().map(|entry| entry.unwrap().path());
    let (offset, file) = files.find_map(|file| Some((offset_in(&file, &id)?, file))).unwrap();
    flip(&file, offset);
}

#[tokio::test]
async fn a_backup_fails_until_it_has_a_sound_copy_of_a_block_that_had_rotted() {
    let mut past = Past::of(2, "forever").await;
    flip_payment(&past.path("data/blocks"), &past.paid[0]);
    let height = past.paid[0].keys().next().unwrap().height;
    for _ in 0..2 {
        fail(past.root(), &format!("backup saved {DIR}"), &format!("block {height} is damaged"));
    }
    past.return_to(1);
    back_up(&past);
    assert_restores(&mut past, 1).await;
}

#[tokio::test]
async fn a_node_knows_which_blocks_a_restored_file_has_lost() {
    let mut past = Past::of(2, "forever").await;
    flip_payment(&past.path("data/blocks"), &past.paid[0]);
    tollway(past.root(), &format!("backup saved {DIR}")).output().unwrap();
    past.lose(&["data", "shares"]);
    restore(&past);
    assert_eq!(restore(&past)["files"], 0);
    past.start().await;
    let client = traffic::client(past.network.folder(), [0]);
    let status = async || client.nodes()[0].status().await.ok().filter(|it| !it.gaps.is_empty());
    eventually("it shows a gap", status).await;
    assert!(!past.network.log(0).contains("damaged on disk"), "only a read showed the gap");
}

/// The backup has the start of the file. Only the node's catalogue still lists the payment's block.
#[tokio::test]
async fn a_restore_that_mends_one_block_keeps_another_whose_edit_has_rotted() {
    let mut past = Past::of(2, "forever").await;
    let file = past.files("data/blocks").remove(0);
    let (sound, height) = (fs::read(&file).unwrap(), past.paid[0].keys().next().unwrap().height);
    past.start().await;
    let client = traffic::client(past.network.folder(), [0]);
    let hash = eventually("it has the block", async || client.nodes()[0].block(height).await.ok())
        .await
        .hash;
    past.network.kill(0);
    past.return_to(1);
    let edit = offset_in(&file, &encode(&(height, hash, 0_u8))).unwrap();
    cut(&file, edit);
    tollway(past.root(), &format!("backup saved {DIR}")).output().unwrap();
    fs::write(&file, sound).unwrap();
    flip(&file, edit);
    flip_payment(&past.path("data/blocks"), &past.paid[0]);
    assert_eq!(restore(&past)["files"], 1);
    assert_eq!(restore(&past)["files"], 0);
    past.assert_proves(1).await;
}

#[tokio::test]
async fn rot_anywhere_in_the_index_of_a_folder_costs_nothing() {
    let mut past = Past::of(2, "forever").await;
    back_up(&past);
    let index = past.root().join("saved").join(INDEX);
    let sound = fs::read(&index).unwrap();
    let own = past.files("data/blocks");
    for offset in (0..sound.len()).step_by(sound.len() / 20) {
        let mut rotten = sound.clone();
        rotten[offset] ^= 1;
        fs::write(&index, rotten).unwrap();
        past.lose(&["data"]);
        restore(&past);
        assert_eq!(past.files("data/blocks"), own, "at {offset}");
    }
    back_up(&past);
    assert_restores(&mut past, 1).await;
}

#[tokio::test]
async fn a_first_backup_fails_if_the_node_has_lost_its_oldest_or_its_newest_blocks() {
    let mut past = Past::of(3, "forever").await;
    // A file with no snapshot of its own.
    let path = past.path("node.toml");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("\"200ms\"", "\"1h\"")).unwrap();
    past.start().await;
    let began = past.network.wait_for(0, |_| true).await.unwrap().ordered_height;
    past.network.wait_for(0, |status| status.ordered_height > began.plus(20)).await.unwrap();
    past.network.terminate(0).await.unwrap();
    // A lone validator's share would stand for the blocks.
    past.lose(&["shares"]);
    let mut files = past.files("data/blocks");
    files.retain(|file| file.file_name().unwrap().len() == 24);
    let aside = past.root().join("aside");
    for (place, file) in [&files[0], &files[files.len() - 1]].into_iter().enumerate() {
        fs::rename(file, &aside).unwrap();
        fail(past.root(), &format!("backup saved-{place} {DIR}"), "would need peers to restore");
        fs::rename(&aside, file).unwrap();
        succeed(past.root(), &format!("backup saved-{place} {DIR}"));
    }

    // Of blocks that were committed together, only the last is sure to have its header there.
    let path = past.files("data/headers").remove(0);
    let slot_bytes = encode(&past.network.folder().spec().unwrap().genesis_header()).len() + 32;
    let mut headers = fs::read(&path).unwrap();
    let last = headers.len() - slot_bytes;
    headers[4096 + began.next().0 as usize * slot_bytes..last].fill(0);
    fs::write(path, headers).and_then(|()| fs::remove_file(&files[files.len() - 1])).unwrap();
    fail(past.root(), &format!("backup saved {DIR}"), "would need peers to restore");
}

#[tokio::test]
async fn a_first_backup_fails_if_a_validator_has_lost_the_share_of_pruned_blocks() {
    let mut past = Past::of(1, "12s").await;
    past.go_on_until_pruned().await;
    succeed(past.root(), &format!("backup whole {DIR}"));
    past.lose(&["shares"]);
    fail(past.root(), &format!("backup saved {DIR}"), "block 1 is damaged or missing");
}

#[tokio::test]
async fn a_first_backup_fails_if_the_node_has_lost_a_change_that_its_blocks_record() {
    let mut past = Past::of(0, "forever").await;
    past.start().await;
    eventually("it is ready", async || past.network.probe(0).get("/v1/ready").await.ok()).await;
    succeed(past.root(), "change --dir network --opening-fee 99");
    past.network.terminate(0).await.unwrap();
    succeed(past.root(), &format!("backup whole {DIR}"));
    past.lose(&["data/epochs"]);
    fail(past.root(), &format!("backup saved {DIR}"), "data/epochs lacks the change");
}

#[tokio::test]
async fn a_wrong_name_in_the_index_costs_a_restore_nothing_and_the_next_backup_mends_it() {
    let mut past = Past::of(2, "forever").await;
    back_up(&past);
    let index = past.root().join("saved").join(INDEX);
    fs::remove_dir_all(index.with_file_name(COPIES)).unwrap();
    let name = past.files("data/blocks")[0].file_name().unwrap().to_str().unwrap().to_owned();
    let wrong = format!("{}{}", &name[..23], if name.ends_with('0') { 1 } else { 0 });
    let sound = fs::read_to_string(&index).unwrap();
    let own = past.files("data/blocks");
    for text in [
        sound.replace(&name, &format!("1{}", &name[1..])),
        sound.replace(&name, &wrong).replace("checksum", "none"),
        sound.replace(&name, &wrong),
    ] {
        fs::write(&index, text).unwrap();
        past.lose(&["data"]);
        restore(&past);
        assert_eq!(past.files("data/blocks"), own);
    }
    past.return_to(1);
    back_up(&past);
    assert!(!fs::read_to_string(&index).unwrap().contains(&wrong));
    assert_restores(&mut past, 1).await;
}

#[tokio::test]
async fn a_bad_sector_among_the_headers_stops_no_backup_and_a_restore_replaces_the_file() {
    let mut past = Past::of(0, "forever").await;
    past.go_on(|past| past.files("data/headers")[0].metadata().unwrap().len() > 4 * 4096).await;
    back_up(&past);
    let path = past.files("data/headers").remove(0);
    let (sound, inode) = (fs::read(&path).unwrap(), path.metadata().unwrap().ino());
    for verb in ["backup", "restore"] {
        let mut command = tollway(past.root(), &format!("{verb} saved {DIR}"));
        command.env("LD_PRELOAD", preload(past.root(), "bad_sector"));
        let output = command.env("BAD_INODE", inode.to_string()).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }
    assert_ne!(path.metadata().unwrap().ino(), inode);
    assert!(fs::read(&path).unwrap() == sound);
    assert_eq!(past.files("data/set-aside")[0].metadata().unwrap().ino(), inode);
    assert_restores(&mut past, 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rotten_epochs_fail_a_first_backup_and_one_restore_mends_them_all() {
    let folder = tempfile::tempdir().unwrap();
    let (root, mut network) = (folder.path(), running_network(folder.path(), "").await);
    for fee in [98, 99] {
        succeed(root, &format!("change --dir network --opening-fee {fee}"));
    }
    let paid = traffic::send(network.folder(), &traffic::client(network.folder(), [0]), 1).await;
    let height = paid.keys().last().unwrap().height;
    network.wait_for(0, |status| status.executed_height > height).await.unwrap();
    succeed(root, &format!("backup saved {DIR}"));
    (0..4).for_each(|node| network.kill(node));

    let files = fs::read_dir(network.data_path(0).join("epochs")).unwrap().flatten();
    let boundaries = files.filter(|file| file.file_name().to_str().unwrap().starts_with("01"));
    let sound: Vec<(PathBuf, _)> =
        boundaries.map(|it| (it.path(), fs::read(it.path()).unwrap())).collect();
    assert!(sound.len() >= 2);
    sound.iter().for_each(|(path, bytes)| flip(path, bytes.len() as u64 - 20));
    fail(root, &format!("backup other {DIR}"), "would need peers to restore: data/epochs/01");
    succeed(root, &format!("restore saved {DIR}"));
    assert!(sound.iter().all(|(path, bytes)| fs::read(path).unwrap() == *bytes));
}
