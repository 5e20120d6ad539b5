//! The lanes' timing while blocks are committed in slices.
//!
//! A cut is then always near, and a frame in every tick would cost a large committee a core. So frames go at a few
//! fixed times between two cuts, of which one reaches the leader just before it cuts.

use std::time::{Duration, SystemTime};

use tollway_protocol::{Block, Prefix};

use super::{Cut, Lanes, Room, limits::TICK_MIN};
use crate::leaders::Delay;

/// The lanes go back to the timing of whole blocks once so many in a row have had work and no slice. One can
/// be a quiet block whose only transfers came just before its close.
const UNSLICED_BLOCKS_MAX: u8 = 2;

/// So many blocks in a row that leave a backlog are an overload. A surge of a second leaves fewer.
const OVERLOAD_BLOCKS: u8 = 3;

#[derive(Default)]
pub(super) struct Slicing {
    unsliced_blocks: u8,
    backlogged_blocks: u8,
    /// How long after their times the leader's slices arrive.
    distance: Delay,
    /// When the last cut arrived.
    cut_at: Option<SystemTime>,
}

impl Lanes {
    pub(super) fn note_cut(&mut self, cut: &Cut, parent: &Prefix, now: SystemTime) {
        let has_work = cut.reaches.iter().any(|reach| reach.batches > 0);
        let is_unsliced = has_work && cut.slice().is_none() && !parent.header().is_slice();
        let unsliced = &mut self.slicing.unsliced_blocks;
        *unsliced = if is_unsliced { unsliced.saturating_add(1) } else { 0 };
        self.slicing.cut_at = Some(now);
        // A block's first slice may have waited for a commit.
        if let Some(spacing) = self.slice_spacing().filter(|_| parent.header().is_slice()) {
            self.slicing.distance.record(spacing - self.next_cut_in(now));
        }
    }

    /// Takes a block that has just been committed. It leaves a backlog if two thirds of the gateways have more than
    /// their equal parts will soon take. So liars that flood their own lanes make none.
    pub(super) fn note_backlog(&mut self, block: &Block, now: SystemTime) {
        let rooms = Vec::from_iter(self.lately_heard(now).map(|(_, heard)| heard.capacity.room));
        let spare = rooms.iter().filter(|room| matches!(room, Room::Spare(_))).count();
        let is_backlogged =
            3 * spare < rooms.len().max(1) && self.budget(now).is_filled_by(block.weight());
        let blocks = &mut self.slicing.backlogged_blocks;
        *blocks = if is_backlogged { blocks.saturating_add(1) } else { 0 };
    }

    /// Whether the child of `parent` is better cut whole. In an overload the wait is in the queues, which drain
    /// sooner if the cores go to executing. That gains nothing where the rules limit a block, and not the cores.
    ///
    /// Voters expect slices unless the parent is nearly full.
    pub fn is_overloaded(&self, parent: &Block, now: SystemTime) -> bool {
        let budget = self.budget(now);
        self.slicing.backlogged_blocks >= OVERLOAD_BLOCKS
            && budget.is_filled_by(parent.weight())
            && budget.executable < u64::from(self.epoch.rules().block_transfers_max)
    }

    /// `None` unless slices are expected.
    pub(super) fn slice_spacing(&self) -> Option<Duration> {
        let rules = self.spec.epoch_at(self.executed).rules();
        let is_slicing = rules.slices() > 1 && self.slicing.unsliced_blocks < UNSLICED_BLOCKS_MAX;
        is_slicing.then(|| rules.slice_spacing())
    }

    /// Until the next block or slice is due. It is zero once a block is overdue.
    pub fn next_cut_in(&self, now: SystemTime) -> Duration {
        match self.slice_spacing() {
            Some(spacing) if now < self.next_block_at + self.limits.interval => {
                until_next(self.next_block_at, spacing, now)
            }
            _ => self.next_block_at.duration_since(now).unwrap_or_default(),
        }
    }

    /// Until the next cut may arrive. A slice that is late may come at any moment, though the one after it is not
    /// due for long.
    pub(super) fn cut_expected_in(&self, now: SystemTime) -> Duration {
        let due_in = self.next_cut_in(now);
        match self.slicing.cut_at.zip(self.slice_spacing()) {
            Some((at, spacing)) => {
                due_in.min((at + spacing).duration_since(now).unwrap_or_default())
            }
            None => due_in,
        }
    }

    /// How long before a cut the last batches for it are sent. The leader needs a tick in which to check
    /// them, and so does a voucher that is busy.
    pub(super) fn last_call_lead(&self) -> Duration {
        let hops = if self.is_vouch_slow() { 2 } else { 1 };
        (self.slicing.distance.median() + self.limits.tick()) * hops
    }

    /// Until the next of the fixed times for a frame, if slices are expected.
    pub(super) fn timed_frame_pause(&self, now: SystemTime) -> Option<Duration> {
        let (spacing, tick) = (self.slice_spacing()?, self.limits.tick());
        let frames = spacing.div_duration_f64(tick * 5 / 2) as u32;
        let last_call = self.next_block_at - self.last_call_lead();
        // A frame that is a little early counts as this one.
        let early = TICK_MIN / 2;
        (frames > 0).then(|| early + until_next(last_call, spacing / frames, now + early))
    }
}

/// Of the times that are a whole number of periods from `mark`.
fn until_next(mark: SystemTime, period: Duration, now: SystemTime) -> Duration {
    let rest = |span: Duration| Duration::from_nanos((span.as_nanos() % period.as_nanos()) as u64);
    match mark.duration_since(now) {
        Ok(left) => rest(left),
        Err(past) => period - rest(past.duration()),
    }
}
