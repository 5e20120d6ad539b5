//! Which of a card's counters are paid.

use tollway_protocol::{
    Version,
    limits::{TAP_MEMORY, TAP_WINDOW},
};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Taps {
    pub highest: u64,
    /// Bit i is for `highest - i`.
    pub(crate) paid: u128,
    /// From version 7, the unpaid counters below those bits, ascending. Most cards have none but 0.
    pub(crate) passed: Vec<u64>,
}

impl Taps {
    /// A counter that is no longer remembered counts as used.
    pub(crate) fn is_used(&self, counter: u64) -> bool {
        match self.highest.checked_sub(counter) {
            None => false,
            Some(behind @ ..TAP_WINDOW) => (self.paid >> behind) & 1 == 1,
            Some(_) => self.passed.binary_search(&counter).is_err(),
        }
    }

    /// Without a bound, a thief could use up a card's counters with one tap.
    pub(crate) fn is_within_reach(&self, counter: u64) -> bool {
        counter.saturating_sub(self.highest) <= TAP_WINDOW
    }

    pub(crate) fn mark(&mut self, counter: u64, version: Version) {
        let highest = self.highest.max(counter);
        if version >= Version::IN_ORDER {
            let lowest_bit = |highest: u64| highest.saturating_sub(TAP_WINDOW - 1);
            let leaving = (lowest_bit(self.highest)..lowest_bit(highest)).take(TAP_WINDOW as usize);
            let unpaid = Vec::from_iter(leaving.filter(|&it| !self.is_used(it)));
            self.passed.extend(unpaid);
        }
        self.passed.retain(|&it| it != counter && highest - it < TAP_MEMORY);
        let shifted = |bits: u128, by: u64| if by < TAP_WINDOW { bits << by } else { 0 };
        self.paid = shifted(self.paid, highest - self.highest) | shifted(1, highest - counter);
        self.highest = highest;
    }
}
