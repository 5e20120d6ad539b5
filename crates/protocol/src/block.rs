//! A block: a header, entries that name its batches, and the lanes' tips.

use std::{ops::Deref, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Batch, Finality, Hash, Height, Inclusion, LaneTip, Malformed, SignedTransfer, StateSummary,
    Timestamp, encode, merkle::Tree, slice::open_root,
};

/// What validators vote on.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Header {
    pub height: Height,
    /// The consensus view in which the block was proposed, which names its leader.
    pub view: u64,
    pub parent: Hash,
    pub time: Timestamp,
    /// In a [slice](crate::Slice), the top byte is the slice's number.
    pub transfers: u32,
    pub entries: u32,
    pub entries_root: Hash,
    /// How many lanes' tips the block lists, and their Merkle root.
    pub lanes: u16,
    pub lanes_root: Hash,
    /// The state k blocks earlier.
    pub carried: StateSummary,
}

impl Header {
    pub fn hash(&self) -> Hash {
        Hash::tagged("tollway/header", self)
    }
}

/// One batch of a block: the transfers that were admitted from one batch of a lane.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Entry {
    /// The number of the validator whose lane carried them.
    pub lane: u16,
    pub batch: Hash,
    pub length: u16,
    /// The index in the block of the batch's first transfer.
    pub first_index: u32,
}

impl Entry {
    /// The entries for `batches`, in order, each with its lane.
    pub fn list<'a>(batches: impl IntoIterator<Item = (u16, &'a Batch)>) -> Vec<Self> {
        Self::list_from(0, batches)
    }

    fn list_from<'a>(
        mut first_index: u32,
        batches: impl IntoIterator<Item = (u16, &'a Batch)>,
    ) -> Vec<Self> {
        let entry = |(lane, batch): (u16, &Batch)| {
            let length = batch.transfers().len() as u16;
            let entry = Self { lane, batch: batch.digest(), length, first_index };
            first_index += u32::from(length);
            entry
        };
        batches.into_iter().map(entry).collect()
    }

    pub fn tree(entries: &[Self]) -> Tree {
        Tree::new(Self::leaves(entries))
    }

    fn leaves(entries: &[Self]) -> Vec<Hash> {
        Hash::of_each(&entries.iter().map(encode).collect::<Vec<_>>())
    }

    /// The index in the block of the transfer at `slot` in the batch, if it has one.
    pub fn index_of(&self, slot: u16) -> Option<u32> {
        self.first_index.checked_add(slot.into()).filter(|_| slot < self.length)
    }
}

/// A block without its batches.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CompactBlock {
    pub header: Header,
    pub entries: Vec<Entry>,
    /// How far each validator's lane has been taken, by this block and its ancestors. Genesis lists none.
    /// An epoch's [mark](Self::mark) may follow them.
    pub lanes: Vec<LaneTip>,
}

impl CompactBlock {
    /// Whether it is [sound](Self::is_sound), and no slice.
    pub fn is_whole(&self) -> bool {
        !self.header.is_slice() && self.is_sound()
    }

    /// Whether the entries and the lanes are the ones that the header commits to.
    pub fn is_sound(&self) -> bool {
        self.matches(&Entry::tree(&self.entries))
    }

    pub fn lane(&self, validator: usize) -> LaneTip {
        self.lanes.get(validator).copied().unwrap_or_default()
    }

    fn matches(&self, entries: &Tree) -> bool {
        let root = LaneTip::root(&self.lanes);
        let lanes_root = if self.header.is_slice() { open_root(root) } else { root };
        self.entries.len() == self.header.entries as usize
            && entries.root() == self.header.entries_root
            && self.lanes.len() == self.header.lanes as usize
            && lanes_root == self.header.lanes_root
    }
}

/// A whole block, and never a [slice](crate::Slice).
#[derive(Debug)]
pub struct Block(pub(crate) Prefix);

impl Block {
    /// Joins a compact block to its batches, checking that the header commits to every byte.
    pub fn new(compact: CompactBlock, batches: Vec<Arc<Batch>>) -> Result<Self, Malformed> {
        if compact.header.is_slice() {
            return Err(Malformed("block"));
        }
        Prefix::new(compact, batches).map(Self)
    }

    /// The child of `parent` that holds `batches`, each with its lane, and leaves the lanes at `lanes`.
    pub fn seal(
        parent: &Header,
        view: u64,
        time: Timestamp,
        carried: StateSummary,
        batches: Vec<(u16, Arc<Batch>)>,
        lanes: Vec<LaneTip>,
    ) -> Self {
        Self::seal_after(None, parent, view, time, carried, batches, lanes)
    }

