//! The transfers that this gateway has accepted, and what they add up to for each sender.
//!
//! One task does this for every client, and a look at the reserve costs it several cache misses. So it
//! keeps what each sender is known to have, and looks again only if that might not be enough.

use std::hash::BuildHasher;

use foldhash::{HashSet, fast::RandomState};
use tollway_protocol::{AccountId, Amount, SignedTransfer, Timestamp, TransferId, stream::Row};

use super::{table::Table, takings::Takings};
use crate::Caller;

pub type Key = (AccountId, TransferId);

pub fn key_of(signed: &SignedTransfer) -> Key {
    (signed.transfer.from, signed.transfer.id)
}

/// Finds an entry without hashing. It finds nothing once that entry has gone, though its slot is used again.
#[derive(Clone, Copy)]
pub struct Handle {
    slot: u32,
    pub serial: u64,
}

pub struct Entry<R> {
    pub signed: SignedTransfer,
    pub debit: Amount,
    pub caller: Caller,
    pub submitter: R,
    pub row: Row,
    /// When it was last forwarded here, unless a client has brought it too.
    pub handed_at: Option<Timestamp>,
    /// Ascends in the order of acceptance.
    pub serial: u64,
    /// How many times it has been queued again.
    pub retries: u8,
    pub stage: Stage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    Queued,
    InLane,
    /// Another validator has been handed it.
    Forwarded,
    /// It waits to be judged again, and meanwhile does not count against its sender.
    Parked,
}

impl Stage {
    /// What a transfer at this stage adds to [`UnderWay::sent`].
    fn sent(self, debit: Amount) -> u64 {
        if matches!(self, Self::InLane | Self::Forwarded) { debit.0 } else { 0 }
    }
}

/// One sender's transfers that are queued, in the lane or forwarded.
#[derive(Clone, Copy, Default)]
pub struct UnderWay {
    pub transfers: u64,
    pub debits: Amount,
    /// The part of those that has left the queue, but for [`Senders::unposted`].
    sent: Amount,
    /// The reserve lets the sender spend at least this much, those debits included.
    pub available: Amount,
}

pub struct Pending<R> {
    /// A ring. Each entry takes the next free slot, so a request's lie together and are read in order.
    entries: Vec<Option<Entry<R>>>,
    next_slot: usize,
    /// By a hash of the [`Key`].
    slots: Table<u32>,
    hasher: RandomState,
    senders: Senders,
    /// No entry expires earlier.
    first_expiry: Timestamp,
}

struct Senders {
    under_way: Table<UnderWay>,
    /// Debits that have left the queue. They are added to their senders together, when that is needed.
    unposted: Vec<(AccountId, Amount)>,
    /// Takes in every sender whose debits exceed what it is known to have.
    doubted: HashSet<AccountId>,
    takings: Takings,
}

impl<R> Pending<R> {
    pub fn new() -> Self {
        let (unposted, doubted, takings) = Default::default();
        Self {
            entries: Vec::new(),
            next_slot: 0,
            slots: Table::with_capacity(0),
            hasher: RandomState::default(),
            senders: Senders { under_way: Table::with_capacity(0), unposted, doubted, takings },
            first_expiry: Timestamp(u64::MAX),
        }
    }

    pub fn len(&self) -> usize {
        self.slots.len()
    }

