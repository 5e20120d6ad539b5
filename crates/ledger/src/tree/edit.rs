//! Changes many leaves at once. It goes a level at a time rather than a path at a time, so that the
//! processor can hash sixteen nodes together.

use std::sync::Arc;

use tollway_protocol::{Hash, limits::BRANCH_CHILDREN};

use super::{
    Branch, Leaf, Node, Row, Tree, depth,
    tile::{self, CellSet, Tile},
    turn,
};
use crate::{
    Damaged,
    limits::{PREFETCHED_TOGETHER, TASK_ITEMS_MIN},
    prefetch::prefetch,
};

impl Tree {
    /// A tree of this many leaves, each written by `fill` from its index.
    pub fn build(leaves: usize, fill: impl Fn(usize, &mut Leaf) + Sync) -> Self {
        Self::EMPTY.extended(leaves, fill)
    }

    /// The tree with so many more leaves. `fill` is given their numbers from 0.
    pub fn extended(&self, more: usize, fill: impl Fn(usize, &mut Leaf) + Sync) -> Self {
        let indexes: Vec<usize> = (self.leaves..self.leaves + more).collect();
        let write = |&index: &usize, leaf: &mut Leaf| {
            fill(index - self.leaves, leaf);
            Ok::<_, Damaged>(())
        };
        self.edit(&indexes, |&index| index, write).expect("a new leaf has no hash to differ from")
    }

    /// The tree after `apply` has made each change, in order, to the leaf that `leaf_of` gives.
    ///
    /// Indexes must not descend. The tree grows to hold them, and no new leaf may be skipped. The
    /// error is that of the first change to fail. A leaf is checked against its hash before it is
    /// changed, or the new hash would make the damage look valid.
    pub fn edit<C: Sync, E: Send + From<Damaged>>(
        &self,
        changes: &[C],
        leaf_of: impl Fn(&C) -> usize + Sync,
        apply: impl Fn(&C, &mut Leaf) -> Result<(), E> + Sync,
    ) -> Result<Self, E> {
        let mut tree = self.clone();
        let Some(last) = changes.last() else { return Ok(tree) };
        tree.leaves = self.leaves.max(leaf_of(last) + 1);
        for _ in self.top_level()..depth(tree.leaves) {
            let mut above = Branch::default();
            (above.hashes[0], above.children[0]) = (tree.top_hash.0, tree.top);
            tree.top_hash = Hash::of(&[above.hashes.as_flattened()]);
            tree.top = Node::Branch(Arc::new(above));
        }
        let level = tree.top_level();
        let top = vec![(&mut tree.top, changes)];
        tree.top_hash = Editor { leaf_of, apply }.rewrite(level, top)?[0];
        Ok(tree)
    }

    /// A leaf to change without updating the hashes above it.
    #[cfg(test)]
    pub fn leaf_unhashed(&mut self, index: usize) -> &mut Leaf {
        let node = (tile::LEVEL + 1..=self.top_level())
            .rev()
            .fold(&mut self.top, |node, level| &mut node.own_branch().children[turn(index, level)]);
        *node = Node::Tile(Arc::new(node.tile().copy(CellSet::changing_with([index]))));
        let Node::Tile(tile) = node else { unreachable!("it was just made") };
        Arc::get_mut(tile).expect("it was just made").leaf_mut(index)
    }
}

struct Editor<LeafOf, Apply> {
    leaf_of: LeafOf,
    apply: Apply,
}

/// Nodes of one level, each with the changes that fall under it.
type Front<'a, C> = Vec<(&'a mut Node, &'a [C])>;

