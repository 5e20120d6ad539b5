//! What each sender has on its way through this gateway, and who is owed a place in a full queue.

use foldhash::HashMap;
use tollway_protocol::{AccountId, Amount, Height};

use super::{Caller, riders::Riders};
use crate::limits::{HOT_MEMORY_BLOCKS, HOT_TRANSFERS_MIN};

/// Whose share of the queue a transfer comes out of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Party {
    Hot(AccountId),
    RidersOf(Caller),
}

/// One sender's verified transfers that were offered, and not yet ordered or omitted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct InFlight {
    pub transfers: u64,
    pub debits: Amount,
    /// A sender stays hot across commits, each of which may empty its queue.
    hot_until: Option<Height>,
}

/// One transfer's part in the books, to be handed back when it leaves the queue.
#[derive(Clone, Copy)]
pub struct Booking {
    debit: Amount,
    is_riders: bool,
}

#[derive(Default)]
pub struct Senders {
    in_flight: HashMap<AccountId, InFlight>,
    hot_senders: u64,
    riders: Riders,
}

impl InFlight {
    pub fn party(&self, sender: AccountId, caller: Caller) -> Party {
        if self.hot_until.is_some() { Party::Hot(sender) } else { Party::RidersOf(caller) }
    }
}

impl Senders {
    pub fn of(&self, sender: AccountId) -> InFlight {
        self.in_flight.get(&sender).copied().unwrap_or_default()
    }

    /// How many more places a full queue of `capacity` owes a party. Half of it is kept for the hot
    /// senders in equal parts, and half for the riders.
    pub fn places_owed(&self, party: Party, capacity: u64) -> u64 {
        match party {
            Party::Hot(sender) => {
                (capacity / 2).div_ceil(self.hot_senders).saturating_sub(self.of(sender).transfers)
            }
            Party::RidersOf(caller) => self.riders.places_owed(caller, capacity),
        }
    }

    /// `debit` has been judged to fit beside the sender's others, so their sum fits a balance.
    pub fn add(
        &mut self,
        sender: AccountId,
        caller: Caller,
        debit: Amount,
        height: Height,
    ) -> Booking {
        let sender = self.in_flight.entry(sender).or_default();
        sender.transfers += 1;
        sender.debits.0 += debit.0;
        if sender.transfers >= HOT_TRANSFERS_MIN
            && sender.hot_until.replace(height.plus(HOT_MEMORY_BLOCKS)).is_none()
        {
            self.hot_senders += 1;
        }
        let is_riders = sender.hot_until.is_none();
        if is_riders {
            self.riders.add(caller);
        }
        Booking { debit, is_riders }
    }

    pub fn remove(&mut self, sender: AccountId, caller: Caller, booking: Booking) {
        let sender = self.in_flight.get_mut(&sender).expect("only what was added is removed");
        sender.transfers -= 1;
        sender.debits.0 -= booking.debit.0;
        if booking.is_riders {
            self.riders.remove(caller);
        }
    }

