//! This gateway's lane: how fast it is filled, and its batches that no block has named yet.
//!
//! A lane is first in, first out, and knows nothing of flows. So the lanes together hold little more
//! than one block, and the backlog waits in the gateways' fair queues. They are filled evenly over the
//! interval: a burst after each block would put every later arrival behind a full block.
//!
//! Waste takes up the lane's window for many blocks, and is found only after it is spread. So an
//! address may hold only as much of the window as it leaves free, plus what the last block named of it.

use std::{sync::Arc, time::Duration};

use foldhash::HashMap;
use tollway_ledger::Reserve;
use tollway_protocol::{
    AccountId, Amount, Batch, Block, Code, Hash, Height, SignedTransfer, Timestamp,
    limits::BATCH_TRANSFERS_MAX,
};

use super::limits::{
    BATCHES_A_BUDGET_MIN, HEAD_START_INTERVALS, QUEUE_BLOCKS, RAMP_FACTOR, STALE_AFTER_BLOCKS,
};
use crate::{
    Source,
    chain::Tip,
    lanes::{limits::POOL_AGE_BLOCKS, mostly_refused},
};

/// What the lanes hold at one moment, in transfers.
#[derive(Clone, Copy, Debug)]
pub struct Load {
    /// What a block can take.
    pub budget: u64,
    /// What waits in this gateway's lane, and in all the others.
    pub own: u64,
    pub others: u64,
    /// The most that this lane may hold, and how much of that is free.
    pub window: u64,
    pub window_free: u64,
    /// How long a batch that is not full may wait for more transfers.
    pub batching_delay: Duration,
}

/// Transfers on their way to the lane. Hashing them is work for another thread.
pub struct Cut(Vec<(Vec<SignedTransfer>, Vec<Source>)>);

pub struct OwnBatch {
    pub batch: Arc<Batch>,
    /// Who brought each transfer. By the time that a copy is found, its original is not pending.
    sources: Vec<Source>,
}

/// A transfer that has left the queue.
pub(super) struct Outgoing {
    /// How often it has been retried, and whether its address is in debt. Only transfers that agree
    /// in both share a batch.
    pub class: (u8, bool),
    pub serial: u64,
    pub signed: SignedTransfer,
    pub source: Source,
}

/// A transfer that was spread, and that no block will order from this lane.
pub(super) struct Returned {
    pub signed: SignedTransfer,
    pub source: Source,
    /// Why the reserve refused it, if it did.
    pub refusal: Option<Code>,
}

struct Sent {
    own: OwnBatch,
    at: Timestamp,
    /// The last committed block when it was sent.
    after: Height,
    /// It may never be named, perhaps because too few nodes got it, so it holds back no others.
    is_stale: bool,
}

#[derive(Default)]
pub(super) struct Lane {
    interval: Duration,
    validators: u64,
    /// The last committed block, and when its interval began by this node's clock.
    height: Height,
    began_at: Timestamp,
    /// The transfers that it ordered, and those of them from this lane.
    ordered: u64,
    ordered_own: u64,
    /// Oldest first.
    unnamed: Vec<Sent>,
    /// The blocks in a row that have passed over the oldest of them that is not stale.
    stalled_blocks: u64,
    /// What each address holds of the window, and what later blocks are to add to that.
    held: HashMap<Source, i64>,
    held_changes: Vec<(Height, Source, i64)>,
    /// When to cut a batch that is not full. `None` while there is nothing to cut.
    cut_at: Option<Timestamp>,
    is_cutting: bool,
}

impl Load {
    fn batch_length_max(&self) -> usize {
        ((self.budget / BATCHES_A_BUDGET_MIN) as usize).clamp(1, BATCH_TRANSFERS_MAX)
    }
}

impl OwnBatch {
    /// Adds `change` for each transfer to what its address holds, as of block `height`.
    fn changes(&self, height: Height, change: i64) -> impl Iterator<Item = (Height, Source, i64)> {
        let runs = self.sources.chunk_by(|left, right| left == right);
        runs.map(move |run| (height, run[0], change * run.len() as i64))
    }
}

impl Cut {
    pub fn run(self) -> Vec<OwnBatch> {
        let hash = |(transfers, sources): (Vec<_>, _)| OwnBatch {
            batch: Arc::new(Batch::new(&transfers)),
            sources,
        };
        self.0.into_iter().map(hash).collect()
    }
}

impl Lane {
    pub fn new(interval: Duration, validators: usize) -> Self {
        Self { interval, validators: validators as u64, ..Self::default() }
    }

    /// A slow clock must not hold the lane back, so an interval begins at the latest on its commit.
    pub fn enter(&mut self, tip: &Tip, now: Timestamp) {
        if tip.ordered.height != self.height {
            (self.height, self.began_at) = (tip.ordered.height, tip.ordered.time.min(now));
        }
    }

