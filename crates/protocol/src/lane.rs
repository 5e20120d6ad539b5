//! A lane: one validator's numbered log of batches, each linked to the one before and signed.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    ChainSpec, Hash, ProofError, PublicKey, SecretKey, Signature, Timestamp, encode, merkle::Tree,
    verifier,
};

/// How far a lane has got. The default is that of an empty one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LaneTip {
    /// The number of its last batch. The first is number 1.
    pub number: u64,
    /// The hash of that batch's header.
    pub hash: Hash,
}

impl Default for LaneTip {
    fn default() -> Self {
        Self { number: 0, hash: Hash::ZERO }
    }
}

impl LaneTip {
    pub fn root(tips: &[Self]) -> Hash {
        Self::tree(tips).root()
    }

    pub(crate) fn tree(tips: &[Self]) -> Tree {
        Tree::new(Hash::of_each(&tips.iter().map(encode).collect::<Vec<_>>()))
    }
}

/// A batch's place in a lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchHeader {
    /// The identity of the validator whose lane it is.
    pub gateway: PublicKey,
    /// The lane before this batch.
    pub previous: LaneTip,
    /// The time of the last block that the gateway had committed. The batch expires a
    /// [`Rules::batch_lifetime`](crate::Rules::batch_lifetime) later.
    pub birth: Timestamp,
    /// The [weight](crate::Batch::weight) of its transfers, and their Merkle root. A lane is charged
    /// for a batch before that is decoded.
    pub length: u16,
    pub root: Hash,
}

impl BatchHeader {
    /// The lane with this batch as its last.
    pub fn tip(&self) -> LaneTip {
        let number = self.previous.number.saturating_add(1);
        LaneTip { number, hash: Hash::tagged("tollway/batch", self) }
    }

    pub fn sign(self, spec: &ChainSpec, key: &SecretKey) -> SignedBatchHeader {
        let signature = key.sign(&spec.namespace(PURPOSE), &encode(&self));
        SignedBatchHeader { header: self, signature }
    }
}

const PURPOSE: &str = "batch";

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedBatchHeader {
    pub header: BatchHeader,
    pub signature: Signature,
}

impl SignedBatchHeader {
    /// Whether each is signed by the gateway that it names.
    pub fn are_signed<'a>(spec: &ChainSpec, headers: impl IntoIterator<Item = &'a Self>) -> bool {
        let claim =
            |signed: &Self| (signed.header.gateway, encode(&signed.header), signed.signature);
        verifier::verify_all(&spec.namespace(PURPOSE), headers.into_iter().map(claim))
    }
}

/// Proof that a validator has forked its lane: two batches in one place, born less than a batch's
/// lifetime apart. An honest one writes in a place again only once its first batch there has expired.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ForkProof(pub [SignedBatchHeader; 2]);

impl ForkProof {
    /// The number of the validator that it convicts.
    pub fn verify(&self, spec: &ChainSpec) -> Result<u16, ProofError> {
        let [first, second] = self.0.map(|signed| signed.header);
        let apart = first.birth.since(second.birth).max(second.birth.since(first.birth));
        let is_fork = first != second
            && first.gateway == second.gateway
            && first.previous == second.previous
            && apart < spec.batch_lifetime();
        if !is_fork {
            return Err(ProofError::NoConflict);
        }
        let numbers =
            spec.epochs().filter_map(|it| Some(it.number_of(it.index_of(&first.gateway)?)));
        match numbers.last() {
            Some(number) if SignedBatchHeader::are_signed(spec, &self.0) => Ok(number),
            _ => Err(ProofError::Signer),
        }
    }

    /// The later of the two births.
    pub fn birth(&self) -> Timestamp {
        self.0[0].header.birth.max(self.0[1].header.birth)
    }
}
