//! An auditor's commands: an account's statement or report for a period, and proof of any line of it.

mod books;
pub mod period;
mod proof;
mod report;
mod statement;
mod table;

use std::time::{Duration, Instant};

use anyhow::Result;
use backon::Retryable;
use clap::{Args, Subcommand};
use futures::{StreamExt, stream::FuturesUnordered};
use tollway_client::{Client, Error, Node};
use tollway_protocol::{AccountId, Code};

pub use self::proof::{Unreachable, find, verify};
use crate::{
    connection::{Connection, explain},
    key_options::KeyOptions,
    not_ready::{RETRY_PAUSE, STEADILY},
    output::Output,
};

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

/// The first answer from any node that keeps statements, and which that was. It waits for one that is behind
/// or out of reach.
async fn from_follower<T>(
    nodes: &[Node],
    timeout: Duration,
    read: impl AsyncFn(&Node) -> Result<T, Error>,
) -> Result<(T, &Node)> {
    let (deadline, read) = (Instant::now() + timeout, &read);
    let ask = async |node| match until(deadline, node, read).await {
        Ok(answer) => Ok((answer, node)),
        Err(error) => {
            let status = until(deadline, node, &Node::status).await;
            Err((status.is_ok_and(|status| status.validator.is_none()), error))
        }
    };
    let (mut answers, mut failures) =
        (FuturesUnordered::from_iter(nodes.iter().map(ask)), Vec::new());
    while let Some(answer) = answers.next().await {
        match answer {
            Ok(found) => return Ok(found),
            Err(failure) => failures.push(failure),
        }
    }
    // A validator's `not_found` says least, since it mostly keeps no statements.
    failures
        .sort_by_key(|(is_follower, error)| (*is_follower, error.code() != Some(Code::NotFound)));
    Err(explain(failures.pop().map_or(Error::NoNodes, |(_, error)| error)))
}

/// Asks one address until it answers, or every node behind it has denied.
async fn until<T>(
    deadline: Instant,
    address: &Node,
    read: &impl AsyncFn(&Node) -> Result<T, Error>,
) -> Result<T, Error> {
    let is_final = |code: Code| {
        code.denies_access() || [Code::NotFound, Code::Pruned, Code::UnknownAccount].contains(&code)
    };
    let go_round = async || {
        let mut answer = read(address).await;
        for denials in 1.. {
            let denial = answer.as_ref().err().and_then(Error::code).filter(|&code| is_final(code));
            let Some(node) = denial.and_then(|_| address.after_denials(denials)) else { break };
            match read(&node).await {
                // A validator's `not_found` says less than a follower's reason.
                Err(error) if error.code() == Some(Code::NotFound) => {}
                other => answer = other,
            }
        }
        answer
    };
    let may_pass = |error: &Error| !error.is_lie() && !error.code().is_some_and(is_final);
    let read_in_time = || async {
        tokio::time::timeout_at(deadline.into(), go_round()).await.unwrap_or(Err(Error::TimedOut))
    };
    let has_time = || Instant::now() + 2 * RETRY_PAUSE < deadline;
    read_in_time.retry(STEADILY).when(|error| may_pass(error) && has_time()).await
}
