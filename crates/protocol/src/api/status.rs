//! What a node says of itself.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Hash, Height, Timestamp};

/// One node's own view. It is never refused, so it may be stale.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    pub network: Hash,
    /// The node's number in genesis, or null for a follower.
    pub validator: Option<u16>,
    /// The highest committed block that the node knows.
    pub ordered_height: Height,
    /// The highest committed block that it has executed.
    pub executed_height: Height,
    /// The highest block whose root is in a committed block.
    pub settled_height: Height,
    /// The lowest block that it keeps, once it has any.
    pub earliest_height: Option<Height>,
    /// Whether it vouches for new blocks.
    pub voting: bool,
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
    pub peers: Vec<Peer>,
}

/// Another validator, as this node sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Peer {
    pub validator: u16,
    /// How long ago it was last heard from, if ever.
    pub silent_ms: Option<u64>,
    /// What it last said of itself.
    pub executed_height: Option<Height>,
}
