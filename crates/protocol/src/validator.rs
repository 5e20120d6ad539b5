//! A validator's keys: those that it publishes, and the secret behind them.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_codec::{Copying, DecodeExt, Encode};
use commonware_cryptography::bls12381::primitives::{
    group::{G2, Private},
    ops,
    variant::MinSig,
};
use commonware_cryptography::ed25519;
use commonware_math::algebra::Random;
use rand::{SeedableRng, rngs::ChaCha20Rng};
use serde::{Deserialize, Serialize};

use crate::{Hash, PublicKey, SecretKey};

/// A validator's place among those of one epoch, and so the number of its lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ValidatorIndex(pub u16);

impl ValidatorIndex {
    pub fn index(self) -> usize {
        self.0.into()
    }
}

impl fmt::Display for ValidatorIndex {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// What a validator's operator publishes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Validator {
    /// Names the validator to its peers, and signs its statements to clients.
    pub identity: PublicKey,
    /// The BLS12-381 key, in G2, that signs its votes.
    #[serde(with = "hex")]
    pub vote_key: [u8; 96],
    /// Proof that it holds the vote key. Without it, one key could cancel others in an aggregate.
    #[serde(with = "hex")]
    pub possession: [u8; 48],
}

impl Validator {
    /// Its keys as the engine has them, if both are sound.
    pub(crate) fn engine_keys(&self) -> Option<(ed25519::PublicKey, G2)> {
        ed25519::PublicKey::decode(Copying(&self.identity.0[..])).ok().zip(self.proven_vote_key())
    }

    /// The vote key, if its proof of possession holds.
    pub(crate) fn proven_vote_key(&self) -> Option<G2> {
        let key = G2::decode(Copying(&self.vote_key[..])).ok()?;
        let proof = DecodeExt::decode(Copying(&self.possession[..])).ok()?;
        let namespace = possession_namespace(&self.identity);
        ops::verify_proof_of_possession::<MinSig>(&key, &namespace, &proof).ok()?;
        Some(key)
    }
}

/// A node's keys, all derived from one secret seed. A follower uses only the identity.
#[derive(Clone)]
pub struct ValidatorSecret {
    pub identity: SecretKey,
    pub(crate) vote_key: Private,
}

impl ValidatorSecret {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let mut stream = ChaCha20Rng::from_seed(Hash::tagged("tollway/vote-key", &seed).0);
        Self {
            identity: SecretKey::from_seed(Hash::tagged("tollway/identity", &seed).0),
            vote_key: Private::random(&mut stream),
        }
    }

    pub fn public(&self) -> Validator {
        let identity = self.identity.public();
        let vote_key = ops::compute_public::<MinSig>(&self.vote_key).encode();
        let namespace = possession_namespace(&identity);
        let possession = ops::sign_proof_of_possession::<MinSig>(&self.vote_key, &namespace);
        Validator {
            identity,
            vote_key: vote_key[..].try_into().expect("a point in G2 is 96 bytes"),
            possession: possession.encode()[..].try_into().expect("a point in G1 is 48 bytes"),
        }
    }
}

/// Ties a proof to one identity, so that it cannot be copied beside another.
fn possession_namespace(identity: &PublicKey) -> Vec<u8> {
    [b"tollway/possession".as_slice(), &identity.0].concat()
}
