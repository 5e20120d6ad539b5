//! What a gateway hands to other validators, and what it does when they fail it.

use super::{network::STEPS_A_BLOCK, *};
use crate::{PeerId, lanes::Room};

impl Network {
    /// Offers a gateway ten fares in each step of an interval. Returns the size of the block after it.
    fn trickle(&mut self, gateway: usize, block: u32) -> u32 {
        for first in (10 + 100 * block..).step_by(10).take(STEPS_A_BLOCK as usize) {
            assert_eq!(self.offer(gateway, TILL, &self.fares(first..first + 10)), []);
            self.step();
        }
        self.lead().header().transfers
    }

    /// Fills a validator's queue with new fares, as far as it takes them.
    fn flood(&mut self, gateway: usize, caller: Caller, id: u32) {
        let fares = (10..310).map(|rider| self.payment(rider, id, 2));
        self.offer(gateway, caller, &Vec::from_iter(fares));
    }

    /// Seven clients flood each of four validators.
    fn overload(&mut self, block: u32) {
        for (gateway, address) in (0..4).flat_map(|it| (0..7).map(move |address| (it, address))) {
            let caller = Caller::new(Source::from_key(10 + address), TILL.connection());
            self.flood(gateway, caller, 100 * block + 10 * gateway as u32 + address as u32);
        }
    }
}

#[test]
fn a_follower_hands_over_everything_once_and_tells_its_client_of_the_block() {
    let mut network = Network::new(4);
    let follower = network.follower();
    assert_eq!(network.offer(follower, TILL, &network.fares(10..510)), []);
    assert_eq!(network.run().header().transfers, 500);
    network.ordered.sort_unstable();
    assert_eq!(network.ordered, Vec::from_iter(0..500));
    (0..3).for_each(|_| _ = network.run());
    assert_eq!((network.forwarded.len(), network.spread), (500, 500));
    assert!(network.gateways.iter().all(|mempool| mempool.counts().pending == 0));
}

#[test]
fn a_forwarded_debit_still_counts_against_its_sender() {
    let mut network = Network::new(4);
    let follower = network.follower();
    assert_eq!(network.offer(follower, TILL, &[network.payment(PAYER, 1, 60)]), []);
    network.step();
    let refused = network.offer(follower, TILL, &[network.payment(PAYER, 2, 41)]);
    assert_eq!((network.spread, refused), (1, vec![(0, Code::InsufficientReserve)]));
}

#[test]
fn a_validator_forwards_only_what_its_own_lane_cannot_send_soon() {
    let mut network = Network::with_window(16, 1000);
    let soon = network.load(0).room_soon() as u32;
    assert_eq!(network.offer(0, TILL, &network.fares(10..10 + soon)), []);
    assert_eq!((network.run().header().transfers, network.forwarded.len()), (soon, 0));

    assert_eq!(network.offer(0, TILL, &network.fares(1000..4000)), []);
    let block = network.run();
    let own = block.parts().filter(|(entry, _)| entry.lane == 0).map(|(entry, _)| entry.length);
    let own = usize::from(own.sum::<u16>());
    assert_eq!((block.header().transfers, own + network.forwarded.len()), (3000, 3000));
    assert!(own >= soon as usize && network.spread == 3000 + soon as usize);
}

/// Of 16 validators five may lie about their need.
#[test]
fn validators_that_all_lack_room_divide_an_offer_between_them() {
    for (others_in_need, handed) in [(0, 40), (5, 40), (6, 20), (14, 4)] {
        let mut network = Network::with_window(16, 1000);
        assert_eq!(network.offer(0, TILL, &network.fares(10..1010)), []);
        let rooms = [Room::Spare(40)].into_iter().chain(vec![Room::Turns(1); others_in_need]);
        let offer = |(lane, room)| Offer { lane: ValidatorIndex(lane), room, end: 0 };
        let (load, now) = (network.load(0), network.now);
        let forwarded =
            network.gateways[0].forward(&load, now, || (1..).zip(rooms).map(offer).collect());
        let transfers = forwarded.iter().flat_map(|(_, forwarded)| forwarded.transfers());
        assert_eq!(transfers.count(), handed, "{others_in_need} others");
    }
}

