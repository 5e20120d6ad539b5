//! All that the store keeps in memory, behind one lock that is never held across a wait.

use std::{collections::BTreeMap, sync::Arc};

use tollway_protocol::{Batch, Block, Hash, Height};

use super::{
    edit::{Commit, Edit},
    index::{Committed, Index},
    recent::Recent,
    record::Address,
    segment::SegmentName,
    staging::Staging,
};

pub struct State {
    pub index: Index,
    pub staging: Staging,
    pub recent: Recent,
    /// The commits in the writer's queue. They count at once, so a certificate waits for no disk.
    pub unwritten: BTreeMap<Height, Arc<Commit>>,
}

impl State {
    pub fn new(staged_write_bytes: usize) -> Self {
        Self {
            index: Index::default(),
            staging: Staging::new(staged_write_bytes),
            recent: Recent::default(),
            unwritten: BTreeMap::new(),
        }
    }

    /// Where the batch is, if it was written already and will be kept as long as `height`.
    pub fn use_in_block(
        &mut self,
        batch: &Batch,
        height: Height,
    ) -> Option<(SegmentName, Address)> {
        let address = self.staging.use_in_block(batch)?;
        self.index.pin(address.segment, height);
        Some((self.index.segment(address.segment)?, address))
    }

    pub fn commit(&mut self, block: Hash, commit: Arc<Commit>) {
        let header = &commit.header;
        let (time, transfers) = (header.time, header.transfers);
        self.index.commit(header.height, Committed { block, time, transfers, record: None });
        self.unwritten.insert(header.height, commit);
    }

    /// Makes what the writer has written readable.
    pub fn publish(&mut self, edits: &[Edit], commits: &[Arc<Commit>]) {
        edits.iter().for_each(|edit| self.index.apply(edit));
        for commit in commits {
            let height = commit.header.height;
            if self.unwritten.get(&height).is_some_and(|latest| Arc::ptr_eq(latest, commit)) {
                self.unwritten.remove(&height);
            }
        }
    }

    pub fn block_in_memory(&self, hash: Hash) -> Option<Arc<Block>> {
        self.index.block(hash).and_then(|_| self.recent.get(hash))
    }
}
