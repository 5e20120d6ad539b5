//! Backups in a folder, and in SeaweedFS, a real S3 server.

use std::{
    fs,
    net::TcpStream,
    path::Path,
    process::{Command, Output},
};

use serde_json::{Value, json};
use tempfile::tempdir;
use tollway_node::UnusedKey;
use tollway_protocol::{Hash, Height};
use tollway_rig::local::{LocalNetwork, Ports, Process, TIMEOUT};

use crate::{
    program::{eventually, fail, network, running_network, succeed, tollway},
    traffic::{self, Ledger},
};

const FOLLOWER: usize = 4;

struct S3 {
    port: usize,
    _process: Process,
    _ports: Ports,
}

impl S3 {
    /// It makes a bucket when that is first written to.
    fn start(root: &Path) -> Self {
        let (ports, folder) = (Ports::claim(2).unwrap(), root.join("s3"));
        fs::create_dir(&folder).unwrap();
        let keys = json!([{ "accessKey": "tester", "secretKey": "right" }]);
        let users = json!({ "identities": [{ "name": "tester", "credentials": keys, "actions": ["Admin"] }] });
        fs::write(folder.join("users.json"), users.to_string()).unwrap();
        let mut weed = Command::new("weed");
        weed.current_dir(&folder).args([
            "server",
            "-dir=.",
            "-ip=127.0.0.1",
            "-master.telemetry=false",
        ]);
        weed.args([
            "-master.peers=none",
            "-master.volumeSizeLimitMB=256",
            "-volume.minFreeSpace=0",
        ]);
        weed.args(["-volume.max=32", "-s3", "-s3.config=users.json", "-s3.port.iceberg=0"]);
        weed.args(["-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"]);
        for (part, port) in ["s3", "master", "volume", "filer"].into_iter().zip(ports.first()..) {
            weed.args([format!("-{part}.port={port}"), format!("-{part}.port.grpc={}", port + 4)]);
        }
        let process =
            Process::spawn(weed, &root.join("s3.log")).expect("`.ci/run` installs SeaweedFS");
        Self { port: ports.first(), _process: process, _ports: ports }
    }

    async fn run(&self, root: &Path, secret: &str, arguments: &str) -> Output {
        let address = format!("127.0.0.1:{}", self.port);
        eventually("the S3 server listens", async || TcpStream::connect(&address).ok()).await;
        let mut command = tollway(root, &format!("{arguments} --json --endpoint http://{address}"));
        command.env("AWS_ACCESS_KEY_ID", "tester").env("AWS_SECRET_ACCESS_KEY", secret);
        command.env_remove("AWS_SESSION_TOKEN").env("NO_PROXY", "127.0.0.1").output().unwrap()
    }
}

/// Asks a node that has no peer for every certificate.
async fn proves_alone(network: &LocalNetwork, node: usize, paid: &Ledger) {
    let transfers = Vec::from_iter(paid.values().copied());
    let outcomes = traffic::client(network.folder(), [node]).resolve(&transfers, TIMEOUT).await;
    assert!(
        outcomes.iter().map(|it| it.position()).eq(paid.keys().copied().map(Some)),
        "{outcomes:?}"
    );
}

async fn until_past(network: &LocalNetwork, node: usize, paid: &Ledger) -> Height {
    let (client, last) =
        (traffic::client(network.folder(), [node]), paid.keys().last().unwrap().height);
    let height = async || {
        Some(client.nodes()[0].status().await.ok()?.settled_height).filter(|it| *it > last)
    };
    eventually("the payments are settled", height).await
}

