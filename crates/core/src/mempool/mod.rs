//! A transfer's life at a gateway, from its submission until it is ordered or has expired.
//!
//! ```text
//! submit -> checks -> accept -> Queued -> InLane or Forwarded -> a block orders it
//!                                 ^                 | refused, expired with its batch, or lost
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
mod forward;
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
    AccountId, Amount, Batch, Block, ChainSpec, Code, Height, SignedTransfer, Timestamp, Transfer,
    TransferId, stream::Row,
};

use self::{
    checks::{Candidate, Checks},
    forward::Forwarder,
    lane::{Lane, Outgoing, Returned},
    limits::{
        FORWARD_TICK, HOT_TRANSFERS_MIN, PARKED_TRANSFERS_MAX, QUEUE_BLOCKS, QUEUED_TRANSFERS_MAX,
        REPEATS_MAX,
    },
    pending::{Entry, Key, Pending, Stage, key_of},
    queue::{FairQueue, Flow},
    waste::Waste,
};
pub use self::{
    checks::{Check, Checked, Submission, Verdict, check_each},
    lag::Lag,
    lane::{Batching, OwnBatch},
    lifetime::BlockTimes,
};
use crate::{
    Caller, PeerId, Source,
    chain::Tip,
    lanes::{LaneLimits, Load, Offer, Queued, Writer, limits::HEAD_START_INTERVALS},
};

pub enum Notice<R> {
    /// Entry number `entry` of the block orders these transfers.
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
    /// `None` on a follower, and on a validator until [`Self::open_lane`].
    lane: Option<Lane>,
    forwarder: Forwarder,
    /// When to forward next, while there is more than the lane can take.
    forward_at: Option<Timestamp>,
    /// The last committed block that was followed, and how many transfers it ordered for other gateways.
    height: Option<Height>,
    ordered_elsewhere: u64,
    /// Oldest first.
    parked: Vec<Key>,
    waste: Waste,
    /// The transfers that each sender has lately offered, halved after each block. Refused ones count
    /// too, or a busy sender could never get out from behind a backlog of riders.
    offers: HashMap<AccountId, u32>,
    accepted: u64,
    accepted_before_block: u64,
    resubmitted: u64,
    forwarded: u64,
    recalled: u64,
}

impl<R: Clone> Mempool<R> {
    /// Up to `cores` checks run at once. `seed` is for choosing whom to forward to.
    pub fn new(cores: usize, seed: u64) -> Self {
        Self {
            tip: None,
            checks: Checks::new(cores),
            pending: Pending::new(),
            queue: FairQueue::new(QUEUED_TRANSFERS_MAX),
            repeats: FairQueue::new(2 * REPEATS_MAX),
            lane: None,
            forwarder: Forwarder::new(seed),
            forward_at: None,
            height: None,
            ordered_elsewhere: 0,
            parked: Vec::new(),
            waste: Waste::default(),
            offers: HashMap::default(),
            accepted: 0,
            accepted_before_block: 0,
            resubmitted: 0,
            forwarded: 0,
            recalled: 0,
        }
    }

    /// Lets a validator write its lane, once all that it may have signed before this start has expired.
    /// It then saw no block committed whose view is after `earlier_view`.
    pub fn open_lane(&mut self, spec: &ChainSpec, me: PeerId, earlier_view: u64) {
        let limits = LaneLimits::new(spec.rules(), spec.validators().len());
        let mut lane = Lane::new(Writer::new(*spec.rules(), limits, me, earlier_view));
        if let Some(tip) = &self.tip {
            lane.follow(&tip.block);
        }
        assert!(self.lane.replace(lane).is_none(), "a lane is opened once");
    }

