//! Whether to vote for a proposal. [`Ballot::verdict`] holds all of the rules.
//!
//! *Invalid* is only for what every honest node would say at any time. Missing data, an unexecuted
//! base and a time in the future are waited for. Where waiting does not help, or the fault may be
//! this node's own, as with a root that differs, the voter abstains.

#[cfg(test)]
mod tests;

use std::{sync::Arc, time::Duration};

use foldhash::HashSet;
use rayon::prelude::*;
use tollway_ledger::{Damaged, DamagedKey, Reserve};
use tollway_protocol::{
    Block, ChainSpec, Code, CompactBlock, Hash, Header, Rules, Timestamp,
    limits::BATCH_TRANSFERS_MAX,
};

use crate::chain::{Chain, ValidBlock, unsigned};

/// A proposal, and what this node has of it so far.
pub struct Ballot {
    pub view: u64,
    pub parent: Hash,
    /// The longest that a view lasts.
    pub view_timeout: Duration,
    pub compact: Option<CompactBlock>,
    pub block: Option<Arc<Block>>,
    pub judgement: Option<Result<ValidBlock, Objection>>,
}

pub enum Verdict {
    Valid,
    Invalid(Fault),
    Abstain(Doubt),
    /// Get this, and ask again.
    Wait(Need),
}

pub enum Need {
    /// [`Ballot::compact`].
    CompactBlock,
    /// The parent is notarized, and the tree does not know that yet.
    Parent,
    /// [`Ballot::block`].
    Batches(Box<CompactBlock>),
    /// The state that the block is admitted against, or the one whose root it carries.
    Execution,
    /// [`Ballot::judgement`], from [`judge`].
    Judgement(Reserve, Arc<Block>),
    /// The block's time is this far beyond what the clock allows.
    Time(Duration),
    /// The block has to be in the tree before it gets a vote.
    Insertion(ValidBlock),
}

/// What makes a block invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    #[error("its {0} is wrong")]
    Header(&'static str),
    #[error("it has a transfer that no block may have: {0}")]
    Transfer(Code),
}

