//! All that the store keeps in memory, behind one lock that is never held across a wait.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::{Arc, Weak},
};

use tollway_protocol::{Batch, Block, Hash, Height, Prefix};

use super::{
    edit::Edit,
    index::{Committed, Index, Paging},
    name::SegmentName,
    record::{Address, Commit},
    staging::Staging,
};
use crate::limits::{STORE_RECENT_BLOCKS_MAX, STORE_RECENT_BYTES_MAX};

pub struct State {
    pub index: Index,
    pub staging: Staging,
    pub recent: Recent,
    /// The commits in the writer's queue. They count at once, so a certificate waits for no disk.
    pub unwritten: BTreeMap<Height, Arc<Commit>>,
    /// The segments that could not be loaded because a read failed.
    pub unread: Vec<SegmentName>,
    /// Those that were taken from there, and are being tried again.
    pub rereading: Vec<SegmentName>,
}

impl State {
    pub fn new(staging: Staging, paging: Paging) -> Self {
        Self {
            index: Index::new(paging),
            staging,
            recent: Recent::default(),
            unwritten: BTreeMap::new(),
            unread: Vec::new(),
            rereading: Vec::new(),
        }
    }

    /// A segment whose records are missing from the index, until a read of it succeeds.
    pub fn any_unread(&self) -> Option<SegmentName> {
        self.unread.first().or(self.rereading.first()).copied()
    }

    /// Where the batch is, if it was written already and will be kept as long as `height`.
    pub fn use_in_block(
        &mut self,
        lane: u16,
        batch: &Batch,
        height: Height,
    ) -> Option<(SegmentName, Address)> {
        let address = self.staging.use_in_block(lane, batch)?;
        self.index.pin(address.segment, height);
        Some((self.index.segment(address.segment)?, address))
    }

    /// The same for all the batches that the block has in common with the slice before it.
    pub fn use_slice_in_block(
        &mut self,
        block: &Prefix,
    ) -> Option<(BTreeSet<SegmentName>, Vec<Address>)> {
        let batches = self.staging.take_begun(block);
        let mut segments = BTreeSet::new();
        for run in batches.chunk_by(|left, right| left.segment == right.segment) {
            if segments.insert(self.index.segment(run[0].segment)?) {
                self.index.pin(run[0].segment, block.height());
            }
        }
        Some((segments, batches))
    }

    pub fn commit(&mut self, block: Hash, commit: Arc<Commit>) {
        let header = &commit.header;
        let (time, transfers) = (header.time, header.transfers);
        let has_finalization = commit.finalization.is_some();
        let committed = Committed { block, time, transfers, has_finalization, record: None };
        self.index.commit(header.height, committed);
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

/// The blocks used last, so that most reads neither touch the disk nor hash anything.
#[derive(Default)]
pub struct Recent {
    /// Newest first. Some are still alive because another part of the node holds them.
    seen: VecDeque<(Hash, Weak<Block>)>,
    /// Newest first.
    held: VecDeque<Arc<Block>>,
    held_bytes: usize,
    /// The slices written last, newest first. None is kept, since a later one soon replaces it.
    slices: VecDeque<Hash>,
}

impl Recent {
    pub fn contains(&self, hash: Hash) -> bool {
        self.seen.iter().any(|(seen, _)| *seen == hash) || self.slices.contains(&hash)
    }

    pub fn note_slice(&mut self, hash: Hash) {
        self.slices.push_front(hash);
        self.slices.truncate(STORE_RECENT_BLOCKS_MAX);
    }

    pub fn get(&self, hash: Hash) -> Option<Arc<Block>> {
        self.seen.iter().find(|(seen, _)| *seen == hash)?.1.upgrade()
    }

    pub fn remove(&mut self, hash: Hash) {
        self.seen.retain(|(seen, _)| *seen != hash);
        self.held.retain(|block| block.hash() != hash);
        self.held_bytes = self.held.iter().map(|block| bytes(block)).sum();
    }

    /// Returns the evicted blocks, for the caller to free outside its lock.
    pub fn insert(&mut self, block: Arc<Block>) -> Vec<Arc<Block>> {
        self.seen.push_front((block.hash(), Arc::downgrade(&block)));
        self.seen.truncate(STORE_RECENT_BLOCKS_MAX);
        self.held_bytes += bytes(&block);
        self.held.push_front(block);
        let mut released = Vec::new();
        while (self.held_bytes > STORE_RECENT_BYTES_MAX || self.held.len() > self.seen.len())
            && let Some(oldest) = self.held.pop_back()
        {
            self.held_bytes -= bytes(&oldest);
            released.push(oldest);
        }
        released
    }
}

fn bytes(block: &Block) -> usize {
    block.batches().iter().map(|batch| batch.bytes().len()).sum()
}