    /// Refuses the rows that could not be accepted even if they are signed. Otherwise a client could
    /// have the same signatures checked for ever. Gives the submission back if that decides all of it.
    pub fn submit(
        &mut self,
        mut submission: Submission<R>,
        load: &Load,
        now: Timestamp,
    ) -> Option<Submission<R>> {
        let (tip, depth) = (self.tip.clone(), self.queue_depth(load));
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
        let tip = self.tip.clone();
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
            let (times, depth) = (BlockTimes::at(tip, now), self.queue_depth(load));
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

    /// Takes what is due for the lane from the queue. Call it after every event and at
    /// [`Self::wake_at`], and bring the batches back to [`Self::write`].
    pub fn batch(&mut self, load: &Load, now: Timestamp) -> Option<Batching> {
        let mut lane = self.lane.take()?;
        let count = lane.due(self.tip.as_ref().map_or(0, |_| self.queue.size()), load, now);
        let places = load.limits.transfers_written().saturating_sub(load.own);
        let mut outgoing = Vec::new();
        for free in (places - count + 1..=places).rev() {
            let may_hold = |source| lane.may_hold(source, free);
            let Some((serial, next)) = self.dequeue(Stage::InLane, may_hold, now) else { break };
            lane.hold(next.source);
            outgoing.push((serial, next));
        }
        let batching = lane.batch(&in_order_of_acceptance(outgoing), load);
        self.lane = Some(lane);
        batching
    }

    /// Returns the batches to send.
    pub fn write(&mut self, mut batches: Vec<OwnBatch>) -> Vec<OwnBatch> {
        let lane = self.lane.as_mut().expect("only a lane makes batches");
        for Outgoing { signed, .. } in lane.write(&mut batches) {
            self.requeue(key_of(&signed), Stage::InLane);
        }
        batches
    }

    /// Queues again the forwarded transfers that are not ready in time. Call it before [`Self::batch`].
    /// `ready_batches` gives a lane's ready batches after a number.
    pub fn recall(
        &mut self,
        now: Timestamp,
        ready_batches: impl Fn(PeerId, u64) -> Vec<Arc<Batch>>,
    ) {
        for (validator, key) in self.forwarder.take_late(now, ready_batches) {
            if self.requeue(key, Stage::Forwarded) {
                self.recalled += 1;
                self.forwarder.blame(validator);
            }
        }
    }

    /// Takes from the queue what the lane cannot send soon, and says whom to hand it to. What another
    /// node has forwarded is not forwarded again. Call it after [`Self::batch`].
    pub fn forward(
        &mut self,
        load: &Load,
        now: Timestamp,
        offers: impl FnOnce() -> Vec<Offer>,
    ) -> Vec<(PeerId, Vec<SignedTransfer>)> {
        let kept = self.lane.as_ref().and_then(|lane| lane.room_in_time(load));
        let (has_lane, beyond_lane) =
            (kept.is_some(), self.queue.size().saturating_sub(kept.unwrap_or(0)));
        let mut excess =
            beyond_lane.min(self.queue.size() - self.queue.address_size(Source::FORWARDERS));
        let next_tick = now.plus(FORWARD_TICK);
        let is_waiting = self.forward_at.take().filter(|&at| now < at && at <= next_tick);
        if excess == 0 || self.tip.is_none() || is_waiting.is_some() {
            self.forward_at = is_waiting;
            return Vec::new();
        }
        self.forward_at = Some(next_tick);
        let mut handed = Vec::new();
        for (offer, room) in self.forwarder.rank(offers(), has_lane, load, now) {
            let count = excess.min(room);
            excess -= count;
            let is_direct = |source| source != Source::FORWARDERS;
            let outgoing = (0..count).map_while(|_| self.dequeue(Stage::Forwarded, is_direct, now));
            let outgoing = in_order_of_acceptance(outgoing.collect());
            let transfers: Vec<_> = outgoing.into_iter().map(|outgoing| outgoing.signed).collect();
            if transfers.is_empty() {
                break;
            }
            self.forwarded += transfers.len() as u64;
            self.forwarder.hand(offer, &transfers, now);
            handed.push((offer.lane, transfers));
        }
        handed
    }

    /// What waits for the lane, unless it cannot be written.
    pub fn queued_for_lane(&self, load: &Load) -> Option<Queued> {
        self.lane.as_ref().filter(|lane| lane.is_open(load)).map(|_| Queued {
            transfers: self.queue.size(),
            forwarded: self.queue.address_size(Source::FORWARDERS),
            addresses: self.queue.addresses_with(Source::FORWARDERS),
            forwarders: self.queue.connections(Source::FORWARDERS),
        })
    }

    pub fn wake_at(&self, load: &Load, now: Timestamp) -> Option<Timestamp> {
        let lane = self.lane.as_ref().and_then(|lane| lane.wake_at(load, now));
        [lane, self.forward_at, self.forwarder.wake_at()].into_iter().flatten().min()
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
        self.tip = tip.clone();
        if let Some(block) = block {
            self.end_ordered(block, &mut notify);
        }
        let last = block.or(tip.as_ref().map(|tip| &*tip.block));
        if let Some(block) = last.filter(|block| Some(block.height()) > self.height) {
            self.height = Some(block.height());
            self.take_back(block);
            self.accepted_before_block = self.accepted;
            self.end_expired(block.header().time, &mut notify);
            self.offers.retain(|_, offers| {
                *offers /= 2;
                *offers > 0
            });
        }
        let Some(tip) = tip else { return };
        assert_eq!(tip.reserve.height(), tip.ordered.height.next(), "a debit would count twice");
        // A cautious reserve refuses transfers that a block would take, so it blames nobody.
        if tip.reserve.is_exact() && tip.ordered.height != self.waste.settled {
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
            forwarded: self.forwarded,
            recalled: self.recalled,
        }
    }

    /// How many transfers may wait: for two blocks, what other gateways leave of one, or an equal part
    /// if that is more. The others are taken at their rate in the last block, head start included.
    fn queue_depth(&self, load: &Load) -> u64 {
        let others = self.ordered_elsewhere as f64 * (1.0 + HEAD_START_INTERVALS);
        let left = load.budget.saturating_sub(load.others.max(others as u64));
        QUEUE_BLOCKS * left.max(load.equal_part())
    }

    /// The next transfer from an address that `may_go`, with its serial. It is then at `stage`.
    fn dequeue(
        &mut self,
        stage: Stage,
        may_go: impl Fn(Source) -> bool,
        now: Timestamp,
    ) -> Option<(u64, Outgoing)> {
        loop {
            let quantum = |source| if may_go(source) { self.waste.quantum(source) } else { 0 };
            let (key, source) = self.queue.pop(quantum)?;
            let Some(&mut Entry { signed, debit, serial, .. }) =
                self.pending.advance(key, Stage::Queued, stage)
            else {
                continue;
            };
            let tip = self.tip.as_ref().expect("nothing leaves the queue without a tip");
            let times = BlockTimes::at(tip, now);
            // A block since its acceptance may have spent its sender's money.
            let is_unpayable = serial < self.accepted_before_block && tip.reserve.is_exact() && {
                let others = Amount(self.pending.under_way(key.0).debits.0 - debit.0);
                let verdict = tip.reserve.preview(&signed.transfer, times.next_min, others);
                matches!(verdict, Err(Code::InsufficientReserve | Code::Duplicate))
            };
            if !is_unpayable && signed.transfer.expires_at >= times.spreading_min {
                return Some((serial, Outgoing { signed, source }));
            }
            self.park(key, stage);
        }
    }

    /// Puts a transfer back in its caller's flow, if it is at `stage`.
    fn requeue(&mut self, key: Key, stage: Stage) -> bool {
        let Some(&mut Entry { signed, caller, .. }) =
            self.pending.advance(key, stage, Stage::Queued)
        else {
            return false;
        };
        let (flow, expires_at) = (self.flow(caller, key.0), signed.transfer.expires_at);
        self.queue.push(flow, expires_at, 1, (key, caller.source));
        self.resubmitted += 1;
        true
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
        let own = self.lane.as_ref().map(Lane::number);
        parts.sort_by_key(|(_, (entry, _))| Some(entry.lane) != own);
        self.ordered_elsewhere = block.header().transfers.into();
        for (number, (_, batch)) in parts {
            let mut transfers = Vec::new();
            for (index, signed) in (0..).zip(batch.transfers()) {
                if let Some(Entry { caller, submitter, row, .. }) = self.pending.remove(signed) {
                    self.waste.credit(caller.source, signed.transfer.from);
                    transfers.push(Ordered { index, submitter, row });
                }
            }
            if !transfers.is_empty() {
                self.ordered_elsewhere -= transfers.len() as u64;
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

    /// Parks what this gateway has sent on, and `block` shows to have failed.
    fn take_back(&mut self, block: &Block) {
        let returned = self.lane.as_mut().map(|lane| lane.follow(block));
        let Returned { refused, dropped } = returned.unwrap_or_default();
        // The others are copies. Anyone can get one ordered through another lane, so nobody is blamed.
        for Outgoing { signed, source } in &refused {
            if self.pending.holds(signed) {
                self.waste.charge(*source, Some(signed.transfer.from));
            }
        }
        for Outgoing { signed, .. } in refused.iter().chain(&dropped) {
            if self.pending.holds(signed) {
                self.park(key_of(signed), Stage::InLane);
            }
        }
        for (validator, key) in self.forwarder.take_due(block.header().time) {
            if self.park(key, Stage::Forwarded) {
                self.recalled += 1;
                self.forwarder.blame(validator);
            }
        }
    }

    /// Whether the transfer was at `stage`.
    fn park(&mut self, key: Key, stage: Stage) -> bool {
        let was_there = self.pending.advance(key, stage, Stage::Parked).is_some();
        self.parked.extend(was_there.then_some(key));
        was_there
    }

    /// Queues again each parked transfer that the next block could take.
    fn resubmit(&mut self, tip: &Tip, times: BlockTimes, notify: &mut impl FnMut(Notice<R>)) {
        let parked = std::mem::take(&mut self.parked);
        let surplus = parked.len().saturating_sub(PARKED_TRANSFERS_MAX);
        for (number, key) in parked.into_iter().enumerate() {
            let Some(entry) = self.pending.get(key).filter(|it| it.stage == Stage::Parked) else {
                continue;
            };
            let signed = entry.signed;
            let expires_at = signed.transfer.expires_at;
            // By a fast clock a live transfer would be left to expire.
            let time = times.judging_time(expires_at).min(times.next_min);
            match self.judge(tip, &signed.transfer, time, false) {
                Ok(()) if expires_at >= times.spreading_min => _ = self.requeue(key, Stage::Parked),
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
    /// These are totals.
    pub accepted: u64,
    pub resubmitted: u64,
    pub forwarded: u64,
    pub recalled: u64,
}

/// A request's rows stay together, so that one proof covers them.
fn in_order_of_acceptance(mut outgoing: Vec<(u64, Outgoing)>) -> Vec<Outgoing> {
    outgoing.sort_by_cached_key(|&(serial, _)| serial);
    outgoing.into_iter().map(|(_, outgoing)| outgoing).collect()
}

#[cfg(test)]
mod tests;
