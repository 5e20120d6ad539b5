//! The transfers that this gateway has accepted, and what they add up to for each sender.

use std::collections::hash_map;

use foldhash::HashMap;
use tollway_protocol::{AccountId, Amount, SignedTransfer, Timestamp, TransferId, stream::Row};

use crate::Caller;

pub type Key = (AccountId, TransferId);

pub fn key_of(signed: &SignedTransfer) -> Key {
    (signed.transfer.from, signed.transfer.id)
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

/// One sender's transfers that are queued, in the lane or forwarded.
#[derive(Clone, Copy, Default)]
pub struct UnderWay {
    pub transfers: u64,
    pub debits: Amount,
}

pub struct Pending<R> {
    entries: HashMap<Key, Entry<R>>,
    senders: Senders,
}

#[derive(Default)]
struct Senders(HashMap<AccountId, UnderWay>);

impl<R> Pending<R> {
    pub fn new() -> Self {
        Self { entries: HashMap::default(), senders: Senders::default() }
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn get(&self, key: Key) -> Option<&Entry<R>> {
        self.entries.get(&key)
    }

    pub fn get_mut(&mut self, key: Key) -> Option<&mut Entry<R>> {
        self.entries.get_mut(&key)
    }

    /// Whether these very bytes are pending.
    pub fn holds(&self, signed: &SignedTransfer) -> bool {
        self.get(key_of(signed)).is_some_and(|entry| entry.signed == *signed)
    }

    pub fn under_way(&self, sender: AccountId) -> UnderWay {
        self.senders.0.get(&sender).copied().unwrap_or_default()
    }

    pub fn insert(&mut self, entry: Entry<R>) {
        self.senders.add(&entry);
        let replaced = self.entries.insert(key_of(&entry.signed), entry);
        assert!(replaced.is_none(), "an id is pending at most once");
    }

    /// Removes the entry for these very bytes. Another transfer with the same id stays.
    pub fn remove(&mut self, signed: &SignedTransfer) -> Option<Entry<R>> {
        self.holds(signed).then_some(())?;
        self.remove_id(key_of(signed))
    }

    /// Removes the entry with this sender and id, whatever its bytes.
    pub fn remove_id(&mut self, key: Key) -> Option<Entry<R>> {
        self.entries.remove(&key).inspect(|entry| self.senders.subtract(entry))
    }

    /// Removes the transfers that expire before `time`, in the order of acceptance.
    pub fn remove_expired(&mut self, time: Timestamp) -> Vec<Entry<R>> {
        let over = self.entries.extract_if(|_, entry| entry.signed.transfer.expires_at < time);
        let mut over: Vec<_> = over.map(|(_, entry)| entry).collect();
        over.iter().for_each(|entry| self.senders.subtract(entry));
        over.sort_by_cached_key(|entry| entry.serial);
        over
    }

    /// Moves an entry on, if it is at stage `from`. The queue keeps the keys of transfers that have
    /// left through another flow or another lane, and learns of that here.
    pub fn advance(&mut self, key: Key, from: Stage, to: Stage) -> Option<&mut Entry<R>> {
        let entry = self.entries.get_mut(&key).filter(|entry| entry.stage == from)?;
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
        let sender = self.0.entry(entry.signed.transfer.from).or_default();
        sender.transfers += 1;
        sender.debits.0 += entry.debit.0;
    }

    fn subtract<R>(&mut self, entry: &Entry<R>) {
        if entry.stage == Stage::Parked {
            return;
        }
        let hash_map::Entry::Occupied(mut sender) = self.0.entry(entry.signed.transfer.from) else {
            panic!("a transfer under way was added to its sender");
        };
        sender.get_mut().transfers -= 1;
        sender.get_mut().debits.0 -= entry.debit.0;
        if sender.get().transfers == 0 {
            assert_eq!(sender.remove().debits, Amount::ZERO, "each debit is subtracted once");
        }
    }
}
