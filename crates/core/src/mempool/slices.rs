//! Tells clients of their transfers in a final slice, before the block is whole.

use tollway_protocol::Transfer;

use super::{Mempool, Notice, Ordered, lane::Lane, pending::key_of};
use crate::chain::FinalSlice;

impl<R: Clone> Mempool<R> {
    /// The transfers stay pending until the block is committed, so a debit still counts once: here, or in the
    /// tip's reserve. From now on `nobody` is their submitter, so no request hears of one twice.
    pub fn follow_slice(
        &mut self,
        last: &FinalSlice,
        nobody: &R,
        mut notify: impl FnMut(Notice<R>),
    ) {
        let slice = &last.slice;
        let earlier =
            self.open.replace(last.clone()).filter(|it| it.slice.height() == slice.height());
        let followed = earlier.map_or(0, |it| it.slice.batches().len());
        let mut parts = Vec::from_iter(slice.parts().enumerate().skip(followed));
        let own = self.outlet.lane.as_ref().map(Lane::number);
        parts.sort_by_key(|(_, (entry, _))| Some(entry.lane) != own);
        for (number, (_, batch)) in parts {
            self.backlog.pending.warm(batch.transfers().iter());
            let mut transfers = Vec::new();
            for (index, signed) in (0..).zip(batch.transfers()) {
                let entry = self.backlog.pending.get_mut(key_of(signed));
                if let Some(entry) = entry.filter(|entry| entry.signed == *signed) {
                    let submitter = std::mem::replace(&mut entry.submitter, nobody.clone());
                    transfers.push(Ordered { index, submitter, row: entry.row });
                }
            }
            if !transfers.is_empty() {
                notify(Notice::Ordered { entry: number, transfers });
            }
        }
    }

    /// Whether the final slice has this transfer, or another with its id and expiry. The tip's reserve would
    /// admit it again, and its client would then wait for the close.
    pub(super) fn is_in_slice(&self, transfer: &Transfer) -> bool {
        let mut summaries = self.open.iter().flat_map(|open| &open.summaries);
        summaries.any(|it| it.expiry(transfer.from, transfer.id) == Some(transfer.expires_at))
    }
}
