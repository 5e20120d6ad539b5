//! Looks after the shares that this validator has: compares their manifests with the others', allows
//! what [`Verdict`] allows, and reads them all from time to time.

use std::{ops::RangeInclusive, sync::Arc, time::SystemTime};

use futures::StreamExt;
use rangemap::RangeSet;
use tollway_core::history::{Seating, Verdict, format::SegmentId};
use tollway_protocol::Height;

use super::{Reader, Shelf, Shelves, shelves::run_of};
use crate::limits;

#[derive(Clone)]
pub struct Keeper {
    pub reader: Arc<Reader>,
    pub shelves: Arc<Shelves>,
}

impl Keeper {
    pub async fn run(self, first_height: Height) {
        loop {
            self.release_blocks(Height(1)).await;
            // The blocks just below a lost one are never sealed.
            if first_height > Height(1) {
                self.release_blocks(first_height).await;
            }
            for shelf in self.shelves.all() {
                self.drop_second_shares(&shelf).await;
                for older in self.shelves.all() {
                    if older.code != shelf.code {
                        self.retire(&older, &shelf).await;
                    }
                }
            }
            self.reader.host.sleep(limits::POLL_INTERVAL).await;
        }
    }

    /// Takes this node's seats among the validators that serve now.
    pub async fn follow_validators(&self) {
        let (seating, sitting) = (self.shelves.seating(), self.reader.peers.epoch().clone());
        if seating.epoch != sitting.number() {
            let seating = Seating::of(&self.reader.spec, &sitting, seating.segment_heights());
            self.shelves.reseat(seating).await.into_iter().for_each(|shelf| self.look_after(shelf));
        }
    }

    pub fn look_after(&self, shelf: Arc<Shelf>) {
        self.reader.host.spawn("place_shares", self.clone().keep_placing(shelf.clone()));
        self.reader.host.spawn("list_shares", self.clone().follow_folder(shelf.clone()));
        self.reader.host.spawn("read_share_pages", self.clone().read_pages(shelf.clone()));
        self.reader.host.spawn("reread_shares", self.clone().reread(shelf.clone()));
        self.reader.host.spawn("scrub", self.clone().scrub(shelf));
    }

    /// Notices shares that leave the folder or come into it, and keeps the folder small.
    async fn follow_folder(self, shelf: Arc<Shelf>) {
        loop {
            let began = self.reader.host.clock();
            shelf.reconcile().await;
            self.shelves.tidy().await;
            self.rest_after(began).await;
        }
    }

    /// Opens and places the pages of which nothing is known, one at a time, as their headers come.
    async fn read_pages(self, shelf: Arc<Shelf>) {
        let Reader { host, lineage, .. } = &*self.reader;
        lineage.find_in_linked(|_| Some(())).await;
        loop {
            for page in shelf.pages_to_read(&lineage.linked()).into_iter().rev() {
                let _hold = shelf.hold(Height(page.heights().start)).await;
                for segment in shelf.unplaced_in(&page.heights()) {
                    self.place_one(&shelf, segment).await;
                }
            }
            host.sleep(limits::POLL_INTERVAL).await;
        }
    }

    async fn rest_after(&self, began: SystemTime) {
        let rest = self.reader.host.since(began) * limits::SHARE_REREAD_REST_FACTOR;
        self.reader.host.sleep(rest.clamp(limits::POLL_INTERVAL, limits::SCRUB_PAUSE_MAX)).await;
    }

    /// Tries again the shares that could not be read. No peer may be able to make them again.
    async fn reread(self, shelf: Arc<Shelf>) {
        loop {
            let began = self.reader.host.clock();
            for segment in shelf.doubted() {
                shelf.examine(segment).await;
            }
            self.rest_after(began).await;
        }
    }

    async fn keep_placing(self, shelf: Arc<Shelf>) {
        loop {
            self.clone().place(shelf.clone()).await;
            shelf.found_unplaced.notified().await;
        }
    }

    /// Compares the shares that were found in the folder with the headers, as those come.
    pub async fn place(self, shelf: Arc<Shelf>) {
        let lineage = &self.reader.lineage;
        while shelf.last_unplaced(&(0..u64::MAX)).is_some() {
            let segment = lineage.find_in_linked(|run| shelf.last_unplaced(run)).await;
            self.place_one(&shelf, segment).await;
        }
    }

    async fn place_one(&self, shelf: &Shelf, segment: SegmentId) {
        if let Some(header) = self.reader.lineage.headers(segment.last..=segment.last).await.pop() {
            shelf.place(segment, header.hash());
        }
    }

