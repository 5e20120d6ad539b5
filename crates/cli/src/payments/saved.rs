//! The fate of a transfer that is in a file: `resolve`, `verify`, and the end of every run without an order.

use std::{
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, anyhow, ensure};
use clap::Args;
use tollway_client::{Client, Holder, Outcome, Payment, Sought, Unpaid};
use tollway_protocol::{Certificate, ChainSpec, Code, Position, Timestamp, Transfer};

use super::{
    control,
    describe::{Described, Paid},
    in_export::{self, OldNode},
    mandates::what_is_left,
    reasons::{because, explaining_delay, why_unknown},
    record::Record,
    unfinished,
};
use crate::{
    connection::Connection,
    exit::Exit,
    key_options::KeyOptions,
    output::Output,
    setup::accounts::Accounts,
    state_proof::{ACCOUNTS_FILE, absence},
};

const REPLACED_KEY: &str = ". If the key has been replaced on a private network, add --key with the present one, or a \
    --credential that names the account";

pub const DAMAGED: &str = "the file may be damaged, so it may have been paid";

/// A block may be dated a little ahead, so a clock is called slow only by more than this.
const CLOCK_SLOW_MIN: Duration = Duration::from_secs(2);

/// Outlasts a payment's life, and the longest lifetime after it in which another signer may take its id.
pub const SAVED_PAYMENT_TIMEOUT: &str = "2m";

#[derive(Args)]
#[command(mut_arg("timeout", |timeout| timeout.default_value(SAVED_PAYMENT_TIMEOUT)))]
pub struct ResolveOptions {
    /// A file that `pay` or `open` saved.
    file: PathBuf,
    /// For a network that has ended: ask whether it is in the export from which the new genesis was
    /// made, given that export's for-clients.json. One of the old network's nodes is enough.
    #[arg(long, value_name = "PROOF")]
    in_export: Option<PathBuf>,
    #[command(flatten)]
    old_node: OldNode,
    #[command(flatten)]
    key: KeyOptions,
    #[command(flatten)]
    connection: Connection,
}

pub async fn resolve(options: ResolveOptions, output: Output) -> Result<()> {
    let outcome = in_doubt_if_saved(&options.file, look_up(&options)).await;
    let outcome = outcome.and_then(|paid| output.print_done(&Described::from(paid)));
    let exit = outcome.as_ref().err().map(Exit::of);
    if !matches!(exit, None | Some(Exit::Refused | Exit::Duplicate)) {
        return outcome;
    }
    // A run that is killed before it has printed the outcome must leave the payment unfinished.
    let outcome = outcome.map_err(|error| output.print_error(error));
    unfinished::end(&options.file, &options.connection.trust);
    outcome
}

/// What a file holds may have been paid, whatever then stops this run. Plain failure would invite
/// paying again.
pub async fn in_doubt_if_saved(
    file: &Path,
    run: impl Future<Output = Result<Paid>>,
) -> Result<Paid> {
    let may_be_saved = || file.try_exists().unwrap_or(true);
    let was_saved = may_be_saved();
    run.await.map_err(|error| if was_saved || may_be_saved() { in_doubt(error) } else { error })
}

pub fn in_doubt(error: anyhow::Error) -> anyhow::Error {
    if error.is::<Exit>() { error } else { error.context(Exit::Unknown) }
}

