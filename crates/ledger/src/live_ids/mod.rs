//! The ids of committed transfers that can still keep another out: until a longest lifetime after they expire.
//!
//! Each block has a list of its ids' *prints*, which are secret hashes, and that is dropped as a whole. An index
//! of eight bytes an id points into those lists. It only suggests where to look, so it can be cleaned at leisure.
//! It also takes the ids of a block's final slices, which no look-up finds until that block is committed.
//!
//! A new id passes for a live one only if 30 bits of one hash and 63 of another agree. With ten million live,
//! that is one look-up in 3 × 10¹⁹. No client can aim at it, and no two nodes would err alike.

mod expiry;
mod table;

use std::{
    collections::VecDeque,
    fmt,
    hash::BuildHasher,
    sync::atomic::{AtomicU64, AtomicUsize, Ordering},
};

use foldhash::quality::RandomState;
use parking_lot::RwLock;
use rayon::prelude::*;
use tollway_protocol::{AccountId, Height, Position, Timestamp, Transfer, TransferId};

pub(crate) use self::expiry::CheckedExpiry;
use self::table::{Slot, Table, Tag};
use crate::{
    Summary,
    limits::{LIVE_GRACE, LIVE_SHARDS, LIVE_SWEEP_COMMITS, PREFETCHED_TOGETHER, TASK_ITEMS_MIN},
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
    /// Answers rest on this one, so it is the standard library's SipHash.
    printer: std::hash::RandomState,
    index: Vec<RwLock<Table>>,
    blocks: RwLock<Blocks>,
    /// Every id that has been dropped or skipped expired before this time.
    complete_from: AtomicU64,
    /// Every id in a block that is gone for good expired before this time.
    lost_until: AtomicU64,
    commits: AtomicUsize,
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
    /// By index in the block.
    ids: Vec<Kept>,
    is_committed: bool,
}

/// Ids that are in their block's list, and have yet to enter the index.
struct Addition {
    /// By shard.
    slots: Vec<Vec<Slot>>,
    /// Which shards are cleared of expired ids. Each block has one turn.
    turn: Option<usize>,
    /// The numbers of the blocks that are kept.
    first: u64,
    kept: usize,
}

#[derive(Clone, Copy)]
struct Kept {
    print: u64,
    expiry: CheckedExpiry,
}

impl LiveIds {
    /// Adds a committed block's ids, and drops some that expired well before `needed_from`.
    pub fn commit(&self, summary: &Summary, needed_from: Timestamp) {
        self.expire(needed_from.minus(LIVE_GRACE));
        let ids = self.unlisted(summary);
        let kept = ids.par_iter().with_min_len(2 * TASK_ITEMS_MIN).map(|id| self.keep(id));
        let addition = self.list(summary.height(), &ids, kept.collect());
        let shards_min = LIVE_SHARDS * TASK_ITEMS_MIN / ids.len().max(1);
        let shards = self.index.par_iter().enumerate().with_min_len(shards_min);
        shards.for_each(|(number, shard)| addition.enter(number, shard));
        if let Some(block) = self.blocks.write().open(summary.height()) {
            block.is_committed = true;
        }
    }

    /// Does ahead, on this thread alone, what [`Self::commit`] would do for the transfers of a slice. It changes no
    /// answer. The slice must be final, so that its block begins with those transfers.
    pub fn prepare(&self, slice: &Summary) {
        let ids = self.unlisted(slice);
        if !ids.is_empty() {
            let kept = ids.iter().map(|id| self.keep(id)).collect();
            let addition = self.list(slice.height(), &ids, kept);
            self.index.iter().enumerate().for_each(|(number, shard)| addition.enter(number, shard));
        }
    }

    fn unlisted(&self, summary: &Summary) -> Vec<LiveId> {
        let listed = self.blocks.write().open(summary.height()).map_or(0, |open| open.ids.len());
        summary.ids_from(listed)
    }

