//! Keeps the certificates that this node sees, and reports them to starting validators.

use std::{collections::BTreeMap, sync::Arc};

use commonware_consensus::Viewable;
use tollway_core::{
    sync::{Floor, SeenVotes},
    term::TermLength,
};
use tollway_host::Watch;
use tollway_p2p::{PeerId, Response, VoteReport};
use tollway_protocol::{ChainSpec, EngineFinalization, Finalization, ValidatorIndex};

use super::{
    Journal,
    evidence::{Activity, Evidence, participant},
};

#[derive(Clone)]
pub struct Witness {
    pub(super) spec: Arc<ChainSpec>,
    seen: Watch<SeenVotes<Arc<Evidence>>>,
    entered_view: Watch<u64>,
    answers_given: Watch<BTreeMap<PeerId, u64>>,
}

impl Witness {
    /// Starts from the journal, so that it can report before the engine runs.
    pub fn new(spec: Arc<ChainSpec>, journal: &Journal) -> Self {
        let is_lost = journal.votes.0.is_empty() || journal.lost_vote.is_some();
        let floor = if is_lost { Floor::UNKNOWN } else { Floor::GENESIS };
        let seen = Watch::new(SeenVotes::new(spec.sitting().validators().len(), floor));
        let witness =
            Self { spec, seen, entered_view: Watch::new(1), answers_given: Watch::default() };
        witness.recall(journal);
        witness
    }

    pub fn recall(&self, journal: &Journal) {
        journal.certified_views().into_iter().for_each(|view| self.enter(view + 1));
        let finalized_view = journal.votes.finalized_view();
        journal.evidence.iter().for_each(|it| self.record_beside(it.clone(), finalized_view));
    }

    /// Call it in the engine's reporter itself, not behind a queue: a certificate must be here
    /// before this node's vote in the next view can reach anyone.
    pub fn observe(&self, activity: &Activity) {
        if let Activity::Certification(notarization) = activity {
            self.enter(notarization.view().get() + 1);
        }
        Evidence::reported(activity).into_iter().for_each(|evidence| self.record(evidence));
    }

    /// Takes note of a finalization that was verified outside the engine.
    pub fn saw(&self, finalization: &Finalization) {
        Evidence::finalized(&self.spec, finalization).into_iter().for_each(|it| self.record(it));
    }

    /// `is_voting` is left false: the witness does not know it.
    pub fn report(&self, asker: Option<ValidatorIndex>) -> VoteReport {
        let asker = participant(&self.spec, asker).map(usize::from);
        self.seen.read(|seen| VoteReport {
            has_lost_votes: seen.has_lost_votes(),
            is_voting: false,
            tip: seen.finalization_after(0).and_then(|tip| tip.finalization()).map(Into::into),
            evidence: seen.evidence_for(asker).map(|evidence| evidence.encode()).collect(),
        })
    }

    /// The highest view that a finalization, a nullification or a saved notarized block has taken this
    /// node into. It has voted in no later one.
    pub fn entered_view(&self) -> u64 {
        self.entered_view.get()
    }

    /// One that knows that it has lost votes gives no answer, since it may once have said more.
    pub fn answer_entered_view(&self, asker: PeerId) -> Response {
        // First, so that the answer covers every share that was revealed under the asker's old key.
        self.answers_given.update(|counts| *counts.entry(asker).or_default() += 1);
        if self.has_lost_votes() {
            return Response::Nothing;
        }
        Response::EnteredView(self.entered_view())
    }

    /// Each answer gives the asker a new key for its [sealed votes](tollway_core::sync::Sealer).
    pub fn answers_given(&self, asker: PeerId) -> u64 {
        self.answers_given.read(|counts| counts.get(&asker).copied().unwrap_or(0))
    }

    /// Whether this node may have cast votes that it no longer has, in views still open.
    pub fn has_lost_votes(&self) -> bool {
        self.seen.read(SeenVotes::has_lost_votes)
    }

    /// Waits until the highest finalization known is in a later view than `view`.
    pub async fn finalization_after(&self, view: u64) -> EngineFinalization {
        self.seen.find(|seen| seen.finalization_after(view)?.finalization().cloned()).await
    }

    /// This node's reports count again once it knows a finalization that `floor` allows.
    pub(super) fn set_floor(&self, floor: Floor) {
        self.seen.update(|seen| seen.set_floor(floor));
    }

    pub fn finalized_view(&self) -> u64 {
        self.seen.read(SeenVotes::finalized_view)
    }

    pub(super) fn record(&self, evidence: Evidence) {
        self.record_beside(evidence, self.finalized_view());
    }

    fn record_beside(&self, evidence: Evidence, finalized_view: u64) {
        // The engine ignores what is below a finalization. Data format 3 had no terms, so a nullification
        // there would seem to lead beyond the engine's view, in which the guard would then allow no vote.
        if let Some(view) = evidence.signed.leads_to(TermLength::NODE)
            && evidence.signed.view >= finalized_view
        {
            self.enter(view);
        }
        let evidence = Arc::new(evidence);
        let signers = evidence.signers().map(usize::from);
        self.seen.update(|seen| seen.record(evidence.signed, signers, &evidence));
    }

    fn enter(&self, view: u64) {
        self.entered_view.update(|entered_view| *entered_view = view.max(*entered_view));
    }
}
