//! The transfers that this gateway has put in its own lane, and who brought them.
//!
//! A transfer can hold its place in the lane and then be refused, which pays no fee. So a source
//! may hold only as many places as it leaves free, plus as many as the last block ordered for it.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use foldhash::HashMap;
use tollway_protocol::{
    Batch, BatchHeader, Block, ChainSpec, LaneTip, SecretKey, SignedTransfer, Timestamp,
};

use crate::{
    Caller, PeerId, Source,
    lanes::{LaneBatch, Load, Writer},
};

/// Transfers on their way to the lane. Hashing and signing them is work for another thread.
pub struct Batching {
    previous: LaneTip,
    birth: Timestamp,
    outgoing: Vec<Outgoing>,
    weight_max: u64,
}

pub struct OwnBatch {
    pub sent: LaneBatch,
    pub batch: Arc<Batch>,
    callers: Vec<Caller>,
}

/// A transfer that has left the queue, and who brought it.
#[derive(Clone, Copy)]
pub(super) struct Outgoing {
    pub signed: SignedTransfer,
    pub caller: Caller,
}

/// What the chain has done with the lane's transfers, apart from those that it ordered from there.
#[derive(Default)]
pub(super) struct Returned {
    /// A cut named them, and the admission rule refused them.
    pub refused: Vec<Outgoing>,
    /// Nothing is known against them.
    pub dropped: Vec<Outgoing>,
    /// By validator: what became of those of its forwarded transfers that a cut named.
    pub guests: BTreeMap<PeerId, Fates>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Fates {
    pub ordered: u64,
    pub refused: u64,
}

pub(super) struct Lane {
    /// A transfer holds its place even after another lane has had it ordered, and it is no longer
    /// pending. So the callers are kept with the batch.
    writer: Writer<(Arc<Batch>, Vec<Caller>)>,
    /// The places that each source holds, and how many of its transfers the last block ordered.
    held: HashMap<Source, u64>,
    paid: HashMap<Source, u64>,
    /// When to write a batch that is not full. `None` while there is nothing to write.
    write_at: Option<Timestamp>,
    is_batching: bool,
}

impl Batching {
    pub fn run(self, spec: &ChainSpec, key: &SecretKey) -> Vec<OwnBatch> {
        let Self { mut previous, birth, outgoing, weight_max } = self;
        let gateway = key.public();
        let sign = |outgoing: &[Outgoing]| {
            let batch = Batch::of(outgoing.iter().map(|outgoing| &outgoing.signed));
            let callers = outgoing.iter().map(|outgoing| outgoing.caller).collect();
            let length = batch.weight() as u16;
            let header = BatchHeader { gateway, previous, birth, length, root: batch.digest() };
            previous = header.tip();
            OwnBatch {
                sent: LaneBatch::new(header.sign(spec, key), &batch),
                batch: batch.with_sound_keys().into(),
                callers,
            }
        };
        in_even_batches(&outgoing, weight_max).into_iter().map(sign).collect()
    }
}

impl Lane {
    pub fn new(writer: Writer<(Arc<Batch>, Vec<Caller>)>) -> Self {
        let (held, paid) = Default::default();
        Self { writer, held, paid, write_at: None, is_batching: false }
    }

    pub fn number(&self) -> u16 {
        self.writer.lane().0
    }

    pub fn is_open(&self, load: &Load) -> bool {
        self.writer.next_place().is_some() && !load.is_closed
    }

    /// How many transfers are better left for this lane than forwarded, unless it cannot be written.
    pub fn room_in_time(&self, load: &Load) -> Option<u64> {
        self.is_open(load).then(|| self.writer.room_in_time(load))
    }

    /// How many transfers to write now, of so many `queued` of which so many `may_go`. Large batches are
    /// cheap and small ones are quick, so one that is half full goes at once and a shorter one with the
    /// next frame. While frames are kept few, it has to be three quarters full.
    pub fn due(&mut self, queued: u64, may_go: u64, load: &Load, now: Timestamp) -> u64 {
        let room = self.writer.room(load, now).filter(|_| queued > 0 && !self.is_batching);
        let Some(count) = room.map(|room| room.min(may_go)) else {
            self.write_at = None;
            return 0;
        };
        let next_frame = now.plus(load.next_frame_in);
        let write_at = self.write_at.map_or(next_frame, |at| at.min(next_frame));
        let quarters = if load.is_crowded { 3 } else { 2 };
        let is_due = now >= write_at || 4 * count >= quarters * load.batch_length_max();
        self.write_at = Some(if is_due { next_frame } else { write_at });
        if is_due { count } else { 0 }
    }

