//! The transfers that this gateway accepted, each kept until it is ordered or has expired.
//!
//! No clock, task or disk is used here: the caller brings blocks and reserves, and gets back what
//! to offer. Every transfer leaves with exactly one [`Notice`] to whoever submitted it.

use std::{sync::Arc, time::SystemTime};

use foldhash::{HashMap, HashSet, fast::RandomState};
use indexmap::IndexMap;
use tokio::sync::mpsc;
use tollway_ledger::{LiveIds, Reserve};
use tollway_protocol::{
    AccountId, Amount, Block, Code, Height, SignedTransfer, Timestamp, Transfer, TransferId,
    stream::Row,
};

use super::{
    Caller, Source,
    events::Notice,
    lifetime::BlockTimes,
    restraint::Restraints,
    senders::{Booking, Party, Senders},
    spoilers::Spoilers,
};
use crate::{
    Company,
    limits::{
        LOST_AFTER_BLOCKS, LOST_IN_QUEUE_AFTER_BLOCKS, PARKED_TRANSFERS_MAX, PENDING_TRANSFERS_MAX,
        RECHECKS_PER_BACKOFF,
    },
};

/// A request that waits for some transfers.
pub struct Submitter {
    /// Tells submitters apart in an order that a simulation repeats.
    pub number: u64,
    pub caller: Caller,
    pub accepted_at: SystemTime,
    /// Has room for one notice a row, so sending fails only if the request has gone.
    pub notices: mpsc::Sender<Notice>,
}

/// A pending transfer that a block holds.
pub struct Match {
    pub place: u16,
    pub submitter: Arc<Submitter>,
    pub row: Row,
}

/// What can be said of a transfer before its signature is checked.
pub struct Standing {
    /// These very bytes are pending.
    pub is_pending: bool,
    /// The sender's debits in flight.
    pub spent: Amount,
    pub party: Party,
    is_restrained: bool,
}

impl Standing {
    /// The transfer's worst-case debit, if this gateway should carry it. `has_place` says whether
    /// the queue has a place for it, and `reserve` judges it after so much is spent.
    pub fn judge(
        &self,
        has_place: bool,
        reserve: impl FnOnce(Amount) -> Result<Amount, Code>,
    ) -> Result<Amount, Code> {
        if !has_place {
            return Err(Code::Overloaded);
        }
        let debit = reserve(self.spent)?;
        if self.is_restrained {
            return Err(Code::Overloaded);
        }
        Ok(debit)
    }
}

#[derive(Default)]
pub struct Pending {
    /// Iterates in an order that does not depend on the hasher's seed.
    transfers: IndexMap<(AccountId, TransferId), Carried, RandomState>,
    senders: Senders,
    restraints: Restraints,
    spoilers: Spoilers,
    /// The last block concluded.
    height: Height,
    /// How many transfers have gone into the lane, ever.
    offered: u64,
    /// The sender of each transfer matched in the block not yet concluded.
    ordered: Vec<AccountId>,
    /// The transfers that it omitted. Another copy of one may still be further on in it.
    omitted: Vec<(AccountId, TransferId)>,
    /// The sender of each transfer carried in vain since the last block was concluded.
    wasted: Vec<AccountId>,
}

struct Carried {
    signed: SignedTransfer,
    submitter: Arc<Submitter>,
    row: Row,
    whereabouts: Whereabouts,
    /// The block after which it came to be there.
    since: Height,
    /// How often it was given up for lost, or found not to fit.
    setbacks: u32,
}

#[derive(Clone, Copy)]
enum Whereabouts {
    /// It counts against its sender, and `serial` transfers went into the lane before it.
    InFlight { booking: Booking, serial: u64 },
    /// It waits here for its sender to be able to pay, and stands in no other transfer's way.
    Parked,
}

impl Pending {
    pub fn len(&self) -> usize {
        self.transfers.len()
    }

    pub fn is_full(&self) -> bool {
        self.len() >= PENDING_TRANSFERS_MAX
    }

    pub fn restrained_senders(&self) -> usize {
        self.restraints.len()
    }

    pub fn company(&self, source: Source) -> Company {
        self.spoilers.company(source)
    }

    pub fn height(&self) -> Height {
        self.height
    }

    /// Whether `reserve` knows of a block that is not concluded here. Until it is, the block's
    /// transfers are in both, and [`Self::spent`] may be too high.
    pub fn is_behind(&self, reserve: &Reserve) -> bool {
        self.height.next() < reserve.height()
    }

    pub fn get(&self, from: AccountId, id: TransferId) -> Option<&SignedTransfer> {
        self.transfers.get(&(from, id)).map(|carried| &carried.signed)
    }

