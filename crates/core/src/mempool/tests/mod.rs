//! A transfer's life, from acceptance to its end.

mod attacks;
mod fairness;
mod fares;
mod forwarding;
mod gathering;
mod network;
mod privacy;

use tollway_protocol::Signature;

use self::network::{BANK, BLOCK_MS, CHECKERS, LIFETIME_BLOCKS, Network, PAYER, START};
use super::{
    limits::{HOT_TRANSFERS_MIN, QUEUED_TRANSFERS_MAX},
    waste::Waste,
    *,
};
use crate::{
    Caller, Source,
    fair_queue::{FairQueue, Flow},
};

const TILL: Caller = Caller::new(Source::from_key(1), 1);

impl Network {
    /// One gateway, which has accepted a payment.
    fn with_payment(debit: u64, life_blocks: u64) -> (Self, SignedTransfer) {
        let mut network = Self::new(1);
        let signed = network.expiring(network.payment(PAYER, 1, debit), life_blocks);
        assert_eq!(network.offer(0, TILL, &[signed]), []);
        (network, signed)
    }

    fn forgery(&self) -> SignedTransfer {
        SignedTransfer { signature: Signature([7; 64]), ..self.payment(BANK, 999, 2) }
    }

    fn pay(&mut self, id: u32, debit: u64) -> Option<Code> {
        self.offer(0, TILL, &[self.payment(PAYER, id, debit)]).pop().map(|(_, code)| code)
    }

    /// Whether the till's address is in debt, and whether any sender is throttled.
    fn blame(&self) -> (bool, bool) {
        let waste = &self.gateways[0].backlog.waste;
        (waste.is_in_debt(TILL.source()), waste.throttled_senders() > 0)
    }

    /// How many empty blocks are committed before anything is queued again.
    fn blocks_until_resubmission(&mut self) -> Option<u64> {
        (1..50).find(|_| {
            self.run_elsewhere(&[]);
            self.gateways[0].counts().queued > 0
        })
    }
}

#[test]
fn a_debit_counts_against_its_sender_exactly_once_wherever_it_is() {
    let (mut network, _) = Network::with_payment(60, 100);
    assert_eq!(network.pay(2, 41), Some(Code::InsufficientReserve));
    network.run();
    assert_eq!(network.ordered, [0]);
    let spendable = |height| network.gateways[0].spendable(AccountId(PAYER), START.plus(height));
    assert_eq!([spendable(0), spendable(1)], [None, Some(Amount(40))]);
    assert_eq!([network.pay(2, 41), network.pay(3, 40)], [Some(Code::InsufficientReserve), None]);
}

#[test]
fn a_block_that_commits_during_the_signature_check_is_taken_into_account() {
    let mut network = Network::new(1);
    network.submit(TILL, &[network.payment(PAYER, 1, 60)]);
    let checked = network.check();
    network.run_elsewhere(&[network.payment(PAYER, 2, 60)]);
    assert_eq!(network.accept(checked)[0].verdict.refused, [(0, Code::InsufficientReserve)]);
}

#[test]
fn a_forgery_takes_no_id_or_reserve_and_its_address_is_then_checked_apart_on_half_the_cores() {
    let mut network = Network::new(1);
    let real = network.payment(PAYER, 1, 100);
    let forged = SignedTransfer { signature: Signature([0; 64]), ..real };
    assert_eq!(network.offer(0, TILL, &[forged, real]), [(0, Code::BadSignature)]);
    assert_eq!(network.blame(), (true, false));

    let forged = network.forgery();
    let mut submit = |caller, rows: &[_]| {
        network.submit(caller, rows);
        network.check()
    };
    assert!(submit(TILL, &[forged; 500]).is_some() && submit(TILL, &[forged; 500]).is_none());
    let checked = submit(Caller::default(), &[forged]);
    assert_eq!(network.accept(checked).len(), 1);
}

#[test]
fn another_under_the_same_id_is_never_taken_for_the_transfer() {
    let (mut network, _) = Network::with_payment(10, 100);
    assert_eq!(network.pay(1, 20), Some(Code::IdPending));
    network.name_all(&[network.payment(PAYER, 1, 20)]);
    assert_eq!((network.ordered, network.released), (vec![], vec![0]));
}

/// A gateway that is full, or whose execution lags, may not judge its copy again for a long time.
#[test]
fn a_second_copy_of_an_order_is_dropped_as_the_first_is_ordered_and_so_does_not_outlive_it() {
    for gateway in [0, 1] {
        let mut network = Network::new(1);
        let second = network.payment(PAYER, 1, 10);
        assert_eq!(network.offer(gateway, TILL, &[second]), []);
        network.commit_elsewhere(&[network.expiring(second, 2)]);
        (0..3).for_each(|_| _ = network.commit_elsewhere(&[]));
        let paid_again: u32 = (0..3).map(|_| network.run().header().transfers).sum();
        assert_eq!((paid_again, &network.released), (0, &vec![0]), "gateway {gateway}");
    }
}

