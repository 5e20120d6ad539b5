//! The binary Merkle tree over a batch's transfers and over a block's entries.
//!
//! Neighbours are hashed in pairs, and an odd one out moves up unchanged. Whoever checks a proof
//! learns the number of leaves from the same place as the root, so the shape is never in doubt and
//! leaves need no tag to tell them from branches.

use std::collections::BTreeMap;

use crate::Hash;

#[derive(Clone, Debug)]
pub struct Tree {
    /// The leaves first, the root last.
    levels: Vec<Vec<Hash>>,
}

impl Tree {
    pub fn new(leaves: Vec<Hash>) -> Self {
        Self { levels: vec![leaves] }.rehashed_from(0)
    }

    /// The tree of these leaves and then `more`. It hashes only the branches that change.
    pub fn extended(&self, more: Vec<Hash>) -> Self {
        let mut tree = self.clone();
        tree.levels[0].extend(more);
        tree.rehashed_from(self.leaves().len())
    }

    /// The branches above the first `unchanged` leaves are right, and the others may be wrong or missing.
    fn rehashed_from(mut self, mut unchanged: usize) -> Self {
        let mut earlier = self.levels.split_off(1).into_iter();
        while let Some(level) = self.levels.last().filter(|level| level.len() > 1) {
            unchanged /= 2;
            let (pairs, odd) = level[2 * unchanged..].as_chunks::<2>();
            let pairs: Vec<[[u8; 32]; 2]> = pairs.iter().map(|[l, r]| [l.0, r.0]).collect();
            let pairs: Vec<&[u8]> = pairs.iter().map(|pair| pair.as_flattened()).collect();
            let mut above = Hash::of_each(&pairs);
            if let Some(kept) = earlier.next() {
                above.splice(..0, kept[..unchanged].iter().copied());
            }
            above.extend(odd);
            self.levels.push(above);
        }
        self
    }

    pub fn leaves(&self) -> &[Hash] {
        &self.levels[0]
    }

    pub fn root(&self) -> Hash {
        let top = self.levels.last().and_then(|level| level.first());
        top.copied().unwrap_or(Hash::ZERO)
    }

    /// The hashes that lead from the leaves at `indexes`, which ascend, to the root.
    pub fn prove(&self, indexes: impl IntoIterator<Item = usize>) -> Vec<Hash> {
        let mut known: Vec<usize> = indexes.into_iter().collect();
        let mut siblings = Vec::new();
        for level in &self.levels {
            let pairs = known.chunk_by(|left, right| left / 2 == right / 2);
            let alone = pairs.clone().filter(|pair| pair.len() == 1);
            siblings.extend(alone.filter_map(|pair| level.get(pair[0] ^ 1)));
            known = pairs.map(|pair| pair[0] / 2).collect();
        }
        siblings
    }
}

/// The root of a tree of `width` leaves that holds `known`, given what [`Tree::prove`] returned.
///
/// `None` unless the indexes ascend within the tree and the siblings are exactly as many as needed.
pub fn root_from(width: usize, known: Vec<(usize, Hash)>, siblings: &[Hash]) -> Option<Hash> {
    climb(width, known, siblings, |_, _| {})
}

/// The part of a tree that a proof of many leaves shows, from which each can be proved alone.
pub(crate) struct Paths {
    levels: u32,
    pairs: BTreeMap<Pair, [Hash; 2]>,
}

/// Two neighbours' level, and the index of their parent.
type Pair = (u32, usize);

impl Paths {
    pub fn new(width: usize, known: Vec<(usize, Hash)>, siblings: &[Hash]) -> Option<Self> {
        let mut pairs = BTreeMap::new();
        climb(width, known, siblings, |pair, hashes| _ = pairs.insert(pair, hashes))?;
        Some(Self { levels: width.next_power_of_two().ilog2(), pairs })
    }

    pub fn prove(&self, leaf: usize) -> Vec<Hash> {
        let sibling = |level: u32| {
            let index = leaf >> level;
            Some(self.pairs.get(&(level, index / 2))?[1 - index % 2])
        };
        (0..self.levels).filter_map(sibling).collect()
    }
}

/// Shows `visit` every pair that it hashes on the way to the root.
fn climb(
    mut width: usize,
    mut known: Vec<(usize, Hash)>,
    siblings: &[Hash],
    mut visit: impl FnMut(Pair, [Hash; 2]),
) -> Option<Hash> {
    if !known.is_sorted_by(|left, right| left.0 < right.0) || known.last()?.0 >= width {
        return None;
    }
    let (mut siblings, mut level) = (siblings.iter(), 0);
    while width > 1 {
        let pairs = known.chunk_by(|left, right| left.0 / 2 == right.0 / 2);
        let above = pairs.map(|pair| {
            let (index, hash) = &pair[0];
            let mut join = |left: &Hash, right: &Hash| {
                visit((level, index / 2), [*left, *right]);
                Hash::of(&[&left.0, &right.0])
            };
            let parent = match pair.get(1) {
                Some((_, right)) => join(hash, right),
                None if index ^ 1 >= width => *hash,
                None if index % 2 == 0 => join(hash, siblings.next()?),
                None => join(siblings.next()?, hash),
            };
            Some((index / 2, parent))
        });
        known = above.collect::<Option<_>>()?;
        (width, level) = (width.div_ceil(2), level + 1);
    }
    siblings.next().is_none().then_some(known[0].1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tree_that_is_extended_is_the_tree_of_all_its_leaves() {
        let leaves = Vec::from_iter((0..40_u8).map(|leaf| Hash::of(&[&[leaf]])));
        for all in 0..=leaves.len() {
            for first in 0..=all {
                let tree = Tree::new(leaves[..first].to_vec());
                let extended = tree.extended(leaves[first..all].to_vec());
                assert_eq!(extended.levels, Tree::new(leaves[..all].to_vec()).levels);
            }
        }
    }
}
