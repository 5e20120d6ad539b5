//! Finds committed headers and blocks, on this node or on its peers, and proves them.

use std::{collections::BTreeMap, sync::Arc};

use commonware_consensus::Viewable;
use commonware_macros::select;
use futures::future::Either;
use tokio::sync::oneshot;
use tollway_core::chain::{
    Valid, ValidBlock, ValidSlice,
    ancestry::{Ancestry, Anchor, finality, proven},
};
use tollway_host::{Host, Priority};
use tollway_p2p::{Peers, Request, Response, Urgency};
use tollway_protocol::{ChainSpec, EngineFinalization, Finalization, Header, Height, Proposed};
use tollway_store::Store;

use super::{Conflicts, Finalizations};
use crate::{
    chain::ChainHandle,
    lanes::Fetcher,
    limits::{self, FETCH_HEADERS_MAX},
};

#[derive(Clone)]
pub struct BlockSource {
    pub host: Host,
    pub spec: Arc<ChainSpec>,
    pub peers: Peers,
    pub store: Store,
    pub fetcher: Fetcher,
    pub chain: ChainHandle,
    pub conflicts: Conflicts,
}

/// No peer could supply something that fits this node's chain, perhaps because all have pruned it.
pub struct Missing;

impl BlockSource {
    /// Prefetches each block that is finalized while the node has yet to commit the one before.
    pub async fn follow(self, finalized: Finalizations) {
        let mut view = 0;
        loop {
            let (next, chain) = (finalized.after(view).await, self.chain.snapshot());
            let hash = next.proposal.payload.into();
            if chain.ordered_view() < Some(view) && chain.proposed(hash).is_none() {
                self.fetcher.prefetch(next.clone());
            }
            self.fetcher.release(chain.ordered().map_or(Height::GENESIS, |header| header.height));
            view = next.view().get();
        }
    }

    /// Asks for the finalization that a notarized slice waits for, since the engine sends each only once. Without
    /// it this validator could not follow those that have it into the next view.
    pub async fn fetch_awaited_proofs(self, finalized: Finalizations) {
        loop {
            let slice = self.chain.find(|chain| chain.slice_awaiting_proof().cloned()).await;
            let interval = self.chain.epoch().rules().block_interval();
            let has_come = self.chain.until(|chain| chain.slice_awaiting_proof() != Some(&slice));
            if self.host.timeout(interval / 2, has_come).await.is_none()
                && finalized.of(slice.parent).is_none()
                && let Ok(parent) = self.parent_of_slice(&slice, None).await
                && let Ok(proof) = finality(&parent).decode_finalization(&self.spec)
            {
                finalized.learn(&proof);
            }
        }
    }

    /// The header that `target` finalizes.
    pub async fn top(
        &self,
        target: &EngineFinalization,
        urgency: Urgency,
    ) -> Result<Ancestry, Missing> {
        let hash = target.proposal.payload.into();
        let compact = self.fetcher.compact(hash, urgency);
        let ancestry = vec![(compact.await.ok_or(Missing)?.header, Some(target.into()))];
        self.conflicts.fits_own_chain(&ancestry).await.then_some(ancestry).ok_or(Missing)
    }

    /// Gets a committed block and saves it. It starts at once, so that several can be on their way.
    /// Dropping the future ends the download.
    pub fn save(
        &self,
        header: &Header,
        urgency: Urgency,
    ) -> impl Future<Output = Option<ValidBlock>> + use<> {
        let (store, conflicts, header) =
            (self.store.clone(), self.conflicts.clone(), header.clone());
        let save = async move |valid: ValidBlock| {
            if !conflicts.keeps_open_slice(valid.block.compact()) {
                return None;
            }
            store.put(valid.block.clone()).await;
            Some(valid)
        };
        if let Some(entry) = self.chain.snapshot().get(header.hash()) {
            let valid = entry.valid.clone();
            return Either::Left(async move { save(valid).await });
        }
        let (host, fetcher, (mut done, saved)) =
            (self.host.clone(), self.fetcher.clone(), oneshot::channel());
        self.host.spawn("save_block", async move {
            let block = select! {
                () = done.closed() => None,
                block = fetcher.block(&header, urgency) => block,
            };
            let Some(block) = block else { return };
            let valid = host.compute_on_all_cores(|| ValidBlock::notarized(block)).await;
            let _ = done.send(save(valid).await);
        });
        Either::Right(async { saved.await.ok().flatten() })
    }

