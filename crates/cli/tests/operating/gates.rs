//! A gate's answers from real nodes: for blocked cards, after a rise in fees, and beside a node's false text.

use std::{
    fs,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, SystemTime},
};

use axum::{Json, http::StatusCode, response::IntoResponse};
use tempfile::tempdir;
use tollway_client::{Canceller, Client, OrderOutcome, Update};
use tollway_protocol::{
    AccountId, Amount, Code, Order, Payee, Reference, SecretKey, Tap, Timestamp,
    api::{EPOCH_HEADER, NEWEST_EPOCH_HEADER, Problem},
};
use tollway_rig::local::{LocalNetwork, TIMEOUT};

use crate::{
    gateway,
    program::{BALANCE, running_network, succeed, tollway},
};

const RIDER: AccountId = AccountId(1);
const GATE: AccountId = AccountId(2);

fn now() -> Timestamp {
    SystemTime::now().into()
}

/// One address for all nodes, which deals requests in turn, and counts the reads.
async fn balancer(network: &LocalNetwork, reads: Arc<AtomicUsize>) -> String {
    let (nodes, dealt) = (network.folder().apis(), AtomicUsize::new(0));
    gateway::serve(move |asked| {
        let node = nodes[dealt.fetch_add(1, Relaxed) % nodes.len()].clone();
        if !asked.path.starts_with("/v1/transfers?") {
            reads.fetch_add(1, Relaxed);
        }
        async move { asked.pass_to(&node).await }
    })
    .await
}

