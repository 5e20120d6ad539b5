//! Makes the shares that this validator lacks: of new segments, of those that an earlier release left
//! whole, of those that it has lost or inherited, and in a new code. All are the same work, from different sources.

use std::{cmp::Reverse, sync::Arc, time::SystemTime};

use futures::{FutureExt, StreamExt, future::join_all, stream};
use tollway_core::{
    chain::Chain,
    history::{Boundaries, Run, Stretch, format::Coder},
};
use tollway_host::{Priority, Watch};
use tollway_p2p::Urgency;
use tollway_protocol::{Block, Header, Height};

use super::{Reader, Shelves, groups, proofs::Finalizations, shelves::run_of};
use crate::{FetchBlock, limits};

#[derive(Clone)]
pub struct Sealer {
    pub reader: Arc<Reader>,
    pub shelves: Arc<Shelves>,
    pub fetch: FetchBlock,
    pub chain: Watch<Arc<Chain>>,
    pub first_height: Height,
}

impl Sealer {
    /// Seals what is whole in the log, from the bottom up, since that is where pruning waits. It runs
    /// apart from [`Self::rebuild`], which can take days.
    pub async fn seal_own_blocks(self) {
        loop {
            for run in self.unsealed().await {
                for logged in self.reader.store.runs(*run.start()) {
                    let both = *run.start().max(logged.start())..=*run.end().min(logged.end());
                    self.seal_within(both).await;
                }
            }
            self.reader.host.sleep(limits::POLL_INTERVAL).await;
        }
    }

    async fn seal_within(&self, run: Run) {
        let mut next = *run.start();
        while next <= *run.end()
            && let Some(headers) = self.segment_at(next).await
        {
            let heights = heights_of(&headers);
            if run.contains(heights.start()) && run.contains(heights.end()) {
                self.seal(&headers).await;
            }
            next = heights.end().next();
        }
    }

    /// Seals what the log lacks: first what holds up pruning, and then the worst held.
    pub async fn rebuild(self) {
        let Reader { host, store, poll, .. } = &*self.reader;
        loop {
            let (unsealed, census) = (self.unsealed().await, poll.census.get());
            let mut stretches = Vec::new();
            for run in unsealed {
                for gap in store.gaps(*run.start()) {
                    stretches.extend(census.stretches(&(*gap.start()..=*gap.end().min(run.end()))));
                }
            }
            stretches.retain(|stretch| stretch.with_blocks + stretch.with_shares > 0);
            let lowest = store.lowest(Height(1)).unwrap_or_default();
            stretches.sort_by_key(|Stretch { heights, holders, .. }| {
                (heights.end().next() < lowest, *holders, Reverse(*heights.end()))
            });
            if !self.seal_any(&stretches).await {
                host.sleep(limits::POLL_INTERVAL).await;
            }
        }
    }

    /// Each stretch is tried at its top, which keeps what is held in few runs, and then anywhere, in
    /// case the top is lost for good.
    async fn seal_any(&self, stretches: &[Stretch]) -> bool {
        for Stretch { heights, .. } in stretches {
            if self.remake_top(heights).await {
                return true;
            }
            let length = heights.end().next().above(*heights.start());
            for height in [*heights.end(), heights.start().plus(self.reader.host.random() % length)]
            {
                if let Some(headers) = self.segment_at(height).await
                    && self.seal(&headers).await
                {
                    return true;
                }
            }
        }
        false
    }

    /// Has peers compute the shares of the run's highest segments, each peer another. False if none was.
    async fn remake_top(&self, run: &Run) -> bool {
        let reader = &self.reader;
        // Where two shares are the whole segment, nothing would be saved.
        let shelf = self.shelves.due_at(*run.end()).filter(|shelf| shelf.code.needed() > 2);
        let Some(shelf) = &shelf else { return false };
        let (claims, mut helpers) = (reader.poll.claims.get(), reader.peers.shuffled());
        helpers.retain(|&peer| {
            let claim = claims.0.get(&reader.peers.directory().identity_of(peer));
            let has_share = claim.is_some_and(|it| it.codes_at(*run.end()).contains(&shelf.code));
            has_share && reader.seat(shelf.code, peer).is_some()
        });
        if helpers.len() + 1 < self.shelves.seating().thresholds(shelf.code).holders_of_two() {
            return false;
        }
        let (mut next, mut remakes) = (*run.end(), Vec::new());
        while run.contains(&next)
            && remakes.len() < limits::OPEN_SEGMENTS_MAX
            && self.shelves.seating().due_at(next) == shelf.code
            && let Some(headers) = self.segment_at(next).await
        {
            next = headers[0].height.minus(1);
            let turn = helpers.iter().copied().cycle().skip(remakes.len());
            let turn = turn.take(reader.thresholds().faults() + 1).collect();
            remakes.push(async move { reader.remake(shelf, &headers, turn).await }.boxed());
        }
        let made: Vec<bool> = stream::iter(remakes).buffer_unordered(helpers.len()).collect().await;
        made.contains(&true)
    }

