//! A transfer's life at a gateway, from its submission until it is ordered or has expired.
//!
//! ```text
//! submit -> checks -> accept -> Queued -> InLane or Forwarded -> a block orders it
//!                                 ^                 | refused, expired with its batch, or lost
//!                                 +---- Parked <----+
//!                                         +-> it has expired, or its id is taken
//! ```
//!
//! This file decides what is accepted and when it has ended. `backlog` holds it meanwhile, and `outlet`
//! sends it on.
//!
//! The machine judges only by the last tip that [`Mempool::update`] gave it, which comes together
//! with the block or slice that led to it. So a debit counts exactly once: here, or in the tip's reserve.
//! `R` is the caller's handle on a request. Every transfer of a client ends with one [`Notice`] to it.
//!
//! One task calls the machine for every client, so the machine does no cryptography. Signatures and
//! the keys of new accounts are checked once, in a [`Check`], which runs on another thread. That also
//! looks each sender up in the reserve, so that the machine seldom has to.

mod backlog;
mod checks;
mod drain;
mod forward;
mod gathering;
mod lag;
mod lane;
mod lifetime;
pub mod limits;
mod outlet;
mod overtaken;
mod pending;
mod review;
mod table;
mod takings;
mod waste;

use std::{sync::Arc, time::Duration};

use foldhash::HashMap;
use tollway_ledger::{BlockTime, Funds};
use tollway_protocol::{
    AccountId, Amount, Batch, Block, Claim, Code, Epoch, Height, Prefix, SignedTransfer, Timestamp,
    Transfer, TransferId, ValidatorIndex, stream::Row,
};

use self::{
    backlog::{Backlog, Class},
    checks::{Candidate, Checks},
    lane::Lane,
    limits::PARKED_TRANSFERS_MAX,
    outlet::Outlet,
    pending::{Entry, Stage, key_of},
    waste::Signers,
};
pub use self::{
    checks::{Check, Checked, Submission, Verdict, check_each},
    forward::Forwarded,
    lag::Lag,
    lane::{Batching, OwnBatch},
    lifetime::BlockTimes,
};
use crate::{
    Caller, Roster, Source,
    access::Privacy,
    chain::Tip,
    lanes::{Checkers, LaneLimits, Load, Offer, Queued, Writer},
};

pub enum Notice<R> {
    /// Entry number `entry` of the block, or else of the tip's open slice, orders these transfers.
    Ordered { entry: usize, transfers: Vec<Ordered<R>> },
    /// The gateway carries it no further. It has expired, its id is in the ledger, or there is no
    /// room for it to wait for its sender to be paid. History says what becomes of it.
    Released { submitter: R, row: Row, signed: SignedTransfer },
}

pub struct Ordered<R> {
    /// In the entry's batch.
    pub index: u16,
    pub submitter: R,
    pub row: Row,
}

pub struct Mempool<R> {
    tip: Option<Arc<Tip>>,
    checks: Checks<R>,
    backlog: Backlog<R>,
    outlet: Outlet,
    roster: Roster,
    /// The last committed block that was followed.
    height: Option<Height>,
    /// How many of the pending transfers the slices since then have ordered.
    ordered_here: u64,
}

impl<R: Clone> Mempool<R> {
    /// `seed` is for choosing whom to forward to.
    pub fn new(roster: Roster, checkers: Checkers, seed: u64) -> Self {
        Self {
            tip: None,
            checks: Checks::new(checkers),
            backlog: Backlog::new(),
            outlet: Outlet::new(seed),
            roster,
            height: None,
            ordered_here: 0,
        }
    }

    /// Lets a validator write its lane, once all that it may have signed before this start has expired.
    /// It then saw no block committed whose view is after `earlier_view`.
    pub fn open_lane(&mut self, epoch: &Epoch, me: ValidatorIndex, earlier_view: u64) {
        let limits = LaneLimits::new(epoch.rules(), epoch.validators().len());
        self.use_lane(Lane::new(Writer::new(*epoch.rules(), limits, me, earlier_view)));
    }

    /// The same for a lane of a committee that took over after this start, which can be written at once.
    pub fn open_unused_lane(&mut self, epoch: &Epoch, me: ValidatorIndex) {
        let limits = LaneLimits::new(epoch.rules(), epoch.validators().len());
        self.use_lane(Lane::new(Writer::new(*epoch.rules(), limits, me, 0).unused()));
    }

