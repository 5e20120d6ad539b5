//! Which submissions should have been certified by now.
//!
//! Age alone cannot tell a bad gateway from a slow chain, and hedging on a slow chain would make it
//! slower. Nor can waits be compared, since they vary by a block with the moment of sending. So a
//! submission is judged only once it is *overtaken*: one that left clearly later has been certified.
//!
//! Nothing overtakes a lone payment, or a client whose every request is with a liar. So after a hedge
//! delay one transfer, the *scout*, goes to more and more gateways. If the chain has stalled, that is
//! all the extra load. If it has not, the scout's certificate overtakes all that was sent before it.

use std::{cmp::Reverse, time::Duration};

use slotmap::SlotMap;

use super::{
    Kind, Now,
    pending::{Key, Pending},
    request::Request,
};
use crate::{limits::TICK, timing::Timing};

pub(super) struct Overtaking {
    timing: Timing,
    /// How many gateways may lie.
    faults: usize,
    /// Every submission that was sent before this is overtaken.
    pub overtaken_before: Duration,
    /// Those before this were overtaken by a scout, which had first waited out their time in a queue.
    pub scouted_before: Duration,
    scout: Option<Scout>,
}

#[derive(Clone, Copy)]
struct Scout {
    /// The newest transfer is taken, since its certificate says most. With when it was submitted.
    key: Key,
    sent_at: Duration,
    /// When the oldest submission that nothing has overtaken was sent.
    waiting_since: Duration,
    /// The most that queues have been allowed since then.
    queue_patience: Duration,
    /// When its last copies left.
    copied_at: Option<Duration>,
}

impl Overtaking {
    pub fn new(timing: Timing, faults: usize) -> Self {
        let (overtaken_before, scouted_before) = Default::default();
        Self { timing, faults, overtaken_before, scouted_before, scout: None }
    }

    /// How many gateways to ask at once, when so many have been `asked` in vain. The total grows as
    /// 1, 2, 5, 14, 41, until it is sure to include an honest one. After that it grows by one.
    pub fn fan_out(&self, asked: u32) -> usize {
        let (asked, enough) = (asked as usize, self.faults + 1);
        (2 * asked).saturating_sub(1).min(enough.saturating_sub(asked)).max(1)
    }

    /// An idle client has no ticks, which would have ended the last scout. The next transfer must not inherit its wait.
    pub fn forget_scout(&mut self) {
        self.scout = None;
    }

    /// `request` has brought a certificate. A light client has no later one to overtake it, so a newer transfer
    /// would inherit its wait. The next tick chooses a scout from those that still wait.
    pub fn forget_scout_of(&mut self, request: &Request) {
        self.scout.take_if(|it| it.copied_at.is_none() && request.sent_at <= it.waiting_since);
    }

    /// A scout is noted as it leaves, since a refusal would leave no request to choose it from.
    pub fn on_submitted(&mut self, key: Key, now: Duration) {
        let scout = self.scout.get_or_insert(Scout::new(key, now, now, Duration::ZERO));
        if scout.copied_at.is_none() {
            (scout.key, scout.sent_at) = (key, now);
        }
    }

    /// `request` has brought the certificate of a transfer of which so many `copies` were submitted.
    pub fn on_certified(&mut self, request: &Request, key: Key, copies: u32, slack: Duration) {
        if let Some(scout) = self.scout.filter(|it| it.key == key && it.copied_at.is_some()) {
            self.scouted_before = self.scouted_before.max(scout.sent_at + TICK);
            self.overtaken_before = self.overtaken_before.max(self.scouted_before);
        }
        // With several copies it may have been ordered from an earlier one.
        if request.kind == Kind::Submit && copies == 1 {
            self.overtaken_before =
                self.overtaken_before.max(request.sent_at.saturating_sub(slack));
        }
    }

    /// The scout, if it is time to send it to more gateways. Call it at every tick.
    pub fn scout_due<'a, T: super::Ticket>(
        &mut self,
        requests: impl Iterator<Item = &'a Request> + Clone,
        pending: &SlotMap<Key, Pending<T>>,
        (first_delay, queue_patience): (Duration, Duration),
        now: Now,
    ) -> Option<Key> {
        let submissions =
            |key| pending.get(key).filter(|it| !it.is_over(now)).map(|it| it.submissions);
        let choose = || {
            let is_waiting =
                |it: &&Request| it.kind == Kind::Submit && it.sent_at >= self.overtaken_before;
            let candidates = requests.clone().filter(is_waiting).filter_map(|request| {
                let mut rows =
                    request.keys().rev().filter_map(|key| Some((request, key, submissions(key)?)));
                let last = rows.next()?;
                let is_untried = |&(_, key, _): &(_, Key, _)| !pending[key].has_scouted;
                Some([last].into_iter().chain(rows).find(is_untried).unwrap_or(last))
            });
            let (oldest, ..) = candidates.clone().next()?;
            let (newest, key, _) = candidates.max_by_key(|&(.., asked)| Reverse(asked))?;
            Some(Scout::new(key, newest.sent_at, oldest.sent_at, oldest.queue_patience))
        };
        let is_needed = |scout: &Scout| {
            scout.waiting_since >= self.overtaken_before && submissions(scout.key).is_some()
        };
        self.scout = self.scout.filter(is_needed).or_else(choose);
        let scout = self.scout.as_mut()?;
        scout.queue_patience = scout.queue_patience.max(queue_patience);

        let has_met_honest_node = pending[scout.key].submissions as usize > self.faults;
        // Only two rounds go sooner with slices. With a third of the gateways silent, their five copies reach another
        // for 99 payments in 100. In a stall, more would multiply the load of lone payers.
        let due_at = match scout.copied_at {
            None => scout.waiting_since + first_delay + scout.queue_patience,
            Some(at) if has_met_honest_node => at + self.timing.hedge_delay,
            Some(at) if pending[scout.key].submissions <= 2 => {
                at + first_delay.min(self.timing.hedge_delay / 2)
            }
            Some(at) => at + self.timing.hedge_delay / 2,
        };
        if now.elapsed < due_at {
            return None;
        }
        // The fault may then be in the transfer, so one that has been sent less often takes over.
        if has_met_honest_node {
            self.scout = choose();
        }
        let scout = self.scout.as_mut()?;
        scout.copied_at = Some(now.elapsed);
        Some(scout.key)
    }
}

impl Scout {
    fn new(key: Key, sent_at: Duration, waiting_since: Duration, queue_patience: Duration) -> Self {
        Self { key, sent_at, waiting_since, queue_patience, copied_at: None }
    }
}
