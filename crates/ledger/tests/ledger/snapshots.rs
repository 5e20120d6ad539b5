use bytes::Bytes;
use proptest::prelude::*;
use tollway_ledger::{BadChunk, Chunk, Restore, State};
use tollway_protocol::{AccountId, Hash, PublicKey, Rules, Transfer};

use crate::chain::{NOW, balances, genesis, genesis_keys, open, pay, refs};

/// A state of `first` accounts in genesis and `opened` since, and the means to restore it.
fn state(first: usize, opened: u32) -> (State, Restore) {
    let funding: Vec<u64> = (0..first as u64).map(|account| (1 << 40) + account).collect();
    let opening = |number: u32| open(0, PublicKey(Hash::tagged("", &number).0), number.into());
    let block: Vec<Transfer> = (0..opened).map(opening).collect();
    let state = genesis(&funding).execute(&Rules::default(), NOW, &refs(&block)).unwrap();
    let restore = Restore::new(*state.summary(), Rules::default().version, genesis_keys(first));
    (state, restore)
}

fn fetch(state: &State, restore: &Restore) -> Vec<Chunk> {
    let check = |number| restore.check(number, state.chunk(number).unwrap()).unwrap();
    (0..restore.chunks()).map(check).collect()
}

#[test]
fn a_restored_state_is_the_same_and_goes_on_the_same() {
    let table =
        [(2, 0, 1), (16, 1, 2), (17, 5, 2), (65_536, 0, 1), (65_536, 1, 3), (300_000, 17_000, 7)];
    for (first, opened, chunks) in table {
        let (state, restore) = state(first, opened);
        assert_eq!((state.chunks(), restore.chunks()), (chunks, chunks));
        let restored = restore.finish(fetch(&state, &restore).into_iter().rev().collect()).unwrap();
        assert_eq!(balances(&restored), balances(&state));
        assert!((0..=state.accounts()).map(AccountId).all(|at| restored.key(at) == state.key(at)));
        let block = [pay(0, 1, 5), open(1, PublicKey([1; 32]), 3)];
        let next = |state: &State| state.execute(&Rules::default(), NOW, &refs(&block)).unwrap();
        assert_eq!(next(&restored).summary(), next(&state).summary());
    }
}

#[test]
fn a_chunk_is_good_only_under_its_own_number_and_state() {
    let (state, restore) = state(140_000, 3);
    let later = state.execute(&Rules::default(), NOW, &[&pay(1, 2, 1)]).unwrap();
    for number in 0..state.chunks() {
        let bytes = state.chunk(number).unwrap();
        assert!(bytes.len() <= 1 << 20);
        for claimed in (0..=state.chunks()).chain([u32::MAX]).filter(|&other| other != number) {
            assert_eq!(restore.check(claimed, bytes.clone()).err(), Some(BadChunk::Wrong(claimed)));
        }
    }
    assert_eq!(restore.check(2, later.chunk(2).unwrap()).err(), Some(BadChunk::Wrong(2)));
    assert_eq!(state.chunk(u32::MAX), Ok(Bytes::new()));
}

#[test]
fn a_state_is_not_made_of_missing_repeated_or_foreign_chunks() {
    let (other, other_restore) = state(140_001, 0);
    let (state, restore) = state(140_000, 0);
    let [first, second, third] = fetch(&state, &restore).try_into().unwrap();
    let foreign = fetch(&other, &other_restore).remove(2);
    let table = [
        (vec![], BadChunk::Missing(0)),
        (vec![first.clone(), second.clone()], BadChunk::Missing(2)),
        (vec![first.clone(), first.clone(), third], BadChunk::Missing(1)),
        (vec![first, second, foreign], BadChunk::Mismatch),
    ];
    for (chunks, error) in table {
        assert_eq!(restore.finish(chunks).unwrap_err(), error);
    }
}

#[test]
fn any_flipped_bit_or_change_of_length_is_caught() {
    let (state, restore) = state(66_000, 9);
    let chunks: Vec<Bytes> = (0..3).map(|number| state.chunk(number).unwrap()).collect();
    proptest!(|(number in 0..3_u32, at: prop::sample::Index, bit in 0..8, extra in 1..300_usize)| {
        let bytes = &chunks[number as usize];
        let at = at.index(bytes.len());
        let mut flipped = bytes.to_vec();
        flipped[at] ^= 1_u8 << bit;
        let short = bytes.slice(..bytes.len() - extra);
        let long = [bytes, &vec![0; extra][..]].concat();
        for lie in [flipped.into(), bytes.slice(..at), short, long.into()] {
            prop_assert_eq!(restore.check(number, lie).err(), Some(BadChunk::Wrong(number)));
        }
    });
}
