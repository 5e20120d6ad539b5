//! Executes a block. Admission made sure that every transfer pays without any credit, so they all
//! commute: the block becomes a list of changes, sorted by account and applied in parallel.

use std::{ops::ControlFlow, sync::Arc};

use rayon::prelude::*;
use tollway_protocol::{
    AccountId, Amount, Posting, PublicKey, Rules, StateSummary, Timestamp, Transfer,
    limits::LEAF_BALANCES,
};

use super::{
    Damaged, KEY_BYTES, LEAF_KEYS, Parts, State, balance_in, hidden::Hidden, profiles::Edit,
};
use crate::{
    Abandoned, Profile,
    burn::Burns,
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
    #[error("account {0} lacks the hold or the mandate for what is taken from it")]
    Unauthorized(AccountId),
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
struct BlockEffects<'a> {
    changes: Vec<Change>,
    /// The index of each transfer that opens an account.
    openings: Vec<u32>,
    keys: Vec<(AccountId, PublicKey)>,
    edits: Vec<Edit<'a>>,
}

impl State {
    /// The state after the next block, which has this `time` and holds `transfers`. From version 3,
    /// [`Self::salted_by`] has to follow.
    pub fn execute(
        &self,
        rules: &Rules,
        time: Timestamp,
        transfers: &[&Transfer],
    ) -> Result<Self, Breach> {
        let result =
            self.execute_giving_way(rules, time, transfers, &|| ControlFlow::Continue(()), |_| {});
        result.expect("it is never told to break")
    }

    /// The same. Each thread calls `give_way` between transfers, and it may block to free the core.
    /// Once it breaks, the burns that remain are left out, and there is no result.
    ///
    /// `call_helpers` may hand the burns to threads outside the pool, which then fill the cores that it leaves idle.
    /// The pool takes what is left of them once that returns.
    pub fn execute_giving_way(
        &self,
        rules: &Rules,
        time: Timestamp,
        transfers: &[&Transfer],
        give_way: &(dyn Fn() -> ControlFlow<()> + Sync),
        call_helpers: impl FnOnce(&Arc<Burns>) + Send,
    ) -> Result<Result<Self, Breach>, Abandoned> {
        if give_way().is_break() {
            return Err(Abandoned { done: 0 });
        }
        let earlier_burn = self.0.hidden.map_or(self.summary().burn, |hidden| hidden.burn);
        let burns = Arc::new(Burns::new(earlier_burn, rules.burn_rounds, transfers));
        // The burns run alongside, so that other cores are busy during the single-threaded steps.
        let (parts, burn) = rayon::join(
            || self.pay(rules, time, transfers, &|| _ = give_way()),
            || {
                call_helpers(&burns);
                burns.finish(give_way)
            },
        );
        let burn = burn?;
        Ok(parts.map(|parts| {
            let salted = self.salted().with_roots_of(&parts.summary);
            let hidden = Hidden::is_due(&parts.summary, rules.version)
                .then(|| Hidden::new(burn, salted, time, &parts.profiles));
            let summary = StateSummary { burn, ..parts.summary };
            let summary = hidden.map_or(summary, |hidden| hidden.cover(summary));
            Self(Arc::new(Parts { summary, hidden, ..parts }))
        }))
    }

    /// All of the next state but its burn and its hidden part.
    fn pay(
        &self,
        rules: &Rules,
        time: Timestamp,
        transfers: &[&Transfer],
        give_way: &(dyn Fn() + Sync),
    ) -> Result<Parts, Breach> {
        let BlockEffects { mut changes, openings, keys, edits } = self.effects(rules, transfers)?;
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
        let profiles = self.0.profiles.edit(edits, self.height().next(), time, rules.version)?;
        let summary = StateSummary {
            height: self.height().next(),
            accounts: self.accounts() + keys.len() as u32,
            balances_root: balances.root(),
            keys_root: opened_keys.root(),
            openings: StateSummary::hash_receipts(rules, &openings),
            burn: self.summary().burn,
        };
        let genesis_keys = self.0.genesis_keys.clone();
        Ok(Parts { summary, balances, genesis_keys, opened_keys, hidden: None, profiles })
    }

    fn effects<'a>(
        &self,
        rules: &Rules,
        transfers: &[&'a Transfer],
    ) -> Result<BlockEffects<'a>, Breach> {
        let existing =
            |account| self.has(account).then_some(account).ok_or(Breach::UnknownAccount(account));
        let mut effects = BlockEffects::default();
        effects.changes.reserve(2 * transfers.len() + 1);
        let (mut accounts, mut fees) = (self.accounts(), Amount::ZERO);
        for (index, &transfer) in (0..).zip(transfers) {
            let (signer, payer) = (existing(transfer.signer())?, existing(transfer.payer())?);
            let (fee, mut paid, mut opened) = (transfer.fee(rules), Amount::ZERO, None);
            fees = fees.checked_add(fee).ok_or(Breach::Overflow(AccountId::FEE_COLLECTOR))?;
            if let Some(&key) = transfer.to.opened_key() {
                opened = Some(AccountId(accounts));
                effects.openings.push(index);
                effects.keys.push((AccountId(accounts), key));
                accounts = accounts.checked_add(1).ok_or(Breach::AccountsFull)?;
            }
            for Posting { to, amount, .. } in transfer.payments() {
                let account = to.map(existing).transpose()?.or(opened).expect("it opens its payee");
                effects.changes.push(Change { account, is_credit: true, amount });
                paid = paid.checked_add(amount).ok_or(Breach::Overdrawn(payer))?;
            }
            let mut debit = |account, amount| {
                effects.changes.push(Change { account, is_credit: false, amount })
            };
            if payer == signer {
                debit(payer, paid.checked_add(fee).ok_or(Breach::Overdrawn(payer))?);
            } else {
                debit(payer, paid);
                debit(signer, fee);
            }
            if let Some(account) = Profile::changed_by(transfer, opened) {
                effects.edits.push(Edit::new(account, index, transfer));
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
