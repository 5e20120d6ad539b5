//! Paying by order. Nothing is saved until there is a certificate, and no run needs another's files.

use std::{
    path::{Path, PathBuf},
    time::{Duration, Instant, UNIX_EPOCH},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use tollway_client::{Canceller, Client, OrderOutcome, Payment, Sought, Update};
use tollway_protocol::{Action, ChainSpec, Code, Order};

use super::{
    cancel::{self, Unpaid},
    describe::Paid,
    in_export::{self, OldNode},
    mandates::{as_reader, what_is_left},
    options::Options,
    reasons::{because, explaining_delay, telling_of_decline, why_unknown},
    record::Record,
};
use crate::{
    exit::Exit,
    key_options::{KeyOptions, blame},
    output::{Output, note},
    state_proof::absence,
};

pub async fn pay(order: &Order, options: &Options, output: Output) -> Result<Paid> {
    let client = options.connection.client()?;
    let (spec, id) = (client.spec(), order.transfer_id());
    if let Some(file) = &options.save
        && file.try_exists()?
    {
        let saved = Record::read(file, spec)?.signed();
        ensure!(saved.transfer.id == id, "{} holds another payment", file.display());
    }
    let expiry = UNIX_EPOCH + Duration::from_millis(order.expires_at(spec).0);
    let expiry = humantime::format_rfc3339_seconds(expiry);
    let timeout = *options.connection.timeout;
    let answer = match &options.in_export {
        Some(proof) => {
            Update::Done(find_in_export(&client, order, (proof, &options.old_node), timeout).await?)
        }
        None => offer(&client, order, options, output).await?,
    };
    let left = async |refusal| {
        let attempt = order.attempts(spec).next().expect("an order has attempts");
        what_is_left(&as_reader(&client, &attempt, options).await, &attempt, refusal).await
    };
    let outcome = match answer {
        Update::Done(outcome) => outcome,
        Update::Declined(code) => {
            let why = because(Some(code));
            let advice =
                anyhow!("two nodes decline the order{why}. It may yet be paid, until {expiry}");
            return Err(advice.context(Exit::Declined));
        }
    };
    match outcome {
        OrderOutcome::Paid(payment) => conclude(&client, payment, options).await,
        OrderOutcome::Cancelled(cancel) => {
            let (by, height) = (cancel.signed.transfer.signer(), cancel.position.height);
            Err(anyhow!("account {by} cancelled the order in block {height}")
                .context(Exit::Refused))
        }
        OrderOutcome::Conflict(payment) => {
            let paid = conclude(&client, payment, options).await?;
            let conflict = anyhow!(
                "conflict: this order of account {} was paid on other terms. {paid}",
                options.signer
            );
            Err(conflict.context(Exit::Duplicate))
        }
        OrderOutcome::Refused(code) => Err(anyhow!(code).context(Exit::Refused)),
        OrderOutcome::Expired { last_refusal } => {
            let why = because(last_refusal) + &left(last_refusal).await;
            Err(anyhow!("the order expired unpaid at {expiry}{why}").context(Exit::Refused))
        }
        OrderOutcome::Unknown { last_refusal } => {
            let why = match options.key(&client).await.map(|key| blame(&key)) {
                Ok(why) if !why.is_empty() => why,
                // To find out more would take time.
                _ if options.deadline.is_some() => because(last_refusal),
                _ => why_unknown(&client, last_refusal).await + &left(last_refusal).await,
            };
            let advice = anyhow!(
                "no certificate came for transfer {id}{why}. The order may yet be paid, until \
                 {expiry}. Run the same command again, or add --cancel to end it"
            );
            Err(advice.context(Exit::Unknown))
        }
    }
}

pub async fn cancel(order: &Order, options: &Options) -> Result<Unpaid> {
    let (client, timeout) = (options.connection.client()?, *options.connection.timeout);
    let (key, canceller) = (options.key(&client).await?, canceller(&client, order, options).await?);
    let cancel = client.cancel(order, key.clone(), canceller, timeout);
    match explaining_delay(cancel, "the cancel").await {
        OrderOutcome::Paid(holder)
        | OrderOutcome::Conflict(holder)
        | OrderOutcome::Cancelled(holder) => {
            let beside = options.save.clone().unwrap_or(options.default_file(order.transfer_id()));
            let holder = (holder.signed, holder.position, &*holder.certificate);
            cancel::conclude(client.spec(), holder, &beside)
        }
        OrderOutcome::Expired { .. } => Ok(Unpaid { cancel: None }),
        // The order may have been paid on other terms, and exit code 3 would deny that.
        OrderOutcome::Refused(code) => Err(anyhow!(code).context(Exit::Usage)),
        OrderOutcome::Unknown { last_refusal } => {
            let why = match blame(&key) {
                why if why.is_empty() => why_unknown(&client, last_refusal).await,
                why => why,
            };
            let advice = match (last_refusal, &options.as_payee) {
                (Some(Code::InsufficientReserve), None) => {
                    "A payee can pay its fee, with --as-payee"
                }
                _ => "Run the same command again",
            };
            let doubt = anyhow!(
                "no certificate came for the cancel{why}, so the order may yet be paid. {advice}"
            );
            Err(doubt.context(Exit::Unknown))
        }
    }
}

async fn canceller(client: &Client, order: &Order, options: &Options) -> Result<Canceller> {
    let Some(file) = &options.as_payee else { return Ok(Canceller::Payer) };
    let (Action::Pay { to } | Action::Hold { to, .. }) =
        order.attempt(client.spec(), 0).to.terms().action
    else {
        bail!("only its signer can cancel this kind of order, so leave out --as-payee");
    };
    let key = KeyOptions::in_file(file.clone()).of(to, client, &options.connection).await;
    Ok(Canceller::Payee(key.context("--as-payee needs the payee's key file")?))
}

async fn offer(
    client: &Client,
    order: &Order,
    options: &Options,
    output: Output,
) -> Result<Update<OrderOutcome>> {
    let (began_at, timeout) = (Instant::now(), *options.connection.timeout);
    let or_cancel = match options.or_cancel {
        true => Some(canceller(client, order, options).await?),
        false => None,
    };
    if let Some(deadline) = options.deadline {
        ensure!(
            !order.attempt(client.spec(), 0).opens_account(),
            "a new account's number takes several blocks, so give --timeout in place of --deadline"
        );
        let key = tokio::time::timeout(*deadline, options.key(client)).await;
        let key =
            key.context("no node gave the account's key in time").context(Exit::Unknown)??;
        let left = deadline.saturating_sub(began_at.elapsed());
        return Ok(client.pay_within(order, key, or_cancel, left).await);
    }
    let key = options.key(client).await?;
    let left = timeout.saturating_sub(began_at.elapsed());
    let pay =
        telling_of_decline(client.pay_each_with(vec![(*order, key)], or_cancel, left), output);
    Ok(Update::Done(explaining_delay(pay, format!("transfer {}", order.transfer_id())).await))
}

async fn find_in_export(
    client: &Client,
    order: &Order,
    export: (&Path, &OldNode),
    timeout: Duration,
) -> Result<OrderOutcome> {
    let (found, included) = in_export::find(client, Sought::Order(*order), export, timeout).await?;
    match found {
        Some(payment) => Ok(OrderOutcome::of_payment(order, payment)),
        None => Err(anyhow!(absence(&included)).context(Exit::Refused)),
    }
}

/// Gets the number of any account that the payment opened, and saves the certificate.
async fn conclude(client: &Client, payment: Payment, options: &Options) -> Result<Paid> {
    let Payment { signed, position, certificate } = payment;
    let mut record = Record::new(client.spec(), signed, None);
    record.certify(client.spec(), &certificate);
    if signed.transfer.opens_account() && options.in_export.is_none() {
        let advice = "it is open, but for its number run the same command again";
        let receipt = client.receipt(&signed, *options.connection.timeout).await;
        record.set_opened(receipt.context(advice).context(Exit::Unknown)?.opened);
    }
    let file = options.save.clone().unwrap_or_else(|| options.default_file(signed.transfer.id));
    let file = match save(&record, &file, client.spec()) {
        Ok(file) => Some(file),
        Err(error) if options.save.is_some() => return Err(error.context(Exit::Unknown)),
        Err(error) => {
            note(format_args!("warning: the certificate is not saved: {error:#}"));
            None
        }
    };
    Ok(Paid::of(&record, position, file))
}

fn save(record: &Record, file: &Path, spec: &ChainSpec) -> Result<PathBuf> {
    record.clone().create_or_read(file, spec)?;
    // Another run may have written the file first.
    record.update(file)
}
