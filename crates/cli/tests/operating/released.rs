//! What each release stored opens whole. `tests/released/write` made the archives that are named after
//! one. The tests of the others say how they came about.

mod with_shares;

use std::{fs, path::Path, process::Command};

use serde_json::Value;
use tempfile::tempdir;
use tollway_datadir::{Cluster, migrate::format_of, read_json};
use tollway_protocol::Height;
use tollway_rig::local::LocalNetwork;

use crate::program::{by_order, eventually, fail, network, succeed};

const VALIDATORS: usize = 4;
const FOLLOWER: usize = 4;

#[tokio::test]
async fn a_network_that_0_1_0_wrote_opens_whole_and_goes_on() {
    let root = tempdir().unwrap();
    opens_whole_and_goes_on(root.path(), unpack(root.path(), "0.1.0")).await;
}

/// The archive has what `tollway backup backup-N` of 0.2.0 made of each node that 0.1.0 wrote.
#[tokio::test]
async fn backups_that_0_2_0_made_restore_whole_and_can_be_brought_up_to_date() {
    let root = tempdir().unwrap();
    let (root, network) = (root.path(), unpack(root.path(), "0.1.0"));
    extract(root, "backups-0.2.0");
    for node in 0..=FOLLOWER {
        let arguments = format!("backup-{node} --dir network/node-{node}");
        if node % 2 == 1 {
            succeed(root, &format!("backup {arguments}"));
        }
        fs::remove_dir_all(network.data_path(node).join("blocks")).unwrap();
        fs::remove_dir_all(network.data_path(node).join("snapshots")).unwrap();
        if node == FOLLOWER {
            network.erase(node).unwrap();
        }
        succeed(root, &format!("restore {arguments}"));
    }
    opens_whole_and_goes_on(root, network).await;
}

#[tokio::test]
async fn a_network_of_format_3_is_migrated_with_its_chain() {
    let root = tempdir().unwrap();
    let (root, network) = (root.path(), unpack(root.path(), "format-3"));
    let label = root.join("network/node-0/data/blocks/6c6162656c");
    let old_label = fs::read(&label).unwrap();
    migrate(root, 0);
    // As if the power had failed once the files were renamed.
    fs::write(&label, old_label).unwrap();
    for node in 0..=FOLLOWER {
        assert_eq!(migrate(root, node), "same_chain");
        assert_eq!(migrate(root, node), "up_to_date");
    }
    opens_whole_and_goes_on(root, network).await;
}

#[tokio::test]
async fn a_network_of_format_1_keeps_its_accounts_its_rules_and_its_history() {
    let root = tempdir().unwrap();
    let (root, mut network) = (root.path(), unpack(root.path(), "format-1"));
    let read = |file: &str| fs::read_to_string(root.join(file)).unwrap();
    let genesis = || serde_json::from_str::<Value>(&read("network/genesis.json")).unwrap();
    let old = genesis();
    // The first node to be migrated has lost everything.
    fs::remove_dir_all(root.join("network/node-0/data")).unwrap();
    fs::create_dir_all(root.join("network/node-0/data/blocks")).unwrap();
    for node in 0..=FOLLOWER {
        assert_eq!(migrate(root, node), "new_chain");
        assert_eq!(migrate(root, node), "up_to_date");
    }
    for (rule, value) in old["rules"].as_object().unwrap() {
        assert_eq!(&genesis()["rules"][rule], value, "{rule}");
    }
    assert_eq!(read("network/format-1/transfers.csv"), read("export/transfers.csv"));
    assert!(read("network/format-1/blocks.csv").starts_with(&read("export/blocks.csv")));

    network.start_all().unwrap();
    network.wait_until_committing().await.unwrap();
    succeed(root, &format!("export --node {} --out now", network.probe(0).api()));
    assert_eq!(read("now/balances.csv"), read("export/balances.csv"));
    succeed(root, &by_order("pay --dir network --from 50 --key rider.key --to 2 --amount 1"));
}

