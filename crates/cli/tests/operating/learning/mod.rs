//! Every command and call that signs or judges, from genesis alone, whatever the network has been through.

mod errands;
mod fees;
mod keys;
mod outages;

use std::{fs, path::Path, sync::Arc};

use axum::response::IntoResponse;
use serde_json::Value;
use tempfile::TempDir;
use tollway_client::Client;
use tollway_datadir::{read_json, secret_file};
use tollway_protocol::{
    AccountId, ChainSpec, SecretKey,
    api::{EPOCH_HEADER, NEWEST_EPOCH_HEADER},
};
use tollway_rig::local::LocalNetwork;

use self::Condition::*;
use crate::{
    gateway,
    program::{by_order, running_network, succeed},
};

const RIDER: AccountId = AccountId(1);
const TILL: AccountId = AccountId(2);

#[derive(Clone, Copy, PartialEq)]
enum Condition {
    ReplacedKeys,
    RisenFees,
    Handover,
    Private,
    /// One of three listed nodes hides every change and profile.
    LyingNode,
    /// One of three gives the epochs and accounts that it had at first.
    StaleNode,
    /// One of the two listed nodes.
    PausedNode,
    OneListedNode,
}

macro_rules! table {
    ($($name:ident: $conditions:expr;)*) => {$(
        #[tokio::test(flavor = "multi_thread")]
        async fn $name() {
            let till = Till::new(&$conditions).await;
            errands::run_commands(&till);
            errands::make_calls(&till).await;
        }
    )*};
}

table! {
    all_works_with_replaced_keys: [ReplacedKeys];
    all_works_after_a_rise_in_fees: [RisenFees];
    all_works_after_a_handover: [Handover];
    all_works_on_a_private_network: [ReplacedKeys, RisenFees, Handover, Private];
    all_works_beside_a_lying_node: [ReplacedKeys, RisenFees, LyingNode];
    all_works_beside_a_stale_node: [ReplacedKeys, RisenFees, StaleNode];
    all_works_beside_a_paused_node: [ReplacedKeys, RisenFees, PausedNode];
    all_works_through_one_node: [ReplacedKeys, RisenFees, OneListedNode];
}

/// A machine with genesis, some addresses, and the keys of [`RIDER`] and [`TILL`] in `1.key` and `2.key`.
struct Till {
    network: LocalNetwork,
    root: TempDir,
    nodes: Vec<String>,
}

impl Till {
    async fn new(conditions: &[Condition]) -> Self {
        let has = |condition| conditions.contains(&condition);
        let folder = tempfile::tempdir().unwrap();
        let root = folder.path();
        let network = running_network(root, if has(Private) { "--private" } else { "" }).await;
        fs::copy(root.join("network/genesis.json"), root.join("genesis.json")).unwrap();
        let mut nodes = Vec::from_iter((0..3).map(|node| network.folder().api(node).to_owned()));
        if has(LyingNode) {
            nodes[0] = lying(nodes[0].clone()).await;
        }
        if has(StaleNode) {
            nodes[0] = stale(nodes[0].clone()).await;
        }

        let mut replaced_at = 0;
        for account in [RIDER, TILL] {
            let mut key = network.folder().seed().unwrap().account_key(account);
            if has(ReplacedKeys) {
                key = SecretKey::generate();
                let owner = key.public();
                let replace =
                    format!("replace-key --dir network --account {account} --owner {owner}");
                replaced_at = succeed(root, &replace)["position"]["height"].as_u64().unwrap();
            }
            secret_file::create(&root.join(format!("{account}.key")), &key.seed()).unwrap();
        }
        if has(Handover) {
            succeed(root, "change --dir network --block-transfers-max 2048 --notice 500ms");
        }
        if has(RisenFees) {
            succeed(root, "change --dir network --fee 3 --opening-fee 300 --notice 500ms");
        }
        network.wait_for(0, |status| status.executed_height.0 > replaced_at + 5).await.unwrap();
        if has(PausedNode) {
            network.pause(1).unwrap();
            nodes.truncate(2);
        }
        if has(OneListedNode) {
            nodes.truncate(1);
        }
        Self { network, root: folder, nodes }
    }

    fn root(&self) -> &Path {
        self.root.path()
    }

    fn key(&self, account: AccountId) -> SecretKey {
        SecretKey::from_seed(
            secret_file::read(&self.root().join(format!("{account}.key"))).unwrap(),
        )
    }

    /// The command, with the epochs forgotten that earlier ones saved.
    fn offline(&self, command: &str) -> String {
        _ = fs::remove_file(self.root().join("epochs.json"));
        format!("{command} --genesis genesis.json")
    }

    fn online(&self, command: &str) -> String {
        format!("{} --node {}", self.offline(command), self.nodes.join(","))
    }

    #[track_caller]
    fn run(&self, command: &str) -> Value {
        succeed(self.root(), &self.online(command))
    }

    #[track_caller]
    fn pay(&self, command: &str) -> Value {
        self.run(&by_order(command))
    }

    fn new_client(&self) -> Client {
        let spec = ChainSpec::new(read_json(&self.root().join("genesis.json")).unwrap());
        Client::new(spec.unwrap().into(), &self.nodes).unwrap()
    }
}

async fn lying(node: String) -> String {
    gateway::serve(move |asked| {
        let node = node.clone();
        async move {
            let is_changed =
                ["/v1/epochs", "/v1/accounts/"].iter().any(|it| asked.path.starts_with(it));
            let mut answer = asked.pass_to(&node).await;
            answer.headers_mut().remove(EPOCH_HEADER);
            answer.headers_mut().remove(NEWEST_EPOCH_HEADER);
            if !is_changed || !answer.status().is_success() {
                return answer;
            }
            let body = axum::body::to_bytes(answer.into_body(), usize::MAX).await.unwrap();
            let mut body: serde_json::Map<_, _> = serde_json::from_slice(&body).unwrap();
            body.remove("profile");
            body.entry("epochs").and_modify(|epochs| *epochs = Value::Array(Vec::new()));
            Value::Object(body).to_string().into_response()
        }
    })
    .await
}

async fn stale(node: String) -> String {
    let mut old_answers = Vec::new();
    let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    for path in ["/v1/epochs", "/v1/accounts/1", "/v1/accounts/2"] {
        let answer = http.get(format!("{node}{path}")).send().await.unwrap();
        old_answers.push((path, (answer.status(), answer.text().await.unwrap())));
    }
    let old_answers = Arc::new(old_answers);
    gateway::serve(move |asked| {
        let (node, old_answers) = (node.clone(), old_answers.clone());
        async move {
            match old_answers.iter().find(|(path, _)| asked.path.split('?').next() == Some(path)) {
                Some((_, answer)) => answer.clone().into_response(),
                None => asked.pass_to(&node).await,
            }
        }
    })
    .await
}
