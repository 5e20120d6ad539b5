//! Shows that an operator has approved a change, without handing over the approval.
//!
//! An Ed25519 signature is a point R and a scalar s with sB = R + hA. Anyone who is given R can compute the right
//! side, but only a holder of the signature knows s. So the proof is R and a Schnorr signature under s, as in
//! Galindo and Garcia's identity-based signatures. It tells nothing of s.

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_utils::union_unique;
use curve25519_dalek::{EdwardsPoint, Scalar, edwards::CompressedEdwardsY};
use sha2::{Digest, Sha512};

use crate::{
    Approval, ChainSpec, Change, ChangeError, Epoch, PublicKey, change::APPROVAL, encode,
    keys::system_random,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ApprovalProof {
    validator: u16,
    /// The approval's R.
    point: [u8; 32],
    commitment: [u8; 32],
    response: [u8; 32],
}

impl ApprovalProof {
    pub fn new(change: &Change, Approval { validator, signature }: &Approval) -> Self {
        let ([point, scalar], []) = signature.0.as_chunks::<32>() else {
            unreachable!("a signature has 64 bytes")
        };
        let nonce = Scalar::from_bytes_mod_order_wide(&system_random());
        let commitment = EdwardsPoint::mul_base(&nonce).compress().0;
        let proof = Self { validator: *validator, point: *point, commitment, response: [0; 32] };
        let response = nonce + proof.challenge(change) * Scalar::from_bytes_mod_order(*scalar);
        Self { response: response.to_bytes(), ..proof }
    }

    /// `ended` is the epoch that the change ends.
    pub fn verify(
        &self,
        spec: &ChainSpec,
        ended: &Epoch,
        change: &Change,
    ) -> Result<(), ChangeError> {
        let key = change.approver(ended, self.validator);
        let key = key.ok_or(ChangeError::NoOperator(self.validator))?;
        match self.remainder(spec, change, key) {
            Some(remainder) if remainder.is_small_order() => Ok(()),
            _ => Err(ChangeError::Approval),
        }
    }

    /// The difference between the two sides of Schnorr's equation. `None` if a point does not decode.
    fn remainder(&self, spec: &ChainSpec, change: &Change, key: PublicKey) -> Option<EdwardsPoint> {
        let decode = |bytes| CompressedEdwardsY(bytes).decompress();
        let message = union_unique(&spec.namespace(APPROVAL), &change.id().0);
        let hash = hash_to_scalar(&[&self.point[..], &key.0, &message].concat());
        let public = decode(self.point)? + hash * decode(key.0)?;
        let response = EdwardsPoint::mul_base(&Scalar::from_bytes_mod_order(self.response));
        Some(response - decode(self.commitment)? - self.challenge(change) * public)
    }

    fn challenge(&self, change: &Change) -> Scalar {
        let Self { validator, point, commitment, .. } = self;
        hash_to_scalar(&encode(&(
            "tollway/approval-proof",
            change.id(),
            validator,
            point,
            commitment,
        )))
    }
}

fn hash_to_scalar(bytes: &[u8]) -> Scalar {
    Scalar::from_bytes_mod_order_wide(&Sha512::digest(bytes).into())
}
