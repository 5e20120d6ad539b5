//! Looks after the shares that this validator has: compares their manifests with the others', allows
//! what [`Verdict`] allows, and reads them all from time to time.

use std::sync::Arc;

use futures::StreamExt;
use tollway_core::history::Verdict;
use tollway_protocol::Height;

use super::{Reader, Shelf, format::SegmentId};
use crate::limits;

#[derive(Clone)]
pub struct Keeper {
    pub reader: Arc<Reader>,
    pub shelf: Arc<Shelf>,
    /// Whether blocks ever leave the log.
    pub prunes: bool,
}

impl Keeper {
    pub async fn run(self) {
        loop {
            if self.prunes {
                self.release_blocks().await;
            }
            self.drop_second_shares().await;
            self.reader.host.sleep(limits::POLL_INTERVAL).await;
        }
    }

    /// Compares the shares that an earlier run left with the headers, as those come.
    pub async fn place(self) {
        let lineage = &self.reader.lineage;
        while self.shelf.last_unplaced(&(0..u64::MAX)).is_some() {
            let segment = lineage.find_in_linked(|run| self.shelf.last_unplaced(run)).await;
            if let Some(header) = lineage.headers(segment.last..=segment.last).await.pop() {
                self.shelf.place(segment, header.hash());
            }
        }
    }

    /// Goes up the log, as far as a quorum agrees.
    async fn release_blocks(&self) {
        let store = &self.reader.store;
        let mut next = store.lowest(Height(1));
        self.shelf.forget_agreed_below(next.unwrap_or_default()).await;
        while let Some(segment) = next.and_then(|height| self.shelf.held_at(height)) {
            if !self.shelf.agreed_at(segment.last).contains(&segment) {
                if !self.is_allowed(segment, Verdict::DropBlocks).await {
                    return;
                }
                self.shelf.note_agreed(segment).await;
            }
            next = store.lowest(segment.last.next());
        }
    }

    /// Liars may claim shares and then not give their hash. So each pass ends at its first failure, and
    /// begins anywhere.
    async fn drop_second_shares(&self) {
        let Some(lowest) = self.shelf.next_with_second(Height(1)) else { return };
        let Some(top) = self.shelf.held().last().map(|run| Height(run.end)) else { return };
        let start = lowest.first.plus(self.reader.host.random() % top.above(lowest.first).max(1));
        let (census, thresholds) = (self.reader.poll.census.get(), self.reader.thresholds());
        let mut stretches =
            [start..=top, lowest.first..=start].map(|run| census.stretches(&run)).concat();
        stretches.retain(|stretch| stretch.with_shares >= thresholds.holders_of_one());
        for stretch in stretches {
            let (mut next, last) = stretch.heights.into_inner();
            while let Some(segment) = self.shelf.next_with_second(next).filter(|it| it.last <= last)
            {
                if !self.is_allowed(segment, Verdict::DropSecondShare).await {
                    return;
                }
                self.shelf.drop_second(segment).await;
                next = segment.last.next();
            }
        }
    }

    /// Polls the other validators, once this one's own shares have been read in whole.
    async fn is_allowed(&self, segment: SegmentId, wanted: Verdict) -> bool {
        if !self.shelf.is_checked(segment).await {
            return false;
        }
        let Some(file) = self.shelf.file_at(segment.last).await else { return false };
        let (own, thresholds) = (file.manifest().hash(), file.manifest().thresholds());
        let (mut answers, mut heard) = (self.reader.manifest_hashes(segment.last), Vec::new());
        loop {
            let verdict = thresholds.judge(own, heard.iter().copied());
            if verdict >= wanted {
                return true;
            }
            if verdict == Verdict::SealAgain {
                tracing::error!(
                    first = %segment.first,
                    "a quorum coded a segment differently: coding it again. If this repeats, compare \
                     `history.first_height` with theirs, and test the memory"
                );
                self.shelf.discard(segment).await;
                return false;
            }
            let Some(hash) = answers.next().await else { return false };
            heard.push(hash);
        }
    }

    /// Reads every share in turn. It begins anywhere, so that restarts leave none out for good.
    pub async fn scrub(self) {
        let (host, mut next) = (&self.reader.host, None);
        loop {
            let pause = limits::SCRUB_PERIOD / self.shelf.segments().max(1) as u32;
            let due = host.sleep(pause.min(limits::SCRUB_PAUSE_MAX));
            let anywhere = || Some(Height(host.random() % self.shelf.held().last()?.end));
            let segment = next.or_else(anywhere).and_then(|height| self.shelf.next_held(height));
            if let Some(segment) = segment.or_else(|| self.shelf.next_held(Height(1))) {
                self.shelf.check(segment).await;
                next = Some(segment.last.next());
            }
            due.await;
        }
    }
}