    /// The pace can allow half a batch before the next frame. What it allows beyond a whole one is lost.
    pub fn wake_at(&self, load: &Load, now: Timestamp) -> Option<Timestamp> {
        let half = Duration::from_secs_f64(load.batch_length_max() as f64 / 2.0 / load.rate());
        Some(self.write_at?.min(now.plus(half)).max(Timestamp(now.0 + 1)))
    }

    /// Whether the source may take one more place in a lane that has so many `free`.
    pub fn may_hold(&self, source: Source, free: u64) -> bool {
        self.places_for(source, free) > 0
    }

    /// How many more it may take, if each that it takes leaves one fewer free.
    pub fn places_for(&self, source: Source, free: u64) -> u64 {
        let paid = self.paid.get(&source).copied().unwrap_or(0);
        (free + paid).saturating_sub(self.held_by(source)).div_ceil(2)
    }

    pub fn held_by(&self, source: Source) -> u64 {
        self.held.get(&source).copied().unwrap_or(0)
    }

    pub fn hold(&mut self, source: Source) {
        *self.held.entry(source).or_default() += 1;
    }

    /// Each of `outgoing` holds a place.
    pub fn batch(&mut self, outgoing: Vec<Outgoing>, load: &Load) -> Option<Batching> {
        let (previous, birth) = self.writer.next_place().filter(|_| !outgoing.is_empty())?;
        self.is_batching = true;
        Some(Batching { previous, birth, outgoing, weight_max: load.batch_length_max() })
    }

    /// Leaves in `batches` those that may be sent, and returns the transfers of the others.
    pub fn write(&mut self, batches: &mut Vec<OwnBatch>) -> Vec<Outgoing> {
        assert!(std::mem::take(&mut self.is_batching), "only what was batched is written");
        let mut dropped = Vec::new();
        batches.retain_mut(|OwnBatch { sent, batch, callers }| {
            let kept = (batch.clone(), std::mem::take(callers));
            let written = self.writer.write(sent.signed.header, kept);
            written.map_err(|kept| dropped.extend(transfers_of(&kept))).is_ok()
        });
        dropped.iter().for_each(|outgoing| self.release(outgoing.caller.source()));
        dropped
    }

    /// Follows the chain to its last committed block.
    pub fn follow(&mut self, block: &Block) -> Returned {
        let ended = self.writer.follow(block.compact());
        let own = block.parts().filter(|(entry, _)| entry.lane == self.writer.lane().0);
        // The block keeps the lane's order, so what it lacks shows in one pass.
        let mut admitted = own.flat_map(|(_, batch)| batch.transfers()).peekable();
        let (mut returned, mut paid) = (Returned::default(), HashMap::default());
        for (signed, &caller) in
            ended.cut.iter().flat_map(|(batch, callers)| batch.transfers().iter().zip(callers))
        {
            // A batch that is admitted whole is the block's own, and need not be read.
            let found = admitted.next_if(|&next| std::ptr::eq(next, signed) || next == signed);
            if let Some(guest) = caller.peer()
                && caller.source().is_guest()
            {
                let fates = returned.guests.entry(guest).or_default();
                *found.map_or(&mut fates.refused, |_| &mut fates.ordered) += 1;
            }
            match found {
                Some(_) => *paid.entry(caller.source()).or_default() += 1,
                None => returned.refused.push(Outgoing { signed: *signed, caller }),
            }
        }
        drop(admitted);
        returned.dropped.extend(ended.dropped.iter().flat_map(transfers_of));
        let callers = ended.cut.iter().chain(&ended.dropped).flat_map(|(_, callers)| callers);
        callers.for_each(|caller| self.release(caller.source()));
        self.paid = paid;
        returned
    }

    fn release(&mut self, source: Source) {
        let held = self.held.get_mut(&source).expect("the transfer held a place");
        *held -= 1;
        if *held == 0 {
            self.held.remove(&source);
        }
    }
}

/// Only a batch of one transfer can weigh more than `weight_max`.
fn in_even_batches(mut outgoing: &[Outgoing], weight_max: u64) -> Vec<&[Outgoing]> {
    let weight = |outgoing: &Outgoing| u64::from(outgoing.signed.transfer.weight());
    let total: u64 = outgoing.iter().map(weight).sum();
    let even = total.div_ceil(total.div_ceil(weight_max));
    let mut batches = Vec::new();
    while !outgoing.is_empty() {
        let mut sum = 0;
        let fitting = outgoing.iter().take_while(|next| {
            let has_room = sum < even;
            sum += weight(next);
            has_room && sum <= weight_max
        });
        let (batch, rest) = outgoing.split_at(fitting.count().max(1));
        batches.push(batch);
        outgoing = rest;
    }
    batches
}

fn transfers_of((batch, callers): &(Arc<Batch>, Vec<Caller>)) -> impl Iterator<Item = Outgoing> {
    batch.transfers().iter().zip(callers).map(|(&signed, &caller)| Outgoing { signed, caller })
}
