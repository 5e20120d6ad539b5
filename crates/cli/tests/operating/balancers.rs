//! One faulty node must not hold up a client, behind a balancer or beside other nodes.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::{http::StatusCode, response::IntoResponse};
use tempfile::tempdir;
use tokio::net::{TcpListener, TcpStream};
use tollway_client::Client;
use tollway_protocol::{Height, Position};
use tollway_rig::local::{LocalNetwork, TIMEOUT};

use crate::{
    gateway,
    program::{running_network, succeed},
    traffic,
};

fn client_of(network: &LocalNetwork, urls: &[String]) -> Client {
    Client::new(network.folder().spec().unwrap().into(), urls).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_leaves_a_node_that_is_cut_off_behind_a_balancer_of_connections() {
    let root = tempdir().unwrap();
    let network = running_network(root.path(), "").await;
    let problem = tollway_protocol::api::Problem::new(tollway_protocol::Code::NotReady, 0);
    let problem = (StatusCode::SERVICE_UNAVAILABLE, serde_json::to_string(&problem).unwrap());
    let cut_off =
        gateway::serve(move |_| std::future::ready(problem.clone().into_response())).await;

    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let balancer = format!("http://{}", listener.local_addr().unwrap());
    let (sound, is_marked_down) =
        (network.folder().api(0).to_owned(), Arc::new(AtomicBool::new(false)));
    let mark = is_marked_down.clone();
    tokio::spawn(async move {
        while let Ok((mut caller, _)) = listener.accept().await {
            let node = if is_marked_down.load(Relaxed) { &sound } else { &cut_off };
            let mut node = TcpStream::connect(node.trim_start_matches("http://")).await.unwrap();
            tokio::spawn(
                async move { tokio::io::copy_bidirectional(&mut caller, &mut node).await },
            );
        }
    });
    let [payer, reader] = [(); 2].map(|()| client_of(&network, std::slice::from_ref(&balancer)));
    for client in [&payer, &reader] {
        client.nodes()[0].ready().await.unwrap_err();
    }
    mark.store(true, Relaxed);
    traffic::send(network.folder(), &payer, 5).await;
    reader.latest_block(TIMEOUT).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_gives_short_pages_does_not_keep_a_reader() {
    const TRANSFERS: usize = 200;
    let root = tempdir().unwrap();
    let network = running_network(root.path(), "").await;
    let payer = traffic::client(network.folder(), 0..4);
    let ledger = traffic::send(network.folder(), &payer, TRANSFERS as u32).await;
    let last = ledger.keys().last().unwrap().height;
    network.wait_for(0, |status| status.executed_height > last.plus(5)).await.unwrap();

    let (node, short_pages) = (network.folder().api(0).to_owned(), Arc::new(AtomicUsize::new(0)));
    let (other, counted, seen) = (node.clone(), short_pages.clone(), short_pages.clone());
    let liar = gateway::serve(move |mut asked| {
        counted.fetch_add(1, Relaxed);
        asked.path = format!("{}&limit=1", asked.path.split("&limit=").next().unwrap());
        let node = node.clone();
        async move {
            tokio::time::sleep(Duration::from_millis(20)).await;
            asked.pass_to(&node).await
        }
    });
    // It is down until the reader has met the liar.
    let honest = gateway::serve(move |asked| {
        let (node, is_up) = (other.clone(), seen.load(Relaxed) > 0);
        async move {
            if is_up { asked.pass_to(&node).await } else { StatusCode::BAD_GATEWAY.into_response() }
        }
    });
    let reader = client_of(&network, &[liar.await, honest.await]);
    let (mut cursor, mut entries) = (Position { height: Height::GENESIS, index: 0 }, 0);
    while entries < TRANSFERS {
        let page = reader.entries(cursor, None, None, TIMEOUT).await.unwrap();
        (cursor, entries) = (page.next, entries + page.entries.len());
    }
    assert!(short_pages.load(Relaxed) < TRANSFERS / 2, "{short_pages:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_waits_out_a_proxy_that_limits_its_rate() {
    let root = tempdir().unwrap();
    let (root, network) = (root.path(), running_network(root.path(), "").await);
    let payer = traffic::client(network.folder(), 0..4);
    let last = traffic::send(network.folder(), &payer, 20).await.keys().last().unwrap().height;
    network.wait_for(0, |status| status.executed_height > last.plus(5)).await.unwrap();

    let (node, requests) = (network.folder().api(0).to_owned(), AtomicUsize::new(0));
    let proxy = gateway::serve(move |asked| {
        let (node, number) = (node.clone(), requests.fetch_add(1, Relaxed));
        async move {
            match number % 8 {
                0 | 2 => StatusCode::TOO_MANY_REQUESTS.into_response(),
                5 => StatusCode::SERVICE_UNAVAILABLE.into_response(),
                _ => asked.pass_to(&node).await,
            }
        }
    });
    let export = format!("export --node {} --out archive --through {last}", proxy.await);
    assert_eq!(succeed(root, &export)["transfers"], 20);
}
