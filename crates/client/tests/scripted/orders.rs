//! Which attempts of an order the client signs, and on what proof.

use std::{
    collections::{BTreeSet, HashSet},
    sync::Arc,
    time::Duration,
};

use tollway_client::{Client, OrderOutcome, Outcome, Update};
use tollway_protocol::{AccountId, Amount, Code, Order, Payee, Timestamp, Transfer};

use crate::{
    chain::{Chain, SEED},
    server::{PLENTY, Script, Stage, World},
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

/// The vacancy of an attempt comes only when the next two have expired as well.
#[tokio::test]
async fn an_order_that_is_signed_elsewhere_is_paid_once_after_it_has_missed_attempts() {
    let stage = Stage::new(&[Script::Honest; 4]).await;
    let (order, key) = (order_of_age(&stage, 65), SEED.account_key(PAYER));
    let (listing, other) = (stage.client(), stage.client().as_sole_signer());
    let mut positions = Vec::new();
    for client in [&listing, &other] {
        for attempt in order.attempts(listing.spec()) {
            let signed = [attempt.sign(listing.spec(), &key)];
            match client.deliver(&signed, Duration::from_secs(20)).await.remove(0) {
                Outcome::Expired { .. } => continue,
                outcome => positions.push(outcome.position()),
            }
            break;
        }
    }
    let OrderOutcome::Paid(payment) = pay(&stage.client(), &order).await else { panic!() };
    assert_eq!(positions, [Some(payment.position); 2]);
}

#[tokio::test]
async fn only_a_listed_attempt_is_called_expired_before_its_vacancy() {
    let stage = Stage::new(&[Script::Honest; 4]).await;
    let (order, client) = (order_of_age(&stage, 31), stage.client());
    let (spec, key) = (client.spec(), SEED.account_key(PAYER));
    let listed = order.attempts(spec).next().unwrap();
    let unlisted = order.with_id("other").unwrap().attempt(spec, 0);
    let redated =
        Transfer { expires_at: listed.expires_at.plus(Duration::from_millis(1)), ..listed };
    let signed = [listed, unlisted, redated].map(|transfer| transfer.sign(spec, &key));
    let mut updates = client.deliver_each(signed.into(), PLENTY);
    let expired = Update::Done(Outcome::Expired { last_refusal: None });
    assert_eq!(updates.next().await, Some(vec![(0, expired)]));
    let later = stage.world().chain.tip().height.plus(10);
    tokio::select! {
        early = updates.next() => panic!("{early:?}"),
        () = stage.until(|world| world.chain.tip().height > later) => {}
    }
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

/// Each call has time for several attempts, and none for all.
#[tokio::test]
async fn calls_with_a_short_timeout_come_to_learn_that_an_order_has_expired() {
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

/// A new process has no memory to go by, so the number of rounds decides whether its timeout is enough.
#[tokio::test]
async fn attempts_that_a_block_shows_to_have_expired_are_sent_together() {
    let stage = Stage::new(&[Script::Honest; 4]).await;
    let (order, client) = (order_of_age(&stage, 310), stage.client());
    let OrderOutcome::Paid(payment) = pay(&client, &order).await else { panic!() };
    let attempts = Vec::from_iter(order.attempts(client.spec()));
    let world = stage.world();
    let first_node =
        |attempt| world.submitted.iter().find(|it| it.1.transfer == attempt).unwrap().0;
    assert!(attempts[1..10].iter().all(|&attempt| first_node(attempt) == first_node(attempts[1])));
    let paid = payment.signed.transfer.expires_at;
    assert!(world.submitted.iter().all(|(_, signed)| signed.transfer.expires_at <= paid));
}

/// Why a large batch that has fallen behind can expire: `journal/bugs/bug-late-orders-miss-every-attempt.md`.
#[tokio::test]
#[should_panic(expected = "its work grows as it waits")]
async fn known_bug_an_order_costs_no_more_for_each_attempt_that_it_has_missed() {
    let attempts_signed = async |age| {
        let stage = Stage::new(&[Script::Honest; 4]).await;
        let outcome = pay(&stage.client(), &order_of_age(&stage, age)).await;
        assert!(matches!(outcome, OrderOutcome::Paid(_)), "{outcome:?}");
        submitted_expiries(&stage).len()
    };
    let (late, later) = (attempts_signed(31).await, attempts_signed(451).await);
    assert!(later <= late, "its work grows as it waits: {late} attempts, and then {later}");
}

#[tokio::test]
async fn an_order_that_an_expired_attempt_paid_is_found_and_no_live_one_is_signed() {
    let stage =
        Stage::new(&[Script::ClaimExpired(0), Script::Honest, Script::Honest, Script::Honest])
            .await;
    let (order, client) = (order_of_age(&stage, 310), stage.client());
    let fifth = order.attempts(client.spec()).nth(4).unwrap();
    let fifth = fifth.sign(client.spec(), &SEED.account_key(PAYER));
    let time = stage.world().chain.tip().time;
    stage.world().chain.commit(time, vec![(vec![fifth], vec![])]);

    let OrderOutcome::Paid(payment) = pay(&client, &order).await else { panic!() };
    assert_eq!(payment.signed, fifth);
    let time = stage.world().chain.tip().time;
    assert!(submitted_expiries(&stage).iter().all(|&expiry| expiry < time));
}

#[tokio::test]
async fn an_unfunded_order_is_declined_for_now_and_holds_up_no_other() {
    let stage = Stage::new(&[Script::Honest; 4]).await;
    let (pauper, placed_at) = (AccountId(3), stage.world().chain.tip().time);
    stage.world().unfunded.insert(pauper);
    let order = |number: u32| {
        let from = if number == 0 { pauper } else { PAYER };
        let to = Payee::Account(AccountId(2));
        let order = Order::new(&number.to_string(), placed_at, from, to, Amount(1)).unwrap();
        (order, SEED.account_key(from).into())
    };
    let mut updates = stage.client().pay_each((0..50).map(order).collect(), PLENTY);
    let mut heard = Vec::new();
    while heard.len() < 50 {
        heard.extend(updates.next().await.unwrap());
    }
    heard.sort_by_key(|(index, _)| *index);
    assert_eq!(heard[0], (0, Update::Declined(Code::InsufficientReserve)));
    assert!(heard[1..].iter().all(|(_, it)| matches!(it, Update::Done(OrderOutcome::Paid(_)))));

    stage.world().unfunded.clear();
    assert!(matches!(updates.outcomes().await[..], [OrderOutcome::Paid(_)]));
}

/// If all sought their absences at once, each next attempt would have expired by its turn.
#[tokio::test(flavor = "multi_thread")]
async fn the_late_orders_of_a_large_batch_catch_up_in_turns_and_hold_up_no_fresh_one() {
    const LATE: usize = 20_000;
    // It answers at once, and gives no absence.
    let stage =
        Stage::on(Chain::with_lifetime(1, 2000), &[Script::OrderAndRefuse(Code::Expired)]).await;
    let late = order_of_age(&stage, 2);
    let placed_at = stage.world().chain.tip().time.plus(PLENTY);
    let fresh =
        Order::new("fresh", placed_at, PAYER, Payee::Account(AccountId(2)), Amount(1)).unwrap();
    let orders = (0..LATE).map(|number| late.with_id(&number.to_string()).unwrap()).chain([fresh]);
    let key = Arc::new(SEED.account_key(PAYER));
    let updates = stage.client().pay_each(orders.map(|it| (it, key.clone())).collect(), PLENTY);

    let submitted = |world: &World| -> HashSet<_> {
        world.submitted.iter().map(|(_, signed)| signed.transfer.id).collect()
    };
    stage.until(|world| submitted(world).contains(&fresh.transfer_id())).await;
    stage.until(|world| submitted(world).len() > LATE / 2).await;
    let later = stage.world().chain.tip().height.plus(20);
    stage.until(|world| world.chain.tip().height > later).await;
    let at_once = submitted(&stage.world()).len();
    assert!(at_once < LATE * 3 / 4, "{at_once} went at once");

    stage.world().scripts[0] = Script::Honest;
    // Each gets its turn, though a crowded machine may take longer than the orders live.
    let has_ended =
        |it: &OrderOutcome| matches!(it, OrderOutcome::Paid(_) | OrderOutcome::Expired { .. });
    assert!(updates.outcomes().await.iter().all(has_ended));
}
