//! Keeps the chain at the latest finalization, from wherever the node finds itself.
//!
//! One loop serves a healthy node, a restarted one, an empty one and a diverged one. They differ
//! only in the state that they start from, and in how many blocks lie between it and the top.

use bytes::Bytes;
use commonware_macros::select;
use tollway_core::{
    chain::Event,
    sync::{CatchUp, Join},
};
use tollway_ledger::{GenesisKeys, State};
use tollway_protocol::{Amount, Finality, Header, Height};

use super::{
    BlockSource, Committer, FetchProgress, Finalizations, Finalized, Snapshots, source::Missing,
};
use crate::{Priority, Watch, chain::ChainHandle, limits, metrics::Metrics};

pub struct Syncer {
    pub source: BlockSource,
    pub committer: Committer,
    pub snapshots: Snapshots,
    pub finalized: Finalizations,
    pub catch_up: CatchUp,
    pub genesis_keys: GenesisKeys,
    pub genesis_balances: Bytes,
    /// Whether the node knows of a committed block that is more than a few above its own.
    pub is_behind: Watch<bool>,
    pub metrics: Metrics,
}

impl Syncer {
    pub async fn run(mut self, join: Watch<Join>) {
        let (BlockSource { host, chain, .. }, finalized) =
            (self.source.clone(), self.finalized.clone());
        self.restart_locally().await;
        // Replaying to an old top is wasted if the real one turns out to be far beyond it.
        host.timeout(limits::INFORMED_WAIT, join.until(Join::is_informed)).await;
        host.spawn("become_current", become_current(chain.clone(), finalized.clone(), join));
        loop {
            let view = self.committer.view;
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
        let (view, mut ancestry) = (target.view, self.source.top(target).await?);
        let (from, top) = (self.committer.height(), ancestry[0].0.clone());
        self.is_behind.set(top.height.above(from) > limits::CATCH_UP_BLOCKS_AHEAD as u64);
        // Asked twice: the headers that tell how much there is to execute may be too many to fetch.
        if self.skip_ahead(from, &top, 0).await {
            return Ok(());
        }
        if top.height > from || self.committer.is_starting() {
            self.committer.trace(&mut ancestry).await?;
            let unexecuted = ancestry.iter().filter(|(header, _)| header.height > from);
            let transfers = unexecuted.map(|(header, _)| u64::from(header.transfers)).sum();
            if self.skip_ahead(from, &top, transfers).await {
                return Ok(());
            }
            self.committer.commit(ancestry).await?;
        }
        self.committer.view = view;
        self.catch_up.on_top_reached();
        if self.finalized.view() == view {
            self.is_behind.set(false);
        }
        Ok(())
    }

    async fn skip_ahead(&mut self, from: Height, top: &Header, transfers: u64) -> bool {
        match self.catch_up.wants_snapshot(from, top, transfers) {
            Some(above) => self.fetch_snapshot(above).await,
            None => false,
        }
    }

    /// Goes back to the last saved state. If that leads to the same divergence, it takes a peer's.
    async fn repair(&mut self, evidence: String) {
        let BlockSource { host, chain, .. } = self.source.clone();
        let settled = chain.snapshot().settled_height().unwrap_or_default();
        tracing::error!(after = %settled, "diverged: not voting or answering until repaired");
        self.metrics.event("divergence");
        let name = format!("after-block-{settled}-at-{}", host.now());
        host.leave_note("evidence", name, evidence).await;

        chain.apply(Event::Reset).await;
        self.note("repairing a divergence".into());
        let is_again = self.catch_up.on_divergence(settled);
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
        if self.source.conflicts.is_halted() {
            return false;
        }
        let report = |FetchProgress { height, chunks_done, chunks }| {
            self.note(format!(
                "fetching the snapshot of block {height}: {chunks_done} of {chunks}"
            ));
        };
        let Some((state, carrier)) = self.snapshots.fetch(&self.source.peers, above, report).await
        else {
            return false;
        };
        if !self.source.conflicts.may_skip_to(&carrier).await {
            return false;
        }
        self.metrics.event("snapshot_fetched");
        self.restart_from(state.clone(), Some(&carrier)).await;
        self.catch_up.on_snapshot_fetched();
        let snapshots = self.snapshots.clone();
        self.source.host.spawn("save_snapshot", async move {
            let _ = snapshots.save(state, carrier).await;
        });
        true
    }

    async fn restart_from(&mut self, state: State, carrier: Option<&Finality>) {
        tracing::info!(height = %state.height(), "starting from a settled state");
        let spec = &self.source.spec;
        if let Some(Ok(known)) = carrier.map(|c| spec.decode_finalization(&c.finalization)) {
            self.finalized.learn(&known);
        }
        self.committer.restart_from(state).await;
    }

    async fn genesis(&self) -> State {
        let (keys, balances) = (self.genesis_keys.clone(), self.genesis_balances.clone());
        let build = move || {
            let balances = balances.as_chunks().0.iter();
            let balances: Vec<_> =
                balances.map(|bytes| Amount(u64::from_le_bytes(*bytes))).collect();
            (keys.len() == 32 * balances.len()).then(|| State::genesis(&balances, keys))
        };
        let BlockSource { host, spec, .. } = &self.source;
        let state = host.compute(Priority::Background, build).await;
        match state.filter(|state| *state.summary() == spec.genesis().state) {
            Some(state) => state,
            None => {
                host.fail("the first accounts' balances are not the ones that genesis describes");
                std::future::pending().await
            }
        }
    }

    fn note(&self, activity: String) {
        drop(self.source.chain.apply(Event::Progress(activity)));
    }
}

/// A recovering node is current once it knows where the chain is, has committed up to there, and
/// has checked every root that those blocks carry.
async fn become_current(chain: ChainHandle, finalized: Finalizations, join: Watch<Join>) {
    chain.apply(Event::Progress("asking peers where the chain is".into())).await;
    join.until(Join::is_informed).await;
    loop {
        let view = finalized.view();
        select! {
            _ = finalized.changed(view) => {},
            _ = chain.until(|chain| chain.has_reached(view)) => {
                chain.apply(Event::CaughtUp(view)).await;
                tracing::info!(view, "caught up");
            },
        }
    }
}