#[test]
fn in_an_overload_no_validator_forwards_and_a_follower_still_gets_its_transfers_in() {
    let mut network = Network::new(4);
    network.budget = 400;
    let (follower, mut waiting) = (network.follower(), Vec::new());
    for block in 0..10 {
        waiting.extend(network.fares(1000 + 10 * block..1010 + 10 * block));
        assert_eq!(network.offer(follower, TILL, &waiting[waiting.len() - 10..]), []);
        for gateway in 0..4 {
            network.flood(gateway, TILL, 4 * block + gateway as u32);
        }
        let ordered = network.run();
        waiting.retain(|fare| ordered.transfers().all(|signed| signed != fare));
        assert!(waiting.len() <= 10, "{} wait after block {block}", waiting.len());
    }
    assert!(network.forwarded.iter().all(|&(from, _)| from == follower));
}

#[test]
fn what_has_been_forwarded_is_not_forwarded_again() {
    for (caller, is_forwarded) in [(TILL, true), (Caller::forwarder(PeerId(4)), false)] {
        let mut network = Network::with_window(4, 64);
        assert_eq!(network.offer(0, caller, &network.fares(10..510)), []);
        network.step();
        assert_eq!(!network.forwarded.is_empty(), is_forwarded);
    }
    let mut network = Network::with_window(4, 64);
    network.offer(0, Caller::forwarder(PeerId(4)), &network.fares(10..510));
    network.offer(0, TILL, &network.fares(1000..1100));
    let block = network.run();
    let elsewhere = block.parts().filter(|(entry, _)| entry.lane != 0);
    let senders = elsewhere.flat_map(|(_, batch)| batch.transfers()).map(|one| one.transfer.from);
    assert!(senders.min().is_some_and(|sender| sender.0 >= 1000));
}

#[test]
fn a_validator_that_drops_or_buries_what_it_is_handed_costs_one_block_and_is_then_avoided() {
    type Lie = fn(&mut Network);
    let lies: [Lie; 2] = [|network| network.dropping.push(2), |network| network.burying.push(2)];
    for (number, lie) in lies.into_iter().enumerate() {
        let mut network = Network::new(4);
        let follower = network.follower();
        lie(&mut network);
        let (mut ordered, mut handed) = (0, Vec::new());
        for block in 0..12 {
            ordered += network.trickle(follower, block);
            assert!(ordered >= 100 * block, "lie {number}: {ordered} by block {block}");
            handed.push(network.forwarded.drain(..).filter(|&(_, to)| to == 2).count());
        }
        assert_eq!(ordered, 1200, "lie {number}");
        assert!(handed[0] > 0 && handed[2..] == [0; 10], "lie {number}: {handed:?}");
        assert_eq!(network.gateways[follower].backlog.waste.throttled_senders(), 0);
    }
}

#[test]
fn a_buried_transfer_is_in_the_block_after_the_first_that_it_had_time_to_be_ready_for() {
    for step in 0..STEPS_A_BLOCK {
        let mut network = Network::new(4);
        (0..step).for_each(|_| network.step());
        assert_eq!(network.offer(network.follower(), TILL, &network.fares(10..11)), []);
        network.step();
        let ready_by = network.now.plus(network.limits.interval.mul_f64(limits::REVIEW_INTERVALS));
        network.burying.push(network.forwarded[0].1);
        (step + 1..STEPS_A_BLOCK).for_each(|_| network.step());
        if network.lead().header().time < ready_by {
            network.run();
        }
        assert!(network.ordered.is_empty());
        assert_eq!(network.run().header().transfers, 1, "handed over in step {step}");
    }
}

#[test]
fn any_number_of_forwarders_leave_a_gateways_own_client_half_of_its_lane() {
    let mut network = Network::new(1);
    network.budget = 200;
    for block in 0..6 {
        for step in 0..STEPS_A_BLOCK as u32 {
            for forwarder in 0..20 {
                let first = 1000 + 200 * step + 10 * forwarder;
                let rows =
                    Vec::from_iter((first..first + 10).map(|from| network.payment(from, block, 2)));
                network.offer(0, Caller::forwarder(PeerId(forwarder as u16)), &rows);
            }
            let rows = (10 + 9 * step..19 + 9 * step).map(|from| network.payment(from, block, 2));
            assert_eq!(network.offer(0, TILL, &Vec::from_iter(rows)), []);
            network.step();
        }
        network.lead();
        assert!(
            network.ordered.len() as u32 >= 90 * block + 45,
            "{} by {block}",
            network.ordered.len()
        );
    }
}

