//! `tollway backup` and `tollway restore`.
//!
//! A backup is an index, and the files' parts, each named by its hash. The index is written last, so a run
//! that is cut short leaves the last backup whole, and the next sends only the parts that are missing.

mod restore;
mod save;
mod store;

use std::{collections::BTreeMap, fs::File, path::PathBuf, time::SystemTime};

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde::{Deserialize, Serialize};
use tollway_node::process::{
    Config, Folder,
    backup::{NodeFiles, Section},
    secret_file,
};
use tollway_protocol::{ChainSpec, Hash, PublicKey, ValidatorSecret};

use self::store::Store;
pub use self::{restore::restore, save::save};

pub const HELP: &str = "\
For S3, set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and AWS_SESSION_TOKEN if the keys are
temporary. No other source of credentials is tried.

A backup has no key, no votes and no settings. It has the ledger, and is not encrypted.";

const FORMAT: u32 = 1;
const PART_BYTES: u64 = 16 << 20;
const FILES_AT_ONCE: usize = 8;

#[derive(Args)]
pub struct Options {
    /// The backup: a folder, or s3://BUCKET/PREFIX. Give each node its own.
    location: String,
    /// The node's folder, with its node.toml.
    #[arg(long)]
    dir: PathBuf,
    /// The S3 server, if it is not Amazon's.
    #[arg(long, env = "AWS_ENDPOINT_URL", value_name = "URL")]
    endpoint: Option<String>,
    /// The bucket's region.
    #[arg(long, env = "AWS_REGION", default_value = "us-east-1")]
    region: String,
}

#[derive(Serialize, Deserialize)]
struct Index {
    format: u32,
    network: Hash,
    node: PublicKey,
    sections: BTreeMap<Section, BTreeMap<String, Saved>>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Saved {
    bytes: u64,
    modified: SystemTime,
    parts: Vec<Hash>,
}

/// A node and its backup. Only one command at a time has them.
struct Job {
    config: Config,
    spec: ChainSpec,
    identity: PublicKey,
    files: NodeFiles,
    store: Store,
    _lock: File,
}

impl Job {
    fn begin(options: &Options, open: fn(&Options) -> Result<Store>) -> Result<Self> {
        let dir = &options.dir;
        let config = Config::read(dir)?;
        let spec = Folder::new(dir.join(&config.network)).spec()?;
        let secret = ValidatorSecret::from_seed(secret_file::read(&dir.join(&config.key))?);
        let lock = File::open(dir).with_context(|| format!("cannot open {}", dir.display()))?;
        ensure!(lock.try_lock().is_ok(), "another backup or restore of this node is running");
        let (identity, files) = (secret.identity.public(), NodeFiles::of(dir));
        Ok(Self { config, spec, identity, files, store: open(options)?, _lock: lock })
    }

    async fn index(&self) -> Result<Option<Index>> {
        #[derive(Deserialize)]
        struct Versioned {
            format: u32,
        }
        const DAMAGED: &str = "the backup's index is damaged";
        let Some(bytes) = self.store.get_index().await? else { return Ok(None) };
        let Versioned { format } = serde_json::from_slice(&bytes).context(DAMAGED)?;
        ensure!(
            format == FORMAT,
            "the backup is in format {format}, and this program reads {FORMAT}"
        );
        let index: Index = serde_json::from_slice(&bytes).context(DAMAGED)?;
        ensure!(
            index.network == self.spec.id(),
            "that is a backup of another network, {}",
            index.network
        );
        Ok(Some(index))
    }
}
