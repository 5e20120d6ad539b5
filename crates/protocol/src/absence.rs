//! The opposite of a certificate: a statement that transfers will never be in the ledger.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{ChainSpec, ProofError, SecretKey, Signature, SignedTransfer, encode};

/// One validator's signed statement that some transfers expired without being ordered.
///
/// It may be a lie. Signing a payment again is safe once f + 1 validators of the epoch that has
/// [begun](ChainSpec::begun_epoch) have given theirs.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Absence {
    /// The validator's [number](crate::Epoch::number_of).
    pub validator: u16,
    pub signature: Signature,
}

impl Absence {
    pub fn sign(
        spec: &ChainSpec,
        validator: u16,
        identity: &SecretKey,
        transfers: &[SignedTransfer],
    ) -> Self {
        let signature = identity.sign(&spec.namespace("absence"), &encode(&transfers));
        Self { validator, signature }
    }

    pub fn verify(&self, spec: &ChainSpec, transfers: &[SignedTransfer]) -> Result<(), ProofError> {
        let validator = spec.epochs().find_map(|epoch| epoch.numbered(self.validator));
        let identity = validator.ok_or(ProofError::Signer)?.identity;
        identity
            .verify(&spec.namespace("absence"), &encode(&transfers), &self.signature)
            .then_some(())
            .ok_or(ProofError::Signer)
    }
}
