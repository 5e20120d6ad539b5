use std::{
    ops::ControlFlow,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
};

use proptest::prelude::*;
use tollway_ledger::{Abandoned, Restore, State};
use tollway_protocol::{AccountId, Hash, PublicKey, Rules, Transfer};

use crate::chain::{NOW, balances, genesis, genesis_keys, open, pay, refs};

const FUNDS: u64 = 1 << 40;

fn rules() -> Rules {
    Rules { burn_rounds: 10, ..Rules::default() }
}

/// The accounts that it opens get nothing, so their leaves are all zeros.
fn block(accounts: u32, payments: u32, openings: u32) -> Vec<Transfer> {
    let payment = |number: u32| pay(number * 7919 % accounts, number % accounts, 250);
    let opening = |number: u32| open(0, PublicKey(Hash::tagged("", &number).0), 0);
    (0..payments).map(payment).chain((0..openings).map(opening)).collect()
}

fn adopt(parent: &State, child: &State, write_set: &[u8]) -> Option<State> {
    parent.adopt(rules().version, child.summary().root(), write_set, &|| {})
}

#[test]
fn adopted_states_are_the_executed_ones_however_the_trees_grow() {
    for accounts in [1, 16, 1024, 70_000] {
        let mut executed = genesis(&vec![FUNDS; accounts as usize]);
        let mut adopted = executed.clone();
        for (payments, openings) in [(0, 0), (1, 0), (0, 1), (3000, 20), (5, 17_000), (3000, 0)] {
            let transfers = block(accounts, payments, openings);
            let next = executed.execute(&rules(), NOW, &refs(&transfers)).unwrap();
            adopted = adopt(&adopted, &next, &next.write_set(&executed)).unwrap();
            executed = next;
            assert_eq!(adopted.summary(), executed.summary());
            assert_eq!(balances(&adopted), balances(&executed));
            let last = AccountId(executed.accounts() - 1);
            assert_eq!(adopted.key(last), executed.key(last));
            assert_eq!(adopted.prove(last), executed.prove(last));
        }
    }
}

/// Validators endorse a write set by its hash.
#[test]
fn a_write_set_does_not_depend_on_what_the_two_states_share_in_memory() {
    let parent = genesis(&[FUNDS; 70_000]);
    let child = parent.execute(&rules(), NOW, &refs(&block(70_000, 20, 3))).unwrap();
    let restore = Restore::new(*child.summary(), rules().version, genesis_keys(70_000));
    let check = |number| restore.check(number, child.chunk(number).unwrap()).unwrap();
    let copy = restore.finish((0..restore.chunks()).map(check).collect()).unwrap();
    assert_eq!(copy.write_set(&parent), child.write_set(&parent));
}

#[test]
fn a_write_set_fits_only_its_own_parent_and_root() {
    let parent = genesis(&[FUNDS; 3000]);
    let execute =
        |state: &State, amount| state.execute(&rules(), NOW, &[&pay(1, 2, amount)]).unwrap();
    let (child, rival) = (execute(&parent, 5), execute(&parent, 6));
    let write_set = child.write_set(&parent);
    assert!(adopt(&parent, &child, &write_set).is_some());
    assert!(adopt(&parent, &rival, &write_set).is_none());
    assert!(adopt(&child, &child, &child.write_set(&child)).is_none(), "it is not the next");

    // A node that has diverged does not hide it by adopting, even where the block touches nothing wrong.
    let mut wrong = [FUNDS; 3000];
    wrong[2999] += 1;
    assert!(adopt(&genesis(&wrong), &child, &write_set).is_none());
}

#[test]
fn any_flipped_bit_or_change_of_length_is_caught() {
    let parent = genesis(&[FUNDS; 3000]);
    let child = parent.execute(&rules(), NOW, &refs(&block(3000, 100, 5))).unwrap();
    let bytes = child.write_set(&parent);
    proptest!(|(at: prop::sample::Index, bit in 0..8)| {
        let at = at.index(bytes.len());
        let mut flipped = bytes.to_vec();
        flipped[at] ^= 1_u8 << bit;
        for lie in [flipped, bytes[..at].to_vec(), [&bytes[..], &[0]].concat()] {
            prop_assert!(adopt(&parent, &child, &lie).is_none());
        }
    });
}

#[test]
fn an_abandoned_execution_gives_no_state_and_says_how_far_it_got() {
    let (state, transfers) = (genesis(&[FUNDS; 3000]), block(3000, 1000, 0));
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    let calls_made = AtomicU32::new(0);
    let stopping_after = |calls| {
        calls_made.store(0, Relaxed);
        let give_way = || match calls_made.fetch_add(1, Relaxed) < calls {
            true => ControlFlow::Continue(()),
            false => ControlFlow::Break(()),
        };
        pool.install(|| {
            state.execute_giving_way(&rules(), NOW, &refs(&transfers), &give_way, |_| {})
        })
        .err()
    };
    assert_eq!(stopping_after(u32::MAX), None);
    assert_eq!(stopping_after(calls_made.load(Relaxed) - 300), Some(Abandoned { done: 700 }));
    assert_eq!(stopping_after(0), Some(Abandoned { done: 0 }));
}

/// Nodes bound the write sets that they keep by their lengths.
#[test]
fn a_write_set_takes_no_more_memory_than_its_length() {
    let parent = genesis(&[FUNDS; 70_000]);
    let child = parent.execute(&rules(), NOW, &refs(&block(70_000, 3000, 3))).unwrap();
    let write_set = child.write_set(&parent).try_into_mut().expect("nothing else holds it");
    assert_eq!(write_set.capacity(), write_set.len());
}
