//! The trees of balances and of keys, built from their description in `docs/wire.md`.

use tollway_protocol::{
    Amount, Hash, PublicKey,
    limits::{BRANCH_CHILDREN, LEAF_BALANCES},
};

/// The leaves first, the root last.
#[derive(Default)]
pub struct BalanceTree(Vec<Vec<Hash>>);

pub fn balances_root(balances: &[Amount]) -> Hash {
    BalanceTree::default().update(balances, 0..balances.len())
}

/// Of the accounts opened since genesis. A leaf of keys has the shape of a branch.
pub fn keys_root(keys: &[PublicKey]) -> Hash {
    let mut level = Vec::from_iter(keys.iter().map(|key| Hash(key.0)));
    loop {
        level = level.chunks(BRANCH_CHILDREN).map(branch).collect();
        if level.len() <= 1 {
            return level.pop().unwrap_or(Hash::ZERO);
        }
    }
}

impl BalanceTree {
    /// The root, given every account that has changed or opened since the last call.
    pub fn update(&mut self, balances: &[Amount], changed: impl Iterator<Item = usize>) -> Hash {
        let mut stale: Vec<usize> = changed.map(|account| account / LEAF_BALANCES).collect();
        stale.sort_unstable();
        let mut width = balances.len().div_ceil(LEAF_BALANCES).max(1);
        for depth in 0.. {
            if self.0.len() == depth {
                self.0.push(Vec::new());
            }
            self.0[depth].resize(width, Hash::ZERO);
            stale.dedup();
            for index in &mut stale {
                self.0[depth][*index] = match depth.checked_sub(1) {
                    None => leaf(&balances[*index * LEAF_BALANCES..]),
                    Some(below) => branch(&self.0[below][*index * BRANCH_CHILDREN..]),
                };
                *index /= BRANCH_CHILDREN;
            }
            if width == 1 {
                break;
            }
            width = width.div_ceil(BRANCH_CHILDREN);
        }
        self.0[self.0.len() - 1][0]
    }
}

fn leaf(balances: &[Amount]) -> Hash {
    let padded: [_; LEAF_BALANCES] =
        std::array::from_fn(|index| balances.get(index).map_or(0, |b| b.0).to_le_bytes());
    Hash::of(&[padded.as_flattened()])
}

fn branch(children: &[Hash]) -> Hash {
    let padded: [_; BRANCH_CHILDREN] =
        std::array::from_fn(|index| children.get(index).unwrap_or(&Hash::ZERO).0);
    Hash::of(&[padded.as_flattened()])
}
