//! Which batches are checked, in what order and when.
//!
//! The next batch comes from the lane that has had the fewest transfers checked, as in a fair queue. So on
//! full cores a lane of long batches of junk gets no more than a lane of short ones.

use std::{
    cmp::Reverse,
    collections::BinaryHeap,
    time::{Duration, SystemTime},
};

use tollway_protocol::ValidatorIndex;

use super::{
    Action, Check, Checked, Lane, Lanes, Load,
    check::{Job, Verify},
    limits::{CHECK_APART_TRANSFERS, CHECK_TOGETHER_TRANSFERS},
    log::{Slot, Stage},
};

/// How far along a lane a check may go.
#[derive(Clone, Copy)]
enum Depth<'a> {
    /// As far as the cut does.
    Sought,
    /// As far as the next cuts may go.
    Reachable(&'a Load),
}

impl Lane {
    /// How many of the transfers that the cut names have yet to be handed to a check.
    fn sought_unstarted(&self) -> u64 {
        let last = self.sought.map_or(0, |sought| sought.number);
        let named = self.log.between(self.log.checked().number, last);
        let unblocked =
            named.take_while(|slot| !matches!(slot.stage, Stage::Failed | Stage::UnknownSender(_)));
        let unstarted =
            unblocked.filter(|slot| matches!(slot.stage, Stage::Unchecked | Stage::Opened(_)));
        unstarted.map(|slot| slot.batch.weight()).sum()
    }
}

impl Lanes {
    /// Gives the batch back unless it is the lane's next.
    pub(super) fn append(
        &mut self,
        id: ValidatorIndex,
        slot: Slot,
        now: SystemTime,
    ) -> Option<Slot> {
        // A batch waits for others to be checked with: for a quarter of a tick just before a block, and
        // otherwise for nearly half of the pause between frames. Timers tell no less than a millisecond.
        let delay = (self.frame_pause(now) / 2 - self.limits.tick() / 4).as_millis() as u64;
        let lane = &mut self.lanes[id.index()];
        let is_sought = lane.sought.is_some_and(|sought| slot.tip.number <= sought.number);
        let verify = if lane.duty.is_on { Verify::Together } else { Verify::No };
        let cost = verify.cost(&slot.batch);
        if let Some(slot) = lane.log.append(slot) {
            return Some(slot);
        }
        self.unchecked += cost;
        let is_urgent = is_sought || self.unchecked >= CHECK_TOGETHER_TRANSFERS;
        let latest = if is_urgent { now } else { now + Duration::from_millis(delay) };
        self.check_at = Some(self.check_at.map_or(latest, |at| at.min(latest)));
        None
    }

    /// Starts on what the cut names, and if there is room, on whatever else is due.
    pub(super) fn start_check(&mut self, now: SystemTime) {
        let load = self.load_to_receive(now);
        let size = match self.lanes.iter().map(Lane::sought_unstarted).sum::<u64>() {
            0 => CHECK_TOGETHER_TRANSFERS,
            sought => u64::div_ceil(sought + self.unchecked, self.checks_free as u64)
                .clamp(CHECK_APART_TRANSFERS, CHECK_TOGETHER_TRANSFERS),
        };
        let (mut jobs, mut transfers) = (Vec::new(), 0);
        for depth in [Depth::Sought, Depth::Reachable(&load)] {
            let turns = (0..).map(ValidatorIndex).zip(&self.lanes);
            let mut turns: BinaryHeap<_> = turns
                .map(|(id, lane)| Reverse((lane.check_turn.max(self.check_turn), id)))
                .collect();
            while transfers < size
                && let Some(Reverse((turn, id))) = turns.pop()
            {
                let Some(job) = self.take_job(id, depth, now) else { continue };
                let next_turn = turn + job.batch.weight();
                self.lanes[id.index()].check_turn = next_turn;
                turns.push(Reverse((next_turn, id)));
                (self.check_turn, transfers) = (turn, transfers + job.verify.cost(&job.batch));
                jobs.push(job);
            }
        }
        if transfers < size {
            (self.unchecked, self.check_at) = (0, None);
            // Nothing waits, so no lane is held to what it has had.
            self.check_turn = self.lanes.iter().map(|lane| lane.check_turn).max().unwrap_or(0);
        }
        if !jobs.is_empty() {
            self.checks_free -= 1;
            self.actions.push(Action::Check(Check(jobs, self.verified.clone())));
        }
    }

