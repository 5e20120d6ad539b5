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

#[cfg(test)]
mod tests {
    use tollway_protocol::Version;

    use super::*;

    /// When each slice of the block of time 500 is cut, if the one before was at 0 and there is always work.
    fn cuts(commit_ms: u64) -> Vec<u64> {
        let rules = Rules { version: Version::SLICES, ..Rules::default() };
        let commit_time = Duration::from_millis(commit_ms);
        let schedule = Schedule { rules, time: Timestamp(500), commit_time };
        let is_overlapping = schedule.awaited_view(5) == Some(3);
        // The first waits for its parent's commit.
        let (mut cuts, mut last, mut now) = (Vec::new(), 0, Timestamp(commit_ms));
        while let Some(slice) = schedule.next(last, now) {
            (last, now) = (slice, now.max(schedule.due(slice)));
            cuts.push(now.0);
            now = now.plus(if is_overlapping { commit_time * 2 / 3 } else { commit_time });
        }
        cuts
    }

    #[test]
    fn slower_commits_leave_fewer_slices_and_none_that_would_hold_up_the_close() {
        assert_eq!(cuts(50), [63, 125, 188, 250, 313, 375, 438]);
        assert_eq!(cuts(90), [90, 150, 210, 270, 330, 390, 450]);
        assert_eq!(cuts(120), [120, 200, 280, 360, 440]);
        assert_eq!(cuts(150), [150, 300]);
        assert_eq!(cuts(240), [240]);
        assert_eq!(cuts(260), [0; 0]);
    }

    #[test]
    fn a_cut_that_is_still_open_counts_by_its_age_and_only_in_its_own_term() {
        let at = |ms| SystemTime::UNIX_EPOCH + Duration::from_millis(ms);
        let mut tempo = Tempo::default();
        tempo.note_cut(5, at(0));
        tempo.note_final(5, at(50));
        tempo.note_cut(6, at(60));
        let took = |view, now| tempo.commit_time(view, at(now)).as_millis();
        assert_eq!([took(7, 100), took(7, 400), took(1001, 400)], [50, 340, 0]);
    }
}
