//! Where accounts' profiles are kept.
//!
//! A profile's encoding lies in a chain of *cells*, and `heads` has the number of each account's first cell. Both are
//! arrays in the same kind of tree as the balances, so forks, snapshots and checks for damage treat them alike.
//! An account keeps the cells that it has once needed. Both trees are empty until an account has a profile.

use rayon::prelude::*;
use tollway_protocol::{AccountId, Action, Hash, Height, Position, Timestamp, Transfer, Version};

use super::{Breach, Damaged};
use crate::{
    Profile,
    limits::TASK_ITEMS_MIN,
    prefetch::prefetch,
    tree::{Leaf, Span, Tree},
};

/// Cells are numbered from 1, and 0 is none.
type Link = [u8; 4];

/// A link to the next, and then a part of the encoding. Zeros follow the encoding.
type Cell = [u8; 32];

/// A cell and its number.
type Found<'a> = (u32, &'a Cell);

const CELL_PAYLOAD: usize = size_of::<Cell>() - size_of::<Link>();
const LEAF_HEADS: usize = size_of::<Leaf>() / size_of::<Link>();
pub(super) const LEAF_CELLS: usize = size_of::<Leaf>() / size_of::<Cell>();

/// No profile needs so many, so only damage makes a longer chain.
const CHAIN_CELLS_MAX: usize = 512;

#[derive(Clone)]
pub(super) struct Profiles {
    pub heads: Tree,
    pub cells: Tree,
    pub cell_count: u32,
}

/// A transfer that changes an account's profile.
pub(super) struct Edit<'a> {
    account: AccountId,
    turn: Turn,
    index: u32,
    transfer: &'a Transfer,
}

/// The order of one block's changes to a profile. Those of the same turn commute.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Turn {
    /// They were admitted under the mandates as they stood before the block.
    Draw,
    /// A new key ends these too.
    OwnMandate,
    Own,
    /// So the controller's changes prevail over those of the same slice. See [`crate::Reserve::is_overruled`].
    Others,
}

impl<'a> Edit<'a> {
    pub fn new(account: AccountId, index: u32, transfer: &'a Transfer) -> Self {
        let turn = match transfer.action() {
            Some(Action::Draw { .. }) => Turn::Draw,
            _ if transfer.from != account => Turn::Others,
            Some(Action::Mandate { .. }) => Turn::OwnMandate,
            _ => Turn::Own,
        };
        Self { account, turn, index, transfer }
    }
}

/// A profile's next encoding, and the cells that its account has so far.
struct Rewrite {
    account: AccountId,
    bytes: Vec<u8>,
    chain: Vec<u32>,
}

impl Profiles {
    pub const EMPTY: Self = Self { heads: Tree::EMPTY, cells: Tree::EMPTY, cell_count: 0 };

    /// The accounts ascend.
    pub fn of(profiles: impl Iterator<Item = (AccountId, Profile)>) -> Self {
        let rewrite = |(account, profile): (_, Profile)| Rewrite {
            account,
            bytes: profile.encode(),
            chain: Vec::new(),
        };
        Self::EMPTY.write(profiles.map(rewrite)).expect("they fitted in the state that had them")
    }

    pub fn is_empty(&self) -> bool {
        self.cell_count == 0
    }

    /// What memory holds, unchecked.
    #[inline]
    pub fn get(&self, account: AccountId) -> Option<Profile> {
        if self.is_empty() { None } else { self.read(self.cell(self.head(account))) }
    }

    pub fn key_number(&self, account: AccountId) -> u64 {
        self.get(account).map_or(0, |profile| profile.key_number)
    }

    /// [`Self::get`] of each account, with their cache misses overlapped.
    pub fn each(&self, accounts: &[AccountId]) -> impl Iterator<Item = Option<Profile>> {
        self.each_first_cell(accounts).into_iter().map(|first| self.read(first))
    }

    /// Checks all that [`Self::get`] reads against the trees' committed roots.
    pub fn confirm(&self, account: AccountId, [heads, cells]: [Hash; 2]) -> Result<(), Damaged> {
        let confirm = |tree: &Tree, leaf, root| match Span::new(tree.leaves(), 0, leaf) {
            Some(span) => tree.excerpt(span, root).map(drop).ok_or(Damaged),
            None => Ok(()),
        };
        confirm(&self.heads, account.index() / LEAF_HEADS, heads)?;
        let mut chain = self.chain(self.cell(self.head(account)));
        chain.try_for_each(|(number, _)| confirm(&self.cells, locate(number).0, cells))
    }

    /// The profiles after a block of this height, time and version.
    pub fn edit(
        &self,
        mut edits: Vec<Edit>,
        height: Height,
        time: Timestamp,
        version: Version,
    ) -> Result<Self, Breach> {
        edits.par_sort_unstable_by_key(|edit| (edit.account, edit.turn, edit.index));
        let by_account = Vec::from_iter(edits.chunk_by(|one, next| one.account == next.account));
        let rewrite = |(edits, first): (&&[Edit], Option<Found>)| {
            let account = edits[0].account;
            let mut profile = self.read(first).unwrap_or_default();
            let key_number = |controller| self.key_number(controller);
            if version >= Version::IN_ORDER {
                profile.keep_names_above(height);
            }
            profile.end_mandates_of_old_keys(key_number);
            profile.pass_time(time);
            for &Edit { index, transfer, .. } in *edits {
                let position = Position { height, index };
                let applied = profile.apply(transfer, position, time, version, key_number);
                applied.ok_or(Breach::Unauthorized(account))?;
            }
            profile.forget_ended_mandates();
            let chain = self.chain(first).map(|(number, _)| number).collect();
            Ok(Rewrite { account, bytes: profile.encode(), chain })
        };
        let task = |group: &[&[Edit]]| -> Result<Vec<Rewrite>, Breach> {
            group.iter().for_each(|edits| prefetch(edits[0].transfer));
            let accounts = Vec::from_iter(group.iter().map(|edits| edits[0].account));
            group.iter().zip(self.each_first_cell(&accounts)).map(rewrite).collect()
        };
        let rewrites: Result<Vec<_>, _> = by_account.par_chunks(TASK_ITEMS_MIN).map(task).collect();
        self.write(rewrites?.into_iter().flatten())
    }

