//! Checks every answer of a run against the ledger, and the ledger against its own rules.

mod answers;
mod ledger;
mod replay;

use std::{collections::BTreeMap, fmt, path::Path};

use anyhow::{Context, Result};
use futures::future::join_all;
use tollway_datadir::{EPOCHS_FILE, add_saved_epochs};
use tollway_protocol::{Height, Rules, api};

pub use self::{
    answers::pair,
    ledger::{Entry, Ledger},
    replay::check as replay,
};
use crate::{
    folder::Folder, limits::EXAMPLES_MAX, load::Run, local::TIMEOUT, outcomes, probe::Probe,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum Wrong {
    #[error("a certified row is not at its position")]
    Misplaced,
    #[error("two rows were certified at one position")]
    SharedPosition,
    #[error("a forged row was certified")]
    Forgery,
    #[error("a refused row is in the ledger")]
    RefusedYetOrdered,
    #[error("the ledger has a transfer that no row accounts for")]
    NeverSent,
    #[error("a transfer is in the ledger twice")]
    Duplicate,
    #[error("an invalid transfer is in the ledger")]
    Invalid,
    #[error("a transfer exceeded its sender's reserve")]
    OverReserve,
    #[error("a balance is not what the transfers add up to")]
    Balance,
    #[error("a block carries a root other than that of k blocks earlier")]
    CarriedRoot,
    #[error("two nodes disagree about a block")]
    Disagreement,
}

/// How often each thing was wrong, with examples.
#[derive(Debug, Default)]
pub struct Findings(BTreeMap<Wrong, (u64, Vec<String>)>);

#[derive(Debug)]
pub struct Verdict {
    pub findings: Findings,
    pub rows: u64,
    pub transfers: usize,
    /// Balances can be replayed only from block 1.
    pub replayed: bool,
    /// Nodes whose latest block and root were compared with the ledger's.
    pub nodes_compared: usize,
}

/// Audits the run whose files are in `out`.
pub async fn audit(folder: &Folder, out: &Path, ledger: &Ledger) -> Result<Verdict> {
    let run = Run::read(out)?;
    let spec = folder.spec()?;
    add_saved_epochs(&folder.path().join(EPOCHS_FILE), &spec)?;
    let rules = spec.genesis().rules;
    let replayed = ledger.first <= Height(1);
    let opening = folder.opening_balances()?;

    let mut rows = 0;
    let (matched, (replay, duplicates)) = rayon::join(
        || {
            let mut matching = answers::Matching::new(ledger);
            pair(&run.trace, run.shard, outcomes::read(out)?, |row, answer| {
                rows += 1;
                matching.add(row, answer);
            })?;
            anyhow::Ok(matching.finish(&run))
        },
        || {
            let replay = || replayed.then(|| replay::check(ledger, &spec, &opening));
            rayon::join(replay, || answers::duplicates(ledger))
        },
    );
    let mut findings = matched?;
    findings.0.extend(replay.unwrap_or_default().0.into_iter().chain(duplicates.0));
    check_carried_roots(ledger, &rules, &mut findings);
    let nodes_compared = compare_nodes(folder, ledger, &mut findings).await;
    let transfers = ledger.blocks.iter().map(|block| block.transfers.len()).sum();
    Ok(Verdict { findings, rows, transfers, replayed, nodes_compared })
}

/// Brings `ledger` up to date from `node`, once that has executed every block of the run.
///
/// With no ledger begun, it starts from block 1, or from the run's first if the node has pruned.
pub async fn fetch(node: &Probe, out: &Path, begun: Option<Ledger>) -> Result<Ledger> {
    let run = Run::read(out)?;
    let catch_up = async {
        let mut poll = tokio::time::interval(TIMEOUT / 1000);
        loop {
            poll.tick().await;
            match node.json::<api::Status>("/v1/ready").await {
                Ok(status) if status.executed_height >= run.height_after => return status,
                _ => {}
            }
        }
    };
    let status = tokio::time::timeout(TIMEOUT, catch_up).await;
    let status = status.with_context(|| format!("{} has not caught up", node.api()))?;
    let is_whole = status.earliest_height.is_none_or(|earliest| earliest <= Height(1));
    let first = if is_whole { Height(1) } else { run.height_before.next() };
    let mut ledger = begun.unwrap_or_else(|| Ledger::starting_at(first));
    ledger.complete(node).await?;
    Ok(ledger)
}

fn check_carried_roots(ledger: &Ledger, rules: &Rules, findings: &mut Findings) {
    for (height, block) in ledger.by_height() {
        let earlier = ledger.block(height.minus(rules.k)).and_then(|earlier| earlier.state_root);
        if earlier.is_some_and(|root| root != block.carried_root) {
            findings.add(Wrong::CarriedRoot, || format!("block {height}"));
        }
    }
}

/// A block's hash covers all before it, so one block from each node compares whole chains.
async fn compare_nodes(folder: &Folder, ledger: &Ledger, findings: &mut Findings) -> usize {
    let latest = async |api: String| {
        let node = folder.probe(&api).ok()?;
        let height = node.status().await.ok()?.executed_height.min(ledger.end().minus(1));
        Some((api, height, node.block(height).await.ok()?, ledger.block(height)?))
    };
    let answers = join_all(folder.apis().into_iter().map(latest)).await;
    for (api, height, theirs, ours) in answers.iter().flatten() {
        if (theirs.hash, theirs.state_root) != (ours.hash, ours.state_root) {
            findings.add(Wrong::Disagreement, || format!("{api} has {theirs:?} at {height}"));
        }
    }
    answers.iter().flatten().count()
}

impl Findings {
    pub fn kinds(&self) -> Vec<Wrong> {
        self.0.keys().copied().collect()
    }

    fn add(&mut self, wrong: Wrong, example: impl FnOnce() -> String) {
        let (count, examples) = self.0.entry(wrong).or_default();
        *count += 1;
        if examples.len() < EXAMPLES_MAX {
            examples.push(example());
        }
    }
}

impl Verdict {
    pub fn is_clean(&self) -> bool {
        self.findings.0.is_empty()
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (wrong, (count, examples)) in &self.findings.0 {
            writeln!(formatter, "WRONG, {count} times: {wrong}")?;
            examples.iter().try_for_each(|example| writeln!(formatter, "  {example}"))?;
        }
        let Self { rows, transfers, replayed, nodes_compared, .. } = self;
        let audit = if self.is_clean() { "clean" } else { "WRONG" };
        write!(formatter, "audit={audit} rows={rows} transfers={transfers} ")?;
        write!(formatter, "balances_replayed={replayed} nodes_compared={nodes_compared}")
    }
}
