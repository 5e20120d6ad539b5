//! The batches that wait for a block, by the gateway that sent them.
//!
//! Every lane has the same share of the pool, and there is no space that lanes compete for. A
//! gateway keeps within its window, which is under half of that share. So nothing that other
//! lanes do can make a node drop an honest gateway's batch, even a node that is a block behind.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use foldhash::{HashMap, HashSet};
use tollway_core::lanes::{Candidates, Pooled};
use tollway_protocol::{Batch, Block, Hash, Timestamp, limits::BATCH_TRANSFERS_MAX};

use crate::{limits, p2p::PeerId};

/// How much each lane may hold, in transfers. Every node works out the same from genesis.
#[derive(Clone, Copy)]
pub struct LaneLimits {
    /// A gateway sends a batch only while its lane's [`Load::in_window`] is below this.
    pub window: u64,
    /// A node takes a batch only while its lane's [`Load::cost`] is below this.
    pub share: u64,
    batch_cost_min: u64,
    validators: u64,
}

impl LaneLimits {
    pub fn new(validators: usize) -> Self {
        let window = limits::LANE_WINDOWS_TRANSFERS / validators as u64;
        let share = 2 * (window + BATCH_TRANSFERS_MAX as u64);
        let batch_cost_min = (share / limits::LANE_BATCHES_MAX)
            .clamp(limits::BATCH_COST_TRANSFERS_MIN, BATCH_TRANSFERS_MAX as u64);
        Self { window, share, batch_cost_min, validators: validators as u64 }
    }

    /// How much of its lane's share a batch of this many transfers takes.
    pub fn cost(&self, transfers: usize) -> u64 {
        self.batch_cost_min.max(transfers as u64)
    }
}

/// One arrival of a batch. Each lane that sends it has a slot of its own, so that a lane which
/// relays another's batch gains no say in what becomes of it.
struct Slot {
    pooled: Pooled,
    lane: PeerId,
    cost: u64,
    /// How many blocks the pool had seen committed when the batch arrived.
    arrived_after: u64,
    arrived_at: Timestamp,
    /// How many it had seen when the batch was last judged, or 0.
    judged_after: u64,
    /// Whether the batch was found to be mostly refused.
    is_spoiled: bool,
}

/// What one lane has in the pool.
#[derive(Clone, Copy, Default)]
pub struct Load {
    /// Transfers in batches that are not spoiled.
    pub waiting: u64,
    /// The [`LaneLimits::cost`] of all its batches, and of the spoiled ones among them.
    pub cost: u64,
    pub spoiled_cost: u64,
    /// How many blocks the pool had seen committed when one last named a batch of the lane.
    named_after: u64,
}

impl Load {
    /// The share is twice the window so that a node may be slow to see a commit. No commit frees a
    /// spoiled batch early, so those need no such margin and count for half.
    pub fn in_window(&self) -> u64 {
        self.cost - self.spoiled_cost / 2
    }
}

pub struct Pool {
    limits: LaneLimits,
    /// By order of arrival.
    slots: BTreeMap<u64, Slot>,
    numbers: BTreeSet<(Hash, u64)>,
    arrivals: u64,
    lanes: HashMap<PeerId, Load>,
    /// The transfers judged in each lane that its allowance has yet to make up for.
    judged: HashMap<PeerId, u64>,
    commits: u64,
    /// The batches of the latest committed blocks, which may yet arrive from a slow gateway.
    ordered: VecDeque<HashSet<Hash>>,
    /// Batches fetched for proposals since the last commit, and their cost. If a view fails for
    /// want of the rest, the next need not fetch these again. They are unchecked, and in no lane.
    fetched: BTreeMap<Hash, Arc<Batch>>,
    fetched_cost: u64,
}

impl Slot {
    fn length(&self) -> usize {
        self.pooled.batch.transfers().len()
    }
}

impl Pool {
    pub fn new(limits: LaneLimits) -> Self {
        Self {
            limits,
            slots: BTreeMap::new(),
            numbers: BTreeSet::new(),
            arrivals: 0,
            lanes: HashMap::default(),
            judged: HashMap::default(),
            commits: 0,
            ordered: VecDeque::new(),
            fetched: BTreeMap::new(),
            fetched_cost: 0,
        }
    }

    fn was_ordered(&self, name: Hash) -> bool {
        self.ordered.iter().any(|names| names.contains(&name))
    }

