//! Fuzzing: `proptest` draws a few edits, which damage a valid input and keep most of its structure.
//!
//! Whatever it is fed, a decoder must not panic, and must allocate no more than a fixed multiple of
//! the input. `PROPTEST_CASES` sets how many inputs each gets, and `PROPTEST_RNG_SEED` which ones.

mod clients;
mod lanes;
mod p2p;
mod samples;

use std::cell::RefCell;

use allocation_counter::measure;
use borsh::{BorshDeserialize, BorshSerialize};
use proptest::{collection::vec, prelude::*, sample::select, test_runner::RngSeed};
use tollway_protocol::{decode, encode};

pub use self::samples::Samples;

const INPUTS: u32 = 20_000;
const ALLOCATED_BYTES_A_BYTE: u64 = 128;
/// Borsh sets up to a mebibyte aside for a run of bytes before it finds that they are not there.
const ALLOCATED_BYTES_BESIDES: u64 = (1 << 20) + (256 << 10);

const EDGES: [u64; 10] =
    [0, 1, 2, 0x7f, 0x80, 1024, 0xffff, u32::MAX as u64, i64::MAX as u64, u64::MAX];
const WORDS: [&str; 10] =
    ["-1", "1e999", "18446744073709551616", "null", "\"\"", "\\ud800", "[[[[", "{}", "\n[", "é"];

/// A change to a run of bytes.
#[derive(Clone, Debug)]
enum Edit {
    Flip(u8),
    Add(i8),
    Fill(u8),
    Edge(u64),
    Word(&'static str),
    Repeat(usize),
    Truncate,
}

/// Draws the same cases on every run, unless the environment names another seed.
pub fn repeatable(cases: u32) -> ProptestConfig {
    let rng_seed = RngSeed::Fixed(0);
    ProptestConfig { cases, rng_seed, failure_persistence: None, ..ProptestConfig::default() }
}

/// Feeds `accepts` damaged copies of `samples`, each of which it must accept as it is.
pub fn fuzz(name: &str, samples: &[Vec<u8>], mut accepts: impl FnMut(&[u8]) -> bool) {
    assert!(samples.iter().all(|sample| accepts(sample)), "{name} refuses a valid input");
    let edit = prop_oneof![
        (0..8_u8).prop_map(Edit::Flip),
        (-2..=2_i8).prop_map(Edit::Add),
        any::<u8>().prop_map(Edit::Fill),
        select(&EDGES).prop_map(Edit::Edge),
        select(&WORDS).prop_map(Edit::Word),
        (0..5_usize).prop_map(Edit::Repeat),
        Just(Edit::Truncate),
    ];
    let mut has_refused = false;
    let feed = RefCell::new(|input: &[u8]| has_refused |= !accepts(input));
    let edits = vec((any::<u16>(), 0..8_u8, edit), 1..=4);
    proptest!(repeatable(INPUTS), |(sample in 0..samples.len(), edits in edits)| {
        let mut input = samples[sample].clone();
        edits.iter().for_each(|edit| apply(edit, &mut input));
        let allocated = measure(|| feed.borrow_mut()(&input));
        let allowed = ALLOCATED_BYTES_BESIDES + ALLOCATED_BYTES_A_BYTE * input.len() as u64;
        assert!(allocated.bytes_max <= allowed, "{name}: {allocated:?}");
    });
    assert!(has_refused, "{name} accepts anything");
}

/// The run starts at `start`, and is 1, 2, 4 or up to 128 bytes long.
fn apply((start, scale, edit): &(u16, u8, Edit), input: &mut Vec<u8>) {
    let start = usize::from(*start) % (input.len() + 1);
    let end = input.len().min(start + (1 << scale));
    let run = &mut input[start..end];
    match *edit {
        Edit::Flip(bit) => run.iter_mut().take(1).for_each(|byte| *byte ^= 1 << bit),
        Edit::Add(step) => run.iter_mut().take(1).for_each(|it| *it = it.wrapping_add_signed(step)),
        Edit::Fill(byte) => run.fill(byte),
        Edit::Edge(n) => run.iter_mut().zip(n.to_le_bytes()).for_each(|(it, new)| *it = new),
        Edit::Word(word) => drop(input.splice(start..end, word.bytes())),
        Edit::Repeat(times) => drop(input.splice(start..end, input[start..end].repeat(times))),
        Edit::Truncate => input.truncate(start),
    }
}

/// The value that `bytes` encode, which must have no other encoding.
pub fn decode_exactly<T: BorshSerialize + BorshDeserialize>(bytes: &[u8]) -> Option<T> {
    decode(bytes).ok().inspect(|value| assert_eq!(encode(value), bytes))
}

/// Picks the few inputs that get a check too dear for all.
pub fn is_one_in(many: u32, bytes: &[u8]) -> bool {
    commonware_cryptography::Crc32::checksum(bytes).is_multiple_of(many)
}

/// Trusts a length, as a careless decoder would.
fn careless(bytes: &[u8], then: fn(usize)) -> bool {
    let length = bytes.first_chunk().map(|length| u16::from_le_bytes(*length));
    length.inspect(|&length| then(length.into())).is_some()
}

#[test]
#[should_panic(expected = "length < 1024")]
fn a_decoder_that_panics_is_caught() {
    fuzz("careless", &[vec![1, 0, 7]], |bytes| careless(bytes, |length| assert!(length < 1024)));
}

#[test]
#[should_panic(expected = "careless: AllocationInfo")]
fn a_decoder_that_allocates_on_trust_is_caught() {
    let allocate = |length| drop(std::hint::black_box(Vec::<[u8; 64]>::with_capacity(length)));
    fuzz("careless", &[vec![1, 0, 7]], |bytes| careless(bytes, allocate));
}
