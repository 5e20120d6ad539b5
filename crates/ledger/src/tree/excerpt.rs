//! The leaves of one subtree, with the hashes that tie them to the root. A balance's proof is an
//! excerpt of one leaf, and a snapshot's chunk is one of thousands.

use tollway_protocol::{Hash, limits::BRANCH_CHILDREN};

use super::{Leaf, Node, Row, Tree, depth, turn, width};

type Siblings = [Hash; BRANCH_CHILDREN - 1];

/// Names one subtree.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span {
    /// The index of its first leaf.
    first: usize,
    leaves: usize,
    level: usize,
    /// That of the whole tree.
    depth: usize,
}

pub struct Excerpt {
    pub leaves: Vec<Leaf>,
    /// At each level from the subtree's top up, the other children in order.
    pub siblings: Vec<Siblings>,
}

impl Span {
    /// How many subtrees of this level a tree of `leaves` has.
    pub fn count(leaves: usize, level: usize) -> usize {
        leaves.div_ceil(width(level))
    }

    /// The subtree with this `number` among those, if there is one.
    pub fn new(leaves: usize, level: usize, number: usize) -> Option<Self> {
        let (first, depth) = (number * width(level), depth(leaves));
        let leaves = leaves.checked_sub(first).filter(|&rest| rest > 0)?.min(width(level));
        Some(Self { first, leaves, level: level.min(depth), depth })
    }
}

impl Tree {
    /// `None` if what memory holds no longer hashes to `root`.
    pub fn excerpt(&self, span: Span, root: Hash) -> Option<Excerpt> {
        let indexes = span.first..span.first + span.leaves;
        let leaves = indexes.map(|index| self.leaf(index).copied()).collect::<Option<_>>()?;
        let mut siblings = Vec::new();
        let mut add = |level, row: &[[u8; 32]]| {
            if level > span.level && level <= span.depth {
                let own = turn(span.first, level);
                siblings.push(std::array::from_fn(|at| Hash(row[at + usize::from(at >= own)])));
            }
        };
        for (level, node) in self.path(span.first) {
            match node {
                Node::Empty => return None,
                Node::Branch(branch) => add(level, &branch.hashes),
                Node::Tile(tile) => {
                    (1..=level).rev().for_each(|level| add(level, tile.row(span.first, level)));
                }
            }
        }
        siblings.reverse();
        Some(Excerpt { leaves, siblings }).filter(|excerpt| excerpt.root(span) == root)
    }

    /// Copies of the leaves at `indexes`, which ascend. `None` unless all exist and hash to `root`.
    ///
    /// It is several times quicker than an excerpt of each. Going down a level at a time lets the cache misses
    /// overlap, a row that paths share is hashed once, and no hash waits for another.
    pub fn confirmed_leaves(&self, indexes: &[usize], root: Hash) -> Option<Vec<Leaf>> {
        let mut paths = vec![(&self.top, root); indexes.len()];
        let (mut cells, mut recorded) = (Vec::new(), Vec::new());
        for level in (1..=depth(self.leaves)).rev() {
            let mut last_row = None;
            for ((node, hash), &index) in paths.iter_mut().zip(indexes) {
                let row = match *node {
                    Node::Empty => return None,
                    Node::Tile(tile) => tile.row(index, level),
                    Node::Branch(branch) => {
                        *node = &branch.children[turn(index, level)];
                        &branch.hashes
                    }
                };
                if last_row.replace(index / width(level)) != Some(index / width(level)) {
                    cells.push(row.as_flattened());
                    recorded.push(*hash);
                }
                *hash = Hash(row[turn(index, level)]);
            }
        }
        let copy = |((node, _), &index): (&(&Node, _), _)| self.leaf_in(node, index).copied();
        let leaves: Vec<Leaf> = paths.iter().zip(indexes).map(copy).collect::<Option<_>>()?;
        cells.extend(leaves.iter().map(Leaf::as_slice));
        recorded.extend(paths.iter().map(|(_, hash)| *hash));
        (Hash::of_each(&cells) == recorded).then_some(leaves)
    }
}

impl Excerpt {
    /// The leaves and then the siblings, end to end. The span says how many there are of each.
    pub fn encode(&self) -> Vec<u8> {
        let siblings: Vec<u8> = self.siblings.iter().flatten().flat_map(|hash| hash.0).collect();
        [self.leaves.as_flattened(), &siblings].concat()
    }

    /// `None` unless `bytes` are this span of the tree with this `root`.
    pub fn decode(bytes: &[u8], span: Span, root: Hash) -> Option<Self> {
        let (leaves, siblings) = bytes.split_at_checked(span.leaves * size_of::<Leaf>())?;
        if siblings.len() != (span.depth - span.level) * size_of::<Siblings>() {
            return None;
        }
        let siblings = siblings.as_chunks().0.as_chunks().0.iter().map(|level| level.map(Hash));
        let excerpt = Self { leaves: leaves.as_chunks().0.to_vec(), siblings: siblings.collect() };
        Some(excerpt).filter(|excerpt| excerpt.root(span) == root)
    }

    fn root(&self, span: Span) -> Hash {
        let mut hashes = Hash::of_each(&self.leaves);
        for _ in 0..span.level {
            let rows: Vec<Row> = hashes.chunks(BRANCH_CHILDREN).map(row).collect();
            hashes = Hash::of_each(&rows.iter().map(|row| row.as_flattened()).collect::<Vec<_>>());
        }
        (span.level + 1..).zip(&self.siblings).fold(hashes[0], |hash, (level, siblings)| {
            let mut children = siblings.to_vec();
            children.insert(turn(span.first, level), hash);
            Hash::of(&[row(&children).as_flattened()])
        })
    }
}

fn row(children: &[Hash]) -> Row {
    std::array::from_fn(|at| children.get(at).unwrap_or(&Hash::ZERO).0)
}
