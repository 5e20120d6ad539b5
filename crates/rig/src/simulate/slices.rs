//! The slices of a run, which no ledger shows once their blocks are whole.

use std::{collections::BTreeMap, sync::Arc};

use tollway_core::chain::Chain;
use tollway_node::Node;
use tollway_protocol::{Block, Hash, Height, Slice};

use super::world::World;
use crate::check::Begun;

#[derive(Default)]
pub struct Slices {
    pub begun: Begun,
    /// Those that an honest node has given certificates for.
    pub finals: BTreeMap<Hash, Arc<Slice>>,
}

impl Slices {
    /// Of an honest vote to notarize.
    pub fn note_vote(&mut self, chain: &Chain, (block, parent_view): (Hash, u64)) {
        let is_parent = |slice: &&Arc<Slice>| {
            slice.header().view == parent_view && chain.is_notarized(slice.hash())
        };
        if let Some(open) = chain.slices().map(|valid| &valid.slice).find(is_parent) {
            self.begun.insert(block, open.clone());
        }
    }

    pub fn top(&self) -> Option<Height> {
        self.finals.values().map(|slice| slice.height()).max()
    }

    /// `blocks` are the ledger's.
    pub fn failure(&self, blocks: &[Arc<Block>]) -> Option<String> {
        self.finals.values().find_map(|slice| {
            let block = blocks.get(slice.height().0 as usize - 1)?;
            let (ours, theirs) = (slice.header(), block.header());
            let is_kept = (ours.parent, ours.time) == (theirs.parent, theirs.time)
                && slice.transfers().eq(block.transfers().take(ours.count() as usize));
            (!is_kept).then(|| format!("a final slice begins its block: {ours:?} and {theirs:?}"))
        })
    }

    pub fn events(&self, blocks: &[Arc<Block>]) -> [(&'static str, u64); 2] {
        let is_inherited = |block: &&Arc<Block>| {
            let open = self.begun.get(&block.hash());
            open.is_some_and(|open| open.header().view + 1 < block.header().view)
        };
        [
            ("slice_finalized", self.finals.len() as u64),
            ("slice_closed_by_another_leader", blocks.iter().filter(is_inherited).count() as u64),
        ]
    }
}

impl World {
    pub async fn watch_slices(&self, node: &Node) {
        if !self.plan.may_slice() {
            return;
        }
        let mut updates = node.updates();
        while let Some(update) = updates.recv().await {
            let slice = update.slice.map(|last| (last.slice.hash(), last.slice));
            self.record.lock().slices.finals.extend(slice);
        }
    }
}
