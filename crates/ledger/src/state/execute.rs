//! Executes a block. Admission made sure that every transfer pays without any credit, so they all
//! commute: the block becomes a list of changes, sorted by account and applied in parallel.

use std::{ops::ControlFlow, sync::Arc};

use rayon::prelude::*;
use tollway_protocol::{
    AccountId, Amount, Effect, PublicKey, Rules, StateSummary, Transfer, limits::LEAF_BALANCES,
};

use super::{Damaged, KEY_BYTES, LEAF_KEYS, Parts, State, balance_in};
use crate::{
    Abandoned, burn,
    limits::TASK_ITEMS_MIN,
    tree::{Leaf, Tree},
};

/// Execution met what admission rules out. Either the block was never valid, or this state is not
/// the one that the other validators have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Breach {
    #[error("account {0} does not exist")]
    UnknownAccount(AccountId),
    #[error("account {0} cannot pay for its transfers")]
    Overdrawn(AccountId),
    #[error("account {0} would hold more money than there can be")]
    Overflow(AccountId),
    #[error("account numbers have run out")]
    AccountsFull,
    #[error(transparent)]
    Damaged(#[from] Damaged),
}

#[derive(Clone, Copy)]
struct Change {
    account: AccountId,
    is_credit: bool,
    amount: Amount,
}

/// What a block does, before any balance is read.
#[derive(Default)]
struct BlockEffects {
    changes: Vec<Change>,
    /// The index of each transfer that opens an account.
    openings: Vec<u32>,
    keys: Vec<(AccountId, PublicKey)>,
}

impl State {
    /// The state after the next block, which holds `transfers`.
    pub fn execute(&self, rules: &Rules, transfers: &[&Transfer]) -> Result<Self, Breach> {
        let result = self.execute_giving_way(rules, transfers, &|| ControlFlow::Continue(()));
        result.expect("it is never told to break")
    }

    /// The same. Each thread calls `give_way` between transfers, and it may block to free the core.
    /// Once it breaks, the burns that remain are left out, and there is no result.
    pub fn execute_giving_way(
        &self,
        rules: &Rules,
        transfers: &[&Transfer],
        give_way: &(dyn Fn() -> ControlFlow<()> + Sync),
    ) -> Result<Result<Self, Breach>, Abandoned> {
        // The burns run alongside, so that other cores are busy during the single-threaded steps.
        let (parts, burn) = rayon::join(
            || self.pay(rules, transfers, &|| _ = give_way()),
            || burn::chain(self.summary().burn, rules.burn_rounds, transfers, give_way),
        );
        let burn = burn?;
        let finish =
            |parts: Parts| Parts { summary: StateSummary { burn, ..parts.summary }, ..parts };
        Ok(parts.map(|parts| Self(Arc::new(finish(parts)))))
    }

    /// All of the next state but its burn.
    fn pay(
        &self,
        rules: &Rules,
        transfers: &[&Transfer],
        give_way: &(dyn Fn() + Sync),
    ) -> Result<Parts, Breach> {
        let BlockEffects { mut changes, openings, keys } = self.effects(rules, transfers)?;
        // An account's debits go first, so that no credit can cover for a breach of the reserve.
        let order = |change: &Change| u64::from(change.account.0) << 1 | change.is_credit as u64;
        if changes.len() < 8 * TASK_ITEMS_MIN {
            changes.sort_unstable_by_key(order);
        } else {
            changes.par_sort_unstable_by_key(order);
        }
        let leaf_of = |change: &Change| change.account.index() / LEAF_BALANCES;
        let apply = |change: &Change, leaf: &mut Leaf| {
            give_way();
            change.apply(leaf)
        };
        let balances = self.0.balances.edit(&changes, leaf_of, apply)?;
        let opened_keys = self.with_keys(&keys)?;
        let summary = StateSummary {
            height: self.height().next(),
            accounts: self.accounts() + keys.len() as u32,
            balances_root: balances.root(),
            keys_root: opened_keys.root(),
            openings: StateSummary::hash_receipts(rules, &openings),
            burn: self.summary().burn,
        };
        let genesis_keys = self.0.genesis_keys.clone();
        Ok(Parts { summary, balances, genesis_keys, opened_keys })
    }

    fn effects(&self, rules: &Rules, transfers: &[&Transfer]) -> Result<BlockEffects, Breach> {
        let existing =
            |account| self.has(account).then_some(account).ok_or(Breach::UnknownAccount(account));
        let mut effects = BlockEffects::default();
        effects.changes.reserve(2 * transfers.len() + 1);
        let (mut accounts, mut fees) = (self.accounts(), Amount::ZERO);
        for (index, transfer) in (0..).zip(transfers) {
            for effect in transfer.effects() {
                let change = match effect {
                    Effect::Debit { amount, .. } => {
                        let (account, fee) = (existing(transfer.signer())?, transfer.fee(rules));
                        let amount = amount.checked_add(fee).ok_or(Breach::Overdrawn(account))?;
                        fees = fees
                            .checked_add(fee)
                            .ok_or(Breach::Overflow(AccountId::FEE_COLLECTOR))?;
                        Change { account, is_credit: false, amount }
                    }
                    Effect::Credit { account, amount } => {
                        Change { account: existing(account)?, is_credit: true, amount }
                    }
                    Effect::Open { key, amount } => {
                        let account = AccountId(accounts);
                        accounts = accounts.checked_add(1).ok_or(Breach::AccountsFull)?;
                        effects.openings.push(index);
                        effects.keys.push((account, *key));
                        Change { account, is_credit: true, amount }
                    }
                };
                effects.changes.push(change);
            }
        }
        if fees > Amount::ZERO {
            let account = AccountId::FEE_COLLECTOR;
            effects.changes.push(Change { account, is_credit: true, amount: fees });
        }
        Ok(effects)
    }

    fn with_keys(&self, keys: &[(AccountId, PublicKey)]) -> Result<Tree, Damaged> {
        let rank = |account: &AccountId| account.index() - self.0.genesis_keys.len() / KEY_BYTES;
        let write = |(account, key): &(AccountId, PublicKey), leaf: &mut Leaf| {
            leaf.as_chunks_mut().0[rank(account) % LEAF_KEYS] = key.0;
            Ok(())
        };
        self.0.opened_keys.edit(keys, |(account, _)| rank(account) / LEAF_KEYS, write)
    }
}

impl Change {
    fn apply(&self, leaf: &mut Leaf) -> Result<(), Breach> {
        let at = self.account.index() % LEAF_BALANCES;
        let before = balance_in(leaf, at);
        let after = if self.is_credit {
            before.checked_add(self.amount).ok_or(Breach::Overflow(self.account))?
        } else {
            before.checked_sub(self.amount).ok_or(Breach::Overdrawn(self.account))?
        };
        leaf.as_chunks_mut().0[at] = after.0.to_le_bytes();
        Ok(())
    }
}
