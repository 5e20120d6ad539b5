//! Stopping with SIGTERM. A node's tasks and inboxes then end in no set order, so one stop proves
//! little, and each test makes many.

use anyhow::{Result, ensure};

use crate::trial::Trial;

const STOPS: usize = 12;

#[tokio::test(flavor = "multi_thread")]
async fn a_busy_node_stops_cleanly_on_sigterm() -> Result<()> {
    stop_repeatedly(Trial::prepare(3, &[]).await?).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_busy_node_of_the_rig_stops_cleanly_on_sigterm() -> Result<()> {
    let mut trial = Trial::prepare(3, &[]).await?;
    for node in 0..4 {
        trial.network.set_command(node, env!("CARGO_BIN_EXE_tollway-rig"), &["node"]);
    }
    stop_repeatedly(trial).await
}

async fn stop_repeatedly(mut trial: Trial) -> Result<()> {
    trial.network.start_all()?;
    for node in (0..4).cycle().take(STOPS) {
        trial.certifies(2).await?;
        trial.recovers(node).await?;
        trial.saw_no_double_vote(node).await?;
        let exit = trial.network.terminate(node).await?;
        let log = trial.network.log_tail(node);
        ensure!(exit.success() && !log.contains("panicked"), "node {node}: {exit}\n{log}");
        trial.network.start(node)?;
    }
    trial.network.wait_until_committing().await?;
    trial.audit().await
}
