//! The batches that wait for a block, by the gateway that sent them.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use foldhash::{HashMap, HashSet};
use tollway_protocol::{Batch, Block, Hash, Timestamp};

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
    arrived_at: Timestamp,
    /// How many it had seen when the batch was found to be mostly refused.
    spoiled_after: Option<u64>,
}

/// What a leader makes a block of, each batch with its lane.
pub struct Candidates {
    /// How many transfers the block may order.
    pub room: u64,
    /// Oldest first, so that a copy is refused rather than its original.
    pub fitting: Vec<(PeerId, Pooled)>,
    /// The next in turn, for the room that refusals leave.
    pub spare: Vec<(PeerId, Pooled)>,
}

#[derive(Clone, Copy, Default)]
pub struct Load {
    pub transfers: u64,
    pub batches: u64,
    /// Those of the transfers that are in spoiled batches.
    pub spoiled: u64,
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

    pub fn is_spoiled(&self, name: Hash) -> bool {
        self.numbers.get(&name).is_some_and(|number| self.slots[number].spoiled_after.is_some())
    }

    pub fn insert(&mut self, lane: PeerId, pooled: Pooled, now: Timestamp) {
        if self.numbers.contains_key(&pooled.batch.name()) {
            return self.renew(lane, pooled.batch.name(), now);
        }
        for load in [self.lanes.entry(lane).or_default(), &mut self.total] {
            load.transfers += pooled.batch.transfers().len() as u64;
            load.batches += 1;
        }
        self.numbers.insert(pooled.batch.name(), self.arrivals);
        let (arrived_after, spoiled_after) = (self.commits, None);
        let slot = Slot { pooled, lane, arrived_after, arrived_at: now, spoiled_after };
        self.slots.insert(self.arrivals, slot);
        self.arrivals += 1;
    }

    /// A spoiled batch that is sent again waits again: its senders may have been paid since.
    pub fn renew(&mut self, lane: PeerId, name: Hash, now: Timestamp) {
        if self.is_spoiled(name)
            && let Some(pooled) = self.remove(name)
        {
            self.insert(lane, pooled, now);
        }
    }

    /// Keeps the batch out of this node's blocks, and returns its lane. It stays for a while, in
    /// case another leader names it, and so that its lane cannot send more junk at once.
    pub fn spoil(&mut self, name: Hash) -> Option<PeerId> {
        let slot = self.slots.get_mut(self.numbers.get(&name)?)?;
        slot.spoiled_after.is_none().then(|| slot.spoiled_after = Some(self.commits))?;
        for load in [self.lanes.entry(slot.lane).or_default(), &mut self.total] {
            load.spoiled += slot.pooled.batch.transfers().len() as u64;
        }
        Some(slot.lane)
    }

    /// How many of a lane's transfers arrived after `time`.
    pub fn arrived_since(&self, lane: PeerId, time: Timestamp) -> u64 {
        let recent = self.slots.values().rev().take_while(|slot| slot.arrived_at > time);
        let own = recent.filter(|slot| slot.lane == lane);
        own.map(|slot| slot.pooled.batch.transfers().len() as u64).sum()
    }

    /// The unspoiled batches that arrived before `time`.
    pub fn waiting_since(&self, time: Timestamp) -> Vec<Arc<Batch>> {
        let slots = self.slots.values();
        let waiting = slots.filter(|slot| slot.spoiled_after.is_none() && slot.arrived_at < time);
        waiting.map(|slot| slot.pooled.batch.clone()).collect()
    }

