//! The latest finalization that this node knows, which is how far it has to catch up.

use tollway_protocol::{EngineFinalization, Finalization, Hash};

use super::Conflicts;
use crate::{Watch, lanes::Lanes};

/// A finalization that has been verified.
#[derive(Clone)]
pub struct Finalized {
    pub view: u64,
    pub hash: Hash,
    pub finalization: Finalization,
}

impl From<&EngineFinalization> for Finalized {
    fn from(finalization: &EngineFinalization) -> Self {
        let view = finalization.proposal.round.view().get();
        Self { view, hash: finalization.proposal.payload.into(), finalization: finalization.into() }
    }
}

#[derive(Clone)]
pub struct Finalizations {
    pub latest: Watch<Option<Finalized>>,
    pub lanes: Lanes,
    pub conflicts: Conflicts,
}

impl Finalizations {
    /// Takes note of a finalization that has been verified. A halted node takes none.
    pub fn learn(&self, finalization: &EngineFinalization) {
        let view = finalization.proposal.round.view().get();
        self.lanes.enter(view + 1);
        self.latest.update(|latest| {
            if view_of(latest) < view && !self.conflicts.is_halted() {
                *latest = Some(finalization.into());
            }
        });
    }

    /// 0 if none is known.
    pub fn view(&self) -> u64 {
        self.latest.read(view_of)
    }

    /// Waits until the view is not `seen`. It can fall: a node that halts keeps to its own chain.
    pub async fn changed(&self, seen: u64) {
        self.latest.until(|latest| view_of(latest) != seen).await;
    }
}

fn view_of(latest: &Option<Finalized>) -> u64 {
    latest.as_ref().map_or(0, |latest| latest.view)
}
