//! What a node knows of who signed what: from its own journal, and from what it has seen since.

use std::collections::BTreeSet;

use super::Floor;
use crate::term::TermLength;

/// What a signature says of its view. A validator signs each at most once in a view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Kind {
    Notarize,
    Nullify,
    Finalize,
}

/// One validator's vote, or a quorum's certificate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Signed {
    pub view: u64,
    pub kind: Kind,
    pub is_certificate: bool,
}

impl Signed {
    /// All that the journal of a key that has never voted holds. An empty journal is a lost one.
    pub const GENESIS: Self = Self { view: 0, kind: Kind::Finalize, is_certificate: true };

    /// The view that this certificate takes a validator into. A notarization takes it nowhere until
    /// it or a majority has saved the block.
    pub fn leads_to(self, term_length: TermLength) -> Option<u64> {
        match (self.is_certificate, self.kind) {
            (true, Kind::Finalize) => Some(self.view.saturating_add(1)),
            (true, Kind::Nullify) => Some(term_length.next_term_view(self.view)),
            (true, Kind::Notarize) | (false, _) => None,
        }
    }

    fn is_finalization(self) -> bool {
        self.is_certificate && self.kind == Kind::Finalize
    }

    /// Whether the engine, holding this certificate, has what it needs to cast `vote`.
    fn is_basis_of(self, vote: Signed, term_length: TermLength) -> bool {
        match (self.kind, vote.kind) {
            (Kind::Nullify, Kind::Finalize) => false,
            (Kind::Nullify, _) => vote.view == term_length.next_term_view(self.view),
            (_, Kind::Finalize) => vote.view == self.view,
            (_, _) => vote.view == self.view.saturating_add(1),
        }
    }
}

/// What the engine's journal holds: this validator's own votes, and certificates.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct VoteLog(pub BTreeSet<Signed>);

impl VoteLog {
    pub fn finalized_view(&self) -> u64 {
        self.0.iter().rfind(|signed| signed.is_finalization()).map_or(0, |signed| signed.view)
    }

    /// Whether the engine, started on this journal, would not know that it had signed this.
    pub fn lacks(&self, signed: Signed) -> bool {
        signed.view > self.finalized_view()
            && !self.0.contains(&Signed { is_certificate: false, ..signed })
    }

    /// Whether it has a vote without the certificate that the engine needed in order to cast it.
    pub fn has_gap(&self, term_length: TermLength) -> bool {
        let (certificates, votes): (Vec<Signed>, _) = self.0.iter().partition(|s| s.is_certificate);
        let first_open_view = self.finalized_view().saturating_add(1);
        votes.iter().filter(|vote| vote.view > first_open_view).any(|&vote| {
            !certificates.iter().any(|certificate| certificate.is_basis_of(vote, term_length))
        })
    }
}

/// The latest certificates, kept to show a validator that may have lost its part in them.
/// `P` is the proof that goes with each.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct SeenVotes<P> {
    certificate: Latest<P>,
    finalization: Latest<P>,
    by_signer: Vec<Latest<P>>,
    /// This node may have lost certificates above any that it can show, until it has seen a
    /// finalization that this allows. A certificate of another kind does not rule that out.
    floor: Floor,
}

type Latest<P> = Option<(u64, P)>;

impl<P: Clone> SeenVotes<P> {
    /// The most that [`Self::evidence_for`] gives.
    pub const EVIDENCE_MAX: usize = 2;

    pub fn new(validators: usize, floor: Floor) -> Self {
        let by_signer = vec![None; validators];
        Self { certificate: None, finalization: None, by_signer, floor }
    }

    pub fn set_floor(&mut self, floor: Floor) {
        self.floor = if floor.allows(self.finalized_view()) { Floor::GENESIS } else { floor };
    }

    /// Single votes are not kept.
    pub fn record(&mut self, signed: Signed, signers: impl Iterator<Item = usize>, proof: &P) {
        if !signed.is_certificate {
            return;
        }
        let keep = |latest: &mut Latest<P>| {
            if view(latest) < signed.view {
                *latest = Some((signed.view, proof.clone()));
            }
        };
        keep(&mut self.certificate);
        if signed.is_finalization() {
            keep(&mut self.finalization);
            self.set_floor(self.floor);
        }
        for signer in signers {
            if let Some(latest) = self.by_signer.get_mut(signer) {
                keep(latest);
            }
        }
    }

    /// The latest certificate that the asker signed, if it is a validator, and the highest of all.
    pub fn evidence_for(&self, asker: Option<usize>) -> impl Iterator<Item = &P> {
        let own = asker.into_iter().map(|asker| &self.by_signer[asker]);
        own.chain([&self.certificate]).flatten().map(|(_, proof)| proof)
    }

    /// The highest finalization, if it is in a later view than `view`.
    pub fn finalization_after(&self, view: u64) -> Option<&P> {
        self.finalization.as_ref().filter(|(latest, _)| *latest > view).map(|(_, proof)| proof)
    }

    pub fn finalized_view(&self) -> u64 {
        view(&self.finalization)
    }

    /// Whether this node may once have held a higher certificate than it can show.
    pub fn has_lost_votes(&self) -> bool {
        self.floor != Floor::GENESIS
    }
}

fn view<P>(latest: &Latest<P>) -> u64 {
    latest.as_ref().map_or(0, |(view, _)| *view)
}
