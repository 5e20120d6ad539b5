//! What a block means for the admission of later ones. It never changes, so nothing is ever undone.

use std::{fmt, sync::Arc};

use foldhash::{HashMap, HashMapExt};
use rayon::prelude::*;
use tollway_protocol::{AccountId, Amount, Effect, Height, Timestamp, Transfer, TransferId};

use crate::{
    limits::{SENDER_SHARDS_MAX, TASK_ITEMS_MIN},
    prefetch::prefetch,
};

/// A block's worst-case debits by sender, and the ids that it takes.
pub struct Summary {
    height: Height,
    shards: Vec<Shard>,
    /// By index in the block.
    ids: Arc<Vec<LiveId>>,
}

/// An id that a transfer uses up until it expires. It is packed, since millions are kept at once.
#[derive(Clone, Copy)]
#[repr(C, packed(4))]
pub(crate) struct LiveId {
    pub from: AccountId,
    pub id: TransferId,
    pub expires_at: Timestamp,
}

/// The part of a summary that concerns some of the senders.
pub(crate) struct Shard {
    /// Each sender's place in `senders`. Only this small table is written at random.
    places: HashMap<AccountId, u32>,
    senders: Vec<Sender>,
    /// Of each sender's transfers after its first. Most senders have none.
    later_expiries: HashMap<(AccountId, TransferId), Timestamp>,
}

struct Sender {
    debits: Amount,
    first_id: TransferId,
    first_expiry: Timestamp,
}

impl Summary {
    /// The summary of a block that is known to be valid.
    pub fn of(height: Height, transfers: &[&Transfer]) -> Self {
        let ids = LiveId::of_each(transfers);
        let (shards, _) = by_sender(transfers, &ids, |shard, _, transfers| {
            transfers.iter().for_each(|transfer| shard.add(transfer));
        });
        Self::new(height, shards, ids)
    }

    pub(crate) fn new(height: Height, shards: Vec<Shard>, ids: Vec<LiveId>) -> Self {
        Self { height, shards, ids: Arc::new(ids) }
    }

    pub fn height(&self) -> Height {
        self.height
    }

    /// How many transfers the block holds.
    pub fn transfers(&self) -> u32 {
        self.ids.len() as u32
    }

    pub(crate) fn ids(&self) -> &Arc<Vec<LiveId>> {
        &self.ids
    }

    pub(crate) fn shard(&self, sender: AccountId) -> &Shard {
        &self.shards[shard_of(sender, self.shards.len())]
    }
}

impl fmt::Debug for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Summary({} transfers at {})", self.transfers(), self.height)
    }
}

impl LiveId {
    pub fn of_each(transfers: &[&Transfer]) -> Vec<Self> {
        let of = |transfer: &&Transfer| Self {
            from: transfer.signer(),
            id: transfer.id,
            expires_at: transfer.expires_at,
        };
        transfers.par_iter().with_min_len(2 * TASK_ITEMS_MIN).map(of).collect()
    }
}

impl Shard {
    pub fn with_capacity(transfers: usize) -> Self {
        Self {
            places: HashMap::with_capacity(transfers),
            senders: Vec::with_capacity(transfers),
            later_expiries: HashMap::new(),
        }
    }

    /// No block holds an id twice.
    pub fn add(&mut self, transfer: &Transfer) {
        let (signer, Transfer { id, expires_at, .. }) = (transfer.signer(), *transfer);
        let place = *self.places.entry(signer).or_insert(self.senders.len() as u32) as usize;
        if place == self.senders.len() {
            self.senders.push(Sender {
                debits: Amount::ZERO,
                first_id: id,
                first_expiry: expires_at,
            });
        } else {
            self.later_expiries.insert((signer, id), expires_at);
        }
        let total = &mut self.senders[place].debits;
        for effect in transfer.effects() {
            match effect {
                Effect::Debit { amount, fee_limit } => {
                    *total = total.saturating_add(amount).saturating_add(fee_limit)
                }
                Effect::Credit { .. } | Effect::Open { .. } => {}
            }
        }
    }

    /// `None` if the account sends nothing in this block.
    pub fn debits(&self, sender: AccountId) -> Option<Amount> {
        self.sender(sender).map(|sender| sender.debits)
    }

    pub fn expiry(&self, sender: AccountId, id: TransferId) -> Option<Timestamp> {
        match self.sender(sender)? {
            found if found.first_id == id => Some(found.first_expiry),
            _ => self.later_expiries.get(&(sender, id)).copied(),
        }
    }

    fn sender(&self, account: AccountId) -> Option<&Sender> {
        self.places.get(&account).map(|&place| &self.senders[place as usize])
    }
}

/// Has `fill` make each shard from its senders' transfers, in order, and their indexes. `ids` are those
/// of `transfers`.
///
/// Earlier blocks were divided in the same way, so a shard's lookups in them fall close together.
pub(crate) fn by_sender<T: Send>(
    transfers: &[&Transfer],
    ids: &[LiveId],
    fill: impl Fn(&mut Shard, &[u32], &[&Transfer]) -> T + Sync,
) -> (Vec<Shard>, Vec<T>) {
    let count = (transfers.len() / TASK_ITEMS_MIN).clamp(1, SENDER_SHARDS_MAX);
    let mut indexes = vec![Vec::new(); count];
    for (index, live_id) in (0..).zip(ids) {
        indexes[shard_of(live_id.from, count)].push(index);
    }
    let make = |indexes: Vec<u32>| {
        let own: Vec<&Transfer> = indexes.iter().map(|&index| transfers[index as usize]).collect();
        own.iter().for_each(|&transfer| prefetch(transfer));
        let mut shard = Shard::with_capacity(own.len());
        let result = fill(&mut shard, &indexes, &own);
        (shard, result)
    };
    indexes.into_par_iter().map(make).unzip()
}

/// Spreads neighbouring accounts evenly. A secret seed would gain nothing: one sender alone can
/// crowd a shard.
fn shard_of(sender: AccountId, count: usize) -> usize {
    ((u64::from(sender.0.wrapping_mul(0x9e37_79b1)) * count as u64) >> 32) as usize
}
