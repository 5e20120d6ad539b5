//! From a finalization to committed blocks, one height at a time and none skipped.

use std::sync::Arc;

use futures::{StreamExt, future::Either, stream};
use tokio::sync::{mpsc, oneshot};
use tollway_ledger::{LiveIds, State};
use tollway_protocol::{Block, CompactBlock, Finality, Finalization, Hash, Header, Height};

use super::{
    Consensus, Finalized,
    lineage::{Lineage, Missing, finality},
};
use crate::{
    Priority,
    chain::{Condition, Held},
    lanes::Need,
    limits,
};

/// A block, as soon as it is known to be committed.
#[derive(Clone)]
pub struct Commit {
    pub block: Arc<Block>,
    pub finality: Finality,
}

pub struct Committer {
    consensus: Consensus,
    live_ids: Arc<LiveIds>,
    commits: mpsc::Sender<Commit>,
    /// The highest block whose ids are in `live_ids`. They outlast any state.
    ids_height: Height,
    /// The settled state that a cleared chain starts from, until its block is reached.
    start: Option<State>,
}

impl Committer {
    pub fn new(
        consensus: Consensus,
        live_ids: Arc<LiveIds>,
        commits: mpsc::Sender<Commit>,
    ) -> Self {
        Self { consensus, live_ids, commits, ids_height: Height::GENESIS, start: None }
    }

    /// Throws away every state, and goes on from `state`, whose root is committed.
    pub fn restart_from(&mut self, state: State) {
        let Consensus { network, executor, .. } = &self.consensus;
        executor.change(|chain| chain.clear("loading recent blocks"));
        self.start = None;
        if state.height() > Height::GENESIS {
            self.start = Some(state);
            return;
        }
        let compact = CompactBlock { header: network.genesis_header(), entries: Vec::new() };
        let block = Block::new(compact, Vec::new()).expect("genesis names no batch");
        let held = Held::vouched(Arc::new(block));
        held.state.get_or_init(|| state);
        executor.change(|chain| chain.commit(held, None));
    }

    /// The height after which blocks have to be executed.
    pub fn height(&self) -> Height {
        let ordered = || self.consensus.executor.read(|chain| Some(chain.ordered()?.height));
        self.start.as_ref().map(State::height).or_else(ordered).unwrap_or_default()
    }

    /// Whether the chain still waits for the block of the state that it starts from.
    pub fn is_starting(&self) -> bool {
        self.start.is_some()
    }

    /// The header that `target` finalizes.
    pub async fn top(&self, target: Finalized) -> Result<Lineage, Missing> {
        let compact = self.consensus.lanes.compact(target.hash, Need::Proposal { leader: None });
        let lineage = vec![(compact.await.ok_or(Missing)?.header, Some(target.finalization))];
        self.consensus.fits_own_chain(&lineage).await.then_some(lineage).ok_or(Missing)
    }

    /// Extends `lineage` down over every block that is needed: to execute it, to start from it, or
    /// because a transfer in it may not have expired.
    pub async fn trace(&self, lineage: &mut Lineage) -> Result<(), Missing> {
        let lowest = if self.start.is_some() { self.height() } else { self.height().next() };
        let live_from = lineage[0].0.time.minus(self.consensus.network.rules().lifetime_max());
        let is_enough = |header: &Header| {
            header.height <= lowest
                && (header.height <= self.ids_height.next() || header.time < live_from)
        };
        loop {
            if let Some(last) = lineage.iter().position(|(header, _)| is_enough(header)) {
                lineage.truncate(last + 1);
                return Ok(());
            }
            let (child, _) = lineage.last().expect("it starts with a header");
            let ancestors = self.consensus.ancestors(child).await?;
            lineage.extend(ancestors);
        }
    }

