//! The lowest three levels of the tree: 64 leaves, and the rows of hashes above them.
//!
//! Leaves and rows are the same size, and both are called cells here. They are numbered a level at a
//! time from the leaves up. Versions of a tile share a base, and each has its own patch of the cells
//! that have changed since. So an edit copies a few runs of memory, where a tree of pointers would
//! allocate every node on its path, and miss the cache for each sibling's reference count.

use bytes::Bytes;
use tollway_protocol::{Hash, limits::BRANCH_CHILDREN};

use super::{Leaf, width};
use crate::{Damaged, limits::PATCH_CELLS_MAX, prefetch::prefetch};

/// The level of a tile's top row.
pub const LEVEL: usize = 3;

const LEAVES: usize = width(LEVEL);

/// The leaves and the rows just above them. They fill one of the allocator's size classes exactly.
const LOWER_CELLS: usize = LEAVES + LEAVES / BRANCH_CHILDREN;

type Cell = Leaf;

const ZEROS: Cell = [0; _];

// In this order, so that a lookup finds all that it needs at the front.
#[repr(C)]
pub struct Tile {
    lower: Lower,
    /// Most edits change most of these rows, so they are never shared.
    upper: [Cell; BRANCH_CHILDREN + 1],
}

struct Lower {
    /// Every lower cell, end to end. Empty stands for all zeros.
    base: Bytes,
    patched: CellSet,
    /// What replaces each cell of `patched`, in ascending order.
    patch: Vec<Cell>,
}

/// A bit for each lower cell.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct CellSet(u128);

/// One cell of one tile in a list.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Place {
    tile: usize,
    cell: usize,
}

pub static EMPTY: Tile = Tile {
    lower: Lower { base: Bytes::new(), patched: CellSet(0), patch: Vec::new() },
    upper: [ZEROS; _],
};

impl Tile {
    /// Here and below, `index` is a leaf's in the whole tree.
    pub fn leaf(&self, index: usize) -> &Leaf {
        self.cell(index % LEAVES)
    }

    /// The row of this level that is above a leaf.
    pub fn row(&self, index: usize, level: usize) -> &[[u8; 32]] {
        self.cell((0..level).fold(index % LEAVES, |cell, _| parent(cell))).as_chunks().0
    }

    pub fn prefetch_for_lookup(&self) {
        prefetch(&self.lower);
    }

    /// Prefetches the lower cells that [`Self::copy`] will read, unless it reads them all.
    pub fn prefetch_for_copy(&self, changing: CellSet) {
        prefetch(&self.lower.patch[..]);
        let unpatched = CellSet(changing.0 & !self.lower.patched.0);
        unpatched.iter().for_each(|cell| prefetch(self.lower.in_base(cell)));
    }

    /// A copy that shares none of the `changing` cells.
    pub fn copy(&self, changing: CellSet) -> Self {
        let Self { lower: old, upper } = self;
        let mut patched = CellSet(old.patched.0 | changing.0);
        if patched.len() > PATCH_CELLS_MAX {
            patched = CellSet::ALL;
        }
        let mut old_patch = old.patch.iter();
        let mut patch = Vec::with_capacity(patched.len());
        patch.extend(patched.iter().map(|cell| match old.patched.contains(cell) {
            true => old_patch.next().expect("the patch has a cell for each bit"),
            false => old.in_base(cell),
        }));
        Self { lower: Lower { base: old.base.clone(), patched, patch }, upper: *upper }
    }

    /// Has `change` rewrite each of `leaves`, given its number in that list, and returns the tiles' new
    /// hashes. `leaves` are ascending pairs of a number in `tiles` and an index, with one or more for
    /// each tile, which was copied for them.
    pub fn edit_each<E: From<Damaged>>(
        tiles: &mut [Self],
        leaves: &[(usize, usize)],
        mut change: impl FnMut(usize, &mut Leaf) -> Result<(), E>,
    ) -> Result<Vec<Hash>, E> {
        let mut stale: Vec<Place> =
            leaves.iter().map(|&(tile, index)| Place { tile, cell: index % LEAVES }).collect();
        for (number, (place, found)) in stale.iter().zip(hash_each(tiles, &stale)).enumerate() {
            let tile = &mut tiles[place.tile];
            let recorded = Hash(*tile.hash_mut(place.cell));
            if recorded != found && recorded != Hash::ZERO {
                return Err(Damaged.into());
            }
            change(number, tile.cell_mut(place.cell))?;
        }
        for _ in 0..LEVEL {
            let hashes = hash_each(tiles, &stale);
            for (place, hash) in stale.iter_mut().zip(hashes) {
                *tiles[place.tile].hash_mut(place.cell) = hash.0;
                place.cell = parent(place.cell);
            }
            stale.dedup();
        }
        tiles.iter_mut().for_each(|tile| tile.lower.rebase_if_all_patched());
        Ok(hash_each(tiles, &stale))
    }

