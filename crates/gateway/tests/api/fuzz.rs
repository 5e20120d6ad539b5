//! Damaged requests, sent to a real node, and its answers damaged on their way to a client.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use futures::{StreamExt, stream::iter};
use proptest::{
    strategy::{Strategy, ValueTree},
    test_runner::{TestRunner, contextualize_config},
};
use serde::de::DeserializeOwned;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy, sink},
    net::TcpStream,
    time::timeout,
};
use tollway_protocol::{SignedTransfer, api, encode, stream};

use crate::{
    edits::{apply, edits, repeatable},
    served::{Served, serve, unsigned},
    strangers::frame,
};

const INPUTS: u32 = 3000;

/// Damaged copies of `samples`, each of them in turn.
fn damaged(samples: &[Vec<u8>]) -> impl Iterator<Item = Vec<u8>> {
    let mut runner = TestRunner::new(contextualize_config(repeatable(INPUTS)));
    let (count, edits) = (runner.config().cases as usize, edits());
    samples.iter().cycle().take(count).cloned().map(move |mut input| {
        let edits = edits.new_tree(&mut runner).unwrap().current();
        edits.iter().for_each(|edit| apply(edit, &mut input));
        input
    })
}

/// A task that panics here ends only its connection, though it would end a real node.
fn count_panics() -> Arc<AtomicUsize> {
    let (count, report) = (Arc::new(AtomicUsize::new(0)), std::panic::take_hook());
    let counter = count.clone();
    std::panic::set_hook(Box::new(move |panic| {
        // Other tests may run in this process, and their own failures are not the node's.
        if !panic.location().is_some_and(|it| it.file().contains("tests/api")) {
            counter.fetch_add(1, Ordering::Relaxed);
        }
        report(panic);
    }));
    count
}

/// Sends each input on a connection of its own, which the node must close once the client has.
fn survives(inputs: impl FnOnce(&Served, SignedTransfer) -> Vec<Vec<u8>>) {
    let panics = count_panics();
    serve(async |served| {
        let paid = served.sign(unsigned(1, 2, 5));
        served.pay(paid).await;
        let exchange = async |input: Vec<u8>| {
            let mut socket = TcpStream::connect(served.address).await.unwrap();
            let _ = socket.write_all(&input).await;
            // The node drops the requests of a client that has gone, so they get a moment first.
            let _ = timeout(Duration::from_millis(100), socket.read_to_end(&mut Vec::new())).await;
            let _ = socket.shutdown().await;
            let _ = copy(&mut socket, &mut sink()).await;
            let input = input.escape_ascii();
            assert_eq!(panics.load(Ordering::Relaxed), 0, "a task panicked at about {input}");
        };
        iter(inputs(&served, paid)).for_each_concurrent(128, exchange).await;
        served.pay(served.sign(unsigned(3, 4, 5))).await;
    });
}

fn paths(paid: SignedTransfer) -> Vec<String> {
    let (id, expiry) = (paid.transfer.id, paid.transfer.expires_at.0);
    vec![
        "/v1/accounts/1?min_height=1&proof=true".into(),
        "/v1/blocks/1".into(),
        "/v1/blocks/1/transfers?start=0&limit=10".into(),
        "/v1/feed?height=1&index=0&limit=10".into(),
        format!("/v1/transfers/1/{id}?expires_at={expiry}"),
        "/v1/balances".into(),
    ]
}

fn json_body(served: &Served, paid: SignedTransfer) -> Vec<u8> {
    let transfers = [paid, served.sign(unsigned(5, 6, 7))].map(Into::into).into();
    serde_json::to_vec(&api::Submission { network: served.spec.id(), transfers }).unwrap()
}

fn post(path: &str, content_type: &str, body: &[u8]) -> Vec<u8> {
    let fields = format!("content-type: {content_type}\r\ncontent-length: {}", body.len());
    [format!("POST {path}?wait_ms=0 HTTP/1.1\r\n{fields}\r\n\r\n").as_bytes(), body].concat()
}