#[test]
fn a_copy_that_was_spread_is_waste_if_other_bytes_take_its_id() {
    let (mut network, _) = Network::with_payment(10, 100);
    network.name_all(&[network.payment(PAYER, 1, 20)]);
    assert_eq!(network.blame(), (true, true));
}

#[test]
fn a_transfer_refused_in_one_place_and_ordered_in_another_is_simply_ordered() {
    let (mut network, signed) = Network::with_payment(10, 100);
    network.name_all(&[signed, network.payment(BANK, 1, 2)]);
    assert_eq!((&network.ordered, network.gateways[0].counts().pending), (&vec![0], 0));
    assert!(!network.blame().1);
}

#[test]
fn a_copy_that_is_still_queued_when_its_original_is_ordered_is_never_spread() {
    let (mut network, signed) = Network::with_payment(10, 100);
    network.commit_elsewhere(&[signed]);
    network.run();
    assert_eq!((&network.ordered, network.spread, network.blame()), (&vec![0], 0, (false, false)));
}

#[test]
fn a_refused_transfer_holds_up_no_other_and_is_not_spread_again_until_it_can_be_paid() {
    let (mut network, _) = Network::with_payment(80, 100);
    network.name_all(&[network.payment(PAYER, 2, 80)]);
    assert_eq!(network.pay(3, 20), None);
    (0..5).for_each(|_| _ = network.run());
    assert_eq!((network.spread, network.ordered.len()), (2, 1));
    network.run_elsewhere(&[network.payment(BANK, 1, 81)]);
    assert_eq!(network.blocks_until_resubmission(), Some(network.node.spec.k() - 1));
    network.run();
    assert_eq!(network.ordered.len(), 2);
}

/// Another gateway leaves the payer 40 of its 100, while five payments of 20 are queued here or in the lane.
#[test]
fn a_sender_that_cannot_pay_all_that_was_accepted_pays_its_oldest() {
    for is_in_lane in [false, true] {
        let mut network = Network::new(1);
        let newest_first = [5, 4, 3, 2, 1]
            .map(|id| network.expiring(network.payment(PAYER, id, 20), 50 + u64::from(id)));
        assert_eq!(network.offer(0, TILL, &newest_first), []);
        if is_in_lane {
            network.name_all(&[network.payment(PAYER, 9, 100), network.payment(BANK, 1, 41)]);
        } else {
            network.commit_elsewhere(&[network.payment(PAYER, 9, 60)]);
        }
        (0..6).for_each(|_| _ = network.run());
        network.ordered.sort_unstable();
        assert_eq!(network.ordered, [3, 4], "in the lane: {is_in_lane}");
    }
}

#[test]
fn a_transfer_that_a_block_refuses_is_parked_and_held_against_its_sender() {
    let (mut network, _) = Network::with_payment(80, 100);
    network.name_all(&[network.payment(PAYER, 2, 80)]);
    assert_eq!(network.gateways[0].spendable(AccountId(PAYER), START.next()), Some(Amount(20)));
    assert_eq!((network.gateways[0].counts().pending, network.blame()), (1, (true, true)));
    assert_eq!([network.pay(3, 2), network.pay(4, 2)], [None, Some(Code::SenderThrottled)]);
    (0..limits::THROTTLE_BLOCKS).for_each(|_| _ = network.run());
    assert_eq!(network.blame(), (false, false));
}

#[test]
fn nobody_is_blamed_for_a_copy_since_any_lane_can_get_one_ordered_first() {
    let (mut network, signed) = Network::with_payment(10, 100);
    network.run_elsewhere(&[signed, network.payment(BANK, 1, 2)]);
    for _ in 0..3 {
        network.run_elsewhere(&[]);
        assert_eq!(network.blame(), (false, false));
    }
    network.run();
    assert!(network.lanes[0].is_empty(), "a cut named the copy");
    assert_eq!((network.blame(), network.pay(2, 2)), ((false, false), None));
}

#[test]
fn a_transfer_among_copies_is_ordered_at_once() {
    let (mut network, fare) = Network::with_payment(10, 100);
    let copies: Vec<_> = (0..4).map(|id| network.payment(BANK, id, 2)).collect();
    network.offer(0, TILL, &copies);
    assert!(network.name_all(&copies).transfers().eq(copies.iter().chain([&fare])));
    network.run();
    assert_eq!((network.spread, network.gateways[0].counts().pending), (5, 0));
}

#[test]
fn transfers_whose_money_was_moved_away_cannot_fill_the_gateway() {
    let mut network = Network::new(1);
    let unpayable = (0..PARKED_TRANSFERS_MAX as u32 + 100).map(|id| network.payment(BANK, id, 2));
    assert_eq!(network.offer(0, TILL, &unpayable.collect::<Vec<_>>()), []);
    network.name_all(&[network.payment(BANK, u32::MAX, 1_000_000)]);
    let Counts { pending, queued, .. } = network.gateways[0].counts();
    assert_eq!((pending, queued, network.released.len()), (PARKED_TRANSFERS_MAX as u64, 0, 100));
}

