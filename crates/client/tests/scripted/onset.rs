//! Whether the first request of an overload is hedged, in simulated time with blocks of 500 ms.

use std::{sync::Arc, time::Duration};

use tollway_client::{Answer, Policy, submitter::*};
use tollway_protocol::{AccountId, Amount, ChainSpec, Code, Question, Timestamp, stream::Refusal};

use crate::chain::Chain;

const ROWS: u32 = 40;
const END_MS: u64 = 10_000;

struct Case {
    /// How long the first node, and each of the others, says that its queue is.
    queue_ms: [u64; 2],
    /// How long the first request's transfers live.
    life_ms: u64,
    /// Whether each of the other requests loses a row to the backlog, for which there is never room.
    /// That row is older than all of the first request.
    has_backlog: bool,
}

/// A request goes to the next of four nodes every 120 ms, and every block certifies one row of each.
/// So the first is always being served, and always overtaken.
fn hedged_at_ms(Case { queue_ms, life_ms, has_backlog }: Case) -> Option<u64> {
    let mut chain = Chain::new(4);
    let signed = chain.payment(AccountId(1), Timestamp(0));
    chain.commit(Timestamp(0), vec![(vec![signed], vec![])]);
    let (position, mut genesis) = (chain.position(&signed).unwrap(), chain.spec.genesis().clone());
    genesis.rules.block_interval_ms = 500;
    let spec = Arc::new(ChainSpec::new(genesis).unwrap());
    let mut submitter = Submitter::new(spec, 4, &Policy::default(), 0);
    // The submitter checks no proof, so one serves for all.
    let certificate = Arc::new(chain.certificate(position));
    let certified = |row| {
        let (positions, certificate) = (vec![position], certificate.clone());
        Answer::Certified { rows: vec![row], positions, certificate }
    };

    let (mut requests, mut first_node) = (Vec::new(), None);
    for ms in (0..END_MS).step_by(20) {
        let now = Now { elapsed: Duration::from_millis(ms), clock: Timestamp(ms) };
        let transfer = |row: u32| {
            let (mut signed, is_older) = (signed, ms > 0 && row == 0);
            signed.transfer.expires_at =
                Timestamp(if is_older { life_ms - 1 } else { life_ms + ms });
            signed.transfer.amount = Amount(ms + 1);
            (0_u64, signed)
        };
        let order = Order {
            kind: Kind::Submit,
            question: Question::Absence,
            deadline: Duration::MAX,
            avoided: None,
        };
        submitter.submit(order, (0..ROWS).filter(|_| ms % 120 == 0).map(transfer));
        for &(sent_ms, id) in requests.iter().filter(|_| ms % 500 == 0) {
            submitter.on_answer(now, id, certified(1 + (ms - sent_ms) as u32 / 500));
        }
        submitter.poll(now);
        for action in Vec::from_iter(submitter.actions()) {
            let Action::Send { id, node, transfers, .. } = action else { continue };
            let (code, retry_after_ms) = (Code::Overloaded, 500);
            let stated_ms = queue_ms[usize::from(*first_node.get_or_insert(node) != node)];
            submitter.on_progress(now, id, Progress::QueueWait(Duration::from_millis(stated_ms)));
            if transfers.iter().all(|it| it.transfer.amount == Amount(ms + 1)) {
                let refusal =
                    (has_backlog && ms > 0).then_some(Refusal { row: 0, code, retry_after_ms });
                submitter.on_answer(now, id, Answer::Refused(Vec::from_iter(refusal)));
                requests.push((ms, id));
            } else if transfers.iter().any(|it| it.transfer.amount == Amount(1)) {
                return Some(ms);
            } else {
                submitter.on_end(now, id, End::Refused { code, retry_after_ms });
            }
        }
    }
    None
}

#[test]
fn a_request_is_left_with_a_node_for_as_long_as_most_queues_explain() {
    let idle = || Case { queue_ms: [0, 0], life_ms: 30_000, has_backlog: false };
    let cases = [
        ("its node alone is slow", idle(), Some(600..=620)),
        ("its node alone pleads a queue", Case { queue_ms: [4000, 0], ..idle() }, Some(600..=620)),
        ("the others have queues", Case { queue_ms: [0, 400], ..idle() }, Some(1400..=1420)),
        ("older transfers go first", Case { has_backlog: true, ..idle() }, None),
    ];
    for (name, case, expected) in cases {
        match (hedged_at_ms(case), expected) {
            (Some(ms), Some(expected)) => assert!(expected.contains(&ms), "{name}: at {ms} ms"),
            (found, expected) => assert_eq!((found, expected), (None, None), "{name}"),
        }
    }
}

#[test]
fn no_queue_keeps_a_transfer_at_one_node_for_more_than_half_of_its_life() {
    // It then takes its place in the backlog, which it leaves at the latest with four blocks to live.
    for (has_backlog, ms_max) in [(false, 4200), (true, 6200)] {
        let ms = hedged_at_ms(Case { queue_ms: [4000, 4000], life_ms: 8000, has_backlog });
        assert!(ms.is_some_and(|ms| (4000..=ms_max).contains(&ms)), "{ms:?}");
    }
}
