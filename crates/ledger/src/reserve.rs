//! Finds what the admission rule needs to know, along one chain of ancestors.

mod draws;

use std::{cmp::Reverse, fmt, sync::Arc};

use rayon::prelude::*;
use tollway_protocol::{
    AccountId, Amount, Claim, Code, Height, HoldId, Position, PublicKey, Rules, Signatory,
    SignedTransfer, Timestamp, Transfer, Version,
};

use self::draws::Draws;
use crate::{
    LiveIds, Ordered, Profile, State, Summary,
    admission::{BlockTime, Facts, KeyStatus, Party, Subject, decide},
    limits::TASK_ITEMS_MIN,
    summary::{MandateNote, Note, Shard, add_spanning, by_home, second_account, shard_in},
};

/// Judges transfers for the block at one height of one chain. It is derived and never mutated: a
/// fork, a new leader or a restart simply derives another.
#[derive(Clone)]
pub struct Reserve {
    rules: Rules,
    height: Height,
    base: State,
    /// The parent comes first, and there is no gap. Ids of blocks below the last are in `live`.
    ancestors: Arc<[Arc<Summary>]>,
    live: Arc<LiveIds>,
    /// The block's last slice, if it has begun.
    slice: Option<Arc<Summary>>,
}

/// What the chain up to a block's parent says about a transfer. Neither the block's time nor its slices change that.
#[derive(Clone)]
pub struct Lookup(Facts);

