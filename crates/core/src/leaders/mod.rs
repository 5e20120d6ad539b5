//! Replaces a leader that is slow or censors, in a way that liars cannot use against an honest one.
//!
//! A leader keeps its place for a whole [`Term`], unless it misses its one deadline: **the oldest owed
//! work must be committed within a block interval and the bound.** A batch is owed once a quorum has
//! called it ready, which the leader has then been told too. Each commit makes the next one owed.
//!
//! | Rule | | In |
//! |---|---|---|
//! | Owe | A batch's clock starts when a quorum calls it ready, and again after a full, fair block | `lanes/owed` |
//! | Beat | Lateness adds up from block to block, and so does dating blocks in the past | [`Watchdog::keep_beat`] |
//! | Bound | An allowance and three round trips. Failed terms raise it, and the engine's timeouts with it | `backoff` |
//! | Excuse | A new leader has one bound once its block is due, and this node's own waits for execution do not count | [`Watchdog::deadline`] |
//! | Complain | Past the deadline, or if the leader is silent, say so in every frame | [`Watchdog::review`] |
//! | Evict | When a majority complains, vote to end the term, after any block that is under way | the same |
//!
//! A complaint is not a vote: it is not signed, stored or passed on. It takes a majority, since f + 1
//! would let the liars and one slow validator evict anyone. All of this decides only whose turn it is,
//! and never what is valid. Every `now` is read from a clock that never jumps.

mod backoff;
mod delay;
pub mod limits;
mod rest;
#[cfg(test)]
mod tests;

use std::{
    cmp::Ordering,
    collections::VecDeque,
    fmt,
    ops::Range,
    time::{Duration, SystemTime},
};

use tollway_protocol::{Height, Rules, ValidatorIndex};

use self::{
    backoff::{Backoff, Failure},
    limits::{COMPLAINT_LASTS, ENDINGS_KEPT, SLIP_DIVISOR},
};
pub use self::{delay::Delay, rest::Rest};
use crate::{
    lanes::{Owed, Stance, limits::HEARTBEAT},
    term::Term,
};

/// What a validator sees at one moment.
#[derive(Clone, Copy, Debug)]
pub struct Facts {
    /// The view that its engine is in, and that of its last committed block.
    pub view: u64,
    pub committed_view: u64,
    /// That block's height, and how far it is dated in the past or the future.
    pub committed_height: Height,
    pub committed_age: Duration,
    pub committed_ahead: Duration,
    /// See [`crate::proposer::first_block_wait`].
    pub first_block_wait: Duration,
    pub owed: Owed,
    /// The term whose leader was sent a valid change some blocks ago, and has recorded none.
    pub change_omitted_in: Option<Term>,
    /// When the leader last sent a frame as a voter.
    pub leader_heard_at: Option<SystemTime>,
    /// How many other validators are complaining of this term.
    pub complaints: usize,
    /// Whether the leader has sent a cut that is not committed yet.
    pub is_block_under_way: bool,
    /// Whether this node has yet to execute what it needs in order to judge the next block.
    pub awaits_execution: bool,
    /// How long a quorum takes to answer this node.
    pub round_trip: Duration,
    pub votes_heard: VotesHeard,
    /// The most strikes that a majority say that they have. One that has restarted, or has skipped
    /// terms, would otherwise give every term up too soon.
    pub shared_strikes: u32,
}

/// When a vote for a block last came during its own term, and when one last came after its term had ended.
#[derive(Clone, Copy, Debug, Default)]
pub struct VotesHeard {
    in_term: Option<SystemTime>,
    after_term: Option<SystemTime>,
}

