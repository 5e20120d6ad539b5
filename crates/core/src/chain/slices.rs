//! The slices in the block tree. They are kept apart from its blocks, so none is ever executed, settled or
//! taken for the tip.

use std::{collections::VecDeque, sync::Arc};

use tollway_ledger::{Reserve, Summary};
use tollway_protocol::{
    Batch, Block, Finality, Hash, Header, Height, Prefix, Proposed, Slice, limits::SLICES,
};

use super::{Chain, DEAD_ENDS_MAX, Event, ValidBlock};

/// A slice that this node or a quorum has judged valid.
#[derive(Clone)]
pub struct ValidSlice {
    pub slice: Arc<Slice>,
    pub summary: Arc<Summary>,
}

#[derive(Clone)]
pub enum Valid {
    Whole(ValidBlock),
    Slice(ValidSlice),
}

/// A slice whose positions can no longer change.
#[derive(Clone)]
pub struct FinalSlice {
    pub slice: Arc<Slice>,
    pub finality: Finality,
    pub summary: Arc<Summary>,
}

/// What a cut goes on from.
#[derive(Clone)]
pub struct Stem {
    /// The last whole block.
    pub parent: Arc<Block>,
    /// The last slice of its child, if that has begun.
    pub open: Option<ValidSlice>,
}

#[derive(Clone, Default)]
pub(super) struct Slices {
    /// Both have the newest first. One that is dropped and needed after all is fetched again.
    derived: VecDeque<ValidSlice>,
    notarized: VecDeque<ValidSlice>,
    /// Of the child of the last committed block.
    last_final: Option<FinalSlice>,
}

impl Slices {
    pub fn insert(&mut self, valid: ValidSlice) {
        if self.all().all(|known| known.slice.hash() != valid.slice.hash()) {
            self.derived.push_front(valid);
            self.derived.truncate(DEAD_ENDS_MAX + 1);
        }
    }

    /// Returns the block that the slice follows, if the slice was not notarized before.
    pub fn notarize(&mut self, hash: Hash) -> Option<Hash> {
        let place = self.derived.iter().position(|it| it.slice.hash() == hash)?;
        let valid = self.derived.remove(place)?;
        let parent = valid.slice.header().parent;
        self.notarized.push_front(valid);
        self.notarized.truncate(2 * usize::from(SLICES));
        Some(parent)
    }

    /// False if it is no later than the last.
    pub fn finalize(&mut self, valid: ValidSlice, finality: Finality) -> bool {
        assert_eq!(finality.header, *valid.slice.header(), "the proof is of another slice");
        if self
            .last_final
            .as_ref()
            .is_some_and(|last| last.finality.header.view >= finality.header.view)
        {
            return false;
        }
        let ValidSlice { slice, summary } = valid.clone();
        self.insert(valid);
        self.notarize(slice.hash());
        self.last_final = Some(FinalSlice { slice, finality, summary });
        true
    }

    /// Takes the height of a block that has just been committed.
    pub fn close(&mut self, height: Height) {
        self.derived.retain(|valid| valid.slice.height() > height);
        self.notarized.retain(|valid| valid.slice.height() > height);
        self.last_final = None;
    }

    fn all(&self) -> impl Iterator<Item = &ValidSlice> {
        self.derived.iter().chain(&self.notarized)
    }
}

impl Chain {
    /// The newest final slice of the block after [`Self::ordered`].
    pub fn final_slice(&self) -> Option<&FinalSlice> {
        self.slices.last_final.as_ref()
    }

    /// The header of the newest block or slice that is final.
    pub fn last_final(&self) -> Option<&Header> {
        self.final_slice().map(|last| last.slice.header()).or(self.ordered())
    }

    pub fn slices(&self) -> impl Iterator<Item = &ValidSlice> {
        self.slices.all()
    }

    pub fn slice(&self, hash: Hash) -> Option<&ValidSlice> {
        self.slices().find(|valid| valid.slice.hash() == hash)
    }

    /// The block or slice with this hash.
    pub fn valid(&self, hash: Hash) -> Option<Valid> {
        let whole = self.get(hash).map(|entry| Valid::Whole(entry.valid.clone()));
        whole.or_else(|| self.slice(hash).cloned().map(Valid::Slice))
    }

    pub fn proposed(&self, hash: Hash) -> Option<Proposed> {
        self.valid(hash).map(|valid| valid.proposed())
    }

    /// Whether the tree has this block or slice as notarized.
    pub fn is_notarized(&self, hash: Hash) -> bool {
        self.get(hash).is_some_and(|entry| entry.is_notarized)
            || self.slices.notarized.iter().any(|valid| valid.slice.hash() == hash)
    }

