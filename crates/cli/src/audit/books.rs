//! An account's opening balance and lines for a period, from a follower.
//!
//! Nodes keep no old balances. So this starts from a recent one that is proved, and undoes the change since.

use std::{ops::RangeInclusive, time::Duration};

use anyhow::{Context, Result, ensure};
use clap::Args;
use tollway_client::{Client, Error, Keepers, Listed, Node};
use tollway_protocol::{
    AccountId, Amount, Code, Header, Height, Position, Reference, Timestamp,
    api::{Balance, StatementLine, StatementQuery, SumQuery},
};

use super::period::{self, Period};
use crate::{
    connection::{Connection, Trust, explain},
    exit::Exit,
    output::note,
};

/// Whose lines are read, and for when.
#[derive(Args)]
pub struct Reading {
    #[command(flatten)]
    period: Period,
    /// Your own follower, whose word alone is then taken [default: those of --dir, or else every listed node
    /// that may be it]
    #[arg(long, env = "TOLLWAY_FOLLOWER", value_name = "URL")]
    follower: Option<String>,
}

impl Reading {
    /// The nodes that are asked for what has no proof.
    fn source(&self, client: &Client, trust: &Trust) -> Result<(Client, Listed)> {
        let own = match self.follower.as_deref().map(str::trim) {
            Some(url) if !url.is_empty() => vec![url.to_owned()],
            _ => followers_in_folder(client, trust),
        };
        if own.is_empty() {
            return Ok((client.clone(), Listed::Mixed));
        }
        let signer = client.nodes()[0].signer().cloned();
        Ok((Client::new(client.spec().clone(), own)?.with_signer(signer), Listed::Trusted))
    }
}

/// The listed addresses that a test network's folder gives to its followers.
fn followers_in_folder(client: &Client, trust: &Trust) -> Vec<String> {
    let cluster = trust.folder().and_then(|folder| folder.cluster().ok());
    let nodes = cluster.into_iter().flat_map(|cluster| cluster.nodes);
    let followers = nodes.skip(client.spec().genesis().validators.len()).map(|node| node.api);
    followers.filter(|api| client.nodes().iter().any(|node| node.url() == api)).collect()
}

/// The start or the end of a period.
#[derive(Clone, Copy)]
pub struct Edge {
    /// The last block before it.
    pub height: Height,
    /// `None` unless the balance after that block is known to be the one at the time asked for.
    pub time: Option<Timestamp>,
}

/// A period's blocks, which are the same for every account.
pub struct Books<'a> {
    client: &'a Client,
    source: Client,
    listed: Listed,
    /// For each request.
    timeout: Duration,
    latest: Header,
    /// The first account's balance. The period ends no later than its block.
    first: Balance,
    pub opening: Edge,
    pub closing: Edge,
}

impl<'a> Books<'a> {
    pub async fn open(
        client: &'a Client,
        first: AccountId,
        reading: &Reading,
        connection: &Connection,
    ) -> Result<Self> {
        let ((from, to), timeout) = (reading.period.times()?, *connection.timeout);
        let (source, listed) = reading.source(client, &connection.trust)?;
        let latest = client.latest_block(timeout).await.map_err(explain)?;
        let first = proved_balance(client, first, latest.height, timeout).await?;
        let edge = async |row, time: Option<Timestamp>, default| {
            let Some(time) = time else { return anyhow::Ok(Edge { height: default, time }) };
            let height = period::last_before(client, time, first.height, timeout).await?;
            Ok(Edge { height, time: Some(time).filter(|_| can_date(row, height, first.height)) })
        };
        let opening = edge("opening", from, Height::GENESIS).await?;
        let closing = edge("closing", to, first.height).await?;
        Ok(Self { client, source, listed, timeout, latest, first, opening, closing })
    }

