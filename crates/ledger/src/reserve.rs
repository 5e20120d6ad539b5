//! Finds what the admission rule needs to know, along one chain of ancestors.

use std::{cmp::Reverse, fmt, sync::Arc};

use rayon::prelude::*;
use tollway_protocol::{AccountId, Amount, Code, Effect, Height, Rules, Timestamp, Transfer};

use crate::{
    LiveIds, Ordered, State, Summary,
    admission::{Facts, decide},
    limits::TASK_ITEMS_MIN,
    summary::{LiveId, Shard, by_sender},
};

/// Judges transfers for the block at one height of one chain. It is derived and never mutated: a
/// fork, a new leader or a restart simply derives another.
#[derive(Clone)]
pub struct Reserve {
    rules: Rules,
    height: Height,
    base: State,
    /// The parent first, with no gap. Ids of blocks below the last are in `live`.
    ancestors: Arc<[Arc<Summary>]>,
    live: Arc<LiveIds>,
}

/// The verdict on a list of transfers.
#[derive(Debug)]
pub struct Admission {
    /// The block that remains when the refused are left out.
    pub summary: Summary,
    /// Indexes in the list, ascending.
    pub refused: Vec<(usize, Code)>,
}

impl Reserve {
    /// `ancestors` run from the parent back, and take in at least every block that is above `base`
    /// or not yet in `live`. More do no harm, and `live` may go on to `height` and beyond.
    ///
    /// # Panics
    /// If `base` is not the state of exactly k blocks earlier, or an ancestor above it is missing.
    /// Either would make this node disagree with the others about which blocks are valid.
    pub fn new(
        rules: Rules,
        height: Height,
        base: State,
        ancestors: Vec<Arc<Summary>>,
        live: Arc<LiveIds>,
    ) -> Self {
        assert_eq!(base.height(), rules.base_height(height), "the base is exactly k blocks back");
        Self::cautious(rules, height, base, ancestors, live)
    }

    /// A reserve on a base that may be older, for a gateway whose execution lags. It counts fewer
    /// credits and more worst cases, so it admits nothing that the exact one refuses. No block may be
    /// judged by it.
    pub fn cautious(
        rules: Rules,
        height: Height,
        base: State,
        mut ancestors: Vec<Arc<Summary>>,
        live: Arc<LiveIds>,
    ) -> Self {
        assert!(base.height() <= rules.base_height(height), "recent credits would count");
        ancestors.sort_by_key(|ancestor| Reverse(ancestor.height()));
        let mut lowest = height;
        ancestors.retain(|ancestor| {
            let is_next = ancestor.height().next() == lowest;
            lowest = if is_next { ancestor.height() } else { lowest };
            is_next
        });
        assert!(lowest <= base.height().next(), "an ancestor above the base is missing");
        Self { rules, height, base, ancestors: ancestors.into(), live }
    }

    /// The height of the block that this judges.
    pub fn height(&self) -> Height {
        self.height
    }

    pub fn rules(&self) -> &Rules {
        &self.rules
    }

    /// Whether its base is the one that every node judges the block by.
    pub fn is_exact(&self) -> bool {
        self.base.height() == self.rules.base_height(self.height)
    }

    pub fn base(&self) -> &State {
        &self.base
    }

    /// What the account can spend in this block, if it exists yet.
    pub fn available(&self, account: AccountId) -> Option<Amount> {
        let unexecuted = self.ancestors.iter().filter(|block| self.is_above_base(block));
        let debits = unexecuted.filter_map(|block| block.shard(account).debits(account));
        let reserved = debits.fold(Amount::ZERO, Amount::saturating_add);
        Some(self.base.balance(account)?.checked_sub(reserved).unwrap_or_default())
    }

    /// The transfer's worst-case debit, if a block of this `time` may hold it after its sender has
    /// `spent_earlier` in the same block. The signature is not checked.
    ///
    /// [`Code::NotReady`] is no verdict. It means that the chain is committed so far past `time`
    /// that ids which were live then have been forgotten.
    pub fn judge(
        &self,
        transfer: &Transfer,
        time: Timestamp,
        spent_earlier: Amount,
    ) -> Result<Amount, Code> {
        transfer.worst_case_debit(&self.rules)?;
        self.preview(transfer, time, spent_earlier)
    }

    /// What [`Self::judge`] says if the key of a new account is sound. It does no cryptography, so
    /// no choice of transfer makes it slow.
    pub fn preview(
        &self,
        transfer: &Transfer,
        time: Timestamp,
        spent_earlier: Amount,
    ) -> Result<Amount, Code> {
        let mut facts = self.facts(transfer);
        facts.reserved = facts.reserved.saturating_add(spent_earlier);
        self.decide(time, transfer, &facts)
    }

