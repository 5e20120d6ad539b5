//! What a node and `export-state` make of a data folder when no other node can help.

use std::{
    collections::BTreeMap,
    fs,
    os::unix::fs::{FileExt, symlink},
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};

use tempfile::tempdir;
use tollway_client::{Answer, Node};
use tollway_daemon::Config;
use tollway_datadir::read_json;
use tollway_protocol::{
    AccountId, Finality, Height, Version,
    api::{Hex, StatementQuery},
    encode,
};
use tollway_rig::{
    funding::Funding,
    local::{LocalNetwork, Setup},
};

use crate::{
    program::{ACCOUNTS, BALANCE, eventually, fail, running_network, succeed},
    traffic::{self, Ledger},
};

/// A network that has settled some payments on validator 0, and been killed.
async fn stopped_network(root: &Path) -> (LocalNetwork, Ledger) {
    let mut network = running_network(root, "--snapshot-interval 100ms").await;
    let ledger =
        traffic::send(network.folder(), &traffic::client(network.folder(), 0..4), 20).await;
    let goal = ledger.keys().last().unwrap().height.plus(10);
    network.wait_for(0, |status| status.executed_height >= goal).await.unwrap();
    (0..4).for_each(|node| network.kill(node));
    (network, ledger)
}

/// Starts validator 0 alone, and checks that it gives every payment's block, receipt and certificate.
async fn serves_alone(network: &mut LocalNetwork, ledger: &Ledger) {
    network.start(0).unwrap();
    network.wait_for(0, |_| true).await.unwrap();
    let node: Node = traffic::client(network.folder(), [0]).nodes()[0].clone();
    for &position in ledger.keys() {
        assert!(node.block(position.height).await.unwrap().settled);
        let page = node.feed(position, Some(1)).await.unwrap();
        assert_eq!(page.entries[0].receipt.position, position);
    }
    let signed = *ledger.values().next().unwrap();
    let mut attempt = node.look_up(vec![signed], Duration::ZERO).await.unwrap();
    loop {
        match attempt.next().await.unwrap() {
            Some(Answer::Certified { .. }) => break,
            Some(Answer::Refused(refusals)) => assert_eq!(refusals, []),
            _ => panic!("it gives no certificate"),
        }
    }
    assert!(node.ready().await.is_err());
}

fn files(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let read = |path: PathBuf| match path.is_dir() {
        true => files(&path),
        false => [(path.clone(), fs::read(path).unwrap())].into(),
    };
    fs::read_dir(folder).unwrap().flat_map(|entry| read(entry.unwrap().path())).collect()
}

#[tokio::test]
async fn a_validator_that_is_started_alone_serves_its_blocks_and_certificates() {
    let root = tempdir().unwrap();
    let (mut network, ledger) = stopped_network(root.path()).await;
    serves_alone(&mut network, &ledger).await;
}

#[tokio::test]
async fn stray_names_and_a_damaged_header_cost_a_node_no_block() {
    let root = tempdir().unwrap();
    let (mut network, ledger) = stopped_network(root.path()).await;
    let data = network.data_path(0);
    let segment = files(&data.join("blocks")).into_keys().next().unwrap();
    fs::File::options().write(true).open(segment).unwrap().write_all_at(&[1], 2000).unwrap();
    for folder in ["blocks", "snapshots", "first-block"].map(|name| data.join(name)) {
        fs::create_dir_all(folder.join("lost+found")).unwrap();
        fs::write(folder.join("notes.txt"), "mine").unwrap();
    }
    serves_alone(&mut network, &ledger).await;
}

#[tokio::test]
async fn no_older_state_is_exported_in_silence_for_a_block_that_cannot_be_read() {
    let root = tempdir().unwrap();
    let (mut network, ledger) = stopped_network(root.path()).await;
    // A start writes the catalogue, after which damage is found only by reading the block.
    serves_alone(&mut network, &ledger).await;
    network.kill(0);
    let (data, signature) = (network.data_path(0), ledger.values().next().unwrap().signature.0);
    let _ = fs::remove_dir_all(data.join("snapshots"));
    for (path, mut bytes) in files(&data.join("blocks")) {
        while let Some(at) = bytes.windows(64).position(|window| window == signature) {
            bytes[at] ^= 1;
        }
        fs::write(path, bytes).unwrap();
    }
    fail(root.path(), "export-state --dir network/node-0 --out last", "cannot be read");
}