    /// Finds the followers that have the account's lines.
    pub async fn of(&self, account: AccountId) -> Result<Book> {
        let Self { client, timeout, opening, closing, .. } = *self;
        let proved = if account == self.first.account {
            self.first
        } else {
            proved_balance(client, account, self.first.height, timeout).await?
        };
        let probe = StatementQuery {
            height: Some(opening.height.next().min(proved.height)),
            until_height: Some(proved.height),
            limit: Some(1),
            ..StatementQuery::default()
        };
        let has_period = |node: Node| async move {
            node.statement(account, probe).await?;
            node.require_block(&self.latest).await
        };
        let keepers =
            self.source.keepers(self.listed, timeout, has_period).await.map_err(explain)?;
        Ok(Book { keepers, timeout, proved, period: opening.height.next()..=closing.height })
    }
}

async fn proved_balance(
    client: &Client,
    account: AccountId,
    min_height: Height,
    timeout: Duration,
) -> Result<Balance> {
    let proved = client.balance(account, Some(min_height), timeout).await.map_err(explain)?;
    Ok(Balance { account, balance: proved.balance, height: proved.height })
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

pub fn as_balance(sum: i128) -> Result<Amount> {
    let balance = u64::try_from(sum).ok().context("the follower's lines do not fit the balance");
    balance.map(Amount).context(Exit::Unproven)
}

/// One account's part of the books.
pub struct Book {
    pub keepers: Keepers,
    pub timeout: Duration,
    proved: Balance,
    period: RangeInclusive<Height>,
}

impl Book {
    pub async fn opening_balance(&self) -> Result<i128> {
        let (mut balance, heights) =
            (i128::from(self.proved.balance.0), *self.period.start()..=self.proved.height);
        match self.keepers.agreed(async |node| self.change_since_opening(node).await).await {
            Ok(change) => return Ok(balance - change),
            // A follower of 0.3.0 gives no sums.
            Err(error) if error.code() == Some(Code::NotFound) => {}
            Err(error) => return Err(explain(error)),
        }
        let undo = async |lines: &[StatementLine]| {
            balance -= lines.iter().map(|line| line.movement.change()).sum::<i128>();
            Ok(())
        };
        self.read(heights, None, undo).await?;
        Ok(balance)
    }

    async fn change_since_opening(&self, keeper: &Node) -> Result<i128, Error> {
        let Balance { account, height: until_height, .. } = self.proved;
        let (mut change, mut height) = (0, *self.period.start());
        while height <= until_height {
            let query = SumQuery { height, until_height };
            let read = |node: Node| async move { node.statement_sum(account, query).await };
            let sum = keeper.insist(self.timeout, read).await?;
            (change, height) = (change + sum.change(), sum.last_height.next());
        }
        Ok(change)
    }

    /// Gives the period's lines, a page at a time.
    pub async fn for_each_page(
        &self,
        take: impl AsyncFnMut(&[StatementLine]) -> Result<()>,
    ) -> Result<()> {
        self.read(self.period.clone(), None, take).await
    }

    /// Gives those of the period's lines that have the reference.
    pub async fn search(
        &self,
        reference: Reference,
        take: impl AsyncFnMut(&[StatementLine]) -> Result<()>,
    ) -> Result<()> {
        self.read(self.period.clone(), Some(reference), take).await
    }

    async fn read(
        &self,
        heights: RangeInclusive<Height>,
        reference: Option<Reference>,
        mut take: impl AsyncFnMut(&[StatementLine]) -> Result<()>,
    ) -> Result<()> {
        let (mut next, last) = (Position { height: *heights.start(), index: 0 }, *heights.end());
        while next.height <= last {
            let query = StatementQuery {
                height: Some(next.height),
                index: Some(next.index),
                until_height: Some(last),
                reference,
                ..StatementQuery::default()
            };
            let page = self
                .keepers
                .page(self.proved.account, query, self.timeout)
                .await
                .map_err(explain)?;
            // With no `next`, the page ends where the follower's statements do for now.
            let end = page.next.unwrap_or(Position { height: page.last_height.next(), index: 0 });
            let is_inside = |line: &StatementLine| {
                (next..end).contains(&line.position) && line.position.height <= last
            };
            let fits =
                page.first_height == next.height && end > next && page.lines.iter().all(is_inside);
            ensure!(fits, "the follower gave another page than the one asked for");
            take(&page.lines).await?;
            next = end;
        }
        Ok(())
    }
}
