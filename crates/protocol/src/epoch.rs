//! An epoch: a run of heights with one set of rules and validators.

use std::{collections::VecDeque, sync::Mutex};

use commonware_codec::{Copying, Decode, DecodeExt, Encode};
use commonware_consensus::{
    simplex::{self, scheme::bls12381_multisig},
    types::{self, Round, View},
};
use commonware_cryptography::{
    bls12381::primitives::{group::G2, variant::MinSig},
    certificate::{Scheme, Verifier},
    ed25519, sha256,
};
use commonware_parallel::Sequential;
use commonware_utils::{Participant, ordered::BiMap};

use crate::{
    Finalization, GenesisError, Hash, ProofError, PublicKey, Rules, Validator, ValidatorIndex,
    ValidatorSecret,
};

/// How the consensus engine signs and checks votes: BLS multisignatures.
pub type VoteScheme = bls12381_multisig::Scheme<ed25519::PublicKey, MinSig>;

/// A [`Finalization`], decoded.
pub type EngineFinalization = simplex::types::Finalization<VoteScheme, sha256::Digest>;

/// Every node assembles its own finalization of a block, but one proves it as well as another. So
/// a block that was proved once is remembered, and a client pays for one pairing a block.
const REMEMBERED_BLOCKS: usize = 256;

pub struct Epoch {
    rules: Rules,
    validators: Vec<Validator>,
    vote_namespace: Vec<u8>,
    vote_keys: BiMap<ed25519::PublicKey, G2>,
    verifier: VoteScheme,
    proved: Mutex<VecDeque<(Hash, Finalization)>>,
}

impl Epoch {
    pub(crate) fn new(
        vote_namespace: Vec<u8>,
        rules: Rules,
        validators: Vec<Validator>,
    ) -> Result<Self, GenesisError> {
        let keys = validators.iter().enumerate().map(|(number, validator)| {
            let identity = ed25519::PublicKey::decode(Copying(&validator.identity.0[..])).ok();
            identity.zip(validator.proven_vote_key()).ok_or(GenesisError::Possession(number))
        });
        let keys: Vec<_> = keys.collect::<Result<_, _>>()?;
        let vote_keys = BiMap::try_from(keys).map_err(|_| GenesisError::SharedKey)?;
        let verifier = VoteScheme::verifier(&vote_namespace, vote_keys.clone());
        Ok(Self {
            rules,
            validators,
            vote_namespace,
            vote_keys,
            verifier,
            proved: Mutex::default(),
        })
    }

    pub fn rules(&self) -> &Rules {
        &self.rules
    }

    pub fn validators(&self) -> &[Validator] {
        &self.validators
    }

    pub fn index_of(&self, identity: &PublicKey) -> Option<ValidatorIndex> {
        let number = self.validators().iter().position(|known| known.identity == *identity)?;
        Some(ValidatorIndex(number as u16))
    }

    /// The validator that the engine calls `participant`. The engine numbers them by key.
    pub fn voter(&self, participant: Participant) -> Option<ValidatorIndex> {
        let key = self.verifier.participants().get(usize::from(participant))?;
        self.index_of(&PublicKey(key.as_ref().try_into().ok()?))
    }

    /// f: how many validators may be faulty at once.
    pub fn faults(&self) -> usize {
        (self.validators().len() - 1) / 3
    }

    /// How many validators it takes to commit a block.
    pub fn quorum(&self) -> usize {
        self.validators().len() - self.faults()
    }

    /// The engine's name for one of this epoch's views. The engine numbers each epoch's views afresh,
    /// where headers and the rest of a node count on from genesis.
    pub fn round(&self, view: u64) -> Round {
        Round::new(types::Epoch::zero(), View::new(view))
    }

    pub fn vote_verifier(&self) -> &VoteScheme {
        &self.verifier
    }

    /// `None` if the secret is not a validator's.
    pub fn vote_signer(&self, secret: &ValidatorSecret) -> Option<VoteScheme> {
        VoteScheme::signer(&self.vote_namespace, self.vote_keys.clone(), secret.vote_key.clone())
    }

    /// Decodes a finalization without checking its signature.
    pub fn decode_finalization(
        &self,
        finalization: &Finalization,
    ) -> Result<EngineFinalization, ProofError> {
        let limits = self.verifier.certificate_codec_config();
        EngineFinalization::decode_cfg(finalization.0.clone(), &limits)
            .map_err(|_| ProofError::Finalization)
    }

    /// The hash of the header that a quorum finalized.
    pub fn finalized(&self, finalization: &Finalization) -> Result<Hash, ProofError> {
        if let Some((hash, _)) = self.proved().iter().rfind(|(_, known)| known == finalization) {
            return Ok(*hash);
        }
        let decoded = self.decode_finalization(finalization)?;
        if !decoded.verify(&mut rand::rng(), &self.verifier, &Sequential) {
            return Err(ProofError::Finalization);
        }
        let hash = decoded.proposal.payload.into();
        let mut proved = self.proved();
        if proved.len() == REMEMBERED_BLOCKS {
            proved.pop_front();
        }
        proved.push_back((hash, finalization.clone()));
        Ok(hash)
    }

    /// A finalization of the block with this hash that [`Self::finalized`] accepted lately.
    ///
    /// A proof whose own finalization is replaced by this one needs no pairing, and stays valid.
    pub fn known_finalization(&self, hash: Hash) -> Option<Finalization> {
        let proved = self.proved();
        proved.iter().rfind(|(known, _)| *known == hash).map(|(_, proof)| proof.clone())
    }

    fn proved(&self) -> std::sync::MutexGuard<'_, VecDeque<(Hash, Finalization)>> {
        self.proved.lock().expect("nothing panics while holding the lock")
    }
}

impl From<&EngineFinalization> for Finalization {
    fn from(finalization: &EngineFinalization) -> Self {
        Self(finalization.encode())
    }
}
