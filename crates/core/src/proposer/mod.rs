//! A leader's turn: whether to take it, when, and with what time.

mod schedule;

use std::time::Duration;

use tollway_protocol::{Hash, Header, Height, Rules, StateSummary, Timestamp};

pub use self::schedule::Schedule;
use crate::{
    chain::Chain,
    lanes::{Budget, Cut, CutKind, Reach, Salt},
    leaders::limits::ALLOWANCE,
    term::Term,
    voter::{Weights, earliest_time},
};

/// A block that is late by less than the block interval over this counts as on time.
const LATENESS_DIVISOR: u32 = 5;

/// A leader halves its block for each such span that the block is overdue, up to a point.
const HALVING_AFTER: Duration = Duration::from_secs(3);
const HALVINGS_MAX: u128 = 5;

/// A leader builds on at most this many blocks that are not finalized. One is usual, since a view begins when
/// its parent is notarized.
const UNFINALIZED_MAX: usize = 1;

/// A leader spends at most the block interval over this on making room beside junk.
pub(crate) const EXTENSION_DIVISOR: u32 = 8;

/// A leader's search for the longest cut whose block keeps to the budget, so that junk takes no room from fares.
///
/// Each cut is longer than the first by what the last one's block refused. That is never guessed, since liars
/// could then put paid transfers behind their junk, and overfill the block.
pub struct Extension {
    budget: Budget,
    /// What the block's slices have admitted.
    sliced: u64,
    /// The longest cut that is known to keep to the budget.
    pub best: Vec<Reach>,
}

impl Extension {
    /// `first` names no more than `budget`.
    pub fn new(budget: Budget, sliced: u64, first: Vec<Reach>) -> Self {
        Self { budget, sliced, best: first }
    }

    /// Whether the `longest` cut would take more than the `first` from so many lanes that one is honest. The
    /// search delays the block, and f liars could otherwise have every block wait for it.
    pub fn is_worthwhile(first: &[Reach], longest: &[Reach], faults: usize) -> bool {
        first.iter().zip(longest).filter(|(first, longest)| first != longest).count() > faults
    }

    pub fn time_limit(rules: &Rules) -> Duration {
        rules.block_interval() / EXTENSION_DIVISOR
    }

    /// Takes what a cut's block admits and refuses, and returns how much the next may name, if one is worth trying.
    pub fn after(
        &mut self,
        tried: Vec<Reach>,
        Weights { admitted, refused }: Weights,
    ) -> Option<Budget> {
        if self.sliced + admitted > self.budget.shared {
            return None;
        }
        self.best = tried;
        Some(self.budget.beside_junk(refused))
    }
}

pub struct Turn {
    rules: Rules,
    view: u64,
    /// The last whole block, and the last slice of its child.
    parent: Header,
    open: Option<Header>,
}

impl Turn {
    /// `None` gives the term up at once, which costs the network less than keeping it waiting.
    pub fn take(chain: &Chain, view: u64, last: Hash) -> Option<Self> {
        let stem = chain.stem(last)?;
        let (parent, header) = (stem.parent.hash(), stem.parent.header());
        let rules = *chain.rules_at(header.height.next());
        // A quorum has executed this far, or it could not have voted for the parent.
        let needed = rules.base_height(header.height);
        let keeps_up = chain.state_at(parent, needed).is_some()
            || chain.executed().is_some_and(|state| state.height() >= needed);
        let open = stem.begun().map(|begun| begun.header().clone());
        (chain.is_current() && keeps_up).then(|| Self { rules, view, parent: header.clone(), open })
    }

    /// When a starved leader gives its term up: so long before the block's time as that takes. Its successor then closes
    /// the block on time and goes on slicing, where sooner it would close early and leave a gap.
    ///
    /// `None` once the block is late, so the chain goes on however many leaders are starved.
    pub fn steps_down_in(&self, now: Timestamp) -> Option<Duration> {
        let left = self.due().since(now).min(self.rules.block_interval());
        let lead = self.rules.block_interval() / LATENESS_DIVISOR;
        (!left.is_zero()).then(|| left.saturating_sub(lead))
    }

    fn due(&self) -> Timestamp {
        self.open.as_ref().map_or(earliest_time(&self.rules, &self.parent), |open| open.time)
    }

    fn last(&self) -> &Header {
        self.open.as_ref().unwrap_or(&self.parent)
    }

    /// The number of the last slice, or 0.
    pub fn last_slice(&self) -> u8 {
        self.last().slice().unwrap_or(0)
    }

