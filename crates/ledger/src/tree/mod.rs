//! A copy-on-write Merkle tree of 128-byte leaves, with four children to a branch.
//!
//! It is hashed as [`tollway_protocol::BalanceProof`] describes. An edit copies the paths that it
//! touches and shares the rest, so every earlier version stays whole for as long as someone has it.

mod diff;
mod edit;
mod excerpt;
mod tile;

use std::{hint::black_box, sync::Arc};

use tollway_protocol::{Hash, limits::BRANCH_CHILDREN};

pub use self::excerpt::{Excerpt, Span};
use self::tile::Tile;

pub type Leaf = [u8; 128];

/// The hashes of a node's children, which end to end are what its own hash is taken of.
type Row = [[u8; 32]; BRANCH_CHILDREN];

#[derive(Clone)]
pub struct Tree {
    leaves: usize,
    top: Node,
    top_hash: Hash,
}

#[derive(Clone, Default)]
enum Node {
    #[default]
    Empty,
    Tile(Arc<Tile>),
    Branch(Arc<Branch>),
}

#[derive(Clone, Default)]
struct Branch {
    hashes: Row,
    children: [Node; BRANCH_CHILDREN],
}

impl Node {
    fn tile(&self) -> &Tile {
        match self {
            Self::Empty => &tile::EMPTY,
            Self::Tile(tile) => tile,
            Self::Branch(_) => unreachable!("no branch is as low as a tile"),
        }
    }
}

impl Branch {
    /// Brings the children's reference counts into the cache, all at once.
    fn warm_children(&self) {
        for child in &self.children {
            black_box(match child {
                Node::Empty => 0,
                Node::Tile(tile) => Arc::strong_count(tile),
                Node::Branch(branch) => Arc::strong_count(branch),
            });
        }
    }
}

impl Drop for Branch {
    fn drop(&mut self) {
        self.warm_children();
    }
}

impl Tree {
    pub const EMPTY: Self = Self { leaves: 0, top: Node::Empty, top_hash: Hash::ZERO };

    pub fn leaves(&self) -> usize {
        self.leaves
    }

    pub fn root(&self) -> Hash {
        let depth = depth(self.leaves);
        match &self.top {
            Node::Tile(tile) if depth < tile::LEVEL => Hash(tile.row(0, depth + 1)[0]),
            _ => self.top_hash,
        }
    }

    pub fn leaf(&self, index: usize) -> Option<&Leaf> {
        self.path(index).last().and_then(|(_, node)| self.leaf_in(node, index))
    }

    /// The leaf at each index. Going down a level at a time lets their cache misses overlap.
    pub fn each_leaf(&self, indexes: &[usize]) -> Vec<Option<&Leaf>> {
        let mut nodes = vec![&self.top; indexes.len()];
        for level in (tile::LEVEL + 1..=self.top_level()).rev() {
            for (node, &index) in nodes.iter_mut().zip(indexes) {
                if let Node::Branch(branch) = node {
                    *node = &branch.children[turn(index, level)];
                }
            }
        }
        nodes.iter().for_each(|node| node.tile().prefetch_for_lookup());
        nodes.into_iter().zip(indexes).map(|(node, &index)| self.leaf_in(node, index)).collect()
    }

    fn leaf_in<'a>(&self, node: &'a Node, index: usize) -> Option<&'a Leaf> {
        (index < self.leaves).then(|| node.tile().leaf(index))
    }

    /// The level of the top node. Leaves are level 0, but even a lone leaf lives in a tile.
    fn top_level(&self) -> usize {
        depth(self.leaves).max(tile::LEVEL)
    }

    /// The nodes above the leaf at `index`, from the top down, with their levels.
    fn path(&self, index: usize) -> impl Iterator<Item = (usize, &Node)> {
        let top = Some((self.top_level(), &self.top));
        std::iter::successors(top, move |&(level, node)| match node {
            Node::Branch(branch) => Some((level - 1, &branch.children[turn(index, level)])),
            _ => None,
        })
    }
}

/// The fewest levels of branches that hold this many leaves.
fn depth(leaves: usize) -> usize {
    leaves.next_power_of_two().ilog2().div_ceil(BRANCH_CHILDREN.ilog2()) as usize
}

