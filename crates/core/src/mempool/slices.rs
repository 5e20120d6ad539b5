//! Tells clients of their transfers in a final slice, before the block is whole.

use tollway_ledger::Reserve;
use tollway_protocol::{Amount, Code, Timestamp, Transfer};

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
                let Some(entry) = self.backlog.pending.get_mut(key_of(signed)) else { continue };
                let (submitter, row) =
                    (std::mem::replace(&mut entry.submitter, nobody.clone()), entry.row);
                if entry.signed == *signed {
                    transfers.push(Ordered { index, submitter, row });
                } else {
                    // Another has taken its id, as a cancel does.
                    notify(Notice::Released { submitter, row, signed: entry.signed });
                }
            }
            if !transfers.is_empty() {
                notify(Notice::Ordered { entry: number, transfers });
            }
        }
    }

    /// It counts some of the pending transfers, so those are never subtracted from it.
    pub(super) fn reserve_after_slice(&self) -> Option<Reserve> {
        let (open, reserve) = (self.open.as_ref()?, &self.tip.as_ref()?.reserve);
        (open.slice.height() == reserve.height()).then(|| reserve.clone().after(&open.summaries))
    }

    /// Refuses what needs a counter, a hold or a cap that the final slice has used. It says nothing about ids.
    pub(super) fn judge_after_slice(
        &self,
        transfer: &Transfer,
        time: Timestamp,
    ) -> Result<(), Code> {
        let reserve = self.reserve_after_slice().filter(|_| !self.is_in_slice(transfer));
        match reserve.map(|reserve| reserve.preview(transfer, time, Amount::ZERO)) {
            Some(Err(code)) if code != Code::Duplicate => Err(code),
            _ => Ok(()),
        }
    }

    /// Whether the final slice has this transfer, or another with its id and expiry. The tip's reserve would
    /// admit it again, and its client would then wait for the close.
    pub(super) fn is_in_slice(&self, transfer: &Transfer) -> bool {
        let mut summaries = self.open.iter().flat_map(|open| &open.summaries);
        summaries.any(|it| it.expiry(transfer.from, transfer.id) == Some(transfer.expires_at))
    }
}
