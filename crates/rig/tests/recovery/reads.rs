//! Nodes that do not know that they are behind. The audit judges the freshness of every answer.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use reqwest::{StatusCode, header::RETRY_AFTER};
use tollway_protocol::{AccountId, api::AccountQuery};

use crate::trial::Trial;

#[tokio::test(flavor = "multi_thread")]
async fn a_resumed_node_gives_no_stale_answer() -> Result<()> {
    for k in [3, 0] {
        let mut trial = Trial::begin(k, &[]).await?;
        for _ in 0..2 {
            trial.network.pause(0)?;
            trial.certifies(15).await?;
            // These wait in its sockets, and race the news of the blocks that it missed.
            let reads = join_all((0..20).map(|_| trial.answers(0, AccountId::FEE_COLLECTOR)));
            let resume = async {
                tokio::time::sleep(Duration::from_millis(100)).await;
                trial.network.resume(0)
            };
            tokio::join!(reads, resume).1?;
            trial.recovers(0).await?;
        }
        trial.is_needed(0).await?;
        trial.audit().await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_without_a_quorum_refuses_reads_and_is_not_ready() -> Result<()> {
    let trial = Trial::begin(3, &[]).await?;
    let (paid, _) = trial.clients.record.lock().outcomes[0];
    (2..4).try_for_each(|node| trial.network.pause(node))?;
    trial.network.until("the node is not ready", async || !trial.is_ready(0).await).await?;

    let (from, id) = (paid.transfer.from, paid.transfer.id);
    for path in
        ["/v1/accounts/1", "/v1/accounts/1?proof=true", &format!("/v1/transfers/{from}/{id}")]
    {
        let response = trial.network.probe(0).request(path).send().await?;
        ensure!(response.status() == StatusCode::SERVICE_UNAVAILABLE, "{path}: {response:?}");
        ensure!(response.headers().contains_key(RETRY_AFTER), "{path}: {response:?}");
    }

    (2..4).try_for_each(|node| trial.network.resume(node))?;
    trial.certifies(5).await?;
    trial.network.until("the node is ready", async || trial.is_ready(0).await).await?;
    trial.audit().await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_is_from_the_height_asked_for_or_is_refused() -> Result<()> {
    let trial = Trial::begin(3, &[]).await?;
    let from = |height| AccountQuery { min_height: Some(height), proof: false };
    let (soon, distant) = (trial.certified().plus(5), trial.certified().plus(1_000_000));

    let error = trial.nodes[0].account(AccountId(1), from(distant)).await.err();
    ensure!(error.as_ref().is_some_and(|error| !error.is_lie()), "it answered: {error:?}");
    let answers = async || match trial.nodes[0].account(AccountId(1), from(soon)).await {
        Ok(account) => account.height >= soon,
        Err(error) => {
            assert!(!error.is_lie(), "{error}");
            false
        }
    };
    trial.network.until("the node answers from that height", answers).await?;
    trial.audit().await
}
