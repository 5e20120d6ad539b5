//! Restores into a node that is starting, or whose folder is read-only.

use std::{
    fs::{self, Permissions},
    os::unix::fs::{MetadataExt, PermissionsExt},
    process::Command,
};

use tokio::net::unix::pipe;
use tollway_protocol::Hash;
use tollway_rig::local;

use super::{
    back_up,
    past::{DIR, Past},
    restore,
};
use crate::program::eventually;

const NOBODY: &str = "65534";

/// Gives the node a file that is named as a share of block 1. Returns the name.
fn add_share(past: &Past) -> String {
    let name = format!("{0:012}-{0:012}-{1}-0.share-0", 1, Hash::ZERO);
    fs::write(past.path("shares").join(&name), "rows").unwrap();
    name
}

#[tokio::test]
async fn blocks_that_arrive_while_a_start_takes_the_shares_wait_for_the_next_start() {
    let mut past = Past::of(1, "forever").await;
    back_up(&past);
    past.lose(&["data"]);
    past.start().await;
    assert_eq!(restore(&past)["needs_restart"], true);
    past.network.kill(0);
    fs::rename(past.path("data/restored"), past.path("data/restoring")).unwrap();

    // The start is held up for as long as it reads this share.
    let arrived = past.path("shares/restored/shares");
    let slow = arrived.join(add_share(&past));
    fs::create_dir_all(&arrived).unwrap();
    assert!(Command::new("mkfifo").arg(&slow).status().unwrap().success());
    past.network.start(0).unwrap();
    let open = async || pipe::OpenOptions::new().open_sender(&slow).ok();
    let held = eventually("the start reads the share", open).await;
    fs::rename(past.path("data/restoring"), past.path("data/restored")).unwrap();
    drop(held);
    past.network.wait_for(0, |_| true).await.unwrap();
    past.network.kill(0);
    assert!(!past.files("data/restored/blocks").is_empty());
    past.assert_proves(0).await;
}

#[tokio::test]
async fn a_node_whose_folder_is_read_only_gets_its_shares_back_in_data() {
    let past = Past::of(1, "forever").await;
    let share = add_share(&past);
    back_up(&past);
    past.lose(&["data", "shares"]);
    fs::create_dir(past.path("data")).unwrap();

    let mut command = Command::new(local::tollway().unwrap());
    // No folder is read-only to root, and another user may not reach the program where it is.
    if past.root().metadata().unwrap().uid() == 0 {
        fs::copy(command.get_program(), past.root().join("tollway")).unwrap();
        let owned = Command::new("chown").args(["-R", NOBODY]).arg(past.root()).status();
        assert!(owned.unwrap().success());
        command = Command::new("setpriv");
        command.args(["--reuid", NOBODY, "./tollway"]);
    }
    command.current_dir(past.root()).args(["restore", "saved"]).args(DIR.split(' '));
    fs::set_permissions(past.path(""), Permissions::from_mode(0o500)).unwrap();
    let output = command.output().unwrap();
    fs::set_permissions(past.path(""), Permissions::from_mode(0o700)).unwrap();
    assert!(output.status.success(), "{output:?}");
    assert!(past.path("data/shares").join(share).exists());
    assert!(!past.files("data/blocks").is_empty());
}
