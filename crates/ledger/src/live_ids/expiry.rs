//! An expiry with check bits, in the eight bytes that a bare one takes.

use std::iter::once;

use tollway_protocol::Timestamp;

/// A time multiplied by [`Self::FACTOR`], which is known as an AN code. A flipped bit adds or takes away a
/// power of two, so the result is no multiple of the factor, and only flipping that bit back makes it one.
#[derive(Clone, Copy)]
pub(crate) struct CheckedExpiry(u64);

impl CheckedExpiry {
    /// A prime. No change of one, two or three bits turns one of its multiples into another.
    const FACTOR: u64 = 65_497;

    /// It holds any time before the year 10,000. No block admits a later one.
    pub fn new(time: Timestamp) -> Self {
        Self(time.0.saturating_mul(Self::FACTOR))
    }

    /// `None` if more than one bit has flipped.
    #[inline]
    pub fn get(self) -> Option<Timestamp> {
        let repairs = (0..u64::BITS).map(|bit| self.0 ^ (1 << bit));
        let sound = once(self.0).chain(repairs).find(|word| word.is_multiple_of(Self::FACTOR))?;
        Some(Timestamp(sound / Self::FACTOR))
    }

    #[cfg(test)]
    pub fn flipped(self, bit: u32) -> Self {
        Self(self.0 ^ (1 << bit))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const YEAR_10_000_MS: u64 = 253_402_300_800_000;

    proptest! {
        #[test]
        fn one_flipped_bit_is_corrected_and_two_are_noticed(time in 0..=YEAR_10_000_MS) {
            let sound = CheckedExpiry::new(Timestamp(time));
            prop_assert_eq!(sound.get(), Some(Timestamp(time)));
            for bit in 0..u64::BITS {
                prop_assert_eq!(sound.flipped(bit).get(), Some(Timestamp(time)));
                for second in 0..bit {
                    prop_assert_eq!(sound.flipped(bit).flipped(second).get(), None);
                }
            }
        }
    }
}
