//! One transfer with no order, for a test network's keys and for commands that only control an account.
//!
//! Each run is a new act. Its transfer is saved before it is sent, so that its fate can be asked later.

use std::{
    path::Path,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result, anyhow};
use tollway_client::{Client, Outcome, Update};
use tollway_protocol::{Amount, Code, Payee, SignedTransfer, Timestamp, Transfer, Version};

use super::{
    describe::Paid,
    mandates::as_reader,
    options::Options,
    reasons::{tell_of_decline, telling_of_decline},
    record::Record,
    saved::{DAMAGED, finish, in_doubt_if_saved},
};
use crate::{exit::Exit, output::Output};

/// Short, because a payment that is refused for want of funds has no certain outcome before then.
const LIFETIME: Duration = Duration::from_secs(15);

/// Where blocks are slow it is this many of them, since gateways refuse what is about to expire.
const LIFETIME_INTERVALS: u64 = 30;

pub async fn send(terms: (Payee, Amount), options: &Options, output: Output) -> Result<Paid> {
    // The id is drawn at random now, by this run or by one that saves the file first.
    let client = options.connection.client()?.as_sole_signer();
    let (began_at, timeout) = (Instant::now(), *options.connection.timeout);
    // Invalid terms leave nothing behind.
    draw_up(&client, terms, options).await?;
    // If no node answers, the fees that are known may do. If they do not, it is signed again.
    _ = client.learn_epochs(timeout / 10).await;
    let new = sign(&client, draw_up(&client, terms, options).await?, options).await?;
    let file = options.save.clone().unwrap_or(options.default_file(new.signed().transfer.id));
    let send = async {
        let record = new.create_or_read(&file, client.spec())?;
        ensure_terms(&client, &record, terms, &file, options)?;
        let errand = deliver(&client, &record, began_at, options, output);
        let reader = as_reader(&client, &record.signed().transfer, options).await;
        finish(&reader, file.clone(), record.clone(), timeout, errand).await
    };
    in_doubt_if_saved(&file, send).await
}

/// Makes no other transfer. If the file may hold real money, it is only looked up.
pub async fn finish_saved(
    terms: (Payee, Amount),
    file: &Path,
    options: &Options,
    output: Output,
) -> Result<Paid> {
    let (client, timeout) = (options.connection.client()?, *options.connection.timeout);
    let record = Record::read_to_send(file, client.spec())?;
    ensure_terms(&client, &record, terms, file, options)?;
    let errand = async {
        match options.moves_real_money(terms.0.terms().action) {
            true => client.resolve(&[record.signed()], timeout).await.remove(0),
            false => deliver(&client, &record, Instant::now(), options, output).await,
        }
    };
    let reader = as_reader(&client, &record.signed().transfer, options).await;
    finish(&reader, file.into(), record.clone(), timeout, errand).await
}

/// Sends the saved transfer, until the network turns out to need another version of it.
async fn deliver(
    client: &Client,
    record: &Record,
    began_at: Instant,
    options: &Options,
    output: Output,
) -> Outcome {
    let offer = |signed| {
        let left = options.connection.timeout.saturating_sub(began_at.elapsed());
        client.deliver_each(vec![signed], left)
    };
    let send = async |signed: SignedTransfer| {
        let mut updates = offer(signed);
        while let Some(all) = updates.next().await {
            for (_, update) in all {
                match update {
                    Update::Done(outcome) => return outcome,
                    Update::Declined(code) => {
                        match sign_without_fee(client, signed, code, options).await {
                            Some(free) => return telling_of_decline(offer(free), output).await,
                            None => tell_of_decline(code, output),
                        }
                    }
                }
            }
        }
        unreachable!("each payment has an outcome")
    };
    let version = tokio::select! {
        outcome = send(record.signed()) => return outcome,
        Some(version) = sign_again(client, record, options) => version,
    };
    send(version).await
}

/// The version of a revocation that an empty account can make.
async fn sign_without_fee(
    client: &Client,
    declined: SignedTransfer,
    why: Code,
    options: &Options,
) -> Option<SignedTransfer> {
    let free = declined.transfer.without_fee(client.spec());
    let free = free.filter(|_| why == Code::InsufficientReserve)?;
    let key = options.key(client).await.ok()?;
    if !declined.is_signed_by(client.spec(), &key.public()) {
        return None;
    }
    Some(sign(client, free, options).await.ok()?.signed())
}

/// A transfer that was signed during an outage may have too low a fee limit, or not name its key. The new
/// version keeps the id and the expiry, so the ledger takes at most one, and the file finds either.
async fn sign_again(client: &Client, record: &Record, options: &Options) -> Option<SignedTransfer> {
    client.learn_epochs(*options.connection.timeout).await.ok()?;
    let (saved, key) = (record.signed().transfer, options.key(client).await.ok()?);
    let new = draw_up(client, (saved.to, saved.amount), options).await.ok()?;
    let is_outdated = new.fee_limit > saved.fee_limit || new.to != saved.to;
    if !is_outdated || !record.signed().is_signed_by(client.spec(), &key.public()) {
        return None;
    }
    let transfer = Transfer { to: new.to, fee_limit: new.fee_limit, ..saved };
    Some(sign(client, transfer, options).await.ok()?.signed())
}

fn ensure_terms(
    client: &Client,
    record: &Record,
    terms: (Payee, Amount),
    file: &Path,
    options: &Options,
) -> Result<()> {
    if record.has_terms(options.signer, terms) {
        return Ok(());
    }
    let another = anyhow!("{} holds another payment", file.display());
    Err(match record.is_intact(client.spec()) {
        true => another.context(Exit::Failed),
        false => another.context(DAMAGED),
    })
}

/// A new transfer, at the fees that `client` knows.
pub async fn draw_up(
    client: &Client,
    (to, amount): (Payee, Amount),
    options: &Options,
) -> Result<Transfer> {
    let (spec, key) = (client.spec(), options.key(client).await?);
    // A named key is valid whether or not it is the first. A test network's seed gives only first keys.
    let may_name = options.key.is_given() && spec.begun_epoch().rules().version >= Version::FARES;
    let to = if may_name { to.with_key(key.public()) } else { to };
    let new = client.new_transfer(options.signer, to, amount);
    let intervals_ms =
        spec.newest_epoch().rules().block_interval_ms.saturating_mul(LIFETIME_INTERVALS);
    let lifetime = LIFETIME.max(Duration::from_millis(intervals_ms));
    let expires_at = new.expires_at.min(Timestamp::from(SystemTime::now()).plus(lifetime));
    new.worst_case_debit(spec.newest_epoch().rules()).context(Exit::Refused)?;
    Ok(Transfer { expires_at, ..new })
}

pub async fn sign(client: &Client, transfer: Transfer, options: &Options) -> Result<Record> {
    let key = options.key(client).await?;
    let signature = key.sign(client.spec(), transfer).await?;
    Ok(Record::new(client.spec(), SignedTransfer { transfer, signature }, Some(key.public())))
}
