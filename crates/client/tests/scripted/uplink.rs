//! A backlog that is handed over at once, and the link that it has to cross.

use std::collections::{BTreeMap, BTreeSet};

use tollway_client::submitter::{End, Kind};
use tollway_protocol::Code;

use crate::by_hand::{ByHand, Sent};

const FARES: u32 = 20_000;

/// How long a node waits for the body of a request.
const RECEIVE_MS: u64 = 10_000;

/// When the last fare is certified, if the requests under way share a link of so many rows a second.
/// A silent node's requests take none of it.
fn done_at_ms(fares: u32, rows_per_second: f64, silent: Option<usize>) -> u64 {
    done_in_two_pieces_at_ms((fares, fares), rows_per_second, silent)
}

/// The `first` of the `fares` are handed over a step before the rest.
fn done_in_two_pieces_at_ms(
    (first, fares): (u32, u32),
    rows_per_second: f64,
    silent: Option<usize>,
) -> u64 {
    let (mut client, mut next_block) = (ByHand::new(0), Vec::new());
    let mut on_link: Vec<(Sent, f64, u64)> = Vec::new();
    client.hand_over(Kind::Submit, 0..first, 30_000);
    while !client.submitter.is_idle() {
        if client.ms == 20 {
            client.hand_over(Kind::Submit, first..fares, 30_000);
        }
        assert!(
            client.ms < 30_000,
            "fares expire at {rows_per_second} a second, with {silent:?} silent"
        );
        let now_ms = client.ms;
        let heard = client.step().into_iter().filter(|sent| Some(sent.node) != silent);
        on_link.extend(heard.map(|sent| (sent, 0.0, now_ms)));
        let share = rows_per_second / 50.0 / on_link.len() as f64;
        on_link.retain_mut(|(Sent { id, fares, .. }, carried, sent_ms)| {
            *carried += share;
            if *carried >= fares.len() as f64 {
                client.accept(*id);
                next_block.extend((0..fares.len() as u32).map(|row| (*id, row)));
            } else if now_ms >= *sent_ms + RECEIVE_MS {
                client.end(*id, End::Refused { code: Code::Malformed, retry_after_ms: 0 });
            } else {
                return true;
            }
            false
        });
        if client.ms.is_multiple_of(500) {
            next_block.drain(..).for_each(|(id, row)| client.certify(id, row));
        }
    }
    client.ms
}

/// About 1 Mbit/s, which needs 18 s for them.
#[test]
fn a_backlog_crosses_a_slow_link_nearly_as_fast_as_the_link_allows() {
    for silent in [None, Some(0)] {
        let ms = done_at_ms(FARES, 1100.0, silent);
        assert!(ms <= 23_000, "{ms} ms with {silent:?} silent");
    }
}

/// From a fifth to a half of a megabit, each with 18 s of fares.
#[test]
fn a_backlog_crosses_a_link_that_cannot_carry_four_full_requests_before_nodes_give_up() {
    for rows_per_second in [220, 280, 550] {
        for silent in [None, Some(0)] {
            let ms = done_at_ms(18 * rows_per_second, rows_per_second.into(), silent);
            assert!(ms <= 25_000, "{ms} ms at {rows_per_second} a second, with {silent:?} silent");
        }
    }
}

/// From a tenth to a sixth of a megabit.
#[test]
fn a_backlog_crosses_a_link_that_takes_most_of_a_nodes_patience_over_the_least_window() {
    for rows_per_second in [110, 140, 180] {
        for silent in [None, Some(0)] {
            done_at_ms(18 * rows_per_second, rows_per_second.into(), silent);
        }
    }
}

#[test]
fn a_backlog_crosses_a_link_of_an_eighth_of_a_megabit_though_its_first_request_left_whole() {
    done_in_two_pieces_at_ms((1024, 18 * 140), 140.0, None);
}

