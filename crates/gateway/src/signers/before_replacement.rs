//! Searches for a replaced key. They touch no block after the one that replaced it, so neither their
//! results nor the time that they take depend on what later keys have paid.

use tollway_core::key_history::Replacement;
use tollway_protocol::{Position, Timestamp, Transfer};

use super::Signers;
use crate::history::Finding;

impl Signers {
    /// For each transfer, where it or another holder of its id was ordered before its key was replaced.
    /// [`Finding::Absent`] says nothing of later blocks.
    pub async fn search_before(&self, rows: &[(Transfer, Replacement)]) -> Vec<Finding> {
        let (node, lifetime) = (&*self.node, self.node.spec.longest_lifetime());
        let time = node.tip.get().map_or(Timestamp(u64::MAX), |tip| tip.whole.time);
        let (mut findings, mut old) = (Vec::new(), Vec::new());
        for (row, (transfer, replacement)) in rows.iter().enumerate() {
            let holder = self.live_holder_before(transfer, *replacement);
            if transfer.expires_at >= time && node.live_ids.remembers(transfer.expires_at) {
                findings.push(holder.map_or(Finding::Absent, Finding::Found));
                continue;
            }
            findings.push(Finding::Absent);
            // Each search covers the lifetime up to such a time: the transfer's own, the one before, and the one after.
            let own_end = transfer.expires_at.min(replacement.time);
            let later_end = Some(replacement.time).filter(|&end| end > own_end);
            old.push((row, [Some(own_end), Some(transfer.expires_at.minus(lifetime)), later_end]));
        }
        for turn in 0..3 {
            let (mut open, mut sought) = (Vec::new(), Vec::new());
            for &(row, ends) in &old {
                if let (Finding::Absent, Some(expires_at)) = (findings[row], ends[turn]) {
                    open.push(row);
                    sought.push(Transfer { expires_at, ..rows[row].0 });
                }
            }
            if !open.is_empty() {
                for (row, finding) in open.into_iter().zip(self.history.search(&sought).await) {
                    findings[row] = finding;
                }
            }
        }
        findings
    }

    /// The same for an unexpired transfer, from memory.
    pub(super) fn live_holder_before(
        &self,
        transfer: &Transfer,
        replacement: Replacement,
    ) -> Option<Position> {
        let below = replacement.height.next();
        let holder = self.node.live_ids.find_below(transfer.from, transfer.id, below)?;
        let lifetime = self.node.spec.longest_lifetime();
        transfer.overlaps(holder.expires_at, lifetime).then_some(holder.position)
    }
}