    /// The lane's next batch to verify, or else to open.
    fn take_job(&mut self, id: ValidatorIndex, depth: Depth, now: SystemTime) -> Option<Job> {
        let lane = &self.lanes[id.index()];
        let is_sought = |slot: &Slot| lane.sought.is_some_and(|it| slot.tip.number <= it.number);
        let is_on_duty = lane.duty.is_on || self.is_about_to_cut(now);
        let (checked, held) = (lane.log.checked().number, lane.log.held().number);
        let unverified =
            lane.log.between(checked, held).find(|slot| matches!(slot.stage, Stage::Opened(_)));
        let unopened = lane.log.next_unchecked(self.accounts);
        // What an honest validator calls ready may be owed, so a leader has to be able to cut it.
        let is_due = |Slot { tip, arrived_at, .. }: &Slot| match depth {
            Depth::Reachable(load) if is_on_duty || self.is_too_late_for_vouches(*arrived_at) => {
                tip.number <= lane.reach(load)
                    || tip.number <= lane.claims.called_ready(self.epoch.faults() + 1)
            }
            _ => false,
        };
        let slot = match depth {
            Depth::Sought => unverified.or(unopened).filter(|slot| is_sought(slot)),
            Depth::Reachable(load) => unverified
                .filter(|slot| is_due(slot))
                .or_else(|| unopened.filter(|slot| self.is_near(id, slot.tip.number, load))),
        }?;

        let is_vouched = slot.vouchers.count_ones(..) >= self.vouchers_needed();
        let opened = slot.stage.opened().cloned();
        let verify = if opened.is_none() && (is_vouched || !(is_due(slot) || is_sought(slot))) {
            Verify::No
        } else if lane.has_forged {
            Verify::Apart
        } else {
            Verify::Together
        };
        let stage = opened.clone().map_or(Stage::Checking, Stage::Verifying);
        let (gateway, batch) = (self.epoch.validators()[id.index()].identity, slot.batch.clone());
        let job = Job { lane: id, gateway, tip: slot.tip, from: slot.from, batch, opened, verify };
        self.lanes[id.index()].log.set_stage(job.tip.number, stage, now);
        Some(job)
    }

    /// Whether a batch begins only a little past what is ready. Otherwise a liar could keep this
    /// node checking two windows that nobody else has, and date them to expire at every block. What came
    /// by repair always counts: it was asked for, and a false end would keep the lane from being ready.
    fn is_near(&self, id: ValidatorIndex, number: u64, load: &Load) -> bool {
        let Lane { log, claims, .. } = &self.lanes[id.index()];
        let before = log.between(claims.ready(), number - 1);
        before.map(|slot| slot.batch.weight()).sum::<u64>() < load.checked_ahead()
            || log.slot(log.end().number).is_some_and(|last| last.from != self.roster.peer_of(id))
    }

    pub(super) fn on_checked(&mut self, checked: Checked, now: SystemTime) {
        self.checks_free += 1;
        for (Job { lane: id, tip, from, batch, .. }, stage) in checked.stages {
            let Lane { log, claims, duty, has_forged, .. } = &mut self.lanes[id.index()];
            // The slot may have been dropped meanwhile, and filled again. Even a copy with the same
            // header can have another signature or other bytes.
            let is_awaited = log.slot(tip.number).is_some_and(|slot| {
                matches!(slot.stage, Stage::Checking | Stage::Verifying(_)) && slot.batch == batch
            });
            match stage {
                Some(stage) if is_awaited => {
                    match stage {
                        Stage::Checked(_) => duty.has_verified = true,
                        Stage::Failed => *has_forged = true,
                        _ => {}
                    }
                    log.set_stage(tip.number, stage, now);
                    if claims.ready() > log.held().number {
                        claims.forget_above(log.held().number);
                    }
                    self.accept_vouched(id, now);
                }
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
        // A cut may have named a batch while it was only being opened.
        if checked.damage.is_none() && self.lanes.iter().any(|lane| lane.sought_unstarted() > 0) {
            self.check_at = Some(now);
        }
    }

    pub(super) fn next_check_at(&self) -> Option<SystemTime> {
        self.check_at.filter(|_| self.checks_free > 0)
    }
}
