//! One shard of the index: a hash table with linear probing.
//!
//! The index is far larger than any cache, and nearly every id that is looked up or added is new. Here
//! that touches one cache line, whose address is known beforehand. The libraries' tables touch two or
//! three, and do not say which.

use tollway_protocol::limits::BLOCK_TRANSFERS_MAX;

use crate::{limits::PREFETCHED_TOGETHER, prefetch::prefetch};

/// Half full when it has been rebuilt, and never more than three quarters, so every probe ends.
pub struct Table {
    slots: Vec<Slot>,
    used: usize,
}

/// From the top: 24 bits of the id's hash, 20 of its block's number, and its index in the block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slot(u64);

/// Those 24 bits, which are never all zero.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Tag(u64);

impl Table {
    pub fn prefetch(&self, tag: Tag) {
        prefetch(&self.slots[self.home(tag)]);
    }

    pub fn find(&self, tag: Tag) -> impl Iterator<Item = Slot> {
        let (before, from_home) = self.slots.split_at(self.home(tag));
        let run = from_home.iter().chain(before).copied().take_while(|&slot| slot != Slot::EMPTY);
        run.filter(move |slot| slot.tag() == tag)
    }

    pub fn has_room_for(&self, more: usize) -> bool {
        4 * (self.used + more) <= 3 * self.slots.len()
    }

    pub fn add(&mut self, slots: &[Slot]) {
        assert!(self.has_room_for(slots.len()), "the table was rebuilt if need be");
        for group in slots.chunks(PREFETCHED_TOGETHER) {
            group.iter().for_each(|slot| self.prefetch(slot.tag()));
            group.iter().for_each(|&slot| self.insert(slot));
        }
    }

    /// Keeps only the slots that pass `is_kept`, in a table of the right size for them and `more`. Slots
    /// lie in nearly the order of their tags, so this reads and writes memory from end to end.
    pub fn rebuild(&mut self, more: usize, is_kept: impl Fn(Slot) -> bool) {
        let mut kept = std::mem::take(&mut self.slots);
        kept.retain(|&slot| slot != Slot::EMPTY && is_kept(slot));
        *self = Self::with_room_for(kept.len() + more);
        kept.into_iter().for_each(|slot| self.insert(slot));
    }

    pub fn with_room_for(count: usize) -> Self {
        Self { slots: vec![Slot::EMPTY; 2 * count + 1], used: 0 }
    }

    fn insert(&mut self, slot: Slot) {
        let mut place = self.home(slot.tag());
        while self.slots[place] != Slot::EMPTY {
            place = if place + 1 == self.slots.len() { 0 } else { place + 1 };
        }
        self.slots[place] = slot;
        self.used += 1;
    }

    fn home(&self, tag: Tag) -> usize {
        ((tag.0 * self.slots.len() as u64) >> Tag::BITS) as usize
    }
}

impl Tag {
    const BITS: u32 = 24;

    /// Takes the top of the hash.
    pub fn of(hash: u64) -> Self {
        Self((hash >> (u64::BITS - Self::BITS)).max(1))
    }
}

impl Slot {
    pub const FIELD: u64 = 1 << 20;
    const EMPTY: Self = Self(0);

    pub fn new(tag: Tag, block: u64, index: u64) -> Self {
        const { assert!(BLOCK_TRANSFERS_MAX as u64 <= Self::FIELD) };
        Self((tag.0 * Self::FIELD + block % Self::FIELD) * Self::FIELD + index)
    }

    /// Wraps, so that a block before `first` comes out as far beyond the last.
    pub fn blocks_after(self, first: u64) -> usize {
        ((self.0 / Self::FIELD).wrapping_sub(first) % Self::FIELD) as usize
    }

    pub fn index(self) -> u32 {
        (self.0 % Self::FIELD) as u32
    }

    fn tag(self) -> Tag {
        Tag(self.0 / Self::FIELD / Self::FIELD)
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    proptest! {
        /// The extreme hashes repeat, so runs of slots grow long and wrap around the table's end.
        #[test]
        fn exactly_the_slots_that_were_added_and_kept_are_found(
            blocks in vec(vec(prop_oneof![Just(0), Just(u64::MAX), any::<u64>()], 0..40), 1..10),
        ) {
            let (mut table, mut expected) = (Table::with_room_for(0), Vec::new());
            for (block, hashes) in (0_u64..).zip(&blocks) {
                let slot = |(index, &hash)| Slot::new(Tag::of(hash), block, index);
                let slots: Vec<Slot> = (0..).zip(hashes).map(slot).collect();
                if !table.has_room_for(slots.len()) {
                    let is_recent = |slot: Slot| slot.blocks_after(block.saturating_sub(2)) < 2;
                    table.rebuild(slots.len(), is_recent);
                    expected.retain(|&slot| is_recent(slot));
                }
                table.add(&slots);
                expected.extend(slots);
            }
            for tag in blocks.concat().into_iter().map(Tag::of) {
                let mut found: Vec<Slot> = table.find(tag).collect();
                found.sort_by_key(|slot| slot.0);
                let tagged = expected.iter().copied().filter(|slot| slot.tag() == tag);
                prop_assert_eq!(found, Vec::from_iter(tagged));
            }
        }
    }
}
