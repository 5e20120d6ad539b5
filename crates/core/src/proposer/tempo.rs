//! How many slices a leader cuts: as many as its views can carry, going by how long they take to commit.
//!
//! While commits are quick, a slice is cut as soon as the last is notarized. Otherwise no slice overlaps another
//! view, so none is cut once a commit takes half an interval. That reacts within one view, since a cut that is
//! still open counts by its age.

use std::{
    collections::VecDeque,
    time::{Duration, SystemTime},
};

use tollway_protocol::{Rules, Timestamp};

use crate::term::Term;

/// A commit is quick if it takes no more than so many spacings of slices.
const QUICK_SPACINGS: u32 = 2;

/// A leader's last cuts in its term.
#[derive(Clone, Default)]
pub struct Tempo {
    /// Newest first.
    cuts: VecDeque<Timing>,
}

#[derive(Clone, Copy)]
struct Timing {
    view: u64,
    cut_at: SystemTime,
    final_at: Option<SystemTime>,
}

impl Tempo {
    pub fn note_cut(&mut self, view: u64, now: SystemTime) {
        self.cuts.push_front(Timing { view, cut_at: now, final_at: None });
        // One or two are open, so this keeps a commit of each kind of view in mind.
        self.cuts.truncate(3);
    }

    pub fn note_final(&mut self, view: u64, now: SystemTime) {
        for timing in self.cuts.iter_mut().filter(|timing| timing.view <= view) {
            timing.final_at.get_or_insert(now);
        }
    }

    /// The longest that a recent cut of the term of `view` has taken to be finalized.
    pub fn commit_time(&self, view: u64, now: SystemTime) -> Duration {
        let recent = self.cuts.iter().filter(|timing| Term::of(timing.view) == Term::of(view));
        let took = |it: &Timing| it.final_at.unwrap_or(now).duration_since(it.cut_at).ok();
        recent.filter_map(took).max().unwrap_or_default()
    }
}

/// When the slices of one block are cut.
#[derive(Clone, Copy)]
pub struct Schedule {
    pub rules: Rules,
    /// The block's.
    pub time: Timestamp,
    pub commit_time: Duration,
}

impl Schedule {
    /// The slice to cut after number `last`, or `None` if the block is to be closed. One that is late is cut at
    /// once, and any before it are left out.
    pub fn next(&self, last: u8, now: Timestamp) -> Option<u8> {
        let mut later = last + 1..self.rules.slices();
        let next = later.clone().rfind(|&slice| self.due(slice) <= now).or(later.next())?;
        (self.due(next).max(now) <= self.last_chance()).then_some(next)
    }

    /// No slice is cut after this, since it would hold up the close.
    pub fn last_chance(&self) -> Timestamp {
        if !self.is_quick() {
            return self.time.minus(self.commit_time);
        }
        // The close waits only for the first round of votes. A little delay costs less than a double gap.
        self.time.plus(self.rules.slice_spacing() / 2).minus(self.commit_time * 2 / 3)
    }

    /// The view that has to be finalized before a slice is cut in `view`. It is of the same term, since
    /// earlier ones may be able to commit only with this.
    pub fn awaited_view(&self, view: u64) -> Option<u64> {
        let awaited = view.checked_sub(if self.is_quick() { 2 } else { 1 })?;
        (Term::of(awaited) == Term::of(view)).then_some(awaited)
    }

    pub fn due(&self, slice: u8) -> Timestamp {
        self.rules.slice_time(self.time, Some(slice))
    }

    fn is_quick(&self) -> bool {
        self.commit_time <= self.rules.slice_spacing() * QUICK_SPACINGS
    }
}
