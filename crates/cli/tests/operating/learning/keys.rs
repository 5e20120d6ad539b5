//! Whether to name a key, where a read of the account does not settle that.

use std::{
    fs,
    time::{Duration, SystemTime},
};

use serde_json::{Value, json};
use tollway_client::{Client, OrderOutcome, Update};
use tollway_protocol::{Action, Amount, Code, Order, Payee, SecretKey};
use tollway_rig::{audit, local::TIMEOUT};

use super::{Condition::*, RIDER, TILL, Till};
use crate::program::{ACCOUNTS, BALANCE, eventually};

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

/// A hanging node has a first key named, as a replaced one always is.
#[tokio::test(flavor = "multi_thread")]
async fn a_plain_payment_is_exported_as_one_whether_or_not_it_names_its_key() {
    for condition in [PausedNode, ReplacedKeys] {
        let till = Till::new(&[condition]).await;
        let owner = SecretKey::generate().public();
        let (client, key, mut paid) = (till.new_client(), till.key(RIDER), Vec::new());
        let named = client.key_to_name(RIDER, &key, TIMEOUT).await.unwrap();
        for to in [Payee::Account(TILL), Action::open(owner, None, None).into()] {
            let plain = client.new_transfer(RIDER, to.with_key(named), Amount(77));
            let outcomes = client.deliver(&[plain.sign(client.spec(), &key)], TIMEOUT).await;
            paid.push(json!({ "position": outcomes[0].position().unwrap() }));
        }
        let noted = till.pay("pay --to 2 --amount 99 --reference trip --from 1 --key 1.key");
        let height = noted["position"]["height"].as_u64().unwrap();
        till.network.wait_for(0, |status| status.executed_height.0 >= height).await.unwrap();
        let out = till.root().join("export");
        till.network.export(0, &out).unwrap();

        let rows_of = |file: &str, paid: &Value| {
            let Value::Object(position) = &paid["position"] else { panic!("{paid}") };
            let start = format!("{},{},", position["height"], position["index"]);
            let text = fs::read_to_string(out.join(file)).unwrap();
            text.lines().filter(|row| row.starts_with(&start)).count()
        };
        let files = ["transfers.csv", "named-keys.csv", "actions.csv", "postings.csv"];
        for paid in &paid {
            assert_eq!(files.map(|file| rows_of(file, paid)), [1, 1, 0, 0], "{paid}");
        }
        assert_eq!(files.map(|file| rows_of(file, &noted)), [0, 0, 1, 1]);
        let ledger = audit::Ledger::read_export(&out).unwrap();
        let replayed = audit::replay(&ledger, client.spec(), &[BALANCE; ACCOUNTS as usize]);
        assert_eq!(replayed.kinds(), []);
    }
}
