//! Fetches the blocks that the log should have and lacks, after a snapshot or damage on disk.
//!
//! A header is stored once its child or a finalization proves it, and a block once it matches a stored
//! header. The log is the only record of progress, so a restart loses none. The fetcher sets the pace.

use std::sync::Arc;

use futures::{StreamExt, future::join_all, stream};
use tokio::sync::Semaphore;
use tollway_core::{
    chain::{Chain, ancestry::Ancestry},
    history::Run,
};
use tollway_history::{Reader, groups};
use tollway_p2p::Urgency;
use tollway_protocol::Height;

use super::{BlockSource, Retention};
use crate::limits;

pub struct Backfill {
    pub source: BlockSource,
    pub retention: Retention,
    pub history: Arc<Reader>,
}

impl Backfill {
    /// It never gives a gap up, since a node that has the blocks may come back at any time.
    pub async fn run(self) {
        let host = &self.source.host;
        let mut was_whole = true;
        loop {
            self.source.chain.until(Chain::is_current).await;
            let gaps = self.retention.gaps();
            match (std::mem::replace(&mut was_whole, gaps.is_empty()), gaps.first()) {
                (true, Some(lowest)) => tracing::warn!(
                    from = %lowest.start(),
                    blocks = self.retention.missing_blocks(),
                    "history has a gap: fetching it from peers"
                ),
                (false, None) => tracing::info!("history has no gap any more"),
                _ => {}
            }
            self.fill(&self.wanted()).await;
            host.sleep(limits::BACKFILL_PAUSE).await;
        }
    }

    fn wanted(&self) -> Vec<Run> {
        self.retention.wanted(&self.history.poll.census.get(), self.history.thresholds())
    }

    /// Tries once to fill the gaps.
    async fn fill(&self, gaps: &[Run]) {
        let census = &self.history.poll.census.get();
        let runs = census.runs_to_fetch(gaps, || self.source.host.random());
        let memory = &Semaphore::new(limits::READ_AHEAD_TRANSFERS);
        let fill = |run: Run| async move {
            self.fill_from_logs(&run, memory).await;
            if census.at(*run.end()).with_shares + census.at(*run.start()).with_shares > 0 {
                self.fill_from_shares(&run).await;
            }
        };
        stream::iter(runs).for_each_concurrent(limits::FILLS_AT_ONCE, fill).await;
    }

    async fn fill_from_logs(&self, run: &Run, memory: &Semaphore) {
        self.fetch_headers(run).await;
        self.fetch_blocks(run, memory).await;
        while self.fetch_shared_headers(run).await.is_some() {
            self.fetch_blocks(run, memory).await;
        }
    }

    /// Decodes the unexpired blocks that the run still lacks, from the bottom up. Stops at a failure.
    async fn fill_from_shares(&self, run: &Run) -> Option<()> {
        let Reader { store, lineage, .. } = &*self.history;
        let mut next = self.retention.first_wanted();
        loop {
            next = next.max(self.retention.first_unexpired().unwrap_or_default());
            let (first, last) = overlap(run, &store.gaps(next))?.into_inner();
            let headers = lineage
                .headers(first..=last.min(first.plus(limits::FETCH_HEADERS_MAX.into())))
                .await;
            let group = groups(&headers).next()?;
            let heights = first..=group.last()?.height;
            let mut proofs = self.history.finalizations(&heights, Urgency::History).await?;
            let blocks = self.history.decode_blocks(group).await?;
            lineage
                .stop_if_mixed(&Vec::from_iter(group.iter().rev().map(|it| (it.clone(), ()))))
                .await;
            for header in group {
                store.commit(header, proofs.remove(&header.height)).await;
            }
            join_all(blocks.into_iter().map(|block| store.put(block))).await;
            next = heights.end().next();
        }
    }

    /// Goes down from the top of the run, since a child proves its parent. Stops at a failure.
    async fn fetch_headers(&self, run: &Run) {
        let mut top = *run.end();
        while let Some(lowest) = self.fetch_next_headers(run, top).await {
            top = lowest.minus(1);
        }
    }

