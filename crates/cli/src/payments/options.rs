//! The options of every command that signs a transfer.

use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::{ArgGroup, Args};
use tokio::sync::OnceCell;
use tollway_client::{Client, Key};
use tollway_protocol::{AccountId, Action, ChainSpec, Timestamp, TransferId};

use super::resume::ResumeCode;
use crate::{
    connection::Connection,
    key_options::{self, KeyOptions},
};

pub const HELP: &str = "\
With --key or --sign-with, give --order and --placed-at. Without them the command sends nothing,
prints flags to add, and exits with 2. Keep the same flags for every try: new ones make a new payment.

An order is paid at most once, however often and wherever the command is run, and each run shows
that one payment and its time. It exits with 6 if the order was paid on other terms.

An order belongs to the account that signs it, which for `draw`, `capture` and `collect` is the
payee. So a `pay` and a `draw` are two orders, whatever their flags, and both are charged.

A test network's own keys need no order. Each run is then a new payment, unless --save names a
file that exists.";

#[derive(Args)]
#[group(skip)]
#[command(mut_arg("key", key_options::signs))]
#[command(group(ArgGroup::new("cancels").args(["cancel", "or_cancel"])))]
pub struct Options {
    /// Each command has its own way to name the account that signs.
    #[arg(skip)]
    pub signer: AccountId,
    #[command(flatten)]
    pub key: KeyOptions,
    /// Its file may be a pipe, so it is read once.
    #[arg(skip)]
    found_key: OnceCell<Key>,
    /// Your own name for this payment. With the signing account and --placed-at, it says which order this is.
    #[arg(long, value_name = "ID", requires = "placed_at")]
    pub order: Option<String>,
    /// When the order was placed, in milliseconds since 1970. Give the same time in every run: another
    /// time is another order.
    #[arg(long, value_name = "UNIX_MS", requires = "order")]
    pub placed_at: Option<Timestamp>,
    /// For a gate: stop waiting for the order after so long, such as 300ms, or with exit code 8 as soon as two
    /// nodes decline it. It may yet be paid, so finish it later.
    #[arg(long, value_name = "DURATION", requires = "order", conflicts_with = "in_export")]
    pub deadline: Option<humantime::Duration>,
    /// Cancel the order if it is declined, for a final no. The signer pays the fee.
    #[arg(long, requires = "order", conflicts_with = "in_export")]
    pub or_cancel: bool,
    /// Cancel the order in place of paying it. As `cancel` does, this exits with 0 if it will never be paid,
    /// and with 6 if it was paid first.
    #[arg(long, requires = "order", conflicts_with_all = ["in_export", "deadline"])]
    pub cancel: bool,
    /// The payee of a payment or hold signs the cancel with this key, and pays the fee that an empty account
    /// cannot. A test network's folder has every first account's.
    #[arg(long, value_name = "KEY_FILE", requires = "cancels")]
    pub as_payee: Option<Option<PathBuf>>,
    /// For a network that has ended: pay nothing, and ask whether the order is in the export from which
    /// the new genesis was made, given that export's for-clients.json.
    #[arg(long, value_name = "PROOF", requires = "order")]
    pub in_export: Option<PathBuf>,
    #[command(flatten)]
    pub old_node: super::in_export::OldNode,
    /// Where to keep the payment and its certificate. If the file exists, no other payment is made
    /// [default: payments/ID.json, in the network's folder if any]
    #[arg(long, value_name = "FILE")]
    pub save: Option<PathBuf>,
    /// Find out what became of a run of version 0.4.0 that printed this code, and make no other payment.
    #[arg(long, value_name = "CODE", conflicts_with_all = ["order", "save"])]
    pub resume: Option<ResumeCode>,
    #[command(flatten)]
    pub connection: Connection,
}

impl Options {
    pub fn signed_by(self, signer: AccountId) -> Self {
        Self { signer, ..self }
    }

    pub async fn key(&self, client: &Client) -> Result<Key> {
        let find = || self.key.of(self.signer, client, &self.connection);
        self.found_key.get_or_try_init(find).await.cloned()
    }

    /// The same, if it takes no node.
    pub fn offline_key(&self, spec: &ChainSpec) -> Option<Key> {
        let key = self.key.offline(self.signer, &self.connection.trust, spec).ok()?;
        // A signing command has to be given this run's own timeout.
        if key.secret().is_some() {
            _ = self.found_key.set(key.clone());
        }
        Some(key)
    }

    pub fn moves_real_money(&self, action: Action) -> bool {
        self.key.is_given() && action.controlled().is_none()
    }

    pub fn default_file(&self, id: TransferId) -> PathBuf {
        let dir = self.connection.trust.dir.as_deref();
        dir.unwrap_or(Path::new("")).join(format!("payments/{id}.json"))
    }
}
