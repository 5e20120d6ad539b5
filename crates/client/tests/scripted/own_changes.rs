//! An account's own changes, which a block of version 6 may put before its controller's earlier ones.

use std::sync::Arc;

use axum::{
    Router,
    http::{StatusCode, Uri},
};
use tokio::{net::TcpListener, sync::mpsc};
use tollway_client::Client;
use tollway_protocol::{AccountId, Action, Amount, ChainSpec, Payee, Version};

use crate::{
    chain::{Chain, SEED},
    server::PLENTY,
};

#[tokio::test]
async fn at_version_6_an_own_freeze_is_sent_only_after_asking_for_the_open_blocks_close() {
    let (card, shop) = (AccountId(1), AccountId(2));
    let freeze = Payee::from(Action::Freeze { account: card });
    for (version, to, amount, expected) in [
        (Version::SLICES, freeze, 0, "/v1/freshness"),
        (Version::SLICES, Payee::Account(shop), 1, "/v1/transfers"),
        (Version::IN_ORDER, freeze, 0, "/v1/transfers"),
    ] {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let (asked, mut requests) = mpsc::unbounded_channel();
        let note = async move |uri: Uri| {
            _ = asked.send(uri);
            StatusCode::SERVICE_UNAVAILABLE
        };
        tokio::spawn(axum::serve(listener, Router::new().fallback(note)).into_future());

        let mut genesis = Chain::new(4).spec.genesis().clone();
        genesis.rules.version = version;
        let client = Client::new(Arc::new(ChainSpec::new(genesis).unwrap()), [url]).unwrap();
        let transfer = client.new_transfer(card, to, Amount(amount));
        let signed = transfer.sign(client.spec(), &SEED.account_key(card));
        let _delivery = client.deliver_each(vec![signed], PLENTY);
        let first = loop {
            let uri = requests.recv().await.unwrap();
            if ["/v1/freshness", "/v1/transfers"].contains(&uri.path()) {
                break uri;
            }
        };
        assert_eq!(first.path(), expected, "at version {version}");
        assert!(!first.to_string().contains("slices=true"));
    }
}
