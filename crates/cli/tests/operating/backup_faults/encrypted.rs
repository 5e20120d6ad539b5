//! Backups that are made with a key.

use std::{fs, path::PathBuf};

use super::{
    COPIES, PARTS,
    past::{DIR, Past, cut, flip},
    server::INDEX,
};
use crate::program::{fail, succeed};

const KEY: &str = "--key-file backup.key";

async fn backed_up() -> Past {
    let past = Past::of(2, "forever").await;
    succeed(past.root(), "new-key --out backup.key");
    succeed(past.root(), "new-key --out other.key");
    succeed(past.root(), &format!("backup saved {DIR} {KEY}"));
    past
}

fn parts(past: &Past) -> Vec<PathBuf> {
    let entries = fs::read_dir(past.root().join("saved").join(PARTS)).unwrap();
    entries.map(|entry| entry.unwrap().path()).collect()
}

async fn assert_restores(past: &mut Past) {
    past.lose(&["data", "shares"]);
    succeed(past.root(), &format!("restore saved {DIR} {KEY}"));
    past.assert_proves(1).await;
}

#[tokio::test]
async fn an_encrypted_backup_shows_no_block_sends_only_what_changed_and_mends_itself() {
    let mut past = backed_up().await;
    let blocks = fs::read(&past.files("data/blocks")[0]).unwrap();
    let sample = &blocks[blocks.len() - 64..][..32];
    let shows_sample = |part: &PathBuf| fs::read(part).unwrap().windows(32).any(|it| it == sample);
    assert!(!parts(&past).iter().any(shows_sample));
    for trust in ["", "--no-read-back"] {
        let again = succeed(past.root(), &format!("backup saved {DIR} {KEY} {trust}"));
        assert_eq!(again["sent_bytes"], 0);
    }
    for part in parts(&past) {
        cut(&part, (fs::metadata(&part).unwrap().len() - 1) as _);
    }
    succeed(past.root(), &format!("backup saved {DIR} {KEY} --no-read-back"));
    assert_restores(&mut past).await;

    past.return_to(1);
    parts(&past).iter().for_each(|part| flip(part, 60));
    succeed(past.root(), &format!("backup saved {DIR} {KEY}"));
    assert_restores(&mut past).await;
}

#[tokio::test]
async fn a_missing_or_wrong_key_is_named_and_changes_nothing_even_if_the_index_is_lost() {
    let mut past = backed_up().await;
    let root = past.root().to_owned();
    succeed(&root, &format!("backup plain {DIR}"));
    fail(&root, &format!("backup plain {DIR} {KEY}"), "not encrypted");
    let contents = |past: &Past| Vec::from_iter(parts(past).iter().map(|it| fs::read(it).unwrap()));
    let before = contents(&past);
    let assert_refused = |verb: &str| {
        fail(&root, &format!("{verb} saved {DIR}"), "give its --key-file");
        fail(&root, &format!("{verb} saved {DIR} --key-file other.key"), "with another key");
    };
    ["backup", "restore"].into_iter().for_each(assert_refused);

    fs::remove_dir_all(root.join("saved").join(COPIES)).unwrap();
    flip(&root.join("saved").join(INDEX), 20);
    ["backup", "restore"].into_iter().for_each(assert_refused);
    fs::remove_file(root.join("saved").join(INDEX)).unwrap();
    assert_refused("restore");
    assert_eq!(contents(&past), before);
    assert_restores(&mut past).await;
}