async fn look_up(options: &ResolveOptions) -> Result<Paid> {
    let ResolveOptions { file, in_export, old_node, key, connection } = options;
    let (client, timeout) = (connection.client_as(key)?, *connection.timeout);
    let mut record = Record::read(file, client.spec())?;
    let signed = [record.signed()];
    let Some(proof) = in_export else {
        let errand = async { client.resolve(&signed, timeout).await.remove(0) };
        let paid = finish(&client, file.clone(), record, timeout, errand).await;
        return paid.map_err(|error| control::qualify(error, signed[0].transfer.to.terms().action));
    };
    // A saved certificate settles nothing: it may be of a later block, or of another chain.
    let sought = Sought::HolderOfId(signed[0].transfer);
    let (found, included) = in_export::find(&client, sought, (proof, old_node), timeout).await?;
    if found.as_ref().is_none_or(|it| !it.signed.transfer.is_version_of(&signed[0].transfer)) {
        ensure_signed(&record, proof, client.spec()).context(Exit::Unknown)?;
        if let Some(Payment { signed: holder, position, certificate }) = found {
            let holder = Holder { signed: holder, position, certificate: (*certificate).clone() };
            return Err(displaced(file, signed[0].transfer, &holder, client.spec()));
        }
    }
    record.certificate = None;
    if let Some(payment) = found {
        record.adopt(client.spec(), payment.signed, &payment.certificate);
    }
    let absent = || absence(&included);
    let position = record.position(client.spec())?.with_context(absent).context(Exit::Refused)?;
    let file = record.update(file).context(Exit::Unknown)?;
    Ok(Paid::of(&record, position, Some(file)))
}

/// A damaged copy is in no block, though the payment itself may be.
fn ensure_signed(record: &Record, proof: &Path, spec: &ChainSpec) -> Result<()> {
    if record.is_intact(spec) {
        return Ok(());
    }
    let signed = record.signed();
    let accounts = Accounts::read(&proof.with_file_name(ACCOUNTS_FILE)).context(DAMAGED)?;
    let key = accounts.key(signed.transfer.from);
    ensure!(
        key.is_some_and(|key| signed.is_signed_by(spec, &key)),
        "{DAMAGED}: its sender did not sign it"
    );
    Ok(())
}

pub fn verify(file: PathBuf, spec: &ChainSpec) -> Result<Paid> {
    let record = Record::read(&file, spec).context(Exit::Unproven)?;
    let position = record.position(spec)?;
    let position =
        position.context("the file has no certificate yet: `resolve` it").context(Exit::Unknown)?;
    Ok(Paid { opened: None, ..Paid::of(&record, position, Some(file)) })
}

/// Runs `errand` unless the record has its certificate already.
pub async fn finish(
    client: &Client,
    mut file: PathBuf,
    mut record: Record,
    timeout: Duration,
    errand: impl Future<Output = Outcome>,
) -> Result<Paid> {
    let signed = record.signed();
    let position = match record.position_with(client, timeout).await? {
        Some(position) => position,
        None => match explaining_delay(errand, file.display()).await {
            Outcome::Certified { position, certificate } => {
                save_certified(client.spec(), (&mut record, &mut file), position, &certificate)?
            }
            Outcome::Duplicate(holder)
                if holder.signed.transfer.is_version_of(&signed.transfer) =>
            {
                let Holder { position, certificate, .. } = &*holder;
                save_certified(client.spec(), (&mut record, &mut file), *position, certificate)?
            }
            Outcome::Duplicate(holder) => {
                return Err(displaced(&file, signed.transfer, &holder, client.spec()));
            }
            Outcome::Refused(code) if record.is_intact(client.spec()) => {
                return Err(anyhow!(code).context(Exit::Refused));
            }
            Outcome::Refused(code) => {
                return Err(anyhow!(code).context(DAMAGED).context(Exit::Unknown));
            }
            Outcome::Expired { last_refusal } => {
                let left = what_is_left(client, &signed.transfer, last_refusal).await;
                let why = because(last_refusal) + &left;
                let clock = slow_clock(signed.transfer.expires_at, SystemTime::now().into());
                return Err(anyhow!("it expired unpaid{why}{clock}").context(Exit::Refused));
            }
            Outcome::Unknown {
                last_refusal:
                    Some(code @ (Code::BadSignature | Code::WrongKey | Code::UnknownAccount)),
                ..
            } if let Some(signer) = record.signer()
                && let Ok(Some(proved)) = client.prove_unpaid(&signed, &signer, timeout).await =>
            {
                // A node also says `unknown_account` of a named key that the sender never had.
                let is_about_key = (proved, code) == (Unpaid::InNoBlock, Code::UnknownAccount);
                let code = if is_about_key { Code::WrongKey } else { code };
                let why = because(Some(code));
                return Err(anyhow!("it expired unpaid{why}").context(Exit::Refused));
            }
            Outcome::Unknown { last_refusal, .. } => {
                let left = what_is_left(client, &signed.transfer, last_refusal).await;
                let why = why_unknown(client, last_refusal).await + &left;
                let file = file.display();
                let wait = wait_for_vacancy(&signed.transfer, client.spec());
                let access = match last_refusal {
                    Some(Code::WrongKey) => REPLACED_KEY,
                    _ => "",
                };
                let advice = anyhow!(
                    "no certificate came{why}. {wait}Ask later with `resolve {file}`{access}"
                );
                return Err(advice.context(Exit::Unknown));
            }
        },
    };
    let signed = record.signed();
    if signed.transfer.opens_account() && record.opened().is_none() {
        let advice = || format!("it is open, but for its number `resolve {}`", file.display());
        let receipt = client.receipt(&signed, timeout).await;
        record.set_opened(receipt.with_context(advice).context(Exit::Unknown)?.opened);
        file = record.update(&file).context(Exit::Unknown)?;
    }
    Ok(Paid::of(&record, position, Some(file)))
}

