//! Validators that prune, and a follower that does not.

use std::fs;

use anyhow::{Result, ensure};
use tollway_client::Client;
use tollway_protocol::{AccountId, Code, Height};

use crate::trial::{MARKED, Trial};

const FOLLOWER: usize = 4;
const SHORT_RETENTION: [&str; 2] = ["--retention", "10s"];

async fn prunes(
    trial: &Trial,
    nodes: impl IntoIterator<Item = usize>,
    height: Height,
) -> Result<()> {
    for node in nodes {
        let is_pruned = async || {
            let block = trial.nodes[node].block(height).await;
            block.is_err_and(|error| error.code() == Some(Code::Pruned))
        };
        trial.network.until("the block is pruned", is_pruned).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_behind_all_that_its_peers_keep_fetches_a_snapshot() -> Result<()> {
    let mut trial = Trial::begin(3, &SHORT_RETENTION).await?;
    trial.crash(0).await?;
    prunes(&trial, 1..4, trial.certified().plus(10)).await?;
    trial.network.start(0)?;
    trial.logs(0, "fetched a snapshot").await?;
    trial.is_needed(0).await?;
    trial.audit().await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wiped_validator_recovers_from_peers_that_have_pruned() -> Result<()> {
    let mut trial = Trial::begin(3, &SHORT_RETENTION).await?;
    prunes(&trial, 0..4, Height(1)).await?;
    trial.crash(0).await?;
    fs::remove_dir_all(trial.network.data_path(0))?;
    trial.network.start(0)?;
    trial.logs(0, "fetched a snapshot").await?;
    trial.recovers(0).await?;

    // What it fetched must be enough to restart from, with the chain waiting for it.
    trial.crash(1).await?;
    trial.crash(0).await?;
    trial.network.start(0)?;
    trial.recovers(0).await?;
    trial.certifies(15).await?;
    trial.network.start(1)?;
    trial.audit().await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_takes_transfers_and_keeps_what_validators_prune() -> Result<()> {
    let mut trial = Trial::begin(3, &[SHORT_RETENTION, ["--followers", "1"]].concat()).await?;
    trial.network.kill(FOLLOWER);
    trial.certifies(25).await?;
    trial.network.start(FOLLOWER)?;
    trial
        .network
        .until("the follower answers", async || trial.answers(FOLLOWER, MARKED).await)
        .await?;

    let client = Client::new(trial.spec.clone(), [trial.nodes[FOLLOWER].url()])?;
    let transfer = trial.clients.sign(MARKED, AccountId(2), 500);
    let outcomes = trial.clients.deliver_through(&client, vec![transfer]).await;
    ensure!(outcomes[0].position().is_some(), "through the follower: {outcomes:?}");

    prunes(&trial, 0..4, trial.certified()).await?;
    let status = trial.nodes[FOLLOWER].status().await?;
    ensure!(!status.voting && status.validator.is_none(), "{status:?}");
    ensure!(status.earliest_height.is_some_and(|height| height <= Height(1)), "{status:?}");
    trial.audit().await
}
