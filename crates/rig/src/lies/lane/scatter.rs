//! `scatter`: batches that a leader will name, and that some voters have to get by repair.
//!
//! Repair is quick unless the liars are asked for it, so the lie goes round three stages. Every ally
//! reads the stage off the last committed block's time.

use tollway_protocol::Timestamp;

use crate::lies::Liar;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    /// Bare quorums get more than they may serve, and it expires while it is asked for. The liars claim
    /// none of it. So every honest holder fails a request, and is asked after the liars from then on.
    Discredit,
    /// One lane is scattered. A node asks for a lane only so often, and the liars can take every request.
    OneLane,
    /// The allies fill a block between them, so that there is most to repair.
    AllLanes,
}

impl Stage {
    pub fn at(liar: &Liar, time: Timestamp) -> Self {
        let turn = time.0 / liar.spec.batch_lifetime().as_millis() as u64;
        [Self::Discredit, Self::OneLane, Self::AllLanes][turn as usize % 3]
    }
}
