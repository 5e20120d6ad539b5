//! Gets every transfer to every node before the block that orders it is proposed.

pub mod limits;

use std::sync::Arc;

use tollway_ledger::{Draft, Reserve};
use tollway_protocol::{Batch, Code, Timestamp};

use crate::PeerId;

#[derive(Clone)]
pub struct Pooled {
    pub batch: Arc<Batch>,
    /// The signatures of the senders numbered below this were checked, and hold.
    pub checked_below: u32,
}

/// What a leader makes a block of, each batch with its lane.
pub struct Candidates {
    /// How many transfers the block may order.
    pub room: u64,
    /// How many lanes there are: one for each node, since a follower has a gateway too.
    pub lanes: usize,
    /// Oldest first, so that a copy is refused rather than its original.
    pub fitting: Vec<(PeerId, Pooled)>,
    /// The next in turn, for the room that refusals leave.
    pub spare: Vec<(PeerId, Pooled)>,
}

/// The transfers of `batch` that a block of this `time` would refuse, by ascending index, if they
/// are more than half of it. Leaders cannot be relied on to name such a batch.
///
/// The batch is judged alone. So nodes agree with no message, and no batch can condemn another.
pub fn mostly_refused(
    reserve: &Reserve,
    time: Timestamp,
    batch: &Batch,
) -> Option<Vec<(usize, Code)>> {
    let transfers: Vec<_> = batch.transfers().iter().map(|signed| &signed.transfer).collect();
    let mut refused = Draft::new(reserve, time).preview(&transfers);
    refused.retain(|&(_, code)| code != Code::NotReady);
    (2 * refused.len() > transfers.len()).then_some(refused)
}
