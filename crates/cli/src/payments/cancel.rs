//! `tollway cancel`: a final no, for a payment that is signed and in no block yet.

use std::{
    fmt,
    path::{Path, PathBuf},
    time::Instant,
};

use anyhow::{Context, Result, anyhow};
use clap::Args;
use serde::Serialize;
use tollway_client::Outcome;
use tollway_protocol::{Certificate, ChainSpec, Position, SignedTransfer, api::Hex};

use super::{
    describe::Paid,
    reasons::{explaining_delay, why_unknown},
    record::Record,
    saved::SAVED_PAYMENT_TIMEOUT,
};
use crate::{
    connection::Connection,
    exit::Exit,
    key_options::{self, KeyOptions},
    output::note,
};

#[derive(Args)]
#[group(skip)]
#[command(mut_arg("key", key_options::signs))]
#[command(mut_arg("timeout", |timeout| timeout.default_value(SAVED_PAYMENT_TIMEOUT)))]
pub struct Options {
    /// A file that `pay` or `hold` saved.
    file: PathBuf,
    /// Sign as its payee, who then pays the fee [default: as its sender]
    #[arg(long)]
    as_payee: bool,
    #[command(flatten)]
    key: KeyOptions,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Serialize)]
pub struct Unpaid {
    /// Null if the payment expired first.
    pub cancel: Option<Paid>,
}

/// Nothing is saved first, since every cancel of one payment takes the same id.
pub async fn run(Options { file, as_payee, key, connection }: Options) -> Result<Unpaid> {
    let client = connection.client()?;
    let (spec, timeout) = (client.spec(), *connection.timeout);
    let record = Record::read(&file, spec)?;
    let payment = record.signed();
    let conclude =
        |holder, position, certificate: &_| conclude(spec, (holder, position, certificate), &file);
    let position = record.position_with(&client, timeout).await?;
    if let (Some(position), Some(Hex(certificate))) = (position, &record.certificate) {
        return conclude(payment, position, certificate);
    }
    // With another id or expiry, the cancel would be ordered and leave the real payment alone.
    if !record.is_intact(spec) {
        return Err(anyhow!("{} is damaged, or does not name its signer", file.display())
            .context(Exit::Unknown));
    }

    let mut cancel = match as_payee {
        true => {
            payment.decline(spec).context("only its sender can cancel this kind of transfer")?
        }
        false => payment.transfer.cancel(spec),
    };
    let secret = key.of(cancel.signer(), &client, &connection).await?;
    let began_at = Instant::now();
    let named = client.key_to_name(cancel.signer(), &secret, timeout).await;
    let advice = "no certificate came, since no node proved the fees. Run the same command again";
    cancel.to = cancel.to.with_key(named.context(advice).context(Exit::Unknown)?);
    cancel.fee_limit = spec.fee_limit(&cancel.to, cancel.amount);
    let signature = secret.sign(spec, cancel).await.context(Exit::Unknown)?;
    let cancel = [SignedTransfer { transfer: cancel, signature }];
    let timeout = timeout.saturating_sub(began_at.elapsed());
    match explaining_delay(client.deliver(&cancel, timeout), "the cancel").await.remove(0) {
        Outcome::Certified { position, certificate } => conclude(cancel[0], position, &certificate),
        Outcome::Duplicate(holder) => conclude(holder.signed, holder.position, &holder.certificate),
        // An absence covers every transfer with that sender, id and expiry.
        Outcome::Expired { .. } => Ok(Unpaid { cancel: None }),
        Outcome::Refused(code) => Err(code.into()),
        Outcome::Unknown { last_refusal, .. } => {
            let why = why_unknown(&client, last_refusal).await;
            Err(anyhow!("no certificate came{why}. Run the same command again")
                .context(Exit::Unknown))
        }
    }
}

/// `holder` has the payment's id in the ledger. Its certificate is saved in the folder of `beside`.
pub fn conclude(
    spec: &ChainSpec,
    (holder, position, certificate): (SignedTransfer, Position, &Certificate),
    beside: &Path,
) -> Result<Unpaid> {
    let mut record = Record::new(spec, holder, None);
    record.certify(spec, certificate);
    let Position { height, index } = position;
    let file = beside.with_file_name(format!("{}-{height}-{index}.json", holder.transfer.id));
    let warn = |error| note(format_args!("warning: the certificate is not saved: {error:#}"));
    let file = record.clone().create_or_read(&file, spec).map(|_| file).map_err(warn).ok();
    let paid = Paid::of(&record, position, file);
    if !holder.transfer.is_cancel() {
        return Err(anyhow!("it is too late. {paid}").context(Exit::Duplicate));
    }
    Ok(Unpaid { cancel: Some(paid) })
}

impl fmt::Display for Unpaid {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.cancel {
            Some(cancel) => cancel.fmt(formatter),
            None => formatter.write_str("It expired unpaid, so there was nothing to cancel."),
        }
    }
}