    /// `rewrites` ascend by account, which is the order in which new cells are given out.
    fn write(&self, rewrites: impl Iterator<Item = Rewrite>) -> Result<Self, Breach> {
        let (mut heads, mut cells) = (Vec::<(usize, u32)>::new(), Vec::<(u32, Cell)>::new());
        let (mut cell_count, mut head_leaves) = (self.cell_count, self.heads.leaves());
        for Rewrite { account, bytes, mut chain } in rewrites {
            let is_new = chain.is_empty();
            while chain.len() * CELL_PAYLOAD < bytes.len() {
                cell_count = cell_count.checked_add(1).ok_or(Breach::AccountsFull)?;
                chain.push(cell_count);
            }
            if is_new {
                // A tree grows only by leaves that are written.
                let leaf = account.index() / LEAF_HEADS;
                heads.extend((head_leaves..leaf).map(|skipped| (skipped * LEAF_HEADS, 0)));
                heads.push((account.index(), chain[0]));
                head_leaves = head_leaves.max(leaf + 1);
            }
            let mut parts = bytes.chunks(CELL_PAYLOAD);
            for (at, &number) in chain.iter().enumerate() {
                let (mut cell, part) = ([0; _], parts.next().unwrap_or_default());
                let (link, payload) = Cell::as_mut_slice(&mut cell).split_at_mut(size_of::<Link>());
                link.copy_from_slice(&chain.get(at + 1).unwrap_or(&0).to_le_bytes());
                payload[..part.len()].copy_from_slice(part);
                cells.push((number, cell));
            }
        }
        cells.par_sort_unstable_by_key(|&(number, _)| number);
        let write_head = |&(account, head): &(usize, u32), leaf: &mut Leaf| {
            leaf.as_chunks_mut().0[account % LEAF_HEADS] = head.to_le_bytes();
            Ok::<_, Damaged>(())
        };
        let write_cell = |&(number, cell): &(u32, Cell), leaf: &mut Leaf| {
            leaf.as_chunks_mut().0[locate(number).1] = cell;
            Ok::<_, Damaged>(())
        };
        Ok(Self {
            heads: self.heads.edit(&heads, |(account, _)| account / LEAF_HEADS, write_head)?,
            cells: self.cells.edit(&cells, |&(number, _)| locate(number).0, write_cell)?,
            cell_count,
        })
    }

    fn head(&self, account: AccountId) -> u32 {
        head_in(self.heads.leaf(account.index() / LEAF_HEADS), account)
    }

    /// Also starts fetching each into the cache.
    fn each_first_cell(&self, accounts: &[AccountId]) -> Vec<Option<Found<'_>>> {
        let leaves = Vec::from_iter(accounts.iter().map(|account| account.index() / LEAF_HEADS));
        let leaves = self.heads.each_leaf(&leaves).into_iter().zip(accounts);
        let heads = Vec::from_iter(leaves.map(|(leaf, &account)| head_in(leaf, account)));
        let firsts = heads.iter().filter(|&&head| head != 0).map(|&head| locate(head).0);
        let mut leaves = self.cells.each_leaf(&Vec::from_iter(firsts)).into_iter();
        let first_cell = |head: u32| {
            let leaf = if head == 0 { None } else { leaves.next()? };
            let cell: &Cell = &leaf?.as_chunks().0[locate(head).1];
            prefetch(cell);
            Some((head, cell))
        };
        heads.into_iter().map(first_cell).collect()
    }

    fn read(&self, first: Option<Found>) -> Option<Profile> {
        let (link, payload) = first?.1.split_first_chunk()?;
        if *link == Link::default() {
            return Profile::decode(payload);
        }
        let mut bytes = Vec::with_capacity(size_of::<Leaf>());
        for (_, cell) in self.chain(first) {
            bytes.extend_from_slice(&cell[size_of::<Link>()..]);
        }
        Profile::decode(&bytes)
    }

    fn cell(&self, number: u32) -> Option<Found<'_>> {
        let (leaf, at) = locate(Some(number).filter(|&number| number != 0)?);
        Some((number, &self.cells.leaf(leaf)?.as_chunks().0[at]))
    }

    fn chain<'a>(&'a self, first: Option<Found<'a>>) -> impl Iterator<Item = Found<'a>> {
        let next = |&(_, cell): &Found| self.cell(u32::from_le_bytes(*cell.first_chunk()?));
        std::iter::successors(first, next).take(CHAIN_CELLS_MAX)
    }
}

fn head_in(leaf: Option<&Leaf>, account: AccountId) -> u32 {
    leaf.map_or(0, |leaf| u32::from_le_bytes(leaf.as_chunks().0[account.index() % LEAF_HEADS]))
}

/// A cell's leaf, and its place in that.
fn locate(cell: u32) -> (usize, usize) {
    let index = cell as usize - 1;
    (index / LEAF_CELLS, index % LEAF_CELLS)
}
