//! `tollway statement`, and `tollway find`, which prints some of its lines.

use anyhow::{Result, ensure};
use clap::Args;
use serde::Serialize;
use tollway_protocol::{
    AccountId, Amount, Height, Position, Reference, TransferId,
    api::{Movement, StatementLine},
};

use super::{
    Audited,
    books::{Books, Edge, Reading, as_balance},
    table::Table,
};
use crate::{connection::Connection, dated, output::Output, reference_cell};

#[derive(Args)]
pub struct Options {
    #[command(flatten)]
    audited: Audited,
    #[command(flatten)]
    reading: Reading,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Args)]
pub struct Search {
    #[command(flatten)]
    options: Options,
    /// The reference, as `pay` takes it.
    #[arg(long, value_name = "TEXT", value_parser = text, required_unless_present = "hex")]
    reference: Option<Reference>,
    /// The reference in hexadecimal, as a statement shows it.
    #[arg(long, value_parser = reference_cell::read, conflicts_with = "reference")]
    hex: Option<Reference>,
}

fn text(text: &str) -> Result<Reference> {
    Ok(Reference::new(text)?)
}

/// A line of the CSV, or an element of the JSON.
#[derive(Default, Serialize)]
struct Row {
    kind: String,
    time: Option<String>,
    height: Height,
    index: Option<u32>,
    id: Option<TransferId>,
    counterparty: Option<AccountId>,
    paid: Option<Amount>,
    received: Option<Amount>,
    fee: Option<Amount>,
    balance: Option<Amount>,
    reference: Option<String>,
}

impl Row {
    /// It has no balance yet.
    fn of(line: &StatementLine, output: Output) -> Self {
        let Position { height, index } = line.position;
        let row = |kind: &str, id, counterparty| Self {
            kind: kind.into(),
            time: Some(dated::format(line.time_ms)),
            height,
            index: Some(index),
            id,
            counterparty,
            ..Self::default()
        };
        match line.movement {
            Movement::Debit { id, to, amount, fee } => {
                Self { paid: Some(amount), fee: Some(fee), ..row("debit", Some(id), Some(to)) }
            }
            Movement::Credit { id, from, amount } => {
                Self { received: Some(amount), ..row("credit", Some(id), Some(from)) }
            }
            Movement::Fees { amount } => Self { received: Some(amount), ..row("fees", None, None) },
            Movement::Terms {
                action, id, reference, counterparty, paid, received, fee, ..
            } => Self {
                paid: Some(paid),
                received: Some(received),
                fee: Some(fee),
                reference: Some(match output.json {
                    true => reference.to_string(),
                    false => reference_cell::write(reference),
                }),
                ..row(&action.to_string(), Some(id), counterparty)
            },
        }
    }
}

pub async fn run(Options { audited, reading, connection }: Options, output: Output) -> Result<()> {
    let client = audited.client(&connection)?;
    let books = Books::open(&client, audited.account, &reading, &connection).await?;
    let book = books.of(audited.account).await?;
    let mut balance = book.opening_balance().await?;

    let mut table = Table::new(output);
    let edge = |kind: &str, Edge { height, time }, balance| {
        let (time, balance) = (time.map(dated::format), Some(as_balance(balance)?));
        anyhow::Ok(Row { kind: kind.into(), time, height, balance, ..Row::default() })
    };
    table.write(&edge("opening", books.opening, balance)?)?;
    let print = async |lines: &[StatementLine]| {
        for line in lines {
            balance += line.movement.change();
            table.write(&Row { balance: Some(as_balance(balance)?), ..Row::of(line, output) })?;
        }
        Ok(())
    };
    book.for_each_page(print).await?;
    table.write(&edge("closing", books.closing, balance)?)?;
    table.finish()
}

pub async fn find(Search { options, reference, hex }: Search, output: Output) -> Result<()> {
    let Options { audited, reading, connection } = options;
    let (client, reference) = (audited.client(&connection)?, reference.or(hex).unwrap_or_default());
    let books = Books::open(&client, audited.account, &reading, &connection).await?;
    let (mut table, mut is_found) = (Table::new(output), false);
    let print = async |lines: &[StatementLine]| {
        is_found |= !lines.is_empty();
        lines.iter().try_for_each(|line| table.write(&Row::of(line, output)))
    };
    books.of(audited.account).await?.search(reference, print).await?;
    ensure!(is_found, "no line of the period has the reference {reference:?}");
    table.finish()
}
