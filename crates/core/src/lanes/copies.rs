//! The batches of a notarized block that this node has already, because their gateways sent them.

use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use tollway_protocol::{Batch, CompactBlock, Hash};

use super::{Lanes, log::Slot};

pub enum BatchCopy {
    Checked(Arc<Batch>),
    /// Only its gateway says what it is.
    Unchecked(Bytes),
}

impl BatchCopy {
    /// The batch, if it has this digest. An unchecked one takes hashing.
    pub fn open(self, digest: Hash) -> Option<Arc<Batch>> {
        let batch = match self {
            Self::Checked(batch) => batch,
            Self::Unchecked(bytes) => Arc::new(Batch::decode(bytes).ok()?),
        };
        (batch.digest() == digest).then_some(batch)
    }
}

impl Lanes {
    /// By entry. A batch of which nothing was refused is the same in the block as in its lane. Each is
    /// looked for only there, so a gateway that names another's digest spoils nothing.
    pub fn copies(&self, block: &CompactBlock) -> Vec<Option<BatchCopy>> {
        let mut slots: HashMap<(usize, Hash), &Slot> = HashMap::default();
        for (index, lane) in self.lanes.iter().enumerate() {
            let here = lane.log.ending_at(block.lane(index).number);
            slots.extend(here.map(|slot| ((index, slot.batch.signed.header.root), slot)));
        }
        let copy = |slot: &&Slot| match slot.checked() {
            Some(batch) => BatchCopy::Checked(batch.clone()),
            None => BatchCopy::Unchecked(slot.batch.transfers.clone()),
        };
        let keys = block.entries.iter().map(|entry| (usize::from(entry.lane), entry.batch));
        keys.map(|key| slots.get(&key).map(copy)).collect()
    }
}
