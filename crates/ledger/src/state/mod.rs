//! The balances, keys and profiles after one block.

mod execute;
mod genesis;
mod hidden;
mod keys;
mod profiles;
mod salt;
mod snapshot;
mod write_set;

use std::{fmt, sync::Arc};

use tollway_protocol::{
    AccountId, Amount, Hash, Height, HoldId, PublicKey, StateSummary, Version,
    limits::{BRANCH_CHILDREN, LEAF_BALANCES},
};

pub use self::{
    execute::Breach,
    hidden::ProvedProfiles,
    keys::{DamagedKey, GenesisKeys},
    snapshot::{BadChunk, Chunk, Restore},
};
use self::{hidden::Hidden, profiles::Profiles};
use crate::{
    Profile,
    tree::{Leaf, Span, Tree},
};

const KEY_BYTES: usize = size_of::<PublicKey>();
const LEAF_KEYS: usize = size_of::<Leaf>() / KEY_BYTES;

/// An immutable value that is cheap to clone. A fork is another value, and to roll back is to drop
/// one. Dropping the last clone frees what no other state shares, which after a full block takes
/// milliseconds.
#[derive(Clone)]
pub struct State(Arc<Parts>);

struct Parts {
    summary: StateSummary,
    balances: Tree,
    genesis_keys: GenesisKeys,
    opened_keys: Tree,
    /// `None` in the first layout, which has no profiles.
    hidden: Option<Hidden>,
    profiles: Profiles,
}

/// A balance's leaf, and the hashes from it to the root, as a `BalanceProof` holds them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BalancePath {
    pub leaf: [Amount; LEAF_BALANCES],
    pub siblings: Vec<[Hash; BRANCH_CHILDREN - 1]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the state in memory does not hash to its root")]
pub struct Damaged;

impl State {
    pub fn summary(&self) -> &StateSummary {
        &self.0.summary
    }

    pub fn height(&self) -> Height {
        self.0.summary.height
    }

    pub fn accounts(&self) -> u32 {
        self.0.summary.accounts
    }

    /// What memory holds, unchecked. To answer a client, use [`Self::prove`].
    pub fn balance(&self, account: AccountId) -> Option<Amount> {
        let leaf = self.0.balances.leaf(account.index() / LEAF_BALANCES)?;
        self.has(account).then(|| balance_in(leaf, account.index() % LEAF_BALANCES))
    }

    /// The account's profile, confirmed against the root. Its holds are those that have not run out.
    pub fn profile(&self, account: AccountId) -> Result<Profile, Damaged> {
        let Some(hidden) = &self.0.hidden else { return Ok(Profile::default()) };
        let confirm =
            |account| self.0.profiles.confirm(account, hidden.trees().map(|(_, root)| root));
        confirm(account)?;
        let mut profile = self.unconfirmed_profile(account).unwrap_or_default();
        let mut keys = profile.mandates.iter().filter_map(|mandate| mandate.controllers_key);
        keys.try_for_each(|key| confirm(key.controller))?;
        self.end_mandates_of_old_keys(&mut profile);
        Ok(profile)
    }

    pub(crate) fn end_mandates_of_old_keys(&self, profile: &mut Profile) {
        profile.end_mandates_of_old_keys(|controller| self.0.profiles.key_number(controller));
    }

    /// See [`Profile::has_name`]. A hold that has run out still has its name.
    pub(crate) fn has_name(&self, hold: HoldId) -> bool {
        let payer = self.0.profiles.get(hold.payer);
        payer.is_some_and(|payer| payer.has_name(hold.position.height, hold.payee))
    }

    /// Before its mandates are used, [`Self::end_mandates_of_old_keys`] must follow. Payments are spared that.
    #[inline]
    pub(crate) fn unconfirmed_profile(&self, account: AccountId) -> Option<Profile> {
        self.0.profiles.get(account).map(|profile| self.at_own_time(profile))
    }

    /// Holds and periods end by this state's time, and not by a later block's: a block between them may have
    /// captured the hold, or drawn in the period.
    fn at_own_time(&self, mut profile: Profile) -> Profile {
        profile.pass_time(self.0.hidden.as_ref().map(|hidden| hidden.time).unwrap_or_default());
        profile
    }

    /// Whether one is a clone of the other.
    pub(crate) fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    /// False if it was restored without its profiles, by a node that had yet to learn its block's `version`.
    pub fn has_layout_of(&self, version: Version) -> bool {
        self.0.hidden.is_some() == Hidden::is_due(self.summary(), version)
    }

    /// The balance, or zero, and the profile of each account, much sooner than by asking one at a time.
    pub(crate) fn each_account(
        &self,
        accounts: &[AccountId],
    ) -> impl Iterator<Item = (Amount, Option<Profile>)> {
        let profiles = &self.0.profiles;
        let mut profiles = profiles.each(if profiles.is_empty() { &[] } else { accounts });
        self.each_balance(accounts).into_iter().map(move |balance| {
            (balance, profiles.next().flatten().map(|profile| self.at_own_time(profile)))
        })
    }

