//! Tells clients of their transfers in a final slice, before the block is whole.

use tollway_protocol::Slice;

use super::{Mempool, Notice, Ordered, lane::Lane, pending::key_of};

impl<R: Clone> Mempool<R> {
    /// The transfers stay pending until the block is committed, so a debit still counts once: here, or in the
    /// tip's reserve. From now on `nobody` is their submitter, so no request hears of one twice.
    pub fn follow_slice(&mut self, slice: &Slice, nobody: &R, mut notify: impl FnMut(Notice<R>)) {
        let (height, entries) =
            std::mem::replace(&mut self.sliced, (slice.height(), slice.batches().len()));
        let followed = if height == slice.height() { entries } else { 0 };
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
}
