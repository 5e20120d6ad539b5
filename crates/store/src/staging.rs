//! Batches written ahead of the block that will name them.
//!
//! A batch that no block names wastes disk space until its segment is pruned. So staging spends its
//! lane's credit, which comes back only when a block uses the batch, and is earned slowly by that lane's
//! part of each block. A lane's waste stays below its credit plus a small share of its own history.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use tollway_protocol::{Batch, Entry, Hash, Prefix};

use super::record::Address;
use crate::limits::{STORE_REMEMBERED_BATCHES_MAX, STORE_STAGED_BYTES_MAX, STORE_WASTE_ONE_IN};

pub struct Staging {
    write_bytes: usize,
    /// By lane. A lane that is not here has spent nothing.
    spent_bytes: BTreeMap<u16, usize>,
    lane_credit_bytes: usize,
    /// Each with the lane that paid for it.
    waiting: BTreeMap<Hash, (u16, Bytes)>,
    waiting_bytes: usize,
    /// The batches written lately, used or not: a block may name those of an abandoned one.
    written: BTreeMap<Hash, Written>,
    oldest_first: VecDeque<Hash>,
    /// The entries of the slice written last, and where their batches are. The next one begins with them.
    last_slice: (Vec<Entry>, Vec<Address>),
}

struct Written {
    address: Address,
    /// The lane to pay back when a block uses the batch. The block may take it from another lane.
    payer: Option<u16>,
}

impl Staging {
    pub fn new(write_bytes: usize, lane_credit_bytes: usize) -> Self {
        Self {
            write_bytes,
            spent_bytes: BTreeMap::new(),
            lane_credit_bytes,
            waiting: BTreeMap::new(),
            waiting_bytes: 0,
            written: BTreeMap::new(),
            oldest_first: VecDeque::new(),
            last_slice: Default::default(),
        }
    }

    pub fn set_credit(&mut self, lane_credit_bytes: usize) {
        self.lane_credit_bytes = lane_credit_bytes;
    }

    /// Queues the batch for writing, unless it is known, the disk is behind or the credit is spent.
    pub fn offer(&mut self, lane: u16, batch: &Batch) {
        let (digest, length) = (batch.digest(), batch.bytes().len());
        let is_known = self.waiting.contains_key(&digest) || self.written.contains_key(&digest);
        let has_room = self.waiting_bytes + length <= STORE_STAGED_BYTES_MAX
            && self.waiting.len() < STORE_REMEMBERED_BATCHES_MAX;
        let spent_bytes = self.spent_bytes.entry(lane).or_default();
        if !is_known && has_room && *spent_bytes + length <= self.lane_credit_bytes {
            *spent_bytes += length;
            self.waiting_bytes += length;
            self.waiting.insert(digest, (lane, batch.bytes().clone()));
        }
    }

    /// Whether enough is waiting to be worth a sync of its own.
    pub fn is_due(&self) -> bool {
        self.waiting_bytes >= self.write_bytes
    }

    /// The batches for one write: few enough that a block arriving meanwhile hardly waits.
    pub fn take(&mut self) -> Vec<(Hash, u16, Bytes)> {
        let rest_bytes = self.waiting_bytes.saturating_sub(2 * self.write_bytes);
        let mut taken = Vec::new();
        while self.waiting_bytes > rest_bytes
            && let Some((digest, (lane, bytes))) = self.waiting.pop_first()
        {
            self.waiting_bytes -= bytes.len();
            taken.push((digest, lane, bytes));
        }
        taken
    }

    /// Takes the batch for a block, and tells where it is if it was written already.
    pub fn use_in_block(&mut self, lane: u16, batch: &Batch) -> Option<Address> {
        let (digest, length) = (batch.digest(), batch.bytes().len());
        self.pay(lane, length / STORE_WASTE_ONE_IN);
        if let Some((payer, _)) = self.waiting.remove(&digest) {
            self.waiting_bytes -= length;
            self.pay(payer, length);
        }
        let written = self.written.get_mut(&digest)?;
        let address = written.address;
        if let Some(payer) = written.payer.take() {
            self.pay(payer, length);
        }
        Some(address)
    }

    fn pay(&mut self, lane: u16, bytes: usize) {
        self.spent_bytes.entry(lane).and_modify(|spent| *spent = spent.saturating_sub(bytes));
    }

    pub fn remember(&mut self, digest: Hash, address: Address, payer: Option<u16>) {
        if self.written.insert(digest, Written { address, payer }).is_none() {
            self.oldest_first.push_back(digest);
        }
        if self.oldest_first.len() > STORE_REMEMBERED_BATCHES_MAX
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.written.remove(&oldest);
        }
    }

    pub fn remember_slice(&mut self, slice: &Prefix, batches: Vec<Address>) {
        self.last_slice = (slice.compact().entries.clone(), batches);
    }

    /// Where the block's first batches are, if they are those of the last slice. That has paid their lanes.
    pub fn take_begun(&mut self, block: &Prefix) -> Vec<Address> {
        let (entries, batches) = std::mem::take(&mut self.last_slice);
        if block.compact().entries.starts_with(&entries) { batches } else { Vec::new() }
    }

    /// After damage, so that a repair does not point at the damaged copy of a batch again.
    pub fn forget_written(&mut self) {
        self.written.clear();
        self.oldest_first.clear();
        self.last_slice = Default::default();
    }
}