    fn each_balance(&self, accounts: &[AccountId]) -> Vec<Amount> {
        let indexes: Vec<usize> = accounts.iter().map(|at| at.index() / LEAF_BALANCES).collect();
        let balance = |(leaf, account): (Option<&Leaf>, &AccountId)| {
            leaf.map_or(Amount::ZERO, |leaf| balance_in(leaf, account.index() % LEAF_BALANCES))
        };
        self.0.balances.each_leaf(&indexes).into_iter().zip(accounts).map(balance).collect()
    }

    /// The path is hashed afresh, so a balance that was corrupted in memory is never an answer.
    pub fn prove(&self, account: AccountId) -> Result<Option<BalancePath>, Damaged> {
        let balances = &self.0.balances;
        let span = Span::new(balances.leaves(), 0, account.index() / LEAF_BALANCES);
        let Some(span) = span.filter(|_| self.has(account)) else { return Ok(None) };
        let root = self.bare_summary().balances_root;
        let mut excerpt = balances.excerpt(span, root).ok_or(Damaged)?;
        excerpt.siblings.extend(self.salt().map(|salt| [salt, Hash::ZERO, Hash::ZERO]));
        let leaf = std::array::from_fn(|at| balance_in(&excerpt.leaves[0], at));
        Ok(Some(BalancePath { leaf, siblings: excerpt.siblings }))
    }

    fn has(&self, account: AccountId) -> bool {
        account.0 < self.accounts()
    }
}

impl fmt::Debug for State {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("State").field(self.summary()).finish()
    }
}

fn balance_in(leaf: &Leaf, at: usize) -> Amount {
    Amount(u64::from_le_bytes(leaf.as_chunks().0[at]))
}

#[cfg(test)]
mod tests {
    use tollway_protocol::{Payee, Rules, Timestamp, Transfer, TransferId};

    use super::*;

    const VICTIM: AccountId = AccountId(70_000);

    fn healthy() -> State {
        State::genesis(&vec![Amount(100); 80_000], vec![0; 80_000 * KEY_BYTES].into())
    }

    /// As if memory had failed: one balance differs, and no hash does.
    fn corrupted(balance: u64) -> State {
        let mut state = healthy();
        let balances = &mut Arc::get_mut(&mut state.0).unwrap().balances;
        let leaf = balances.leaf_unhashed(VICTIM.index() / LEAF_BALANCES);
        leaf.as_chunks_mut().0[VICTIM.index() % LEAF_BALANCES] = balance.to_le_bytes();
        state
    }

    #[test]
    fn a_corrupted_balance_is_never_proved_or_put_in_a_chunk() {
        let state = corrupted(101);
        assert_eq!(state.prove(VICTIM), Err(Damaged));
        assert_eq!(state.chunk(1), Err(Damaged));
        assert_eq!(state.prove(AccountId(0)), healthy().prove(AccountId(0)));
    }

    #[test]
    fn a_corrupted_profile_is_never_shown_passed_on_or_changed() {
        let to = tollway_protocol::Action::Freeze { account: VICTIM }.into();
        let (amount, id, time) = (Amount::ZERO, TransferId([0; 16]), Timestamp(0));
        let freeze =
            Transfer { from: VICTIM, to, amount, fee_limit: Amount(1), id, expires_at: time };
        let mut state = healthy().execute(&Rules::default(), time, &[&freeze]).unwrap();
        assert!(state.profile(VICTIM).unwrap().is_frozen);
        Arc::get_mut(&mut state.0).unwrap().profiles.cells.leaf_unhashed(0)[4] ^= 1;
        assert_eq!(state.profile(VICTIM), Err(Damaged));
        assert_eq!(state.chunk(state.chunks() - 1), Err(Damaged));
        let next = state.execute(&Rules::default(), time, &[&freeze]);
        assert_eq!(next.err(), Some(Breach::Damaged(Damaged)));
    }

    #[test]
    fn a_corrupted_balance_is_noticed_before_any_root_is_computed_from_it() {
        let root = |state: State, from, to| {
            let (amount, fee_limit) = (Amount(50), Amount(1));
            let (to, id, expires_at) = (Payee::Account(to), TransferId([0; 16]), Timestamp(0));
            let transfer = Transfer { from, to, amount, fee_limit, id, expires_at };
            state
                .execute(&Rules::default(), expires_at, &[&transfer])
                .map(|state| state.summary().root())
        };
        for (from, to) in [(VICTIM, AccountId(1)), (AccountId(1), VICTIM)] {
            assert!(root(healthy(), from, to).is_ok());
            for balance in [50, 101] {
                assert_eq!(root(corrupted(balance), from, to), Err(Breach::Damaged(Damaged)));
            }
        }
    }
}