    /// Whether the lane has any reason to send the batch: it is neither ordered nor waiting there.
    pub fn is_new(&self, lane: PeerId, name: Hash) -> bool {
        let mut slots = self.numbers_of(name).map(|number| &self.slots[&number]);
        !self.was_ordered(name) && !slots.any(|slot| slot.lane == lane && !slot.is_spoiled)
    }

    /// A batch that is spoiled and is sent again waits again: its senders may have been paid since.
    pub fn insert(&mut self, lane: PeerId, pooled: Pooled, now: Timestamp) {
        let (name, length) = (pooled.batch.name(), pooled.batch.transfers().len());
        if !self.is_new(lane, name) {
            return;
        }
        let (load, cost) = (self.lanes.entry(lane).or_default(), self.limits.cost(length));
        load.waiting += length as u64;
        load.cost += cost;
        let slot = Slot {
            pooled,
            lane,
            cost,
            arrived_after: self.commits,
            arrived_at: now,
            judged_after: 0,
            is_spoiled: false,
        };
        self.numbers.insert((name, self.arrivals));
        self.slots.insert(self.arrivals, slot);
        self.arrivals += 1;
    }

    /// Keeps a batch that a proposal names. If those kept cost more than `cost_max`, they go first.
    pub fn keep_fetched(&mut self, batch: Arc<Batch>, cost_max: u64) {
        if self.fetched_cost > cost_max {
            self.forget_fetched();
        }
        self.fetched_cost += limits::BATCH_COST_TRANSFERS_MIN.max(batch.transfers().len() as u64);
        self.fetched.insert(batch.name(), batch);
    }

    fn forget_fetched(&mut self) {
        self.fetched.clear();
        self.fetched_cost = 0;
    }

    /// Keeps the batch out of this node's blocks, and returns the lanes in which it waited. It is
    /// charged to them until it is too old, which bounds how fast a lane can send junk.
    pub fn spoil(&mut self, name: Hash) -> Vec<PeerId> {
        let mut lanes = Vec::new();
        for number in self.numbers_of(name).collect::<Vec<_>>() {
            let slot = self.slots.get_mut(&number).expect("every number has a slot");
            if !std::mem::replace(&mut slot.is_spoiled, true) {
                let load = self.lanes.entry(slot.lane).or_default();
                load.waiting -= slot.length() as u64;
                load.spoiled_cost += slot.cost;
                lanes.push(slot.lane);
            }
        }
        lanes
    }

    /// The waiting batches that arrived before `time`.
    pub fn waiting_since(&self, time: Timestamp) -> impl Iterator<Item = Hash> {
        let early = self.slots.values().take_while(move |slot| slot.arrived_at < time);
        early.filter(|slot| !slot.is_spoiled).map(|slot| slot.pooled.batch.name())
    }

    /// The waiting batches that arrived before `time`, to be judged now: all of lane `own`, and of
    /// each other lane those judged longest ago, as far as its allowance for judging goes.
    pub fn take_to_judge(&mut self, time: Timestamp, own: PeerId) -> Vec<(PeerId, Arc<Batch>)> {
        let slots = self.slots.values_mut();
        let mut due: Vec<_> = slots.filter(|s| !s.is_spoiled && s.arrived_at < time).collect();
        due.sort_by_key(|slot| slot.judged_after);
        let allowance = self.limits.share / limits::LANE_JUDGED_IN_BLOCKS;
        self.judged.values_mut().for_each(|cost| *cost = cost.saturating_sub(allowance));
        let mut taken = Vec::new();
        for slot in due {
            let judged = self.judged.entry(slot.lane).or_default();
            if slot.lane == own || *judged < allowance {
                *judged += limits::BATCH_COST_TRANSFERS_MIN.max(slot.length() as u64);
                slot.judged_after = self.commits;
                taken.push((slot.lane, slot.pooled.batch.clone()));
            }
        }
        taken
    }

    fn numbers_of(&self, name: Hash) -> impl Iterator<Item = u64> {
        self.numbers.range((name, 0)..=(name, u64::MAX)).map(|&(_, number)| number)
    }

    fn remove(&mut self, number: u64) {
        let slot = self.slots.remove(&number).expect("every number has a slot");
        self.numbers.remove(&(slot.pooled.batch.name(), number));
        let load = self.lanes.entry(slot.lane).or_default();
        load.cost -= slot.cost;
        match slot.is_spoiled {
            true => load.spoiled_cost -= slot.cost,
            false => load.waiting -= slot.length() as u64,
        }
    }