/// How many leaves fit under a node of this level.
const fn width(level: usize) -> usize {
    1 << (level * BRANCH_CHILDREN.ilog2() as usize)
}

/// Which child of a node of this level leads to the leaf at `index`.
fn turn(index: usize, level: usize) -> usize {
    (index >> width(level - 1).ilog2()) % BRANCH_CHILDREN
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;
    use crate::Damaged;

    fn root_of(leaves: &[Leaf]) -> Hash {
        let mut level = leaves.as_flattened().to_vec();
        while level.len() > size_of::<Hash>() {
            level.resize(level.len().next_multiple_of(size_of::<Leaf>()), 0);
            level = level.chunks(size_of::<Leaf>()).flat_map(|node| Hash::of(&[node]).0).collect();
        }
        Hash(level.try_into().unwrap())
    }

    #[test]
    fn no_leaf_is_confirmed_whose_own_subtree_is_sound_but_in_the_wrong_place() {
        let mut tree =
            Tree::build(1000, |index, leaf| leaf[..8].copy_from_slice(&index.to_le_bytes()));
        let (root, indexes) = (tree.root(), [3, 70, 71, 999]);
        assert!(tree.confirmed_leaves(&indexes, root).is_some());
        let Node::Branch(top) = &mut tree.top else { panic!("it has several tiles") };
        let Node::Branch(lower) = &mut Arc::make_mut(top).children[0] else { panic!() };
        let lower = Arc::make_mut(lower);
        lower.children.swap(1, 2);
        let swapped = tree.clone();
        assert_eq!(swapped.confirmed_leaves(&indexes, root), None);
        assert!(swapped.confirmed_leaves(&[3, 999], root).is_some());
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]

        /// There are enough edits for most tiles' patches to fill up several times.
        #[test]
        fn every_version_keeps_its_own_leaves_root_and_proofs(
            first_size in prop_oneof![1..6_usize, 1..300_usize],
            edits in vec((vec(any::<usize>(), 0..20), 0..4_usize), 1..40),
        ) {
            let mut leaves: Vec<Leaf> = (0..first_size).map(|index| [index as u8; _]).collect();
            let mut tree = Tree::build(first_size, |index, leaf| *leaf = leaves[index]);
            let mut versions = vec![(tree.clone(), leaves.clone())];
            for (step, (picks, added)) in edits.into_iter().enumerate() {
                let mut indexes: Vec<usize> = picks.iter().map(|pick| pick % leaves.len()).collect();
                indexes.sort_unstable();
                indexes.extend(leaves.len()..leaves.len() + added);
                leaves.resize(leaves.len() + added, [0; _]);
                let change = |_: &usize, leaf: &mut Leaf| {
                    leaf[step] = leaf[step].wrapping_add(1);
                    Ok::<_, Damaged>(())
                };
                indexes.iter().try_for_each(|index| change(index, &mut leaves[*index]))?;
                tree = tree.edit(&indexes, |&index| index, change)?;
                versions.push((tree.clone(), leaves.clone()));
            }
            for (tree, leaves) in versions {
                prop_assert_eq!(tree.root(), root_of(&leaves));
                let indexes: Vec<usize> = (0..=leaves.len()).collect();
                let expected: Vec<_> = indexes.iter().map(|&index| leaves.get(index)).collect();
                prop_assert_eq!(tree.each_leaf(&indexes), expected);
                for step in [1, 7] {
                    let some = Vec::from_iter((0..leaves.len()).step_by(step));
                    let expected = Vec::from_iter(leaves.iter().copied().step_by(step));
                    prop_assert_eq!(tree.confirmed_leaves(&some, tree.root()), Some(expected));
                    prop_assert_eq!(tree.confirmed_leaves(&some, Hash([1; 32])), None);
                }
                prop_assert_eq!(tree.confirmed_leaves(&indexes, tree.root()), None);
                for (index, leaf) in leaves.iter().enumerate() {
                    let span = Span::new(leaves.len(), 0, index).unwrap();
                    prop_assert_eq!(tree.excerpt(span, tree.root()).unwrap().leaves, [*leaf]);
                }
            }
        }
    }
}
