//! Adds a quorum's votes up into a certificate, with little work left for when the last one comes.
//!
//! The library decodes no signature until it has a quorum, and then checks that each is in the curve's
//! subgroup. Only the sum has to be, and verifying the certificate checks that. So each signature is
//! just decompressed here, as it arrives.
//!
//! Sealed votes all open when the last of the quorum comes, and decompressing takes a square root for each. So a
//! voter may put its signature's second coordinate after its vote, which only has to be checked.

use std::sync::Arc;

use blst::min_sig::{AggregateSignature, Signature};
use bytes::Bytes;
use commonware_codec::{Encode, ReadExt, types::lazy::Lazy};
use commonware_consensus::simplex::types::Vote;
use commonware_cryptography::{
    certificate::{Attestation, Scheme, Signers, Verifier},
    sha256::Digest,
};
use parking_lot::Mutex;
use tollway_protocol::VoteScheme;

type Certificate = <VoteScheme as Verifier>::Certificate;

const COORDINATE_BYTES: usize = 48;

/// In a signature's first byte, above its first coordinate.
const COMPRESSION_FLAGS: u8 = 0b1110_0000;

/// A voter's last signature of each kind, as it was sent and as a point.
type Latest = [Option<(Bytes, Signature)>; 3];

/// By the engine's number for a validator. It is only a cache, so a vote in another's name can do no harm.
#[derive(Clone)]
pub struct VoteSum(Arc<Mutex<Vec<Latest>>>);

impl VoteSum {
    pub fn new(keys: &VoteScheme) -> Self {
        Self(Arc::new(Mutex::new(vec![Latest::default(); keys.participants().len()])))
    }

    pub fn note_arrival(&self, mut vote: Bytes) {
        if let Some((kind, attestation)) = read_vote(&mut vote)
            && let Some(point) = self.point(&attestation)
        {
            self.keep(kind, &attestation, point);
        }
    }

    /// This validator's vote, and then its signature's second coordinate.
    pub fn with_coordinate(&self, vote: &Bytes) -> Vec<u8> {
        let point = read_vote(&mut vote.clone()).and_then(|(_, it)| self.point(&it));
        [&vote[..], &point.expect("the engine signed it").serialize()[COORDINATE_BYTES..]].concat()
    }

    /// The vote alone. A false coordinate is ignored, and anything else that follows the vote is left there.
    pub fn take_coordinate(&self, bytes: Bytes) -> Bytes {
        let mut rest = bytes.clone();
        let vote = read_vote(&mut rest).filter(|_| rest.len() == COORDINATE_BYTES);
        let Some((kind, attestation)) = vote else { return bytes };
        let compressed = attestation.signature.encode();
        let mut whole = [&compressed[..], &rest].concat();
        whole[0] &= !COMPRESSION_FLAGS;
        if let Ok(point) = Signature::deserialize(&whole)
            && point.compress() == compressed[..]
        {
            self.keep(kind, &attestation, point);
        }
        bytes.slice(..bytes.len() - COORDINATE_BYTES)
    }

    fn keep(&self, kind: usize, vote: &Attestation<VoteScheme>, point: Signature) {
        if let Some(latest) = self.0.lock().get_mut(usize::from(vote.signer)) {
            latest[kind] = Some((vote.signature.encode(), point));
        }
    }

    /// The certificate has yet to be verified. `None` if a vote is malformed.
    pub fn add_up<'a>(
        &self,
        keys: &VoteScheme,
        votes: impl Iterator<Item = &'a Attestation<VoteScheme>>,
    ) -> Option<Certificate> {
        let (mut voters, mut points) = (Vec::new(), Vec::new());
        for vote in votes {
            voters.push(vote.signer);
            points.push(self.point(vote)?);
        }
        let sum = AggregateSignature::aggregate(&Vec::from_iter(&points), false).ok()?;
        let mut sum = Bytes::copy_from_slice(&sum.to_signature().compress());
        Some(Certificate {
            signers: Signers::try_from((keys.participants(), voters)).ok()?,
            signature: Lazy::deferred(&mut sum, ()),
        })
    }

    fn point(&self, vote: &Attestation<VoteScheme>) -> Option<Signature> {
        let (bytes, latest) = (vote.signature.encode(), self.0.lock());
        let mut known = latest.get(usize::from(vote.signer))?.iter().flatten();
        match known.find(|(sent, _)| *sent == bytes) {
            Some(&(_, point)) => Some(point),
            None => Signature::uncompress(&bytes).ok(),
        }
    }
}

