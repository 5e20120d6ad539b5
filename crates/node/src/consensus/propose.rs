//! A leader's turn: wait for the block's time, make a block of the batches that wait, and send it.

use std::sync::Arc;

use tollway_core::proposer::{Body, fill};
use tollway_ledger::{Reserve, Summary};
use tollway_protocol::{Block, CompactBlock, Entry, Hash, Header, Timestamp};

use super::Consensus;
use crate::{
    Priority,
    chain::{Chain, Held},
    lanes::{Candidates, Pooled},
    limits,
};

impl Consensus {
    /// `None` gives up the turn at once, which costs the network less than keeping it waiting.
    pub(super) async fn propose(&self, view: u64, parent: Hash) -> Option<Hash> {
        let rules = *self.network.rules();
        self.executor.read(Chain::is_current).then_some(())?;
        let parent = self.adopt(parent).await;
        let (hash, height) = (parent.block.hash(), parent.block.height().next());

        // A quorum has executed this far, or it could not have voted for the parent.
        let behind = rules.base_height(parent.block.height());
        let is_slow = |chain: &Chain| {
            chain.state_at(hash, behind).is_none()
                && chain.executed().is_none_or(|s| s.height() < behind)
        };
        if self.executor.read(is_slow) {
            self.metrics.event("turn_given_up");
            return None;
        }

        let due = parent.header().time.plus(rules.block_interval());
        self.host.sleep(due.since(self.host.now()).min(rules.block_interval())).await;
        let reserve = self.executor.find(|chain| chain.reserve(hash)).await;
        let started = self.host.clock();
        let candidates = self.lanes.candidates(view, hash, self.halvings(due)).await;

        // Slightly late counts as on time, so that small delays do not add up.
        let time =
            due.max(self.host.now().minus(rules.block_interval() / limits::LATENESS_DIVISOR));
        let (consensus, base) = (self.clone(), reserve.clone());
        let fill = move || consensus.fill(&base, time, candidates);
        let (body, summary) = self.host.compute(Priority::Vote, fill).await;

        let body = Arc::new(body);
        let own_state = match rules.k {
            0 => Some(self.executor.execute(&parent, body.clone(), |body| body.terms()).await?),
            _ => None,
        };
        let header = Header {
            height,
            view,
            parent: hash,
            time,
            transfers: body.entries.iter().map(Entry::transfers).sum(),
            entries: body.entries.len() as u32,
            entries_root: Entry::tree(&body.entries).root(),
            carried: *own_state.as_ref().unwrap_or(reserve.base()).summary(),
        };
        let compact = CompactBlock { header, entries: body.entries.clone() };
        let block = Block::new(compact, body.batches.clone()).expect("it was made of these");
        let held = Held::new(Arc::new(block), summary);
        if let Some(state) = own_state {
            held.state.get_or_init(|| state);
        }
        let held = self.hold(held).filter(|_| self.executor.read(Chain::is_current))?;
        self.lanes.announce(&held.block);
        self.metrics.stages.observe("propose", self.host.since(started));
        Some(held.block.hash())
    }

    /// Timeouts are fixed, so blocks too large for them could fail forever. The longer the chain
    /// has stood still, the smaller the block that tries to move it. Block 1 is always overdue,
    /// which costs nothing: gateways take no transfer before it.
    fn halvings(&self, due: Timestamp) -> u32 {
        let overdue = self.host.now().since(due);
        (overdue.as_millis() / limits::HALVING_AFTER.as_millis()).min(limits::HALVINGS_MAX) as u32
    }

    fn fill(&self, reserve: &Reserve, time: Timestamp, candidates: Candidates) -> (Body, Summary) {
        let is_sound = |Pooled { batch, checked_below }: &Pooled| {
            let unchecked =
                batch.transfers().iter().filter(|t| t.transfer.from.0 >= *checked_below);
            let are_signed = match *checked_below {
                u32::MAX => Ok(true),
                _ => self.executor.are_signed(&self.network, reserve.base(), unchecked),
            };
            if are_signed == Ok(false) {
                self.lanes.discard(batch.name());
            }
            are_signed == Ok(true)
        };
        fill(reserve, time, candidates, is_sound)
    }
}
