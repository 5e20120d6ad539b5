//! Whether a transfer is in a chain that has ended, where no validator is left to sign its absence.
//!
//! The chain is named by a block's hash, since it may have ended in a fork. Every block of it that
//! could hold the transfer is read, and each of its positions is proved by a certificate.

use std::{
    ops::RangeInclusive,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, ensure};
use tollway_client::{Client, Node, Outcome, Payment};
use tollway_protocol::{
    ChainSpec, Hash, Header, Height, Order, Position, SignedTransfer, Timestamp, Transfer,
    api::Block,
};

const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// The blocks up to `last`, on the chain of `anchor`, which is that block or a later one.
pub struct Included {
    pub anchor: Header,
    pub last: Height,
}

impl Included {
    /// What to say of a payment that [`find`] has ruled out.
    pub fn absence(&self) -> String {
        format!("it is not in blocks 1 to {} (verified against genesis)", self.last)
    }
}

#[derive(Clone, Copy)]
pub enum Sought {
    /// That transfer, with any fee limit, and whether or not it names its key.
    AnyVersion(Transfer),
    /// That transfer, or another with its sender and id that has ruled it out.
    HolderOfId(Transfer),
    /// Any of its attempts, on any terms.
    Order(Order),
}

impl Sought {
    /// The times of the blocks that could hold it.
    fn times(&self, spec: &ChainSpec) -> RangeInclusive<Timestamp> {
        let (first, last) = match self {
            Self::AnyVersion(transfer) => (transfer.expires_at, transfer.expires_at),
            Self::HolderOfId(Transfer { expires_at, .. }) => (
                expires_at.minus(spec.longest_lifetime()),
                expires_at.plus(spec.longest_lifetime()),
            ),
            Self::Order(order) => (order.attempt(spec, 0).expires_at, order.expires_at(spec)),
        };
        first.minus(spec.longest_lifetime())..=last
    }

    fn matches(&self, ordered: &Transfer, spec: &ChainSpec) -> bool {
        match self {
            Self::AnyVersion(transfer) => super::record::are_versions(transfer, ordered),
            Self::HolderOfId(transfer) => {
                (transfer.from, transfer.id) == (ordered.from, ordered.id)
                    && transfer.overlaps(ordered.expires_at, spec.longest_lifetime())
            }
            Self::Order(order) => order.has_attempt(ordered),
        }
    }
}

/// The payment, or `None` if it is in no included block. No new search begins after `timeout`.
pub async fn find(
    client: &Client,
    sought: Sought,
    included: &Included,
    timeout: Duration,
) -> Result<Option<Payment>> {
    let (began, mut failure) = (Instant::now(), anyhow!("no node is listed"));
    loop {
        for node in client.nodes() {
            match search(client, node, sought, included, timeout).await {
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
    sought: Sought,
    Included { anchor, last }: &Included,
    timeout: Duration,
) -> Result<Option<Payment>> {
    let (earliest, expires_at) = sought.times(client.spec()).into_inner();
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
        let mut rows = transfers.into_iter().zip(outcomes);
        let found = rows.find(|(signed, _)| sought.matches(&signed.transfer, client.spec()));
        if let Some((signed, Outcome::Certified { position, certificate })) = found {
            return Ok(Some(Payment { signed, position, certificate }));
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
