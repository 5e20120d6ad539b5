//! The batches that wait for a block, by the gateway that sent them.
//!
//! Every lane has the same share of the pool, and there is no space that lanes compete for. A
//! gateway keeps within its window, which is under half of that share. So nothing that other
//! lanes do can make a node drop an honest gateway's batch, even a node that is a block behind.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::SystemTime,
};

use foldhash::{HashMap, HashSet};
use tollway_protocol::{Batch, Block, Hash, limits::BATCH_TRANSFERS_MAX};

use super::limits::{LaneLimits, POOL_AGE_BLOCKS, POOL_MEMORY_BLOCKS, batch_work};
use crate::PeerId;

#[derive(Clone)]
pub struct Pooled {
    pub batch: Arc<Batch>,
    /// The signatures of the senders numbered below this were checked, and hold. `u32::MAX` means
    /// all. It is less if a sender's account is too new for this node to have its key yet.
    pub checked_below: u32,
}

/// What a leader makes a block of, each batch with its lane.
#[derive(Default)]
pub struct Candidates {
    /// How many transfers the block may order.
    pub room: u64,
    /// The batches that fill the room if nothing in them is refused. Oldest first, so
    /// that a copy is refused rather than its original.
    pub fitting: Vec<(PeerId, Pooled)>,
    /// The next in turn, for the room that refusals leave.
    pub spare: Vec<(PeerId, Pooled)>,
    /// How many more of its transfers each lane may have left out than it gets ordered.
    pub waste_budgets: BTreeMap<PeerId, u64>,
}

/// A batch in one lane. Each lane that sends it has its own entry, so that a lane which relays
/// another's batch gains no say in what becomes of it.
struct PoolEntry {
    pooled: Pooled,
    lane: PeerId,
    /// How many blocks the pool had seen committed when the batch arrived.
    arrived_after: u64,
    arrived_at: SystemTime,
    /// Its age in blocks when it was last judged, or 0.
    judged_at_age: u64,
    /// Whether the batch was found to be mostly refused, or forged.
    is_rejected: bool,
}

#[derive(Clone, Copy, Default)]
struct Lane {
    /// Transfers in batches that are not rejected.
    waiting: u64,
    /// The [`LaneLimits::cost`] of all its batches, and of the rejected ones among them.
    cost: u64,
    rejected_cost: u64,
    /// How many blocks the pool had seen committed when one last named a batch of the lane.
    named_after: u64,
    /// Each of its transfers that a block orders adds one, up to a window, and each that a block
    /// leaves out takes one.
    waste_budget: u64,
}

pub struct Pool {
    limits: LaneLimits,
    validators: u64,
    /// By sequence number, which counts arrivals.
    entries: BTreeMap<u64, PoolEntry>,
    by_digest: BTreeSet<(Hash, u64)>,
    arrivals: u64,
    lanes: BTreeMap<PeerId, Lane>,
    commits: u64,
    /// The batches of the latest committed blocks, which may yet arrive from a slow gateway.
    ordered: VecDeque<HashSet<Hash>>,
    /// Batches fetched for proposals since the last commit. They are unchecked, and in no lane.
    fetched: BTreeMap<Hash, Arc<Batch>>,
    fetched_work: u64,
}

impl PoolEntry {
    fn digest(&self) -> Hash {
        self.pooled.batch.digest()
    }

    fn length(&self) -> u64 {
        self.pooled.batch.transfers().len() as u64
    }
}

impl Pool {
    /// Whether the lane has any reason to send the batch: it is neither ordered nor waiting there.
    /// A rejected batch may be sent again, since its senders may have been paid since.
    pub fn is_new(&self, lane: PeerId, digest: Hash) -> bool {
        let mut entries = self.sequences_of(digest).map(|sequence| &self.entries[&sequence]);
        !self.ordered.iter().any(|digests| digests.contains(&digest))
            && !entries.any(|entry| entry.lane == lane && !entry.is_rejected)
    }

    /// The batch, if a lane sent it.
    pub fn get(&self, digest: Hash) -> Option<&Pooled> {
        Some(&self.entries[&self.sequences_of(digest).next()?].pooled)
    }

    /// The batch, whether a lane sent it or it was fetched.
    pub fn batch(&self, digest: Hash) -> Option<&Arc<Batch>> {
        self.get(digest).map(|pooled| &pooled.batch).or_else(|| self.fetched.get(&digest))
    }

    /// The transfers that wait in every lane.
    pub fn waiting(&self) -> u64 {
        self.lanes.values().map(|lane| lane.waiting).sum()
    }

    pub fn waiting_in(&self, lane: PeerId) -> u64 {
        self.lane(lane).waiting
    }

    /// How many more transfers the lane's gateway may send.
    ///
    /// The share is twice the window so that a node may be slow to see a commit. No commit frees a
    /// rejected batch early, so those need no such margin and count for half.
    pub fn room_in(&self, lane: PeerId) -> u64 {
        let Lane { cost, rejected_cost, .. } = self.lane(lane);
        self.limits.window.saturating_sub(cost - rejected_cost / 2)
    }

