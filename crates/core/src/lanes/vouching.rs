//! Sharing the work of verifying signatures.
//!
//! A validator *vouches* only for batches that are checked there. A batch is checked once this node has
//! verified it, or once its gateway has signed it and f other validators have vouched for it. Of those
//! f + 1 one is honest, and the first honest node to call a batch checked has verified it.
//!
//! Who verifies what bears only on speed. The validators stand in a ring, and those that come just after
//! a lane's gateway are *on duty* for it. Each goes by the vouches that it sees from those before it, so
//! the duty passes over validators that are down, slow or lying.

use std::time::{Duration, SystemTime};

use tollway_protocol::{Block, LaneTip, ValidatorIndex, limits::SLICES};

use super::{
    Lane, Lanes, Vouch,
    log::{Log, Slot, Stage},
};
use crate::voter::can_follow;

/// This node's part in verifying one lane.
pub(super) struct Duty {
    /// Whether it verifies the lane without waiting for vouches.
    pub is_on: bool,
    /// The last batch that it has vouched for.
    vouched: LaneTip,
    /// Whether it has verified a batch since then.
    pub has_verified: bool,
    /// When one more of the lane's batches last got all of its vouches.
    covered_at: SystemTime,
}

impl Duty {
    pub fn new() -> Self {
        let (vouched, covered_at) = (LaneTip::default(), SystemTime::UNIX_EPOCH);
        Self { is_on: true, vouched, has_verified: false, covered_at }
    }
}

impl Lanes {
    /// How many validators beside its gateway must vouch for a batch. Where no liar is tolerated, a
    /// gateway's word alone is still not enough.
    pub(super) fn vouchers_needed(&self) -> usize {
        self.epoch.faults().max(1)
    }

    pub(super) fn on_vouch(&mut self, voucher: ValidatorIndex, vouch: Vouch, now: SystemTime) {
        let id = ValidatorIndex(vouch.lane);
        // A gateway counts once, for its signature.
        if id != voucher {
            let (needed, Lane { log, duty, .. }) =
                (self.vouchers_needed(), &mut self.lanes[id.index()]);
            let number = vouch.number.near(log.committed().number);
            let is_covered = |log: &Log| {
                log.slot(number).is_some_and(|slot| slot.vouchers.count_ones(..) >= needed)
            };
            let was_covered = is_covered(log);
            log.note_vouch(voucher, LaneTip { number, hash: vouch.hash });
            if !was_covered && is_covered(log) {
                duty.covered_at = now;
            }
            self.accept_vouched(id, now);
        }
    }

    /// Calls checked the lane's next batches that are opened and have their vouches.
    pub(super) fn accept_vouched(&mut self, id: ValidatorIndex, now: SystemTime) {
        let (needed, log) = (self.vouchers_needed(), &mut self.lanes[id.index()].log);
        while let Some(slot) = log.slot(log.checked().number + 1)
            && slot.vouchers.count_ones(..) >= needed
            && let Some(batch) = slot.stage.opened()
        {
            log.set_stage(slot.tip.number, Stage::Checked(batch.clone()), now);
        }
    }

    /// Takes a block that has just been committed, while the logs still have its batches. This node is on
    /// duty for a lane unless enough of those before it vouched for most of what the block took,
    /// or it is too slow to execute.
    ///
    /// An eighth more are on duty than are needed, so that nobody waits for the slowest. Slices have less time
    /// to wait, and so a quarter more.
    pub(super) fn review_duties(&mut self, block: &Block) {
        let affordable = self.checkers.signatures_in(self.limits.interval / 10);
        self.is_verifying_costly = self.is_crowded || block.weight() > affordable;
        let (count, needed) = (self.lanes.len(), self.vouchers_needed());
        self.fills_checks = block.weight() >= self.checkers.size * count as u64 * u64::from(SLICES);
        let wanted = needed + needed / if self.cuts_await_vouches() { 4 } else { 8 };
        for (gateway, Lane { log, duty, .. }) in self.lanes.iter_mut().enumerate() {
            let (first, last) = (log.committed().number + 1, block.compact().lane(gateway).number);
            let Some(middle) = log.slot(first.midpoint(last)) else { continue };
            let rank = |validator: usize| (validator + count - gateway) % count;
            let own_rank = self.own_lane.map_or(count, |own| rank(own.index()));
            let before = middle.vouchers.ones().filter(|&voucher| rank(voucher) < own_rank);
            duty.is_on = !self.is_slow && before.count() < wanted;
        }
    }

    /// Goes on duty for each lane whose vouches are overdue. A slow node first waits as long again, for the
    /// vouches of those that take over.
    ///
    /// A node that is behind takes over only a lane whose vouches have stopped. In an overload all vouches are
    /// late, and if everyone then verified everything, the network would stay overloaded at half its rate.
    pub(super) fn take_over_duties(&mut self, now: SystemTime) {
        let is_about_to_cut = self.is_about_to_cut(now);
        let patience = self.limits.vouch_patience() * if self.is_slow { 2 } else { 1 };
        let (is_behind, mut is_owed) = (self.is_behind(now), false);
        for Lane { log, duty, .. } in &mut self.lanes {
            let Some(oldest) = log.between(log.checked().number, log.held().number).next() else {
                continue;
            };
            let has_stopped = now >= duty.covered_at + patience;
            duty.is_on |= now >= oldest.staged_at + patience && (has_stopped || !is_behind);
            is_owed |= duty.is_on || is_about_to_cut;
        }
        if is_owed && is_about_to_cut {
            self.check_at = Some(now);
        } else if is_owed {
            self.ensure_round(now);
        }
    }

