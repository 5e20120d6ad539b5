//! Which states a node may take without executing their blocks.

use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use tollway_protocol::Hash;

use super::limits::ENDORSEMENTS_KEPT;
use crate::{PeerId, Roster};

/// A validator's word that it executed a block itself, and what came of that. It has no signature, so it
/// counts only for a node that has it from the validator's own connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Endorsement {
    pub block: Hash,
    /// Of the state after the block.
    pub root: Hash,
    pub write_set: WriteSetId,
}

/// With this, a false write set costs its receiver a hash, where applying it would cost a pass over the state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct WriteSetId {
    pub bytes: u32,
    pub hash: Hash,
}

impl WriteSetId {
    pub fn of(write_set: &[u8]) -> Self {
        Self { bytes: write_set.len() as u32, hash: Hash::of(&[write_set]) }
    }
}

/// Each validator's latest endorsements, the newest first.
#[derive(Default)]
pub struct Endorsements(BTreeMap<PeerId, VecDeque<Endorsement>>);

impl Endorsements {
    pub fn note(&mut self, from: PeerId, endorsements: &[Endorsement]) {
        let kept = self.0.entry(from).or_default();
        for &endorsement in endorsements {
            kept.truncate(ENDORSEMENTS_KEPT - 1);
            kept.push_front(endorsement);
        }
    }

    /// What f + 1 validators say of a block, and who they are. One of them is honest, and has executed it.
    /// Where no liar is tolerated it still takes two, so that one damaged machine misleads nobody.
    pub fn agreed(&self, roster: &Roster, block: Hash) -> Option<(Endorsement, Vec<PeerId>)> {
        let mut endorsers = BTreeMap::<_, Vec<_>>::new();
        for validator in roster.validators() {
            let mut kept = self.0.get(&validator).into_iter().flatten();
            if let Some(&endorsement) = kept.find(|it| it.block == block) {
                endorsers.entry(endorsement).or_default().push(validator);
            }
        }
        let faults = roster.validators().count().saturating_sub(1) / 3;
        endorsers.into_iter().find(|(_, validators)| validators.len() > faults.max(1))
    }
}
