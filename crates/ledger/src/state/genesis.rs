//! A network's first state. It has profiles only if it carries on from another network's last.

use std::sync::Arc;

use tollway_protocol::{
    AccountId, Amount, Hash, Height, StateSummary, Timestamp, limits::LEAF_BALANCES,
};

use super::{GenesisKeys, Hidden, KEY_BYTES, Parts, Profiles, ProvedProfiles, State, salt::Salted};
use crate::{Profile, tree::Tree};

impl State {
    /// # Panics
    /// Unless `keys` holds one key for each balance.
    pub fn genesis(balances: &[Amount], keys: GenesisKeys) -> Self {
        assert_eq!(keys.len(), balances.len() * KEY_BYTES, "every account has one key");
        let tree = Tree::build(balances.len().div_ceil(LEAF_BALANCES), |index, leaf| {
            let balances = &balances[index * LEAF_BALANCES..];
            for (bytes, balance) in leaf.as_chunks_mut().0.iter_mut().zip(balances) {
                *bytes = balance.0.to_le_bytes();
            }
        });
        let summary = StateSummary {
            height: Height::GENESIS,
            accounts: balances.len().try_into().expect("account numbers are 32 bits"),
            balances_root: tree.root(),
            keys_root: Tree::EMPTY.root(),
            openings: StateSummary::hash_openings(&[]),
            burn: Hash::ZERO,
        };
        let trees = [tree, Tree::EMPTY, Tree::EMPTY, Tree::EMPTY];
        Self(Arc::new(Parts::of_trees(summary, keys, None, trees)))
    }

    /// This genesis, with what its accounts had at the end of another network. Each begins with the key that
    /// this state gives it. If none had anything, nothing changes.
    pub fn carrying(self, old: &ProvedProfiles) -> Self {
        let carried = (0..self.accounts()).map(AccountId).filter_map(|account| {
            let mut profile = old.get(account);
            profile.end_mandates_of_old_keys(|controller| old.profiles.key_number(controller));
            (profile.key, profile.previous_key, profile.key_number) = (None, None, 0);
            let keys = profile.mandates.iter_mut().filter_map(|it| it.controllers_key.as_mut());
            keys.for_each(|key| key.number = 0);
            profile.carried_names.clear();
            profile.pass_time(old.hidden.time);
            (profile != Profile::default()).then_some((account, profile))
        });
        self.with_profiles(Profiles::of(carried))
    }

    /// The genesis that has this `summary`, or `None` if the rest is not what that was made from.
    ///
    /// `balances` have 8 bytes each, little-endian. `profiles` are from [`Self::prove_profiles`], or empty.
    pub fn rebuild_genesis(
        summary: &StateSummary,
        balances: &[u8],
        keys: GenesisKeys,
        profiles: &[u8],
    ) -> Option<Self> {
        let balances = balances.as_chunks().0.iter().map(|it| Amount(u64::from_le_bytes(*it)));
        if keys.len() != balances.len() * KEY_BYTES {
            return None;
        }
        let mut state = Self::genesis(&Vec::from_iter(balances), keys);
        if summary.is_genesis_with_profiles() {
            state = state.with_profiles(ProvedProfiles::decode(profiles, summary)?.profiles);
        }
        (state.summary() == summary).then_some(state)
    }

    fn with_profiles(self, profiles: Profiles) -> Self {
        if profiles.is_empty() {
            return self;
        }
        let hidden = Hidden::new(Hash::ZERO, Salted::Nothing, Timestamp(0), &profiles);
        let trees = [self.0.balances.clone(), Tree::EMPTY, profiles.heads, profiles.cells];
        let (summary, keys) = (hidden.cover(self.0.summary), self.0.genesis_keys.clone());
        Self(Arc::new(Parts::of_trees(summary, keys, Some(hidden), trees)))
    }
}
