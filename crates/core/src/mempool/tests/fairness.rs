//! Who gets the queue and the lane when there is not enough for all.

use std::collections::BTreeMap;

use super::{
    network::{ACCOUNTS, BLOCK_MS, STEPS_A_BLOCK},
    *,
};

const DEPTH: u64 = 1000;

/// An address, a port, and a hot sender unless it is 0.
type Path = (u64, u16, u32);

fn flow((source, port, sender): Path) -> Flow {
    Flow::new(
        Caller::new(Source::from_key(source), port),
        (sender > 0).then_some(AccountId(sender)),
    )
}

/// Adds transfers for as long as there is room, and counts them.
fn fill(queue: &mut FairQueue<Path>, path: Path, expiry: u64) -> usize {
    let (flow, at) = (flow(path), Timestamp(expiry));
    std::iter::from_fn(|| queue.has_room(flow, at, 0, DEPTH).then(|| queue.push(flow, at, 1, path)))
        .count()
}

#[test]
fn a_new_flow_waits_for_one_turn_of_each_other() {
    let mut queue = FairQueue::new(limits::QUEUED_TRANSFERS_MAX);
    (1..=5).for_each(|address| _ = fill(&mut queue, (address, 1, 0), 0));
    let (light, round) = ((6, 1, 0), 5 * limits::QUANTUM_TRANSFERS);
    for served_before in 1..=round {
        (0..served_before).for_each(|_| _ = queue.pop(|_| limits::QUANTUM_TRANSFERS));
        queue.push(flow(light), Timestamp(0), 1, light);
        assert!((0..=round).any(|_| queue.pop(|_| limits::QUANTUM_TRANSFERS) == Some(light)));
    }
}

#[test]
fn a_flow_that_fills_the_queue_leaves_every_other_its_share_of_room_and_of_turns() {
    // Each in turn takes all that it can, and then gets so many of the next 256 turns.
    let cases: [&[(Path, usize, usize)]; 4] = [
        &[((1, 1, 7), 1000, 64), ((1, 1, 0), 500, 128), ((1, 1, 8), 250, 64)],
        &[((1, 1, 0), 1000, 128), ((1, 1, 7), 500, 128)],
        &[((1, 1, 0), 1000, 64), ((2, 1, 0), 500, 128), ((1, 2, 0), 250, 64)],
        &[((1, 1, 0), 1000, 32), ((1, 2, 0), 500, 64), ((1, 1, 7), 250, 32), ((2, 1, 7), 500, 128)],
    ];
    for case in cases {
        let mut queue = FairQueue::new(limits::QUEUED_TRANSFERS_MAX);
        let room: Vec<_> = case.iter().map(|it| fill(&mut queue, it.0, 0)).collect();
        let served: Vec<_> =
            (0..256).flat_map(|_| queue.pop(|_| limits::QUANTUM_TRANSFERS)).collect();
        let turns = |path| served.iter().filter(|&&it| it == path).count();
        let got: Vec<_> =
            case.iter().zip(room).map(|(it, room)| (it.0, room, turns(it.0))).collect();
        assert_eq!(got, case);
    }
}

/// It would get no more turns than they do, so its transfers would wait there while newer ones passed.
#[test]
fn in_a_busy_queue_a_sender_does_not_take_the_room_that_other_senders_leave() {
    // What another address has queued, and the room for a tenth sender beside nine with one each.
    for (elsewhere, expected) in [(0, 491), (400, 91), (500, 50), (1000, 50)] {
        let mut queue = FairQueue::new(limits::QUEUED_TRANSFERS_MAX);
        let others = std::iter::repeat_n((2, 1, 0), elsewhere).chain((1..10).map(|n| (1, 1, n)));
        others.for_each(|path| queue.push(flow(path), Timestamp(0), 1, path));
        assert_eq!(fill(&mut queue, (1, 1, 10), 0), expected, "with {elsewhere} elsewhere");
    }
}