    pub fn remove(&mut self, name: Hash) -> Option<Pooled> {
        let slot = self.slots.remove(&self.numbers.remove(&name)?)?;
        let length = slot.pooled.batch.transfers().len() as u64;
        for load in [self.lanes.entry(slot.lane).or_default(), &mut self.total] {
            load.transfers -= length;
            load.spoiled -= slot.spoiled_after.map_or(0, |_| length);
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
        // A batch that was wholly left out may be cut again, byte for byte, and must then be new.
        let entries = block.outline().entries.iter().filter(|entry| entry.transfers() > 0);
        let names: HashSet<Hash> = entries.map(|entry| entry.batch).collect();
        for batch in block.batches() {
            self.remove(batch.name());
        }
        self.ordered.push_front(names);
        self.ordered.truncate(limits::POOL_MEMORY_BLOCKS);

        self.commits += 1;
        let is_over = |slot: &&Slot| match slot.spoiled_after {
            Some(after) => self.commits - after >= limits::POOL_SPOILED_BLOCKS,
            None => self.commits - slot.arrived_after > limits::POOL_AGE_BLOCKS,
        };
        let over = self.slots.values().filter(is_over).map(|slot| slot.pooled.batch.name());
        for name in over.collect::<Vec<_>>() {
            self.remove(name);
        }
    }

    /// Batches for a block, up to `room`, with the lanes taking turns: when there is not room for
    /// everything, each gateway gets an equal part or all that it asked for. The first batch is
    /// taken whatever its size, so that no budget stops the queue.
    pub fn select(
        &self,
        room: u64,
        entries: usize,
        mut is_eligible: impl FnMut(Hash) -> bool,
    ) -> Candidates {
        // Short batches use up the block's entries, so each costs its lane an entry's worth too.
        let entry_cost = room / entries as u64;
        let length = |slot: &Slot| slot.pooled.batch.transfers().len() as u64;
        let mut taken: HashMap<PeerId, u64> = HashMap::default();
        let mut queue: Vec<(u64, u64, &Slot)> = Vec::new();
        for (&number, slot) in &self.slots {
            if slot.spoiled_after.is_none() && is_eligible(slot.pooled.batch.name()) {
                let before = taken.entry(slot.lane).or_default();
                queue.push((*before, number, slot));
                *before += length(slot) + entry_cost;
            }
        }
        queue.sort_by_key(|&(before, ..)| before);

        let fit = |queue: &[(u64, u64, &Slot)]| {
            let mut transfers = 0;
            let fitting = queue.iter().take(entries).take_while(|(.., slot)| {
                let is_first = transfers == 0;
                transfers += length(slot);
                is_first || transfers <= room
            });
            fitting.count()
        };
        let count = fit(&queue);
        let (fitting, rest) = queue.split_at_mut(count);
        fitting.sort_unstable_by_key(|&(_, number, _)| number);
        let list = |queue: &[(u64, u64, &Slot)]| {
            queue.iter().map(|(.., slot)| (slot.lane, slot.pooled.clone())).collect()
        };
        Candidates { room, fitting: list(fitting), spare: list(&rest[..fit(rest)]) }
    }
}

#[cfg(test)]
mod tests {
    use tollway_protocol::Entry;

    use super::*;
    use crate::fuzz::Samples;

    #[test]
    fn a_lane_of_tiny_batches_does_not_take_all_of_a_blocks_entries() {
        let (mut signed, mut pool) = (Samples::new().transfers()[0], Pool::default());
        for (lane, batches, length) in [(1, 100, 1), (2, 20, 200)] {
            for _ in 0..batches {
                signed.transfer.amount.0 += 1;
                let batch = Arc::new(Batch::new(&vec![signed; length]));
                pool.insert(PeerId(lane), Pooled { batch, checked_below: 0 }, Timestamp(0));
            }
        }
        let chosen = pool.select(100_000, 64, |_| true).fitting;
        let long = chosen.iter().filter(|(_, pooled)| pooled.batch.transfers().len() > 1);
        assert_eq!((chosen.len(), long.count()), (64, 20));
    }

    #[test]
    fn a_spoiled_batch_is_not_offered_but_counts_against_its_lane_for_a_while() {
        let (samples, mut pool) = (Samples::new(), Pool::default());
        let batch = Arc::new(Batch::new(&samples.transfers()));
        let offered = |pool: &Pool| pool.select(100, 100, |_| true).fitting.len();
        pool.insert(PeerId(1), Pooled { batch: batch.clone(), checked_below: 0 }, Timestamp(0));
        assert_eq!((pool.spoil(batch.name()), pool.spoil(batch.name())), (Some(PeerId(1)), None));
        pool.renew(PeerId(2), batch.name(), Timestamp(1));
        assert_eq!((offered(&pool), pool.lane(PeerId(1)).transfers), (1, 0));

        assert_eq!(pool.spoil(batch.name()), Some(PeerId(2)));
        for _ in 0..limits::POOL_SPOILED_BLOCKS {
            assert_eq!((offered(&pool), pool.lane(PeerId(2)).transfers), (0, 2));
            pool.commit(&samples.block);
        }
        assert_eq!((pool.total().transfers, pool.total().spoiled), (0, 0));
    }

    #[test]
    fn a_batch_that_a_leader_left_out_whole_can_be_sent_again_at_once() {
        let (Samples { block, .. }, mut pool) = (Samples::new(), Pool::default());
        let (mut outline, batches) = (block.outline().clone(), block.batches());
        outline.entries[1].omitted = vec![0];
        outline.header.entries_root = Entry::tree(&outline.entries).root();
        pool.commit(&Block::new(outline, batches.to_vec()).unwrap());
        assert!(!pool.is_new(batches[0].name()) && pool.is_new(batches[1].name()));
    }
}
