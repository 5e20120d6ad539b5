//! The latest finalization that this node knows, which is how far it has to catch up.

use std::{collections::VecDeque, time::SystemTime};

use commonware_consensus::Viewable;
use tollway_host::Watch;
use tollway_protocol::{EngineFinalization, Finalization, Hash, Timestamp, limits::SLICES};

use super::Conflicts;
use crate::lanes::Lanes;

#[derive(Clone)]
pub struct Finalizations {
    pub latest: Watch<Option<EngineFinalization>>,
    /// The last few, newest first. A node that is busy while a block closes still needs that block's own.
    pub recent: Watch<VecDeque<EngineFinalization>>,
    /// The sitting committee's.
    pub lanes: Watch<Lanes>,
    pub conflicts: Conflicts,
    /// The time of the block that the node last set out to reach, and when it did, by the clock that never jumps.
    pub dated: Watch<Option<(Timestamp, SystemTime)>>,
}

impl Finalizations {
    /// Takes note of a finalization that has been verified. A halted node takes none, and no node
    /// takes one that may be of a chain that its operator has given up.
    pub fn learn(&self, finalization: &EngineFinalization) {
        let view = finalization.view().get();
        if !self.conflicts.trusts_finalization(finalization) {
            return;
        }
        self.lanes.get().enter(view + 1);
        self.recent.update(|recent| {
            recent.push_front(finalization.clone());
            recent.truncate(2 * usize::from(SLICES));
        });
        self.latest.update(|latest| {
            if view_of(latest) < view && !self.conflicts.is_halted() {
                *latest = Some(finalization.clone());
            }
        });
    }

    /// That of this block, if it was among the last few.
    pub fn of(&self, block: Hash) -> Option<Finalization> {
        let is_its = |it: &&EngineFinalization| Hash::from(it.proposal.payload) == block;
        self.recent.read(|recent| recent.iter().find(is_its).map(Finalization::from))
    }

    /// 0 if none is known.
    pub fn view(&self) -> u64 {
        self.latest.read(view_of)
    }

    /// Waits for one in a later view than `view`.
    pub async fn after(&self, view: u64) -> EngineFinalization {
        self.latest.find(|latest| latest.clone().filter(|_| view_of(latest) > view)).await
    }

    /// Waits until the view is not `seen`. It can fall: a node that halts keeps to its own chain.
    pub async fn changed(&self, seen: u64) {
        self.latest.until(|latest| view_of(latest) != seen).await;
    }
}

fn view_of(latest: &Option<EngineFinalization>) -> u64 {
    latest.as_ref().map_or(0, |latest| latest.view().get())
}
