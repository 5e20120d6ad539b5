//! An epoch in the consensus engine's own types. Only nodes need these.

use commonware_codec::{Decode, Encode, ReadExt};
use commonware_consensus::{
    simplex::{self, scheme::bls12381_multisig, types::Proposal},
    types::{self, Round, View},
};
use commonware_cryptography::{
    bls12381::primitives::variant::MinSig,
    certificate::{Scheme, Verifier},
    ed25519, sha256,
};
use commonware_utils::Participant;

use crate::{
    ChainSpec, Epoch, Finality, Finalization, ProofError, PublicKey, ValidatorIndex,
    ValidatorSecret,
};

/// How the consensus engine signs and checks votes: BLS multisignatures.
pub type VoteScheme = bls12381_multisig::Scheme<ed25519::PublicKey, MinSig>;

/// A [`Finalization`], decoded.
pub type EngineFinalization = simplex::types::Finalization<VoteScheme, sha256::Digest>;

impl Epoch {
    /// The validator that the engine calls `participant`. The engine numbers them by key.
    pub fn voter(&self, participant: Participant) -> Option<ValidatorIndex> {
        let key = self.committee.verifier.participants().get(usize::from(participant))?;
        self.index_of(&PublicKey(key.as_ref().try_into().ok()?))
    }

    /// The engine's name for a view. Views count on from one committee to the next.
    pub fn round(&self, view: u64) -> Round {
        Round::new(types::Epoch::new(self.committee()), View::new(view))
    }

    pub fn vote_verifier(&self) -> &VoteScheme {
        &self.committee.verifier
    }

    /// `None` if the secret is not a validator's.
    pub fn vote_signer(&self, secret: &ValidatorSecret) -> Option<VoteScheme> {
        VoteScheme::signer(
            &self.committee.vote_namespace,
            self.committee.vote_keys.clone(),
            secret.vote_key.clone(),
        )
    }

    /// Decodes a finalization without checking its signature.
    pub fn decode_finalization(
        &self,
        finalization: &Finalization,
    ) -> Result<EngineFinalization, ProofError> {
        let limits = self.committee.verifier.certificate_codec_config();
        let decoded = EngineFinalization::decode_cfg(finalization.0.clone(), &limits).ok();
        decoded
            .filter(|it| it.proposal.round.epoch().get() == self.committee())
            .ok_or(ProofError::Finalization)
    }
}

impl Finality {
    /// The finalization as the engine has it. Its signature is not checked.
    pub fn decode_finalization(&self, spec: &ChainSpec) -> Result<EngineFinalization, ProofError> {
        spec.epoch_at(self.finalized_header().height).decode_finalization(&self.finalization)
    }
}

impl Finalization {
    /// Unchecked, and so known even if its committee is not.
    pub fn claimed_view(&self) -> Option<u64> {
        let proposal = Proposal::<sha256::Digest>::read(&mut self.0.clone()).ok()?;
        Some(proposal.round.view().get())
    }
}

impl From<&EngineFinalization> for Finalization {
    fn from(finalization: &EngineFinalization) -> Self {
        Self(finalization.encode())
    }
}
