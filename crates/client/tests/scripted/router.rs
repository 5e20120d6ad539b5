//! A router that restarts. What is sent on the connections that it had is lost, and nobody is told.

use std::{future::pending, time::Duration};

use futures::future::join_all;
use tokio::{
    net::{TcpListener, TcpStream},
    sync::watch,
};
use tollway_client::Client;

use crate::server::{PLENTY, Script::Honest, Stage};

const LIFE: Duration = Duration::from_secs(30);

/// Returns the address by which a client reaches `node` through the router.
async fn route_to(node: String, restarts: watch::Sender<()>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        loop {
            let (mut front, _) = listener.accept().await.unwrap();
            let mut back = TcpStream::connect(node.trim_start_matches("http://")).await.unwrap();
            let mut restarts = restarts.subscribe();
            tokio::spawn(async move {
                tokio::select! {
                    _ = tokio::io::copy_bidirectional(&mut front, &mut back) => {}
                    _ = restarts.changed() => {
                        drop(back);
                        pending().await
                    }
                }
            });
        }
    });
    url
}

async fn pay_after_a_restart(nodes: usize) {
    for rest in [0, 6].map(Duration::from_secs) {
        let (stage, restarts) = (Stage::new(&vec![Honest; nodes]).await, watch::Sender::new(()));
        let direct = stage.client();
        let routes = direct.nodes().iter().map(|it| route_to(it.url().into(), restarts.clone()));
        let client = Client::new(direct.spec().clone(), join_all(routes).await).unwrap();
        client.deliver(&stage.payments(64), LIFE).await;
        // Whatever the answer, it makes a connection, unless a crowded machine has let the read time out.
        let connect_to_all = async {
            loop {
                join_all(client.nodes().iter().map(|node| node.status())).await;
                if restarts.receiver_count() >= nodes {
                    return;
                }
            }
        };
        tokio::time::timeout(PLENTY, connect_to_all).await.expect("it connects to every node");

        restarts.send(()).unwrap();
        tokio::time::sleep(rest).await;
        let outcomes = client.deliver(&[stage.payment(1, LIFE)], LIFE).await;
        assert!(outcomes[0].position().is_some(), "after {rest:?}: {outcomes:?}");
    }
}

#[tokio::test]
async fn a_fare_is_paid_among_4_nodes_after_a_router_has_forgotten_the_idle_connections() {
    pay_after_a_restart(4).await;
}

#[tokio::test]
async fn a_fare_is_paid_among_31_nodes_after_a_router_has_forgotten_the_idle_connections() {
    pay_after_a_restart(31).await;
}

#[tokio::test]
async fn a_fare_is_paid_among_100_nodes_after_a_router_has_forgotten_the_idle_connections() {
    pay_after_a_restart(100).await;
}
