//! Account statements: an index of the block log by account, which only followers keep.
//!
//! It is derived, so it is never synced, and it is thrown away and written again if damaged. It may
//! fall any distance behind execution, and nothing waits for it. Lines expire with their blocks, unless
//! only listed accounts have any: those are kept for good, and entered from shares if need be.

#![allow(clippy::disallowed_methods, reason = "only a real process keeps statements")]

mod covered;
mod index;
mod rosters;
mod sums;
mod terms;

use std::{
    collections::BTreeSet,
    convert::Infallible,
    ops::RangeInclusive,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Result, anyhow, ensure};
use prometheus_client::metrics::gauge::Gauge;
use rangemap::RangeSet;
use tokio::task::spawn_blocking;
use tollway_host::{Watch, os};
use tollway_node::{Node, sync::Retention};
use tollway_protocol::{
    AccountId, Amount, Code, Hash, Height, Payee, Position, Transfer, TransferId,
    api::{Gap, Movement, Statement, StatementLine, StatementQuery, StatementSum, SumQuery},
};

use self::{
    covered::{Extent, Hole},
    index::{Failure, Index, is_medium_error},
    sums::{Busy, Sum},
};
use super::{
    Gateway, Rejection,
    blocks::{self, ExecutedBlock},
    tips,
};
use crate::limits::{
    READ_WAIT_MAX, STATEMENT_FAILURE_MEMORY, STATEMENT_FAILURES_MAX, STATEMENT_LAG_MAX,
    STATEMENT_MEDIUM_FAILURES_MAX, STATEMENT_REBUILD_PAUSE, STATEMENT_SCAN_LINES,
    STATEMENT_SWEEP_LINES,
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
    /// Whether every line in the index is known to have its id.
    has_all_ids: Watch<bool>,
    /// `None` for every account.
    listed: Option<Arc<BTreeSet<AccountId>>>,
}

