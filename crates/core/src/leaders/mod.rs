//! Replaces a leader that is slow or censors, in a way that liars cannot use against an honest one.
//!
//! A leader keeps its place for a whole [`Term`], unless it misses its one deadline: **the oldest owed
//! work must be in a block that a majority backs, within a block interval and the leader's part of the
//! bound.** A batch is owed once a quorum has called it ready, which the leader has then been told too.
//! Each commit makes the next one owed.
//!
//! | Rule | | In |
//! |---|---|---|
//! | Owe | A batch's clock starts when a quorum calls it ready, and again after a full, fair block | `lanes/owed` |
//! | Beat | Lateness adds up from block to block, and so does dating blocks in the past | [`Watchdog::keep_beat`] |
//! | Slice | While blocks have room and nothing is under way, owed work is due within two spacings and the bound | [`Watchdog::slice_due`] |
//! | Bound | An allowance and three round trips. Failed terms raise it, and the engine's timeouts with it | `backoff` |
//! | Back | The rest of the bound is for the commit, which may take longer while nobody complains | [`Watchdog::deadline`] |
//! | Excuse | Such a commit does not count against the next, nor do this node's own stalls, waits and deafness | [`Watchdog::excuse`] |
//! | Complain | Past the deadline, or if the leader is silent, say so in every frame | [`Watchdog::review`] |
//! | Cover | With slices, a complaint also covers the leader's silent successors | the same |
//! | Rotate | With slices, a term ends after 160 block intervals, however few views it has had | the same |
//! | Evict | When a majority complains, vote to end the term | the same |
//!
//! A complaint is not a vote: it is not signed, stored or passed on. It takes a majority, since f + 1
//! would let the liars and one slow validator evict anyone. All of this decides only whose turn it is,
//! and never what is valid. Every `now` is read from a clock that never jumps.

mod backoff;
mod delay;
mod ending;
mod facts;
pub mod limits;
mod rest;
#[cfg(test)]
mod tests;
mod waits;

use std::{
    collections::VecDeque,
    time::{Duration, SystemTime},
};

use tollway_protocol::{Height, Rules, ValidatorIndex, limits::SLICES};

