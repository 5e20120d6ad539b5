//! Confirms the refusals of rows that a block could hold. A lying node can refuse such a row and
//! have it ordered all the same, until it expires.

use std::time::SystemTime;

use anyhow::Result;
use parking_lot::Mutex;
use rayon::prelude::*;
use tokio::{task::spawn_blocking, time::Instant};
use tollway_client::{Client, Outcome};
use tollway_protocol::SignedTransfer;

use super::{
    signer::Signer,
    tally::{Tally, Unconfirmed},
};
use crate::limits::QUIET;

/// A row whose fate cannot be proved stays unknown.
pub async fn confirm(client: &Client, signer: Signer, tally: &Mutex<Tally>) -> Result<()> {
    let rows = std::mem::take(&mut tally.lock().unconfirmed);
    let Some(last_expiry) = rows.iter().map(|row| row.transfer.expires_at).max() else {
        return Ok(());
    };
    let (rows, signed) = spawn_blocking(move || {
        let sign = |row: &Unconfirmed| signer.sign_until(row.transfer, row.transfer.expires_at);
        let signed: Vec<SignedTransfer> = rows.par_iter().map(sign).collect();
        (rows, signed)
    })
    .await?;
    let timeout = last_expiry.since(SystemTime::now().into()) + QUIET;
    let outcomes = client.resolve(&signed, timeout).await;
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
