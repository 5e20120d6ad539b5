//! The blocks used last, so that most reads neither touch the disk nor hash anything.

use std::{
    collections::VecDeque,
    sync::{Arc, Weak},
};

use tollway_protocol::{Block, Hash};

use crate::limits::{STORE_RECENT_BLOCKS_MAX, STORE_RECENT_BYTES_MAX};

#[derive(Default)]
pub struct Recent {
    /// Newest first. Some are still alive because another part of the node holds them.
    seen: VecDeque<(Hash, Weak<Block>)>,
    /// Newest first.
    held: VecDeque<Arc<Block>>,
    held_bytes: usize,
}

impl Recent {
    pub fn contains(&self, hash: Hash) -> bool {
        self.seen.iter().any(|(seen, _)| *seen == hash)
    }

    pub fn get(&self, hash: Hash) -> Option<Arc<Block>> {
        self.seen.iter().find(|(seen, _)| *seen == hash)?.1.upgrade()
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
