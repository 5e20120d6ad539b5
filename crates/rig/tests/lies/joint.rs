//! The joint lies break no promise of safety. Each test bounds the harm that its lie is after.
//!
//! The first honest validators are the victims, and the last is compared with them.

use std::{iter, time::Instant};

use anyhow::{Context, Result, ensure};
use tollway_node::limits::CHUNKS_IN_FLIGHT;
use tollway_p2p::limits::FETCH_TIMEOUT;
use tollway_protocol::{Height, api};
use tollway_rig::{
    lies::Lie::{self, *},
    local::Setup,
    probe::Status,
    report::{Report, Wait},
    tap::Disturbance,
};
use tollway_store::limits::{STORE_RECENT_BLOCKS_MAX, STORE_STAGING_CREDIT_BYTES};

use crate::attack::Attack;

pub const LIES: [Lie; 12] = [
    Scatter,
    Ambush,
    Decoy,
    Bury,
    Stuff,
    Hoard,
    BadVotes,
    MinorityBlock,
    Overfill,
    FillPool,
    SlowSnapshots,
    ScatterAndVote,
];

const ACCOUNTS: u32 = 2000;
const MB: u64 = 1_000_000;

/// The most that all the liars together may cost one victim.
const CORES_MAX: f64 = 1.0;
const MEMORY_MAX: u64 = 500 * MB;

/// The liars fill the blocks, and every validator on this one machine checks them.
const SMALL_BLOCKS: &str = "--block-transfers-max=4000";

pub fn setup(validators: usize, block_interval_ms: u64, init_arguments: &[&str]) -> Setup {
    let init_arguments = init_arguments.iter().map(ToString::to_string).collect();
    Setup { validators, block_interval_ms, threads: Some(1), init_arguments, ..Setup::default() }
}

/// A liar whose lane is closed does no more harm, and the test would show nothing.
async fn ensure_lanes_stayed_open(attack: &Attack) -> Result<()> {
    let closed = attack.network.probe(0).count("tollway_closed_lanes").await?;
    ensure!(closed == 0, "{closed} lanes were closed");
    Ok(())
}