impl<LeafOf: Sync, Apply: Sync> Editor<LeafOf, Apply> {
    /// Replaces each node by a changed copy, and returns their hashes.
    fn rewrite<C: Sync, E: Send + From<Damaged>>(
        &self,
        level: usize,
        mut front: Front<C>,
    ) -> Result<Vec<Hash>, E>
    where
        LeafOf: Fn(&C) -> usize,
        Apply: Fn(&C, &mut Leaf) -> Result<(), E>,
    {
        let changes: usize = front.iter().map(|(_, changes)| changes.len()).sum();
        if front.len() > 1 && changes >= 2 * TASK_ITEMS_MIN {
            let right = front.split_off(front.len() / 2);
            let halves = rayon::join(|| self.rewrite(level, front), || self.rewrite(level, right));
            return Ok([halves.0?, halves.1?].concat());
        }

        if level == tile::LEVEL {
            let mut hashes = Vec::with_capacity(front.len());
            for group in front.chunks_mut(PREFETCHED_TOGETHER) {
                hashes.extend(self.rewrite_tiles(group)?);
            }
            return Ok(hashes);
        }

        // The cache misses of plain reads overlap, and those of changes to reference counts do not.
        for (node, _) in &front {
            if let Node::Branch(branch) = node {
                branch.warm_children();
            }
        }
        let mut rows: Vec<&mut Row> = Vec::with_capacity(front.len());
        // For each child that changes, its parent's row and its slot in that row.
        let mut stale: Vec<(usize, usize)> = Vec::with_capacity(2 * front.len());
        let mut below: Front<C> = Vec::with_capacity(2 * front.len());
        for (node, changes) in front {
            let Branch { hashes, children } = node.own_branch();
            for (turn, child, changes) in self.deal(level, children, changes) {
                stale.push((rows.len(), turn));
                below.push((child, changes));
            }
            rows.push(hashes);
        }
        for ((row, turn), hash) in stale.into_iter().zip(self.rewrite(level - 1, below)?) {
            rows[row][turn] = hash.0;
        }
        Ok(Hash::of_each(&rows.iter().map(|row| row.as_flattened()).collect::<Vec<_>>()))
    }

    fn rewrite_tiles<C, E: From<Damaged>>(
        &self,
        group: &mut [(&mut Node, &[C])],
    ) -> Result<Vec<Hash>, E>
    where
        LeafOf: Fn(&C) -> usize,
        Apply: Fn(&C, &mut Leaf) -> Result<(), E>,
    {
        group.iter().for_each(|(node, _)| prefetch(node.tile()));
        let (mut leaves, mut shares, mut cell_sets) = (Vec::new(), Vec::new(), Vec::new());
        for (number, (node, changes)) in group.iter().enumerate() {
            let first = leaves.len();
            for share in changes.chunk_by(|one, next| (self.leaf_of)(one) == (self.leaf_of)(next)) {
                leaves.push((number, (self.leaf_of)(&share[0])));
                shares.push(share);
            }
            let changing = CellSet::changing_with(leaves[first..].iter().map(|&(_, index)| index));
            node.tile().prefetch_for_copy(changing);
            cell_sets.push(changing);
        }
        let copies = group.iter().zip(cell_sets).map(|((node, _), set)| node.tile().copy(set));
        let mut tiles: Vec<Tile> = copies.collect();
        let hashes = Tile::edit_each(&mut tiles, &leaves, |number, leaf| {
            shares[number].iter().try_for_each(|change| (self.apply)(change, leaf))
        })?;
        for ((node, _), tile) in group.iter_mut().zip(tiles) {
            **node = Node::Tile(Arc::new(tile));
        }
        Ok(hashes)
    }

    /// The children that `changes` fall under, each with its number and its share of them.
    fn deal<'a, C>(
        &self,
        level: usize,
        children: &'a mut [Node; BRANCH_CHILDREN],
        mut changes: &'a [C],
    ) -> impl Iterator<Item = (usize, &'a mut Node, &'a [C])>
    where
        LeafOf: Fn(&C) -> usize,
    {
        children.iter_mut().enumerate().filter_map(move |(number, child)| {
            let count = changes.partition_point(|c| turn((self.leaf_of)(c), level) <= number);
            let share = changes.split_off(..count)?;
            (count > 0).then_some((number, child, share))
        })
    }
}

impl Node {
    fn own_branch(&mut self) -> &mut Branch {
        if let Self::Empty = self {
            *self = Self::Branch(Arc::default());
        }
        let Self::Branch(branch) = self else { unreachable!("no tile is as high as a branch") };
        Arc::make_mut(branch)
    }
}
