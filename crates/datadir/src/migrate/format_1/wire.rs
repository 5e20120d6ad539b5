//! The bytes of protocol version 1, where they differ from today's.

use borsh::{BorshDeserialize, BorshSerialize};
use tollway_protocol::{Finalization, Genesis, Hash, Height, StateSummary, Timestamp};
use tollway_store::record::Address;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Header {
    pub height: Height,
    pub(super) view: u64,
    pub(super) parent: Hash,
    pub time: Timestamp,
    pub transfers: u32,
    entries: u32,
    pub(super) entries_root: Hash,
    pub carried: StateSummary,
}

impl Header {
    pub fn hash(&self) -> Hash {
        Hash::tagged("tollway/header", self)
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Entry {
    pub batch: Hash,
    length: u16,
    first_index: u32,
    /// The slots in the batch of the transfers that are not in the ledger, ascending.
    pub omitted: Vec<u16>,
}

/// The record of a stored block, with the addresses of its batches.
pub(super) type Contents = (Header, Vec<Entry>, Vec<Address>);

pub(super) type Commit = (Header, Option<Finalization>);

/// Of a snapshot.
#[derive(BorshDeserialize)]
pub(super) struct Manifest {
    pub carrier: Header,
    pub descendants: Vec<Header>,
    pub finalization: Finalization,
    /// Where each chunk ends.
    pub ends: Vec<u64>,
}

pub(super) fn network_id(genesis: &Genesis) -> Hash {
    let Genesis { version, name, rules, validators, account_keys, supply, state } = genesis;
    let rules = (
        (rules.k, rules.block_interval_ms, rules.clock_tolerance_ms, rules.lifetime_max_ms),
        (rules.fee, rules.opening_fee, rules.burn_us, rules.burn_rounds),
        (rules.block_transfers_max, rules.block_batches_max),
    );
    Hash::tagged(
        "tollway/genesis",
        &(version, name, rules, validators, account_keys, supply, state),
    )
}
