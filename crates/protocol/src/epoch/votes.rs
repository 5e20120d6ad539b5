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

use crate::{Epoch, Finalization, Hash};

impl Epoch {
    /// The hash of the header, if a quorum of this epoch's validators voted to finalize it.
    pub(super) fn check_votes(&self, Finalization(bytes): &Finalization) -> Option<Hash> {
        let (committee, mut rest) = (&self.committee, bytes.clone());
        let (UInt(number), _view, _parent, header): (UInt<u64>, UInt<u64>, UInt<u64>, Digest) =
            Read::read_cfg(&mut rest, &Default::default()).ok()?;
        let proposal = &bytes[..bytes.len() - rest.len()];
        let keys = committee.vote_keys.values();
        let Certificate::<MinSig> { signers, signature } =
            Decode::decode_cfg(rest, &keys.len()).ok()?;
        if number != committee.number
            || signers.len() != keys.len()
            || signers.count() < self.quorum()
        {
            return None;
        }
        let key = aggregate::combine_public_keys::<MinSig, _>(
            non_empty![@signers.iter().map(|signer| &keys[usize::from(signer)])],
        );
        let namespace = [&committee.vote_namespace[..], b"_FINALIZE"].concat();
        aggregate::verify_same_message::<MinSig>(&key, &namespace, proposal, signature.get()?)
            .ok()?;
        Some(header.into())
    }
}
