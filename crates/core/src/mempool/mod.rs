//! A transfer's life at a gateway, from its submission until it is ordered or has expired.
//!
//! ```text
//! submit -> checks -> accept -> Queued -> cut -> InLane -> a block orders it
//!                                 ^                 | left out, mostly refused, or never named
//!                                 +---- Parked <----+
//!                                         +-> it has expired, or its id is taken
//! ```
//!
//! The machine judges only by the last tip that [`Mempool::update`] gave it, which comes together
//! with the block that led to it. So a debit counts exactly once: here, or in the tip's reserve.
//! `R` is the caller's handle on a request. Every accepted transfer ends with one [`Notice`] to it.
//!
//! One task calls the machine for every client, so the machine does no cryptography. Signatures and
//! the keys of new accounts are checked once, in a [`Check`], which runs on another thread.

mod checks;
mod lag;
mod lane;
mod lifetime;
pub mod limits;
mod pending;
mod queue;
mod waste;

use std::sync::Arc;

use foldhash::HashMap;
use tollway_protocol::{
    AccountId, Amount, Batch, Block, Code, Height, Rules, SignedTransfer, Timestamp, Transfer,
    TransferId, stream::Row,
};

use self::{
    checks::{Candidate, Checks},
    lane::{Lane, Outgoing, Returned},
    limits::{HOT_TRANSFERS_MIN, PARKED_TRANSFERS_MAX, QUEUED_TRANSFERS_MAX, REPEATS_MAX},
    pending::{Entry, Key, Pending, Stage, key_of},
    queue::{FairQueue, Flow},
    waste::Waste,
};
pub use self::{
    checks::{Check, Checked, Submission, Verdict, check_each},
    lag::Lag,
    lane::{Cut, Load, OwnBatch},
    lifetime::BlockTimes,
};
use crate::{Caller, Source, chain::Tip};

pub enum Notice<R> {
    /// Entry number `entry` of the block orders these transfers.
    Ordered { entry: usize, transfers: Vec<Ordered<R>> },
    /// The gateway carries it no further. It has expired, its id is in the ledger, or there is no
    /// room for it to wait for its sender to be paid. History says what becomes of it.
    Released { submitter: R, row: Row, signed: SignedTransfer },
    /// Send every node this batch once more.
    Resend(Arc<Batch>),
}

pub struct Ordered<R> {
    /// In the entry's batch.
    pub index: u16,
    pub submitter: R,
    pub row: Row,
}

/// A caller's submission of a transfer that was already pending for another.
#[derive(Clone, Copy)]
struct Repeat {
    key: Key,
    caller: Caller,
    /// The retry for which it was last put in this caller's flow.
    queued_for: Option<u8>,
}

pub struct Mempool<R> {
    tip: Option<Arc<Tip>>,
    checks: Checks<R>,
    pending: Pending<R>,
    /// With the address of the flow that each is in.
    queue: FairQueue<(Key, Source)>,
    /// A queue only so that room in it is shared fairly.
    repeats: FairQueue<Repeat>,
    lane: Lane,
    /// Oldest first.
    parked: Vec<Key>,
    waste: Waste,
    /// The transfers that each sender has lately offered, halved after each block. Refused ones count
    /// too, or a busy sender could never get out from behind a backlog of riders.
    offers: HashMap<AccountId, u32>,
    accepted: u64,
    accepted_before_block: u64,
    resubmitted: u64,
}

impl<R: Clone> Mempool<R> {
    /// Up to `cores` checks run at once.
    pub fn new(rules: &Rules, validators: usize, cores: usize) -> Self {
        Self {
            tip: None,
            checks: Checks::new(cores),
            pending: Pending::new(),
            queue: FairQueue::new(QUEUED_TRANSFERS_MAX),
            repeats: FairQueue::new(2 * REPEATS_MAX),
            lane: Lane::new(rules.block_interval(), validators),
            parked: Vec::new(),
            waste: Waste::default(),
            offers: HashMap::default(),
            accepted: 0,
            accepted_before_block: 0,
            resubmitted: 0,
        }
    }

