//! Replaces a leader that is slow or censors, in a way that liars cannot use against an honest one.
//!
//! A leader keeps its place for a whole [`Term`], unless it misses its one deadline: **the oldest owed
//! work must be in a block that a majority backs, within a block interval and the leader's part of the
//! bound.** Each commit makes the next one owed. So is a batch that a quorum has called ready, which the leader
//! has then been told too, once a block of a later date has left it out.
//!
//! | Rule | | In |
//! |---|---|---|
//! | Owe | A batch's clock starts when a quorum calls it ready, and again after a full, fair block | `lanes/owed` |
//! | Beat | Lateness adds up from block to block, and so does dating blocks in the past | `deadlines` |
//! | Slice | While blocks have room and nothing is under way, owed work is due within two spacings and the bound | the same |
//! | Back | The rest of the bound is for the commit, which may take longer while nobody complains | the same |
//! | Bound | An allowance, three round trips, and this node's own stalls and syncs. Failed terms raise it | `backoff` |
//! | Excuse | No clock runs while this node stalls, executes, or hears no quorum | `excuses` |
//! | Complain | Past the deadline, or if the leader is silent, say so in every frame | `tenure` |
//! | Rotate | With slices, a term ends after 160 block intervals, however few views it has had | the same |
//! | Cover | With slices, a complaint also covers the leader's silent successors | [`Watchdog::review`] |
//! | Evict | When a majority complains, vote to end the term | the same |
//!
//! A complaint is not a vote: it is not signed, stored or passed on. It takes a majority, since f + 1
//! would let the liars and one slow validator evict anyone. All of this decides only whose turn it is,
//! and never what is valid. Every `now` is read from a clock that never jumps.

mod backoff;
mod deadlines;
mod delay;
mod ending;
mod excuses;
mod facts;
pub mod limits;
mod rest;
mod tenure;
#[cfg(test)]
mod tests;
mod waits;

use std::{
    collections::VecDeque,
    time::{Duration, SystemTime},
};

use tollway_protocol::Rules;

use self::{
    backoff::{Backoff, Bounds},
    deadlines::Deadlines,
    excuses::Excuses,
    limits::{ENDINGS_KEPT, STRIKES_QUICK, quorums_part},
    tenure::Tenure,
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
        limits::{HEARTBEAT, heartbeat},
    },
    term::Term,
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
    faults: usize,
    majority: usize,
    backoff: Backoff,
    excuses: Excuses,
    deadlines: Deadlines,
    tenure: Tenure,
    /// Oldest first.
    endings: VecDeque<Ending>,
}

impl Watchdog {
    /// For an engine that starts in `view`.
    pub fn new(rules: &Rules, validators: usize, view: u64, now: SystemTime) -> Self {
        let faults = (validators - 1) / 3;
        Self {
            rules: *rules,
            faults,
            majority: validators / 2 + 1,
            backoff: Backoff::new(rules, faults, now),
            excuses: Excuses::new(now),
            deadlines: Deadlines::new(rules, Term::of(view), now),
            tenure: Tenure::new(rules, view, now),
            endings: VecDeque::new(),
        }
    }

