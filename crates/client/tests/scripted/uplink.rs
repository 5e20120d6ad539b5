//! A backlog that is handed over at once, and the link that it has to cross.

use tollway_client::submitter::{End, Kind};
use tollway_protocol::Code;

use crate::by_hand::{ByHand, Sent};

const FARES: u32 = 20_000;

/// How long a node waits for the body of a request.
const RECEIVE_MS: u64 = 10_000;

/// When the last fare is certified, if the requests under way share a link of so many rows a second.
/// A silent node's requests take none of it.
fn done_at_ms(fares: u32, rows_per_second: f64, silent: Option<usize>) -> u64 {
    let (mut client, mut next_block) = (ByHand::new(0), Vec::new());
    let mut on_link: Vec<(Sent, f64, u64)> = Vec::new();
    client.hand_over(Kind::Submit, 0..fares, 30_000);
    while !client.submitter.is_idle() {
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
fn on_a_fast_link_a_backlog_makes_the_next_block_and_a_silent_node_holds_up_only_its_own_part() {
    assert_eq!(done_at_ms(FARES, 1e6, None), 500);
    assert!(done_at_ms(FARES, 1e6, Some(0)) <= 2000);
}
