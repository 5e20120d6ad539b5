//! A state as chunks: the subtrees of each of its trees in turn. Any hidden part is at the front of chunk 0.
//! Each is checked alone against the state's summary, so a false one shows which peer sent it.

use std::{
    fmt,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use tollway_protocol::{Hash, StateSummary, Version, encode, limits::LEAF_BALANCES};

use super::{Damaged, GenesisKeys, Hidden, KEY_BYTES, LEAF_KEYS, Parts, Profiles, State};
use crate::{
    limits::CHUNK_LEVELS,
    tree::{Excerpt, Leaf, Span, Tree},
};

/// 32 MB, which is work for every core. Any number gives the same tree.
const CHUNKS_JOINED_TOGETHER: usize = 64;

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
    needs_hidden: bool,
    /// If so, no other chunk can be checked before chunk 0.
    may_be_salted: bool,
    /// Known once chunk 0 has been checked.
    hidden: OnceLock<Hidden>,
}

/// The number of leaves and the root of each tree, in the order of [`Parts::trees`].
pub(super) struct Layout(pub [(usize, Hash); 4]);

impl Parts {
    pub(super) fn trees(&self) -> [&Tree; 4] {
        [&self.balances, &self.opened_keys, &self.profiles.heads, &self.profiles.cells]
    }

    /// The trees must have been checked against the layout.
    pub(super) fn of_trees(
        summary: StateSummary,
        genesis_keys: GenesisKeys,
        hidden: Option<Hidden>,
        [balances, opened_keys, heads, cells]: [Tree; 4],
    ) -> Self {
        let cell_count = hidden.map_or(0, |hidden| hidden.cell_count);
        let profiles = Profiles { heads, cells, cell_count };
        Self { summary, balances, genesis_keys, opened_keys, hidden, profiles }
    }

    fn layout(&self) -> Layout {
        Layout::of(&self.summary, &self.genesis_keys, self.hidden.as_ref())
    }
}

impl State {
    pub fn chunks(&self) -> u32 {
        self.0.layout().chunks()
    }

    /// The chunk is hashed afresh, so what was corrupted in memory is never passed on.
    ///
    /// A `number` beyond the last, which a peer may well ask for, gives no bytes.
    pub fn chunk(&self, number: u32) -> Result<Bytes, Damaged> {
        let Some((tree, span, root)) = self.0.layout().part(number) else {
            return Ok(Bytes::new());
        };
        let excerpt = self.0.trees()[tree].excerpt(span, root).ok_or(Damaged)?.encode();
        Ok(match self.0.hidden.filter(|_| number == 0) {
            Some(hidden) if hidden.hash() != self.summary().burn => return Err(Damaged),
            Some(hidden) => [encode(&hidden), excerpt].concat().into(),
            None => excerpt.into(),
        })
    }
}

impl Restore {
    /// `genesis_keys` are as for [`State::genesis`]. `version` is that of the summary's block, as far as is
    /// known. If it is too low, a liar can leave the profiles out: see [`State::has_layout_of`].
    pub fn new(summary: StateSummary, version: Version, genesis_keys: GenesisKeys) -> Self {
        let needs_hidden = Hidden::is_due(&summary, version);
        let may_be_salted = needs_hidden && version >= Version::SALTED;
        Self { summary, genesis_keys, needs_hidden, may_be_salted, hidden: OnceLock::new() }
    }

    /// How many chunks are known of. Once chunk 0 has been checked, that is all of them.
    pub fn chunks(&self) -> u32 {
        if self.may_be_salted && self.hidden.get().is_none() { 1 } else { self.layout().chunks() }
    }