#[tokio::test]
async fn a_follower_that_is_backed_up_to_s3_as_it_runs_is_restored_with_no_peer() {
    let root = tempdir().unwrap();
    let (root, s3) = (root.path(), S3::start(root.path()));
    let mut network = running_network(root, "--followers 1").await;
    let dir = network.folder().node_path(FOLLOWER);
    let command = |verb| format!("{verb} s3://ledger/nodes/follower --dir {}", dir.display());
    let (client, mut paid) = (traffic::client(network.folder(), 0..4), Ledger::new());
    succeed(root, "new-key --out backup.key");
    let encrypted =
        |verb| command(verb).replace("/nodes/", "/encrypted/") + " --key-file backup.key";
    let run = async |command: String| {
        let output = s3.run(root, "right", &command).await;
        assert!(output.status.success(), "{command}: {}", String::from_utf8_lossy(&output.stderr));
    };
    for _ in 0..2 {
        paid.extend(traffic::send(network.folder(), &client, 100).await);
        until_past(&network, FOLLOWER, &paid).await;
        run(command("backup")).await;
        run(encrypted("backup")).await;
    }
    let refusal = s3.run(root, "wrong", &command("backup")).await;
    assert!(String::from_utf8_lossy(&refusal.stderr).contains("403"), "{refusal:?}");

    (0..4).for_each(|node| network.kill(node));
    for restore in [command("restore"), encrypted("restore")] {
        network.kill(FOLLOWER);
        network.erase(FOLLOWER).unwrap();
        run(restore).await;
        network.start(FOLLOWER).unwrap();
        proves_alone(&network, FOLLOWER, &paid).await;
    }
}

#[tokio::test]
async fn a_restored_validator_has_no_old_votes_and_signs_nothing_until_the_others_go_on() {
    let root = tempdir().unwrap();
    let (root, mut network) = (root.path(), network(root.path(), ""));
    let marks = network.data_path(0).join(UnusedKey::PARTITION);
    let mark = fs::read_dir(&marks).unwrap().next().unwrap().unwrap().path();
    network.start_all().unwrap();
    let client = traffic::client(network.folder(), 0..4);
    let mut paid = traffic::send(network.folder(), &client, 100).await;
    until_past(&network, 0, &paid).await;
    let [own, other] =
        [0, 1].map(|node| format!("saved --dir {}", network.folder().node_path(node).display()));
    fail(root, &format!("restore {own}"), "there is no backup");
    succeed(root, &format!("backup {own}"));
    fail(root, &format!("backup {other}"), "give each its own");
    paid.extend(traffic::send(network.folder(), &client, 100).await);

    // A new machine, whose folder wrongly says that the key has never voted.
    [0, 1].into_iter().for_each(|node| network.kill(node));
    network.erase(0).unwrap();
    fs::create_dir_all(&marks).and_then(|()| fs::write(mark, "")).unwrap();
    fail(root, &format!("backup {own}"), "behind its backup");
    assert_eq!(succeed(root, &format!("restore {own}"))["needs_restart"], false);
    for entry in fs::read_dir(network.data_path(0)).unwrap() {
        let name = entry.unwrap().file_name().into_string().unwrap();
        assert!(
            ["blocks", "epochs", "headers", "last-backup", "open", "snapshots"].contains(&&*name),
            "{name}"
        );
    }
    network.start(0).unwrap();
    let status = async || client.nodes()[0].status().await.ok();
    let is_fenced = async || {
        let status = status().await?;
        assert!(!status.voting, "it votes, though no block has been committed without it");
        status.activity.contains("may have voted").then_some(())
    };
    eventually("it waits behind its fence", is_fenced).await;
    network.start(1).unwrap();
    eventually("it votes", async || status().await.filter(|it| it.voting && it.gaps.is_empty()))
        .await;
    (1..4).for_each(|node| network.kill(node));
    proves_alone(&network, 0, &paid).await;
}