    pub fn spent(&self, sender: AccountId) -> Amount {
        self.senders.of(sender).debits
    }

    /// How many more of a party's transfers get in though a queue of `capacity` is full.
    pub fn places_owed(&self, party: Party, capacity: u64) -> u64 {
        self.senders.places_owed(party, capacity)
    }

    pub fn standing(&self, signed: &SignedTransfer, caller: Caller) -> Standing {
        let Transfer { from, id, .. } = signed.transfer;
        let sender = self.senders.of(from);
        Standing {
            is_pending: self.get(from, id) == Some(signed),
            spent: sender.debits,
            party: sender.party(from, caller),
            is_restrained: !self.restraints.allow(from, sender.transfers, self.height),
        }
    }

    /// Takes on a verified transfer that the reserve admits. The caller offers it.
    pub fn accept(
        &mut self,
        signed: SignedTransfer,
        debit: Amount,
        submitter: &Arc<Submitter>,
        row: Row,
    ) -> Result<(), Code> {
        let Transfer { from, id, .. } = signed.transfer;
        if self.is_full() {
            return Err(Code::Overloaded);
        }
        let indexmap::map::Entry::Vacant(vacancy) = self.transfers.entry((from, id)) else {
            // Other terms hold the id here. They are not ordered and may never be, so this is no
            // duplicate yet.
            return Err(Code::Overloaded);
        };
        let booking = self.senders.add(from, submitter.caller, debit, self.height);
        let whereabouts = Whereabouts::InFlight { booking, serial: self.offered };
        let submitter = submitter.clone();
        vacancy.insert(Carried {
            signed,
            submitter,
            row,
            whereabouts,
            since: self.height,
            setbacks: 0,
        });
        self.offered += 1;
        Ok(())
    }

    /// Removes the transfers that entry `number` of a committed block orders, through any lane.
    pub fn take_ordered(&mut self, block: &Block, number: usize) -> Vec<Match> {
        let mut matches = Vec::new();
        if self.transfers.is_empty() {
            return matches;
        }
        let omitted = &block.compact().entries[number].omitted;
        for (place, signed) in (0..).zip(block.batches()[number].transfers()) {
            let key = (signed.transfer.from, signed.transfer.id);
            let found = self.transfers.get_full(&key);
            let Some((index, ..)) = found.filter(|(.., carried)| carried.signed == *signed) else {
                continue;
            };
            if omitted.binary_search(&place).is_ok() {
                self.omitted.push(key);
                continue;
            }
            let (_, mut carried) = self.transfers.swap_remove_index(index).expect("just found");
            carried.park(&mut self.senders, block.height());
            self.ordered.push(key.0);
            self.spoilers.note_ordered(key.0, carried.submitter.caller.source);
            matches.push(Match { place, submitter: carried.submitter, row: carried.row });
        }
        matches
    }

    /// Ends a block whose every entry went through [`Self::take_ordered`].
    ///
    /// `reserve` is the one that the block was judged by, if known. It shows which omissions were
    /// the leader's own choice, and those are not held against the sender.
    pub fn conclude(&mut self, block: &Block, reserve: Option<&Reserve>, live_ids: &LiveIds) {
        let header = block.header();
        self.height = header.height;
        let mut omitted = Vec::new();
        for key in self.omitted.drain(..) {
            if let Some(carried) = self.transfers.get_mut(&key)
                && carried.park(&mut self.senders, header.height)
            {
                omitted.push(carried.signed.transfer);
            }
        }
        let spent = spent_in(block, &omitted);
        let would_have_fitted = |transfer: &Transfer| {
            reserve.is_some_and(|r| r.judge(transfer, header.time, spent[&transfer.from]).is_ok())
                && live_ids.find(transfer.from, transfer.id).is_none()
        };
        let wasted = omitted.iter().filter(|transfer| !would_have_fitted(transfer));
        self.wasted.extend(wasted.map(|transfer| transfer.from));
        self.expire(header.time, live_ids);
        self.restraints.record(header.height, &self.ordered, &self.wasted);
        self.ordered.clear();
        self.wasted.clear();
        self.spoilers.conclude(header.height);
        self.senders.cool(header.height);
    }

    /// Hands back what expired before a block of this `time`. What was in flight was spread for no
    /// fee, and counts against its sender and its source as it would in a spoiled batch.
    fn expire(&mut self, time: Timestamp, live_ids: &LiveIds) {
        self.transfers.retain(|&(from, id), carried| {
            if carried.signed.transfer.expires_at >= time {
                return true;
            }
            // It may be in a block that this gateway missed.
            if carried.park(&mut self.senders, self.height) && live_ids.find(from, id).is_none() {
                self.spoilers.blame(carried.submitter.caller.source, self.height);
                self.wasted.push(from);
            }
            carried.hand_back(&mut self.senders);
            false
        });
    }

