//! One lane, as far as this node has it: an unbroken run of batches from the lane's committed tip.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::SystemTime,
};

use fixedbitset::FixedBitSet;
use tollway_protocol::{
    AccountId, Batch, Hash, LaneTip, Rules, SignedBatchHeader, Timestamp, ValidatorIndex,
    limits::TRANSFER_BYTES_MAX,
};

use super::{
    LaneBatch, LaneLimits,
    limits::{RECOVERING_BATCHES_FACTOR, RECOVERING_WINDOWS},
};
use crate::PeerId;

pub struct Log {
    rules: Rules,
    limits: LaneLimits,
    /// The lane's tip in the last committed block, and that block's time.
    committed: LaneTip,
    time: Timestamp,
    /// That of the newest block that is known to be final. No later birth is taken.
    final_time: Timestamp,
    /// Each follows the one before.
    slots: VecDeque<Slot>,
    transfers: u64,
    /// How many of the first slots are opened, and how many of those are [`Stage::Checked`].
    opened: usize,
    checked: usize,
    /// By number: batches from the gateway that did not follow the last slot when they came. They
    /// only save asking again, so nothing counts them as received.
    early: BTreeMap<u64, Slot>,
    early_transfers: u64,
    /// By validator: its first and its latest vouch for batches that have yet to come. Vouches are not repeated,
    /// and a node that is always a little behind would never reach the latest.
    early_vouches: BTreeMap<ValidatorIndex, [LaneTip; 2]>,
    /// By number: the version that a cut names, where this node has met another.
    pinned: BTreeMap<u64, Hash>,
}

pub struct Slot {
    pub batch: LaneBatch,
    pub tip: LaneTip,
    /// Who sent it, and so is to blame if it is not what its gateway signed.
    pub from: PeerId,
    pub arrived_at: SystemTime,
    pub stage: Stage,
    /// When its stage last changed.
    pub staged_at: SystemTime,
    /// The validators that have vouched for this very batch, apart from its gateway.
    pub vouchers: FixedBitSet,
}

#[derive(Clone, Debug)]
pub enum Stage {
    Unchecked,
    Checking,
    /// Its gateway signed it, and its senders are known here. It may hold a forgery.
    Opened(Arc<Batch>),
    Verifying(Arc<Batch>),
    /// It is opened, and every transfer in it is signed by its sender. Either this node has verified
    /// that, or more than f validators have vouched for it.
    Checked(Arc<Batch>),
    /// It is checked again once this node has executed the opening of this account.
    UnknownSender(AccountId),
    /// Its gateway signed it, and it holds a forgery. It blocks its lane until it expires.
    Failed,
}

impl Stage {
    pub fn opened(&self) -> Option<&Arc<Batch>> {
        match self {
            Self::Opened(batch) | Self::Verifying(batch) | Self::Checked(batch) => Some(batch),
            Self::Unchecked | Self::Checking | Self::UnknownSender(_) | Self::Failed => None,
        }
    }
}

impl Slot {
    pub fn new(batch: LaneBatch, from: PeerId, arrived_at: SystemTime, stage: Stage) -> Self {
        let vouchers = FixedBitSet::new();
        Self {
            tip: batch.signed.header.tip(),
            batch,
            from,
            arrived_at,
            stage,
            staged_at: arrived_at,
            vouchers,
        }
    }

    pub fn birth(&self) -> Timestamp {
        self.batch.signed.header.birth
    }

    pub fn checked(&self) -> Option<&Arc<Batch>> {
        if let Stage::Checked(batch) = &self.stage { Some(batch) } else { None }
    }
}

impl Log {
    pub fn new(rules: Rules, limits: LaneLimits) -> Self {
        Self {
            rules,
            limits,
            committed: LaneTip::default(),
            time: Timestamp(0),
            final_time: Timestamp(0),
            slots: VecDeque::new(),
            transfers: 0,
            opened: 0,
            checked: 0,
            early: BTreeMap::new(),
            early_transfers: 0,
            early_vouches: BTreeMap::new(),
            pinned: BTreeMap::new(),
        }
    }

