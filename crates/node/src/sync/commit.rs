//! From a finalization to committed blocks, one height at a time and none skipped.

use std::sync::Arc;

use futures::{StreamExt, stream};
use tollway_core::chain::{
    Event, ValidBlock,
    ancestry::{Ancestry, finality},
};
use tollway_ledger::{LiveIds, State};
use tollway_protocol::{Block, CompactBlock, Finality, Finalization, Header, Height};

use super::source::{BlockSource, Missing};
use crate::{Priority, lanes::Urgency, limits};

pub struct Committer {
    source: BlockSource,
    live_ids: Arc<LiveIds>,
    /// The highest block whose ids are in `live_ids`. They outlast any state.
    ids_height: Height,
    /// The settled state that a cleared chain starts from, until its block is reached.
    start: Option<State>,
    /// The view of the last finalization that the chain has reached since it was cleared.
    pub view: u64,
}

impl Committer {
    pub fn new(source: BlockSource, live_ids: Arc<LiveIds>) -> Self {
        Self { source, live_ids, ids_height: Height::GENESIS, start: None, view: 0 }
    }

    /// Throws away every state, and goes on from `state`, whose root is committed.
    pub async fn restart_from(&mut self, state: State) {
        let BlockSource { spec, chain, .. } = &self.source;
        chain.apply(Event::Reset).await;
        (self.start, self.view) = (Some(state), 0);
        if let Some(state) = self.start.take_if(|state| state.height() == Height::GENESIS) {
            let compact = CompactBlock { header: spec.genesis_header(), entries: Vec::new() };
            let block = Block::new(compact, Vec::new()).expect("genesis names no batch");
            chain.apply(Event::Start(ValidBlock::notarized(block.into()), None, state)).await;
        }
    }

    /// The height after which blocks have to be executed.
    pub fn height(&self) -> Height {
        let ordered = || Some(self.source.chain.snapshot().ordered()?.height);
        self.start.as_ref().map(State::height).or_else(ordered).unwrap_or_default()
    }

    /// Whether the chain still waits for the block of the state that it starts from.
    pub fn is_starting(&self) -> bool {
        self.start.is_some()
    }

    /// Extends `ancestry` down over every block that is needed: to execute it, to start from it, or
    /// because a transfer in it may not have expired.
    pub async fn trace(&self, ancestry: &mut Ancestry) -> Result<(), Missing> {
        let lowest = if self.start.is_some() { self.height() } else { self.height().next() };
        let live_from = ancestry[0].0.time.minus(self.source.spec.rules().lifetime_max());
        let is_enough = |header: &Header| {
            header.height <= lowest
                && (header.height <= self.ids_height.next() || header.time < live_from)
        };
        loop {
            if let Some(last) = ancestry.iter().position(|(header, _)| is_enough(header)) {
                ancestry.truncate(last + 1);
                return Ok(());
            }
            let (child, _) = ancestry.last().expect("it starts with a header");
            let ancestors = self.source.ancestors(child).await?;
            ancestry.extend(ancestors);
        }
    }

    /// Commits a traced ancestry, as fast as execution follows. Stops early on a divergence.
    pub async fn commit(&mut self, ancestry: Ancestry) -> Result<(), Missing> {
        let source = self.source.clone();
        source.conflicts.fits_own_chain(&ancestry).await.then_some(()).ok_or(Missing)?;
        let top = ancestry[0].0.height;
        let below = source.urgency_below(top);
        let blocks = (0..ancestry.len()).rev().map(|index| {
            let urgency = if index == 0 { Urgency::Proposal { leader: None } } else { below };
            (index, ancestry[index].0.hash(), urgency)
        });
        let mut blocks = stream::iter(blocks.collect::<Vec<_>>())
            .map(|(index, hash, urgency)| {
                let valid = source.save(hash, urgency);
                async move { (index, valid.await) }
            })
            .buffered(limits::CATCH_UP_BLOCKS_AHEAD);
        while let Some((index, valid)) = blocks.next().await {
            let (valid, finalization) = (valid.ok_or(Missing)?, ancestry[index].1.clone());
            let (chain, height) = (&source.chain, valid.block.height());
            self.commit_one(valid, finality(&ancestry[..=index]), finalization).await;

            if !chain.snapshot().is_current() {
                chain.apply(Event::Progress(format!("catching up: block {height} of {top}"))).await;
            }
            let lag_max = source.spec.rules().k + limits::CATCH_UP_BLOCKS_AHEAD as u64;
            chain.until(|chain| chain.lag() <= lag_max || chain.divergence().is_some()).await;
            if chain.snapshot().divergence().is_some() {
                break;
            }
        }
        Ok(())
    }

    /// The store and the live ids come first, so that whoever hears of the commit finds it in both.
    async fn commit_one(
        &mut self,
        valid: ValidBlock,
        finality: Finality,
        own: Option<Finalization>,
    ) {
        let BlockSource { host, store, chain, .. } = &self.source;
        let Header { height, time, .. } = *valid.block.header();
        if height > self.ids_height {
            let (live_ids, summary) = (self.live_ids.clone(), valid.summary.clone());
            host.compute(Priority::Vote, move || live_ids.commit(&summary, time)).await;
            self.ids_height = height;
        }
        store.commit(valid.block.header(), own).await;
        if self.is_starting() || height > self.height() {
            chain.apply(Event::Finalized(valid.clone(), finality.clone())).await;
        }
        if let Some(state) = self.start.take_if(|state| state.height() == height) {
            chain.apply(Event::Start(valid, Some(finality), state)).await;
        }
    }
}