    /// Refuses the rows that could not be accepted even if they are signed. Otherwise a client could
    /// have the same signatures checked for ever. Gives the submission back if that decides all of it.
    pub fn submit(
        &mut self,
        mut submission: Submission<R>,
        load: &Load,
        now: Timestamp,
    ) -> Option<Submission<R>> {
        let (tip, depth) = (self.tip.clone(), self.lane.queue_depth(load, now));
        let Submission { caller, undecided, verdict, .. } = &mut submission;
        let (unverified, mut ahead) = (self.checks.unverified(*caller), HashMap::default());
        undecided.retain(|&Candidate { row, signed, .. }| {
            if self.repeat(*caller, row, signed, verdict) {
                return false;
            }
            let Transfer { from, expires_at, .. } = signed.transfer;
            if (self.offers.len() as u64) < QUEUED_TRANSFERS_MAX {
                *self.offers.entry(from).or_default() += 1;
            }
            let flow = self.flow(*caller, from);
            let ahead = ahead.entry(flow).or_insert(unverified);
            let judged = match &tip {
                _ if !self.queue.has_room(flow, expires_at, *ahead, depth) => Err(Code::Overloaded),
                Some(tip) => self.judge_new(tip, &signed, now, true),
                None => Err(Code::NotReady),
            };
            *ahead += u64::from(judged.is_ok());
            judged.map_err(|code| verdict.refuse(row, code)).is_ok()
        });
        let refused_by = tip.filter(|_| !verdict.refused.is_empty());
        verdict.bases.extend(refused_by.map(|tip| tip.reserve.base().clone()));
        self.checks.push(submission)
    }

    /// Work to run, and to bring back to [`Self::accept`]. Call it until it gives none.
    pub fn next_check(&mut self) -> Option<Check<R>> {
        self.checks.start(&self.tip, &self.waste)
    }

    /// Decides every row that is left, now that rows count against each other.
    pub fn accept(
        &mut self,
        checked: Checked<R>,
        load: &Load,
        now: Timestamp,
    ) -> Vec<Submission<R>> {
        let (mut submissions, checked_by) = self.checks.finish(checked);
        let (tip, depth) = (self.tip.clone(), self.lane.queue_depth(load, now));
        let heights = |tip: &Tip| (tip.reserve.height(), tip.reserve.base().height());
        let is_same_tip = tip.as_deref().map(heights) == checked_by.as_deref().map(heights);
        for submission in &mut submissions {
            let Submission { caller, submitter, undecided, verdict } = submission;
            let forged = verdict.refused.iter().filter(|(_, code)| *code == Code::BadSignature);
            forged.for_each(|_| self.waste.charge(caller.source, None));
            let Some(tip) = &tip else {
                undecided.drain(..).for_each(|it| verdict.refuse(it.row, Code::NotReady));
                continue;
            };
            verdict.bases.extend((!is_same_tip).then(|| tip.reserve.base().clone()));
            let times = BlockTimes::at(tip, now);
            for Candidate { row, signed, debit } in undecided.drain(..) {
                if self.repeat(*caller, row, signed, verdict) {
                    continue;
                }
                let Transfer { from, expires_at, .. } = signed.transfer;
                let flow = self.flow(*caller, from);
                let has_room = self.queue.has_room(flow, expires_at, 0, depth);
                let judged = (self.judge_new(tip, &signed, now, is_same_tip))
                    .and(times.check_margin(expires_at))
                    .and(has_room.then_some(()).ok_or(Code::Overloaded));
                if let Err(code) = judged {
                    verdict.refuse(row, code);
                    continue;
                }
                self.queue.push(flow, expires_at, 1, (key_of(&signed), caller.source));
                self.pending.insert(Entry {
                    signed,
                    debit,
                    caller: *caller,
                    submitter: submitter.clone(),
                    row,
                    serial: self.accepted,
                    retries: 0,
                    stage: Stage::Queued,
                });
                self.accepted += 1;
            }
        }
        submissions
    }

