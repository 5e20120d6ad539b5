//! The archives from 0.3.0 on: validators that keep only shares of their first blocks, a change of validators,
//! backups, and payments that were saved or left unfinished. `tests/released/write` has each step.

use std::{
    collections::BTreeMap,
    env,
    ffi::OsString,
    fs::{self, File},
    path::Path,
};

use tempfile::{TempDir, tempdir};
use tollway_rig::local::LocalNetwork;

use super::{exports_as_it_did, has_the_statement_that_it_had, reads_every_block_alone, unpack_of};
use crate::{
    paying_twice::printed_flags,
    program::{
        BALANCE, DECLINED, REFUSED, UNKNOWN, by_order, eventually, exit_with, succeed, tollway,
    },
};

/// They have pruned their logs. Node 1 was the fourth, and is switched off.
const FOUNDERS: [usize; 3] = [0, 2, 3];
/// It took node 1's seat, and has every block from its time as a follower.
const JOINER: usize = 4;
const FOLLOWER: usize = 5;
const NODES: [usize; 5] = [0, 2, 3, JOINER, FOLLOWER];

struct Release {
    name: &'static str,
    /// The chain records where peers call the joiner, so that port cannot be moved.
    joiner_port: u16,
    /// How many segments its validators had sealed.
    segments: usize,
}

const V0_3_0: Release = Release { name: "0.3.0", joiner_port: 1208, segments: 2 };
/// It also has slices, a mandate and an encrypted backup.
const V0_4_0: Release = Release { name: "0.4.0", joiner_port: 1228, segments: 3 };

/// The change raised it from 1.
const FEE: u64 = 2;

#[tokio::test]
async fn a_network_that_0_3_0_wrote_opens_whole_and_goes_on() {
    Archive::unpack(V0_3_0).opens_whole_and_goes_on().await;
}

#[tokio::test]
async fn a_network_that_0_4_0_wrote_opens_whole_and_goes_on() {
    let mut archive = Archive::unpack(V0_4_0);
    archive.opens_whole_and_goes_on().await;
    let mandate = succeed(archive.root(), "mandate --dir network --from 7 --to 8 --show");
    assert_eq!(mandate["left"], "550", "{mandate}");
}

#[tokio::test]
async fn backups_that_0_3_0_made_restore_whole_and_can_be_brought_up_to_date() {
    backups_restore_whole_and_can_be_brought_up_to_date(V0_3_0).await;
}

#[tokio::test]
async fn backups_that_0_4_0_made_restore_whole_and_can_be_brought_up_to_date() {
    backups_restore_whole_and_can_be_brought_up_to_date(V0_4_0).await;
}

/// It was made after about 20 blocks.
#[tokio::test]
async fn an_encrypted_backup_that_0_4_0_made_restores_with_its_key() {
    let Archive { mut network, root, _lock, .. } = Archive::unpack(V0_4_0);
    network.erase(FOLLOWER).unwrap();
    let place = format!("backup-encrypted --dir network/node-{FOLLOWER}");
    succeed(root.path(), &format!("restore {place} --key-file backup.key"));
    let list = root.path().join("export/blocks.csv");
    let blocks = fs::read_to_string(&list).unwrap();
    fs::write(list, String::from_iter(blocks.split_inclusive('\n').take(20))).unwrap();
    reads_every_block_alone(root.path(), &mut network, FOLLOWER).await;
}

async fn backups_restore_whole_and_can_be_brought_up_to_date(release: Release) {
    let mut archive = Archive::unpack(release);
    let shares = NODES.map(|node| archive.shares(node));
    for node in NODES {
        let (network, arguments) =
            (&archive.network, format!("backup-{node} --dir network/node-{node}"));
        if node % 2 == 1 {
            succeed(archive.root(), &format!("backup {arguments}"));
        }
        // The founders keep their votes, or the network would need its operators to choose a chain.
        if FOUNDERS.contains(&node) {
            for folder in ["blocks", "epochs", "headers", "snapshots", "../shares"] {
                fs::remove_dir_all(network.data_path(node).join(folder)).unwrap();
            }
        } else {
            network.erase(node).unwrap();
        }
        succeed(archive.root(), &format!("restore {arguments}"));
    }
    assert!(NODES.map(|node| archive.shares(node)) == shares);

    archive.opens_whole_and_goes_on().await;
    for node in NODES {
        archive.network.kill(node);
        succeed(archive.root(), &format!("backup backup-{node} --dir network/node-{node}"));
    }
}

#[tokio::test]
async fn each_payment_that_0_3_0_left_unfinished_is_paid_once() {
    each_unfinished_payment_is_paid_once(V0_3_0).await;
}

#[tokio::test]
async fn each_payment_that_0_4_0_left_unfinished_is_paid_once() {
    each_unfinished_payment_is_paid_once(V0_4_0).await;
}