    /// How many transfers may wait for this lane.
    pub fn queue_depth(&self, load: &Load, now: Timestamp) -> u64 {
        QUEUE_BLOCKS * self.share(load, now).min(load.window)
    }

    /// How many of the `queued` transfers to cut now. Large batches are cheap and small ones are
    /// quick, so a full one goes at once and a short one after the batching delay.
    pub fn due(&mut self, queued: u64, load: &Load, now: Timestamp) -> usize {
        if queued == 0 || self.is_cutting {
            self.cut_at = None;
            return 0;
        }
        let latest = now.plus(load.batching_delay);
        let cut_at = self.cut_at.map_or(latest, |at| at.min(latest));
        let count = self.room(load, now).min(queued) as usize;
        let is_due = now >= cut_at || count >= load.batch_length_max();
        self.cut_at = Some(if is_due { latest } else { cut_at });
        if is_due { count } else { 0 }
    }

    /// Room grows with time, and can be enough for a full batch before a short one is due.
    pub fn wake_at(&self, now: Timestamp) -> Option<Timestamp> {
        Some(self.cut_at?.min(now.plus(self.interval / BATCHES_A_BUDGET_MIN as u32)))
    }

    /// Whether the address may take one more place in a window that has so many `free`.
    pub fn may_hold(&self, source: Source, free: u64) -> bool {
        self.held.get(&source).is_none_or(|&held| held < free as i64)
    }

    pub fn hold(&mut self, source: Source) {
        *self.held.entry(source).or_default() += 1;
    }

    pub fn cut(&mut self, mut outgoing: Vec<Outgoing>, load: &Load) -> Option<Cut> {
        // A request's rows stay together, so that one proof covers them.
        outgoing.sort_by_cached_key(|it| (it.class, it.serial));
        let batches =
            outgoing.chunk_by(|left, right| left.class == right.class).flat_map(|class| {
                class.chunks(class.len().div_ceil(class.len().div_ceil(load.batch_length_max())))
            });
        let split = |batch: &[Outgoing]| batch.iter().map(|it| (it.signed, it.source)).unzip();
        let cut = (!outgoing.is_empty()).then(|| Cut(batches.map(split).collect()))?;
        self.is_cutting = true;
        Some(cut)
    }

    pub fn sent(&mut self, batches: Vec<OwnBatch>, now: Timestamp) {
        assert!(std::mem::take(&mut self.is_cutting), "only what was cut is sent");
        let after = self.height;
        self.unnamed.extend(batches.into_iter().map(|own| Sent {
            own,
            at: now,
            after,
            is_stale: false,
        }));
    }

    pub fn holds(&self, digest: Hash) -> bool {
        self.unnamed.iter().any(|sent| sent.own.batch.digest() == digest)
    }

    /// The batches to send again, if blocks keep passing over the oldest. Nodes that were down or cut
    /// off when it was sent never got it, and no leader names a batch that a quorum lacks.
    pub fn find_stale(&mut self, block: &Block) -> Vec<Arc<Batch>> {
        let oldest = self.unnamed.iter().find(|it| !it.is_stale).map(|it| it.own.batch.digest());
        let is_stalled = oldest.is_some_and(|it| block.parts().all(|(entry, _)| entry.batch != it));
        self.stalled_blocks = if is_stalled { self.stalled_blocks + 1 } else { 0 };
        if self.stalled_blocks < STALE_AFTER_BLOCKS {
            return Vec::new();
        }
        self.stalled_blocks = 0;
        let mut stale = Vec::new();
        for Sent { own, is_stale, .. } in &mut self.unnamed {
            let is_named = block.parts().any(|(entry, _)| entry.batch == own.batch.digest());
            if !std::mem::replace(is_stale, true) && !is_named {
                stale.push(own.batch.clone());
            }
        }
        stale
    }

    /// Forgets the batches that the block names, and returns what it left out of them. A leader may
    /// leave out what it likes, so each is judged by the block's own `reserve`, if that is known.
    pub fn take_named(&mut self, block: &Block, reserve: Option<&Reserve>) -> Vec<Returned> {
        let mut omitted = Vec::new();
        (self.ordered, self.ordered_own) = (block.header().transfers.into(), 0);
        for (entry, batch) in block.parts() {
            for sent in self.unnamed.extract_if(.., |sent| sent.own.batch.digest() == entry.batch) {
                self.ordered_own += u64::from(entry.transfers());
                let indexes = entry.omitted.iter().map(|&index| usize::from(index));
                omitted.extend(indexes.map(|at| (batch.transfers()[at], sent.own.sources[at])));
                // Its places are free again, and for one block they count as paid for too.
                self.held_changes.extend(sent.own.changes(block.height(), -2));
                self.held_changes.extend(sent.own.changes(block.height().next(), 1));
            }
        }
        for (_, source, change) in self.held_changes.extract_if(.., |it| it.0 <= block.height()) {
            *self.held.entry(source).or_default() += change;
        }
        self.held.retain(|_, held| *held != 0);
        let spent = spent_in(block, omitted.iter().map(|(signed, _)| signed.transfer.from));
        let judge = |(signed, source): (SignedTransfer, _)| {
            let (time, spent) = (block.header().time, spent[&signed.transfer.from]);
            let refusal = reserve.and_then(|it| it.preview(&signed.transfer, time, spent).err());
            Returned { signed, source, refusal }
        };
        omitted.into_iter().map(judge).collect()
    }

