//! What this validator says of the present leader, and what it makes of the term once that has ended.

use std::time::{Duration, SystemTime};

use tollway_protocol::Rules;

use super::{
    Cause, Facts, Grievance,
    backoff::Failure,
    limits::{COMPLAINT_LASTS, SLICED_TERM_INTERVALS},
};
use crate::term::{TERM_VIEWS, Term};

pub(super) struct Tenure {
    interval: Duration,
    pub term: Term,
    entered_at: SystemTime,
    /// The latest view of it that was seen.
    view: u64,
    /// Why this node is complaining, and until when if the cause has gone.
    pub complaint: Option<(Grievance, Option<SystemTime>)>,
    /// Whether the leader has sent a frame during it, or committed a block.
    was_heard: bool,
    /// The first that this node's present complaint is about.
    missed_deadline: Option<SystemTime>,
    /// The last view in which this node has voted to end the term. Those who reach the next term first stop
    /// complaining, so the majority may be gone by the time that this node follows.
    evicted_in: Option<u64>,
}

impl Tenure {
    pub fn new(rules: &Rules, view: u64, now: SystemTime) -> Self {
        Self {
            interval: rules.block_interval(),
            term: Term::of(view),
            entered_at: now,
            view,
            complaint: None,
            was_heard: false,
            missed_deadline: None,
            evicted_in: None,
        }
    }

    pub fn follow(&mut self, facts: &Facts) {
        self.view = facts.view;
        self.was_heard = facts.leader_heard_at >= Some(self.entered_at)
            || Term::of(facts.committed_view) == self.term;
    }

    /// Begins, keeps or drops the complaint. `missed` is the deadline, if it has passed.
    pub fn complain(
        &mut self,
        grievance: Option<Grievance>,
        missed: Option<SystemTime>,
        facts: &Facts,
        now: SystemTime,
    ) {
        self.missed_deadline = self.missed_deadline.filter(|_| self.complaint.is_some()).or(missed);
        // That vote bars this node from finalizing, so the term may be dead unless others follow.
        let has_voted = self.evicted_in > Some(facts.committed_view);
        self.complaint = match (grievance, self.complaint) {
            (Some(grievance), _) => Some((grievance, None)),
            (None, Some((old, None))) => Some((old, Some(now + COMPLAINT_LASTS))),
            (None, lapsing) => lapsing.filter(|&(_, until)| has_voted || Some(now) < until),
        };
    }

    pub fn note_majority(&mut self) {
        self.evicted_in = Some(self.view);
    }

    /// A change of leader costs most of a block. So a term goes on if it will soon run out of views anyway, or if
    /// its views take seconds.
    pub fn has_had_its_time(&self, facts: &Facts, at: SystemTime) -> bool {
        let interval = self.interval.max(Rules::default().block_interval());
        let views = self.view.saturating_sub(self.term.first_view());
        let is_due = (u64::from(SLICED_TERM_INTERVALS) / 2..TERM_VIEWS / 2).contains(&views);
        facts.may_slice && is_due && at >= self.entered_at + interval * SLICED_TERM_INTERVALS
    }

    /// Why the term has ended, unless it has run its course.
    pub fn early_end(&self, facts: &Facts, now: SystemTime) -> Option<Cause> {
        let grievance = self.complaint.map(|(grievance, _)| grievance);
        let has_run_out = self.view.max(facts.committed_view) + 1 >= self.term.next().first_view();
        // The others may have entered the term a little sooner.
        if self.has_had_its_time(facts, now + self.interval)
            || grievance == Some(Grievance::TimeIsUp)
        {
            None
        } else if self.evicted_in.is_some() {
            Some(Cause::Evicted(grievance))
        } else if has_run_out || facts.committed_view == 0 {
            None
        } else {
            Some(Cause::Abandoned)
        }
    }

    /// Whether a term that has ended early is a strike, and of what kind.
    pub fn failure(
        &self,
        cause: Cause,
        facts: &Facts,
        bound: Duration,
        now: SystemTime,
    ) -> Option<Failure> {
        let Facts { committed_view, votes_heard, .. } = *facts;
        let was_silent = matches!(self.complaint, Some((Grievance::Silent, _)));
        let missed_by_votes = self.missed_deadline.filter(|_| !was_silent).filter(|&deadline| {
            votes_heard.in_term >= Some(deadline) || votes_heard.after_term >= Some(self.entered_at)
        });
        match cause {
            _ if let Some(deadline) = missed_by_votes => {
                // Liars can have others' deadlines be an interval and a part of the bound later.
                let overrun = now.duration_since(deadline + bound).unwrap_or_default();
                let is_slow =
                    committed_view < self.term.first_view() && overrun > self.interval.max(bound);
                Some(Failure::Late { overrun: if is_slow { overrun } else { Duration::ZERO } })
            }
            // A lane that is overdue before any deadline was passed over. A lying gateway can arrange that
            // under a long bound, and must not keep the bound long by it.
            Cause::Evicted(Some(Grievance::Overdue(_))) if self.missed_deadline.is_none() => None,
            // Or else a row of dead leaders would raise the bound until the rest no longer seemed silent.
            Cause::Evicted(_) if !self.was_heard => None,
            Cause::Evicted(_) => Some(Failure::Other),
            Cause::Abandoned => None,
        }
    }
}
