//! A copy-on-write Merkle tree of 128-byte leaves, with four children to a branch.
//!
//! It is hashed as [`tollway_protocol::BalanceProof`] describes. An edit copies the paths that it
//! touches and shares the rest, so every earlier version stays whole for as long as someone has it.

mod edit;
mod excerpt;

use std::{hint::black_box, sync::Arc};

use tollway_protocol::{Hash, limits::BRANCH_CHILDREN};

pub use self::excerpt::{Excerpt, Span};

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
    Page(Arc<Page>),
    Branch(Arc<Branch>),
}

/// A branch of level 1 with its leaves inside it, which saves four fifths of the allocations.
#[derive(Clone)]
struct Page {
    hashes: Row,
    leaves: [Leaf; BRANCH_CHILDREN],
}

#[derive(Clone, Default)]
struct Branch {
    hashes: Row,
    children: [Node; BRANCH_CHILDREN],
}

impl Branch {
    /// Brings the children's reference counts into the cache, all at once.
    fn warm_children(&self) {
        for child in &self.children {
            black_box(match child {
                Node::Empty => 0,
                Node::Page(page) => Arc::strong_count(page),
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
        match &self.top {
            Node::Page(page) if self.leaves == 1 => Hash(page.hashes[0]),
            _ => self.top_hash,
        }
    }

    pub fn leaf(&self, index: usize) -> Option<&Leaf> {
        self.path(index).last().and_then(|(_, node)| self.leaf_in(node, index))
    }

    /// The leaf at each index. Going down a level at a time lets their cache misses overlap.
    pub fn each_leaf(&self, indexes: &[usize]) -> impl Iterator<Item = Option<&Leaf>> {
        let mut nodes = vec![&self.top; indexes.len()];
        for level in (2..=self.top_level()).rev() {
            for (node, &index) in nodes.iter_mut().zip(indexes) {
                if let Node::Branch(branch) = node {
                    *node = &branch.children[turn(index, level)];
                }
            }
        }
        nodes.into_iter().zip(indexes).map(|(node, &index)| self.leaf_in(node, index))
    }

    fn leaf_in<'a>(&self, node: &'a Node, index: usize) -> Option<&'a Leaf> {
        match node {
            Node::Page(page) if index < self.leaves => Some(&page.leaves[turn(index, 1)]),
            _ => None,
        }
    }

    /// The level of the top node. Leaves are level 0, but even a lone leaf lives in a page.
    fn top_level(&self) -> usize {
        depth(self.leaves).max(1)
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
fn width(level: usize) -> usize {
    1 << (level * BRANCH_CHILDREN.ilog2() as usize)
}

/// Which child of a node of this level leads to the leaf at `index`.
fn turn(index: usize, level: usize) -> usize {
    (index >> width(level - 1).ilog2()) % BRANCH_CHILDREN
}
