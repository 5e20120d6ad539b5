//! Hides the roots of the balances and the keys. Headers are public, so anyone who knew the state after one
//! block could otherwise try payments, or known keys for new accounts, until the next root fits.
//!
//! The salt comes from the signatures of all transfers so far. No stranger can guess those, and every node has
//! them, so there is no secret to hand out.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tollway_protocol::{Hash, SignedTransfer, StateSummary, Version};

use super::{Hidden, Parts, State};

/// What a summary's salted roots are the hashes of. Each root here is that of a tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum Salted {
    Nothing,
    /// From the first transfer of version 3.
    Balances {
        balances_root: Hash,
        salt: Hash,
    },
    /// From the first transfer of version 4.
    BalancesAndKeys {
        balances_root: Hash,
        salt: Hash,
        keys_root: Hash,
    },
}

impl Salted {
    pub fn salt(self) -> Option<Hash> {
        match self {
            Self::Nothing => None,
            Self::Balances { salt, .. } | Self::BalancesAndKeys { salt, .. } => Some(salt),
        }
    }

    /// The same salt, over the roots of a summary that has none.
    pub fn with_roots_of(self, bare: &StateSummary) -> Self {
        let StateSummary { balances_root, keys_root, .. } = *bare;
        match self {
            Self::Nothing => self,
            Self::Balances { salt, .. } => Self::Balances { balances_root, salt },
            Self::BalancesAndKeys { salt, .. } => {
                Self::BalancesAndKeys { balances_root, salt, keys_root }
            }
        }
    }

    /// The summary with the roots that headers have.
    pub fn cover(self, summary: StateSummary) -> StateSummary {
        self.put_roots(summary, StateSummary::hash_salted)
    }

    /// The summary with the roots of the trees.
    pub fn uncover(self, summary: StateSummary) -> StateSummary {
        self.put_roots(summary, |tree_root, _| tree_root)
    }

    fn put_roots(self, summary: StateSummary, root: fn(Hash, Hash) -> Hash) -> StateSummary {
        match self {
            Self::Nothing => summary,
            Self::Balances { balances_root, salt } => {
                StateSummary { balances_root: root(balances_root, salt), ..summary }
            }
            Self::BalancesAndKeys { balances_root, salt, keys_root } => StateSummary {
                balances_root: root(balances_root, salt),
                keys_root: root(keys_root, salt),
                ..summary
            },
        }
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
        let StateSummary { balances_root, keys_root, .. } = self.bare_summary();
        let salted = if version >= Version::GUARDED_KEYS {
            Salted::BalancesAndKeys { balances_root, salt, keys_root }
        } else {
            Salted::Balances { balances_root, salt }
        };
        let hidden = Hidden { salted, ..hidden };
        let (keys, trees) = (self.0.genesis_keys.clone(), self.0.trees().map(Clone::clone));
        Self(Arc::new(Parts::of_trees(hidden.cover(self.0.summary), keys, Some(hidden), trees)))
    }

    pub(super) fn salt(&self) -> Option<Hash> {
        self.salted().salt()
    }

    pub(super) fn salted(&self) -> Salted {
        self.0.hidden.map_or(Salted::Nothing, |hidden| hidden.salted)
    }

    /// The summary with the roots that the trees must have.
    pub(super) fn bare_summary(&self) -> StateSummary {
        self.salted().uncover(self.0.summary)
    }
}
