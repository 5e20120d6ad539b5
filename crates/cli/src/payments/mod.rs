//! The commands of someone who has an account.

mod batch;
mod batch_file;
mod cancel;
mod control;
pub mod describe;
mod fares;
mod in_export;
mod look;
mod mandates;
mod options;
mod order;
mod pay;
mod reasons;
pub mod record;
mod resume;
pub mod saved;
mod single;
mod tap;
mod unfinished;
mod used_names;

use std::{fmt, path::PathBuf};

use anyhow::{Context, Result};
use clap::Subcommand;
use serde::Serialize;
use tollway_datadir::secret_file;
use tollway_protocol::{AccountId, Action, Amount, Leg, PublicKey, SecretKey};

use crate::{connection::Trust, output::Output, verify};

#[derive(Subcommand)]
pub enum Command {
    /// Pay an account, wait for the certificate, and save it.
    #[command(after_help = options::HELP)]
    Pay {
        /// The account that pays.
        #[arg(long, value_name = "ACCOUNT", required_unless_present = "batch")]
        from: Option<AccountId>,
        /// The account to pay.
        #[arg(long, value_name = "ACCOUNT", required_unless_present_any = ["legs", "batch"])]
        to: Option<AccountId>,
        /// How much, in minor units. The fee comes on top.
        #[arg(long, required_unless_present_any = ["legs", "batch"])]
        amount: Option<Amount>,
        /// In place of those two: one of up to 8 payments, of which all are made or none.
        #[arg(long = "leg", value_name = "ACCOUNT:AMOUNT", value_parser = fares::leg)]
        #[arg(conflicts_with_all = ["to", "amount"])]
        legs: Vec<Leg>,
        #[command(flatten)]
        reference: fares::ReferenceOption,
        /// Pay a CSV file of `order,placed_at,from,to,amount`. Each row pays at most once, so the command
        /// can be run again. A public key in `to` opens an account, whose controller a column `controller`
        /// may name.
        #[arg(long, value_name = "FILE", conflicts_with_all = ["from", "to", "amount", "legs", "reference", "order", "placed_at", "in_export", "save", "resume", "deadline", "or_cancel", "cancel", "as_payee"])]
        batch: Option<PathBuf>,
        #[command(flatten)]
        declared: batch_file::Declared,
        #[command(flatten)]
        options: options::Options,
    },
    /// Show an account's balance, proved against genesis.
    Balance(look::BalanceOptions),
    /// Show the money outstanding: the supply, less what a treasury still holds.
    #[command(mut_arg("account", |it| it.value_name("TREASURY").help("The treasury's account")))]
    Outstanding(look::OneBalance),
    /// Make a secret key for a new account, and show its public key.
    NewKey {
        /// The file to write, which only you can read. It is never overwritten.
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Open an account for a public key, at a sponsor's expense, and show its number.
    #[command(after_help = options::HELP)]
    Open {
        /// The account that pays.
        #[arg(long, value_name = "ACCOUNT")]
        from: AccountId,
        /// The public key that will spend from the account, as `new-key` shows it.
        #[arg(long, value_name = "PUBLIC_KEY")]
        owner: PublicKey,
        /// What the sponsor puts in it. The opening fee comes on top.
        #[arg(long, default_value_t = Amount::ZERO)]
        amount: Amount,
        /// An account that may freeze it and replace its key, such as the card's issuer.
        #[arg(long, value_name = "ACCOUNT")]
        controller: Option<AccountId>,
        #[command(flatten)]
        reference: fares::ReferenceOption,
        #[command(flatten)]
        mandate: mandates::AtOpening,
        #[command(flatten)]
        options: options::Options,
    },
    #[command(flatten)]
    Fares(fares::Command),
    /// Show how far a transfer has come, and its receipt.
    Transfer(look::TransferOptions),
    /// Find out for certain whether a saved payment happened, without sending it.
    Resolve(saved::ResolveOptions),
    /// Check a saved payment, exported accounts, or a proof of a validator's misbehaviour, against
    /// genesis, with no network.
    Verify {
        /// A file that `pay` or `open` saved, the proof.json of `export-state`, or one from a node's
        /// data/misbehaviour.
        file: PathBuf,
        #[command(flatten)]
        trust: Trust,
    },
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(command: Command, output: Output) -> Result<()> {
    match command {
        Command::Pay { batch: Some(file), declared, options, .. } => {
            batch::pay(&file, declared, &options.key, &options.connection, output).await
        }
        Command::Pay { from, to, amount, legs, reference, options, .. } => {
            let from = from.context("give --from")?;
            let (action, amount) = match to.zip(amount) {
                Some((to, amount)) => (Action::Pay { to }, amount),
                None => fares::total(legs, &options)
                    .map(|(legs, total)| (Action::Split { legs }, total))?,
            };
            pay::pay(reference.on(action), amount, options.signed_by(from), output).await
        }
        Command::Open { from, owner, amount, controller, reference, mandate, options } => {
            let to = reference.on(Action::open(owner, controller, mandate.get()));
            pay::pay(to, amount, options.signed_by(from), output).await
        }
        Command::Fares(command) => fares::run(command, output).await,
        Command::Resolve(options) => saved::resolve(options, output).await,
        Command::Verify { file, trust } => verify::run(file, &trust.spec()?, output),
        Command::Balance(options) if !options.more.is_empty() => {
            output.print(&look::balances(options).await?)
        }
        Command::Balance(options) => output.print(&look::balance(options.first).await?),
        Command::Outstanding(options) => output.print(&mandates::outstanding(options).await?),
        Command::Transfer(options) => output.print(&look::transfer(options).await?),
        Command::NewKey { out } => output.print(&new_key(out)?),
    }
}

#[derive(Serialize)]
struct NewKey {
    file: PathBuf,
    public_key: PublicKey,
}

fn new_key(file: PathBuf) -> Result<NewKey> {
    let key = SecretKey::generate();
    secret_file::create(&file, &key.seed())?;
    Ok(NewKey { file, public_key: key.public() })
}

impl fmt::Display for NewKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (file, key) = (self.file.display(), self.public_key);
        write!(
            formatter,
            "The secret key is in {file}. A sponsor opens its account with:\n  open --owner {key}"
        )
    }
}
