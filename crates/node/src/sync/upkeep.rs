//! Background work on what the disk holds: saving snapshots, pruning old blocks, and fetching the
//! blocks that the node has to keep and lacks, after a snapshot or damage on disk.

use std::{ops::RangeInclusive, sync::Arc, time::Duration};

use futures::{
    StreamExt,
    future::{join, join_all},
    stream,
};
use tokio::sync::{Mutex, Semaphore};
use tollway_core::{
    chain::{Chain, ancestry::Ancestry},
    sync::{FillRound, Refill, is_snapshot_due},
};
use tollway_protocol::{Height, limits::TRANSFER_BYTES_MAX};

use super::{BlockSource, Retention, Snapshots};
use crate::{
    Watch, limits,
    p2p::{PeerId, Request, Response, Urgency},
};

type Run = RangeInclusive<Height>;

#[derive(Clone)]
pub struct Upkeep {
    pub source: BlockSource,
    pub snapshots: Snapshots,
    pub retention: Retention,
    pub refill: Watch<Refill>,
}

impl Upkeep {
    /// Acts after every `interval` of settled blocks, unless it is still busy with the last.
    pub async fn snapshot_and_prune(self, interval: u64) {
        let (mut updates, mut transfers) = (self.source.chain.subscribe(), 0);
        // Apart, since a snapshot is due only at some heights.
        let [saving, pruning] = [(); 2].map(|()| Arc::new(Mutex::new(())));
        while let Some(update) = updates.recv().await {
            let Some(settled) = update.settled else { continue };
            transfers += u64::from(settled.transfers);
            if settled.state.height().0 % interval.div_ceil(limits::RECENT_STATES_AN_INTERVAL) == 0
            {
                self.snapshots.remember(settled.state.clone(), settled.carrier.clone());
            }
            if settled.state.height().0 % interval != 0 {
                continue;
            }
            let is_due =
                is_snapshot_due(settled.state.summary(), interval, std::mem::take(&mut transfers));
            let turn = saving.clone().try_lock_owned().ok().filter(|_| is_due);
            let (upkeep, pruning) = (self.clone(), pruning.clone());
            self.source.host.spawn("snapshot", async move {
                if let Some(_turn) = turn
                    && let Err(damage) = upkeep.snapshots.save(settled.state, settled.carrier).await
                {
                    upkeep.source.chain.report_damage(damage);
                }
                if let Ok(_turn) = pruning.try_lock_owned() {
                    upkeep.retention.prune(&upkeep.snapshots).await;
                }
            });
        }
    }

