//! The part of a state's summary that headers have no field for.

use borsh::{BorshDeserialize, BorshSerialize};
use tollway_protocol::{AccountId, Hash, Height, StateSummary, Timestamp, Version, encode};

use super::{
    State,
    profiles::{LEAF_CELLS, Profiles},
    salt::Salted,
};
use crate::{
    Profile,
    tree::{Leaf, Tree},
};

/// From version 2, a summary's `burn` is the hash of this. Clients treat that field as opaque, so their
/// proofs of balances and receipts are the same in both layouts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Hidden {
    /// The result of every burn so far.
    pub burn: Hash,
    pub salted: Salted,
    /// The block's, which has ended all holds and periods that ran out. Zero while there are no profiles.
    pub time: Timestamp,
    pub head_leaves: u32,
    pub heads_root: Hash,
    pub cell_count: u32,
    pub cells_root: Hash,
}

impl Hidden {
    /// Whether the state with this summary has one, if its block is of this version.
    pub fn is_due(summary: &StateSummary, version: Version) -> bool {
        summary.is_genesis_with_profiles()
            || (summary.height > Height::GENESIS && version >= Version::FARES)
    }

    pub fn new(burn: Hash, salted: Salted, time: Timestamp, profiles: &Profiles) -> Self {
        Self {
            burn,
            salted,
            time: if profiles.is_empty() { Timestamp(0) } else { time },
            head_leaves: profiles.heads.leaves() as u32,
            heads_root: profiles.heads.root(),
            cell_count: profiles.cell_count,
            cells_root: profiles.cells.root(),
        }
    }

    /// Takes one off the front of `bytes`, if it has this hash.
    pub fn take(bytes: &mut &[u8], hash: Hash) -> Option<Self> {
        let mut rest = *bytes;
        let hidden = Self::deserialize(&mut rest).ok().filter(|hidden| hidden.hash() == hash)?;
        *bytes = rest;
        Some(hidden)
    }

    pub fn hash(&self) -> Hash {
        Hash::tagged("tollway/hidden", self)
    }

    /// The summary as headers have it.
    pub fn cover(&self, summary: StateSummary) -> StateSummary {
        StateSummary { burn: self.hash(), ..self.salted.cover(summary) }
    }

    /// The leaves and the root of the profiles' heads, and of their cells.
    pub fn trees(&self) -> [(usize, Hash); 2] {
        let cell_leaves = (self.cell_count as usize).div_ceil(LEAF_CELLS);
        [(self.head_leaves as usize, self.heads_root), (cell_leaves, self.cells_root)]
    }
}

/// Every profile of one state, checked against its summary.
pub struct ProvedProfiles {
    pub(super) hidden: Hidden,
    pub(super) profiles: Profiles,
    /// The summary with no salt in its roots.
    pub bare_summary: StateSummary,
}

impl ProvedProfiles {
    /// `None` unless `bytes` are what [`State::prove_profiles`] gives for a state with this summary.
    pub fn decode(mut bytes: &[u8], summary: &StateSummary) -> Option<Self> {
        let hidden = Hidden::take(&mut bytes, summary.burn)?;
        let [heads, cells] = hidden.trees().map(|(count, root)| {
            let (leaves, _) = bytes.split_off(..count * size_of::<Leaf>())?.as_chunks();
            Some(Tree::build(count, |index, leaf| *leaf = leaves[index]))
                .filter(|it| it.root() == root)
        });
        let profiles = Profiles { heads: heads?, cells: cells?, cell_count: hidden.cell_count };
        Some(Self { hidden, profiles, bare_summary: hidden.salted.uncover(*summary) })
    }

    /// It may have holds that have run out.
    pub fn get(&self, account: AccountId) -> Profile {
        self.profiles.get(account).unwrap_or_default()
    }
}

impl State {
    /// The hidden part, and then the leaves of the profiles' trees. `None` in the first layout.
    pub fn prove_profiles(&self) -> Option<Vec<u8>> {
        let mut bytes = encode(&self.0.hidden?);
        for tree in [&self.0.profiles.heads, &self.0.profiles.cells] {
            bytes.extend((0..).map_while(|index| tree.leaf(index)).flatten());
        }
        Some(bytes)
    }
}
