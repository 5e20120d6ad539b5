//! What becomes of a request that is late, of its transfers, and of its node.

use std::ops::Range;

use tollway_client::submitter::{End, Kind};
use tollway_protocol::{Code, stream::Row};

use crate::by_hand::{ByHand, Sent};

const MINUTE_MS: u64 = 60_000;

/// All four nodes are honest. The first request is overtaken and hedged, but the nodes have no room
/// for a while. After a stall, each block certifies 100 from that request all the same.
#[test]
fn the_backlog_goes_on_at_once_behind_transfers_that_were_certified_while_they_waited_in_it() {
    const OLDEST: Range<u32> = 0..16;
    const HEDGED: Range<u32> = 16..1016;
    const NEWEST: Range<u32> = 1016..1116;
    const OVERTAKER: u32 = 1116;
    const STALL_MS: u64 = 4000;
    const ROOM_MS: u64 = 14_000;

    let (mut client, mut queued) = (ByHand::new(0), Vec::new());
    client.hand_over(Kind::Submit, HEDGED, MINUTE_MS);
    while !client.submitter.is_idle() {
        assert!(client.ms <= ROOM_MS + 3000, "some still wait, 3 s after there was room");
        match client.ms {
            200 => client.hand_over(Kind::Submit, [OVERTAKER], MINUTE_MS),
            3000 => client.hand_over(Kind::Submit, OLDEST.chain(NEWEST), MINUTE_MS),
            _ => {}
        }
        if client.ms >= STALL_MS && client.ms.is_multiple_of(500) {
            queued.drain(..queued.len().min(100)).for_each(|(id, row)| client.certify(id, row));
        }
        for Sent { id, fares, .. } in client.step() {
            if fares == [OVERTAKER] {
                client.certify(id, 0);
            } else if client.ms == 20 || client.ms >= ROOM_MS {
                client.accept(id);
                queued.extend((0..).zip(fares).map(|(row, _)| (id, row)));
            } else {
                client.overload(id);
            }
        }
    }
}

/// The first node queues a request, and then every node is full.
#[test]
fn in_a_full_network_a_node_with_a_long_queue_keeps_its_share_of_the_requests() {
    for is_overtaken in [false, true] {
        let (mut client, mut requests) = (ByHand::new(0), [0; 4]);
        client.hand_over(Kind::Submit, 0..1000, 2 * MINUTE_MS);
        let first = client.step().remove(0);
        client.accept(first.id);
        while client.ms < 30_000 {
            match client.ms {
                200 if is_overtaken => client.hand_over(Kind::Submit, [1000], 2 * MINUTE_MS),
                1000 => client.hand_over(Kind::Submit, 1001..6000, 2 * MINUTE_MS),
                20_000 if is_overtaken => client.certify(first.id, 0),
                // The wait that the node was given is over.
                20_020 => client.end(first.id, End::Finished),
                _ => {}
            }
            for Sent { id, node, fares, .. } in client.step() {
                requests[node] += if client.ms > 20_020 { fares.len() } else { 0 };
                if fares == [1000] { client.certify(id, 0) } else { client.overload(id) }
            }
        }
        let all: usize = requests.iter().sum();
        assert!(requests[first.node] * 6 >= all, "node {} of {requests:?}", first.node);
    }
}

/// The first node has queued a request that takes it 25 s, and certifies a part of it in each block.
#[test]
fn in_a_full_network_a_queue_that_is_draining_is_not_copied_to_other_nodes() {
    let mut client = ByHand::new(0);
    client.hand_over(Kind::Submit, 0..1000, 2 * MINUTE_MS);
    let mut queued = client.step().remove(0);
    client.accept(queued.id);
    let (mut next_row, mut copies) = (0, 0);
    while client.ms < 25_000 {
        match client.ms {
            100 => client.hand_over(Kind::Submit, 1001..6000, 2 * MINUTE_MS),
            2000 => client.hand_over(Kind::Submit, [1000], 2 * MINUTE_MS),
            // The wait that the node was given is over.
            20_020 => client.end(queued.id, End::Finished),
            _ => {}
        }
        if client.ms.is_multiple_of(500) {
            (next_row..next_row + 20).for_each(|row| client.certify(queued.id, row));
            next_row += 20;
        }
        for sent in client.step() {
            if sent.fares == [1000] {
                client.certify(sent.id, 0);
            } else if sent.node == queued.node && sent.fares.len() == 200 {
                client.accept(sent.id);
                (queued, next_row) = (sent, 0);
            } else {
                copies += sent.fares.iter().filter(|&&fare| fare < 1000).count();
                client.overload(sent.id);
            }
        }
    }
    // One scout may leave in each 2.5 intervals.
    assert!(copies <= 20, "{copies} copies");
    assert_eq!(queued.fares.len(), 200, "nobody listened for the rest");
}

