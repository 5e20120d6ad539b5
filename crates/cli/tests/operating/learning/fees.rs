//! The fee is proved, or heard from enough nodes, or else not learnt.

use std::time::Duration;

use axum::{http::StatusCode, response::IntoResponse};
use serde_json::{Map, Value};
use tollway_client::{Client, Outcome, Update};
use tollway_protocol::{Amount, Code, Payee, Transfer};
use tollway_rig::local::{LocalNetwork, TIMEOUT};

use super::{Condition::RisenFees, RIDER, TILL, Till, lying};
use crate::{
    gateway,
    program::{running_network, succeed},
};

/// Leaves out the proof that no epoch is left out.
async fn unproved(node: String) -> String {
    gateway::serve(move |asked| {
        let node = node.clone();
        async move {
            let is_changed = asked.path.starts_with("/v1/epochs");
            let answer = asked.pass_to(&node).await;
            if !is_changed {
                return answer;
            }
            let body = axum::body::to_bytes(answer.into_body(), usize::MAX).await.unwrap();
            let mut body: Map<_, _> = serde_json::from_slice(&body).unwrap();
            body.retain(|name, _| name == "epochs" || name == "latest");
            Value::Object(body).to_string().into_response()
        }
    })
    .await
}

/// The fee that a client with only genesis learns from these nodes.
async fn fee(network: &LocalNetwork, nodes: &[&str], limit: Duration) -> Option<Amount> {
    let client = Client::new(network.folder().spec().unwrap().at_genesis().into(), nodes).unwrap();
    client.learn_epochs(limit).await.ok()?;
    Some(client.new_transfer(RIDER, Payee::Account(TILL), Amount(5)).fee_limit)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_that_hears_only_a_liar_learns_no_fee_and_one_honest_node_is_enough() {
    for version in [3, 4] {
        let root = tempfile::tempdir().unwrap();
        let network = running_network(root.path(), &format!("--protocol-version {version}")).await;
        succeed(root.path(), "change --dir network --fee 3 --notice 500ms");
        let [honest, other, paused] = [0, 1, 2].map(|node| network.folder().api(node));
        let liar = lying(other.into()).await;
        let (bare, bare_liar) = (unproved(honest.into()).await, unproved(liar.clone()).await);
        let broken = gateway::serve(async |_| StatusCode::BAD_GATEWAY.into_response()).await;
        network.pause(2).unwrap();

        let misled = [
            vec![&*liar],
            vec![&liar, paused],
            vec![&bare],
            vec![&bare_liar],
            vec![&bare_liar, paused],
        ];
        let served = [
            vec![honest],
            vec![honest, paused],
            vec![honest, &broken],
            vec![&liar, honest, paused],
            vec![&bare_liar, honest, paused],
        ];
        let network = &network;
        let check = async |nodes: &Vec<&str>, limit, expected| {
            assert_eq!(fee(network, nodes, limit).await, expected, "version {version}: {nodes:?}");
        };
        for nodes in &served {
            check(nodes, TIMEOUT, Some(Amount(3))).await;
        }
        let misled = misled.iter().map(|nodes| check(nodes, Duration::from_secs(3), None));
        futures::future::join_all(misled).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transfer_that_missed_a_rise_is_declined_at_once_and_paid_once_with_the_new_fee() {
    let till = Till::new(&[RisenFees]).await;
    let (client, key) = (till.new_client(), till.key(RIDER));
    let (spec, low) = (client.spec(), client.new_transfer(RIDER, Payee::Account(TILL), Amount(5)));
    let mut first = client.deliver_each(vec![low.sign(spec, &key)], TIMEOUT);
    assert_eq!(first.next().await, Some(vec![(0, Update::Declined(Code::FeeRaised))]));

    let raised =
        Transfer { fee_limit: spec.fee_limit(&low.to, low.amount), ..low }.sign(spec, &key);
    assert!(client.deliver(&[raised], TIMEOUT).await[0].position().is_some());
    let outcomes = first.outcomes().await;
    assert!(
        matches!(&outcomes[..], [Outcome::Duplicate(it)] if it.signed == raised),
        "{outcomes:?}"
    );
}

/// `journal/bugs/bug-fee-on-one-word.md` says why it cannot.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "it was signed for the fee of genesis")]
async fn known_bug_a_new_client_that_has_asked_nothing_signs_for_the_fee_in_force() {
    let till = Till::new(&[RisenFees]).await;
    let transfer = till.new_client().new_transfer(RIDER, Payee::Account(TILL), Amount(5));
    assert!(transfer.fee_limit == Amount(3), "it was signed for the fee of genesis");
}
