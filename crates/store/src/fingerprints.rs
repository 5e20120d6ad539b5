//! A hash table for each block, from a transfer's sender and id to the entries that may hold it.
//!
//! The table is cut into pages that are read and checked alone, so a lookup costs one page. A slot
//! is 32 bits: an entry's number, and a fingerprint that spares nearly all needless reads of
//! batches. The hash's key is drawn after the block is fixed, so no client can aim at it.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use tollway_protocol::{Block, Hash, Transfer, limits::BLOCK_BATCHES_MAX};

use super::record::{Address, FRAME_BYTES};

const ENTRY_BITS: u32 = BLOCK_BATCHES_MAX.ilog2();
const EMPTY: u32 = 0;
const SLOT_BYTES: usize = size_of::<u32>();

/// The transfers in a page on average. Filling one takes nine standard deviations more.
const PAGE_TRANSFERS: usize = 768;
const PAGE_SLOTS: usize = 1024;
const PAGE_RECORD_BYTES: u32 = (FRAME_BYTES + PAGE_SLOTS * SLOT_BYTES) as u32;

/// Where a table is: a run of pages, of which only a sole one may be short.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Table {
    pub pages: Address,
    pub seed: u32,
}

impl Table {
    pub fn page_count(&self) -> usize {
        self.pages.length.div_ceil(PAGE_RECORD_BYTES) as usize
    }

    pub fn page(&self, number: usize) -> Address {
        let Address { segment, offset, length } = self.pages;
        let offset = offset.saturating_add(number as u32 * PAGE_RECORD_BYTES);
        Address { segment, offset, length: length.min(PAGE_RECORD_BYTES) }
    }
}

/// A key of the multiply-add-shift family, which is strongly universal in its top 32 bits. Unlike
/// the hashers made for maps in memory, it is the same in every build, as a format has to be.
pub struct Key([[u64; 6]; 2]);

impl Key {
    pub fn new(seed: u32) -> Self {
        let bytes = [0_u8, 1, 2].map(|part| Hash::tagged("tollway/fingerprints", &(seed, part)).0);
        let (words, _) = bytes.as_flattened().as_chunks();
        let word = |number: usize| u64::from_le_bytes(words[number]);
        Self([0, 6].map(|first| std::array::from_fn(|number| word(first + number))))
    }

    pub fn probe(&self, transfer: &Transfer, pages: usize) -> Probe {
        let (id, _) = transfer.id.0.as_chunks();
        let id = |number: usize| u32::from_le_bytes(id[number]);
        let words = [1, transfer.from.0, id(0), id(1), id(2), id(3)];
        let [position, fingerprint] = self.0.map(|factors| {
            let terms = factors.into_iter().zip(words).map(|(a, x)| a.wrapping_mul(x.into()));
            scramble((terms.fold(0, u64::wrapping_add) >> 32) as u32)
        });
        let position = u64::from(position) * pages as u64;
        let fingerprint = (fingerprint >> ENTRY_BITS).max(1);
        Probe { page: (position >> 32) as usize, within: position as u32, fingerprint }
    }
}

/// A bijection that breaks up the even steps into which the hash turns ids that count up.
fn scramble(word: u32) -> u32 {
    let word = word.wrapping_mul(0x9e37_79b1);
    (word ^ word >> 15).wrapping_mul(0x9e37_79b1)
}

/// Where in a table one transfer belongs.
#[derive(Clone, Copy)]
pub struct Probe {
    pub page: usize,
    within: u32,
    fingerprint: u32,
}

impl Probe {
    fn path(&self, slots: usize) -> std::iter::Chain<Range<usize>, Range<usize>> {
        let first = ((u64::from(self.within) * slots as u64) >> 32) as usize;
        (first..slots).chain(0..first)
    }

    /// The entries that may hold the transfer, or `None` if the page overflowed and cannot tell.
    pub fn entries(&self, page: &[u8]) -> Option<Vec<u32>> {
        let (slots, _) = page.as_chunks();
        let mut entries = Vec::new();
        for slot in self.path(slots.len()) {
            match u32::from_le_bytes(slots[slot]) {
                EMPTY => return Some(entries),
                slot if slot >> ENTRY_BITS == self.fingerprint => {
                    entries.push(slot % (1 << ENTRY_BITS));
                }
                _ => {}
            }
        }
        None
    }
}

/// The pages of `block`'s table.
pub fn build(block: &Block, seed: u32) -> Vec<Vec<u8>> {
    let transfers = block.header().transfers as usize;
    let slots = PAGE_SLOTS.min(transfers * PAGE_SLOTS / PAGE_TRANSFERS + 1);
    let mut pages = vec![vec![0; slots * SLOT_BYTES]; usize::div_ceil(transfers, PAGE_TRANSFERS)];
    let key = Key::new(seed);
    for (number, batch) in (0..).zip(block.batches()) {
        for signed in batch.transfers() {
            let probe = key.probe(&signed.transfer, pages.len());
            let (page, _) = pages[probe.page].as_chunks_mut();
            let is_free = |&slot: &usize| u32::from_le_bytes(page[slot]) == EMPTY;
            if let Some(free) = probe.path(slots).find(is_free) {
                page[free] = (probe.fingerprint << ENTRY_BITS | number).to_le_bytes();
            }
        }
    }
    pages
}
