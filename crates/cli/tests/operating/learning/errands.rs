//! The table's columns. Each command or call begins with nothing but genesis.

use std::time::SystemTime;

use tollway_client::{Canceller, OrderOutcome};
use tollway_protocol::{Amount, Order, Payee, SecretKey, Timestamp};
use tollway_rig::local::TIMEOUT;

use super::{RIDER, TILL, Till};
use crate::program::{BALANCE, UNKNOWN, by_order, exit_with, succeed};

pub fn run_commands(till: &Till) {
    let (root, now) = (till.root(), Timestamp::from(SystemTime::now()));
    let pay = "pay --from 1 --to 2 --amount 5 --key 1.key";
    till.run(&format!("{pay} --order fare --placed-at {now} --save order.json"));
    till.pay("pay --from 1 --leg 2:5 --leg 3:6 --key 1.key");
    let rows = format!("order,placed_at,from,to,amount\nfare-1,{now},1,2,5\nfare-2,{now},1,3,5\n");
    std::fs::write(root.join("orders.csv"), rows).unwrap();
    till.run("pay --batch orders.csv --total 10 --key 1.key");

    let hold = till.pay("hold --from 1 --to 2 --amount 50 --for 1h --key 1.key")["hold"].take();
    till.pay(&format!("capture --hold {} --amount 20 --key 2.key", hold.as_str().unwrap()));
    let tap = "tap --from 1 --to 2 --amount 5 --counter 1 --key 1.key --out tap.json";
    succeed(root, &till.offline(tap));
    till.pay("collect tap.json --key 2.key");

    let [owner, heir] = [(); 2].map(|()| SecretKey::generate().public());
    let open = format!("open --from 2 --owner {owner} --controller 2 --key 2.key");
    let card = till.pay(&open)["opened"].take();
    let replace = format!("replace-key --owner {heir}");
    for control in
        ["freeze --save saved.json", &replace, "unfreeze", "set-controller --controller 3"]
    {
        till.run(&format!("{control} --account {card} --by 2 --key 2.key"));
    }

    let mut files = vec!["saved.json".to_owned(), "order.json".to_owned()];
    for signer in ["", "--as-payee 2.key"] {
        let unfunded = by_order(&format!("pay --from 1 --to 2 --amount {BALANCE} --key 1.key"));
        exit_with(root, &till.online(&format!("{unfunded} --timeout 2s")), UNKNOWN, "");
        let cancel = till.run(&format!("{unfunded} --cancel {signer}"))["cancel"].take();
        files.push(cancel["file"].as_str().expect("it expired, and was not cancelled").into());
    }
    for file in files {
        let position = succeed(root, &till.offline(&format!("verify {file}")))["position"].take();
        assert_eq!(till.run(&format!("resolve {file}"))["position"], position);
    }
}

pub async fn make_calls(till: &Till) {
    let (rider_key, till_key) = (till.key(RIDER), till.key(TILL));
    let (now, to) = (Timestamp::from(SystemTime::now()), Payee::Account(TILL));
    let order = |id, amount| Order::new(id, now, RIDER, to, Amount(amount)).unwrap();

    let client = till.new_client();
    let named = client.key_to_name(RIDER, &rider_key, TIMEOUT).await.unwrap();
    let signed = client.new_transfer(RIDER, to.with_key(named), Amount(5));
    let signed = signed.sign(client.spec(), &rider_key);
    let outcome = client.deliver(&[signed], TIMEOUT).await.remove(0);
    assert!(outcome.position().is_some(), "{outcome:?}");
    let receipt = till.new_client().receipt(&signed, TIMEOUT).await.unwrap();
    assert_eq!(receipt.fee, signed.transfer.fee_limit);

    let outcome = till.new_client().pay(&order("paid", 5), &rider_key, TIMEOUT).await;
    assert!(matches!(outcome, OrderOutcome::Paid(_)), "{outcome:?}");

    let by_payee = Canceller::Payee(till_key.clone().into());
    let orders = [order("funded", 5), order("unfunded", BALANCE)];
    let orders = orders.map(|order| (order, rider_key.clone().into())).into();
    let updates = till.new_client().pay_each_or_cancel(orders, by_payee.clone(), TIMEOUT);
    let outcomes = updates.outcomes().await;
    assert!(
        matches!(outcomes[..], [OrderOutcome::Paid(_), OrderOutcome::Cancelled(_)]),
        "{outcomes:?}"
    );
    for (id, canceller) in [("by payer", Canceller::Payer), ("by payee", by_payee)] {
        let outcome = till.new_client().cancel(&order(id, 5), &rider_key, canceller, TIMEOUT).await;
        assert!(matches!(outcome, OrderOutcome::Cancelled(_)), "{outcome:?}");
    }

    let (client, cards) = (till.new_client(), [(SecretKey::generate().public(), Amount(5))]);
    let opened = client.open_accounts(("cards", now), (TILL, &till_key), &cards, TIMEOUT).await;
    assert!(opened.as_ref().unwrap()[0].account.is_some(), "{opened:?}");
}
