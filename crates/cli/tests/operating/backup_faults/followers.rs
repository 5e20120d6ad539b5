//! A follower with a `retention` gives up only what the validators keep, and so does its backup.

use std::{
    fs,
    path::{Path, PathBuf},
};

use tempfile::tempdir;
use tollway_daemon::Config;
use tollway_datadir::backup::NodeFiles;
use tollway_protocol::{Code, Height, api::Status};
use tollway_rig::{
    funding::Funding,
    local::{self, LocalNetwork, Setup},
};

use super::INDEX;
use crate::{
    program::{ACCOUNTS, BALANCE, eventually, fail, running_network, succeed, tollway},
    traffic,
};

const FOLLOWER: usize = 1;
const DIR: &str = "--dir network/node-1";
const EARLY: Height = Height(2);

struct Pair {
    network: LocalNetwork,
    /// The follower's file that has [`EARLY`].
    first_file: PathBuf,
}

impl Pair {
    /// Without `--segment-heights`, the rig's validator deletes blocks by age and keeps no shares.
    async fn begin(root: &Path, validator: &[&str], follower_retention: &str) -> Self {
        let arguments = "--followers=1 --lifetime-ms=1000 --snapshot-interval=200ms --retention=8s";
        let init_arguments = arguments.split(' ').map(String::from).collect();
        let setup =
            Setup { validators: 1, block_interval_ms: 50, init_arguments, ..Setup::default() };
        let mut network = LocalNetwork::init(root, &setup, &Funding::uniform(8, BALANCE)).unwrap();
        network.set_command(0, local::tollway().unwrap().with_file_name("tollway-rig"), validator);
        // So that the follower gets the first blocks, however slowly it starts.
        set_retention(&network, 0, "59s");
        network.start_all().unwrap();
        follower_shows(&network, |it| it.settled_height > EARLY.plus(10) && it.gaps.is_empty())
            .await;
        network.terminate(FOLLOWER).await.unwrap();
        let files = fs::read_dir(network.data_path(FOLLOWER).join("blocks")).unwrap();
        let first_file = files.map(|entry| entry.unwrap().path()).min().unwrap();
        network.terminate(0).await.unwrap();
        set_retention(&network, 0, "8s");
        set_retention(&network, FOLLOWER, follower_retention);
        network.start_all().unwrap();
        Self { network, first_file }
    }

    async fn restart_with(&mut self, retention: &str) {
        self.network.kill(FOLLOWER);
        set_retention(&self.network, FOLLOWER, retention);
        self.network.start(FOLLOWER).unwrap();
        self.goes_on().await;
    }

    /// For long enough to poll the validator, and to prune.
    async fn goes_on(&self) {
        let polled = follower_shows(&self.network, |it| it.spare.is_some()).await;
        let goal = polled.ordered_height.plus(20);
        follower_shows(&self.network, |it| it.settled_height > goal && it.gaps.is_empty()).await;
    }

    async fn validator_prunes(&self) {
        let client = traffic::client(self.network.folder(), [0]);
        let code = async || client.nodes()[0].block(EARLY.plus(60)).await.err()?.code();
        eventually("the validator prunes", async || code().await.filter(|it| *it == Code::Pruned))
            .await;
    }

    async fn assert_follower_has_early_block(&self) {
        self.network.wait_for(FOLLOWER, |_| true).await.unwrap();
        assert!(self.first_file.exists());
        let client = traffic::client(self.network.folder(), [FOLLOWER]);
        let block = async || client.nodes()[0].block_transfers(EARLY).await.ok();
        eventually("the follower serves the block", block).await;
    }

    /// Whether the backup then has the first file.
    async fn back_up(&mut self, root: &Path) -> bool {
        self.network.terminate(FOLLOWER).await.unwrap();
        self.back_up_as_it_is(root)
    }

    fn back_up_as_it_is(&self, root: &Path) -> bool {
        succeed(root, &format!("backup saved {DIR}"));
        let index = fs::read_to_string(root.join("saved").join(INDEX)).unwrap();
        index.contains(self.first_file.file_name().unwrap().to_str().unwrap())
    }
}