/// Also returns the place of its kind in [`Latest`].
fn read_vote(bytes: &mut Bytes) -> Option<(usize, Attestation<VoteScheme>)> {
    Some(match Vote::<VoteScheme, Digest>::read(bytes).ok()? {
        Vote::Notarize(vote) => (0, vote.attestation),
        Vote::Nullify(vote) => (1, vote.attestation),
        Vote::Finalize(vote) => (2, vote.attestation),
    })
}

#[cfg(test)]
mod tests {
    use commonware_consensus::simplex::types::Notarization;
    use commonware_parallel::Sequential;
    use tollway_host::testing::Testbed;

    use super::*;

    #[test]
    fn the_sum_is_the_librarys_certificate_and_fails_if_any_vote_is_wrong() {
        Testbed::run(4, 3, async |bed| {
            let (keys, expected) =
                (bed.spec.sitting().vote_verifier().clone(), bed.notarization(&[0, 1, 2], 5));
            let (sum, votes) = (VoteSum::new(&keys), [0, 1, 2].map(|voter| bed.notarize(voter, 5)));
            // Voter 0's is not known, and voter 2's has been replaced.
            for vote in [&votes[1], &votes[2], &bed.notarize(2, 6)] {
                sum.note_arrival(Vote::Notarize(vote.clone()).encode());
            }
            let mut votes = votes.map(|vote| vote.attestation);
            assert_eq!(sum.add_up(&keys, votes.iter()), Some(expected.certificate.clone()));
            assert_eq!(sum.add_up(&keys, votes.iter().chain(&votes[..1])), None);

            // Of the points with a small x, those on the curve are outside the subgroup.
            let small = (0..16).map(|x| Bytes::from([&[0x80][..], &[0; 46], &[x]].concat()));
            let mut sums = 0;
            for mut wrong in small.chain([bed.notarize(2, 6).attestation.signature.encode()]) {
                votes[2].signature = Lazy::deferred(&mut wrong, ());
                if let Some(certificate) = sum.add_up(&keys, votes.iter()) {
                    let forged = Notarization { certificate, ..expected.clone() };
                    assert!(!forged.verify(&mut bed.context(), &keys, &Sequential));
                    sums += 1;
                }
            }
            assert!(sums > 2);
        });
    }

    #[test]
    fn only_a_signatures_true_coordinate_is_kept_and_the_vote_counts_either_way() {
        Testbed::run(4, 3, async |bed| {
            let keys = bed.spec.sitting().vote_verifier();
            let (vote, receiver) = (bed.finalize(1, 5), || VoteSum::new(keys));
            let (attestation, vote) = (vote.attestation.clone(), Vote::Finalize(vote).encode());
            let sent = receiver().with_coordinate(&vote);
            let coordinate_of =
                |vote: Bytes| receiver().with_coordinate(&vote).split_off(vote.len());
            // The sign's bit makes it the opposite point, whose coordinate is on the curve too.
            let mut opposite = vote.to_vec();
            opposite[vote.len() - COORDINATE_BYTES] ^= 0b0010_0000;
            for (case, coordinate, is_kept) in [
                ("true", coordinate_of(vote.clone()), true),
                ("none", Vec::new(), false),
                ("the opposite point's", coordinate_of(opposite.into()), false),
                ("off the curve", vec![1; COORDINATE_BYTES], false),
                ("outside the field", vec![u8::MAX; COORDINATE_BYTES], false),
            ] {
                let (sum, bytes) = (receiver(), [&vote[..], &coordinate].concat());
                assert_eq!(sum.take_coordinate(bytes.into()), vote, "{case}");
                assert_eq!(sum.0.lock().iter().flatten().any(Option::is_some), is_kept, "{case}");
                assert_eq!(sum.point(&attestation), receiver().point(&attestation), "{case}");
            }
            let malformed = Bytes::from(sent[..sent.len() - 1].to_vec());
            assert_eq!(receiver().take_coordinate(malformed.clone()), malformed);
        });
    }
}
