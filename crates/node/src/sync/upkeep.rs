//! Background work on what the disk holds: saving snapshots, pruning old blocks, and fetching the
//! blocks that the node has to keep and lacks, after a snapshot or damage on disk.

use std::{ops::RangeInclusive, sync::Arc, time::Duration};

use futures::{StreamExt, future::join_all, stream};
use tokio::sync::Mutex;
use tollway_core::{chain::Chain, sync::is_snapshot_due};
use tollway_protocol::{Height, limits::TRANSFER_BYTES_MAX};

use super::{BlockSource, Retention, Snapshots};
use crate::{
    lanes::Urgency,
    limits,
    p2p::{Request, Response},
};

type Run = RangeInclusive<Height>;

#[derive(Clone)]
pub struct Upkeep {
    pub source: BlockSource,
    pub snapshots: Snapshots,
    pub retention: Retention,
}

impl Upkeep {
    /// Acts after every `interval` of settled blocks, unless it is still busy with the last.
    pub async fn snapshot_and_prune(self, interval: u64) {
        let (mut updates, mut transfers) = (self.source.chain.subscribe(), 0);
        let busy = Arc::new(Mutex::new(()));
        while let Some(update) = updates.recv().await {
            let Some(settled) = update.settled else { continue };
            transfers += u64::from(settled.transfers);
            if settled.state.height().0 % interval != 0 {
                continue;
            }
            let is_due =
                is_snapshot_due(settled.state.summary(), interval, std::mem::take(&mut transfers));
            let Ok(turn) = busy.clone().try_lock_owned() else { continue };
            let upkeep = self.clone();
            self.source.host.spawn("snapshot", async move {
                let save = upkeep.snapshots.save(settled.state, settled.carrier);
                if is_due && let Err(damage) = save.await {
                    upkeep.source.chain.report_damage(damage);
                }
                upkeep.prune().await;
                drop(turn);
            });
        }
    }

    /// Keeps what the operator asked for, and whatever a start from any kept snapshot would need.
    async fn prune(&self) -> Option<()> {
        let top = self.source.chain.snapshot().ordered()?.time;
        let retained = self.source.store.height_at(self.retention.horizon(top)?)?;
        let below = retained.min(*self.snapshots.heights().first()?).minus(1);
        self.source.store.prune(below).await;
        Some(())
    }

    /// A header is stored once its child or a finalization proves it, and a block once it matches a
    /// stored header. The store is the only record of progress, so a restart loses none.
    ///
    /// It never gives a gap up, since a node that has the blocks may come back at any time.
    pub async fn backfill(self) {
        let BlockSource { host, chain, .. } = &self.source;
        let mut was_whole = true;
        loop {
            chain.until(Chain::is_current).await;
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
            if let Some(lowest) = gaps.first() {
                for run in plan(&gaps, self.survey(*lowest.start()).await) {
                    self.fetch_headers(&run).await;
                    self.fetch_blocks(run).await;
                }
            }
            host.sleep(limits::BACKFILL_PAUSE).await;
        }
    }

    /// The runs of blocks that each peer says it keeps. Only a few are tried, so both peers and
    /// runs are in random order: a true offer is then tried sooner or later.
    async fn survey(&self, from: Height) -> Vec<Vec<Run>> {
        let BlockSource { host, peers, .. } = &self.source;
        let ask = |peer| peers.ask(peer, Request::Kept { from }, limits::OFFERS_TIMEOUT);
        let mut offers = Vec::new();
        for response in join_all(peers.shuffled().into_iter().map(ask)).await {
            let Some(Response::Kept(runs)) = response else { continue };
            let runs = runs.into_iter().take(limits::KEPT_RUNS_MAX);
            let mut runs: Vec<_> = runs.map(|(first, last)| first..=last).collect();
            runs.sort_by_cached_key(|_| host.random());
            offers.push(runs);
        }
        // `shuffled` puts slow peers last, and one of those may be the only one with the blocks.
        offers.sort_by_cached_key(|_| host.random());
        offers
    }

    /// Goes down from the top of the run, since a child proves its parent. Stops at a failure.
    async fn fetch_headers(&self, run: &Run) -> Option<()> {
        let store = &self.source.store;
        let mut top = *run.end();
        loop {
            let floor = self.retention.floor().max(*run.start());
            top = store.highest_without_header(floor..=top)?;
            let ancestry = match store.header(top.next()).await {
                Some((child, _)) => self.source.ancestors(&child).await.ok()?,
                None => self.source.finalized_headers(top).await?,
            };
            self.source.conflicts.fits_own_chain(&ancestry).await.then_some(())?;
            let lowest = ancestry.last()?.0.height;
            for (header, finalization) in ancestry {
                if header.height >= floor && store.header(header.height).await.is_none() {
                    store.commit(&header, finalization).await;
                }
            }
            top = lowest.minus(1);
        }
    }

    /// Goes up from the bottom of the run, since peers prune from there. Stops at a failure.
    async fn fetch_blocks(&self, run: Run) -> Option<()> {
        let BlockSource { host, store, fetcher, .. } = &self.source;
        let fetch = async |height| {
            let (header, _) = store.header(height).await?;
            let block = fetcher.block(header.hash(), Urgency::History).await?;
            store.put(block).await;
            Some(header.transfers)
        };
        let floor = self.retention.floor().max(*run.start());
        let heights = store.awaiting_blocks(floor..=*run.end());
        let mut fetched = stream::iter(heights).map(fetch).buffered(limits::CATCH_UP_BLOCKS_AHEAD);
        while let Some(transfers) = fetched.next().await {
            let bytes = f64::from(transfers?) * TRANSFER_BYTES_MAX as f64;
            host.sleep(Duration::from_secs_f64(bytes / limits::BACKFILL_BYTES_A_SECOND)).await;
        }
        Some(())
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
    let overlap = |offer: &Run| {
        let run = *gap.start().max(offer.start())..=*gap.end().min(offer.end());
        (!run.is_empty()).then_some(run)
    };
    let parts = offers.iter().filter_map(|runs| runs.iter().find_map(overlap));
    let mut runs: Vec<Run> = parts.take(limits::OFFERS_TRIED).collect();
    runs.sort_by_key(|run| (*run.start(), *run.end()));
    runs.dedup();
    runs.push(gap.clone());
    runs
}

#[cfg(test)]
mod tests {
    use super::*;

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
