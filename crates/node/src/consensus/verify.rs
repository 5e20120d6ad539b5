//! A voter's verdict on a proposal.
//!
//! *Invalid* is only for what every honest node would say at any time. Missing data, an unexecuted
//! base and a time in the future are waited for. Where waiting does not help, or the fault may be
//! this node's own, as with a root that differs, it abstains.

use std::sync::Arc;

use foldhash::HashSet;
use rayon::prelude::*;
use tollway_ledger::{Reserve, Summary};
use tollway_protocol::{Block, Code, CompactBlock, Hash, Header, Rules};

use super::Consensus;
use crate::{
    Priority,
    chain::{Chain, Held, terms},
    lanes::Need,
    limits,
    p2p::PeerId,
};

/// Why this node does not vouch for a proposal.
#[derive(Debug, thiserror::Error)]
pub enum Objection {
    #[error("its {0} is wrong")]
    Header(&'static str),
    #[error("it has a transfer that no block may have: {0}")]
    Transfer(Code),
    #[error("it carries a root that this node did not compute")]
    Root,
    #[error("this node's own copy of a key or a balance is damaged")]
    Damaged,
    #[error("no peer supplied it in time")]
    Withheld,
    #[error("its time will not come, by this node's clock, before the view ends")]
    Early,
    #[error("this node is not current, or the chain has moved on")]
    Stale,
}

impl Objection {
    pub fn is_invalid(&self) -> bool {
        matches!(self, Self::Header(_) | Self::Transfer(_))
    }
}

impl Consensus {
    pub(super) async fn verify(
        &self,
        view: u64,
        leader: Option<PeerId>,
        parent: Hash,
        hash: Hash,
    ) -> Result<(), Objection> {
        let (rules, need) = (*self.network.rules(), Need::Proposal { leader });
        self.executor.read(Chain::is_current).then_some(()).ok_or(Objection::Stale)?;
        let started = self.host.clock();
        let compact = self.retry(|| self.lanes.compact(hash, need));
        let compact = self.host.timeout(limits::PROPOSAL_WAIT, compact).await;
        let compact = compact.ok_or(Objection::Withheld)?;
        check_compact(&rules, view, &self.adopt(parent).await.block, &compact)?;
        let header = compact.header.clone();
        self.metrics.stages.observe("proposal_arrives", self.host.now().since(header.time));
        let early_by = || header.time.since(self.host.now().plus(rules.clock_tolerance()));
        if early_by() > rules.block_interval() + limits::LEADER_GRACE + limits::VOTING_GRACE {
            return Err(Objection::Early);
        }

        // For as long as the view lasts: liars can make an honest leader's batches slow to get.
        let block = self.retry(|| self.lanes.assemble(compact.clone(), need)).await;
        self.metrics.stages.observe("assemble", self.host.since(started));

        let started = self.host.clock();
        let reserve = self.executor.find(|chain| chain.reserve(parent)).await;
        self.metrics.stages.observe("await_base", self.host.since(started));
        if rules.k > 0 && header.carried != *reserve.base().summary() {
            return Err(Objection::Root);
        }

        let started = self.host.clock();
        let (consensus, judged) = (self.clone(), block.clone());
        // Dropped with this future when the view ends, which stops the checking of signatures.
        let in_view = Arc::new(());
        let view_lasts = Arc::downgrade(&in_view);
        let judge = move || consensus.judge(&reserve, &judged, || view_lasts.strong_count() > 0);
        let summary = self.host.compute(Priority::Vote, judge).await?;
        self.metrics.stages.observe("judge", self.host.since(started));

        self.host.sleep(early_by()).await;
        self.hold(Held::new(block, summary)).ok_or(Objection::Stale)?;
        // Looked up afresh: if the node has been repaired meanwhile, so has this state.
        let computed = self.executor.find(|chain| {
            let state = chain.state_at(hash, header.carried.height)?;
            chain.is_current().then(|| *state.summary())
        });
        (computed.await == header.carried).then_some(()).ok_or(Objection::Root)
    }

    fn judge(
        &self,
        reserve: &Reserve,
        block: &Arc<Block>,
        is_wanted: impl Fn() -> bool + Sync,
    ) -> Result<Summary, Objection> {
        let terms = terms(block);
        let admission = reserve.admit(block.header().time, &terms);
        match admission.refused.first() {
            Some((_, Code::NotReady)) => return Err(Objection::Stale),
            Some(&(index, code)) => {
                if let Err(damage) = reserve.base().prove(terms[index].from) {
                    self.executor.change(|chain| chain.diverge(damage.to_string()));
                    return Err(Objection::Damaged);
                }
                return Err(Objection::Transfer(code));
            }
            None => {}
        }
        let parts = block.parts().zip(self.lanes.checked_below(block));
        let parts = parts.filter(|&(_, checked_below)| checked_below < u32::MAX);
        let unchecked = parts.flat_map(|((entry, batch), checked_below)| {
            entry.kept(batch).filter(move |signed| signed.transfer.from.0 >= checked_below)
        });
        let unchecked: Vec<_> = unchecked.collect();
        unchecked.par_chunks(limits::CHECK_TOGETHER_TRANSFERS).try_for_each(|chunk| {
            is_wanted().then_some(()).ok_or(Objection::Stale)?;
            match self.executor.are_signed(&self.network, reserve.base(), chunk.iter().copied()) {
                Ok(true) => Ok(()),
                Ok(false) => Err(Objection::Transfer(Code::BadSignature)),
                Err(_) => Err(Objection::Damaged),
            }
        })?;
        Ok(admission.summary)
    }

    async fn retry<T, Attempt: Future<Output = Option<T>>>(
        &self,
        attempt: impl Fn() -> Attempt,
    ) -> T {
        loop {
            if let Some(found) = attempt().await {
                return found;
            }
            self.host.sleep(limits::FETCH_RETRY).await;
        }
    }
}

/// All that can be said of a block from its outline and its parent.
fn check_compact(
    rules: &Rules,
    view: u64,
    parent: &Block,
    compact: &CompactBlock,
) -> Result<(), Objection> {
    let Header { height, time, carried, .. } = compact.header;
    let batches: HashSet<Hash> = compact.entries.iter().map(|entry| entry.batch).collect();
    let checks = [
        ("view", compact.header.view == view),
        ("parent", compact.header.parent == parent.hash()),
        ("height", height == parent.height().next()),
        ("time", time >= parent.header().time.plus(rules.block_interval())),
        ("carried height", carried.height == rules.carried_height(height)),
        ("size or numbering", compact.is_well_formed(rules)),
        ("list of batches", batches.len() == compact.entries.len()),
        ("share of omissions", compact.is_paid_for()),
    ];
    match checks.into_iter().find(|(_, holds)| !holds) {
        Some((field, _)) => Err(Objection::Header(field)),
        None => Ok(()),
    }
}