    pub fn committed(&self) -> LaneTip {
        self.committed
    }

    /// The last batch of the opened prefix.
    pub fn held(&self) -> LaneTip {
        self.opened.checked_sub(1).map_or(self.committed, |index| self.slots[index].tip)
    }

    /// The last batch of the checked prefix.
    pub fn checked(&self) -> LaneTip {
        self.checked.checked_sub(1).map_or(self.committed, |index| self.slots[index].tip)
    }

    /// The last batch, checked or not.
    pub fn end(&self) -> LaneTip {
        self.slots.back().map_or(self.committed, |slot| slot.tip)
    }

    /// In all slots.
    pub fn transfers(&self) -> u64 {
        self.transfers
    }

    /// When the first batch that is not committed arrived.
    pub fn waiting_since(&self) -> Option<SystemTime> {
        self.slots.front().map(|slot| slot.arrived_at)
    }

    pub fn hash_at(&self, number: u64) -> Option<Hash> {
        if number == self.committed.number {
            return Some(self.committed.hash);
        }
        Some(self.slot(number)?.tip.hash)
    }

    pub fn passes_through(&self, tip: LaneTip) -> bool {
        self.hash_at(tip.number) == Some(tip.hash)
    }

    pub fn slot(&self, number: u64) -> Option<&Slot> {
        self.slots.get(self.index_of(number)?)
    }

    /// The slots numbered above `after`, up to and including `last`.
    pub fn between(&self, after: u64, last: u64) -> impl Iterator<Item = &Slot> {
        let count = |number: u64| {
            number.saturating_sub(self.committed.number).min(self.slots.len() as u64) as usize
        };
        self.slots.range(count(after)..count(last.max(after)))
    }

    /// The number of the last batch that ends within this `weight` of the committed tip. The first always counts.
    pub fn last_within(&self, weight: u64) -> u64 {
        if self.transfers <= weight {
            return self.end().number;
        }
        let mut total = 0;
        let fits = |slot: &&Slot| {
            total += slot.batch.weight();
            total <= weight
        };
        self.committed.number + self.slots.iter().take_while(fits).count().max(1) as u64
    }

    /// The weight of the opened batches numbered above `after` that a block of this `time` has dropped.
    pub fn opened_to_expire(&self, after: u64, time: Timestamp) -> u64 {
        let is_live = |slot: &&Slot| time < slot.birth().plus(self.rules.batch_lifetime());
        let dropped = self.between(after, self.held().number).skip_while(is_live);
        dropped.map(|slot| slot.batch.weight()).sum()
    }

    /// Whether there is room for a batch of any length.
    pub fn has_room(&self) -> bool {
        self.has_room_for(self.limits.batch_length)
    }

    /// The next batch's birth, if it is here and born of a block that this node does not know to be final.
    pub fn awaited_birth(&self) -> Option<Timestamp> {
        self.early
            .get(&(self.end().number + 1))
            .map(Slot::birth)
            .filter(|&birth| birth > self.final_time)
    }

    /// The hash of the batch with this number, if it is here with all before it. It may wait only for a block.
    pub fn hash_once_committed(&self, number: u64) -> Option<Hash> {
        if number <= self.end().number {
            return self.hash_at(number);
        }
        self.awaited_birth()?;
        let follow = |tip: LaneTip, next| {
            let slot: &Slot = self.early.get(&next)?;
            (slot.batch.signed.header.previous == tip).then_some(slot.tip)
        };
        Some((self.end().number + 1..=number).try_fold(self.end(), follow)?.hash)
    }

    /// Adds the batch if it is the next, and otherwise gives it back.
    pub fn append(&mut self, slot: Slot) -> Option<Slot> {
        if !self.is_next(&slot) {
            return Some(slot);
        }
        self.push(slot);
        self.take_early();
        None
    }

    /// Keeps a batch that may be the next one soon. The later of two with one number stays, since a
    /// gateway writes a number again only once the first has expired.
    pub fn keep_early(&mut self, slot: Slot) {
        let has_room = self.early_transfers + slot.batch.weight() <= self.limits.window
            && (self.early.len() as u64) < self.limits.batches_kept;
        if has_room {
            self.insert_early(slot);
        }
    }

