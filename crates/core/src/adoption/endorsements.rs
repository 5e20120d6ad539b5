//! Which states a node may take without executing their blocks.

use std::{
    collections::{BTreeMap, VecDeque, btree_map::Entry},
    time::{Duration, SystemTime},
};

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

/// Each validator's latest endorsements. Only its first of a block counts.
#[derive(Default)]
pub struct Endorsements {
    by_block: BTreeMap<(Hash, PeerId), Endorsement>,
    /// The blocks that each has endorsed, the oldest first.
    blocks: BTreeMap<PeerId, VecDeque<Hash>>,
    /// When f + 1 came to agree on each recent block, the oldest first.
    agreed_at: VecDeque<(Hash, SystemTime)>,
}

impl Endorsements {
    pub fn note(&mut self, from: PeerId, endorsements: &[Endorsement]) {
        let blocks = self.blocks.entry(from).or_default();
        for &endorsement in endorsements.iter().take(ENDORSEMENTS_KEPT) {
            let Entry::Vacant(entry) = self.by_block.entry((endorsement.block, from)) else {
                continue;
            };
            entry.insert(endorsement);
            blocks.push_back(endorsement.block);
            for oldest in blocks.drain(..blocks.len().saturating_sub(ENDORSEMENTS_KEPT)) {
                self.by_block.remove(&(oldest, from));
            }
        }
    }

    /// Call it after [`Self::note`], for each block.
    pub fn time_agreement(&mut self, roster: &Roster, block: Hash, now: SystemTime) {
        if self.agreed_at(block).is_none() && self.agreed(roster, block).is_some() {
            self.agreed_at.push_back((block, now));
            self.agreed_at.drain(..self.agreed_at.len().saturating_sub(ENDORSEMENTS_KEPT));
        }
    }

    /// How long f + 1 others took to execute a block that `arrived` here then, if they have.
    ///
    /// They cannot have begun before they had executed its `parent`. In an overload that is long after it
    /// arrived, and counting the wait would make the slowest node seem no slower than they are.
    pub fn others_took(&self, block: Hash, parent: Hash, arrived: SystemTime) -> Option<Duration> {
        let began = self.agreed_at(parent).map_or(arrived, |at| at.max(arrived));
        Some(self.agreed_at(block)?.duration_since(began).unwrap_or_default())
    }

    fn agreed_at(&self, block: Hash) -> Option<SystemTime> {
        self.agreed_at.iter().rfind(|(agreed, _)| *agreed == block).map(|&(_, at)| at)
    }

    /// What f + 1 validators say of a block, and who they are. One of them is honest, and has executed it.
    /// Where no liar is tolerated it still takes two, so that one damaged machine misleads nobody.
    pub fn agreed(&self, roster: &Roster, block: Hash) -> Option<(Endorsement, Vec<PeerId>)> {
        let mut endorsers = BTreeMap::<_, Vec<_>>::new();
        let of_block = self.by_block.range((block, PeerId(0))..=(block, PeerId(u16::MAX)));
        for (&(_, peer), &endorsement) in of_block {
            if roster.index_of(peer).is_some() {
                endorsers.entry(endorsement).or_default().push(peer);
            }
        }
        let faults = roster.validators().count().saturating_sub(1) / 3;
        endorsers.into_iter().find(|(_, validators)| validators.len() > faults.max(1))
    }
}
