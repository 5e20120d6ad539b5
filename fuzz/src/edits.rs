//! The damage that fuzzing does to a valid input. The tests of the API use this file too.

use proptest::{collection::vec, prelude::*, sample::select, test_runner::RngSeed};

const EDGES: [u64; 10] =
    [0, 1, 2, 0x7f, 0x80, 1024, 0xffff, u32::MAX as u64, i64::MAX as u64, u64::MAX];
const WORDS: [&str; 10] =
    ["-1", "1e999", "18446744073709551616", "null", "\"\"", "\\ud800", "[[[[", "{}", "\n[", "é"];

/// A change to a run of bytes.
#[derive(Clone, Debug)]
pub enum Edit {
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

pub fn edits() -> impl Strategy<Value = Vec<(u16, u8, Edit)>> {
    let edit = prop_oneof![
        (0..8_u8).prop_map(Edit::Flip),
        (-2..=2_i8).prop_map(Edit::Add),
        any::<u8>().prop_map(Edit::Fill),
        select(&EDGES).prop_map(Edit::Edge),
        select(&WORDS).prop_map(Edit::Word),
        (0..5_usize).prop_map(Edit::Repeat),
        Just(Edit::Truncate),
    ];
    vec((any::<u16>(), 0..8_u8, edit), 1..=4)
}

/// The run starts at `start`, and is 1, 2, 4 or up to 128 bytes long.
pub fn apply((start, scale, edit): &(u16, u8, Edit), input: &mut Vec<u8>) {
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