    /// Takes what is due from the queue. Call it after every event and at [`Self::wake_at`], and bring
    /// the batches back to [`Self::sent`].
    pub fn cut(&mut self, load: &Load, now: Timestamp) -> Option<Cut> {
        let count = self.lane.due(self.tip.as_ref().map_or(0, |_| self.queue.size()), load, now);
        let tip = self.tip.clone()?;
        let times = BlockTimes::at(&tip, now);
        let mut outgoing = Vec::with_capacity(count);
        while outgoing.len() < count
            && let Some((key, source)) = self.queue.pop(|source| {
                let free = load.window_free - outgoing.len() as u64;
                self.waste.quantum(source) * i64::from(self.lane.may_hold(source, free))
            })
        {
            let Some(&mut Entry { signed, debit, serial, retries, .. }) =
                self.pending.advance(key, Stage::Queued, Stage::InLane)
            else {
                continue;
            };
            // A block since its acceptance may have spent its sender's money.
            let is_unpayable = serial < self.accepted_before_block && tip.reserve.is_exact() && {
                let others = Amount(self.pending.under_way(key.0).debits.0 - debit.0);
                let verdict = tip.reserve.preview(&signed.transfer, times.next_min, others);
                matches!(verdict, Err(Code::InsufficientReserve | Code::Duplicate))
            };
            if is_unpayable || signed.transfer.expires_at < times.spreading_min {
                self.park(key);
                continue;
            }
            self.lane.hold(source);
            // A batch that is mostly refused also delays the payable transfers in it. Those are under
            // half of it, and are next batched only with other retries, so junk cannot follow them.
            let class = (retries, self.waste.is_in_debt(source));
            outgoing.push(Outgoing { class, serial, signed, source });
        }
        self.lane.cut(outgoing, load)
    }

    pub fn wake_at(&self, now: Timestamp) -> Option<Timestamp> {
        self.lane.wake_at(now)
    }

    pub fn sent(&mut self, batches: Vec<OwnBatch>, now: Timestamp) {
        self.lane.sent(batches, now);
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
        let previous = std::mem::replace(&mut self.tip, tip.clone());
        if let Some(block) = block {
            let reserve = previous.as_ref().map(|tip| &tip.reserve);
            let reserve = reserve.filter(|it| it.height() == block.height() && it.is_exact());
            self.end_ordered(block, &mut notify);
            self.lane.find_stale(block).into_iter().for_each(|it| notify(Notice::Resend(it)));
            self.lane.take_named(block, reserve).into_iter().for_each(|it| self.take_back(it));
            self.accepted_before_block = self.accepted;
            self.end_expired(block.header().time, &mut notify);
            self.offers.retain(|_, offers| {
                *offers /= 2;
                *offers > 0
            });
        }
        let Some(tip) = tip else { return };
        assert_eq!(tip.reserve.height(), tip.ordered.height.next(), "a debit would count twice");
        self.lane.enter(&tip, now);
        // A cautious reserve refuses transfers that a block would take, so it blames nobody.
        if tip.reserve.is_exact() && tip.ordered.height != self.waste.settled {
            self.lane.take_hopeless(&tip).into_iter().for_each(|it| self.take_back(it));
            self.waste.settle(tip.ordered.height);
            self.resubmit(&tip, BlockTimes::at(&tip, now), &mut notify);
            self.queue_repeats();
        }
    }

    pub fn get(&self, from: AccountId, id: TransferId) -> Option<SignedTransfer> {
        self.pending.get((from, id)).map(|entry| entry.signed)
    }

