//! Opens sealed votes as a validator would that got each one the moment it was sent.
//!
//! From 33 validators on, votes to finalize travel only so. One that this never opens counts for nobody.

use std::collections::BTreeMap;

use bytes::Bytes;
use commonware_codec::{Encode, ReadExt};
use commonware_consensus::simplex::types::Vote;
use commonware_cryptography::sha256::Digest;
use tollway_core::sync::{SealedVote, Sealer};
use tollway_node::Node;
use tollway_protocol::{Hash, ValidatorIndex, VoteScheme, decode};

use crate::{check::Act, tap::act_of};

/// A sealer opens every vote but its own.
const NOBODY: ValidatorIndex = ValidatorIndex(u16::MAX);

/// By committee and its validators, since two chains may each have had a handover.
#[derive(Default)]
pub struct Seals(BTreeMap<(u64, Vec<u16>), Committee>);

struct Committee {
    opener: Sealer,
    machines: BTreeMap<ValidatorIndex, usize>,
}

/// The view of a message on the channel of sealed votes. It follows the key.
pub fn view_of_sealed(bytes: &[u8]) -> Option<u64> {
    Some(u64::from_le_bytes(*bytes.get(size_of::<Hash>()..)?.first_chunk()?))
}

fn without_coordinate(mut opened: Bytes) -> Option<Bytes> {
    Some(Vote::<VoteScheme, Digest>::read(&mut opened).ok()?.encode())
}

impl Seals {
    /// Returns the votes that now open, each with its voter's machine.
    pub fn note(&mut self, machine: usize, node: &Node, bytes: &Bytes) -> Vec<(usize, Act)> {
        let seat = node.seat();
        let (epoch, voter) = (seat.epoch(), seat.peers.index_of(seat.peers.me()));
        let (Some(voter), Ok((key, sealed))) = (voter, decode::<(Hash, SealedVote)>(bytes)) else {
            return Vec::new();
        };
        let committee = (epoch.committee(), epoch.numbers().to_vec());
        let Committee { opener, machines } = self.0.entry(committee).or_insert_with(|| {
            let opener = Sealer::new(NOBODY, epoch.validators().len(), epoch.quorum(), Hash::ZERO);
            Committee { opener, machines: BTreeMap::new() }
        });
        machines.insert(voter, machine);
        let as_act = |(voter, opened)| match act_of(without_coordinate(opened)?)? {
            Act::Finalize { view, block } => Some((machines[&voter], Act::Opened { view, block })),
            _ => None,
        };
        opener.receive(voter, key, sealed).into_iter().filter_map(as_act).collect()
    }
}
