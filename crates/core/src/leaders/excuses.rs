//! What this validator knows of its own delays. None of them is the leader's fault.

use std::{
    collections::VecDeque,
    time::{Duration, SystemTime},
};

use super::{Facts, limits::STRIKE_LASTS, waits::Waits};
use crate::{
    lanes::limits::{FRAME_PAUSE_MAX, HEARTBEAT, heartbeat},
    term::Term,
};

pub(super) struct Excuses {
    /// The time that counts against no deadline.
    pub waits: Waits,
    started_at: SystemTime,
    /// When the next review was asked for.
    review_at: Option<SystemTime>,
    /// By when this node has read what came during its last lapse.
    caught_up_at: SystemTime,
    /// Since when a quorum's frames have been overdue, as of the last review.
    unheard_from: Option<SystemTime>,
    /// The last review, if this node was then waiting for its own execution.
    waiting_since: Option<SystemTime>,
    /// How late its timer has been, and when. Each is older and longer than the next.
    stalls: VecDeque<(Duration, SystemTime)>,
}

impl Excuses {
    pub fn new(now: SystemTime) -> Self {
        Self {
            waits: Waits::default(),
            started_at: now,
            review_at: None,
            caught_up_at: now,
            unheard_from: None,
            waiting_since: None,
            stalls: VecDeque::new(),
        }
    }

    /// Takes stock of the time since the last review.
    pub fn note(&mut self, facts: &Facts, bound: Duration, now: SystemTime) {
        if let Some(review_at) = self.review_at
            && let Ok(stall) = now.duration_since(review_at)
        {
            self.stalls.retain(|&(earlier, at)| earlier > stall && now < at + STRIKE_LASTS);
            self.stalls.push_back((stall, now));
            // Not twice in a row, since every timer is a little late.
            if review_at > self.caught_up_at {
                self.note_lapse(review_at, bound, now);
            }
        }

        // Without a quorum nothing could commit, and no term could end. Or else this node has stopped reading frames.
        let frame_gap = heartbeat(facts.may_slice) + FRAME_PAUSE_MAX;
        let overdue_from = facts.quorum_heard_at.map_or(self.started_at, |at| at + frame_gap);
        let unheard_from = Some(overdue_from.max(self.started_at)).filter(|&from| from <= now);
        let earlier = std::mem::replace(&mut self.unheard_from, unheard_from);
        if let Some(from) = earlier.or(unheard_from) {
            self.note_lapse(from, frame_gap, now);
        }

        self.waits.add(self.waiting_since.unwrap_or(now), now);
        // Otherwise a leader could slow the chain with huge valid blocks, and keep its term.
        let has_overfilled = facts.owed.overfilled_in == Term::of(facts.view);
        self.waiting_since = (facts.awaits_execution && !has_overfilled).then_some(now);
    }

    /// A node that was out of touch has yet to read what came meanwhile, and its complaint alone would end the
    /// others' patience. So it takes as long again, up to `most`.
    fn note_lapse(&mut self, from: SystemTime, most: Duration, now: SystemTime) {
        let again = now.duration_since(from).unwrap_or_default().min(most);
        self.waits.add(from - again, now);
        self.caught_up_at = self.caught_up_at.max(now + again);
    }

    /// Returns when to review again: at `wanted`, or sooner while no quorum is heard, since frames bring no review.
    pub fn plan_review(&mut self, wanted: SystemTime, now: SystemTime) -> SystemTime {
        let poll = |from| {
            let lapse = now.duration_since(from).unwrap_or_default();
            wanted.min(now + (lapse / 4).clamp(FRAME_PAUSE_MAX / 8, HEARTBEAT))
        };
        *self.review_at.insert(self.unheard_from.map_or(wanted, poll))
    }

    /// How long a leader may stall if it is no worse off than this node has lately been. A timer shows only the
    /// part of a stall after it was due, which is half on average.
    pub fn stall_allowed(&self, now: SystemTime) -> Duration {
        let worst = self.stalls.iter().find(|&&(_, at)| now < at + STRIKE_LASTS);
        worst.map_or(Duration::ZERO, |&(stall, _)| 2 * stall)
    }

    /// From when a validator that may go `unheard` so long counts as silent, unless it is heard again.
    pub fn silent_at(&self, heard_at: Option<SystemTime>, unheard: Duration) -> SystemTime {
        let heard_at = heard_at.unwrap_or(self.started_at).max(self.started_at);
        (heard_at + unheard).max(self.caught_up_at)
    }

    /// Whether the deadlines move with the clock.
    pub fn is_waiting(&self) -> bool {
        self.waiting_since.is_some()
    }
}
