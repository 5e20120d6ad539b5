//! Blocks that are not sealed yet. Validators that the rig leaves without shares stand for peers that lack old ones.

use std::{fs, path::Path, time::Duration};

use anyhow::{Result, ensure};
use tollway_client::Client;
use tollway_daemon::{Config, Retention};
use tollway_protocol::{AccountId, Code, Height};

use crate::trial::{MARKED, Trial};

const FOLLOWER: usize = 4;
const SHORT_RETENTION: [&str; 2] = ["--retention", "10s"];

const MISSING: &str = "tollway_history_missing_blocks";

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

/// One follower keeps everything, until it loses its disk. The other is the rig's, which prunes by age, and so
/// shows when the validators would have.
#[tokio::test(flavor = "multi_thread")]
async fn no_setting_and_no_series_of_wipes_loses_a_block() -> Result<()> {
    let mut trial = Trial::prepare(3, &["--followers", "2"]).await?;
    let configure = |trial: &Trial, node, retention: &str, first_height| {
        let folder = trial.network.folder().node_path(node);
        let mut config = Config::read(&folder)?;
        (config.history.retention, config.history.first_height) =
            (retention.parse()?, first_height);
        config.write(&folder)
    };
    for (node, retention) in ["1s", "1s", "5s", "forever", "forever", "1s"].iter().enumerate() {
        configure(&trial, node, retention, Height(1))?;
    }
    trial.network.set_command(FOLLOWER + 1, env!("CARGO_BIN_EXE_tollway-rig"), &["node"]);
    trial.network.start_all()?;
    trial.certifies(30).await?;
    let early = trial.certified();
    prunes(&trial, [FOLLOWER + 1], early).await?;
    trial.logs(FOLLOWER + 1, "deleting blocks once they are older than 1 second").await?;

    trial.network.kill(FOLLOWER);
    fs::remove_dir_all(trial.network.data_path(FOLLOWER))?;
    for node in 0..4 {
        configure(&trial, node, "1s", trial.certified())?;
        wipe(&mut trial, node).await?;
        trial.recovers(node).await?;
        let status = trial.shows(node, |status| status.spare >= Some(1)).await?;
        ensure!(status.earliest_height == Some(Height(1)), "a disk is spare too soon: {status:?}");
    }
    trial.network.start(FOLLOWER)?;
    let has_early = async || trial.nodes[FOLLOWER].block_transfers(early).await.is_ok();
    trial.network.until("the wiped follower has the early block again", has_early).await?;
    trial.audit().await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wiped_validator_votes_before_its_history_is_back_and_no_disk_is_spare_until_it_is()
-> Result<()> {
    let mut trial = with_a_long_refill().await?;
    let mut misses = 0;
    loop {
        wipe(&mut trial, 0).await?;
        let status = trial.shows(0, |status| status.voting).await?;
        ensure!(status.gaps.is_empty() || status.spare < Some(1), "{status:?}");
        let whole = trial.shows(0, |status| status.spare >= Some(1)).await?;
        ensure!(whole.gaps.is_empty() && whole.spare == Some(1), "{whole:?}");
        if !status.gaps.is_empty() {
            break;
        }
        // On a crowded machine it may have fetched them all before it was seen to vote.
        misses += 1;
        ensure!(misses < 5, "it never voted while it lacked blocks");
    }
    ensure!(trial.network.probe(0).count(MISSING).await? == 0);
    trial.crash(1).await?;
    trial.shows(0, |status| status.spare == Some(0)).await?;
    trial.certifies(5).await?;
    trial.network.start(1)?;
    trial.audit().await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gap_that_nobody_can_fill_keeps_no_validator_from_voting() -> Result<()> {
    let mut trial = Trial::begin(3, &["--retention", "1s"]).await?;
    prunes(&trial, 0..4, Height(1)).await?;
    let folder = trial.network.folder().node_path(0);
    let mut config = Config::read(&folder)?;
    config.history.retention = Retention::Forever;
    config.write(&folder)?;
    wipe(&mut trial, 0).await?;
    trial.shows(0, |status| status.voting).await?;
    let status = trial.shows(0, |status| status.spare.is_some()).await?;
    ensure!(!status.gaps.is_empty() && status.spare < Some(0), "{status:?}");
    Ok(())
}

async fn wipe(trial: &mut Trial, node: usize) -> Result<()> {
    trial.crash(node).await?;
    fs::remove_dir_all(trial.network.data_path(node))?;
    trial.network.start(node)
}

/// A long chain on slow links, so that fetching its old blocks takes many seconds.
async fn with_a_long_refill() -> Result<Trial> {
    let mut trial = Trial::prepare(3, &[]).await?;
    let rig = Path::new(env!("CARGO_BIN_EXE_tollway-rig"));
    trial.network.set_round_trip(rig, Duration::ZERO)?;
    trial.network.start_all()?;
    trial.certifies(200).await?;
    trial.network.set_round_trip(rig, Duration::from_millis(100))?;
    Ok(trial)
}

/// These validators delete blocks by their age and keep no shares, as those of release 0.1.0 did.
#[tokio::test(flavor = "multi_thread")]
async fn a_follower_keeps_the_only_copy_of_a_block_whatever_its_retention() -> Result<()> {
    let mut trial = Trial::begin(3, &["--followers", "1", "--retention", "1s"]).await?;
    let early = trial.certified();
    prunes(&trial, 0..4, early).await?;

    trial.network.kill(FOLLOWER);
    let folder = trial.network.folder().node_path(FOLLOWER);
    let mut config = Config::read(&folder)?;
    config.history.retention = "1s".parse()?;
    config.write(&folder)?;
    trial.network.start(FOLLOWER)?;
    // It prunes after every 20.
    let goal = trial.certified().plus(100);
    trial.network.wait_for(FOLLOWER, |status| status.executed_height >= goal).await?;
    trial.nodes[FOLLOWER].block_transfers(early).await?;
    trial.audit().await
}
