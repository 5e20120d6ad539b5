//! A `data` folder that is another node's, or has names in it that the node did not write.

use std::{fs, path::Path, process::Command};

use tempfile::tempdir;
use tollway_protocol::Height;
use tollway_rig::{
    funding::Funding,
    local::{LocalNetwork, Setup},
};

use crate::program::{exit_of, fail, network, running_network};

const FOLLOWER: usize = 4;

fn swap(network: &LocalNetwork, one: usize, other: usize) {
    let [one, other] = [one, other].map(|node| network.data_path(node));
    let between = one.with_extension("moved");
    for (from, to) in [(&one, &between), (&other, &one), (&between, &other)] {
        fs::rename(from, to).unwrap();
    }
}

/// Every name in the folder, with its size and the time of its last change.
fn listing(folder: &Path) -> String {
    let find = Command::new("find").arg(folder).args(["-printf", "%p %s %T@\n"]).output().unwrap();
    String::from_utf8(find.stdout).unwrap()
}

#[tokio::test]
async fn a_node_refuses_anothers_folder_before_it_changes_anything() {
    let root = tempdir().unwrap();
    let mut network = running_network(root.path(), "--followers 1").await;
    network.wait_for(FOLLOWER, |status| status.executed_height > Height(3)).await.unwrap();
    (0..=FOLLOWER).for_each(|node| network.kill(node));
    for other in [1, FOLLOWER] {
        swap(&network, 0, other);
        for node in [0, other] {
            let before = listing(&network.data_path(node));
            network.start(node).unwrap();
            let has_decided = async || {
                network.process(node).unwrap().exit().unwrap().is_some()
                    || network.probe(node).status().await.is_ok()
            };
            // The wait fails if the node stops, which is what it should do.
            drop(network.until("the node stops or serves", has_decided).await);
            assert!(network.probe(node).status().await.is_err(), "node {node} took the folder");
            assert_eq!(exit_of(network.process(node).unwrap()).await.code(), Some(1));
            assert!(network.log_tail(node).contains("belongs to node"));
            assert_eq!(listing(&network.data_path(node)), before);
            network.kill(node);
        }
        swap(&network, 0, other);
    }
    network.start_all().unwrap();
    network.wait_until_committing().await.unwrap();
}

#[tokio::test]
async fn a_follower_takes_over_a_copy_of_anothers_folder_once_its_label_is_removed() {
    let root = tempdir().unwrap();
    let mut network = network(root.path(), "--followers 2");
    (0..=FOLLOWER).for_each(|node| network.start(node).unwrap());
    network.wait_for(FOLLOWER, |status| status.executed_height > Height(3)).await.unwrap();
    (0..=FOLLOWER).for_each(|node| network.kill(node));
    let further = FOLLOWER + 1;
    fs::remove_dir_all(network.data_path(further)).unwrap();
    fs::rename(network.data_path(FOLLOWER), network.data_path(further)).unwrap();
    fs::remove_file(network.data_path(further).join("owner")).unwrap();
    network.start(further).unwrap();
    network.wait_for(further, |status| status.ordered_height >= Height(3)).await.unwrap();
}

#[tokio::test]
async fn a_validator_does_not_label_a_folder_that_has_anothers_journal() {
    let root = tempdir().unwrap();
    let mut network = network(root.path(), "");
    // The chain needs the votes of all three.
    (0..3).for_each(|node| network.start(node).unwrap());
    network.wait_until_committing().await.unwrap();
    (0..3).for_each(|node| network.kill(node));
    fs::remove_file(network.data_path(1).join("owner")).unwrap();
    swap(&network, 0, 1);
    network.start(0).unwrap();
    assert_eq!(exit_of(network.process(0).unwrap()).await.code(), Some(1));
    assert!(network.log_tail(0).contains("another validator's journal"));
    assert!(!network.data_path(0).join("owner").exists());
}

/// Two of four are restarted so, and the chain could not go on if both lost their journals.
#[tokio::test]
async fn stray_names_do_not_cost_a_validator_its_vote_journal() {
    let root = tempdir().unwrap();
    let mut network = running_network(root.path(), "").await;
    network.wait_until_committing().await.unwrap();
    (0..4).for_each(|node| network.kill(node));
    fs::create_dir_all(network.data_path(0).join("votes/lost+found")).unwrap();
    fs::create_dir_all(network.data_path(1).join("sync-probe")).unwrap();
    fs::write(network.data_path(0).join("votes/cafe"), "a note").unwrap();
    fs::write(network.data_path(1).join("sync-probe/notes.txt"), "a note").unwrap();
    network.start_all().unwrap();
    for node in [0, 1] {
        network.wait_for(node, |_| true).await.unwrap();
        assert!(!network.log(node).contains("the vote journal is damaged"), "node {node}");
    }
    let goal = network.wait_for(0, |_| true).await.unwrap().ordered_height.plus(5);
    network.wait_for(0, |status| status.voting && status.executed_height >= goal).await.unwrap();
}

/// The note that would show `data` to be old may be on the volume that is missing.
#[test]
fn a_validator_whose_progress_links_to_nothing_stops_before_it_votes() {
    let root = tempdir().unwrap();
    let (setup, funding) = (Setup { validators: 1, ..Setup::default() }, Funding::uniform(2, 1));
    let network = LocalNetwork::init(root.path(), &setup, &funding).unwrap();
    let link = network.folder().node_path(0).join("progress");
    std::os::unix::fs::symlink(root.path().join("unmounted/progress"), link).unwrap();
    fail(root.path(), "node --dir network/node-0", "mount its volume");
    assert!(!network.data_path(0).join("votes").exists());
}
