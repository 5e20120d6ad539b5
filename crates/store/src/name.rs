//! The name of a segment's file.

use borsh::{BorshDeserialize, BorshSerialize};
use tollway_protocol::Hash;

/// The salt is in the file's name, where no damage to its contents can reach it. There it is mixed with
/// the network's id, so that no record in another network's file passes its check.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct SegmentName {
    pub number: u32,
    pub salt: u64,
}

impl SegmentName {
    pub fn to_bytes(self, network: Hash) -> Vec<u8> {
        [&self.number.to_be_bytes()[..], &mix(self.salt, network).to_be_bytes()].concat()
    }

    pub fn from_bytes(bytes: &[u8], network: Hash) -> Option<Self> {
        let (number, salt) = bytes.split_first_chunk()?;
        let salt = mix(u64::from_be_bytes(salt.try_into().ok()?), network);
        Some(Self { number: u32::from_be_bytes(*number), salt })
    }
}

/// Mixing twice gives the salt back.
fn mix(salt: u64, network: Hash) -> u64 {
    salt ^ u64::from_le_bytes(*network.0.first_chunk().expect("a hash has 32 bytes"))
}