    /// A header is stored once its child or a finalization proves it, and a block once it matches a
    /// stored header. The store is the only record of progress, so a restart loses none.
    ///
    /// It never gives a gap up, since a node that has the blocks may come back at any time.
    pub async fn backfill(self) {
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
            let wanted = self.retention.wanted();
            let round =
                if wanted.is_empty() { FillRound::NoGaps } else { self.fill(&wanted).await };
            self.refill.update(|refill| refill.record(round));
            host.sleep(limits::BACKFILL_PAUSE).await;
        }
    }

    /// Tries once to fill each of the gaps, of which there is at least one.
    async fn fill(&self, gaps: &[Run]) -> FillRound {
        let BlockSource { peers, .. } = &self.source;
        let offers = self.survey(*gaps[0].start()).await;
        let of_validators = || offers.iter().filter(|(peer, _)| peers.is_validator(*peer));
        let is_offered = |gap: &Run| {
            let holders = of_validators().filter(|(_, runs)| overlap(gap, runs).is_some());
            holders.count() > peers.epoch().faults()
        };
        let may_succeed =
            of_validators().count() + 1 < peers.epoch().quorum() || gaps.iter().any(is_offered);
        // A try that fails waits for every peer. So all take their first step together, and only those
        // that got something go on. Otherwise each false offer would make the round that much longer.
        let first_step = async |run: Run| {
            let headers = self.fetch_next_headers(&run, *run.end());
            let blocks = self.fetch_blocks(&run, limits::CATCH_UP_BLOCKS_AHEAD);
            let (headers, blocks) = join(headers, blocks).await;
            let has_begun =
                headers.is_some() || blocks > 0 || self.fetch_shared_headers(&run).await.is_some();
            has_begun.then_some((run, blocks))
        };
        let tries = plan(gaps, offers.into_iter().map(|(_, runs)| runs).collect());
        let begun: Vec<_> = stream::iter(tries)
            .map(first_step)
            .buffered(limits::FILLS_BEGUN_AT_ONCE)
            .collect()
            .await;
        let mut round = if may_succeed { FillRound::Failed } else { FillRound::Empty };
        for (run, first_blocks) in begun.into_iter().flatten() {
            self.fetch_headers(&run).await;
            let mut blocks = first_blocks + self.fetch_blocks(&run, usize::MAX).await;
            while self.fetch_shared_headers(&run).await.is_some() {
                blocks += self.fetch_blocks(&run, usize::MAX).await;
            }
            if blocks > 0 {
                round = FillRound::Fetched;
            }
        }
        round
    }

    /// Returns once a validator that has lost its blocks may vote, and so say that it has recovered:
    /// when it has back all that peers can supply, or when the chain stands still without it.
    ///
    /// Until then the next validator must not be wiped, since the last copies could go with it.
    pub async fn until_refilled(&self) {
        let BlockSource { host, peers, chain, conflicts, .. } = &self.source;
        let interval = peers.epoch().rules().block_interval();
        let patience = limits::REFILL_STALL + interval * limits::REFILL_STALL_INTERVALS;
        let height = || chain.snapshot().ordered().map(|header| header.height);
        // Counted in steps, so that the time for which this process was paused counts as one at most.
        let mut stalled = Duration::ZERO;
        while stalled < patience {
            let before = height();
            let done = async {
                conflicts.lineage.until_refilled().await;
                self.refill.until(Refill::is_done).await;
            };
            if host.timeout(limits::CATCH_UP_RETRY, done).await.is_some() {
                return;
            }
            let heard = peers.validators().filter(|&peer| !peers.is_silent(peer)).count();
            let is_needed = height() == before && heard >= peers.epoch().quorum();
            stalled = if is_needed { stalled + limits::CATCH_UP_RETRY } else { Duration::ZERO };
        }
        tracing::warn!("the chain stands still: voting before this node's history is back");
    }

    /// Whether the node lacks the oldest block that it has to keep, as one whose blocks were deleted does.
    pub fn has_lost_history(&self) -> bool {
        self.retention.gaps().first().is_some_and(|gap| *gap.start() == self.retention.floor())
    }

    /// The runs of blocks that each peer says it keeps. Only a few are tried, so both peers and
    /// runs are in random order: a true offer is then tried sooner or later.
    async fn survey(&self, from: Height) -> Vec<(PeerId, Vec<Run>)> {
        let BlockSource { host, peers, .. } = &self.source;
        let ask = async |peer| {
            (peer, peers.ask(peer, Request::Kept { from }, limits::OFFERS_TIMEOUT).await)
        };
        let mut offers = Vec::new();
        for (peer, response) in join_all(peers.shuffled().into_iter().map(ask)).await {
            let Some(Response::Kept(runs)) = response else { continue };
            let runs = runs.into_iter().take(limits::KEPT_RUNS_MAX);
            let mut runs: Vec<_> = runs.map(|(first, last)| first..=last).collect();
            runs.sort_by_cached_key(|_| host.random());
            offers.push((peer, runs));
        }
        // `shuffled` puts slow peers last, and one of those may be the only one with the blocks.
        offers.sort_by_cached_key(|_| host.random());
        offers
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
        let chosen = conflicts.choice?.height;
        let lacking = overlap(&(*run.start()..=chosen.min(*run.end())), &self.retention.wanted())?;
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

    /// Goes up from the bottom of the run, since peers prune from there. Stops at a failure or after
    /// `most`, and tells how many blocks it stored.
    async fn fetch_blocks(&self, run: &Run, most: usize) -> u64 {
        let BlockSource { host, store, fetcher, .. } = &self.source;
        let memory = Semaphore::new(limits::READ_AHEAD_TRANSFERS);
        let fetch = async |height| {
            let (header, _) = store.header(height).await?;
            let part_max = limits::READ_AHEAD_TRANSFERS / limits::CATCH_UP_BLOCKS_AHEAD;
            let _room = memory.acquire_many(header.transfers.min(part_max as u32)).await;
            let block = fetcher.block(&header, Urgency::History).await?;
            store.put(block).await;
            Some(header.transfers)
        };
        let floor = self.retention.first_wanted().max(*run.start());
        let heights = store.awaiting_blocks(floor..=*run.end()).take(most);
        let mut fetched = stream::iter(heights).map(fetch).buffered(limits::READ_AHEAD_BLOCKS);
        let mut stored = 0;
        while let Some(Some(transfers)) = fetched.next().await {
            stored += 1;
            let bytes = f64::from(transfers) * TRANSFER_BYTES_MAX as f64;
            host.sleep(Duration::from_secs_f64(bytes / limits::BACKFILL_BYTES_A_SECOND)).await;
        }
        stored
    }
}