    /// The same for a final slice.
    pub async fn save_slice(&self, header: &Header, urgency: Urgency) -> Option<ValidSlice> {
        let valid = match self.chain.snapshot().valid(header.hash()) {
            Some(valid) => valid,
            None => {
                let compact = self.fetcher.compact(header.hash(), urgency).await?;
                self.fetcher.notarized(compact, urgency).await?
            }
        };
        let Valid::Slice(valid) = valid else { return None };
        if !self.conflicts.keeps_open_slice(valid.slice.compact()) {
            return None;
        }
        self.store.put_proposed(Proposed::Slice(valid.slice.clone())).await;
        Some(valid)
    }

    /// The block that a slice follows, with its own finalization, which may be `known`. Whoever has saved the
    /// slice for a vote to finalize has that on disk.
    pub async fn parent_of_slice(
        &self,
        slice: &Header,
        known: Option<Finalization>,
    ) -> Result<Ancestry, Missing> {
        let (height, urgency) = (slice.height.minus(1), self.urgency_below(slice.height));
        let is_parent = |(header, own): &(Header, Option<Finalization>)| {
            header.hash() == slice.parent && own.is_some()
        };
        let parent = match (self.store.header(height).await.filter(is_parent), known) {
            (Some(stored), _) => Some(stored),
            (None, Some(known)) => {
                let compact = self.fetcher.compact(slice.parent, urgency).await;
                compact.map(|compact| (compact.header, Some(known)))
            }
            (None, None)
                if let Some(prefetched) =
                    self.fetcher.prefetched_header(slice.parent, urgency).await =>
            {
                Some(prefetched)
            }
            (None, None) => {
                let headers =
                    self.fetch_headers(height, 1, Anchor::Finalized(height..=height)).await;
                headers.and_then(|headers| headers.into_iter().next()).filter(is_parent)
            }
        };
        let ancestry = vec![parent.ok_or(Missing)?];
        self.conflicts.fits_own_chain(&ancestry).await.then_some(ancestry).ok_or(Missing)
    }

    /// How urgently the committed block at `top` and its ancestors are needed. A current node that
    /// lacks only the last few is not catching up: its clients wait for them.
    pub fn urgency_below(&self, top: Height) -> Urgency {
        let chain = self.chain.snapshot();
        let lacking = chain.ordered().map(|ordered| top.above(ordered.height) as usize);
        match lacking {
            Some(0) => Urgency::History,
            Some(..=limits::CATCH_UP_BLOCKS_AHEAD) if chain.is_current() => Urgency::Recent,
            _ => Urgency::CatchUp,
        }
    }

    /// Some ancestors of a committed block, from its parent down.
    ///
    /// A block commits with its descendant, so after a crash it may be on a quorum's disks with
    /// none of them knowing it as committed. It can then be found only by its hash.
    pub async fn ancestors(&self, child: &Header) -> Result<Ancestry, Missing> {
        let height = child.height.minus(1);
        let stored = self.store.header(height).await;
        if let Some(parent) = stored.filter(|(header, _)| header.hash() == child.parent) {
            return Ok(vec![parent]);
        }
        let urgency = self.urgency_below(child.height);
        if let Some(parent) = self.fetcher.prefetched_header(child.parent, urgency).await {
            return Ok(vec![parent]);
        }
        if let Some(parent) = self.fetcher.own_compact(child.parent).await {
            return Ok(vec![(parent.header, None)]);
        }
        if let Some(committed) =
            self.fetch_headers(height, FETCH_HEADERS_MAX, Anchor::Hash(child.parent)).await
        {
            return Ok(committed);
        }
        let parent = self.fetcher.compact(child.parent, urgency).await;
        Ok(vec![(parent.ok_or(Missing)?.header, None)])
    }