    pub fn get(&self, name: Hash) -> Option<&Pooled> {
        Some(&self.slots[&self.numbers_of(name).next()?].pooled)
    }

    /// The batch, whether a lane sent it or it was fetched.
    pub fn batch(&self, name: Hash) -> Option<&Arc<Batch>> {
        self.get(name).map(|pooled| &pooled.batch).or_else(|| self.fetched.get(&name))
    }

    /// Some batch whose name starts with these bytes.
    pub fn starting_with(&self, prefix: &[u8]) -> Option<&Batch> {
        let mut lowest = Hash::ZERO;
        lowest.0[..prefix.len()].copy_from_slice(prefix);
        let sent = self.numbers.range((lowest, 0)..).map(|(name, _)| name).take(1);
        let fetched = self.fetched.range(lowest..).map(|(name, _)| name).take(1);
        let name = sent.chain(fetched).find(|name| name.0.starts_with(prefix))?;
        self.batch(*name).map(|batch| &**batch)
    }

    /// How many batches have ever arrived.
    pub fn arrivals(&self) -> u64 {
        self.arrivals
    }

    pub fn lane(&self, lane: PeerId) -> Load {
        self.lanes.get(&lane).copied().unwrap_or_default()
    }

    /// The transfers that wait in every lane.
    pub fn waiting(&self) -> u64 {
        self.lanes.values().map(|load| load.waiting).sum()
    }

    /// The waiting batches that came after the first `arrivals`, oldest first.
    pub fn since(&self, arrivals: u64) -> impl Iterator<Item = (PeerId, Hash)> {
        let waiting = self.slots.range(arrivals..).filter(|(_, slot)| !slot.is_spoiled);
        waiting.map(|(_, slot)| (slot.lane, slot.pooled.batch.name()))
    }

    /// Drops what a committed block names, and what too many blocks have passed over. Age is
    /// counted in blocks, so that a halted chain loses nothing.
    pub fn commit(&mut self, block: &Block) {
        // A batch that was wholly left out may be cut again, byte for byte, and must then be new.
        let entries = block.compact().entries.iter().filter(|entry| entry.transfers() > 0);
        self.ordered.push_front(entries.map(|entry| entry.batch).collect());
        self.ordered.truncate(limits::POOL_MEMORY_BLOCKS);
        self.forget_fetched();

        self.commits += 1;
        let is_old = |slot: &Slot| self.commits - slot.arrived_after > limits::POOL_AGE_BLOCKS;
        let old = self.slots.iter().take_while(|(_, slot)| is_old(slot)).map(|(&number, _)| number);
        let names: HashSet<Hash> = block.batches().iter().map(|batch| batch.name()).collect();
        let named = names.into_iter().flat_map(|name| self.numbers_of(name));
        let (old, named): (BTreeSet<u64>, BTreeSet<u64>) = (old.collect(), named.collect());
        for number in &named {
            self.lanes.entry(self.slots[number].lane).or_default().named_after = self.commits;
        }
        old.union(&named).for_each(|&number| self.remove(number));
    }

    /// Batches for a block, up to `room`, with the lanes taking turns: when there is not room for
    /// everything, each gateway gets an equal part or all that it asked for. The first batch is
    /// taken whatever its size, so that no budget stops the queue.
    ///
    /// A batch's turn comes where it would end in its lane, so long ones cannot take the block
    /// before short ones are looked at. But none counts as longer than an equal part, or it could
    /// wait for ever. Among equals, the one that has been first in its lane the longest goes first.
    pub fn select(
        &self,
        room: u64,
        entries: usize,
        lanes: usize,
        mut is_eligible: impl FnMut(Hash) -> bool,
    ) -> Candidates {
        // Short batches use up the block's entries, so each costs its lane an entry's worth too.
        let (entry_cost, equal_part) = (room / entries as u64, room / self.limits.validators);
        let length = |slot: &Slot| slot.length() as u64;
        let mut taken: HashMap<PeerId, u64> = HashMap::default();
        let mut queue: Vec<(u64, u64, &Slot)> = Vec::new();
        for (&number, slot) in &self.slots {
            if !slot.is_spoiled && is_eligible(slot.pooled.batch.name()) {
                let before = taken.entry(slot.lane).or_default();
                queue.push((*before + length(slot).min(equal_part), number, slot));
                *before += length(slot) + entry_cost;
            }
        }
        let first_since = |slot: &Slot| slot.arrived_after.max(self.lane(slot.lane).named_after);
        queue.sort_by_cached_key(|&(turn, _, slot)| (turn, first_since(slot)));
        let mut names = HashSet::default();
        queue.retain(|(.., slot)| names.insert(slot.pooled.batch.name()));

        let fit = |queue: &[(u64, u64, &Slot)], room| {
            let mut transfers = 0;
            let fitting = queue.iter().take(entries).take_while(|(.., slot)| {
                let is_first = transfers == 0;
                transfers += length(slot);
                is_first || transfers <= room
            });
            fitting.count()
        };
        let count = fit(&queue, room);
        let (fitting, rest) = queue.split_at_mut(count);
        fitting.sort_unstable_by_key(|&(_, number, _)| number);
        let list = |queue: &[(u64, u64, &Slot)]| {
            queue.iter().map(|(.., slot)| (slot.lane, slot.pooled.clone())).collect()
        };
        // A lane's turn can be a whole batch, and all the liars' can be junk that is not yet spoiled.
        let liars = (self.limits.validators - 1) / 3;
        let spare = fit(rest, room + liars * BATCH_TRANSFERS_MAX as u64);
        Candidates { room, lanes, fitting: list(fitting), spare: list(&rest[..spare]) }
    }
}

