//! `node.toml`: what one node's operator chooses. Nothing here affects which blocks are valid.

use std::{
    collections::BTreeSet,
    fmt, fs,
    io::Write,
    net::SocketAddr,
    num::NonZeroUsize,
    path::{Path, PathBuf},
    str::FromStr,
    thread::available_parallelism,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use serde::{
    Deserialize, Deserializer,
    de::{DeserializeOwned, Error},
};
use tollway_gateway::http::Proxies;
use tollway_host::durable::{NewFile, Readers};
use tollway_node::Choice;
use tollway_protocol::{AccountId, ChainSpec, Height, PublicKey};

use super::{Access, Address, Retention};
use crate::limits;

/// The settings that are tables, or lists of them.
const TABLES: [&str; 6] = ["api", "access", "history", "choice", "validators", "followers"];

/// Paths are relative to the node's folder.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub network: PathBuf,
    pub key: PathBuf,
    #[serde(deserialize_with = "super::address::deserialize_listen")]
    pub listen: SocketAddr,
    pub metrics: Option<SocketAddr>,
    pub threads: Option<NonZeroUsize>,
    /// Off by default. With it, a network begins its chain with no `tollway begin`. It is off because a
    /// network that lost every disk would then begin again by itself. Turn it on where the money is not real,
    /// as `init` does. There is no gain to measure. See `journal/second-chain.md`.
    #[serde(default)]
    pub test_network: bool,
    pub api: Api,
    #[serde(default)]
    pub access: Access,
    #[serde(default)]
    pub history: History,
    /// Unset by default. It lets a network go on after two chains have met. It is unset because it makes a
    /// node ignore every proof of the other chain. Set it on every node, once the operators have agreed on
    /// one. There is no gain to measure. See `journal/choosing-a-chain.md`.
    pub choice: Option<Choice>,
    pub validators: Vec<Peer>,
    #[serde(default)]
    pub followers: Vec<Follower>,
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Api {
    #[serde(deserialize_with = "super::address::deserialize_listen")]
    pub listen: SocketAddr,
    /// Off by default. It hides clients' requests on the way, and shows them which node answers. It is off
    /// because it needs a certificate, and proofs hold without it. Turn it on wherever clients come over a
    /// network that you do not control. Its cost was not measured. Only `journal/bugs/bug-tls-key-in-log.md`
    /// concerns it.
    pub tls: Option<TlsFiles>,
    /// Off by default. With it, each client behind a proxy has its own share of the gateway. Without
    /// it they take turns in one address's share, and one can use up its limits for all. It is off because
    /// whoever is listed can claim any address. Turn it on if clients come through an HTTP proxy that
    /// you run. See `journal/bugs/bug-shared-connection.md`.
    pub proxies: Option<Proxies>,
    /// Off in what `join` writes. With it, a private node that has neither `tls` nor `proxies` listens beyond
    /// loopback. It is off because tokens and transfers then cross in the clear. Turn it on inside a VPN, or behind
    /// a TCP proxy that does the TLS. There is no gain to measure. See `journal/bugs/bug-plain-http-by-default.md`.
    #[serde(default = "as_before_the_setting")]
    pub plain_http: bool,
}

/// A file of 0.3.0 lacks the setting, and its node's clients must not lose it in an upgrade.
fn as_before_the_setting() -> bool {
    true
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsFiles {
    pub certificate: PathBuf,
    pub key: PathBuf,
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct History {
    /// How long whole blocks are kept. Beyond that a validator keeps only its share, which is 1 / (f + 1) of
    /// their size, and a follower nothing.
    ///
    /// It is off on followers, which mostly serve old blocks, and among fewer than 16 validators, where
    /// whole copies survive more lost disks. Turn it on there to save disk. See `journal/coded-history.md`.
    #[serde(deserialize_with = "parsed")]
    pub retention: Retention,
    pub first_height: Height,
    #[serde(deserialize_with = "parsed")]
    pub snapshot_interval: humantime::Duration,
    /// The index of transfers by account, which is off by default. It gives the node statements to
    /// serve. It is off because it about doubles the disk used, and its writes would compete with a
    /// validator's votes. Turn it on for a follower, as `init` and `join` do.
    /// See `journal/statements-and-feed.md`.
    pub statements: bool,
    /// The only accounts that have statements. Theirs outlast the `retention`, so years fit on one disk. It
    /// is off because a follower then serves no other account. List the accounts that are audited.
    /// See `journal/audits.md`.
    pub statement_accounts: Option<BTreeSet<AccountId>>,
}

impl History {
    /// What a follower is for: keeping everything, and serving it by account.
    pub fn for_follower(self) -> Self {
        Self { retention: Retention::Forever, statements: true, ..self }
    }
}

impl Default for History {
    fn default() -> Self {
        Self {
            retention: Retention::Forever,
            first_height: Height(1),
            snapshot_interval: Duration::from_secs(16).into(),
            statements: false,
            statement_accounts: None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Peer {
    pub identity: PublicKey,
    pub address: Address,
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Follower {
    pub identity: PublicKey,
    /// Where other followers call it, to fetch history. A validator calls it only before it begins a chain.
    pub address: Option<Address>,
}

impl Config {
    /// Where the file is in a node's folder.
    pub fn path(folder: &Path) -> PathBuf {
        folder.join("node.toml")
    }

    pub fn read(folder: &Path) -> Result<Self> {
        let path = Self::path(folder);
        let read = || anyhow::Ok(toml::from_str(&fs::read_to_string(&path)?)?);
        read().with_context(|| format!("cannot read {}", path.display()))
    }

    /// These settings, with the `[access]` that the file has now.
    pub(super) fn with_latest_access(&self, folder: &Path) -> Result<Self> {
        #[derive(Deserialize)]
        struct Part {
            #[serde(default)]
            access: Access,
        }
        let Part { access } = Self::read_part(folder)?;
        Ok(Self { access, ..self.clone() })
    }

    /// These settings, with the `validators` and `followers` that the file has now.
    pub(super) fn with_latest_peers(&self, folder: &Path) -> Result<Self> {
        #[derive(Deserialize)]
        struct Part {
            validators: Vec<Peer>,
            #[serde(default)]
            followers: Vec<Follower>,
        }
        let Part { validators, followers } = Self::read_part(folder)?;
        Ok(Self { validators, followers, ..self.clone() })
    }

    /// A mistake in another setting's value does not count. But the part would pass for empty if its own
    /// name were misspelt, or the file half written.
    fn read_part<T: DeserializeOwned>(folder: &Path) -> Result<T> {
        let path = Self::path(folder);
        let read = || {
            let text = fs::read_to_string(&path)?;
            if let Err(mistake) = toml::from_str::<Self>(&text) {
                let table: toml::Table = toml::from_str(&text)?;
                let has_stray_table = table.iter().any(|(name, value)| {
                    (value.is_table() || value.is_array()) && !TABLES.contains(&name.as_str())
                });
                // Without their heading, a table's keys fall under the one before.
                let has_stray_key = mistake.message().starts_with("unknown field");
                let has_lost_heading = has_stray_key && !table.contains_key("access");
                if has_stray_table || has_lost_heading || !table.contains_key("validators") {
                    bail!(mistake);
                }
            }
            anyhow::Ok(toml::from_str(&text)?)
        };
        read().with_context(|| format!("cannot read {}", path.display()))
    }

    pub fn write(&self, folder: &Path) -> Result<()> {
        let path = Self::path(folder);
        let write = || {
            let mut file = NewFile::begin(&path, Readers::Anyone)?;
            file.write_all(self.to_string().as_bytes())?;
            file.replace()
        };
        write().with_context(|| format!("cannot write {}", path.display()))
    }

    /// This node's share of the machine's cores.
    pub fn default_threads(&self, me: PublicKey) -> usize {
        let cores = available_parallelism().map_or(1, NonZeroUsize::get);
        let mine = self.validators.iter().find(|peer| peer.identity == me);
        let neighbours = self.validators.iter().filter(|peer| {
            peer.address.is_loopback()
                || mine.is_some_and(|me| me.address.host() == peer.address.host())
        });
        cores.div_ceil(neighbours.count().max(1)).max(2)
    }

    /// Finds the mistakes that only show beside genesis, or between two settings.
    pub fn check(&self, spec: &ChainSpec, me: PublicKey) -> Result<()> {
        let mut listed = BTreeSet::new();
        let in_genesis = |identity| {
            spec.epoch_at(Height::GENESIS).validators().iter().any(|v| v.identity == identity)
        };
        for &Peer { identity, .. } in &self.validators {
            ensure!(in_genesis(identity), "`validators` has {identity}, which is not in genesis");
            ensure!(listed.insert(identity), "`validators` has {identity} twice");
        }
        if let Some(missing) = spec
            .epoch_at(Height::GENESIS)
            .validators()
            .iter()
            .find(|v| !listed.contains(&v.identity))
        {
            bail!("`validators` lacks {}, which is in genesis", missing.identity);
        }
        for &Follower { identity, .. } in &self.followers {
            ensure!(!in_genesis(identity), "`followers` has {identity}, which is a validator");
            ensure!(!identity.is_weak(), "`followers` has {identity}, which is not a usable key");
            // `join` lists the node itself, and its operator may add the entry that all others get.
            ensure!(listed.insert(identity) || identity == me, "`followers` has {identity} twice");
        }
        ensure!(
            self.followers.len() <= limits::FOLLOWERS_MAX,
            "`followers` may list {} at most",
            limits::FOLLOWERS_MAX
        );
        ensure!(
            !(self.history.statements && in_genesis(me)),
            "`history.statements` is for followers"
        );
        ensure!(
            self.history.statements || self.history.statement_accounts.is_none(),
            "`history.statement_accounts` needs `history.statements = true`"
        );
        ensure!(self.listen != self.api.listen, "`listen` and `api.listen` are the same");
        ensure!(!self.history.snapshot_interval.is_zero(), "`history.snapshot_interval` is zero");
        Ok(())
    }
}

/// The file itself, with a comment on every setting.
impl fmt::Display for Config {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let quoted = |path: &Path| toml::Value::from(path.to_string_lossy().as_ref());
        let threads = match self.threads {
            Some(threads) => format!("threads = {threads}"),
            None => "# threads = 8".into(),
        };
        let metrics = match self.metrics {
            Some(address) => format!("metrics = \"{address}\""),
            None => format!("# metrics = \"{}\"", limits::MONITORING_ADDRESS),
        };
        let tls = match &self.api.tls {
            Some(TlsFiles { certificate, key }) => {
                format!("tls = {{ certificate = {}, key = {} }}", quoted(certificate), quoted(key))
            }
            None => r#"# tls = { certificate = "api-chain.pem", key = "api-key.pem" }"#.into(),
        };
        let proxies = match &self.api.proxies {
            Some(Proxies { addresses, header }) => {
                let addresses: Vec<_> = addresses.iter().map(ToString::to_string).collect();
                format!("proxies = {{ addresses = {addresses:?}, header = {:?} }}", header.name())
            }
            None => {
                r#"# proxies = { addresses = ["10.0.0.2"], header = "x-forwarded-for" }"#.into()
            }
        };
        let choice = match self.choice {
            Some(Choice { number, height, hash, slice, .. }) => {
                let slice = slice.map(|it| format!(", slice = \"{it}\"")).unwrap_or_default();
                format!(
                    "choice = {{ number = {number}, height = {height}, hash = \"{hash}\"{slice} }}"
                )
            }
            None => r#"# choice = { number = 1, height = 1234, hash = "9f86…" }"#.into(),
        };
        let statement_accounts = match &self.history.statement_accounts {
            Some(listed) => {
                format!("statement_accounts = {:?}", Vec::from_iter(listed.iter().map(|it| it.0)))
            }
            None => "# statement_accounts = [0, 17]".into(),
        };
        let validators = self.validators.iter().map(|Peer { identity, address }| {
            format!("[[validators]]\nidentity = \"{identity}\"\naddress = \"{address}\"\n\n")
        });
        let followers = self.followers.iter().map(|Follower { identity, address }| {
            let address = address.iter().map(|address| format!("address = \"{address}\"\n"));
            format!("\n[[followers]]\nidentity = \"{identity}\"\n{}", address.collect::<String>())
        });
        write!(
            formatter,
            include_str!("node.toml.template"),
            network = quoted(&self.network),
            key = quoted(&self.key),
            listen = self.listen,
            metrics = metrics,
            threads = threads,
            test_network = self.test_network,
            choice = choice,
            api = self.api.listen,
            tls = tls,
            proxies = proxies,
            plain_http = self.api.plain_http,
            access = self.access,
            retention = self.history.retention,
            first_height = self.history.first_height,
            snapshot_interval = self.history.snapshot_interval,
            statements = self.history.statements,
            statement_accounts = statement_accounts,
            validators = validators.collect::<String>(),
            followers = followers.collect::<String>(),
        )
    }
}

fn parsed<'de, D, T>(deserializer: D) -> Result<T, D::Error>
where
    D: Deserializer<'de>,
    T: FromStr<Err: fmt::Display>,
{
    String::deserialize(deserializer)?.parse().map_err(D::Error::custom)
}
