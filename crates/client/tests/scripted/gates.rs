//! What a gate's call says by its deadline.

use std::time::Duration;

use tollway_client::{Canceller, Key, OrderOutcome, SigningError, Update};
use tollway_protocol::{AccountId, Amount, Code, Order, Payee};

use crate::{
    chain::SEED,
    server::{PLENTY, Script, Stage},
};

const RIDER: AccountId = AccountId(1);
const SOON: Duration = Duration::from_millis(200);
const UNKNOWN: Update<OrderOutcome> = Update::Done(OrderOutcome::Unknown { last_refusal: None });

fn fare(stage: &Stage, id: impl ToString) -> Order {
    let (placed_at, to) = (stage.world().chain.tip().time, Payee::Account(AccountId(2)));
    Order::new(&id.to_string(), placed_at, RIDER, to, Amount(250)).unwrap()
}

#[tokio::test]
async fn one_lying_gateway_turns_no_rider_away() {
    let liar = Script::Refuse(Code::InsufficientReserve, 0);
    let stage = Stage::new(&[liar, Script::Honest, Script::Honest, Script::Honest]).await;
    // Each new client begins with a gateway at random.
    for id in 0.. {
        let (client, key) = (stage.client(), SEED.account_key(RIDER));
        let answer =
            client.pay_within(&fare(&stage, id), key, Some(Canceller::Payer), PLENTY).await;
        assert!(matches!(answer, Update::Done(OrderOutcome::Paid(_))), "{answer:?}");
        if stage.world().submitted.iter().any(|&(node, _)| node == 0) {
            break;
        }
    }
    assert!(stage.world().submitted.iter().all(|(_, signed)| !signed.transfer.is_cancel()));
}

#[tokio::test]
async fn an_empty_card_is_declined_on_the_word_of_two_nodes() {
    let stage = Stage::new(&[Script::Honest; 4]).await;
    stage.world().unfunded.insert(RIDER);
    let order = fare(&stage, "fare");
    let answer = stage.client().pay_within(&order, SEED.account_key(RIDER), None, PLENTY).await;
    assert_eq!(answer, Update::Declined(Code::InsufficientReserve));
    let submitted = stage.world().submitted.clone();
    assert!(submitted.iter().any(|&(node, _)| node != submitted[0].0));
}

#[tokio::test]
async fn one_node_is_not_taken_for_two() {
    let liar = Script::Refuse(Code::InsufficientReserve, 0);
    let stage = Stage::new(&[liar, Script::Dead, Script::Dead, Script::Dead]).await;
    let (client, order) = (stage.client(), fare(&stage, "fare"));
    let is_asked_often = stage.until(|world| world.submitted.len() >= 4);
    tokio::select! {
        answer = client.pay_within(&order, SEED.account_key(RIDER), None, PLENTY) => panic!("{answer:?}"),
        () = is_asked_often => {}
    }
}

#[tokio::test]
async fn an_order_that_misses_its_deadline_is_paid_once_later() {
    let stage = Stage::new(&[Script::Paused; 4]).await;
    let (client, order, key) = (stage.client(), fare(&stage, "fare"), SEED.account_key(RIDER));
    assert_eq!(client.pay_within(&order, &key, None, SOON).await, UNKNOWN);
    stage.world().scripts.fill(Script::Honest);
    let paid = client.pay(&order, &key, PLENTY).await;
    assert!(matches!(paid, OrderOutcome::Paid(_)), "{paid:?}");
    assert_eq!(stage.client().pay_within(&order, &key, None, PLENTY).await, Update::Done(paid));
}

#[tokio::test]
async fn a_signer_that_never_answers_is_blamed_at_the_deadline() {
    let stage = Stage::new(&[Script::Honest; 4]).await;
    let key = Key::outside(SEED.account_key(RIDER).public(), |_| std::future::pending());
    let (client, order) = (stage.client(), fare(&stage, "fare"));
    assert_eq!(client.pay_within(&order, &key, None, SOON).await, UNKNOWN);
    assert_eq!(Update::Done(client.pay(&order, &key, SOON).await), UNKNOWN);
    assert_eq!(key.last_failure(), Some(SigningError::TimedOut));
    assert_eq!(stage.world().submitted, []);
}
