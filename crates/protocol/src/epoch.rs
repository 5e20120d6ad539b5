//! An epoch: a run of heights with one set of rules and validators.

#[cfg(feature = "engine")]
pub mod engine;
mod votes;

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex, OnceLock},
};

use commonware_cryptography::{bls12381::primitives::group::G2, ed25519};
use commonware_utils::ordered::BiMap;

use crate::{
    Boundary, Edit, EpochMark, Finality, Finalization, GenesisError, Hash, Height, PerProcess,
    ProofError, PublicKey, Rules, Validator, ValidatorIndex,
};

/// Every node assembles its own finalization of a block, but one proves it as well as another. So
/// a block that was proved once is remembered, and a client pays for one pairing a block.
const REMEMBERED_BLOCKS: usize = 256;

pub struct Epoch {
    rules: Rules,
    operators: Vec<Option<PublicKey>>,
    committee: Arc<Committee>,
    /// Epoch 0 has none.
    start: Option<(EpochMark, Boundary)>,
    pub(crate) next: OnceLock<Arc<Epoch>>,
    /// The first of its blocks that was verified, which shows that it has begun.
    pub(crate) proof: OnceLock<Finality>,
}

/// The validators. Epochs that have the same ones share them, and one run of the engine.
struct Committee {
    /// The engine calls this its epoch, and puts it in every vote.
    number: u64,
    /// By place: the number that a validator keeps for as long as it stays. None is used twice.
    validator_numbers: Vec<u16>,
    next_validator_number: u16,
    validators: Vec<Validator>,
    vote_namespace: Vec<u8>,
    vote_keys: BiMap<ed25519::PublicKey, G2>,
    #[cfg(feature = "engine")]
    verifier: engine::VoteScheme,
    proved: PerProcess<Mutex<VecDeque<(Hash, Finalization)>>>,
}

impl Committee {
    /// As the first committee. Each validator that is not among the `proved` costs a pairing.
    fn new(
        vote_namespace: Vec<u8>,
        validators: Vec<Validator>,
        proved: Option<&Self>,
    ) -> Result<Self, GenesisError> {
        let known = |validator: &Validator| {
            let mut keys = proved?.vote_keys.iter_pairs();
            let (identity, key) = keys.find(|(it, _)| it.as_ref() == validator.identity.0)?;
            Some((identity.clone(), *key))
        };
        let keys = validators.iter().enumerate().map(|(number, validator)| {
            known(validator)
                .or_else(|| validator.engine_keys())
                .ok_or(GenesisError::Possession(number))
        });
        let keys: Vec<_> = keys.collect::<Result<_, _>>()?;
        let vote_keys = BiMap::try_from(keys).map_err(|_| GenesisError::SharedKey)?;
        Ok(Self {
            number: 0,
            validator_numbers: (0..validators.len() as u16).collect(),
            next_validator_number: validators.len() as u16,
            #[cfg(feature = "engine")]
            verifier: engine::VoteScheme::verifier(&vote_namespace, vote_keys.clone()),
            validators,
            vote_namespace,
            vote_keys,
            proved: PerProcess::default(),
        })
    }

    /// Those that stay keep their order, and joiners follow them.
    fn after(&self, edits: &[Edit]) -> Self {
        let members = self.validators.iter().cloned().zip(self.validator_numbers.iter().copied());
        let (mut members, mut next) = (Vec::from_iter(members), self.next_validator_number);
        for edit in edits {
            match edit {
                Edit::Leave(identity) => members.retain(|(keys, _)| keys.identity != *identity),
                Edit::Join(joiner) => {
                    members.push((joiner.keys.clone(), next));
                    next += 1;
                }
                _ => {}
            }
        }
        let (validators, validator_numbers) = members.into_iter().unzip();
        let new = Self::new(self.vote_namespace.clone(), validators, Some(self))
            .expect("the change is verified");
        Self { number: self.number + 1, validator_numbers, next_validator_number: next, ..new }
    }
}

impl Epoch {
    pub(crate) fn new(
        vote_namespace: Vec<u8>,
        rules: Rules,
        validators: Vec<Validator>,
    ) -> Result<Self, GenesisError> {
        Ok(Self::first(rules, Committee::new(vote_namespace, validators, None)?.into()))
    }

    fn first(rules: Rules, committee: Arc<Committee>) -> Self {
        let operators = vec![None; committee.validators.len()];
        Self {
            rules,
            operators,
            committee,
            start: None,
            next: OnceLock::new(),
            proof: OnceLock::new(),
        }
    }

    /// A copy of epoch 0 that knows of no later one.
    pub(crate) fn restart(&self) -> Self {
        Self::first(self.rules, self.committee.clone())
    }

