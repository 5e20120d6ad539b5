//! A balance on validators' word, for a reader who may not see the neighbours that a proof holds.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{AccountId, Amount, ChainSpec, Height, ProofError, SecretKey, Signature, encode};

/// One validator's signed statement of what an account held after some blocks.
///
/// It may be a lie. It covers several blocks so that validators who are not level have one in common.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attestation {
    /// The validator's [number](crate::Epoch::number_of).
    pub validator: u16,
    pub balances: Vec<(Height, Amount)>,
    pub signature: Signature,
}

impl Attestation {
    pub fn sign(
        spec: &ChainSpec,
        validator: u16,
        identity: &SecretKey,
        account: AccountId,
        balances: Vec<(Height, Amount)>,
    ) -> Self {
        let signature = identity.sign(&spec.namespace("balance"), &encode(&(account, &balances)));
        Self { validator, balances, signature }
    }

    pub fn verify(&self, spec: &ChainSpec, account: AccountId) -> Result<(), ProofError> {
        let validator = spec.begun_epoch().numbered(self.validator);
        let identity = validator.ok_or(ProofError::Signer)?.identity;
        let message = encode(&(account, &self.balances));
        if !identity.verify(&spec.namespace("balance"), &message, &self.signature) {
            return Err(ProofError::Signer);
        }
        Ok(())
    }
}

/// Counts the attestations of one account, until an honest validator must be among those that agree.
pub struct Tally<'a> {
    spec: &'a ChainSpec,
    min_height: Height,
    signers: BTreeMap<(Height, Amount), BTreeSet<u16>>,
}

impl<'a> Tally<'a> {
    /// The most balances that are counted of one attestation, its last. A liar's may be of any length.
    const COUNTED_MAX: usize = 64;

    pub fn new(spec: &'a ChainSpec, min_height: Height) -> Self {
        Self { spec, min_height, signers: BTreeMap::new() }
    }

    /// Counts a verified attestation. Returns the latest of its balances that f + 1 validators have signed.
    pub fn add(&mut self, attestation: &Attestation) -> Option<(Height, Amount)> {
        // A handover may come between two attestations, and each committee may have f liars.
        let (epoch, mut agreed) = (self.spec.begun_epoch(), None);
        let faults = epoch.faults().max(self.spec.faults());
        for &(height, balance) in attestation.balances.iter().rev().take(Self::COUNTED_MAX) {
            let signers = self.signers.entry((height, balance)).or_default();
            signers.insert(attestation.validator);
            signers.retain(|&signer| epoch.numbered(signer).is_some());
            if height >= self.min_height && signers.len() > faults {
                agreed = agreed.max(Some((height, balance)));
            }
        }
        agreed
    }
}
