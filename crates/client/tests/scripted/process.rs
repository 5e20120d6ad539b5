//! A client in a process that has several runtimes, or that forks.

use std::{
    io::{Read, Write},
    sync::Arc,
};

use tokio::runtime::{Builder, Runtime};
use tollway_client::Client;
use tollway_protocol::{AccountId, Amount, Payee, SecretKey};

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
