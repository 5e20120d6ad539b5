//! Sends a vote to *finalize* at once, encrypted so that nobody can read it until q - 1 other validators
//! have cast theirs. That is what [`super::HeldVotes`] waits for, but it takes one message delay less.
//!
//! It is Shamir's secret sharing, with no dealing:
//!
//! 1. Each validator gives every other a key. From it both derive one *share* for each view.
//! 2. A voter's n shares fix a polynomial, whose value at zero encrypts the vote. It sends f more points
//!    with the vote, so any q of the shares open it, and fewer say nothing.
//! 3. With its own vote, a validator reveals its share of everyone's.
//!
//! A sealed vote outlives its sender's disk. So a validator replaces a peer's key before it answers that
//! peer's [`super::VoteGuard`], and so never helps to open a vote that its answer did not cover.
//!
//! Only speed rests on opening: one false share prevents it, and the held votes then decide.

mod polynomial;
#[cfg(test)]
mod tests;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use rand::{Rng, SeedableRng, rngs::ChaCha20Rng};
use tollway_protocol::{Hash, ValidatorIndex};

use self::polynomial::{Interpolation, Value};
use crate::sync::limits::{SEALING_RETRY_VIEWS, UNOPENED_VOTES_MAX};

/// Validator i's share is the polynomial's value at i + 1, and the extra points follow.
const SECRET_AT: u64 = 0;

/// On the wire, it follows the sender's present key for the receiver.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SealedVote {
    pub view: u64,
    /// The sender's share of each validator's vote in this view.
    pub shares: Vec<Value>,
    extra_points: Vec<Value>,
    /// Shows whether the right secret was recovered, so that a false share cannot frame the voter.
    secret_hash: Hash,
    ciphertext: Vec<u8>,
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
    opened_view: u64,
    /// How many votes it has sealed since a whole quorum's last opened here.
    unopened: u64,
}

struct Peer {
    /// The key that it last gave this validator. Until it gives one, a key that nobody else has.
    key: Hash,
    latest: Option<SealedVote>,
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
            opened_view: 0,
            unopened: 0,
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
        // While liars keep them shut, they only load the slowest voter. All try again in the same views.
        if self.unopened >= UNOPENED_VOTES_MAX && view % SEALING_RETRY_VIEWS >= UNOPENED_VOTES_MAX {
            return None;
        }
        (self.sealed_view, self.unopened) = (view, self.unopened + 1);
        let key_for = |index: u16| {
            Hash::tagged("key", &(self.seed, index, answers_given(ValidatorIndex(index))))
        };
        let keys = Vec::from_iter((0..self.peers.len() as u16).map(key_for));
        self.peers[self.me.index()].key = keys[self.me.index()];

        let own_shares = Vec::from_iter(self.peers.iter().map(|peer| share(peer.key, view)));
        let mut values = self.interpolations.iter().map(|to| to.apply(own_shares.iter().copied()));
        let secret = values.next().expect("the first is for the secret");
        let sealed = SealedVote {
            view,
            shares: keys.iter().map(|&key| share(key, view)).collect(),
            extra_points: values.collect(),
            secret_hash: hash_secret(secret),
            ciphertext: apply_keystream(secret, vote),
        };
        Some((keys, sealed))
    }

    /// Takes a sealed vote, this validator's own included. If it completes a quorum, returns the
    /// others' votes that open. That is tried once in a view, so liars cannot cause more work.
    pub fn receive(
        &mut self,
        voter: ValidatorIndex,
        key: Hash,
        sealed: SealedVote,
    ) -> Vec<(ValidatorIndex, Bytes)> {
        let (validators, view) = (self.peers.len(), sealed.view);
        if sealed.shares.len() != validators
            || sealed.extra_points.len() != validators - self.quorum
        {
            return Vec::new();
        }
        self.peers[voter.index()] = Peer { key, latest: Some(sealed) };
        let latest = (0..).map(ValidatorIndex).zip(&self.peers);
        let latest = latest.filter_map(|(voter, peer)| Some((voter, peer.latest.as_ref()?)));
        let votes = Vec::from_iter(latest.filter(|(_, sealed)| sealed.view == view));
        if votes.len() < self.quorum || view <= self.opened_view {
            return Vec::new();
        }
        self.opened_view = view;
        let mut opened = open(&votes, extra_points_at(validators, self.quorum));
        if opened.len() >= self.quorum {
            self.unopened = 0;
        }
        opened.retain(|&(voter, _)| voter != self.me);
        opened
    }
}

/// Those of one view's `votes` that their senders' shares open.
fn open(
    votes: &[(ValidatorIndex, &SealedVote)],
    extra_points_at: impl Iterator<Item = u64>,
) -> Vec<(ValidatorIndex, Bytes)> {
    let shares_at = votes.iter().map(|(voter, _)| u64::from(voter.0) + 1);
    let to_secret =
        Interpolation::new(&Vec::from_iter(shares_at.chain(extra_points_at)), SECRET_AT);
    let open_one = |&(voter, sealed): &(ValidatorIndex, &SealedVote)| {
        let shares = votes.iter().map(|(_, other)| other.shares[voter.index()]);
        let secret = to_secret.apply(shares.chain(sealed.extra_points.iter().copied()));
        (hash_secret(secret) == sealed.secret_hash)
            .then(|| (voter, apply_keystream(secret, &sealed.ciphertext).into()))
    };
    votes.iter().filter_map(open_one).collect()
}

fn extra_points_at(validators: usize, quorum: usize) -> impl Iterator<Item = u64> {
    (validators as u64 + 1..).take(validators - quorum)
}

fn share(key: Hash, view: u64) -> Value {
    let bytes = Hash::of(&[b"share", &key.0, &view.to_le_bytes()]).0;
    std::array::from_fn(|half| u64::from_le_bytes(bytes.as_chunks().0[half]))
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
