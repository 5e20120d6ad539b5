//! When the leader's next block or slice is due.

use std::time::{Duration, SystemTime};

use tollway_protocol::{Height, Rules, ValidatorIndex, limits::SLICES};

use super::{
    Facts, Grievance,
    backoff::Bounds,
    limits::{SLIP_DIVISOR, quorums_part},
    waits::Waits,
};
use crate::term::Term;

pub(super) struct Deadlines {
    rules: Rules,
    interval: Duration,
    /// At the last review, and since when. A slice moves these, and not the beat.
    committed_view: u64,
    committed_at: SystemTime,
    beat: Beat,
    /// Work that was owed before this, and still is, has been left out of a committed block.
    cutoff: SystemTime,
    lead: Lead,
}

/// The last committed block, and when it counts as having been committed.
struct Beat {
    view: u64,
    height: Height,
    at: SystemTime,
}

/// How far the present leader has got.
struct Lead {
    term: Term,
    entered_at: SystemTime,
    /// When its first cut was due.
    from: SystemTime,
    /// The date of its first committed block.
    first_dated: Option<SystemTime>,
    /// Since when a block has been backed, or the last commit if that is later.
    backed_at: Option<SystemTime>,
    /// Whether nothing suggests that the leader has kept that block from an honest validator.
    is_patient: bool,
}

impl Lead {
    fn new(term: Term, now: SystemTime) -> Self {
        Self {
            term,
            entered_at: now,
            from: now,
            first_dated: None,
            backed_at: None,
            is_patient: false,
        }
    }
}

impl Deadlines {
    pub fn new(rules: &Rules, term: Term, now: SystemTime) -> Self {
        Self {
            rules: *rules,
            interval: rules.block_interval(),
            committed_view: 0,
            committed_at: now,
            beat: Beat { view: 0, height: Height::GENESIS, at: now },
            cutoff: SystemTime::UNIX_EPOCH,
            lead: Lead::new(term, now),
        }
    }

    /// Takes what has changed since the last review, and adds slow commits to `waits`. Returns whether a whole block
    /// has committed.
    pub fn note(
        &mut self,
        facts: &Facts,
        bound: Duration,
        waits: &mut Waits,
        now: SystemTime,
    ) -> bool {
        if Term::of(facts.view) > self.lead.term {
            self.lead = Lead::new(Term::of(facts.view), now);
        }
        if !facts.first_block_wait.is_zero() {
            let latest = self.lead.entered_at + self.interval;
            self.lead.from = latest.min(now + facts.first_block_wait);
        }

        // A commit's usual time is not excused, or a leader could make every block that much later.
        let last_committed = std::mem::replace(&mut self.committed_view, facts.committed_view);
        if facts.committed_view > last_committed {
            self.committed_at = now;
            if let Some(backed_at) = self.lead.backed_at.take()
                && self.lead.is_patient
            {
                waits.add(backed_at + quorums_part(&self.rules, bound), now);
            }
        }
        let backed_at = self.lead.backed_at.unwrap_or(now);
        self.lead.backed_at = facts.is_block_backed.then_some(backed_at);
        // A node that lags cannot tell that the leader has kept the block from it. It is often the very voter that
        // the commit waits for, and its complaint would end everyone's patience.
        self.lead.is_patient = facts.complaints == 0 && (facts.holds_block || facts.lags);

        let has_block = facts.committed_height > self.beat.height;
        if has_block {
            self.note_block(facts, bound, waits, now);
        }
        waits.forget_before(facts.owed.since.min(self.beat.at));
        has_block
    }

    /// A commit counts as made no later than about an interval after its leader's last, and than a bound
    /// after its date.
    ///
    /// Otherwise a leader could make every block late by the bound, and the chain would lose a third of
    /// its capacity. Or it could let the chain's time fall behind until no transfer could be admitted.
    fn note_block(&mut self, facts: &Facts, bound: Duration, waits: &Waits, now: SystemTime) {
        let Beat { view, height, at: last } = self.beat;
        let date = now.checked_sub(facts.committed_age).unwrap_or(now);
        let leaders_part = bound - quorums_part(&self.rules, bound);
        let mut at = now.min(date + bound);
        if Term::of(view) == self.lead.term {
            // Where the bound is over an interval, so may a view be.
            let pace = bound.max(self.interval + self.interval / SLIP_DIVISOR);
            let blocks = facts.committed_height.above(height) as u32;
            at = at.min(last + pace * blocks + waits.since(last));
            // A leader chooses its block's date, and must gain little by an early one.
            self.cutoff = date.max(now - bound - waits.since(date)) - leaders_part;
        } else if Term::of(facts.committed_view) == self.lead.term {
            // An earlier leader's slice may have fixed this block's date, however long ago.
            if facts.may_slice {
                at = now;
            }
            let ahead = facts.committed_ahead.min(self.rules.clock_tolerance());
            self.lead.first_dated = Some(date + ahead);
            at += ahead;
            // A term's first block is cut before its date. After an outage it is small, or only closes a begun one.
            if now < last + self.rules.batch_lifetime() / 2 {
                self.cutoff = self.cutoff.max(date.min(self.lead.from) - leaders_part);
            }
        }
        self.beat = Beat { view: facts.committed_view, height: facts.committed_height, at };
    }

