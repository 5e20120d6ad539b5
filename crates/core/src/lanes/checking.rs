//! Which batches are checked, in what order and when.
//!
//! The next batch comes from the lane that has had the fewest transfers checked, as in a fair queue. So on
//! full cores a lane of long batches of junk gets no more than a lane of short ones.
//!
//! Batches are opened promptly, since claims wait for that. They are verified in *rounds*, which come closer
//! together as a block nears: a signature costs half as much among two thousand as among two hundred.

use std::{
    cmp::Reverse,
    collections::BinaryHeap,
    time::{Duration, SystemTime},
};

use tollway_protocol::ValidatorIndex;

use super::{
    Action, Check, Checked, Lane, Lanes, Load,
    check::{Job, Verify},
    limits::CHECK_APART_TRANSFERS,
    log::{Slot, Stage},
};

/// How far along a lane a check may go.
#[derive(Clone, Copy)]
enum Depth<'a> {
    /// As far as the cut does.
    Sought,
    /// As far as the next cuts may go. Between rounds, batches are only opened.
    Reachable { load: &'a Load, is_verifying: bool },
}

/// The signatures that wait to be verified together.
#[derive(Clone, Copy)]
pub(super) struct Round {
    pub at: SystemTime,
    signatures: u64,
}

impl Round {
    fn is_due(self, check_size: u64, now: SystemTime) -> bool {
        self.at <= now || self.signatures >= check_size
    }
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
        let is_too_late = self.is_too_late_for_vouches(now);
        let lane = &mut self.lanes[id.index()];
        let is_sought = lane.sought.is_some_and(|sought| slot.tip.number <= sought.number);
        let (is_own, is_to_verify) = (slot.checked().is_some(), lane.duty.is_on || is_too_late);
        let (weight, opening) = (slot.batch.weight(), Verify::No.cost(&slot.batch));
        if let Some(slot) = lane.log.append(slot) {
            return Some(slot);
        }
        if is_own {
            return None;
        }
        self.unopened += opening;
        let is_round_due =
            is_to_verify && self.join_round(weight, now).is_due(self.checkers.size, now);
        let is_urgent = is_sought || is_round_due || self.unopened >= self.checkers.size;
        let latest = if is_urgent { now } else { self.opening_at(now) };
        self.check_at = Some(self.check_at.map_or(latest, |at| at.min(latest)));
        None
    }

    /// A batch waits for others to be opened with: for a quarter of a tick just before a block, and
    /// otherwise for nearly half of the pause between frames.
    fn opening_at(&self, now: SystemTime) -> SystemTime {
        now + whole_milliseconds(self.frame_pause(now) / 2 - self.limits.tick() / 4)
    }

    /// Adds so many signatures to the next round. That waits a third of the time until the vouches are due, which
    /// leaves the rest for verifying and for the vouches to travel. A block that is overdue may be cut at any time.
    fn join_round(&mut self, signatures: u64, now: SystemTime) -> Round {
        let latest = match self.vouches_due_in(now) {
            Duration::ZERO => self.opening_at(now),
            left => now + whole_milliseconds((left / 3).min(self.limits.frame_pause_max())),
        };
        let round = self.round.get_or_insert(Round { at: latest, signatures: 0 });
        (round.at, round.signatures) = (round.at.min(latest), round.signatures + signatures);
        *round
    }

    /// For batches that may have become due since they came. They go with the next round, if there is one.
    pub(super) fn ensure_round(&mut self, now: SystemTime) {
        self.round.get_or_insert(Round { at: now, signatures: 0 });
    }

    /// Starts on what the cut names, and if there is room, on whatever else is due.
    pub(super) fn start_check(&mut self, now: SystemTime) {
        let load = self.load_to_receive(now);
        let size = match self.lanes.iter().map(Lane::sought_unstarted).sum::<u64>() {
            0 => self.checkers.size,
            sought => u64::div_ceil(sought + self.unopened, self.checks_free as u64)
                .max(CHECK_APART_TRANSFERS)
                .min(self.checkers.size),
        };
        let round = self.round.filter(|round| round.is_due(self.checkers.size, now));
        let is_verifying = round.is_some() || self.is_about_to_cut(now);
        let (mut jobs, mut transfers) = (Vec::new(), 0);
        for depth in [Depth::Sought, Depth::Reachable { load: &load, is_verifying }] {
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
        self.backlog_since = (transfers >= size).then(|| self.backlog_since.unwrap_or(now));
        if transfers < size {
            (self.unopened, self.check_at) = (0, None);
            self.round.take_if(|_| is_verifying);
            // Nothing waits, so no lane is held to what it has had.
            self.check_turn = self.lanes.iter().map(|lane| lane.check_turn).max().unwrap_or(0);
        } else if let Some(round) = round.filter(|round| now < round.at) {
            // It was full before its time. What is left over would be a small check.
            self.round = None;
            self.join_round(round.signatures.saturating_sub(transfers), now);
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
        let is_urgent = |slot: &Slot| is_sought(slot) && (is_on_duty || !self.is_spared());
        let (checked, held) = (lane.log.checked().number, lane.log.held().number);
        let unverified =
            lane.log.between(checked, held).find(|slot| matches!(slot.stage, Stage::Opened(_)));
        let unopened = lane.log.next_unchecked(self.accounts);
        // What an honest validator calls ready may be owed, so a leader has to be able to cut it.
        let is_due = |Slot { tip, arrived_at, .. }: &Slot| match depth {
            Depth::Reachable { load, .. }
                if is_on_duty || self.is_too_late_for_vouches(*arrived_at) =>
            {
                tip.number <= lane.reach(load)
                    || tip.number <= lane.claims.called_ready(self.epoch.faults() + 1)
            }
            _ => false,
        };
        let slot = match depth {
            Depth::Sought => unverified
                .filter(|slot| is_urgent(slot))
                .or(unopened.filter(|slot| is_sought(slot))),
            Depth::Reachable { load, is_verifying } => unverified
                .filter(|slot| is_verifying && is_due(slot))
                .or_else(|| unopened.filter(|slot| self.is_near(id, slot.tip.number, load))),
        }?;

        let is_vouched = slot.vouchers.count_ones(..) >= self.vouchers_needed();
        let opened = slot.stage.opened().cloned();
        let verify = if opened.is_none() && (is_vouched || !(is_due(slot) || is_urgent(slot))) {
            Verify::No
        } else if matches!(depth, Depth::Reachable { is_verifying: false, .. }) && !is_sought(slot)
        {
            Verify::Later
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
        // Their round may have gone while they were being opened.
        if checked.stages.iter().any(|(job, _)| job.verify == Verify::Later) {
            self.join_round(0, now);
        }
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
        if checked.signatures + checked.copies > 0 {
            self.vouch_promptly(now);
        }
        // A cut may have named a batch while it was only being opened.
        if checked.damage.is_none() && self.lanes.iter().any(|lane| lane.sought_unstarted() > 0) {
            self.check_at = Some(now);
        }
    }

    pub(super) fn next_check_at(&self) -> Option<SystemTime> {
        let times = [self.check_at, self.round.map(|round| round.at)];
        times.into_iter().flatten().min().filter(|_| self.checks_free > 0)
    }
}

/// Timers tell no less.
fn whole_milliseconds(wait: Duration) -> Duration {
    Duration::from_millis(wait.as_millis() as u64)
}