async fn each_unfinished_payment_is_paid_once(release: Release) {
    let mut archive = Archive::unpack(release);
    archive.start(&NODES).await;
    let (root, api) = (archive.root(), archive.network.probe(0).api());
    let till = format!("--genesis till/genesis.json --key till/till.key --node {api}");

    let resolution = |command: &str, place: &str| {
        let output = tollway(root, &format!("{command} {place}")).output().unwrap();
        let said = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.code() == Some(UNKNOWN) && !said.contains("--order"), "{said}");
        format!("{} {place}", said.split('`').nth(1).expect(&said))
    };

    // These two runs were killed before they heard that they had paid.
    let transfers = fs::read_to_string(root.join("export/transfers.csv")).unwrap();
    let killed = [(3, BALANCE, 300, "--dir network"), (51, 1000, 400, &till)];
    for (payer, had, amount, place) in killed {
        let pay = format!("pay --from {payer} --to 2 --amount {amount}");
        let resolve = resolution(&pay, place);
        let (paid, mut command) = (succeed(root, &resolve), format!("{pay} {place}"));
        assert!(transfers.contains(&format!("{},{payer},2,", paid["id"].as_str().unwrap())));
        let file = resolve.split(' ').nth(1).unwrap();
        assert_eq!(succeed(root, &format!("{command} --save {file}")), paid);
        archive.has_balance(payer, had - amount - FEE);

        // Once it is settled, the same command is a new payment.
        if place == till {
            command = format!("{command} {}", printed_flags(root, &command));
        }
        assert_ne!(succeed(root, &command)["id"], paid["id"]);
        archive.has_balance(payer, had - 2 * (amount + FEE));
    }

    // This one reached no node, and has long expired.
    let pay = "pay --from 5 --to 2 --amount 500";
    exit_with(root, &resolution(pay, "--dir network"), REFUSED, "expired unpaid");
    succeed(root, &format!("{pay} --dir network"));
    archive.has_balance(5, BALANCE - 500 - FEE);
}

#[tokio::test]
async fn a_code_that_0_4_0_printed_finds_its_payments_fate_where_none_of_its_files_are() {
    const PAID: &str = "7a87139e3e8695d820e79ec5435ee29d4979a2ffa2010000e85ae46d";
    const UNPAID: &str = "c2969c16794f3e8e39780ad690b4110103fba2ffa20100005173d7e2";
    let mut archive = Archive::unpack(V0_4_0);
    archive.start(&NODES).await;
    let root = archive.root();
    for folder in ["payments", "state", "network/payments"] {
        fs::remove_dir_all(root.join(folder)).unwrap();
    }
    let pay = format!(
        "pay --dir network --from 51 --to 2 --amount 400 --key till/till.key --resume {PAID}"
    );
    for (right, wrong) in [("400", "401"), ("till/till.key", "rider.key"), ("e85ae46d", "00000000")]
    {
        exit_with(root, &pay.replacen(right, wrong, 1), UNKNOWN, "this run sent nothing");
    }
    assert_eq!(succeed(root, &pay)["id"], PAID[..32]);
    let unpaid = format!("pay --dir network --from 5 --to 2 --amount 500 --resume {UNPAID}");
    exit_with(root, &unpaid, REFUSED, "expired unpaid");
    archive.has_balance(51, 1000 - 400 - FEE);
    archive.has_balance(5, BALANCE);
}

#[test]
fn a_file_that_0_4_0_saved_is_named_after_it_has_been_moved() {
    const KEY_FILE: &str = "--key till/till.key";
    const COMMAND: &str = "--sign-with false --public-key c606a89f755ffa5f6226186fd58b1061f30538895d01a58322cbecd996048868";
    // These are the marks that 0.4.0 left for this payment.
    const BY_KEY_FILE: [&str; 2] = [
        "84030632aa477100f835987f565deed4180ae0f5ba19cf87083cf4ed422e766a",
        "bee78c3933d522612c0d57400d4f91135b723e5b83143af30137b4cd559582a9",
    ];
    const BY_COMMAND: [&str; 2] = [
        "a783fc5bbb5bf321a9591f46f8fd5163a05a4d70997f16639bf698fa6e08f2da",
        "closed/45523f4e1e90c0d846b493436c2d65ca02dca852bb44f05023f67c3cd46a974a",
    ];
    const BY_PATH: [&str; 2] = [
        "cc9b64a33d81cf8b12fb4d75a6a0657e5ee60aa59a2e6efd0a40aaf99dc6c405",
        "0b8921dd28400b4ed59f0f8ae6bc14ec7f7a9c2c808c773c42af740e94c8ec87",
    ];
    let archive = Archive::unpack(V0_4_0);
    let root = archive.root();
    let pay =
        "pay --genesis till/genesis.json --node http://127.0.0.1:1 --from 51 --to 2 --amount 250";
    for (place, marks, file) in [
        ("day", BY_KEY_FILE, "day/fare.json"),
        ("day", BY_COMMAND, "day/fare.json"),
        ("till/payments/used", BY_PATH, "/tmp/tollway-moved-day/fare.json"),
        ("state/tollway/used", BY_PATH, "/tmp/tollway-moved-day/fare.json"),
    ] {
        let folder = root.join(place).join(".tollway-used-0");
        fs::create_dir_all(folder.join("closed")).unwrap();
        for mark in marks {
            fs::write(folder.join(mark), "").unwrap();
        }
        let same = format!("{pay} --save {file}");
        for key in [KEY_FILE, COMMAND] {
            let same = format!("{same} {key}");
            exit_with(root, &same, UNKNOWN, &format!("{file} held a payment"));
            exit_with(root, &by_order(&same), UNKNOWN, &format!("{file} held a payment"));
            printed_flags(root, &same.replace("fare.json", "next.json"));
        }
        printed_flags(root, &format!("{} {KEY_FILE}", same.replace("250", "251")));
        fs::remove_dir_all(folder).unwrap();
    }
}

