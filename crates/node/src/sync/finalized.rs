//! The latest finalization that this node knows, which is how far it has to catch up.

use commonware_consensus::Viewable;
use tollway_host::Watch;
use tollway_protocol::EngineFinalization;

use super::Conflicts;
use crate::lanes::Lanes;

#[derive(Clone)]
pub struct Finalizations {
    pub latest: Watch<Option<EngineFinalization>>,
    /// The sitting committee's.
    pub lanes: Watch<Lanes>,
    pub conflicts: Conflicts,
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
        self.latest.update(|latest| {
            if view_of(latest) < view && !self.conflicts.is_halted() {
                *latest = Some(finalization.clone());
            }
        });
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
