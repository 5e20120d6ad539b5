//! What protocol version 4 brings, to a new network and to one that is raised to it.

use std::thread;

use tempfile::tempdir;
use tollway_ledger::State;
use tollway_protocol::{Height, PublicKey};
use tollway_rig::local::TIMEOUT;

use crate::{
    program::{by_order, eventually, running_network, succeed},
    traffic,
};

#[tokio::test]
async fn a_new_network_hides_new_keys_and_frees_a_card_of_a_thiefs_holds() {
    hides_keys_and_frees_a_card(None).await;
}

#[tokio::test]
async fn so_does_one_that_is_raised_from_version_3() {
    hides_keys_and_frees_a_card(Some("--protocol-version 3")).await;
}

async fn hides_keys_and_frees_a_card(earlier: Option<&str>) {
    let root = tempdir().unwrap();
    let mut network = running_network(root.path(), earlier.unwrap_or_default()).await;
    let root = root.path();
    let run = |command: &str| succeed(root, &format!("{command} --dir network"));
    run("set-controller --account 5 --controller 1");
    let hold =
        |number| run(&format!("hold --from 5 --to 6 --amount 1 --for 49days --save {number}.json"));
    let first = hold(0)["position"].take();
    thread::scope(|scope| (1..16).for_each(|number| drop(scope.spawn(move || hold(number)))));
    if earlier.is_some() {
        let knows_all = async |node| {
            let peers = network.probe(node).full_status().await.ok()?.peers;
            peers.iter().all(|peer| peer.newest_protocol_version.is_some()).then_some(())
        };
        for node in 0..4 {
            eventually("it knows the others' versions", async || knows_all(node).await).await;
        }
        run("change --protocol-version 4");
        let is_raised = async || {
            network.probe(0).full_status().await.ok().filter(|it| it.protocol_version.0 == 4)
        };
        eventually("version 4 is in force", is_raised).await;
    }

    let key = succeed(root, "new-key --out new.key")["public_key"].take();
    let key: PublicKey = serde_json::from_value(key).unwrap();
    run(&format!("replace-key --account 5 --by 1 --owner {key}"));
    let opened = run(&format!("open --from 1 --owner {key}"))["position"]["height"].take();
    let (client, opened) =
        (traffic::client(network.folder(), 0..4), Height(opened.as_u64().unwrap()));
    let is_settled = async || {
        client.latest_block(TIMEOUT).await.ok().filter(|block| block.carried.height >= opened)
    };
    let state = eventually("the opening is settled", is_settled).await.carried;
    assert_ne!(state.keys_root, State::keys_root(&key.0));

    run(&by_order("hold --from 5 --to 2 --amount 900 --for 2h --key new.key"));
    run(&format!("capture --hold 5-6-{}-{} --amount 1", first["height"], first["index"]));
    network.terminate(0).await.unwrap();
    succeed(root, "export-state --dir network/node-0 --out last");
    run("verify last/proof.json");
}