    /// The account's worst-case debits that are under way, if the last tip is of block `ordered`.
    pub fn debits(&self, account: AccountId, ordered: Height) -> Option<Amount> {
        let is_level = self.tip.as_ref()?.ordered.height == ordered;
        is_level.then(|| self.pending.under_way(account).debits)
    }

    pub fn counts(&self) -> Counts {
        Counts {
            pending: self.pending.len() as u64,
            queued: self.queue.size(),
            throttled_senders: self.waste.throttled_senders() as u64,
            accepted: self.accepted,
            resubmitted: self.resubmitted,
        }
    }

    fn flow(&self, caller: Caller, sender: AccountId) -> Flow {
        let is_hot = self.offers.get(&sender).is_some_and(|&offers| offers >= HOT_TRANSFERS_MIN);
        Flow::new(caller, is_hot.then_some(sender))
    }

    /// Whether these very bytes are already pending. Whoever brought them first may mean to hold them
    /// back, so another caller is remembered, and [`Self::queue_repeats`] serves them in its flow too.
    fn repeat(
        &mut self,
        caller: Caller,
        row: Row,
        signed: SignedTransfer,
        verdict: &mut Verdict,
    ) -> bool {
        let (key, flow) = (key_of(&signed), Flow::new(caller, None));
        let Some(entry) = self.pending.get(key).filter(|entry| entry.signed == signed) else {
            return false;
        };
        if entry.caller != caller {
            if !self.repeats.has_room(flow, Timestamp(0), 0, REPEATS_MAX) {
                verdict.refuse(row, Code::Overloaded);
                return true;
            }
            self.repeats.push(flow, Timestamp(0), 1, Repeat { key, caller, queued_for: None });
        }
        verdict.repeated.push((row, signed));
        true
    }

    /// Puts each repeated transfer in its repeater's flow, once for each time that it is queued.
    fn queue_repeats(&mut self) {
        let mut repeats = std::mem::replace(&mut self.repeats, FairQueue::new(2 * REPEATS_MAX));
        while let Some(mut repeat) = repeats.pop(|_| i64::from(u32::MAX)) {
            let Repeat { key, caller, queued_for } = repeat;
            let Some(&Entry { signed, stage, retries, .. }) = self.pending.get(key) else {
                continue;
            };
            let (flow, expires_at) = (self.flow(caller, key.0), signed.transfer.expires_at);
            let is_due = stage == Stage::Queued && queued_for != Some(retries);
            if is_due && self.queue.has_room(flow, expires_at, 0, REPEATS_MAX) {
                self.queue.push(flow, expires_at, 1, (key, caller.source));
                repeat.queued_for = Some(retries);
            }
            self.repeats.push(Flow::new(caller, None), Timestamp(0), 1, repeat);
        }
    }

    /// Whether the sender can add `transfer` to those that it has under way. For most there are none,
    /// and then a transfer that `fits_alone` needs no look at the reserve.
    fn judge(
        &self,
        tip: &Tip,
        transfer: &Transfer,
        time: Timestamp,
        fits_alone: bool,
    ) -> Result<(), Code> {
        let under_way = self.pending.under_way(transfer.from);
        let is_allowed = self.waste.allows(transfer.from, under_way.transfers);
        if !fits_alone || !is_allowed || under_way.transfers > 0 {
            tip.reserve.preview(transfer, time, under_way.debits)?;
        }
        is_allowed.then_some(()).ok_or(Code::SenderThrottled)
    }

    /// As [`Self::judge`], for bytes that are not pending.
    fn judge_new(
        &self,
        tip: &Tip,
        signed: &SignedTransfer,
        now: Timestamp,
        fits_alone: bool,
    ) -> Result<(), Code> {
        let time = BlockTimes::at(tip, now).judging_time(signed.transfer.expires_at);
        self.judge(tip, &signed.transfer, time, fits_alone)?;
        // Another transfer with this id is pending. It may never be ordered, so this is no duplicate.
        self.pending.get(key_of(signed)).map_or(Ok(()), |_| Err(Code::IdPending))
    }