struct Archive {
    network: LocalNetwork,
    root: TempDir,
    segments: usize,
    /// Only one test at a time can have the joiner's port. It is dropped last.
    _lock: File,
}

impl Archive {
    fn unpack(Release { name, joiner_port, segments }: Release) -> Self {
        let lock =
            File::create(env::temp_dir().join(format!("tollway-{joiner_port}.lock"))).unwrap();
        lock.lock().unwrap();
        let root = tempdir().unwrap();
        let network = unpack_of(root.path(), name, 2, &[joiner_port]);
        Self { network, root, segments, _lock: lock }
    }

    fn root(&self) -> &Path {
        self.root.path()
    }

    async fn start(&mut self, nodes: &[usize]) {
        nodes.iter().for_each(|&node| self.network.start(node).unwrap());
        self.network.wait_until_committing().await.unwrap();
        for &node in nodes {
            let probe = self.network.probe(node);
            eventually("a node is ready", async || probe.get("/v1/ready").await.ok()).await;
        }
    }

    /// The name and the bytes of each of the node's shares.
    fn shares(&self, node: usize) -> BTreeMap<OsString, Vec<u8>> {
        let files = fs::read_dir(self.network.folder().node_path(node).join("shares"));
        let files = files.into_iter().flatten().map(Result::unwrap);
        let shares = files.filter(|file| file.file_name().to_string_lossy().contains(".share-"));
        shares.map(|file| (file.file_name(), fs::read(file.path()).unwrap())).collect()
    }

    fn has_balance(&self, account: u32, balance: u64) {
        let shown = succeed(self.root(), &format!("balance {account} --dir network"));
        assert_eq!(shown["balance"], balance.to_string(), "account {account}");
    }

    async fn opens_whole_and_goes_on(&mut self) {
        let shares = NODES.map(|node| self.shares(node));
        let kept = NODES.map(|node| if node == FOLLOWER { 0 } else { self.segments });
        assert_eq!(shares.each_ref().map(BTreeMap::len), kept);
        for node in [JOINER, FOLLOWER] {
            reads_every_block_alone(self.root.path(), &mut self.network, node).await;
        }

        // A log is pruned again after each start. The founders then have the first blocks only as shares.
        self.start(&FOUNDERS).await;
        for node in FOUNDERS {
            let lowest =
                async || self.network.probe(node).count("tollway_history_lowest_block").await;
            let has_pruned = async || lowest().await.is_ok_and(|lowest| lowest > 1024);
            self.network.until("the first blocks have left the log", has_pruned).await.unwrap();
        }
        for node in FOUNDERS {
            exports_as_it_did(self.root(), &self.network, node).await;
        }
        self.start(&[JOINER, FOLLOWER]).await;
        for node in [JOINER, FOLLOWER] {
            exports_as_it_did(self.root(), &self.network, node).await;
        }
        has_the_statement_that_it_had(self.root(), &self.network, FOLLOWER).await;
        self.network.wait_for(JOINER, |status| status.voting).await.unwrap();

        let root = self.root();
        for file in ["payment.json", "payment-after-the-change.json", "opening.json"] {
            succeed(root, &format!("verify --genesis network/genesis.json {file}"));
            succeed(root, &format!("resolve --dir network {file}"));
        }
        succeed(root, "pay --dir network --batch orders.csv");
        self.has_balance(6, BALANCE - 60 - 1);
        let fare = "pay --dir network --from 50 --to 2 --amount 1 --key";
        exit_with(root, &by_order(&format!("{fare} lost.key --deadline 1m")), DECLINED, "key");
        succeed(root, &by_order(&format!("{fare} rider.key")));
        self.has_balance(50, 490 - 1 - FEE);

        for (node, before) in NODES.into_iter().zip(shares) {
            let now = self.shares(node);
            assert!(before.iter().all(|(name, bytes)| now.get(name) == Some(bytes)), "node {node}");
        }
    }
}
