//! Gets some bytes of a segment, from the first f + 1 shares that prove themselves against the manifest.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use bytes::Bytes;
use commonware_macros::select;
use futures::{
    FutureExt, StreamExt,
    stream::{self, FuturesUnordered},
};
use tollway_core::{
    history::format::{Manifest, PIECE_BYTES, decode_rows},
    sync::fetch::{Piece, Purpose, limits::PIECES_A_WINDOW},
};
use tollway_host::Priority;
use tollway_p2p::{PeerId, Request, Response, Urgency};

use super::Reader;
use crate::limits;

impl Reader {
    /// The bytes of each range. They ascend, and those within a row of one another are read together.
    pub(super) async fn gather_each(
        &self,
        manifest: &Arc<Manifest>,
        ranges: Vec<Range<usize>>,
    ) -> Option<Vec<Bytes>> {
        let runs =
            ranges.chunk_by(|earlier, later| later.start <= earlier.end + manifest.row_bytes());
        let read = |run: Vec<Range<usize>>| async move {
            let start = run[0].start;
            let bytes = self.gather(manifest, start..run[run.len() - 1].end).await?;
            Some(Vec::from_iter(run.iter().map(|it| bytes.slice(it.start - start..it.end - start))))
        };
        let reads = Vec::from_iter(runs.map(|run| read(run.to_vec()).boxed()));
        let (mut reads, mut parts) = (stream::iter(reads).buffered(PIECES_A_WINDOW), Vec::new());
        while let Some(read) = reads.next().await {
            parts.extend(read?);
        }
        Some(parts)
    }

    /// A short range is asked for at once. A long one waits for the fetcher's window, so that it cannot
    /// crowd out a vote.
    pub(super) async fn gather(
        &self,
        manifest: &Arc<Manifest>,
        range: Range<usize>,
    ) -> Option<Bytes> {
        if range.is_empty() {
            return Some(Bytes::new());
        }
        let is_short = range.len() <= limits::URGENT_READ_BYTES_MAX;
        let (urgency, step_bytes) = if is_short {
            (Urgency::Recent, limits::FETCH_BYTES)
        } else {
            (Urgency::History, self.peers.piece_bytes())
        };
        let (row_bytes, step) = (manifest.row_bytes(), step_bytes / PIECE_BYTES);
        let (first, end) = (range.start / row_bytes, range.end.div_ceil(row_bytes));
        let read = |row: usize| self.gather_rows(manifest, row..end.min(row + step), urgency);
        let mut reads =
            stream::iter((first..end).step_by(step)).map(read).buffered(PIECES_A_WINDOW);
        let mut bytes = Vec::new();
        while let Some(rows) = reads.next().await {
            bytes.extend_from_slice(&rows?);
        }
        let start = range.start - first * row_bytes;
        Some(Bytes::from(bytes).slice(start..start + range.len()))
    }

    /// An urgent read asks f more holders than it needs, so that liars cannot lengthen it. Any read asks
    /// another for each that fails, and after a growing pause for each that has not answered.
    pub(super) async fn gather_rows(
        &self,
        manifest: &Arc<Manifest>,
        rows: Range<usize>,
        urgency: Urgency,
    ) -> Option<Vec<u8>> {
        let code = manifest.code;
        let (needed, mut holders) = (code.needed(), self.holders(manifest).await.into_iter());
        let ask = |(peer, share)| self.fetch_share(manifest, peer, share, rows.clone(), urgency);
        let extra = if urgency == Urgency::Recent { self.thresholds().faults() } else { 0 };
        let mut asked = FuturesUnordered::from_iter(holders.by_ref().take(needed + extra).map(ask));
        let mut patience = limits::PROPOSAL_HEDGE_DELAY + 2 * self.peers.round_trip();
        let (mut shares, mut timer) = (BTreeMap::new(), self.host.sleep(patience));
        while shares.len() < needed {
            let more = select! {
                answer = asked.next() => match answer? {
                    Some((share, bytes)) => {
                        shares.insert(share, bytes);
                        0
                    }
                    None => 1,
                },
                () = &mut timer => {
                    patience *= 2;
                    timer = self.host.sleep(patience);
                    needed - shares.len()
                },
            };
            asked.extend(holders.by_ref().take(more).map(ask));
        }
        drop(asked);
        self.host.compute(priority(urgency), move || decode_rows(code, &shares)).await
    }

    /// Every share with its validator: this node's first, and second shares last, since most are gone.
    async fn holders(&self, manifest: &Manifest) -> Vec<(PeerId, usize)> {
        let local = self.shelves.local(manifest.code, manifest.segment.last).await;
        let local = local.into_iter().map(|shelf| (self.peers.me(), shelf.numbers[0]));
        let peers = self.peers.shuffled().into_iter();
        let seats =
            local.chain(peers.filter_map(|peer| Some((peer, self.seat(manifest.code, peer)?))));
        let (mut firsts, mut seconds) = (Vec::new(), Vec::new());
        for (peer, seat) in seats {
            let [first, second] = manifest.code.shares_of(seat);
            firsts.push((peer, first));
            seconds.push((peer, second));
        }
        [firsts, seconds].concat()
    }

    async fn fetch_share(
        &self,
        manifest: &Arc<Manifest>,
        peer: PeerId,
        share: usize,
        rows: Range<usize>,
        urgency: Urgency,
    ) -> Option<(usize, Bytes)> {
        let accept = |response| {
            let (manifest, rows) = (manifest.clone(), rows.clone());
            async move {
                let Response::Pieces(pieces) = response else { return None };
                let check = move || pieces.are_of(&manifest, share, rows).then_some(pieces.bytes);
                Some((share, self.host.compute(Priority::Intake, check).await?))
            }
        };
        let Manifest { segment, code, .. } = **manifest;
        if peer == self.peers.me() {
            let local = self.shelves.local(code, segment.last).await;
            let shelf = local.into_iter().find(|shelf| shelf.numbers.contains(&share))?;
            let own = shelf.pieces(segment, share, rows.clone()).await?;
            return accept(Response::Pieces(own)).await;
        }
        let (first_row, count) = (u32::try_from(rows.start).ok()?, rows.len() as u16);
        let request = Request::Pieces { segment, code, share: share as u16, first_row, count };
        if urgency == Urgency::Recent {
            return accept(self.peers.ask(peer, request, limits::FETCH_TIMEOUT).await?).await;
        }
        // All have one rank, so a long rebuild and a client's read take turns.
        let (rank, bytes) = (0, rows.len() * PIECE_BYTES);
        let piece = Piece { purpose: Purpose::OldBlocks, rank, bytes, holders: vec![peer] };
        self.peers.download(piece, request, accept).await
    }
}

fn priority(urgency: Urgency) -> Priority {
    if urgency == Urgency::Recent { Priority::Intake } else { Priority::Background }
}