/// A validator that lags does this without lying, unless it withdraws its offer.
#[test]
fn in_an_overload_a_validator_that_alone_offers_room_and_drops_all_is_soon_handed_nothing() {
    let mut network = Network::new(4);
    network.budget = 400;
    network.dropping.push(3);
    let handed = [0, 1, 2, 3].map(|block| {
        (0..3).for_each(|gateway| network.flood(gateway, TILL, 4 * block + gateway as u32));
        network.run();
        network.forwarded.drain(..).filter(|&(_, to)| to == 3).count()
    });
    assert!(handed[0] > 0 && handed[1..] == [0; 3], "{handed:?}");
}

#[test]
fn while_a_block_is_late_nothing_is_taken_back_and_no_lane_is_sent_a_copy() {
    let mut network = Network::new(4);
    network.budget = 400;
    let follower = network.follower();
    (0..4).for_each(|gateway| network.flood(gateway, TILL, gateway as u32));
    (0..2).for_each(|_| network.wait_for_block());
    // The lanes are full, so what the follower hands over waits in their queues.
    assert_eq!(network.offer(follower, TILL, &network.fares(1000..1100)), []);
    (0..6).for_each(|_| network.wait_for_block());
    assert!(!network.forwarded.is_empty());
    assert_eq!(network.gateways[follower].counts().recalled, 0);

    let ordered: u32 = (0..12).map(|_| network.run().header().transfers).sum();
    assert!(network.gateways.iter().all(|mempool| mempool.counts().pending == 0));
    assert_eq!(network.spread, ordered as usize);
}

#[test]
fn a_validator_that_offers_room_for_ever_is_left_with_no_more_than_a_lane_could_spare() {
    let mut network = Network::new(4);
    (network.budget, network.silent, network.dropping) = (400, vec![0, 1, 2], vec![3]);
    assert_eq!(network.offer(network.follower(), TILL, &network.fares(10..810)), []);
    (0..6).for_each(|_| network.wait_for_block());
    assert_eq!(network.forwarded.len() as u64, network.load(3).spare());
}

#[test]
fn a_receiver_drops_what_its_forwarder_has_given_up_unless_a_client_has_brought_it_too() {
    let mut network = Network::new(4);
    (network.budget, network.silent) = (400, vec![0, 1, 2, 3]);
    let fares = network.fares(1000..1002);
    assert_eq!(network.offer(0, TILL, &network.fares(10..700)), []);
    // The lane is full, and stays so for three blocks.
    (0..2).for_each(|_| network.wait_for_block());
    assert_eq!(network.offer(0, Caller::forwarder(PeerId(3)), &fares), []);
    assert_eq!(network.offer(0, TILL, &fares[..1]), []);
    (0..3).for_each(|_| network.run_elsewhere(&[]));
    let blocks = Vec::from_iter((0..10).map(|_| network.run()));
    let is_ordered = |fare| blocks.iter().any(|block| block.transfers().any(|other| other == fare));
    assert!(fares.iter().map(is_ordered).eq([true, false]));
    assert_eq!(network.gateways[0].counts().pending, 0);
}

/// The clients fill nine tenths of each honest lane's equal part.
#[test]
fn copies_that_a_validator_forwards_to_every_lane_keep_no_client_out_of_the_next_block() {
    let mut network = Network::new(4);
    network.budget = 400;
    let mut riders = 10..;
    let mut fares = |network: &Network, count| {
        Vec::from_iter(riders.by_ref().take(count).map(|rider| network.payment(rider, 0, 2)))
    };
    for block in 1..=6 {
        for _ in 0..STEPS_A_BLOCK {
            let copies = fares(&network, 100);
            for gateway in 0..3 {
                network.offer(gateway, Caller::forwarder(PeerId(3)), &copies);
                assert_eq!(network.offer(gateway, TILL, &fares(&network, 9)), []);
            }
            network.step();
        }
        network.lead();
        assert_eq!(network.ordered.len(), 270 * block);
    }
    assert!(network.spread > network.ordered.len(), "no room was lent");
}

#[test]
fn a_validator_forwards_a_bulk_clients_backlog_and_keeps_a_light_clients_fare_for_its_own_lane() {
    let mut network = Network::with_window(4, 64);
    network.dropping = vec![1, 2, 3];
    let bulk = Caller::new(Source::from_key(2), TILL.connection());
    assert_eq!(network.offer(0, bulk, &network.fares(10..1010)), []);
    for rider in 2000..2008 {
        assert_eq!(network.offer(0, TILL, &network.fares(rider..rider + 1)), []);
        network.step();
    }
    (0..2).for_each(|_| network.step());
    let light = network.lead().transfers().filter(|signed| signed.transfer.from.0 >= 2000).count();
    assert!(light == 8 && network.forwarded.len() > 100, "{light} were ordered");
}

