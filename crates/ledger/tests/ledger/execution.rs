use rayon::ThreadPoolBuilder;
use tollway_ledger::{Breach, State, burn};
use tollway_protocol::{AccountId, Amount, Hash, PublicKey, Rules, StateSummary, Transfer};

use crate::{
    chain::{NOW, balances, genesis, key, open, pay, refs},
    model,
};

fn execute(state: &State, transfers: &[Transfer]) -> Result<State, Breach> {
    state.execute(&Rules::default(), NOW, &refs(transfers))
}

#[test]
fn the_fee_is_charged_and_not_its_limit() {
    let transfer = Transfer { fee_limit: Amount(50), ..pay(1, 2, 10) };
    assert_eq!(balances(&execute(&genesis(&[0, 100, 0]), &[transfer]).unwrap()), [1, 89, 10]);
}

#[test]
fn the_fee_collector_sends_and_receives_like_any_account() {
    let state = execute(&genesis(&[11, 21]), &[pay(0, 1, 10), pay(1, 0, 20)]).unwrap();
    assert_eq!(balances(&state), [22, 10]);
}

/// So whoever holds account 0 can fill the spare room of every block for nothing.
#[test]
#[should_panic(expected = "its transfers are free")]
fn known_bug_the_fee_collector_pays_for_its_own_transfers() {
    let state = execute(&genesis(&[100, 0]), &[pay(0, 1, 10)]).unwrap();
    assert!(balances(&state)[0] < 90, "its transfers are free");
}

#[test]
fn no_credit_or_fee_in_the_block_covers_for_an_overdraft() {
    let state = genesis(&[10, 100, 10]);
    for sender in [0, 2] {
        let breach = execute(&state, &[pay(1, sender, 50), pay(sender, 1, 5), pay(sender, 1, 4)]);
        assert_eq!(breach.unwrap_err(), Breach::Overdrawn(AccountId(sender)));
    }
}

#[test]
fn a_block_that_was_never_valid_is_a_breach_and_not_a_wrap() {
    let state = genesis(&[0, u64::MAX, u64::MAX]);
    let half = pay(1, 2, u64::MAX / 2);
    let table = [
        (vec![pay(1, 0, u64::MAX)], Breach::Overdrawn(AccountId(1))),
        (vec![half, half], Breach::Overdrawn(AccountId(1))),
        (vec![pay(1, 2, 1)], Breach::Overflow(AccountId(2))),
        (vec![pay(3, 1, 1)], Breach::UnknownAccount(AccountId(3))),
        (vec![open(1, key(0), 0), pay(1, 3, 1)], Breach::UnknownAccount(AccountId(3))),
    ];
    for (transfers, breach) in table {
        assert_eq!(execute(&state, &transfers).unwrap_err(), breach);
    }
}

#[test]
fn accounts_open_in_block_order_with_their_keys_and_amounts() {
    let block = [open(1, key(7), 5), pay(1, 0, 1), open(0, key(8), 0)];
    let state = execute(&genesis(&[100, 200]), &block).unwrap();
    assert_eq!(balances(&state), [202, 93, 5, 0]);
    let keys = [2, 3, 4].map(|account| state.key(AccountId(account)).unwrap());
    assert_eq!(keys, [Some(key(7)), Some(key(8)), None]);
    assert_eq!(state.key(AccountId(1)).unwrap().unwrap().0[..8], [1, 0, 0, 0, 1, 0, 0, 0]);
    assert_eq!(state.summary().openings, StateSummary::hash_openings(&[0, 2]));
    assert_eq!(execute(&state, &[]).unwrap().summary().openings, StateSummary::hash_openings(&[]));
}

#[test]
fn both_trees_keep_their_roots_right_as_they_grow_by_any_number_of_levels() {
    for steps in [vec![1; 70], vec![15, 1, 48, 192, 1], vec![1100], vec![3, 5000]] {
        let (mut state, mut keys) = (genesis(&[u64::MAX]), Vec::new());
        for step in steps {
            // An account that opens with nothing still changes the tree's shape.
            let opening = |number| open(0, PublicKey(Hash::tagged("", &(number, step)).0), 0);
            let block: Vec<Transfer> = (0..step).map(opening).collect();
            let before = state.accounts();
            state = execute(&state, &block).unwrap();
            keys.extend(
                (before..before + step).flat_map(|at| state.key(AccountId(at)).unwrap().unwrap().0),
            );
            assert_eq!(state.summary().balances_root, model::balances_root(&balances(&state)));
            assert_eq!(state.summary().keys_root, model::root(&keys));
        }
    }
}

#[test]
fn the_root_depends_on_every_round_every_transfer_and_every_earlier_burn() {
    let state = genesis(&[0, 100, 100]);
    let after = |state: &State, burn_rounds, block: &[Transfer]| {
        state.execute(&Rules { burn_rounds, ..Rules::default() }, NOW, &refs(block)).unwrap()
    };
    let (first, second) = (pay(1, 2, 1), pay(2, 1, 1));
    let outcomes = [
        after(&state, 100, &[first, second]),
        after(&state, 99, &[first, second]),
        after(&state, 0, &[first, second]),
        after(&state, 100, &[second, first]),
        after(&state, 100, &[first, pay(2, 1, 1)]),
    ];
    for (number, one) in outcomes.iter().enumerate() {
        for other in &outcomes[..number] {
            assert_eq!(one.summary().balances_root, other.summary().balances_root);
            let next = |state| after(state, 100, &[first]).summary().root();
            assert_ne!(next(one), next(other));
        }
    }
}

#[test]
fn the_burn_is_pinned() {
    assert_eq!(burn::run(1, 1000), 0x4f5a_21a4_6fcf_ef67);
}

#[test]
fn neither_roots_nor_breaches_depend_on_the_number_of_threads() {
    let rules = Rules { burn_rounds: 500, ..Rules::default() };
    let state = genesis(&[10; 50_000]);
    let block = |amount| (1..20_000).map(|at| pay(at * 2, at, amount)).collect::<Vec<_>>();
    let (payable, unpayable) = (block(9), block(10));
    let outcomes = [1, 2, 7].map(|threads| {
        let pool = ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
        let run = |block| pool.install(|| state.execute(&rules, NOW, &refs(block)));
        assert_eq!(run(&unpayable).unwrap_err(), Breach::Overdrawn(AccountId(2)));
        run(&payable).unwrap().summary().root()
    });
    assert_eq!(outcomes, [outcomes[0]; 3]);
}