#[test]
fn a_lone_node_of_format_1_is_migrated_only_through_the_height_that_operators_name() {
    let root = tempdir().unwrap();
    let (root, _network) = (root.path(), unpack(root.path(), "format-1"));
    fs::remove_file(root.join("network/cluster.json")).unwrap();
    fs::remove_dir_all(root.join("network/node-0/data")).unwrap();
    fs::remove_dir_all(root.join("network/node-1/data/snapshots")).unwrap();
    let alone = "migrate --dir network/node-0";
    fail(root, alone, "another node may have a later one");
    fail(root, &format!("{alone} --through 45"), "is 0, and not 45");
    succeed(root, &format!("{alone} --through 45 --with network/node-1/data"));
    let read = |file: &str| fs::read_to_string(root.join(file)).unwrap();
    assert_eq!(read("network/format-1/balances.csv"), read("export/balances.csv"));
}

/// A tenth of a second after account 2 was paid 500, every disk lost what it had not synced.
#[test]
fn migrating_format_1_keeps_the_payment_that_only_the_journals_of_votes_prove() {
    let root = tempdir().unwrap();
    let (root, _network) = (root.path(), unpack(root.path(), "format-1-after-a-power-cut"));
    (0..VALIDATORS).for_each(|node| assert_eq!(migrate(root, node), "new_chain"));
    let balances = fs::read_to_string(root.join("network/format-1/balances.csv")).unwrap();
    assert!(balances.contains("\n2,10500\n"), "{balances}");
}

#[test]
fn migrating_format_1_writes_the_list_of_the_new_genesiss_accounts() {
    let root = tempdir().unwrap();
    let (root, _network) = (root.path(), unpack(root.path(), "format-1"));
    succeed(root, "keygen --dir new --address example.org:9000");
    let list = "network/format-1/accounts.csv";
    // The second time, it is as an earlier release left it.
    for name in ["first", "second"] {
        migrate(root, 0);
        succeed(
            root,
            &format!("genesis --dir {name} --name {name} --accounts {list} new/card.json"),
        );
        let [listed, migrated]: [Value; 2] =
            [name, "network"].map(|it| read_json(&root.join(it).join("genesis.json")).unwrap());
        for field in ["account_keys", "state"] {
            assert_eq!(listed.get(field).unwrap(), &migrated[field]);
        }
        fs::remove_file(root.join(list)).unwrap();
    }
}

/// It was stopped after its first payment, and its journals have views that were skipped.
#[tokio::test]
async fn a_chain_of_format_3_that_has_just_skipped_a_view_goes_on() {
    let root = tempdir().unwrap();
    let (root, mut network) = (root.path(), unpack(root.path(), "format-3-of-a-few-blocks"));
    for node in 0..VALIDATORS {
        assert_eq!(migrate(root, node), "same_chain");
        network.start(node).unwrap();
    }
    network.wait_for(0, |status| status.ordered_height > Height(7)).await.unwrap();
}

/// Those releases open only a folder whose label, or else its copy, names format 4.
#[tokio::test]
async fn a_start_relabels_the_folder_so_that_earlier_releases_refuse_it() {
    let root = tempdir().unwrap();
    let mut network = unpack(root.path(), "0.1.0");
    let data = network.data_path(0);
    let copy = fs::read_dir(data.join("blocks-label")).unwrap().next().unwrap().unwrap().path();
    assert_eq!(migrate(root.path(), 0), "up_to_date");
    assert_eq!(format_of(&data).unwrap(), Some(4));
    network.start(0).unwrap();
    network.wait_for(0, |_| true).await.unwrap();
    assert_eq!(format_of(&data).unwrap(), Some(6));
    assert!(!copy.exists());
}