    /// The same for one that holds `batches` after those of the slice `begun`, which it does not read again.
    pub fn seal_after(
        begun: Option<&Prefix>,
        parent: &Header,
        view: u64,
        time: Timestamp,
        carried: StateSummary,
        batches: Vec<(u16, Arc<Batch>)>,
        lanes: Vec<LaneTip>,
    ) -> Self {
        let first_index = begun.map_or(0, |begun| begun.header().count());
        let added = batches.iter().map(|(lane, batch)| (*lane, &**batch));
        let added = Entry::list_from(first_index, added);
        let tree = match begun {
            Some(begun) => begun.tree.extended(Entry::leaves(&added)),
            None => Entry::tree(&added),
        };
        let entries = [begun.map_or(&[][..], |begun| &begun.compact.entries), &added].concat();
        let header = Header {
            height: parent.height.next(),
            view,
            parent: parent.hash(),
            time,
            transfers: entries.iter().map(|entry| u32::from(entry.length)).sum(),
            entries: entries.len() as u32,
            entries_root: tree.root(),
            lanes: lanes.len() as u16,
            lanes_root: LaneTip::root(&lanes),
            carried,
        };
        let added_weight: u64 = batches.iter().map(|(_, batch)| batch.weight()).sum();
        let weight = begun.map_or(0, Prefix::weight) + added_weight;
        let earlier = begun.map_or(&[][..], Prefix::batches).iter().cloned();
        let batches = earlier.chain(batches.into_iter().map(|(_, batch)| batch)).collect();
        Self(Prefix {
            hash: header.hash(),
            compact: CompactBlock { header, entries, lanes },
            batches,
            weight,
            tree,
        })
    }
}

impl Deref for Block {
    type Target = Prefix;

    fn deref(&self) -> &Prefix {
        &self.0
    }
}

/// A compact block with the batches that it names: the whole of a [`Block`], or as much as one of its
/// [slices](crate::Slice) holds.
#[derive(Debug)]
pub struct Prefix {
    hash: Hash,
    compact: CompactBlock,
    batches: Vec<Arc<Batch>>,
    weight: u64,
    tree: Tree,
}

impl Prefix {
    pub(crate) fn new(compact: CompactBlock, batches: Vec<Arc<Batch>>) -> Result<Self, Malformed> {
        let tree = Entry::tree(&compact.entries);
        let names = |(entry, batch): (&Entry, &Arc<Batch>)| {
            entry.batch == batch.digest() && usize::from(entry.length) == batch.transfers().len()
        };
        let is_sound = compact.matches(&tree)
            && compact.entries.len() == batches.len()
            && compact.entries.iter().zip(&batches).all(names);
        if !is_sound {
            return Err(Malformed("block"));
        }
        let weight = batches.iter().map(|batch| batch.weight()).sum();
        Ok(Self { hash: compact.header.hash(), compact, batches, weight, tree })
    }

    pub(crate) fn relabelled(mut self, edit: impl FnOnce(&mut Header)) -> Self {
        edit(&mut self.compact.header);
        Self { hash: self.compact.header.hash(), ..self }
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

    pub fn weight(&self) -> u64 {
        self.weight
    }

    /// Each entry with its batch.
    pub fn parts(&self) -> impl Iterator<Item = (&Entry, &Arc<Batch>)> {
        self.compact.entries.iter().zip(&self.batches)
    }

    /// The transfers that the block puts in the ledger, by index.
    pub fn transfers(&self) -> impl Iterator<Item = &SignedTransfer> {
        self.batches.iter().flat_map(|batch| batch.transfers())
    }

    /// [`Batch::is_intact`] for those of the transfers at these indexes that it has.
    pub fn is_intact(&self, indexes: std::ops::Range<u32>) -> bool {
        let Some((first, _)) = self.locate(indexes.start) else { return true };
        let parts = self.parts().skip(first);
        parts.take_while(|(entry, _)| entry.first_index < indexes.end).all(|(entry, batch)| {
            let slot =
                |index: u32| index.saturating_sub(entry.first_index).min(entry.length.into());
            batch.is_intact(slot(indexes.start) as usize..slot(indexes.end) as usize)
        })
    }

    /// The number of the entry that holds the transfer at `index`, and its slot in that batch.
    pub fn locate(&self, index: u32) -> Option<(usize, u16)> {
        let entries = &self.compact.entries;
        let number = entries.partition_point(|entry| entry.first_index <= index).checked_sub(1)?;
        let slot = u16::try_from(index - entries[number].first_index).ok()?;
        (slot < entries[number].length).then_some((number, slot))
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