#[cfg(test)]
mod tests {
    use tollway_protocol::Entry;

    use super::*;
    use crate::fuzz::Samples;

    fn pool() -> Pool {
        Pool::new(LaneLimits::new(100))
    }

    #[test]
    fn a_lane_of_tiny_batches_does_not_take_all_of_a_blocks_entries() {
        let (mut signed, mut pool) = (Samples::new().transfers()[0], pool());
        for (lane, batches, length) in [(1, 100, 1), (2, 20, 200)] {
            for _ in 0..batches {
                signed.transfer.amount.0 += 1;
                let batch = Arc::new(Batch::new(&vec![signed; length]));
                pool.insert(PeerId(lane), Pooled { batch, checked_below: 0 }, Timestamp(0));
            }
        }
        let chosen = pool.select(100_000, 64, 100, |_| true).fitting;
        let long = chosen.iter().filter(|(_, pooled)| pooled.batch.transfers().len() > 1);
        assert_eq!((chosen.len(), long.count()), (64, 20));
    }

    #[test]
    fn a_spoiled_batch_is_not_offered_but_counts_against_its_lane_until_it_is_too_old() {
        let (samples, mut pool) = (Samples::new(), pool());
        let batch = Arc::new(Batch::new(&samples.transfers()));
        let pooled = Pooled { batch: batch.clone(), checked_below: 0 };
        let offered = |pool: &Pool| pool.select(100, 100, 100, |_| true).fitting.len();
        pool.insert(PeerId(1), pooled.clone(), Timestamp(0));
        assert_eq!((pool.spoil(batch.name()), pool.spoil(batch.name())), (vec![PeerId(1)], vec![]));
        pool.insert(PeerId(2), pooled, Timestamp(1));
        assert_eq!((offered(&pool), pool.lane(PeerId(1)).cost), (1, pool.limits.cost(2)));

        assert_eq!(pool.spoil(batch.name()), [PeerId(2)]);
        for _ in 0..=limits::POOL_AGE_BLOCKS {
            assert_eq!((offered(&pool), pool.lane(PeerId(2)).cost), (0, pool.limits.cost(2)));
            pool.commit(&samples.block);
        }
        let costs = [1, 2].map(|lane| pool.lane(PeerId(lane))).map(|it| it.cost + it.spoiled_cost);
        assert_eq!((costs, pool.waiting(), pool.slots.len()), ([0, 0], 0, 0));
    }

    #[test]
    fn a_batch_that_a_liar_relayed_first_still_waits_in_its_own_lane_and_is_offered_once() {
        let (Samples { block, .. }, mut pool) = (Samples::new(), pool());
        let pooled = Pooled { batch: block.batches()[0].clone(), checked_below: 0 };
        pool.insert(PeerId(1), pooled.clone(), Timestamp(0));
        pool.insert(PeerId(1), pooled.clone(), Timestamp(0));
        pool.insert(PeerId(2), pooled, Timestamp(1));
        assert!(pool.since(0).map(|(lane, _)| lane.0).eq([1, 2]));
        assert_eq!(pool.select(100, 100, 100, |_| true).fitting.len(), 1);
        pool.commit(&block);
        assert_eq!(pool.waiting(), 0);
    }