/// A transfer's worst-case debit, and what its signer can spend at least.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Funds {
    pub debit: Amount,
    pub available: Amount,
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
        Self { rules, height, base, ancestors: ancestors.into(), live, slice: None }
    }

    /// For the rest of a block that begins with slices. `slice` is the summary of the last, if there are any.
    pub fn after(self, slice: Option<&Arc<Summary>>) -> Self {
        assert!(slice.is_none_or(|it| it.height() == self.height), "a slice of another block");
        Self { slice: slice.cloned(), ..self }
    }

    /// Whether a [`Lookup`] in one holds in the other. It is false of a state or a parent that was made again.
    pub fn has_ancestors_of(&self, other: &Self) -> bool {
        let parent = |reserve: &Self| reserve.ancestors.first().map(Arc::as_ptr);
        self.height == other.height && self.base.is(&other.base) && parent(self) == parent(other)
    }

    /// The slow part of admitting each transfer, on this thread alone.
    pub fn look_up(&self, transfers: &[&Transfer]) -> impl Iterator<Item = Lookup> + use<> {
        self.facts_up_to_parent(transfers).into_iter().map(Lookup)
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
        let (balance, profile) =
            (self.base.balance(account)?, self.base.unconfirmed_profile(account));
        let mut party = self.party(Signatory { account, key: None }, balance, profile.as_ref());
        for shard in self.shards_above_base(account) {
            party.include(shard.debits(account), shard.note(account));
        }
        Some(party.available())
    }

    /// What the payer's mandate lets `payee` draw in this block, whatever the payer can spend. `None` if there is none.
    pub fn left_to_draw(&self, payer: AccountId, payee: AccountId) -> Option<Amount> {
        let in_base = (self.base.balance(payer)?, self.base.unconfirmed_profile(payer));
        let mut subject = self.subject(Signatory { account: payer, key: None }, in_base);
        for shard in self.shards_above_base(payer) {
            subject.include(shard, payer, Some(payee));
        }
        self.note_givers_key(&mut subject, payee);
        subject.left_to_draw(payee)
    }

    /// The transfer's worst-case debit, if a block of this `time` may hold it after its sender has
    /// `spent_earlier` in the same block. The signature is not checked.
    ///
    /// [`Code::NotReady`] is no verdict. It means that the chain is committed so far past `time`
    /// that ids which were live then have been forgotten, or that a block which is gone may hold the id.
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
        time: impl Into<BlockTime>,
        spent_earlier: Amount,
    ) -> Result<Amount, Code> {
        let mut facts = self.facts(transfer);
        facts.signer.reserved = facts.signer.reserved.saturating_add(spent_earlier);
        self.decide(time, transfer, &facts)
    }

    /// [`Self::preview`] and [`Self::available`] for each transfer alone, at its own `time`, but sooner.
    pub fn preview_each<T: Into<BlockTime>>(
        &self,
        transfers: &[&Transfer],
        time: impl Fn(&Transfer) -> T,
    ) -> Vec<Result<Funds, Code>> {
        let preview = |(facts, transfer): (Facts, &&Transfer)| {
            let facts = self.through_slice(facts, transfer);
            let debit = self.decide(time(transfer), transfer, &facts)?;
            Ok(Funds { debit, available: facts.signer.available() })
        };
        self.facts_up_to_parent(transfers).into_iter().zip(transfers).map(preview).collect()
    }

    /// Judges each transfer as if those admitted before it were in the block. A block leaves out the
    /// refused.
    ///
    /// Senders are judged in parallel. So the transfers that take from a second account come after all others,
    /// with the draws first among them.
    pub fn admit(&self, time: Timestamp, transfers: &[&Transfer]) -> Admission {
        self.admit_knowing(time, transfers, &vec![None; transfers.len()], PublicKey::is_weak)
    }

    /// The same for a caller that has checked the new keys, and may have [looked up](Self::look_up) some of the
    /// transfers. It does no cryptography of its own.
    pub fn admit_knowing(
        &self,
        time: Timestamp,
        transfers: &[&Transfer],
        lookups: &[Option<&Lookup>],
        is_weak: impl Fn(&PublicKey) -> bool + Sync,
    ) -> Admission {
        // A transfer that was looked up is about an eighth of the work.
        let known = lookups.iter().flatten().count();
        let task_items =
            TASK_ITEMS_MIN * transfers.len().max(1) / (transfers.len() - known * 7 / 8).max(1);
        let (mut ids, mut shards, judged) =
            by_home(transfers, task_items, |earlier, indexes, transfers| {
                // The lookups are the slow part, and need no order. So they are spread over the cores even
                // when one sender fills the block.
                let is_unknown = |(index, _): &(&u32, _)| lookups[**index as usize].is_none();
                let unknown = Vec::from_iter(
                    indexes.iter().zip(transfers).filter(is_unknown).map(|(_, &transfer)| transfer),
                );
                let tasks = unknown.par_chunks(2 * TASK_ITEMS_MIN);
                let found: Vec<Vec<Facts>> =
                    tasks.map(|task| self.facts_up_to_parent(task)).collect();
                let mut found = found.into_iter().flatten();
                let (mut refused, mut spanning, mut draws) =
                    (Vec::new(), Vec::new(), Draws::default());
                for (&index, transfer) in indexes.iter().zip(transfers) {
                    let facts = match lookups[index as usize] {
                        Some(Lookup(facts)) => facts.clone(),
                        None => found.next().expect("all the others were looked up"),
                    };
                    let mut facts = self.through_slice(facts, transfer);
                    // A weak key is the reason only for a transfer that the chain gives no other reason to refuse.
                    if transfer.new_key().is_some_and(&is_weak)
                        && self.decide(time, transfer, &facts).is_ok()
                    {
                        facts.debit = Err(Code::WeakKey);
                    }
                    let is_spanning = second_account(transfer).is_some();
                    if !is_spanning {
                        facts.include(|_| earlier, transfer);
                    }
                    match self.decide(time, transfer, &facts) {
                        Ok(_) if transfer.drawn_from().is_some() => {
                            draws.push(index as usize, transfer, facts)
                        }
                        Ok(_) if is_spanning => spanning.push((index as usize, facts)),
                        Ok(_) => earlier.add(transfer),
                        Err(code) => refused.push((index as usize, code)),
                    }
                }
                (refused, spanning, draws)
            });
        let (refused, spanning, draws): (Vec<_>, Vec<_>, Vec<_>) = judged.into_iter().collect();
        let mut refused = refused.concat();
        let mut spanning = Vec::from_iter(spanning.into_iter().flatten());
        for judged in self.admit_draws(time, transfers, &mut shards, draws) {
            refused.extend(judged.refused);
            spanning.extend(judged.entangled);
        }
        spanning.sort_by_cached_key(|&(index, _)| (transfers[index].drawn_from().is_none(), index));
        for (index, mut facts) in spanning {
            facts.include(|account| shard_in(&shards, account), transfers[index]);
            match self.decide(time, transfers[index], &facts) {
                Ok(_) => add_spanning(&mut shards, transfers[index]),
                Err(code) => refused.push((index, code)),
            }
        }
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

    /// What the chain and the block's slices say about `transfer`, if a new account's key is sound.
    fn facts(&self, transfer: &Transfer) -> Facts {
        let in_base = |account| {
            (self.base.balance(account).unwrap_or_default(), self.base.unconfirmed_profile(account))
        };
        let committed = self.live.find_below(transfer.from, transfer.id, self.lowest_ancestor());
        let (signer, subject) = (in_base(transfer.signer()), transfer.subject().map(in_base));
        let facts = self.at_base(transfer, committed, signer, subject);
        self.through_slice(self.through_ancestors(facts, transfer), transfer)
    }

    /// It takes half the time of asking for each transfer, by doing one kind of lookup after another.
    fn facts_up_to_parent(&self, transfers: &[&Transfer]) -> Vec<Facts> {
        let signers = Vec::from_iter(transfers.iter().map(|transfer| transfer.signer()));
        let subjects = Vec::from_iter(transfers.iter().filter_map(|transfer| transfer.subject()));
        let mut subjects = self.base.each_account(&subjects);
        let committed = self.live.find_each(transfers, self.lowest_ancestor());
        let found = self.base.each_account(&signers).zip(committed);
        let facts = |((signer, committed), transfer): (_, &&Transfer)| {
            let subject = transfer.subject().and_then(|_| subjects.next());
            self.through_ancestors(self.at_base(transfer, committed, signer, subject), transfer)
        };
        found.zip(transfers).map(facts).collect()
    }

    #[inline]
    fn through_ancestors(&self, mut facts: Facts, transfer: &Transfer) -> Facts {
        for ancestor in self.ancestors.iter() {
            facts.include_id(ancestor.expiry(transfer.from, transfer.id));
            if self.is_above_base(ancestor) {
                facts.include_takings(ancestor, transfer);
            }
        }
        facts
    }

    #[inline]
    fn through_slice(&self, mut facts: Facts, transfer: &Transfer) -> Facts {
        if let Some(slice) = &self.slice {
            facts.include_id(slice.expiry(transfer.from, transfer.id));
            facts.include_takings(slice, transfer);
        }
        if let Some(subject) = &mut facts.subject {
            subject.is_claimed |=
                self.rules.version >= Version::IN_ORDER && self.is_overruled(transfer);
            if transfer.drawn_from().is_some() {
                self.note_givers_key(subject, transfer.from);
            }
        }
        facts
    }

    fn shards_above_base(&self, account: AccountId) -> impl Iterator<Item = &Shard> {
        let blocks = self.ancestors.iter().filter(|block| self.is_above_base(block));
        blocks.chain(&self.slice).flat_map(move |block| block.shards_of(account))
    }

    #[inline]
    fn at_base(
        &self,
        transfer: &Transfer,
        committed: Option<Ordered>,
        (balance, profile): (Amount, Option<Profile>),
        subject: Option<(Amount, Option<Profile>)>,
    ) -> Facts {
        let subject = transfer.subject().zip(subject).map(|(account, in_base)| {
            let signatory = transfer.cosignatory().unwrap_or(Signatory { account, key: None });
            Box::new(self.subject(signatory, in_base))
        });
        Facts {
            is_name_taken: self.is_name_taken(transfer),
            debit: transfer.debit_if_key_is_sound(&self.rules),
            accounts: self.base.accounts(),
            id_taken_until: committed.map(|ordered| ordered.expires_at),
            signer: self.party(transfer.signatory(), balance, profile.as_ref()),
            subject,
        }
    }

    /// Heights begin again with a new genesis. A hold's index is not known yet, so any in this block may be its.
    #[inline]
    fn is_name_taken(&self, transfer: &Transfer) -> bool {
        let new = HoldId::of(transfer, Position { height: self.height, index: 0 });
        new.is_some_and(|new| self.rules.version >= Version::IN_ORDER && self.base.has_name(new))
    }

    /// For a `payer` that has taken in the blocks above the base. A grant in those may be its controller's, and
    /// execution would end the mandate with that key before the base shows who gave it.
    fn note_givers_key(&self, payer: &mut Subject, payee: AccountId) {
        let in_base = payer.profile.mandate(payee).and_then(|given| given.controllers_key);
        let may_have_given = payer.grants > 0 && self.rules.version >= Version::IN_ORDER;
        let since = payer.profile.controller.filter(|_| may_have_given);
        let is_replaced = |giver| {
            let mut notes = self.shards_above_base(giver).filter_map(|shard| shard.note(giver));
            notes.any(|note| note.is_key_replaced)
        };
        payer.is_givers_key_replaced =
            in_base.map(|key| key.controller).into_iter().chain(since).any(is_replaced);
    }

    #[inline]
    fn subject(
        &self,
        signatory: Signatory,
        (balance, profile): (Amount, Option<Profile>),
    ) -> Subject {
        let party = self.party(signatory, balance, profile.as_ref());
        let mut profile = profile.unwrap_or_default();
        self.base.end_mandates_of_old_keys(&mut profile);
        Subject {
            party,
            profile,
            is_claimed: false,
            is_key_replaced: false,
            is_controller_replaced: false,
            grants: 0,
            is_givers_key_replaced: false,
            mandate: MandateNote::default(),
        }
    }

    #[inline]
    fn party(&self, signatory: Signatory, balance: Amount, profile: Option<&Profile>) -> Party {
        Party {
            balance,
            reserved: profile.map_or(Amount::ZERO, Profile::held),
            holds: profile.map_or(0, |profile| profile.own_holds() as u32),
            is_frozen: profile.is_some_and(|profile| profile.is_frozen),
            key: self.base.key_status(signatory, profile, self.rules.version),
        }
    }

    fn decide(
        &self,
        time: impl Into<BlockTime>,
        transfer: &Transfer,
        facts: &Facts,
    ) -> Result<Amount, Code> {
        let time = time.into();
        // Asked after the lookup, so that a commit in between cannot hide an id unnoticed.
        if !self.live.remembers(time.latest.minus(self.rules.lifetime_max())) {
            return Err(Code::NotReady);
        }
        let debit = decide(&self.rules, time, transfer, facts)?;
        // Refusing it would be a verdict, which a node that has those blocks may not share.
        if self.may_have_lost_id(transfer.expires_at) {
            return Err(Code::NotReady);
        }
        Ok(debit)
    }

    /// Whether a slice of this block has a controller's change that execution would put after `transfer`, and so
    /// undo it, though `transfer` is certified later. It has to wait for the next block. Below version 7 the rule
    /// admits it, so gateways and leaders ask this themselves.
    #[inline]
    pub fn is_overruled(&self, transfer: &Transfer) -> bool {
        if !transfer.yields_to_controller() {
            return false;
        }
        let account = transfer.from;
        let Some(signer) = self.base.unconfirmed_profile(account).and_then(|it| it.controller)
        else {
            return false;
        };
        let claim = match Claim::of(transfer) {
            Some(Claim::Mandate { payee, .. }) => Claim::Mandate { account, signer, payee },
            _ => Claim::Control { account, signer },
        };
        self.slice.as_ref().is_some_and(|slice| slice.has(claim))
    }

    /// Whether the rule would admit one of `transfers` that is overruled.
    pub fn admits_overruled(&self, transfers: &[SignedTransfer]) -> bool {
        self.rules.version < Version::IN_ORDER
            && self.slice.as_deref().is_some_and(Summary::has_claims)
            && transfers.iter().any(|signed| self.is_overruled(&signed.transfer))
    }

    /// Whether a block that was given up could keep a verdict on one of `transfers` from being reached.
    pub fn may_withhold_verdict(&self, time: Timestamp, transfers: &[SignedTransfer]) -> bool {
        let mut expiries = transfers.iter().map(|signed| signed.transfer.expires_at);
        self.may_have_lost_id(time) && expiries.any(|at| at >= time && self.may_have_lost_id(at))
    }

    fn may_have_lost_id(&self, expires_at: Timestamp) -> bool {
        self.live.may_have_lost(expires_at.minus(self.rules.lifetime_max()))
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

impl Facts {
    #[inline]
    fn include_id(&mut self, taken_until: Option<Timestamp>) {
        self.id_taken_until = self.id_taken_until.max(taken_until);
    }

    /// Takes in what a block above the base, or a slice, takes from the accounts of `transfer`.
    #[inline]
    fn include_takings(&mut self, block: &Summary, transfer: &Transfer) {
        let signer = transfer.signer();
        for shard in block.shards_of(signer) {
            self.signer.include(shard.debits(signer), shard.note(signer));
        }
        if let Some(subject) = &mut self.subject
            && let Some(account) = transfer.subject()
        {
            let payee = transfer.drawn_from().and(Some(transfer.from));
            block.shards_of(account).for_each(|shard| subject.include(shard, account, payee));
            subject.is_claimed |= Claim::of(transfer).is_some_and(|claim| block.has(claim));
        }
    }

    /// Takes in the transfers that have been admitted before `transfer`, among those that are judged with it.
    #[inline]
    fn include<'a>(&mut self, shard_of: impl Fn(AccountId) -> &'a Shard, transfer: &Transfer) {
        let (from, signer) = (transfer.from, transfer.signer());
        let mut shard = shard_of(from);
        let mut debits = shard.debits(from);
        if debits.is_some() {
            self.include_id(shard.expiry(from, transfer.id));
        }
        if signer != from {
            shard = shard_of(signer);
            debits = shard.debits(signer);
        }
        self.signer.include(debits, shard.note(signer));
        self.include_subject(shard_of, transfer);
    }

    /// The part of that which is about the account that it acts on.
    #[inline]
    fn include_subject<'a>(
        &mut self,
        shard_of: impl Fn(AccountId) -> &'a Shard,
        transfer: &Transfer,
    ) {
        if let Some(subject) = &mut self.subject
            && let Some(account) = transfer.subject()
        {
            subject.include(
                shard_of(account),
                account,
                transfer.drawn_from().and(Some(transfer.from)),
            );
            subject.is_claimed |=
                Claim::of(transfer).is_some_and(|claim| shard_of(claim.home()).has(claim));
        }
    }
}

