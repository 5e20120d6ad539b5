//! `tollway init`: a test network, with every key made from one seed.

use std::{
    fmt,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
};

use anyhow::{Result, ensure};
use bytes::Bytes;
use clap::{Args, value_parser};
use rayon::prelude::*;
use serde::Serialize;
use tollway_daemon::{
    Access, Address, Api, Config, Follower, History, Peer, Retention, limits::FOLLOWERS_MAX,
};
use tollway_datadir::{Cluster, ClusterNode, Folder, data_folder};
use tollway_host::{durable::Readers, owner};
use tollway_node::UnusedKey;
use tollway_protocol::{
    AccountId, Amount, Hash, Height, Rules, ValidatorSecret,
    limits::{ACCOUNTS_MAX, VALIDATORS_MAX},
    test_seed::TestSeed,
};

use super::{Accounts, found, funding, is_vacant, node_folder, rules::RuleOptions, supply};
use crate::{credentials::issue_for_test, csv_file, output::progress};

/// Keys that a thread makes between two steps of the progress bar.
const KEYS_PER_STEP: usize = 4096;

const VALIDATORS: u16 = 4;

/// Test networks are for measuring, so theirs stands in for heavier execution.
const BURN_US: u64 = 25;

#[derive(Args)]
pub struct Options {
    /// How many validators. Four tolerate one that fails [default: 4]
    #[arg(long, value_parser = value_parser!(u16).range(1..=VALIDATORS_MAX as i64))]
    validators: Option<u16>,
    /// How many followers, which are numbered after the validators and keep every block [default: 0]
    #[arg(long, value_parser = value_parser!(u16).range(..=FOLLOWERS_MAX as i64))]
    followers: Option<u16>,
    /// A CSV file of `first_account,count,balance`. Its first row covers all accounts, and later
    /// rows override it.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["accounts", "balance"])]
    funding: Option<PathBuf>,
    /// How many accounts, if there is no funding file.
    #[arg(long, default_value_t = 100_000, value_parser = value_parser!(u32).range(1..=ACCOUNTS_MAX as i64))]
    accounts: u32,
    /// What each of those accounts holds.
    #[arg(long, default_value_t = Amount(1_000_000))]
    balance: Amount,
    /// Node I listens for peers on this port + 2I, and for clients on the next.
    #[arg(long, default_value_t = 9000, value_parser = value_parser!(u16).range(1..))]
    base_port: u16,
    /// The names or IP addresses that the nodes are dealt over, in turn.
    #[arg(long, value_delimiter = ',', default_value = "127.0.0.1")]
    hosts: Vec<String>,
    /// How long validators keep whole blocks, before they keep only shares. By default an hour, or forever
    /// among fewer than 16.
    #[arg(long)]
    retention: Option<Retention>,
    /// The least time between two snapshots of a node's state.
    #[arg(long, default_value_t = History::default().snapshot_interval)]
    snapshot_interval: humantime::Duration,
    /// Any text. With it and --burn-rounds, the same options give the same folder on any machine.
    #[arg(long)]
    seed: Option<String>,
    /// Show accounts and transfers only to their owners and to credentials, as a real network does.
    //
    // It is off so that a test network can be read with curl and a browser. Give it to try credentials. There
    // is no gain to measure. See `journal/privacy.md`.
    #[arg(long)]
    private: bool,
    #[command(flatten)]
    rules: RuleOptions,
}

#[derive(Serialize)]
pub struct Made {
    dir: PathBuf,
    network: Hash,
    accounts: u32,
    supply: Amount,
    rules: Rules,
    nodes: Vec<ClusterNode>,
}