    /// Goes up the log, as far as a quorum agrees. It does so under any retention, since the cure for a full
    /// disk is to lower that. The notes stay, since pruned blocks that share a file with others are back after a start.
    async fn release_blocks(&self, from: Height) {
        let store = &self.reader.store;
        let mut next = store.lowest(from);
        while let Some(height) = next {
            let Some(shelf) = self.shelves.due_at(height) else {
                next = store.lowest(self.shelves.next_due(height));
                continue;
            };
            if let Some(last) = shelf.agreed_through(height) {
                next = store.lowest(last.next());
                continue;
            }
            let Some(segment) = shelf.held_at(height).await else { return };
            if !shelf.agreed_at(segment.last).await.contains(&segment) {
                if !self.is_allowed(&shelf, segment, Verdict::DropBlocks).await {
                    return;
                }
                shelf.note_agreed(segment).await;
            }
            next = store.lowest(segment.last.next());
        }
    }

    async fn drop_second_shares(&self, shelf: &Shelf) {
        let Some(lowest) = shelf.next_with_second(Height(1)).await else { return };
        let mut heights = self.shelves.held_as_due(shelf);
        heights.remove(0..lowest.first.0);
        let holders = self.shelves.seating().thresholds(shelf.code).holders_of_one();
        for run in self.worth_polling(shelf, heights, holders) {
            let (mut next, last) = run.into_inner();
            while let Some(segment) =
                shelf.next_with_second(next).await.filter(|it| it.last <= last)
            {
                if !self.is_allowed(shelf, segment, Verdict::DropSecondShare).await {
                    return;
                }
                shelf.drop_second(segment).await;
                next = segment.last.next();
            }
        }
    }

    /// Shares of an older code go when whole blocks would.
    async fn retire(&self, older: &Shelf, due: &Shelf) {
        let mut heights = RangeSet::new();
        for run in self.shelves.held_as_due(due) {
            if older.next_placed(Height(run.start)).await.is_some_and(|it| it.last.0 < run.end) {
                heights.insert(run);
            }
        }
        let holders = self.shelves.seating().thresholds(due.code).holders_of_two();
        for run in self.worth_polling(due, heights, holders) {
            let (mut next, last) = run.into_inner();
            while let Some(segment) = older.next_placed(next).await.filter(|it| it.last <= last) {
                if !self.is_allowed(due, segment, Verdict::DropBlocks).await
                    || self.shelves.seating().due_at(segment.last) != due.code
                {
                    return;
                }
                older.discard(segment).await;
                next = segment.last.next();
            }
        }
    }

    /// Those of the heights at which so many validators claim shares of the shelf's code.
    ///
    /// Liars may claim shares and then not give their hash. So each pass ends at its first failure, and
    /// begins anywhere.
    fn worth_polling(
        &self,
        shelf: &Shelf,
        heights: RangeSet<u64>,
        holders: usize,
    ) -> Vec<RangeInclusive<Height>> {
        let Reader { host, poll, .. } = &*self.reader;
        let Some((low, high)) = heights.first().zip(heights.last()) else { return Vec::new() };
        let start = low.start + host.random() % (high.end - low.start);
        let (mut above, mut below) = (heights.clone(), heights);
        above.remove(0..start);
        below.remove(start..u64::MAX);
        let census = poll.claims.get().census_of(&self.shelves.seating(), shelf.code);
        let stretches = above.into_iter().chain(below).flat_map(|it| census.stretches(&run_of(it)));
        stretches.filter(|it| it.with_shares >= holders).map(|it| it.heights).collect()
    }

    /// Polls the other validators, once this one's own shares have been read in whole.
    async fn is_allowed(&self, shelf: &Shelf, segment: SegmentId, wanted: Verdict) -> bool {
        if !shelf.is_checked(segment).await {
            return false;
        }
        let Some(file) = shelf.file_at(segment.last).await else { return false };
        let (thresholds, mut answers) = self.reader.manifest_hashes(segment.last, shelf.code);
        let (own, mut heard) = (file.manifest().hash(), Vec::new());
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
                shelf.discard(segment).await;
                return false;
            }
            let Some(answer) = answers.next().await else { return false };
            if answer.is_due {
                heard.push(answer.hash);
            }
        }
    }

    /// Reads every share in turn. It begins anywhere, so that restarts leave none out for good.
    pub async fn scrub(self, shelf: Arc<Shelf>) {
        let (host, mut next) = (&self.reader.host, None);
        loop {
            let pause = limits::SCRUB_PERIOD / shelf.segments().max(1) as u32;
            let due = host.sleep(pause.min(limits::SCRUB_PAUSE_MAX));
            let anywhere = || Some(Height(host.random() % shelf.held().last()?.end));
            let held = shelf.held();
            let from = next.or_else(anywhere).filter(|from| held.overlaps(&(from.0..u64::MAX)));
            let segment = shelf.next_held(from.unwrap_or(Height(1))).await;
            if let Some(segment) = segment {
                shelf.check(segment).await;
            }
            next = segment.map(|segment| segment.last.next());
            due.await;
        }
    }
}
