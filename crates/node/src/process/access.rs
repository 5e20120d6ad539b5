//! `[access]` in `node.toml`, and the list of revoked credentials beside it.

use std::{
    collections::BTreeSet,
    fmt,
    fs::{self, File},
    io::{ErrorKind, Write},
    net::{Ipv4Addr, Ipv6Addr, SocketAddr},
    path::Path,
    sync::Arc,
};

use anyhow::{Context, Result, anyhow, ensure};
use serde::Deserialize;
use tollway_core::access::{Policy, Privacy};
use tollway_protocol::{Hash, PublicKey};
use url::Url;

use super::{
    Address, Config,
    durable::{NewFile, Readers},
    reloads::Reloads,
};
use crate::Watch;

/// It is not in `data`, so that an empty or old copy of that takes no revocation back.
const REVOKED_FILE: &str = "revoked.txt";

#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Access {
    /// Unless it is set, a node is private if it is not of a test network.
    pub private: Option<bool>,
    /// Besides the node's own key.
    pub issuers: Vec<PublicKey>,
    /// The weight of all callers without a credential, together. It is 1 unless it is set.
    pub anonymous_weight: Option<std::num::NonZeroU8>,
    /// If there are none, those at which `api.listen` is reached directly.
    pub origins: Vec<Origin>,
    /// Empty by default, so that no page on the web can call a node inside a firewall. List the pages
    /// that call this one. There is no gain to measure. See `journal/proxies.md`.
    pub browser_origins: Vec<Origin>,
}

/// A scheme, a host and a port, as a browser writes them.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub struct Origin(String);

impl TryFrom<String> for Origin {
    type Error = anyhow::Error;

    fn try_from(text: String) -> Result<Self> {
        let url = Url::parse(&text).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
        let url = url.filter(|url| !url.authority().contains('*'));
        let url = url.with_context(|| format!("`{text}` is not like https://pay.example:8443"))?;
        Ok(Self(url.origin().ascii_serialization()))
    }
}

impl fmt::Display for Origin {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

impl Config {
    pub fn privacy(&self) -> Privacy {
        match self.access.private.unwrap_or(!self.test_network) {
            true => Privacy::Private,
            false => Privacy::Public,
        }
    }

    fn origins(&self, me: PublicKey) -> Result<Vec<Origin>> {
        if !self.access.origins.is_empty() {
            return Ok(self.access.origins.clone());
        }
        let (ip, port) = (self.api.listen.ip(), self.api.listen.port());
        let mut addresses = Vec::new();
        if ip.is_unspecified() {
            let validators =
                self.validators.iter().map(|peer| (peer.identity, Some(&peer.address)));
            let followers =
                self.followers.iter().map(|peer| (peer.identity, peer.address.as_ref()));
            let own = validators.chain(followers).find(|(identity, _)| *identity == me);
            if let Some((_, Some(address))) = own {
                addresses.push(Address::new(&address.host(), port)?);
            }
            addresses.push(SocketAddr::from((Ipv4Addr::LOCALHOST, port)).into());
            addresses.push(SocketAddr::from((Ipv6Addr::LOCALHOST, port)).into());
        } else {
            addresses.push(SocketAddr::new(ip, port).into());
        }
        if ip.is_unspecified() || ip.is_loopback() {
            addresses.push(Address::new("localhost", port)?);
        }
        let scheme = if self.api.tls.is_some() { "https" } else { "http" };
        addresses.iter().map(|address| format!("{scheme}://{address}").try_into()).collect()
    }
}

/// The policy of the node in `dir`, which follows its files as they change. `me` is its own key.
pub(super) fn load_policy(
    dir: &Path,
    me: PublicKey,
    reloads: &mut Reloads,
) -> Result<Watch<Arc<Policy>>> {
    let (files, dir) = (vec![Config::path(dir), dir.join(REVOKED_FILE)], dir.to_owned());
    reloads.load("access", files, move |_| read_policy(&dir, me).map(Arc::new))
}

fn read_policy(dir: &Path, me: PublicKey) -> Result<Policy> {
    let config = Config::read(dir)?;
    Ok(Policy {
        origins: config.origins(me)?.into_iter().map(|origin| origin.0).collect(),
        issuers: config.access.issuers.into_iter().chain([me]).collect(),
        revoked: read_revoked(dir)?.1,
        anonymous_weight: config.access.anonymous_weight,
    })
}

/// Adds a credential's id or a holder's key to the list of the node in `dir`. Returns whether it is new.
pub fn revoke(dir: &Path, id: Hash, note: &str) -> Result<bool> {
    // The node takes no new list while this has a mistake. It is read before the lock is taken, since
    // `devnet` holds that of a network's folder, which is easily given for a node's.
    Config::read(dir).context("--dir must be a node's folder")?;
    // Two commands at once would each write the list without the other's line.
    let lock = File::open(dir).and_then(|folder| folder.lock().map(|()| folder));
    let _lock = lock.with_context(|| format!("cannot open {}", dir.display()))?;
    let (text, revoked) = read_revoked(dir)?;
    if revoked.contains(&id.0) {
        return Ok(false);
    }
    let path = dir.join(REVOKED_FILE);
    let write = || {
        let mut file = NewFile::begin(&path, Readers::Anyone)?;
        text.lines().try_for_each(|line| writeln!(file, "{line}"))?;
        writeln!(file, "{id} # {}", note.escape_debug())?;
        file.replace()
    };
    write().with_context(|| format!("cannot write {}", path.display()))?;
    Ok(true)
}

/// The file's text, and what it lists: one entry to a line, and comments after `#`.
fn read_revoked(dir: &Path) -> Result<(String, BTreeSet<[u8; 32]>)> {
    let path = dir.join(REVOKED_FILE);
    let text = match fs::read_to_string(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            ensure!(!path.is_symlink(), "{} is a link to nothing", path.display());
            String::new()
        }
        read => read.with_context(|| format!("cannot read {}", path.display()))?,
    };
    let mut revoked = BTreeSet::new();
    for (line, number) in text.trim_start_matches('\u{feff}').lines().zip(1..) {
        let entry = line.split_once('#').map_or(line, |(entry, _)| entry).trim();
        if !entry.is_empty() {
            let mistake = |_| anyhow!("line {number} of {} is no id or key", path.display());
            revoked.insert(entry.parse::<Hash>().map_err(mistake)?.0);
        }
    }
    Ok((text, revoked))
}

/// The table in `node.toml`, with a comment on every setting.
impl fmt::Display for Access {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fn list(items: &[impl ToString]) -> toml::Value {
            items.iter().map(ToString::to_string).collect::<Vec<_>>().into()
        }
        write!(
            formatter,
            include_str!("access.toml.template"),
            private =
                self.private.map_or("# private = true".into(), |it| format!("private = {it}")),
            issuers = list(&self.issuers),
            origins = list(&self.origins),
            browser_origins = list(&self.browser_origins),
        )
    }
}