use self::{
    backoff::{Backoff, Failure},
    limits::{COMPLAINT_LASTS, ENDINGS_KEPT, SLICED_TERM_INTERVALS, SLIP_DIVISOR, quorums_part},
    waits::Waits,
};
pub use self::{
    delay::Delay,
    ending::{Cause, Ending, Grievance},
    facts::{Facts, VotesHeard, covering_terms},
    rest::Rest,
};
use crate::{
    lanes::{
        Stance,
        limits::{FRAME_PAUSE_MAX, HEARTBEAT, heartbeat},
    },
    term::{TERM_VIEWS, Term},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Decision {
    /// What to say in frames.
    pub stance: Stance,
    /// Whether to vote to end the term.
    pub evicts: bool,
    /// When to review again, unless the view, the chain or another validator's stance changes first.
    pub review_at: SystemTime,
}

/// One validator's watch over whoever leads.
pub struct Watchdog {
    rules: Rules,
    interval: Duration,
    majority: usize,
    started_at: SystemTime,
    /// When the next review was asked for.
    review_at: Option<SystemTime>,
    /// By when this node has read what came during its last stall.
    caught_up_at: SystemTime,
    /// Whether it was reading no frames at the last review.
    was_deaf: bool,
    backoff: Backoff,
    waits: Waits,
    /// The last review, if this node was then waiting for its own execution.
    waiting_since: Option<SystemTime>,
    /// At the last review, and since when. A slice moves these, and not the beat.
    committed_view: u64,
    committed_at: SystemTime,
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
    /// Since when a block has been backed, or the last commit if that is later.
    backed_at: Option<SystemTime>,
    /// Whether nothing suggests that the leader has kept that block from an honest validator.
    is_patient: bool,
    /// Whether the leader has sent a frame during it, or committed a block.
    was_heard: bool,
    /// Whether a majority has ever complained. Those who reach the next term first stop complaining, so
    /// the majority may be gone by the time that this node follows.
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
            backed_at: None,
            is_patient: false,
            was_heard: false,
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
            rules: *rules,
            interval: rules.block_interval(),
            majority: validators / 2 + 1,
            started_at: now,
            review_at: None,
            caught_up_at: now,
            was_deaf: false,
            backoff: Backoff::new(rules, (validators - 1) / 3, now),
            waits: Waits::default(),
            waiting_since: None,
            committed_view: 0,
            committed_at: now,
            beat: Beat { view: 0, height: Height::GENESIS, at: now },
            tenure: Tenure::new(view, now),
            endings: VecDeque::new(),
        }
    }

    pub fn review(&mut self, facts: &Facts, now: SystemTime) -> Decision {
        self.follow(facts, now);
        let bound = self.bound(facts, now);
        self.excuse(facts, bound, now);
        self.keep_beat(facts, bound, now);
        let since = facts.owed.since.min(self.block_owed_since(facts, bound));
        self.waits.forget_before(since.min(self.beat.at));
        let block_due = self.deadline(since, facts, bound);
        let deadline = self.slice_due(facts, bound).map_or(block_due, |due| due.min(block_due));
        let silent_at = self.silent_at(facts.leader_heard_at, facts, bound);
        let successors_silent_at =
            facts.successors_heard_at.map(|heard_at| self.silent_at(heard_at, facts, bound));
        let grievance = match facts.owed.lane {
            _ if now >= silent_at => Some(Grievance::Silent),
            _ if facts.change_omitted_in == Some(self.tenure.term) => {
                Some(Grievance::ChangeOmitted)
            }
            // Just after a commit, when the next block has time to spare.
            _ if self.has_had_its_time(&self.tenure, facts, self.beat.at) => {
                Some(Grievance::TimeIsUp)
            }
            _ if now < deadline => self.passed_over(since, facts, bound).map(Grievance::Overdue),
            _ if now < block_due => Some(Grievance::NoSlice),
            Some(lane) if facts.owed.since == since => Some(Grievance::Overdue(lane)),
            _ => Some(Grievance::NoCommit),
        };
        let earlier_miss = self.tenure.missed_deadline.filter(|_| self.tenure.complaint.is_some());
        self.tenure.missed_deadline = earlier_miss.or((now >= deadline).then_some(deadline));

        let Tenure { term, complaint, has_had_majority, evicted_in, .. } = &mut self.tenure;
        // That vote bars this node from finalizing, so the term may be dead unless others follow.
        let has_voted = *evicted_in > facts.committed_view;
        *complaint = match (grievance, *complaint) {
            (Some(grievance), _) => Some((grievance, None)),
            (None, Some((old, None))) => Some((old, Some(now + COMPLAINT_LASTS))),
            (None, lapsing) => lapsing.filter(|&(_, until)| has_voted || Some(now) < until),
        };
        let evicts = facts.complaints + complaint.iter().count() >= self.majority;
        *has_had_majority |= evicts;
        if evicts {
            *evicted_in = facts.view;
        }

        let covered = match complaint {
            Some(_) if facts.may_slice => &successors_silent_at[..],
            _ => &[],
        };
        let silent = covered.iter().take_while(|&&at| now >= at).count();
        let last_term = Term(term.0 + silent as u64);

        // While this node waits, the deadline moves with the clock.
        let deadline = self.waiting_since.is_none().then_some(deadline);
        let lapses_at = complaint.and_then(|(_, until)| until);
        let times = [deadline, Some(silent_at), covered.get(silent).copied(), lapses_at];
        let review_at = times.into_iter().flatten().filter(|&at| at > now).min();
        let review_at = *self.review_at.insert(review_at.unwrap_or(now + HEARTBEAT));
        Decision {
            stance: if complaint.is_some() {
                Stance::Complaining(last_term)
            } else {
                Stance::Content
            },
            evicts,
            review_at,
        }
    }

    /// When the next whole block became owed.
    pub fn block_owed_since(&self, facts: &Facts, bound: Duration) -> SystemTime {
        // A close cannot be cut before the last slice is notarized, which waits for the slowest of a quorum.
        self.beat.at + if facts.final_slice.is_some() { bound } else { Duration::ZERO }
    }

    /// When a slice, or the close after one, has to be proposed, if the chain waits for nobody but its leader. It
    /// runs from the last commit at the earliest, so no voter's slowness counts in it.
    fn slice_due(&self, facts: &Facts, bound: Duration) -> Option<SystemTime> {
        let has_committed = Term::of(facts.committed_view) == self.tenure.term;
        if !has_committed || facts.has_proposal || facts.is_block_backed {
            return None;
        }
        let spacing = self.interval / u32::from(SLICES);
        // A term's first block may commit before its date, and no slice is due until then.
        let earliest =
            self.tenure.first_dated.map_or(self.committed_at, |at| at.max(self.committed_at));
        let due = |since: SystemTime, spacings: u8| {
            since + spacing * u32::from(spacings.max(2)) + bound + self.waits.since(since)
        };
        let slice = facts.slice_owed_since.map(|since| due(since.max(earliest), 0));
        let close = facts.final_slice.map(|number| due(earliest, SLICES - number));
        slice.into_iter().chain(close).min()
    }

    /// From when a validator counts as silent, unless it is heard again.
    fn silent_at(
        &self,
        heard_at: Option<SystemTime>,
        facts: &Facts,
        bound: Duration,
    ) -> SystemTime {
        let heard_at = heard_at.unwrap_or(self.started_at).max(self.started_at);
        // No frame waits for a disk, so however slow views are, a dead leader is soon passed over.
        let bound = bound.min(self.backoff.short_bound(facts.round_trip));
        (heard_at + heartbeat(facts.may_slice) + bound - quorums_part(&self.rules, bound))
            .max(self.caught_up_at)
    }

    /// A change of leader costs most of a block. So a term goes on if it will soon run out of views anyway, or if
    /// its views take seconds.
    fn has_had_its_time(&self, tenure: &Tenure, facts: &Facts, at: SystemTime) -> bool {
        let interval = self.interval.max(Rules::default().block_interval());
        let views = tenure.view.saturating_sub(tenure.term.first_view());
        let is_due = (u64::from(SLICED_TERM_INTERVALS) / 2..TERM_VIEWS / 2).contains(&views);
        facts.may_slice && is_due && at >= tenure.entered_at + interval * SLICED_TERM_INTERVALS
    }

    /// Under a long bound or long waits a batch expires before its deadline, and the one that replaces it has
    /// a new clock. Only then do expiries count, since a lying gateway can arrange them.
    fn passed_over(
        &self,
        since: SystemTime,
        facts: &Facts,
        bound: Duration,
    ) -> Option<ValidatorIndex> {
        let (lane, term) = facts.owed.passed_over?;
        let is_deadline_blind = bound + self.waits.since(since) >= self.rules.batch_lifetime() / 2;
        (is_deadline_blind && term == self.tenure.term).then_some(lane)
    }

    /// When this node complains about work that is owed `since`, unless something changes first.
    ///
    /// Once a block is backed in time, its commit waits only for the slowest validator of a quorum. Or else its
    /// leader has left an honest validator out while the liars withhold their votes, and that one complains.
    fn deadline(&self, since: SystemTime, facts: &Facts, bound: Duration) -> SystemTime {
        // A new leader has to fetch what it inherits and cut a backlog, so it has the whole bound to be backed.
        let first_due = self.tenure.leads_from + bound + self.waits.since(self.tenure.leads_from);
        let commit_due = self.commit_due(since, facts, bound);
        let backing_due = first_due.max(commit_due - quorums_part(&self.rules, bound));
        if self.tenure.backed_at.is_none_or(|at| at >= backing_due) {
            backing_due
        } else if !self.tenure.is_patient {
            commit_due.max(first_due)
        } else {
            let patience = self.backoff.short_bound(facts.round_trip).saturating_sub(bound);
            commit_due.max(first_due) + patience
        }
    }

    /// When work that is owed `since` should be committed, unless the leader is new.
    fn commit_due(&self, since: SystemTime, facts: &Facts, bound: Duration) -> SystemTime {
        // A batch that just misses a cut waits a whole view for the next. Unless a raised bound allows for that
        // too, it can fit most blocks, and still cost a leader its term now and then.
        let view = self.interval.max(bound - self.backoff.bound(0, facts.round_trip));
        // A term's first cut is made before its block's date, and the second only an interval after that date.
        let since = match self.tenure.first_dated {
            Some(date) if since >= self.tenure.leads_from => since.max(date),
            _ => since,
        };
        since + view + bound + self.waits.since(since)
    }

    /// Notes the time since the last review that was not the leader's fault.
    fn excuse(&mut self, facts: &Facts, bound: Duration, now: SystemTime) {
        // A stalled node has yet to read what came meanwhile, and its complaint alone would end the others'
        // patience. It takes as long again, but not twice in a row, since every timer is a little late.
        if let Some(review_at) = self.review_at.filter(|&at| at > self.caught_up_at)
            && let Ok(stall) = now.duration_since(review_at)
        {
            self.waits.add(review_at - stall.min(bound), now);
            self.caught_up_at = now + stall.min(bound);
        }

        // A node that has stopped reading frames would take every leader for silent, though its timers are on time.
        // If the others really have stopped, there is no majority to complain with.
        let peers_heard_at = facts.peers_heard_at.unwrap_or(self.started_at).max(self.started_at);
        let is_deaf = now > peers_heard_at + heartbeat(facts.may_slice) + FRAME_PAUSE_MAX;
        if is_deaf {
            self.waits.add(peers_heard_at, now);
            self.caught_up_at = self.caught_up_at.max(now + FRAME_PAUSE_MAX);
        } else if self.was_deaf {
            // The leader's next frame may come a whole heartbeat after the others'.
            self.caught_up_at = self.caught_up_at.max(now + heartbeat(facts.may_slice));
        }
        self.was_deaf = is_deaf;

        self.waits.add(self.waiting_since.unwrap_or(now), now);
        // Otherwise a leader could slow the chain with huge valid blocks, and keep its term.
        let is_executing = facts.awaits_execution && facts.owed.overfilled_in != self.tenure.term;
        self.waiting_since = is_executing.then_some(now);

        // A commit's usual time is not excused, or a leader could make every block that much later.
        let last_committed = std::mem::replace(&mut self.committed_view, facts.committed_view);
        if facts.committed_view > last_committed {
            self.committed_at = now;
            if let Some(backed_at) = self.tenure.backed_at.take()
                && self.tenure.is_patient
            {
                self.waits.add(backed_at + quorums_part(&self.rules, bound), now);
            }
        }
        let backed_at = self.tenure.backed_at.unwrap_or(now);
        self.tenure.backed_at = facts.is_block_backed.then_some(backed_at);
        // A node that lags cannot tell that the leader has kept the block from it. It is often the very voter that
        // the commit waits for, and its complaint would end everyone's patience.
        self.tenure.is_patient = facts.complaints == 0 && (facts.holds_block || facts.lags);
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
            at = at.min(last + pace * blocks + self.waits.since(last));
        } else if Term::of(facts.committed_view) == self.tenure.term {
            // An earlier leader's slice may have fixed this block's date, however long ago.
            if facts.may_slice {
                at = now;
            }
            let ahead = facts.committed_ahead.min(self.rules.clock_tolerance());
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
        self.tenure.was_heard = facts.leader_heard_at >= Some(self.tenure.entered_at)
            || Term::of(facts.committed_view) == self.tenure.term;
        if !facts.first_block_wait.is_zero() {
            let latest = self.tenure.entered_at + self.interval;
            self.tenure.leads_from = latest.min(now + facts.first_block_wait);
        }
    }

    fn note_end(&mut self, old: Tenure, facts: &Facts, now: SystemTime) {
        let Facts { committed_view, votes_heard, .. } = *facts;
        // The others may have entered the term a little sooner.
        if self.has_had_its_time(&old, facts, now + self.interval)
            || matches!(old.complaint, Some((Grievance::TimeIsUp, _)))
        {
            return;
        }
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
                // Liars can have others' deadlines be an interval and a part of the bound later.
                let bound = self.bound(facts, now);
                let overrun = now.duration_since(deadline + bound).unwrap_or_default();
                let is_slow =
                    committed_view < old.term.first_view() && overrun > self.interval.max(bound);
                Some(Failure::Late { overrun: if is_slow { overrun } else { Duration::ZERO } })
            }
            // A lane that is overdue before any deadline was passed over. A lying gateway can arrange that
            // under a long bound, and must not keep the bound long by it.
            Cause::Evicted(Some(Grievance::Overdue(_))) if old.missed_deadline.is_none() => None,
            // Or else a row of dead leaders would raise the bound until the rest no longer seemed silent.
            Cause::Evicted(_) if !old.was_heard => None,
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

    /// When the present leader's first cut was due.
    pub fn leads_from(&self) -> SystemTime {
        self.tenure.leads_from
    }

    /// How late a leader may be now.
    pub fn bound(&self, facts: &Facts, now: SystemTime) -> Duration {
        self.backoff.bound(self.strikes(now).max(facts.shared_strikes), facts.round_trip)
    }

    /// The factor by which the engine's `timeout` outlasts a deadline, which allows a raised bound twice. On a quick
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
