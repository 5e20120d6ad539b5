//! Account statements: an index of the block log by account, which only followers keep.
//!
//! It is derived, so it is never synced, and it is thrown away and written again if damaged. It may
//! fall any distance behind execution, and nothing waits for it. Lines expire with their blocks.

#![allow(clippy::disallowed_methods, reason = "only a real process keeps statements")]

mod covered;
mod index;
mod terms;

use std::{
    convert::Infallible,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Result, anyhow, ensure};
use prometheus_client::metrics::gauge::Gauge;
use tokio::task::spawn_blocking;
use tollway_protocol::{
    AccountId, Amount, Code, Hash, Height, Payee, Position, Transfer,
    api::{Gap, Movement, Statement, StatementLine, StatementQuery},
};

use self::{
    covered::{Extent, Hole},
    index::{Failure, Index, is_medium_error},
};
use super::{
    Gateway, Rejection,
    blocks::{self, ExecutedBlock},
    tips,
};
use crate::{
    Node, Watch,
    limits::{
        STATEMENT_FAILURE_MEMORY, STATEMENT_FAILURES_MAX, STATEMENT_LAG_MAX,
        STATEMENT_MEDIUM_FAILURES_MAX, STATEMENT_REBUILD_PAUSE,
    },
};

#[derive(Clone)]
pub struct Statements {
    /// `None` while it is being opened, and once a read has found it damaged.
    index: Watch<Option<Arc<Index>>>,
    /// Why a read gave it up.
    read_error: Watch<Option<anyhow::Error>>,
    /// The node's height when it last came to be current, or `None` while it is not.
    caught_up_at: Watch<Option<Height>>,
    /// No block below this is entered again, since a sweep may be deleting its lines.
    forgotten: Watch<Height>,
}

impl Statements {
    pub fn start(gateway: Gateway, folder: PathBuf) -> Self {
        let statements = Self {
            index: Watch::default(),
            read_error: Watch::default(),
            caught_up_at: Watch::default(),
            forgotten: Watch::default(),
        };
        let (host, keeper) = (gateway.node.host.clone(), statements.clone());
        let help = "The highest block in the account statements";
        let height = host.metric("statements_height", help, Gauge::default());
        host.clone().spawn("statements", async move {
            let (mut failures, mut medium_failures) = (0, 0);
            loop {
                let opened_at = host.clock();
                let Err(error) = keeper.keep(&gateway, &folder, &height).await;
                keeper.index.set(None);
                keeper.caught_up_at.set(None);
                if host.since(opened_at) > STATEMENT_FAILURE_MEMORY {
                    (failures, medium_failures) = (0, 0);
                }
                let failure = Failure::of(&error);
                if failure == Failure::Background {
                    failures += 1;
                }
                medium_failures += u32::from(is_medium_error(&error));
                let is_lasting = failures >= STATEMENT_FAILURES_MAX
                    || medium_failures >= STATEMENT_MEDIUM_FAILURES_MAX;
                let error = format!("{error:#}");
                // Reads in flight let go of the old index meanwhile.
                host.sleep(STATEMENT_REBUILD_PAUSE).await;
                if failure != Failure::Damage && !is_lasting {
                    tracing::warn!(error, "opening the statements again");
                    continue;
                }
                tracing::warn!(error, "writing the statements afresh");
                (failures, medium_failures) = (0, 0);
                if let Err(error) = tokio::fs::remove_dir_all(&folder).await {
                    tracing::warn!(%error, "could not remove the old statements");
                }
            }
        });
        statements
    }

    pub async fn read(
        &self,
        gateway: &Gateway,
        account: AccountId,
        query: StatementQuery,
    ) -> Result<Statement, Rejection> {
        let not_ready = || gateway.rejections.retry(Code::NotReady);
        let index = self.index.get().ok_or_else(not_ready)?;
        let interval = gateway.node.epoch().rules().block_interval();
        let reach = reach(self.caught_up_at.get(), current_height(gateway), interval);
        let extent =
            Extent { floor: gateway.node.retention.floor().max(self.forgotten.get()), reach };
        let read = async move { spawn_blocking(move || index.read(account, query, extent)).await };
        let read = gateway.history.reads.finish(&gateway.node.host, read).await;
        match read.and_then(Result::ok).ok_or_else(not_ready)? {
            Ok(Ok(statement)) => Ok(statement),
            Ok(Err(Hole::Unknown)) => Err(not_ready()),
            Ok(Err(Hole::Filling(run))) => {
                let detail = format!("the statements lack {} for now", Gap::from(run));
                Err(Rejection { detail: Some(detail), ..not_ready() })
            }
            Ok(Err(Hole::Pruned(run))) => {
                let detail = format!("the node keeps no statements of {}", Gap::from(run));
                Err(Rejection::because(Code::Pruned, detail))
            }
            Err(error) => {
                tracing::warn!(error = format!("{error:#}"), "could not read a statement");
                if Failure::of(&error) == Failure::Damage || is_medium_error(&error) {
                    self.read_error.set(Some(error));
                    self.index.set(None);
                }
                Err(not_ready())
            }
        }
    }

