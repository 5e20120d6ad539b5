//! `tollway prove`, and what `verify` says of a payment.

use std::{cell::Cell, fmt, path::PathBuf, time::Duration};

use anyhow::{Context, Result, anyhow};
use clap::Args;
use futures::future::select_ok;
use serde::{Deserialize, Serialize};
use tollway_client::{Client, Error, Node};
use tollway_datadir::read_json;
use tollway_host::durable::{self, Readers};
use tollway_protocol::{
    AccountId, Amount, ChainSpec, Height, Position, ReceiptProof, TransferId,
    api::{Hex, Stage, TransferReport},
};

use super::Audited;
use crate::{
    connection::{Connection, explain},
    exit::Exit,
    not_ready::{self, RETRY_PAUSE},
    payments::{describe::Paid, record::Record, saved},
};

#[derive(Args)]
pub struct Options {
    #[command(flatten)]
    audited: Audited,
    /// The line's height.
    #[arg(required_unless_present = "id", requires = "index")]
    height: Option<Height>,
    /// The line's index.
    index: Option<u32>,
    /// The id of a payment that the account sent, in place of a line.
    #[arg(long, conflicts_with = "height")]
    id: Option<TransferId>,
    /// The file to write. It is never overwritten [default: proof-HEIGHT-INDEX.json]
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    #[command(flatten)]
    connection: Connection,
}

/// A payment's file, as `pay` saves it, with more that can be proved.
#[derive(Serialize)]
struct ProofFile {
    #[serde(flatten)]
    record: Record,
    #[serde(flatten)]
    more: More,
}

#[derive(Serialize, Deserialize)]
struct More {
    receipt: Option<Hex<ReceiptProof>>,
}

#[derive(Serialize)]
pub struct Verified {
    #[serde(flatten)]
    paid: Paid,
    #[serde(skip_serializing_if = "Option::is_none")]
    fee: Option<Amount>,
}

pub async fn prove(options: Options) -> Result<Verified> {
    let Options { audited, height, index, id, out, connection } = options;
    let (client, account, timeout) =
        (audited.client(&connection)?, audited.account, *connection.timeout);
    let report = match (height.zip(index), id) {
        (Some((height, index)), _) => {
            let read = |node: Node| async move {
                node.statement_line(account, Position { height, index }).await
            };
            client.ask_any_keeper(timeout, read).await.map_err(explain)?
        }
        (None, id) => {
            let id = id.context("give a line's height and index, or --id")?;
            match find(&client, (account, id), Unreachable::IsAwaited, timeout).await {
                Some(report) => report,
                None => client.transfer(account, id, None, timeout).await.map_err(explain)?,
            }
        }
    };
    let (Some(transfer), Some(Position { height, index })) = (report.transfer, report.position)
    else {
        let why = anyhow!("no node found that payment. Only a follower finds an old one by its id");
        return Err(why.context(Exit::Unknown));
    };
    let mut record = Record::new(client.spec(), transfer.into(), None);
    record.certificate = report.certificate;
    // A receipt needs the changes of fee as well.
    record.epochs = client.spec().boundaries().cloned().map(Hex).collect();
    let proof = ProofFile { record, more: More { receipt: report.receipt_proof } };
    let file = out.unwrap_or_else(|| format!("proof-{height}-{index}.json").into());
    durable::create(&file, Readers::Owner, serde_json::to_string_pretty(&proof)? + "\n")
        .with_context(|| format!("cannot create {}", file.display()))?;
    verify(file, client.spec())
}

/// What becomes of a node that gives no answer at all, as a follower that is starting.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Unreachable {
    IsAwaited,
    IsSkipped,
}

/// A payment by its sender and id, settled unless time runs out. Every node is asked, since only a follower finds
/// an old one.
pub async fn find(
    client: &Client,
    (from, id): (AccountId, TransferId),
    unreachable: Unreachable,
    timeout: Duration,
) -> Option<TransferReport> {
    let unsettled = Cell::new(None);
    let is_awaited = |error: &Error| {
        unreachable == Unreachable::IsAwaited && error.code().is_none() && !error.is_lie()
    };
    let ask = async |address: &Node| {
        let mut denials = 0;
        loop {
            let Some(node) = address.after_denials(denials) else { return Err(()) };
            match not_ready::wait_out(async || node.transfer(from, id, None).await).await {
                Ok(report) => match report.status {
                    Stage::Settled => return Ok(report),
                    Stage::Ordered | Stage::Executed => {
                        let proved =
                            TransferReport { receipt: None, receipt_proof: None, ..report };
                        unsettled.set(Some(proved));
                    }
                    Stage::Pending => {}
                    Stage::Unknown => {
                        denials += 1;
                        continue;
                    }
                },
                Err(error) if is_awaited(&error) => {}
                Err(_) => {
                    denials += 1;
                    continue;
                }
            }
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    };
    let first = select_ok(client.nodes().iter().map(|node| Box::pin(ask(node))));
    match tokio::time::timeout(timeout, first).await {
        Ok(Ok((settled, _))) => Some(settled),
        _ => unsettled.take(),
    }
}

/// Checks a file that `prove`, `pay` or `open` wrote.
pub fn verify(file: PathBuf, spec: &ChainSpec) -> Result<Verified> {
    Record::read(&file, spec).context(Exit::Unproven)?.add_epochs_to(spec)?;
    let More { receipt } = read_json(&file).context(Exit::Unproven)?;
    let (mut paid, mut fee) = (saved::verify(file, spec)?, None);
    if let Some(Hex(proof)) = receipt {
        let receipts = proof.verify(spec).context(Exit::Unproven)?;
        let receipt = receipts.into_iter().find(|receipt| receipt.position == paid.position);
        let receipt =
            receipt.context("the receipt is of another transfer").context(Exit::Unproven)?;
        (paid.opened, fee) = (receipt.opened, Some(receipt.fee));
    }
    Ok(Verified { paid, fee })
}

impl fmt::Display for Verified {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.paid.fmt(formatter)?;
        self.fee.iter().try_for_each(|fee| write!(formatter, "\n  fee          {fee}"))
    }
}