    fn keep(&self, &LiveId { from, id, expiry }: &LiveId) -> Kept {
        Kept { print: self.print(from, id), expiry }
    }

    /// Appends to the list of the block at `height`.
    fn list(&self, height: Height, ids: &[LiveId], kept: Vec<Kept>) -> Addition {
        let last_expiry = ids.iter().filter_map(|live_id| live_id.expiry.get()).max();
        let mut blocks = self.blocks.write();
        let is_begun = blocks.open(height).is_some();
        let place = last_expiry.map(|last_expiry| blocks.append(height, last_expiry, kept));
        let (first, kept) = (blocks.first, blocks.kept.len());
        drop(blocks);

        let mut slots = vec![Vec::new(); LIVE_SHARDS];
        if let Some((number, first_index)) = place {
            for (index, live_id) in (first_index..).zip(ids) {
                let (shard, tag) = self.locate(live_id.from, live_id.id);
                slots[shard].push(Slot::new(tag, number, index));
            }
        }
        let next_turn = || self.commits.fetch_add(1, Ordering::Relaxed) % LIVE_SWEEP_COMMITS;
        Addition { slots, turn: (!is_begun).then(next_turn), first, kept }
    }

    /// Notes that some blocks will never be added, and that their ids all expire before `time`.
    pub fn skip_until(&self, time: Timestamp) {
        self.complete_from.fetch_max(time.0, Ordering::SeqCst);
    }

    /// Notes that some blocks are gone for good, and that their ids all expire before `time`.
    pub fn lose_until(&self, time: Timestamp) {
        self.lost_until.fetch_max(time.0, Ordering::SeqCst);
    }

    /// Whether such a block may hold an id that was live at `time`.
    #[inline]
    pub fn may_have_lost(&self, time: Timestamp) -> bool {
        time.0 < self.lost_until.load(Ordering::SeqCst)
    }

    /// The latest committed transfer with this sender and id. It is always found if [`Self::remembers`]
    /// its expiry.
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

    /// The latest use of the id in a block below `height`.
    pub fn find_below(&self, from: AccountId, id: TransferId, height: Height) -> Option<Ordered> {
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
        let shards: Vec<_> = self.index.iter().map(RwLock::read).collect();
        let (mut found, mut places) = (Vec::with_capacity(transfers.len()), Vec::new());
        for group in transfers.chunks(PREFETCHED_TOGETHER) {
            places.extend(group.iter().map(|transfer| self.locate(transfer.from, transfer.id)));
            places.iter().for_each(|&(shard, tag)| shards[shard].prefetch(tag));
            for (transfer, (shard, tag)) in group.iter().zip(places.drain(..)) {
                found.push(self.search(&shards[shard], tag, (transfer.from, transfer.id), height));
            }
        }
        found
    }

    #[inline]
    fn search(
        &self,
        shard: &Table,
        tag: Tag,
        (from, id): (AccountId, TransferId),
        below: Height,
    ) -> Option<Ordered> {
        let confirm = |slot| {
            let (print, ordered) = self.blocks.read().entry(slot)?;
            // A bit that has flipped in memory must not free the id.
            let is_it = (print ^ self.print(from, id)).count_ones() <= 1;
            is_it.then_some(ordered)
        };
        let found = shard.find(tag).filter_map(confirm);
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
        // Readers need not wait while the lists are freed.
        drop(blocks);
    }

    fn print(&self, from: AccountId, id: TransferId) -> u64 {
        self.printer.hash_one((from, u128::from_le_bytes(id.0)))
    }

    /// The id's shard of the index, and its tag there.
    fn locate(&self, from: AccountId, id: TransferId) -> (usize, Tag) {
        let hash = self.hasher.hash_one((from, u128::from_le_bytes(id.0)));
        (hash as usize % LIVE_SHARDS, Tag::of(hash))
    }
}