    /// Judges each transfer as if those admitted before it were in the block. A block leaves out the
    /// refused.
    pub fn admit(&self, time: Timestamp, transfers: &[&Transfer]) -> Admission {
        let mut ids = LiveId::of_each(transfers);
        let (shards, refused) = by_sender(transfers, &ids, |earlier, indexes, transfers| {
            // The lookups are the slow part, and need no order. So they are spread over the cores even
            // when one sender fills the block.
            let tasks = transfers.par_chunks(2 * TASK_ITEMS_MIN);
            let all_facts: Vec<Vec<Facts>> = tasks.map(|task| self.all_facts(time, task)).collect();
            let mut refused = Vec::new();
            for ((&index, transfer), facts) in
                indexes.iter().zip(transfers).zip(all_facts.into_iter().flatten())
            {
                if let Err(code) = self.admit_next(time, transfer, facts, earlier) {
                    refused.push((index as usize, code));
                }
            }
            refused
        });
        let mut refused = refused.concat();
        refused.sort_unstable();

        let mut refused_indexes = refused.iter().map(|&(index, _)| index).peekable();
        let mut index = 0;
        ids.retain(|_| {
            let is_admitted = refused_indexes.next_if_eq(&index).is_none();
            index += 1;
            is_admitted
        });
        Admission { summary: Summary::new(self.height, shards, ids), refused }
    }

    /// Judges a transfer after the `earlier` ones of its block, and adds it to them if it passes.
    fn admit_next(
        &self,
        time: Timestamp,
        transfer: &Transfer,
        mut facts: Facts,
        earlier: &mut Shard,
    ) -> Result<(), Code> {
        facts.include(earlier, transfer, true);
        self.decide(time, transfer, &facts).map(|_| earlier.add(transfer))
    }

    /// What the chain up to the parent says about `transfer`, if a new account's key is sound.
    fn facts(&self, transfer: &Transfer) -> Facts {
        let debit = transfer.debit_if_key_is_sound(&self.rules);
        let balance = self.base.balance(transfer.signer()).unwrap_or_default();
        let committed =
            self.live.find_below(transfer.signer(), transfer.id, self.lowest_ancestor());
        let mut facts = self.at_base(debit, balance, committed);
        for ancestor in self.ancestors.iter() {
            facts.include(
                ancestor.shard(transfer.signer()),
                transfer,
                self.is_above_base(ancestor),
            );
        }
        facts
    }

    /// [`Self::facts`] of each transfer, in half the time: one kind of lookup after another.
    ///
    /// Checking a new account's key takes as long as a signature, so it is skipped for a transfer that
    /// is refused anyway. Otherwise junk, which is free to send, would be slow to judge.
    fn all_facts(&self, time: Timestamp, transfers: &[&Transfer]) -> Vec<Facts> {
        let senders: Vec<AccountId> = transfers.iter().map(|transfer| transfer.signer()).collect();
        let balances = self.base.each_balance(&senders).into_iter();
        let found = balances.zip(self.live.find_each(transfers, self.lowest_ancestor()));
        let at_base = |((balance, committed), transfer): (_, &&Transfer)| {
            self.at_base(transfer.debit_if_key_is_sound(&self.rules), balance, committed)
        };
        let mut all_facts: Vec<Facts> = found.zip(transfers).map(at_base).collect();
        for ancestor in self.ancestors.iter() {
            let is_above_base = self.is_above_base(ancestor);
            for (facts, transfer) in all_facts.iter_mut().zip(transfers) {
                facts.include(ancestor.shard(transfer.signer()), transfer, is_above_base);
            }
        }
        for (facts, transfer) in all_facts.iter_mut().zip(transfers) {
            if opens_account(transfer) && self.decide(time, transfer, facts).is_ok() {
                facts.debit = transfer.worst_case_debit(&self.rules);
            }
        }
        all_facts
    }

    fn at_base(
        &self,
        debit: Result<Amount, Code>,
        balance: Amount,
        committed: Option<Ordered>,
    ) -> Facts {
        Facts {
            debit,
            accounts: self.base.accounts(),
            balance,
            reserved: Amount::ZERO,
            id_taken_until: committed.map(|ordered| ordered.expires_at),
        }
    }

    fn decide(&self, time: Timestamp, transfer: &Transfer, facts: &Facts) -> Result<Amount, Code> {
        // Asked after the lookup, so that a commit in between cannot hide an id unnoticed.
        if !self.live.remembers(time.minus(self.rules.lifetime_max())) {
            return Err(Code::NotReady);
        }
        decide(&self.rules, time, transfer, facts)
    }

    /// From this height up, ids come from the ancestors, since `live` may hold a rival chain's.
    fn lowest_ancestor(&self) -> Height {
        self.ancestors.last().map_or(self.height, |ancestor| ancestor.height())
    }

    /// The debits of any other block are already out of the base's balances.
    fn is_above_base(&self, block: &Summary) -> bool {
        block.height() > self.base.height()
    }
}

fn opens_account(transfer: &Transfer) -> bool {
    transfer.effects().iter().any(|effect| matches!(effect, Effect::Open { .. }))
}

impl Facts {
    /// Takes in what one more block says about `transfer`.
    fn include(&mut self, block: &Shard, transfer: &Transfer, is_above_base: bool) {
        let Some(debits) = block.debits(transfer.signer()) else { return };
        if is_above_base {
            self.reserved = self.reserved.saturating_add(debits);
        }
        self.id_taken_until = self.id_taken_until.max(block.expiry(transfer.signer(), transfer.id));
    }
}

impl fmt::Debug for Reserve {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Reserve(for {} on {})", self.height, self.base.height())
    }
}