/// The first node still has 200 fares queued when its wait ends, and then every node turns requests away.
#[test]
fn a_fare_that_a_node_still_has_queued_is_not_said_to_be_always_refused() {
    let mut client = ByHand::new(0);
    client.hand_over(Kind::Submit, 0..1000, 2 * MINUTE_MS);
    let queued = client.step().remove(0);
    client.accept(queued.id);
    while client.ms < 22_000 {
        match client.ms {
            100 => client.hand_over(Kind::Submit, 1001..6000, 2 * MINUTE_MS),
            20_020 => client.end(queued.id, End::Finished),
            21_000 => client.abandon(),
            ms if ms <= 20_000 && ms.is_multiple_of(500) => {
                let first_row = (ms / 500 - 1) as Row * 20;
                (first_row..first_row + 20).for_each(|row| client.certify(queued.id, row));
            }
            _ => {}
        }
        client.step().into_iter().for_each(|sent| client.overload(sent.id));
    }
    client.unknown.retain(|&(fare, _)| fare < 1000);
    client.unknown.sort_unstable();
    assert_eq!(client.unknown, Vec::from_iter((800..1000).map(|fare| (fare, false))));
}

/// The first node certifies one fare in each block, and the others have queues and certify hundreds.
#[test]
fn in_a_full_network_a_node_that_only_drips_certificates_does_not_keep_a_request() {
    let mut client = ByHand::new(0);
    client.hand_over(Kind::Submit, 0..200, MINUTE_MS);
    let dripped = client.step().remove(0);
    client.accept(dripped.id);
    let (mut next_block, mut next_fare, mut passed_on) = (Vec::new(), 200, 0);
    while passed_on < 150 {
        assert!(client.ms < 6000, "only {passed_on} fares have left the first node");
        if client.ms.is_multiple_of(500) {
            client.certify(dripped.id, client.ms as u32 / 500);
            next_block.drain(..).for_each(|(id, row)| client.certify(id, row));
        }
        client.hand_over(Kind::Submit, next_fare..next_fare + 20, MINUTE_MS);
        next_fare += 20;
        for Sent { id, node, fares, .. } in client.step() {
            client.state_queue(id, 1000);
            client.accept(id);
            if node != dripped.node {
                passed_on += fares.iter().filter(|&&fare| fare < 200).count();
                next_block.extend((0..fares.len() as u32).map(|row| (id, row)));
            }
        }
    }
}

/// The first node certifies 25 fares of a request in each block, but none of the first 200.
#[test]
fn in_a_full_network_a_liar_that_keeps_the_pace_holds_chosen_fares_for_at_most_half_their_life() {
    const LIFE_MS: u64 = 30_000;
    const CHOSEN: Range<u32> = 0..200;

    let mut client = ByHand::new(0);
    client.hand_over(Kind::Submit, 0..1000, LIFE_MS);
    let held = client.step().remove(0);
    client.accept(held.id);
    let (mut next_block, mut next_fare, mut waiting) = (Vec::new(), 1000, Vec::from_iter(CHOSEN));
    let mut cover = CHOSEN.end..1000;
    while !waiting.is_empty() {
        assert!(client.ms < LIFE_MS / 2 + 1000, "the liar still holds {}", waiting.len());
        if client.ms.is_multiple_of(500) {
            cover.by_ref().take(25).for_each(|row| client.certify(held.id, row));
            next_block.drain(..).for_each(|(id, row)| client.certify(id, row));
        }
        client.hand_over(Kind::Submit, next_fare..next_fare + 20, LIFE_MS + client.ms);
        next_fare += 20;
        for Sent { id, node, fares, .. } in client.step() {
            client.state_queue(id, 1000);
            client.accept(id);
            for (row, fare) in (0..).zip(fares) {
                if node != held.node || !CHOSEN.contains(&fare) {
                    waiting.retain(|&it| it != fare);
                    next_block.push((id, row));
                }
            }
        }
    }
}

/// When the funded fares of a batch of 20 have all reached a second node, if the first drops them.
fn passed_on_at_ms(life_ms: u64, is_funded: fn(u32) -> bool) -> u64 {
    let mut client = ByHand::new(0);
    client.hand_over(Kind::Submit, 0..20, life_ms);
    let first = client.step().remove(0);
    client.accept(first.id);
    let (mut waiting, mut next_block) =
        (Vec::from_iter((0..20).filter(|&it| is_funded(it))), vec![]);
    while !waiting.is_empty() {
        assert!(client.ms < life_ms, "they expired at the first node");
        if client.ms.is_multiple_of(500) {
            next_block.drain(..).for_each(|(id, row)| client.certify(id, row));
        }
        for Sent { id, fares, .. } in client.step().into_iter().filter(|it| it.node != first.node) {
            waiting.retain(|fare| !fares.contains(fare));
            for (row, fare) in (0..).zip(fares) {
                if is_funded(fare) {
                    next_block.push((id, row));
                } else {
                    client.refuse(id, row, Code::InsufficientReserve);
                }
            }
        }
    }
    client.ms
}

