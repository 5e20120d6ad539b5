//! `[access]` in `node.toml`, and the policy that a node makes of it.

use std::{
    fmt,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    path::Path,
    sync::Arc,
};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::Deserialize;
use tollway_core::access::{Policy, Privacy};
use tollway_host::{Host, Watch};
use tollway_node::Setup;
use tollway_protocol::{ChainSpec, PublicKey};
use url::Url;

use super::{
    Address, Config,
    limits::RELOAD_POLL,
    peer_list,
    reloads::Reloads,
    revoked::{self, REVOKED_FILE},
};

#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Access {
    /// Unless it is set, a node is private if it is not of a test network.
    pub private: Option<bool>,
    /// Besides the node's own key.
    pub issuers: Vec<PublicKey>,
    /// Whose credentials serve before the node has seen a new block, though it cannot tell if they have expired.
    pub outage_holders: Vec<PublicKey>,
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

    /// Whether `api.listen` would let a private ledger cross a network in the clear.
    pub fn would_serve_in_the_clear(&self) -> bool {
        let is_local = |address: IpAddr| address.to_canonical().is_loopback();
        // A proxy on loopback needs no other interface.
        let mut proxies = self.api.proxies.iter().flat_map(|proxies| &proxies.addresses);
        let is_secured = self.api.tls.is_some() || proxies.any(|&proxy| !is_local(proxy));
        self.privacy() == Privacy::Private && !is_secured && !is_local(self.api.listen.ip())
    }

    /// These settings, with the address that the API really listens on.
    pub(super) fn with_safe_api(mut self) -> Self {
        if self.would_serve_in_the_clear() && self.api.plain_http {
            tracing::warn!(
                "the API serves a private ledger in the clear: set `api.tls`, unless something else encrypts it"
            );
        } else if self.would_serve_in_the_clear() {
            tracing::warn!(
                "the API listens only on 127.0.0.1 until it has `api.tls`, or another machine in `api.proxies`"
            );
            self.api.listen.set_ip(Ipv4Addr::LOCALHOST.into());
        }
        self
    }

    pub(super) fn origins(&self, spec: &ChainSpec, me: PublicKey) -> Result<Vec<Origin>> {
        if !self.access.origins.is_empty() {
            return Ok(self.access.origins.clone());
        }
        let (ip, port) = (self.api.listen.ip(), self.api.listen.port());
        let mut addresses = Vec::new();
        if ip.is_unspecified() {
            for address in peer_list::own_addresses(self, spec, me) {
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

/// A node's policy, which follows each of its two files whatever is wrong with the other, and the node's
/// own address on the chain.
#[derive(Clone)]
pub(super) struct Policies {
    pub latest: Watch<Arc<Policy>>,
    /// What the node was started with, and the last good `[access]`.
    config: Arc<Mutex<Config>>,
    spec: Arc<ChainSpec>,
    me: PublicKey,
}

impl Policies {
    pub fn load(
        dir: &Path,
        running: &Config,
        setup: &Setup,
        reloads: &mut Reloads,
    ) -> Result<Self> {
        let policies = Self {
            latest: Watch::default(),
            config: Arc::new(Mutex::new(running.clone())),
            spec: setup.spec.clone(),
            me: setup.secret.identity.public(),
        };
        let (this, folder, running) = (policies.clone(), dir.to_owned(), running.clone());
        reloads.apply("access", Config::path(dir), move || {
            let config = running.with_latest_access(&folder)?;
            *this.config.lock() = config;
            this.renew()
        })?;
        let (latest, folder) = (policies.latest.clone(), dir.to_owned());
        reloads.apply(REVOKED_FILE, dir.join(REVOKED_FILE), move || {
            revoked::take_up(&folder, |revoked| {
                latest.update(|old| *old = Arc::new(Policy { revoked, ..Policy::clone(old) }));
            })
        })?;
        Ok(policies)
    }

    fn renew(&self) -> Result<()> {
        // Held to the end, so that older settings never replace newer ones.
        let config = self.config.lock();
        let origins = config.origins(&self.spec, self.me)?;
        self.latest.update(|policy| {
            *policy = Arc::new(Policy {
                origins: origins.into_iter().map(|origin| origin.0).collect(),
                issuers: config.access.issuers.iter().copied().chain([self.me]).collect(),
                outage_holders: config.access.outage_holders.iter().copied().collect(),
                revoked: policy.revoked.clone(),
                anonymous_weight: config.access.anonymous_weight,
            });
        });
        Ok(())
    }

    /// Takes up the epochs that the node knows now, and each later one.
    pub fn follow_epochs(&self, host: &Host) {
        let (this, clock) = (self.clone(), host.clone());
        let take_up = move || {
            let known = this.spec.newest_epoch().mark();
            if let Err(error) = this.renew() {
                tracing::warn!("cannot use this node's address: list `access.origins`. {error:#}");
            }
            known
        };
        let (spec, mut known) = (self.spec.clone(), take_up());
        host.spawn("origins", async move {
            loop {
                clock.sleep(RELOAD_POLL).await;
                if spec.newest_epoch().mark() != known {
                    known = take_up();
                }
            }
        });
    }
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
            // Release 0.4.0 refuses the setting, and a node may be rolled back to that.
            unless_set = if self.outage_holders.is_empty() { "# " } else { "" },
            outage_holders = list(&self.outage_holders),
            origins = list(&self.origins),
            browser_origins = list(&self.browser_origins),
        )
    }
}
