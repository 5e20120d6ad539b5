//! `export-state` counts every block that a node's folders prove, and no other.

use std::{
    fs,
    num::NonZeroU8,
    path::Path,
    process::{Command, Stdio},
};

use serde_json::Value;
use tempfile::tempdir;
use tollway_daemon::Config;
use tollway_datadir::read_json;
use tollway_node::Choice;
use tollway_protocol::{
    Finality, Height, Version,
    api::{self, Hex},
    encode,
};
use tollway_rig::{
    funding::Funding,
    local::{self, LocalNetwork, Setup},
};

use crate::{
    program::{
        ACCOUNTS, BALANCE, REFUSED, UNKNOWN, eventually, exit_with, fail, shell, succeed, tollway,
    },
    traffic,
};

const SEGMENT_HEIGHTS: u64 = 16;
const UNLINKED: &str = "nothing here links it to the `choice`";

/// Validators that save no snapshot, and the height of a payment that they have certified.
async fn after_a_payment(
    root: &Path,
    validators: usize,
    segment_heights: u64,
) -> (LocalNetwork, Height) {
    let setup = Setup { validators, ..Setup::default() };
    after_a_payment_to(root, setup, segment_heights).await
}

async fn after_a_payment_to(
    root: &Path,
    setup: Setup,
    segment_heights: u64,
) -> (LocalNetwork, Height) {
    let init_arguments = vec!["--snapshot-interval".into(), "1h".into()];
    let setup = Setup { block_interval_ms: 100, init_arguments, ..setup };
    let mut network =
        LocalNetwork::init(root, &setup, &Funding::uniform(ACCOUNTS, BALANCE)).unwrap();
    let rig = local::tollway().unwrap().with_file_name("tollway-rig");
    for node in 0..setup.validators {
        network.set_command(
            node,
            &rig,
            &["node", "--segment-heights", &segment_heights.to_string()],
        );
    }
    network.start_all().unwrap();
    network.wait_for(0, |status| status.executed_height > Height(2)).await.unwrap();
    let ledger = traffic::send(network.folder(), &traffic::client(network.folder(), [0]), 1).await;
    (network, ledger.into_keys().last().unwrap().height)
}

async fn stop_once_sealed(network: &mut LocalNetwork, height: Height) {
    let nodes = Vec::from_iter(network.started());
    for &node in &nodes {
        let has_sealed = async || {
            let segments = network.probe(node).count("tollway_history_segments").await;
            segments.is_ok_and(|segments| segments > height.0.div_ceil(SEGMENT_HEIGHTS))
        };
        network.until("the payment's block is sealed", has_sealed).await.unwrap();
    }
    nodes.into_iter().for_each(|node| network.kill(node));
}

/// What the command prints of node 0, and the proof.
fn export(root: &Path, out: &str, more: &str) -> (Value, Value) {
    let said = succeed(root, &format!("export-state --dir network/node-0 --out {out} {more}"));
    (said, read_json(&root.join(out).join("proof.json")).unwrap())
}

/// The last block in the log of node 0, which is stopped. Its vote journal may prove one more.
pub fn last_logged(root: &Path) -> u64 {
    let (votes, aside) = (root.join("network/node-0/data/votes"), root.join("votes"));
    fs::rename(&votes, &aside).unwrap();
    let (said, _) = export(root, "logged", "");
    fs::rename(aside, votes).unwrap();
    said["committed_height"].as_u64().unwrap()
}

/// Gives node 0, which is stopped, the `choice` of its own block at this height.
pub fn choose(root: &Path, height: u64) {
    let (_, proof) = export(root, &format!("chosen-{height}"), &format!("--through {height}"));
    let Hex::<Finality>(block) = serde_json::from_value(proof["block"].clone()).unwrap();
    let (folder, hash) = (root.join("network/node-0"), block.header.hash());
    let mut config = Config::read(&folder).unwrap();
    config.choice = Some(Choice {
        number: NonZeroU8::MIN,
        height: Height(height),
        hash,
        slice: None,
        handover_view: None,
    });
    config.write(&folder).unwrap();
}

