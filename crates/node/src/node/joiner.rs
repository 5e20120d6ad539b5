//! Keeps a follower ready to become a validator, even if it is down at its handover.

use commonware_macros::select;
use tollway_host::Runtime;

use super::{Node, Seat};
use crate::UnusedKey;

impl Node {
    /// Once a quorum shows that a committee without this node still sits, its key has signed nothing in
    /// any later one. That replaces a mark which was lost with `data`, or removed by `restore`.
    pub(super) async fn mark_followers_key(&self, storage: &impl Runtime, seat: &Seat) {
        if seat.validator.is_some() {
            return;
        }
        select! {
            _ = seat.is_over.until(|&is_over| is_over) => return,
            _ = seat.freshness.was_sitting.until(|&was_sitting| was_sitting) => {},
        }
        // View 0 would also deny the votes that it may have cast in an earlier committee.
        let view = self.finalized.view().max(1);
        let mark = UnusedKey::above(view, &self.spec, self.identity.public());
        if seat.precedes_handover()
            && !self.is_halted()
            && let Err(error) = mark.write_unless_marked(storage).await
        {
            tracing::warn!(%error, "cannot note in data/not-voted that this key has not voted");
        }
    }
}