    /// Of every such block and slice.
    pub fn notarized_headers(&self) -> impl Iterator<Item = &Header> {
        let blocks = self.entries().filter(|entry| entry.is_notarized).map(|entry| entry.header());
        blocks.chain(self.slices.notarized.iter().map(|valid| valid.slice.header()))
    }

    /// A notarized slice that waits only for the block before it to be committed.
    pub fn slice_awaiting_proof(&self) -> Option<&Header> {
        let top = self.ordered().filter(|_| self.is_current())?.height;
        let mut headers = self.slices.notarized.iter().map(|valid| valid.slice.header());
        headers.find(|header| header.height > top.next())
    }

    /// For a cut whose view follows that of the block or slice `last`.
    pub fn stem(&self, last: Hash) -> Option<Stem> {
        let open = self.slice(last).cloned();
        let parent = open.as_ref().map_or(last, |open| open.slice.header().parent);
        Some(Stem { parent: self.get(parent)?.valid.block.clone(), open })
    }

    /// The reserve that judges what a cut adds to `stem`.
    pub fn reserve_after(&self, stem: &Stem) -> Option<Reserve> {
        let reserve = self.reserve(stem.parent.hash())?;
        Some(reserve.after(stem.open.as_ref().map(|open| &open.summary)))
    }

    /// Whether `parent` is the last committed block, by a finalization of its own, which a current node has on
    /// disk. No slice of its child gets a vote to finalize before that, so no slice is ever needed to prove a block.
    pub fn is_proved(&self, parent: Hash) -> bool {
        self.committed.back().is_some_and(|last| {
            last.valid.block.hash() == parent
                && last.finality.as_ref().is_none_or(|proof| proof.descendants.is_empty())
        })
    }
}

impl ValidSlice {
    /// Takes a slice that a quorum has voted for, without judging it again. Only what it adds to the longest
    /// of the `known` slices is summarized.
    pub fn notarized(slice: Arc<Slice>, known: &[ValidSlice]) -> Self {
        let prefixes = known.iter().filter(|it| it.slice.is_prefix_of(slice.compact()));
        let earlier = prefixes.max_by_key(|it| it.slice.batches().len());
        let skipped = earlier.map_or(0, |it| it.slice.batches().len());
        let added = slice.batches()[skipped..].iter().flat_map(|batch| batch.transfers());
        let added = Vec::from_iter(added.map(|signed| &signed.transfer));
        let added = Summary::of(slice.height(), &added);
        let summary = match earlier {
            Some(earlier) => earlier.summary.followed_by(&added),
            None => added,
        };
        Self { slice, summary: summary.into() }
    }
}

impl Valid {
    pub fn notarized(proposed: Proposed, known: &[ValidSlice]) -> Self {
        match proposed {
            Proposed::Whole(block) => Self::Whole(ValidBlock::notarized(block)),
            Proposed::Slice(slice) => Self::Slice(ValidSlice::notarized(slice, known)),
        }
    }

    pub fn proposed(&self) -> Proposed {
        match self {
            Self::Whole(valid) => Proposed::Whole(valid.block.clone()),
            Self::Slice(valid) => Proposed::Slice(valid.slice.clone()),
        }
    }

    pub fn into_whole(self) -> Option<ValidBlock> {
        if let Self::Whole(valid) = self { Some(valid) } else { None }
    }

    /// What puts it in the tree.
    pub fn insertion(self) -> Event {
        match self {
            Self::Whole(valid) => Event::Insert(valid, None),
            Self::Slice(valid) => Event::InsertSlice(valid),
        }
    }
}

impl Stem {
    /// What the last view made: the slice if there is one, and otherwise the parent.
    pub fn last(&self) -> Proposed {
        match &self.open {
            Some(open) => Proposed::Slice(open.slice.clone()),
            None => Proposed::Whole(self.parent.clone()),
        }
    }

    /// What the next block holds already.
    pub fn begun(&self) -> Option<&Prefix> {
        self.open.as_ref().map(|open| &**open.slice)
    }

    /// The batches of that, each with its lane.
    pub fn batches(&self) -> impl Iterator<Item = (u16, &Arc<Batch>)> {
        self.begun().into_iter().flat_map(Prefix::parts).map(|(entry, batch)| (entry.lane, batch))
    }

    pub fn weight(&self) -> u64 {
        self.begun().map_or(0, Prefix::weight)
    }
}

impl From<Arc<Block>> for Stem {
    fn from(parent: Arc<Block>) -> Self {
        Self { parent, open: None }
    }
}
