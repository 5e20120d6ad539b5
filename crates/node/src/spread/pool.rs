//! The batches that wait for a block, by the gateway that sent them.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use foldhash::{HashMap, HashSet};
use tollway_protocol::{Batch, Block, Hash};

use crate::{limits, peers::PeerId};

#[derive(Clone)]
pub struct Pooled {
    pub batch: Arc<Batch>,
    /// The signatures of the senders numbered below this were checked, and hold.
    pub checked_below: u32,
}

struct Slot {
    pooled: Pooled,
    lane: PeerId,
    /// How many blocks the pool had seen committed when the batch arrived.
    arrived_after: u64,
}

#[derive(Clone, Copy, Default)]
pub struct Load {
    pub transfers: u64,
    pub batches: u64,
}

#[derive(Default)]
pub struct Pool {
    /// By order of arrival.
    slots: BTreeMap<u64, Slot>,
    numbers: BTreeMap<Hash, u64>,
    arrivals: u64,
    lanes: HashMap<PeerId, Load>,
    total: Load,
    commits: u64,
    /// The batches of the latest committed blocks, which may yet arrive from a slow gateway.
    ordered: VecDeque<HashSet<Hash>>,
}

impl Pool {
    /// Whether the batch is neither here nor lately ordered.
    pub fn is_new(&self, name: Hash) -> bool {
        !self.numbers.contains_key(&name) && !self.ordered.iter().any(|names| names.contains(&name))
    }

    pub fn insert(&mut self, lane: PeerId, pooled: Pooled) {
        if self.numbers.contains_key(&pooled.batch.name()) {
            return;
        }
        for load in [self.lanes.entry(lane).or_default(), &mut self.total] {
            load.transfers += pooled.batch.transfers().len() as u64;
            load.batches += 1;
        }
        self.numbers.insert(pooled.batch.name(), self.arrivals);
        self.slots.insert(self.arrivals, Slot { pooled, lane, arrived_after: self.commits });
        self.arrivals += 1;
    }

    pub fn remove(&mut self, name: Hash) -> Option<Pooled> {
        let slot = self.slots.remove(&self.numbers.remove(&name)?)?;
        for load in [self.lanes.entry(slot.lane).or_default(), &mut self.total] {
            load.transfers -= slot.pooled.batch.transfers().len() as u64;
            load.batches -= 1;
        }
        Some(slot.pooled)
    }

    pub fn get(&self, name: Hash) -> Option<&Pooled> {
        Some(&self.slots[self.numbers.get(&name)?].pooled)
    }

    /// Some batch whose name starts with these bytes.
    pub fn starting_with(&self, prefix: &[u8]) -> Option<&Batch> {
        let mut lowest = Hash::ZERO;
        lowest.0[..prefix.len()].copy_from_slice(prefix);
        let (name, number) = self.numbers.range(lowest..).next()?;
        name.0.starts_with(prefix).then(|| &*self.slots[number].pooled.batch)
    }

    /// How many batches have ever arrived.
    pub fn arrivals(&self) -> u64 {
        self.arrivals
    }

    pub fn lane(&self, lane: PeerId) -> Load {
        self.lanes.get(&lane).copied().unwrap_or_default()
    }

    pub fn total(&self) -> Load {
        self.total
    }

    /// The batches still here that came after the first `arrivals`, oldest first.
    pub fn since(&self, arrivals: u64) -> impl Iterator<Item = (PeerId, &Pooled)> {
        self.slots.range(arrivals..).map(|(_, slot)| (slot.lane, &slot.pooled))
    }

    /// Drops what a committed block names, and what too many blocks have passed over. Age is
    /// counted in blocks, so that a halted chain loses nothing.
    pub fn commit(&mut self, block: &Block) {
        let names: HashSet<Hash> = block.batches().iter().map(|batch| batch.name()).collect();
        for batch in block.batches() {
            self.remove(batch.name());
        }
        self.ordered.push_front(names);
        self.ordered.truncate(limits::POOL_MEMORY_BLOCKS);

        self.commits += 1;
        while let Some((_, oldest)) = self.slots.first_key_value()
            && self.commits - oldest.arrived_after > limits::POOL_AGE_BLOCKS
        {
            self.remove(oldest.pooled.batch.name());
        }
    }

    /// Batches for a block, up to `room`, with the lanes taking turns: when there is not room for
    /// everything, each gateway gets an equal part or all that it asked for. The first batch is
    /// taken whatever its size, so that no budget stops the queue.
    pub fn select(&self, room: Load, mut is_eligible: impl FnMut(Hash) -> bool) -> Vec<Pooled> {
        // Short batches use up the block's entries, so each costs its lane an entry's worth too.
        let entry_cost = room.transfers / room.batches;
        let mut taken: HashMap<PeerId, u64> = HashMap::default();
        let mut queue: Vec<(u64, &Pooled)> = Vec::new();
        for (lane, pooled) in self.since(0).filter(|(_, pooled)| is_eligible(pooled.batch.name())) {
            let before = taken.entry(lane).or_default();
            queue.push((*before, pooled));
            *before += pooled.batch.transfers().len() as u64 + entry_cost;
        }
        queue.sort_by_key(|&(before, _)| before);

        let mut transfers = 0;
        let fitting = queue.into_iter().take(room.batches as usize).take_while(|(_, pooled)| {
            let is_first = transfers == 0;
            transfers += pooled.batch.transfers().len() as u64;
            is_first || transfers <= room.transfers
        });
        fitting.map(|(_, pooled)| pooled.clone()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fuzz::Samples;

    #[test]
    fn a_lane_of_tiny_batches_does_not_take_all_of_a_blocks_entries() {
        let (mut signed, mut pool) = (Samples::new().transfers()[0], Pool::default());
        for (lane, batches, length) in [(1, 100, 1), (2, 20, 200)] {
            for _ in 0..batches {
                signed.transfer.amount.0 += 1;
                let batch = Arc::new(Batch::new(&vec![signed; length]));
                pool.insert(PeerId(lane), Pooled { batch, checked_below: 0 });
            }
        }
        let chosen = pool.select(Load { transfers: 100_000, batches: 64 }, |_| true);
        let long = chosen.iter().filter(|pooled| pooled.batch.transfers().len() > 1);
        assert_eq!((chosen.len(), long.count()), (64, 20));
    }
}
