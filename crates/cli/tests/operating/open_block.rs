//! The commands for a disaster, on a chain that has stopped after some slices of a block.

use std::{fs, path::Path};

use serde_json::Value;
use tempfile::tempdir;
use tollway_daemon::Config;
use tollway_rig::{
    funding::Funding,
    local::{LocalNetwork, Setup},
};

use crate::program::{ACCOUNTS, BALANCE, REFUSED, UNKNOWN, eventually, exit_with, succeed};

const VALIDATOR: usize = 0;
const FOLLOWER: usize = 1;

fn sliced_network(root: &Path) -> LocalNetwork {
    let init_arguments = ["--followers", "1", "--snapshot-interval", "1h"].map(String::from).into();
    let setup =
        Setup { validators: 1, block_interval_ms: 1000, init_arguments, ..Setup::default() };
    LocalNetwork::init(root, &setup, &Funding::uniform(ACCOUNTS, BALANCE)).unwrap()
}

async fn status(network: &LocalNetwork) -> Value {
    eventually("the follower answers", async || {
        network.probe(FOLLOWER).json("/v1/status").await.ok()
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payment_in_an_open_block_outlasts_a_restore_is_exported_and_is_proved_to_be() {
    let folder = tempdir().unwrap();
    let (root, mut network) = (folder.path(), sliced_network(folder.path()));
    let (api, placed_at) =
        (network.folder().api(FOLLOWER), std::time::UNIX_EPOCH.elapsed().unwrap().as_millis());
    let pay = format!(
        "pay --dir network --node {api} --from 1 --to 2 --amount 5 --placed-at {placed_at}"
    );
    network.start(FOLLOWER).unwrap();
    // The block may be closed before the validator is killed.
    let mut orders = 0;
    let (position, open_slice) = loop {
        orders += 1;
        assert!(orders < 20, "no payment was left in an open block");
        network.start(VALIDATOR).unwrap();
        let position = succeed(root, &format!("{pay} --order fare-{orders}"))["position"].take();
        network.kill(VALIDATOR);
        let open_slice = status(&network).await["open_slice"].take();
        network.kill(FOLLOWER);
        let known = succeed(root, &format!("export-state --dir network/node-1 --out try-{orders}"));
        if known["committed_height"] == position["height"] && !known["open_slice"].is_null() {
            assert_eq!(known["open_slice"], open_slice["number"]);
            break (position, open_slice);
        }
        network.start(FOLLOWER).unwrap();
    };
    let height = position["height"].as_u64().unwrap();

    succeed(root, "backup saved --dir network/node-1");
    network.erase(FOLLOWER).unwrap();
    succeed(root, "restore saved --dir network/node-1");
    for (out, through, payments) in [("all", height, orders), ("short", height - 1, orders - 1)] {
        succeed(
            root,
            &format!("export-state --dir network/node-1 --out {out} --through {through}"),
        );
        let accounts = fs::read_to_string(root.join(out).join("accounts.csv")).unwrap();
        assert!(accounts.contains(&format!(",{},2\n", BALANCE + 5 * payments)), "{out}");
        let proof: Value = tollway_datadir::read_json(&root.join(out).join("proof.json")).unwrap();
        assert_eq!(proof["leaves_out_transfers"], out == "short");
    }
    exit_with(root, "verify --dir network all/proof.json", UNKNOWN, "no committed block carries");

    let ask =
        |order, export| format!("{pay} --order fare-{order} --in-export {export}/for-clients.json");
    let in_folder = format!("{} --old-node network/node-1", ask(orders, "all"));
    assert_eq!(succeed(root, &in_folder)["position"], position);
    network.start(FOLLOWER).unwrap();
    assert_eq!(status(&network).await["open_slice"], open_slice);
    assert_eq!(succeed(root, &ask(orders, "all"))["position"], position);
    exit_with(root, &ask(orders + 1, "all"), REFUSED, "not in blocks");
    exit_with(root, &ask(orders, "short"), REFUSED, "not in blocks");

    // Once its block is whole, a choice of a later one cannot name that slice.
    network.start(VALIDATOR).unwrap();
    network.wait_for(FOLLOWER, |status| status.ordered_height.0 > height).await.unwrap();
    [VALIDATOR, FOLLOWER].into_iter().for_each(|node| network.kill(node));
    let (dir, slice) = (network.folder().node_path(FOLLOWER), open_slice["hash"].as_str().unwrap());
    let (path, block, later) = (dir.join("node.toml"), "11".repeat(32), height + 99);
    let line = format!(
        "choice = {{ number = 1, height = {later}, hash = \"{block}\", slice = \"{slice}\" }}\n"
    );
    fs::write(&path, line + &fs::read_to_string(&path).unwrap()).unwrap();
    exit_with(root, "node --dir network/node-1", 1, "does not follow the chosen block");
}

#[test]
fn a_choice_keeps_its_slice_when_the_settings_are_written_again() {
    let folder = tempdir().unwrap();
    let dir = crate::program::network(folder.path(), "").folder().node_path(0);
    let (block, slice) = ("11".repeat(32), "22".repeat(32));
    let line =
        format!("choice = {{ number = 1, height = 9, hash = \"{block}\", slice = \"{slice}\" }}\n");
    let path = dir.join("node.toml");
    fs::write(&path, line.clone() + &fs::read_to_string(&path).unwrap()).unwrap();
    Config::read(&dir).unwrap().write(&dir).unwrap();
    assert!(fs::read_to_string(path).unwrap().contains(&line));
}
