//! Which batches are checked, in what order and when.

use std::time::{Duration, SystemTime};

use tollway_protocol::ValidatorIndex;

use super::{
    Action, Check, Checked, Lane, Lanes,
    check::Job,
    limits::{CHECK_DELAY_DIVISOR, CHECK_TOGETHER_TRANSFERS},
    log::{Slot, Stage},
};

impl Lanes {
    /// Gives the batch back unless it is the lane's next.
    pub(super) fn append(
        &mut self,
        id: ValidatorIndex,
        slot: Slot,
        now: SystemTime,
    ) -> Option<Slot> {
        // Timers tell no less than a millisecond.
        let delay = (self.frame_pause(now) / CHECK_DELAY_DIVISOR).as_millis() as u64;
        let lane = &mut self.lanes[id.index()];
        let is_sought = lane.sought.is_some_and(|sought| slot.tip.number <= sought.number);
        let weight = slot.batch.weight();
        if let Some(slot) = lane.log.append(slot) {
            return Some(slot);
        }
        self.unchecked += weight;
        let is_urgent = is_sought || self.unchecked >= CHECK_TOGETHER_TRANSFERS;
        let latest = if is_urgent { now } else { now + Duration::from_millis(delay) };
        self.check_at = Some(self.check_at.map_or(latest, |at| at.min(latest)));
        None
    }

    /// Takes one batch from each lane in turn, and first only those that the cut names.
    ///
    /// Beyond those it goes only a little way past what is ready. Otherwise a liar could keep this node
    /// checking two windows that nobody else has, and date them to expire at every block. What came
    /// by repair is always checked: it was asked for, and a false end would keep the lane from being ready.
    pub(super) fn start_check(&mut self, checked_ahead: u64) {
        let (mut jobs, mut transfers) = (Vec::new(), 0);
        for is_any_taken in [false, true] {
            let mut idle_lanes = 0;
            while idle_lanes < self.lanes.len() && transfers < CHECK_TOGETHER_TRANSFERS {
                self.check_turn = (self.check_turn + 1) % self.lanes.len();
                let Lane { log, claims, sought, .. } = &mut self.lanes[self.check_turn];
                let id = ValidatorIndex(self.check_turn as u16);
                let gateway = self.roster.peer_of(id);
                let is_relayed = |slot: &Slot| slot.from != gateway;
                let is_near = |number| {
                    let ahead = log.between(claims.ready(), number - 1);
                    ahead.map(|slot| slot.batch.weight()).sum::<u64>() < checked_ahead
                        || log.slot(log.end().number).is_some_and(is_relayed)
                };
                let is_due = |slot: &&Slot| {
                    sought.is_some_and(|sought| slot.tip.number <= sought.number)
                        || (is_any_taken && is_near(slot.tip.number))
                };
                let next = log.next_unchecked(self.accounts).filter(is_due);
                let Some(&Slot { ref batch, tip, from, .. }) = next else {
                    idle_lanes += 1;
                    continue;
                };
                (idle_lanes, transfers) = (0, transfers + batch.weight());
                jobs.push(Job {
                    lane: id,
                    gateway: self.epoch.validators()[self.check_turn].identity,
                    tip,
                    from,
                    batch: batch.clone(),
                });
                log.set_stage(tip.number, Stage::Checking);
            }
        }
        if transfers < CHECK_TOGETHER_TRANSFERS {
            (self.unchecked, self.check_at) = (0, None);
        }
        if !jobs.is_empty() {
            self.checks_free -= 1;
            self.actions.push(Action::Check(Check(jobs)));
        }
    }

    pub(super) fn on_checked(&mut self, checked: Checked, now: SystemTime) {
        self.checks_free += 1;
        for (Job { lane, tip, from, batch, .. }, stage) in checked.stages {
            let Lane { log, claims, .. } = &mut self.lanes[lane.index()];
            // The slot may have been dropped meanwhile, and filled again. Even a copy with the same
            // header can have another signature or other bytes.
            let is_awaited = log
                .slot(tip.number)
                .is_some_and(|slot| slot.batch == batch && matches!(slot.stage, Stage::Checking));
            match stage {
                Some(stage) if is_awaited => log.set_stage(tip.number, stage),
                Some(_) => {}
                None => {
                    self.actions
                        .push(Action::Disconnect(from, "a batch that its gateway did not sign"));
                    self.exchanges[from.index()].failed_at = now;
                    if is_awaited {
                        log.truncate(tip.number - 1);
                        claims.forget_above(tip.number - 1);
                        (self.check_at, self.repair_at) = (Some(now), Some(now));
                    }
                }
            }
        }
    }

    pub(super) fn next_check_at(&self) -> Option<SystemTime> {
        self.check_at.filter(|_| self.checks_free > 0)
    }
}
