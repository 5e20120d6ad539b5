//! The messages that a liar has seen lately, which are the stuff of its lies.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use tollway_node::p2p::Channel;
use tollway_protocol::{Batch, Hash};

use crate::limits::LIAR_BATCH_BYTES_MAX;

#[derive(Default)]
pub struct Memory {
    /// Oldest first.
    batches: VecDeque<(Hash, Bytes)>,
    bytes: usize,
    /// The latest message on each channel.
    pub samples: [Bytes; Channel::ALL.len()],
    /// The latest block that the node voted to finalize.
    pub block: Option<Hash>,
    /// The batches that it has sent ahead for its next block, if that is for a minority.
    pub sent_ahead: Vec<Arc<Batch>>,
}

impl Memory {
    pub fn remember(&mut self, batch: &Batch) {
        self.bytes += batch.bytes().len();
        self.batches.push_back((batch.digest(), batch.bytes().clone()));
        while self.bytes > LIAR_BATCH_BYTES_MAX
            && let Some((_, oldest)) = self.batches.pop_front()
        {
            self.bytes -= oldest.len();
        }
    }

    /// The newest batch whose digest starts with these bytes.
    pub fn starting_with(&self, prefix: &[u8]) -> Option<Bytes> {
        let (_, bytes) = self.batches.iter().rfind(|(digest, _)| digest.0.starts_with(prefix))?;
        Some(bytes.clone())
    }

    pub fn newest_first(&self) -> impl Iterator<Item = &(Hash, Bytes)> {
        self.batches.iter().rev()
    }
}
