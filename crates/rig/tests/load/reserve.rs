//! The reserve is exact both ways, with one sender's debits racing through every gateway.

use tollway_rig::{
    funding::Funding,
    local::Setup,
    trace::{Kind, Row, Terms},
};

use crate::trial::Trial;

const SERVICE: u32 = 1;
const RIDERS: u32 = 1000;
const TOP_UP: u64 = 250;

/// 4,000 a block, for more blocks than the reserve's window.
const DEBITS: u64 = 5 * 4000;
const DEBIT_INTERVAL_US: u64 = 500_000 / 4000;

/// How many debits were left out, and what the service then held.
async fn top_up_with(float: u64) -> (usize, u64) {
    let debit = |number: u64| Row {
        at_us: number * DEBIT_INTERVAL_US,
        terms: Terms::new(SERVICE, 2 + number as u32 % RIDERS, TOP_UP, 1),
        kind: Kind::Pay,
    };
    let funding = Funding::uniform(2 + RIDERS, 0).with(SERVICE, 1, float);
    let trial =
        Trial::run_oversubscribed(&Setup::default(), &funding, (0..DEBITS).map(debit)).await;
    let left_out = trial.answers.iter().filter(|(_, answer)| answer.outcome.position().is_none());
    (left_out.count(), trial.ledger.balances[SERVICE as usize])
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sender_funded_to_the_unit_gets_every_debit_committed() {
    assert_eq!(top_up_with(DEBITS * (TOP_UP + 1)).await, (0, 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn with_one_unit_less_exactly_one_debit_is_left_out() {
    assert_eq!(top_up_with(DEBITS * (TOP_UP + 1) - 1).await, (1, TOP_UP));
}