impl Default for LiveIds {
    fn default() -> Self {
        Self {
            hasher: RandomState::default(),
            printer: std::hash::RandomState::new(),
            index: (0..LIVE_SHARDS).map(|_| RwLock::new(Table::with_room_for(0))).collect(),
            blocks: RwLock::default(),
            complete_from: AtomicU64::new(0),
            lost_until: AtomicU64::new(0),
            commits: AtomicUsize::new(0),
        }
    }
}

impl fmt::Debug for LiveIds {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "LiveIds(of {} blocks)", self.blocks.read().kept.len())
    }
}

impl Addition {
    fn enter(&self, number: usize, shard: &RwLock<Table>) {
        let (slots, mut shard) = (&self.slots[number], shard.write());
        if self.turn == Some(number % LIVE_SWEEP_COMMITS) || !shard.has_room_for(slots.len()) {
            shard.rebuild(slots.len(), |slot| slot.blocks_after(self.first) < self.kept);
        }
        shard.add(slots);
    }
}

impl Blocks {
    /// The list of the block at `height`, if it is begun and the block is not committed.
    fn open(&mut self, height: Height) -> Option<&mut BlockIds> {
        self.kept.back_mut().filter(|last| last.height == height && !last.is_committed)
    }

    /// Returns the block's number, and the index of the first of `ids` in it.
    fn append(&mut self, height: Height, last_expiry: Timestamp, ids: Vec<Kept>) -> (u64, u64) {
        let mut first_index = 0;
        if let Some(open) = self.open(height) {
            first_index = open.ids.len() as u64;
            open.last_expiry = open.last_expiry.max(last_expiry);
            // The list stays for minutes, so it gets no spare room.
            open.ids.reserve_exact(ids.len());
            open.ids.extend(ids);
        } else {
            // Two of the longest lifetimes that genesis allows are 120,000 blocks of the shortest interval.
            assert!((self.kept.len() as u64) < Slot::FIELD, "too many blocks are unexpired");
            self.kept.push_back(BlockIds { height, last_expiry, ids, is_committed: false });
        }
        (self.first + self.kept.len() as u64 - 1, first_index)
    }

    fn entry(&self, slot: Slot) -> Option<(u64, Ordered)> {
        let block = self.kept.get(slot.blocks_after(self.first)).filter(|it| it.is_committed)?;
        let Kept { print, expiry } = *block.ids.get(slot.index() as usize)?;
        let position = Position { height: block.height, index: slot.index() };
        // An expiry that is damaged beyond repair must not free its id early.
        let expires_at = expiry.get().unwrap_or(block.last_expiry);
        Some((print, Ordered { position, expires_at }))
    }
}

#[cfg(test)]
mod tests {
    use tollway_protocol::{Amount, Payee};

    use super::*;

    /// Commits one transfer, changes its entry in memory, and looks it up.
    fn is_found_after(damage: impl FnOnce(&mut Kept)) -> bool {
        let (from, id, expires_at) = (AccountId(5), TransferId([7; 16]), Timestamp(60_000));
        let (to, amount) = (Payee::Account(AccountId(6)), Amount(1));
        let transfer = Transfer { from, to, amount, fee_limit: amount, id, expires_at };
        let live = LiveIds::default();
        live.commit(&Summary::of(Height(1), &[&transfer]), Timestamp(0));
        damage(&mut live.blocks.write().kept[0].ids[0]);
        live.find_expiring(from, id, expires_at).is_some()
    }

    #[test]
    fn an_id_stays_taken_though_a_bit_of_its_print_flips() {
        for bit in 0..64 {
            assert!(is_found_after(|it| it.print ^= 1 << bit), "bit {bit}");
        }
        assert!(!is_found_after(|it| it.print = !it.print), "the tag alone must not do");
    }

    #[test]
    fn an_id_stays_taken_though_a_bit_of_its_expiry_flips() {
        for bit in 0..64 {
            assert!(is_found_after(|it| it.expiry = it.expiry.flipped(bit)), "bit {bit}");
        }
    }
}
