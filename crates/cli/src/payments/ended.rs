//! Whether a transfer is in a chain that has ended, where no validator is left to sign its absence.
//!
//! The chain is named by a block's hash, since it may have ended in a fork. Every block of it that
//! could hold the transfer is read, and each of its positions is proved by a certificate.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use tollway_client::{Client, Node, Outcome};
use tollway_protocol::{Certificate, Hash, Header, Height, Position, SignedTransfer, api::Block};

const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// The blocks up to `last`, on the chain of `anchor`, which is that block or a later one.
pub struct Included {
    pub anchor: Header,
    pub last: Height,
}

/// Its certificate, or `None` if it is in no included block. No new search begins after `timeout`.
pub async fn find(
    client: &Client,
    signed: SignedTransfer,
    included: &Included,
    timeout: Duration,
) -> Result<Option<Certificate>> {
    let (began, mut failure) = (Instant::now(), anyhow!("no node is listed"));
    loop {
        for node in client.nodes() {
            match search(client, node, signed, included, timeout).await {
                Ok(found) => return Ok(found),
                Err(error) => failure = error.context(format!("{} cannot tell", node.url())),
            }
        }
        if began.elapsed() > timeout {
            return Err(failure);
        }
        tokio::time::sleep(RETRY_PAUSE).await;
    }
}

async fn search(
    client: &Client,
    node: &Node,
    signed: SignedTransfer,
    Included { anchor, last }: &Included,
    timeout: Duration,
) -> Result<Option<Certificate>> {
    let expires_at = signed.transfer.expires_at;
    let earliest = expires_at.minus(client.spec().longest_lifetime());
    let mut expected = anchor.hash();
    for height in (1..=anchor.height.0).rev().map(Height) {
        let block = node.block(height).await;
        let block =
            block.with_context(|| format!("it lacks block {height}: ask one that has it"))?;
        ensure!(block.hash == expected, "its block {height} is of another chain");
        expected = block.parent;
        if block.time_ms < earliest {
            break;
        }
        if height > *last || block.time_ms > expires_at {
            continue;
        }
        let (transfers, outcomes) = proved_transfers(client, node, &block, timeout).await?;
        let index = transfers.iter().position(|ordered| ordered.transfer == signed.transfer);
        if let Some(Outcome::Certified { certificate, .. }) = index.map(|index| &outcomes[index]) {
            return Ok(Some((**certificate).clone()));
        }
    }
    Ok(None)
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
    // Another of the listed nodes might answer for another chain.
    let alone = client.through(node);
    let outcomes = alone.resolve(&transfers, timeout).await;
    let expected = (0..block.transfers).map(|index| Some((block.hash, Position { height, index })));
    ensure!(outcomes.iter().map(place).eq(expected), "it does not prove all of block {height}");
    Ok((transfers, outcomes))
}

fn place(outcome: &Outcome) -> Option<(Hash, Position)> {
    let Outcome::Certified { position, certificate } = outcome else { return None };
    Some((certificate.inclusion.finality.header.hash(), *position))
}