#[test]
fn damaged_http1_requests() {
    survives(|served, paid| {
        let fields = "x-forwarded-for: 1.2.3.4, [::1]:5\r\naccept: application/octet-stream";
        let get =
            |path| format!("GET {path} HTTP/1.1\r\n{fields}\r\n\r\nHEAD {path} HTTP/1.0\r\n\r\n");
        let mut samples: Vec<_> = paths(paid).into_iter().map(|it| get(it).into()).collect();
        let body = String::from_utf8(json_body(served, paid)).unwrap();
        let head =
            "POST /v1/transfers HTTP/1.1\r\nexpect: 100-continue\r\ntransfer-encoding: chunked";
        samples.push(
            format!("{head}\r\n\r\n{:x};a\r\n{body}\r\n0\r\na: b\r\n\r\n", body.len()).into(),
        );
        samples.push(post("/v1/certificates", "application/json", body.as_bytes()));
        damaged(&samples).collect()
    });
}

#[test]
fn damaged_http2_requests() {
    survives(|served, paid| {
        let path = |path: &str| [b"\x86\x44", &[path.len() as u8][..], path.as_bytes()].concat();
        let get = |it: String| {
            let head = [b"\x82", &path(&it)[..], b"\x40\x09forwarded\x0bfor=1.2.3.4"].concat();
            let padded = [b"\x02\0\0\0\0\x10", &head[..9], b"\0\0"].concat();
            let again = frame(1, 5, 3, b"\x3f\xe1\x1f\x82\x86\xbf\xbe");
            [frame(1, 0x29, 1, &padded), frame(9, 4, 1, &head[9..]), again].concat()
        };
        let mut samples: Vec<_> = paths(paid).into_iter().map(get).collect();
        let post = [
            frame(1, 4, 1, &[b"\x83", &path("/v1/transfers?wait_ms=0")[..]].concat()),
            frame(0, 0, 1, &json_body(served, paid)),
            frame(1, 5, 1, b"\x40\x01a\x81\x1f"),
        ];
        let others =
            [frame(6, 0, 0, &[7; 8]), frame(8, 0, 1, &[0, 0, 1, 0]), frame(3, 0, 1, &[0; 4])];
        samples.extend([post.concat(), [&post[0][..], &others.concat()].concat()]);
        for sample in &mut samples {
            sample.splice(..0, frame(4, 0, 0, &[0, 4, 0, 1, 0, 0]));
        }
        damaged(&samples)
            .map(|it| [b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", &it[..]].concat())
            .collect()
    });
}

#[test]
fn damaged_bodies() {
    survives(|served, paid| {
        let transfers = vec![paid, served.sign(unsigned(5, 6, 7))];
        let binary = encode(&stream::Submission { network: served.spec.id(), transfers });
        let mut requests = Vec::new();
        for (kind, body) in
            [("application/json", json_body(served, paid)), (stream::CONTENT_TYPE, binary)]
        {
            let paths = ["/v1/transfers", "/v1/certificates"].into_iter().cycle();
            requests
                .extend(damaged(&[body]).zip(paths).map(|(body, path)| post(path, kind, &body)));
        }
        requests
    });
}

#[test]
fn damaged_json_of_blocks_the_feed_and_statuses() {
    async fn decode_damaged<T: DeserializeOwned>(served: &Served, path: &str) {
        let valid = served.with_retries(served.get(path)).await.bytes().await.unwrap();
        serde_json::from_slice::<T>(&valid).unwrap();
        let samples = [valid.into()];
        let refused = damaged(&samples).filter(|it| serde_json::from_slice::<T>(it).is_err());
        assert!(refused.count() > 0, "{path} accepts anything");
    }
    serve(async |served| {
        let height = served.pay(served.sign(unsigned(1, 2, 5))).await.height.0;
        let block = format!("/v1/blocks/{height}");
        decode_damaged::<api::Block>(&served, &block).await;
        decode_damaged::<api::BlockTransfers>(&served, &format!("{block}/transfers")).await;
        decode_damaged::<api::FeedPage>(&served, &format!("/v1/feed?height={height}")).await;
        decode_damaged::<api::Status>(&served, "/v1/status").await;
        decode_damaged::<api::Activity>(&served, "/v1/activity").await;
    });
}
