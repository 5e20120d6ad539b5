//! A state as chunks: the subtrees of the balances, then those of the keys opened since genesis.
//! Each is checked alone against the state's summary, so a false one shows which peer sent it.

use std::{fmt, sync::Arc};

use bytes::Bytes;
use tollway_protocol::{Hash, StateSummary, limits::LEAF_BALANCES};

use super::{Damaged, GenesisKeys, KEY_BYTES, LEAF_KEYS, Parts, State};
use crate::{
    limits::CHUNK_LEVELS,
    tree::{Excerpt, Leaf, Span, Tree},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadChunk {
    #[error("the bytes are not chunk {0} of this state")]
    Wrong(u32),
    #[error("chunk {0} is missing")]
    Missing(u32),
    #[error("the chunks do not make up this state")]
    Mismatch,
}

/// A chunk that has been checked.
#[derive(Clone)]
pub struct Chunk {
    number: u32,
    leaves: Vec<Leaf>,
}

/// Rebuilds the state that a trusted summary describes, from chunks of any origin.
#[derive(Clone)]
pub struct Restore {
    summary: StateSummary,
    genesis_keys: GenesisKeys,
}

/// How a state divides into chunks.
pub(super) struct Layout {
    pub balance_leaves: usize,
    pub key_leaves: usize,
}

enum Part {
    Balances(Span),
    Keys(Span),
}

impl State {
    pub fn chunks(&self) -> u32 {
        Layout::of(self.summary(), &self.0.genesis_keys).chunks()
    }

    /// The chunk is hashed afresh, so what was corrupted in memory is never passed on.
    ///
    /// A `number` beyond the last, which a peer may well ask for, gives no bytes.
    pub fn chunk(&self, number: u32) -> Result<Bytes, Damaged> {
        let Parts { summary, balances, genesis_keys, opened_keys } = &*self.0;
        let excerpt = match Layout::of(summary, genesis_keys).part(number) {
            Some(Part::Balances(span)) => balances.excerpt(span, summary.balances_root),
            Some(Part::Keys(span)) => opened_keys.excerpt(span, summary.keys_root),
            None => return Ok(Bytes::new()),
        };
        Ok(excerpt.ok_or(Damaged)?.encode().into())
    }
}

impl Restore {
    /// `genesis_keys` are as for [`State::genesis`].
    pub fn new(summary: StateSummary, genesis_keys: GenesisKeys) -> Self {
        Self { summary, genesis_keys }
    }

    pub fn chunks(&self) -> u32 {
        self.layout().chunks()
    }

    pub fn check(&self, number: u32, bytes: Bytes) -> Result<Chunk, BadChunk> {
        let excerpt = match self.layout().part(number) {
            Some(Part::Balances(span)) => Excerpt::decode(&bytes, span, self.summary.balances_root),
            Some(Part::Keys(span)) => Excerpt::decode(&bytes, span, self.summary.keys_root),
            None => None,
        };
        Ok(Chunk { number, leaves: excerpt.ok_or(BadChunk::Wrong(number))?.leaves })
    }

    /// Takes the chunks in any order.
    pub fn finish(&self, mut chunks: Vec<Chunk>) -> Result<State, BadChunk> {
        chunks.sort_unstable_by_key(|chunk| chunk.number);
        chunks.dedup_by_key(|chunk| chunk.number);
        let is_missing = |&at: &u32| chunks.get(at as usize).is_none_or(|chunk| chunk.number != at);
        if let Some(number) = (0..self.chunks()).find(is_missing) {
            return Err(BadChunk::Missing(number));
        }
        let layout = self.layout();
        let (balances, keys) = chunks.split_at(layout.balance_chunks());
        Ok(State(Arc::new(Parts {
            summary: self.summary,
            balances: join(balances, layout.balance_leaves, self.summary.balances_root)?,
            genesis_keys: self.genesis_keys.clone(),
            opened_keys: join(keys, layout.key_leaves, self.summary.keys_root)?,
        })))
    }

    fn layout(&self) -> Layout {
        Layout::of(&self.summary, &self.genesis_keys)
    }
}

/// Checks the root once more, since a chunk may have been checked against another state.
fn join(chunks: &[Chunk], count: usize, root: Hash) -> Result<Tree, BadChunk> {
    let leaves: Vec<&Leaf> = chunks.iter().flat_map(|chunk| &chunk.leaves).collect();
    let tree = Tree::build(leaves.len(), |index, leaf| *leaf = *leaves[index]);
    (leaves.len() == count && tree.root() == root).then_some(tree).ok_or(BadChunk::Mismatch)
}

impl Layout {
    pub fn of(summary: &StateSummary, genesis_keys: &[u8]) -> Self {
        let accounts = summary.accounts as usize;
        let opened = accounts.saturating_sub(genesis_keys.len() / KEY_BYTES);
        Self {
            balance_leaves: accounts.div_ceil(LEAF_BALANCES),
            key_leaves: opened.div_ceil(LEAF_KEYS),
        }
    }

    fn balance_chunks(&self) -> usize {
        Span::count(self.balance_leaves, CHUNK_LEVELS)
    }

    fn chunks(&self) -> u32 {
        (self.balance_chunks() + Span::count(self.key_leaves, CHUNK_LEVELS)) as u32
    }

    fn part(&self, number: u32) -> Option<Part> {
        let number = number as usize;
        match number.checked_sub(self.balance_chunks()) {
            None => Span::new(self.balance_leaves, CHUNK_LEVELS, number).map(Part::Balances),
            Some(number) => Span::new(self.key_leaves, CHUNK_LEVELS, number).map(Part::Keys),
        }
    }
}

impl fmt::Debug for Chunk {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Chunk({})", self.number)
    }
}