/// A kill also leaves empty files in the log, so the log alone cannot show this.
#[tokio::test]
async fn an_export_notices_that_the_logs_files_were_cut_back_or_deleted() {
    let root = tempdir().unwrap();
    let mut network = running_network(root.path(), "--snapshot-interval 1h").await;
    let ledger = traffic::send(network.folder(), &traffic::client(network.folder(), [0]), 1).await;
    (0..4).for_each(|node| network.kill(node));
    let (data, certified) = (network.data_path(0), ledger.keys().last().unwrap().height);
    let _ = fs::remove_dir_all(data.join("snapshots"));
    for (out, is_deleted) in [("cut", false), ("deleted", true)] {
        let log = files(&data.join("blocks")).into_iter();
        // That is "label", in hexadecimal.
        for (path, bytes) in log.filter(|(path, _)| !path.ends_with("6c6162656c")) {
            match is_deleted {
                true => fs::remove_file(path).unwrap(),
                false => fs::write(path, &bytes[..bytes.len().min(4096)]).unwrap(),
            }
        }
        let exported =
            succeed(root.path(), &format!("export-state --dir network/node-0 --out {out}"));
        let committed = exported["committed_height"].as_u64().unwrap();
        assert!(committed >= certified.0, "the export knows of the later commits");
        let proof = fs::read(root.path().join(out).join("proof.json")).unwrap();
        let proof: serde_json::Value = serde_json::from_slice(&proof).unwrap();
        assert_eq!(proof["leaves_out_transfers"], true);
    }
}

/// On a slow disk, a kill often comes between the journal's finalization and the log's commit.
#[tokio::test]
async fn an_export_has_the_block_that_only_the_journal_of_votes_proves() {
    for version in [Version::MANDATES, Version::NEWEST] {
        export_by_the_journal(version).await;
    }
}

async fn export_by_the_journal(version: Version) {
    let (root, protocol_version) = (tempdir().unwrap(), Some(version.0));
    let init_arguments = vec!["--snapshot-interval".into(), "1h".into()];
    let setup = Setup { validators: 1, protocol_version, init_arguments, ..Setup::default() };
    let funding = Funding::uniform(ACCOUNTS, BALANCE);
    let mut network = LocalNetwork::launch(root.path(), &setup, &funding).await.unwrap();
    let client = traffic::client(network.folder(), [0]);
    network.wait_for(0, |status| status.executed_height > Height(2)).await.unwrap();
    let paid = traffic::send(network.folder(), &client, 1).await.into_keys().last().unwrap().height;
    network.wait_for(0, |status| status.executed_height > paid).await.unwrap();
    network.kill(0);
    let export = |out: &str, more: &str| {
        succeed(root.path(), &format!("export-state --dir network/node-0 --out {out} {more}"))
    };
    let through = format!("--through {paid}");
    let whole = export("whole", &through);
    let proof: serde_json::Value = read_json(&root.path().join("whole/proof.json")).unwrap();
    let Hex::<Finality>(block) = serde_json::from_value(proof["block"].clone()).unwrap();

    let (data, header) = (network.data_path(0), encode(&block.header));
    let _ = fs::remove_dir_all(data.join("snapshots"));
    fs::remove_dir_all(data.join("headers")).unwrap();
    // The header is in the block's record, and then in its commit's.
    let cut_last_record = || {
        let cuts = files(&data.join("blocks")).into_iter().filter_map(|(path, bytes)| {
            let at = bytes.windows(header.len()).rposition(|window| window == header)?;
            fs::write(path, &bytes[..at]).ok()
        });
        assert_eq!(cuts.count(), 1);
    };
    cut_last_record();
    let votes = Vec::from_iter(files(&data.join("votes")));
    let harm =
        |(path, bytes): &(PathBuf, Vec<u8>)| fs::write(path, [&[0xff], &bytes[1..]].concat());
    let newest = votes.iter().rfind(|(_, bytes)| !bytes.is_empty()).unwrap();
    harm(newest).unwrap();
    fail(root.path(), "export-state --dir network/node-0 --out none", "may prove a later block");
    fs::write(&newest.0, &newest.1).unwrap();
    // Older than any block.
    harm(&(data.join("votes/0000000000000000"), newest.1.clone())).unwrap();
    assert!(export("settled", "")["committed_height"].as_u64().unwrap() >= paid.0);
    assert_eq!(export("journaled", &through)["state_root"], whole["state_root"]);

    cut_last_record();
    let without = export("without", "");
    // A slice has the payment, unless that came just in time for the close.
    if data.join("open").exists() {
        assert_eq!(export("sliced", &through)["state_root"], whole["state_root"]);
        assert!(without["committed_height"] == paid.0 && without["open_slice"].is_u64());
    } else {
        assert_eq!(without["committed_height"], paid.0 - 1);
    }
    assert_eq!(without["lacks_later_block"], true);
    export("short", &format!("--through {}", paid.0 - 1));
    let proof: serde_json::Value = read_json(&root.path().join("short/proof.json")).unwrap();
    assert_eq!(proof["leaves_out_transfers"], true);
}

#[tokio::test]
async fn statements_on_a_bad_sector_are_written_afresh() {
    let root = tempdir().unwrap();
    let mut network = running_network(root.path(), "--followers 1").await;
    let (follower, client) = (4, traffic::client(network.folder(), [4]));
    let statement = async || client.nodes()[0].statement(AccountId(1), <_>::default()).await.ok();
    eventually("a statement is given", statement).await;
    network.kill(follower);
    let file = network.data_path(follower).join("statements/version");
    fs::remove_file(&file).unwrap();
    // Reads of its first page fail with an I/O error.
    symlink("/proc/self/mem", &file).unwrap();
    network.start(follower).unwrap();
    eventually("a statement is given again", statement).await;
}

