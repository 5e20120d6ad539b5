//! Changes many leaves at once. It goes a level at a time rather than a path at a time, so that the
//! processor can hash sixteen nodes together.

use std::{hint::black_box, sync::Arc};

use tollway_protocol::{Hash, limits::BRANCH_CHILDREN};

use super::{Branch, Leaf, Node, Page, Row, Tree, depth, turn};
use crate::{Damaged, limits::TASK_ITEMS_MIN};

const CACHE_LINE_BYTES: usize = 64;

impl Tree {
    /// A tree of this many leaves, each written by `fill` from its index.
    pub fn build(leaves: usize, fill: impl Fn(usize, &mut Leaf) + Sync) -> Self {
        let indexes: Vec<usize> = (0..leaves).collect();
        let write = |&index: &usize, leaf: &mut Leaf| {
            fill(index, leaf);
            Ok::<_, Damaged>(())
        };
        Self::EMPTY
            .edit(&indexes, |&index| index, write)
            .expect("an empty tree has no leaf to damage")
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
        let page = (2..=self.top_level())
            .rev()
            .fold(&mut self.top, |node, level| &mut node.own_branch().children[turn(index, level)]);
        &mut page.own_page().leaves[turn(index, 1)]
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

        front.iter().for_each(|(node, _)| node.warm());
        let mut rows: Vec<&mut Row> = Vec::with_capacity(front.len());
        // For each child that changes, its parent's row and its slot in that row.
        let mut stale: Vec<(usize, usize)> = Vec::with_capacity(2 * front.len());
        let hashes = if level == 1 {
            let mut changed: Vec<&mut Leaf> = Vec::with_capacity(2 * front.len());
            let mut shares: Vec<&[C]> = Vec::with_capacity(2 * front.len());
            for (node, changes) in front {
                let Page { hashes, leaves } = node.own_page();
                for (turn, leaf, changes) in self.deal(level, leaves, changes) {
                    stale.push((rows.len(), turn));
                    changed.push(leaf);
                    shares.push(changes);
                }
                rows.push(hashes);
            }
            let recorded = stale.iter().map(|&(row, turn)| Hash(rows[row][turn]));
            let is_sound = |(recorded, found)| recorded == found || recorded == Hash::ZERO;
            if !recorded.zip(Hash::of_each(&changed)).all(is_sound) {
                return Err(Damaged.into());
            }
            for (leaf, changes) in changed.iter_mut().zip(shares) {
                changes.iter().try_for_each(|change| (self.apply)(change, leaf))?;
            }
            Hash::of_each(&changed)
        } else {
            let mut below: Front<C> = Vec::with_capacity(2 * front.len());
            for (node, changes) in front {
                let Branch { hashes, children } = node.own_branch();
                for (turn, child, changes) in self.deal(level, children, changes) {
                    stale.push((rows.len(), turn));
                    below.push((child, changes));
                }
                rows.push(hashes);
            }
            self.rewrite(level - 1, below)?
        };
        for ((row, turn), hash) in stale.into_iter().zip(hashes) {
            rows[row][turn] = hash.0;
        }
        Ok(Hash::of_each(&rows.iter().map(|row| row.as_flattened()).collect::<Vec<_>>()))
    }

    /// The children that `changes` fall under, each with its number and its share of them.
    fn deal<'a, Child, C>(
        &self,
        level: usize,
        children: &'a mut [Child; BRANCH_CHILDREN],
        mut changes: &'a [C],
    ) -> impl Iterator<Item = (usize, &'a mut Child, &'a [C])>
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
    /// Prefetches all that copying this node will touch. The cache misses of plain reads overlap,
    /// whereas those of atomic changes to reference counts come one after another.
    fn warm(&self) {
        match self {
            Self::Empty => {}
            Self::Page(page) => {
                let lines = page.leaves.as_flattened().iter().step_by(CACHE_LINE_BYTES);
                lines.for_each(|&byte| _ = black_box(byte));
            }
            Self::Branch(branch) => branch.warm_children(),
        }
    }

    fn own_page(&mut self) -> &mut Page {
        if let Self::Empty = self {
            let leaves = [[0; size_of::<Leaf>()]; BRANCH_CHILDREN];
            *self = Self::Page(Arc::new(Page { hashes: Row::default(), leaves }));
        }
        let Self::Page(page) = self else { unreachable!("level 1 holds only pages") };
        Arc::make_mut(page)
    }

    fn own_branch(&mut self) -> &mut Branch {
        if let Self::Empty = self {
            *self = Self::Branch(Arc::default());
        }
        let Self::Branch(branch) = self else { unreachable!("only level 1 holds pages") };
        Arc::make_mut(branch)
    }
}