#[test]
fn a_batch_that_no_block_names_goes_again_only_once_it_has_expired_even_by_a_fast_clock() {
    let (mut network, _) = Network::with_payment(10, 100);
    network.now.0 += 8 * BLOCK_MS;
    for round in 1..4 {
        assert_eq!(network.blocks_until_resubmission(), Some(LIFETIME_BLOCKS));
        assert_eq!((network.spread, network.blame()), (round, (false, false)));
    }
    network.run();
    assert_eq!((&network.ordered, network.blame()), (&vec![0], (false, false)));
}

#[test]
fn a_batch_whose_lane_expired_while_it_was_being_signed_is_not_sent_and_goes_again() {
    let (mut network, _) = Network::with_payment(10, 100);
    (1..LIFETIME_BLOCKS).for_each(|_| network.run_elsewhere(&[]));
    assert_eq!(network.pay(2, 10), None);
    let load = network.load(0);
    let batching = network.gateways[0].batch(&load, network.now).unwrap();
    network.commit_elsewhere(&[]);
    let batches = batching.run(&network.node.spec, &network.node.identities[0]);
    assert!(network.gateways[0].write(batches).is_empty());
    assert_eq!((network.run().header().transfers, network.blame()), (2, (false, false)));
}

#[test]
fn a_transfer_that_expires_in_the_lane_is_released_only_then_and_counts_as_waste() {
    for life in 3..3 * LIFETIME_BLOCKS {
        let (mut network, _) = Network::with_payment(10, life);
        (0..life).for_each(|_| network.run_elsewhere(&[]));
        assert!(network.released.is_empty());
        network.run_elsewhere(&[]);
        assert_eq!((&network.released, network.gateways[0].counts().pending), (&vec![0], 0));
        // One that was taken back too late to go again is in no lane when it expires.
        let was_taken_back = (life + 1) % LIFETIME_BLOCKS < 3;
        assert_eq!(network.blame(), (!was_taken_back, !was_taken_back), "after {life} blocks");
    }
}

#[test]
fn a_transfer_that_grew_too_old_in_the_queue_is_not_spread() {
    let (mut network, _) = Network::with_payment(10, 3);
    (0..2).for_each(|_| _ = network.commit_elsewhere(&[]));
    (0..2).for_each(|_| _ = network.run());
    assert_eq!((&network.released, network.spread, network.blame()), (&vec![0], 0, (false, false)));
}

#[test]
fn a_sender_whose_backlog_expired_over_many_blocks_soon_has_its_whole_rate_again() {
    const RATE: u32 = 16;
    let mut network = Network::new(1);
    for block in 0..6 {
        let rows = (0..RATE).map(|id| network.payment(BANK, RATE * block + id, 2));
        let rows: Vec<_> = rows.map(|it| network.expiring(it, u64::from(3 + block))).collect();
        assert_eq!(network.offer(0, TILL, &rows), []);
        network.step();
    }
    while network.gateways[0].counts().pending > 0 {
        network.run_elsewhere(&[]);
    }
    let ordered = [1, 2, 3, 4, 5].map(|round| {
        let fresh: Vec<_> =
            (0..RATE).map(|id| network.payment(BANK, 1000 * round + id, 2)).collect();
        network.offer(0, TILL, &fresh);
        network.run().header().transfers
    });
    assert_eq!(ordered, [RATE / 2, RATE, RATE, RATE, RATE]);
}

#[test]
fn a_sender_that_races_twenty_gateways_soon_wastes_little_and_still_spends_all_its_income() {
    const INCOME: u64 = 100;
    const SETTLING_BLOCKS: u32 = 30;
    let (mut network, mut ids) = (Network::new(20), 1..);
    let (mut carried, mut ordered) = (Vec::new(), Vec::new());
    for round in 0..SETTLING_BLOCKS + 30 {
        for gateway in 0..20 {
            let caller = Caller::new(Source::from_key(round.into()), 0);
            while network
                .offer(gateway, caller, &[network.payment(PAYER, ids.next().unwrap(), 4)])
                .is_empty()
            {}
        }
        let block = network.name_all(&[network.payment(BANK, round, INCOME + 1)]);
        ordered.push(u64::from(block.header().transfers) - 1);
        carried.push(std::mem::take(&mut network.spread) as u64);
    }
    let late = |counts: &[u64]| counts[SETTLING_BLOCKS as usize..].iter().sum::<u64>();
    println!("carried {} and ordered {}", late(&carried), late(&ordered));
    assert_eq!(carried[0], 20 * ordered[0]);
    assert!(late(&carried) <= 3 * late(&ordered));
    assert!(late(&ordered) * 4 >= 29 * INCOME);
}

#[test]
fn a_throttled_senders_pauses_grow_to_a_bound() {
    let (mut waste, payer) = (Waste::default(), Signers::alone(AccountId(PAYER)));
    let pauses = [(); 8].map(|()| {
        waste.charge(TILL.source(), Some(payer));
        (0..).find(|_| {
            waste.settle(waste.settled.next());
            waste.allows(payer, 0)
        })
    });
    assert_eq!(pauses, [0, 1, 2, 4, 8, 16, 16, 16].map(Some));
}
