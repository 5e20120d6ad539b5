//! Whether a transfer is in a chain that has ended, where no validator is left to sign its absence.
//!
//! Every block that could hold it is read, and each of its positions is proved by a certificate.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use tollway_client::{Client, Node, Outcome};
use tollway_protocol::{Certificate, Height, Position, SignedTransfer, Timestamp, api::Block};

/// Its certificate, or `None` if it is in no block up to `last`. Each node and block has `timeout`.
pub async fn find(
    client: &Client,
    signed: SignedTransfer,
    last: Height,
    timeout: Duration,
) -> Result<Option<Certificate>> {
    let mut failure = anyhow!("no node is listed");
    for node in client.nodes() {
        match search(client, node, signed, last, timeout).await {
            Ok(found) => return Ok(found),
            Err(error) => failure = error.context(format!("{} cannot tell", node.url())),
        }
    }
    Err(failure)
}

async fn search(
    client: &Client,
    node: &Node,
    signed: SignedTransfer,
    last: Height,
    timeout: Duration,
) -> Result<Option<Certificate>> {
    let expires_at = signed.transfer.expires_at;
    let earliest = Timestamp(expires_at.0.saturating_sub(client.spec().rules().lifetime_max_ms));
    let top = skip_blocks_after(node, expires_at, last).await;
    for height in (1..=top.0).rev().map(Height) {
        let block = node.block(height).await?;
        if block.time_ms < earliest {
            break;
        }
        let (transfers, outcomes) = proved_transfers(client, node, &block, timeout).await?;
        let index = transfers.iter().position(|ordered| ordered.transfer == signed.transfer);
        if let Some(Outcome::Certified { certificate, .. }) = index.map(|index| &outcomes[index]) {
            return Ok(Some((**certificate).clone()));
        }
    }
    Ok(None)
}

/// A height up to `last`, above which every block is later than `time`.
async fn skip_blocks_after(node: &Node, time: Timestamp, last: Height) -> Height {
    let (mut top, mut step) = (last, 1);
    while step > 0 {
        // A block that the node lacks only shortens the step.
        let is_later = |block: Block| block.time_ms > time;
        if top.0 > step && node.block(top.minus(step)).await.is_ok_and(is_later) {
            (top, step) = (top.minus(step), 2 * step);
        } else {
            step /= 2;
        }
    }
    top
}

async fn proved_transfers(
    client: &Client,
    node: &Node,
    block: &Block,
    timeout: Duration,
) -> Result<(Vec<SignedTransfer>, Vec<Outcome>)> {
    let height = block.height;
    let transfers = node.block_transfers(height).await;
    let transfers = transfers.with_context(|| format!("it does not give block {height}"))?;
    let outcomes = client.resolve(&transfers, timeout).await;
    let expected = (0..block.transfers).map(|index| Some(Position { height, index }));
    let is_proved = outcomes.iter().map(Outcome::position).eq(expected);
    ensure!(is_proved, "it does not prove the transfers of block {height}");
    Ok((transfers, outcomes))
}
