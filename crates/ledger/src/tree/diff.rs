//! The difference between two versions of a tree, whatever its leaves mean.
//!
//! The leaves end to end are a list of 64-bit words. For each word that differs, in order, a diff has two
//! varints: how many words were skipped before it, and the exclusive or of its two values.

use std::sync::Arc;

use bytes::Bytes;
use commonware_codec::{ReadExt, Write, varint::UInt};
use rayon::prelude::*;

use super::{Leaf, Node, Tree, tile::Tile, width};
use crate::{
    Damaged,
    limits::{PREFETCHED_TOGETHER, TASK_ITEMS_MIN},
};

const LEAF_WORDS: usize = size_of::<Leaf>() / size_of::<u64>();

/// The bits in which one word differs.
struct Flip {
    word: usize,
    bits: u64,
}

/// Two versions of a tile, and the index of its first leaf.
type TilePair<'a> = (usize, [&'a Tile; 2]);

impl Tree {
    /// What turns `earlier` into this tree, which has no fewer leaves. The bytes depend only on the leaves,
    /// and the time only on the nodes that the two do not share.
    pub fn diff(&self, earlier: &Self) -> Bytes {
        let mut pairs = Vec::new();
        let earlier_top = (earlier.top_level(), &earlier.top);
        unshared_tiles(0, (self.top_level(), &self.top), earlier_top, &mut pairs);
        let groups = pairs.par_chunks(PREFETCHED_TOGETHER);
        let flips: Vec<Vec<Flip>> =
            groups.with_min_len(TASK_ITEMS_MIN / PREFETCHED_TOGETHER).map(flips_in).collect();
        let (mut diff, mut next) = (Vec::new(), 0);
        for &Flip { word, bits } in flips.iter().flatten() {
            UInt((word - next) as u64).write(&mut diff);
            UInt(bits).write(&mut diff);
            next = word + 1;
        }
        diff.into()
    }

    /// This tree, grown to `leaves` and changed by `diff`. `None` if that is malformed or goes beyond them,
    /// or if a leaf that it changes is damaged. Each thread calls `give_way` between changes.
    pub fn patched(
        &self,
        leaves: usize,
        mut diff: Bytes,
        give_way: &(dyn Fn() + Sync),
    ) -> Option<Self> {
        let (mut flips, mut next) = (Vec::new(), 0);
        while !diff.is_empty() {
            let skipped = usize::try_from(UInt::<u64>::read(&mut diff).ok()?.0).ok()?;
            let word = skipped.checked_add(next).filter(|word| word / LEAF_WORDS < leaves)?;
            flips.push(Flip { word, bits: UInt::read(&mut diff).ok()?.0 });
            next = word + 1;
        }
        // A new leaf has to be hashed even if it is all zeros.
        flips.extend((self.leaves..leaves).map(|leaf| Flip { word: leaf * LEAF_WORDS, bits: 0 }));
        flips.sort_by_key(|flip| flip.word);
        let apply = |flip: &Flip, leaf: &mut Leaf| {
            give_way();
            let word = &mut leaf.as_chunks_mut().0[flip.word % LEAF_WORDS];
            *word = (u64::from_le_bytes(*word) ^ flip.bits).to_le_bytes();
            Ok::<_, Damaged>(())
        };
        self.edit(&flips, |flip| flip.word / LEAF_WORDS, apply).ok()
    }
}

/// Takes the nodes that begin at leaf `first` in two versions, each with its level. The earlier version's is
/// the lower of the two if the tree has grown since.
fn unshared_tiles<'a>(
    first: usize,
    (level, later): (usize, &'a Node),
    (earlier_level, earlier): (usize, &'a Node),
    pairs: &mut Vec<TilePair<'a>>,
) {
    match (later, earlier) {
        (Node::Empty, _) => {}
        (Node::Tile(tile), Node::Tile(other)) if Arc::ptr_eq(tile, other) => {}
        (Node::Branch(branch), Node::Branch(other)) if Arc::ptr_eq(branch, other) => {}
        (Node::Tile(tile), _) => pairs.push((first, [tile, earlier.tile()])),
        (Node::Branch(branch), _) => {
            for (turn, child) in branch.children.iter().enumerate() {
                let counterpart = match earlier {
                    Node::Branch(it) if earlier_level == level => (level - 1, &it.children[turn]),
                    _ if turn == 0 => (earlier_level, earlier),
                    _ => (level - 1, &Node::Empty),
                };
                let first = first + turn * width(level - 1);
                unshared_tiles(first, (level - 1, child), counterpart, pairs);
            }
        }
    }
}

fn flips_in(pairs: &[TilePair]) -> Vec<Flip> {
    let tiles = Vec::from_iter(pairs.iter().map(|&(_, tiles)| tiles));
    let mut flips = Vec::new();
    for (number, offset) in Tile::differing_leaves(&tiles) {
        let index = pairs[number].0 + offset;
        let [later, earlier] = tiles[number].map(|tile| tile.leaf(index).as_chunks().0);
        for (word, (later, earlier)) in (index * LEAF_WORDS..).zip(later.iter().zip(earlier)) {
            let bits = u64::from_le_bytes(*later) ^ u64::from_le_bytes(*earlier);
            if bits != 0 {
                flips.push(Flip { word, bits });
            }
        }
    }
    flips
}