    /// Commits a traced lineage, as fast as execution follows. Stops early on a divergence.
    pub async fn commit(&mut self, lineage: Lineage) -> Result<(), Missing> {
        let consensus = self.consensus.clone();
        consensus.fits_own_chain(&lineage).await.then_some(()).ok_or(Missing)?;
        let top = lineage[0].0.height;
        let below = consensus.need_below(top);
        let blocks = (0..lineage.len()).rev().map(|place| {
            let need = if place == 0 { Need::Proposal { leader: None } } else { below };
            (place, lineage[place].0.hash(), need)
        });
        let mut blocks = stream::iter(blocks.collect::<Vec<_>>())
            .map(|(place, hash, need)| {
                let held = consensus.obtain(hash, need);
                async move { (place, held.await) }
            })
            .buffered(limits::CATCH_UP_BLOCKS_AHEAD);
        while let Some((place, held)) = blocks.next().await {
            let (held, finalization) = (held.ok_or(Missing)?, lineage[place].1.clone());
            let height = held.block.height();
            self.commit_one(held, finality(&lineage[..=place]), finalization).await;

            let activity = format!("catching up: block {height} of {top}");
            if !consensus.executor.read(|chain| chain.is_current()) {
                consensus.executor.change(|chain| chain.note(activity));
            }
            let lag_max = consensus.network.rules().k + limits::CATCH_UP_BLOCKS_AHEAD as u64;
            let has_diverged = consensus.executor.find(|chain| match chain.condition {
                Condition::Diverged(_) => Some(true),
                _ => (chain.lag() <= lag_max).then_some(false),
            });
            if has_diverged.await {
                break;
            }
        }
        Ok(())
    }

    async fn commit_one(&mut self, held: Arc<Held>, finality: Finality, own: Option<Finalization>) {
        let Consensus { host, store, lanes, executor, metrics, .. } = &self.consensus;
        let header = held.header().clone();

        // Certificates go out before this node's own disk has the block: a quorum's already do.
        if header.height > self.ids_height {
            let (live_ids, summary) = (self.live_ids.clone(), held.summary.clone());
            host.compute(Priority::Vote, move || live_ids.commit(&summary, header.time)).await;
            self.ids_height = header.height;
            let commit = Commit { block: held.block.clone(), finality: finality.clone() };
            let _ = self.commits.try_send(commit);
            lanes.commit(&held.block);
            self.record(&held.block);
        }
        held.save(store).await;
        store.commit(&header, own).await;

        if let Some(state) = self.start.take_if(|state| state.height() == header.height) {
            held.state.get_or_init(|| state);
        } else if header.height <= self.height() {
            return;
        }
        for _ in 0..executor.change(|chain| chain.commit(held, Some(finality))) {
            metrics.event("executed_block_rolled_back");
        }
    }

    fn record(&self, block: &Block) {
        let Consensus { host, executor, metrics, .. } = &self.consensus;
        metrics.ordered_transfers.inc_by(block.header().transfers.into());
        metrics.omitted_transfers.inc_by(block.compact().omissions());
        if executor.read(|chain| chain.is_current()) {
            metrics.stages.observe("block_time_to_commit", host.now().since(block.header().time));
        }
    }
}

impl Consensus {
    /// Starts getting a committed block at once, so that several can be on their way.
    fn obtain(&self, hash: Hash, need: Need) -> impl Future<Output = Option<Arc<Held>>> + use<> {
        if let Some(held) = self.executor.read(|chain| chain.get(hash).cloned()) {
            return Either::Left(std::future::ready(Some(held)));
        }
        let (consensus, (done, obtained)) = (self.clone(), oneshot::channel());
        self.host.spawn("obtain_block", async move {
            let Some(block) = consensus.lanes.block(hash, need).await else { return };
            let held = consensus.host.compute(Priority::Vote, || Held::vouched(block)).await;
            if done.send(held.clone()).is_ok() {
                held.save(&consensus.store).await;
            }
        });
        Either::Right(async { obtained.await.ok() })
    }
}