    /// Forgets the senders that are idle by `height`. The order of visits makes no difference.
    pub fn cool(&mut self, height: Height) {
        self.in_flight.retain(|_, sender| {
            if sender.hot_until.take_if(|until| *until < height).is_some() {
                self.hot_senders -= 1;
            }
            sender.transfers > 0 || sender.hot_until.is_some()
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rpc::Source;

    const CAPACITY: u64 = 1000;
    const SERVICE: AccountId = AccountId(1);
    const BANK: AccountId = AccountId(2);

    fn caller(source: u64, port: u16) -> Caller {
        Caller { source: Source(source), port }
    }

    fn add(senders: &mut Senders, sender: AccountId, caller: Caller) -> Booking {
        senders.add(sender, caller, Amount(1), Height(1))
    }

    fn riders() -> impl Iterator<Item = AccountId> {
        (10..).map(AccountId)
    }

    /// Adds a transfer of each of `from` for as long as a full queue owes it a place.
    fn claim(
        senders: &mut Senders,
        caller: Caller,
        from: impl Iterator<Item = AccountId>,
    ) -> usize {
        let is_taken = |&sender: &AccountId| {
            let party = senders.of(sender).party(sender, caller);
            (senders.places_owed(party, CAPACITY) > 0)
                .then(|| add(senders, sender, caller))
                .is_some()
        };
        from.take_while(is_taken).count()
    }

    #[test]
    fn a_hot_sender_that_fills_the_queue_leaves_riders_and_other_hot_senders_their_parts() {
        let (mut senders, shared) = (Senders::default(), caller(1, 1));
        (0..CAPACITY).for_each(|_| _ = add(&mut senders, SERVICE, shared));
        assert_eq!(claim(&mut senders, shared, std::iter::repeat(SERVICE)), 0);
        assert_eq!(claim(&mut senders, shared, std::iter::repeat(BANK)), 250);
        // Each of the two counted as a rider until it was hot.
        let warming_up = 2 * (HOT_TRANSFERS_MIN as usize - 1);
        assert_eq!(claim(&mut senders, shared, riders()), 500 - warming_up);
    }

    #[test]
    fn riders_that_fill_the_queue_leave_a_hot_sender_its_part_until_it_cools() {
        let (mut senders, shared) = (Senders::default(), caller(1, 1));
        let warm_up = [(); HOT_TRANSFERS_MIN as usize].map(|()| add(&mut senders, SERVICE, shared));
        warm_up.into_iter().for_each(|booking| senders.remove(SERVICE, shared, booking));
        riders().take(CAPACITY as usize).for_each(|rider| _ = add(&mut senders, rider, shared));
        senders.cool(Height(2));
        assert_eq!(claim(&mut senders, shared, std::iter::repeat(BANK)), 0);
        assert_eq!(senders.places_owed(senders.of(SERVICE).party(SERVICE, shared), CAPACITY), 500);
        senders.cool(Height(2 + HOT_MEMORY_BLOCKS));
        assert_eq!(claim(&mut senders, shared, std::iter::repeat(SERVICE)), 0);
    }

    #[test]
    fn a_back_end_that_fills_the_queue_with_riders_leaves_other_callers_their_parts() {
        let (mut senders, back_end, mut riders) = (Senders::default(), caller(1, 1), riders());
        let fares = riders.by_ref().take(CAPACITY as usize);
        let fares: Vec<_> =
            fares.map(|rider| (rider, add(&mut senders, rider, back_end))).collect();
        assert_eq!(claim(&mut senders, back_end, riders.by_ref()), 0);
        assert_eq!(claim(&mut senders, caller(2, 1), riders.by_ref()), 250);
        assert_eq!(claim(&mut senders, caller(1, 2), riders.by_ref()), 125);
        fares.into_iter().for_each(|(rider, booking)| senders.remove(rider, back_end, booking));
        assert_eq!(claim(&mut senders, caller(1, 2), riders), 125);
    }

    #[test]
    fn a_back_end_that_holds_several_queues_still_leaves_the_till_next_door_some_places() {
        let (mut senders, mut riders) = (Senders::default(), riders());
        let fares = riders.by_ref().take(10 * CAPACITY as usize);
        fares.for_each(|rider| _ = add(&mut senders, rider, caller(1, 1)));
        assert_eq!(claim(&mut senders, caller(1, 2), riders), 62);
    }

    #[test]
    fn a_source_gains_only_so_much_by_connecting_again_and_takes_nothing_from_another() {
        let (mut senders, mut riders) = (Senders::default(), riders());
        let claims = (0..10_000).map(|port| claim(&mut senders, caller(1, port), riders.by_ref()));
        assert!(claims.sum::<usize>() < 2 * CAPACITY as usize);
        assert_eq!(claim(&mut senders, caller(2, 1), riders), 250);
    }
}
