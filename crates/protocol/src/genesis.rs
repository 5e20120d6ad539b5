//! Genesis: the rules, the validators and the first state. Its hash is the network's id.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_codec::{Copying, DecodeExt, Encode};
use commonware_cryptography::bls12381::primitives::{
    group::{G2, Private},
    ops,
    variant::MinSig,
};
use commonware_math::algebra::Random;
use rand::{SeedableRng, rngs::ChaCha20Rng};
use serde::{Deserialize, Serialize};

use crate::{Amount, Hash, Height, PublicKey, SecretKey, StateSummary, limits};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GenesisError {
    #[error("genesis is of protocol version {0}, and this program speaks {ours}", ours = limits::PROTOCOL_VERSION)]
    Version(u16),
    #[error("`{0}` in genesis is out of range")]
    Range(&'static str),
    #[error("validator {0} has no valid proof that it holds its vote key")]
    Possession(usize),
    #[error("two validators share a key")]
    SharedKey,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    pub version: u16,
    pub name: String,
    pub rules: Rules,
    pub validators: Vec<Validator>,
    /// The hash of the first accounts' public keys, end to end.
    pub account_keys: Hash,
    /// The sum of all balances, now and always.
    pub supply: Amount,
    pub state: StateSummary,
}

/// Every number that a block's validity depends on.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Rules {
    /// How many blocks execution may trail ordering. With 0, a block is executed before any vote.
    pub k: u64,
    pub block_interval_ms: u64,
    /// How far a block's time may be ahead of a voter's clock before the voter waits.
    pub clock_tolerance_ms: u64,
    /// How far past a block's time a transfer in it may expire.
    pub lifetime_max_ms: u64,
    pub fee: Amount,
    pub opening_fee: Amount,
    /// The time that `burn_rounds` was calibrated to take.
    pub burn_us: u64,
    /// The fixed computation that executing one transfer includes.
    pub burn_rounds: u64,
    pub block_transfers_max: u32,
    pub block_batches_max: u32,
}

impl Default for Rules {
    fn default() -> Self {
        Self {
            k: 3,
            block_interval_ms: 500,
            clock_tolerance_ms: 200,
            lifetime_max_ms: 60_000,
            fee: Amount(1),
            opening_fee: Amount(100),
            burn_us: 0,
            burn_rounds: 0,
            block_transfers_max: 400_000,
            block_batches_max: 8192,
        }
    }
}

impl Rules {
    /// The height of the state that block `height` carries.
    pub fn carried_height(&self, height: Height) -> Height {
        height.minus(self.k)
    }

    /// The height of the state that block `height` is admitted against.
    pub fn base_height(&self, height: Height) -> Height {
        height.minus(self.k.max(1))
    }

    pub fn block_interval(&self) -> Duration {
        Duration::from_millis(self.block_interval_ms)
    }

    pub fn clock_tolerance(&self) -> Duration {
        Duration::from_millis(self.clock_tolerance_ms)
    }

    pub fn lifetime_max(&self) -> Duration {
        Duration::from_millis(self.lifetime_max_ms)
    }
}

impl Genesis {
    pub(crate) fn check(&self) -> Result<(), GenesisError> {
        if self.version != limits::PROTOCOL_VERSION {
            return Err(GenesisError::Version(self.version));
        }
        let rules = &self.rules;
        let block_transfers = limits::BATCH_TRANSFERS_MAX as u32..=limits::BLOCK_TRANSFERS_MAX;
        let ranges = [
            ("k", rules.k <= limits::K_MAX),
            ("block_interval_ms", (10..=60_000).contains(&rules.block_interval_ms)),
            ("clock_tolerance_ms", rules.clock_tolerance_ms <= 60_000),
            (
                "lifetime_max_ms",
                (rules.block_interval_ms..=600_000).contains(&rules.lifetime_max_ms),
            ),
            ("block_transfers_max", block_transfers.contains(&rules.block_transfers_max)),
            (
                "block_batches_max",
                (1..=limits::BLOCK_BATCHES_MAX).contains(&rules.block_batches_max),
            ),
            ("validators", (1..=limits::VALIDATORS_MAX).contains(&self.validators.len())),
            ("accounts", (1..=limits::ACCOUNTS_MAX).contains(&self.state.accounts)),
            ("height", self.state.height == Height::GENESIS),
        ];
        match ranges.into_iter().find(|(_, holds)| !holds) {
            Some((name, _)) => Err(GenesisError::Range(name)),
            None => Ok(()),
        }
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
