//! The slots of the file of headers, for a node and for its backups. A slot has a header and its hash.

use tollway_protocol::{ChainSpec, Hash, Header, Height};

/// Genesis needs no slot. This one has a copy of a header below which no slot was left empty.
pub const MARK: Height = Height::GENESIS;

/// The length of every slot.
pub fn bytes(spec: &ChainSpec) -> usize {
    encode(&spec.genesis_header()).len()
}

pub fn encode(header: &Header) -> Vec<u8> {
    tollway_protocol::encode(&(header, header.hash()))
}

/// `None` if the slot is empty or damaged, or has a header that does not belong at this height.
pub fn decode(slot: &[u8], height: Height) -> Option<(Header, Hash)> {
    let (header, hash) = tollway_protocol::decode::<(Header, Hash)>(slot).ok()?;
    let belongs = height == MARK || header.height == height;
    (belongs && header.hash() == hash).then_some((header, hash))
}