    /// Call it before going through many transfers. It changes nothing but speed.
    pub fn warm<'a>(&self, transfers: impl Iterator<Item = &'a SignedTransfer> + Clone) {
        self.slots.warm(transfers.clone().map(|signed| self.hash(key_of(signed))));
        self.senders.under_way.warm(transfers.map(|signed| signed.transfer.signer().0));
    }

    /// The oldest first.
    pub fn at_stage(&self, stage: Stage) -> Vec<Key> {
        let entries = self.entries.iter().flatten();
        let mut found = Vec::from_iter(entries.filter(|entry| entry.stage == stage));
        found.sort_unstable_by_key(|entry| entry.serial);
        found.into_iter().map(|entry| key_of(&entry.signed)).collect()
    }

    pub fn handle(&self, key: Key) -> Option<Handle> {
        let slot = self.slots.at(self.find(key)?);
        Some(Handle { slot, serial: self.entries[slot as usize].as_ref()?.serial })
    }

    pub fn get(&self, key: Key) -> Option<&Entry<R>> {
        self.entries[self.slots.at(self.find(key)?) as usize].as_ref()
    }

    pub fn get_mut(&mut self, key: Key) -> Option<&mut Entry<R>> {
        let slot = self.slots.at(self.find(key)?);
        self.entries[slot as usize].as_mut()
    }

    fn hash(&self, key: Key) -> u32 {
        self.hasher.hash_one(key) as u32
    }

    /// The key's place in `slots`.
    fn find(&self, key: Key) -> Option<usize> {
        self.slots.find(self.hash(key), |slot| {
            self.entries[slot as usize].as_ref().is_some_and(|entry| key_of(&entry.signed) == key)
        })
    }

    /// The ring goes round only if a quarter of it is free, and otherwise grows.
    fn free_slot(&mut self) -> usize {
        loop {
            match self.entries.get(self.next_slot) {
                Some(None) => return self.next_slot,
                Some(Some(_)) => self.next_slot += 1,
                None if 4 * self.len() < 3 * self.entries.len() => self.next_slot = 0,
                None => self.entries.push(None),
            }
        }
    }

    /// Whether these very bytes are pending.
    pub fn holds(&self, signed: &SignedTransfer) -> bool {
        self.get(key_of(signed)).is_some_and(|entry| entry.signed == *signed)
    }

    pub fn under_way(&self, sender: AccountId) -> UnderWay {
        self.senders.under_way.get(sender.0).unwrap_or_default()
    }

    pub fn takings(&self) -> &Takings {
        &self.senders.takings
    }

    /// The sender's debits that are in the lane or forwarded.
    pub fn sent(&mut self, sender: AccountId) -> Amount {
        self.senders.post();
        self.under_way(sender).sent
    }

    /// Whether the reserve may no longer cover all that the sender has under way.
    pub fn is_doubted(&self, sender: AccountId) -> bool {
        self.senders.doubted.contains(&sender)
    }

    /// The latest tip's reserve lets the sender spend at least so much.
    pub fn note_available(&mut self, account: AccountId, available: Amount) {
        if let Some(sender) = self.senders.under_way.get_mut(account.0) {
            sender.available = available;
            if sender.debits > available {
                self.senders.doubted.insert(account);
            } else if !self.senders.doubted.is_empty() {
                self.senders.doubted.remove(&account);
            }
        }
    }

    /// Call it if blocks were committed that [`Self::remove_ordered`] has not seen.
    pub fn doubt_all(&mut self) {
        for (account, sender) in self.senders.under_way.iter_mut() {
            sender.available = Amount::ZERO;
            self.senders.doubted.insert(AccountId(account));
        }
    }

    /// `available` is as for [`Self::note_available`].
    pub fn insert(&mut self, entry: Entry<R>, available: Amount) -> Handle {
        let (key, serial) = (key_of(&entry.signed), entry.serial);
        self.senders.add(&entry);
        self.note_available(entry.signed.transfer.signer(), available);
        self.first_expiry = self.first_expiry.min(entry.signed.transfer.expires_at);
        assert!(self.find(key).is_none(), "an id is pending at most once");
        let slot = u32::try_from(self.free_slot()).expect("the queues are far smaller");
        self.entries[slot as usize] = Some(entry);
        self.slots.add(self.hash(key), slot);
        Handle { slot, serial }
    }

    /// Removes the entry with this sender and id, whatever its bytes.
    pub fn remove(&mut self, key: Key) -> Option<Entry<R>> {
        let slot = self.slots.remove_at(self.find(key)?);
        let entry = self.entries[slot as usize].take()?;
        self.senders.subtract(&entry);
        Some(entry)
    }

    /// Call it for every transfer of a committed block. Removes the entry that has its sender and id.
    pub fn remove_ordered(&mut self, signed: &SignedTransfer) -> Option<Entry<R>> {
        let (entry, transfer) = (self.remove(key_of(signed)), &signed.transfer);
        if let Some(sender) = self.senders.under_way.get(transfer.signer().0) {
            let left = match &entry {
                Some(entry) if entry.signed == *signed => sender.available.checked_sub(entry.debit),
                // It has spent through another gateway.
                _ => None,
            };
            self.note_available(transfer.signer(), left.unwrap_or_default());
        }
        if let Some(card) = transfer.needs().card {
            self.note_available(card.account, Amount::ZERO);
        }
        entry
    }

    /// Removes the transfers that expire before `time`, in the order of acceptance.
    pub fn remove_expired(&mut self, time: Timestamp) -> Vec<Entry<R>> {
        if time <= self.first_expiry {
            return Vec::new();
        }
        let mut over = Vec::new();
        self.first_expiry = Timestamp(u64::MAX);
        for Entry { signed, serial, .. } in self.entries.iter().flatten() {
            if signed.transfer.expires_at < time {
                over.push((*serial, key_of(signed)));
            } else {
                self.first_expiry = self.first_expiry.min(signed.transfer.expires_at);
            }
        }
        over.sort_unstable_by_key(|&(serial, _)| serial);
        over.into_iter().filter_map(|(_, key)| self.remove(key)).collect()
    }

    /// Moves an entry on, if it is at stage `from`. The queue keeps the handles of transfers that have
    /// left through another flow or another lane, and learns of that here.
    ///
    /// One that was parked must have been judged to fit, and [`Self::note_available`] must follow.
    pub fn advance(&mut self, handle: Handle, from: Stage, to: Stage) -> Option<&mut Entry<R>> {
        let entry = self.entries[handle.slot as usize].as_mut()?;
        if entry.serial != handle.serial || entry.stage != from {
            return None;
        }
        let account = entry.signed.transfer.signer();
        match (from, to) {
            (_, Stage::Parked) => self.senders.subtract(entry),
            (Stage::Parked, _) | (Stage::Queued, Stage::Queued) => {}
            (Stage::Queued, _) => self.senders.unposted.push((account, entry.debit)),
            (Stage::InLane | Stage::Forwarded, _) => {
                self.senders.post();
                let sender = self.senders.under_way.get_mut(account.0).expect("it is under way");
                sender.sent.0 -= entry.debit.0 - to.sent(entry.debit);
            }
        }
        entry.stage = to;
        if to == Stage::Queued {
            entry.retries = entry.retries.wrapping_add(1);
        }
        if from == Stage::Parked {
            self.senders.add(entry);
        }
        Some(entry)
    }
}

