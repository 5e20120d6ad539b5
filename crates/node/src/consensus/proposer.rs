//! Takes a leader's turn: waits for the block's time, makes a block of the batches that wait, and
//! sends it.

use std::sync::Arc;

use tollway_core::{
    chain::{Event, ValidBlock},
    proposer::{Body, Turn, fill},
};
use tollway_ledger::{Reserve, Summary};
use tollway_protocol::{Hash, Timestamp};

use super::Voter;
use crate::{
    Priority,
    executor::Executor,
    lanes::{Candidates, Pooled},
};

#[derive(Clone)]
pub struct Proposer {
    /// A proposal is also its leader's vote.
    pub voter: Voter,
    pub executor: Executor,
}

impl Proposer {
    /// Proposes a child of the notarized `parent`. `None` gives up the turn.
    pub async fn propose(&self, view: u64, parent: Hash) -> Option<Hash> {
        let Voter { host, spec, chain, lanes, metrics, .. } = &self.voter;
        chain.snapshot().is_current().then_some(())?;
        self.voter.adopt(parent).await;
        let Some(turn) = Turn::take(&chain.snapshot(), view, parent) else {
            metrics.event("turn_given_up");
            return None;
        };
        host.sleep(turn.delay(host.now())).await;
        let reserve = chain.find(|chain| chain.reserve(parent)).await;

        let (started, base) = (host.clock(), reserve.base().clone());
        // An overdue block is made smaller, in case its size is why views are failing.
        let candidates = lanes.candidates(view, parent, turn.halvings(host.now())).await;
        let (proposer, time) = (self.clone(), turn.time(host.now()));
        let fill = move || proposer.fill(&reserve, time, candidates);
        let (body, summary) = host.compute(Priority::Vote, fill).await;

        // With k = 0 the base is the parent's state, and a block carries its own root.
        let (body, mut after) = (Arc::new(body), None);
        if spec.rules().k == 0 {
            let executed =
                self.executor.execute(base.clone(), body.clone(), |body| body.unsigned());
            after = Some(executed.await.inspect_err(|breach| chain.report_damage(breach)).ok()?);
        }
        let carried = *after.as_ref().unwrap_or(&base).summary();
        let block = Arc::new(turn.seal(time, body.entries.clone(), body.batches.clone(), carried));
        let valid = ValidBlock { block: block.clone(), summary: summary.into() };
        chain.apply(Event::Insert(valid, after)).await;

        // Proposing is a vote, so it needs what a vote does: a current node that has the block.
        let now = chain.snapshot();
        (now.is_current() && now.get(block.hash()).is_some()).then_some(())?;
        lanes.announce(&block);
        metrics.stages.observe("propose", host.since(started));
        Some(block.hash())
    }

    fn fill(&self, reserve: &Reserve, time: Timestamp, candidates: Candidates) -> (Body, Summary) {
        let Voter { spec, chain, lanes, .. } = &self.voter;
        let is_sound = |Pooled { batch, checked_below }: &Pooled| {
            let unchecked =
                batch.transfers().iter().filter(|t| t.transfer.from.0 >= *checked_below);
            let are_signed = match *checked_below {
                u32::MAX => Ok(true),
                _ => reserve.base().are_signed(spec, unchecked),
            };
            match are_signed {
                Ok(true) => {}
                Ok(false) => lanes.reject(batch.digest()),
                Err(damage) => chain.report_damaged_key(damage),
            }
            are_signed == Ok(true)
        };
        fill(reserve, time, candidates, is_sound)
    }
}