    /// The same for a node that is catching up, and so cannot tell which batch is next. It keeps more,
    /// and the lowest make room, since it needs the newest to go on with the others.
    pub fn keep_while_recovering(&mut self, slot: Slot) {
        self.insert_early(slot);
        while (self.early_transfers > RECOVERING_WINDOWS * self.limits.window
            || self.early.len() as u64 > RECOVERING_BATCHES_FACTOR * self.limits.batches_kept)
            && let Some((_, lowest)) = self.early.pop_first()
        {
            self.early_transfers -= lowest.batch.weight();
        }
    }

    /// Whatever is here of the batches that a block could have taken, if it left the lane at `last`.
    pub fn ending_at(&self, last: u64) -> impl Iterator<Item = &Slot> {
        let after = last.saturating_sub(self.limits.batches_kept);
        self.early.range(after..=last).map(|(_, slot)| slot).chain(self.between(after, last))
    }

    /// Follows the chain to a block of this `time` that leaves the lane at `tip`. Returns whether the
    /// batches after that tip were dropped: they are of another version, or have expired.
    pub fn commit(&mut self, tip: LaneTip, time: Timestamp) -> bool {
        let is_same_version = self.passes_through(tip);
        let taken = self.between(self.committed.number, tip.number).count();
        self.slots.drain(..if is_same_version { taken } else { self.slots.len() });
        let is_expired = |slot: &Slot| slot.birth().plus(self.rules.batch_lifetime()) <= time;
        let expired = self.slots.iter().position(is_expired);
        self.slots.truncate(expired.unwrap_or(usize::MAX));
        self.early.retain(|&number, slot| number > tip.number && !is_expired(slot));
        self.early_transfers = self.early.values().map(|slot| slot.batch.weight()).sum();
        (self.committed, self.time, self.final_time) = (tip, time, self.final_time.max(time));
        self.recount();
        self.take_early();
        !is_same_version || expired.is_some()
    }

    /// Takes the time of a final block.
    pub fn allow_births_until(&mut self, time: Timestamp) {
        self.final_time = self.final_time.max(time);
        self.take_early();
    }

    /// Drops every batch numbered above `number`.
    pub fn truncate(&mut self, number: u64) {
        self.slots.truncate(self.between(self.committed.number, number).count());
        self.recount();
        self.take_early();
    }

