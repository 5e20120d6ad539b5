//! The ids of committed transfers that have not expired.
//!
//! Each block's ids stay in the list that its summary made, and are dropped with it once the last
//! has expired. An index of eight bytes an id points into those lists. It only suggests where to
//! look, so it can be cleaned at leisure, and every answer is checked against the whole id.

use std::{
    collections::VecDeque,
    fmt,
    hash::BuildHasher,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering},
    },
};

use foldhash::quality::RandomState;
use hashbrown::HashTable;
use parking_lot::RwLock;
use rayon::prelude::*;
use tollway_protocol::{
    AccountId, Height, Position, Timestamp, Transfer, TransferId, limits::BLOCK_TRANSFERS_MAX,
};

use crate::{
    Summary,
    limits::{LIVE_GRACE, LIVE_SHARDS, LIVE_SHARDS_SWEPT, TASK_ITEMS_MIN},
    summary::LiveId,
};

/// Where a transfer is in the ledger, and until when it holds its id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ordered {
    pub position: Position,
    pub expires_at: Timestamp,
}

/// One thread commits, while any number look up.
pub struct LiveIds {
    /// Secret, so that no client can choose ids that collide.
    hasher: RandomState,
    index: Vec<RwLock<HashTable<Slot>>>,
    blocks: RwLock<Blocks>,
    /// Every id that has been dropped or skipped expired before this time.
    complete_from: AtomicU64,
    next_swept: AtomicUsize,
}

#[derive(Default)]
struct Blocks {
    /// The number of the first in `kept`. Blocks are numbered as they come, empty ones aside.
    first: u64,
    kept: VecDeque<BlockIds>,
}

struct BlockIds {
    height: Height,
    last_expiry: Timestamp,
    ids: Arc<Vec<LiveId>>,
}

/// From the top: 24 bits of the id's hash, 20 of its block's number, and its index in the block.
#[derive(Clone, Copy)]
struct Slot(u64);

impl LiveIds {
    /// Adds a committed block's ids, and drops some that expired well before its time.
    pub fn commit(&self, summary: &Summary, block_time: Timestamp) {
        self.expire(block_time.minus(LIVE_GRACE));
        let ids = summary.ids();
        let Some(last_expiry) = ids.iter().map(|live_id| live_id.expires_at).max() else { return };
        let block = BlockIds { height: summary.height(), last_expiry, ids: ids.clone() };
        let number = self.blocks.write().push(block);

        let mut slots = vec![Vec::new(); LIVE_SHARDS];
        for (index, live_id) in (0..).zip(ids.iter()) {
            let (shard, tag) = self.locate(live_id.from, live_id.id);
            slots[shard].push(Slot::new(tag, number, index));
        }
        let shards_min = LIVE_SHARDS * TASK_ITEMS_MIN / ids.len();
        self.index.par_iter().zip(slots).with_min_len(shards_min).for_each(|(shard, slots)| {
            let mut shard = shard.write();
            for slot in slots {
                shard.insert_unique(slot.hash(), slot, Slot::hash);
            }
        });
    }

    /// Notes that some blocks will never be added, and that their ids all expire before `time`.
    pub fn skip_until(&self, time: Timestamp) {
        self.complete_from.fetch_max(time.0, Ordering::SeqCst);
    }

    /// The latest committed transfer with this sender and id. One that is unexpired at the last
    /// commit's time is always found, and one that has expired may be for a while.
    pub fn find(&self, from: AccountId, id: TransferId) -> Option<Ordered> {
        self.find_below(from, id, Height(u64::MAX))
    }

    /// The use of the id that has this expiry, even if the id has been used again since.
    pub fn find_expiring(
        &self,
        from: AccountId,
        id: TransferId,
        expires_at: Timestamp,
    ) -> Option<Ordered> {
        let earlier = |later: &Ordered| self.find_below(from, id, later.position.height);
        std::iter::successors(self.find(from, id), earlier).find(|it| it.expires_at == expires_at)
    }

    pub(crate) fn find_below(
        &self,
        from: AccountId,
        id: TransferId,
        height: Height,
    ) -> Option<Ordered> {
        let (shard, tag) = self.locate(from, id);
        self.search(&self.index[shard].read(), tag, (from, id), height)
    }

    /// [`Self::find_below`] for each transfer. Taking each lock once, and not once an id, lets the
    /// cache misses overlap.
    pub(crate) fn find_each(
        &self,
        transfers: &[&Transfer],
        height: Height,
    ) -> Vec<Option<Ordered>> {
        let locate = |(index, transfer): (usize, &&Transfer)| {
            let (shard, tag) = self.locate(transfer.signer(), transfer.id);
            (shard, tag, index)
        };
        let mut sought: Vec<_> = transfers.iter().enumerate().map(locate).collect();
        sought.sort_unstable_by_key(|&(shard, ..)| shard);
        let mut found = vec![None; transfers.len()];
        for run in sought.chunk_by(|one, other| one.0 == other.0) {
            let shard = self.index[run[0].0].read();
            for &(_, tag, index) in run {
                let Transfer { from, id, .. } = *transfers[index];
                found[index] = self.search(&shard, tag, (from, id), height);
            }
        }
        found
    }

