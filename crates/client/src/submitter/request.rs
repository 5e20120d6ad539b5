//! A request under way, and when it is late.

use std::time::Duration;

use tollway_protocol::{Question, Timestamp, stream::Row};

use super::{
    Kind, Now,
    pace::{Paces, Rank},
    pending::{Key, Pending},
    queue::Senders,
};
use crate::{
    limits::{BACKLOG_LIFE_MIN_INTERVALS, TICK},
    timing::Timing,
};

pub(super) struct Request {
    pub node: usize,
    pub kind: Kind,
    pub question: Question,
    pub purpose: Purpose,
    pub size: usize,
    /// By row. A row is emptied when it is answered.
    keys: Vec<Option<Key>>,
    /// How many of `keys` are not empty.
    unanswered: usize,
    /// Whether it looks up an answer that its node claimed to have.
    pub is_referred: bool,
    /// Whether another gateway may still have some of its transfers.
    pub has_copies: bool,
    pub has_hot_sender: bool,
    pub is_heard: bool,
    /// The validator that has signed the refusals which come next.
    pub refused_by: Option<u16>,
    /// Once it is late, it is kept only for any proof that it may yet bring.
    pub is_late: bool,
    pub sent_at: Duration,
    /// When its first answer came, if it `is_heard`.
    pub heard_at: Duration,
    /// The earliest of its transfers' deadlines.
    pub deadline: Duration,
    /// The earliest of its transfers' expiries.
    expires_at: Timestamp,
    /// When its shortest-lived transfer has used half of the life that it had left, or has little more
    /// than a gateway demands. It is then late whatever the evidence, while there is time to try elsewhere.
    patient_until: Duration,
    /// It is not late before this, whatever the evidence.
    excused_until: Duration,
    /// For how long it has been overtaken, with its turn past at most gateways. It is counted in
    /// ticks, so a client that is itself held up does not blame the gateways.
    overtaken_for: Duration,
    /// For how long it has been overtaken while its gateway seemed unable to serve it in time.
    stalled_for: Duration,
    /// The most that queues have been allowed since it was sent.
    pub queue_patience: Duration,
}

/// Why a request was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Purpose {
    First,
    Retry,
    /// A retry that the backlog's budget paid for.
    Backlog,
    /// It runs beside its transfers' own request, and nothing is retried if it fails.
    Extra,
}

/// What the other requests show at one tick.
#[derive(Clone, Copy)]
pub(super) struct Evidence {
    /// As in [`super::overtaking::Overtaking`].
    pub overtaken_before: Duration,
    pub scouted_before: Duration,
    pub timing: Timing,
    pub slack: Duration,
    pub queue_patience: Duration,
    pub crossing_patience: Duration,
    /// In a full network, how far most gateways have come.
    pub usual_rank: Option<Rank>,
}

impl Request {
    /// Unless it is [`Purpose::Extra`], its transfers all have one question.
    pub fn new<'a, T: 'a>(
        (node, kind, purpose): (usize, Kind, Purpose),
        keys: &[Key],
        transfers: impl Iterator<Item = &'a Pending<T>> + Clone,
        now: Now,
        timing: Timing,
    ) -> Self {
        let expiries = transfers.clone().map(|pending| pending.signed.transfer.expires_at);
        let deadlines = transfers.clone().map(|pending| pending.order.deadline);
        let expires_at = expiries.min().expect("it has a transfer");
        let life = expires_at.since(now.clock);
        let spare_life = life.saturating_sub(timing.interval * BACKLOG_LIFE_MIN_INTERVALS);
        let question = match transfers.clone().next() {
            Some(first) if purpose != Purpose::Extra => first.question,
            _ => Question::Absence,
        };
        Self {
            node,
            kind,
            question,
            purpose,
            size: keys.len(),
            unanswered: keys.len(),
            keys: keys.iter().copied().map(Some).collect(),
            is_referred: transfers.clone().any(|pending| pending.is_referred),
            has_copies: transfers.clone().any(|pending| pending.copies > 0),
            has_hot_sender: transfers.clone().any(|pending| pending.senders == Senders::Hot),
            is_heard: false,
            refused_by: None,
            is_late: false,
            sent_at: now.elapsed,
            heard_at: now.elapsed,
            deadline: deadlines.min().expect("it has a transfer"),
            expires_at,
            patient_until: now.elapsed + (life / 2).min(spare_life),
            excused_until: Duration::ZERO,
            overtaken_for: Duration::ZERO,
            stalled_for: Duration::ZERO,
            queue_patience: Duration::ZERO,
        }
    }