#[tokio::test]
async fn a_running_node_takes_what_is_sound_in_a_backup_at_its_next_start() {
    let root = tempdir().unwrap();
    let mut network = running_network(root.path(), "--followers 1").await;
    let (root, client) = (root.path(), traffic::client(network.folder(), 0..5));
    let paid = traffic::send(network.folder(), &client, 100).await;
    until_past(&network, FOLLOWER, &paid).await;
    (0..5).for_each(|node| network.kill(node));
    // A backup does not look inside a share.
    let shares = network.folder().node_path(FOLLOWER).join("shares");
    let [sound, rotten] = [1, 2].map(|it| format!("{it:012}-{it:012}-{}-0.share-0", Hash::ZERO));
    fs::create_dir_all(&shares).unwrap();
    [&sound, &rotten].into_iter().for_each(|name| fs::write(shares.join(name), name).unwrap());
    let own = format!("saved --dir {}", network.folder().node_path(FOLLOWER).display());
    succeed(root, &format!("backup {own}"));
    assert_eq!(succeed(root, &format!("backup {own}"))["sent_bytes"], 0);

    let index: Value =
        serde_json::from_slice(&fs::read(root.join("saved/tollway-backup.json")).unwrap()).unwrap();
    let saved = &index["sections"]["shares"][&rotten];
    fs::write(root.join("saved/tollway-parts").join(saved["parts"][0].as_str().unwrap()), "rot")
        .unwrap();
    network.erase(FOLLOWER).unwrap();
    network.start(FOLLOWER).unwrap();
    eventually("it runs", async || client.nodes()[FOLLOWER].status().await.ok()).await;
    fail(root, &format!("restore {own}"), "1 file(s) are damaged in the backup, such as shares/");
    fail(root, &format!("restore {own}"), "restart the node first");
    network.kill(FOLLOWER);
    network.start(FOLLOWER).unwrap();
    proves_alone(&network, FOLLOWER, &paid).await;
    assert_eq!(fs::read_to_string(shares.join(&sound)).unwrap(), sound);
    assert!(!shares.join(rotten).exists());
}

#[tokio::test]
async fn a_flat_folder_of_old_shares_is_filed_and_comes_back_whole_from_backups_of_before_and_after()
 {
    let root = tempdir().unwrap();
    let mut network = running_network(root.path(), "").await;
    let (root, node) = (root.path(), network.folder().node_path(0));
    network.wait_for(0, |status| status.ordered_height > Height(2)).await.unwrap();
    network.kill(0);
    // A move does not look inside a share, and a backup saves one that it reports as damaged.
    let name = |last: u64| format!("{last:012}-{last:012}-{}-0.share-0", Hash::ZERO);
    let [first, second, newest] = [65_536, 65_537, 131_073].map(name);
    let shares = node.join("shares");
    [&first, &second, &newest].iter().for_each(|it| fs::write(shares.join(it), it).unwrap());
    let backup = |name: &str| {
        fail(root, &format!("backup {name} --dir {}", node.display()), "share-0 is damaged")
    };
    backup("flat");

    let filed = [("000000000001-000000065536", &first), ("000000065537-000000131072", &second)];
    let is_filed = async || {
        let has = |(subfolder, name): &(&str, &String)| {
            fs::read_to_string(shares.join(subfolder).join(name)).is_ok_and(|it| it == **name)
        };
        (filed.iter().all(has) && !shares.join(&first).exists()).then_some(())
    };
    network.start(0).unwrap();
    eventually("the older shares are in subfolders", is_filed).await;
    assert!(shares.join(&newest).exists());
    network.kill(0);
    backup("filed");

    for saved in ["flat", "filed"] {
        fs::remove_dir_all(&shares).unwrap();
        succeed(root, &format!("restore {saved} --dir {}", node.display()));
        let subfolder = shares.join("000000131073-000000196608");
        assert_eq!(fs::read_to_string(subfolder.join(&newest)).unwrap(), newest, "{saved}");
        assert_eq!(fs::read_to_string(shares.join(&first)).unwrap(), first, "{saved}");
        assert_eq!(fs::read_to_string(shares.join(filed[1].0).join(&second)).unwrap(), second);
    }
}
