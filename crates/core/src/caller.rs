//! Who is asking, as far as a node can tell.

use std::net::{IpAddr, SocketAddr};

use crate::PeerId;

/// Where a request came from, as far as the sender cannot cheaply change it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Source(pub u64);

/// One connection. Tills behind one router share a source, and differ in this.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Caller {
    pub source: Source,
    pub port: u16,
}

impl Source {
    /// All nodes that forward transfers, together. No address maps to it.
    pub const FORWARDERS: Self = Self(u64::MAX);

    /// The mempool gives those of them that are validators this one instead.
    pub(crate) const GUESTS: Self = Self(u64::MAX - 1);

    /// Or this one, if blocks have lately refused much of what they forwarded.
    pub(crate) const COPIERS: Self = Self(u64::MAX - 2);

    /// One that no client has: it is a multicast address.
    pub fn internal(number: u32) -> Self {
        Self(0xff << 56 | u64::from(number))
    }

    pub(crate) fn is_guest(self) -> bool {
        matches!(self, Self::GUESTS | Self::COPIERS)
    }
}

impl Caller {
    pub fn forwarder(node: PeerId) -> Self {
        Self { source: Source::FORWARDERS, port: node.0 }
    }
}

impl From<SocketAddr> for Caller {
    fn from(address: SocketAddr) -> Self {
        let source = match address.ip().to_canonical() {
            IpAddr::V4(address) => address.to_bits().into(),
            // One subscriber holds all of the low half.
            IpAddr::V6(address) => (address.to_bits() >> u64::BITS) as u64,
        };
        Self { source: Source(source), port: address.port() }
    }
}