#[test]
fn in_an_overload_a_validator_whose_lane_is_not_yet_open_still_serves_a_light_client() {
    let mut network = Network::new(4);
    network.budget = 400;
    network.restart(3);
    let fares = network.fares(1000..1006);
    for (block, fare) in (0..).zip(fares) {
        (0..4).for_each(|gateway| network.flood(gateway, TILL, 4 * block + gateway as u32));
        network.step();
        assert_eq!(
            network.offer(3, Caller::new(Source::from_key(2), TILL.connection()), &[fare]),
            []
        );
        (1..STEPS_A_BLOCK).for_each(|_| network.step());
        network.lead();
        let waiting = |from| network.gateways[3].get(AccountId(from), fare.transfer.id).is_some();
        assert!(!(1000..1000 + block).any(waiting), "after block {block}");
    }
    assert_eq!(network.gateways[3].counts().recalled, 0);
}

/// A tenth of the peak, with blocks 60% full. Each of the five lanes can carry 375 of its 900 a block.
#[test]
fn five_gateways_of_a_hundred_get_99_in_100_transfers_into_the_next_block_and_send_none_twice() {
    let mut network = Network::new(100);
    network.budget = 7500;
    let mut riders = (10..).step_by(90);
    for block in 1..=4 {
        for _ in 0..STEPS_A_BLOCK {
            for (gateway, first) in (0..5).zip(&mut riders) {
                assert_eq!(network.offer(gateway, TILL, &network.fares(first..first + 90)), []);
            }
            network.step();
        }
        network.lead();
        // A few of the last step's wait for their own lanes' next frames.
        assert!(4500 * block - network.ordered.len() < 45, "{}", network.ordered.len());
        assert_eq!(network.spread, network.ordered.len());
    }
}

#[test]
fn a_forwarders_transfers_keep_its_order_whatever_their_expiries() {
    let mut network = Network::new(1);
    network.budget = 100;
    let (follower, fare) = (Caller::forwarder(PeerId(1)), network.payment(PAYER, 1, 2));
    let older = network.fares(10..200).into_iter().map(|signed| network.expiring(signed, 50));
    let rows = Vec::from_iter([fare].into_iter().chain(older));
    assert_eq!(network.offer(0, follower, &rows), []);
    assert!(network.run().transfers().any(|signed| *signed == fare));
}

/// The block that was cut as the flood began has none of it.
#[test]
fn a_till_at_the_gateway_that_a_flood_reached_first_waits_for_two_full_blocks_at_most() {
    let mut network = Network::new(7);
    network.budget = 700;
    network.offer(0, TILL, &network.fares(2000..3000));
    network.wait_for_block();
    network.commit_elsewhere(&[]);
    let fare = network.fares(1000..1001);
    assert_eq!(network.offer(0, Caller::new(Source::from_key(2), TILL.connection()), &fare), []);
    let is_ordered = (0..2).any(|block| {
        (1..7).for_each(|gateway| network.flood(gateway, TILL, 7 * block + gateway as u32));
        network.run().transfers().any(|signed| *signed == fare[0])
    });
    assert!(is_ordered);
}

#[test]
fn room_that_was_offered_to_a_follower_is_kept_though_a_flood_comes_before_its_transfers() {
    let mut network = Network::new(4);
    network.budget = 400;
    network.step();
    for gateway in 0..4 {
        for address in 0..4 {
            let (caller, first) =
                (Caller::new(Source::from_key(10 + address), TILL.connection()), 16 * address);
            network.flood(gateway, caller, first as u32 + gateway as u32);
        }
        let first = 1000 + 100 * gateway as u32;
        let handed = network.fares(first..first + 40);
        assert_eq!(network.offer(gateway, Caller::forwarder(PeerId(4)), &handed), []);
    }
    (1..STEPS_A_BLOCK).for_each(|_| network.step());
    let block = network.lead();
    let is_followers = |from: AccountId| (1000..1400).contains(&from.0);
    assert_eq!(block.transfers().filter(|signed| is_followers(signed.transfer.from)).count(), 160);
}