fn empty_data(network: &LocalNetwork) {
    fs::remove_dir_all(network.data_path(0)).unwrap();
    fs::create_dir(network.data_path(0)).unwrap();
}

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-aT").args([from, to]).status().unwrap().success());
}

#[tokio::test]
async fn an_export_counts_the_blocks_in_shares_and_includes_them_once_it_has_enough() {
    let folder = tempdir().unwrap();
    let root = folder.path();
    let (mut network, paid) = after_a_payment(root, 4, SEGMENT_HEIGHTS).await;
    stop_once_sealed(&mut network, paid).await;
    let through = format!("--through {paid}");
    let (whole, _) = export(root, "whole", &through);

    empty_data(&network);
    let [own, other] = [0, 1].map(|node| network.folder().node_path(node).join("shares"));
    let files = || fs::read_dir(&own).unwrap().map(|entry| entry.unwrap().path());
    let seconds = files().filter(|file| file.extension().unwrap() == "share-4");
    seconds.for_each(|file| fs::remove_file(file).unwrap());
    let (said, proof) = export(root, "alone", "");
    assert!(said["committed_height"].as_u64().unwrap() > paid.0, "{said}");
    assert_eq!(proof["leaves_out_transfers"], true);

    copy(&other, &own);
    assert_eq!(export(root, "decoded", &through).0["state_root"], whole["state_root"]);

    files().for_each(|file| fs::write(file, "damaged").unwrap());
    fail(root, "export-state --dir network/node-0 --out none", "may prove a later block");
}

#[tokio::test]
async fn a_payment_in_an_export_from_shares_is_found_in_the_folder_that_it_was_made_from() {
    let folder = tempdir().unwrap();
    let root = folder.path();
    let (mut network, _) = after_a_payment(root, 1, SEGMENT_HEIGHTS).await;
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis();
    let pay =
        format!("pay --dir network --from 1 --to 2 --amount 5 --order fare --placed-at {now}");
    let paid = Height(succeed(root, &pay)["position"]["height"].as_u64().unwrap());
    stop_once_sealed(&mut network, paid).await;
    empty_data(&network);
    export(root, "last", &format!("--through {paid}"));

    export(root, "short", &format!("--through {}", paid.minus(1)));

    let ask = |command: &str, export| {
        format!("{command} --in-export {export}/for-clients.json --old-node network/node-0")
    };
    assert_eq!(
        succeed(root, &ask(&format!("{pay} --save fare.json"), "last"))["position"]["height"],
        paid.0
    );
    succeed(root, "verify --dir network fare.json");
    succeed(root, &ask("resolve --dir network fare.json", "last"));
    exit_with(root, &ask(&pay, "short"), REFUSED, "not in blocks");
    exit_with(root, &ask(&pay.replace("fare", "other"), "last"), REFUSED, "not in blocks");
    fs::remove_dir_all(root.join("network/node-0/shares")).unwrap();
    exit_with(root, &ask(&pay, "last"), UNKNOWN, "lacks block");
}

#[tokio::test]
async fn a_choice_of_the_block_before_a_committees_last_lets_the_chain_go_on() {
    let folder = tempdir().unwrap();
    let root = folder.path();
    let setup = Setup { block_interval_ms: 1000, ..Setup::default() };
    let mut network =
        LocalNetwork::init(root, &setup, &Funding::uniform(ACCOUNTS, BALANCE)).unwrap();
    network.start_all().unwrap();
    network.wait_until_committing().await.unwrap();
    succeed(root, "change --dir network --opening-fee 99");
    let mut limits = 300_000..300_010;
    let chosen = loop {
        let limit = limits.next().expect("no copy ended at that block");
        if let Some(chosen) = copy_data_before_a_handover(root, &network, limit).await {
            break chosen;
        }
    };
    network.wait_for(0, |status| status.ordered_height > chosen.height.plus(3)).await.unwrap();
    (0..4).for_each(|node| network.kill(node));
    fs::remove_file(root.join("network/epochs.json")).unwrap();
    for node in 0..4 {
        network.wipe(node).unwrap();
        copy(&root.join(format!("copy-{node}")), &network.data_path(node));
        let (dir, choice) = (network.folder().node_path(node), Some(chosen));
        Config { choice, ..Config::read(&dir).unwrap() }.write(&dir).unwrap();
    }

    network.start_all().unwrap();
    network.wait_for(0, |status| status.ordered_height > chosen.height).await.unwrap();
    let goes_on = network.wait_for(0, |status| status.ordered_height > chosen.height.plus(5));
    let outcome = tokio::time::timeout(std::time::Duration::from_secs(30), goes_on).await;
    outcome.expect("the chain stands still").unwrap();
}