/// Its follower ran 0.2.0 for a while, and was put back on 0.1.0. Account 1 then paid.
#[tokio::test]
async fn a_payment_that_0_1_0_entered_in_a_later_releases_statements_is_found_by_its_id() {
    let root = tempdir().unwrap();
    let (root, mut network) = (root.path(), unpack(root.path(), "0.1.0-after-a-trial-of-0.2.0"));
    network.start_all().unwrap();
    let probe = network.probe(FOLLOWER);
    eventually("the follower is ready", async || probe.get("/v1/ready").await.ok()).await;
    let line = eventually("it gives the payment's line", async || {
        let page: Value = probe.json("/v1/accounts/1/statement").await.ok()?;
        page["lines"].get(0).cloned()
    })
    .await;
    // Until then the payment is among the recent blocks, which are searched without the statements.
    let lifetime_ms = network.folder().spec().unwrap().longest_lifetime().as_millis() as u64;
    eventually("two lifetimes have passed on the chain", async || {
        let height = probe.status().await.ok()?.ordered_height;
        let last: Value = probe.json(&format!("/v1/blocks/{height}")).await.ok()?;
        (last["time_ms"].as_u64().unwrap() > line["time_ms"].as_u64().unwrap() + 2 * lifetime_ms)
            .then_some(())
    })
    .await;
    succeed(
        root,
        &format!("prove 1 --dir network --id {}", line["movement"]["id"].as_str().unwrap()),
    );
    let path = format!("/v1/transfers/1/{}", line["movement"]["id"].as_str().unwrap());
    let report: Value = eventually("it answers", async || probe.json(&path).await.ok()).await;
    assert_eq!(report.get("position"), Some(&line["position"]), "{report}");
}

fn migrate(root: &Path, node: usize) -> Value {
    succeed(root, &format!("migrate --dir network/node-{node}"))["outcome"].take()
}

async fn opens_whole_and_goes_on(root: &Path, mut network: LocalNetwork) {
    for node in 0..=FOLLOWER {
        reads_every_block_alone(root, &mut network, node).await;
    }

    network.start_all().unwrap();
    network.wait_until_committing().await.unwrap();
    for node in 0..=FOLLOWER {
        exports_as_it_did(root, &network, node).await;
    }
    has_the_statement_that_it_had(root, &network, FOLLOWER).await;

    succeed(root, "verify --genesis network/genesis.json payment.json");
    succeed(root, "resolve --dir network payment.json");
    succeed(root, &by_order("pay --dir network --from 50 --key rider.key --to 2 --amount 1"));
}

/// No peer runs, so none can make up for what the node fails to read.
async fn reads_every_block_alone(root: &Path, network: &mut LocalNetwork, node: usize) {
    let blocks = fs::read_to_string(root.join("export/blocks.csv")).unwrap();
    let blocks: Vec<Vec<_>> = blocks.lines().skip(1).map(|row| row.split(',').collect()).collect();
    assert!(!blocks.is_empty());
    network.start(node).unwrap();
    for block in &blocks {
        let height = Height(block[0].parse().unwrap());
        let read = async || network.probe(node).block(height).await.ok();
        let found = eventually("a node reads a block from its own disk", read).await;
        assert_eq!(found.hash.to_string(), block[1], "node {node}, block {height}");
    }
    network.kill(node);
}

async fn exports_as_it_did(root: &Path, network: &LocalNetwork, node: usize) {
    let probe = network.probe(node);
    eventually("a node is ready", async || probe.get("/v1/ready").await.ok()).await;
    succeed(root, &format!("export --node {} --out export-{node}", probe.api()));
    let read = |folder: &str, file| fs::read_to_string(root.join(folder).join(file)).unwrap();
    let now = format!("export-{node}");
    let (mut transfers, mut named_keys) =
        (read(&now, "transfers.csv"), read(&now, "named-keys.csv"));
    if root.join("export/named-keys.csv").exists() {
        assert_eq!(std::mem::take(&mut named_keys), read("export", "named-keys.csv"));
        assert_eq!(read(&now, "actions.csv"), read("export", "actions.csv"), "node {node}");
    }
    // Releases up to 0.3.0 put a plain payment that names its key in actions.csv.
    for named in named_keys.lines().skip(1) {
        let [height, index, _, signed] = cells(named);
        let position = format!("{height},{index},");
        let row = transfers.lines().find(|row| row.starts_with(&position)).unwrap().to_owned();
        let [_, _, id, from, _, amount, fee_limit, fee] = cells(&row);
        let action =
            format!("{position}{id},{from},pay,{from},,{amount},{fee_limit},{fee},,,{signed}");
        assert!(read("export", "actions.csv").lines().any(|row| row == action), "{action}");
        transfers = transfers.replace(&format!("\n{row}\n"), "\n");
    }
    assert_eq!(transfers, read("export", "transfers.csv"), "node {node}");
    assert_eq!(read(&now, "balances.csv"), read("export", "balances.csv"), "node {node}");
    assert!(read(&now, "blocks.csv").starts_with(&read("export", "blocks.csv")), "node {node}");
}