impl Statements {
    pub fn start(gateway: Gateway, folder: PathBuf, listed: Option<BTreeSet<AccountId>>) -> Self {
        let statements = Self {
            index: Watch::default(),
            read_error: Watch::default(),
            caught_up_at: Watch::default(),
            forgotten: Watch::default(),
            has_all_ids: Watch::default(),
            listed: listed.map(Arc::new),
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
        self.require_listed(account)?;
        let read = async |reach| {
            let extent = Extent { floor: self.floor(&gateway.node.retention), reach };
            self.ask(gateway, move |index| index.read(account, query, extent)).await
        };
        let mut page = read(None).await?;
        if page == Err(Hole::Unknown) {
            page = read(self.fresh_reach(gateway).await).await?;
        }
        let page = page.map_err(|hole| refusal(gateway, hole))?;
        Ok(Statement { network: gateway.node.spec.id(), ..page })
    }

    /// The query must name at least one block. The answer ends before the first that is not covered.
    pub async fn sum(
        &self,
        gateway: &Gateway,
        account: AccountId,
        SumQuery { height, until_height }: SumQuery,
    ) -> Result<StatementSum, Rejection> {
        self.require_listed(account)?;
        let floor = self.floor(&gateway.node.retention);
        let add_up = move |index: &Index| {
            let covered = index.covered()?;
            let Some(run) = covered.run_at(height) else {
                let gap = covered.first_gap(height..=until_height).unwrap_or(height..=height);
                return Ok(Err(Hole::at(height, &gap, floor)));
            };
            let blocks = height.0..until_height.min(*run.end()).next().0;
            let Sum { change, end } =
                sums::add_up(index, account, blocks, &mut { STATEMENT_SCAN_LINES })?;
            // A sweep may have begun meanwhile.
            if !index.covered()?.contains(height) {
                return Ok(Err(Hole::Unknown));
            }
            let [rise, fall] = [change, -change].map(|it| u64::try_from(it.max(0)).map(Amount));
            Ok(Ok((rise?, fall?, Height(end - 1))))
        };
        let sum = self.ask(gateway, add_up).await?;
        let (rise, fall, last_height) = sum.map_err(|hole| refusal(gateway, hole))?;
        let network = gateway.node.spec.id();
        Ok(StatementSum { network, account, first_height: height, last_height, rise, fall })
    }

    /// [`Extent::reach`], after a round of questions to a quorum. A node whose machine was suspended takes
    /// itself for current until then, since its clock stood still.
    async fn fresh_reach(&self, gateway: &Gateway) -> Option<Height> {
        let believed = current_height(gateway)?;
        let fresh = gateway.node.host.timeout(READ_WAIT_MAX, gateway.node.fresh_height()).await??;
        if fresh > believed.next() {
            self.caught_up_at.update(|height| *height = height.map(|height| height.max(fresh)));
        }
        let Node { tip, store, .. } = &*gateway.node;
        let first_recent = store.height_at(tip.get()?.whole.time.minus(STATEMENT_LAG_MAX));
        let interval = gateway.node.epoch().rules().block_interval();
        reach(self.caught_up_at.get(), current_height(gateway), first_recent, interval)
    }

    /// The last transfer with this sender and id that any statement has. It is for after a search of the
    /// last lifetime's blocks, and fails while an earlier block that could change the answer is not entered.
    pub async fn find(
        &self,
        gateway: &Gateway,
        from: AccountId,
        id: TransferId,
    ) -> Result<Option<Position>, Rejection> {
        let Node { store, retention, spec, .. } = &*gateway.node;
        let recent = store.history_reach().unwrap_or_default().minus(spec.longest_lifetime());
        let last = store.height_at(recent).unwrap_or_default().minus(1);
        // What is covered is read first, since the search may miss a block that is entered meanwhile.
        let find = move |index: &Index| Ok((index.covered()?, index.find(from, id)?));
        let has_all_ids = self.has_all_ids.get();
        let (covered, found) = self.ask(gateway, find).await?;
        if found.is_none() && !has_all_ids {
            return Err(gateway.rejections.retry(Code::NotReady));
        }
        let first = self.floor(retention).max(found.map_or(Height(1), |found| found.height));
        match covered.first_gap(first..=last) {
            Some(gap) => Err(still_filling(gateway, gap)),
            None => Ok(found),
        }
    }

    /// Fails unless the account's statement has a line there.
    pub async fn require_line(
        &self,
        gateway: &Gateway,
        account: AccountId,
        position: Position,
    ) -> Result<(), Rejection> {
        self.require_listed(account)?;
        match self.ask(gateway, move |index| index.has_line(account, position)).await? {
            Some(true) => Ok(()),
            Some(false) => {
                Err(Rejection::because(Code::NotFound, "the statement has no such line"))
            }
            None if position.height < self.floor(&gateway.node.retention) => {
                Err(Code::Pruned.into())
            }
            None => Err(gateway.rejections.retry(Code::NotReady)),
        }
    }

    fn require_listed(&self, account: AccountId) -> Result<(), Rejection> {
        if self.listed.as_ref().is_some_and(|listed| !listed.contains(&account)) {
            let detail =
                format!("account {account} is not in this follower's `history.statement_accounts`");
            return Err(Rejection::because(Code::NotFound, detail));
        }
        Ok(())
    }

    /// The lowest block whose lines have to be kept.
    fn floor(&self, retention: &Retention) -> Height {
        match self.listed {
            Some(_) => retention.first_height(),
            None => retention.floor().max(self.forgotten.get()),
        }
    }

    async fn ask<T: Send + 'static>(
        &self,
        gateway: &Gateway,
        read: impl FnOnce(&Index) -> Result<T> + Send + 'static,
    ) -> Result<T, Rejection> {
        let not_ready = || gateway.rejections.retry(Code::NotReady);
        let index = self.index.get().ok_or_else(not_ready)?;
        let read = async move { spawn_blocking(move || read(&index)).await };
        let read = gateway.history.reads.finish(&gateway.node.host, read).await;
        match read.and_then(Result::ok).ok_or_else(not_ready)? {
            Ok(found) => Ok(found),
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

    /// The blocks that may be entered, ascending. Those in the log come last, and so are entered first.
    fn readable(&self, node: &Node, lowest: Height) -> Vec<RangeInclusive<Height>> {
        let logged = node.old_blocks.runs(lowest).into_iter();
        let mut runs = Vec::from_iter(logged.map(|run| lowest.max(*run.start())..=*run.end()));
        if let Some(first) = runs.first().filter(|_| self.listed.is_some()) {
            let below = Height(1)..=first.start().minus(1);
            let mut sealed = node.history.poll.census.get().stretches(&below);
            sealed.retain(|stretch| stretch.with_shares > node.history.thresholds().faults());
            runs.splice(..0, sealed.into_iter().map(|stretch| stretch.heights));
        }
        runs
    }

    async fn keep(&self, gateway: &Gateway, folder: &Path, shown: &Gauge) -> Result<Infallible> {
        let (node, folder) = (&gateway.node, folder.to_owned());
        let opened = folder.clone();
        let index = Arc::new(spawn_blocking(move || Index::open(&opened)).await??);
        index.keep_only(self.listed.as_deref())?;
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
        let (mut sweep, mut mending, mut busy) = (None, Some(RangeSet::new()), Busy::default());
        while self.index.read(Option::is_some) {
            if let Some(mut whole) = mending.take() {
                let index = index.clone();
                let mend =
                    move || index.mend_ids(&mut whole).map(|is_done| (!is_done).then_some(whole));
                mending = spawn_blocking(mend).await??;
                self.has_all_ids.set(mending.is_none());
            }
            let unexpired = node.retention.first_unexpired().filter(|_| self.listed.is_none());
            let lowest = unexpired.unwrap_or_default().max(self.forgotten.get());
            if sweep.is_none() && covered.is_sweep_due(lowest) {
                // Counting takes a pass of its own, which a disk with room is spared.
                let is_short = os::room_wanted_bytes(&folder) > 0;
                if let Some(free) = os::free_bytes(&folder).filter(|_| is_short) {
                    let index = index.clone();
                    let fits = spawn_blocking(move || index.sweep_fits(lowest, free)).await??;
                    ensure!(fits, "the disk is too full to delete old lines");
                }
                self.forgotten.set(lowest);
                covered.remove_below(lowest);
                let index = index.clone();
                sweep = Some(spawn_blocking(move || index.forget(lowest)).await??);
            }
            if let Some(rest) = sweep.take() {
                let index = index.clone();
                sweep = spawn_blocking(move || index.sweep(rest)).await??;
            }
            if !busy.is_idle() {
                let index = index.clone();
                let step = move || busy.step(&index, STATEMENT_SWEEP_LINES).map(|()| busy);
                busy = spawn_blocking(step).await??;
            }
            shown.set(covered.top().0 as i64);
            let executed = node.tip.get().map(|tip| tip.executed.height());
            let current = current_height(gateway);
            self.caught_up_at.update(|height| *height = current.and(height.or(current)));
            let kept = self.readable(node, lowest);
            let stride = lag_max(node.epoch().rules().block_interval()).max(1);
            let Some(height) = executed.and_then(|top| tried.next(&kept, top, stride)) else {
                if sweep.is_some() || mending.is_some() || !busy.is_idle() {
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
                let (index, covered, listed) =
                    (index.clone(), covered.clone(), self.listed.clone());
                let write = move || {
                    index.note_block(height, block.block.hash())?;
                    let mut lines = lines(&block);
                    if let Some(listed) = listed {
                        lines.retain(|(account, _)| listed.contains(account));
                    }
                    index.note_ids(ids(&block, &lines))?;
                    let run = covered.run_at(height).expect("it was just inserted");
                    busy.note(&lines, run.start().0..run.end().next().0);
                    index.write(height, lines, &covered).map(|()| busy)
                };
                busy = spawn_blocking(write).await??;
            }
        }
        Err(self.read_error.update(Option::take).unwrap_or_else(|| anyhow!("a read found damage")))
    }
}

fn refusal(gateway: &Gateway, hole: Hole) -> Rejection {
    match hole {
        Hole::Unknown => gateway.rejections.retry(Code::NotReady),
        Hole::Filling(run) => still_filling(gateway, run),
        Hole::Pruned(run) => {
            let detail = format!("the node keeps no statements of {}", Gap::from(run));
            Rejection::because(Code::Pruned, detail)
        }
    }
}

fn still_filling(gateway: &Gateway, run: RangeInclusive<Height>) -> Rejection {
    let detail = format!("the statements lack {} for now", Gap::from(run));
    Rejection { detail: Some(detail), ..gateway.rejections.retry(Code::NotReady) }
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
    gateway.node.tip.get().filter(|_| gateway.is_current()).map(|tip| tip.whole.height)
}

/// See [`Extent::reach`]. Blocks may come slower than their interval, so their dates count as well as their number.
fn reach(
    caught_up_at: Option<Height>,
    current: Option<Height>,
    first_recent: Option<Height>,
    block_interval: Duration,
) -> Option<Height> {
    let last_old = first_recent.unwrap_or_default().minus(1);
    Some(caught_up_at?.max(current?.minus(lag_max(block_interval))).max(last_old))
}

/// In blocks.
fn lag_max(block_interval: Duration) -> u64 {
    STATEMENT_LAG_MAX.div_duration_f64(block_interval) as u64
}

/// The state is looked for first, so that a block is not read again and again in vain.
async fn read_block(gateway: &Gateway, height: Height) -> Option<ExecutedBlock> {
    let Gateway { node, history, .. } = gateway;
    history.state_after(height, Some(&*tips::current(node).ok()?)).await.ok()?;
    blocks::executed(history, height, 0..u32::MAX).await.ok()?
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

/// Those of the transfers that have one of the lines.
fn ids(
    executed: &ExecutedBlock,
    lines: &[(AccountId, StatementLine)],
) -> Vec<(AccountId, TransferId, Position)> {
    let mut has_line = vec![false; executed.block.header().transfers as usize + 1];
    lines.iter().for_each(|(_, line)| has_line[line.position.index as usize] = true);
    let entered = executed.receipts().filter(|(_, it)| has_line[it.position.index as usize]);
    entered.map(|(signed, it)| (signed.transfer.from, signed.transfer.id, it.position)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn statements_must_cover_the_time_away_and_come_near_the_tip_of_a_current_node() {
        for (caught_up_at, current, first_recent, expected) in [
            (Some(100), None, 1, None),
            (None, Some(100), 1, None),
            (Some(1), Some(5), 1, Some(1)),
            (Some(100), Some(160), 1, Some(100)),
            (Some(100), Some(1000), 1, Some(940)),
            // Blocks came every 2 s.
            (Some(100), Some(1000), 985, Some(984)),
        ] {
            let interval = Duration::from_millis(500);
            let reach = reach(
                caught_up_at.map(Height),
                current.map(Height),
                Some(Height(first_recent)),
                interval,
            );
            assert_eq!(reach, expected.map(Height), "from {caught_up_at:?} to {current:?}");
        }
    }
}
