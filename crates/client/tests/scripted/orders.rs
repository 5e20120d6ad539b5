//! Which attempts of an order the client signs, and on what proof.

use std::{collections::BTreeSet, time::Duration};

use tollway_client::{Client, OrderOutcome};
use tollway_protocol::{AccountId, Amount, Code, Order, Payee, Timestamp};

use crate::{
    chain::SEED,
    server::{PLENTY, Script, Stage},
};

const PAYER: AccountId = AccountId(1);

/// Each attempt lives for 30 s.
fn order_of_age(stage: &Stage, seconds: u64) -> Order {
    let placed_at = stage.world().chain.tip().time.minus(Duration::from_secs(seconds));
    Order::new("fare", placed_at, PAYER, Payee::Account(AccountId(2)), Amount(250)).unwrap()
}

async fn pay(client: &Client, order: &Order) -> OrderOutcome {
    client.pay(order, &SEED.account_key(PAYER), PLENTY).await
}

fn submitted_expiries(stage: &Stage) -> Vec<Timestamp> {
    let world = stage.world();
    let expiries = world.submitted.iter().map(|(_, signed)| signed.transfer.expires_at);
    BTreeSet::from_iter(expiries).into_iter().collect()
}

#[tokio::test]
async fn no_attempt_is_signed_after_the_one_that_paid() {
    let scripts = [Script::ClaimExpired(0), Script::Honest, Script::Honest, Script::Honest];
    let stage = Stage::new(&scripts).await;
    let (order, client) = (order_of_age(&stage, 61), stage.client());
    let first = pay(&client, &order).await;
    let OrderOutcome::Paid(payment) = &first else { panic!("{first:?}") };
    assert_eq!(pay(&stage.client(), &order).await, first);

    let expiries = order.attempts(client.spec()).map(|attempt| attempt.expires_at);
    let needed = Vec::from_iter(expiries.filter(|&at| at <= payment.signed.transfer.expires_at));
    assert!(needed.len() >= 3);
    assert_eq!(submitted_expiries(&stage), needed);
}

#[tokio::test]
async fn neither_the_clock_nor_a_liar_gets_the_second_attempt_signed() {
    for lie in [Script::ClaimExpired(0), Script::OrderAndRefuse(Code::Expired), Script::Censor] {
        let stage = Stage::new(&[lie, Script::Dead, Script::Dead, Script::Dead]).await;
        let (order, client) = (order_of_age(&stage, 61), stage.client_with_aliases(&[0; 4]));
        let key = SEED.account_key(PAYER);
        // On a crowded machine a call may end before it has reached the liar.
        while stage.world().submitted.is_empty() {
            let outcome = client.pay(&order, &key, Duration::from_secs(1)).await;
            assert!(matches!(outcome, OrderOutcome::Unknown { .. }), "{lie:?}: {outcome:?}");
        }
        let first = order.attempts(client.spec()).next().unwrap();
        assert_eq!(submitted_expiries(&stage), [first.expires_at], "{lie:?}");
    }
}

#[tokio::test]
async fn an_order_has_expired_once_every_attempt_is_proved_absent() {
    let stage = Stage::new(&[Script::Honest; 4]).await;
    let (order, client) = (order_of_age(&stage, 3 * 86_400), stage.client());
    assert_eq!(pay(&client, &order).await, OrderOutcome::Expired { last_refusal: None });
    let expiries = order.attempts(client.spec()).map(|attempt| attempt.expires_at);
    assert_eq!(submitted_expiries(&stage), Vec::from_iter(expiries));
}

/// Each call has time for several attempts, and none for all: `journal/bug-orders-start-over.md`.
#[tokio::test]
#[should_panic(expected = "every call starts over")]
async fn known_bug_calls_with_a_short_timeout_come_to_learn_that_an_order_has_expired() {
    let slow = Script::Tamper(|_| std::thread::sleep(Duration::from_millis(10)));
    let stage = Stage::new(&[slow; 4]).await;
    let (order, client) = (order_of_age(&stage, 86_400), stage.client());
    for _ in order.attempts(client.spec()) {
        match client.pay(&order, &SEED.account_key(PAYER), Duration::from_millis(200)).await {
            OrderOutcome::Unknown { .. } => {}
            OrderOutcome::Expired { .. } => return,
            wrong => panic!("{wrong:?}"),
        }
    }
    panic!("every call starts over");
}
