//! A genesis that carries on from another network's last state.

use std::time::Duration;

use tollway_ledger::{Profile, ProvedProfiles, Restore, State};
use tollway_protocol::{
    AccountId, Action, Amount, Code, Height, HoldId, Mandate, Payee, Position, Timestamp, Transfer,
    Version, encode,
};

use crate::chain::{Chain, NOW, balances, genesis, genesis_keys, key, pay};

const CARD: AccountId = AccountId(1);
const GATE: AccountId = AccountId(2);
const SHOP: AccountId = AccountId(3);

fn by(from: AccountId, to: impl Into<Payee>, amount: u64) -> Transfer {
    Transfer { to: to.into(), ..pay(from.0, 0, amount) }
}

fn hold(to: AccountId, amount: u64, lasts_ms: u32) -> Transfer {
    by(CARD, Action::Hold { to, lasts_ms }, amount)
}

/// Of the first transfer in block 1.
fn capture(payee: AccountId, amount: u64) -> Transfer {
    let position = Position { height: Height(1), index: 0 };
    by(payee, HoldId { payer: CARD, payee, position }.capture(), amount)
}

fn chain_after(first: &[Transfer]) -> Chain {
    let mut chain = Chain::new(1, &[1000; 4]);
    chain.rules.version = Version::NEWEST;
    chain.push(first);
    chain
}

fn next_network(old: &Chain) -> Chain {
    let last = old.tip();
    let profiles = ProvedProfiles::decode(&last.prove_profiles().unwrap(), last.summary()).unwrap();
    let mut next = Chain::new(1, &balances(last));
    (next.rules, next.states) = (old.rules, vec![next.tip().clone().carrying(&profiles)]);
    next
}

#[test]
fn accounts_that_have_only_money_and_keys_give_the_genesis_that_they_always_did() {
    let replace = by(SHOP, Action::ReplaceKey { account: SHOP, owner: key(7) }, 0);
    let mut old = chain_after(&[hold(GATE, 90, 10), replace]);
    old.propose_at(Timestamp(NOW.0 + 11), &[]);
    assert_eq!(next_network(&old).tip().summary(), genesis(&balances(old.tip())).summary());
}

#[test]
fn holds_freezes_and_what_a_mandate_has_used_count_from_the_first_block() {
    let mandate = Mandate::new(SHOP, Amount(50), Duration::from_secs(3600));
    let grant = by(CARD, Action::Mandate { account: CARD, mandate }, 0);
    let mut old = chain_after(&[hold(GATE, 900, 60_000), grant]);
    let freeze =
        by(AccountId(0), Action::SetController { account: AccountId(0), controller: GATE }, 0);
    old.push(&[by(SHOP, Action::draw(CARD), 30), freeze]);
    old.push(&[by(GATE, Action::Freeze { account: AccountId(0) }, 0)]);

    let mut next = next_network(&old);
    for account in (0..4).map(AccountId) {
        assert_eq!(next.tip().profile(account), old.tip().profile(account));
    }
    let draw = |amount| by(SHOP, Action::draw(CARD), amount);
    assert_eq!(
        next.propose(&[pay(0, 2, 1), pay(1, 2, 100), draw(21), draw(20), capture(GATE, 900)]),
        [(0, Code::Frozen), (1, Code::InsufficientReserve), (2, Code::OverCap)]
    );
    assert_eq!(next.tip().balance(CARD), Some(Amount(48)));
}

#[test]
fn a_new_hold_in_the_position_of_a_carried_one_takes_nothing_from_it() {
    for payee in [SHOP, GATE] {
        let mut next = next_network(&chain_after(&[hold(GATE, 300, 60_000)]));
        if payee == GATE {
            next.rules.version = Version::SLICES;
        }
        next.push(&[hold(payee, 200, 60_000)]);
        let mut captures = [capture(GATE, 300), capture(payee, 200)];
        if payee == SHOP {
            captures.reverse();
        }
        captures.into_iter().for_each(|capture| next.push(&[capture]));
        assert_eq!(next.tip().profile(CARD), Ok(Profile::default()));
        assert_eq!(next.tip().balance(CARD), Some(Amount(498)));
    }
}