impl Network {
    /// The peer forwards the same new fares to each of these validators, whatever room they offer.
    fn crowd(&mut self, peer: u16, validators: usize, riders: &mut impl Iterator<Item = u32>) {
        let copies = Vec::from_iter(riders.take(100).map(|rider| self.payment(rider, 0, 2)));
        for validator in 0..validators {
            self.offer(validator, Caller::forwarder(PeerId(peer)), &copies);
        }
    }
}

#[test]
fn a_forwarder_that_ignores_offers_does_not_use_up_a_followers() {
    // A validator, and then another follower.
    for (liar, honest) in [(3, 3), (5, 4)] {
        let mut network = Network::new(4);
        (network.budget, network.silent) = (400, vec![liar.into()]);
        let mut riders = 1000..;
        for block in 0..8 {
            for step in 0..STEPS_A_BLOCK as u32 {
                network.crowd(liar, honest, &mut riders);
                let rider = 10 + 10 * block + step;
                network.offer(network.follower(), TILL, &network.fares(rider..rider + 1));
                network.step();
            }
            network.lead();
            let ordered = network.ordered.len() as u32;
            assert!(ordered + 10 >= 10 * block, "{ordered} by block {block} beside {liar}");
        }
    }
}

/// The gateway's clients need 1.6 equal parts, and so two fifths of each block.
#[test]
fn copies_that_a_validator_forwards_to_every_lane_leave_room_for_a_busy_gateway() {
    let mut network = Network::new(4);
    (network.budget, network.silent) = (400, vec![3]);
    let (mut riders, mut ordered) = (10.., Vec::new());
    for _ in 0..16 {
        for _ in 0..STEPS_A_BLOCK {
            network.crowd(3, 3, &mut riders);
            let fares = riders.by_ref().take(16).map(|rider| network.payment(rider, 0, 2));
            network.offer(0, TILL, &Vec::from_iter(fares));
            network.step();
        }
        network.lead();
        ordered.push(network.ordered.drain(..).count());
    }
    assert!(ordered[4..].iter().sum::<usize>() >= 12 * 160, "{ordered:?}");
}

/// An idle gateway could take two whole blocks' worth, as a burst needs. If the others fill up a moment
/// later, as they do after an outage, it is served only its equal part. The client takes what one gateway
/// refuses to the next.
#[test]
fn no_gateway_takes_a_backlog_that_would_expire_there_while_the_others_order_newer_fares() {
    let mut network = Network::new(10);
    network.budget = 400;
    offer_a_backlog_as_every_lane_fills(network);
}

/// No rule for what it accepts can prevent this: `journal/bugs/bug-older-fares-wait.md`.
#[test]
#[should_panic(expected = "older fares expired while newer ones were ordered")]
fn known_bug_a_gateway_that_has_just_used_the_others_room_takes_no_backlog_that_would_expire() {
    let mut network = Network::new(10);
    network.budget = 400;
    assert_eq!(network.offer(0, TILL, &network.fares(500..900)), []);
    network.run();
    offer_a_backlog_as_every_lane_fills(network);
}

/// The same, but the client does not leave them at one gateway for more than half of their life.
#[test]
fn a_backlog_that_one_gateway_took_is_ordered_in_time_if_its_client_also_takes_it_to_the_others() {
    let mut network = Network::new(10);
    network.budget = 400;
    assert_eq!(network.offer(0, TILL, &network.fares(500..900)), []);
    network.run();
    let old = network.fares(1000..1800).into_iter().map(|signed| network.expiring(signed, 10));
    let mut waiting = Vec::from_iter(old);
    assert_eq!(network.offer(0, TILL, &waiting), []);
    for block in 0..12 {
        (1..10).for_each(|gateway| network.flood(gateway, TILL, 10 * block + gateway as u32));
        if block >= 4 {
            for (gateway, rows) in (1..10).zip(waiting.chunks(waiting.len().div_ceil(9).max(1))) {
                network.offer(gateway, TILL, rows);
            }
        }
        let block = network.run();
        waiting.retain(|fare| block.transfers().all(|ordered| ordered != fare));
    }
    assert_eq!((waiting.len(), network.released.len()), (0, 0));
}

