//! Validators lose `data`, or get an old copy of it, and keep the rest of their folders.

use std::{fs, ops::Range, path::PathBuf};

use anyhow::{Result, ensure};
use tollway_daemon::progress;

use crate::{
    disks::back_up,
    trial::{Trial, files_under},
};

/// What a validator logs when the note of its last vote shows a loss, and when that lasts.
const NOTICED: &str = "`data` was wiped or put back";
const STRANDED: &str = "waits for its operators";

#[tokio::test(flavor = "multi_thread")]
async fn validators_that_are_all_restored_wait_until_their_disks_are_back() -> Result<()> {
    let trial = Trial::begin(3, &[]).await?;
    let copies = (0..4).map(|node| back_up(&trial, node).map(Some)).collect::<Result<_>>()?;
    wait_for_operators(trial, 0..4, copies).await
}

#[tokio::test(flavor = "multi_thread")]
async fn wiped_validators_of_a_test_network_do_not_begin_again() -> Result<()> {
    wait_for_operators(Trial::begin(3, &[]).await?, 0..4, vec![None; 4]).await
}

/// Gives each of the nodes its copy or an empty folder, and later its own disk again.
async fn wait_for_operators(
    mut trial: Trial,
    nodes: Range<usize>,
    copies: Vec<Option<PathBuf>>,
) -> Result<()> {
    trial.certifies(15).await?;
    let latest = |trial: &Trial, node| trial.network.data_path(node).with_file_name("data-latest");
    nodes.clone().for_each(|node| trial.network.kill(node));
    for (node, copy) in nodes.clone().zip(copies) {
        fs::rename(trial.network.data_path(node), latest(&trial, node))?;
        if let Some(copy) = copy {
            fs::rename(copy, trial.network.data_path(node))?;
        }
    }
    trial.network.start_all()?;
    for node in nodes.clone() {
        let has_decided = async || {
            let status = trial.nodes[node].status().await;
            status.is_ok_and(|status| status.voting) || trial.network.log(node).contains(STRANDED)
        };
        trial.network.until("the validator gives up or votes", has_decided).await?;
        let status = trial.nodes[node].status().await?;
        ensure!(!status.voting && status.activity.contains("their operators"), "{status:?}");
        ensure!(!trial.is_ready(node).await, "node {node} is ready");
    }

    for node in nodes {
        trial.network.kill(node);
        fs::remove_dir_all(trial.network.data_path(node))?;
        fs::rename(latest(&trial, node), trial.network.data_path(node))?;
    }
    trial.network.start_all()?;
    trial.certifies(15).await?;
    trial.audit().await
}

#[tokio::test(flavor = "multi_thread")]
async fn one_restored_validator_notices_and_rejoins_by_itself() -> Result<()> {
    let mut trial = Trial::begin(3, &[]).await?;
    let copy = back_up(&trial, 0)?;
    trial.certifies(15).await?;
    trial.crash(0).await?;
    fs::remove_dir_all(trial.network.data_path(0))?;
    fs::rename(copy, trial.network.data_path(0))?;
    trial.network.start(0)?;
    trial.logs(0, NOTICED).await?;
    trial.is_needed(0).await?;
    trial.audit().await
}

/// Each round kills every validator, and then does one thing to the notes that loses no vote.
#[tokio::test(flavor = "multi_thread")]
async fn no_crash_and_no_missing_damaged_or_foreign_note_looks_like_a_restore() -> Result<()> {
    let mut trial = Trial::begin(3, &[]).await?;
    let folders =
        [0, 1, 2, 3].map(|node| trial.network.folder().node_path(node).join(progress::FOLDER));
    for round in ["crash", "missing", "damaged", "foreign", "crash"] {
        (0..4).for_each(|node| trial.network.kill(node));
        for (node, folder) in folders.iter().enumerate() {
            let notes = files_under(folder)?;
            ensure!(!notes.is_empty(), "validator {node} noted no vote before the {round} round");
            for note in notes {
                let neighbours = folders[(node + 1) % 4].join(note.file_name().unwrap_or_default());
                match round {
                    "missing" => fs::remove_file(note)?,
                    "damaged" => fs::write(note, "9".repeat(200))?,
                    "foreign" if !neighbours.exists() => drop(fs::copy(note, neighbours)?),
                    _ => {}
                }
            }
        }
        trial.network.start_all()?;
        trial.certifies(10).await?;
        for (node, folder) in folders.iter().enumerate() {
            trial.recovers(node).await?;
            let is_noted = async || files_under(folder).is_ok_and(|it| !it.is_empty());
            trial.network.until("a vote is noted", is_noted).await?;
            ensure!(
                !trial.network.log(node).contains(NOTICED),
                "node {node}, in the {round} round"
            );
        }
    }
    trial.audit().await
}