impl VotesHeard {
    /// The vote need not be verified: a liar could as well send a real one late.
    pub fn note(&mut self, vote_view: u64, own_view: u64, now: SystemTime) {
        match Term::of(vote_view).cmp(&Term::of(own_view)) {
            Ordering::Less => self.after_term = Some(now),
            Ordering::Equal => self.in_term = Some(now),
            Ordering::Greater => {}
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Decision {
    /// What to say in frames.
    pub stance: Stance,
    /// Whether to vote to end the term.
    pub evicts: bool,
    /// When to review again, unless the view, the chain or another validator's stance changes first.
    pub review_at: SystemTime,
}

/// Why a validator complains.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Grievance {
    Silent,
    NoCommit,
    /// The oldest work that is overdue is a batch of this lane.
    Overdue(ValidatorIndex),
    ChangeOmitted,
}

/// A term that ended before its last view.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ending {
    pub term: Term,
    pub at: SystemTime,
    pub cause: Cause,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// A majority complained. This node's own grievance is given, if it had one.
    Evicted(Option<Grievance>),
    /// The leader gave up, its proposal was refused, or the engine timed out.
    Abandoned,
}

/// One validator's watch over whoever leads.
pub struct Watchdog {
    interval: Duration,
    batch_lifetime: Duration,
    clock_tolerance: Duration,
    majority: usize,
    started_at: SystemTime,
    backoff: Backoff,
    /// When this node has lately waited for its own execution, oldest first, and since when it does.
    waits: VecDeque<Range<SystemTime>>,
    waiting_since: Option<SystemTime>,
    beat: Beat,
    tenure: Tenure,
    /// Oldest first.
    endings: VecDeque<Ending>,
}

/// The last committed block, and when it counts as having been committed.
struct Beat {
    view: u64,
    height: Height,
    at: SystemTime,
}

/// What is known of the present term.
struct Tenure {
    term: Term,
    entered_at: SystemTime,
    /// When its first cut was due.
    leads_from: SystemTime,
    /// The date of its first committed block.
    first_dated: Option<SystemTime>,
    /// The latest view of it that was seen.
    view: u64,
    /// Why this node is complaining, and until when if the cause has gone.
    complaint: Option<(Grievance, Option<SystemTime>)>,
    /// Since when a majority has been complaining, and the bound at that time.
    majority: Option<(SystemTime, Duration)>,
    /// Whether one ever has. Those who reach the next term first stop complaining, so the majority may
    /// be gone by the time that this node follows.
    has_had_majority: bool,
    /// The first that this node's present complaint is about.
    missed_deadline: Option<SystemTime>,
    /// The last view in which this node has voted to end the term, or 0.
    evicted_in: u64,
}

impl Tenure {
    fn new(view: u64, now: SystemTime) -> Self {
        Self {
            term: Term::of(view),
            entered_at: now,
            leads_from: now,
            first_dated: None,
            view,
            complaint: None,
            majority: None,
            has_had_majority: false,
            missed_deadline: None,
            evicted_in: 0,
        }
    }
}

impl Watchdog {
    /// For an engine that starts in `view`.
    pub fn new(rules: &Rules, validators: usize, view: u64, now: SystemTime) -> Self {
        Self {
            interval: rules.block_interval(),
            batch_lifetime: rules.batch_lifetime(),
            clock_tolerance: rules.clock_tolerance(),
            majority: validators / 2 + 1,
            started_at: now,
            backoff: Backoff::new(rules, (validators - 1) / 3, now),
            waits: VecDeque::new(),
            waiting_since: None,
            beat: Beat { view: 0, height: Height::GENESIS, at: now },
            tenure: Tenure::new(view, now),
            endings: VecDeque::new(),
        }
    }

    pub fn review(&mut self, facts: &Facts, now: SystemTime) -> Decision {
        self.follow(facts, now);
        let bound = self.bound(facts, now);
        self.keep_beat(facts, bound, now);
        let since = facts.owed.since.min(self.beat.at);
        self.waits.retain(|wait| wait.end > since);
        let deadline = self.deadline(since, facts, now);
        let heard_at = facts.leader_heard_at.unwrap_or(self.started_at).max(self.started_at);
        // No frame waits for a disk, so however slow views are, a dead leader is soon passed over.
        let frames_bound = bound.min(self.backoff.short_bound(facts.round_trip));
        let silent_at = heard_at + HEARTBEAT + frames_bound;
        let grievance = match facts.owed.lane {
            _ if now >= silent_at => Some(Grievance::Silent),
            _ if facts.change_omitted_in == Some(self.tenure.term) => {
                Some(Grievance::ChangeOmitted)
            }
            _ if now < deadline => self.passed_over(facts, bound).map(Grievance::Overdue),
            Some(lane) if facts.owed.since == since => Some(Grievance::Overdue(lane)),
            _ => Some(Grievance::NoCommit),
        };
        let earlier_miss = self.tenure.missed_deadline.filter(|_| self.tenure.complaint.is_some());
        self.tenure.missed_deadline = earlier_miss.or((now >= deadline).then_some(deadline));

        let Tenure { term, entered_at, complaint, majority, has_had_majority, evicted_in, .. } =
            &mut self.tenure;
        // That vote bars this node from finalizing, so the term may be dead unless others follow.
        let has_voted = *evicted_in > facts.committed_view;
        *complaint = match (grievance, *complaint) {
            (Some(grievance), _) => Some((grievance, None)),
            (None, Some((old, None))) => Some((old, Some(now + COMPLAINT_LASTS))),
            (None, lapsing) => lapsing.filter(|&(_, until)| has_voted || Some(now) < until),
        };
        let complaints = facts.complaints + complaint.iter().count();
        *majority = (complaints >= self.majority).then(|| majority.unwrap_or((now, bound)));
        *has_had_majority |= majority.is_some();
        // A vote to end the term would waste that block, and so make a short delay a long one.
        // A leader that is still on its predecessor's work gets no grace, or each liar in a row would.
        let has_grace = facts.is_block_under_way && facts.owed.since >= *entered_at;
        // A silent leader's last block has already had a bound.
        let is_silent = grievance == Some(Grievance::Silent);
        let grace = if has_grace && !is_silent { bound } else { Duration::ZERO };
        // If the grace grew with the bound, those who had voted by then would be left to wait for the rest.
        let evict_at = majority.map(|(since, first_bound)| since + grace.min(first_bound));
        let evicts = evict_at.is_some_and(|at| now >= at);
        if evicts {
            *evicted_in = facts.view;
        }

        // While this node waits for execution, the deadline moves with the clock.
        let deadline = self.waiting_since.is_none().then_some(deadline);
        let times = [deadline, Some(silent_at), complaint.and_then(|(_, until)| until), evict_at];
        let review_at = times.into_iter().flatten().filter(|&at| at > now).min();
        Decision {
            stance: if complaint.is_some() { Stance::Complaining(*term) } else { Stance::Content },
            evicts,
            review_at: review_at.unwrap_or(now + HEARTBEAT),
        }
    }

