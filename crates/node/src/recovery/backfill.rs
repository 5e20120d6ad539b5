//! Fetches the blocks that the node has to keep and lacks, after a snapshot or damage on disk.
//!
//! A header is stored once its child or a finalization proves it, and a block once it matches a
//! stored header. The store is the only record of progress, so a restart loses none.

use std::{ops::RangeInclusive, time::Duration};

use futures::{StreamExt, future::join_all, stream};
use tollway_protocol::{Height, limits::TRANSFER_BYTES_MAX};

use super::Retention;
use crate::{
    chain::Chain,
    limits,
    ordering::Ordering,
    peers::{Request, Response},
    spread::Need,
};

type Run = RangeInclusive<Height>;

pub struct Backfill {
    ordering: Ordering,
    retention: Retention,
}

impl Backfill {
    pub fn new(ordering: Ordering, retention: Retention) -> Self {
        Self { ordering, retention }
    }

    /// It never gives a gap up, since a node that has the blocks may come back at any time.
    pub async fn run(self) {
        let Ordering { host, execution, .. } = &self.ordering;
        let mut was_whole = true;
        loop {
            execution.until(Chain::is_current).await;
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

    /// The runs of blocks that peers say they keep.
    async fn survey(&self, from: Height) -> Vec<Run> {
        let peers = &self.ordering.peers;
        let ask = |peer| peers.ask(peer, Request::Kept { from }, limits::OFFERS_TIMEOUT);
        let mut offers = Vec::new();
        for response in join_all(peers.shuffled().into_iter().map(ask)).await {
            let Some(Response::Kept(runs)) = response else { continue };
            let runs = runs.into_iter().take(limits::KEPT_RUNS_MAX);
            offers.extend(runs.map(|(first, last)| first..=last));
        }
        offers
    }

    /// Goes down from the top of the run, since a child proves its parent. Stops at a failure.
    async fn fetch_headers(&self, run: &Run) -> Option<()> {
        let store = &self.ordering.store;
        let mut top = *run.end();
        loop {
            let floor = self.retention.floor().max(*run.start());
            top = store.highest_without_header(floor..=top)?;
            let lineage = match store.header(top.next()).await {
                Some((child, _)) => self.ordering.ancestors(&child).await.ok()?,
                None => self.ordering.finalized_headers(top).await?,
            };
            self.ordering.fits_own_chain(&lineage).await.then_some(())?;
            let lowest = lineage.last()?.0.height;
            for (header, finalization) in lineage {
                if header.height >= floor && store.header(header.height).await.is_none() {
                    store.commit(&header, finalization).await;
                }
            }
            top = lowest.minus(1);
        }
    }

    /// Goes up from the bottom of the run, since peers prune from there. Stops at a failure.
    async fn fetch_blocks(&self, run: Run) -> Option<()> {
        let Ordering { host, store, spread, .. } = &self.ordering;
        let fetch = async |height| {
            let (header, _) = store.header(height).await?;
            let block = spread.block(header.hash(), Need::History).await?;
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

/// The runs to try, each until its first failure: what peers offer of the gaps, oldest first, and
/// then the gaps themselves, since this node's own disk may have a block whose header was lost.
///
/// Offers are not merged, so a false one costs one failure and cannot hide a true one.
fn plan(gaps: &[Run], offers: Vec<Run>) -> Vec<Run> {
    let overlap = |gap: &Run, offer: &Run| {
        let run = *gap.start().max(offer.start())..=*gap.end().min(offer.end());
        (!run.is_empty()).then_some(run)
    };
    let parts = offers.iter().flat_map(|offer| gaps.iter().filter_map(|gap| overlap(gap, offer)));
    let mut runs: Vec<Run> = parts.collect();
    runs.sort_by_key(|run| (*run.start(), *run.end()));
    runs.dedup();
    runs.extend_from_slice(gaps);
    runs
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_peers_offer_of_the_gaps_is_tried_oldest_first_and_then_the_gaps_themselves() {
        type Runs<'a> = &'a [(u64, u64)];
        let runs =
            |runs: Runs| runs.iter().map(|&(a, b)| Height(a)..=Height(b)).collect::<Vec<_>>();
        let cases: [(Runs, Runs, Runs); 5] = [
            (&[(10, 20)], &[], &[]),
            (&[(10, 20)], &[(1, 9), (21, 30), (18, 12)], &[]),
            (&[(10, 20)], &[(17, 30), (1, 12), (17, 31)], &[(10, 12), (17, 20)]),
            (&[(10, 20)], &[(15, 30), (0, u64::MAX)], &[(10, 20), (15, 20)]),
            (&[(3, 4), (10, 20)], &[(4, 11)], &[(4, 4), (10, 11)]),
        ];
        for (gaps, offers, offered) in cases {
            let expected = [runs(offered), runs(gaps)].concat();
            assert_eq!(plan(&runs(gaps), runs(offers)), expected, "{offers:?}");
        }
    }
}
