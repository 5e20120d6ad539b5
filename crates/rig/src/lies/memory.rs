//! The messages that a liar has seen lately, which are the stuff of its lies.

use std::collections::{BTreeMap, VecDeque};

use borsh::BorshDeserialize;
use bytes::Bytes;
use tollway_core::lanes::Frame;
use tollway_p2p::Channel;
use tollway_protocol::{Finality, Hash, Height, SignedBatchHeader, SignedTransfer};

use super::Liar;
use crate::limits::{LIAR_BATCHES_MAX, LIAR_FORWARDED_MAX, LIAR_HEADERS_MAX};

#[derive(Default)]
pub struct Memory {
    /// The transfers of honest lanes' batches, oldest first.
    batches: VecDeque<Bytes>,
    /// Of all lanes, by their hashes, and those hashes oldest first.
    headers: BTreeMap<Hash, SignedBatchHeader>,
    hashes: VecDeque<Hash>,
    /// What honest nodes have forwarded, and the liar has not buried yet.
    pub forwarded: Vec<SignedTransfer>,
    /// The node's latest frame, without its batch.
    pub frame: Option<Frame>,
    /// The proof of a final slice at each height.
    pub slices: BTreeMap<Height, Finality>,
    /// The latest message on each channel.
    pub samples: [Bytes; Channel::ALL.len()],
}

impl Memory {
    pub fn remember_transfers(&mut self, batch: Bytes) {
        self.batches.push_back(batch);
        self.batches.drain(..self.batches.len().saturating_sub(LIAR_BATCHES_MAX));
    }

    pub fn remember_header(&mut self, signed: SignedBatchHeader) {
        let hash = signed.header.tip().hash;
        self.headers.insert(hash, signed);
        self.hashes.push_back(hash);
        for oldest in self.hashes.drain(..self.hashes.len().saturating_sub(LIAR_HEADERS_MAX)) {
            self.headers.remove(&oldest);
        }
    }

    pub fn remember_forwarded(&mut self, transfers: Vec<SignedTransfer>) {
        self.forwarded.extend(transfers);
        self.forwarded.drain(..self.forwarded.len().saturating_sub(LIAR_FORWARDED_MAX));
    }

    pub fn header(&self, hash: Hash) -> Option<SignedBatchHeader> {
        self.headers.get(&hash).copied()
    }

    /// The newest transfers of honest lanes, in any order, repeated if there are too few.
    pub fn copies(&self, liar: &Liar, count: usize) -> Vec<SignedTransfer> {
        let transfers_of = |batch: &Bytes| {
            let mut rest = &batch[..];
            Vec::from_iter(std::iter::from_fn(|| SignedTransfer::deserialize(&mut rest).ok()))
        };
        let mut newest =
            Vec::from_iter(self.batches.iter().rev().flat_map(transfers_of).take(count));
        newest.sort_by_cached_key(|_| liar.host.random());
        newest.into_iter().cycle().take(count).collect()
    }
}
