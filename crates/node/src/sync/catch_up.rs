//! Keeps the chain at the latest finalization, from wherever the node finds itself.
//!
//! One loop serves a healthy node, a restarted one, an empty one and a diverged one. They differ
//! only in the state that they start from, and in how many blocks lie between it and the top.

use bytes::Bytes;
use commonware_macros::select;
use tollway_core::{chain::Event, sync::Join};
use tollway_ledger::{GenesisKeys, State};
use tollway_protocol::{Amount, Finality, Height};

use super::{FetchProgress, Finalized, Snapshots};
use crate::{
    Priority, Setup, Watch,
    consensus::{Committer, Consensus, Missing},
    limits,
};

pub struct CatchUp {
    consensus: Consensus,
    committer: Committer,
    snapshots: Snapshots,
    genesis_keys: GenesisKeys,
    genesis_balances: Bytes,
    snapshot_interval: u64,
    /// The view of the last finalization that the chain has reached.
    view: u64,
    /// After a fetched snapshot, what remains is replayed: chasing newer ones might never end.
    has_just_fetched: bool,
    is_behind: Watch<bool>,
    /// How far the chain had got when it last diverged.
    diverged_at: Option<Height>,
}

impl CatchUp {
    pub fn new(
        consensus: Consensus,
        committer: Committer,
        snapshots: Snapshots,
        setup: &Setup,
    ) -> Self {
        Self {
            consensus,
            committer,
            snapshots,
            genesis_keys: setup.genesis_keys.clone(),
            genesis_balances: setup.genesis_balances.clone(),
            snapshot_interval: setup.snapshot_interval,
            view: 0,
            has_just_fetched: false,
            is_behind: Watch::default(),
            diverged_at: None,
        }
    }

    /// Whether the node knows of a committed block that is more than a few above its own.
    pub fn is_behind(&self) -> Watch<bool> {
        self.is_behind.clone()
    }

    pub async fn run(mut self, join: Watch<Join>) {
        let consensus = self.consensus.clone();
        let Consensus { host, chain, finalized, .. } = &consensus;
        self.restart_locally().await;
        // Replaying to an old top is wasted if the real one turns out to be far beyond it.
        host.timeout(limits::INFORMED_WAIT, join.until(Join::is_informed)).await;
        host.spawn("become_current", become_current(consensus.clone(), join));
        loop {
            let view = self.view;
            let target = select! {
                evidence = chain.find(|chain| chain.divergence().cloned()) => {
                    self.repair(evidence).await;
                    continue;
                },
                target = finalized.latest.find(|latest| latest.clone().filter(|f| f.view > view)) => target,
            };
            if let Err(Missing) = self.advance(target).await {
                tracing::warn!(after = %self.committer.height(), "no peer supplied blocks that follow");
                host.sleep(limits::CATCH_UP_RETRY).await;
                self.fetch_snapshot(self.committer.height()).await;
            }
        }
    }

    async fn advance(&mut self, target: Finalized) -> Result<(), Missing> {
        let view = target.view;
        let mut lineage = self.committer.top(target).await?;
        let (from, top) = (self.committer.height(), lineage[0].0.height);
        self.is_behind.set(top.above(from) > limits::CATCH_UP_BLOCKS_AHEAD as u64);
        let may_fetch = !self.has_just_fetched && top.above(from) > self.snapshot_interval;
        let worthwhile = from.plus(self.snapshot_interval / 2);
        let is_far = top.above(from) > limits::REPLAY_BLOCKS_MAX;
        if may_fetch && is_far && self.fetch_snapshot(worthwhile).await {
            return Ok(());
        }
        if top > from || self.committer.is_starting() {
            self.committer.trace(&mut lineage).await?;
            let unexecuted = lineage.iter().filter(|(header, _)| header.height > from);
            let transfers: u64 = unexecuted.map(|(header, _)| u64::from(header.transfers)).sum();
            let snapshot_cost = 2 * super::upkeep::snapshot_cost(&lineage[0].0.carried);
            if may_fetch && transfers > snapshot_cost && self.fetch_snapshot(worthwhile).await {
                return Ok(());
            }
            self.committer.commit(lineage).await?;
        }
        (self.view, self.has_just_fetched) = (view, false);
        if self.consensus.finalized.view() == view {
            self.is_behind.set(false);
        }
        Ok(())
    }