    /// Under a long bound a batch expires before its deadline, and the one that replaces it has a new clock.
    /// Only then do expiries count, since a lying gateway can arrange them.
    fn passed_over(&self, facts: &Facts, bound: Duration) -> Option<ValidatorIndex> {
        let (lane, term) = facts.owed.passed_over?;
        let is_deadline_blind = bound >= self.batch_lifetime / 2;
        (is_deadline_blind && term == self.tenure.term).then_some(lane)
    }

    /// When work that is owed `since` has to be committed.
    fn deadline(&self, since: SystemTime, facts: &Facts, now: SystemTime) -> SystemTime {
        // A batch that just misses a cut waits a whole view for the next. Unless a raised bound allows for that
        // too, it can fit most blocks, and still cost a leader its term now and then.
        let bound = self.bound(facts, now);
        let view = self.interval.max(bound - self.backoff.bound(0, facts.round_trip));
        // A term's first cut is made before its block's date, and the second only an interval after that date.
        let since = match self.tenure.first_dated {
            Some(date) if since >= self.tenure.leads_from => since.max(date),
            _ => since,
        };
        let after = |start, allowed| start + allowed + self.waited(start, now);
        after(since, view + bound).max(after(self.tenure.leads_from, bound))
    }

    /// How much of the time from `start` this node has waited for its own execution.
    fn waited(&self, start: SystemTime, now: SystemTime) -> Duration {
        let waits = self.waits.iter().cloned().chain(self.waiting_since.map(|since| since..now));
        waits.filter_map(|wait| wait.end.duration_since(wait.start.max(start)).ok()).sum()
    }

    /// A commit counts as made no later than about an interval after its leader's last, and than a bound
    /// after its date.
    ///
    /// Otherwise a leader could make every block late by the bound, and the chain would lose a third of
    /// its capacity. Or it could let the chain's time fall behind until no transfer could be admitted.
    fn keep_beat(&mut self, facts: &Facts, bound: Duration, now: SystemTime) {
        let Beat { view, height, at: last } = self.beat;
        if facts.committed_height <= height {
            return;
        }
        self.backoff.note_commit(facts.committed_age, facts.round_trip);
        let mut at = now.min((now + bound).checked_sub(facts.committed_age).unwrap_or(now));
        if Term::of(view) == self.tenure.term {
            // Where the bound is over an interval, so may a view be.
            let pace = bound.max(self.interval + self.interval / SLIP_DIVISOR);
            let blocks = facts.committed_height.above(height) as u32;
            at = at.min(last + pace * blocks + self.waited(last, now));
        } else if Term::of(facts.committed_view) == self.tenure.term {
            let ahead = facts.committed_ahead.min(self.clock_tolerance);
            self.tenure.first_dated = (now + ahead).checked_sub(facts.committed_age);
            at += ahead;
        }
        self.beat = Beat { view: facts.committed_view, height: facts.committed_height, at };
    }

