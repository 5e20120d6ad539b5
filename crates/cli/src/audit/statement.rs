//! `tollway statement`.
//!
//! Nodes keep no old balances. So it starts from a recent one that is proved, and undoes the lines since.

use std::{
    io::{BufWriter, Write, stdout},
    ops::RangeInclusive,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde::Serialize;
use tollway_client::Node;
use tollway_protocol::{
    AccountId, Amount, Height, Position, Reference, Timestamp, TransferId,
    api::{Movement, StatementLine, StatementQuery},
};

use super::{Audited, from_follower, period, until};
use crate::{
    connection::{Connection, explain},
    dated,
    exit::Exit,
    output::{Output, note},
};

#[derive(Args)]
pub struct Options {
    #[command(flatten)]
    audited: Audited,
    /// The first day in UTC, such as 2027-01-01, or a time with its offset [default: genesis]
    #[arg(long, value_name = "DATE", value_parser = period::start)]
    from: Option<Timestamp>,
    /// The last day, which is included, or a time, which is not [default: now]
    #[arg(long, value_name = "DATE", value_parser = period::end)]
    to: Option<Timestamp>,
    #[command(flatten)]
    connection: Connection,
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
    balance: Amount,
    reference: Option<Reference>,
}

impl Row {
    /// It has no time or balance yet.
    fn of(line: &StatementLine) -> Self {
        let Position { height, index } = line.position;
        let row = |kind: &str, id, counterparty| Self {
            kind: kind.into(),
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
                reference: Some(reference),
                ..row(&action.to_string(), Some(id), counterparty)
            },
        }
    }

    /// By how much it raised the balance.
    fn change(&self) -> i128 {
        let [received, paid, fee] =
            [self.received, self.paid, self.fee].map(|it| i128::from(it.unwrap_or_default().0));
        received - paid - fee
    }
}

fn as_balance(sum: i128) -> Result<Amount> {
    let balance = u64::try_from(sum).ok().context("the follower's lines do not fit the balance");
    balance.map(Amount).context(Exit::Unproven)
}

/// Whether the balance after block `height` is known to be that at a time which follows the block. Only a time
/// between two blocks is: before the first, an earlier network may have had the account.
fn can_date(row: &str, height: Height, top: Height) -> bool {
    let why = if height == Height::GENESIS {
        "it is the balance at genesis. This network began later, and knows of no earlier payment"
    } else if height == top {
        "the period is not over, and it is the balance after the latest block"
    } else {
        return true;
    };
    note(format_args!("note: the {row} row has no time, since {why}"));
    false
}

pub async fn run(Options { audited, from, to, connection }: Options, output: Output) -> Result<()> {
    ensure!(from.zip(to).is_none_or(|(from, to)| from < to), "--to is not later than --from");
    let (client, account, timeout) =
        (audited.client(&connection)?, audited.account, *connection.timeout);
    let latest = client.latest_block(timeout).await.map_err(explain)?;
    let proved = client.balance(account, Some(latest.height), timeout).await.map_err(explain)?;
    let last_before = async |time: Option<Timestamp>, default| match time {
        Some(time) => period::last_before(&client, time, proved.height, timeout).await,
        None => Ok(default),
    };
    let (before, last) =
        (last_before(from, Height::GENESIS).await?, last_before(to, proved.height).await?);
    let from = from.filter(|_| can_date("opening", before, proved.height));
    let to = to.filter(|_| can_date("closing", last, proved.height));

    let probe = StatementQuery {
        height: Some(before.next().min(proved.height)),
        until_height: Some(proved.height),
        limit: Some(1),
        ..StatementQuery::default()
    };
    let has_period = async |node: &Node| {
        node.statement(account, probe).await?;
        node.require_block(&latest).await
    };
    let (_, follower) = from_follower(client.nodes(), timeout, has_period).await?;
    let lines = Lines { follower, account, timeout };
    let mut balance = i128::from(proved.balance.0);
    let undo = |line: &StatementLine| {
        balance -= Row::of(line).change();
        Ok(())
    };
    lines.for_each(before.next()..=proved.height, undo).await?;

    let mut table = Table::new(output);
    let edge = |kind: &str, time: Option<Timestamp>, height, balance| {
        let (time, balance) = (time.map(dated::format), as_balance(balance)?);
        anyhow::Ok(Row { kind: kind.into(), time, height, balance, ..Row::default() })
    };
    table.write(&edge("opening", from, before, balance)?)?;
    let print = |line: &StatementLine| {
        balance += Row::of(line).change();
        table.write(&Row {
            time: Some(dated::format(line.time_ms)),
            balance: as_balance(balance)?,
            ..Row::of(line)
        })
    };
    lines.for_each(before.next()..=last, print).await?;
    table.write(&edge("closing", to, last, balance)?)?;
    table.finish()
}

struct Lines<'a> {
    follower: &'a Node,
    account: AccountId,
    /// For each page.
    timeout: Duration,
}

impl Lines<'_> {
    async fn for_each(
        &self,
        heights: RangeInclusive<Height>,
        mut take: impl FnMut(&StatementLine) -> Result<()>,
    ) -> Result<()> {
        let (mut next, last) = (Position { height: *heights.start(), index: 0 }, *heights.end());
        let mut deadline = Instant::now() + self.timeout;
        while next.height <= last {
            let query = StatementQuery {
                height: Some(next.height),
                index: Some(next.index),
                until_height: Some(last),
                ..StatementQuery::default()
            };
            let page = until(deadline, async || self.follower.statement(self.account, query).await);
            let page = page.await.map_err(explain)?;
            // With no `next`, the page ends where the follower's statements do for now.
            let end = page.next.unwrap_or(Position { height: page.last_height.next(), index: 0 });
            let is_inside = |line: &StatementLine| {
                (next..end).contains(&line.position) && line.position.height <= last
            };
            let fits =
                page.first_height == next.height && end > next && page.lines.iter().all(is_inside);
            ensure!(fits, "{} gave another page than the one asked for", self.follower.url());
            page.lines.iter().try_for_each(&mut take)?;
            (next, deadline) = (end, Instant::now() + self.timeout);
        }
        Ok(())
    }
}

/// Rows are printed as they come, since a busy account has millions.
enum Table {
    Csv(Box<csv::Writer<std::io::Stdout>>),
    /// With what goes before the next row.
    Json(BufWriter<std::io::Stdout>, &'static str),
}

impl Table {
    fn new(output: Output) -> Self {
        if output.json {
            Self::Json(BufWriter::new(stdout()), "[\n")
        } else {
            Self::Csv(csv::Writer::from_writer(stdout()).into())
        }
    }

    fn write(&mut self, row: &Row) -> Result<()> {
        match self {
            Self::Csv(writer) => writer.serialize(row)?,
            Self::Json(writer, before) => {
                writer.write_all(std::mem::replace(before, ",\n").as_bytes())?;
                serde_json::to_writer(writer, row)?;
            }
        }
        Ok(())
    }

    fn finish(self) -> Result<()> {
        match self {
            Self::Csv(mut writer) => writer.flush()?,
            Self::Json(mut writer, _) => {
                writer.write_all(b"\n]\n").and_then(|()| writer.flush())?
            }
        }
        Ok(())
    }
}
