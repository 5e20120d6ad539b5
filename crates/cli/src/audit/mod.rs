//! An auditor's commands: an account's statement or report for a period, and proof of any line of it.

mod books;
pub mod period;
mod proof;
mod report;
mod statement;
mod table;

use anyhow::Result;
use clap::{Args, Subcommand};
use tollway_client::Client;
use tollway_protocol::AccountId;

pub use self::proof::{Unreachable, find, verify};
use crate::{connection::Connection, key_options::KeyOptions, output::Output};

#[derive(Subcommand)]
pub enum Command {
    /// Print an account's statement for a period as CSV, with its opening and closing balances.
    Statement(statement::Options),
    /// Print accounts' opening and closing balances for a period, and what they paid and received by counterparty.
    Report(report::Options),
    /// Print the lines of an account's statement that have a reference.
    Find(statement::Search),
    /// Save proof of one line of a statement, which `verify` checks with no network.
    Prove(proof::Options),
}

#[derive(Args)]
struct Audited {
    /// The account's number.
    account: AccountId,
    #[command(flatten)]
    key: KeyOptions,
}

impl Audited {
    fn client(&self, connection: &Connection) -> Result<Client> {
        connection.client_as(&self.key)
    }
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(command: Command, output: Output) -> Result<()> {
    match command {
        Command::Statement(options) => statement::run(options, output).await,
        Command::Report(options) => report::run(options, output).await,
        Command::Find(search) => statement::find(search, output).await,
        Command::Prove(options) => output.print(&proof::prove(options).await?),
    }
}
