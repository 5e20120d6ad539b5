//! What each sender has on its way through this gateway, and which senders are hot.

use foldhash::HashMap;
use tollway_protocol::{AccountId, Amount, Height};

use crate::limits::{HOT_MEMORY_BLOCKS, HOT_TRANSFERS_MIN};

/// One sender's verified transfers that were offered, and not yet ordered or omitted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct InFlight {
    pub transfers: u64,
    pub debits: Amount,
    /// A sender stays hot across commits, each of which may empty its queue.
    hot_until: Option<Height>,
}

#[derive(Default)]
pub struct Senders {
    in_flight: HashMap<AccountId, InFlight>,
    hot_senders: u64,
    rider_transfers: u64,
}

impl Senders {
    pub fn of(&self, sender: AccountId) -> InFlight {
        self.in_flight.get(&sender).copied().unwrap_or_default()
    }

    /// Whether a sender is owed a place in a full queue of `capacity`. Half of it is kept for the
    /// riders together, and half for the hot senders in equal parts.
    pub fn is_owed_a_place(&self, sender: InFlight, capacity: u64) -> bool {
        match sender.hot_until {
            Some(_) => sender.transfers < (capacity / 2).div_ceil(self.hot_senders),
            None => self.rider_transfers < capacity / 2,
        }
    }

    /// `debit` has been judged to fit beside the sender's others, so their sum fits a balance.
    pub fn add(&mut self, sender: AccountId, debit: Amount, height: Height) {
        let sender = self.in_flight.entry(sender).or_default();
        sender.transfers += 1;
        sender.debits.0 += debit.0;
        if sender.hot_until.is_none() {
            self.rider_transfers += 1;
        }
        if sender.transfers >= HOT_TRANSFERS_MIN
            && sender.hot_until.replace(height.plus(HOT_MEMORY_BLOCKS)).is_none()
        {
            self.hot_senders += 1;
            self.rider_transfers -= sender.transfers;
        }
    }

    pub fn remove(&mut self, sender: AccountId, debit: Amount) {
        let sender = self.in_flight.get_mut(&sender).expect("only what was added is removed");
        sender.transfers -= 1;
        sender.debits.0 -= debit.0;
        if sender.hot_until.is_none() {
            self.rider_transfers -= 1;
        }
    }

    /// Forgets the senders that are idle by `height`. The order of visits makes no difference.
    pub fn cool(&mut self, height: Height) {
        self.in_flight.retain(|_, sender| {
            if sender.hot_until.take_if(|until| *until < height).is_some() {
                self.hot_senders -= 1;
                self.rider_transfers += sender.transfers;
            }
            sender.transfers > 0 || sender.hot_until.is_some()
        });
    }
}