async fn follower_shows(network: &LocalNetwork, holds: impl Fn(&Status) -> bool) -> Status {
    let client = traffic::client(network.folder(), [FOLLOWER]);
    let status = async || client.nodes()[0].status().await.ok().filter(&holds);
    eventually("the follower has the awaited status", status).await
}

fn set_retention(network: &LocalNetwork, node: usize, retention: &str) {
    let folder = network.folder().node_path(node);
    let mut config = Config::read(&folder).unwrap();
    config.history.retention = retention.parse().unwrap();
    config.write(&folder).unwrap();
}

#[tokio::test]
async fn a_follower_keeps_a_block_that_a_validator_claims_and_then_drops_unsealed() {
    let root = tempdir().unwrap();
    let pair = Pair::begin(root.path(), &["node"], "1s").await;
    pair.validator_prunes().await;
    pair.goes_on().await;
    pair.assert_follower_has_early_block().await;
}

#[tokio::test]
async fn a_backup_keeps_the_only_copy_of_expired_blocks_that_a_follower_has_lost() {
    let root = tempdir().unwrap();
    let mut pair = Pair::begin(root.path(), &["node"], "forever").await;
    pair.validator_prunes().await;
    pair.restart_with("1s").await;
    assert!(pair.back_up(root.path()).await);
    fs::remove_file(&pair.first_file).unwrap();
    pair.restart_with("1s").await;
    assert!(pair.back_up(root.path()).await);
    succeed(root.path(), &format!("restore saved {DIR}"));
    pair.restart_with("1s").await;
    pair.assert_follower_has_early_block().await;
}

#[tokio::test]
async fn blocks_that_the_validators_have_sealed_leave_a_follower_and_then_its_backup() {
    let root = tempdir().unwrap();
    let mut pair = Pair::begin(root.path(), &["node", "--segment-heights", "16"], "forever").await;
    pair.goes_on().await;
    assert!(pair.back_up(root.path()).await);
    pair.restart_with("1s").await;
    eventually("the follower prunes", async || (!pair.first_file.exists()).then_some(())).await;
    pair.goes_on().await;

    // The validator may have lost them since the follower last heard from it.
    pair.network.terminate(0).await.unwrap();
    follower_shows(&pair.network, |it| it.spare.is_none_or(|spare| spare < 0)).await;
    let files = NodeFiles::of(&pair.network.folder().node_path(FOLLOWER));
    eventually("its last answer is old", async || files.released().is_empty().then_some(())).await;
    assert!(pair.back_up_as_it_is(root.path()));
    pair.network.start(0).unwrap();
    eventually("they leave", async || (!pair.back_up_as_it_is(root.path())).then_some(())).await;
}

#[tokio::test]
async fn damage_that_only_a_backup_reads_is_mended_at_the_next_start_and_is_overdue_until_then() {
    let root = tempdir().unwrap();
    let (root, mut network) = (
        root.path(),
        running_network(root.path(), "--followers 1 --snapshot-interval 100ms").await,
    );
    network.wait_for(4, |it| it.executed_height > EARLY.plus(10)).await.unwrap();
    let client = traffic::client(network.folder(), [4]);
    let has_all = async || client.nodes()[0].status().await.ok().filter(|it| it.gaps.is_empty());
    eventually("it has every block", has_all).await;
    let hash = client.nodes()[0].block(EARLY.next()).await.unwrap().hash;
    // A start reads only from its newest state on.
    let paid = traffic::send(network.folder(), &client, 100).await.into_keys().last().unwrap();
    network.wait_for(4, |it| it.executed_height > paid.height.plus(20)).await.unwrap();
    network.terminate(4).await.unwrap();
    network.start(4).unwrap();
    network.wait_for(4, |it| it.executed_height > paid.height.plus(40)).await.unwrap();

    // The records that name that block, which no client asks for.
    for file in fs::read_dir(network.data_path(4).join("blocks")).unwrap().flatten() {
        let bytes = fs::read(file.path()).unwrap();
        let places = bytes.windows(32).enumerate().filter(|(_, window)| *window == hash.0);
        places.for_each(|(offset, _)| super::past::flip(&file.path(), offset as u64));
    }
    let back_up = "backup saved --dir network/node-4";
    fail(root, back_up, "is damaged or missing");
    let metrics = network.probe(4).metrics().await.unwrap();
    assert!(metrics.contains("\ntollway_last_backup_timestamp_seconds 0"));

    network.terminate(4).await.unwrap();
    network.start(4).unwrap();
    let succeeds = async || tollway(root, back_up).output().unwrap().status.success();
    network.until("the backup succeeds", succeeds).await.unwrap();
}