#[test]
fn an_address_gains_no_turns_by_connecting_again_and_takes_no_room_from_another() {
    let mut queue = FairQueue::new(limits::QUEUED_TRANSFERS_MAX);
    assert_eq!(fill(&mut queue, (2, 0, 0), 0), 1000);
    (0..u16::MAX)
        .for_each(|port| (0..9).for_each(|sender| _ = fill(&mut queue, (1, port, sender), 0)));
    assert!(queue.size() <= QUEUED_TRANSFERS_MAX / 2 + DEPTH);
    assert_eq!(fill(&mut queue, (3, 0, 0), 0), 334);
    let served = (0..960).flat_map(|_| queue.pop(|_| limits::QUANTUM_TRANSFERS));
    assert_eq!(served.filter(|it| it.0 == 1).count(), 320);
}

fn named(name: &str, weight: u8) -> Source {
    Source::named(tollway_protocol::Hash::of(&[name.as_bytes()]), weight, 2)
}

#[test]
fn credentials_share_full_blocks_by_weight_and_any_number_of_addresses_share_one_weight() {
    let mut network = Network::new(1);
    network.budget = 240;
    let [heavy, light] = [("heavy", 5), ("light", 1)].map(|(name, weight)| named(name, weight));
    let mut shares = [0_usize; 3];
    for block in 0..12 {
        let mut offer = |source, riders: std::ops::Range<u32>| {
            let fares = Vec::from_iter(riders.map(|rider| network.payment(rider, block, 2)));
            network.offer(0, Caller::new(source, 1), &fares);
        };
        for address in 0..40 {
            offer(Source::from_key(address.into()), 3000 + 4 * address..3004 + 4 * address);
        }
        offer(heavy, 1000..1300);
        offer(light, 2000..2100);
        let ordered = network.run();
        if block >= 2 {
            ordered
                .transfers()
                .for_each(|fare| shares[fare.transfer.from.0 as usize / 1000 - 1] += 1);
        }
    }
    let is_near = |(share, expected): (usize, usize)| share.abs_diff(expected) <= expected / 20;
    assert!(shares.into_iter().zip([1500, 300, 600]).all(is_near), "{shares:?}");
}

#[test]
fn a_credential_has_room_by_its_weight_in_a_queue_that_strangers_have_filled() {
    let mut network = Network::new(1);
    network.budget = 100;
    assert_eq!(network.offer(0, TILL, &network.fares(10..211)), [(200, Code::Overloaded)]);
    let back_end = TILL.with_name(named("back end", 6));
    assert_eq!(network.offer(0, back_end, &network.fares(300..451)), [(150, Code::Overloaded)]);
}

#[test]
fn a_credentials_waste_follows_it_to_any_address_and_spares_its_neighbours() {
    let mut network = Network::new(1);
    let forger = named("forger", 1);
    network.offer(0, TILL.with_name(forger), &[network.forgery()]);
    let elsewhere = Caller::new(Source::from_key(2), 7).with_name(forger);
    let waste = &network.gateways[0].backlog.waste;
    assert_eq!([TILL, elsewhere].map(|caller| waste.is_in_debt(caller.source())), [false, true]);
}

#[test]
fn an_address_in_debt_gets_half_as_much_of_the_lane_as_one_that_is_not() {
    let other = Caller::new(Source::from_key(2), TILL.connection());
    let mut network = Network::new(1);
    network.budget = 480;
    assert_eq!(network.offer(0, TILL, &[network.forgery()]), [(0, Code::BadSignature)]);
    for (caller, riders) in [(TILL, 1000..1400), (other, 2000..2400)] {
        assert_eq!(network.offer(0, caller, &network.fares(riders)), []);
    }
    network.wait_for_block();
    let spread = network.lanes[0].iter().flat_map(|(_, batch)| batch.transfers());
    let debtors = spread.filter(|signed| signed.transfer.from.0 < 2000).count();
    assert_eq!((debtors, network.spread - debtors), (200, 400));
}