    /// Gives up the batches that no block will name: those that are mostly refused, and those that
    /// are old enough for every node to have dropped them.
    pub fn take_hopeless(&mut self, tip: &Tip) -> Vec<Returned> {
        let (mut returned, time) = (Vec::new(), tip.ordered.time.plus(self.interval));
        self.unnamed.retain(|Sent { own, at, after, .. }| {
            let OwnBatch { batch, sources } = own;
            let is_passed_over = *at < tip.ordered.time;
            let is_dropped = tip.ordered.height.above(*after) > POOL_AGE_BLOCKS + 1;
            let refused = is_passed_over.then(|| mostly_refused(&tip.reserve, time, batch));
            let Some(refused) = refused.flatten().or(is_dropped.then(Vec::new)) else {
                return true;
            };
            // Every node keeps a mostly refused batch until it is old.
            let kept_blocks = if is_dropped { 0 } else { POOL_AGE_BLOCKS };
            self.held_changes.extend(own.changes(tip.ordered.height.plus(kept_blocks), -1));
            let mut refused = refused.into_iter().peekable();
            for (index, (&signed, &source)) in batch.transfers().iter().zip(sources).enumerate() {
                let refusal = refused.next_if(|&(at, _)| at == index).map(|(_, code)| code);
                returned.push(Returned { signed, source, refusal });
            }
            false
        });
        returned
    }

    /// How many transfers may be sent now.
    fn room(&self, load: &Load, now: Timestamp) -> u64 {
        let held = |counts: &dyn Fn(&Sent) -> bool| -> u64 {
            self.unnamed.iter().filter(|it| counts(it)).map(|it| it.own.sources.len() as u64).sum()
        };
        let allowed = self.share(load, now) as f64 * (HEAD_START_INTERVALS + self.elapsed(now));
        let fresh = held(&|sent| !sent.is_stale);
        // Until other gateways have seen a batch, they take its room for free. A flood may have reached
        // all of them at once, so each starts from its equal part and ramps up.
        let lately = now.minus(self.interval.mul_f64(HEAD_START_INTERVALS));
        let unseen = held(&|sent| (lately..=now).contains(&sent.at));
        let ramp = (RAMP_FACTOR * fresh.saturating_sub(unseen)).max(self.ordered_own);
        let step = ramp.max(load.budget.div_ceil(self.validators));
        let room = (allowed.ceil() as u64).saturating_sub(fresh).min(step.saturating_sub(unseen));
        room.min(load.window_free)
    }

    /// This lane's part of a block: what the others leave, or an equal part if that is more. So a
    /// lying gateway that fills its lane throttles nobody below that.
    ///
    /// The others are taken at their rate so far or in the last block, head start included. Otherwise
    /// what they have yet to send would look like free room, and every gateway would take it at once.
    fn share(&self, load: &Load, now: Timestamp) -> u64 {
        let so_far = load.others as f64 / self.elapsed(now).clamp(HEAD_START_INTERVALS, 1.0);
        let last =
            self.ordered.saturating_sub(self.ordered_own) as f64 * (1.0 + HEAD_START_INTERVALS);
        // A slow node's own estimate is below what the quorum executes.
        let budget = load.budget.max(self.ordered);
        budget.saturating_sub(so_far.max(last) as u64).max(budget.div_ceil(self.validators))
    }

    /// Intervals since the last committed block. A late block takes no more for being late, and the
    /// budget may be about to fall, so time stops once the next block should have committed.
    fn elapsed(&self, now: Timestamp) -> f64 {
        now.since(self.began_at).div_duration_f64(self.interval).min(1.0 + HEAD_START_INTERVALS)
    }
}

/// The worst-case debits in `block` of each of `senders`.
fn spent_in(block: &Block, senders: impl Iterator<Item = AccountId>) -> HashMap<AccountId, Amount> {
    let mut spent: HashMap<_, _> = senders.map(|sender| (sender, Amount::ZERO)).collect();
    if !spent.is_empty() {
        for SignedTransfer { transfer, .. } in block.transfers() {
            if let Some(total) = spent.get_mut(&transfer.from) {
                *total = total.saturating_add(transfer.amount).saturating_add(transfer.fee_limit);
            }
        }
    }
    spent
}
