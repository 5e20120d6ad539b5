//! One node's own folder: its key and its configuration.

use std::{
    fs::File,
    io::{ErrorKind, Read, Write},
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use tollway_node::process::{Address, Api, Config, History, Peer, durable, secret_file};
use tollway_protocol::Hash;

pub const KEY_FILE: &str = "node.key";

/// The ids of the networks that the key has joined, one a line.
const NETWORKS_FILE: &str = "networks-joined";

pub fn create(folder: &Path, seed: &[u8; 32]) -> Result<()> {
    super::create_folder(folder)?;
    secret_file::create(&folder.join(KEY_FILE), seed)
}

/// Call it only for a key that has just been made.
pub fn start_list_of_networks(folder: &Path) -> Result<()> {
    let path = folder.join(NETWORKS_FILE);
    let create = || File::create(&path)?.sync_all().and_then(|()| durable::sync_name(&path));
    create().with_context(|| format!("cannot create {}", path.display()))
}

/// Whether the key has surely never joined `network`. It is noted, so this is true at most once.
/// A key that was restored without its list may have joined any.
pub fn is_first_join(folder: &Path, network: Hash) -> Result<bool> {
    let path = folder.join(NETWORKS_FILE);
    let note = || {
        let mut file = match File::options().read(true).append(true).open(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(false),
            opened => opened?,
        };
        let mut joined = String::new();
        file.read_to_string(&mut joined)?;
        if joined.contains(&network.to_string()) {
            return Ok(false);
        }
        writeln!(file, "{network}")?;
        file.sync_all().map(|()| true)
    };
    note().with_context(|| format!("cannot write {}", path.display()))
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
        api: Api { listen: api, tls: None, proxies: None },
        history: History::default(),
        choice: None,
        validators,
        followers: Vec::new(),
    }
}

/// What to listen on so as to be reached at `address`.
pub fn every_interface(address: &Address) -> IpAddr {
    match address.host().parse() {
        Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
        _ => Ipv4Addr::UNSPECIFIED.into(),
    }
}
