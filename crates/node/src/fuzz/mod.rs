//! Fuzzing: `bolero` draws a few edits, which damage a valid input and keep most of its structure.
//!
//! Whatever it is fed, a decoder must not panic, and must allocate no more than a fixed multiple of
//! the input. `BOLERO_RANDOM_ITERATIONS` sets how many inputs each gets.

mod answers;
mod p2p;
mod requests;
mod samples;

use std::panic::AssertUnwindSafe;

use bolero::{TypeGenerator, check, produce_with};
use borsh::{BorshDeserialize, BorshSerialize};
use tollway_protocol::{decode, encode};

pub use self::samples::Samples;

const INPUTS: usize = 20_000;
const ALLOCATED_BYTES_A_BYTE: u64 = 128;
/// Borsh sets up to a mebibyte aside for a run of bytes before it finds that they are not there.
const ALLOCATED_BYTES_BESIDES: u64 = (1 << 20) + (256 << 10);

const EDGES: [u64; 10] =
    [0, 1, 2, 0x7f, 0x80, 1024, 0xffff, u32::MAX as u64, i64::MAX as u64, u64::MAX];
const WORDS: [&str; 10] =
    ["-1", "1e999", "18446744073709551616", "null", "\"\"", "\\ud800", "[[[[", "{}", "\n[", "é"];

/// A change to a run of bytes.
#[derive(Debug, TypeGenerator)]
enum Edit {
    Flip(#[generator(0..8)] u8),
    Add(#[generator(-2..=2)] i8),
    Fill(u8),
    Edge(#[generator(0..EDGES.len())] usize),
    Word(#[generator(0..WORDS.len())] usize),
    Repeat(#[generator(0..5)] usize),
    Truncate,
}

/// Feeds `accepts` damaged copies of `samples`, each of which it must accept as it is.
pub fn fuzz(name: &str, samples: &[Vec<u8>], mut accepts: impl FnMut(&[u8]) -> bool) {
    assert!(samples.iter().all(|sample| accepts(sample)), "{name} refuses a valid input");
    let mut has_refused = false;
    let mut test = AssertUnwindSafe(|(sample, edits): &(usize, Vec<(u16, u8, Edit)>)| {
        let mut input = samples[*sample].clone();
        edits.iter().for_each(|edit| apply(edit, &mut input));
        let allocated = allocation_counter::measure(|| has_refused |= !accepts(&input));
        let allowed = ALLOCATED_BYTES_BESIDES + ALLOCATED_BYTES_A_BYTE * input.len() as u64;
        assert!(allocated.bytes_max <= allowed, "{name}: {allocated:?}");
    });
    check!()
        .with_iterations(INPUTS)
        .with_generator((0..samples.len(), produce_with::<Vec<_>>().len(1..=3_usize)))
        .for_each(move |input| (*test)(input));
    assert!(has_refused, "{name} accepts anything");
}

/// The run starts at `start`, and is 1, 2, 4 or up to 128 bytes long.
fn apply((start, scale, edit): &(u16, u8, Edit), input: &mut Vec<u8>) {
    let start = usize::from(*start) % (input.len() + 1);
    let end = input.len().min(start + (1 << (scale % 8)));
    let run = &mut input[start..end];
    match *edit {
        Edit::Flip(bit) => run.iter_mut().take(1).for_each(|byte| *byte ^= 1 << bit),
        Edit::Add(step) => run.iter_mut().take(1).for_each(|it| *it = it.wrapping_add_signed(step)),
        Edit::Fill(byte) => run.fill(byte),
        Edit::Edge(n) => run.iter_mut().zip(EDGES[n].to_le_bytes()).for_each(|(it, new)| *it = new),
        Edit::Word(n) => drop(input.splice(start..end, WORDS[n].bytes())),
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
#[should_panic(expected = "test failed")]
fn a_decoder_that_panics_is_caught() {
    fuzz("careless", &[vec![1, 0, 7]], |bytes| careless(bytes, |length| assert!(length < 1024)));
}

#[test]
#[should_panic(expected = "test failed")]
fn a_decoder_that_allocates_on_trust_is_caught() {
    let allocate = |length| drop(std::hint::black_box(Vec::<[u8; 64]>::with_capacity(length)));
    fuzz("careless", &[vec![1, 0, 7]], |bytes| careless(bytes, allocate));
}