fn offer_a_backlog_as_every_lane_fills(mut network: Network) {
    let old = network.fares(1000..1800).into_iter().map(|signed| network.expiring(signed, 10));
    let (mut refused, mut ordered) = (Vec::from_iter(old), 0);
    let offer = |network: &mut Network, gateway, rows: &[SignedTransfer]| {
        let refusals = network.offer(gateway, TILL, rows);
        assert!(refusals.iter().all(|&(_, code)| code == Code::Overloaded), "{refusals:?}");
        Vec::from_iter(refusals.into_iter().map(|(row, _)| rows[row as usize]))
    };
    refused = offer(&mut network, 0, &refused);
    for block in 0..12 {
        for gateway in 1..10 {
            network.flood(gateway, TILL, 10 * block + gateway as u32);
            refused = offer(&mut network, gateway, &refused);
        }
        ordered += network.run().transfers().filter(|it| it.transfer.from.0 >= 1000).count();
    }
    assert!(network.released.is_empty(), "older fares expired while newer ones were ordered");
    assert_eq!(ordered, 800);
}

/// An equal part would carry less of it with every block, as the fares age.
#[test]
fn an_idle_network_orders_the_whole_backlog_of_a_client_that_knows_one_gateway() {
    for gateway in [0, 16] {
        let mut network = Network::new(16);
        network.budget = 256;
        let fares = network.fares(10..5130).into_iter().map(|signed| network.expiring(signed, 30));
        let (mut waiting, mut blocks) = (Vec::from_iter(fares), Vec::new());
        for _ in 0..28 {
            let refusals = network.offer(gateway, TILL, &waiting);
            waiting = refusals.into_iter().map(|(row, _)| waiting[row as usize]).collect();
            blocks.push(network.run().header().transfers);
        }
        assert_eq!(blocks.iter().sum::<u32>(), 5120, "through {gateway}: {blocks:?}");
    }
}

/// On slow machines, only a block of about a twentieth of the guess shows what they can execute.
#[test]
fn one_gateway_of_many_can_fill_a_block_that_puts_a_guessed_budget_to_the_test() {
    let mut network = Network::new(64);
    (network.budget, network.is_budget_a_guess) = (6400, true);
    network.offer(0, TILL, &network.fares(10..1010));
    let transfers = network.run().header().transfers;
    assert!((6400 / 20..=6400 / 10).contains(&transfers), "{transfers}");
}

#[test]
fn what_a_gateway_carried_before_an_outage_earns_it_no_deep_queue_afterwards() {
    for (intervals, taken) in [(0, 800), (10, 200)] {
        let mut network = Network::new(10);
        network.budget = 400;
        assert_eq!(network.offer(0, TILL, &network.fares(10..410)), []);
        assert_eq!(network.run().header().transfers, 400);
        (0..intervals).for_each(|_| network.wait_for_block());
        let old = network.fares(1000..2000).into_iter();
        let old = Vec::from_iter(old.map(|signed| network.expiring(signed, intervals + 12)));
        assert_eq!(old.len() - network.offer(0, TILL, &old).len(), taken);
    }
}

/// An equal part is 80, which is the most that it counts on. In the last case the others leave that much.
#[test]
fn after_a_full_block_a_follower_whose_queue_is_empty_takes_two_blocks_of_what_it_is_served() {
    for (own, others, taken) in [(30, 290, 60), (0, 320, 20), (120, 200, 160), (30, 192, 160)] {
        let mut network = Network::new(4);
        network.budget = 320;
        let (follower, block) = (network.follower(), network.fares(10..10 + own + others));
        network.wait_for_block();
        assert_eq!(network.offer(follower, TILL, &block[..own as usize]), []);
        network.commit_elsewhere(&block);
        // The places of what was ordered stay taken until their turns come.
        network.step();
        let burst = network.fares(1000..1500);
        assert_eq!(burst.len() - network.offer(follower, TILL, &burst).len(), taken, "{own}");
    }
}

/// Seven clients flood every validator, so the follower is served 125 in a block. It is offered 400.
#[test]
fn a_follower_stops_taking_fares_as_an_overload_begins_and_not_two_blocks_later() {
    let mut network = Network::new(4);
    network.budget = 1000;
    network.run();
    let (follower, mut riders, mut deepest) = (network.follower(), 1000.., 0);
    for block in 0..4 {
        network.overload(block);
        for _ in 0..STEPS_A_BLOCK {
            let fares = riders.by_ref().take(40).map(|rider| network.payment(rider, 0, 2));
            network.offer(follower, TILL, &Vec::from_iter(fares));
            network.step();
            deepest = deepest.max(network.gateways[follower].counts().queued);
        }
        network.lead();
    }
    assert!(deepest <= 250, "it queued {deepest}");
}