/// The runs to try, each until its first failure. The gaps take turns, so that one which nobody
/// can fill does not hold up the others.
fn plan(gaps: &[Run], offers: Vec<Vec<Run>>) -> Vec<Run> {
    let tries: Vec<_> = gaps.iter().map(|gap| tries(gap, &offers)).collect();
    let turn = |turn| tries.iter().filter_map(move |runs| runs.get(turn).cloned());
    (0..=limits::OFFERS_TRIED).flat_map(turn).collect()
}

/// One offered part of `gap` from each of the first few peers that have any, oldest first. Then
/// the gap itself, since this node's own disk may have a block whose header was lost.
///
/// Offers are not merged, or a false one would spoil a true one.
fn tries(gap: &Run, offers: &[Vec<Run>]) -> Vec<Run> {
    let parts = offers.iter().filter_map(|runs| overlap(gap, runs));
    let mut runs: Vec<Run> = parts.take(limits::OFFERS_TRIED).collect();
    runs.sort_by_key(|run| (*run.start(), *run.end()));
    runs.dedup();
    runs.push(gap.clone());
    runs
}

/// The part of `gap` in the first of the runs that has any.
fn overlap(gap: &Run, runs: &[Run]) -> Option<Run> {
    let part = |run: &Run| *gap.start().max(run.start())..=*gap.end().min(run.end());
    runs.iter().map(part).find(|part| !part.is_empty())
}

#[cfg(test)]
mod tests {
    use std::{future::ready, num::NonZeroU8};

    use bytes::Bytes;
    use tollway_core::{chain::ValidBlock, sync::Choice};
    use tollway_protocol::{Header, ValidatorSecret};

    use super::*;
    use crate::{
        Setup,
        disk::partition,
        executor::Executor,
        lanes::{Fetcher, Lanes},
        metrics::Metrics,
        misbehaviour::Recorder,
        p2p::Peers,
        sync::Conflicts,
        testbed::{Testbed, ancestors_in},
    };

    /// Of a node that has these blocks, and has to keep all.
    async fn upkeep(bed: &Testbed, blocks: &[Header], peers: Peers) -> Upkeep {
        upkeep_after(None, bed, blocks, peers).await
    }