    /// Takes the transfers that the reserve refused in a spoiled batch, as if they were omitted.
    pub fn park_refused(&mut self, refused: &[SignedTransfer], live_ids: &LiveIds) {
        let mut copied = HashSet::default();
        for signed in refused {
            let Transfer { from, id, .. } = signed.transfer;
            match self.transfers.get_mut(&(from, id)).filter(|carried| carried.signed == *signed) {
                Some(carried) => {
                    self.spoilers.blame(carried.submitter.caller.source, self.height);
                    // Anyone can get a transfer ordered through another lane.
                    if carried.park(&mut self.senders, self.height)
                        && live_ids.find(from, id).is_none()
                    {
                        self.wasted.push(from);
                    }
                }
                None => drop(copied.insert(from)),
            }
        }
        self.spoilers.blame_copies(&copied, self.height);
    }

    /// The omitted and lost transfers that `reserve` admits for the next block, to be offered again.
    /// `queued` is how many transfers are still in this node's lane.
    pub fn revive(
        &mut self,
        reserve: &Reserve,
        times: BlockTimes,
        queued: u64,
    ) -> Vec<SignedTransfer> {
        // By a fast clock a live transfer would be left to expire, and its sender blamed for that.
        let time = times.next_min;
        let first_queued = self.offered.saturating_sub(queued);
        let (mut revived, mut parked) = (Vec::new(), 0);
        self.transfers.retain(|&(from, _), carried| {
            // Parking one that is about to expire would hide that it expired in flight.
            let is_expiring = carried.signed.transfer.expires_at < time;
            if is_expiring || !carried.is_due(reserve.height(), first_queued) {
                parked += usize::from(matches!(carried.whereabouts, Whereabouts::Parked));
                return true;
            }
            let was_lost = carried.park(&mut self.senders, self.height);
            let sender = self.senders.of(from);
            match reserve.judge(&carried.signed.transfer, time, sender.debits) {
                Err(Code::Duplicate) => {
                    carried.hand_back(&mut self.senders);
                    return false;
                }
                Ok(debit) if self.restraints.allow(from, sender.transfers, self.height) => {
                    let booking =
                        self.senders.add(from, carried.submitter.caller, debit, self.height);
                    carried.whereabouts = Whereabouts::InFlight { booking, serial: self.offered };
                    carried.setbacks = if was_lost { carried.setbacks + 1 } else { 0 };
                    self.offered += 1;
                    revived.push(carried.signed);
                }
                _ if parked >= PARKED_TRANSFERS_MAX => {
                    carried.hand_back(&mut self.senders);
                    return false;
                }
                _ => {
                    carried.setbacks += 1;
                    parked += 1;
                }
            }
            true
        });
        revived
    }
}

impl Carried {
    /// Whether it was in flight until now.
    fn park(&mut self, senders: &mut Senders, height: Height) -> bool {
        self.since = height;
        let Whereabouts::InFlight { booking, .. } = self.whereabouts else { return false };
        senders.remove(self.signed.transfer.from, self.submitter.caller, booking);
        self.whereabouts = Whereabouts::Parked;
        true
    }

    fn hand_back(&mut self, senders: &mut Senders) {
        self.park(senders, self.since);
        // Whoever stopped waiting can ask later.
        let _ = self.submitter.notices.try_send(Notice::Over(self.row, self.signed));
    }

    /// Whether to judge it again for block `next`. A long queue is no sign of loss, and offering
    /// its transfers twice would only make it longer.
    fn is_due(&self, next: Height, first_queued: u64) -> bool {
        let patience = match self.whereabouts {
            Whereabouts::Parked => u64::from(self.setbacks / RECHECKS_PER_BACKOFF),
            Whereabouts::InFlight { serial, .. } if serial >= first_queued => {
                LOST_IN_QUEUE_AFTER_BLOCKS << self.setbacks.min(u8::BITS)
            }
            Whereabouts::InFlight { .. } => LOST_AFTER_BLOCKS << self.setbacks.min(u8::BITS),
        };
        next.above(self.since) > patience
    }
}

/// The worst-case debits in `block` of each sender of `transfers`.
fn spent_in(block: &Block, transfers: &[Transfer]) -> HashMap<AccountId, Amount> {
    let mut spent: HashMap<_, _> = transfers.iter().map(|t| (t.from, Amount::ZERO)).collect();
    if !spent.is_empty() {
        for SignedTransfer { transfer, .. } in block.transfers() {
            if let Some(total) = spent.get_mut(&transfer.from) {
                *total = total.saturating_add(transfer.amount).saturating_add(transfer.fee_limit);
            }
        }
    }
    spent
}
