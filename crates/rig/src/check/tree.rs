//! The tree of balances, built from its description beside `BalanceProof`.

use tollway_protocol::{
    Amount, Hash,
    limits::{BRANCH_CHILDREN, LEAF_BALANCES},
};

/// The leaves first, the root last.
#[derive(Default)]
pub struct BalanceTree(Vec<Vec<Hash>>);

pub fn balances_root(balances: &[Amount]) -> Hash {
    BalanceTree::default().update(balances, 0..balances.len())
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