    pub fn review(&mut self, facts: &Facts, now: SystemTime) -> Decision {
        if Term::of(facts.view) > self.tenure.term {
            self.end_term(facts, now);
        }
        self.tenure.follow(facts);
        self.excuses.note(facts, self.bound(facts, now), now);
        let bounds = self.bounds(facts, now);
        if self.deadlines.note(facts, bounds.whole, &mut self.excuses.waits, now) {
            self.backoff.note_commit(facts.committed_age, facts.round_trip);
        }

        let (deadline, lateness) = self.deadlines.next(facts, bounds, &self.excuses.waits, now);
        let silent_at = self.silent_at(facts.leader_heard_at, facts, bounds);
        let grievance = if now >= silent_at {
            Some(Grievance::Silent)
        } else if facts.change_omitted_in == Some(self.tenure.term) {
            Some(Grievance::ChangeOmitted)
        } else if self.tenure.has_had_its_time(facts, self.deadlines.beat_at()) {
            // Just after a commit, when the next block has time to spare.
            Some(Grievance::TimeIsUp)
        } else {
            lateness
        };
        self.tenure.complain(grievance, (now >= deadline).then_some(deadline), facts, now);
        let complaint = self.tenure.complaint;
        let evicts = facts.complaints + complaint.iter().count() >= self.majority;
        if evicts {
            self.tenure.note_majority();
        }

        let successors_silent_at =
            facts.successors_heard_at.map(|heard_at| self.silent_at(heard_at, facts, bounds));
        let covered = match complaint {
            Some(_) if facts.may_slice => &successors_silent_at[..],
            _ => &[],
        };
        let silent = covered.iter().take_while(|&&at| now >= at).count();
        let stance = match complaint {
            Some(_) => Stance::Complaining(Term(self.tenure.term.0 + silent as u64)),
            None => Stance::Content,
        };

        let deadline = (!self.excuses.is_waiting()).then_some(deadline);
        let lapses_at = complaint.and_then(|(_, until)| until);
        let times = [deadline, Some(silent_at), covered.get(silent).copied(), lapses_at];
        let wanted = times.into_iter().flatten().filter(|&at| at > now).min();
        let review_at = self.excuses.plan_review(wanted.unwrap_or(now + HEARTBEAT), now);
        Decision { stance, evicts, review_at }
    }

    /// No frame waits for a disk, so however slow views are, a dead leader is soon passed over.
    fn silent_at(&self, heard_at: Option<SystemTime>, facts: &Facts, bounds: Bounds) -> SystemTime {
        let part = |bound| bound - quorums_part(&self.rules, bound);
        let struck = part((bounds.least + bounds.raised_by).min(bounds.short));
        let late_by = struck.max(part(bounds.least) + bounds.for_stalls);
        self.excuses.silent_at(heard_at, heartbeat(facts.may_slice) + late_by)
    }

    fn end_term(&mut self, facts: &Facts, now: SystemTime) {
        let old = std::mem::replace(&mut self.tenure, Tenure::new(&self.rules, facts.view, now));
        let Some(cause) = old.early_end(facts, now) else { return };
        if let Some(failure) = old.failure(cause, facts, self.bound(facts, now), now) {
            self.backoff.strike(failure, facts.round_trip, now);
        }
        self.backoff.note_early_end();
        if self.endings.len() == ENDINGS_KEPT {
            self.endings.pop_front();
        }
        self.endings.push_back(Ending { term: old.term, at: now, cause });
    }

    fn bounds(&self, facts: &Facts, now: SystemTime) -> Bounds {
        // A validator that is slow to see terms end can skip to a long bound alone. The others may need its vote to
        // end a term, so that bound yields once an honest one complains, if the majority's has just let a block
        // commit. Otherwise its waiting is what shows them how slow a view is.
        let has_committed = Term::of(facts.committed_view).next() >= Term::of(facts.view);
        let mut own = self.strikes(now);
        if has_committed && facts.complaints > self.faults && facts.shared_strikes > 0 {
            own = own.min(STRIKES_QUICK);
        }
        let (strikes, stall) = (own.max(facts.shared_strikes), self.excuses.stall_allowed(now));
        self.backoff.bounds(strikes, facts.round_trip, stall, facts.vote_sync)
    }

    /// How late a leader may be now.
    pub fn bound(&self, facts: &Facts, now: SystemTime) -> Duration {
        self.bounds(facts, now).whole
    }

    /// When the next whole block became owed.
    pub fn block_owed_since(&self, facts: &Facts, bound: Duration) -> SystemTime {
        self.deadlines.block_owed_since(facts, bound)
    }

    /// When the present leader's first cut was due.
    pub fn leads_from(&self) -> SystemTime {
        self.deadlines.leads_from()
    }

    /// The factor by which the engine's `timeout` outlasts a deadline, which allows a raised bound twice. On a quick
    /// chain it is 1, so that a dead or lying leader cannot use all of a bound that other liars have raised.
    pub fn stretch(&self, timeout: Duration, facts: &Facts, now: SystemTime) -> u32 {
        if self.backoff.is_chain_quick() {
            return 1;
        }
        let deadline = self.rules.block_interval() + 2 * self.bound(facts, now);
        deadline.div_duration_f64(timeout).ceil() as u32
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
