//! Confirms the refusals of rows that a block could hold. A lying node can refuse such a row and
//! have it ordered all the same, until it expires.
//!
//! The network may recover during that wait, so every payment that was given up is offered meanwhile.

use std::time::SystemTime;

use anyhow::Result;
use parking_lot::Mutex;
use rayon::prelude::*;
use tokio::{task::spawn_blocking, time::Instant};
use tollway_client::{Client, Outcome, Tag};
use tollway_protocol::{SignedTransfer, Transfer};

use super::{payments::Payments, signer::Signer, tally::Tally, wind_down};
use crate::limits::QUIET;

/// `payments` are by prospect. A row whose fate cannot be proved stays unknown.
pub async fn confirm(
    client: &Client,
    payments: &[Payments],
    signer: &Signer,
    tally: &Mutex<Tally>,
) -> Result<()> {
    let rows = std::mem::take(&mut tally.lock().unconfirmed);
    let Some(last_expiry) = rows.iter().map(|row| row.transfer.expires_at).max() else {
        return Ok(());
    };
    let given_up = std::mem::take(&mut tally.lock().given_up);
    for (payments, rows) in payments.iter().zip(given_up) {
        let signed =
            same_bytes(signer, rows.iter().map(|&(_, transfer)| transfer).collect()).await?;
        tally.lock().concluded -= rows.len() as u64;
        payments.intake.send(rows.into_iter().map(|(slot, _)| slot as Tag).zip(signed)).await;
    }
    let signed = same_bytes(signer, rows.iter().map(|row| row.transfer).collect()).await?;
    let timeout = last_expiry.since(SystemTime::now().into()) + QUIET;
    let outcomes = client.as_sole_signer().resolve(&signed, timeout).await;
    wind_down(payments, tally).await;
    let (now, mut tally) = (Instant::now().into_std(), tally.lock());
    for (row, outcome) in rows.into_iter().zip(outcomes) {
        match outcome {
            Outcome::Certified { position, .. } => tally.certify(row.slot, position, now),
            Outcome::Expired { .. } | Outcome::Refused(_) => tally.expire(row.slot, row.code),
            Outcome::Duplicate(_) | Outcome::Unknown { .. } => {}
        }
    }
    Ok(())
}

async fn same_bytes(signer: &Signer, transfers: Vec<Transfer>) -> Result<Vec<SignedTransfer>> {
    let signer = signer.clone();
    let sign = move |transfer: Transfer| signer.sign_until(transfer, transfer.expires_at);
    Ok(spawn_blocking(|| transfers.into_par_iter().map(sign).collect()).await?)
}
