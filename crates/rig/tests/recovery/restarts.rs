//! Crashes that leave the disk as it was.

use anyhow::Result;

use crate::trial::Trial;

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_that_was_down_catches_up_and_votes() -> Result<()> {
    let mut trial = Trial::begin(3, &[]).await?;
    trial.crash(0).await?;
    trial.certifies(40).await?;
    trial.network.start(0)?;
    trial.is_needed(0).await?;
    trial.audit().await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_rejoins_while_another_is_down() -> Result<()> {
    let mut trial = Trial::begin(3, &[]).await?;
    trial.crash(3).await?;
    for node in 0..3 {
        trial.certifies(5).await?;
        trial.crash(node).await?;
        trial.network.start(node)?;
        trial.recovers(node).await?;
    }
    trial.certifies(5).await?;
    trial.network.start(3)?;
    trial.is_needed(3).await?;
    trial.audit().await
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_certified_is_lost_when_every_validator_crashes() -> Result<()> {
    crash_all_repeatedly(3).await
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_certified_is_lost_when_every_validator_crashes_at_k_0() -> Result<()> {
    crash_all_repeatedly(0).await
}

/// Each time another validator stays away, so that the chain resumes on a bare quorum.
async fn crash_all_repeatedly(k: u64) -> Result<()> {
    let mut trial = Trial::begin(k, &[]).await?;
    for absent in 0..4 {
        for node in trial.network.started() {
            trial.saw_no_double_vote(node).await?;
        }
        (0..4).for_each(|node| trial.network.kill(node));
        (0..4).filter(|&node| node != absent).try_for_each(|node| trial.network.start(node))?;
        trial.network.wait_until_committing().await?;
        trial.certifies(12).await?;
    }
    trial.network.start_all()?;
    trial.is_needed(3).await?;
    trial.audit().await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_network_starts_one_validator_at_a_time() -> Result<()> {
    let mut trial = Trial::prepare(3, &[]).await?;
    for node in 0..2 {
        trial.network.start(node)?;
        trial.network.wait_for(node, |_| true).await?;
    }
    trial.network.start(2)?;
    trial.certifies(15).await?;
    trial.network.start(3)?;
    trial.is_needed(3).await?;
    trial.audit().await
}
