//! Finds blocks of another chain below a gap in this node's own, as a wrong backup leaves them.
//!
//! No hash links the two sides of a gap. But chains part only where validators start, and those keep the
//! proof of block 1, and a landmark after each start, however much they prune.

use std::ops::RangeInclusive;

use futures::future::join_all;
use tollway_core::sync::Conflict;
use tollway_protocol::{Finality, Height};

use super::Conflicts;
use crate::{
    Watch, limits,
    p2p::{PeerId, Request, Response},
};

type Run = RangeInclusive<Height>;

impl Conflicts {
    /// Stops the node if its newest blocks are of the validators' chain and older ones are not. Halting
    /// would stop the whole network for one wrong copy. The watch is set once no such blocks are found.
    pub fn refuse_mixture(&self) -> Watch<bool> {
        let mut older = self.store.runs(Height(1));
        older.pop();
        let is_one_chain = Watch::new(older.is_empty());
        if !older.is_empty() {
            let (this, is_one_chain) = (self.clone(), is_one_chain.clone());
            self.host.spawn("refuse_mixture", async move {
                for run in older {
                    this.tie(run).await;
                }
                is_one_chain.set(true);
            });
        }
        is_one_chain
    }

    /// Returns once a quorum has nothing against the run. It takes f + 1 to condemn it, since after a
    /// choice a liar can show true proofs of the other chain.
    async fn tie(&self, run: Run) {
        let (peers, spec) = (&self.peers, &self.spec);
        let validators = Vec::from_iter(peers.others().filter(|&peer| peers.is_validator(peer)));
        let needed = spec.quorum() - (spec.validators().len() - validators.len());
        while !self.is_halted() {
            let ask = async |&peer| Some((peer, self.contradicts(peer, &run).await?));
            let answers =
                Vec::from_iter(join_all(validators.iter().map(ask)).await.into_iter().flatten());
            let against = Vec::from_iter(answers.iter().filter(|(_, is_against)| *is_against));
            if against.len() <= spec.faults() && answers.len() >= needed {
                return;
            }
            if against.len() > spec.faults() && self.shares_top(against.iter().map(|it| it.0)).await
            {
                self.host.fail(format_args!(
                    "blocks {} to {} in the data folder are of another chain than its newest blocks. \
                     Move the folder aside, and restore only a backup of this chain",
                    run.start(),
                    run.end()
                ));
                return std::future::pending().await;
            }
            self.host.sleep(limits::CATCH_UP_RETRY).await;
        }
    }

    /// Whether the peer proves a block that cannot be on one chain with the run. `None` if it is silent.
    async fn contradicts(&self, peer: PeerId, run: &Run) -> Option<bool> {
        let answer = self.peers.ask(peer, Request::Proof(*run.end()), limits::COMPARISON_INTERVAL);
        let Response::Compared(theirs) = answer.await? else { return Some(false) };
        let nearest = self.store.header(theirs.header.height.clamp(*run.start(), *run.end())).await;
        let ours = Vec::from_iter(nearest.map(|(header, _)| header));
        let conflict = Conflict::find(ours, &[(theirs.header.clone(), None)]);
        Some(conflict.is_some() && self.verified(*theirs).await.is_some())
    }

    /// Otherwise the node may be wholly on another chain, and then it halts.
    async fn shares_top(&self, peers: impl Iterator<Item = PeerId>) -> bool {
        let Some(ours) = self.own_finality(Height(u64::MAX)).await else { return false };
        let is_ours = |theirs: &Finality| theirs.header == ours.header;
        join_all(peers.map(|peer| self.compare_with(peer, &ours)))
            .await
            .iter()
            .flatten()
            .any(is_ours)
    }
}
