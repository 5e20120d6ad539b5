//! The transfers that a gateway has accepted, and the queues in which they wait to be sent on.
//!
//! A queue holds only keys, and keeps those of transfers that have left by another flow or been
//! ordered through another lane. They are skipped when their turns come.

use std::collections::VecDeque;

use foldhash::HashMap;
use tollway_protocol::{AccountId, Amount, Code, Header, SignedTransfer, Timestamp};

use super::{
    BlockTimes,
    lane::Outgoing,
    limits::{
        CARRIED_BLOCKS, CARRIED_GROWTH, GUESSED_PART_DIVISOR, HOT_TRANSFERS_MIN,
        OVERFULL_DEPTHS_MAX, QUEUE_BLOCKS, QUEUED_LIFE_DIVISOR, QUEUED_TRANSFERS_MAX, REPEATS_MAX,
    },
    overtaken::{Overtaken, is_far_behind},
    pending::{Entry, Key, Pending, Stage, key_of},
    queue::{FairQueue, Flow, Flows},
    review::Overdue,
    waste::Waste,
};
use crate::{
    Caller, Source,
    chain::Tip,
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

pub(super) struct Backlog<R> {
    pub pending: Pending<R>,
    pub waste: Waste,
    /// What was forwarded here so long ago has been taken back by its forwarder.
    pub overdue: Overdue,
    /// By class, with the caller whose flow each is in.
    queues: [FairQueue<(Key, Caller)>; 2],
    /// A queue only so that room in it is shared fairly.
    repeats: FairQueue<Repeat>,
    /// Oldest first.
    pub parked: Vec<Key>,
    /// The transfers that each sender has lately offered, halved after each block. Refused ones count
    /// too, or a busy sender could never get out from behind a backlog of riders.
    offers: HashMap<AccountId, u32>,
    overtaken: Overtaken,
    /// How many transfers the last block ordered for other gateways.
    ordered_elsewhere: u64,
    /// The time of each of the last blocks, and how many transfers it ordered for this gateway.
    ordered_here: VecDeque<(Timestamp, u64)>,
    pub accepted: u64,
    accepted_before_block: u64,
    pub resubmitted: u64,
}

/// Coming in.
impl<R> Backlog<R> {
    pub fn new() -> Self {
        Self {
            pending: Pending::new(),
            waste: Waste::default(),
            overdue: Overdue::default(),
            queues: [(); 2].map(|()| FairQueue::new(QUEUED_TRANSFERS_MAX)),
            repeats: FairQueue::new(2 * REPEATS_MAX),
            parked: Vec::new(),
            offers: HashMap::default(),
            overtaken: Overtaken::default(),
            ordered_elsewhere: 0,
            ordered_here: VecDeque::new(),
            accepted: 0,
            accepted_before_block: 0,
            resubmitted: 0,
        }
    }

    pub fn queue(&self, class: Class) -> &FairQueue<(Key, Caller)> {
        &self.queues[class as usize]
    }

    pub fn queued(&self) -> u64 {
        self.queues.iter().map(FairQueue::size).sum()
    }

    /// How many transfers may wait, which is two blocks' worth. For clients a block's worth is what
    /// other gateways leave of one, or an equal part if that is more. The others are taken at their rate
    /// in the last block, head start included.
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
        QUEUE_BLOCKS * left.max(load.equal_part())
    }

    /// The most that one block has lately ordered for this gateway. An outage leaves nothing of it.
    fn carried(&self, load: &Load) -> u64 {
        let memory = load.limits.interval * CARRIED_BLOCKS;
        let is_recent = |time: Timestamp| load.time.since(time) + load.age() <= memory;
        let recent = self.ordered_here.iter().filter(|&&(time, _)| is_recent(time));
        recent.map(|&(_, count)| count).max().unwrap_or(0)
    }

    /// Whether the flow's queue admits a transfer, after `extra` more of that flow.
    ///
    /// The room that other gateways leave can go at any moment, as it does after an outage, and nothing
    /// accepted is handed back. So a transfer must also have its turn in time with an equal part of each
    /// block, or with that room, up to a few times what blocks have lately ordered for this gateway.
    /// What is refused can go to a gateway where it is the oldest.
    pub fn has_room(
        &self,
        (class, flow): (Class, Flow),
        expires_at: Timestamp,
        extra: u64,
        load: &Load,
    ) -> bool {
        let wait = expires_at.since(load.time).saturating_sub(load.age()) / QUEUED_LIFE_DIVISOR;
        let blocks = (wait.div_duration_f64(load.limits.interval) as u64).max(QUEUE_BLOCKS);
        let (queue, depth) = (self.queue(class), self.depth(class, load));
        let part =
            (CARRIED_GROWTH * self.carried(load)).min(depth / QUEUE_BLOCKS).max(load.equal_part());
        // When the depth falls, those who came first keep what they have queued. With far less room than
        // that, later callers would run dry between their requests, and leave their turns to the first.
        let depth = (queue.size() / 2).clamp(depth, OVERFULL_DEPTHS_MAX * depth);
        let in_time = blocks.saturating_mul(part);
        queue.has_room(flow, expires_at, extra, depth)
            && (depth <= in_time || queue.is_served_within(flow, expires_at, extra, in_time))
    }

    pub fn count_offer(&mut self, sender: AccountId) {
        if (self.offers.len() as u64) < QUEUED_TRANSFERS_MAX {
            *self.offers.entry(sender).or_default() += 1;
        }
    }

    pub fn flow(&self, caller: Caller, sender: AccountId) -> Flow {
        let is_hot = self.offers.get(&sender).is_some_and(|&offers| offers >= HOT_TRANSFERS_MIN);
        Flow::new(caller, is_hot.then_some(sender))
    }

    /// The flow for a transfer that a client offers.
    pub fn flow_of_offer(
        &self,
        caller: Caller,
        signed: &SignedTransfer,
        load: &Load,
        now: Timestamp,
    ) -> Flow {
        if self.overtaken.contains(key_of(signed)) && self.is_overtaken(caller, signed, load, now) {
            return Flow::overtaken(caller);
        }
        self.flow(caller, signed.transfer.from)
    }

    /// Call it for each transfer that is refused for want of room.
    pub fn note_refusal(
        &mut self,
        caller: Caller,
        signed: &SignedTransfer,
        load: &Load,
        now: Timestamp,
    ) {
        if self.is_overtaken(caller, signed, load, now) {
            self.overtaken.insert(key_of(signed));
        }
    }

    /// Call it for each transfer that has joined `flow`. One that is overtaken there joins the other flow
    /// too. Its first place stays taken, so a backlog is passed by no more than its flow has room for.
    pub fn note_acceptance(
        &mut self,
        (caller, flow): (Caller, Flow),
        signed: &SignedTransfer,
        load: &Load,
        now: Timestamp,
    ) {
        if flow != Flow::overtaken(caller) && self.is_overtaken(caller, signed, load, now) {
            self.push(Flow::overtaken(caller), caller, signed);
        }
    }

    fn is_overtaken(
        &self,
        caller: Caller,
        signed: &SignedTransfer,
        load: &Load,
        now: Timestamp,
    ) -> bool {
        let (riders, transfer) = (Flow::new(caller, None), &signed.transfer);
        let first = self.queue(Class::of(caller)).first_expiry(riders);
        first.is_some_and(|first| {
            is_far_behind(transfer.expires_at, first, load.limits.interval, now)
        }) && !is_forwarded(caller)
            && self.flow(caller, transfer.from) == riders
    }

    /// The entry's serial must be [`Self::accepted`].
    pub fn insert(&mut self, flow: Flow, entry: Entry<R>) {
        self.push(flow, entry.caller, &entry.signed);
        self.pending.insert(entry);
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
        let (queue, flow) =
            (self.queue(Class::of(caller)), self.flow(caller, signed.transfer.from));
        let has_room = queue.has_room(flow, signed.transfer.expires_at, 0, REPEATS_MAX);
        if has_room {
            self.push(flow, caller, signed);
        }
        has_room
    }

    /// Of the transfers that `block` ordered, so many were pending `here`.
    pub fn note_ordered(&mut self, block: &Header, here: u64) {
        self.ordered_elsewhere = u64::from(block.transfers) - here;
        self.ordered_here.push_front((block.time, here));
        self.ordered_here.truncate(CARRIED_BLOCKS as usize);
    }

    /// Call it once for each committed block that is followed.
    pub fn pass_block(&mut self) {
        self.accepted_before_block = self.accepted;
        self.offers.retain(|_, offers| {
            *offers /= 2;
            *offers > 0
        });
    }

    fn push(&mut self, flow: Flow, caller: Caller, signed: &SignedTransfer) {
        // A forwarder has shared its turns among its clients. By expiry, its backlog would pass them again.
        let order = if is_forwarded(caller) { Timestamp(0) } else { signed.transfer.expires_at };
        let item = (key_of(signed), caller);
        self.queues[Class::of(caller) as usize].push(flow, order, 1, item);
    }
}

