//! Validators that prune, and a follower that does not.

use std::{fs, path::Path, time::Duration};

use anyhow::{Result, ensure};
use tollway_client::Client;
use tollway_node::process::{Config, Retention};
use tollway_protocol::{AccountId, Code, Height};

use crate::trial::{MARKED, Trial};

const FOLLOWER: usize = 4;
const SHORT_RETENTION: [&str; 2] = ["--retention", "10s"];

const MISSING: &str = "tollway_history_missing_blocks";
const HELD: &str = "tollway_history_held_blocks";

/// What a validator logs when it votes without its history, since the chain needs it to.
const NEEDED: &str = "the chain stands still";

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

#[tokio::test(flavor = "multi_thread")]
async fn validators_keep_what_their_only_follower_misses_even_if_one_is_wiped() -> Result<()> {
    let arguments = ["--retention", "1s", "--followers", "1"];
    let mut trial = Trial::begin(3, &arguments).await?;
    trial.network.kill(FOLLOWER);
    let missed = trial.certified().plus(10);
    for node in 0..4 {
        // Further than a snapshot, after each of which a validator prunes.
        let is_held = async || trial.network.probe(node).count(HELD).await.unwrap_or(0);
        let is_pruned = async || trial.nodes[node].block(Height(1)).await.is_err();
        let has_expired = async || is_held().await > missed.0 + 40 || is_pruned().await;
        trial.network.until("the missed block has expired", has_expired).await?;
        ensure!(!is_pruned().await, "validator {node} has pruned what no follower holds");
    }

    wipe(&mut trial, 0).await?;
    let has_block = async || trial.nodes[0].block(missed).await.is_ok();
    trial.network.until("the wiped validator has it again", has_block).await?;

    trial.network.start(FOLLOWER)?;
    prunes(&trial, 0..4, missed).await?;
    trial.nodes[FOLLOWER].block_transfers(missed).await?;
    trial.audit().await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wiped_validator_says_that_it_votes_only_once_its_history_is_back() -> Result<()> {
    let mut trial = with_a_long_refill().await?;
    wipe(&mut trial, 0).await?;
    trial.network.wait_for(0, |status| status.voting).await?;
    let gaps = trial.nodes[0].status().await?.gaps;
    let log = trial.network.log(0);
    ensure!(log.contains("history has a gap"), "it skipped no block");
    ensure!(gaps.is_empty() || log.contains(NEEDED), "it votes, and lacks {gaps:?}");
    trial.audit().await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wiped_validator_votes_before_its_history_is_back_if_the_chain_needs_it() -> Result<()> {
    let mut trial = with_a_long_refill().await?;
    let times_needed = |trial: &Trial| trial.network.log(0).matches(NEEDED).count();
    let mut misses = 0;
    let before = loop {
        // The longer the chain, the more it will lack.
        trial.certifies(30).await?;
        let before = times_needed(&trial);
        wipe(&mut trial, 0).await?;
        let is_refilling = async || {
            let status = trial.nodes[0].status().await;
            status.is_ok_and(|status| status.voting || status.activity.contains("old blocks"))
        };
        trial.network.until("it waits for its history", is_refilling).await?;
        trial.crash(1).await?;
        // On a crowded machine it may have fetched most of them by now. This many take it five seconds.
        let missing = trial.network.probe(0).count(MISSING).await?;
        println!("it lacks {missing} blocks");
        if missing >= 100 {
            break before;
        }
        misses += 1;
        ensure!(misses < 5, "it never lacked enough blocks when the chain came to need it");
        trial.network.start(1)?;
        trial.recovers(0).await?;
        trial.recovers(1).await?;
    };
    trial
        .network
        .until("it says that it is needed", async || times_needed(&trial) > before)
        .await?;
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
    trial.network.wait_for(0, |status| status.voting).await?;
    ensure!(!trial.nodes[0].status().await?.gaps.is_empty(), "it has no gap");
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
