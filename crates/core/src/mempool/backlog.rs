//! The transfers that a gateway has accepted, and the queues in which they wait to be sent on.
//!
//! A queue holds only handles, and keeps those of transfers that have left by another flow or been
//! ordered through another lane. They are skipped when their turns come.

use std::collections::VecDeque;

use tollway_protocol::{AccountId, Amount, Code, Header, SignedTransfer, Timestamp, Transfer};

use super::{
    BlockTimes,
    drain::Drain,
    lane::Outgoing,
    limits::{
        CARRIED_BLOCKS, CARRIED_GROWTH, FOLLOWER_PART_DIVISOR_MAX, GUESSED_PART_DIVISOR,
        HOT_TRANSFERS_MIN, OVERFULL_DEPTHS_MAX, QUEUE_BLOCKS, QUEUED_LIFE_DIVISOR,
        QUEUED_TRANSFERS_MAX, REPEATS_MAX, SHORT_LIFE_INTERVALS,
    },
    overtaken::Overtaken,
    pending::{Entry, Handle, Key, Pending, Stage, key_of},
    review::Overdue,
    table::Table,
    waste::Waste,
};
use crate::{
    Caller, Source,
    chain::Tip,
    fair_queue::{FairQueue, Flow, Flows},
    lanes::{Load, limits::HEAD_START_INTERVALS},
};

/// Which queue a transfer waits in.
#[derive(Clone, Copy)]
pub(super) enum Class {
    /// The gateway's own clients, and all followers together as one more. They share the whole lane.
    Client,
    /// Other validators. Each has a lane of its own, so here they get little but spare room.
    Guest,
}

impl Class {
    pub fn of(caller: Caller) -> Self {
        if caller.source().is_guest() { Self::Guest } else { Self::Client }
    }
}

fn is_forwarded(caller: Caller) -> bool {
    caller.peer().is_some()
}

/// A caller's submission of a transfer that was already pending for another.
#[derive(Clone, Copy)]
struct Repeat {
    key: Key,
    caller: Caller,
    /// The retry for which it was last put in this caller's flow.
    queued_for: Option<u8>,
}

/// What one class's queue may hold at one moment. It is worked out once for all rows of a request.
pub(super) struct Room {
    class: Class,
    depth: u64,
    /// What a block can be counted on to take from the queue.
    part: u64,
    /// The chain's time, and the length of a block.
    time: Timestamp,
    interval_ms: u64,
    /// A transfer that expires before the first of these is about to, and one after the second is far from it.
    soon: Timestamp,
    late: Timestamp,
}

impl Room {
    /// For rows that found room before their signatures were checked. A share halves as soon as a flow beside it
    /// has one transfer queued, and refusing them for that would have most signatures checked in vain.
    pub fn after_checking(self) -> Self {
        Self { depth: 2 * self.depth, ..self }
    }
}

pub(super) struct Backlog<R> {
    pub pending: Pending<R>,
    pub waste: Waste,
    /// What was forwarded here so long ago has been taken back by its forwarder.
    pub overdue: Overdue,
    /// Whether this gateway has a lane of its own.
    pub has_lane: bool,
    /// By class, with the caller whose flow each is in.
    queues: [FairQueue<(Handle, Caller)>; 2],
    /// A queue only so that room in it is shared fairly.
    repeats: FairQueue<Repeat>,
    /// Oldest first.
    pub parked: Vec<Key>,
    /// The transfers that each sender has lately offered, halved after each block. Refused ones count
    /// too, or a busy sender could never get out from behind a backlog of riders.
    offers: Table<u32>,
    overtaken: Overtaken,
    /// How many transfers the last block ordered for other gateways.
    ordered_elsewhere: u64,
    /// The time of each of the last blocks, and how many transfers it ordered for this gateway.
    ordered_here: VecDeque<(Timestamp, u64)>,
    pub drain: Drain,
    pub accepted: u64,
    pub resubmitted: u64,
}

/// Coming in.
impl<R> Backlog<R> {
    pub fn new() -> Self {
        Self {
            pending: Pending::new(),
            waste: Waste::default(),
            overdue: Overdue::default(),
            has_lane: false,
            queues: [(); 2].map(|()| FairQueue::new(QUEUED_TRANSFERS_MAX)),
            repeats: FairQueue::new(2 * REPEATS_MAX),
            parked: Vec::new(),
            offers: Table::with_capacity(0),
            overtaken: Overtaken::default(),
            ordered_elsewhere: 0,
            ordered_here: VecDeque::new(),
            drain: Drain::default(),
            accepted: 0,
            resubmitted: 0,
        }
    }

