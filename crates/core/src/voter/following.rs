//! When a validator may *follow*: cast a vote on the strength of a majority's work, and not wait for its own.
//!
//! A quorum is needed only so that no two blocks win. Fewer validators can show that a block is valid and
//! stored. With f validators out every quorum needs the slowest honest one, so each vote has two ways:
//!
//! | Vote | By its own work | By following |
//! |---|---|---|
//! | *Notarize* | It has derived the block | A majority have voted to notarize it |
//! | *Finalize* | It has the notarized block on disk | A majority have said that they have it on disk |
//!
//! The first honest validator to follow heard only liars and validators that had done the work. A majority
//! is f + ⌊(f + 1) / 2⌋ + 1 or more, so the block outlasts f liars and as many lost disks as history does.
//!
//! A validator never leaves the root to others. It follows only while it is current, and holds the state
//! that the block's header carries. So execution throttles the chain whether or not anyone follows.

use std::collections::{BTreeMap, BTreeSet};

use tollway_protocol::{Epoch, Hash, Header, Timestamp, ValidatorIndex, decode, encode};

use super::{Proposal, hindrance::BLOCKS_BEHIND_MAX};
use crate::{
    chain::Chain,
    term::{Term, is_near},
};

/// The fewest of so many validators that are over half of them.
pub fn majority(validators: usize) -> usize {
    validators / 2 + 1
}

/// Whether a majority is less than a quorum, which it is among five or more. Otherwise following gains nothing.
pub fn can_follow(epoch: &Epoch) -> bool {
    majority(epoch.validators().len()) < epoch.quorum()
}

/// A validator's word that it has this block on disk, with its uncommitted ancestors and their changes. Of a
/// slice it says that the parent's proof is there too.
///
/// It is not signed. The header needs no proof, since votes name its hash.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Saved(pub Header);

impl Saved {
    /// It travels among the cuts, and has this where they have their views. Release 0.3.0 ignores it there.
    const PREFIX: [u8; 8] = u64::MAX.to_le_bytes();

    pub fn to_bytes(&self) -> Vec<u8> {
        [&Self::PREFIX[..], &encode(&self.0)].concat()
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        decode(bytes.strip_prefix(&Self::PREFIX)?).ok().map(Self)
    }
}

/// Who has voted for, and who has saved, the blocks of recent views.
///
/// Give it only what came on its sender's own connection. A liar then counts once at most, so no signature
/// needs checking.
#[derive(Clone, Debug)]
pub struct Support {
    majority: usize,
    /// What is said of a view further than this from the validator's own is dropped.
    views_away_max: u64,
    by_view: BTreeMap<u64, ViewSupport>,
}

#[derive(Clone, Debug, Default)]
struct ViewSupport {
    /// By the block, and the view of the parent that the vote gives it.
    votes: Tally<(Hash, u64)>,
    saves: Tally<Hash>,
    headers: BTreeMap<Hash, Header>,
}

/// Counts the first block that each validator names.
#[derive(Clone, Debug)]
struct Tally<Named> {
    heard: BTreeSet<ValidatorIndex>,
    by_block: BTreeMap<Named, usize>,
}

/// Taking note. `own_view` is the view that this validator is in. Each returns whether a decision may have changed.
impl Support {
    pub fn new(validators: usize, views_away_max: u64) -> Self {
        Self { majority: majority(validators), views_away_max, by_view: BTreeMap::new() }
    }

    /// Of a vote to notarize a block, with the view of its parent.
    pub fn note_vote(
        &mut self,
        voter: ValidatorIndex,
        view: u64,
        block: (Hash, u64),
        own_view: u64,
    ) -> bool {
        let majority = self.majority;
        self.near(view, own_view)
            .is_some_and(|heard| heard.votes.add(voter, block) == Some(majority))
    }

    pub fn note_saved(
        &mut self,
        saver: ValidatorIndex,
        Saved(header): Saved,
        own_view: u64,
    ) -> bool {
        let (majority, block) = (self.majority, header.hash());
        let Some(heard) = self.near(header.view, own_view) else { return false };
        let Some(savers) = heard.saves.add(saver, block) else { return false };
        heard.headers.insert(block, header);
        savers == 1 || savers == majority
    }