    #[test]
    fn a_lane_of_hoarded_batches_is_judged_a_little_after_each_commit_and_all_of_it_in_turn() {
        let (mut signed, mut pool) = (Samples::new().transfers()[0], pool());
        for lane in [1, 1, 1, 2] {
            signed.transfer.amount.0 += 1;
            let batch = Batch::new(&[signed; BATCH_TRANSFERS_MAX]).into();
            pool.insert(PeerId(lane), Pooled { batch, checked_below: 0 }, Timestamp(0));
        }
        let mut hoarded = Vec::new();
        for _ in 0..limits::LANE_JUDGED_IN_BLOCKS {
            pool.commits += 1;
            let (own, others): (Vec<_>, Vec<_>) =
                pool.take_to_judge(Timestamp(1), PeerId(2)).into_iter().partition(|it| it.0.0 == 2);
            assert_eq!(own.len(), 1);
            hoarded.extend(others.iter().map(|(_, batch)| batch.name()));
        }
        assert!(hoarded.len() <= 1 + pool.limits.share as usize / BATCH_TRANSFERS_MAX);
        assert_eq!(hoarded[..3].iter().collect::<HashSet<_>>().len(), 3);
    }

    #[test]
    fn a_full_batch_of_junk_in_every_lying_lane_does_not_hide_younger_batches_from_a_leader() {
        let (mut signed, mut pool) = (Samples::new().transfers()[0], pool());
        let junk = (0..33).flat_map(|lane| [(lane, BATCH_TRANSFERS_MAX); 3]);
        for (lane, length) in junk.chain([(50, 5), (50, 5), (51, 5)]) {
            signed.transfer.amount.0 += 1;
            let batch = Batch::new(&vec![signed; length]).into();
            pool.insert(PeerId(lane), Pooled { batch, checked_below: 0 }, Timestamp(0));
        }
        let Candidates { fitting, spare, .. } = pool.select(4000, 8192, 100, |_| true);
        assert_eq!(fitting.iter().chain(&spare).filter(|(lane, _)| lane.0 >= 50).count(), 3);
        assert!(spare.len() < 3 + 2 * 33);
    }

    #[test]
    fn old_long_batches_take_no_short_ones_place_and_a_lane_just_served_waits_for_the_others() {
        let (mut signed, mut pool) = (Samples::new().transfers()[0], pool());
        for (lane, length) in [(1, 1024), (1, 1024), (2, 1024), (3, 5), (4, 5)] {
            signed.transfer.amount.0 += 1;
            let batch = Batch::new(&vec![signed; length]).into();
            pool.insert(PeerId(lane), Pooled { batch, checked_below: 0 }, Timestamp(0));
        }
        for expected in [[1, 3, 4].as_slice(), &[2], &[1]] {
            let fitting = pool.select(2000, 8192, 100, |_| true).fitting;
            assert_eq!(fitting.iter().map(|(lane, _)| lane.0).collect::<Vec<_>>(), expected);
            let batches: Vec<_> = fitting.into_iter().map(|(_, pooled)| pooled.batch).collect();
            let mut compact = Samples::new().block.compact().clone();
            compact.entries = Entry::list(batches.iter().map(|batch| (&**batch, Vec::new())));
            compact.header.entries = batches.len() as u32;
            compact.header.entries_root = Entry::tree(&compact.entries).root();
            pool.commit(&Block::new(compact, batches).unwrap());
        }
    }

    #[test]
    fn a_fetched_batch_outlasts_its_view_but_is_neither_reported_nor_taken_for_checked() {
        let (Samples { block, .. }, mut pool) = (Samples::new(), pool());
        let (batch, name) = (block.batches()[0].clone(), block.batches()[0].name());
        pool.keep_fetched(batch, u64::MAX);
        assert!(pool.batch(name).is_some() && pool.starting_with(&name.0[..5]).is_some());
        assert!(pool.get(name).is_none() && pool.since(0).next().is_none());
        pool.commit(&block);
        assert!(pool.batch(name).is_none());
    }

    #[test]
    fn a_batch_that_a_leader_left_out_whole_can_be_sent_again_at_once() {
        let (Samples { block, .. }, mut pool) = (Samples::new(), pool());
        let (mut compact, batches) = (block.compact().clone(), block.batches());
        compact.entries[1].omitted = vec![0];
        compact.header.entries_root = Entry::tree(&compact.entries).root();
        pool.commit(&Block::new(compact, batches.to_vec()).unwrap());
        assert!(pool.was_ordered(batches[0].name()) && !pool.was_ordered(batches[1].name()));
    }
}
