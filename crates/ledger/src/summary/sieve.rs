//! A Bloom filter that keeps each key in one word, so that a look-up reads one cache line.

use std::hash::{BuildHasher, Hash};

use foldhash::quality::FixedState;

/// With two bits set for each key, under 2% of other keys pass.
const KEYS_A_WORD: usize = 4;

/// Its hash needs no secret: a key that passes in vain costs no more than one that is there.
#[derive(Clone)]
pub(super) struct Sieve {
    /// A power of two of them.
    words: Vec<u64>,
}

impl Sieve {
    pub fn with_room_for(keys: usize) -> Self {
        Self { words: vec![0; keys.div_ceil(KEYS_A_WORD).next_power_of_two()] }
    }

    pub fn has_room_for(&self, keys: usize) -> bool {
        keys <= KEYS_A_WORD * self.words.len()
    }

    #[inline]
    pub fn add(&mut self, key: impl Hash) {
        let (word, bits) = self.place(key);
        self.words[word] |= bits;
    }

    /// Always true of a key that was added.
    #[inline]
    pub fn may_have(&self, key: impl Hash) -> bool {
        let (word, bits) = self.place(key);
        self.words[word] & bits == bits
    }

    #[inline]
    fn place(&self, key: impl Hash) -> (usize, u64) {
        let hash = FixedState::default().hash_one(key);
        let bits = 1 << (hash >> 58) | 1 << ((hash >> 52) % 64);
        (hash as usize & (self.words.len() - 1), bits)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_key_that_was_added_passes_and_few_others_do() {
        for count in [0_u32, 1, 1000, 16_384] {
            let mut sieve = Sieve::with_room_for(count as usize);
            (0..count).for_each(|key| sieve.add(key));
            assert!((0..count).all(|key| sieve.may_have(key)));
            let passed = (count..count + 100_000).filter(|&key| sieve.may_have(key)).count();
            assert!(passed < 2500, "{passed} of 100,000 passed among {count}");
        }
    }
}
