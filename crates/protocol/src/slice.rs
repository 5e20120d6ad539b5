//! A slice: the first entries of a block, committed before the block is whole.
//!
//! Its header has the block's height, parent, time and carried state. Each slice holds all that the last one
//! did, and so does the whole block, which *closes* them. So a position in a slice never changes.

use std::{ops::Deref, sync::Arc};

use crate::{
    Batch, Block, CompactBlock, Hash, Header, Malformed, Prefix,
    limits::{BLOCK_TRANSFERS_MAX, SLICES},
};

/// A slice's number is the top byte of its header's count of transfers.
const NUMBER_SHIFT: u32 = 24;
const _: () = assert!(BLOCK_TRANSFERS_MAX < 1 << NUMBER_SHIFT);

impl Header {
    /// The slice's number, from 1. `None` for a whole block.
    pub fn slice(&self) -> Option<u8> {
        Some((self.transfers >> NUMBER_SHIFT) as u8).filter(|&number| number > 0)
    }

    pub fn is_slice(&self) -> bool {
        self.slice().is_some()
    }

    /// How many transfers it commits to.
    pub fn count(&self) -> u32 {
        self.transfers & ((1 << NUMBER_SHIFT) - 1)
    }
}

/// What a slice's header has for the root of its lanes' tips. So no program that knows only whole blocks
/// finds it whole, and no path proves an epoch's mark by it.
pub(crate) fn open_root(lanes_root: Hash) -> Hash {
    Hash::tagged("tollway/open", &lanes_root)
}

#[derive(Debug)]
pub struct Slice(Prefix);

impl Slice {
    /// As [`Block::new`]. It refuses a whole block.
    pub fn new(compact: CompactBlock, batches: Vec<Arc<Batch>>) -> Result<Self, Malformed> {
        if !compact.header.is_slice() {
            return Err(Malformed("slice"));
        }
        Prefix::new(compact, batches).map(Self)
    }

    /// The slice with this number that holds what `so_far` does.
    pub fn of(so_far: Block, number: u8) -> Self {
        assert!((1..SLICES).contains(&number), "no slice has that number");
        Self(so_far.0.relabelled(|header| {
            header.transfers |= u32::from(number) << NUMBER_SHIFT;
            header.lanes_root = open_root(header.lanes_root);
        }))
    }

    pub fn number(&self) -> u8 {
        self.header().slice().expect("it was checked")
    }

    /// Whether `later` is this slice, a later one of the same block, or that block.
    pub fn is_prefix_of(&self, later: &CompactBlock) -> bool {
        let shared = |header: &Header| (header.height, header.parent, header.time, header.carried);
        shared(self.header()) == shared(&later.header)
            && later.entries.starts_with(&self.compact().entries)
    }
}

impl Deref for Slice {
    type Target = Prefix;

    fn deref(&self) -> &Prefix {
        &self.0
    }
}

/// What the validators vote on in one view.
#[derive(Clone, Debug)]
pub enum Proposed {
    Whole(Arc<Block>),
    Slice(Arc<Slice>),
}

impl Proposed {
    /// Whichever the header says that it is.
    pub fn new(compact: CompactBlock, batches: Vec<Arc<Batch>>) -> Result<Self, Malformed> {
        if compact.header.is_slice() {
            Slice::new(compact, batches).map(|slice| Self::Slice(slice.into()))
        } else {
            Block::new(compact, batches).map(|block| Self::Whole(block.into()))
        }
    }

    pub fn into_whole(self) -> Option<Arc<Block>> {
        if let Self::Whole(block) = self { Some(block) } else { None }
    }

    pub fn into_slice(self) -> Option<Arc<Slice>> {
        if let Self::Slice(slice) = self { Some(slice) } else { None }
    }
}

impl Deref for Proposed {
    type Target = Prefix;

    fn deref(&self) -> &Prefix {
        match self {
            Self::Whole(block) => block,
            Self::Slice(slice) => slice,
        }
    }
}
