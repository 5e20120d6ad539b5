//! The bodies of records. The index is rebuilt by applying the edits in the order they were written.

use borsh::{BorshDeserialize, BorshSerialize};
use tollway_protocol::{CompactBlock, Finalization, Hash, Header, Height, Timestamp};

use super::{fingerprints::Table, record::Address, segment::SegmentName};

/// A compact block, and where the batch of each entry is.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Contents {
    pub compact: CompactBlock,
    pub batches: Vec<Address>,
}

/// The record that a block is committed.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Commit {
    pub header: Header,
    pub finalization: Option<Finalization>,
}

/// One change to the index. It is in the same segment as the record that it announces.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Edit {
    pub height: Height,
    pub block: Hash,
    pub change: Change,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Change {
    Stored {
        contents: Address,
        /// Every segment that holds some of the block. An address has only a segment's number,
        /// which a file from another copy of the log may have too.
        segments: Vec<SegmentName>,
    },
    Committed {
        commit: Address,
        time: Timestamp,
        transfers: u32,
    },
    Fingerprinted(Table),
}