    #[inline]
    fn search(
        &self,
        shard: &HashTable<Slot>,
        tag: u64,
        (from, id): (AccountId, TransferId),
        below: Height,
    ) -> Option<Ordered> {
        let slots = shard.iter_hash(Slot::spread(tag)).filter(|slot| slot.tag() == tag);
        let found = slots.filter_map(|&slot| self.blocks.read().confirm(slot, from, id));
        found.filter(|found| found.position.height < below).max_by_key(|found| found.position)
    }

    /// Whether every id that was live at `time` is still here.
    pub fn remembers(&self, time: Timestamp) -> bool {
        time.0 >= self.complete_from.load(Ordering::SeqCst)
    }

    fn expire(&self, before: Timestamp) {
        let mut blocks = self.blocks.write();
        let count = blocks.kept.iter().take_while(|block| block.last_expiry < before).count();
        let expired: Vec<BlockIds> = blocks.kept.drain(..count).collect();
        for block in &expired {
            self.complete_from.fetch_max(block.last_expiry.0 + 1, Ordering::SeqCst);
        }
        blocks.first += count as u64;
        let (first, kept) = (blocks.first, blocks.kept.len());
        drop(blocks);

        let start = self.next_swept.fetch_add(LIVE_SHARDS_SWEPT, Ordering::Relaxed) % LIVE_SHARDS;
        for shard in &self.index[start..start + LIVE_SHARDS_SWEPT] {
            let mut shard = shard.write();
            shard.retain(|slot| slot.blocks_after(first) < kept);
            if shard.len() < shard.capacity() / 4 {
                shard.shrink_to_fit(Slot::hash);
            }
        }
    }

    /// The id's shard of the index, and its tag there.
    ///
    /// Shards get shares of the ids that differ by up to a factor of two. Equal ones would all fill
    /// up, and be copied to tables of twice the size, in the same commit.
    fn locate(&self, from: AccountId, id: TransferId) -> (usize, u64) {
        const ONE: u64 = 1 << 16;
        let hash = self.hasher.hash_one((from, u128::from_le_bytes(id.0)));
        let even = hash % ONE;
        let skewed = even * (4 * ONE - even) / (3 * ONE);
        ((skewed * LIVE_SHARDS as u64 / ONE) as usize, Slot(hash).tag())
    }
}

impl Default for LiveIds {
    fn default() -> Self {
        Self {
            hasher: RandomState::default(),
            index: (0..LIVE_SHARDS).map(|_| RwLock::default()).collect(),
            blocks: RwLock::default(),
            complete_from: AtomicU64::new(0),
            next_swept: AtomicUsize::new(0),
        }
    }
}

impl fmt::Debug for LiveIds {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "LiveIds(of {} blocks)", self.blocks.read().kept.len())
    }
}

impl Blocks {
    /// Returns the block's number.
    fn push(&mut self, block: BlockIds) -> u64 {
        // The longest lifetime that genesis allows is 60,000 blocks of the shortest interval.
        assert!((self.kept.len() as u64) < Slot::FIELD, "too many blocks are unexpired");
        self.kept.push_back(block);
        self.first + self.kept.len() as u64 - 1
    }

    fn confirm(&self, slot: Slot, from: AccountId, id: TransferId) -> Option<Ordered> {
        let block = self.kept.get(slot.blocks_after(self.first))?;
        let live_id = *block.ids.get(slot.index() as usize)?;
        let position = Position { height: block.height, index: slot.index() };
        (live_id.from == from && live_id.id == id)
            .then_some(Ordered { position, expires_at: live_id.expires_at })
    }
}

impl Slot {
    const FIELD: u64 = 1 << 20;

    fn new(tag: u64, block: u64, index: u64) -> Self {
        const { assert!(BLOCK_TRANSFERS_MAX as u64 <= Self::FIELD) };
        Self((tag * Self::FIELD + block % Self::FIELD) * Self::FIELD + index)
    }

    fn tag(self) -> u64 {
        self.0 / Self::FIELD / Self::FIELD
    }

    /// Wraps, so that a block before `first` comes out as far beyond the last.
    fn blocks_after(self, first: u64) -> usize {
        ((self.0 / Self::FIELD).wrapping_sub(first) % Self::FIELD) as usize
    }

    fn index(self) -> u32 {
        (self.0 % Self::FIELD) as u32
    }

    fn hash(&self) -> u64 {
        Self::spread(self.tag())
    }

    /// The table uses both ends of a hash.
    fn spread(tag: u64) -> u64 {
        tag << 40 | tag
    }
}