    /// Gives up the lanes of a committee that has ended, and queues again all that was sent their way.
    /// A [`Batching`] that is under way must not be written.
    pub fn hand_over(&mut self, roster: Roster, seed: u64) {
        self.roster = roster;
        self.outlet.reset(seed);
        self.backlog.has_lane = false;
        for stage in [Stage::InLane, Stage::Forwarded] {
            for key in self.backlog.pending.at_stage(stage) {
                self.backlog.requeue(key, stage);
            }
        }
    }

    fn use_lane(&mut self, mut lane: Lane) {
        if let Some(tip) = &self.tip {
            lane.follow(&tip.block);
        }
        assert!(self.outlet.lane.replace(lane).is_none(), "a lane is opened once");
        self.backlog.has_lane = true;
    }

    /// Refuses the rows that could not be accepted even if they are signed. Otherwise a client could
    /// have the same signatures checked for ever. A private refusal has to wait for the check, which is
    /// then charged as waste. Gives the submission back if that decides all of it.
    pub fn submit(
        &mut self,
        mut submission: Submission<R>,
        load: &Load,
        now: Timestamp,
    ) -> Option<Submission<R>> {
        self.backlog.warm(submission.transfers());
        let Submission { caller, privacy, handed_at, undecided, verdict, .. } = &mut submission;
        if let Some(peer) = caller.peer() {
            *handed_at = Some(now);
            if self.roster.index_of(peer).is_some() {
                let is_copier = self.backlog.waste.is_copier(peer);
                let source = if is_copier { Source::COPIERS } else { Source::GUESTS };
                *caller = Caller::new(source, caller.connection());
            }
        }
        let (tip, room) = (self.tip.clone(), self.backlog.room(*caller, load, now));
        let tip_and_times = tip.as_deref().map(|tip| (tip, BlockTimes::at(tip, now)));
        let (unverified, mut ahead) = (self.checks.unverified(*caller), HashMap::default());
        undecided.retain(|&Candidate { row, ref signed, .. }| {
            if let Some(outcome) = self.backlog.repeat(*caller, *handed_at, signed) {
                verdict.repeat(row, *signed, outcome);
                return false;
            }
            let expires_at = signed.transfer.expires_at;
            self.backlog.count_offer(signed.transfer.signer());
            let flow = self.backlog.flow_of_offer(&room, *caller, signed);
            let ahead = ahead.entry(flow).or_insert(unverified);
            let judged = match tip_and_times {
                _ if !self.backlog.has_room(&room, flow, expires_at, *ahead) => {
                    self.backlog.note_refusal(&room, *caller, signed);
                    Err(Code::Overloaded)
                }
                // Even whether a row takes room among the checks must not depend on its sender.
                Some(_) if *privacy == Privacy::Private => Ok(()),
                Some((tip, times)) => self.screen(tip, signed, &times),
                None => Err(Code::NotReady),
            };
            *ahead += u64::from(judged.is_ok());
            judged.map_err(|code| verdict.refuse(row, code)).is_ok()
        });
        let refused_by = tip.filter(|_| !verdict.refused.is_empty());
        verdict.bases.extend(refused_by.map(|tip| tip.reserve.base().clone()));
        // What another node has forwarded has waited there, and is soon reviewed.
        let may_wait = if handed_at.is_some() { Duration::ZERO } else { load.gathering };
        self.checks.push(submission, may_wait, now)
    }

    /// Work to run, and to bring back to [`Self::accept`]. Call it until it gives none, after every
    /// event and at [`Self::wake_at`].
    pub fn next_check(&mut self, now: Timestamp) -> Option<Check<R>> {
        self.checks.start(&self.tip, &self.backlog.waste, now)
    }

