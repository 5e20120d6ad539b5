//! A block: a header, and entries that name batches and say what of each is left out.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Batch, Finality, Hash, Height, Inclusion, Malformed, Rules, SignedTransfer, StateSummary,
    Timestamp, encode, limits::BLOCK_OMISSIONS_FREE, merkle::Tree,
};

/// What validators vote on.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Header {
    pub height: Height,
    /// The consensus view in which the block was proposed, which names its leader.
    pub view: u64,
    pub parent: Hash,
    pub time: Timestamp,
    pub transfers: u32,
    pub entries: u32,
    pub entries_root: Hash,
    /// The state k blocks earlier.
    pub carried: StateSummary,
}

impl Header {
    pub fn hash(&self) -> Hash {
        Hash::tagged("tollway/header", self)
    }
}

/// One batch's part in a block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Entry {
    pub batch: Hash,
    /// The transfers in the batch, those left out included.
    pub length: u16,
    /// The index in the block of the first transfer that is not left out.
    pub first_index: u32,
    /// The slots in the batch of the transfers left out, ascending. They are not in the ledger.
    pub omitted: Vec<u16>,
}

impl Entry {
    /// The entries for `batches`, in order, each with the slots to leave out of it.
    pub fn list<'a>(batches: impl IntoIterator<Item = (&'a Batch, Vec<u16>)>) -> Vec<Self> {
        let mut first_index = 0;
        let entry = |(batch, omitted): (&Batch, Vec<u16>)| {
            let length = batch.transfers().len() as u16;
            let entry = Self { batch: batch.digest(), length, first_index, omitted };
            first_index += entry.transfers();
            entry
        };
        batches.into_iter().map(entry).collect()
    }

    pub fn tree(entries: &[Self]) -> Tree {
        Tree::new(Hash::of_each(&entries.iter().map(encode).collect::<Vec<_>>()))
    }

    /// How many transfers the entry puts in the ledger.
    pub fn transfers(&self) -> u32 {
        u32::from(self.length).saturating_sub(self.omitted.len() as u32)
    }

    /// The index in the block of the transfer at `slot` in the batch, unless it is left out.
    pub fn index_of(&self, slot: u16) -> Option<u32> {
        let omitted_before = self.omitted.binary_search(&slot).err()?;
        let kept_before = u32::from(slot).checked_sub(omitted_before as u32)?;
        self.first_index.checked_add(kept_before).filter(|_| slot < self.length)
    }

    /// The slots in the batch of the transfers that are in the ledger.
    pub fn slots(&self) -> impl Iterator<Item = u16> + '_ {
        (0..self.length).filter(|slot| self.omitted.binary_search(slot).is_err())
    }

    /// The transfers of `batch`, which must be the one named, that are in the ledger.
    pub fn kept<'a>(&'a self, batch: &'a Batch) -> impl Iterator<Item = &'a SignedTransfer> {
        self.slots().map(|slot| &batch.transfers()[usize::from(slot)])
    }

    fn is_well_formed(&self) -> bool {
        self.length > 0
            && self.omitted.is_sorted_by(|earlier, later| earlier < later)
            && self.omitted.last().is_none_or(|&last| last < self.length)
    }
}

/// A block without its batches: all that its leader has to send.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CompactBlock {
    pub header: Header,
    pub entries: Vec<Entry>,
}

impl CompactBlock {
    /// Whether the entries are the ones that the header commits to.
    pub fn is_whole(&self) -> bool {
        self.entries.len() == self.header.entries as usize
            && Entry::tree(&self.entries).root() == self.header.entries_root
    }

    /// Whether the entries count up to the header's total, within the network's limits. What is
    /// left out counts towards the limit, since every node carries it.
    pub fn is_well_formed(&self, rules: &Rules) -> bool {
        let (mut ordered, mut carried) = (0_u64, 0_u64);
        for entry in &self.entries {
            if !entry.is_well_formed() || u64::from(entry.first_index) != ordered {
                return false;
            }
            ordered += u64::from(entry.transfers());
            carried += u64::from(entry.length);
        }
        ordered == u64::from(self.header.transfers)
            && carried <= u64::from(rules.block_transfers_max)
            && self.entries.len() <= rules.block_batches_max as usize
    }

    /// How many transfers every node carries for this block, though they are not in the ledger.
    pub fn omissions(&self) -> u64 {
        self.entries.iter().map(|entry| entry.omitted.len() as u64).sum()
    }

    /// What is left out pays no fee, so beyond an allowance it is at most half of what is carried.
    pub fn is_paid_for(&self) -> bool {
        self.omissions() <= u64::from(self.header.transfers) + u64::from(BLOCK_OMISSIONS_FREE)
    }
}

/// A compact block with the batches that it names.
#[derive(Debug)]
pub struct Block {
    hash: Hash,
    compact: CompactBlock,
    batches: Vec<Arc<Batch>>,
    tree: Tree,
}

impl Block {
    /// Joins a compact block to its batches, checking that the header commits to every byte.
    pub fn new(compact: CompactBlock, batches: Vec<Arc<Batch>>) -> Result<Self, Malformed> {
        let CompactBlock { header, entries } = &compact;
        let tree = Entry::tree(entries);
        let names = |(entry, batch): (&Entry, &Arc<Batch>)| {
            entry.batch == batch.digest() && usize::from(entry.length) == batch.transfers().len()
        };
        let is_whole = tree.root() == header.entries_root
            && entries.len() == header.entries as usize
            && entries.len() == batches.len()
            && entries.iter().zip(&batches).all(names);
        if !is_whole {
            return Err(Malformed("block"));
        }
        Ok(Self { hash: header.hash(), compact, batches, tree })
    }

    pub fn hash(&self) -> Hash {
        self.hash
    }

    pub fn header(&self) -> &Header {
        &self.compact.header
    }

    pub fn height(&self) -> Height {
        self.compact.header.height
    }

    pub fn compact(&self) -> &CompactBlock {
        &self.compact
    }

    pub fn batches(&self) -> &[Arc<Batch>] {
        &self.batches
    }

    /// Each entry with its batch.
    pub fn parts(&self) -> impl Iterator<Item = (&Entry, &Arc<Batch>)> {
        self.compact.entries.iter().zip(&self.batches)
    }

    /// The transfers that the block puts in the ledger, by index.
    pub fn transfers(&self) -> impl Iterator<Item = &SignedTransfer> {
        self.parts().flat_map(|(entry, batch)| entry.kept(batch))
    }

    /// The number of the entry that holds the transfer at `index`, and its slot in that batch.
    pub fn locate(&self, index: u32) -> Option<(usize, u16)> {
        let entries = &self.compact.entries;
        let number = entries.partition_point(|entry| entry.first_index <= index).checked_sub(1)?;
        let entry = &entries[number];
        Some((number, entry.slots().nth((index - entry.first_index) as usize)?))
    }

    /// Proves the transfers at `slots`, which ascend, in the batch of entry `number`.
    pub fn prove(&self, finality: Finality, number: usize, slots: Vec<u16>) -> Inclusion {
        Inclusion {
            finality,
            entry: self.compact.entries[number].clone(),
            entry_number: number as u32,
            entry_siblings: self.tree.prove([number]),
            siblings: self.batches[number].tree().prove(slots.iter().map(|&slot| slot.into())),
            slots,
        }
    }
}