#[test]
fn behind_a_queue_of_riders_a_sender_gets_room_once_it_is_hot_and_one_that_pays_each_block_none() {
    let mut network = Network::new(1);
    network.budget = 100;
    let fares: Vec<_> = (10..210).map(|rider| network.payment(rider, 0, 2)).collect();
    assert_eq!(network.offer(0, TILL, &fares), []);
    for id in 0..2 * HOT_TRANSFERS_MIN {
        assert_eq!(network.pay(id, 2), Some(Code::Overloaded));
        network.commit_elsewhere(&[]);
    }
    let top_ups: Vec<_> = (0..200).map(|id| network.payment(BANK, id, 2)).collect();
    assert_eq!(network.offer(0, TILL, &top_ups).len(), 100);
}

#[test]
fn transfers_that_await_their_signature_check_take_up_room() {
    let mut network = Network::new(1);
    network.budget = 100;
    let fares: Vec<_> = (10..210).map(|rider| network.payment(rider, 0, 2)).collect();
    let (load, mempool) = (network.load(0), &mut network.gateways[0]);
    let mut submit = || mempool.submit(Submission::new(TILL, TILL, 0, &fares), &load, network.now);
    assert_eq!([submit(), submit()].map(|it| Some(it?.verdict.refused.len())), [None, Some(200)]);
}

#[test]
fn a_full_flow_admits_older_transfers_within_a_bound_and_no_newer_one() {
    let mut queue = FairQueue::new(limits::QUEUED_TRANSFERS_MAX);
    let room = [50_000, 60_000, 40_000, 45_000].map(|at| fill(&mut queue, (1, 1, 0), at));
    assert_eq!(room, [1000, 0, 750, 0]);
    (0..40).rev().for_each(|second| _ = fill(&mut queue, (1, 1, 0), 1000 * second));
    assert!(queue.size() <= 4 * DEPTH);
}

#[test]
fn a_burst_at_one_gateway_of_a_calm_network_makes_the_next_block() {
    for (step, length) in [(0, 1600), (STEPS_A_BLOCK - 2, 1600), (STEPS_A_BLOCK - 1, 400)] {
        let mut network = Network::new(16);
        network.budget = 1600;
        (0..step).for_each(|_| network.step());
        let burst = network.fares(10..10 + length);
        assert_eq!(network.offer(0, TILL, &burst), []);
        (step..STEPS_A_BLOCK).for_each(|_| network.step());
        assert_eq!(
            (network.lead().header().transfers, network.spread),
            (length, length as usize),
            "at step {step}"
        );
    }
}

/// Its equal part of a block is 1,000, and its window 4,800.
#[test]
fn one_of_many_idle_gateways_takes_more_than_its_part_at_once() {
    let mut network = Network::new(100);
    assert_eq!(network.offer(0, TILL, &network.fares(10..12_510)), []);
    network.step();
    assert_eq!(network.spread, 12_500);
    assert!(network.load(0).own <= network.limits.window);
    (1..STEPS_A_BLOCK).for_each(|_| network.step());
    assert_eq!((network.lead().header().transfers, network.spread), (12_500, 12_500));
}

#[test]
fn a_flood_at_every_gateway_leaves_little_in_the_lanes_and_adds_nothing_while_they_drain_slowly() {
    let mut network = Network::new(4);
    network.budget = 400;
    for gateway in 0..4 {
        let riders = (10..810).map(|rider| network.payment(rider, gateway, 2));
        assert_eq!(network.offer(gateway as usize, TILL, &riders.collect::<Vec<_>>()), []);
    }
    network.wait_for_block();
    // Gateways see one another a step late, so together they pass the allowance by a little.
    assert!((500..=525).contains(&network.spread), "{}", network.spread);
    (0..5).for_each(|_| network.wait_for_block());
    let late = network.spread;
    assert!((600..=630).contains(&late), "{late} while the block is late");
    network.budget = 100;
    for _ in 0..4 {
        network.commit(&[1; 4], &[]);
        (0..3).for_each(|_| network.step());
    }
    assert_eq!(network.spread, late);
}

#[test]
fn batches_that_no_block_names_hold_their_lane_back_only_until_they_expire() {
    let mut network = Network::new(1);
    network.budget = 400;
    assert_eq!(network.offer(0, TILL, &network.fares(10..810)), []);
    for _ in 0..LIFETIME_BLOCKS {
        network.run_elsewhere(&[]);
        assert_eq!(network.spread, 500);
    }
    (0..3).for_each(|_| _ = network.run());
    assert_eq!((network.ordered.len(), network.spread), (800, 500 + 800));
}

