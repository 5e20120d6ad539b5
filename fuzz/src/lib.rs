//! Fuzzing: `proptest` draws a few edits, which damage a valid input and keep most of its structure.
//!
//! Whatever it is fed, a decoder must not panic, and must allocate no more than a fixed multiple of
//! the input. `PROPTEST_CASES` sets how many inputs each gets, and `PROPTEST_RNG_SEED` which ones.

mod edits;

use std::{any::type_name, cell::RefCell};

use allocation_counter::measure;
use borsh::{BorshDeserialize, BorshSerialize};
use proptest::prelude::*;
use tollway_protocol::{decode, encode};

pub use self::edits::repeatable;
use self::edits::{apply, edits};

const INPUTS: u32 = 20_000;
const ALLOCATED_BYTES_A_BYTE: u64 = 128;
/// Borsh sets up to a mebibyte aside for a run of bytes before it finds that they are not there.
const ALLOCATED_BYTES_BESIDES: u64 = (1 << 20) + (256 << 10);

/// Of this, a factor of two is the room that a growing list has to spare.
const KEPT_BYTES_A_BYTE: usize = 6;
/// For lists that are bounded by their count. The most edits take 25 kB.
const KEPT_BYTES_BESIDES: usize = 48 << 10;

/// Feeds `accepts` damaged copies of `samples`, each of which it must accept as it is.
pub fn fuzz(name: &str, samples: &[Vec<u8>], mut accepts: impl FnMut(&[u8]) -> bool) {
    assert!(samples.iter().all(|sample| accepts(sample)), "{name} refuses a valid input");
    let mut has_refused = false;
    let feed = RefCell::new(|input: &[u8]| has_refused |= !accepts(input));
    proptest!(repeatable(INPUTS), |(sample in 0..samples.len(), edits in edits())| {
        let mut input = samples[sample].clone();
        edits.iter().for_each(|edit| apply(edit, &mut input));
        let allocated = measure(|| feed.borrow_mut()(&input));
        let allowed = ALLOCATED_BYTES_BESIDES + ALLOCATED_BYTES_A_BYTE * input.len() as u64;
        assert!(allocated.bytes_max <= allowed, "{name}: {allocated:?}");
    });
    assert!(has_refused, "{name} accepts anything");
}

/// The value that `bytes` encode, which must have no other encoding, and take only a few times their memory.
pub fn decode_exactly<T: BorshSerialize + BorshDeserialize>(bytes: &[u8]) -> Option<T> {
    let mut value = None;
    let kept = measure(|| value = decode(bytes).ok()).bytes_current;
    let allowed = KEPT_BYTES_BESIDES + KEPT_BYTES_A_BYTE * bytes.len();
    let (name, length) = (type_name::<T>(), bytes.len());
    assert!(kept <= allowed as i64, "{length} bytes decode to {kept}, as {name}");
    value.inspect(|value| assert_eq!(encode(value), bytes))
}

/// Picks the few inputs that get a check too dear for all.
pub fn is_one_in(many: u32, bytes: &[u8]) -> bool {
    commonware_cryptography::Crc32::checksum(bytes).is_multiple_of(many)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Trusts a length, as a careless decoder would.
    fn careless(bytes: &[u8], then: fn(usize)) -> bool {
        let length = bytes.first_chunk().map(|length| u16::from_le_bytes(*length));
        length.inspect(|&length| then(length.into())).is_some()
    }

    #[test]
    #[should_panic(expected = "length < 1024")]
    fn a_decoder_that_panics_is_caught() {
        fuzz("careless", &[vec![1, 0, 7]], |bytes| {
            careless(bytes, |length| assert!(length < 1024))
        });
    }

    #[test]
    #[should_panic(expected = "careless: AllocationInfo")]
    fn a_decoder_that_allocates_on_trust_is_caught() {
        let allocate = |length| drop(std::hint::black_box(Vec::<[u8; 64]>::with_capacity(length)));
        fuzz("careless", &[vec![1, 0, 7]], |bytes| careless(bytes, allocate));
    }
}