impl Senders {
    /// The debit was judged to fit beside the sender's others, so their sum fits a balance.
    fn add<R>(&mut self, entry: &Entry<R>) {
        assert_eq!(entry.stage, Stage::Queued, "a transfer gets under way in the queue");
        self.takings.add(&entry.signed.transfer);
        let (account, debits) = (entry.signed.transfer.signer(), entry.debit);
        match self.under_way.get_mut(account.0) {
            Some(sender) => {
                sender.transfers += 1;
                sender.debits.0 += debits.0;
            }
            None => self
                .under_way
                .add(account.0, UnderWay { transfers: 1, debits, ..UnderWay::default() }),
        }
    }

    fn subtract<R>(&mut self, entry: &Entry<R>) {
        if entry.stage == Stage::Parked {
            return;
        }
        self.post();
        self.takings.subtract(&entry.signed.transfer);
        let account = entry.signed.transfer.signer();
        let sender = self.under_way.get_mut(account.0).expect("it was added to its sender");
        sender.transfers -= 1;
        sender.debits.0 -= entry.debit.0;
        sender.sent.0 -= entry.stage.sent(entry.debit);
        if let Some(place) = self.under_way.find(account.0, |sender| sender.transfers == 0) {
            let UnderWay { debits, sent, .. } = self.under_way.remove_at(place);
            assert_eq!([debits, sent], [Amount::ZERO; 2], "each debit is subtracted once");
            self.doubted.remove(&account);
        }
    }

    fn post(&mut self) {
        if self.unposted.is_empty() {
            return;
        }
        self.under_way.warm(self.unposted.iter().map(|(account, _)| account.0));
        for (account, debit) in self.unposted.drain(..) {
            self.under_way.get_mut(account.0).expect("it is under way").sent.0 += debit.0;
        }
    }
}
