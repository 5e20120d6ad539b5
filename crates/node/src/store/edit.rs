//! The index is rebuilt by applying these in the order in which they were written.

use borsh::{BorshDeserialize, BorshSerialize};
use tollway_protocol::{Hash, Height, Timestamp};

use super::{fingerprints::Table, name::SegmentName, record::Address};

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
        has_finalization: bool,
    },
    Fingerprinted(Table),
}