    /// Decides every row that is left, now that rows count against each other.
    pub fn accept(
        &mut self,
        checked: Checked<R>,
        load: &Load,
        now: Timestamp,
    ) -> Vec<Submission<R>> {
        let (mut submissions, checked_by) = self.checks.finish(checked);
        let tip = self.tip.clone();
        let progress = |tip: &Tip| (tip.certified().view, tip.reserve.base().height());
        let is_same_tip = tip.as_deref().map(progress) == checked_by.as_deref().map(progress);
        for submission in &mut submissions {
            if let Some(tip) = tip.as_ref().filter(|_| !is_same_tip) {
                submission.look_up_funds(tip, now);
            }
            self.backlog.warm(submission.transfers());
            let Submission { caller, privacy, submitter, handed_at, undecided, verdict } =
                submission;
            // These had their signatures checked for no fee.
            let is_waste = |code| match code {
                Code::BadSignature => true,
                Code::ExpiryTooNear => *privacy == Privacy::Private,
                _ => privacy.withholds(code),
            };
            let wasted = verdict.refused.iter().filter(|&&(_, code)| is_waste(code));
            wasted.for_each(|_| self.backlog.waste.charge(caller.source(), None));
            let Some(tip) = &tip else {
                undecided.drain(..).for_each(|it| verdict.refuse(it.row, Code::NotReady));
                continue;
            };
            let times = BlockTimes::at(tip, now);
            let room = self.backlog.room(*caller, load, now).after_checking();
            for &Candidate { row, ref signed, debit, funds, .. } in &std::mem::take(undecided) {
                if let Some(outcome) = self.backlog.repeat(*caller, *handed_at, signed) {
                    verdict.repeat(row, *signed, outcome);
                    continue;
                }
                let expires_at = signed.transfer.expires_at;
                let flow = self.backlog.flow_of_offer(&room, *caller, signed);
                let judged =
                    self.judge_new(tip, signed, &times, funds.ok()).and_then(|available| {
                        times.check_margin(expires_at)?;
                        let has_room = self.backlog.has_room(&room, flow, expires_at, 0);
                        if has_room { Ok(available) } else { Err(Code::Overloaded) }
                    });
                let available = match judged {
                    Ok(available) => available,
                    Err(code) => {
                        if privacy.withholds(code) {
                            self.backlog.waste.charge(caller.source(), None);
                        }
                        verdict.refuse(row, code);
                        continue;
                    }
                };
                let entry = Entry {
                    signed: *signed,
                    debit,
                    caller: *caller,
                    submitter: submitter.clone(),
                    row,
                    handed_at: *handed_at,
                    serial: self.backlog.accepted,
                    retries: 0,
                    stage: Stage::Queued,
                };
                self.backlog.insert(&room, flow, entry, available);
            }
        }
        submissions
    }

    /// Takes what is due for the lane from the queue. Call it after every event and at
    /// [`Self::wake_at`], and bring the batches back to [`Self::write`].
    pub fn batch(&mut self, load: &Load, now: Timestamp) -> Option<Batching> {
        self.outlet.batch(&mut self.backlog, self.tip.as_ref()?, load, now)
    }

    /// Returns the batches to send.
    pub fn write(&mut self, mut batches: Vec<OwnBatch>) -> Vec<OwnBatch> {
        self.outlet.write(&mut self.backlog, &mut batches);
        batches
    }

    /// Queues again the forwarded transfers that a review finds to have failed. Call it before [`Self::batch`].
    /// `ready_batches` gives a lane's ready batches after a number.
    pub fn recall(
        &mut self,
        load: &Load,
        now: Timestamp,
        ready_batches: impl Fn(ValidatorIndex, u64) -> Vec<Arc<Batch>>,
    ) {
        if let Some(tip) = &self.tip {
            self.outlet.recall(&mut self.backlog, tip, load, now, ready_batches);
        }
    }

    /// Takes from the queue what the lane cannot send soon, and says whom to hand it to. What another
    /// node has forwarded is not forwarded again. Call it after [`Self::batch`].
    pub fn forward(
        &mut self,
        load: &Load,
        now: Timestamp,
        offers: impl FnOnce() -> Vec<Offer>,
    ) -> Vec<(ValidatorIndex, Forwarded)> {
        let Some(tip) = &self.tip else { return Vec::new() };
        self.outlet.forward(&mut self.backlog, tip, load, now, offers)
    }

    /// What waits for the lane, unless it cannot be written.
    pub fn queued_for_lane(&self, load: &Load) -> Option<Queued> {
        self.outlet.queued_for_lane(&self.backlog, load)
    }