    pub fn queue(&self, class: Class) -> &FairQueue<(Handle, Caller)> {
        &self.queues[class as usize]
    }

    pub fn queued(&self) -> u64 {
        self.queues.iter().map(FairQueue::size).sum()
    }

    /// How many transfers may wait, which is two blocks' worth. For clients a block's worth is what
    /// other gateways leave of one, or the part that this one is sure of if that is more. The others are taken at
    /// their rate in the last block, head start included.
    ///
    /// A budget that is a guess may be far too high, and whoever came first would keep the deep queue.
    pub fn depth(&self, class: Class, load: &Load) -> u64 {
        let others = self.ordered_elsewhere as f64 * (1.0 + HEAD_START_INTERVALS);
        let spare = load.budget.saturating_sub(load.others.max(others as u64));
        let left = match class {
            Class::Client if load.is_budget_a_guess => {
                spare.min(load.budget / GUESSED_PART_DIVISOR)
            }
            Class::Client => spare,
            Class::Guest => 0,
        };
        let equal_part = load.equal_part();
        if self.has_lane {
            return QUEUE_BLOCKS * left.max(equal_part);
        }
        // Followers share one address's turns in full lanes, which can be far less than an equal part. Liars can
        // fill lanes for nothing, so only what other gateways' paid transfers took makes a block count as full.
        let unused = load.budget.saturating_sub(others as u64);
        let part = unused.max(self.carried(load)).min(equal_part);
        // A queue that stands is one block deep, since what leaves it waits again in a validator's.
        let depth = (QUEUE_BLOCKS * left.max(part)).min(self.drain.transfers_a_block());
        depth.max(QUEUE_BLOCKS * equal_part.div_ceil(FOLLOWER_PART_DIVISOR_MAX))
    }

    /// The most that one block has lately ordered for this gateway. An outage leaves nothing of it.
    fn carried(&self, load: &Load) -> u64 {
        let memory = load.limits.interval * CARRIED_BLOCKS;
        let is_recent = |time: Timestamp| load.time.since(time) + load.age() <= memory;
        let recent = self.ordered_here.iter().filter(|&&(time, _)| is_recent(time));
        recent.map(|&(_, count)| count).max().unwrap_or(0)
    }

    /// The room that other gateways leave can go at any moment, as it does after an outage, and nothing
    /// accepted is handed back. So a gateway counts on an equal part of each block, or on that room, up
    /// to a few times what blocks have lately ordered for it.
    pub fn room(&self, caller: Caller, load: &Load, now: Timestamp) -> Room {
        let class = Class::of(caller);
        let depth = self.depth(class, load);
        let part =
            (CARRIED_GROWTH * self.carried(load)).min(depth / QUEUE_BLOCKS).max(load.equal_part());
        let interval_ms = load.limits.interval.as_millis() as u64;
        let short = load.limits.interval * SHORT_LIFE_INTERVALS;
        let (soon, late) = (now.plus(short), now.plus(2 * short));
        Room { class, depth, part, time: load.time.plus(load.age()), interval_ms, soon, late }
    }

    /// Whether the queue admits a transfer, after `extra` more of its flow. It must also have its turn
    /// in time. What is refused can go to a gateway where it is the oldest.
    pub fn has_room(&self, room: &Room, flow: Flow, expires_at: Timestamp, extra: u64) -> bool {
        let queue = self.queue(room.class);
        let wait_ms = expires_at.0.saturating_sub(room.time.0) / u64::from(QUEUED_LIFE_DIVISOR);
        let in_time = (wait_ms / room.interval_ms).max(QUEUE_BLOCKS).saturating_mul(room.part);
        // When the depth falls, those who came first keep what they have queued. With far less room than
        // that, later callers would run dry between their requests, and leave their turns to the first.
        let depth = (queue.size() / 2).clamp(room.depth, OVERFULL_DEPTHS_MAX * room.depth);
        queue.has_room(flow, expires_at, extra, depth)
            && (depth <= in_time || queue.is_served_within(flow, expires_at, extra, in_time))
    }