    /// Any lane may have carried a transfer. This one's batches come first, since they hold the most.
    fn end_ordered(&mut self, block: &Block, notify: &mut impl FnMut(Notice<R>)) {
        let mut parts: Vec<_> = block.parts().enumerate().collect();
        parts.sort_by_cached_key(|(_, (entry, _))| !self.lane.holds(entry.batch));
        for (number, (entry, batch)) in parts {
            let mut transfers = Vec::new();
            for index in entry.slots() {
                let signed = &batch.transfers()[usize::from(index)];
                if let Some(Entry { caller, submitter, row, .. }) = self.pending.remove(signed) {
                    self.waste.credit(caller.source, signed.transfer.from);
                    transfers.push(Ordered { index, submitter, row });
                }
            }
            if !transfers.is_empty() {
                notify(Notice::Ordered { entry: number, transfers });
            }
        }
    }

    /// Only what expired in the lane was spread for no fee.
    fn end_expired(&mut self, time: Timestamp, notify: &mut impl FnMut(Notice<R>)) {
        for Entry { signed, caller, submitter, row, stage, .. } in self.pending.remove_expired(time)
        {
            if stage == Stage::InLane {
                self.waste.charge(caller.source, Some(signed.transfer.from));
            }
            notify(Notice::Released { submitter, row, signed });
        }
    }

    /// The one way back from the lane.
    fn take_back(&mut self, Returned { signed, source, refusal }: Returned) {
        let is_pending = self.pending.holds(&signed);
        match refusal {
            None | Some(Code::NotReady) if is_pending => {}
            Some(Code::InsufficientReserve | Code::Expired) if is_pending => {
                self.waste.charge(source, Some(signed.transfer.from));
            }
            // Anyone can get a copy ordered through another lane, so its sender is not blamed.
            _ => self.waste.charge(source, None),
        }
        if is_pending {
            self.park(key_of(&signed));
        }
    }

    fn park(&mut self, key: Key) {
        self.parked.extend(self.pending.advance(key, Stage::InLane, Stage::Parked).map(|_| key));
    }

    /// Queues again each parked transfer that the next block could take.
    fn resubmit(&mut self, tip: &Tip, times: BlockTimes, notify: &mut impl FnMut(Notice<R>)) {
        let parked = std::mem::take(&mut self.parked);
        let surplus = parked.len().saturating_sub(PARKED_TRANSFERS_MAX);
        for (number, key) in parked.into_iter().enumerate() {
            let Some(entry) = self.pending.get(key).filter(|it| it.stage == Stage::Parked) else {
                continue;
            };
            let Entry { signed, caller, .. } = *entry;
            let expires_at = signed.transfer.expires_at;
            // By a fast clock a live transfer would be left to expire.
            let time = times.judging_time(expires_at).min(times.next_min);
            match self.judge(tip, &signed.transfer, time, false) {
                Ok(()) if expires_at >= times.spreading_min => {
                    self.pending.advance(key, Stage::Parked, Stage::Queued);
                    self.queue.push(self.flow(caller, key.0), expires_at, 1, (key, caller.source));
                    self.resubmitted += 1;
                }
                verdict if number < surplus || verdict == Err(Code::Duplicate) => {
                    let Entry { submitter, row, .. } =
                        self.pending.remove(&signed).expect("it is parked");
                    notify(Notice::Released { submitter, row, signed });
                }
                _ => self.parked.push(key),
            }
        }
    }
}

/// For metrics.
#[derive(Clone, Copy, Debug)]
pub struct Counts {
    pub pending: u64,
    pub queued: u64,
    pub throttled_senders: u64,
    /// These two are totals.
    pub accepted: u64,
    pub resubmitted: u64,
}

#[cfg(test)]
mod tests;
