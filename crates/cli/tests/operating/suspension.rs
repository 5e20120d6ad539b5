//! A machine that is suspended, so that its monotonic clock stands still.

use std::{fs, os::unix::fs::FileExt, time::Instant};

use tempfile::tempdir;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use crate::program::{eventually, preload, running_network, succeed};

const FOLLOWER: usize = 4;

#[tokio::test]
async fn a_follower_that_wakes_ends_no_statement_without_the_payments_that_it_slept_through() {
    let root = tempdir().unwrap();
    let (root, mut network) = (root.path(), running_network(root.path(), "--followers 1").await);
    let (clock, mut slept_ns) = (fs::File::create(root.join("slept")).unwrap(), 0_i64);
    clock.set_len(8).unwrap();
    network.kill(FOLLOWER);
    let mut node = network.command(FOLLOWER);
    node.env("LD_PRELOAD", preload(root, "suspend")).env("SLEPT", root.join("slept"));
    network.start_as(FOLLOWER, node).unwrap();
    let address = network.folder().api(FOLLOWER).replace("http://", "");

    for payee in 2..5 {
        let path = format!("/v1/accounts/{payee}/statement");
        let page = async || network.probe(FOLLOWER).json::<serde_json::Value>(&path).await.ok();
        eventually("it gives statements", page).await;
        network.pause(FOLLOWER).unwrap();
        let through = network.folder().api(0);
        let paid = succeed(
            root,
            &format!("pay --dir network --node {through} --from 1 --to {payee} --amount 7"),
        );
        // Well after the signal, so that the clock is never put back.
        let began = Instant::now();
        let later = paid["position"]["height"].as_u64().unwrap() + 30;
        network.wait_for(0, |status| status.ordered_height.0 >= later).await.unwrap();

        let (mut waiting, mut answer) =
            (TcpStream::connect(&address).await.unwrap(), String::new());
        let request =
            format!("GET {path} HTTP/1.1\r\nhost: {address}\r\nconnection: close\r\n\r\n");
        waiting.write_all(request.as_bytes()).await.unwrap();
        slept_ns += began.elapsed().as_nanos() as i64;
        clock.write_all_at(&slept_ns.to_ne_bytes(), 0).unwrap();
        network.resume(FOLLOWER).unwrap();
        waiting.read_to_string(&mut answer).await.unwrap();
        assert!(answer.contains("not_ready") || answer.contains("credit"), "{answer}");
    }
}
