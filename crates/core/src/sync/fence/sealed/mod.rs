//! Sends a vote to *finalize* at once, encrypted so that nobody can read it until q - 1 other validators
//! have cast theirs. That is what [`super::HeldVotes`] waits for, but it takes one message delay less.
//!
//! It is Shamir's secret sharing, with no dealing:
//!
//! 1. Each validator gives every other a key. From it both derive one *share* for each view.
//! 2. A voter's n shares fix a polynomial, whose value at zero encrypts the vote. It sends f more points
//!    with the vote, so any q of the shares open it, and fewer say nothing.
//! 3. With its own vote, a validator reveals its share of everyone's.
//! 4. A vote has a short check of each of its shares, so that a false share is left out.
//!
//! A sealed vote outlives its sender's disk. So a validator replaces a peer's key before it answers that
//! peer's [`super::VoteGuard`], and so never helps to open a vote that its answer did not cover.
//!
//! Only speed rests on opening: if a false share passes its check, the held votes decide.

mod polynomial;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use rand::{Rng, SeedableRng, rngs::ChaCha20Rng};
use tollway_protocol::{Hash, ValidatorIndex};

use self::polynomial::{Interpolation, Value};

/// Validator i's share is the polynomial's value at i + 1, and the extra points follow.
const SECRET_AT: u64 = 0;

/// To find a false share that passes, a liar has to try about 2³² in the moments before the vote opens.
type Check = [u8; 4];

/// On the wire, it follows the sender's present key for the receiver.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SealedVote {
    pub view: u64,
    /// The sender's share of each validator's vote in this view.
    pub shares: Vec<Value>,
    pub extra_points: Vec<Value>,
    /// Shows whether the right secret was recovered, so that a false share cannot frame the voter.
    secret_hash: Hash,
    ciphertext: Vec<u8>,
    /// Of each validator's share of this vote.
    checks: Vec<Check>,
}

/// One validator's keys, and the sealed votes that it has. None of it may be saved.
pub struct Sealer {
    me: ValidatorIndex,
    quorum: usize,
    seed: Hash,
    /// By validator.
    peers: Vec<Peer>,
    /// From a voter's shares to its secret, and then to each extra point.
    interpolations: Vec<Interpolation>,
    sealed_view: u64,
    /// The validators whose shares last opened a vote, and the way from those to its secret. Most votes of a
    /// view have the same.
    last_openers: (Vec<usize>, Interpolation),
}

struct Peer {
    /// The key that it last gave this validator. Until it gives one, a key that nobody else has.
    key: Hash,
    latest: Option<Received>,
}

struct Received {
    sealed: SealedVote,
    /// By validator: the shares of it that have passed their checks. A quorum of them opens it.
    passed: BTreeMap<usize, Value>,
}

impl Sealer {
    /// `seed` must be secret, and new at every start.
    pub fn new(me: ValidatorIndex, validators: usize, quorum: usize, seed: Hash) -> Self {
        let peer = |index| Peer { key: Hash::tagged("no key", &(seed, index)), latest: None };
        let shares_at = Vec::from_iter(1..=validators as u64);
        let targets = [SECRET_AT].into_iter().chain(extra_points_at(validators, quorum));
        Self {
            me,
            quorum,
            seed,
            peers: (0..validators as u64).map(peer).collect(),
            interpolations: targets.map(|at| Interpolation::new(&shares_at, at)).collect(),
            sealed_view: 0,
            last_openers: (Vec::new(), Interpolation::new(&[], SECRET_AT)),
        }
    }

    /// Seals a vote of this validator, which has entered a later view. Also returns its key for each
    /// validator. `answers_given` counts the answers that it has given to each one's guard.
    ///
    /// `None` unless the view is later than the last: twice the extra points would give the secret away.
    pub fn seal(
        &mut self,
        view: u64,
        vote: &[u8],
        answers_given: impl Fn(ValidatorIndex) -> u64,
    ) -> Option<(Vec<Hash>, SealedVote)> {
        if view <= self.sealed_view {
            return None;
        }
        self.sealed_view = view;
        let key_for = |index: u16| {
            Hash::tagged("key", &(self.seed, index, answers_given(ValidatorIndex(index))))
        };
        let keys = Vec::from_iter((0..self.peers.len() as u16).map(key_for));
        self.peers[self.me.index()].key = keys[self.me.index()];

        let own_shares = Vec::from_iter(self.peers.iter().map(|peer| share(peer.key, view)));
        let mut values = self.interpolations.iter().map(|to| to.apply(own_shares.iter().copied()));
        let secret = values.next().expect("the first is for the secret");
        let secret_hash = hash_secret(secret);
        let sealed = SealedVote {
            view,
            shares: keys.iter().map(|&key| share(key, view)).collect(),
            extra_points: values.collect(),
            secret_hash,
            ciphertext: apply_keystream(secret, vote),
            checks: own_shares.iter().map(|&share| check(secret_hash, share)).collect(),
        };
        Some((keys, sealed))
    }