pub fn run(dir: &Path, options: &Options) -> Result<Made> {
    ensure!(is_vacant(dir)?, "{} is not empty", dir.display());
    owner::keep(dir, None);
    let addresses = options.addresses()?;
    let balances = options.balances()?;
    // Refused now, before the long wait for the keys.
    supply(&balances)?;
    // Timed before the keys occupy every core.
    let rules = options.rules.first(BURN_US);
    let seed = TestSeed(match &options.seed {
        Some(text) => Hash::tagged("tollway/test-seed", text).0,
        None => rand::random(),
    });
    let mut publics: Vec<_> = (0..addresses.len() as u16)
        .into_par_iter()
        .map(|node| ValidatorSecret::from_seed(seed.node_seed(node)).public())
        .collect();
    let followers = publics.split_off(options.validators().into());

    let folder = Folder::new(dir);
    let accounts = Accounts {
        keys: account_keys(&seed, balances.len()),
        balances,
        is_export: false,
        profiles: None,
    };
    let readers = if options.private { Readers::Owner } else { Readers::Anyone };
    let spec = found(&folder, "test", rules, publics, accounts, readers)?;
    folder.write_test_seed(&seed)?;
    let access = if options.private { issue_for_test(&folder, &spec)? } else { Access::default() };

    let validators = spec.epoch_at(Height::GENESIS).validators().iter().zip(&addresses);
    let validators: Vec<_> = validators
        .map(|(public, address)| Peer { identity: public.identity, address: address.clone() })
        .collect();
    let followers = followers.iter().zip(&addresses[validators.len()..]);
    let followers: Vec<_> = followers
        .map(|(public, address)| Follower {
            identity: public.identity,
            address: Some(address.clone()),
        })
        .collect();
    let is_local = addresses.iter().all(Address::is_loopback);
    let mut nodes = Vec::new();
    for (node, address) in (0..).zip(&addresses) {
        let name = PathBuf::from(format!("node-{node}"));
        let listen = SocketAddr::new(interface(address, is_local), address.port());
        let api = SocketAddr::new(listen.ip(), address.port() + 1);
        // Its money is not real, and its load comes from other machines.
        let plain = Api { listen: api, tls: None, proxies: None, plain_http: true };
        let config = Config {
            test_network: true,
            access: access.clone(),
            history: options.history(node),
            followers: followers.clone(),
            ..node_folder::config("..".into(), listen, plain, validators.clone())
        };
        node_folder::create(&dir.join(&name), &seed.node_seed(node))?;
        let identity = ValidatorSecret::from_seed(seed.node_seed(node)).identity.public();
        data_folder::mark_key_as_unused(&dir.join(&name), UnusedKey::of_joiner(&spec, identity))?;
        config.write(&dir.join(&name))?;
        let api = format!("http://{}", Address::new(&address.host(), api.port())?);
        nodes.push(ClusterNode { dir: name, api });
    }
    // Written last, so a folder that has it is whole.
    folder.write_cluster(&Cluster { nodes: nodes.clone() })?;
    let genesis = spec.genesis();
    let (accounts, supply) = (genesis.state.accounts, genesis.supply);
    Ok(Made { dir: dir.into(), network: spec.id(), accounts, supply, rules, nodes })
}

impl Options {
    /// Fails if other nodes are asked for than the network in `folder` has.
    pub fn ensure_same_nodes(&self, folder: &Folder) -> Result<()> {
        let validators = folder.spec()?.epoch_at(Height::GENESIS).validators().len();
        let followers = folder.cluster()?.nodes.len().saturating_sub(validators);
        ensure!(
            self.validators.is_none_or(|asked| usize::from(asked) == validators)
                && self.followers.is_none_or(|asked| usize::from(asked) == followers),
            "{} holds a network of {validators} validators and {followers} followers, which \
             cannot be changed: give another --dir",
            folder.path().display()
        );
        ensure!(
            !self.private || folder.test_credential().is_some(),
            "{} holds a public network: give another --dir",
            folder.path().display()
        );
        Ok(())
    }

    fn validators(&self) -> u16 {
        self.validators.unwrap_or(VALIDATORS)
    }

    /// Where each node listens for peers.
    fn addresses(&self) -> Result<Vec<Address>> {
        let nodes = self.validators() + self.followers.unwrap_or(0);
        let last_port = self.base_port.checked_add(2 * nodes - 1);
        ensure!(last_port.is_some(), "--base-port leaves no room for {} ports", 2 * nodes);
        let address = |(node, host): (u16, &String)| Address::new(host, self.base_port + 2 * node);
        Ok((0..nodes).zip(self.hosts.iter().cycle()).map(address).collect::<Result<_, _>>()?)
    }

    fn balances(&self) -> Result<Vec<Amount>> {
        let Some(path) = &self.funding else {
            return Ok(vec![self.balance; self.accounts as usize]);
        };
        csv_file::read(path, |file| funding::read(file))
    }

    fn history(&self, node: u16) -> History {
        let Self { retention, snapshot_interval, .. } = *self;
        let retention = retention.unwrap_or(Retention::among(self.validators().into()));
        let history = History { retention, snapshot_interval, ..History::default() };
        if node < self.validators() { history } else { history.for_follower() }
    }
}

/// A network that is all on this machine stays closed to others.
fn interface(address: &Address, is_local: bool) -> IpAddr {
    if is_local {
        address.host().parse().unwrap_or(Ipv4Addr::LOCALHOST.into())
    } else {
        node_folder::every_interface(address)
    }
}

fn account_keys(seed: &TestSeed, accounts: usize) -> Bytes {
    let bar = progress("making account keys", accounts as u64);
    let mut keys = vec![[0; 32]; accounts];
    keys.par_chunks_mut(KEYS_PER_STEP).enumerate().for_each(|(step, keys)| {
        for (key, account) in keys.iter_mut().zip(step * KEYS_PER_STEP..) {
            *key = seed.account_key(AccountId(account as u32)).public().0;
        }
        bar.inc(keys.len() as u64);
    });
    keys.into_flattened().into()
}

impl fmt::Display for Made {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { dir, network, accounts, supply, rules, nodes } = self;
        let Rules { k, block_interval_ms, burn_us, burn_rounds, .. } = rules;
        write!(
            formatter,
            "Wrote a test network of {} nodes to {}. Its keys are not secret.\n\
             \x20 id        {network}\n\
             \x20 accounts  {accounts}, holding {supply}\n\
             \x20 blocks    every {block_interval_ms} ms, k = {k}\n\
             \x20 burn      {burn_us} µs as {burn_rounds} rounds",
            nodes.len(),
            dir.display(),
        )
    }
}