/// What keeps this node from voting for a block that others may find valid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Doubt {
    #[error("it carries a root that this node did not compute")]
    Root,
    #[error("its time will not come, by this node's clock, before the view ends")]
    Early,
    #[error("no peer supplied it in time")]
    Withheld,
    #[error("this node is not current, or the chain has moved on")]
    Stale,
    #[error(transparent)]
    DamagedBalance(#[from] Damaged),
    #[error(transparent)]
    DamagedKey(#[from] DamagedKey),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Objection {
    #[error(transparent)]
    Invalid(#[from] Fault),
    #[error(transparent)]
    Abstain(#[from] Doubt),
}

impl Ballot {
    /// The first rule that applies decides. Each call starts from the top, so a vote rests on one
    /// state of the chain, however long the waits before it were.
    pub fn verdict(&self, chain: &Chain, now: Timestamp) -> Verdict {
        use Verdict::{Abstain, Invalid, Valid, Wait};
        if !chain.is_current() {
            return Abstain(Doubt::Stale);
        }
        let Some(compact) = &self.compact else { return Wait(Need::CompactBlock) };
        let Some(parent) = chain.get(self.parent).filter(|it| it.is_notarized) else {
            return Wait(Need::Parent);
        };
        if let Some(field) = self.wrong_field(chain.rules(), parent.header(), compact) {
            return Invalid(Fault::Header(field));
        }
        let (hash, Header { time, carried, .. }) = (compact.header.hash(), &compact.header);
        let early_by = time.since(now.plus(chain.rules().clock_tolerance()));
        if early_by > self.view_timeout {
            return Abstain(Doubt::Early);
        }
        let Some(block) = &self.block else { return Wait(Need::Batches(compact.clone().into())) };
        let Some(reserve) = chain.reserve(self.parent) else { return Wait(Need::Execution) };
        let own_state =
            [self.parent, hash].iter().find_map(|&it| chain.state_at(it, carried.height));
        // Before judging: if the states differ, so may the balances that the block is judged by.
        if own_state.is_some_and(|state| state.summary() != carried) {
            return Abstain(Doubt::Root);
        }
        match self.judgement.clone() {
            None => Wait(Need::Judgement(reserve, block.clone())),
            Some(Err(Objection::Invalid(fault))) => Invalid(fault),
            Some(Err(Objection::Abstain(doubt))) => Abstain(doubt),
            Some(Ok(_)) if !early_by.is_zero() => Wait(Need::Time(early_by)),
            Some(Ok(valid)) => match (chain.get(hash), own_state) {
                (None, _) if chain.can_extend(self.parent) => Wait(Need::Insertion(valid)),
                (None, _) => Abstain(Doubt::Stale),
                // With k = 0 a block carries its own root.
                (Some(_), None) => Wait(Need::Execution),
                (Some(_), Some(_)) => Valid,
            },
        }
    }

    /// All that can be said of a block without its batches.
    fn wrong_field(
        &self,
        rules: &Rules,
        parent: &Header,
        compact: &CompactBlock,
    ) -> Option<&'static str> {
        let CompactBlock { header, entries } = compact;
        let batches: HashSet<Hash> = entries.iter().map(|entry| entry.batch).collect();
        let checks = [
            ("view", header.view == self.view),
            ("parent", header.parent == self.parent),
            ("height", header.height == parent.height.next()),
            ("time", header.time >= parent.time.plus(rules.block_interval())),
            ("carried height", header.carried.height == rules.carried_height(header.height)),
            ("size or numbering", compact.is_well_formed(rules)),
            ("list of batches", batches.len() == entries.len()),
            ("share of omissions", compact.is_paid_for()),
        ];
        checks.into_iter().find(|(_, holds)| !holds).map(|(field, _)| field)
    }
}

/// Judges every transfer by the admission rule and its signature. This is the slow part of a vote.
///
/// For each batch, the signatures of senders numbered below `checked_below` are known to hold.
/// Checking stops once `is_wanted` says that the view is over.
pub fn judge(
    spec: &ChainSpec,
    reserve: &Reserve,
    block: Arc<Block>,
    checked_below: Vec<u32>,
    is_wanted: impl Fn() -> bool + Sync,
) -> Result<ValidBlock, Objection> {
    assert!(reserve.is_exact() && reserve.height() == block.height(), "the wrong reserve");
    assert_eq!(checked_below.len(), block.batches().len());
    let transfers = unsigned(&block);
    let admission = reserve.admit(block.header().time, &transfers);
    match admission.refused.first() {
        Some((_, Code::NotReady)) => return Err(Doubt::Stale.into()),
        Some(&(index, code)) => {
            // The leader is blamed only once this node's copy of the balance is shown to be sound.
            reserve.base().prove(transfers[index].from).map_err(Doubt::from)?;
            return Err(Fault::Transfer(code).into());
        }
        None => {}
    }
    let parts = block.parts().zip(checked_below).filter(|&(_, below)| below < u32::MAX);
    let unchecked = parts.flat_map(|((entry, batch), below)| {
        entry.kept(batch).filter(move |signed| signed.transfer.from.0 >= below)
    });
    let unchecked: Vec<_> = unchecked.collect();
    unchecked.par_chunks(BATCH_TRANSFERS_MAX).try_for_each(|chunk| {
        is_wanted().then_some(()).ok_or(Doubt::Stale)?;
        let are_signed = reserve.base().are_signed(spec, chunk.iter().copied());
        let are_signed = are_signed.map_err(Doubt::from)?;
        are_signed.then_some(()).ok_or(Objection::Invalid(Fault::Transfer(Code::BadSignature)))
    })?;
    Ok(ValidBlock { block, summary: admission.summary.into() })
}
