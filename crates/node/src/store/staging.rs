//! Batches written ahead of the block that will name them.
//!
//! A batch that no block ever names wastes disk space until its segment is pruned, and a follower
//! never prunes. So staging spends credit, which comes back only when a block uses the batch, and
//! is earned slowly by storing blocks. Waste stays below the credit plus a small share of history.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use tollway_protocol::{Batch, Hash};

use super::record::Address;
use crate::limits::{
    STORE_REMEMBERED_BATCHES_MAX, STORE_STAGED_BYTES_MAX, STORE_STAGING_CREDIT_BYTES,
    STORE_WASTE_ONE_IN,
};

pub struct Staging {
    write_bytes: usize,
    credit_bytes: usize,
    waiting: BTreeMap<Hash, Bytes>,
    waiting_bytes: usize,
    /// The batches written lately, used or not: a block may name those of an abandoned one.
    written: BTreeMap<Hash, Written>,
    oldest_first: VecDeque<Hash>,
}

struct Written {
    address: Address,
    /// What to give back when a block uses the batch.
    deposit_bytes: usize,
}

impl Staging {
    pub fn new(write_bytes: usize) -> Self {
        Self {
            write_bytes,
            credit_bytes: STORE_STAGING_CREDIT_BYTES,
            waiting: BTreeMap::new(),
            waiting_bytes: 0,
            written: BTreeMap::new(),
            oldest_first: VecDeque::new(),
        }
    }

    /// Queues the batch for writing, unless it is known, the disk is behind or the credit is spent.
    pub fn offer(&mut self, batch: &Batch) {
        let (digest, length) = (batch.digest(), batch.bytes().len());
        let is_known = self.waiting.contains_key(&digest) || self.written.contains_key(&digest);
        let has_room = self.waiting_bytes + length <= STORE_STAGED_BYTES_MAX
            && self.waiting.len() < STORE_REMEMBERED_BATCHES_MAX;
        if !is_known && has_room && length <= self.credit_bytes {
            self.credit_bytes -= length;
            self.waiting_bytes += length;
            self.waiting.insert(digest, batch.bytes().clone());
        }
    }

    /// Whether enough is waiting to be worth a sync of its own.
    pub fn is_due(&self) -> bool {
        self.waiting_bytes >= self.write_bytes
    }

    /// The batches for one write: few enough that a block arriving meanwhile hardly waits.
    pub fn take(&mut self) -> Vec<(Hash, Bytes)> {
        let rest_bytes = self.waiting_bytes.saturating_sub(2 * self.write_bytes);
        let mut taken = Vec::new();
        while self.waiting_bytes > rest_bytes
            && let Some((digest, bytes)) = self.waiting.pop_first()
        {
            self.waiting_bytes -= bytes.len();
            taken.push((digest, bytes));
        }
        taken
    }

    /// Takes the batch for a block, and tells where it is if it was written already.
    pub fn use_in_block(&mut self, batch: &Batch) -> Option<Address> {
        let mut earned_bytes = batch.bytes().len() / STORE_WASTE_ONE_IN;
        if let Some(bytes) = self.waiting.remove(&batch.digest()) {
            self.waiting_bytes -= bytes.len();
            earned_bytes += bytes.len();
        }
        let address = self.written.get_mut(&batch.digest()).map(|written| {
            earned_bytes += std::mem::take(&mut written.deposit_bytes);
            written.address
        });
        self.credit_bytes = STORE_STAGING_CREDIT_BYTES.min(self.credit_bytes + earned_bytes);
        address
    }

    pub fn remember(&mut self, digest: Hash, address: Address, deposit_bytes: usize) {
        if self.written.insert(digest, Written { address, deposit_bytes }).is_none() {
            self.oldest_first.push_back(digest);
        }
        if self.oldest_first.len() > STORE_REMEMBERED_BATCHES_MAX
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.written.remove(&oldest);
        }
    }

    /// After damage, so that a repair does not point at the damaged copy of a batch again.
    pub fn forget_written(&mut self) {
        self.written.clear();
        self.oldest_first.clear();
    }
}
