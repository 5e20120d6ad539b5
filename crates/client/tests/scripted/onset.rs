//! Whether the first request of an overload is hedged, in simulated time with blocks of 500 ms.

use std::{sync::Arc, time::Duration};

use tollway_client::{Answer, Policy, submitter::*};
use tollway_protocol::{AccountId, Amount, ChainSpec, Code, Timestamp, stream::Refusal};

use crate::chain::Chain;

const ROWS: u32 = 40;
const END_MS: u64 = 10_000;

/// Four requests go to four nodes. The first is accepted whole. Each of the others loses its oldest
/// row to the backlog, for which there is never room. Then every block certifies one row of the
/// first until `first_until_ms`, and one of each other, until all their rest at `others_until_ms`.
fn hedged_at_ms(first_until_ms: u64, others_until_ms: u64) -> Option<u64> {
    let mut chain = Chain::new(4);
    let signed = chain.payment(AccountId(1), Timestamp(0));
    chain.commit(Timestamp(0), vec![(vec![signed], vec![])]);
    let (position, mut genesis) = (chain.position(&signed).unwrap(), chain.spec.genesis().clone());
    genesis.rules.block_interval_ms = 500;
    let spec = Arc::new(ChainSpec::new(genesis).unwrap());
    let mut submitter = Submitter::new(spec, 4, &Policy::default(), 0);
    // The submitter checks no proof, so one serves for all.
    let certificate = Arc::new(chain.certificate(position));
    let certified = |rows: Vec<_>| {
        let (positions, certificate) = (vec![position; rows.len()], certificate.clone());
        Answer::Certified { rows, positions, certificate }
    };

    let mut requests = Vec::new();
    for ms in (0..END_MS).step_by(20) {
        let now = Now { elapsed: Duration::from_millis(ms), clock: Timestamp(ms) };
        let is_new = requests.len() < 4;
        let transfer = |row: u32| {
            let (mut signed, expires_at) = (signed, Timestamp(30_000 + ms + u64::from(row.min(1))));
            (signed.transfer.amount, signed.transfer.expires_at) = (Amount(ms + 1), expires_at);
            (0_u64, signed)
        };
        let order = Order { kind: Kind::Submit, deadline: Duration::MAX, avoided: None };
        submitter.submit(order, (0..ROWS).filter(|_| is_new).map(transfer));
        for (number, &id) in requests.iter().enumerate().filter(|_| ms % 500 == 0) {
            let row = (ms / 500) as u32;
            if ms <= if number == 0 { first_until_ms } else { others_until_ms } {
                let is_last = number > 0 && ms == others_until_ms;
                let rows = row..if is_last { ROWS } else { row + 1 };
                submitter.on_answer(now, id, certified(rows.collect()));
            }
        }
        submitter.poll(now);
        for action in Vec::from_iter(submitter.actions()) {
            let Action::Send { id, transfers, .. } = action else { continue };
            let (code, retry_after_ms) = (Code::Overloaded, 500);
            if is_new {
                let refusal = (ms > 0).then_some(Refusal { row: 0, code, retry_after_ms });
                submitter.on_answer(now, id, Answer::Refused(Vec::from_iter(refusal)));
                requests.push(id);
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
fn a_request_is_left_with_a_node_that_works_through_it_no_slower_than_the_others() {
    let cases = [
        ("every node is slow", END_MS, END_MS, None),
        ("its node stops", 3000, END_MS, Some(3500..=4000)),
        ("its node alone stays slow", END_MS, 3000, Some(3000..=3100)),
        ("its node alone is slow", END_MS, 500, Some(1250..=1500)),
    ];
    for (case, first_until_ms, others_until_ms, expected) in cases {
        match (hedged_at_ms(first_until_ms, others_until_ms), expected) {
            (Some(ms), Some(expected)) => assert!(expected.contains(&ms), "{case}: at {ms} ms"),
            (found, expected) => assert_eq!((found, expected), (None, None), "{case}"),
        }
    }
}
