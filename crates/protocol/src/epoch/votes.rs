//! Checks a finalization as `docs/wire.md` describes it, so that a client needs no consensus engine.

use commonware_codec::{Decode, Read, varint::UInt};
use commonware_cryptography::{
    bls12381::{
        certificate::multisig::Certificate,
        primitives::{ops::aggregate, variant::MinSig},
    },
    sha256::Digest,
};

use commonware_utils::non_empty;

use crate::{ChainSpec, Epoch, Finality, Finalization, Hash, limits::VALIDATORS_MAX};

/// What a finalization claims.
struct Votes<'a> {
    committee: u64,
    header: Hash,
    /// The bytes that were signed.
    proposal: &'a [u8],
    certificate: Certificate<MinSig>,
}

impl<'a> Votes<'a> {
    fn decode(Finalization(bytes): &'a Finalization, validators_max: usize) -> Option<Self> {
        let mut rest = bytes.clone();
        let (UInt(committee), _view, _parent, header): (UInt<u64>, UInt<u64>, UInt<u64>, Digest) =
            Read::read_cfg(&mut rest, &Default::default()).ok()?;
        let proposal = &bytes[..bytes.len() - rest.len()];
        let certificate = Decode::decode_cfg(rest, &validators_max).ok()?;
        Some(Self { committee, header: header.into(), proposal, certificate })
    }
}

impl Epoch {
    /// The hash of the header, if a quorum of this epoch's validators voted to finalize it.
    pub(super) fn check_votes(&self, finalization: &Finalization) -> Option<Hash> {
        let (committee, keys) = (&self.committee, self.committee.vote_keys.values());
        let votes = Votes::decode(finalization, keys.len())?;
        let Certificate { signers, signature } = votes.certificate;
        if votes.committee != committee.number
            || signers.len() != keys.len()
            || signers.count() < self.quorum()
        {
            return None;
        }
        let key = aggregate::combine_public_keys::<MinSig, _>(
            non_empty![@signers.iter().map(|signer| &keys[usize::from(signer)])],
        );
        let namespace = [&committee.vote_namespace[..], b"_FINALIZE"].concat();
        aggregate::verify_same_message::<MinSig>(
            &key,
            &namespace,
            votes.proposal,
            signature.get()?,
        )
        .ok()?;
        Some(votes.header)
    }
}

impl Finality {
    /// Whether it names a later committee than any that `spec` knows, and could be theirs. It then fails to
    /// verify though it may be true.
    pub fn may_be_by_unknown_validators(&self, spec: &ChainSpec) -> bool {
        let (header, newest) = (self.finalized_header(), spec.newest_epoch());
        Votes::decode(&self.finalization, VALIDATORS_MAX).is_some_and(|votes| {
            // After any change a block has a mark, besides a lane for each validator.
            let is_marked = usize::from(header.lanes) > votes.certificate.signers.len();
            votes.committee > newest.committee()
                && header.height > newest.first_height()
                && votes.header == header.hash()
                && is_marked
        })
    }
}