/// A gate has no time to read.
#[tokio::test(flavor = "multi_thread")]
async fn a_replaced_key_is_declined_with_no_read_and_its_heir_pays() {
    for privacy in ["", "--private"] {
        let root = tempdir().unwrap();
        let (network, heir) = (running_network(root.path(), privacy).await, SecretKey::generate());
        let replace = format!("replace-key --dir network --account 1 --owner {}", heir.public());
        let height = succeed(root.path(), &replace)["position"]["height"].as_u64().unwrap();
        for node in 0..4 {
            network.wait_for(node, |status| status.executed_height.0 > height + 5).await.unwrap();
        }
        let (spec, reads) =
            (Arc::new(network.folder().spec().unwrap()), Arc::<AtomicUsize>::default());
        let client = Client::new(spec.clone(), [balancer(&network, reads.clone()).await]).unwrap();
        let [stolen, gate] =
            [RIDER, GATE].map(|it| network.folder().seed().unwrap().account_key(it));
        let (amount, valid_until) = (Amount(5), now().plus(Duration::from_secs(3600)));
        let reference = Reference::default();
        let tap =
            Tap { card: RIDER, to: GATE, amount, counter: 1, valid_until, key: None, reference };
        let tapped = Order::new("tap", now(), GATE, tap.sign(&spec, &stolen).present(), amount);
        let fare = |id| Order::new(id, now(), RIDER, Payee::Account(GATE), amount).unwrap();

        for (order, key) in [(tapped.unwrap(), &gate), (fare("stolen"), &stolen)] {
            let answer = client.pay_within(&order, key, None, TIMEOUT).await;
            assert_eq!(
                (answer, reads.load(Relaxed)),
                (Update::Declined(Code::WrongKey), 0),
                "{privacy}"
            );
        }
        let answer =
            client.pay_within(&tapped.unwrap(), &gate, Some(Canceller::Payer), TIMEOUT).await;
        assert!(matches!(answer, Update::Done(OrderOutcome::Cancelled(_))), "{answer:?}");
        let answer = client.pay_within(&fare("heir"), &heir, None, TIMEOUT).await;
        assert!(matches!(answer, Update::Done(OrderOutcome::Paid(_))), "{answer:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gate_that_lists_only_followers_or_one_node_declines_an_empty_card() {
    let root = tempdir().unwrap();
    let mut network = running_network(root.path(), "--followers 3").await;
    let (spec, key) =
        (network.folder().spec().unwrap(), network.folder().seed().unwrap().account_key(RIDER));
    let client = Client::new(spec.into(), &network.folder().apis()[4..]).unwrap();
    for id in ["all up", "one down", "still down"] {
        let order =
            Order::new(id, now(), RIDER, Payee::Account(GATE), Amount(2 * BALANCE)).unwrap();
        let answer = client.pay_within(&order, &key, None, TIMEOUT).await;
        assert_eq!(answer, Update::Declined(Code::InsufficientReserve), "{id}");
        network.kill(6);
    }
    for node in [0, 4] {
        let client = Client::new(client.spec().clone(), [network.folder().api(node)]).unwrap();
        let order = Order::new("alone", now(), RIDER, Payee::Account(GATE), Amount(2 * BALANCE));
        let answer = client.pay_within(&order.unwrap(), &key, None, TIMEOUT).await;
        assert_eq!(answer, Update::Declined(Code::InsufficientReserve), "node {node} alone");
    }
}

/// Two addresses refuse every payment with no signature. The third passes all on to a real node.
async fn client_with_a_liar_listed_twice(network: &LocalNetwork) -> Client {
    let (mut urls, lies) = (Vec::new(), Arc::<AtomicUsize>::default());
    for is_liar in [true, true, false] {
        let (node, lies) = (network.folder().api(0).to_owned(), lies.clone());
        let answer = move |asked: gateway::Asked| {
            let (node, lies) = (node.clone(), lies.clone());
            async move {
                if is_liar && asked.path.starts_with("/v1/transfers?") {
                    lies.fetch_add(1, Relaxed);
                    return (StatusCode::FORBIDDEN, Json(Problem::new(Code::Frozen, 0)))
                        .into_response();
                }
                // The liar is always the quicker.
                while !is_liar && lies.load(Relaxed) < 10 {
                    tokio::time::sleep(Duration::from_millis(10)).await;
                }
                asked.pass_to(&node).await
            }
        };
        urls.push(gateway::serve(answer).await);
    }
    Client::new(network.folder().spec().unwrap().into(), urls).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_quick_liar_that_signs_nothing_under_two_names_declines_no_card_beside_an_honest_node() {
    let root = tempdir().unwrap();
    let network = running_network(root.path(), "").await;
    let key = network.folder().seed().unwrap().account_key(RIDER);
    for id in ["first", "second", "third"] {
        let client = client_with_a_liar_listed_twice(&network).await;
        let order = Order::new(id, now(), RIDER, Payee::Account(GATE), Amount(5)).unwrap();
        let answer = client.pay_within(&order, &key, None, TIMEOUT).await;
        assert!(matches!(answer, Update::Done(OrderOutcome::Paid(_))), "{answer:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_till_with_only_genesis_signs_again_for_a_new_fee_at_once_and_saves_it() {
    let folder = tempdir().unwrap();
    let root = folder.path();
    let network = running_network(root, "").await;
    fs::create_dir(root.join("till")).unwrap();
    fs::copy(root.join("network/genesis.json"), root.join("till/genesis.json")).unwrap();
    let key = network.folder().seed().unwrap().account_key(RIDER);
    tollway_datadir::secret_file::create(&root.join("1.key"), &key.seed()).unwrap();
    succeed(root, "change --dir network --fee 3 --notice 500ms");
    let nodes = network.folder().apis().join(",");
    let order = format!("--order fare --placed-at {} --deadline 1m", now());
    let pay = format!("pay --from 1 --to 2 --amount 5 --key 1.key {order} --node {nodes}");
    let paid = succeed(root, &format!("{pay} --genesis till/genesis.json"));
    assert_eq!(paid["fee_limit"], "3");
    assert!(root.join("till/epochs.json").exists(), "the next run would sign for the old fee");

    // Without the headers, only the refusal itself tells of the change.
    let node = network.folder().api(0).to_owned();
    let stripping = gateway::serve(move |asked| {
        let node = node.clone();
        async move {
            let mut answer = asked.pass_to(&node).await;
            answer.headers_mut().remove(EPOCH_HEADER);
            answer.headers_mut().remove(NEWEST_EPOCH_HEADER);
            answer
        }
    });
    let spec = network.folder().spec().unwrap().at_genesis();
    let client = Client::new(spec.into(), [stripping.await]).unwrap();
    let order = Order::new("later", now(), RIDER, Payee::Account(GATE), Amount(5)).unwrap();
    let answer = client.pay_within(&order, key, None, TIMEOUT).await;
    let Update::Done(OrderOutcome::Paid(payment)) = answer else { panic!("{answer:?}") };
    assert_eq!(payment.signed.transfer.expires_at, order.attempt(client.spec(), 0).expires_at);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_nodes_text_cannot_write_on_the_terminal() {
    let root = tempdir().unwrap();
    let _network = crate::program::network(root.path(), "");
    let liar = gateway::serve(async |_| {
        let detail = Some(format!("\x1b[2J\r\nPaid 250\u{202e}{}", "x".repeat(100_000)));
        let problem = Problem { detail, ..Problem::new(Code::Pruned, 0) };
        (StatusCode::GONE, Json(problem)).into_response()
    })
    .await;
    let balance = format!("balance 1 --dir network --timeout 2s --node {liar}");
    let mut said = String::new();
    while !said.contains("Paid 250") {
        said = String::from_utf8(tollway(root.path(), &balance).output().unwrap().stderr).unwrap();
    }
    assert!(said.contains(r"\u{1b}[2J\r\nPaid 250\u{202e}x") && said.len() < 5000, "{said:.200}");
}