#[test]
fn a_hold_that_could_get_the_name_of_a_carried_one_waits_for_the_next_block() {
    let mandate = Mandate::new(GATE, Amount(500), Duration::from_secs(3600));
    let grant = by(CARD, Action::Mandate { account: CARD, mandate }, 0);
    let drawn = Action::Draw { payer: CARD, legs: Default::default(), lasts_ms: 60_000 };
    for new in [hold(GATE, 50, 60_000), by(GATE, drawn, 50)] {
        let mut next = next_network(&chain_after(&[hold(GATE, 300, 60_000), grant]));
        assert_eq!(next.propose(&[new]), [(0, Code::ControlPending)]);
        next.push(&[new]);
        next.push(&[capture(GATE, 40)]);
        assert_eq!(next.propose(&[capture(GATE, 40)]), [(0, Code::UnknownHold)]);
    }
}

#[test]
fn a_carried_holds_name_is_not_given_again_once_it_is_captured_or_has_run_out() {
    let position = Position { height: Height(4), index: 0 };
    let capture = || by(GATE, HoldId { payer: CARD, payee: GATE, position }.capture(), 40);
    let later = Timestamp(NOW.0 + 11);
    for is_captured in [true, false] {
        let mut old = chain_after(&[]);
        [&[], &[], &[hold(GATE, 300, 10)][..]].into_iter().for_each(|block| old.push(block));
        let mut next = next_network(&old);
        next.push(&Vec::from_iter(is_captured.then(capture)));
        next.propose_at(later, &[]);
        next.propose_at(later, &[]);
        assert_eq!(next.propose_at(later, &[hold(GATE, 50, 900)]), [(0, Code::ControlPending)]);
        assert_eq!(next.propose_at(later, &[hold(GATE, 50, 900)]), []);
        assert_eq!(next.propose_at(later, &[capture()]), [(0, Code::UnknownHold)]);
        assert_eq!(next.tip().profile(CARD).unwrap().carried_names, []);
    }
}

#[test]
fn a_controllers_mandates_are_carried_only_if_its_present_key_gave_them() {
    let give = |to| {
        let mandate = Mandate::new(to, Amount(50), Duration::from_secs(3600));
        Payee::from(Action::Mandate { account: CARD, mandate })
    };
    let replace = |owner| Payee::from(Action::ReplaceKey { account: GATE, owner });
    let mut old =
        chain_after(&[by(CARD, Action::SetController { account: CARD, controller: GATE }, 0)]);
    old.push(&[by(GATE, give(AccountId(0)), 0), by(GATE, replace(key(7)), 0)]);
    old.push(&[by(GATE, give(SHOP).with_key(key(7)), 0)]);

    let mut next = next_network(&old);
    let draws = || [SHOP, AccountId(0)].map(|payee| by(payee, Action::draw(CARD), 1));
    assert_eq!(next.propose(&draws()), [(1, Code::NoMandate)]);
    next.push(&[by(GATE, replace(key(8)), 0)]);
    assert_eq!(next.propose(&draws()), [0, 1].map(|index| (index, Code::NoMandate)));
}

#[test]
fn such_a_genesis_is_never_rebuilt_without_all_its_profiles() {
    let next = next_network(&chain_after(&[hold(GATE, 300, 60_000)]));
    let (state, summary) = (next.tip(), *next.tip().summary());
    let amounts: Vec<u8> = balances(state).iter().flat_map(encode).collect();
    let rebuild =
        |profiles: &[u8]| State::rebuild_genesis(&summary, &amounts, genesis_keys(4), profiles);
    let profiles = state.prove_profiles().unwrap();
    assert_eq!(rebuild(&profiles).unwrap().profile(CARD), state.profile(CARD));
    assert!(rebuild(&[]).is_none());
    for at in 0..profiles.len() {
        let mut damaged = profiles.clone();
        damaged[at] ^= 1;
        assert!(rebuild(&damaged).is_none(), "byte {at}");
    }
    let without = genesis(&balances(state)).chunk(0).unwrap();
    assert!(Restore::new(summary, Version::NEWEST, genesis_keys(4)).check(0, without).is_err());
}