    pub fn wake_at(&self, load: &Load, now: Timestamp) -> Option<Timestamp> {
        let outlet = self.tip.as_ref().and_then(|tip| self.outlet.wake_at(tip, load, now));
        outlet.into_iter().chain(self.checks.wake_at(now)).min()
    }

    /// Follows the chain. Each notice is given as soon as it is known, so that certificates can leave
    /// while the rest of the block is searched.
    pub fn update(
        &mut self,
        block: Option<&Block>,
        tip: Option<Arc<Tip>>,
        now: Timestamp,
        mut notify: impl FnMut(Notice<R>),
    ) {
        let earlier = std::mem::replace(&mut self.tip, tip.clone());
        let followed = earlier.as_ref().and_then(|tip| tip.open.as_ref()).map(|open| &**open.slice);
        if let Some(block) = block {
            self.end_ordered(block, followed, &mut notify);
            self.backlog.note_ordered(block.header(), std::mem::take(&mut self.ordered_here));
        } else if let Some(open) = tip.as_ref().and_then(|tip| tip.open.as_ref()) {
            self.end_ordered(&open.slice, followed, &mut notify);
        }
        let last = block.or(tip.as_ref().map(|tip| &*tip.block));
        let next = self.height.map(Height::next).filter(|_| block.is_some());
        if let Some(block) = last.filter(|block| Some(block.height()) > self.height) {
            if Some(block.height()) != next {
                self.backlog.pending.doubt_all();
            }
            self.height = Some(block.height());
            self.outlet.follow(&mut self.backlog, block);
            self.end_expired(block.header().time, &mut notify);
            self.backlog.pass_block();
        }
        let Some(tip) = tip else { return };
        assert_eq!(tip.reserve.height(), tip.whole.height.next(), "a debit would count twice");
        // A cautious reserve refuses transfers that a block would take, so it blames nobody.
        if tip.reserve.is_exact() && tip.whole.height != self.backlog.waste.settled {
            self.backlog.waste.charge_spent_fees(|signer| tip.reserve.available(signer));
            self.backlog.waste.settle(tip.whole.height);
            self.resubmit(&tip, BlockTimes::at(&tip, now), &mut notify);
            self.backlog.queue_repeats();
        }
    }

    pub fn get(&self, from: AccountId, id: TransferId) -> Option<SignedTransfer> {
        self.backlog.pending.get((from, id)).map(|entry| entry.signed)
    }

    /// What the account can spend beside its debits that are under way, if the last whole block is at `whole`.
    pub fn spendable(&self, account: AccountId, whole: Height) -> Option<Amount> {
        let tip = self.tip.as_ref().filter(|tip| tip.whole.height == whole)?;
        let available = tip.reserve.available(account).unwrap_or_default();
        Some(
            available
                .checked_sub(self.backlog.pending.under_way(account).debits)
                .unwrap_or_default(),
        )
    }

    /// What the payer's mandate has left for the payee, beside the draws that are under way.
    pub fn left_to_draw(&self, payer: AccountId, payee: AccountId) -> Option<Amount> {
        let left = self.tip.as_ref()?.reserve.left_to_draw(payer, payee).unwrap_or_default();
        let drawn = self.backlog.pending.takings().drawn(payer, payee);
        Some(left.checked_sub(drawn).unwrap_or_default())
    }

    /// How long the caller's transfers are expected to wait in the queue.
    pub fn queue_wait(&self, caller: Caller, load: &Load) -> Duration {
        let class = Class::of(caller);
        let blocks = (self.backlog.queue(class).ahead_of(caller) * limits::QUEUE_BLOCKS) as f64;
        load.limits.interval.mul_f64(blocks / self.backlog.depth(class, load).max(1) as f64)
    }

    pub fn counts(&self) -> Counts {
        Counts {
            pending: self.backlog.pending.len() as u64,
            queued: self.backlog.queued(),
            throttled_senders: self.backlog.waste.throttled_senders() as u64,
            accepted: self.backlog.accepted,
            resubmitted: self.backlog.resubmitted,
            forwarded: self.outlet.forwarded,
            recalled: self.outlet.recalled,
        }
    }