/// The choice of the block at which the copies end, if that is the one before the committee's last.
async fn copy_data_before_a_handover(
    root: &Path,
    network: &LocalNetwork,
    limit: u32,
) -> Option<Choice> {
    let epochs = async || network.probe(0).json::<api::Epochs>("/v1/epochs").await.unwrap().epochs;
    let known = epochs().await.len();
    let change = format!("change --dir network --block-transfers-max {limit} --notice 6s");
    let mut change = tollway(root, &change).stdout(Stdio::null()).spawn().unwrap();
    let recorded = async || Some(epochs().await.get(known)?.first_height);
    let height = eventually("the change is recorded", recorded).await.minus(2);
    for node in 0..4 {
        network.wait_for(node, |status| status.ordered_height >= height).await.unwrap();
    }
    (0..4).for_each(|node| network.pause(node).unwrap());
    for node in 0..4 {
        shell(
            root,
            &format!("rm -rf copy-{node}; cp -a {} copy-{node}", network.data_path(node).display()),
        );
    }
    (0..4).for_each(|node| network.resume(node).unwrap());
    assert!(change.wait().unwrap().success());

    shell(
        root,
        "rm -rf network/probe; mkdir network/probe; cp network/node-0/node.toml network/probe",
    );
    for node in 0..4 {
        shell(root, &format!("rm -rf out; ln -sfn ../../copy-{node} network/probe/data"));
        let output =
            tollway(root, "export-state --json --dir network/probe --out out").output().unwrap();
        let said: Value = serde_json::from_slice(&output.stdout).ok()?;
        if said["committed_height"] != height.0 || said["lacks_later_block"] == true {
            return None;
        }
    }
    let hash = traffic::client(network.folder(), [0]).nodes()[0].block(height).await.unwrap().hash;
    Some(Choice { number: NonZeroU8::MIN, height, hash, slice: None, handover_view: None })
}

#[tokio::test]
async fn an_export_does_not_count_the_shares_of_another_chain() {
    let folder = tempdir().unwrap();
    let root = folder.path();
    let (mut network, paid) = after_a_payment(root, 1, SEGMENT_HEIGHTS).await;
    network.kill(0);
    let (short, _) = export(root, "short", "");
    copy(&network.data_path(0), &root.join("kept"));

    network.erase(0).unwrap();
    network.start(0).unwrap();
    let top = Height(short["committed_height"].as_u64().unwrap()).max(paid);
    stop_once_sealed(&mut network, top.plus(SEGMENT_HEIGHTS)).await;
    empty_data(&network);
    copy(&root.join("kept"), &network.data_path(0));
    assert_eq!(export(root, "again", "").0["committed_height"], short["committed_height"]);
}

#[tokio::test]
async fn an_export_chooses_neither_of_two_chains_that_are_only_in_shares() {
    let folder = tempdir().unwrap();
    let root = folder.path();
    let (mut network, paid) = after_a_payment(root, 1, SEGMENT_HEIGHTS).await;
    stop_once_sealed(&mut network, paid).await;
    let shares = network.folder().node_path(0).join("shares");
    copy(&shares, &root.join("first"));
    network.erase(0).unwrap();
    network.start(0).unwrap();
    stop_once_sealed(&mut network, paid).await;

    empty_data(&network);
    copy(&root.join("first"), &shares);
    let (said, proof) = export(root, "neither", "");
    assert_eq!(
        (&said["height"], &proof["leaves_out_transfers"]),
        (&0.into(), &true.into()),
        "{said}"
    );
}