    /// For one that takes over from `earlier` at the same node, which gains no time by that.
    pub fn follow(&mut self, earlier: &Self) {
        self.patient_until = earlier.patient_until;
    }

    /// It has only now arrived, so its node has yet to have time for it.
    pub fn excuse_crossing(&mut self, now: Duration, timing: Timing) {
        self.excused_until = now + timing.hedge_delay;
    }

    pub fn rank(&self) -> Rank {
        (self.expires_at, self.sent_at)
    }

    pub fn unanswered(&self) -> usize {
        self.unanswered
    }

    /// Marks a row answered.
    pub fn take(&mut self, row: Row) -> Option<Key> {
        let key = self.keys.get_mut(row as usize)?.take()?;
        self.unanswered -= 1;
        Some(key)
    }

    pub fn keys(&self) -> impl DoubleEndedIterator<Item = Key> {
        self.keys.iter().flatten().copied()
    }

    pub fn last_key(&self) -> Option<Key> {
        self.keys().next_back()
    }

    /// Drops the last rows while they need no answer, so that no row is looked at twice.
    pub fn trim(&mut self, is_pending: impl Fn(Key) -> bool) {
        while let Some(key) = self.keys.pop_if(|key| !key.is_some_and(&is_pending)) {
            if key.is_some() {
                self.unanswered -= 1;
            }
        }
    }

    /// After [`Self::trim`], whether no row needs an answer.
    pub fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    /// Whether it is late by now. Call it at every tick.
    pub fn is_overdue(&mut self, evidence: Evidence, paces: &Paces, now: Duration) -> bool {
        if self.kind == Kind::LookUp {
            // A node is asked to hold a look-up for one hedge delay, unless it has the answer.
            let delays = if self.is_heard && !self.is_referred { 2 } else { 1 };
            return now >= self.sent_at + evidence.timing.hedge_delay * delays;
        }
        let may_be_crossing = !self.is_heard && now < self.sent_at + evidence.crossing_patience;
        if may_be_crossing || now < self.excused_until {
            return false;
        }
        if now >= self.patient_until.max(self.sent_at + evidence.timing.hedge_delay) {
            return true;
        }
        self.queue_patience = self.queue_patience.max(evidence.queue_patience);
        if self.sent_at >= evidence.overtaken_before {
            return false;
        }
        // A gateway serves the earliest expiry first, so it rightly lets older transfers go ahead.
        let has_turn_passed = evidence.usual_rank.map(|usual| usual > self.rank());
        let is_left_behind = has_turn_passed.is_some_and(|has| paces.is_left_behind(self, has));
        // A cut can leave any lane out once. A gateway that does deliver gets a block more, since a follower's
        // fares wait twice, and what it has passed on would be ordered twice.
        if paces.is_stalled(self.node) {
            self.stalled_for += TICK;
        } else if is_left_behind {
            self.stalled_for += TICK / 2;
        } else {
            self.stalled_for = self.stalled_for.saturating_sub(TICK);
        }
        if self.stalled_for > evidence.slack + evidence.timing.interval {
            return true;
        }
        let may_be_queued = now < self.patient_until;
        if may_be_queued && self.is_heard && has_turn_passed == Some(false) {
            return false;
        }
        self.overtaken_for += TICK;
        let patience = match evidence.usual_rank {
            _ if !may_be_queued || self.sent_at < evidence.scouted_before => Duration::ZERO,
            // Its gateway is about to reach it, and in a full network a copy would take another fare's place.
            Some(_) => 2 * self.queue_patience,
            None => self.queue_patience,
        };
        self.overtaken_for > evidence.slack + patience
    }
}
