//! Where a peer listens.

use std::{
    fmt,
    net::{IpAddr, SocketAddr},
    str::FromStr,
};

use commonware_p2p::Ingress;
use commonware_utils::Hostname;
use serde::{Deserialize, Deserializer, Serialize, de::Error};

/// `HOST:PORT`. A host that is a name is looked up again when it is dialed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Address(pub(super) Ingress);

#[derive(Debug, thiserror::Error)]
#[error(
    "`{0}` is not an IP address or a host name, then a colon and a port. A name has only letters, \
     digits and hyphens, with dots between them. An IPv6 address goes in brackets"
)]
pub struct BadAddress(String);

impl Address {
    pub fn new(host: &str, port: u16) -> Result<Self, BadAddress> {
        if let Ok(ip) = host.trim_matches(['[', ']']).parse::<IpAddr>() {
            return Ok(SocketAddr::new(ip, port).into());
        }
        let host = Hostname::new(host).map_err(|_| BadAddress(format!("{host}:{port}")))?;
        Ok(Self(Ingress::Dns { host, port }))
    }

    pub fn port(&self) -> u16 {
        self.0.port()
    }

    pub fn host(&self) -> String {
        match &self.0 {
            Ingress::Socket(socket) => socket.ip().to_string(),
            Ingress::Dns { host, .. } => host.to_string(),
        }
    }

    pub fn is_loopback(&self) -> bool {
        match self.0.ip() {
            Some(ip) => ip.to_canonical().is_loopback(),
            None => self.host().eq_ignore_ascii_case("localhost"),
        }
    }
}

/// Reads an address to listen on.
pub fn listen_address(text: &str) -> Result<SocketAddr, String> {
    text.parse().map_err(|_| {
        format!(
            "`{text}` is not an IP address and a port, such as 127.0.0.1:9001. A name cannot be listened \
             on: [::]:9001 is every address of this machine"
        )
    })
}

pub(super) fn deserialize_listen<'de, D: Deserializer<'de>>(
    from: D,
) -> Result<SocketAddr, D::Error> {
    listen_address(&String::deserialize(from)?).map_err(D::Error::custom)
}

impl From<SocketAddr> for Address {
    fn from(socket: SocketAddr) -> Self {
        Self(Ingress::Socket(socket))
    }
}

impl FromStr for Address {
    type Err = BadAddress;

    fn from_str(text: &str) -> Result<Self, BadAddress> {
        let parts = text.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
        let (host, port) = parts.ok_or_else(|| BadAddress(text.into()))?;
        Self::new(host, port)
    }
}

impl TryFrom<String> for Address {
    type Error = BadAddress;

    fn try_from(text: String) -> Result<Self, BadAddress> {
        text.parse()
    }
}

impl From<Address> for String {
    fn from(address: Address) -> Self {
        address.to_string()
    }
}

impl fmt::Display for Address {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.0 {
            Ingress::Socket(socket) => socket.fmt(formatter),
            Ingress::Dns { host, port } => write!(formatter, "{host}:{port}"),
        }
    }
}