    /// Refuses a row that has yet to be checked, if what its sender has pending rules it out. The check
    /// judges it alone, so a sender with nothing under way is taken to have enough.
    fn screen(&self, tip: &Tip, signed: &SignedTransfer, times: &BlockTimes) -> Result<(), Code> {
        let under_way = self.backlog.pending.under_way(signed.transfer.signer());
        let debit = signed.transfer.debit_if_key_is_sound(tip.reserve.rules())?;
        let available = if under_way.transfers == 0 { debit } else { under_way.available };
        self.judge_new(tip, signed, times, Some(Funds { debit, available })).map(drop)
    }

    /// As [`Self::judge`], for bytes that are not pending. It looks at the reserve only if the funds that
    /// are `known` leave a doubt, or to give the first reason for a refusal.
    fn judge_new(
        &self,
        tip: &Tip,
        signed: &SignedTransfer,
        times: &BlockTimes,
        known: Option<Funds>,
    ) -> Result<Amount, Code> {
        let Backlog { pending, waste, .. } = &self.backlog;
        let (from, expires_at) = (signed.transfer.signer(), signed.transfer.expires_at);
        let (under_way, is_id_pending) =
            (pending.under_way(from), pending.get(key_of(signed)).is_some());
        if let Some(Funds { debit, available }) = known
            && available.checked_sub(under_way.debits) >= Some(debit)
            && waste.allows(Signers::alone(from), under_way.transfers)
            && !is_id_pending
            && self.judge_terms(tip, &signed.transfer).is_ok()
        {
            return Ok(available);
        }
        let available = self.judge(tip, &signed.transfer, times.judging_time(expires_at))?;
        // The other transfer with this id may never be ordered, so this is no duplicate.
        if is_id_pending { Err(Code::IdPending) } else { Ok(available) }
    }

    /// What the sender can spend, if it can add `transfer` to those that it has under way.
    fn judge(&self, tip: &Tip, transfer: &Transfer, time: BlockTime) -> Result<Amount, Code> {
        let under_way = self.backlog.pending.under_way(transfer.signer());
        tip.reserve.preview(transfer, time, under_way.debits)?;
        self.judge_terms(tip, transfer)?;
        if !self.backlog.waste.allows(Signers::alone(transfer.signer()), under_way.transfers) {
            return Err(Code::SenderThrottled);
        }
        Ok(tip.reserve.available(transfer.signer()).unwrap_or_default())
    }

    /// Whether those under way leave it the counter, hold or cap, and the card's money, that it needs.
    fn judge_terms(&self, tip: &Tip, transfer: &Transfer) -> Result<(), Code> {
        if transfer.action().is_none() {
            return Ok(());
        }
        if tip.reserve.is_overruled(transfer) {
            return Err(Code::ControlPending);
        }
        let Backlog { pending, waste, .. } = &self.backlog;
        let (needs, signers, takings) =
            (transfer.needs(), Signers::of(transfer), pending.takings());
        // The rival may never be ordered, so this is no decline. Changes to an account can follow each other.
        if let Some(claim @ (Claim::Tap { .. } | Claim::Capture { .. })) = needs.claim
            && takings.is_claimed(claim)
        {
            return Err(Code::IdPending);
        }
        if let Some(payer) = transfer.drawn_from()
            && takings.drawn(payer, transfer.from) > Amount::ZERO
            && self.left_to_draw(payer, transfer.from) < Some(transfer.amount)
        {
            return Err(Code::OverCap);
        }
        if let Some(card) = needs.card {
            let taken =
                pending.under_way(card.account).debits.saturating_add(takings.tapped(card.account));
            let left = || tip.reserve.available(card.account)?.checked_sub(taken);
            if taken > Amount::ZERO && left() < Some(card.amount) {
                return Err(Code::InsufficientReserve);
            }
        }
        if signers.cosigner.is_some() && !waste.allows(signers, takings.cosigned(signers)) {
            return Err(Code::SenderThrottled);
        }
        Ok(())
    }