    /// Goes back to the last saved state. If that leads to the same divergence, it takes a peer's.
    async fn repair(&mut self, evidence: String) {
        let Consensus { host, chain, metrics, .. } = self.consensus.clone();
        let settled = chain.snapshot().settled_height().unwrap_or_default();
        tracing::error!(after = %settled, "diverged: not voting or answering until repaired");
        metrics.event("divergence");
        let name = format!("after-block-{settled}-at-{}", host.now());
        host.leave_note("evidence", name, evidence).await;

        chain.apply(Event::Reset).await;
        self.note("repairing a divergence".into());
        let is_again = self.diverged_at.replace(settled) == Some(settled);
        if is_again {
            host.sleep(limits::CATCH_UP_RETRY).await;
        }
        if !(is_again && self.fetch_snapshot(settled).await) {
            self.restart_locally().await;
        }
    }

    async fn restart_locally(&mut self) {
        self.note("loading the last snapshot".into());
        match self.snapshots.load().await {
            Some((state, carrier)) => self.restart_from(state, Some(&carrier)).await,
            None => {
                let state = self.genesis().await;
                self.restart_from(state, None).await;
            }
        }
    }

    /// Whether the chain now starts from a peer's snapshot.
    async fn fetch_snapshot(&mut self, above: Height) -> bool {
        if self.consensus.conflicts.is_halted() {
            return false;
        }
        let report = |FetchProgress { height, chunks_done, chunks }| {
            self.note(format!(
                "fetching the snapshot of block {height}: {chunks_done} of {chunks}"
            ));
        };
        let Some((state, carrier)) =
            self.snapshots.fetch(&self.consensus.peers, above, report).await
        else {
            return false;
        };
        if !self.consensus.conflicts.may_skip_to(&carrier).await {
            return false;
        }
        self.consensus.metrics.event("snapshot_fetched");
        self.restart_from(state.clone(), Some(&carrier)).await;
        self.has_just_fetched = true;
        let snapshots = self.snapshots.clone();
        self.consensus.host.spawn("save_snapshot", async move {
            let _ = snapshots.save(state, carrier).await;
        });
        true
    }

    async fn restart_from(&mut self, state: State, carrier: Option<&Finality>) {
        tracing::info!(height = %state.height(), "starting from a settled state");
        let network = &self.consensus.network;
        if let Some(Ok(known)) = carrier.map(|c| network.decode_finalization(&c.finalization)) {
            self.consensus.finalized.learn(&known);
        }
        self.committer.restart_from(state).await;
        self.view = 0;
    }

    async fn genesis(&self) -> State {
        let (keys, balances) = (self.genesis_keys.clone(), self.genesis_balances.clone());
        let build = move || {
            let balances = balances.as_chunks().0.iter();
            let balances: Vec<_> =
                balances.map(|bytes| Amount(u64::from_le_bytes(*bytes))).collect();
            (keys.len() == 32 * balances.len()).then(|| State::genesis(&balances, keys))
        };
        let Consensus { host, network, .. } = &self.consensus;
        let state = host.compute(Priority::Background, build).await;
        match state.filter(|state| *state.summary() == network.genesis().state) {
            Some(state) => state,
            None => {
                host.fail("the first accounts' balances are not the ones that genesis describes");
                std::future::pending().await
            }
        }
    }

    fn note(&self, activity: String) {
        drop(self.consensus.chain.apply(Event::Progress(activity)));
    }
}

/// A recovering node is current once it knows where the chain is, has committed up to there, and
/// has checked every root that those blocks carry.
async fn become_current(consensus: Consensus, join: Watch<Join>) {
    let Consensus { chain, finalized, .. } = &consensus;
    chain.apply(Event::Progress("asking peers where the chain is".into())).await;
    join.until(Join::is_informed).await;
    loop {
        let view = consensus.finalized.view();
        select! {
            _ = finalized.changed(view) => {},
            _ = chain.until(|chain| chain.has_reached(view)) => {
                chain.apply(Event::CaughtUp(view)).await;
                tracing::info!(view, "caught up");
            },
        }
    }
}
