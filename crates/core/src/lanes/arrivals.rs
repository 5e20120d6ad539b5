//! Batches that have arrived and are not checked yet, in a fair queue of lanes.
//!
//! Each batch is tagged with the point at which its lane would finish it if all lanes were served
//! at the same rate, and the lowest tag goes first. So a burst in one lane delays only that lane.

use std::collections::BTreeMap;

use bytes::Bytes;
use foldhash::HashMap;
use tollway_protocol::limits::TRANSFER_BYTES_MIN;

use super::limits::{LaneLimits, batch_work};
use crate::PeerId;

pub struct Arrivals {
    limits: LaneLimits,
    by_tag: BTreeMap<(u64, PeerId), Bytes>,
    /// The tag of the batch taken last.
    served: u64,
    /// The [`work`] in the queue.
    queued: u64,
    lanes: HashMap<PeerId, Lane>,
}

#[derive(Clone, Copy, Default)]
struct Lane {
    last_tag: u64,
    /// Of its batches that are queued or being checked.
    cost: u64,
}

fn transfers_at_most(batch: &Bytes) -> usize {
    batch.len() / TRANSFER_BYTES_MIN
}

fn work(batch: &Bytes) -> u64 {
    batch_work(transfers_at_most(batch))
}

impl Arrivals {
    pub fn new(limits: LaneLimits) -> Self {
        Self { limits, by_tag: BTreeMap::new(), served: 0, queued: 0, lanes: HashMap::default() }
    }

    pub fn push(&mut self, from: PeerId, batch: Bytes) {
        let lane = self.lanes.entry(from).or_default();
        lane.last_tag = lane.last_tag.max(self.served) + work(&batch);
        lane.cost += self.limits.cost(transfers_at_most(&batch));
        self.queued += work(&batch);
        self.by_tag.insert((lane.last_tag, from), batch);
    }

    /// The next batches, until they are `enough` work. Each is charged until [`Self::release`].
    pub fn take(&mut self, enough: u64) -> Vec<(PeerId, Bytes)> {
        let (mut taken, rest) = (Vec::new(), self.queued.saturating_sub(enough));
        while self.queued > rest
            && let Some(((tag, from), batch)) = self.by_tag.pop_first()
        {
            self.served = tag;
            self.queued -= work(&batch);
            taken.push((from, batch));
        }
        taken
    }

    pub fn release(&mut self, taken: &[(PeerId, Bytes)]) {
        for (from, batch) in taken {
            let lane = self.lanes.get_mut(from).expect("it was pushed");
            lane.cost -= self.limits.cost(transfers_at_most(batch));
        }
    }

    /// Drops the lane's batches that are still queued.
    pub fn clear(&mut self, lane: PeerId) {
        let queued = self.by_tag.extract_if(.., |&(_, from), _| from == lane);
        let dropped: Vec<_> = queued.map(|(_, batch)| (lane, batch)).collect();
        self.queued -= dropped.iter().map(|(_, batch)| work(batch)).sum::<u64>();
        self.release(&dropped);
    }

    pub fn queued(&self) -> u64 {
        self.queued
    }

    pub fn cost_of(&self, lane: PeerId) -> u64 {
        self.lanes.get(&lane).map_or(0, |lane| lane.cost)
    }
}
