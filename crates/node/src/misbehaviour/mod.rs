//! Proof that a validator has signed two things that no honest one would, for anyone to check.
//!
//! A node keeps the first proof of each offence by each validator, so liars cannot fill its disk.

mod recorder;
#[cfg(test)]
mod tests;

use commonware_codec::{Copying, Decode, Encode};
use commonware_consensus::{Epochable, simplex::types::Attributable};
use commonware_cryptography::certificate::Verifier;
use commonware_parallel::Sequential;
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use tollway_protocol::{
    Boundary, BoundaryError, ChainSpec, Epoch, ForkProof, ProofError, SignedBatchHeader, api::Hex,
};

pub(crate) use self::recorder::Recorder;
use crate::sync::fence::Activity;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Offence {
    ForkedLane,
    ConflictingVotes,
}

/// Nothing in it is believed until it is verified.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Accusation {
    ForkedLane(Box<Hex<ForkProof>>),
    /// Two votes in one view, as the engine encodes its report of them.
    ConflictingVotes(Hex<Vec<u8>>),
}

impl Accusation {
    /// `None` unless the engine reports a conflict. It has not checked the signatures.
    pub(crate) fn of_votes(spec: &ChainSpec, activity: &Activity) -> Option<(u16, Self)> {
        let voter = voter(spec.sitting(), activity)?;
        Some((voter, Self::ConflictingVotes(Hex(activity.encode().to_vec()))))
    }

    pub fn offence(&self) -> Offence {
        match self {
            Self::ForkedLane(_) => Offence::ForkedLane,
            Self::ConflictingVotes(_) => Offence::ConflictingVotes,
        }
    }

    /// The number of the validator that it convicts.
    pub fn verify(&self, spec: &ChainSpec, rng: &mut impl CryptoRng) -> Result<u16, ProofError> {
        let bytes = match self {
            Self::ForkedLane(proof) => return proof.0.verify(spec),
            Self::ConflictingVotes(Hex(bytes)) => bytes,
        };
        let mut committees = Vec::from_iter(spec.epochs());
        committees.dedup_by_key(|epoch| epoch.committee());
        let verdicts = committees.into_iter().map(|epoch| Self::verify_votes(epoch, bytes, rng));
        verdicts.reduce(Result::or).expect("genesis has a committee")
    }

    /// For one that does not verify: whether it may be true of a validator that `spec` does not know yet.
    pub fn may_be_of_unknown_validator(&self, spec: &ChainSpec) -> bool {
        match self {
            Self::ForkedLane(proof) => {
                let Hex(proof) = &**proof;
                proof.verify(spec) == Err(ProofError::Signer)
                    && SignedBatchHeader::are_signed(spec, &proof.0)
            }
            Self::ConflictingVotes(Hex(bytes)) => {
                let newest = spec.committees().last().expect("genesis has a committee");
                let limits = newest.vote_verifier().certificate_codec_config();
                Activity::decode_cfg(Copying(bytes), &limits)
                    .is_ok_and(|votes| votes.epoch().get() > newest.committee())
            }
        }
    }

    fn verify_votes(
        epoch: &Epoch,
        bytes: &[u8],
        rng: &mut impl CryptoRng,
    ) -> Result<u16, ProofError> {
        let keys = epoch.vote_verifier();
        // Decoding refuses votes of two validators or two views, and one vote given twice.
        let activity = Activity::decode_cfg(Copying(bytes), &keys.certificate_codec_config());
        let activity = activity.map_err(|_| ProofError::NoConflict)?;
        let are_signed = match &activity {
            Activity::ConflictingNotarize(votes) => votes.verify(rng, keys, &Sequential),
            Activity::ConflictingFinalize(votes) => votes.verify(rng, keys, &Sequential),
            Activity::NullifyFinalize(votes) => votes.verify(rng, keys, &Sequential),
            _ => return Err(ProofError::NoConflict),
        };
        voter(epoch, &activity).filter(|_| are_signed).ok_or(ProofError::Signer)
    }

    /// One line of JSON. It starts a new line, because the runtime puts a header before it on disk.
    pub fn to_file(&self) -> String {
        format!("\n{}\n", serde_json::to_string(self).expect("it has only strings"))
    }

    /// After a handover, a line with the changes since genesis comes first, so that the file needs nothing else.
    pub fn to_file_with_epochs(&self, spec: &ChainSpec) -> String {
        let epochs = Vec::from_iter(spec.boundaries_of_committees().cloned().map(Hex));
        if epochs.is_empty() {
            return self.to_file();
        }
        let epochs = serde_json::to_string(&epochs).expect("it has only strings");
        format!("\n{epochs}{}", self.to_file())
    }

    /// Verifies any epochs in the file, and adds them to `spec`.
    pub fn add_epochs_of_file(bytes: &[u8], spec: &ChainSpec) -> Result<(), BoundaryError> {
        let line = bytes.trim_ascii_end().rsplit(|&byte| byte == b'\n').nth(1).unwrap_or_default();
        let epochs: Vec<Hex<Boundary>> = serde_json::from_slice(line).unwrap_or_default();
        epochs.into_iter().try_for_each(|Hex(boundary)| spec.extend(boundary))
    }

    /// Reads the file's last line. `None` if that is no accusation.
    pub fn from_file(bytes: &[u8]) -> Option<Self> {
        let line = bytes.trim_ascii_end().rsplit(|&byte| byte == b'\n').next()?;
        serde_json::from_slice(line).ok()
    }
}

/// The number of the validator whose votes conflict.
fn voter(epoch: &Epoch, activity: &Activity) -> Option<u16> {
    let signer = match activity {
        Activity::ConflictingNotarize(votes) => votes.signer(),
        Activity::ConflictingFinalize(votes) => votes.signer(),
        Activity::NullifyFinalize(votes) => votes.signer(),
        _ => return None,
    };
    Some(epoch.number_of(epoch.voter(signer)?))
}
