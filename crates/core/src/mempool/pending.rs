//! The transfers that this gateway has accepted, and what they add up to for each sender.
//!
//! One task does this for every client, and a look at the reserve costs it several cache misses. So it
//! keeps what each sender is known to have, and looks again only if that might not be enough.

use std::collections::hash_map;

use foldhash::{HashMap, HashSet};
use slab::Slab;
use tollway_protocol::{AccountId, Amount, SignedTransfer, Timestamp, TransferId, stream::Row};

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
    /// The part of those that has left the queue.
    pub sent: Amount,
    /// The reserve lets the sender spend at least this much, those debits included.
    pub available: Amount,
}

pub struct Pending<R> {
    /// A request's entries lie together, and the tables stay small enough for the cache.
    entries: Slab<Entry<R>>,
    slots: HashMap<Key, u32>,
    senders: Senders,
    /// No entry expires earlier.
    first_expiry: Timestamp,
}

#[derive(Default)]
struct Senders {
    under_way: HashMap<AccountId, UnderWay>,
    /// Takes in every sender whose debits exceed what it is known to have.
    doubted: HashSet<AccountId>,
}

impl<R> Pending<R> {
    pub fn new() -> Self {
        let (entries, slots, senders) = Default::default();
        Self { entries, slots, senders, first_expiry: Timestamp(u64::MAX) }
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// The oldest first.
    pub fn at_stage(&self, stage: Stage) -> Vec<Key> {
        let entries = self.entries.iter().map(|(_, entry)| entry);
        let mut found = Vec::from_iter(entries.filter(|entry| entry.stage == stage));
        found.sort_unstable_by_key(|entry| entry.serial);
        found.into_iter().map(|entry| key_of(&entry.signed)).collect()
    }

    pub fn handle(&self, key: Key) -> Option<Handle> {
        let slot = *self.slots.get(&key)?;
        Some(Handle { slot, serial: self.entries[slot as usize].serial })
    }

    pub fn get(&self, key: Key) -> Option<&Entry<R>> {
        self.entries.get(*self.slots.get(&key)? as usize)
    }

    pub fn get_mut(&mut self, key: Key) -> Option<&mut Entry<R>> {
        self.entries.get_mut(*self.slots.get(&key)? as usize)
    }

    /// Whether these very bytes are pending.
    pub fn holds(&self, signed: &SignedTransfer) -> bool {
        self.get(key_of(signed)).is_some_and(|entry| entry.signed == *signed)
    }

    pub fn under_way(&self, sender: AccountId) -> UnderWay {
        self.senders.under_way.get(&sender).copied().unwrap_or_default()
    }

    /// Whether the reserve may no longer cover all that the sender has under way.
    pub fn is_doubted(&self, sender: AccountId) -> bool {
        self.senders.doubted.contains(&sender)
    }

    /// The latest tip's reserve lets the sender spend at least so much.
    pub fn note_available(&mut self, account: AccountId, available: Amount) {
        if let Some(sender) = self.senders.under_way.get_mut(&account) {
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
        for (&account, sender) in &mut self.senders.under_way {
            sender.available = Amount::ZERO;
            self.senders.doubted.insert(account);
        }
    }

    /// `available` is as for [`Self::note_available`].
    pub fn insert(&mut self, entry: Entry<R>, available: Amount) -> Handle {
        let (key, serial) = (key_of(&entry.signed), entry.serial);
        self.senders.add(&entry);
        self.note_available(entry.signed.transfer.signer(), available);
        self.first_expiry = self.first_expiry.min(entry.signed.transfer.expires_at);
        let slot = u32::try_from(self.entries.insert(entry)).expect("the queues are far smaller");
        assert!(self.slots.insert(key, slot).is_none(), "an id is pending at most once");
        Handle { slot, serial }
    }

    /// Removes the entry with this sender and id, whatever its bytes.
    pub fn remove(&mut self, key: Key) -> Option<Entry<R>> {
        let entry = self.entries.remove(self.slots.remove(&key)? as usize);
        self.senders.subtract(&entry);
        Some(entry)
    }

    /// Call it for every transfer of a committed block. Removes the entry that has its sender and id.
    pub fn remove_ordered(&mut self, signed: &SignedTransfer) -> Option<Entry<R>> {
        let (entry, transfer) = (self.remove(key_of(signed)), &signed.transfer);
        if let Some(sender) = self.senders.under_way.get(&transfer.signer()) {
            let left = match &entry {
                Some(entry) if entry.signed == *signed => sender.available.checked_sub(entry.debit),
                // It has spent through another gateway.
                _ => None,
            };
            self.note_available(transfer.signer(), left.unwrap_or_default());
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
        for (_, Entry { signed, serial, .. }) in &self.entries {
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
        let entry = self.entries.get_mut(handle.slot as usize)?;
        if entry.serial != handle.serial || entry.stage != from {
            return None;
        }
        if from != Stage::Parked && to != Stage::Parked {
            let sender = self.senders.under_way.get_mut(&entry.signed.transfer.signer());
            let sent = &mut sender.expect("it is under way").sent;
            sent.0 = sent.0 - from.sent(entry.debit) + to.sent(entry.debit);
        }
        if to == Stage::Parked {
            self.senders.subtract(entry);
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
        let sender = self.under_way.entry(entry.signed.transfer.signer()).or_default();
        sender.transfers += 1;
        sender.debits.0 += entry.debit.0;
        sender.sent.0 += entry.stage.sent(entry.debit);
    }

    fn subtract<R>(&mut self, entry: &Entry<R>) {
        if entry.stage == Stage::Parked {
            return;
        }
        let account = entry.signed.transfer.signer();
        let hash_map::Entry::Occupied(mut sender) = self.under_way.entry(account) else {
            panic!("a transfer under way was added to its sender");
        };
        sender.get_mut().transfers -= 1;
        sender.get_mut().debits.0 -= entry.debit.0;
        sender.get_mut().sent.0 -= entry.stage.sent(entry.debit);
        if sender.get().transfers == 0 {
            assert_eq!(sender.remove().debits, Amount::ZERO, "each debit is subtracted once");
            self.doubted.remove(&account);
        }
    }
}