#[test]
fn a_lying_lane_that_holds_many_blocks_leaves_a_gateway_its_equal_part() {
    let mut network = Network::new(4);
    network.budget = 400;
    let junk = [network.payment(BANK, 0, 2); 1000];
    let header = network.node.batch(1, Default::default(), network.now, &junk).signed.header;
    network.lanes[1] = vec![(header, Arc::new(Batch::new(&junk))); 50];
    network.silent = vec![1, 2, 3];
    let fares = network.fares(10..1010);
    assert_eq!(network.offer(0, TILL, &fares).len(), 800);
    network.wait_for_block();
    assert_eq!(network.spread, 125);
}

#[test]
fn a_client_that_sends_only_copies_leaves_others_half_of_the_lane_and_is_not_shut_out() {
    let mut network = Network::with_window(1, 200);
    for round in 0..3 * LIFETIME_BLOCKS as u32 {
        network.spread_copies(TILL, 10 + 400 * round..410 + 400 * round);
        let copied = std::mem::take(&mut network.spread) as u64;
        assert_eq!(copied, network.limits.transfers_written() / 2, "in block {round}");
    }
}

/// A bulk client offers 1.6 times what blocks take, and resends the oldest that were refused. A till
/// pays once in every step.
#[test]
fn a_backlog_drains_in_order_from_full_blocks_while_a_till_waits_under_two_intervals() {
    const BUDGET: u64 = 400;
    const OFFERED_A_STEP: u64 = 64;
    const FLOOD_STEPS: u64 = 24 * STEPS_A_BLOCK;
    let bulk = Caller::new(TILL.source(), 2);
    let mut network = Network::new(4);
    network.budget = BUDGET;
    let (mut riders, mut refused, mut unordered) = (10.., BTreeMap::new(), 0);
    let (mut worst_ms, mut till_worst_ms, mut sizes) = (0, 0, Vec::new());
    for step in 0.. {
        let gateway = step as usize % 4;
        let oldest = std::iter::from_fn(|| refused.pop_first()).map(|(_, signed)| signed);
        let old: Vec<_> = oldest.take(2 * (BUDGET / STEPS_A_BLOCK) as usize).collect();
        let new =
            riders.by_ref().take(if step < FLOOD_STEPS { OFFERED_A_STEP as usize } else { 0 });
        let new: Vec<_> = new.map(|rider| network.payment(rider, 0, 2)).collect();
        unordered += new.len();
        for rows in [new, old] {
            let again =
                network.offer(gateway, bulk, &rows).into_iter().map(|it| rows[it.0 as usize]);
            refused.extend(again.map(|signed| (signed.transfer.from, signed)));
        }
        assert_eq!(network.offer(gateway, TILL, &[network.payment(BANK, step as u32, 2)]), []);
        network.step();
        if (step + 1) % STEPS_A_BLOCK > 0 {
            continue;
        }
        let block = network.lead();
        for SignedTransfer { transfer, .. } in block.transfers() {
            let is_bulk = transfer.from.0 != BANK;
            let worst = if is_bulk { &mut worst_ms } else { &mut till_worst_ms };
            *worst = (network.now.0 + 100 * BLOCK_MS - transfer.expires_at.0).max(*worst);
            unordered -= usize::from(is_bulk);
        }
        if unordered == 0 {
            break;
        }
        sizes.push(u64::from(block.header().transfers));
    }
    let in_order_ms = network.now.0 - FLOOD_STEPS * BLOCK_MS / STEPS_A_BLOCK;
    println!("waits of {worst_ms} and {till_worst_ms} ms, in order {in_order_ms}, from {sizes:?}");
    assert!(sizes.iter().all(|&size| 10 * size >= 9 * BUDGET));
    assert!(10 * worst_ms <= 11 * in_order_ms);
    assert!(till_worst_ms < 2 * BLOCK_MS);
}