    pub fn check(&self, number: u32, bytes: Bytes) -> Result<Chunk, BadChunk> {
        let (mut bytes, wrong) = (&bytes[..], BadChunk::Wrong(number));
        if number == 0 {
            match Hidden::take(&mut bytes, self.summary.burn) {
                Some(hidden) => _ = self.hidden.set(hidden),
                None if self.needs_hidden => return Err(wrong),
                None => {}
            }
        }
        let (_, span, root) = self.layout().part(number).ok_or(wrong)?;
        Ok(Chunk { number, leaves: Excerpt::decode(bytes, span, root).ok_or(wrong)?.leaves })
    }

    /// Takes the chunks in any order.
    pub fn finish(&self, mut chunks: Vec<Chunk>) -> Result<State, BadChunk> {
        chunks.sort_unstable_by_key(|chunk| chunk.number);
        chunks.dedup_by_key(|chunk| chunk.number);
        let is_missing = |&at: &u32| chunks.get(at as usize).is_none_or(|chunk| chunk.number != at);
        if let Some(number) = (0..self.chunks()).find(is_missing) {
            return Err(BadChunk::Missing(number));
        }
        let hidden = self.hidden.get().copied();
        if hidden.is_none() && self.needs_hidden {
            return Err(BadChunk::Mismatch);
        }
        let (mut trees, mut rest) = ([Tree::EMPTY; _], chunks.into_iter());
        for (tree, (leaves, root)) in trees.iter_mut().zip(self.layout().0) {
            *tree = join(rest.by_ref().take(Span::count(leaves, CHUNK_LEVELS)), leaves, root)?;
        }
        Ok(State(Arc::new(Parts::of_trees(self.summary, self.genesis_keys.clone(), hidden, trees))))
    }

    fn layout(&self) -> Layout {
        Layout::of(&self.summary, &self.genesis_keys, self.hidden.get())
    }
}

/// Checks the root once more, since a chunk may have been checked against another state.
///
/// It frees the chunks as it goes, or a restore would need twice the memory of its state.
fn join(
    mut chunks: impl Iterator<Item = Chunk>,
    count: usize,
    root: Hash,
) -> Result<Tree, BadChunk> {
    let mut tree = Tree::EMPTY;
    loop {
        let some = Vec::from_iter(chunks.by_ref().take(CHUNKS_JOINED_TOGETHER));
        if some.is_empty() {
            break;
        }
        let leaves: Vec<&Leaf> = some.iter().flat_map(|chunk| &chunk.leaves).collect();
        tree = tree.extended(leaves.len(), |index, leaf| *leaf = *leaves[index]);
    }
    (tree.leaves() == count && tree.root() == root).then_some(tree).ok_or(BadChunk::Mismatch)
}

impl Layout {
    pub fn of(summary: &StateSummary, genesis_keys: &[u8], hidden: Option<&Hidden>) -> Self {
        let accounts = summary.accounts as usize;
        let opened = accounts.saturating_sub(genesis_keys.len() / KEY_BYTES);
        let [heads, cells] = hidden.map_or([(0, Tree::EMPTY.root()); 2], Hidden::trees);
        let bare = hidden.map_or(*summary, |hidden| hidden.salted.uncover(*summary));
        Self([
            (accounts.div_ceil(LEAF_BALANCES), bare.balances_root),
            (opened.div_ceil(LEAF_KEYS), bare.keys_root),
            heads,
            cells,
        ])
    }

    fn chunks(&self) -> u32 {
        self.0.iter().map(|&(leaves, _)| Span::count(leaves, CHUNK_LEVELS) as u32).sum()
    }

    /// Which tree a chunk is of, which part of that, and the tree's root.
    fn part(&self, number: u32) -> Option<(usize, Span, Hash)> {
        let mut number = number as usize;
        for (tree, &(leaves, root)) in self.0.iter().enumerate() {
            if let Some(span) = Span::new(leaves, CHUNK_LEVELS, number) {
                return Some((tree, span, root));
            }
            number -= Span::count(leaves, CHUNK_LEVELS);
        }
        None
    }
}

impl fmt::Debug for Chunk {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Chunk({})", self.number)
    }
}
