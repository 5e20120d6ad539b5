//! Who is asking, as far as a node can tell.
//!
//! Only this file knows what makes two callers the same. Queues and quotas compare them, and use
//! their keys.

use std::net::{IpAddr, SocketAddr};

use crate::PeerId;

/// What gets one share of a node: where a request came from, as far as the sender cannot cheaply
/// change it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Source(u64);

/// One connection. Tills behind one router share a source, and differ in this.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Caller {
    source: Source,
    connection: u16,
}

impl Source {
    /// All nodes that forward transfers, together. No address maps to it.
    pub(crate) const FORWARDERS: Self = Self(u64::MAX);

    /// The mempool gives those of them that are validators this one instead.
    pub(crate) const GUESTS: Self = Self(u64::MAX - 1);

    /// Or this one, if blocks have lately refused much of what they forwarded.
    pub(crate) const COPIERS: Self = Self(u64::MAX - 2);

    /// One that no client has: it is a multicast address.
    pub fn internal(number: u32) -> Self {
        Self(0xff << 56 | u64::from(number))
    }

    /// For tables. Two sources have the same key only if they are equal, and it means nothing else.
    pub const fn key(self) -> u64 {
        self.0
    }

    /// The source with this [`Self::key`]. A simulation numbers its clients' sources with it.
    pub const fn from_key(key: u64) -> Self {
        Self(key)
    }

    pub(crate) fn is_guest(self) -> bool {
        matches!(self, Self::GUESTS | Self::COPIERS)
    }
}

impl Caller {
    /// `connection` tells the callers of one source apart.
    pub const fn new(source: Source, connection: u16) -> Self {
        Self { source, connection }
    }

    pub fn forwarder(node: PeerId) -> Self {
        Self::new(Source::FORWARDERS, node.0)
    }

    pub const fn source(self) -> Source {
        self.source
    }

    pub const fn connection(self) -> u16 {
        self.connection
    }

    /// The node that this is, unless it is a client.
    pub(crate) fn peer(self) -> Option<PeerId> {
        if self.source == Source::FORWARDERS || self.source.is_guest() {
            Some(PeerId(self.connection))
        } else {
            None
        }
    }
}

impl From<SocketAddr> for Caller {
    fn from(address: SocketAddr) -> Self {
        let source = match address.ip().to_canonical() {
            IpAddr::V4(address) => address.to_bits().into(),
            // One subscriber holds all of the low half.
            IpAddr::V6(address) => (address.to_bits() >> u64::BITS) as u64,
        };
        Self::new(Source(source), address.port())
    }
}