    async fn upkeep_after(
        choice: Option<Choice>,
        bed: &Testbed,
        blocks: &[Header],
        peers: Peers,
    ) -> Upkeep {
        let (host, spec, store) =
            (bed.host.clone(), bed.spec.clone(), bed.store_with(blocks).await);
        let (chain, metrics) = (bed.chain(), Metrics::new(&host));
        let executor = Executor::start(host.clone(), metrics.clone(), chain.clone());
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
            spec: spec.clone(),
            secret: ValidatorSecret::from_seed([0; 32]),
            genesis_keys: Bytes::from(vec![0; 32]).into(),
            genesis_balances: Bytes::new(),
            retention: None,
            room_wanted_bytes: Box::new(|| 0),
            first_height: Height(1),
            snapshot_interval: 1,
            may_begin: false,
            last_vote: Default::default(),
            choice,
        };
        let retention = Retention::new(store.clone(), &setup);
        let snapshots =
            Snapshots::open(bed.context(), host.clone(), spec.clone(), setup.genesis_keys).await;
        let fetcher = Fetcher::new(&lanes);
        let source = BlockSource { host, spec, peers, store, fetcher, chain, conflicts };
        Upkeep { source, snapshots, retention, refill: Watch::default() }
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
                let (upkeep, gap) = (upkeep(&bed, &blocks, peers).await, Height(17)..=Height(51));
                let patience = Duration::from_secs(60);
                bed.host.timeout(patience, upkeep.fetch_headers(&gap)).await;
                let is_closed = upkeep.source.store.header(Height(17)).await.is_some();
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
                let choice =
                    Choice { number: NonZeroU8::MIN, height: Height(390), hash: chain[390].hash() };
                let prove = |header: &Header| {
                    let is_bare = header.height.0 % 16 != 1;
                    (header.clone(), (!is_bare).then(|| bed.finality(header.clone()).finalization))
                };
                let (theirs, ours): (Ancestry, _) =
                    (other[1..].iter().map(prove).collect(), chain.clone());
                let held_by_them = theirs.clone();
                let peers = bed.peers(move |peer, request| {
                    let answer = match (peer, request) {
                        (PeerId(1), Request::Kept { .. }) => {
                            Some(Response::Kept(vec![(Height(1), Height(held as u64))]))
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
                let upkeep = upkeep_after(Some(choice), &bed, &chain[400..], peers).await;
                let BlockSource { store, conflicts, .. } = &upkeep.source;
                conflicts.lineage.until_refilled().await;
                for _ in 0..2 {
                    upkeep.fill(&upkeep.retention.gaps()).await;
                }
                let shared = held.min(fork as usize - 1);
                assert_eq!(
                    upkeep.retention.gaps(),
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
                (PeerId(1), Request::Kept { .. }) => ready(Some(Response::Kept(offers.into()))),
                (PeerId(1), _) => ready(None),
                (_, Request::Kept { .. }) => ready(Some(Response::Kept(Vec::new()))),
                _ => ready(Some(Response::Nothing)),
            });
            let (upkeep, began) = (upkeep(&bed, &blocks, peers).await, bed.host.clock());
            assert_eq!(upkeep.fill(&upkeep.retention.gaps()).await, FillRound::Empty);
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
                (_, Request::Kept { .. }) => ready(Some(Response::Kept(Vec::new()))),
                _ => ready(Some(Response::Nothing)),
            });
            let upkeep = upkeep(&bed, &bed.headers(10, 0)[10..], peers).await;
            bed.host.sleep(2 * limits::PEER_SILENCE).await;
            let began = bed.host.clock();
            assert_eq!(upkeep.fill(&upkeep.retention.gaps()).await, FillRound::Empty);
            let took = bed.host.since(began);
            assert!(took < limits::FETCH_TIMEOUT, "it waited for the peer that is down");
        });
    }

    type Runs<'a> = &'a [(u64, u64)];

    fn runs(runs: Runs) -> Vec<Run> {
        runs.iter().map(|&(first, last)| Height(first)..=Height(last)).collect()
    }

    #[test]
    fn gaps_take_turns_and_each_is_tried_where_peers_offer_it_and_then_whole() {
        // The gaps, each peer's offers, and the plan.
        let cases: [(Runs, &[Runs], Runs); 7] = [
            (&[(10, 20)], &[], &[(10, 20)]),
            (&[(10, 20)], &[&[(1, 9), (21, 30), (18, 12)]], &[(10, 20)]),
            (&[(10, 20)], &[&[(17, 30)], &[(1, 12)], &[(17, 31)]], &[(10, 12), (17, 20), (10, 20)]),
            (&[(10, 20)], &[&[(15, 30)], &[(0, u64::MAX)]], &[(10, 20), (15, 20), (10, 20)]),
            (&[(3, 4), (10, 20)], &[&[(4, 11)]], &[(4, 4), (10, 11), (3, 4), (10, 20)]),
            (&[(10, 20)], &[&[(1, 2), (14, 14), (12, 12)]], &[(14, 14), (10, 20)]),
            (
                &[(1, 9), (20, 30)],
                &[&[(4, 4)], &[(3, 3)], &[(2, 2)], &[(1, 1), (25, 40)]],
                &[(2, 2), (25, 30), (3, 3), (20, 30), (4, 4), (1, 9)],
            ),
        ];
        for (gaps, offers, expected) in cases {
            let planned = plan(&runs(gaps), offers.iter().copied().map(runs).collect());
            assert_eq!(planned, runs(expected), "{offers:?}");
        }
    }

    #[test]
    fn false_offers_in_an_old_gap_cost_a_newer_one_a_bounded_number_of_fetches() {
        let heights: Vec<_> = (1..=33 * limits::KEPT_RUNS_MAX as u64).map(|h| (h, h)).collect();
        let mut offers: Vec<_> = heights.chunks(limits::KEPT_RUNS_MAX).map(runs).collect();
        offers.push(runs(&[(2050, 3000)]));
        let planned = plan(&runs(&[(1, 1000), (2000, 2100)]), offers);
        assert_eq!(planned.iter().position(|run| *run == (Height(2050)..=Height(2100))), Some(1));
        assert_eq!(planned.len(), limits::OFFERS_TRIED + 3);
    }
}
