//! A block in a segment: its head, and then its batches end to end.

use std::{ops::Range, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tollway_protocol::{Batch, Block, CompactBlock, Entry, Header, LaneTip, decode, encode};

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Head {
    pub compact: CompactBlock,
    /// For each entry, the bytes of its batch and of those before it.
    batch_ends: Vec<u32>,
}

impl Head {
    pub fn of(block: &Block) -> Self {
        let mut end = 0;
        let end_of = |batch: &Arc<Batch>| {
            end += batch.bytes().len() as u32;
            end
        };
        let batch_ends = block.batches().iter().map(end_of).collect();
        Self { compact: block.compact().clone(), batch_ends }
    }

    pub fn bytes_max(header: &Header) -> usize {
        let entries = header.entries as usize * (size_of::<Entry>() + size_of::<u32>());
        let lanes = usize::from(header.lanes) * size_of::<LaneTip>();
        encode(header).len() + 3 * size_of::<u32>() + entries + lanes
    }

    /// `None` unless the header commits to its entries, and its batches come to `batches_bytes`.
    pub fn decode(bytes: &[u8], header: &Header, batches_bytes: usize) -> Option<Self> {
        decode(bytes).ok().filter(|Self { compact, batch_ends }| {
            compact.header == *header
                && compact.is_whole()
                && batch_ends.len() == compact.entries.len()
                && batch_ends.is_sorted_by(|earlier, later| earlier < later)
                && batch_ends.last().map_or(0, |&end| end as usize) == batches_bytes
        })
    }

    /// Where an entry's batch is among the block's batches.
    pub fn batch(&self, entry: usize) -> Range<usize> {
        let start = entry.checked_sub(1).map_or(0, |earlier| self.batch_ends[earlier]);
        start as usize..self.batch_ends[entry] as usize
    }

    /// `None` unless the header commits to every byte.
    pub fn into_block(self, batches: &Bytes) -> Option<Arc<Block>> {
        let batch = |entry| Batch::decode(batches.slice(self.batch(entry))).ok().map(Arc::new);
        let batches = (0..self.batch_ends.len()).map(batch).collect::<Option<_>>()?;
        Block::new(self.compact, batches).ok().map(Arc::new)
    }
}
