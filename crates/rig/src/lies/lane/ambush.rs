//! `ambush` and `fork-lane`: a block's worth of batches, whose quorum is completed just before the cut.
//!
//! Until then only f honest validators hold each liar's batches, and the liars deny having any, so
//! nobody asks for them. The last honest holder is the leader. The rest have to repair while the block
//! waits for their votes, and with `fork-lane` they have just been sent another version.

use std::time::Duration;

use tollway_core::lanes::Lanes;
use tollway_protocol::Timestamp;

use super::{Filler, sign, write};
use crate::lies::{Liar, Lie, frames};

/// How long before the cut the quorum is completed: time for the leader to get and check the batches.
const NOTICE: Duration = Duration::from_millis(80);

/// A lane is closed at its first fork, so each ally waits this many ambushes longer than the last.
const AMBUSHES_A_FORK: usize = 4;

/// When the quorum is completed, after a block of this `time`.
pub fn springs_at(liar: &Liar, time: Timestamp) -> Timestamp {
    time.plus(liar.epoch().rules().block_interval()).minus(NOTICE)
}

impl Filler {
    /// Does nothing until the last ambush is committed or has expired, since a cut would take that first.
    pub(super) async fn ambush(&mut self, lie: Lie) {
        let (liar, load) = (self.liar.clone(), self.node.lanes().read(Lanes::load));
        if !liar.lane.lock().batches.is_empty() {
            return;
        }
        let allowed = f64::from(liar.flood_rate) * load.limits.interval.as_secs_f64();
        let count = self.part_of_a_block(&load).min(allowed.ceil() as u64).max(1) as usize;
        let transfers = self.transfers(lie, count, 0, &load).await;
        let batches = self.batches(transfers, load.limits.batch_length).await;

        let (time, previous) = {
            let lane = liar.lane.lock();
            (lane.time(), lane.end())
        };
        let mut early = frames::bare_quorum(&liar);
        let last_holders = liar.honest_in_a_quorum().saturating_sub(liar.epoch().faults()).max(1);
        let late: Vec<_> = early.drain(..last_holders.min(early.len())).collect();
        let written = write(&liar, &self.node, batches.clone(), time, &early);
        liar.host.sleep(springs_at(&liar, time).since(liar.host.now())).await;
        liar.lane.lock().is_secret = false;
        written.iter().for_each(|batch| frames::show(&liar, batch, &late));

        self.ambushes += 1;
        if lie == Lie::Ambush {
            liar.count(lie);
        } else if self.ambushes > AMBUSHES_A_FORK * liar.rank() {
            let mut others = liar.honest.clone();
            others.retain(|peer| !early.contains(peer) && !late.contains(peer));
            let rivals = sign(&liar, previous, time.minus(Duration::from_millis(1)), &batches);
            rivals.iter().for_each(|batch| frames::show(&liar, batch, &others));
            liar.count(lie);
        }
    }
}