    /// The epoch that a verified boundary begins.
    pub(crate) fn after(&self, boundary: Boundary) -> Self {
        let change = &boundary.signed.change;
        let rules = change.rules_after(&self.rules);
        let appointed = Vec::from_iter(change.edits.iter().filter_map(|edit| match edit {
            Edit::Operator(new) => Some(new),
            Edit::Join(joiner) => Some(&joiner.operator),
            _ => None,
        }));
        let committee: Arc<Committee> = match change.is_handover() {
            true => self.committee.after(&change.edits).into(),
            false => self.committee.clone(),
        };
        let operator = |Validator { identity, .. }: &Validator| {
            let new = appointed.iter().find(|it| it.identity == *identity);
            new.map(|it| it.key).or_else(|| self.operator_of(identity))
        };
        let operators = committee.validators.iter().map(operator).collect();
        let start = Some((boundary.mark(), boundary));
        Self { rules, operators, committee, start, next: OnceLock::new(), proof: OnceLock::new() }
    }

    pub fn number(&self) -> u32 {
        self.boundary().map_or(0, |boundary| boundary.signed.change.epoch)
    }

    /// How many handovers there have been since genesis.
    pub fn committee(&self) -> u64 {
        self.committee.number
    }

    /// The number by which clients and operators know a validator. In genesis it is its place.
    pub fn number_of(&self, validator: ValidatorIndex) -> u16 {
        self.committee.validator_numbers[validator.index()]
    }

    /// By place, and ascending.
    pub fn numbers(&self) -> &[u16] {
        &self.committee.validator_numbers
    }

    /// The number that the next joiner gets.
    pub fn next_validator_number(&self) -> u16 {
        self.committee.next_validator_number
    }

    /// `None` unless the validator with this number is one of this epoch's.
    pub fn numbered(&self, number: u16) -> Option<&Validator> {
        Some(&self.validators()[self.committee.validator_numbers.binary_search(&number).ok()?])
    }

    pub fn first_height(&self) -> Height {
        self.mark().map_or(Height::GENESIS, |mark| mark.first_height)
    }

    /// The height of the block that recorded its change.
    pub fn recorded_at(&self) -> Height {
        let notice = self.boundary().map_or(0, |boundary| boundary.signed.change.notice_blocks);
        self.first_height().minus(notice.into())
    }

    pub fn mark(&self) -> Option<EpochMark> {
        self.start.as_ref().map(|(mark, _)| *mark)
    }

    pub fn boundary(&self) -> Option<&Boundary> {
        self.start.as_ref().map(|(_, boundary)| boundary)
    }

    pub fn operator_of(&self, identity: &PublicKey) -> Option<PublicKey> {
        self.operators[self.index_of(identity)?.index()]
    }

    /// By validator: its operator's offline key, if it has appointed one.
    pub fn operators(&self) -> &[Option<PublicKey>] {
        &self.operators
    }

    pub fn rules(&self) -> &Rules {
        &self.rules
    }

    pub fn validators(&self) -> &[Validator] {
        &self.committee.validators
    }

    pub fn index_of(&self, identity: &PublicKey) -> Option<ValidatorIndex> {
        let number = self.validators().iter().position(|known| known.identity == *identity)?;
        Some(ValidatorIndex(number as u16))
    }

    /// f: how many validators may be faulty at once.
    pub fn faults(&self) -> usize {
        (self.validators().len() - 1) / 3
    }

    /// How many validators it takes to commit a block.
    pub fn quorum(&self) -> usize {
        self.validators().len() - self.faults()
    }

    /// The hash of the header that a quorum finalized.
    pub fn finalized(&self, finalization: &Finalization) -> Result<Hash, ProofError> {
        if let Some((hash, _)) = self.proved().iter().rfind(|(_, known)| known == finalization) {
            return Ok(*hash);
        }
        let hash = self.check_votes(finalization).ok_or(ProofError::Finalization)?;
        let mut proved = self.proved();
        if proved.len() == REMEMBERED_BLOCKS {
            proved.pop_front();
        }
        proved.push_back((hash, finalization.clone()));
        Ok(hash)
    }

    /// A finalization of the block with this hash that [`Self::finalized`] accepted lately.
    ///
    /// A proof whose own finalization is replaced by this one needs no pairing, and stays valid.
    pub fn known_finalization(&self, hash: Hash) -> Option<Finalization> {
        let proved = self.proved();
        proved.iter().rfind(|(known, _)| *known == hash).map(|(_, proof)| proof.clone())
    }

    fn proved(&self) -> std::sync::MutexGuard<'_, VecDeque<(Hash, Finalization)>> {
        self.committee.proved.lock().expect("nothing panics while holding the lock")
    }
}

impl Drop for Epoch {
    /// One after another, since dropping a long list by recursion would overflow the stack.
    fn drop(&mut self) {
        while let Some(mut next) = self.next.take().and_then(Arc::into_inner) {
            self.next = std::mem::take(&mut next.next);
        }
    }
}