/// An idle follower has no rate to measure: `journal/follower-queue.md`. A queue should be about two blocks deep.
#[test]
#[should_panic(expected = "its fares still wait")]
fn known_bug_a_follower_takes_no_deep_backlog_just_before_an_overload() {
    let mut network = Network::new(4);
    network.budget = 1000;
    network.run();
    let follower = network.follower();
    network.offer(follower, TILL, &network.fares(1000..3000));
    let mut waiting = vec![network.gateways[follower].counts().pending];
    for block in 0..3 {
        network.overload(block);
        network.run();
        waiting.push(network.gateways[follower].counts().pending);
    }
    assert!(waiting.is_sorted_by(|more, fewer| more > fewer || *more == 0), "{waiting:?}");
    assert_eq!(waiting.last(), Some(&0), "its fares still wait: {waiting:?}");
}

/// What each block of 400 orders for a client that refills a follower's queue once a block. Another client floods
/// every validator, so it is owed 160. `journal/bugs/bug-follower-queue-stays-shallow.md`
fn served_through_a_follower() -> Vec<u64> {
    let mut network = Network::new(4);
    network.budget = 400;
    let bulk = Caller::new(Source::from_key(2), TILL.connection());
    let (mut riders, mut ordered) = (10.., Vec::new());
    for block in 0..13 {
        let mut offer = |gateway, caller, count| {
            let riders = riders.by_ref().take(count);
            let fares = Vec::from_iter(riders.map(|rider| network.payment(rider, 0, 2)));
            network.offer(gateway, caller, &fares);
        };
        (0..4).for_each(|gateway| offer(gateway, bulk, 200));
        if block >= 3 {
            offer(4, TILL, 300);
        }
        let before = network.gateways[4].counts().pending;
        network.run();
        ordered.push(before - network.gateways[4].counts().pending);
    }
    ordered.split_off(3)
}

#[test]
fn a_client_that_refills_a_followers_queue_once_a_block_soon_has_its_share() {
    let served = served_through_a_follower();
    assert!(served[4..].iter().all(|&count| count >= 160), "{served:?}");
}

#[test]
#[should_panic(expected = "it starts slowly")]
fn known_bug_a_client_that_refills_a_followers_queue_once_a_block_has_its_share_from_the_third() {
    let served = served_through_a_follower();
    assert!(served[2..].iter().all(|&count| count >= 160), "it starts slowly: {served:?}");
}

/// When the cores are full, batches take so long to be checked that each misses a block or two.
#[test]
fn while_every_lane_is_slow_a_forwarder_sends_no_copies_and_still_takes_back_what_was_dropped() {
    for dropping in [vec![], vec![2]] {
        let mut network = Network::new(4);
        (network.budget, network.dropping) = (400, dropping);
        let (follower, mut riders, mut ordered) = (network.follower(), 10.., 0);
        // How many batches each lane had, one and two blocks ago.
        let mut old = [vec![0; 4], vec![0; 4]];
        for block in 0..20 {
            for _ in 0..STEPS_A_BLOCK {
                for gateway in (0..=follower).filter(|&it| it < follower || block < 12) {
                    let fare = network.payment(riders.next().unwrap(), 0, 2);
                    assert_eq!(network.offer(gateway, TILL, &[fare]), []);
                }
                network.step();
            }
            let [newer, older] = old;
            ordered += network.commit(&older, &[]).header().transfers as usize;
            let left = newer.iter().zip(&older).map(|(had, taken)| had - taken).collect();
            old = [network.lanes.iter().map(Vec::len).collect(), left];
        }
        let in_lanes = network.lanes.iter().flatten().map(|(_, batch)| batch.transfers().len());
        let copies = network.spread - ordered - in_lanes.sum::<usize>();
        let waiting = network.gateways[follower].counts().pending;
        assert_eq!((copies, waiting), (0, 0), "dropping: {:?}", network.dropping);
    }
}

#[test]
fn a_followers_light_client_does_not_wait_behind_what_that_follower_forwarded_before() {
    let mut network = Network::new(1);
    network.budget = 100;
    network.step();
    network.offer(0, Caller::forwarder(PeerId(1)), &network.fares(1000..1400));
    let fare = network.fares(500..501);
    assert_eq!(network.offer(network.follower(), TILL, &fare), []);
    assert!(network.run().transfers().any(|ordered| *ordered == fare[0]));
}
