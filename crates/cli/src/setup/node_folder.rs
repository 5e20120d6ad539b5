//! One node's own folder: its key and its configuration.

use std::{
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use tollway_node::process::{Api, Config, History, Peer, secret_file};

pub const KEY_FILE: &str = "node.key";

pub fn create(folder: &Path, seed: &[u8; 32]) -> Result<()> {
    fs::create_dir_all(folder).with_context(|| format!("cannot create {}", folder.display()))?;
    secret_file::create(&folder.join(KEY_FILE), seed)
}

/// A configuration with everything else at its default.
pub fn config(
    network: PathBuf,
    listen: SocketAddr,
    api: SocketAddr,
    validators: Vec<Peer>,
) -> Config {
    Config {
        network,
        key: KEY_FILE.into(),
        listen,
        threads: None,
        test_network: false,
        api: Api { listen: api, tls: None },
        history: History::default(),
        choice: None,
        validators,
        followers: Vec::new(),
    }
}