#[test]
fn a_backlog_crosses_a_link_of_a_seventh_of_a_megabit_though_its_first_request_left_whole() {
    done_in_two_pieces_at_ms((1024, 20 * 160), 160.0, None);
}

#[test]
fn on_a_fast_link_a_backlog_makes_the_next_block_and_a_silent_node_holds_up_only_its_own_part() {
    assert_eq!(done_at_ms(FARES, 1e6, None), 500);
    assert!(done_at_ms(FARES, 1e6, Some(0)) <= 2000);
}

/// How long `count` transfers take to leave, if 100,000 of the other kind came `lead_ms` before them. Look-ups
/// are of expired fares. Nodes answer those after 4 s, and submissions after 200 ms.
fn leaving_ms(kind: Kind, count: u32, lead_ms: u64) -> u64 {
    const MANY: u32 = 100_000;
    const START_MS: u64 = 1_000_000;
    let other = if kind == Kind::Submit { Kind::LookUp } else { Kind::Submit };
    let expiry_ms = |kind| if kind == Kind::Submit { 2 * START_MS } else { 0 };
    let (mut client, mut answers, mut left) = (ByHand::new(0), BTreeMap::new(), BTreeSet::new());
    client.ms = START_MS;
    client.hand_over(other, 0..MANY, expiry_ms(other));
    while left.len() < count as usize && client.ms < START_MS + lead_ms + 30_000 {
        if client.ms == START_MS + lead_ms {
            client.hand_over(kind, MANY..MANY + count, expiry_ms(kind));
        }
        for Sent { id, fares, .. } in client.step() {
            let is_submission = (fares[0] >= MANY) == (kind == Kind::Submit);
            let at = client.ms + if is_submission { 200 } else { 4000 };
            answers.insert((at, id), fares.len() as u32);
            left.extend(fares.into_iter().filter(|&fare| fare >= MANY));
        }
        while let Some(answer) = answers.first_entry().filter(|it| it.key().0 <= client.ms) {
            let ((_, id), rows) = answer.remove_entry();
            (0..rows).for_each(|row| client.certify(id, row));
        }
    }
    client.ms - START_MS - lead_ms
}

#[test]
fn fares_that_can_still_be_paid_and_look_ups_of_expired_ones_do_not_hold_each_other_up() {
    let fares_ms = leaving_ms(Kind::Submit, FARES, 10_000);
    assert!(fares_ms <= 2000, "fares waited {fares_ms} ms");
    assert_eq!(leaving_ms(Kind::LookUp, 256, 100), 20);
}

/// The sizes of the requests in 100 ms, during which so many fares come each millisecond.
fn requests_for_a_stream(client: &mut ByHand, at_a_time: u32) -> Vec<usize> {
    let mut sizes = Vec::new();
    for first in (FARES..).step_by(at_a_time as usize).take(100) {
        client.hand_over(Kind::Submit, first..first + at_a_time, 30_000);
        for sent in client.step_by(1) {
            client.accept(sent.id);
            sizes.push(sent.fares.len());
        }
    }
    sizes
}

#[test]
fn new_fares_share_a_request_for_a_tick_only_while_the_nodes_are_full_and_wait_while_none_answers()
{
    let full = || {
        let mut client = ByHand::new(0);
        for fare in 0..3 {
            client.hand_over(Kind::Submit, [fare], 30_000);
            let id = client.step()[0].id;
            client.state_queue(id, 1000);
        }
        client
    };
    let slow = || {
        let mut client = ByHand::new(0);
        client.hand_over(Kind::Submit, 0..FARES, 30_000);
        client.step();
        client
    };
    assert_eq!(requests_for_a_stream(&mut ByHand::new(0), 1), [1; 100]);
    assert_eq!(requests_for_a_stream(&mut full(), 1), [21; 4]);
    assert_eq!(requests_for_a_stream(&mut full(), 50), [150; 33]);
    assert_eq!(requests_for_a_stream(&mut slow(), 50), [0; 0]);
}