    pub fn limits(&self) -> LaneLimits {
        self.limits
    }

    pub(super) fn new(validators: usize) -> Self {
        Self {
            limits: LaneLimits::new(validators),
            validators: validators as u64,
            entries: BTreeMap::new(),
            by_digest: BTreeSet::new(),
            arrivals: 0,
            lanes: BTreeMap::new(),
            commits: 0,
            ordered: VecDeque::new(),
            fetched: BTreeMap::new(),
            fetched_work: 0,
        }
    }

    pub(super) fn insert(&mut self, lane: PeerId, pooled: Pooled, now: SystemTime) {
        let (digest, length) = (pooled.batch.digest(), pooled.batch.transfers().len());
        if !self.is_new(lane, digest) {
            return;
        }
        let totals = self.lanes.entry(lane).or_default();
        totals.waiting += length as u64;
        totals.cost += self.limits.cost(length);
        let entry = PoolEntry {
            pooled,
            lane,
            arrived_after: self.commits,
            arrived_at: now,
            judged_at_age: 0,
            is_rejected: false,
        };
        self.by_digest.insert((digest, self.arrivals));
        self.entries.insert(self.arrivals, entry);
        self.arrivals += 1;
    }

    /// If those that are kept are more than `work_max`, they are dropped first.
    pub(super) fn keep_fetched(&mut self, batch: Arc<Batch>, work_max: u64) {
        if self.fetched_work > work_max {
            (self.fetched, self.fetched_work) = Default::default();
        }
        self.fetched_work += batch_work(batch.transfers().len());
        self.fetched.insert(batch.digest(), batch);
    }

    /// The batch is charged to its lanes until it is too old, which bounds how fast a lane can
    /// send junk. Returns in how many lanes it waited.
    pub(super) fn reject(&mut self, digest: Hash) -> usize {
        let mut lanes = 0;
        for sequence in self.sequences_of(digest).collect::<Vec<_>>() {
            let entry = self.entries.get_mut(&sequence).expect("the index has no stale entry");
            if !std::mem::replace(&mut entry.is_rejected, true) {
                let lane = self.lanes.entry(entry.lane).or_default();
                lane.waiting -= entry.length();
                lane.rejected_cost += self.limits.cost(entry.length() as usize);
                lanes += 1;
            }
        }
        lanes
    }

    /// The waiting batches that arrived before `time` and are due to be judged. A liar can fill its
    /// lane with valid batches that no leader will name, so one that is not in lane `own` is judged
    /// again only when its age has doubled.
    pub(super) fn take_passed_over(&mut self, time: SystemTime, own: PeerId) -> Vec<Arc<Batch>> {
        let mut due = Vec::new();
        for entry in self.entries.values_mut().take_while(|entry| entry.arrived_at < time) {
            let age = self.commits - entry.arrived_after;
            if !entry.is_rejected && (entry.lane == own || age >= 2 * entry.judged_at_age) {
                entry.judged_at_age = age;
                due.push(entry.pooled.batch.clone());
            }
        }
        due
    }

    /// Drops what a committed block names, and what too many blocks have passed over. Age is
    /// counted in blocks, so that a halted chain loses nothing.
    pub(super) fn commit(&mut self, block: &Block) {
        // A batch that was wholly left out may be sent again, byte for byte, and must then be new.
        let ordering = block.compact().entries.iter().filter(|named| named.transfers() > 0);
        self.ordered.push_front(ordering.map(|named| named.batch).collect());
        self.ordered.truncate(POOL_MEMORY_BLOCKS);
        (self.fetched, self.fetched_work) = Default::default();
        self.commits += 1;

        for named in &block.compact().entries {
            // Only the first lane to send it earns anything, or relaying would pay for junk.
            let mut earned = u64::from(named.transfers());
            for sequence in self.sequences_of(named.batch).collect::<Vec<_>>() {
                let (commits, window) = (self.commits, self.limits.window);
                let lane = self.remove(sequence);
                let budget = lane.waste_budget + std::mem::take(&mut earned);
                lane.waste_budget = budget.saturating_sub(named.omitted.len() as u64).min(window);
                lane.named_after = commits;
            }
        }
        while let Some((&sequence, oldest)) = self.entries.first_key_value()
            && self.commits - oldest.arrived_after > POOL_AGE_BLOCKS
        {
            self.remove(sequence);
        }
    }

