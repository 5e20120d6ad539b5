//! One validator of the model. Its start is decided by the node's own [`Fence`] and [`Join`].

use tollway_core::{
    PeerId,
    sync::{
        Fence, FenceAction, FenceEvent, Floor, Join, PeerStatus, Signed, VoteLog,
        limits::FENCE_SPARE_ROUNDS_STOPPED,
    },
};

use crate::engine::Engine;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Stage {
    Asking(Box<Fence>),
    /// It waits for a finalization that the floor allows.
    Fenced(Floor),
    /// Its engine started from the finalization of this view.
    Voting(u64),
    /// It signs anything, and reports that it has seen nothing and lost nothing.
    Lying,
}

/// What has really happened to a validator's disk. The fence is never told.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Disk {
    Intact,
    Wiped,
    /// An old copy, and the validator has been shown a vote that it lacks.
    OldAndShown,
    /// An old copy that nothing tells from an intact disk.
    Old,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Validator {
    pub stage: Stage,
    pub disk: Disk,
    pub restarts: usize,
    /// The view of its highest certificate, which is what it reports.
    pub certified_view: u64,
    /// While it asks or is fenced, the view of the highest certificate that it has been shown.
    pub shown_view: u64,
    /// Its tracked votes, whether or not the journal still has them.
    pub signed: Vec<Signed>,
    /// In the order written: tracked votes, each after its basis, and the floors of its starts.
    pub journal: Vec<Signed>,
}

impl Validator {
    pub fn new(stage: Stage) -> Self {
        let (signed, journal) = (Vec::new(), Vec::new());
        Self {
            stage,
            disk: Disk::Intact,
            restarts: 0,
            certified_view: 0,
            shown_view: 0,
            signed,
            journal,
        }
    }

    pub fn vote_log(&self) -> VoteLog {
        VoteLog(self.journal.iter().copied().collect())
    }

    pub fn is_fenced(&self) -> bool {
        matches!(self.stage, Stage::Fenced(floor) if floor != Floor::GENESIS)
    }

    pub fn lost_votes(&self) -> impl Iterator<Item = &Signed> {
        self.signed.iter().filter(|vote| !self.journal.contains(vote))
    }

    pub fn hold(&mut self, certificate: Signed) {
        if self.stage != Stage::Lying {
            self.certified_view = self.certified_view.max(certificate.view);
        }
    }

    pub fn write(&mut self, signed: Signed) {
        if signed.view > 0 && !self.journal.contains(&signed) {
            self.journal.push(signed);
        }
    }

    /// Whether its engine, which knows only the journal, is free to cast this vote.
    pub fn may_sign(&self, engine: Engine, vote: Signed) -> bool {
        let Stage::Voting(floor) = self.stage else { return self.stage == Stage::Lying };
        let known = self.journal.iter().filter(|it| !it.is_certificate);
        vote.view > floor && !self.contradicts(engine, known, vote)
    }

    /// A finalization at or above a *nullify* releases its signer for the rest of the term.
    pub fn contradicts<'a>(
        &self,
        engine: Engine,
        mut earlier: impl Iterator<Item = &'a Signed>,
        vote: Signed,
    ) -> bool {
        let Stage::Voting(floor) = self.stage else { return false };
        earlier.any(|&it| it.view > floor && engine.is_conflict(it, vote))
    }

    pub fn status(&self) -> PeerStatus {
        let has_lost_votes = match &self.stage {
            Stage::Asking(fence) => fence.has_lost_votes(),
            Stage::Fenced(_) => self.is_fenced(),
            Stage::Voting(_) | Stage::Lying => false,
        };
        let is_voting = matches!(self.stage, Stage::Voting(_) | Stage::Lying);
        PeerStatus { has_lost_votes, is_voting }
    }
}

/// Gives the fence these events, and then as much time as it asks for. `None` if it needs more reports.
pub fn run(fence: &mut Fence, events: impl Iterator<Item = FenceEvent>) -> Option<FenceAction> {
    let ticks = (0..=FENCE_SPARE_ROUNDS_STOPPED).map(|_| FenceEvent::Tick);
    events.chain(ticks).find_map(|event| match event {
        FenceEvent::Evidence { signed, is_ours } if !fence.needs(signed, is_ours) => None,
        _ => fence.step(event).filter(|action| !matches!(action, FenceAction::Ask(_))),
    })
}

/// Whether a validator that hears of the finalization of `heard_view`, and then catches up with that of
/// `finalized_view`, starts its engine from the second.
pub fn may_start(floor: Floor, heard_view: u64, finalized_view: u64) -> bool {
    let stage = Join::Fenced(floor).next(heard_view, None);
    stage.next(finalized_view, Some(finalized_view)) == Join::Voting
}

pub fn peer(index: usize) -> PeerId {
    PeerId(index.try_into().unwrap())
}
