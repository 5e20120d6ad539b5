//! Whether to name a key, where a read of the account does not settle that.

use std::time::{Duration, SystemTime};

use tollway_client::{Client, OrderOutcome, Update};
use tollway_protocol::{Amount, Code, Order, Payee, SecretKey};
use tollway_rig::local::TIMEOUT;

use super::{Condition::*, RIDER, TILL, Till};
use crate::program::{BALANCE, eventually};

async fn an_open_order_hides_no_paid_one_whose_key_was_replaced(till: Till) {
    let (key, now) = (till.key(RIDER), SystemTime::now().into());
    let order = |id, amount| Order::new(id, now, RIDER, Payee::Account(TILL), Amount(amount));
    let [open, paid] = [order("open", BALANCE), order("paid", 5)].map(Result::unwrap);
    let payment = till.new_client().pay(&paid, &key, TIMEOUT).await;
    assert!(matches!(payment, OrderOutcome::Paid(_)), "{payment:?}");
    let owner = SecretKey::generate().public();
    let replaced = till.run(&format!("replace-key --account 1 --owner {owner} --key 1.key"));
    let counts_at = replaced["position"]["height"].as_u64().unwrap() + 5;
    for node in 0..3 {
        till.network.wait_for(node, |status| status.executed_height.0 > counts_at).await.unwrap();
    }

    let orders = [open, paid].map(|order| (order, key.clone().into())).into();
    let mut updates = till.new_client().pay_each(orders, Duration::from_secs(20));
    let outcome = loop {
        let of_paid = updates.next().await.unwrap().into_iter().find_map(|update| match update {
            (1, Update::Done(outcome)) => Some(outcome),
            _ => None,
        });
        if let Some(outcome) = of_paid {
            break outcome;
        }
    };
    assert!(matches!(outcome, OrderOutcome::Paid(_)), "{outcome:?}");

    // A key that the account never had is still refused for its signature.
    let stranger = [(open, SecretKey::generate().into())].into();
    let heard = till.new_client().pay_each(stranger, TIMEOUT).outcomes().await;
    let OrderOutcome::Unknown { last_refusal } = heard[0] else { panic!("{heard:?}") };
    assert_eq!(last_refusal, Some(Code::BadSignature));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_open_order_hides_no_paid_one_on_a_public_network() {
    an_open_order_hides_no_paid_one_whose_key_was_replaced(Till::new(&[ReplacedKeys]).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_open_order_hides_no_paid_one_on_a_private_network() {
    let till = Till::new(&[ReplacedKeys, Private]).await;
    an_open_order_hides_no_paid_one_whose_key_was_replaced(till).await;
}

/// Through the first two nodes.
async fn names_first_key(till: &Till) -> bool {
    let client = Client::new(till.new_client().spec().clone(), &till.nodes[..2]).unwrap();
    client.key_to_name(RIDER, &till.key(RIDER), TIMEOUT).await.unwrap().is_some()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_first_key_is_not_named_because_a_listed_node_is_down() {
    let mut till = Till::new(&[]).await;
    till.network.kill(1);
    // A key is named too if the node that is up takes seconds to answer.
    let is_plain = async || (!names_first_key(&till).await).then_some(());
    eventually("the key is not named", is_plain).await;
}

/// `journal/bugs/bug-first-key-named-beside-a-dead-node.md` says why it is.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "a plain payment would have terms")]
async fn known_bug_a_first_key_is_not_named_because_a_listed_node_hangs() {
    let till = Till::new(&[PausedNode]).await;
    assert!(!names_first_key(&till).await, "a plain payment would have terms");
}