    async fn keep(&self, gateway: &Gateway, folder: &Path, shown: &Gauge) -> Result<Infallible> {
        let (node, folder) = (&gateway.node, folder.to_owned());
        let index = Arc::new(spawn_blocking(move || Index::open(&folder)).await??);
        let mut covered = index.covered()?;
        match index.newest_block()? {
            Some((height, hash)) => {
                ensure!(is_own_block(node, height, hash).await, "they are of another chain");
            }
            None => ensure!(covered.top() == Height::GENESIS, "they do not name their chain"),
        }
        self.index.set(Some(index.clone()));
        // A block that cannot be read is tried again only when no other is left. That happens to the
        // last k below a gap, since their receipts depend on headers in the gap.
        let mut tried = covered.clone();
        let mut sweep = None;
        while self.index.read(Option::is_some) {
            let unexpired = node.retention.first_unexpired().unwrap_or_default();
            let lowest = unexpired.max(self.forgotten.get());
            if sweep.is_none() && covered.is_sweep_due(lowest) {
                self.forgotten.set(lowest);
                covered.remove_below(lowest);
                let index = index.clone();
                sweep = Some(spawn_blocking(move || index.forget(lowest)).await??);
            }
            if let Some(rest) = sweep.take() {
                let index = index.clone();
                sweep = spawn_blocking(move || index.sweep(rest)).await??;
            }
            shown.set(covered.top().0 as i64);
            let executed = node.tip.get().map(|tip| tip.executed.height());
            let current = current_height(gateway);
            self.caught_up_at.update(|height| *height = current.and(height.or(current)));
            let kept = node.old_blocks.runs(lowest).into_iter();
            let kept: Vec<_> = kept.map(|run| lowest.max(*run.start())..=*run.end()).collect();
            let Some(height) = executed.and_then(|top| tried.next(&kept, top)) else {
                if sweep.is_some() {
                    continue;
                }
                tried = covered.clone();
                let moved =
                    node.tip.until(|tip| tip.as_ref().map(|it| it.executed.height()) != executed);
                node.host.timeout(node.epoch().rules().block_interval(), moved).await;
                continue;
            };
            tried.insert(height);
            if let Some(block) = read_block(gateway, height).await {
                covered.insert(height);
                let (index, covered) = (index.clone(), covered.clone());
                let write = move || {
                    index.note_block(height, block.block.hash())?;
                    index.write(height, lines(&block), &covered)
                };
                spawn_blocking(write).await??;
            }
        }
        Err(self.read_error.update(Option::take).unwrap_or_else(|| anyhow!("a read found damage")))
    }
}

/// The node may have lost the blocks that the statements came from, and be about to follow another chain. So
/// this waits until it has reached that height.
async fn is_own_block(node: &Node, height: Height, hash: Hash) -> bool {
    while node.store.history().is_none_or(|kept| *kept.end() < height) {
        node.host.sleep(node.epoch().rules().block_interval()).await;
    }
    node.committed_header(height).await.is_some_and(|header| header.hash() == hash)
}

/// The highest committed block, unless the node is halted, out of touch with a quorum or behind it.
fn current_height(gateway: &Gateway) -> Option<Height> {
    gateway.node.tip.get().filter(|_| gateway.is_current()).map(|tip| tip.ordered.height)
}

/// See [`Extent::reach`].
fn reach(
    caught_up_at: Option<Height>,
    current: Option<Height>,
    block_interval: Duration,
) -> Option<Height> {
    let lag_max = STATEMENT_LAG_MAX.div_duration_f64(block_interval) as u64;
    Some(caught_up_at?.max(current?.minus(lag_max)))
}

/// The state is looked for first, so that a block is not read again and again in vain.
async fn read_block(gateway: &Gateway, height: Height) -> Option<ExecutedBlock> {
    let Gateway { node, history, .. } = gateway;
    history.state_after(height, Some(&*tips::current(node).ok()?)).await.ok()?;
    blocks::executed(history, height).await.ok()?
}

fn lines(executed: &ExecutedBlock) -> Vec<(AccountId, StatementLine)> {
    let header = executed.block.header();
    let line = |position, movement| StatementLine { position, time_ms: header.time, movement };
    let mut lines = Vec::with_capacity(2 * header.transfers as usize + 1);
    let mut fees = Amount::ZERO;
    for (signed, receipt) in executed.receipts() {
        let Transfer { from, to, amount, id, .. } = signed.transfer;
        fees = fees.checked_add(receipt.fee).expect("a block's fees come out of the supply");
        let to = match to {
            Payee::Account(account) => account,
            Payee::New(_) => receipt.opened.expect("every opening has its account"),
            Payee::Terms(_) => {
                let movements = terms::movements(&signed.transfer, &receipt);
                lines.extend(movements.map(|(account, it)| (account, line(receipt.position, it))));
                continue;
            }
        };
        lines.push((
            from,
            line(receipt.position, Movement::Debit { id, to, amount, fee: receipt.fee }),
        ));
        lines.push((to, line(receipt.position, Movement::Credit { id, from, amount })));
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
    fn statements_must_cover_the_time_away_and_come_near_the_tip_of_a_current_node() {
        for (caught_up_at, current, expected) in [
            (Some(100), None, None),
            (None, Some(100), None),
            (Some(1), Some(5), Some(1)),
            (Some(100), Some(160), Some(100)),
            (Some(100), Some(1000), Some(940)),
        ] {
            let interval = Duration::from_millis(500);
            let reach = reach(caught_up_at.map(Height), current.map(Height), interval);
            assert_eq!(reach, expected.map(Height), "from {caught_up_at:?} to {current:?}");
        }
    }
}
