//! The engine's votes and certificates, seen only as proof of who signed what in which view.

use bytes::Bytes;
use commonware_codec::{Copying, Decode, DecodeExt, Encode, ReadExt};
use commonware_consensus::{
    Viewable,
    simplex::types::{self, Attributable, Vote},
    types::Participant,
};
use commonware_cryptography::{
    certificate::{Scheme, Verifier},
    ed25519, sha256,
};
use commonware_parallel::Sequential;
use rand::CryptoRng;
use tollway_protocol::{ChainSpec, EngineFinalization, Finalization, VoteScheme};

use crate::p2p::PeerId;

pub type Activity = types::Activity<VoteScheme, sha256::Digest>;
pub type Artifact = types::Artifact<VoteScheme, sha256::Digest>;

/// What a signature says of its view. A validator signs each at most once in a view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Notarize,
    Nullify,
    Finalize,
}

/// One validator's vote, or a quorum's certificate.
#[derive(Clone, Debug)]
pub struct Evidence {
    artifact: Artifact,
    pub view: u64,
    pub kind: Kind,
}

impl Evidence {
    /// `None` for the engine's notes to itself, which nobody signed.
    pub fn new(artifact: Artifact) -> Option<Self> {
        let kind = match artifact {
            Artifact::Notarize(_) | Artifact::Notarization(_) => Kind::Notarize,
            Artifact::Nullify(_) | Artifact::Nullification(_) => Kind::Nullify,
            Artifact::Finalize(_) | Artifact::Finalization(_) => Kind::Finalize,
            Artifact::Certification(..) => return None,
        };
        Some(Self { view: artifact.view().get(), kind, artifact })
    }

    pub fn reported(activity: &Activity) -> Option<Self> {
        Self::new(match activity.clone() {
            Activity::Notarize(vote) => Artifact::Notarize(vote),
            Activity::Nullify(vote) => Artifact::Nullify(vote),
            Activity::Finalize(vote) => Artifact::Finalize(vote),
            Activity::Notarization(certificate) => Artifact::Notarization(certificate),
            Activity::Nullification(certificate) => Artifact::Nullification(certificate),
            Activity::Finalization(certificate) => Artifact::Finalization(certificate),
            _ => return None,
        })
    }

    /// Does not check the signature.
    pub fn decode(network: &ChainSpec, bytes: Bytes) -> Option<Self> {
        let limits = network.vote_verifier().certificate_codec_config();
        Self::new(Artifact::decode_cfg(bytes, &limits).ok()?)
    }

    /// The vote that `bytes` begin with, as it is sent. Does not check the signature.
    pub fn leading_vote(mut bytes: Bytes) -> Option<Self> {
        Self::new(match Vote::read(&mut bytes).ok()? {
            Vote::Notarize(vote) => Artifact::Notarize(vote),
            Vote::Nullify(vote) => Artifact::Nullify(vote),
            Vote::Finalize(vote) => Artifact::Finalize(vote),
        })
    }

    /// Does not check the signature.
    pub fn finalized(network: &ChainSpec, finalization: &Finalization) -> Option<Self> {
        Self::new(Artifact::Finalization(network.decode_finalization(finalization).ok()?))
    }

    pub fn encode(&self) -> Bytes {
        self.artifact.encode()
    }

    /// Who cast it, if it is a single vote.
    pub fn voter(&self) -> Option<Participant> {
        match &self.artifact {
            Artifact::Notarize(vote) => Some(vote.signer()),
            Artifact::Nullify(vote) => Some(vote.signer()),
            Artifact::Finalize(vote) => Some(vote.signer()),
            _ => None,
        }
    }

    pub fn is_certificate(&self) -> bool {
        self.voter().is_none()
    }

    pub fn signers(&self) -> impl Iterator<Item = Participant> {
        let quorum = match &self.artifact {
            Artifact::Notarization(notarization) => Some(&notarization.certificate),
            Artifact::Nullification(nullification) => Some(&nullification.certificate),
            Artifact::Finalization(finalization) => Some(&finalization.certificate),
            _ => None,
        };
        quorum.into_iter().flat_map(|quorum| quorum.signers.iter()).chain(self.voter())
    }

    pub fn finalization(&self) -> Option<&EngineFinalization> {
        match &self.artifact {
            Artifact::Finalization(finalization) => Some(finalization),
            _ => None,
        }
    }

    /// Costs a pairing.
    pub fn is_genuine(&self, network: &ChainSpec, rng: &mut impl CryptoRng) -> bool {
        let (keys, one_core) = (network.vote_verifier(), &Sequential);
        match &self.artifact {
            Artifact::Notarize(vote) => vote.verify(rng, keys, one_core),
            Artifact::Nullify(vote) => vote.verify::<_, sha256::Digest>(rng, keys, one_core),
            Artifact::Finalize(vote) => vote.verify(rng, keys, one_core),
            Artifact::Notarization(certificate) => certificate.verify(rng, keys, one_core),
            Artifact::Nullification(certificate) => {
                certificate.verify::<_, sha256::Digest>(rng, keys, one_core)
            }
            Artifact::Finalization(certificate) => certificate.verify(rng, keys, one_core),
            Artifact::Certification(..) => false,
        }
    }
}

/// The engine's number for a validator: it counts them in the order of their keys.
pub fn participant(network: &ChainSpec, peer: PeerId) -> Option<Participant> {
    let identity = network.validators().get(peer.index())?.identity;
    let key = ed25519::PublicKey::decode(Copying(&identity.0[..])).ok()?;
    network.vote_verifier().participants().position(&key).map(Participant::from_usize)
}