/// Going out, and coming back.
impl<R> Backlog<R> {
    /// The next transfer of these flows from an address that `may_go`, with its serial. It is then at `stage`.
    pub fn dequeue(
        &mut self,
        (class, flows): (Class, Flows),
        stage: Stage,
        may_go: impl Fn(Source) -> bool,
        tip: &Tip,
        now: Timestamp,
    ) -> Option<(u64, Outgoing)> {
        loop {
            let quantum = |source| if may_go(source) { self.waste.quantum(source) } else { 0 };
            let (key, caller) = self.queues[class as usize].pop_from(flows, quantum)?;
            let Some(&mut Entry { signed, debit, serial, handed_at, .. }) =
                self.pending.advance(key, Stage::Queued, stage)
            else {
                continue;
            };
            if handed_at.is_some_and(|at| self.overdue.covers(at, now)) {
                self.pending.remove(&signed);
                continue;
            }
            let times = BlockTimes::at(tip, now);
            // A block since its acceptance may have spent its sender's money.
            let is_unpayable = serial < self.accepted_before_block && tip.reserve.is_exact() && {
                let others = Amount(self.pending.under_way(key.0).debits.0 - debit.0);
                let verdict = tip.reserve.preview(&signed.transfer, times.next_min, others);
                matches!(verdict, Err(Code::InsufficientReserve | Code::Duplicate))
            };
            if !is_unpayable && signed.transfer.expires_at >= times.spreading_min {
                return Some((serial, Outgoing { signed, caller }));
            }
            self.park(key, stage);
        }
    }

    /// Puts a transfer back in its caller's flow, if it is at `stage`.
    pub fn requeue(&mut self, key: Key, stage: Stage) {
        if let Some(&mut Entry { signed, caller, .. }) =
            self.pending.advance(key, stage, Stage::Queued)
        {
            self.push(self.flow(caller, key.0), caller, &signed);
            self.resubmitted += 1;
        }
    }

    /// Sets a transfer aside until it is judged again after a block, if it is at `stage`.
    pub fn park(&mut self, key: Key, stage: Stage) {
        if self.pending.advance(key, stage, Stage::Parked).is_some() {
            self.parked.push(key);
        }
    }
}
