//! Account statements: an index of the block log by account, which only followers keep.
//!
//! It is derived, so it is never synced, and it is thrown away and written again if damaged. It
//! trails execution by as much as it must, and nothing waits for it.

#![allow(clippy::disallowed_methods, reason = "only a real process keeps statements")]

mod book;

use std::{
    convert::Infallible,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::Result;
use prometheus_client::metrics::gauge::Gauge;
use tokio::task::spawn_blocking;
use tollway_protocol::{
    AccountId, Amount, Height, Payee, Position, Transfer,
    api::{Movement, Statement, StatementLine, StatementQuery},
};

use self::book::{Book, Covered};
use super::{Gateway, feed::ExecutedBlock};
use crate::{
    Watch,
    limits::{STATEMENT_PAUSE, STATEMENT_REBUILD_PAUSE},
};

#[derive(Clone)]
pub struct Statements {
    /// `None` while it is being opened, and once a read has found it damaged.
    book: Watch<Option<Arc<Book>>>,
}

impl Statements {
    pub fn start(gateway: Gateway, folder: PathBuf) -> Self {
        let statements = Self { book: Watch::default() };
        let (host, keeper) = (gateway.node.host.clone(), statements.clone());
        let help = "The highest block in the account statements";
        let height = host.metric("statements_height", help, Gauge::default());
        host.clone().spawn("statements", async move {
            loop {
                let Err(error) = keeper.keep(&gateway, &folder, &height).await;
                tracing::warn!(error = format!("{error:#}"), "writing the statements afresh");
                keeper.book.set(None);
                // Reads in flight let go of the old book meanwhile.
                host.sleep(STATEMENT_REBUILD_PAUSE).await;
                if let Err(error) = tokio::fs::remove_dir_all(&folder).await {
                    tracing::warn!(%error, "could not remove the old statements");
                }
            }
        });
        statements
    }

    /// `None` if there is nothing to read from for now.
    pub async fn read(&self, account: AccountId, query: StatementQuery) -> Option<Statement> {
        let book = self.book.get()?;
        let statement = spawn_blocking(move || book.read(account, query)).await.ok()?;
        statement.unwrap_or_else(|error| {
            tracing::warn!(error = format!("{error:#}"), "could not read a statement");
            self.book.set(None);
            None
        })
    }

    async fn keep(&self, gateway: &Gateway, folder: &Path, shown: &Gauge) -> Result<Infallible> {
        let (node, folder) = (&gateway.node, folder.to_owned());
        let book = Arc::new(spawn_blocking(move || Book::open(&folder)).await??);
        let mut covered = book.covered()?;
        self.book.set(Some(book.clone()));
        while self.book.read(Option::is_some) {
            shown.set(covered.as_ref().map_or(0, |covered| covered.end().0 as i64));
            let executed = node.tip.get().map(|tip| tip.executed.height());
            let readable =
                node.store.history().zip(executed).map(|(kept, executed)| {
                    *kept.start().max(&Height(1))..=executed.min(*kept.end())
                });
            let step = readable.and_then(|readable| next_step(covered.as_ref(), &readable));
            if let Some((height, grown)) = step
                && let Ok(Some(block)) = gateway.executed_block(height).await
            {
                covered = Some(grown.clone());
                let book = book.clone();
                spawn_blocking(move || book.write(lines(&block), &grown)).await??;
            } else {
                node.host.sleep(STATEMENT_PAUSE).await;
            }
        }
        anyhow::bail!("a read found damage")
    }
}

/// The block to enter next, and what the book covers with it.
///
/// New blocks come first, then older ones as the node fetches them. Across a gap in the node's
/// history the run starts anew, so that a statement never has a hole inside what it covers.
fn next_step(covered: Option<&Covered>, readable: &Covered) -> Option<(Height, Covered)> {
    let (&oldest, &newest) = (readable.start(), readable.end());
    let Some(covered) = covered.filter(|covered| covered.end().next() >= oldest) else {
        return (oldest <= newest).then_some((oldest, oldest..=oldest));
    };
    let (&first, &last) = (covered.start(), covered.end());
    if last < newest {
        return Some((last.next(), first..=last.next()));
    }
    let older = first.minus(1);
    readable.contains(&older).then_some((older, older..=last))
}

fn lines(executed: &ExecutedBlock) -> Vec<(AccountId, StatementLine)> {
    let header = executed.block.header();
    let line = |position, movement| StatementLine { position, time_ms: header.time, movement };
    let mut lines = Vec::with_capacity(2 * header.transfers as usize + 1);
    let mut fees = Amount::ZERO;
    for (signed, receipt) in executed.receipts() {
        let Transfer { from, to, amount, id, .. } = signed.transfer;
        let to = match to {
            Payee::Account(account) => account,
            Payee::New(_) => receipt.opened.expect("every opening has its account"),
        };
        lines.push((
            from,
            line(receipt.position, Movement::Debit { id, to, amount, fee: receipt.fee }),
        ));
        lines.push((to, line(receipt.position, Movement::Credit { id, from, amount })));
        fees = fees.checked_add(receipt.fee).expect("a block's fees come out of the supply");
    }
    if fees > Amount::ZERO {
        let end = Position { height: header.height, index: header.transfers };
        lines.push((AccountId::FEE_COLLECTOR, line(end, Movement::Fees { amount: fees })));
    }
    lines
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_book_grows_forwards_then_backwards_and_never_across_a_gap() {
        let heights = |(first, last)| Height(first)..=Height(last);
        let cases = [
            (None, (1, 0), None),
            (None, (5, 9), Some((5, (5, 5)))),
            (Some((5, 6)), (1, 9), Some((7, (5, 7)))),
            (Some((5, 9)), (1, 9), Some((4, (4, 9)))),
            (Some((1, 9)), (1, 9), None),
            (Some((1, 9)), (1, 4), None),
            (Some((1, 4)), (5, 9), Some((5, (1, 5)))),
            (Some((1, 3)), (5, 9), Some((5, (5, 5)))),
        ];
        for (covered, readable, expected) in cases {
            let step = next_step(covered.map(heights).as_ref(), &heights(readable));
            let expected = expected.map(|(height, grown)| (Height(height), heights(grown)));
            assert_eq!(step, expected, "{covered:?} within {readable:?}");
        }
    }
}
