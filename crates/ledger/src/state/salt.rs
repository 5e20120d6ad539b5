//! Hides the root of the balances. Headers are public, so anyone who knew the balances after one block
//! could otherwise try payments until the next root fits.
//!
//! The salt comes from the signatures of all transfers so far. No stranger can guess those, and every node has
//! them, so there is no secret to hand out.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tollway_protocol::{Hash, SignedTransfer, StateSummary, Version};

use super::{Hidden, Parts, State};

/// What a salted `balances_root` is the hash of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Salted {
    pub tree_root: Hash,
    pub salt: Hash,
}

impl Salted {
    /// The root of the tree of balances, in a state of any layout.
    pub fn tree_root(summary: &StateSummary, hidden: Option<&Hidden>) -> Hash {
        hidden.and_then(|hidden| hidden.salted).map_or(summary.balances_root, |it| it.tree_root)
    }
}

impl State {
    /// Completes the execution of a block of this version, which held `transfers`.
    pub fn salted_by<'a>(
        self,
        version: Version,
        transfers: impl IntoIterator<Item = &'a SignedTransfer>,
    ) -> Self {
        let Some(hidden) = self.0.hidden.filter(|_| version >= Version::SALTED) else {
            return self;
        };
        let start = |signed: &SignedTransfer| {
            u128::from_le_bytes(*signed.signature.0.first_chunk().expect("it has 64 bytes"))
        };
        let Some(sum) = transfers.into_iter().map(start).reduce(u128::wrapping_add) else {
            return self;
        };
        let salt = Hash::tagged("tollway/salt", &(self.salt().unwrap_or(Hash::ZERO), sum));
        let tree_root = Salted::tree_root(self.summary(), Some(&hidden));
        let hidden = Hidden { salted: Some(Salted { tree_root, salt }), ..hidden };
        let (keys, trees) = (self.0.genesis_keys.clone(), self.0.trees().map(Clone::clone));
        Self(Arc::new(Parts::of_trees(hidden.cover(self.0.summary), keys, Some(hidden), trees)))
    }

    pub(super) fn salt(&self) -> Option<Hash> {
        Some(self.0.hidden?.salted?.salt)
    }
}