    /// Those of some linked headers that this node lacks, or none if they could never be taken: they
    /// branch from no batch here, or have expired. An honest gateway leaves such headers behind when
    /// it writes a place again, and a lying leader must not have its batches dropped for them.
    pub fn rival_part<'a>(&self, headers: &'a [SignedBatchHeader]) -> &'a [SignedBatchHeader] {
        let branches = |signed: &SignedBatchHeader| self.passes_through(signed.header.previous);
        let rival = headers.iter().rposition(branches).map_or(&[][..], |first| &headers[first..]);
        let is_expired = |signed: &SignedBatchHeader| {
            signed.header.birth.plus(self.rules.batch_lifetime()) <= self.time
        };
        if rival.iter().any(is_expired) { &[] } else { rival }
    }

    /// Takes only this version from now on, and drops any other. With no headers it takes any again.
    pub fn pin(&mut self, headers: &[SignedBatchHeader]) {
        let tips = headers.iter().map(|signed| signed.header.tip());
        self.pinned = tips.map(|tip| (tip.number, tip.hash)).collect();
        if let Some(rival) = self.slots.iter().find(|slot| !self.is_wanted(slot.tip)) {
            self.truncate(rival.tip.number - 1);
        }
    }

    /// The next batch to open, if this node's state has so many `accounts`. Checks go in order, and
    /// none follows a batch that has failed or has to wait.
    pub fn next_unchecked(&self, accounts: u32) -> Option<&Slot> {
        let is_under_way =
            |slot: &&Slot| matches!(slot.stage, Stage::Checking) || slot.stage.opened().is_some();
        let slot = self.slots.range(self.opened..).find(|slot| !is_under_way(slot))?;
        match slot.stage {
            Stage::Unchecked => Some(slot),
            Stage::UnknownSender(sender) if sender.0 < accounts => Some(slot),
            _ => None,
        }
    }

    pub fn set_stage(&mut self, number: u64, stage: Stage, now: SystemTime) {
        let index = self.index_of(number).expect("the batch is in the log");
        (self.slots[index].stage, self.slots[index].staged_at) = (stage, now);
        (self.opened, self.checked) = (self.opened.min(index), self.checked.min(index));
        self.extend_checked();
    }

    /// Notes a validator's vouch for `tip`, and so for every batch before it, once `tip` is here.
    pub fn note_vouch(&mut self, voucher: ValidatorIndex, tip: LaneTip) {
        let end = self.end().number;
        if tip.number > end {
            let kept = self.early_vouches.entry(voucher).or_insert([tip; 2]);
            *kept = [kept.iter().copied().find(|kept| kept.number > end).unwrap_or(tip), tip];
        }
        let Some(index) = self.index_of(tip.number).filter(|_| self.passes_through(tip)) else {
            return;
        };
        for slot in self.slots.range_mut(..=index).rev() {
            if slot.vouchers.contains(voucher.index()) {
                break;
            }
            slot.vouchers.grow_and_insert(voucher.index());
        }
    }

    fn is_next(&self, slot: &Slot) -> bool {
        slot.batch.signed.header.previous == self.end()
            && slot.birth() <= self.final_time
            && self.time < slot.birth().plus(self.rules.batch_lifetime())
            && self.is_well_formed(slot)
            && self.is_wanted(slot.tip)
            && self.has_room_for(slot.batch.weight())
    }

    /// Memory is counted by the length in the header, so the bytes must fit that before it is checked.
    fn is_well_formed(&self, Slot { batch, .. }: &Slot) -> bool {
        (1..=self.limits.batch_length).contains(&batch.weight())
            && batch.transfers.len() <= batch.weight() as usize * TRANSFER_BYTES_MAX
    }

    fn is_wanted(&self, tip: LaneTip) -> bool {
        self.pinned.get(&tip.number).is_none_or(|&hash| hash == tip.hash)
    }

    fn has_room_for(&self, transfers: u64) -> bool {
        self.transfers + transfers <= self.limits.transfers_kept()
            && (self.slots.len() as u64) < self.limits.batches_kept
    }

    fn push(&mut self, slot: Slot) {
        self.transfers += slot.batch.weight();
        let tip = slot.tip;
        self.slots.push_back(slot);
        let early = self.early_vouches.iter().filter(|(_, tips)| tips.contains(&tip));
        for voucher in Vec::from_iter(early.map(|(&voucher, _)| voucher)) {
            self.note_vouch(voucher, tip);
        }
        self.early_vouches.retain(|_, [_, latest]| latest.number > tip.number);
        self.extend_checked();
    }

    fn insert_early(&mut self, slot: Slot) {
        if self.is_well_formed(&slot) {
            self.early_transfers += slot.batch.weight();
            let replaced = self.early.insert(slot.tip.number, slot);
            self.early_transfers -= replaced.map_or(0, |slot| slot.batch.weight());
        }
    }

    fn take_early(&mut self) {
        while let next = self.end().number + 1
            && self.early.get(&next).is_some_and(|slot| self.is_next(slot))
        {
            let slot = self.early.remove(&next).expect("it was just seen");
            self.early_transfers -= slot.batch.weight();
            self.push(slot);
        }
    }

    fn recount(&mut self) {
        self.transfers = self.slots.iter().map(|slot| slot.batch.weight()).sum();
        (self.opened, self.checked) = (0, 0);
        self.extend_checked();
    }

    fn extend_checked(&mut self) {
        let unopened = self.slots.range(self.opened..);
        self.opened += unopened.take_while(|slot| slot.stage.opened().is_some()).count();
        let unknown = self.slots.range(self.checked..);
        self.checked += unknown.take_while(|slot| slot.checked().is_some()).count();
    }

    fn index_of(&self, number: u64) -> Option<usize> {
        Some(number.checked_sub(self.committed.number + 1)? as usize)
    }
}