    /// As [`Pending::warm`], for transfers that are offered.
    pub fn warm<'a>(&self, transfers: impl Iterator<Item = &'a SignedTransfer> + Clone) {
        self.offers.warm(transfers.clone().map(|signed| signed.transfer.signer().0));
        self.pending.warm(transfers);
    }

    pub fn count_offer(&mut self, sender: AccountId) {
        if let Some(offers) = self.offers.get_mut(sender.0) {
            *offers = offers.saturating_add(1);
        } else if (self.offers.len() as u64) < QUEUED_TRANSFERS_MAX {
            self.offers.add(sender.0, 1);
        }
    }

    /// What is under way counts too. Blocks that commit together after an outage leave nothing of the offers,
    /// and a hot sender's expired batches would then be queued again in front of the riders.
    pub fn flow(&self, caller: Caller, sender: AccountId) -> Flow {
        let is_hot = self.offers.get(sender.0).is_some_and(|offers| offers >= HOT_TRANSFERS_MIN)
            || self.pending.under_way(sender).transfers >= u64::from(HOT_TRANSFERS_MIN);
        Flow::new(caller, is_hot.then_some(sender))
    }

    /// The flow for a transfer that a client offers.
    pub fn flow_of_offer(&self, room: &Room, caller: Caller, signed: &SignedTransfer) -> Flow {
        if self.overtaken.contains(key_of(signed)) && self.is_overtaken(room, caller, signed) {
            return Flow::overtaken(caller);
        }
        self.flow(caller, signed.transfer.signer())
    }

    /// Call it for each transfer that is refused for want of room.
    pub fn note_refusal(&mut self, room: &Room, caller: Caller, signed: &SignedTransfer) {
        if self.is_overtaken(room, caller, signed) {
            self.overtaken.insert(key_of(signed));
        }
    }

    fn is_overtaken(&self, room: &Room, caller: Caller, signed: &SignedTransfer) -> bool {
        let riders = Flow::new(caller, None);
        signed.transfer.expires_at > room.late
            && self.queue(room.class).first_expiry(riders).is_some_and(|first| first < room.soon)
            && !is_forwarded(caller)
            && self.flow(caller, signed.transfer.signer()) == riders
    }

    /// The entry's serial must be [`Self::accepted`]. Its sender has at least `available` to spend.
    ///
    /// If it is overtaken in `flow`, it joins the other flow too. Its first place stays taken, so a backlog
    /// is passed by no more than its flow has room for.
    pub fn insert(&mut self, room: &Room, flow: Flow, entry: Entry<R>, available: Amount) {
        let Entry { caller, signed, .. } = entry;
        let (item, expires_at) =
            ((self.pending.insert(entry, available), caller), signed.transfer.expires_at);
        self.push(flow, item, expires_at);
        if flow != Flow::overtaken(caller) && self.is_overtaken(room, caller, &signed) {
            self.push(Flow::overtaken(caller), item, expires_at);
        }
        self.accepted += 1;
    }

    /// `None` unless these very bytes are already pending. Whoever brought them first may mean to hold
    /// them back, so another caller is remembered, and [`Self::queue_repeats`] serves them in its flow too.
    pub fn repeat(
        &mut self,
        caller: Caller,
        handed_at: Option<Timestamp>,
        signed: &SignedTransfer,
    ) -> Option<Result<(), Code>> {
        let (key, flow) = (key_of(signed), Flow::new(caller, None));
        let entry = self.pending.get_mut(key).filter(|entry| entry.signed == *signed)?;
        entry.handed_at = entry.handed_at.and(handed_at);
        if entry.caller != caller {
            if !self.repeats.has_room(flow, Timestamp(0), 0, REPEATS_MAX) {
                // Many addresses can use up that room. They must not hold the transfer back by it.
                if entry.stage == Stage::Queued {
                    self.queue_repeat(caller, signed);
                }
                return Some(Err(Code::Overloaded));
            }
            self.repeats.push(flow, Timestamp(0), 1, Repeat { key, caller, queued_for: None });
        }
        Some(Ok(()))
    }

    #[cfg(test)]
    pub fn repeats(&self) -> u64 {
        self.repeats.size()
    }

    /// Puts each repeated transfer in its repeater's flow, once for each time that it is queued.
    pub fn queue_repeats(&mut self) {
        let mut repeats = std::mem::replace(&mut self.repeats, FairQueue::new(2 * REPEATS_MAX));
        while let Some(mut repeat) = repeats.pop(|_| i64::from(u32::MAX)) {
            let Repeat { key, caller, queued_for } = repeat;
            let Some(&Entry { signed, stage, retries, .. }) = self.pending.get(key) else {
                continue;
            };
            let is_due = stage == Stage::Queued && queued_for != Some(retries);
            if is_due && self.queue_repeat(caller, &signed) {
                repeat.queued_for = Some(retries);
            }
            self.repeats.push(Flow::new(caller, None), Timestamp(0), 1, repeat);
        }
    }

    /// Returns whether the caller's flow had room for it.
    fn queue_repeat(&mut self, caller: Caller, signed: &SignedTransfer) -> bool {
        let (flow, expires_at) =
            (self.flow(caller, signed.transfer.signer()), signed.transfer.expires_at);
        let has_room = self.queue(Class::of(caller)).has_room(flow, expires_at, 0, REPEATS_MAX);
        if has_room && let Some(handle) = self.pending.handle(key_of(signed)) {
            self.push(flow, (handle, caller), expires_at);
        }
        has_room
    }

    /// Of the transfers that `block` ordered, so many were pending `here`.
    pub fn note_ordered(&mut self, block: &Header, here: u64) {
        self.ordered_elsewhere = u64::from(block.transfers).saturating_sub(here);
        self.ordered_here.push_front((block.time, here));
        self.ordered_here.truncate(CARRIED_BLOCKS as usize);
    }

    /// Call it once for each committed block that is followed.
    pub fn pass_block(&mut self) {
        let mut halved = Table::with_capacity(self.offers.len());
        for (sender, offers) in self.offers.iter_mut().filter(|(_, offers)| **offers > 1) {
            halved.add(sender, *offers / 2);
        }
        self.offers = halved;
    }

    fn push(&mut self, flow: Flow, item @ (_, caller): (Handle, Caller), expires_at: Timestamp) {
        // A forwarder has shared its turns among its clients. By expiry, its backlog would pass them again.
        let order = if is_forwarded(caller) { Timestamp(0) } else { expires_at };
        self.queues[Class::of(caller) as usize].push(flow, order, 1, item);
    }
}