impl Subject {
    /// Takes in its shard of a block above the base. `payee` is a draw's signer.
    #[inline]
    fn include(&mut self, shard: &Shard, account: AccountId, payee: Option<AccountId>) {
        let note = shard.note(account);
        self.party.include(shard.debits(account), note);
        let Some(note) = note else { return };
        self.is_key_replaced |= note.is_key_replaced;
        self.is_controller_replaced |= note.is_controller_replaced;
        self.grants += note.grants;
        if let Some(taken) = payee.and_then(|payee| shard.mandate(account, payee)) {
            self.mandate.include(taken);
        }
    }
}

impl Party {
    fn available(&self) -> Amount {
        self.balance.checked_sub(self.reserved).filter(|_| !self.is_frozen).unwrap_or_default()
    }

    /// Takes in a block above the base: the debits of what the account sent in it, and the rest.
    #[inline]
    fn include(&mut self, debits: Option<Amount>, note: Option<&Note>) {
        self.reserved = self.reserved.saturating_add(debits.unwrap_or_default());
        let Some(note) = note else { return };
        self.reserved = self.reserved.saturating_add(note.debits);
        self.holds += note.holds;
        self.is_frozen |= note.is_frozen;
        if note.is_key_replaced {
            self.key = self.key.max(KeyStatus::Replaced);
        }
    }
}

impl fmt::Debug for Reserve {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Reserve(for {} on {})", self.height, self.base.height())
    }
}
