//! A gateway's end of its own lane: where its next batch goes, and how many transfers may go now.
//!
//! Two batches in one place, born less than a lifetime apart, would prove the gateway a liar. So it
//! writes in a place again only once the chain shows that its first batch there has expired. It needs
//! nothing from its disk for that: after a start it waits until all that it may have signed has expired.

use std::collections::VecDeque;

use tollway_protocol::{
    BatchHeader, CompactBlock, Header, LaneTip, Rules, Timestamp, ValidatorIndex,
};

use super::{LaneLimits, Load, pace::Bucket};

/// `T` is what the gateway remembers of each batch.
pub struct Writer<T> {
    rules: Rules,
    limits: LaneLimits,
    lane: ValidatorIndex,
    /// Before this start, the gateway saw no block of a later view committed.
    earlier_view: u64,
    /// Whether it can have written in this lane before this start.
    may_have_written: bool,
    /// None of the batches that it signed then was born after this.
    earlier_birth: Timestamp,
    /// The last committed block, and this lane's tip in it.
    last: Option<(Header, LaneTip)>,
    /// Each follows the one before, from that tip.
    uncommitted: VecDeque<(BatchHeader, T)>,
    /// How many of this lane's transfers the last committed block's cut named.
    last_cut: u64,
    pace: Bucket,
    paced_at: Timestamp,
}

/// What a commit did to the gateway's batches.
pub struct Ended<T> {
    /// A cut named these. Blocks hold those of their transfers that were admitted.
    pub cut: Vec<T>,
    /// No block will ever take these.
    pub dropped: Vec<T>,
}

impl<T> Writer<T> {
    pub fn new(rules: Rules, limits: LaneLimits, lane: ValidatorIndex, earlier_view: u64) -> Self {
        Self {
            rules,
            limits,
            lane,
            earlier_view,
            may_have_written: true,
            earlier_birth: Timestamp(0),
            last: None,
            uncommitted: VecDeque::new(),
            last_cut: 0,
            pace: Bucket::new(limits.rate(), limits.batch_length),
            paced_at: Timestamp(0),
        }
    }

    /// For a lane that began after this start, with a new committee. It need not wait.
    pub fn unused(self) -> Self {
        Self { may_have_written: false, ..self }
    }

    pub fn lane(&self) -> ValidatorIndex {
        self.lane
    }

    /// Follows the chain to its last committed block. Blocks may be skipped.
    pub fn follow(&mut self, block: &CompactBlock) -> Ended<T> {
        let (header, tip) = (&block.header, block.lane(self.lane.index()));
        // The gateway may have seen this block before it started, or one that has been skipped.
        let may_have_seen = self.last.as_ref().is_none_or(|(last, _)| {
            let has_skipped = header.height > last.height.next();
            header.view <= self.earlier_view || (has_skipped && last.view < self.earlier_view)
        });
        if may_have_seen && self.may_have_written {
            self.earlier_birth = header.time;
        }
        self.last = Some((header.clone(), tip));

        let last_cut = self.uncommitted.iter().position(|(batch, _)| batch.tip() == tip);
        let cut = self.uncommitted.drain(..last_cut.map_or(0, |index| index + 1));
        let (batches, cut): (Vec<_>, _) = cut.unzip();
        self.last_cut = batches.iter().map(|batch| u64::from(batch.length)).sum();
        let goes_on = self.uncommitted.front().is_none_or(|(oldest, _)| {
            oldest.previous == tip && self.rules.is_batch_live(oldest.birth, header.time)
        });
        let dropped = self.uncommitted.drain(..if goes_on { 0 } else { self.uncommitted.len() });
        Ended { cut, dropped: dropped.map(|(_, kept)| kept).collect() }
    }

    /// The `previous` and the `birth` of the next batch. `None` while a batch from before this start
    /// may still be live.
    pub fn next_place(&self) -> Option<(LaneTip, Timestamp)> {
        let (last, committed) = self.last.as_ref()?;
        let previous = self.uncommitted.back().map_or(*committed, |(batch, _)| batch.tip());
        let is_open = last.time >= self.earlier_birth.plus(self.rules.batch_lifetime());
        is_open.then_some((previous, last.time))
    }

    /// How many transfers may be sent now, or `None` if the lane cannot be written.
    pub fn room(&mut self, load: &Load, now: Timestamp) -> Option<u64> {
        self.pace.set_pace(load.rate(), load.batch_length_max());
        self.pace.refill(now.since(std::mem::replace(&mut self.paced_at, now)));
        self.next_place().filter(|_| !load.is_closed)?;
        let batches = self.limits.batches_written().saturating_sub(self.uncommitted.len() as u64);
        Some(self.ramped_room(load).min(self.pace.tokens()).min(batches * load.batch_length_max()))
    }

    /// How many transfers may wait for this lane rather than be forwarded: what its pace allows until
    /// the next frame. The allowance is the same for every lane, so those that only wait for it to grow
    /// would reach the next block no sooner in another.
    pub fn room_in_time(&self, load: &Load) -> u64 {
        let paced = self.pace.tokens() + (load.rate() * load.next_frame_in.as_secs_f64()) as u64;
        self.ramped_room(&Load { intervals: load.intervals.max(1.0), ..*load }).min(paced)
    }

    /// A lane takes the room that others leave only once a block has had an equal part from it. Otherwise
    /// the first gateways that a flood reaches would take the room of those that it reaches a moment later.
    /// Blocks would then take an equal part of each lane, and light clients would wait behind the rest.
    fn ramped_room(&self, load: &Load) -> u64 {
        if self.last_cut >= load.equal_part() {
            return load.room();
        }
        // Its part of the allowance at its largest.
        load.room().min(Load { intervals: f64::MAX, ..*load }.spare())
    }

    /// Takes the batch as written, or gives `kept` back if a commit has dropped the lane since the
    /// batch was given its place. It must then be shown to nobody.
    pub fn write(&mut self, batch: BatchHeader, kept: T) -> Result<(), T> {
        let fits = |(previous, time)| {
            batch.previous == previous && self.rules.is_batch_live(batch.birth, time)
        };
        if !self.next_place().is_some_and(fits) {
            return Err(kept);
        }
        self.pace.take(u64::from(batch.length).min(self.pace.tokens()));
        self.uncommitted.push_back((batch, kept));
        Ok(())
    }
}
