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
    /// The edit's block is a slice, which is final.
    SliceProved {
        proof: Address,
    },
}

/// The highest block that these edits commit with a finalization of its own.
pub fn highest_finalized(edits: &[Edit]) -> Height {
    let is_finalized =
        |edit: &&Edit| matches!(edit.change, Change::Committed { has_finalization: true, .. });
    edits.iter().filter(is_finalized).map(|edit| edit.height).max().unwrap_or_default()
}