/// The transfer at `position` is a version of the record's, and another run may have signed it.
fn save_certified(
    spec: &ChainSpec,
    (record, file): (&mut Record, &mut PathBuf),
    position: Position,
    certificate: &Certificate,
) -> Result<Position> {
    record.adopt(spec, *certificate.transfer_at(position).expect("it is verified"), certificate);
    // Plain failure would invite paying again.
    *file = record.update(file).context(Exit::Unknown)?;
    Ok(position)
}

/// Says what has the id of `transfer`. If that is a payment, it saves its certificate beside `file` for
/// `verify`.
fn displaced(file: &Path, transfer: Transfer, holder: &Holder, spec: &ChainSpec) -> anyhow::Error {
    if holder.signed.transfer.cancels(&transfer) {
        let (by, height) = (holder.signed.transfer.signer(), holder.position.height);
        return anyhow!("account {by} cancelled it in block {height}").context(Exit::Refused);
    }
    let mut record = Record::new(spec, holder.signed, None);
    record.certify(spec, &holder.certificate);
    let Position { height, index } = holder.position;
    let file = file.with_file_name(format!("{}-{height}-{index}.json", holder.signed.transfer.id));
    let paid = Paid::of(&record, holder.position, Some(file.clone()));
    let unsaved = record.create_or_read(&file, spec).err();
    let unsaved = unsaved.map(|error| format!("\nThe certificate is not saved: {error:#}"));
    anyhow!("do not sign it anew. {paid}{}", unsaved.unwrap_or_default()).context(Exit::Duplicate)
}

/// Empty unless the transfer has expired, and another signer could still take its id.
fn wait_for_vacancy(transfer: &Transfer, spec: &ChainSpec) -> String {
    let now = Timestamp::from(SystemTime::now());
    let seconds = transfer.expires_at.plus(spec.longest_lifetime()).since(now).as_secs();
    if now <= transfer.expires_at || seconds == 0 {
        return String::new();
    }
    format!("If it is unpaid, that cannot be certain for another {seconds} s. ")
}

/// The chain's time has passed the expiry. If this machine's has not, every payment may expire.
fn slow_clock(expires_at: Timestamp, now: Timestamp) -> &'static str {
    match now.plus(CLOCK_SLOW_MIN) < expires_at {
        true => ", though not by this machine's clock, which is slow",
        false => "",
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_clock_is_blamed_only_if_it_is_well_short_of_an_expiry_that_has_passed() {
        let is_blamed = |now| !slow_clock(Timestamp(15_000), Timestamp(now)).is_empty();
        assert_eq!([0, 12_000, 14_800, 60_000].map(is_blamed), [true, true, false, false]);
    }
}
