//! What a node remembers of the others' votes, to tell one that may have forgotten its own.

use std::sync::Arc;

use tollway_protocol::{ChainSpec, EngineFinalization, Finalization};

use super::{
    Journal,
    evidence::{Activity, Evidence, participant},
};
use crate::{
    Watch,
    p2p::{PeerId, Testimony},
};

/// The highest certificate, the latest that the asker signed, and its latest vote of each kind.
pub const EXHIBITS_MAX: usize = 5;

#[derive(Clone)]
pub struct Witness {
    network: Arc<ChainSpec>,
    memory: Watch<Memory>,
}

type Latest = Option<Arc<Evidence>>;

struct Memory {
    certificate: Latest,
    finalization: Latest,
    /// By the engine's number for the validator.
    signed: Vec<Signed>,
    /// This node may have held certificates up to this view and lost them.
    forgotten_view: u64,
}

/// Votes arrive unverified, but the engine takes each only from its signer's own connection. So a
/// forgery displaces nothing but the forger's own votes.
#[derive(Clone, Default)]
struct Signed {
    certificate: Latest,
    votes: [Latest; 3],
}

impl Witness {
    /// Starts from the journal, so that it can testify before the engine runs.
    pub fn new(network: Arc<ChainSpec>, journal: &Journal) -> Self {
        let memory = Memory {
            certificate: None,
            finalization: None,
            signed: vec![Signed::default(); network.validators().len()],
            forgotten_view: if journal.is_empty() { u64::MAX } else { 0 },
        };
        let witness = Self { network, memory: Watch::new(memory) };
        journal.evidence().cloned().for_each(|evidence| witness.remember(evidence));
        witness
    }

    /// Call it in the engine's reporter itself, not behind a queue: a certificate must be here
    /// before this node's vote in the next view can reach anyone.
    pub fn observe(&self, activity: &Activity) {
        if let Some(evidence) = Evidence::reported(activity) {
            self.remember(evidence);
        }
    }

    /// Takes note of a finalization that was verified outside the engine.
    pub fn saw(&self, finalization: &Finalization) {
        if let Some(evidence) = Evidence::finalized(&self.network, finalization) {
            self.remember(evidence);
        }
    }

    pub fn testify(&self, asker: PeerId) -> Testimony {
        let asker = participant(&self.network, asker);
        self.memory.read(|memory| {
            let signed = asker.map(|asker| &memory.signed[usize::from(asker)]);
            let theirs = signed.into_iter().flat_map(|by| by.votes.iter().chain([&by.certificate]));
            let exhibits = theirs.chain([&memory.certificate]).flatten();
            let tip = memory.finalization.as_ref().and_then(|evidence| evidence.finalization());
            Testimony {
                is_forgetful: memory.is_forgetful(),
                is_voting: false,
                tip: tip.map(Finalization::from),
                exhibits: exhibits.map(|evidence| evidence.encode()).collect(),
            }
        })
    }

    /// Whether this node may have cast votes that it no longer remembers, in views still open.
    pub fn is_forgetful(&self) -> bool {
        self.memory.read(Memory::is_forgetful)
    }

    /// Waits until the highest finalization known is in a later view than `view`.
    pub async fn finalization_after(&self, view: u64) -> EngineFinalization {
        let later = |memory: &Memory| {
            memory
                .finalization
                .as_ref()
                .filter(|latest| latest.view > view)?
                .finalization()
                .cloned()
        };
        self.memory.find(later).await
    }

    /// This node is a sound witness again once it knows a certificate for `view` or later.
    pub(super) fn forgot_up_to(&self, view: u64) {
        self.memory.update(|memory| memory.forgotten_view = view);
    }

    pub(super) fn finalized_view(&self) -> u64 {
        self.memory.read(|memory| view(&memory.finalization))
    }

    pub(super) fn remember(&self, evidence: Evidence) {
        self.memory.update(|memory| memory.remember(&Arc::new(evidence)));
    }
}

impl Memory {
    fn is_forgetful(&self) -> bool {
        view(&self.certificate) < self.forgotten_view
    }

    fn remember(&mut self, evidence: &Arc<Evidence>) {
        let keep = |latest: &mut Latest| {
            if view(latest) < evidence.view {
                *latest = Some(evidence.clone());
            }
        };
        if evidence.is_certificate() {
            keep(&mut self.certificate);
        }
        if evidence.finalization().is_some() {
            keep(&mut self.finalization);
        }
        for signer in evidence.signers() {
            let Some(signed) = self.signed.get_mut(usize::from(signer)) else { continue };
            match evidence.is_certificate() {
                true => keep(&mut signed.certificate),
                false => keep(&mut signed.votes[evidence.kind as usize]),
            }
        }
    }
}

fn view(latest: &Latest) -> u64 {
    latest.as_ref().map_or(0, |evidence| evidence.view)
}
