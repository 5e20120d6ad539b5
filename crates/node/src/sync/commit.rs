//! Commits a finalized block: to the live ids, to the store and then to the chain.
//!
//! Every block goes this way, whether the node derived it a moment ago or fetched it to catch up.

use std::{sync::Arc, time::Duration};

use futures::future::join;
use tollway_core::chain::{Event, ValidBlock, ValidSlice, ancestry::finality};
use tollway_host::{Priority, disk_waits::DiskWaits};
use tollway_ledger::{LiveIds, State};
use tollway_protocol::{Finality, Finalization, Header, Height, Timestamp};

use super::{BlockSource, publisher::Publisher};
use crate::epochs::Epochs;

pub struct Committer {
    source: BlockSource,
    epochs: Epochs,
    live_ids: Arc<LiveIds>,
    pub(super) publisher: Publisher,
    /// The operator's word that nobody has earlier blocks.
    first_height: Height,
    /// The highest block whose ids are in the live ids. They outlast any state.
    ids_height: Height,
    /// The settled state that a cleared chain starts from, until its block is reached.
    start: Option<State>,
}

impl Committer {
    pub fn new(
        source: BlockSource,
        epochs: Epochs,
        live_ids: Arc<LiveIds>,
        disk_waits: DiskWaits,
        first_height: Height,
    ) -> Self {
        Self {
            publisher: Publisher::new(source.clone(), disk_waits),
            source,
            epochs,
            live_ids,
            first_height,
            ids_height: Height::GENESIS,
            start: None,
        }
    }

    /// The height after which blocks have to be executed.
    pub fn height(&self) -> Height {
        let ordered = || Some(self.source.chain.snapshot().ordered()?.height);
        self.start.as_ref().map(State::height).or_else(ordered).unwrap_or_default()
    }

    /// Whether the chain is empty, and waits for the block of the state that it starts from.
    pub fn is_starting(&self) -> bool {
        self.start.is_some()
    }

    /// Tells whether the blocks from some header up to `top` are all that must be committed. A block is needed
    /// to execute it, to start from it, or because a transfer in it may still hold its id.
    pub fn reaches_down_to(&self, top: &Header) -> impl Fn(&Header) -> bool + use<> {
        let lowest = if self.is_starting() { self.height() } else { self.height().next() };
        let (lifetime, first_height) = (self.source.spec.longest_lifetime(), self.first_height);
        let needed_from = top.time.minus(lifetime);
        let without_ids = self.ids_height.next();
        move |header| {
            let is_old = skipped_expire_before(header, lifetime, first_height) < needed_from;
            header.height <= lowest && (header.height <= without_ids || is_old)
        }
    }

    /// Throws away every state, and goes on from `state`, whose root is committed.
    pub async fn restart_from(&mut self, state: State) {
        let BlockSource { spec, chain, .. } = &self.source;
        chain.apply(Event::Reset).await;
        self.start = Some(state);
        if let Some(state) = self.start.take_if(|state| state.height() == Height::GENESIS) {
            let genesis = ValidBlock::empty(spec.genesis_header());
            chain.apply(Event::Start(genesis, None, state)).await;
        }
    }

    /// Makes the commits of the ancestry's `count` lowest blocks, which are saved, durable together. False
    /// if that is left to [`Self::commit`]: for a single one, and while the node is recovering.
    pub async fn sync_group(
        &self,
        ancestry: &[(Header, Option<Finalization>)],
        count: usize,
    ) -> bool {
        let BlockSource { store, chain, .. } = &self.source;
        if count < 2 || !chain.snapshot().is_current() {
            return false;
        }
        let highest = ancestry.len() - count;
        for (header, own) in ancestry[highest..].iter().rev() {
            store.commit(header, own.clone()).await;
        }
        self.publisher.sync_if_current(&finality(&ancestry[..=highest])).await
    }

    /// Publishes a final slice of the next block, and then readies its ids, so that the block's commit has few to add.
    pub async fn commit_slice(&self, valid: ValidSlice, finality: Finality) {
        let (live_ids, summary) = (self.live_ids.clone(), valid.summary.clone());
        self.publisher.publish_slice(valid, finality).await;
        if summary.height() > self.ids_height {
            self.source.host.compute(Priority::Vote, move || live_ids.prepare(&summary)).await;
        }
    }

    /// The store and the live ids come first, so that whoever hears of the commit finds it in both.
    pub async fn commit(
        &mut self,
        valid: ValidBlock,
        finality: Finality,
        own: Option<Finalization>,
        is_synced: bool,
    ) {
        let BlockSource { host, store, chain, .. } = &self.source;
        let Header { height, time, .. } = *valid.block.header();
        let lifetime = self.source.spec.longest_lifetime();
        if height > self.ids_height.next() {
            let header = valid.block.header();
            self.live_ids.skip_until(skipped_expire_before(header, lifetime, self.first_height));
            if height <= self.first_height {
                self.live_ids.lose_until(time.plus(lifetime));
            }
        }
        let add_ids = async {
            if height > self.ids_height {
                let (live_ids, summary) = (self.live_ids.clone(), valid.summary.clone());
                host.compute_on_all_cores(move || live_ids.commit(&summary, time.minus(lifetime)))
                    .await;
                self.ids_height = height;
            }
        };
        let record = async {
            self.epochs.learn(valid.block.compact(), &finality, &self.source.conflicts).await;
            store.commit(valid.block.header(), own).await;
            is_synced || self.publisher.sync_if_current(&finality).await
        };
        let ((), is_synced) = join(add_ids, record).await;
        if self.start.is_some() || height > self.height() {
            self.publisher.publish(valid.clone(), finality.clone(), is_synced).await;
        }
        if let Some(state) = self.start.take_if(|state| state.height() == height) {
            // Only now is the block's epoch sure to be known.
            let is_whole = state.has_layout_of(self.source.spec.version_at(height));
            chain.apply(Event::Start(valid, Some(finality), state)).await;
            if !is_whole {
                chain.report_damage("the snapshot lacks the profiles that its version has");
            }
        }
    }
}

/// A time before which every transfer below `header` expires.
///
/// Blocks that are gone for good count as a lifetime older, or a network that has kept just one lifetime of
/// blocks could never start. [`LiveIds::lose_until`] holds back the transfers whose ids they may have.
fn skipped_expire_before(header: &Header, lifetime: Duration, first_height: Height) -> Timestamp {
    if header.height <= first_height { header.time } else { header.time.plus(lifetime) }
}
