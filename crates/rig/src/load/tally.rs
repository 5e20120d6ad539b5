//! What is known so far of each row of a run.

use std::time::{Duration, Instant};

use foldhash::{HashMap, HashSet};
use tollway_protocol::{Code, Height, Position, Transfer};

use super::script::{Line, Slot};
use crate::{outcomes::Outcome, report::Waits};

/// The one thing kept for every row, so it is kept small.
#[derive(Clone, Copy)]
enum Fate {
    Open,
    /// Each attempt of the row itself was refused, which says nothing of its repeats.
    Refused(Code),
    /// More validators than can lie say that the bytes expired unordered, whoever sent them.
    Expired(Code),
    Certified {
        height: Height,
        index: u32,
        at_us: u64,
    },
}

/// A fate for each row. For a long run these are gigabytes, which take seconds to write, so they are
/// made before time zero is chosen.
pub struct Fates(Vec<Fate>);

/// A row that a block could hold, and whose every attempt was refused on a node's bare word.
pub struct Unconfirmed {
    pub slot: Slot,
    pub transfer: Transfer,
    pub code: Code,
}

pub struct Tally {
    zero: Instant,
    fates: Vec<Fate>,
    /// By original: how many of its repeats a node may have taken.
    unrefused_repeats: HashMap<Slot, u32>,
    /// The rows that expired and were signed again.
    signed_again: HashSet<Slot>,
    pub unconfirmed: Vec<Unconfirmed>,
    /// By prospect: the payments that a block could hold, and that had no outcome when the run wound down.
    pub given_up: [Vec<(Slot, Transfer)>; 3],
    /// When each empty card was due at a gate, and how long its decline took, if one came.
    pub declines: Vec<(u64, Option<Duration>)>,
    pub sent: u64,
    pub concluded: u64,
    pub certified: u64,
    pub last_commit: Instant,
    /// Nothing is signed again from now on.
    pub is_ending: bool,
    /// How long after its time each request left.
    pub send_lateness: Waits,
    /// How long each answer lay in this process before it was read.
    pub read_lateness: Waits,
}

impl Fates {
    pub fn open(rows: usize) -> Self {
        Self(vec![Fate::Open; rows])
    }
}

impl Tally {
    pub fn new(zero: Instant, Fates(fates): Fates) -> Self {
        Self {
            zero,
            fates,
            unrefused_repeats: HashMap::default(),
            signed_again: HashSet::default(),
            unconfirmed: Vec::new(),
            given_up: Default::default(),
            declines: Vec::new(),
            sent: 0,
            concluded: 0,
            certified: 0,
            last_commit: zero,
            is_ending: false,
            send_lateness: Waits::default(),
            read_lateness: Waits::default(),
        }
    }

    /// Keeps the first certificate, whether it came for the row or for a repeat of it.
    pub fn certify(&mut self, slot: Slot, Position { height, index }: Position, at: Instant) {
        if !matches!(self.fates[slot], Fate::Certified { .. }) {
            let at_us = (at - self.zero).as_micros() as u64;
            self.fates[slot] = Fate::Certified { height, index, at_us };
            self.certified += 1;
            self.last_commit = self.last_commit.max(at);
        }
    }

    /// Only for a repeat, or a row that no block can hold. Others are [`Unconfirmed`].
    pub fn refuse(&mut self, slot: Slot, code: Code) {
        if matches!(self.fates[slot], Fate::Open) {
            self.fates[slot] = Fate::Refused(code);
        }
    }

    pub fn expire(&mut self, slot: Slot, code: Code) {
        if !matches!(self.fates[slot], Fate::Certified { .. }) {
            self.fates[slot] = Fate::Expired(code);
        }
    }

    pub fn sign_again(&mut self, slot: Slot) {
        self.signed_again.insert(slot);
    }

    #[cfg(test)]
    pub fn is_refused(&self, slot: Slot) -> bool {
        matches!(self.fates[slot], Fate::Refused(_))
    }

    /// Whether the row's first bytes expired, whatever became of later ones.
    pub fn has_expired(&self, slot: Slot) -> bool {
        self.signed_again.contains(&slot) || matches!(self.fates[slot], Fate::Expired(_))
    }

    /// Call before the repeat leaves.
    pub fn begin_repeat(&mut self, original: Slot) {
        *self.unrefused_repeats.entry(original).or_default() += 1;
    }

    /// Every attempt of one repeat was refused, and there will be no more.
    pub fn refuse_repeat(&mut self, original: Slot) {
        self.unrefused_repeats.entry(original).and_modify(|count| *count -= 1);
    }

    pub fn outcome(&self, line: &Line) -> Outcome {
        let slot = match (line.part.original(), self.fates[line.slot]) {
            (_, Fate::Certified { .. }) => line.slot,
            // A refusal of a repeat says nothing of whether those bytes are in the ledger.
            (Some((original, _)), _) => original,
            _ => line.slot,
        };
        let may_be_taken = || self.unrefused_repeats.get(&slot).is_some_and(|&count| count > 0);
        match self.fates[slot] {
            Fate::Open => Outcome::Unknown,
            Fate::Refused(code) if !code.is_certain() && may_be_taken() => Outcome::Unknown,
            Fate::Refused(code) | Fate::Expired(code) => Outcome::Refused(code),
            Fate::Certified { height, index, at_us } => {
                Outcome::Certified { height, index, wait_us: at_us.saturating_sub(line.row.at_us) }
            }
        }
    }
}
