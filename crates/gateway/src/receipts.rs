//! One transfer's status, found by its sender and id, with its certificate and its receipt.

use tollway_node::Tip;
use tollway_protocol::{
    AccountId, Amount, Certificate, Code, Payee, Position, Receipt, ReceiptProof, SignedTransfer,
    Timestamp, Transfer, TransferId,
    api::{Hex, Stage, TransferReport},
};

use super::{
    History, Rejection,
    history::{Execution, Finding},
    tips,
};

/// An id can be used again once it has expired. `expires_at` says which use is meant. `pending`
/// finds the transfer among those that this gateway has accepted, and `sliced` in the open block.
///
/// What is not found is unknown, never expired: the expiry is only the caller's claim, and with a
/// wrong one the search is of the wrong blocks.
pub async fn report(
    history: &History,
    (from, id): (AccountId, TransferId),
    expires_at: Option<Timestamp>,
    pending: impl Future<Output = Option<SignedTransfer>>,
    sliced: impl Future<Output = Option<(Position, Timestamp)>>,
) -> Result<TransferReport, Rejection> {
    let node = &history.node;
    let tip = tips::executed(node).await?;
    let height = tip.executed.height();
    let is_meant = |expiry| expires_at.is_none_or(|meant| meant == expiry);
    let report = |status| TransferReport { status, height, ..Default::default() };

    // A transfer stops being pending, or in an open block, only after it is among the live ids. So look there last.
    let pending = pending.await;
    if let Some((position, _)) = sliced.await.filter(|&(_, expiry)| is_meant(expiry)) {
        return report_certified(history, position, &tip).await;
    }
    let ordered = match expires_at {
        Some(expires_at) => node.live_ids.find_expiring(from, id, expires_at),
        None => node.live_ids.find(from, id),
    };
    if let Some(ordered) = ordered {
        return report_ordered(history, ordered.position, &tip).await;
    }
    if let Some(signed) = pending.filter(|signed| is_meant(signed.transfer.expires_at)) {
        return Ok(TransferReport { transfer: Some(signed.into()), ..report(Stage::Pending) });
    }
    // The live ids may be ahead of this tip, and after an outage far enough to have dropped it.
    if expires_at.is_some_and(|it| it >= tip.whole.time && node.live_ids.remembers(it)) {
        return Ok(report(Stage::Unknown));
    }

    // The store goes by the sender, the id and the expiry alone.
    let sought = Transfer {
        from,
        id,
        expires_at: expires_at.unwrap_or(tip.whole.time),
        to: Payee::Account(from),
        amount: Amount::ZERO,
        fee_limit: Amount::ZERO,
    };
    let found = match expires_at {
        Some(_) => history.search(&[sought]).await[0],
        None => history.search_so_far(sought).await,
    };
    match found {
        Finding::Found(position) => {
            let found = report_ordered(history, position, &tip).await?;
            let is_other_use = found.transfer.is_some_and(|found| !is_meant(found.expires_at));
            Ok(if is_other_use { report(Stage::Unknown) } else { found })
        }
        Finding::NotYet => Err(Code::NotReady.into()),
        Finding::Gone if expires_at.is_some() => Err(Code::Pruned.into()),
        Finding::Absent | Finding::Gone => Ok(report(Stage::Unknown)),
    }
}

/// The report on the transfer at a position of an executed block.
pub async fn report_at(history: &History, position: Position) -> Result<TransferReport, Rejection> {
    if position.index >= history.finality(position.height).await?.header.transfers {
        return Err(Rejection::because(Code::NotFound, "a block's fees are no one transfer"));
    }
    report_ordered(history, position, &*tips::current(&history.node)?).await
}

async fn report_ordered(
    history: &History,
    position: Position,
    tip: &Tip,
) -> Result<TransferReport, Rejection> {
    // The live ids and the store may be one block ahead of the tip.
    tips::wait_for(&history.node, |tip| tip.whole.height >= position.height).await?;
    report_certified(history, position, tip).await
}

/// For a position in a published block or slice.
async fn report_certified(
    history: &History,
    position: Position,
    tip: &Tip,
) -> Result<TransferReport, Rejection> {
    let Position { height, index } = position;
    let excerpt =
        history.excerpts(height, &[index], |mut all| all.pop()).await?.ok_or(Code::NotReady)?;
    let (slot, &signed) = excerpt.at(index).ok_or(Code::NotReady)?;
    let certificate = Certificate { transfers: vec![signed], inclusion: excerpt.prove(vec![slot]) };
    let mut report = TransferReport {
        transfer: Some(signed.into()),
        position: Some(position),
        certificate: Some(Hex(certificate.clone())),
        status: Stage::Ordered,
        height: tip.executed.height(),
        ..Default::default()
    };
    if height > tip.executed.height() {
        return Ok(report);
    }
    let Execution { rules, accounts, openings, settlement } =
        history.execution(height, Some(tip)).await?;
    let fee = signed.transfer.fee(&rules);
    report.receipt = Some(Receipt::new(position, fee, accounts, &openings));
    report.status = if settlement.is_some() { Stage::Settled } else { Stage::Executed };
    report.receipt_proof =
        settlement.map(|settlement| Hex(ReceiptProof { certificate, settlement, openings }));
    Ok(report)
}