/// On one connection, a busy client offers three times what blocks take, from ever new riders.
/// A till offers each of its fares once in an interval until it is accepted, just after the busy client
/// if `is_queue_full`. Returns their longest wait in blocks.
fn wait_behind_short_lives(lives_ms: &[u64], is_queue_full: bool) -> u64 {
    const BUDGET: u64 = 40;
    let mut network = Network::new(1);
    network.budget = BUDGET;
    let (mut riders, mut fares, mut longest) = (100.., BTreeMap::new(), 0);
    for block in 0.. {
        if (5..15).contains(&block) {
            fares.insert(AccountId(block as u32), (block, network.payment(block as u32, 0, 2)));
        }
        for step in 0..STEPS_A_BLOCK {
            let sign = |rider| {
                let expires_at =
                    Timestamp(network.now.0 + lives_ms[rider as usize % lives_ms.len()]);
                network.node.sign(Transfer { expires_at, ..network.payment(rider, 0, 2).transfer })
            };
            let busy = riders.by_ref().take((3 * BUDGET / STEPS_A_BLOCK) as usize).map(sign);
            let mut rows: Vec<_> = busy.collect();
            if step == STEPS_A_BLOCK / 2 {
                let unaccepted = fares.values().map(|&(_, fare)| fare);
                let pending = &network.gateways[0].backlog.pending;
                let place = if is_queue_full { rows.len() } else { 0 };
                rows.splice(place..place, unaccepted.filter(|fare| !pending.holds(fare)));
            }
            network.offer(0, TILL, &rows);
            // The first kind is sent once, and any other insists.
            rows.retain(|it| {
                it.transfer.from.0 >= 100 && it.transfer.expires_at.0 > network.now.0 + lives_ms[0]
            });
            network.offer(0, TILL, &rows);
            network.step();
        }
        for signed in network.lead().transfers() {
            fares.remove(&signed.transfer.from);
        }
        longest = fares.values().map(|(since, _)| block - since).fold(longest, u64::max);
        if longest > 20 || block >= 15 && fares.is_empty() {
            break;
        }
    }
    longest
}

#[test]
fn short_lives_do_not_hold_up_another_clients_fares_on_the_same_connection() {
    for life_ms in [1400, 2000, 4000] {
        let waits = [true, false].map(|is_full| wait_behind_short_lives(&[life_ms], is_full));
        assert!(waits.iter().all(|&wait| wait <= 4), "{waits:?} blocks behind {life_ms} ms");
    }
}

/// The gateway cannot tell that client from many: `journal/bugs/bug-shared-connection.md`.
#[test]
#[should_panic(expected = "a neighbour has filled both flows")]
fn known_bug_a_hostile_client_with_many_accounts_holds_up_no_fare_on_a_connection_that_names_nobody()
 {
    let wait = wait_behind_short_lives(&[1400, 11_000], true);
    assert!(wait <= 4, "a neighbour has filled both flows");
}

/// What each of four bulk clients gets of 20 blocks. The first came alone, while the budget was four times
/// too high. `is_served` says in which blocks each gateway takes requests.
fn shares_after_a_head_start(
    is_budget_a_guess: bool,
    is_served: impl Fn(usize, u32) -> bool,
) -> [usize; 4] {
    let mut network = Network::new(4);
    (network.budget, network.is_budget_a_guess) = (320, is_budget_a_guess);
    let mut ids = 0..;
    let mut offer = |network: &mut Network, gateway, client: u32, count| {
        let (first, id) = (1000 * (client + 1), ids.next().unwrap());
        let fares = Vec::from_iter((first..first + count).map(|from| network.payment(from, id, 2)));
        network.offer(gateway, Caller::new(TILL.source(), client as u16), &fares);
    };
    (0..4).for_each(|gateway| offer(&mut network, gateway, 0, 640));
    (network.budget, network.is_budget_a_guess) = (80, false);
    let mut shares = [0; 4];
    for block in 0..20 {
        for gateway in (0..4).filter(|&gateway| is_served(gateway, block)) {
            (0..4).for_each(|client| offer(&mut network, gateway, client, 50));
        }
        let block = network.run();
        block.transfers().for_each(|it| shares[it.transfer.from.0 as usize / 1000 - 1] += 1);
    }
    shares
}

