//! Proof that a block is recent, which rests on no clock and on no node's word.
//!
//! An old block's finality is as good as a new one's. So the client draws a nonce, and a quorum signs,
//! together with that nonce, how far each has voted. A certificate that existed before the nonce took a
//! quorum's *finalize* votes. The two quorums share an honest validator, whose height is no lower than
//! that certificate's.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    ChainSpec, Epoch, Finality, Hash, Header, Height, ProofError, SecretKey, Signature, encode,
    hash::hex_bytes, keys::system_random, merkle::root_from,
};

hex_bytes! {
    /// Bytes that nobody could know before the read that they are drawn for.
    Nonce[16]
}

impl Nonce {
    pub fn random() -> Self {
        Self(system_random())
    }

    /// A node puts the nonces of many reads in one Merkle tree, whose root is the *challenge*.
    pub fn leaf(&self) -> Hash {
        Hash::tagged("tollway/nonce", self)
    }
}

/// One validator's statement that, when it saw a challenge, it had voted to finalize nothing above `voted`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedHeight {
    /// The validator's [number](crate::Epoch::number_of).
    pub validator: u16,
    pub voted: Height,
    pub signature: Signature,
}

impl SignedHeight {
    pub fn sign(
        spec: &ChainSpec,
        validator: u16,
        identity: &SecretKey,
        challenge: Hash,
        voted: Height,
    ) -> Self {
        let signature = identity.sign(&spec.namespace("height"), &encode(&(challenge, voted)));
        Self { validator, voted, signature }
    }

    pub fn verify(
        &self,
        spec: &ChainSpec,
        epoch: &Epoch,
        challenge: Hash,
    ) -> Result<(), ProofError> {
        let validator = epoch.numbered(self.validator);
        let identity = validator.ok_or(ProofError::Signer)?.identity;
        let message = encode(&(challenge, self.voted));
        if !identity.verify(&spec.namespace("height"), &message, &self.signature) {
            return Err(ProofError::Signer);
        }
        Ok(())
    }
}

/// A quorum's signed heights, and the path from one nonce to the challenge that they signed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Survey {
    /// How many nonces the challenge covers.
    pub nonces: u32,
    pub nonce_number: u32,
    pub siblings: Vec<Hash>,
    /// By ascending validator.
    pub heights: Vec<SignedHeight>,
}

impl Survey {
    /// If the survey is true, no block above this had a certificate when its nonce was drawn.
    pub fn bound(&self) -> Height {
        self.heights.iter().map(|signed| signed.voted).max().unwrap_or_default()
    }

    pub fn verify(&self, spec: &ChainSpec, nonce: Nonce) -> Result<Height, ProofError> {
        let leaf = vec![(self.nonce_number as usize, nonce.leaf())];
        let challenge =
            root_from(self.nonces as usize, leaf, &self.siblings).ok_or(ProofError::Path)?;
        let are_distinct = self.heights.is_sorted_by(|one, next| one.validator < next.validator);
        // Validators that have voted for their last block say a height that no block has. So only a
        // quorum of stolen keys could make a survey for a committee that has handed over.
        let epoch = spec.epoch_at(self.bound());
        let has_handed_over = epoch.committee() < spec.begun_epoch().committee();
        if !are_distinct || self.heights.len() < epoch.quorum() || has_handed_over {
            return Err(ProofError::Stale);
        }
        self.heights.iter().try_for_each(|signed| signed.verify(spec, epoch, challenge))?;
        Ok(self.bound())
    }
}

/// Proof that a committed block is no lower than any certificate that existed when a nonce was drawn.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FreshnessProof {
    pub finality: Finality,
    pub survey: Survey,
}

impl FreshnessProof {
    /// A [slice](crate::Slice) is refused.
    pub fn verify(&self, spec: &ChainSpec, nonce: Nonce) -> Result<&Header, ProofError> {
        if self.finality.header.is_slice() {
            return Err(ProofError::Slice);
        }
        self.verify_prefix(spec, nonce)
    }

    /// The header may be a final slice's. A certificate may then be of a later slice of the same block.
    pub fn verify_prefix(&self, spec: &ChainSpec, nonce: Nonce) -> Result<&Header, ProofError> {
        if self.finality.header.height < self.survey.verify(spec, nonce)? {
            return Err(ProofError::Stale);
        }
        self.finality.verify_prefix(spec)
    }
}
