//! Writes the blocks that this validator votes for to its disk, and tells the others when they are there.

use std::{collections::BTreeMap, sync::Arc};

use futures::future::join_all;
use tollway_core::{chain::Chain, voter::Saved};
use tollway_host::{Host, Watch};
use tollway_protocol::{Block, Hash, Prefix, Proposed};
use tollway_store::Store;

use super::Announcer;
use crate::{chain::ChainHandle, epochs::Epochs, limits};

#[derive(Clone)]
pub struct Saver {
    host: Host,
    chain: ChainHandle,
    epochs: Epochs,
    store: Store,
    announcer: Announcer,
    /// The block that [`Self::start_saving`] is writing.
    saving: Watch<Option<Hash>>,
    /// The blocks with transfers that it has written and that were not seen notarized, and their weights.
    unclaimed: Watch<BTreeMap<Hash, u64>>,
    /// The last block that it has told the others of.
    announced: Watch<Option<Hash>>,
}

impl Saver {
    pub fn new(
        host: Host,
        chain: ChainHandle,
        epochs: Epochs,
        store: Store,
        announcer: Announcer,
    ) -> Self {
        let (saving, unclaimed, announced) = Default::default();
        Self { host, chain, epochs, store, announcer, saving, unclaimed, announced }
    }

    /// Writes a block of the tree while the votes to notarize it travel. It stops once lying leaders have
    /// wasted too much room that way.
    pub fn start_saving(&self, hash: Hash) {
        let chain = self.chain.snapshot();
        let wasted: u64 = self.unclaimed.read(|blocks| blocks.values().sum());
        // Only a notarized block's change is saved, and that has to come first.
        if let Some((block, ancestors)) = with_uncommitted_ancestors(&chain, hash)
            && wasted < limits::EARLY_SAVE_WASTE_MAX
            && chain.spec().agrees_with(block.compact())
            && self.saving.update(|saving| *saving.get_or_insert(hash) == hash)
        {
            // A slice writes only what it adds.
            let added = chain.slice(hash).map(|valid| valid.summary.last_added());
            let weight = added.map_or(block.weight(), u64::from);
            if weight > 0 {
                self.unclaimed.update(|blocks| blocks.insert(hash, weight));
            }
            let saver = self.clone();
            self.host.spawn("save_early", async move {
                saver.write(block.clone(), ancestors).await;
                saver.saving.set(None);
                saver.finish(&block).await;
            });
        }
    }

    /// Returns a notarized block or slice once it is on disk. `None` if the tree does not have it, or has gone
    /// past the slice.
    pub async fn save(&self, hash: Hash) -> Option<Proposed> {
        let (block, ancestors) = with_uncommitted_ancestors(&self.chain.snapshot(), hash)?;
        self.note_notarized(hash);
        self.saving.until(|&saving| saving != Some(hash)).await;
        self.write(block.clone(), ancestors).await;
        self.finish(&block).await.then_some(block)
    }

    /// Saving this block early was no waste.
    pub fn note_notarized(&self, hash: Hash) {
        self.unclaimed.update(|blocks| blocks.remove(&hash));
    }

    async fn write(&self, block: Proposed, ancestors: Vec<Arc<Block>>) {
        let all = Vec::from_iter(ancestors.into_iter().map(Proposed::Whole).chain([block.clone()]));
        for uncommitted in &all {
            self.epochs.save_change(uncommitted.compact()).await;
        }
        let puts = all.into_iter().map(|it| self.store.put_proposed(it));
        self.store.disk_waits().during(join_all(puts)).await;
    }

    /// Tells the others of what has been written. A slice first waits for its parent's proof, and is given up if the
    /// chain gets that far without one.
    async fn finish(&self, block: &Prefix) -> bool {
        let header = block.header();
        let is_saved = |chain: &Chain| {
            if !header.is_slice() || (chain.is_current() && chain.is_proved(header.parent)) {
                return Some(true);
            }
            chain.ordered().is_some_and(|top| top.height >= header.height).then_some(false)
        };
        let is_saved = self.chain.find(is_saved).await;
        if is_saved {
            self.announce(block);
        }
        is_saved
    }

    /// Nothing is said of a committee's last block. Whoever votes to finalize that has to know that it is the
    /// last, after a restart too, and its header does not show it.
    fn announce(&self, block: &Prefix) {
        let Self { announcer, epochs, announced, .. } = self;
        if !epochs.ends_committee(block.compact())
            && announced.replace(Some(block.hash())) != Some(block.hash())
        {
            announcer.announce(Saved(block.header().clone()));
        }
    }
}

/// The ancestors commit with the block, and this node may not have voted on them.
fn with_uncommitted_ancestors(chain: &Chain, hash: Hash) -> Option<(Proposed, Vec<Arc<Block>>)> {
    let is_uncommitted =
        |block: &Arc<Block>| chain.ordered().is_some_and(|top| block.height() > top.height);
    let proposed = chain.proposed(hash)?;
    let ancestors = chain.ancestry(proposed.header().parent).map(|it| it.valid.block.clone());
    Some((proposed, ancestors.take_while(is_uncommitted).collect()))
}
