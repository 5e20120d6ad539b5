//! Keys that are kept outside the program, and whose signers are slow, hang or fail.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use tokio::sync::Semaphore;
use tollway_client::{Key, OrderOutcome, SigningError, Update};
use tollway_protocol::{AccountId, Amount, Order, Payee, SecretKey, Signature};

use crate::{
    chain::SEED,
    server::{PLENTY, Script, Stage},
};

fn fare(stage: &Stage, id: usize, from: u32) -> Order {
    let (placed_at, to) = (stage.world().chain.tip().time, Payee::Account(AccountId(0)));
    Order::new(&id.to_string(), placed_at, AccountId(from), to, Amount(1)).unwrap()
}

fn sign(secret: &SecretKey, framed: &[u8]) -> Signature {
    let (namespace, message) = framed[1..].split_at(framed[0].into());
    secret.sign(namespace, message)
}

/// It takes a permit for each message.
fn rationed(account: u32, permits: &Arc<Semaphore>) -> Key {
    let (secret, permits) = (SEED.account_key(AccountId(account)), permits.clone());
    Key::outside(secret.public(), move |messages| {
        let (secret, permits) = (secret.clone(), permits.clone());
        async move {
            permits.acquire_many(messages.len() as u32).await?.forget();
            Ok(messages.iter().map(|message| sign(&secret, message)).collect())
        }
    })
}

#[tokio::test]
async fn a_signer_that_hangs_holds_up_no_other_key_of_its_call() {
    let stage = Stage::new(&[Script::Honest; 4]).await;
    let [none, plenty] = [0, 100].map(|permits| Arc::new(Semaphore::new(permits)));
    let keys = [rationed(1, &none), rationed(2, &plenty), SEED.account_key(AccountId(3)).into()];
    let orders = (1..).zip(keys).map(|(from, key)| (fare(&stage, 0, from), key)).collect();
    let (mut updates, mut heard) = (stage.client().pay_each_with(orders, None, PLENTY), vec![]);
    while heard.len() < 2 {
        heard.extend(updates.next().await.unwrap());
    }
    let is_paid = |update: &_| matches!(update, Update::Done(OrderOutcome::Paid(_)));
    assert!(heard.iter().all(|(index, update)| *index > 0 && is_paid(update)), "{heard:?}");
}

#[tokio::test]
async fn a_slow_signers_first_rows_are_paid_before_it_has_signed_the_last() {
    let (stage, permits) = (Stage::new(&[Script::Honest; 4]).await, Arc::new(Semaphore::new(100)));
    let key = rationed(1, &permits);
    let orders = (0..400).map(|id| (fare(&stage, id, 1), key.clone())).collect();
    let mut updates = stage.client().pay_each_with(orders, None, PLENTY);
    let first = updates.next().await.unwrap().remove(0);
    assert!(matches!(first, (..100, Update::Done(OrderOutcome::Paid(_)))), "{first:?}");
    permits.add_permits(10_000);
    assert!(updates.outcomes().await.iter().all(|it| matches!(it, OrderOutcome::Paid(_))));
}

#[tokio::test]
async fn a_signer_that_fails_is_not_called_for_the_rest_and_its_reason_outlasts_the_next_call() {
    let (stage, calls) = (Stage::new(&[Script::Honest; 4]).await, Arc::new(Mutex::new(0)));
    let counted = calls.clone();
    let key = Key::outside(SEED.account_key(AccountId(1)).public(), move |_| {
        *counted.lock().unwrap() += 1;
        let is_first = *counted.lock().unwrap() == 1;
        async move {
            if !is_first {
                std::future::pending::<()>().await;
            }
            Err("the PIN is wrong".into())
        }
    });
    let orders = (0..400).map(|id| (fare(&stage, id, 1), key.clone())).collect();
    let outcomes = stage.client().pay_each_with(orders, None, PLENTY).outcomes().await;
    assert_eq!(outcomes, vec![OrderOutcome::Unknown { last_refusal: None }; 400]);
    assert_eq!(*calls.lock().unwrap(), 1);

    let _next = stage.client().pay_each_with(vec![(fare(&stage, 0, 1), key.clone())], None, PLENTY);
    while *calls.lock().unwrap() < 2 {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    assert_eq!(key.last_failure(), Some(SigningError::Failed("the PIN is wrong".into())));
}