/// Going out, and coming back.
impl<R> Backlog<R> {
    /// The next transfer of these flows from a source that `may_go`, with its serial. It is then at `stage`.
    pub fn dequeue(
        &mut self,
        (class, flows): (Class, Flows),
        stage: Stage,
        may_go: impl Fn(Source) -> bool,
        tip: &Tip,
        times: &BlockTimes,
    ) -> Option<(u64, Outgoing)> {
        loop {
            let quantum = |source| if may_go(source) { self.waste.quantum(source) } else { 0 };
            let (handle, caller) = self.queues[class as usize].pop_from(flows, quantum)?;
            let Some(&mut Entry { signed, serial, handed_at, .. }) =
                self.pending.advance(handle, Stage::Queued, stage)
            else {
                continue;
            };
            if handed_at.is_some_and(|at| self.overdue.covers(at, times.now)) {
                self.pending.remove(key_of(&signed));
            } else if signed.transfer.expires_at < times.spreading_min
                || self.is_unpayable(&signed.transfer, tip)
            {
                self.park(key_of(&signed), stage);
            } else {
                return Some((serial, Outgoing { signed, caller }));
            }
        }
    }

    /// Whether blocks have spent the money for a transfer that has just left the queue. The sender's
    /// transfers that are still queued do not count, or the oldest would give way to them.
    fn is_unpayable(&mut self, transfer: &Transfer, tip: &Tip) -> bool {
        if !self.pending.is_doubted(transfer.signer()) || !tip.reserve.is_exact() {
            return false;
        }
        let available = tip.reserve.available(transfer.signer()).unwrap_or_default();
        self.pending.note_available(transfer.signer(), available);
        self.pending.sent(transfer.signer()) > available
    }

    /// Puts a transfer back in its caller's flow, if it is at `stage`.
    pub fn requeue(&mut self, key: Key, stage: Stage) {
        if let Some(handle) = self.pending.handle(key)
            && let Some(&mut Entry { signed, caller, .. }) =
                self.pending.advance(handle, stage, Stage::Queued)
        {
            let flow = self.flow(caller, signed.transfer.signer());
            self.push(flow, (handle, caller), signed.transfer.expires_at);
            self.resubmitted += 1;
        }
    }

    /// Sets a transfer aside until it is judged again after a block, if it is at `stage`.
    pub fn park(&mut self, key: Key, stage: Stage) {
        if let Some(handle) = self.pending.handle(key)
            && self.pending.advance(handle, stage, Stage::Parked).is_some()
        {
            self.parked.push(key);
        }
    }
}
