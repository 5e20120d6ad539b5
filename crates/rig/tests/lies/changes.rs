//! What `change submit` can know of a liar.

use std::process::Command;

use tollway_protocol::api::Epochs;
use tollway_rig::{
    funding::Funding,
    local::{self, LocalNetwork, Setup},
};

/// `journal/bugs/bug-liar-says-that-it-votes.md` says why no check can refuse it.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the chain depends on the liar")]
async fn known_bug_a_removal_is_refused_beside_a_liar_that_says_it_votes() {
    let root = tempfile::tempdir().unwrap();
    let setup = Setup { block_interval_ms: 100, ..Setup::default() };
    let mut network = LocalNetwork::init(root.path(), &setup, &Funding::uniform(10, 1000)).unwrap();
    let lie = ["node", "--lie", "no-votes", "--allies", "3"];
    network.set_command(3, env!("CARGO_BIN_EXE_tollway-rig"), &lie);
    network.start_all().unwrap();
    network.wait_until_committing().await.unwrap();

    let is_recorded = async || {
        let mut change = Command::new(local::tollway().unwrap());
        change.args(["change", "--remove", "0", "--timeout", "10s", "--dir"]);
        change.arg(network.folder().path()).output().unwrap();
        let Ok(answer) = network.probe(1).get("/v1/epochs").await else { return false };
        // The first change appoints the operators.
        answer.json().await.is_ok_and(|Epochs { epochs, .. }| epochs.len() > 2)
    };
    let recorded = network.until("the removal is recorded", is_recorded).await;
    assert!(recorded.is_err(), "the chain depends on the liar");
}
