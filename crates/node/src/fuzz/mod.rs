//! Fuzzing by mutation: valid inputs are damaged in ways that keep most of their structure.
//!
//! Whatever it is fed, a decoder must not panic, and must allocate no more than a fixed multiple of
//! the input. `TOLLWAY_FUZZ_INPUTS` sets how many inputs each gets, and `TOLLWAY_FUZZ_SEED` which.

mod answers;
mod p2p;
mod requests;
mod samples;

use std::panic::{AssertUnwindSafe, catch_unwind};

use borsh::{BorshDeserialize, BorshSerialize};
use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng, seq::IndexedRandom};
use tollway_protocol::{decode, encode};

pub use self::samples::Samples;

const INPUTS: u64 = 20_000;
const INPUT_BYTES_MAX: usize = 16 << 10;
const ALLOCATED_BYTES_A_BYTE: u64 = 128;
/// Borsh sets up to a mebibyte aside for a run of bytes before it finds that they are not there.
const ALLOCATED_BYTES_BESIDES: u64 = (1 << 20) + (256 << 10);

/// Damaged inputs that were accepted all the same, and are damaged further.
const SURVIVORS_MAX: usize = 256;

const EDGES: [u64; 10] =
    [0, 1, 2, 0x7f, 0x80, 1024, 0xffff, u32::MAX as u64, i64::MAX as u64, u64::MAX];
const WORDS: [&str; 10] =
    ["-1", "1e999", "18446744073709551616", "null", "\"\"", "\\ud800", "[[[[", "{}", "\n[", "é"];

/// Feeds `accepts` damaged copies of `samples`, each of which it must accept as it is.
pub fn fuzz(name: &str, samples: &[Vec<u8>], mut accepts: impl FnMut(&[u8]) -> bool) {
    let setting = |name| std::env::var(name).ok().map(|value| value.parse().expect("a number"));
    let inputs = setting("TOLLWAY_FUZZ_INPUTS").unwrap_or(INPUTS);
    let mut rng = ChaCha8Rng::seed_from_u64(setting("TOLLWAY_FUZZ_SEED").unwrap_or(0));
    assert!(samples.iter().all(|sample| accepts(sample)), "{name} refuses a valid input");

    let (mut survivors, mut accepted) = (samples.to_vec(), 0);
    for _ in 0..inputs {
        let parents = if rng.random() { samples } else { &survivors };
        let mut input = parents.choose(&mut rng).expect("there are samples").clone();
        for _ in 0..1 << rng.random_range(0..3) {
            damage(&mut input, samples.choose(&mut rng).expect("as above"), &mut rng);
        }
        let mut verdict = None;
        let allocated = allocation_counter::measure(|| {
            verdict = catch_unwind(AssertUnwindSafe(|| accepts(&input))).ok();
        });
        let shown = || hex::encode(&input);
        let is_accepted = verdict.unwrap_or_else(|| panic!("{name} panicked on {}", shown()));
        let allowed = ALLOCATED_BYTES_BESIDES + ALLOCATED_BYTES_A_BYTE * input.len() as u64;
        assert!(allocated.bytes_max <= allowed, "{name}: {allocated:?} for {}", shown());
        if is_accepted {
            accepted += 1;
            survivors.push(input);
            if survivors.len() > SURVIVORS_MAX {
                survivors.swap_remove(rng.random_range(0..SURVIVORS_MAX));
            }
        }
    }
    assert!(accepted < inputs, "{name} accepts anything");
    println!("fuzzed {name}: {inputs} inputs, {accepted} accepted");
}

/// The value that `bytes` encode, which must have no other encoding.
pub fn decode_exactly<T: BorshSerialize + BorshDeserialize>(bytes: &[u8]) -> Option<T> {
    decode(bytes).ok().inspect(|value| assert_eq!(encode(value), bytes))
}

/// Picks the few inputs that get a check too dear for all.
pub fn is_one_in(many: u32, bytes: &[u8]) -> bool {
    commonware_cryptography::Crc32::checksum(bytes).is_multiple_of(many)
}

fn damage(input: &mut Vec<u8>, donor: &[u8], rng: &mut ChaCha8Rng) {
    let start = rng.random_range(0..=input.len());
    let longest = 1 << rng.random_range(0..8);
    let end = input.len().min(start + rng.random_range(1..=longest));
    let run = &mut input[start..end];
    match rng.random_range(0..10) {
        0 | 1 => run.iter_mut().take(1).for_each(|byte| *byte ^= 1 << rng.random_range(0..8)),
        2 => run.iter_mut().take(1).for_each(|byte| *byte = byte.wrapping_add(1)),
        3 | 4 => {
            let edge = EDGES.choose(rng).expect("there are some").to_le_bytes();
            let width = 1 << rng.random_range(0..4);
            input[start..].iter_mut().zip(&edge[..width]).for_each(|(byte, edge)| *byte = *edge);
        }
        5 => run.fill_with(|| rng.random()),
        6 => drop(input.drain(start..if rng.random() { end } else { input.len() })),
        7 => {
            let copies = run.repeat(rng.random_range(2..5));
            input.splice(start..end, copies);
        }
        8 => drop(input.splice(start..end, WORDS.choose(rng).expect("there are some").bytes())),
        _ => drop(input.splice(start.., donor[rng.random_range(0..=donor.len())..].to_vec())),
    }
    input.truncate(INPUT_BYTES_MAX);
}

/// Trusts a length, as a careless decoder would.
fn careless(bytes: &[u8], then: fn(usize)) -> bool {
    let length = bytes.first_chunk().map(|length| u16::from_le_bytes(*length));
    length.inspect(|&length| then(length.into())).is_some()
}

#[test]
#[should_panic(expected = "panicked on")]
fn a_decoder_that_panics_is_caught() {
    fuzz("careless", &[vec![1, 0, 7]], |bytes| careless(bytes, |length| assert!(length < 1024)));
}

#[test]
#[should_panic(expected = "bytes_max")]
fn a_decoder_that_allocates_on_trust_is_caught() {
    let allocate = |length| drop(std::hint::black_box(Vec::<[u8; 64]>::with_capacity(length)));
    fuzz("careless", &[vec![1, 0, 7]], |bytes| careless(bytes, allocate));
}