#[tokio::test]
async fn a_follower_on_a_nearly_full_disk_keeps_its_statements_through_a_sweep_that_fits() {
    let root = tempdir().unwrap();
    let options = "--followers 1 --lifetime-ms 2000 --snapshot-interval 100ms";
    let (mut network, follower) = (running_network(root.path(), options).await, 4);
    network.kill(follower);
    // Only this command sees the small disk, of which a tenth is free.
    let on_small_disk = |then: &str| {
        let fill = "mount -t tmpfs -o size=200m none data && fallocate -l 180m data/filler";
        let mut command = Command::new("unshare");
        command.args(["--mount", "sh", "-c", &format!("{fill} && exec {then}")]);
        command.current_dir(network.folder().node_path(follower));
        command
    };
    if !on_small_disk("true").output().is_ok_and(|it| it.status.success()) {
        return eprintln!("not tested, since it needs the right to mount");
    }
    let dir = network.folder().node_path(follower);
    let mut config = Config::read(&dir).unwrap();
    config.history.retention = "1s".parse().unwrap();
    config.write(&dir).unwrap();
    let program = tollway_rig::local::tollway().unwrap();
    let node = format!("'{}' node --dir . --threads 1", program.display());
    let command = on_small_disk(&node);
    network.start_as(follower, command).unwrap();

    let client = traffic::client(network.folder(), [follower]);
    let from = async |height| {
        let query = StatementQuery { height, ..<_>::default() };
        client.nodes()[0].statement(AccountId(1), query).await
    };
    let first = eventually("a statement is given", async || from(None).await.ok()).await;
    eventually("its blocks go", async || from(Some(first.last_height)).await.err()).await;
    eventually("a statement is given again", async || from(None).await.ok()).await;
    assert!(!network.log(follower).contains("too full"), "they were written afresh");
}

#[tokio::test]
async fn exporting_the_state_changes_no_file_of_the_node() {
    let root = tempdir().unwrap();
    let (network, _) = stopped_network(root.path()).await;
    let before = files(&network.data_path(0));
    succeed(root.path(), "export-state --dir network/node-0 --out last");
    let after = files(&network.data_path(0));
    assert!(after == before, "{:?} became {:?}", before.keys(), after.keys());
}

#[tokio::test]
async fn damaged_headers_and_an_empty_file_neither_stop_an_export_nor_are_changed_by_it() {
    let root = tempdir().unwrap();
    let (network, _) = stopped_network(root.path()).await;
    let export = |out| {
        let exported =
            succeed(root.path(), &format!("export-state --dir network/node-0 --out {out}"));
        (exported["state_root"].clone(), exported["committed_height"].clone())
    };
    let (data, sound) = (network.data_path(0), export("sound"));
    for folder in ["blocks", "snapshots"] {
        for path in files(&data.join(folder)).into_keys() {
            fs::File::options().write(true).open(path).unwrap().write_all_at(&[1], 2000).unwrap();
        }
    }
    fs::write(data.join("snapshots/0000000000000000"), "").unwrap();
    // Making the runtime's lock anew would show that the export needs a disk that it can write.
    fs::remove_file(data.join(".hold")).unwrap();
    let before = files(&data);
    assert_eq!(export("damaged"), sound);
    assert!(files(&data) == before, "a file was changed");
}

fn damage_first_balances(network: &LocalNetwork) {
    let path = network.folder().path().join("accounts.balances");
    let mut bytes = fs::read(&path).unwrap();
    bytes[9] ^= 1;
    fs::remove_file(&path).unwrap();
    fs::write(path, bytes).unwrap();
}

#[tokio::test]
async fn damaged_first_balances_stop_no_node_and_one_without_a_snapshot_starts_from_a_peers() {
    let root = tempdir().unwrap();
    let mut network = running_network(root.path(), "--snapshot-interval 100ms").await;
    // A snapshot is finished before the next is begun.
    let snapshots =
        || fs::read_dir(network.data_path(0).join("snapshots")).map_or(0, Iterator::count);
    eventually("it has a snapshot", async || (snapshots() > 1).then_some(())).await;
    (0..2).for_each(|node| network.kill(node));
    damage_first_balances(&network);
    network.start(0).unwrap();
    network.wait_for(0, |status| status.voting).await.unwrap();

    fs::remove_dir_all(network.data_path(1)).unwrap();
    network.start(1).unwrap();
    network.wait_for(1, |status| status.voting).await.unwrap();
    assert!(network.log(1).contains("Copy the file from any operator"));
}

#[tokio::test]
async fn a_node_whose_block_log_is_all_overwritten_starts() {
    // The rest of the folder may be overwritten too.
    for folder in ["blocks", ""] {
        let root = tempdir().unwrap();
        let (mut network, ledger) = stopped_network(root.path()).await;
        let data = network.data_path(1);
        for (path, bytes) in files(&data.join(folder)) {
            fs::write(path, vec![0; bytes.len()]).unwrap();
        }
        network.start_all().unwrap();
        let last = ledger.keys().last().unwrap().height;
        network.wait_for(1, |it| it.voting && it.ordered_height > last).await.unwrap();
        eventually("its history is back", async || network.probe(1).block(Height(1)).await.ok())
            .await;
    }
}
