//! Real validators that keep only shares of their old blocks, under load.

use anyhow::{Result, ensure};
use tollway_client::{Client, Outcome};
use tollway_datadir::share_folder;
use tollway_protocol::Height;
use tollway_rig::local::TIMEOUT;

use crate::trial::{Trial, files_under};

const LIAR: usize = 3;

#[tokio::test(flavor = "multi_thread")]
async fn every_validator_loses_its_whole_disk_in_turn_beside_a_liar_that_keeps_nothing()
-> Result<()> {
    let mut trial = Trial::prepare(3, &["--retention", "1s"]).await?;
    for node in 0..4 {
        let mut arguments = vec!["node", "--segment-heights", "32"];
        if node == LIAR {
            arguments.extend(["--lie", "false-history", "--allies", "3"]);
        }
        trial.network.set_command(node, env!("CARGO_BIN_EXE_tollway-rig"), &arguments);
    }
    trial.network.start_all()?;
    trial.certifies(40).await?;
    let early = trial.certified();
    for node in 0..4 {
        let lowest = async || trial.network.probe(node).count("tollway_history_lowest_block").await;
        let has_pruned = async || lowest().await.is_ok_and(|lowest| lowest > early.0);
        trial.network.until("the early blocks have left the log", has_pruned).await?;
    }
    for node in 0..4 {
        trial.crash(node).await?;
        trial.network.erase(node)?;
        trial.network.start(node)?;
        let status = trial.shows(node, |status| status.voting && status.spare >= Some(1)).await?;
        ensure!(status.earliest_height == Some(Height(1)), "a disk is spare too soon: {status:?}");
        let shares = trial.network.folder().node_path(node).join(share_folder::FOLDER);
        ensure!(!files_under(&shares)?.is_empty(), "node {node} has no shares");
    }
    let mut paid = trial.clients.record.lock().outcomes.clone();
    paid.retain(|(_, outcome)| outcome.position().is_some());
    let (transfers, outcomes): (Vec<_>, Vec<_>) = paid.into_iter().unzip();
    for node in &trial.nodes[..LIAR] {
        // A client that is given what was paid already fetches and verifies each certificate.
        let client = Client::new(trial.spec.clone(), [node.url()])?;
        let again = client.deliver(&transfers, TIMEOUT).await;
        let are_alike =
            again.iter().map(Outcome::position).eq(outcomes.iter().map(Outcome::position));
        ensure!(are_alike, "{} lacks some of {} certificates", node.url(), transfers.len());
    }
    trial.network.export(0, &trial.root.path().join("from-shares"))?;
    trial.audit().await
}