fn cells<const COUNT: usize>(row: &str) -> [&str; COUNT] {
    Vec::from_iter(row.split(',')).try_into().unwrap()
}

async fn has_the_statement_that_it_had(root: &Path, network: &LocalNetwork, node: usize) {
    let then: Value =
        serde_json::from_slice(&fs::read(root.join("statement.json")).unwrap()).unwrap();
    let now = eventually("the statement reaches as far as it did", async || {
        let page: Value = network.probe(node).json("/v1/accounts/2/statement").await.ok()?;
        (page["last_height"].as_u64() >= then["last_height"].as_u64()).then_some(page)
    })
    .await;
    assert_eq!(now["lines"], then["lines"]);
}

fn extract(root: &Path, name: &str) {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/released");
    let archives = ["gz", "xz"].map(|ending| folder.join(format!("{name}.tar.{ending}")));
    let archive = archives.iter().find(|archive| archive.exists()).unwrap();
    let mut tar = Command::new("tar");
    tar.args(["--extract", "--no-same-owner", "--file"]).arg(archive).current_dir(root);
    assert!(tar.status().unwrap().success());
}

fn unpack(root: &Path, release: &str) -> LocalNetwork {
    unpack_of(root, release, 1, &[])
}

/// The archived network, on the free ports of a new one that it replaces.
fn unpack_of(root: &Path, release: &str, followers: u16, kept_ports: &[u16]) -> LocalNetwork {
    let network = network(root, &format!("--followers {followers}"));
    fs::remove_dir_all(network.folder().path()).unwrap();
    extract(root, release);
    if root.join("net").exists() {
        fs::rename(root.join("net"), network.folder().path()).unwrap();
    }

    let archived: Cluster = read_json(&network.folder().path().join("cluster.json")).unwrap();
    let [archived_port, first_port] = [&*archived.nodes[0].api, network.folder().api(0)]
        .map(|api| api.rsplit_once(':').unwrap().1.parse::<u16>().unwrap() - 1);
    let configs =
        (0..archived.nodes.len()).map(|node| network.folder().node_path(node).join("node.toml"));
    for file in configs.chain([network.folder().path().join("cluster.json")]) {
        let mut text = fs::read_to_string(&file).unwrap();
        let offsets = 0..2 * (VALIDATORS as u16 + followers);
        for offset in offsets.filter(|offset| !kept_ports.contains(&(archived_port + offset))) {
            let [old, new] =
                [archived_port, first_port].map(|port| format!(":{}\"", port + offset));
            text = text.replace(&old, &new);
        }
        fs::write(&file, text).unwrap();
    }
    network
}

#[tokio::test]
async fn the_command_the_status_and_the_log_name_one_version() {
    let root = tempdir().unwrap();
    let version = env!("CARGO_PKG_VERSION");
    let printed = |flag| crate::program::tollway(root.path(), flag).output().unwrap().stdout;
    assert_eq!(printed("-V"), format!("tollway {version}\n").as_bytes());
    let commit = env!("TOLLWAY_COMMIT");
    assert_eq!(printed("--version"), format!("tollway {version} ({commit})\n").as_bytes());

    let mut network = network(root.path(), "");
    network.start(0).unwrap();
    let status = eventually("it answers", async || network.probe(0).full_status().await.ok()).await;
    assert_eq!(status.version, version);
    let is_logged = async || {
        let log = fs::read_to_string(network.log_path(0)).unwrap();
        log.lines().find(|line| line.contains("started") && line.contains(version)).map(drop)
    };
    eventually("the log names the version", is_logged).await;

    let changelog = include_str!("../../../../CHANGELOG.md");
    assert_eq!(
        changelog.lines().find(|line| line.starts_with("## ") && *line != "## Unreleased"),
        Some(&*format!("## {version}"))
    );
}