    /// The leaves whose hashes differ within each pair of tiles, as ascending pairs of a number in `pairs` and
    /// an index in the tile. Going down a level at a time lets their cache misses overlap.
    pub fn differing_leaves(pairs: &[[&Self; 2]]) -> Vec<(usize, usize)> {
        pairs.as_flattened().iter().for_each(|&tile| prefetch(tile));
        let top = LOWER_CELLS + BRANCH_CHILDREN;
        let mut differing = Vec::from_iter((0..pairs.len()).map(|pair| (pair, top)));
        for _ in 0..LEVEL {
            for (pair, cell) in std::mem::take(&mut differing) {
                let [one, other] = pairs[pair].map(|tile| tile.cell(cell).as_chunks::<32>().0);
                for turn in (0..BRANCH_CHILDREN).filter(|&turn| one[turn] != other[turn]) {
                    let child = (cell - LEAVES) * BRANCH_CHILDREN + turn;
                    pairs[pair].iter().for_each(|tile| prefetch(tile.cell(child)));
                    differing.push((pair, child));
                }
            }
        }
        differing
    }

    #[cfg(test)]
    pub fn leaf_mut(&mut self, index: usize) -> &mut Leaf {
        self.cell_mut(index % LEAVES)
    }

    fn cell(&self, cell: usize) -> &Cell {
        let Self { lower, upper } = self;
        if cell >= LOWER_CELLS {
            &upper[cell - LOWER_CELLS]
        } else if lower.patched.contains(cell) {
            &lower.patch[lower.patched.count_below(cell)]
        } else {
            lower.in_base(cell)
        }
    }

    fn cell_mut(&mut self, cell: usize) -> &mut Cell {
        let Self { lower, upper } = self;
        if cell >= LOWER_CELLS {
            return &mut upper[cell - LOWER_CELLS];
        }
        assert!(lower.patched.contains(cell), "the tile was copied for this cell");
        &mut lower.patch[lower.patched.count_below(cell)]
    }

    /// Where a cell's parent records its hash.
    fn hash_mut(&mut self, cell: usize) -> &mut [u8; 32] {
        &mut self.cell_mut(parent(cell)).as_chunks_mut().0[cell % BRANCH_CHILDREN]
    }
}

impl Lower {
    fn in_base(&self, cell: usize) -> &Cell {
        self.base.as_chunks().0.get(cell).unwrap_or(&ZEROS)
    }

    fn rebase_if_all_patched(&mut self) {
        if self.patched == CellSet::ALL {
            self.base = std::mem::take(&mut self.patch).into_flattened().into();
            self.patched = CellSet(0);
        }
    }
}

impl CellSet {
    const ALL: Self = Self((1 << LOWER_CELLS) - 1);

    /// The lower cells that change along with the leaves at these indexes.
    pub fn changing_with(indexes: impl IntoIterator<Item = usize>) -> Self {
        let leaves = indexes.into_iter().map(|index| index % LEAVES);
        Self(leaves.fold(0, |set, leaf| set | 1 << leaf | 1 << parent(leaf)))
    }

    fn contains(self, cell: usize) -> bool {
        self.0 >> cell & 1 == 1
    }

    fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    fn count_below(self, cell: usize) -> usize {
        Self(self.0 & ((1 << cell) - 1)).len()
    }

    fn iter(mut self) -> impl Iterator<Item = usize> {
        (0..self.len()).map(move |_| {
            let lowest = self.0.trailing_zeros();
            self.0 &= self.0 - 1;
            lowest as usize
        })
    }
}

fn parent(cell: usize) -> usize {
    LEAVES + cell / BRANCH_CHILDREN
}

fn hash_each(tiles: &[Tile], places: &[Place]) -> Vec<Hash> {
    Hash::of_each(
        &places.iter().map(|place| tiles[place.tile].cell(place.cell)).collect::<Vec<_>>(),
    )
}