#[tokio::test]
async fn after_a_choice_an_export_takes_the_shares_of_the_chosen_chain_and_of_no_other() {
    let folder = tempdir().unwrap();
    let root = folder.path();
    let (mut network, paid) = after_a_payment(root, 1, SEGMENT_HEIGHTS).await;
    stop_once_sealed(&mut network, paid.plus(2 * SEGMENT_HEIGHTS)).await;
    let (shares, abandoned) =
        (network.folder().node_path(0).join("shares"), root.join("abandoned"));
    copy(&shares, &abandoned);
    network.erase(0).unwrap();
    network.start(0).unwrap();
    network.wait_for(0, |status| status.ordered_height.0 > SEGMENT_HEIGHTS).await.unwrap();
    network.terminate(0).await.unwrap();
    let chosen = last_logged(root);
    choose(root, chosen);
    network.start(0).unwrap();
    network.wait_for(0, |status| status.executed_height.0 > chosen + 2).await.unwrap();
    let paid = traffic::send(network.folder(), &traffic::client(network.folder(), [0]), 3).await;
    let paid = paid.into_keys().last().unwrap().height;
    stop_once_sealed(&mut network, paid).await;
    let through = format!("--through {paid}");
    let (whole, _) = export(root, "whole", &through);

    empty_data(&network);
    fs::rename(&shares, root.join("chosen")).unwrap();
    copy(&abandoned, &shares);
    fail(root, "export-state --dir network/node-0 --out other", UNLINKED);

    copy(&root.join("chosen"), &shares);
    assert_eq!(export(root, "both", &through).0["state_root"], whole["state_root"]);
}

#[tokio::test]
async fn an_export_passes_over_no_later_shares_for_a_choice_that_they_do_not_bear_out() {
    let folder = tempdir().unwrap();
    let root = folder.path();
    let (mut network, paid) = after_a_payment(root, 1, SEGMENT_HEIGHTS).await;
    stop_once_sealed(&mut network, paid).await;
    let (last, node) = (last_logged(root), network.folder().node_path(0));
    let settings = fs::read(node.join("node.toml")).unwrap();
    copy(&network.data_path(0), &root.join("kept"));
    // The shares go on from the first of these blocks, and end before the second.
    for (height, last_shared) in [(paid.0 - 1, last), (last, SEGMENT_HEIGHTS)] {
        choose(root, height);
        empty_data(&network);
        for file in fs::read_dir(node.join("shares")).unwrap().flatten() {
            if file.file_name().to_str().unwrap()[13..25].parse::<u64>().unwrap() > last_shared {
                fs::remove_file(file.path()).unwrap();
            }
        }
        fail(root, "export-state --dir network/node-0 --out none", UNLINKED);
        fs::write(node.join("node.toml"), &settings).unwrap();
        let (said, _) = export(root, &format!("without-{height}"), "");
        assert!(said["committed_height"].as_u64() >= Some(paid.0.min(last_shared)), "{said}");
        copy(&root.join("kept"), &network.data_path(0));
    }
}

#[tokio::test]
async fn an_export_refuses_blocks_that_the_choice_gives_up() {
    let folder = tempdir().unwrap();
    let root = folder.path();
    let (mut network, paid) = after_a_payment(root, 1, 1024).await;
    network.terminate(0).await.unwrap();
    choose(root, paid.0 - 1);
    fail(root, "export-state --dir network/node-0 --out none", "`choice` in node.toml gives up");
}

