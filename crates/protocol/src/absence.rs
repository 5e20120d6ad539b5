//! The opposite of a certificate: a statement that transfers will never be in the ledger.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{ChainSpec, ProofError, SecretKey, Signature, SignedTransfer, encode};

/// What a look-up asks validators to sign of a transfer that is in no block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Question {
    /// That nothing held its id by its expiry. That is enough if nobody else signs the id, and for an
    /// [order](crate::Order), whose signers all use the same expiries.
    Absence,
    /// That no transfer with its id, which expires within one longest lifetime of it, is in any block or ever
    /// will be. Another signer's can be ordered for that long after the expiry, so the answer takes as long.
    Vacancy,
}

/// One validator's signed statement that some transfers expired without being ordered.
///
/// It may be a lie. It is certain once f + 1 validators of the epoch that has
/// [begun](ChainSpec::begun_epoch) have given theirs, to the same [`Question`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Absence {
    /// The validator's [number](crate::Epoch::number_of).
    pub validator: u16,
    pub signature: Signature,
}

impl Question {
    fn purpose(self) -> &'static str {
        match self {
            Self::Absence => "absence",
            Self::Vacancy => "vacancy",
        }
    }
}

impl Absence {
    pub fn sign(
        spec: &ChainSpec,
        validator: u16,
        identity: &SecretKey,
        transfers: &[SignedTransfer],
    ) -> Self {
        Self::sign_for(Question::Absence, spec, validator, identity, transfers)
    }

    pub fn sign_for(
        question: Question,
        spec: &ChainSpec,
        validator: u16,
        identity: &SecretKey,
        transfers: &[SignedTransfer],
    ) -> Self {
        let signature = identity.sign(&spec.namespace(question.purpose()), &encode(&transfers));
        Self { validator, signature }
    }

    pub fn verify(&self, spec: &ChainSpec, transfers: &[SignedTransfer]) -> Result<(), ProofError> {
        self.verify_for(Question::Absence, spec, transfers)
    }

    pub fn verify_for(
        &self,
        question: Question,
        spec: &ChainSpec,
        transfers: &[SignedTransfer],
    ) -> Result<(), ProofError> {
        let validator = spec.epochs().find_map(|epoch| epoch.numbered(self.validator));
        let identity = validator.ok_or(ProofError::Signer)?.identity;
        identity
            .verify(&spec.namespace(question.purpose()), &encode(&transfers), &self.signature)
            .then_some(())
            .ok_or(ProofError::Signer)
    }
}