    /// Stores some of the highest headers up to `top` that the run lacks, and tells how far down they go.
    async fn fetch_next_headers(&self, run: &Run, top: Height) -> Option<Height> {
        let BlockSource { store, conflicts, .. } = &self.source;
        let floor = self.retention.first_wanted().max(*run.start());
        let top = store.highest_without_header(floor..=top)?;
        let ancestry = match store.header(top.next()).await {
            Some((child, _)) => self.source.ancestors(&child).await.ok()?,
            None => self.source.finalized_headers(top).await?,
        };
        conflicts.lineage.stop_if_mixed(&ancestry).await;
        conflicts.fits_own_chain(&ancestry).await.then_some(())?;
        let lowest = ancestry.last()?.0.height;
        self.store_headers(ancestry, floor).await;
        Some(lowest)
    }

    /// Stores the headers of some of the lowest blocks that the run lacks, if those are from before a
    /// choice of chains. Their holder may be on the other chain, and then nobody knows where in its
    /// run the two part. So this goes up, for as long as they agree.
    async fn fetch_shared_headers(&self, run: &Run) -> Option<()> {
        let BlockSource { store, conflicts, .. } = &self.source;
        let chosen = conflicts.operators_choice?.height;
        let lacking = overlap(&(*run.start()..=chosen.min(*run.end())), &self.wanted())?;
        let lowest = *lacking.start();
        if store.header(lowest).await.is_some() {
            return None;
        }
        let top = lowest.plus(u64::from(limits::FETCH_HEADERS_MAX) - 1).min(*lacking.end());
        let ancestry = self.source.headers_in_lineage(lowest, top).await?;
        conflicts.lineage.stop_if_mixed(&ancestry).await;
        self.store_headers(ancestry, lowest).await;
        Some(())
    }

    async fn store_headers(&self, ancestry: Ancestry, floor: Height) {
        let store = &self.source.store;
        for (header, finalization) in ancestry {
            if header.height >= floor && store.header(header.height).await.is_none() {
                store.commit(&header, finalization).await;
            }
        }
    }

    /// Goes up from the bottom of the run, since peers prune from there. Stops at a failure.
    async fn fetch_blocks(&self, run: &Run, memory: &Semaphore) {
        let BlockSource { store, fetcher, .. } = &self.source;
        let fetch = async |height| {
            let (header, _) = store.header(height).await?;
            let part_max = limits::READ_AHEAD_TRANSFERS / limits::CATCH_UP_BLOCKS_AHEAD;
            let _room = memory.acquire_many(header.transfers.min(part_max as u32)).await;
            let block = fetcher.block(&header, Urgency::History).await?;
            store.put(block).await;
            Some(())
        };
        let floor = self.retention.first_wanted().max(*run.start());
        let heights = store.awaiting_blocks(floor..=*run.end());
        let mut fetched = stream::iter(heights).map(fetch).buffered(limits::READ_AHEAD_BLOCKS);
        while let Some(Some(())) = fetched.next().await {}
    }
}

/// The part of `gap` in the first of the runs that has any.
fn overlap(gap: &Run, runs: &[Run]) -> Option<Run> {
    let part = |run: &Run| *gap.start().max(run.start())..=*gap.end().min(run.end());
    runs.iter().map(part).find(|part| !part.is_empty())
}

#[cfg(test)]
mod tests {
    use std::{future::ready, num::NonZeroU8, time::Duration};

    use bytes::Bytes;
    use tollway_core::{chain::ValidBlock, history::Claim, sync::Choice};
    use tollway_history::testing::no_shelves;
    use tollway_host::{disk::partition, testing::Testbed};
    use tollway_p2p::{
        PeerId, Peers, Request, Response,
        testing::{ScriptedPeers, ancestors_in},
    };
    use tollway_protocol::{Header, ValidatorSecret};
    use tollway_store::testing::store_with;

    use super::*;
    use crate::{
        Setup,
        executor::Executor,
        lanes::{Fetcher, Lanes},
        metrics::Metrics,
        misbehaviour::Recorder,
        sync::Conflicts,
        testing::empty_chain,
    };

    /// Of a node that has these blocks, and has to keep all.
    async fn backfill(bed: &Testbed, blocks: &[Header], peers: Peers) -> Backfill {
        backfill_after(None, bed, blocks, peers).await
    }

