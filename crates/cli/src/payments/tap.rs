//! `tollway tap`: what a card does at a reader that has no network.

use std::{fmt, io::Write, path::PathBuf, time::SystemTime};

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde::Serialize;
use tollway_host::durable::{NewFile, Readers};
use tollway_protocol::{
    AccountId, Amount, Code, SignedTap, Tap, Timestamp, limits::TAP_LIFETIME_MAX,
};

use super::fares::ReferenceOption;
use crate::{
    connection::Trust,
    key_options::{self, KeyOptions},
};

#[derive(Args)]
#[group(skip)]
#[command(mut_arg("key", key_options::signs))]
pub struct Options {
    /// The card's account.
    #[arg(long, value_name = "ACCOUNT")]
    from: AccountId,
    /// The account that may collect it.
    #[arg(long, value_name = "ACCOUNT")]
    to: AccountId,
    /// How much, in minor units. The payee pays the fee.
    #[arg(long)]
    amount: Amount,
    /// One more than the card's last. Each number is paid at most once.
    #[arg(long)]
    counter: u64,
    /// How long the payee has to collect it.
    #[arg(long, value_name = "DURATION", default_value = "7days")]
    valid_for: humantime::Duration,
    #[command(flatten)]
    reference: ReferenceOption,
    #[command(flatten)]
    key: KeyOptions,
    /// The file to write. It is never overwritten.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    #[command(flatten)]
    trust: Trust,
}

#[derive(Serialize)]
pub struct Tapped {
    #[serde(flatten)]
    signed: SignedTap,
    file: PathBuf,
}

pub async fn sign(options: Options) -> Result<Tapped> {
    let Options { from: card, to, amount, counter, valid_for, reference, key, out, trust } =
        options;
    ensure!(*valid_for <= TAP_LIFETIME_MAX, "a tap is valid for 7 days at most");
    ensure!(card != to, Code::SelfTransfer);
    ensure!(amount > Amount::ZERO, Code::ZeroAmount);
    let spec = trust.spec()?;
    let secret = key.offline(card, &trust, &spec)?;
    let tap = Tap {
        card,
        to,
        amount,
        counter,
        valid_until: Timestamp::from(SystemTime::now()).plus(*valid_for),
        // No node can be asked whether it is the first, and naming that does no harm.
        key: key.is_given().then(|| secret.public()),
        reference: reference.get(),
    };
    let signed = SignedTap { tap, signature: secret.sign(&spec, tap).await? };
    let save = || {
        let mut file = NewFile::begin(&out, Readers::Owner)?;
        writeln!(file, "{}", serde_json::to_string_pretty(&signed)?)?;
        file.finish()
    };
    save().with_context(|| format!("cannot write {}", out.display()))?;
    Ok(Tapped { signed, file: out })
}

impl fmt::Display for Tapped {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (file, to) = (self.file.display(), self.signed.tap.to);
        write!(
            formatter,
            "The tap is signed, and not paid yet. Account {to} has it paid with:\n  collect {file}"
        )
    }
}