    /// Takes a sealed vote, this validator's own included, and returns the others' votes that now open. It
    /// takes one from each validator in a view, and tries each once, so liars can cause little work.
    pub fn receive(
        &mut self,
        voter: ValidatorIndex,
        key: Hash,
        sealed: SealedVote,
    ) -> Vec<(ValidatorIndex, Bytes)> {
        let (validators, view, sender) = (self.peers.len(), sealed.view, voter.index());
        let is_well_formed = sealed.shares.len() == validators
            && sealed.checks.len() == validators
            && sealed.extra_points.len() == validators - self.quorum;
        let is_new = self.peers[sender].latest.as_ref().is_none_or(|last| last.sealed.view < view);
        if !is_well_formed || !is_new {
            return Vec::new();
        }
        let mut new = Received { sealed, passed: BTreeMap::new() };
        let mut completed = Vec::new();
        // A vote that comes after the quorum's then opens as theirs did, and needs no new interpolation.
        let openers = &self.last_openers.0;
        let rest = (0..validators).filter(|number| openers.binary_search(number).is_err());
        for number in openers.iter().copied().chain(rest) {
            if number == sender {
                if new.take_share(sender, new.sealed.shares[sender], self.quorum) {
                    completed.push(sender);
                }
                continue;
            }
            let latest = self.peers[number].latest.as_mut();
            let Some(other) = latest.filter(|other| other.sealed.view == view) else { continue };
            if other.take_share(sender, new.sealed.shares[number], self.quorum) {
                completed.push(number);
            }
            if new.take_share(number, other.sealed.shares[sender], self.quorum) {
                completed.push(sender);
            }
        }
        self.peers[sender] = Peer { key, latest: Some(new) };
        completed.sort_unstable();
        completed.retain(|&number| number != self.me.index());
        let open = |number| Some((ValidatorIndex(number as u16), self.open(number)?));
        completed.into_iter().filter_map(open).collect()
    }

    /// The latest vote of this validator, if the shares that have passed open it.
    fn open(&mut self, voter: usize) -> Option<Bytes> {
        let Received { sealed, passed } = self.peers[voter].latest.as_ref()?;
        let (openers, to_secret) = &mut self.last_openers;
        if !passed.keys().eq(openers.iter()) {
            *openers = passed.keys().copied().collect();
            let shares_at = openers.iter().map(|&opener| opener as u64 + 1);
            let known = shares_at.chain(extra_points_at(self.peers.len(), self.quorum));
            *to_secret = Interpolation::new(&Vec::from_iter(known), SECRET_AT);
        }
        let secret = to_secret.apply(passed.values().chain(&sealed.extra_points).copied());
        (hash_secret(secret) == sealed.secret_hash)
            .then(|| apply_keystream(secret, &sealed.ciphertext).into())
    }
}

impl Received {
    /// Returns whether this validator's share is the last that the vote needed.
    fn take_share(&mut self, holder: usize, share: Value, quorum: usize) -> bool {
        let SealedVote { secret_hash, checks, .. } = &self.sealed;
        if self.passed.len() == quorum || check(*secret_hash, share) != checks[holder] {
            return false;
        }
        self.passed.insert(holder, share);
        self.passed.len() == quorum
    }
}

fn extra_points_at(validators: usize, quorum: usize) -> impl Iterator<Item = u64> {
    (validators as u64 + 1..).take(validators - quorum)
}

fn share(key: Hash, view: u64) -> Value {
    let bytes = Hash::of(&[b"share", &key.0, &view.to_le_bytes()]).0;
    std::array::from_fn(|half| u64::from_le_bytes(bytes.as_chunks().0[half]))
}

/// A share's holder knows it long before. It does not know the secret's hash, and so cannot prepare a false one.
fn check(secret_hash: Hash, [low, high]: Value) -> Check {
    let hash = Hash::of(&[b"check", &secret_hash.0, &low.to_le_bytes(), &high.to_le_bytes()]);
    hash.0.as_chunks().0[0]
}

fn hash_secret(secret: Value) -> Hash {
    Hash::tagged("secret", &secret)
}

/// Encrypts or decrypts. A secret is used once, and the transport has authenticated the bytes.
fn apply_keystream(secret: Value, bytes: &[u8]) -> Vec<u8> {
    let mut result = vec![0; bytes.len()];
    ChaCha20Rng::from_seed(Hash::tagged("keystream", &secret).0).fill_bytes(&mut result);
    result.iter_mut().zip(bytes).for_each(|(mask, byte)| *mask ^= byte);
    result
}