    async fn backfill_after(
        choice: Option<Choice>,
        bed: &Testbed,
        blocks: &[Header],
        peers: Peers,
    ) -> Backfill {
        let (host, spec, store) =
            (bed.host.clone(), bed.spec.clone(), store_with(bed, blocks).await);
        let (chain, metrics) = (empty_chain(bed), Metrics::new(&host));
        let executor = Executor::start(host.clone(), metrics.clone(), chain.clone(), peers.clone());
        let recorder = Recorder::start(bed.context(), host.clone(), spec.clone(), metrics.clone());
        let lanes = Lanes::start(
            host.clone(),
            spec.clone(),
            peers.clone(),
            store.clone(),
            executor,
            metrics,
            recorder,
        );
        let folder = |name| partition(bed.context(), name);
        let conflicts =
            Conflicts::start(folder, &host, &spec, &peers, &store, &chain, choice).await;
        let setup = Setup {
            epochs: Default::default(),
            spec: spec.clone(),
            secret: ValidatorSecret::from_seed([0; 32]),
            genesis_keys: Bytes::from(vec![0; 32]).into(),
            genesis_balances: Bytes::new(),
            genesis_profiles: Bytes::new(),
            retention: None,
            shares: None,
            segment_heights: 1024,
            room_wanted_bytes: Box::new(|| 0),
            first_height: Height(1),
            snapshot_interval: 1,
            may_begin: false,
            last_vote: Default::default(),
            choice,
        };
        let shelves = no_shelves(bed).await;
        let retention = Retention::new(store.clone(), None, &setup);
        let history = Reader::new(&host, &spec, &peers, &store, &conflicts.lineage, shelves);
        let fetcher = Fetcher::new(&lanes);
        let source = BlockSource { host, spec, peers, store, fetcher, chain, conflicts };
        Backfill { source, retention, history }
    }

    /// The headers come in one answer, which runs on below the gap, down to genesis.
    #[test]
    fn a_gap_is_not_closed_over_another_chains_blocks() {
        for fork in [0, 1, 16] {
            Testbed::run(4, 3, async |bed| {
                let chain = bed.headers(60, 0);
                let blocks = [&bed.headers(16, fork)[1..], &chain[52..]].concat();
                let peers = bed.peers(move |_, request| match request {
                    Request::Headers { top, .. } => {
                        let headers = chain[..=top.0 as usize].iter().rev();
                        ready(Some(Response::Headers(
                            headers.map(|it| (it.clone(), None)).collect(),
                        )))
                    }
                    _ => ready(Some(Response::Nothing)),
                });
                let (backfill, gap) =
                    (backfill(&bed, &blocks, peers).await, Height(17)..=Height(51));
                let patience = Duration::from_secs(60);
                bed.host.timeout(patience, backfill.fetch_headers(&gap)).await;
                let is_closed = backfill.source.store.header(Height(17)).await.is_some();
                let has_stopped = bed.host.timeout(patience, bed.host.failure()).await.is_some();
                assert_eq!((is_closed, has_stopped), (fork == 0, fork != 0), "fork at {fork}");
            });
        }
    }