    /// When this node complains unless something changes first, and of what it would complain `now`.
    pub fn next(
        &self,
        facts: &Facts,
        bounds: Bounds,
        waits: &Waits,
        now: SystemTime,
    ) -> (SystemTime, Option<Grievance>) {
        // A batch that no block has passed over may only be waiting for the next cut, which a slow quorum can delay.
        let block_since = self.block_owed_since(facts, bounds.whole);
        let left_out = facts.owed.lane.filter(|_| facts.owed.since < self.cutoff.min(block_since));
        let since = if left_out.is_some() { facts.owed.since } else { block_since };
        let block_due = self.block_due(since, bounds, waits);
        let slice_due = self.slice_due(facts, bounds.whole, waits);
        let deadline = slice_due.map_or(block_due, |due| due.min(block_due));
        let grievance = if now >= block_due {
            Some(left_out.map_or(Grievance::NoCommit, Grievance::Overdue))
        } else if now >= deadline {
            Some(Grievance::NoSlice)
        } else {
            let excused = waits.since(facts.owed.since.min(block_since));
            self.keeps_expiring(facts, bounds.whole + excused).map(Grievance::Overdue)
        };
        (deadline, grievance)
    }

    /// When the next whole block became owed.
    pub fn block_owed_since(&self, facts: &Facts, bound: Duration) -> SystemTime {
        // A close cannot be cut before the last slice is notarized, which waits for the slowest of a quorum.
        self.beat.at + if facts.final_slice.is_some() { bound } else { Duration::ZERO }
    }

    /// When the last whole block counts as having been committed.
    pub fn beat_at(&self) -> SystemTime {
        self.beat.at
    }

    /// When the present leader's first cut was due.
    pub fn leads_from(&self) -> SystemTime {
        self.lead.from
    }

    /// The deadline for work that is owed `since`.
    ///
    /// Once a block is backed in time, its commit waits only for the slowest validator of a quorum. Or else its
    /// leader has left an honest validator out while the liars withhold their votes, and that one complains.
    fn block_due(&self, since: SystemTime, bounds: Bounds, waits: &Waits) -> SystemTime {
        let Bounds { whole: bound, raised_by, short, .. } = bounds;
        // A new leader has to fetch what it inherits and cut a backlog, so it has the whole bound to be backed.
        let first_due = self.lead.from + bound + waits.since(self.lead.from);
        // On a slow chain the leader waits for a view, and then for batches, before it can cut.
        let commit_due = since + self.interval.max(raised_by) + bound + waits.since(since);
        let backing_due = first_due.max(commit_due - quorums_part(&self.rules, bound));
        if self.lead.backed_at.is_none_or(|at| at >= backing_due) {
            backing_due
        } else if !self.lead.is_patient {
            commit_due.max(first_due)
        } else {
            commit_due.max(first_due) + short.saturating_sub(bound)
        }
    }

    /// When a slice, or the close after one, has to be proposed, if the chain waits for nobody but its leader. It
    /// runs from the last commit at the earliest, so no voter's slowness counts in it.
    fn slice_due(&self, facts: &Facts, bound: Duration, waits: &Waits) -> Option<SystemTime> {
        let has_committed = Term::of(facts.committed_view) == self.lead.term;
        if !has_committed || facts.has_proposal || facts.is_block_backed {
            return None;
        }
        let spacing = self.interval / u32::from(SLICES);
        // A term's first block may commit before its date, and no slice is due until then.
        let earliest =
            self.lead.first_dated.map_or(self.committed_at, |at| at.max(self.committed_at));
        let due = |since: SystemTime, spacings: u8| {
            since + spacing * u32::from(spacings.max(2)) + bound + waits.since(since)
        };
        let slice = facts.slice_owed_since.map(|since| due(since.max(earliest), 0));
        let close = facts.final_slice.map(|number| due(earliest, SLICES - number));
        slice.into_iter().chain(close).min()
    }

    /// When so much time is `allowed` that a batch expires before its deadline, the one that replaces it has a new
    /// clock. Only then do expiries count, since a lying gateway can arrange them.
    fn keeps_expiring(&self, facts: &Facts, allowed: Duration) -> Option<ValidatorIndex> {
        let (lane, term) = facts.owed.passed_over?;
        let is_deadline_blind = allowed >= self.rules.batch_lifetime() / 2;
        (is_deadline_blind && term == self.lead.term).then_some(lane)
    }
}
