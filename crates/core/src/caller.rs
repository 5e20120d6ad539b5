//! Who is asking: the name in a credential, or else an address.
//!
//! Only this file knows what makes two callers the same. Queues and quotas compare them, and use
//! their keys.

use std::net::{IpAddr, SocketAddr};

use tollway_protocol::Hash;

use crate::PeerId;

/// Sources that are no address have keys in IPv6's multicast range: this byte, a weight of 16 bits or
/// none, and a number.
const NO_ADDRESS: u64 = 0xff << 56;
const NUMBER_BITS: u32 = 40;

/// The weight of all anonymous callers together. A credential's is scaled to this.
const ANONYMOUS_WEIGHT: u64 = 256;

/// What work and waste are charged to: a credential's name, or where an anonymous request came from, as
/// far as its sender cannot cheaply change that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Source(u64);

/// One connection. Tills behind one router share a source, and differ in this.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Caller {
    source: Source,
    connection: u16,
}

/// Set in the connection of a forwarder's light clients. No peer's number is so high.
const LIGHT: u16 = 1 << 15;

impl Source {
    /// All nodes that forward transfers, together.
    pub(crate) const FORWARDERS: Self = Self(NO_ADDRESS | 1 << 32);

    /// The mempool gives those of them that are validators this one instead.
    pub(crate) const GUESTS: Self = Self(NO_ADDRESS | 2 << 32);

    /// Or this one, while they are in debt for copies.
    pub(crate) const COPIERS: Self = Self(NO_ADDRESS | 3 << 32);

    /// One that no client has.
    pub fn internal(number: u32) -> Self {
        Self(NO_ADDRESS | u64::from(number))
    }

    /// The holders of credentials with one `name`. They have `weight` where the anonymous have `anonymous_weight`.
    pub fn named(name: Hash, weight: u8, anonymous_weight: u8) -> Self {
        let scaled =
            ANONYMOUS_WEIGHT * u64::from(weight.max(1)) / u64::from(anonymous_weight.max(1));
        let number = u64::from_le_bytes(*name.0.first_chunk().expect("a hash is longer"));
        Self(NO_ADDRESS | scaled << NUMBER_BITS | number >> (u64::BITS - NUMBER_BITS))
    }

    pub fn is_named(self) -> bool {
        self.0 >= NO_ADDRESS | 1 << NUMBER_BITS
    }

    /// What has a weight: a named source, or all the others together.
    pub fn party(self) -> Self {
        if self.is_named() { self } else { Self::default() }
    }

    /// Its party's.
    pub fn weight(self) -> u64 {
        if self.is_named() { (self.0 - NO_ADDRESS) >> NUMBER_BITS } else { ANONYMOUS_WEIGHT }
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

    /// A forwarder's light clients are a caller apart, or they would wait behind the backlog of its others.
    pub(crate) fn light_clients_of(node: PeerId) -> Self {
        Self::new(Source::FORWARDERS, node.0 | LIGHT)
    }

    /// The same connection, once it has shown a credential. Equal ports of two addresses seldom stay equal.
    pub fn with_name(self, name: Source) -> Self {
        let address = self.source.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - u16::BITS);
        Self::new(name, self.connection ^ address as u16)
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
            Some(PeerId(self.connection & !LIGHT))
        } else {
            None
        }
    }
}

impl From<SocketAddr> for Caller {
    fn from(address: SocketAddr) -> Self {
        let source = match address.ip().to_canonical() {
            IpAddr::V4(address) => address.to_bits().into(),
            // Only a proxy's header can give one, and it must not pass for a name.
            IpAddr::V6(address) if address.is_multicast() => 0,
            // One subscriber holds all of the low half.
            IpAddr::V6(address) => (address.to_bits() >> u64::BITS) as u64,
        };
        Self::new(Source(source), address.port())
    }
}