    /// Only validator 1 has old blocks, and it is on the other chain. The rest have the chosen one's headers.
    #[test]
    fn after_a_choice_just_the_shared_blocks_are_taken_from_a_holder_of_the_other_chain() {
        for (fork, held) in [(1, 50), (2, 50), (129, 140), (140, 350), (140, 420), (140, 100)] {
            Testbed::run(4, 3, async |bed| {
                let (chain, other) = (bed.headers(400, 0), bed.headers(held, fork));
                let choice = Choice {
                    slice: None,
                    handover_view: None,
                    number: NonZeroU8::MIN,
                    height: Height(390),
                    hash: chain[390].hash(),
                };
                let prove = |header: &Header| {
                    let is_bare = header.height.0 % 16 != 1;
                    (header.clone(), (!is_bare).then(|| bed.finality(header.clone()).finalization))
                };
                let (theirs, ours): (Ancestry, _) =
                    (other[1..].iter().map(prove).collect(), chain.clone());
                let held_by_them = theirs.clone();
                let peers = bed.peers(move |peer, request| {
                    let answer = match (peer, request) {
                        (PeerId(1), Request::Holdings) => {
                            Some(holding(vec![(Height(1), Height(held as u64))]))
                        }
                        (PeerId(1), Request::Headers { top, count }) => {
                            let headers = held_by_them.get(..top.0 as usize).unwrap_or_default();
                            Some(Response::Headers(
                                headers.iter().rev().take(count.into()).cloned().collect(),
                            ))
                        }
                        (PeerId(1), Request::CompactBlock(hash, _)) => {
                            let header = other.iter().find(|header| header.hash() == hash).cloned();
                            header.map(|it| {
                                Response::CompactBlock(
                                    ValidBlock::empty(it).block.compact().clone(),
                                )
                            })
                        }
                        (PeerId(1), _) => None,
                        (_, request) => ancestors_in(&ours, &request),
                    };
                    ready(answer.or(Some(Response::Nothing)))
                });
                let backfill = backfill_after(Some(choice), &bed, &chain[400..], peers).await;
                let BlockSource { store, conflicts, .. } = &backfill.source;
                conflicts.lineage.until_refilled().await;
                backfill.history.poll.ask(Claim::default()).await;
                for _ in 0..2 {
                    backfill.fill(&backfill.retention.gaps()).await;
                }
                let shared = held.min(fork as usize - 1);
                assert_eq!(
                    backfill.retention.gaps(),
                    runs(&[(shared as u64 + 1, 399)]),
                    "fork at {fork}"
                );
                for expected in &theirs[..shared] {
                    assert_eq!(store.header(expected.0.height).await.as_ref(), Some(expected));
                }
                assert_eq!(store.header(Height(shared as u64 + 1)).await, None);
                assert!(!conflicts.is_halted());
            });
        }
    }

    #[test]
    fn a_liar_that_offers_every_gap_and_supplies_nothing_costs_a_round_only_one_failed_try() {
        Testbed::run(4, 3, async |bed| {
            let blocks = Vec::from_iter(bed.headers(40, 0).into_iter().skip(10).step_by(10));
            let offers =
                [(2, 9), (12, 19), (22, 29), (32, 39)].map(|(a, b)| (Height(a), Height(b)));
            let peers = bed.peers(move |peer, request| match (peer, request) {
                (PeerId(1), Request::Holdings) => ready(Some(holding(offers.into()))),
                (PeerId(1), _) => ready(None),
                (_, Request::Holdings) => ready(Some(holding(Vec::new()))),
                _ => ready(Some(Response::Nothing)),
            });
            let (backfill, began) = (backfill(&bed, &blocks, peers).await, bed.host.clock());
            backfill.history.poll.ask(Claim::default()).await;
            backfill.fill(&backfill.retention.gaps()).await;
            let took = bed.host.since(began);
            assert!(took < 3 * limits::FETCH_TIMEOUT, "the round took {took:?}");
        });
    }

    /// A refill has three such rounds, and tries that fail before them.
    #[test]
    fn a_round_that_brings_nothing_does_not_wait_for_a_peer_that_is_down() {
        Testbed::run(4, 3, async |bed| {
            let peers = bed.peers(|peer, request| match (peer, request) {
                (PeerId(1), _) => ready(None),
                (_, Request::Holdings) => ready(Some(holding(Vec::new()))),
                _ => ready(Some(Response::Nothing)),
            });
            let backfill = backfill(&bed, &bed.headers(10, 0)[10..], peers).await;
            bed.host.sleep(2 * limits::PEER_SILENCE).await;
            backfill.history.poll.ask(Claim::default()).await;
            let began = bed.host.clock();
            backfill.fill(&backfill.retention.gaps()).await;
            let took = bed.host.since(began);
            assert!(took < limits::FETCH_TIMEOUT, "it waited for the peer that is down");
        });
    }

    fn holding(blocks: Vec<(Height, Height)>) -> Response {
        Response::Holdings(Claim { blocks, shares: Vec::new() })
    }

    type Runs<'a> = &'a [(u64, u64)];

    fn runs(runs: Runs) -> Vec<Run> {
        runs.iter().map(|&(first, last)| Height(first)..=Height(last)).collect()
    }
}