    /// The heights that have headers and no share in the code that is due, once the node is current.
    async fn unsealed(&self) -> Vec<Run> {
        self.chain.until(|chain| chain.is_current()).await;
        let (mut heights, origin) = (self.reader.lineage.linked(), self.origin());
        self.shelves.sealed().into_iter().for_each(|run| heights.remove(run));
        heights.remove(0..origin.0);
        heights.into_iter().map(run_of).collect()
    }

    /// `first_height` begins a segment only if the block below it is really gone. Otherwise validators
    /// with different settings would never agree.
    fn origin(&self) -> Height {
        let (census, thresholds) = (self.reader.poll.census.get(), self.reader.thresholds());
        let is_gone = census.validators.len() >= thresholds.quorum()
            && census.at(self.first_height.minus(1)).holders <= thresholds.faults();
        if is_gone { self.first_height } else { Height(1) }
    }

    /// The headers of the segment that holds the height, if it is complete.
    async fn segment_at(&self, height: Height) -> Option<Vec<Header>> {
        let span =
            Boundaries { heights: self.shelves.seating().segment_heights(), origin: self.origin() }
                .span_of(height);
        let mut headers = self.reader.lineage.headers(span.clone()).await;
        let segments = Boundaries::segments_in(&span, headers.iter().map(|it| it.transfers));
        let segment = segments.into_iter().find(|segment| segment.contains(&height))?;
        headers.retain(|header| segment.contains(&header.height));
        Some(headers)
    }

    /// False if some block or proof cannot be had just now.
    async fn seal(&self, headers: &[Header]) -> bool {
        let Reader { host, spec, .. } = &*self.reader;
        let Some(shelf) = self.shelves.due_at(headers[0].height) else { return false };
        let mut coder = Coder::new(spec, headers, shelf.code, shelf.numbers[0]);
        let (segment, began) = (coder.segment(), host.clock());
        let Some(mut draft) = shelf.begin(segment).await else { return false };
        let mut finalizations = Finalizations::new();
        let mut lull_ends = SystemTime::UNIX_EPOCH;
        for group in groups(headers) {
            self.until_lull(&mut lull_ends).await;
            let Some((blocks, proofs)) = self.obtain(group).await else {
                draft.abandon().await;
                return false;
            };
            finalizations.extend(proofs);
            let code = move || (coder.add(blocks.iter().map(|block| &**block)), coder);
            let pieces;
            (pieces, coder) = host.compute(Priority::Background, code).await;
            draft.append(pieces).await;
        }
        self.until_lull(&mut lull_ends).await;
        let (pieces, manifest, proofs) =
            host.compute(Priority::Background, || coder.finish()).await;
        draft.append(pieces).await;
        let is_sealed = draft.finish(manifest, proofs, finalizations.into_iter().collect()).await;
        let (first, last, took) = (segment.first, segment.last, host.since(began));
        tracing::debug!(%first, %last, ?took, is_sealed, "sealing ended");
        is_sealed
    }

    /// Sealing works for half an interval after each commit, so that its writes do not meet the next block's
    /// syncs and votes. If no block comes, it works half of the time.
    async fn until_lull(&self, lull_ends: &mut SystemTime) {
        let host = &self.reader.host;
        let interval = self.chain.read(|chain| chain.epoch().rules().block_interval());
        if host.clock() < *lull_ends {
            return;
        }
        let height = |chain: &Chain| chain.ordered().map(|header| header.height);
        let last = height(&self.chain.get());
        host.timeout(interval, self.chain.until(|chain| height(chain) != last)).await;
        // Its certificates go out first.
        host.sleep(interval / 10).await;
        *lull_ends = host.clock() + interval * 4 / 10;
    }

    /// From the log, from shares, or from peers' logs.
    async fn obtain(&self, group: &[Header]) -> Option<(Vec<Arc<Block>>, Finalizations)> {
        let reader = &self.reader;
        let proofs = reader.finalizations(&heights_of(group), Urgency::History).await?;
        let mut blocks = self.logged(group).await;
        if blocks.is_none() {
            blocks = reader.decode_blocks(group).await;
        }
        if blocks.is_none() {
            let fetches = group.iter().map(|header| (self.fetch)(header.clone()));
            blocks = join_all(fetches).await.into_iter().collect();
        }
        Some((blocks?, proofs))
    }

    /// One at a time, which leaves the log's other readers their turns.
    async fn logged(&self, group: &[Header]) -> Option<Vec<Arc<Block>>> {
        let mut blocks = Vec::new();
        for header in group {
            blocks.push(self.reader.store.read_once(header).await?);
        }
        Some(blocks)
    }
}

fn heights_of(headers: &[Header]) -> Run {
    headers[0].height..=headers[headers.len() - 1].height
}