#[tokio::test]
async fn blocks_that_left_no_trace_at_the_start_of_a_file_are_mended_too() {
    let root = tempdir().unwrap();
    let arguments = "--followers=1 --lifetime-ms=1000 --snapshot-interval=1s --retention=1h";
    let init_arguments = arguments.split(' ').map(String::from).collect();
    let setup = Setup { validators: 1, block_interval_ms: 20, init_arguments, ..Setup::default() };
    let mut network =
        LocalNetwork::init(root.path(), &setup, &Funding::uniform(ACCOUNTS, BALANCE)).unwrap();
    network.start_all().unwrap();
    // Each start begins a file, and reads only from its newest state on.
    for _ in 0..4 {
        let goal = follower_shows(&network, |it| it.gaps.is_empty()).await.ordered_height.plus(150);
        follower_shows(&network, |it| it.executed_height > goal).await;
        network.terminate(FOLLOWER).await.unwrap();
        network.start(FOLLOWER).unwrap();
    }
    follower_shows(&network, |it| it.gaps.is_empty()).await;
    let client = traffic::client(network.folder(), [0]);
    let paid = traffic::send(network.folder(), &client, 100).await.into_keys().last().unwrap();
    follower_shows(&network, |it| it.executed_height > paid.height.plus(200)).await;
    let files = fs::read_dir(network.data_path(FOLLOWER).join("blocks")).unwrap().flatten();
    let long = files.filter(|file| file.metadata().unwrap().len() > 50_000);
    let mut long = Vec::from_iter(long.map(|file| file.path()));
    long.sort();
    let mut bytes = fs::read(&long[1]).unwrap();
    bytes[4096..49_000].fill(0);
    fs::write(&long[1], bytes).unwrap();

    let back_up = format!("backup saved {DIR}");
    fail(root.path(), &back_up, "is damaged or missing");
    network.terminate(FOLLOWER).await.unwrap();
    network.start(FOLLOWER).unwrap();
    let succeeds = async || tollway(root.path(), &back_up).output().unwrap().status.success();
    network.until("the backup succeeds", succeeds).await.unwrap();
}

#[tokio::test]
async fn a_first_backup_fails_if_a_joiner_has_lost_its_shares_from_before_it_joined() {
    const SEALING: [&str; 3] = ["node", "--segment-heights", "16"];
    let root = tempdir().unwrap();
    let mut pair = Pair::begin(root.path(), &SEALING, "forever").await;
    let rig = local::tollway().unwrap().with_file_name("tollway-rig");
    pair.network.set_command(FOLLOWER, rig, &SEALING);
    pair.restart_with("forever").await;
    succeed(root.path(), "change --dir network --add-node 1");
    // The first file has then outlived the least retention, which is 420 of these blocks.
    let goal = follower_shows(&pair.network, |it| it.voting).await.ordered_height.plus(420);
    follower_shows(&pair.network, |it| it.settled_height > goal).await;
    pair.network.terminate(FOLLOWER).await.unwrap();

    set_retention(&pair.network, FOLLOWER, "1s");
    fs::remove_file(&pair.first_file).unwrap();
    let shares = pair.network.folder().node_path(FOLLOWER).join("shares");
    fs::remove_dir_all(shares).unwrap();
    fail(root.path(), &format!("backup saved {DIR}"), "block 1 is damaged or missing");
}
