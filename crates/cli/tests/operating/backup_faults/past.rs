//! A lone validator's folder at several moments of its life. With no peer, all that it proves is on its disk.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    process::Command,
};

use tempfile::{TempDir, tempdir};
use tollway_protocol::{AccountId, Amount, Payee};
use tollway_rig::{
    funding::Funding,
    local::{LocalNetwork, Setup, TIMEOUT},
};

use crate::{
    program::{BALANCE, eventually},
    traffic::{self, Ledger},
};

pub const DIR: &str = "--dir network/node-0";

/// So few that even an idle node saves a snapshot at every interval.
const ACCOUNTS: u32 = 8;

pub struct Past {
    pub network: LocalNetwork,
    /// What it had certified by each moment.
    pub paid: Vec<Ledger>,
    /// What the node has certified on the chain that its folder now holds.
    current: Ledger,
    root: TempDir,
}

impl Past {
    pub async fn of(moments: usize, retention: &str) -> Self {
        let arguments =
            ["--lifetime-ms=4000", "--snapshot-interval=200ms", "--retention", retention];
        let init_arguments = arguments.map(String::from).into();
        let setup =
            Setup { validators: 1, block_interval_ms: 10, init_arguments, ..Setup::default() };
        let root = tempdir().unwrap();
        let network = LocalNetwork::init(root.path(), &setup, &Funding::uniform(ACCOUNTS, BALANCE));
        let mut past =
            Self { network: network.unwrap(), paid: Vec::new(), current: Ledger::new(), root };
        for _ in 0..moments {
            past.go_on(|_| true).await;
        }
        past
    }

    pub fn root(&self) -> &Path {
        self.root.path()
    }

    pub fn path(&self, inside: &str) -> PathBuf {
        self.network.folder().node_path(0).join(inside)
    }

    /// The files in one of the node's folders that hold anything, in order.
    pub fn files(&self, folder: &str) -> Vec<PathBuf> {
        let entries = fs::read_dir(self.path(folder)).into_iter().flatten().flatten();
        let mut files = Vec::from_iter(entries.map(|entry| entry.path()));
        files.retain(|file| file.metadata().is_ok_and(|it| it.is_file() && it.len() > 4096));
        files.sort();
        files
    }

    /// Runs the node, which begins a file of blocks, pays, and waits for `is_over`. That is the next moment.
    pub async fn go_on(&mut self, is_over: impl Fn(&Self) -> bool) {
        self.network.start(0).unwrap();
        let (client, payer) = (traffic::client(self.network.folder(), [0]), AccountId(1));
        let key = self.network.folder().seed().unwrap().account_key(payer);
        let (position, signed) = eventually("a payment is certified", async || {
            let transfer = client.new_transfer(payer, Payee::Account(AccountId(2)), Amount(5));
            let signed = transfer.sign(client.spec(), &key);
            Some((client.deliver(&[signed], TIMEOUT).await[0].position()?, signed))
        })
        .await;
        eventually("a later state is saved", async || {
            let later = self.path(&format!("data/snapshots/{:016x}", position.height.0));
            // The newest may be unfinished.
            let snapshots = self.files("data/snapshots");
            (snapshots.len() > 1 && snapshots[0] > later && is_over(self)).then_some(())
        })
        .await;
        self.network.terminate(0).await.unwrap();
        self.current.insert(position, signed);
        copy(&self.path(""), &self.moment(self.paid.len()));
        self.paid.push(self.current.clone());
    }

    /// Goes on until all the blocks that the node has now are left only in its shares.
    pub async fn go_on_until_pruned(&mut self) {
        let mut files = self.files("data/blocks");
        files.retain(|file| file.file_name().unwrap().len() == 24);
        self.go_on(|_| !files.iter().any(|file| file.exists())).await;
    }

    pub fn return_to(&mut self, moment: usize) {
        fs::remove_dir_all(self.path("")).unwrap();
        copy(&self.moment(moment), &self.path(""));
        self.current = self.paid[moment].clone();
    }

    pub fn lose(&self, folders: &[&str]) {
        for folder in folders.iter().map(|it| self.path(it)).filter(|it| it.exists()) {
            fs::remove_dir_all(folder).unwrap();
        }
    }

    /// Until it answers.
    pub async fn start(&mut self) {
        self.network.start(0).unwrap();
        self.network.wait_for(0, |_| true).await.unwrap();
    }

    /// Starts the node, and has it prove every payment up to that moment.
    pub async fn assert_proves(&mut self, moment: usize) {
        self.start().await;
        let (client, paid) = (traffic::client(self.network.folder(), [0]), &self.paid[moment]);
        let outcomes = client.resolve(&Vec::from_iter(paid.values().copied()), TIMEOUT).await;
        let positions = outcomes.iter().map(|outcome| outcome.position());
        assert!(positions.eq(paid.keys().copied().map(Some)), "{outcomes:?}");
        self.network.kill(0);
    }

    fn moment(&self, number: usize) -> PathBuf {
        self.root().join(format!("moment-{number}"))
    }
}

pub fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-aT").args([from, to]).status().unwrap().success());
}

pub fn cut(file: &Path, length: u64) {
    File::options().write(true).open(file).unwrap().set_len(length).unwrap();
}

/// As rot does: the file's length and time stay.
pub fn flip(file: &Path, offset: u64) {
    let (file, mut byte) = (File::options().read(true).write(true).open(file).unwrap(), [0]);
    let modified = file.metadata().unwrap().modified().unwrap();
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[!byte[0]], offset).and_then(|()| file.set_modified(modified)).unwrap();
}