fn ensure_served_within(report: &Report, ms: u64) -> Result<()> {
    let is_served = report.p99_ms <= Wait::Ms(ms) && report.longest_gap_ms <= ms;
    ensure!(report.expired == 0, "payments expired: {}", report.last_line());
    ensure!(is_served, "payments waited over {ms} ms: {}", report.last_line());
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn batches_scattered_over_different_quorums_do_not_stop_the_chain() -> Result<()> {
    let attack = Attack::start(Scatter, &setup(31, 500, &[SMALL_BLOCKS]), ACCOUNTS).await?;
    let report = attack.pay(50, 20).await?;
    ensure!(attack.told().await? >= 200, "the liars scattered few batches");
    ensure_lanes_stayed_open(&attack).await?;
    ensure_served_within(&report, 5000)?;
    attack.end()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_liar_that_scatters_and_votes_completes_a_quorum() -> Result<()> {
    let mut attack =
        Attack::start(ScatterAndVote, &setup(4, 500, &[SMALL_BLOCKS]), ACCOUNTS).await?;
    let liar = attack.network.probe(attack.liars.start).clone();
    let has_scattered = async || {
        let batches = liar.count(r#"tollway_lies_total{lie="scatter"}"#).await;
        batches.is_ok_and(|batches| batches > 0)
    };
    attack.pay(50, 2).await?;
    attack.network.until("it scatters", has_scattered).await?;

    attack.network.kill(2);
    let height = attack.network.probe(0).status().await?.ordered_height;
    attack.network.wait_for(0, |status| status.ordered_height > height.plus(4)).await?;
    attack.end()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn quorums_completed_just_before_the_cut_do_not_stop_the_chain() -> Result<()> {
    let attack = Attack::start(Ambush, &setup(31, 500, &[SMALL_BLOCKS]), ACCOUNTS).await?;
    let report = attack.pay(50, 20).await?;
    ensure!(attack.told().await? >= 50, "the liars laid few ambushes");
    ensure_served_within(&report, 5000)?;
    attack.end()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn liars_that_are_all_asked_first_for_a_batch_do_not_stop_the_chain() -> Result<()> {
    let attack = Attack::start(Decoy, &setup(31, 500, &[SMALL_BLOCKS]), ACCOUNTS).await?;
    let report = attack.pay(50, 20).await?;
    ensure!(attack.told().await? >= 3, "the liars showed few decoys");
    ensure_served_within(&report, 5000)?;
    attack.end()
}

/// The one gateway gets more than its lane can carry, and the liars offer it the most room.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn transfers_forwarded_to_liars_are_taken_back_and_ordered() -> Result<()> {
    const RATE: u64 = 1500;
    let attack = Attack::start(Bury, &setup(31, 1000, &[SMALL_BLOCKS]), ACCOUNTS).await?;
    attack.pay(50, 1).await?;
    attack.until_told(100).await?;
    let times_us = (0..RATE * 24).map(|number| number * 1_000_000 / RATE);
    let report = attack.pay_at(times_us, vec![0]).await?;
    let taken_back = attack.network.probe(0).count("tollway_gateway_recalled_total").await?;
    ensure!(taken_back > 0, "nothing was forwarded to a liar");
    ensure_lanes_stayed_open(&attack).await?;
    ensure_served_within(&report, 5000)?;
    attack.end()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn huge_messages_do_not_fill_the_memory_of_a_follower_or_of_any_validator() -> Result<()> {
    const WAVES: u64 = 250;
    let mut attack = Attack::start(Stuff, &setup(7, 500, &["--followers=1"]), ACCOUNTS).await?;
    attack.pay(50, 1).await?;
    // It hears too few validators to be cleared to vote, and so stays recovering.
    attack.network.kill(1);
    attack.disturb(1, Disturbance { deaf_to: [0, 2, 3, 4].into(), ..Disturbance::default() })?;
    attack.wipe(1)?;
    attack.until_told(2 * WAVES).await?;
    ensure!(!attack.network.probe(1).status().await?.voting, "the victim has recovered");

    let calm = attack.usage(attack.honest.end - 1)?.private_bytes;
    let cost = |node| Ok(attack.usage(node)?.private_bytes.saturating_sub(calm));
    let costs = [0, 1, 7].map(cost).into_iter().collect::<Result<Vec<_>>>()?;
    ensure!(
        costs.iter().all(|&bytes| bytes <= MEMORY_MAX),
        "a voting validator, a recovering one and a follower grew by {costs:?} bytes"
    );
    attack.end()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn batches_that_are_never_named_cost_their_victim_little() -> Result<()> {
    let setup = Setup { threads: Some(4), ..setup(4, 500, &[]) };
    let attack = Attack::start(Hoard, &setup, ACCOUNTS).await?;
    attack.pay(50, 1).await?;
    // By then the lane has been filled several times.
    attack.until_told(1600).await?;

    let usages = || anyhow::Ok((attack.usage(0)?, attack.usage(attack.honest.end - 1)?));
    let (started, (victim_before, other_before)) = (Instant::now(), usages()?);
    let report = attack.pay(50, 8).await?;
    let (victim, other) = usages()?;
    let extra_seconds = (victim.cpu_seconds - victim_before.cpu_seconds)
        - (other.cpu_seconds - other_before.cpu_seconds);
    let cores = extra_seconds / started.elapsed().as_secs_f64();
    let bytes = victim.private_bytes.saturating_sub(other.private_bytes);
    ensure!(cores <= CORES_MAX && bytes <= MEMORY_MAX, "it cost {cores} cores and {bytes} bytes");
    ensure_served_within(&report, 5000)?;
    attack.end()
}

/// Every bad vote that the engine complains of has cost it a search among a quorum's votes.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_liar_spoils_one_round_of_votes_and_no_more() -> Result<()> {
    let attack = Attack::start(BadVotes, &setup(13, 500, &[]), ACCOUNTS).await?;
    attack.pay(50, 1).await?;
    attack.until_told(4 * attack.liars.len() as u64).await?;
    let report = attack.pay(50, 2).await?;

    let searches = |node| attack.network.log(node).matches("a bad vote or certificate").count();
    let most = attack.honest.clone().map(searches).max().context("none is honest")?;
    ensure!((1..=attack.liars.len()).contains(&most), "one validator searched {most} times");
    ensure_served_within(&report, 5000)?;
    attack.end()
}

/// Batches are written ahead of their block on a fixed credit. Nothing else may be wasted.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn blocks_shown_to_a_minority_do_not_fill_their_disks() -> Result<()> {
    let setup = Setup { threads: Some(2), ..setup(4, 250, &[]) };
    let attack = Attack::start(MinorityBlock, &setup, ACCOUNTS).await?;
    attack.pay(50, 1).await?;
    // Each is 11 MB. In two steps, since one wait may last only so long.
    attack.until_told(10).await?;
    attack.until_told(10).await?;

    let stored = async |node| attack.network.probe(node).count("tollway_store_bytes").await;
    let wasted = stored(0).await?.saturating_sub(stored(attack.honest.end - 1).await?);
    let allowed = STORE_STAGING_CREDIT_BYTES as u64 + 20 * MB;
    ensure!(wasted <= allowed, "the victim stored {wasted} bytes for nothing");
    attack.end()
}

/// A node executes about 2,000 transfers in an interval, and the largest block takes it ten times as long.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_whose_blocks_would_take_too_long_to_execute_loses_its_term() -> Result<()> {
    const FLOOR: u64 = 1000;
    let arguments = ["--block-transfers-max=20000", &format!("--block-transfers-floor={FLOOR}")];
    let setup = Setup { burn_us: 250, ..setup(4, 500, &arguments) };
    let attack = Attack::start(Overfill, &setup, ACCOUNTS).await?;
    let (report, told) = tokio::join!(attack.pay(50, 40), attack.until_told(1));
    let (report, probe) = (told.and(report)?, attack.network.probe(0));

    let status = probe.full_status().await?;
    let mut largest = 0;
    for height in 1..=status.ordered_height.0 {
        let block: api::Block = probe.json(&format!("/v1/blocks/{height}")).await?;
        largest = largest.max(u64::from(block.transfers));
    }
    println!("the largest block had {largest} transfers: {:?}", status.evictions);
    ensure!(largest <= 10 * FLOOR, "a block of {largest} transfers was committed");
    let was_refused = attack.network.log(0).contains("far larger than the validators can execute");
    ensure!(was_refused, "no block was too large for a vote");
    let last = status.evictions.last().context("no term ended")?;
    ensure!(attack.liars.contains(&last.leader.into()), "{:?}", status.evictions);
    ensure_served_within(&report, 5000)?;
    attack.end()
}

/// One gateway gets more at once than a lane's equal part of a block, and no lane has more to spare.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lanes_full_of_liars_batches_leave_room_for_a_busy_gateways() -> Result<()> {
    let setup = setup(31, 1000, &["--block-transfers-max=100000"]);
    let attack = Attack::start(FillPool, &setup, ACCOUNTS).await?;
    attack.pay(50, 1).await?;
    attack.until_told(500).await?;
    let report = attack.pay_at(iter::repeat_n(0, 40_000), vec![attack.honest.end - 1]).await?;
    ensure_served_within(&report, 12_000)?;
    attack.end()
}

/// It takes as many liars as the download has requests under way, and they must answer first.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn slow_liars_delay_a_snapshot_by_one_of_their_answers_at_most() -> Result<()> {
    const CHUNK_ACCOUNTS: u32 = 1 << 16;
    let accounts = CHUNK_ACCOUNTS * (CHUNKS_IN_FLIGHT as u32 + 1);
    // Peers prune as soon as they may, so that a wiped node cannot replay their blocks instead.
    let arguments = ["--snapshot-interval=500ms", "--lifetime-ms=3000", "--retention=1s"];
    let setup = setup(3 * CHUNKS_IN_FLIGHT + 4, 500, &arguments);
    let mut attack = Attack::start(SlowSnapshots, &setup, accounts).await?;
    for liar in attack.liars.clone() {
        attack.disturb(liar, Disturbance::default())?;
    }
    let is_past_memory =
        |status: &Status| status.executed_height.0 > STORE_RECENT_BLOCKS_MAX as u64 + 2;
    for node in 0..attack.liars.end {
        attack.network.wait_for(node, is_past_memory).await?;
        let has_pruned = async || {
            let status = attack.network.probe(node).json::<api::Status>("/v1/status").await;
            status.is_ok_and(|status| status.earliest_height > Some(Height(1)))
        };
        attack.network.until("the first block is pruned", has_pruned).await?;
    }

    attack.wipe(0)?;
    let logs = async |words| {
        attack.network.until(words, async || attack.network.log(0).contains(words)).await
    };
    logs("fetching a snapshot").await?;
    let started = Instant::now();
    logs("fetched a snapshot").await?;
    let took = started.elapsed();
    ensure!(attack.told().await? > 0, "no liar was asked for a chunk");
    ensure!(took < FETCH_TIMEOUT * 13 / 8, "the download took {took:?}");
    attack.end()
}