#[track_caller]
fn assert_fair<const FLOWS: usize>(shares: [usize; FLOWS]) {
    let equal_share = shares.iter().sum::<usize>() / shares.len();
    assert!(shares.iter().all(|&share| 10 * share >= 8 * equal_share), "{shares:?}");
}

/// On crowded cores requests are slow, and a gateway that lags refuses them all for a while.
#[test]
fn clients_that_refill_their_flows_every_fourth_block_keep_up_with_one_that_queued_deeply() {
    assert_fair(shares_after_a_head_start(false, |_, block| block % 4 == 0));
}

/// That gateway serves only what it took from the first client.
#[test]
fn a_guessed_budget_gives_the_first_client_little_to_keep_at_a_gateway_that_then_refuses_all() {
    assert_fair(shares_after_a_head_start(true, |gateway, _| gateway > 0));
}

/// The first client has also taken its oldest fares to another gateway, which was quicker:
/// `journal/bugs/bug-copies-cost-turns.md`.
#[test]
#[should_panic(expected = "it was charged for them")]
fn known_bug_fares_that_another_lane_has_had_ordered_take_few_of_their_clients_turns() {
    let mut network = Network::new(1);
    network.budget = 80;
    let queued = [network.fares(1000..1080), network.fares(2000..2080)];
    for (connection, fares) in (0..).zip(&queued) {
        assert_eq!(network.offer(0, Caller::new(TILL.source(), connection), fares), []);
    }
    network.now.0 += BLOCK_MS;
    network.commit_elsewhere(&queued[0][..40]);
    let block = network.run();
    let shares = queued.map(|fares| block.transfers().filter(|it| fares.contains(it)).count());
    assert!(shares[1] >= 30, "{shares:?}");
    assert!(shares[0] >= 32, "it was charged for them: {shares:?}");
}

/// One client offers more than blocks take, both of a hot sender's fares and of riders'. It also resends
/// riders' that are about to expire, as it does once an overload has lasted for a fare's life.
#[test]
fn a_hot_sender_keeps_half_of_its_connection_beside_riders_both_old_and_new() {
    const BUDGET: u32 = 240;
    const OFFERED_A_STEP: u32 = BUDGET / STEPS_A_BLOCK as u32;
    let mut network = Network::new(1);
    network.budget = BUDGET.into();
    let (mut ids, mut hot, mut all) = (10.., 0, 0);
    for _ in 0..20 {
        for _ in 0..STEPS_A_BLOCK {
            let mut rows = Vec::new();
            for id in ids.by_ref().take(OFFERED_A_STEP as usize) {
                let expires_at = Timestamp(network.now.0 + 8 * BLOCK_MS);
                let old = Transfer { expires_at, ..network.payment(id, 0, 2).transfer };
                let new = network.payment(id + ACCOUNTS / 2, 0, 2);
                rows.extend([network.node.sign(old), new, network.payment(BANK, id, 2)]);
            }
            let refused = network.offer(0, TILL, &rows);
            let again = Vec::from_iter(refused.into_iter().map(|(row, _)| rows[row as usize]));
            network.offer(0, TILL, &again);
            network.step();
        }
        let block = network.lead();
        hot += block.transfers().filter(|it| it.transfer.from.0 == BANK).count();
        all += block.transfers().count();
    }
    assert_fair([hot, all - hot]);
}

#[test]
fn a_rider_does_not_wait_behind_a_hot_senders_batches_that_an_outage_made_expire() {
    let mut network = Network::new(1);
    let debits = Vec::from_iter((0..200).map(|id| network.payment(BANK, id, 2)));
    assert_eq!(network.offer(0, TILL, &debits), []);
    network.wait_for_block();
    for _ in 0..LIFETIME_BLOCKS {
        network.run_elsewhere(&[]);
    }
    network.budget = 50;
    let fare = network.fares(500..501);
    assert_eq!(network.offer(0, TILL, &fare), []);
    assert!(network.run().transfers().any(|ordered| *ordered == fare[0]));
}
