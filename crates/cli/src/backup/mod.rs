//! `tollway backup` and `tollway restore`.
//!
//! A backup is an index, and the files' parts, each named by its hash. The index is written last, and only
//! if no other run has written it meanwhile. So a run that is cut short or overtaken leaves the last backup
//! whole, and the next sends only the parts that are missing.

mod bucket;
mod encryption;
mod index;
mod parts;
mod restore;
mod salvage;
mod save;
mod server;
mod store;
mod versions;

use std::{collections::BTreeSet, fs::File, path::PathBuf, sync::Arc};

use anyhow::{Context, Result, ensure};
use clap::Args;
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    task::spawn_blocking,
};
use tollway_core::history::Expiry;
use tollway_daemon::Config;
use tollway_datadir::backup::{Examiner, Inventory, Loss, NodeFiles, Release};
use tollway_protocol::PublicKey;

pub use self::{
    restore::restore,
    save::{SaveOptions, save},
};

pub const HELP: &str = "\
For S3, set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and AWS_SESSION_TOKEN if the keys are
temporary. No other source of credentials is tried. The keys need s3:ListBucket and s3:GetObject,
and for a backup also s3:PutObject and s3:DeleteObject.

A backup has no key, no votes and no settings. It has the ledger, in the clear unless you give
--key-file.";

/// A file is checked in memory, so that the bytes that are checked are the ones that are copied.
const FILES_AT_ONCE: usize = 8;
const MEBIBYTES_AT_ONCE: u64 = 128;

#[derive(Args)]
pub struct Options {
    /// The backup: a folder, or s3://BUCKET/PREFIX. Give each node its own.
    location: String,
    /// The node's folder, with its node.toml.
    #[arg(long)]
    dir: PathBuf,
    /// The backup's own secret key, from `tollway new-key`. Keep a copy off the machine: nothing can be
    /// restored without it.
    //
    // It hides the ledger from whoever can read the store. It is off because a lost key loses the backup. Give
    // it for any store that is not yours alone. See `journal/encrypted-backups.md`.
    #[arg(long, value_name = "FILE")]
    key_file: Option<PathBuf>,
    #[command(flatten)]
    server: server::Server,
}

/// A node's files. Only one command at a time has them.
struct Node {
    config: Config,
    identity: PublicKey,
    files: NodeFiles,
    examiner: Arc<Examiner>,
    memory: Semaphore,
    _lock: File,
}

impl Node {
    fn open(Options { dir, .. }: &Options) -> Result<Self> {
        let config = Config::read(dir)?;
        let identity = crate::setup::node_folder::identity(dir)?;
        let lock = File::open(dir).with_context(|| format!("cannot open {}", dir.display()))?;
        ensure!(lock.try_lock().is_ok(), "another backup or restore of this node is running");
        let examiner = Arc::new(Examiner::of(dir, &config.network)?);
        Ok(Self {
            config,
            identity,
            files: NodeFiles::of(dir),
            examiner,
            memory: Semaphore::new(MEBIBYTES_AT_ONCE as usize),
            _lock: lock,
        })
    }

    /// For a section in which the node has these files.
    fn release<'a>(&'a self, present: &'a BTreeSet<String>) -> Release<'a> {
        let (spec, retention) = (&self.examiner.spec, self.config.history.retention.period());
        Release {
            spec,
            node: self.identity,
            expiry: retention.map(|period| Expiry::new(period, spec)),
            first_height: self.config.history.first_height,
            kept_by_validators: self.files.released(),
            present,
        }
    }

    fn loss_in(&self, backup: &Inventory) -> Option<Loss> {
        backup.loss(&self.release(&BTreeSet::new()))
    }

    /// Waits for room to hold a file of this length. A longer one than all the room is held alone.
    async fn room_for(&self, bytes: u64) -> Result<SemaphorePermit<'_>> {
        Ok(self.memory.acquire_many(MEBIBYTES_AT_ONCE.min(bytes >> 20) as u32).await?)
    }

    /// On another thread, so that requests go on meanwhile.
    async fn check<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Examiner) -> T + Send + 'static,
    ) -> Result<T> {
        let examiner = self.examiner.clone();
        Ok(spawn_blocking(move || work(&examiner)).await?)
    }
}
