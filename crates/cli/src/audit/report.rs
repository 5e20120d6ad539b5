//! `tollway report`: a period's statement, added up by counterparty.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use clap::Args;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use tollway_client::Node;
use tollway_protocol::{
    AccountId, Amount, Height, Position,
    api::{FeedEntry, Movement, Posting, PostingKind, StatementLine},
};

use super::{
    books::{Book, Books, Edge, Reading, as_balance},
    table::Table,
};
use crate::{
    connection::{Connection, explain},
    dated,
    exit::Exit,
    export::READS_IN_FLIGHT,
    key_options::KeyOptions,
    output::Output,
};

#[derive(Args)]
pub struct Options {
    /// The accounts' numbers. All of their periods end with the same block.
    #[arg(required = true, value_name = "ACCOUNT")]
    accounts: Vec<AccountId>,
    #[command(flatten)]
    reading: Reading,
    #[command(flatten)]
    key: KeyOptions,
    #[command(flatten)]
    connection: Connection,
}

/// A line of the CSV, or an element of the JSON. Sums are text, as amounts are, and may pass 64 bits.
#[derive(Default, Serialize)]
struct Row {
    account: AccountId,
    kind: &'static str,
    time: Option<String>,
    height: Option<Height>,
    counterparty: Option<AccountId>,
    paid: Option<String>,
    received: Option<String>,
    balance: Option<Amount>,
}

#[derive(Clone, Copy, Default)]
struct Flow {
    paid: u128,
    received: u128,
}

/// All that one account paid and received.
#[derive(Default)]
struct Flows {
    by_counterparty: BTreeMap<AccountId, Flow>,
    /// Only account 0 receives any.
    fees: Flow,
}

impl Flows {
    fn add(&mut self, counterparty: AccountId, paid: Amount, received: Amount) {
        if paid.max(received) > Amount::ZERO {
            let flow = self.by_counterparty.entry(counterparty).or_default();
            flow.paid += u128::from(paid.0);
            flow.received += u128::from(received.0);
        }
    }

    /// Returns false, and adds nothing, for a line that does not name its payees.
    fn add_line(&mut self, movement: Movement) -> bool {
        match movement {
            Movement::Terms { counterparty: None, paid, .. } if paid > Amount::ZERO => {
                return false;
            }
            Movement::Terms { counterparty, paid, received, fee, .. } => {
                counterparty.into_iter().for_each(|other| self.add(other, paid, received));
                self.fees.paid += u128::from(fee.0);
            }
            Movement::Debit { to, amount, fee, .. } => {
                self.add(to, amount, Amount::ZERO);
                self.fees.paid += u128::from(fee.0);
            }
            Movement::Credit { from, amount, .. } => self.add(from, Amount::ZERO, amount),
            Movement::Fees { amount } => self.fees.received += u128::from(amount.0),
        }
        true
    }

    /// The fees that account 0 receives have lines of their own.
    fn add_posting(&mut self, account: AccountId, Posting { kind, from, to, amount }: Posting) {
        match kind {
            PostingKind::Fee if from == account => self.fees.paid += u128::from(amount.0),
            PostingKind::Fee => {}
            PostingKind::Payment => {
                if from == account {
                    self.add(to, amount, Amount::ZERO);
                }
                if to == account {
                    self.add(from, Amount::ZERO, amount);
                }
            }
        }
    }
}

pub async fn run(options: Options, output: Output) -> Result<()> {
    let Options { accounts, reading, key, connection } = options;
    let client = connection.client_as(&key)?;
    let books = Books::open(&client, accounts[0], &reading, &connection).await?;
    let mut table = Table::new(output);
    for account in accounts {
        let rows = rows(&books, account).await.with_context(|| format!("account {account}"))?;
        rows.into_iter().try_for_each(|row| table.write(&row))?;
    }
    table.finish()
}

async fn rows(books: &Books<'_>, account: AccountId) -> Result<impl IntoIterator<Item = Row>> {
    let book = books.of(account).await?;
    let opening = book.opening_balance().await?;
    let (mut flows, mut closing) = (Flows::default(), opening);
    let add_page = async |lines: &[StatementLine]| {
        closing += lines.iter().map(|line| line.movement.change()).sum::<i128>();
        let splits = Vec::from_iter(lines.iter().filter(|line| !flows.add_line(line.movement)));
        let entries = stream::iter(splits).map(|line| entry_at(&book, account, line.position));
        let mut entries = entries.buffer_unordered(READS_IN_FLIGHT);
        while let Some(entry) = entries.try_next().await? {
            entry.postings().into_iter().for_each(|posting| flows.add_posting(account, posting));
        }
        Ok(())
    };
    book.for_each_page(add_page).await?;

    let mut total = flows.fees;
    for flow in flows.by_counterparty.values() {
        total = Flow { paid: total.paid + flow.paid, received: total.received + flow.received };
    }
    if opening + total.received as i128 - total.paid as i128 != closing {
        let why = anyhow::anyhow!("the follower's lines differ from their transfers");
        return Err(why.context(Exit::Unproven));
    }
    let edge = |kind, Edge { height, time }, balance| {
        let (time, balance) = (time.map(dated::format), Some(as_balance(balance)?));
        anyhow::Ok(Row { account, kind, time, height: Some(height), balance, ..Row::default() })
    };
    let moved = move |kind, counterparty, Flow { paid, received }| {
        let (paid, received) = (Some(paid.to_string()), Some(received.to_string()));
        Row { account, kind, counterparty, paid, received, ..Row::default() }
    };
    let (first, last) =
        (edge("opening", books.opening, opening)?, edge("closing", books.closing, closing)?);
    let payments = flows.by_counterparty.into_iter();
    let payments = payments.map(move |(other, flow)| moved("payments", Some(other), flow));
    let end = [moved("fees", None, flows.fees), moved("total", None, total), last];
    Ok([first].into_iter().chain(payments).chain(end))
}

async fn entry_at(book: &Book, account: AccountId, position: Position) -> Result<FeedEntry> {
    let read = |node: Node| async move { node.statement_line(account, position).await };
    let ask = async |keeper: &Node| {
        keeper.insist(book.timeout, read).await.map(|report| report.transfer.zip(report.receipt))
    };
    let found = book.keepers.agreed(ask).await.map_err(explain)?;
    let (transfer, receipt) = found.context("the follower has no transfer for one of its lines")?;
    ensure!(receipt.position == position, "the follower gave the receipt of another transfer");
    Ok(FeedEntry { transfer, receipt })
}
