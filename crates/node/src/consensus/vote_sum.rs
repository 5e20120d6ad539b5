//! Adds a quorum's votes up into a certificate, with little work left for when the last one comes.
//!
//! The library decodes no signature until it has a quorum, and then checks that each is in the curve's
//! subgroup. Only the sum has to be, and verifying the certificate checks that. So each signature is
//! just decompressed here, as it arrives.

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
        let (kind, attestation) = match Vote::<VoteScheme, Digest>::read(&mut vote) {
            Ok(Vote::Notarize(vote)) => (0, vote.attestation),
            Ok(Vote::Nullify(vote)) => (1, vote.attestation),
            Ok(Vote::Finalize(vote)) => (2, vote.attestation),
            Err(_) => return,
        };
        let bytes = attestation.signature.encode();
        if let Some(point) = self.point(&attestation)
            && let Some(latest) = self.0.lock().get_mut(usize::from(attestation.signer))
        {
            latest[kind] = Some((bytes, point));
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
}
