//! The note of a validator's last vote, on a volume whose syncs do not end.

use std::{fs, path::Path};

use tempfile::tempdir;
use tollway_rig::local::LocalNetwork;

use crate::program::{eventually, network, preload};

fn noted_view(network: &LocalNetwork, node: usize) -> Option<u64> {
    let note = fs::read_dir(network.folder().node_path(node).join("progress")).ok()?.next()?;
    fs::read_to_string(note.ok()?.path()).ok()?.split_whitespace().next()?.parse().ok()
}

fn start_with_hanging_syncs(root: &Path, network: &mut LocalNetwork, node: usize) {
    fs::write(root.join("hang"), "").unwrap();
    let mut command = network.command(node);
    command.env("LD_PRELOAD", preload(root, "hang_syncs"));
    command.env("HANG_PATH", "/progress").env("HANG_WHILE", root.join("hang"));
    network.start_as(node, command).unwrap();
}

/// With one validator down, every block has a vote of each of the others.
#[tokio::test]
async fn votes_are_noted_before_any_sync_ends_and_a_volume_that_hangs_is_reported() {
    let root = tempdir().unwrap();
    let (root, mut network) = (root.path(), network(root.path(), ""));
    (0..3).for_each(|node| network.start(node).unwrap());
    eventually("a vote is noted", async || noted_view(&network, 0)).await;
    assert!(network.terminate(0).await.unwrap().success());
    let at_stop = noted_view(&network, 0).unwrap();

    start_with_hanging_syncs(root, &mut network, 0);
    let is_later = async || noted_view(&network, 0).filter(|&view| view > at_stop);
    eventually("a vote of the new run is noted", is_later).await;

    let is_reported = async || {
        let status = network.probe(0).json::<tollway_protocol::api::Status>("/v1/status").await;
        status.ok().filter(|it| !it.voting && it.activity.starts_with("waiting for its disk"))
    };
    eventually("the status shows the hang", is_reported).await;
    let is_logged = async || network.log(0).contains("the volume of `progress` hangs");
    network.until("the log names the volume", is_logged).await.unwrap();

    let hung_at = network.wait_for(1, |_| true).await.unwrap().ordered_height;
    fs::remove_file(root.join("hang")).unwrap();
    network.wait_for(0, |it| it.voting && it.ordered_height > hung_at.plus(3)).await.unwrap();
}