    /// Whether the leader goes on with slices where the last view left off. A new one has only one bound in which
    /// to close a block, if the last term failed or its leader dated its work ahead.
    fn keeps_pace(&self, now: Timestamp) -> bool {
        let last = self.last();
        let is_in_step = Term::of(last.view) == Term::of(self.view)
            || self.rules.slice_time(last.time, last.slice()) <= now;
        self.rules.slices() > 1 && last.view + 1 == self.view && is_in_step
    }

    /// `None` if the leader is to close the block.
    pub fn schedule(&self, now: Timestamp) -> Option<Schedule> {
        self.keeps_pace(now).then(|| Schedule { rules: self.rules, time: self.time(now) })
    }

    /// Whether to close a block that has begun with nothing more. After an outage its date would let in
    /// transfers that have long expired, and keep out new ones. After a shorter gap the leader owes what waits.
    pub fn adds_nothing(&self, now: Timestamp) -> bool {
        self.open.is_some() && now >= self.due().plus(self.rules.batch_lifetime())
    }

    /// How long to wait for the block's time. A slow clock here must not use up the view.
    pub fn delay(&self, now: Timestamp) -> Duration {
        // Slices of the next block could not begin before this one's time, so an early close would leave a gap.
        if Term::of(self.view) > Term::of(self.last().view) && !self.keeps_pace(now) {
            return first_block_wait(&self.rules, self.last(), now);
        }
        self.due().since(now).min(self.rules.block_interval())
    }

    /// Whether to let the parent commit, and gateways write their batches again, before making the cut.
    ///
    /// A batch is born at the time of the last `committed` block, and a cut is made before its parent
    /// commits. So once views take seconds, every batch has expired by the first cut that could name it.
    /// One that is born of the parent itself never has.
    pub fn awaits_batches(&self, committed: &Header, now: Timestamp) -> bool {
        let last = match self.view - Term::of(self.view).first_view() {
            // The parent may commit only with this block.
            0 => return false,
            _ if self.open.is_some() => return false,
            // An outage before this term says nothing of its pace.
            1 => &self.parent,
            _ => committed,
        };
        now >= last.time.plus(self.rules.batch_lifetime())
    }

    pub fn parent_height(&self) -> Height {
        self.parent.height
    }

    /// How often to halve the block's budget. Timeouts are fixed, so blocks too large for them could
    /// fail for ever: the longer the chain has stood still, the smaller the block that tries to move it.
    pub fn halvings(&self, now: Timestamp) -> u32 {
        (now.since(self.due()).as_millis() / HALVING_AFTER.as_millis()).min(HALVINGS_MAX) as u32
    }

    /// The block's time. Slightly late counts as on time, so that small delays do not add up.
    pub fn time(&self, now: Timestamp) -> Timestamp {
        if self.open.is_some() {
            return self.due();
        }
        self.due().max(now.minus(self.rules.block_interval() / LATENESS_DIVISOR))
    }

    pub fn cut(
        &self,
        time: Timestamp,
        carried: StateSummary,
        salt: Salt,
        reaches: Vec<Reach>,
    ) -> Cut {
        // Voters check the same, and would give up the view.
        assert!(time >= self.due());
        Cut {
            view: self.view,
            parent: self.last().hash(),
            time,
            carried,
            salt,
            reaches,
            kind: CutKind::Close,
        }
    }
}

/// The view that has to be finalized, or a later one, before a child of `parent` is proposed in `view`.
///
/// Liars that vote only to notarize let views run ahead of a slow validator, which then has to finalize each in
/// turn. A term's first block never waits, since the blocks before it may be able to commit only with it.
pub fn awaited_view(chain: &Chain, view: u64, parent: Hash) -> u64 {
    if view == Term::of(view).first_view() {
        return 0;
    }
    if let Some(open) = chain.slice(parent) {
        // Whatever that slice went on from.
        let earlier = open.slice.header().view - 1;
        return if Term::of(earlier) == Term::of(view) { earlier } else { 0 };
    }
    let oldest = chain.ancestry(parent).nth(UNFINALIZED_MAX);
    oldest.map_or(0, |entry| entry.header().view)
}

/// How long until a new leader has to send its cut, from when its one bound runs. That is half of the allowance
/// before its block can get a vote, so that voters derive the block meanwhile. A slow clock makes it no more than
/// an interval.
pub fn first_block_wait(rules: &Rules, last: &Header, now: Timestamp) -> Duration {
    let time = if last.is_slice() { last.time } else { earliest_time(rules, last) };
    let wait = time.since(now.plus(rules.clock_tolerance() + ALLOWANCE / 2));
    wait.min(rules.block_interval())
}