    /// Some committed headers at or below `top`, for when no child is known to prove them.
    pub async fn finalized_headers(&self, top: Height) -> Option<Ancestry> {
        let lowest = top.minus(FETCH_HEADERS_MAX.into());
        let ancestry =
            self.fetch_headers(top, FETCH_HEADERS_MAX, Anchor::Finalized(lowest..=top)).await?;
        let (finalized, _) = &ancestry[0];
        let is_ours = self.conflicts.trusts(finalized.view, finalized.hash())
            || self.conflicts.lineage.header(finalized.height).await.as_ref() == Some(finalized);
        is_ours.then_some(ancestry)
    }

    /// A peer's headers down to `lowest`, from `top` or from where its chain leaves this node's. The
    /// lineage has them too, but not the finalizations that their blocks' certificates need.
    pub async fn headers_in_lineage(&self, lowest: Height, top: Height) -> Option<Ancestry> {
        let mut ours = BTreeMap::new();
        for height in (lowest.0..=top.0).map(Height) {
            ours.insert(height, self.conflicts.lineage.header(height).await?);
        }
        let count = ours.len() as u16;
        let accept = async |response| {
            let Response::Headers(mut headers) = response else { return None };
            headers.truncate(count.into());
            headers.retain(|(header, _)| ours.get(&header.height) == Some(header));
            headers.last().filter(|(header, _)| header.height == lowest)?;
            let (spec, anchor) = (self.spec.clone(), Anchor::Hash(headers[0].0.hash()));
            self.host.compute(Priority::Intake, move || proven(&spec, anchor, headers)).await
        };
        self.peers.fetch(Urgency::History, || Request::Headers { top, count }, accept).await
    }

    async fn fetch_headers(&self, top: Height, count: u16, anchor: Anchor) -> Option<Ancestry> {
        let accept = async |response| {
            let Response::Headers(mut headers) = response else { return None };
            headers.truncate(count.into());
            let (spec, anchor) = (self.spec.clone(), anchor.clone());
            self.host.compute(Priority::Intake, move || proven(&spec, anchor, headers)).await
        };
        let request = || Request::Headers { top, count };
        self.peers.fetch(self.urgency_below(top.next()), request, accept).await
    }
}

#[cfg(test)]
mod tests {
    use tollway_host::testing::Testbed;

    use super::*;

    #[test]
    fn headers_are_taken_only_as_far_as_a_known_hash_or_a_finalization_proves_them() {
        Testbed::run(4, 3, async |testbed| {
            let child = |parent: &Header| {
                let (height, view) = (parent.height.next(), parent.view + 3);
                Some(Header { height, view, parent: parent.hash(), ..parent.clone() })
            };
            let genesis = testbed.spec.genesis_header();
            let chain: Vec<_> = std::iter::successors(Some(genesis), child).take(4).collect();
            let bare = |height: usize| (chain[height].clone(), None);
            let signed = |height: usize, over: usize| {
                (chain[height].clone(), Some(testbed.finality(chain[over].clone()).finalization))
            };
            let known = Some(chain[3].hash());
            let cases = [
                (3, known, vec![bare(3), bare(2)], Some(vec![3, 2])),
                (3, known, vec![bare(2), bare(1)], None),
                (3, known, vec![bare(3), signed(2, 1)], None),
                (3, known, vec![], None),
                (3, None, vec![bare(3), signed(2, 2), bare(1)], Some(vec![2, 1])),
                (3, None, vec![bare(3), bare(2)], None),
                (3, None, vec![signed(3, 2), bare(2)], None),
                (3, None, vec![signed(3, 3), bare(1)], None),
                (2, None, vec![signed(3, 3), bare(2)], None),
                (900, None, vec![signed(3, 3), bare(2)], None),
            ];
            for (number, (top, hash, headers, expected)) in cases.into_iter().enumerate() {
                let near_top = Anchor::Finalized(Height(top).minus(128)..=Height(top));
                let taken = proven(&testbed.spec, hash.map_or(near_top, Anchor::Hash), headers);
                let heights = taken.map(|all| all.iter().map(|(it, _)| it.height.0).collect());
                assert_eq!(heights, expected, "case {number}");
            }
        });
    }
}