    fn follow(&mut self, facts: &Facts, now: SystemTime) {
        if Term::of(facts.view) > self.tenure.term {
            let old = std::mem::replace(&mut self.tenure, Tenure::new(facts.view, now));
            self.note_end(old, facts, now);
        }
        self.tenure.view = facts.view;
        if !facts.first_block_wait.is_zero() {
            let latest = self.tenure.entered_at + self.interval;
            self.tenure.leads_from = latest.min(now + facts.first_block_wait);
        }

        // Otherwise a leader could slow the chain with huge valid blocks, and keep its term.
        let is_excused = facts.awaits_execution && facts.owed.overfilled_in != self.tenure.term;
        match self.waiting_since {
            None if is_excused => self.waiting_since = Some(now),
            Some(since) if !is_excused => {
                self.waits.push_back(since..now);
                self.waiting_since = None;
            }
            _ => {}
        }
    }

    fn note_end(&mut self, old: Tenure, facts: &Facts, now: SystemTime) {
        let Facts { committed_view, votes_heard, .. } = *facts;
        let has_run_out = old.view.max(committed_view) + 1 >= old.term.next().first_view();
        let cause = if old.has_had_majority {
            Cause::Evicted(old.complaint.map(|(grievance, _)| grievance))
        } else if has_run_out || committed_view == 0 {
            return;
        } else {
            Cause::Abandoned
        };
        let was_silent = matches!(old.complaint, Some((Grievance::Silent, _)));
        let missed_by_votes = old.missed_deadline.filter(|_| !was_silent).filter(|&deadline| {
            votes_heard.in_term >= Some(deadline) || votes_heard.after_term >= Some(old.entered_at)
        });
        let failure = match cause {
            _ if let Some(deadline) = missed_by_votes => {
                // Liars decide whether there is a grace, and can have others' deadlines be an interval later.
                let bound = self.bound(facts, now);
                let overrun = now.duration_since(deadline + bound).unwrap_or_default();
                let is_slow =
                    committed_view < old.term.first_view() && overrun > self.interval.max(bound);
                Some(Failure::Late { overrun: if is_slow { overrun } else { Duration::ZERO } })
            }
            // A lane that is overdue before any deadline was passed over. A lying gateway can arrange that
            // under a long bound, and must not keep the bound long by it.
            Cause::Evicted(Some(Grievance::Overdue(_))) if old.missed_deadline.is_none() => None,
            Cause::Evicted(_) => Some(Failure::Other),
            Cause::Abandoned => None,
        };
        if let Some(failure) = failure {
            self.backoff.strike(failure, facts.round_trip, now);
        }
        self.backoff.note_early_end();
        if self.endings.len() == ENDINGS_KEPT {
            self.endings.pop_front();
        }
        self.endings.push_back(Ending { term: old.term, at: now, cause });
    }

    /// When the last commit counts as having been made.
    pub fn beat_at(&self) -> SystemTime {
        self.beat.at
    }

    /// When the present leader's first cut was due.
    pub fn leads_from(&self) -> SystemTime {
        self.tenure.leads_from
    }

    /// How late a leader may be now.
    pub fn bound(&self, facts: &Facts, now: SystemTime) -> Duration {
        self.backoff.bound(self.strikes(now).max(facts.shared_strikes), facts.round_trip)
    }

    /// The factor by which the engine's `timeout` outlasts a deadline and the grace after it. On a quick
    /// chain it is 1, so that a dead or lying leader cannot use all of a bound that other liars have raised.
    pub fn stretch(&self, timeout: Duration, facts: &Facts, now: SystemTime) -> u32 {
        if self.backoff.is_chain_quick() {
            return 1;
        }
        (self.interval + 2 * self.bound(facts, now)).div_duration_f64(timeout).ceil() as u32
    }

    /// The failed terms that are not forgiven yet.
    pub fn strikes(&self, now: SystemTime) -> u32 {
        self.backoff.strikes(now)
    }

    /// The last few terms that ended early, oldest first.
    pub fn endings(&self) -> impl DoubleEndedIterator<Item = &Ending> {
        self.endings.iter()
    }
}

impl fmt::Display for Cause {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Evicted(Some(Grievance::Silent)) => write!(formatter, "it was silent"),
            Self::Evicted(Some(Grievance::ChangeOmitted)) => {
                write!(formatter, "it did not record an approved change")
            }
            Self::Evicted(Some(Grievance::NoCommit)) => {
                write!(formatter, "it committed no block in time")
            }
            Self::Evicted(Some(Grievance::Overdue(lane))) => {
                write!(formatter, "it did not commit lane {}'s batches in time", lane.0)
            }
            Self::Evicted(None) => write!(formatter, "other validators complained"),
            Self::Abandoned => write!(formatter, "it gave up, or its view failed"),
        }
    }
}
