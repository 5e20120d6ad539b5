//! Clients with no account cannot keep validators from voting, or end them.

use std::process::Command;

use anyhow::Result;
use tokio::{
    io::{AsyncWriteExt, copy, sink},
    net::TcpStream,
    task::JoinSet,
};
use tollway_rig::{
    funding::Funding,
    local::{LocalNetwork, Setup},
};

use crate::trial::Site;

fn api_address(network: &LocalNetwork, node: usize) -> String {
    network.probe(node).api().trim_start_matches("http://").trim_end_matches('/').into()
}

async fn until_ten_more_blocks(network: &LocalNetwork, node: usize) -> Result<()> {
    let goal = network.wait_for(node, |_| true).await?.ordered_height.plus(10);
    network.wait_for(node, |status| status.ordered_height >= goal).await?;
    network.ensure_alive()
}

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

/// Asks for the metrics over HTTP/2 as fast as the node takes requests, and takes no answer's body.
async fn flood(address: String) {
    let mut bytes = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec();
    bytes.extend(frame(4, 0, 0, &[0, 4, 0, 0, 0, 0]));
    let request = |number: u32| frame(1, 5, 2 * number + 1, b"\x82\x86\x04\x08/metrics");
    bytes.extend((0..32_768).flat_map(request));
    while let Ok(mut socket) = TcpStream::connect(&address).await {
        let ((mut reader, mut writer), mut nowhere) = (socket.split(), sink());
        let _ = tokio::join!(writer.write_all(&bytes), copy(&mut reader, &mut nowhere));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_flood_of_requests_to_half_of_the_validators_does_not_stop_the_chain() -> Result<()> {
    let site = Site::launch(&Setup::default(), &Funding::uniform(100, 1000)).await;
    let mut floods = JoinSet::new();
    for node in [0, 1].repeat(32) {
        floods.spawn(flood(api_address(&site.network, node)));
    }
    until_ten_more_blocks(&site.network, 3).await
}

/// How long a process's threads have run, in hundredths of a second: those that serve clients, and
/// those that run its other tasks, such as votes.
fn ticks(process_id: u32) -> [u64; 2] {
    let process = procfs::process::Process::new(process_id as i32).unwrap();
    let threads: Vec<_> = process.tasks().unwrap().flatten().flat_map(|it| it.stat()).collect();
    ["clients", "tokio"].map(|name| {
        threads.iter().filter(|it| it.comm.starts_with(name)).map(|it| it.utime + it.stime).sum()
    })
}

/// Whether a flood stops the chain depends on the machine. Where its work is done does not.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_flood_of_requests_is_not_served_on_the_threads_that_carry_votes() -> Result<()> {
    let setup = Setup { validators: 1, ..Setup::default() };
    let Site { network, .. } = &Site::launch(&setup, &Funding::uniform(100, 1000)).await;
    let process_id = network.process(0)?.id();
    let (before, mut floods) = (ticks(process_id), JoinSet::new());
    for _ in 0..4 {
        floods.spawn(flood(api_address(network, 0)));
    }
    let used = || [0, 1].map(|kind| ticks(process_id)[kind].saturating_sub(before[kind]));
    network.until("the flood is served", async || used().iter().sum::<u64>() >= 200).await?;
    let [clients, votes] = used();
    assert!(
        votes < clients,
        "the threads of votes ran for {votes} ticks, and clients' for {clients}"
    );
    until_ten_more_blocks(network, 0).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn idle_connections_leave_a_node_the_files_that_it_needs() -> Result<()> {
    const FILES: usize = 400;
    let setup = Setup { validators: 1, ..Setup::default() };
    let Site { network, .. } = &mut Site::launch(&setup, &Funding::uniform(100, 1000)).await;
    let (node, mut limited) = (network.command(0), Command::new("sh"));
    limited.args(["-c", &format!(r#"ulimit -n {FILES} && exec "$0" "$@""#)]);
    limited.arg(node.get_program()).args(node.get_args());
    network.kill(0);
    network.start_as(0, limited)?;
    network.wait_until_committing().await?;

    let mut idle = Vec::new();
    for _ in 0..FILES + 50 {
        let mut socket = TcpStream::connect(api_address(network, 0)).await?;
        let _ = socket.write_all(b"GET /nowhere HTTP/1.1\r\n\r\n").await;
        idle.push(socket);
    }
    until_ten_more_blocks(network, 0).await
}