    /// Batches for a block, up to `room`, with the lanes taking turns: when there is not room for
    /// everything, each gateway gets an equal part or all that it asked for. The first batch is
    /// taken whatever its size, so that no budget stops the queue.
    ///
    /// A batch's turn comes where it would end in its lane, so long ones cannot take the block
    /// before short ones are looked at. But none counts as longer than an equal part, or it could
    /// wait for ever. Among equals, the one that has been first in its lane the longest goes first.
    pub(super) fn select(
        &self,
        room: u64,
        batches_max: usize,
        is_eligible: impl Fn(Hash) -> bool,
    ) -> Candidates {
        // A block names only so many batches, so each costs its lane that part of the room too.
        let (batch_cost, equal_part) = (room / batches_max as u64, room / self.validators);
        let mut taken: HashMap<PeerId, u64> = HashMap::default();
        let mut queue: Vec<(u64, u64, &PoolEntry)> = Vec::new();
        for (&sequence, entry) in &self.entries {
            if !entry.is_rejected && is_eligible(entry.digest()) {
                let before = taken.entry(entry.lane).or_default();
                queue.push((*before + entry.length().min(equal_part), sequence, entry));
                *before += entry.length() + batch_cost;
            }
        }
        let first_since = |it: &PoolEntry| it.arrived_after.max(self.lane(it.lane).named_after);
        queue.sort_by_cached_key(|&(turn, _, entry)| (turn, first_since(entry)));
        let mut digests = HashSet::default();
        queue.retain(|(.., entry)| digests.insert(entry.digest()));

        let fit = |queue: &[(u64, u64, &PoolEntry)], room| {
            let mut transfers = 0;
            let fitting = queue.iter().take(batches_max).take_while(|(.., entry)| {
                let is_first = transfers == 0;
                transfers += entry.length();
                is_first || transfers <= room
            });
            fitting.count()
        };
        let count = fit(&queue, room);
        let (fitting, rest) = queue.split_at_mut(count);
        fitting.sort_unstable_by_key(|&(_, sequence, _)| sequence);
        let list = |queue: &[(u64, u64, &PoolEntry)]| {
            queue.iter().map(|(.., entry)| (entry.lane, entry.pooled.clone())).collect()
        };
        // A lane's turn can be a whole batch, and every liar's can be junk that is not yet rejected.
        let liars = (self.validators - 1) / 3;
        let spare = fit(rest, room + liars * BATCH_TRANSFERS_MAX as u64);
        let waste_budgets = self.lanes.iter().map(|(&id, lane)| (id, lane.waste_budget)).collect();
        Candidates { room, fitting: list(fitting), spare: list(&rest[..spare]), waste_budgets }
    }

    /// Some batch whose digest starts with these bytes.
    pub(super) fn starting_with(&self, prefix: &[u8]) -> Option<&Arc<Batch>> {
        let mut lowest = Hash::ZERO;
        lowest.0[..prefix.len()].copy_from_slice(prefix);
        let sent = self.by_digest.range((lowest, 0)..).map(|(digest, _)| digest).take(1);
        let fetched = self.fetched.range(lowest..).map(|(digest, _)| digest).take(1);
        self.batch(*sent.chain(fetched).find(|digest| digest.0.starts_with(prefix))?)
    }

    /// How many batches have ever arrived.
    pub(super) fn arrivals(&self) -> u64 {
        self.arrivals
    }

    /// The waiting batches that came after the first `arrivals`, oldest first.
    pub(super) fn since(&self, arrivals: u64) -> impl Iterator<Item = (PeerId, Hash)> {
        let waiting = self.entries.range(arrivals..).filter(|(_, entry)| !entry.is_rejected);
        waiting.map(|(_, entry)| (entry.lane, entry.digest()))
    }

    /// The waiting batches that arrived before `time`.
    pub(super) fn waiting_since(&self, time: SystemTime) -> impl Iterator<Item = Hash> {
        let early = self.entries.values().take_while(move |entry| entry.arrived_at < time);
        early.filter(|entry| !entry.is_rejected).map(PoolEntry::digest)
    }

    /// When the batch that has waited longest arrived.
    pub(super) fn oldest_arrival(&self) -> Option<SystemTime> {
        Some(self.entries.values().find(|entry| !entry.is_rejected)?.arrived_at)
    }

    pub(super) fn cost_of(&self, lane: PeerId) -> u64 {
        self.lane(lane).cost
    }

    fn lane(&self, lane: PeerId) -> Lane {
        self.lanes.get(&lane).copied().unwrap_or_default()
    }

    fn sequences_of(&self, digest: Hash) -> impl Iterator<Item = u64> {
        self.by_digest.range((digest, 0)..=(digest, u64::MAX)).map(|&(_, sequence)| sequence)
    }

    fn remove(&mut self, sequence: u64) -> &mut Lane {
        let entry = self.entries.remove(&sequence).expect("the index has no stale entry");
        self.by_digest.remove(&(entry.digest(), sequence));
        let cost = self.limits.cost(entry.length() as usize);
        let lane = self.lanes.entry(entry.lane).or_default();
        lane.cost -= cost;
        match entry.is_rejected {
            true => lane.rejected_cost -= cost,
            false => lane.waiting -= entry.length(),
        }
        lane
    }
}
