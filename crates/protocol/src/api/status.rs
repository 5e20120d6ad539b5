//! What a node says of itself.

use std::{fmt, ops::RangeInclusive};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Hash, Height, Timestamp, Version};

/// One node's own view. It is never refused, so it may be stale.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    pub network: Hash,
    /// The release that the node runs.
    pub version: String,
    /// The protocol version of the next block.
    pub protocol_version: Version,
    /// The node's number in genesis, or null for a follower.
    pub validator: Option<u16>,
    /// The highest committed block that the node knows.
    pub ordered_height: Height,
    /// The last final slice of the block after that, if it has begun.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub open_slice: Option<OpenSlice>,
    /// The highest committed block that it has executed.
    pub executed_height: Height,
    /// The highest block whose root is in a committed block.
    pub settled_height: Height,
    /// How many blocks it has not executed itself since it started, having been too slow or too far behind.
    /// It took the state after each from a peer, and checked that against a root that it could trust.
    pub adopted_blocks: u64,
    /// The block from which its history is unbroken, once it has any.
    pub earliest_height: Option<Height>,
    /// The blocks that it has to keep and is still fetching: the lowest 16 runs of them.
    pub gaps: Vec<Gap>,
    /// How many more validators may lose their disks with no history lost, even if f others lie. It is
    /// from a poll of the last few seconds, and null without one. It is at most 0 unless the chain can
    /// spare a validator. Wipe a validator only if it is 1 or more.
    pub spare: Option<i32>,
    /// The days until the disk of `data` or `shares` is full, at the rate of the last day. Null if neither is
    /// filling, for ten minutes after a start, and on a private network without the scope `metrics`.
    pub disk_days: Option<u32>,
    /// Whether its votes count now. If not, `activity` says why.
    pub voting: bool,
    /// Whether it can write in its lane. A follower has none, and a validator's is shut for a while after a start.
    pub lane_open: bool,
    /// What it is doing, in a few words.
    pub activity: String,
    /// Whether it has met a chain that conflicts with its own, and has halted.
    pub conflicting_chain: bool,
    /// Its clock.
    pub time_ms: Timestamp,
    /// Transfers that it accepted, and that are not yet ordered or expired.
    pub pending: u64,
    /// Unordered transfers that it knows of, from every gateway.
    pub backlog: u64,
    /// Transfers a block that it can execute.
    pub budget: u64,
    /// The term that it takes consensus to be in.
    pub term: u64,
    /// The numbers of that term's leader and of the next two.
    pub leaders: Vec<u16>,
    /// How late a leader may be before this node complains. Null unless it has begun to vote.
    pub leader_bound_ms: Option<u64>,
    /// The last 16 terms that ended early while it was voting, oldest first. On a private network
    /// this and `peers` are empty without the scope `metrics`.
    pub evictions: Vec<Eviction>,
    pub peers: Vec<Peer>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OpenSlice {
    pub number: u8,
    pub hash: Hash,
}

/// A term that ended before its last view.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Eviction {
    pub term: u64,
    pub leader: u16,
    pub time_ms: Timestamp,
    /// What this node saw of the cause, in a few words.
    pub reason: String,
}

/// A run of missing blocks, both ends included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Gap {
    pub first_height: Height,
    pub last_height: Height,
}

impl From<RangeInclusive<Height>> for Gap {
    fn from(run: RangeInclusive<Height>) -> Self {
        Self { first_height: *run.start(), last_height: *run.end() }
    }
}

impl fmt::Display for Gap {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "blocks {} to {}", self.first_height, self.last_height)
    }
}

/// Another validator, as this node sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Peer {
    pub validator: u16,
    /// How long ago it was last heard from, if ever.
    pub silent_ms: Option<u64>,
    /// What it last said of itself.
    pub executed_height: Option<Height>,
    /// The newest protocol version that its program has. Null if it has not said since this node started.
    pub newest_protocol_version: Option<Version>,
}
