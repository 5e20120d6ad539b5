//! The slices of a run, which no ledger shows once their blocks are whole.

use std::{collections::BTreeMap, sync::Arc};

use tollway_core::chain::Chain;
use tollway_node::Node;
use tollway_protocol::{Block, Hash, Header, Height, Slice, encode};

use super::{plan::Plan, process::Process, world::World};
use crate::check::Begun;

#[derive(Default)]
pub struct Slices {
    pub begun: Begun,
    /// Those that an honest node has given certificates for.
    pub finals: BTreeMap<Hash, Arc<Slice>>,
    /// For each first slice, how many honest validators voted for it with its parent's proof on disk.
    proved: BTreeMap<Hash, usize>,
    failures: Vec<String>,
}

impl Slices {
    /// Of an honest vote to notarize. `headers` are all that honest nodes have held.
    pub fn note_vote(
        &mut self,
        plan: &Plan,
        process: &Process,
        (chain, headers): (&Chain, &BTreeMap<Hash, Header>),
        (block, parent_view): (Hash, u64),
    ) {
        let is_parent = |slice: &&Arc<Slice>| {
            slice.header().view == parent_view && chain.is_notarized(slice.hash())
        };
        if let Some(open) = chain.slices().map(|valid| &valid.slice).find(is_parent) {
            self.begun.insert(block, open.clone());
        }
        let first =
            headers.get(&block).filter(|it| it.is_slice() && !self.begun.contains_key(&block));
        let Some(parent) = first.and_then(|first| headers.get(&first.parent)) else { return };
        let proved = self.proved.entry(block).or_default();
        // The log has a commit's header before the option of its finalization.
        if parent.height == Height::GENESIS
            || process.has_synced("blocks", &encode(&(parent, true)))
        {
            *proved += 1;
        } else if *proved < plan.honest_in_a_majority() {
            self.failures.push(format!(
                "a block's proof is on disk before a vote for a slice of its child: machine {} lacks that of {}",
                process.machine, parent.height
            ));
        }
    }

    pub fn top(&self) -> Option<Height> {
        self.finals.values().map(|slice| slice.height()).max()
    }

    /// `blocks` are the ledger's.
    pub fn failure(&self, blocks: &[Arc<Block>]) -> Option<String> {
        let undone = self.finals.values().find_map(|slice| {
            let block = blocks.get(slice.height().0 as usize - 1)?;
            let (ours, theirs) = (slice.header(), block.header());
            let is_kept = (ours.parent, ours.time) == (theirs.parent, theirs.time)
                && slice.transfers().eq(block.transfers().take(ours.count() as usize));
            (!is_kept).then(|| format!("a final slice begins its block: {ours:?} and {theirs:?}"))
        });
        undone.or(self.failures.first().cloned())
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
