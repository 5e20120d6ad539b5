//! How the chain records a change, and the proof of that.
//!
//! A header's bytes never change. So from the first change on, each block lists one more lane tip than
//! there are lanes: the mark of the newest epoch, whether or not that has begun. Each change names the
//! mark before it, so any block commits to every change so far.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    ChainSpec, ChangeError, CompactBlock, Finality, Hash, Header, Height, LaneTip, ProofError,
    SignedChange, encode, merkle::root_from,
};

/// Set in the number of the tip that is a mark. A lane's number rises by one for each batch.
const MARK_BIT: u64 = 1 << 63;

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct EpochMark {
    pub first_height: Height,
    /// The [hash](SignedChange::hash) of the change that begins the epoch.
    pub change: Hash,
}

impl EpochMark {
    pub fn to_tip(self) -> LaneTip {
        LaneTip { number: MARK_BIT | self.first_height.0, hash: self.change }
    }

    /// Whether `path` shows that this is the mark of the block with this header.
    pub fn is_of(self, header: &Header, path: &[Hash]) -> bool {
        let Some(last) = usize::from(header.lanes).checked_sub(1) else { return false };
        let leaf = vec![(last, Hash::of(&[&encode(&self.to_tip())]))];
        self.first_height.0 < MARK_BIT && root_from(last + 1, leaf, path) == Some(header.lanes_root)
    }
}

impl CompactBlock {
    /// That of the newest epoch which this block or an ancestor has recorded.
    pub fn mark(&self) -> Option<EpochMark> {
        let tip = self.lanes.last().filter(|tip| tip.number & MARK_BIT != 0)?;
        Some(EpochMark { first_height: Height(tip.number & !MARK_BIT), change: tip.hash })
    }

    /// The siblings that lead from its mark to its header, if it has one.
    pub fn mark_path(&self) -> Option<Vec<Hash>> {
        self.mark().map(|_| LaneTip::tree(&self.lanes).prove([self.lanes.len() - 1]))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BoundaryError {
    #[error("the change is not valid: {0}")]
    Change(#[from] ChangeError),
    #[error(transparent)]
    Proof(#[from] ProofError),
    #[error("another change is known to begin epoch {0}")]
    Conflict(u32),
}

/// Proof that an epoch begins: its change, and the path from its mark to a committed header.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Boundary {
    pub signed: SignedChange,
    pub first_height: Height,
    pub finality: Finality,
    pub siblings: Vec<Hash>,
}

impl Boundary {
    /// `None` unless the block's mark names the change.
    pub fn new(signed: SignedChange, block: &CompactBlock, finality: Finality) -> Option<Self> {
        let EpochMark { first_height, .. } =
            block.mark().filter(|it| it.change == signed.hash())?;
        Some(Self { signed, first_height, finality, siblings: block.mark_path()? })
    }

    pub fn mark(&self) -> EpochMark {
        EpochMark { first_height: self.first_height, change: self.signed.hash() }
    }

    /// Whether the operators of the epoch before approved it, and no earlier validators recorded it.
    pub fn verify(&self, spec: &ChainSpec) -> Result<(), BoundaryError> {
        let ended = spec.ended_by(&self.signed.change)?;
        self.signed.verify(spec, ended)?;
        if self.finality.header.height < ended.first_height() {
            return Err(ProofError::Headers.into());
        }
        Ok(self.verify_record(spec)?)
    }

    /// Whether a committed block has its mark.
    pub fn verify_record(&self, spec: &ChainSpec) -> Result<(), ProofError> {
        if !self.mark().is_of(&self.finality.header, &self.siblings) {
            return Err(ProofError::Path);
        }
        self.finality.verify(spec).map(drop)
    }
}
