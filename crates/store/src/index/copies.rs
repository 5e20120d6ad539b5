//! Further copies of blocks and commits, as when a backup's files have joined those of a newer log.
//! A read tries each, so that a damaged one hides no other.

use std::{collections::BTreeSet, ops::Range};

use tollway_protocol::{Hash, Height};

use crate::record::Address;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum CopyOf {
    Block,
    BareCommit,
    FinalizedCommit,
}

type Key = (Height, Hash, CopyOf, Address);

/// The records whose place in the index a later one has taken.
#[derive(Default)]
pub struct Copies(BTreeSet<Key>);

impl Copies {
    pub fn add(&mut self, height: Height, block: Hash, kind: CopyOf, address: Address) {
        self.0.insert((height, block, kind, address));
    }

    /// `first`, and then the others of these kinds.
    pub fn after(
        &self,
        first: Address,
        height: Height,
        block: Hash,
        kinds: &[CopyOf],
    ) -> Vec<Address> {
        let others =
            self.0.range(keys(height..height.next())).filter(|(_, hash, kind, address)| {
                *hash == block && kinds.contains(kind) && *address != first
            });
        [first].into_iter().chain(others.map(|&(.., address)| address)).collect()
    }

    pub fn segments(&self, heights: Range<Height>) -> impl Iterator<Item = u32> {
        self.0.range(keys(heights)).map(|(.., address)| address.segment)
    }

    pub fn forget(&mut self, heights: Range<Height>) {
        self.0.extract_if(keys(heights), |_| true).for_each(drop);
    }
}

fn keys(heights: Range<Height>) -> Range<Key> {
    let lowest =
        |height| (height, Hash::ZERO, CopyOf::Block, Address { segment: 0, offset: 0, length: 0 });
    lowest(heights.start)..lowest(heights.end)
}
