//! A client in a process that has several runtimes, idles or forks.

use std::{
    io::{Read, Write},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use tokio::{
    net::{TcpListener, TcpStream},
    runtime::{Builder, Runtime},
};
use tollway_client::{Client, Outcome};
use tollway_protocol::{AccountId, Amount, Payee, SecretKey, Timestamp};

use crate::{
    chain::Chain,
    server::{PLENTY, Script::Honest, Stage},
};

#[test]
fn a_client_works_in_any_runtime_whether_its_earlier_ones_are_dropped_or_idle() {
    let nodes = Runtime::new().unwrap();
    let stage = nodes.block_on(Stage::new(&[Honest; 4]));
    for keeps_runtimes in [false, true] {
        let (client, mut idle) = (stage.client(), Vec::new());
        for _ in 0..3 {
            let runtime = Builder::new_current_thread().enable_all().build().unwrap();
            let errand = async {
                let outcomes = client.deliver(&stage.payments(1), PLENTY).await;
                let height = outcomes[0].position().expect("it is certified").height;
                client.balance(AccountId(1), Some(height), PLENTY).await.unwrap();
            };
            runtime.block_on(async { tokio::time::timeout(PLENTY, errand).await }).unwrap();
            idle.extend(keeps_runtimes.then_some(runtime));
        }
    }
}

/// Otherwise, once a router had forgotten them, a fare would wait 10 s at each of up to 100 connections.
#[tokio::test]
async fn an_idle_connection_is_pinged_and_dropped_if_a_router_has_forgotten_it() {
    let stage = Stage::new(&[Honest]).await;
    let router = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (direct, url) = (stage.client(), format!("http://{}", router.local_addr().unwrap()));
    let client = Client::new(direct.spec().clone(), [url]).unwrap();
    let asker = client.clone();
    let read = tokio::spawn(async move { asker.latest_block(PLENTY).await.unwrap() });
    let (mut front, _) = router.accept().await.unwrap();
    let node = direct.nodes()[0].url().trim_start_matches("http://");
    let mut back = TcpStream::connect(node).await.unwrap();
    tokio::select! {
        _ = tokio::io::copy_bidirectional(&mut front, &mut back) => panic!("it closed early"),
        read = read => assert!(read.is_ok()),
    }
    let mut lost = Vec::new();
    tokio::io::copy(&mut front, &mut lost).await.unwrap();
    const PING: [u8; 9] = [0, 0, 8, 6, 0, 0, 0, 0, 0];
    assert!(lost.windows(PING.len()).any(|bytes| bytes == PING));
}

#[test]
#[allow(unsafe_code)]
fn processes_that_are_forked_from_one_client_draw_different_ids_and_keys() {
    let client = Client::new(Arc::clone(&Chain::new(1).spec), ["http://127.0.0.1:1"]).unwrap();
    let draw = || {
        let transfer = client.new_transfer(AccountId(1), Payee::Account(AccountId(2)), Amount(1));
        (transfer.id.0, SecretKey::generate().public().0)
    };
    // Whatever is set up on first use is set up before the fork.
    draw();
    let (mut from_child, mut to_parent) = std::io::pipe().unwrap();
    // SAFETY: the child takes no lock that another thread could hold, and only writes and exits.
    let child = unsafe { libc::fork() };
    let (id, key) = draw();
    if child == 0 {
        _ = to_parent.write_all(&id).and_then(|()| to_parent.write_all(&key));
        // SAFETY: it ends the child without running the parent's destructors.
        unsafe { libc::_exit(0) };
    }
    drop(to_parent);
    let (mut childs_id, mut childs_key) = ([0; 16], [0; 32]);
    from_child.read_exact(&mut childs_id).unwrap();
    from_child.read_exact(&mut childs_key).unwrap();
    assert_ne!(id, childs_id);
    assert_ne!(key, childs_key);
}

#[test]
fn a_call_whose_runtime_is_dropped_still_gives_one_outcome_for_each_row() {
    let (reader, doomed) = (Runtime::new().unwrap(), Runtime::new().unwrap());
    let stage = reader.block_on(Stage::new(&[Honest; 4]));
    stage.world().unfunded.insert(AccountId(3));
    let transfers = vec![stage.payment(3, PLENTY), stage.payment(3, PLENTY)];
    let updates = {
        let _inside = doomed.enter();
        stage.client().deliver_each(transfers, PLENTY)
    };
    drop(doomed);
    let outcomes = reader.block_on(updates.outcomes());
    assert!(
        matches!(outcomes[..], [Outcome::Unknown { .. }, Outcome::Unknown { .. }]),
        "{outcomes:?}"
    );
}

#[test]
#[allow(unsafe_code)]
fn a_process_that_is_forked_while_another_thread_verifies_can_verify_too() {
    let mut chain = Chain::new(1);
    let signed = chain.payment(AccountId(1), Timestamp(0));
    chain.commit(Timestamp(0), vec![(vec![signed], vec![])]);
    let (certificate, spec) = (chain.certificate(chain.position(&signed).unwrap()), &*chain.spec);
    certificate.verify(spec).unwrap();
    let (block, is_over) = (chain.tip().hash(), AtomicBool::new(false));
    let verifies_in_child = |_| {
        // SAFETY: the child only verifies and exits, and `status` outlives the wait for it.
        unsafe {
            let (child, mut status) = (libc::fork(), 0);
            if child == 0 {
                libc::alarm(20);
                libc::_exit(certificate.verify(spec).is_err().into());
            }
            libc::waitpid(child, &raw mut status, 0) == child && status == 0
        }
    };
    std::thread::scope(|threads| {
        threads.spawn(|| {
            while !is_over.load(Relaxed) {
                std::hint::black_box(spec.newest_epoch().known_finalization(block));
            }
        });
        let all_verify = (0..100).all(verifies_in_child);
        is_over.store(true, Relaxed);
        assert!(all_verify, "a child hung");
    });
}
