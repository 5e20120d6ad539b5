//! Commands wait for a node that is not ready yet.

use std::{collections::HashSet, sync::Mutex};

use axum::{http::StatusCode, response::IntoResponse};
use tollway_protocol::{Code, api::Problem};

use crate::{
    gateway,
    program::{running_network, succeed},
};

/// A gateway that refuses the first request for each path that begins with `prefix`.
async fn starting(node: &str, prefix: &'static str) -> String {
    let (node, seen) = (node.to_owned(), Mutex::new(HashSet::new()));
    gateway::serve(move |asked| {
        let is_early =
            asked.path.starts_with(prefix) && seen.lock().unwrap().insert(asked.path.clone());
        let node = node.clone();
        async move {
            if is_early {
                let problem = axum::Json(Problem::new(Code::NotReady, 0));
                return (StatusCode::SERVICE_UNAVAILABLE, problem).into_response();
            }
            asked.pass_to(&node).await
        }
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payment_is_proved_with_its_receipt_though_the_node_that_has_it_is_not_ready_at_first() {
    let root = tempfile::tempdir().unwrap();
    let (root, network) = (root.path(), running_network(root.path(), "--followers 1").await);
    let paid = succeed(root, "pay --dir network --from 1 --to 2 --amount 5");
    let (id, height) = (paid["id"].as_str().unwrap(), &paid["position"]["height"]);
    let follower = network.folder().api(4).to_owned();
    succeed(root, &format!("balance 1 --dir network --min-height {height} --node {follower}"));
    // As a validator does of an old payment.
    let other_id = id.replace(|_| true, "0");
    let (sought, node) = (id.to_owned(), network.folder().api(0).to_owned());
    let forgetful = gateway::serve(move |mut asked| {
        asked.path = asked.path.replace(&sought, &other_id);
        let node = node.clone();
        async move { asked.pass_to(&node).await }
    })
    .await;

    // Whichever node is asked first.
    for run in 0..8 {
        let nodes =
            format!("--node {forgetful} --node {}", starting(&follower, "/v1/transfers/").await);
        let proved = succeed(root, &format!("prove 1 --dir network --id {id} {nodes} --out {run}"));
        assert_eq!((&proved["position"], proved["fee"].as_str()), (&paid["position"], Some("1")));

        let nodes =
            format!("--node {forgetful} --node {}", starting(&follower, "/v1/transfers/").await);
        let report = succeed(root, &format!("transfer 1 {id} --dir network {nodes}"));
        assert_eq!(report["position"], paid["position"]);
    }
}