#[test]
fn riders_without_funds_do_not_keep_the_rest_of_their_batch_at_a_node_that_drops_it() {
    let ms = passed_on_at_ms(30_000, |fare| (1..19).contains(&fare));
    assert!(ms <= 5000, "with two unfunded, after {ms} ms");
    let ms = passed_on_at_ms(10_000, |fare| fare == 1);
    assert!(ms <= 5100, "with one funded, after {ms} ms");
}

#[test]
fn a_batch_that_lives_three_seconds_reaches_a_second_node_while_that_will_take_it() {
    let ms = passed_on_at_ms(3000, |_| true);
    assert!(ms <= 1400, "after {ms} ms");
}

/// Nothing polls an idle client, so the pause is one step.
#[test]
fn a_payment_after_a_pause_goes_to_one_node() {
    let mut client = ByHand::new(0);
    for fare in 0..3 {
        client.ms += 5000;
        client.hand_over(Kind::Submit, [fare], MINUTE_MS);
        let sent = Vec::from_iter((0..10).flat_map(|_| client.step()));
        assert_eq!(sent.len(), 1, "fare {fare}");
        client.certify(sent[0].id, 0);
        client.end(sent[0].id, End::Finished);
    }
}

/// After an outage every transfer is on a retry. Without this rule only a scout would rescue them, 1.25 s later.
#[test]
fn a_retry_that_a_liar_drops_is_overtaken_by_a_later_retry() {
    let (mut client, mut sent_at_ms) = (ByHand::new(0), [vec![], vec![]]);
    while sent_at_ms[0].len() < 3 {
        assert!(client.ms < 10_000, "it is never sent again");
        if let ms @ (0 | 300) = client.ms {
            client.hand_over(Kind::Submit, [ms as u32 / 300], 30_000);
        }
        for Sent { id, fares, .. } in client.step() {
            let [fare] = fares[..] else { panic!("the fares went together") };
            sent_at_ms[fare as usize].push(client.ms);
            match (fare, sent_at_ms[fare as usize].len()) {
                (_, 1) => client.refuse(id, 0, Code::InsufficientReserve),
                (0, _) => client.accept(id),
                _ => client.certify(id, 0),
            }
        }
    }
    assert!(sent_at_ms[0][2] < sent_at_ms[0][1] + 1000, "{sent_at_ms:?}");
}

#[test]
fn a_look_up_comes_back_to_a_node_that_failed_if_no_other_keeps_the_block() {
    for (seed, is_paused) in (0..8).zip([false, true].into_iter().cycle()) {
        let mut client = ByHand::new(seed);
        client.hand_over(Kind::LookUp, [0], 0);
        let mut has_failed = false;
        while !client.submitter.is_idle() {
            assert!(client.ms < 20_000, "node 3 is never asked again, with seed {seed}");
            for Sent { id, node, .. } in client.step() {
                if node != 3 {
                    client.refuse(id, 0, Code::Pruned);
                } else if std::mem::replace(&mut has_failed, true) {
                    client.certify(id, 0);
                } else if !is_paused {
                    client.end(id, End::Unreachable);
                }
            }
        }
    }
}

/// The client's one address is a balancer. Until it notices, it deals some requests to a paused node, which
/// never answers them.
#[test]
fn requests_that_a_paused_node_holds_behind_a_balancer_stop_no_others() {
    // How many fares come at once, how often, one request in how many is held, and how long a fare may wait
    // once none is. A whole window that is held looks like a slow link at first.
    for (burst, period_ms, one_in, wait_ms) in
        [(1, 60, 4, 4000), (1, 60, 1, 4000), (1024, 4000, 4, 10_000)]
    {
        let (mut client, mut requests) = (ByHand::knowing(1, 4, 0), 0);
        let (mut fares, mut unpaid) = (0, std::collections::BTreeMap::new());
        while client.ms < 20_000 {
            if client.ms.is_multiple_of(period_ms) {
                client.hand_over(Kind::Submit, fares..fares + burst, MINUTE_MS);
                unpaid.extend((fares..fares + burst).map(|fare| (fare, client.ms)));
                fares += burst;
            }
            for Sent { id, fares, .. } in client.step() {
                requests += 1;
                if client.ms < 5000 && (requests - 1) % one_in == 0 {
                    continue;
                }
                for (row, fare) in (0..).zip(fares) {
                    client.certify(id, row);
                    unpaid.remove(&fare);
                }
                client.end(id, End::Finished);
            }
            let oldest = unpaid.values().next().copied().unwrap_or(client.ms);
            assert!(client.ms < oldest.max(5000) + wait_ms, "{burst}, {one_in}: since {oldest} ms");
        }
    }
}