    fn near(&mut self, view: u64, own_view: u64) -> Option<&mut ViewSupport> {
        let is_kept = |view| is_near(view, own_view, self.views_away_max);
        self.by_view.retain(|&view, _| is_kept(view));
        is_kept(view).then(|| self.by_view.entry(view).or_default())
    }
}

/// Deciding.
impl Support {
    /// Whether to vote for a proposal that this validator has not derived.
    pub fn may_notarize(&self, chain: &Chain, proposal: Proposal, now: Timestamp) -> bool {
        let Some(header) = self.voted_for(proposal) else { return false };
        // Or else a majority of fast clocks could commit a date that stops the chain until it has come.
        let rules = chain.rules_at(header.height);
        let latest_time = now.plus(rules.clock_tolerance());
        rules.slice_time(header.time, header.slice()) <= latest_time
            && is_near_enough(chain, header)
    }

    /// The header of a block that was notarized in `view`, if this validator may vote to finalize it unsaved.
    ///
    /// After a crash it must still [bound that vote's height](crate::sync::Join::voted_height). It can if the
    /// parent is committed or in its journal, and the engine sees to that in all but a term's first view.
    pub fn may_finalize(&self, chain: &Chain, view: u64, block: Hash) -> Option<&Header> {
        let header = self.saved(view, block)?;
        let is_parent_on_record = view != Term::of(view).first_view()
            || chain.ordered().is_some_and(|ordered| ordered.hash() == header.parent);
        (is_parent_on_record && is_near_enough(chain, header)).then_some(header)
    }

    /// Whether a majority have voted to notarize this block on this parent. A leader could otherwise graft a
    /// valid block on another, for those who follow. No header names the slice that it goes on from.
    pub fn has_votes(&self, Proposal { view, block, parent_view, .. }: Proposal) -> bool {
        let heard = self.by_view.get(&view);
        heard.is_some_and(|heard| heard.votes.count((block, parent_view)) >= self.majority)
    }

    /// Whether so many have voted in this view that a quorum can leave out the slowest f / 2 of them.
    pub fn had_votes_to_spare(&self, view: u64, epoch: &Epoch) -> bool {
        let voters = self.by_view.get(&view).map_or(0, |heard| heard.votes.heard.len());
        voters >= epoch.quorum() + epoch.faults().div_ceil(2)
    }

    /// The block's header, if a majority have it on disk.
    pub fn saved(&self, view: u64, block: Hash) -> Option<&Header> {
        let heard = self.by_view.get(&view)?;
        heard.headers.get(&block).filter(|_| heard.saves.count(block) >= self.majority)
    }

    /// The block's header, if anyone has sent it.
    pub fn header(&self, view: u64, block: Hash) -> Option<&Header> {
        self.by_view.get(&view)?.headers.get(&block)
    }

    fn voted_for(&self, proposal: Proposal) -> Option<&Header> {
        self.header(proposal.view, proposal.block).filter(|_| self.has_votes(proposal))
    }
}

impl<Named> Default for Tally<Named> {
    fn default() -> Self {
        Self { heard: BTreeSet::new(), by_block: BTreeMap::new() }
    }
}

impl<Named: Ord> Tally<Named> {
    /// How many have now named the block. `None` if this validator has named one before.
    fn add(&mut self, validator: ValidatorIndex, block: Named) -> Option<usize> {
        if !self.heard.insert(validator) {
            return None;
        }
        let count = self.by_block.entry(block).or_default();
        *count += 1;
        Some(*count)
    }

    fn count(&self, block: Named) -> usize {
        self.by_block.get(&block).copied().unwrap_or(0)
    }
}

/// Whether this validator may follow at all. With a large k it could hold the state, and yet be so far behind
/// that its status says that it is not voting.
fn is_near_enough(chain: &Chain, header: &Header) -> bool {
    let is_level =
        chain.ordered().is_some_and(|top| header.height <= top.height.plus(BLOCKS_BEHIND_MAX));
    chain.is_current() && is_level && holds_carried_state(chain, header)
}

/// A summary has its height, and the majority have checked that this is k below the block's.
fn holds_carried_state(chain: &Chain, header: &Header) -> bool {
    let mut states = chain.entries().filter_map(|entry| entry.state.as_ref());
    states.any(|state| *state.summary() == header.carried)
}
