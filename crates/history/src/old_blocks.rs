//! Committed blocks by height, for readers that should not know how they are kept.
//!
//! A read gives checked data or nothing. Nothing is no proof of absence: only [`Search::Absent`] is.

use std::{ops::RangeInclusive, sync::Arc};

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use tollway_protocol::{Block, Entry, Finality, Height, Transfer};
use tollway_store::{Search, Store};

pub trait OldBlocks: Send + Sync {
    /// The unbroken runs of heights that can be read and that reach `from`, ascending.
    fn runs(&self, from: Height) -> Vec<RangeInclusive<Height>>;

    /// Proof that the block at this height is committed.
    fn finality(&self, height: Height) -> BoxFuture<'_, Option<Finality>>;

    fn block(&self, height: Height) -> BoxFuture<'_, Option<Arc<Block>>>;

    /// As much of a block as proves the transfers at `indexes`, which ascend.
    fn part<'a>(&'a self, height: Height, indexes: &'a [u32]) -> BoxFuture<'a, Option<BlockPart>>;

    /// Looks for each transfer's sender and id in the blocks whose time fits its expiry.
    fn find<'a>(&'a self, transfers: &'a [Transfer]) -> BoxFuture<'a, Vec<Search>>;
}

pub struct BlockPart {
    pub finality: Finality,
    /// All of the block's entries, since a proof of one needs the others' hashes.
    pub entries: Vec<Entry>,
    /// Some entries' numbers, ascending, each with its batch. Whoever decodes one compares its digest.
    pub batches: Vec<(u32, Bytes)>,
}

impl OldBlocks for Store {
    fn runs(&self, from: Height) -> Vec<RangeInclusive<Height>> {
        Store::runs(self, from)
    }

    fn finality(&self, height: Height) -> BoxFuture<'_, Option<Finality>> {
        Store::finality(self, height).boxed()
    }

    fn block(&self, height: Height) -> BoxFuture<'_, Option<Arc<Block>>> {
        self.block_at(height).boxed()
    }

    fn part<'a>(&'a self, height: Height, indexes: &'a [u32]) -> BoxFuture<'a, Option<BlockPart>> {
        Box::pin(async move {
            let _hold = self.hold(height).await;
            let finality = Store::finality(self, height).await?;
            let hash = finality.header.hash();
            let entries = self.compact(hash).await?.entries;
            let numbers = entries_holding(&entries, indexes);
            let batches = self.batches(hash, &numbers).await?;
            Some(BlockPart {
                finality,
                entries,
                batches: numbers.into_iter().zip(batches).collect(),
            })
        })
    }

    fn find<'a>(&'a self, transfers: &'a [Transfer]) -> BoxFuture<'a, Vec<Search>> {
        self.find_all(transfers).boxed()
    }
}

/// The numbers of the entries that hold the transfers at `indexes`, which ascend.
pub fn entries_holding(entries: &[Entry], indexes: &[u32]) -> Vec<u32> {
    let holder = |&index: &u32| entries.partition_point(|e| e.first_index <= index).checked_sub(1);
    let mut numbers: Vec<u32> = indexes.iter().filter_map(holder).map(|n| n as u32).collect();
    numbers.dedup();
    numbers
}
