//! More than f validators lose their data at once, which could start a second chain.

use std::{fs, ops::Range, path::PathBuf, process::Command, time::Duration};

use anyhow::{Result, ensure};
use reqwest::StatusCode;
use serde_json::{Value, json};
use tempfile::TempDir;
use tollway_client::{Client, Outcome};
use tollway_daemon::Config;
use tollway_datadir::last_state;
use tollway_node::Choice;
use tollway_protocol::{AccountId, Amount, Hash, Height, Payee, SignedTransfer, encode, stream};
use tollway_rig::{
    funding::Funding,
    local::{LocalNetwork, Process, Setup, TIMEOUT},
};

use crate::trial::files_under;

const VALIDATORS: Range<usize> = 0..4;
const FOLLOWER: usize = 4;

/// It opens with nothing, and is paid on the first chain.
const PAYEE: AccountId = AccountId(2);

/// What a validator says of itself while it may not vote because it has lost votes.
const FENCED: &str = "in which it may have voted";

const ABANDONED_PROOFS: &str = "tollway_abandoned_chain_proofs_total";

/// Validators that keep a few seconds of blocks.
const BRIEF: &str = "--snapshot-interval 100ms --retention 1s --lifetime-ms 3000";

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_keeps_wiped_validators_from_beginning_again() -> Result<()> {
    let mut nodes = Nodes::begin("--followers 1").await?;
    for restarts_follower in [false, true] {
        let top = nodes.height(FOLLOWER).await?;
        nodes.wipe(VALIDATORS)?;
        if restarts_follower {
            nodes.network.kill(FOLLOWER);
            nodes.network.start(FOLLOWER)?;
            nodes.network.wait_for(FOLLOWER, |_| true).await?;
        }
        nodes.network.start_all()?;
        nodes.stay_at(top, 4).await?;
    }
    nodes.end()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_keeps_validators_on_old_disks_from_going_on() -> Result<()> {
    let mut nodes = Nodes::begin("--followers 1").await?;
    let copies = nodes.back_up_validators()?;
    nodes.grow(FOLLOWER, 30).await?;
    let top = nodes.height(FOLLOWER).await?;
    nodes.restore_validators(copies)?;
    nodes.network.start_all()?;
    // One that did not sign the follower's last finalization may find nothing wrong with its disk.
    nodes.stay_at(top, 3).await?;
    nodes.end()
}

#[tokio::test(flavor = "multi_thread")]
async fn validators_that_kept_their_blocks_but_lost_their_votes_do_not_begin_again() -> Result<()> {
    let mut nodes = Nodes::begin("--snapshot-interval 1h").await?;
    let top = nodes.height(0).await?;
    nodes.grow(0, 5).await?;
    VALIDATORS.for_each(|node| nodes.network.kill(node));
    for node in VALIDATORS {
        fs::remove_dir_all(nodes.network.data_path(node).join("votes"))?;
    }
    nodes.network.start_all()?;
    nodes.stay_at(top, 4).await?;
    nodes.end()
}

/// No later disk is left, so the operators give up the later payment.
#[tokio::test(flavor = "multi_thread")]
async fn validators_that_know_their_data_is_old_go_on_only_after_a_choice() -> Result<()> {
    let mut nodes = Nodes::begin("").await?;
    let copies = nodes.back_up_validators()?;
    nodes.pay(PAYEE, 1).await?;
    VALIDATORS.for_each(|node| nodes.network.kill(node));
    for (node, copy) in VALIDATORS.zip(copies) {
        fs::remove_dir_all(nodes.network.data_path(node))?;
        fs::rename(copy, nodes.network.data_path(node))?;
    }
    nodes.network.start_all()?;
    nodes.stay_at(Height(1), 4).await?;
    let choice = nodes.choice_of_last_block(1, VALIDATORS).await?;
    for node in VALIDATORS {
        nodes.network.kill(node);
        nodes.configure(node, choice)?;
    }
    nodes.network.start_all()?;
    nodes.pay(PAYEE, 1).await?;
    nodes.has_paid(VALIDATORS, 2).await?;
    nodes.end()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_that_meets_a_shorter_chain_keeps_its_own() -> Result<()> {
    let mut nodes = Nodes::begin("--followers 1").await?;
    nodes.grow(FOLLOWER, 60).await?;
    let own = nodes.set_aside(FOLLOWER).await?;
    nodes.wipe(VALIDATORS)?;
    nodes.start_and_reach(VALIDATORS, Height(2)).await?;
    nodes.bring_back(FOLLOWER, &own).await?;
    nodes.end()
}

/// The other chain is so far ahead, and so busy, that its snapshot is the quickest way to follow it.
#[tokio::test(flavor = "multi_thread")]
async fn a_follower_that_meets_a_longer_chain_keeps_its_own() -> Result<()> {
    let mut nodes = Nodes::begin("--followers 1 --snapshot-interval 500ms").await?;
    let own = nodes.set_aside(FOLLOWER).await?;
    nodes.wipe(VALIDATORS)?;
    nodes.start_and_reach(VALIDATORS, Height(own.len() as u64 + 10)).await?;
    for _ in 0..10 {
        nodes.pay(AccountId(3), 20).await?;
    }
    nodes.bring_back(FOLLOWER, &own).await?;
    nodes.end()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_knows_a_longer_chain_that_has_pruned_every_height_they_share() -> Result<()> {
    let brief = "--followers 2 --snapshot-interval 100ms --retention 1s --lifetime-ms 3000";
    let mut nodes = Nodes::begin(brief).await?;
    let own = nodes.set_aside(FOLLOWER).await?;
    let spare = FOLLOWER + 1;
    nodes.wipe(spare..spare + 1)?;
    nodes.wipe(VALIDATORS)?;
    nodes.network.start(spare)?;
    nodes.start_and_reach(VALIDATORS, Height(1)).await?;
    for node in VALIDATORS {
        let earliest = async || nodes.status(node).await["earliest_height"].as_u64();
        let has_pruned = async || earliest().await > Some(own.len() as u64 + 20);
        nodes.network.until("the validator prunes", has_pruned).await?;
    }
    nodes.network.kill(spare);
    nodes.bring_back(FOLLOWER, &own).await?;
    nodes.end()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_refuses_an_earlier_chains_backup_below_a_gap() -> Result<()> {
    refuses_a_backup_from_before(Restart::FromGenesis).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_refuses_a_forks_backup_below_a_gap() -> Result<()> {
    refuses_a_backup_from_before(Restart::FromOldDisks).await
}

enum Restart {
    FromGenesis,
    FromOldDisks,
}

async fn refuses_a_backup_from_before(restart: Restart) -> Result<()> {
    let brief = "--followers 1 --snapshot-interval 100ms --retention 1s --lifetime-ms 3000";
    let mut nodes = Nodes::begin(brief).await?;
    let copies = nodes.back_up_validators()?;
    nodes.grow(FOLLOWER, 30).await?;
    nodes.network.kill(FOLLOWER);
    let (data, old_top) = (nodes.network.data_path(FOLLOWER), nodes.height(0).await?);
    let backup = data.with_file_name("backup");
    fs::rename(&data, &backup)?;
    match restart {
        Restart::FromGenesis => nodes.wipe(VALIDATORS)?,
        Restart::FromOldDisks => nodes.restore_validators(copies)?,
    }
    nodes.start_and_reach(0..FOLLOWER + 1, Height(1)).await?;
    for node in VALIDATORS {
        let earliest = async || nodes.status(node).await["earliest_height"].as_u64();
        let has_pruned = async || earliest().await > Some(old_top.0 + 20);
        nodes.network.until("the validator prunes", has_pruned).await?;
    }
    let top = nodes.height(0).await?;
    nodes.wipe(FOLLOWER..FOLLOWER + 1)?;
    nodes.start_and_reach(FOLLOWER..FOLLOWER + 1, top.plus(20)).await?;
    nodes.network.kill(FOLLOWER);

    ensure!(Command::new("cp").arg("-a").arg(backup.join("blocks")).arg(&data).status()?.success());
    nodes.network.start(FOLLOWER)?;
    let goes_on = nodes.network.wait_for(FOLLOWER, |status| status.executed_height > top.plus(200));
    ensure!(goes_on.await.is_err(), "it serves both chains as one");
    let log = nodes.network.log(FOLLOWER);
    ensure!(log.contains("of another chain than its newest blocks"), "{log}");
    nodes.network.kill(FOLLOWER);
    nodes.grow(0, 5).await?;
    nodes.end()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_keeps_its_chain_when_validators_on_old_disks_went_another_way() -> Result<()> {
    let mut nodes = Nodes::begin("--followers 1 --snapshot-interval 1h").await?;
    let copies = nodes.back_up_validators()?;
    nodes.grow(FOLLOWER, 15).await?;
    let own = nodes.set_aside(FOLLOWER).await?;
    nodes.restore_validators(copies)?;
    nodes.start_and_reach(VALIDATORS, Height(own.len() as u64 + 5)).await?;
    nodes.bring_back(FOLLOWER, &own).await?;
    nodes.end()
}

/// With no blocks it has nothing to halt for, and follows the other chain.
#[tokio::test(flavor = "multi_thread")]
async fn a_follower_that_lost_its_blocks_keeps_no_statements_of_another_chain() -> Result<()> {
    let mut nodes = Nodes::begin("--followers 1 --snapshot-interval 1h").await?;
    let copies = nodes.back_up_validators()?;
    nodes.pay(PAYEE, 1).await?;
    let path = format!("/v1/accounts/{PAYEE}/statement");
    let lines = async |nodes: &Nodes| {
        let statement = nodes.network.probe(FOLLOWER).json::<Value>(&path).await.ok()?;
        Some(statement["lines"].as_array()?.len())
    };
    nodes.network.until("the payment is entered", async || lines(&nodes).await == Some(2)).await?;
    nodes.network.terminate(FOLLOWER).await?;
    fs::remove_dir_all(nodes.network.data_path(FOLLOWER).join("blocks"))?;
    // It would halt for the proof of a slice too. There is none if the payment came just in time for a close.
    _ = fs::remove_dir_all(nodes.network.data_path(FOLLOWER).join("open"));
    nodes.restore_validators(copies)?;
    nodes.start_and_reach(0..FOLLOWER + 1, Height(1)).await?;
    let has_answered = async || {
        let lines = lines(&nodes).await;
        assert_ne!(lines, Some(2), "it shows the other chain's payment");
        lines.is_some()
    };
    nodes.network.until("it gives a statement", has_answered).await?;
    nodes.end()
}

/// The two chains share their first blocks, so the proof of block 1 does not tell them apart.
#[tokio::test(flavor = "multi_thread")]
async fn a_validator_knows_a_fork_whose_other_branch_has_pruned_every_height_they_share()
-> Result<()> {
    let (mut nodes, top) = fork_and_prune().await?;
    nodes.halts_on_its_return(3, top.plus(10)).await?;
    nodes.end()
}

/// With nothing to tell the chains apart by, it waits. One validator that has the headers ends that.
#[tokio::test(flavor = "multi_thread")]
async fn a_validator_joins_no_pruned_fork_though_no_peer_remembers_its_beginning() -> Result<()> {
    let (mut nodes, top) = fork_and_prune().await?;
    (0..3).for_each(|node| nodes.network.kill(node));
    let headers = [0, 1, 2].map(|node| nodes.network.data_path(node).join("headers"));
    headers.iter().try_for_each(|folder| fs::rename(folder, folder.with_file_name("away")))?;
    nodes.start_and_reach(0..3, top).await?;
    nodes.network.start(3)?;
    let has_joined = async || nodes.height(3).await.is_ok_and(|height| height > top.plus(10));
    let has_decided = async || {
        let status = nodes.status(3).await;
        status["activity"].as_str().is_some_and(|it| it.contains("no peer has the headers"))
            || status["conflicting_chain"] == true
            || has_joined().await
    };
    nodes.network.until("the node waits, halts or goes on", has_decided).await?;
    ensure!(!has_joined().await, "node 3 has joined the other chain");
    nodes.refuses_balances(3).await?;

    [0, 3].into_iter().for_each(|node| nodes.network.kill(node));
    fs::remove_dir_all(&headers[0])?;
    fs::rename(headers[0].with_file_name("away"), &headers[0])?;
    nodes.network.start(0)?;
    nodes.halts_on_its_return(3, top.plus(10)).await?;
    nodes.end()
}

/// Validator 3 is stopped at about the height returned. The others go on from old disks, and prune it.
async fn fork_and_prune() -> Result<(Nodes, Height)> {
    let mut nodes = Nodes::begin(BRIEF).await?;
    let copies = nodes.back_up_validators()?;
    nodes.grow(3, 15).await?;
    nodes.network.kill(3);
    let top = nodes.height(0).await?;
    let old_term = nodes.network.probe(0).full_status().await?.term;
    nodes.wipe(0..3)?;
    for (node, copy) in (0..3).zip(copies) {
        fs::rename(copy, nodes.network.data_path(node))?;
    }
    nodes.start_and_reach(0..3, Height(1)).await?;
    // A branch that is behind in views gives itself away. A stall ends a term.
    let mut stall = Duration::from_secs(1);
    while nodes.network.probe(0).full_status().await?.term <= old_term + 1 {
        ensure!(stall < TIMEOUT, "no stall ends a term");
        nodes.network.pause(1)?;
        tokio::time::sleep(stall).await;
        nodes.network.resume(1)?;
        nodes.grow(0, 3).await?;
        stall += Duration::from_millis(500);
    }
    nodes.prune_beyond(0..3, nodes.height(0).await?.max(top.plus(20))).await?;
    Ok((nodes, top))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_that_missed_the_choice_of_another_chain_does_not_join_it() -> Result<()> {
    let mut nodes = Nodes::begin(BRIEF).await?;
    nodes.network.kill(3);
    let top = nodes.height(0).await?;
    nodes.wipe(0..3)?;
    nodes.start_and_reach(0..3, top.plus(10)).await?;
    nodes.network.kill(2);
    let choice = nodes.choice_of_last_block(1, 0..2).await?;
    for node in VALIDATORS {
        nodes.network.kill(node);
        nodes.configure(node, choice)?;
    }
    nodes.start_and_reach(0..3, Height(1)).await?;
    nodes.prune_beyond(0..3, choice.height.plus(10)).await?;
    nodes.halts_on_its_return(3, top.plus(10)).await?;
    nodes.end()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_that_finds_another_chains_snapshot_in_its_folder_halts() -> Result<()> {
    let mut nodes = Nodes::begin("--snapshot-interval 100ms").await?;
    let (snapshots, foreign) =
        (nodes.network.data_path(3).join("snapshots"), nodes.root.path().join("foreign"));
    // One is begun only when the one before is whole.
    let has_two = async || files_under(&snapshots).is_ok_and(|files| files.len() >= 2);
    nodes.network.until("a snapshot is saved", has_two).await?;
    let top = nodes.height(3).await?;
    nodes.network.kill(3);
    fs::rename(&snapshots, &foreign)?;
    nodes.wipe(VALIDATORS)?;
    nodes.start_and_reach(VALIDATORS, top.plus(10)).await?;
    let own = nodes.set_aside(3).await?;
    VALIDATORS.for_each(|node| nodes.network.kill(node));
    fs::create_dir_all(&snapshots).and_then(|()| fs::remove_dir_all(&snapshots))?;
    fs::rename(&foreign, &snapshots)?;
    let folder = nodes.network.folder().node_path(3);
    let exported = tokio::task::spawn_blocking(move || last_state_of(&folder)).await?;
    let refusal = exported.err().map(|error| error.to_string()).unwrap_or_default();
    ensure!(refusal.contains("of another chain"), "the export says {refusal:?}");

    nodes.network.start(3)?;
    nodes.network.wait_for(3, |_| true).await?;
    // It is alone, so only its own files can make it halt.
    let has_halted = async || nodes.status(3).await["conflicting_chain"] == true;
    nodes.network.until("it halts on the snapshot", has_halted).await?;
    nodes.keeps(3, &own).await?;
    ensure!(nodes.network.probe(3).count(r#"tollway_events_total{kind="divergence"}"#).await? == 0);
    nodes.end()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_that_is_ahead_of_a_nodes_blocks_is_not_exported() -> Result<()> {
    let mut nodes = Nodes::begin("--snapshot-interval 100ms").await?;
    nodes.network.kill(3);
    let goal = nodes.height(0).await?.plus(10);
    let [own, others] = [3, 0].map(|node| nodes.network.data_path(node).join("snapshots"));
    // One is begun only when the one before is whole, and files are named by height.
    let is_ahead = |file: &&PathBuf| **file > others.join(format!("{:016x}", goal.0));
    let has_two =
        async || files_under(&others).is_ok_and(|it| it.iter().filter(is_ahead).count() > 1);
    nodes.network.until("a later snapshot is saved", has_two).await?;
    VALIDATORS.for_each(|node| nodes.network.kill(node));
    fs::create_dir_all(&own).and_then(|()| fs::remove_dir_all(&own))?;
    fs::rename(&others, &own)?;
    let folder = nodes.network.folder().node_path(3);
    let exported = tokio::task::spawn_blocking(move || last_state_of(&folder)).await?;
    let refusal = exported.err().map(|error| error.to_string()).unwrap_or_default();
    ensure!(refusal.contains("ahead of this node's blocks"), "the export says {refusal:?}");
    nodes.end()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_that_meets_another_chain_keeps_its_own() -> Result<()> {
    let mut nodes = Nodes::begin("").await?;
    let own = nodes.set_aside(3).await?;
    nodes.wipe(0..3)?;
    nodes.start_and_reach(0..3, Height(own.len() as u64 + 5)).await?;
    nodes.bring_back(3, &own).await?;
    nodes.end()
}

/// Its engine is running when the other chain's certificates arrive, in views close to its own.
#[tokio::test(flavor = "multi_thread")]
async fn a_validator_that_resumes_among_another_chain_halts() -> Result<()> {
    let mut nodes = Nodes::begin("").await?;
    let own = nodes.hashes(3).await?;
    nodes.network.pause(3)?;
    nodes.wipe(0..3)?;
    (0..3).try_for_each(|node| nodes.network.start(node))?;
    nodes.network.wait_for(0, |status| status.ordered_height.0 >= own.len() as u64 / 2).await?;
    nodes.network.resume(3)?;
    for node in VALIDATORS {
        nodes.halts(node).await?;
    }
    nodes.keeps(3, &own).await?;
    nodes.end()
}

/// The chain given up is the longer, so its proofs have later views and greater heights.
#[tokio::test(flavor = "multi_thread")]
async fn after_a_choice_the_other_chain_is_reported_and_halts_only_the_node_that_has_it()
-> Result<()> {
    let mut nodes = Nodes::begin("--snapshot-interval 500ms").await?;
    nodes.grow(3, 150).await?;
    let abandoned = nodes.set_aside(3).await?;
    nodes.wipe(0..3)?;
    nodes.start_and_reach(0..3, Height(2)).await?;
    nodes.pay(PAYEE, 2).await?;
    nodes.network.start(3)?;
    let choice = nodes.choose_once_halted(1, 0..3).await?;
    ensure!(choice.height.0 < abandoned.len() as u64);

    // Validator 3 has not heard of the choice, and shows its chain to all from the start.
    nodes.network.start_all()?;
    nodes.pay(PAYEE, 1).await?;
    for node in 0..3 {
        let shown = async || nodes.network.probe(node).count(ABANDONED_PROOFS).await;
        nodes.network.until("it is reported", async || shown().await.is_ok_and(|n| n > 0)).await?;
        let is_logged = async || nodes.network.log(node).contains("proof of the abandoned chain");
        nodes.network.until("it is logged", is_logged).await?;
    }
    nodes.halts(3).await?;
    nodes.has_paid(0..3, 3).await?;

    // As from a backup: it is not halted when it starts, and offers its finalizations and votes.
    nodes.network.kill(3);
    fs::remove_dir_all(nodes.network.data_path(3).join("conflict"))?;
    (0..3).for_each(|node| nodes.network.kill(node));
    nodes.network.start_all()?;
    nodes.halts(3).await?;
    nodes.pay(PAYEE, 1).await?;
    nodes.has_paid(0..3, 4).await?;

    nodes.network.kill(3);
    nodes.configure(3, choice)?;
    nodes.refuses_to_start(3).await?;
    nodes.wipe(3..4)?;
    nodes.network.start(3)?;
    nodes.network.wait_for(3, |status| status.voting).await?;
    nodes.network.kill(0);
    nodes.pay(PAYEE, 1).await?;
    nodes.has_paid(1..4, 5).await?;
    ensure!(nodes.network.probe(3).block(choice.height).await?.hash == choice.hash);
    nodes.end()
}

/// The validators have pruned the blocks that both chains share, and their follower is on the other.
#[tokio::test(flavor = "multi_thread")]
async fn a_choice_keeps_the_history_that_only_the_other_chains_follower_has() -> Result<()> {
    let (mut nodes, shared, choice) = choose_against_the_follower(false).await?;
    let successor = FOLLOWER + 1;
    let is_whole = async || {
        let status = nodes.status(successor).await;
        status["ordered_height"].as_u64() > Some(choice.height.0) && status["gaps"] == json!([])
    };
    nodes.network.until("the new follower has no gap", is_whole).await?;
    nodes.network.kill(FOLLOWER);
    nodes.keeps(successor, &shared).await?;
    ensure!(nodes.network.probe(successor).block(choice.height).await?.hash == choice.hash);
    for node in VALIDATORS {
        let is_open = async || nodes.status(node).await["lane_open"] == true;
        nodes.network.until("the lane is open", is_open).await?;
    }
    nodes.pay(PAYEE, 1).await?;
    nodes.has_paid(successor..successor + 1, 2).await?;
    nodes.end()
}

/// Nobody has the blocks just above the shared ones, so no child leads down to those.
#[tokio::test(flavor = "multi_thread")]
async fn a_choice_keeps_the_shared_history_though_the_chosen_chain_has_lost_its_beginning()
-> Result<()> {
    let (mut nodes, shared, _) = choose_against_the_follower(true).await?;
    let successor = FOLLOWER + 1;
    let has_shared = async || {
        let status = nodes.status(successor).await;
        status["gaps"][0]["first_height"].as_u64() > Some(shared.len() as u64)
    };
    nodes.network.until("the shared blocks are fetched", has_shared).await?;
    nodes.network.kill(FOLLOWER);
    let probe = nodes.network.probe(successor);
    for (height, hash) in (1..).map(Height).zip(shared) {
        nodes
            .network
            .until("the block is served", async || probe.block(height).await.is_ok())
            .await?;
        ensure!(probe.block(height).await?.hash == hash, "block {height} has changed");
    }
    nodes.end()
}

/// Validators that prune go back to old disks, and their chain is chosen. As the guide says, the follower
/// stays halted, and a new one is started. Returns the hashes of some blocks that only the former has.
async fn choose_against_the_follower(prunes_past_fork: bool) -> Result<(Nodes, Vec<Hash>, Choice)> {
    let mut nodes = Nodes::begin(&format!("--followers 2 {BRIEF}")).await?;
    let (shared, successor) = (nodes.hashes(FOLLOWER).await?, FOLLOWER + 1);
    nodes.wipe(successor..successor + 1)?;
    nodes.prune_for_good().await?;
    let copies = nodes.back_up_validators()?;
    nodes.grow(FOLLOWER, 30).await?;
    let top = nodes.height(FOLLOWER).await?;
    nodes.network.kill(FOLLOWER);
    nodes.restore_validators(copies)?;
    nodes.start_and_reach(VALIDATORS, top).await?;
    if prunes_past_fork {
        nodes.network.start(successor)?;
        nodes.prune_for_good().await?;
        nodes.wipe(successor..successor + 1)?;
    }
    nodes.network.start(FOLLOWER)?;
    let choice = nodes.choose_once_halted(1, VALIDATORS).await?;
    nodes.configure(successor, choice)?;
    nodes.network.start_all()?;
    Ok((nodes, shared, choice))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_fork_after_a_choice_halts_every_node_until_the_next_choice() -> Result<()> {
    let mut nodes = Nodes::begin("--followers 1 --snapshot-interval 1h").await?;
    nodes.wipe(VALIDATORS)?;
    nodes.network.kill(FOLLOWER);
    nodes.start_and_reach(VALIDATORS, Height(2)).await?;
    nodes.network.start(FOLLOWER)?;
    let first = nodes.choose_once_halted(1, VALIDATORS).await?;
    nodes.wipe(FOLLOWER..FOLLOWER + 1)?;
    nodes.configure(FOLLOWER, first)?;
    nodes.start_and_reach(0..FOLLOWER + 1, first.height.plus(10)).await?;

    let copies = nodes.back_up_validators()?;
    nodes.grow(FOLLOWER, 15).await?;
    let own = nodes.set_aside(FOLLOWER).await?;
    nodes.restore_validators(copies)?;
    nodes.start_and_reach(VALIDATORS, Height(own.len() as u64 + 5)).await?;
    nodes.network.start(FOLLOWER)?;
    nodes.choose_once_halted(2, VALIDATORS).await?;
    nodes.network.start_all()?;
    nodes.halts(FOLLOWER).await?;
    nodes.pay(PAYEE, 1).await?;
    nodes.has_paid(VALIDATORS, 1).await?;
    nodes.end()
}

/// The same holds while they cannot be read, which also leaves them out of the log's index.
#[tokio::test(flavor = "multi_thread")]
async fn too_low_a_choice_is_refused_though_the_later_blocks_are_missing() -> Result<()> {
    let mut nodes = Nodes::begin_with(3, "").await?;
    nodes.grow(1, 10).await?;
    let (number, height) = (1.try_into()?, Height(2));
    let choice = Choice {
        slice: None,
        handover_view: None,
        number,
        height,
        hash: nodes.network.probe(1).block(height).await?.hash,
    };
    nodes.network.kill(1);
    let data = nodes.network.data_path(1);
    fs::remove_dir_all(data.join("blocks"))?;
    let _ = fs::remove_dir_all(data.join("snapshots"));
    nodes.configure(1, choice)?;
    nodes.refuses_to_start(1).await
}

#[tokio::test(flavor = "multi_thread")]
async fn too_low_a_choice_is_refused_while_shares_have_the_later_blocks() -> Result<()> {
    let mut nodes = Nodes::begin("").await?;
    for node in VALIDATORS {
        nodes.network.kill(node);
        let arguments = ["node", "--segment-heights", "32"];
        nodes.network.set_command(node, env!("CARGO_BIN_EXE_tollway-rig"), &arguments);
    }
    let copies = VALIDATORS.map(|node| nodes.copy_data(node)).collect::<Result<Vec<_>>>()?;
    nodes.network.start_all()?;
    nodes.pay(PAYEE, 1).await?;
    let paid = nodes.height(0).await?;
    let shares = |nodes: &Nodes, node| nodes.network.data_path(node).with_file_name("shares");
    let is_later = |file: &PathBuf| {
        let first =
            file.file_name().and_then(|name| name.to_str()?.split('-').next()?.parse().ok());
        first > Some(paid.0 + 32)
    };
    for node in VALIDATORS {
        let is_sealed =
            async || files_under(&shares(&nodes, node)).is_ok_and(|it| it.iter().any(is_later));
        nodes.network.until("the payment is sealed", is_sealed).await?;
    }
    VALIDATORS.for_each(|node| nodes.network.kill(node));
    for (node, copy) in VALIDATORS.zip(copies) {
        fs::remove_dir_all(nodes.network.data_path(node))?;
        fs::rename(copy, nodes.network.data_path(node))?;
    }
    nodes.start_and_reach(VALIDATORS, Height(1)).await?;
    let choice = nodes.choice_of_last_block(1, VALIDATORS).await?;
    for node in VALIDATORS {
        nodes.network.wait_for(node, |status| status.executed_height == choice.height).await?;
    }
    for node in VALIDATORS {
        nodes.network.terminate(node).await?;
        nodes.configure(node, choice)?;
    }
    let not_yet_fetched = Choice { height: choice.height.next(), ..choice };
    for choice in [not_yet_fetched, choice] {
        nodes.configure(0, choice)?;
        let said = nodes.refusal(0).await?;
        ensure!(said.contains("which shares/") && said.contains("last resort"), "{said}");
    }

    VALIDATORS.into_iter().try_for_each(|node| fs::remove_dir_all(shares(&nodes, node)))?;
    nodes.network.start_all()?;
    nodes.pay(PAYEE, 1).await?;
    nodes.has_paid(VALIDATORS, 2).await?;
    nodes.end()
}

/// With k = 0, in which the block after the choice carries its own root.
#[tokio::test(flavor = "multi_thread")]
async fn a_choice_drops_no_block_and_brings_a_validator_that_is_behind_up_to_it() -> Result<()> {
    let mut nodes = Nodes::begin_with(0, "").await?;
    nodes.network.kill(0);
    nodes.grow(1, 10).await?;
    nodes.network.kill(3);
    let earlier = nodes.choice_of_last_block(1, 1..3).await?;
    nodes.network.start(3)?;
    nodes.network.wait_for(1, |status| status.ordered_height > earlier.height.plus(15)).await?;
    nodes.network.kill(1);
    nodes.configure(1, earlier)?;
    nodes.refuses_to_start(1).await?;

    // With validator 1 away, no quorum forms without validator 0, which lacks the last blocks.
    let choice = nodes.choice_of_last_block(1, 2..4).await?;
    for node in [0, 2, 3] {
        nodes.network.kill(node);
        nodes.configure(node, choice)?;
    }
    for node in [0, 2, 3] {
        nodes.network.start(node)?;
    }
    nodes.pay(PAYEE, 1).await?;
    nodes.has_paid(2..4, 2).await?;
    nodes.end()
}

struct Nodes {
    network: LocalNetwork,
    client: Client,
    root: TempDir,
}

impl Nodes {
    /// A network that has paid [`PAYEE`], and gone on for some blocks.
    async fn begin(init_arguments: &str) -> Result<Self> {
        Self::begin_with(Setup::default().k, init_arguments).await
    }

    async fn begin_with(k: u64, init_arguments: &str) -> Result<Self> {
        let root = tempfile::Builder::new().prefix("tollway-").disable_cleanup(true).tempdir()?;
        println!("logs and data are in {}", root.path().display());
        let init_arguments = init_arguments.split_whitespace().map(String::from).collect();
        let setup = Setup { k, block_interval_ms: 100, init_arguments, ..Setup::default() };
        let funding = Funding::uniform(50, 1_000_000).with(PAYEE.0, 1, 0);
        let mut network = LocalNetwork::init(root.path(), &setup, &funding)?;
        network.let_validators_prune()?;
        network.start_all()?;
        network.wait_until_committing().await?;
        let folder = network.folder();
        let client = Client::new(folder.spec()?.into(), &folder.apis()[VALIDATORS])?;
        let nodes = Self { network, client, root };
        nodes.pay(PAYEE, 1).await?;
        nodes
            .network
            .until("absence is declared", async || nodes.calls_absent(0).await.unwrap_or(false))
            .await?;
        nodes.grow(nodes.network.started().last().unwrap_or_default(), 10).await?;
        Ok(nodes)
    }

    fn end(self) -> Result<()> {
        self.network.ensure_alive()?;
        drop(self.network);
        Ok(self.root.close()?)
    }

    fn sign(&self, to: AccountId) -> Result<SignedTransfer> {
        let (from, seed) = (AccountId(1), self.network.folder().seed()?);
        let unsigned = self.client.new_transfer(from, Payee::Account(to), Amount(500));
        Ok(unsigned.sign(self.client.spec(), &seed.account_key(from)))
    }

    async fn pay(&self, to: AccountId, times: usize) -> Result<()> {
        let transfers = (0..times).map(|_| self.sign(to)).collect::<Result<Vec<_>>>()?;
        let outcomes = self.client.deliver(&transfers, TIMEOUT).await;
        let is_certified = |outcome: &Outcome| outcome.position().is_some();
        ensure!(outcomes.iter().all(is_certified), "they ended as {outcomes:?}");
        Ok(())
    }

    async fn height(&self, node: usize) -> Result<Height> {
        Ok(self.network.probe(node).status().await?.ordered_height)
    }

    async fn grow(&self, node: usize, blocks: u64) -> Result<()> {
        let goal = self.height(node).await?.plus(blocks);
        self.network.wait_for(node, |status| status.executed_height >= goal).await.map(drop)
    }

    async fn status(&self, node: usize) -> Value {
        self.network.probe(node).json("/v1/status").await.unwrap_or_default()
    }

    /// The notes of their votes go too, or they would know of their loss and make no second chain.
    fn wipe(&mut self, nodes: Range<usize>) -> Result<()> {
        nodes.clone().for_each(|node| self.network.kill(node));
        nodes.into_iter().try_for_each(|node| self.network.erase(node))
    }

    fn back_up_validators(&self) -> Result<Vec<PathBuf>> {
        VALIDATORS.into_iter().try_for_each(|node| self.network.pause(node))?;
        let copies = VALIDATORS.map(|node| self.copy_data(node)).collect();
        VALIDATORS.into_iter().try_for_each(|node| self.network.resume(node))?;
        copies
    }

    fn copy_data(&self, node: usize) -> Result<PathBuf> {
        let data = self.network.data_path(node);
        let copy = data.with_file_name("data-copy");
        ensure!(Command::new("cp").arg("-a").arg(&data).arg(&copy).status()?.success());
        Ok(copy)
    }

    fn restore_validators(&mut self, copies: Vec<PathBuf>) -> Result<()> {
        self.wipe(VALIDATORS)?;
        let restore = |(node, copy)| Ok(fs::rename(copy, self.network.data_path(node))?);
        VALIDATORS.zip(copies).try_for_each(restore)
    }

    async fn start_and_reach(&mut self, mut nodes: Range<usize>, height: Height) -> Result<()> {
        nodes.try_for_each(|node| self.network.start(node))?;
        for node in self.network.started() {
            self.network.wait_for(node, |status| status.executed_height >= height).await?;
        }
        Ok(())
    }

    /// Waits until the validators have copied the chain up to `top`, and so many of them say that
    /// they may not vote. That leaves no quorum, so no node may give a balance.
    async fn stay_at(&self, top: Height, fenced: usize) -> Result<()> {
        let has_settled = async || {
            let (mut waiting, mut highest) = (0, 0);
            for node in VALIDATORS {
                let status = self.status(node).await;
                let height = status["ordered_height"].as_u64().unwrap_or_default();
                let is_fenced = status["activity"].as_str().is_some_and(|it| it.contains(FENCED));
                waiting += usize::from(is_fenced && height >= top.0);
                highest = highest.max(height);
            }
            waiting >= fenced || highest > top.0 + 50
        };
        self.network.until("the validators wait, or go on", has_settled).await?;
        for node in self.network.started() {
            self.refuses_balances(node).await?;
            let status = self.status(node).await;
            ensure!(status["conflicting_chain"] == false, "node {node} says {status}");
        }
        Ok(())
    }

    async fn refuses_balances(&self, node: usize) -> Result<()> {
        let answer = self.network.probe(node).request(&format!("/v1/accounts/{PAYEE}")).send();
        let answer = answer.await?;
        let is_refused = answer.status() == StatusCode::SERVICE_UNAVAILABLE;
        ensure!(is_refused, "node {node} answers {}", answer.text().await?);
        Ok(())
    }

    async fn hashes(&self, node: usize) -> Result<Vec<Hash>> {
        let mut hashes = Vec::new();
        for height in 1..=self.height(node).await?.0 {
            hashes.push(self.network.probe(node).block(Height(height)).await?.hash);
        }
        Ok(hashes)
    }

    /// Stops the node, and returns the hashes of the blocks that it is sure to have on disk.
    async fn set_aside(&mut self, node: usize) -> Result<Vec<Hash>> {
        let hashes = self.hashes(node).await?;
        self.grow(node, 3).await?;
        self.network.kill(node);
        Ok(hashes)
    }

    /// Starts a node of the first chain among those of the second. All must halt, and stay halted.
    async fn bring_back(&mut self, node: usize, own: &[Hash]) -> Result<()> {
        self.network.start(node)?;
        for node in self.network.started() {
            self.halts(node).await?;
        }
        self.keeps(node, own).await?;

        // Started alone, each has only its own disk to tell it of the conflict.
        let started: Vec<_> = self.network.started().collect();
        started.into_iter().for_each(|node| self.network.kill(node));
        self.network.start(node)?;
        self.halts(node).await?;
        self.keeps(node, own).await?;
        self.network.kill(node);
        self.network.start(0)?;
        self.halts(0).await
    }

    async fn prune_beyond(&self, nodes: Range<usize>, height: Height) -> Result<()> {
        for node in nodes {
            let earliest = async || self.status(node).await["earliest_height"].as_u64();
            let has_pruned = async || earliest().await > Some(height.0);
            self.network.until("the validator prunes", has_pruned).await?;
        }
        Ok(())
    }

    /// Of all blocks so far. Only whole files stay pruned through a restart, and a restart ends a file.
    async fn prune_for_good(&mut self) -> Result<()> {
        let end = self.height(0).await?;
        VALIDATORS.for_each(|node| self.network.kill(node));
        self.start_and_reach(VALIDATORS, end).await?;
        self.prune_beyond(VALIDATORS, end.plus(20)).await
    }

    /// Starts a node whose own chain ends below `beyond`, among those of a longer one.
    async fn halts_on_its_return(&mut self, node: usize, beyond: Height) -> Result<()> {
        self.network.start(node)?;
        let has_joined = async || self.height(node).await.is_ok_and(|height| height > beyond);
        let has_decided =
            async || self.status(node).await["conflicting_chain"] == true || has_joined().await;
        self.network.until("the node halts or goes on", has_decided).await?;
        ensure!(!has_joined().await, "node {node} has joined the other chain");
        self.halts(node).await
    }

    /// Follows the guide, up to starting the nodes again: `chosen` are those whose chain goes on.
    async fn choose_once_halted(&mut self, number: u8, chosen: Range<usize>) -> Result<Choice> {
        let started: Vec<_> = self.network.started().collect();
        for &node in &started {
            self.halts(node).await?;
        }
        let choice = self.choice_of_last_block(number, chosen.clone()).await?;
        started.into_iter().for_each(|node| self.network.kill(node));
        for node in chosen {
            fs::remove_dir_all(self.network.data_path(node).join("conflict"))?;
            self.configure(node, choice)?;
        }
        Ok(choice)
    }

    /// Names the highest block of any of these nodes, once they have all stood still for long enough
    /// to have it on disk.
    async fn choice_of_last_block(&self, number: u8, nodes: Range<usize>) -> Result<Choice> {
        let mut seen = None;
        let (height, node) = loop {
            let mut highest = (Height::GENESIS, nodes.start);
            for node in nodes.clone() {
                highest = highest.max((self.height(node).await?, node));
            }
            if seen.replace(highest) == Some(highest) {
                break highest;
            }
            tokio::time::sleep(Duration::from_secs(2)).await;
        };
        let hash = self.network.probe(node).block(height).await?.hash;
        Ok(Choice { slice: None, handover_view: None, number: number.try_into()?, height, hash })
    }

    fn configure(&self, node: usize, choice: Choice) -> Result<()> {
        let folder = self.network.folder().node_path(node);
        Config { choice: Some(choice), ..Config::read(&folder)? }.write(&folder)
    }

    async fn refuses_to_start(&self, node: usize) -> Result<()> {
        let said = self.refusal(node).await?;
        ensure!(said.contains("`choice` gives up block") && said.contains("may be the only copy"));
        Ok(())
    }

    async fn refusal(&self, node: usize) -> Result<String> {
        let log = self.root.path().join("refusal.log");
        fs::write(&log, "")?;
        let process = Process::spawn(self.network.command(node), &log)?;
        let has_ended = async || process.exit().is_ok_and(|exit| exit.is_some());
        self.network.until("the node refuses to start", has_ended).await?;
        Ok(fs::read_to_string(log)?)
    }

    /// Waits until each node gives [`PAYEE`] the balance of so many payments. A halted one gives none.
    async fn has_paid(&self, nodes: Range<usize>, payments: u64) -> Result<()> {
        let (path, balance) = (format!("/v1/accounts/{PAYEE}"), (500 * payments).to_string());
        for node in nodes {
            let has_balance = async || {
                let account = self.network.probe(node).json::<Value>(&path).await;
                account.is_ok_and(|account| account["balance"] == balance)
            };
            self.network.until(&format!("node {node} has the payments"), has_balance).await?;
        }
        Ok(())
    }

    async fn halts(&self, node: usize) -> Result<()> {
        let probe = self.network.probe(node);
        let is_alarmed = async || self.status(node).await["conflicting_chain"] == true;
        self.network.until(&format!("node {node} raises the alarm"), is_alarmed).await?;
        ensure!(!probe.status().await?.voting, "node {node} says that it votes");
        ensure!(probe.count("tollway_conflicting_chain").await? == 1);
        let is_logged = async || self.network.log(node).contains("conflicting chain");
        self.network.until("it is logged", is_logged).await?;
        let folder = self.network.data_path(node).join("conflict");
        let is_saved = async || files_under(&folder).is_ok_and(|files| !files.is_empty());
        self.network.until("the evidence is saved", is_saved).await?;

        self.refuses_balances(node).await?;
        ensure!(!self.calls_absent(node).await?, "node {node} says that a transfer was not made");
        let answer = self.post(node, "/v1/transfers", self.sign(PAYEE)?).await?;
        ensure!(answer.contains("not_ready"), "node {node} answers a submission with {answer}");
        ensure!(answer.contains("halted"), "node {node} does not say why it refuses: {answer}");
        for path in ["/v1/ready", "/v1/accounts/1"] {
            let answer = probe.request(path).send().await?.text().await?;
            ensure!(answer.contains("halted"), "node {node} answers {path} with {answer}");
        }
        Ok(())
    }

    /// Whether the node says of a transfer that expired long ago that it is in no block.
    async fn calls_absent(&self, node: usize) -> Result<bool> {
        let mut unsigned = self.sign(PAYEE)?.transfer;
        unsigned.expires_at = unsigned.expires_at.minus(Duration::from_hours(1));
        let key = self.network.folder().seed()?.account_key(unsigned.from);
        let signed = unsigned.sign(self.client.spec(), &key);
        let count = || self.network.probe(node).count("tollway_gateway_expired_total");
        let before = count().await?;
        self.post(node, "/v1/certificates?wait_ms=100", signed).await?;
        Ok(count().await? > before)
    }

    async fn post(&self, node: usize, path: &str, signed: SignedTransfer) -> Result<String> {
        let (network, transfers) = (self.client.spec().id(), vec![signed]);
        let http = reqwest::Client::builder().no_proxy().build()?;
        let request = http.post(format!("{}{path}", self.network.probe(node).api()));
        let request = request.header("content-type", stream::CONTENT_TYPE);
        let answer = request.body(encode(&stream::Submission { network, transfers })).send();
        Ok(answer.await?.text().await?)
    }

    async fn keeps(&self, node: usize, own: &[Hash]) -> Result<()> {
        let probe = self.network.probe(node);
        let serves = async || probe.block(Height(own.len() as u64)).await.is_ok();
        self.network.until("the node serves its blocks", serves).await?;
        for (height, hash) in (1..).map(Height).zip(own) {
            ensure!(probe.block(height).await?.hash == *hash, "block {height} has changed");
        }
        let status = probe.status().await?;
        let top = probe.json::<Value>(&format!("/v1/blocks/{}", status.ordered_height)).await?;
        let mut parent = top["parent"].clone();
        for height in (own.len() as u64..status.ordered_height.0).rev() {
            let block = probe.json::<Value>(&format!("/v1/blocks/{height}")).await?;
            ensure!(block["hash"] == parent, "block {height} is not its child's parent");
            parent = block["parent"].clone();
        }
        Ok(())
    }
}

fn last_state_of(dir: &std::path::Path) -> anyhow::Result<last_state::LastState> {
    let config = tollway_daemon::Config::read(dir)?;
    last_state::read(dir, &config.network, config.choice, None)
}
