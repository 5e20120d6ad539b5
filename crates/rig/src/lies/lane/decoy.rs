//! `decoy`: one small batch, for which a voter asks every liar before any honest holder.
//!
//! A node asks last those whose answers were lately of no use. So the liars show crumbs to f + 1 honest
//! validators, deny having them, and send them to the rest while those are asking: the honest answers
//! then bring nothing new. Now and then one liar shows a crumb to a bare quorum just before the cut.
//! All the liars claim that one, and none answers.
//!
//! `blindside` shows that crumb early, and to all but the leader. No cut names it, so the leader asks only
//! one more liar every tick. By the time that it has the crumb, it has missed a block that the others expect.

use std::time::Duration;

use tollway_core::lanes::Lanes;
use tollway_protocol::Timestamp;

use super::{Filler, ambush, write};
use crate::lies::{Liar, Lie, frames};

/// Leaves time for every honest holder to fail again after the liars have.
const INTERVALS_A_STRIKE: u64 = 5;

/// The rest ask for a crumb at some time in this span after it is first shown.
const ASKED_FROM_MS: usize = 50;
const ASKED_UNTIL_MS: usize = 120;

/// Whether the liars go for the child of a block of this `time`.
pub fn strikes_after(liar: &Liar, time: Timestamp) -> bool {
    (time.0 / liar.epoch().rules().block_interval_ms).is_multiple_of(INTERVALS_A_STRIKE)
}

impl Filler {
    /// Writes one crumb at most.
    pub(super) async fn decoy(&mut self, lie: Lie) {
        let (liar, load) = (self.liar.clone(), self.node.lanes().read(Lanes::load));
        let time = liar.lane.lock().time();
        let is_strike = strikes_after(&liar, time);
        let is_over = liar.host.now() >= ambush::springs_at(&liar, time);
        if is_over || (is_strike && liar.rank() > 0) {
            return;
        }
        let transfers = self.transfers(Lie::Decoy, 1, 0, &load).await;
        let crumb = self.batches(transfers, 1).await;
        if is_strike && lie == Lie::Blindside {
            let (leader, mut audience) = (liar.honest_leader(), liar.honest.clone());
            audience.retain(|&peer| peer != leader);
            write(&liar, &self.node, crumb, time, &[audience, liar.allies.clone()].concat());
            liar.count(lie);
            return liar.host.sleep(ambush::springs_at(&liar, time).since(liar.host.now())).await;
        }
        if is_strike {
            liar.host.sleep(ambush::springs_at(&liar, time).since(liar.host.now())).await;
            write(&liar, &self.node, crumb, time, &frames::bare_quorum(&liar));
            return liar.count(Lie::Decoy);
        }
        let mut early = liar.some_honest(liar.roll(liar.honest.len()), liar.honest.len());
        let late = early.split_off(liar.epoch().faults() + 1);
        early.extend(&liar.allies);
        let written = write(&liar, &self.node, crumb, time, &early);
        let delay = ASKED_FROM_MS + liar.roll(ASKED_UNTIL_MS - ASKED_FROM_MS);
        liar.host.sleep(Duration::from_millis(delay as u64)).await;
        written.iter().for_each(|batch| frames::show(&liar, batch, &late));
    }
}