    /// Whether this node's checks have had a backlog for so long that its own vouches may be overdue.
    fn is_behind(&self, now: SystemTime) -> bool {
        self.backlog_since.is_some_and(|since| now >= since + self.limits.vouch_patience() / 4)
    }

    /// With slices a cut is always near, so without this everyone would verify everything. Where one vouch is
    /// enough, it costs a batch only one more hop. The last of many takes about a slice, which is worth it only
    /// to spare much of the cores.
    fn cuts_await_vouches(&self) -> bool {
        let is_worth_it = self.vouchers_needed() == 1 || self.is_verifying_costly;
        is_worth_it && self.lanes.len() > 1 && self.slice_spacing().is_some()
    }

    /// A lone voucher sends a frame when it is done.
    fn cuts_await_one_vouch(&self) -> bool {
        self.cuts_await_vouches() && self.vouchers_needed() == 1
    }

    /// Whether a cut awaits a lone voucher whose checks are so long that the last before it would miss it.
    pub(super) fn is_vouch_slow(&self) -> bool {
        self.cuts_await_one_vouch() && self.fills_checks
    }

    /// Many have to wait for their next.
    fn cuts_await_frames(&self) -> bool {
        self.cuts_await_vouches() && self.vouchers_needed() > 1
    }

    pub(super) fn vouches_due_in(&self, now: SystemTime) -> Duration {
        match self.timed_frame_pause(now) {
            Some(pause) if self.cuts_await_frames() => pause,
            _ if self.is_vouch_slow() => {
                self.next_cut_in(now).saturating_sub(self.last_call_lead())
            }
            _ => self.cut_expected_in(now),
        }
    }

    /// The last batch of the lane that a cut may name without making voters verify it, or that has waited long enough.
    pub(super) fn vouched_for_a_cut(&self, lane: &Lane, now: SystemTime) -> u64 {
        if !self.cuts_await_vouches() {
            return u64::MAX;
        }
        let is_vouched = |slot: &&Slot| {
            let is_by_me = slot.tip.number <= lane.duty.vouched.number;
            let vouchers = slot.vouchers.count_ones(..) + if is_by_me { 1 } else { 0 };
            vouchers >= self.vouchers_needed()
                || now >= slot.arrived_at.max(lane.duty.covered_at) + self.limits.vouch_patience()
        };
        let slots = lane.log.between(0, lane.log.checked().number);
        slots.take_while(is_vouched).last().map_or(0, |slot| slot.tip.number)
    }

    /// Takes a check that has verified something. The next frame might be too late for the cut that awaits its vouch.
    pub(super) fn vouch_promptly(&mut self, now: SystemTime) {
        if self.cuts_await_one_vouch() && self.is_current && self.is_cut_near(now) {
            self.send_frame(None, now);
        }
    }

    /// A leader cuts only what is checked here, and a late vouch must not cost a batch its block.
    pub(super) fn is_about_to_cut(&self, now: SystemTime) -> bool {
        self.is_leading
            && self.is_cut_near(now)
            && !self.cuts_await_vouches()
            && !self.is_behind(now)
    }

    fn is_cut_near(&self, now: SystemTime) -> bool {
        match self.cut_expected_in(now) {
            Duration::ZERO => self.slice_spacing().is_some(),
            left => left <= self.limits.leader_rush(),
        }
    }

    /// Whether the next cut may name a batch that arrives at this time, before its vouches can come. Voters would
    /// then verify it while the commit waits, so they do that at once. Not so if blocks are nearly full: a cut then
    /// seldom reaches the newest batches.
    pub(super) fn is_too_late_for_vouches(&self, arrived_at: SystemTime) -> bool {
        let (tick, due) = (self.limits.tick(), self.notarized.began_at + self.limits.interval);
        let is_newest = !self.is_crowded && (due - 4 * tick..due + tick).contains(&arrived_at);
        let is_near = is_newest || self.slice_spacing().is_some();
        self.is_validator() && is_near && !self.is_spared() && !self.cuts_await_vouches()
    }

    /// Whether this node waits for vouches even for what a cut names. It follows the majority meanwhile, and
    /// verifying would only take the cores that its votes need.
    pub(super) fn is_spared(&self) -> bool {
        self.is_slow && can_follow(&self.epoch)
    }

    /// The vouches that are due. They go once in each pause, and the pauses are laid out so that one begins
    /// two ticks before the block. Those vouches reach the voters about when the cut does. Those that a slice
    /// awaits go with every frame.
    ///
    /// A slow node sends none, even for what it has had to verify. Those after it in the ring would take it to
    /// be on duty, and stay off. Too few would then vouch in time, and everyone would verify the lane.
    pub(super) fn take_vouches(&mut self, now: SystemTime) -> Vec<Vouch> {
        let last_call = self.next_block_at - 2 * self.limits.tick();
        let pauses_to = |at: SystemTime| match at.duration_since(last_call) {
            Ok(after) => after.div_duration_f64(self.limits.report_pause()).floor(),
            Err(before) => -before.duration().div_duration_f64(self.limits.report_pause()).ceil(),
        };
        let is_due = self.cuts_await_frames() || pauses_to(now) != pauses_to(self.vouched_at);
        if self.is_slow || !is_due {
            return Vec::new();
        }
        let mut vouches = Vec::new();
        for (id, Lane { log, duty, .. }) in (0..).map(ValidatorIndex).zip(&mut self.lanes) {
            let tip = log.checked();
            let is_news = tip != duty.vouched && tip != log.committed();
            if is_news && (duty.is_on || duty.has_verified) && Some(id) != self.own_lane {
                (duty.vouched, duty.has_verified, self.vouched_at) = (tip, false, now);
                vouches.push(Vouch::new(id.0, tip));
            }
        }
        vouches
    }
}