#[tokio::test]
async fn an_export_from_shares_takes_the_changes_that_it_lacks_from_epochs_json() {
    let folder = tempdir().unwrap();
    let root = folder.path();
    let (mut network, _) = after_a_payment(root, 1, SEGMENT_HEIGHTS).await;
    for change in ["--opening-fee 50", "--block-transfers-max 300000"] {
        succeed(root, &format!("change --dir network {change}"));
    }
    let paid = traffic::send(network.folder(), &traffic::client(network.folder(), [0]), 3).await;
    let paid = paid.into_keys().last().unwrap().height;
    stop_once_sealed(&mut network, paid).await;
    let through = format!("--through {paid}");
    let (whole, _) = export(root, "whole", &through);
    empty_data(&network);
    assert_eq!(export(root, "decoded", &through).0["state_root"], whole["state_root"]);
    assert!(export(root, "settled", "").0["committed_height"].as_u64() > Some(paid.0));
}

#[tokio::test]
async fn an_export_counts_the_blocks_that_its_saved_changes_prove() {
    let folder = tempdir().unwrap();
    let root = folder.path();
    let (mut network, paid) = after_a_payment(root, 1, 1024).await;
    succeed(root, "change --dir network --block-transfers-max 300000");
    network.kill(0);
    let epochs = network.data_path(0).join("epochs");
    copy(&epochs, &root.join("kept"));
    network.erase(0).unwrap();
    fs::create_dir_all(network.data_path(0)).unwrap();
    copy(&root.join("kept"), &epochs);
    let (said, proof) = export(root, "last", "");
    assert!(said["committed_height"].as_u64().unwrap() > paid.0, "{said}");
    assert_eq!(proof["leaves_out_transfers"], true);
}

#[tokio::test]
async fn an_export_names_no_block_whose_header_alone_has_outlived_a_power_cut() {
    for version in [Version::MANDATES, Version::NEWEST] {
        export_beside_a_lone_header(version).await;
    }
}

async fn export_beside_a_lone_header(version: Version) {
    let folder = tempdir().unwrap();
    let root = folder.path();
    let setup = Setup { validators: 1, protocol_version: Some(version.0), ..Setup::default() };
    let (mut network, paid) = after_a_payment_to(root, setup, 1024).await;
    network.wait_for(0, |status| status.ordered_height >= paid).await.unwrap();
    network.kill(0);
    let (_, proof) = export(root, "whole", &format!("--through {paid}"));
    let Hex::<Finality>(block) = serde_json::from_value(proof["block"].clone()).unwrap();

    let (data, header) = (network.data_path(0), encode(&block.header));
    fs::remove_dir_all(data.join("votes")).unwrap();
    // The log loses the commit, which has the last copy of the header. The other file keeps it, with its hash.
    for (folder, kept_bytes) in [("blocks", 0), ("headers", header.len() + 32)] {
        for path in fs::read_dir(data.join(folder)).unwrap().map(|entry| entry.unwrap().path()) {
            let bytes = fs::read(&path).unwrap();
            if let Some(at) = bytes.windows(header.len()).rposition(|window| window == header) {
                fs::write(path, &bytes[..at + kept_bytes]).unwrap();
            }
        }
    }
    let (said, _) = export(root, "settled", "");
    // A slice has the payment, unless that came just in time for the close.
    let is_sliced = data.join("open").exists();
    let last = if is_sliced { paid } else { paid.minus(1) };
    assert!(
        said["committed_height"] == last.0 && said["open_slice"].is_u64() == is_sliced,
        "{said}"
    );
    let (said, proof) = export(root, "last", &format!("--through {last}"));
    assert_eq!([&said["lacks_later_block"], &proof["leaves_out_transfers"]], [true, true]);
}

#[tokio::test]
async fn an_export_is_refused_while_restored_files_are_waiting() {
    let folder = tempdir().unwrap();
    let root = folder.path();
    let (mut network, paid) = after_a_payment(root, 1, 1024).await;
    network.kill(0);
    succeed(root, "backup saved --dir network/node-0");
    empty_data(&network);
    // As a running node has it.
    let lock = fs::File::open(network.data_path(0)).unwrap();
    lock.lock().unwrap();
    assert_eq!(succeed(root, "restore saved --dir network/node-0")["needs_restart"], true);
    lock.unlock().unwrap();
    fail(root, "export-state --dir network/node-0 --out none", "restored files are waiting");
    succeed(root, "restore saved --dir network/node-0");
    export(root, "last", &format!("--through {paid}"));
}