    /// Ends what a block or slice adds to the slice that was `followed` last.
    ///
    /// Any lane may have carried a transfer. This one's batches come first, since they hold the most.
    fn end_ordered(
        &mut self,
        certified: &Prefix,
        followed: Option<&Prefix>,
        notify: &mut impl FnMut(Notice<R>),
    ) {
        let followed = followed.filter(|slice| slice.height() == certified.height());
        let known = followed.map_or(0, |slice| slice.batches().len());
        let mut parts: Vec<_> = certified.parts().enumerate().skip(known).collect();
        let own = self.outlet.lane.as_ref().map(Lane::number);
        parts.sort_by_key(|(_, (entry, _))| Some(entry.lane) != own);
        for (number, (_, batch)) in parts {
            self.backlog.pending.warm(batch.transfers().iter());
            let mut transfers = Vec::new();
            for (index, signed) in (0..).zip(batch.transfers()) {
                let Some(entry) = self.backlog.pending.remove_ordered(signed) else { continue };
                if entry.signed == *signed {
                    self.backlog.waste.credit(entry.caller.source(), Signers::of(&signed.transfer));
                    transfers.push(Ordered { index, submitter: entry.submitter, row: entry.row });
                } else {
                    // If it were kept until the id is free again, the order would be paid twice.
                    self.release(entry, Some(&signed.transfer), notify);
                }
            }
            if !transfers.is_empty() {
                self.ordered_here += transfers.len() as u64;
                notify(Notice::Ordered { entry: number, transfers });
            }
        }
    }

    fn end_expired(&mut self, time: Timestamp, notify: &mut impl FnMut(Notice<R>)) {
        for entry in self.backlog.pending.remove_expired(time) {
            self.release(entry, None, notify);
        }
    }

    /// Ends a transfer that no block has ordered. Only one in the lane was spread for no fee. Its signer is
    /// not to blame if the `holder` of its id is another's, as with a decline.
    fn release(
        &mut self,
        entry: Entry<R>,
        holder: Option<&Transfer>,
        notify: &mut impl FnMut(Notice<R>),
    ) {
        let Entry { signed, caller, submitter, row, stage, .. } = entry;
        if stage == Stage::InLane {
            if holder.is_some_and(|holder| holder.signer() != signed.transfer.signer()) {
                self.backlog.waste.charge_lightly(caller.source());
            } else {
                self.backlog.waste.charge_signers(caller.source(), &signed.transfer);
            }
        }
        notify(Notice::Released { submitter, row, signed });
    }

    /// Queues again each parked transfer that the next block could take. The earliest expiries have the
    /// first claim on their senders' money. If too many are left, those that were parked first are dropped.
    fn resubmit(&mut self, tip: &Tip, times: BlockTimes, notify: &mut impl FnMut(Notice<R>)) {
        let keys = std::mem::take(&mut self.backlog.parked);
        let surplus = keys.len().saturating_sub(PARKED_TRANSFERS_MAX);
        let (mut parked, mut left) = (Vec::from_iter(keys.into_iter().enumerate()), Vec::new());
        let age = |entry: &Entry<R>| (entry.signed.transfer.expires_at, entry.serial);
        parked.sort_by_cached_key(|&(_, key)| self.backlog.pending.get(key).map(age));
        for (number, key) in parked {
            let Some(entry) = self.backlog.pending.get(key).filter(|it| it.stage == Stage::Parked)
            else {
                continue;
            };
            let signed = entry.signed;
            let expires_at = signed.transfer.expires_at;
            // What only a fast clock finds near enough, a block would refuse again.
            let time = times.judging_time(expires_at).earliest.into();
            match self.judge(tip, &signed.transfer, time) {
                Ok(available) if expires_at >= times.spreading_min => {
                    self.backlog.requeue(key, Stage::Parked);
                    self.backlog.pending.note_available(signed.transfer.signer(), available);
                }
                verdict if number < surplus || verdict == Err(Code::Duplicate) => {
                    let Entry { submitter, row, .. } =
                        self.backlog.pending.remove(key).expect("it is parked");
                    notify(Notice::Released { submitter, row, signed });
                }
                _ => left.push((number, key)),
            }
        }
        left.sort_unstable_by_key(|&(number, _)| number);
        self.backlog.parked.extend(left.into_iter().map(|(_, key)| key));
    }
}

/// For metrics.
#[derive(Clone, Copy, Debug)]
pub struct Counts {
    pub pending: u64,
    pub queued: u64,
    pub throttled_senders: u64,
    /// These are totals.
    pub accepted: u64,
    pub resubmitted: u64,
    pub forwarded: u64,
    pub recalled: u64,
}

#[cfg(test)]
mod tests;
